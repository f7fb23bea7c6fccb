//! Attaching a producer and publishing.

use bytes::Bytes;

use super::{KeyValue, MessageId, Schema, ServerError};

/// Attaches a producer to a topic.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Producer {
    /// The topic's name, in any of its spellings.
    #[prost(string, required, tag = "1")]
    pub topic: String,
    /// The client's number for the producer, unique on its connection.
    #[prost(uint64, required, tag = "2")]
    pub producer_id: u64,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "3")]
    pub request_id: u64,
    /// The name that the client wants. Without one, the broker makes one up.
    #[prost(string, optional, tag = "4")]
    pub producer_name: Option<String>,
    /// Whether the producer says that it will encrypt its messages.
    #[prost(bool, optional, tag = "5")]
    pub encrypted: Option<bool>,
    /// The application's own keys and values.
    #[prost(message, repeated, tag = "6")]
    pub properties: Vec<KeyValue>,
    /// The schema that the client uses, if it has one.
    #[prost(message, optional, tag = "7")]
    pub schema: Option<Schema>,
    /// Counts this producer's reconnections.
    #[prost(uint64, tag = "8")]
    pub epoch: u64,
    /// False if the name is one that a broker made up at an earlier attach.
    #[prost(bool, optional, tag = "9", default = "true")]
    pub user_provided_name: Option<bool>,
    /// An [`AccessMode`].
    #[prost(enumeration = "AccessMode", required, tag = "10")]
    pub access_mode: i32,
    /// The epoch at which this producer last held exclusive access.
    #[prost(uint64, optional, tag = "11")]
    pub topic_epoch: Option<u64>,
    /// Whether the client has transactions turned on. It makes no difference.
    #[prost(bool, tag = "12")]
    pub transactions_enabled: bool,
    /// A subscription to create with the topic, as dead-letter producers ask.
    #[prost(string, optional, tag = "13")]
    pub initial_subscription: Option<String>,
}

/// Whether a producer tolerates others on its topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum AccessMode {
    /// Any number of producers may publish.
    Shared = 0,
    /// The attach fails if the topic has another producer.
    Exclusive = 1,
    /// The attach waits until the topic has no other producer.
    WaitForExclusive = 2,
    /// Every other producer is detached.
    ExclusiveWithFencing = 3,
}

/// The answer to [`Producer`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct ProducerSuccess {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// The name under which the producer is attached.
    #[prost(string, required, tag = "2")]
    pub producer_name: String,
    /// The highest sequence id stored under this name, or -1.
    #[prost(int64, required, tag = "3", default = "-1")]
    pub last_sequence_id: i64,
    /// Always sent, if only empty: the Java client reads it without looking.
    #[prost(bytes = "bytes", required, tag = "4")]
    pub schema_version: Bytes,
    /// The epoch of this producer's exclusive access, which it gives when it attaches again.
    #[prost(uint64, optional, tag = "5")]
    pub topic_epoch: Option<u64>,
    /// False while the producer waits for exclusive access.
    #[prost(bool, required, tag = "6", default = "true")]
    pub ready: bool,
}

/// Publishes the frame's body: one message, one batch or one chunk.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct SendMessage {
    /// The client's number for the producer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub producer_id: u64,
    /// The producer's number for the message, or for the first message of a batch.
    #[prost(uint64, required, tag = "2")]
    pub sequence_id: u64,
    /// How many messages the body holds. The default is one.
    #[prost(int32, optional, tag = "3", default = "1")]
    pub num_messages: Option<i32>,
    /// The low half of a transaction's ID, if it is part of one.
    #[prost(uint64, optional, tag = "4")]
    pub txn_id_low: Option<u64>,
    /// The high half of that ID.
    #[prost(uint64, optional, tag = "5")]
    pub txn_id_high: Option<u64>,
    /// The last sequence id of a batch, or zero.
    #[prost(uint64, tag = "6")]
    pub highest_sequence_id: u64,
    /// Whether the body is one piece of a larger message.
    #[prost(bool, tag = "7")]
    pub is_chunk: bool,
    /// Whether the body is a control entry of geo-replication. The message's own metadata decides.
    #[prost(bool, tag = "8")]
    pub is_marker: bool,
    /// Present if the sender copies a shadow topic, and wants the message to keep its ID.
    #[prost(message, optional, tag = "9")]
    pub shadow_id: Option<()>,
}

/// A [`SendMessage`] is durable. Both sequence ids echo the request's.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct SendReceipt {
    /// The client's number for the producer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub producer_id: u64,
    /// The producer's number for the message, or for the first message of a batch.
    #[prost(uint64, required, tag = "2")]
    pub sequence_id: u64,
    /// The ID under which the entry is stored.
    #[prost(message, required, tag = "3")]
    pub message_id: MessageId,
    /// The last sequence id of a batch, or zero.
    #[prost(uint64, required, tag = "4")]
    pub highest_sequence_id: u64,
}

/// A [`SendMessage`] was refused.
#[derive(Clone, PartialEq, prost::Message)]
pub struct SendError {
    /// The client's number for the producer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub producer_id: u64,
    /// The producer's number for the message, or for the first message of a batch.
    #[prost(uint64, required, tag = "2")]
    pub sequence_id: u64,
    /// A [`ServerError`].
    #[prost(enumeration = "ServerError", required, tag = "3")]
    pub error: i32,
    /// Why the request failed, for people to read.
    #[prost(string, required, tag = "4")]
    pub message: String,
}

/// Detaches a producer. From the broker, it makes the client attach again.
#[derive(Clone, PartialEq, prost::Message)]
pub struct CloseProducer {
    /// The client's number for the producer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub producer_id: u64,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "2")]
    pub request_id: u64,
    /// Where to attach next, without a lookup.
    #[prost(string, optional, tag = "3")]
    pub assigned_broker_url: Option<String>,
    /// The same, for a client that uses TLS.
    #[prost(string, optional, tag = "4")]
    pub assigned_broker_url_tls: Option<String>,
}

impl Producer {
    /// The key of a property of our own. Such a producer is told its last sequence ID, and can send nothing.
    pub const ONLY_ASKS: &str = "ledgerline-only-asks";
}
