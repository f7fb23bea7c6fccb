//! Attaching a consumer, and the requests that it makes now and then.

use super::{AckId, KeyValue, MessageId, Schema, ServerError};

/// Attaches a consumer or a reader to a subscription.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Subscribe {
    /// The topic's name, in any of its spellings.
    #[prost(string, required, tag = "1")]
    pub topic: String,
    /// The subscription's name.
    #[prost(string, required, tag = "2")]
    pub subscription: String,
    /// A [`SubType`].
    #[prost(enumeration = "SubType", required, tag = "3")]
    pub sub_type: i32,
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "4")]
    pub consumer_id: u64,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "5")]
    pub request_id: u64,
    /// The name by which the consumer is shown in statistics.
    #[prost(string, tag = "6")]
    pub consumer_name: String,
    /// Consumers with a lower number are served first.
    #[prost(int32, tag = "7")]
    pub priority_level: i32,
    /// False for a reader, whose position is not stored. The default is true.
    #[prost(bool, optional, tag = "8", default = "true")]
    pub durable: Option<bool>,
    /// Where a reader or a new subscription starts, inclusive.
    #[prost(message, optional, tag = "9")]
    pub start_message_id: Option<MessageId>,
    /// The application's own keys and values.
    #[prost(message, repeated, tag = "10")]
    pub properties: Vec<KeyValue>,
    /// Asks for only the latest message of each key, where the topic has been compacted.
    #[prost(bool, tag = "11")]
    pub read_compacted: bool,
    /// The schema that the client uses, if it has one.
    #[prost(message, optional, tag = "12")]
    pub schema: Option<Schema>,
    /// An [`InitialPosition`].
    #[prost(enumeration = "InitialPosition", required, tag = "13")]
    pub initial_position: i32,
    /// Asks for the subscription to be copied to every other cluster, and there is none.
    #[prost(bool, tag = "14")]
    pub replicate_state: bool,
    /// Whether subscribing may create the topic. The default is yes.
    #[prost(bool, optional, tag = "15", default = "true")]
    pub force_topic_creation: Option<bool>,
    /// A reader starts this many seconds in the past, unless it is zero.
    #[prost(uint64, tag = "16")]
    pub start_rollback_seconds: u64,
    /// Which keys the consumer gets.
    #[prost(message, optional, tag = "17")]
    pub key_shared: Option<KeySharedMeta>,
    /// Kept with the subscription, if it has none yet.
    #[prost(message, repeated, tag = "18")]
    pub subscription_properties: Vec<KeyValue>,
    /// A number that the client raises when it discards what it has received.
    #[prost(uint64, optional, tag = "19")]
    pub consumer_epoch: Option<u64>,
}

/// How a subscription shares messages among its consumers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum SubType {
    /// One consumer at a time may attach.
    Exclusive = 0,
    /// Each message goes to any one of the consumers.
    Shared = 1,
    /// One consumer is served, and the others stand by.
    Failover = 2,
    /// All messages with one key go to the same consumer.
    KeyShared = 3,
}

/// Where a new subscription starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum InitialPosition {
    /// After the last message that the topic has.
    Latest = 0,
    /// At the first message that the topic still has.
    Earliest = 1,
}

/// How a Key_Shared consumer gets its keys.
#[derive(Clone, PartialEq, prost::Message)]
pub struct KeySharedMeta {
    /// A [`KeySharedMode`].
    #[prost(enumeration = "KeySharedMode", required, tag = "1")]
    pub mode: i32,
    /// The key slots that the consumer claims.
    #[prost(message, repeated, tag = "3")]
    pub hash_ranges: Vec<HashRange>,
    /// Whether a key may move to this consumer while another has its messages unacknowledged.
    #[prost(bool, tag = "4")]
    pub allow_out_of_order: bool,
}

/// Whether the broker or the consumer chooses the key slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum KeySharedMode {
    /// The broker divides the slots among the consumers.
    AutoSplit = 0,
    /// Each consumer names its own.
    Sticky = 1,
}

/// Key slots from `start` to `end`, both included.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct HashRange {
    /// The first slot.
    #[prost(int32, required, tag = "1")]
    pub start: i32,
    /// The last slot.
    #[prost(int32, required, tag = "2")]
    pub end: i32,
}

/// Deletes the consumer's subscription.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Unsubscribe {
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub consumer_id: u64,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "2")]
    pub request_id: u64,
    /// Also when other consumers are attached.
    #[prost(bool, tag = "3")]
    pub force: bool,
}

/// Detaches a consumer. From the broker, it makes the client attach again.
#[derive(Clone, PartialEq, prost::Message)]
pub struct CloseConsumer {
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub consumer_id: u64,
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

/// Moves a subscription to a message id or to a publish time.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Seek {
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub consumer_id: u64,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "2")]
    pub request_id: u64,
    /// The message to deliver next.
    #[prost(message, optional, tag = "3")]
    pub message_id: Option<AckId>,
    /// The time from which to deliver, in milliseconds since 1970.
    #[prost(uint64, optional, tag = "4")]
    pub publish_time: Option<u64>,
}

/// Asks where the consumer's topic ends.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct GetLastMessageId {
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub consumer_id: u64,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "2")]
    pub request_id: u64,
}

/// The answer to [`GetLastMessageId`].
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct GetLastMessageIdResponse {
    /// The topic's last message, or [`MessageId::NONE`] if it has none.
    #[prost(message, required, tag = "1")]
    pub last_message_id: MessageId,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "2")]
    pub request_id: u64,
    /// The subscription has acknowledged everything up to here.
    #[prost(message, optional, tag = "3")]
    pub mark_delete_position: Option<MessageId>,
}

/// Tells a Failover consumer whether it is the one being served.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct ActiveConsumerChange {
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub consumer_id: u64,
    /// Whether it is served from now on.
    #[prost(bool, required, tag = "2")]
    pub is_active: bool,
}

/// The topic is terminated and the consumer has had all of it.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct ReachedEndOfTopic {
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub consumer_id: u64,
}

/// Asks for the broker's view of a consumer.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct ConsumerStats {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "4")]
    pub consumer_id: u64,
}

/// The answer to [`ConsumerStats`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct ConsumerStatsResponse {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// A [`ServerError`], if the request failed.
    #[prost(enumeration = "ServerError", optional, tag = "2")]
    pub error: Option<i32>,
    /// Why the request failed, for people to read.
    #[prost(string, optional, tag = "3")]
    pub message: Option<String>,
    /// The recent rate of deliveries.
    #[prost(double, required, tag = "4")]
    pub messages_per_second: f64,
    /// The same rate, in bytes.
    #[prost(double, required, tag = "5")]
    pub bytes_per_second: f64,
    /// The recent rate of redeliveries.
    #[prost(double, required, tag = "6")]
    pub redeliveries_per_second: f64,
    /// The name by which the consumer is shown in statistics.
    #[prost(string, required, tag = "7")]
    pub consumer_name: String,
    /// How many more messages the consumer has asked for.
    #[prost(uint64, required, tag = "8")]
    pub available_permits: u64,
    /// How many it has been sent and has not acknowledged.
    #[prost(uint64, required, tag = "9")]
    pub unacked_messages: u64,
    /// Whether it gets no more until it acknowledges some.
    #[prost(bool, required, tag = "10")]
    pub blocked_on_unacked: bool,
    /// The client's network address.
    #[prost(string, required, tag = "11")]
    pub address: String,
    /// When the consumer attached, as text.
    #[prost(string, required, tag = "12")]
    pub connected_since: String,
    /// The name of the subscription's type.
    #[prost(string, required, tag = "13")]
    pub sub_type: String,
    /// How many messages the subscription has not acknowledged.
    #[prost(uint64, required, tag = "15")]
    pub backlog: u64,
}
