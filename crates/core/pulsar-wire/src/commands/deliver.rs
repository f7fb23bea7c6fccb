//! Permits, deliveries and acknowledgements.

use super::{AckId, MessageId, ServerError};

/// Lets the broker deliver this many more messages.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Flow {
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub consumer_id: u64,
    /// How many messages are added to those that the consumer has already asked for.
    #[prost(uint32, required, tag = "2")]
    pub permits: u32,
}

/// Delivers the frame's body to a consumer.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Message {
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub consumer_id: u64,
    /// The entry's ID.
    #[prost(message, required, tag = "2")]
    pub message_id: MessageId,
    /// How often the entry has been delivered before.
    #[prost(uint32, tag = "3")]
    pub redelivery_count: u32,
    /// For a partly acknowledged batch: a set bit is a message still unacknowledged.
    #[prost(int64, repeated, packed = "false", tag = "4")]
    pub ack_set: Vec<i64>,
    /// The consumer's epoch at this delivery. The client drops deliveries from an earlier one.
    #[prost(uint64, optional, tag = "5")]
    pub consumer_epoch: Option<u64>,
}

/// Acknowledges messages.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Ack {
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub consumer_id: u64,
    /// An [`AckType`].
    #[prost(enumeration = "AckType", required, tag = "2")]
    pub ack_type: i32,
    /// The entries, or the parts of batches, that are acknowledged.
    #[prost(message, repeated, tag = "3")]
    pub ids: Vec<AckId>,
    /// Set when the client discarded the message as unreadable.
    #[prost(int32, optional, tag = "4")]
    pub validation_error: Option<i32>,
    /// Numbers to keep with the cursor. Only their presence is kept.
    #[prost(message, optional, tag = "5")]
    pub properties: Option<()>,
    /// The low half of a transaction's ID, if it is part of one.
    #[prost(uint64, optional, tag = "6")]
    pub txn_id_low: Option<u64>,
    /// The high half of that ID. It is a coordinator's index, and reading only 32 bits keeps every command small.
    #[prost(uint32, tag = "7")]
    pub txn_id_high: u32,
    /// Asks for an [`AckResponse`].
    #[prost(uint64, optional, tag = "8")]
    pub request_id: Option<u64>,
}

impl Ack {
    /// Whether the client could not unpack these entries. It then gives back one permit for each, however many
    /// messages the entry was said to hold. A client that could not decrypt a batch does count its messages.
    pub fn reports_unreadable(&self) -> bool {
        const DECRYPTION_ERROR: i32 = 4;
        self.validation_error.is_some_and(|error| error != DECRYPTION_ERROR)
    }

    /// Whether the client found these entries larger than a broker has said that a message may be.
    pub fn reports_too_large(&self) -> bool {
        const UNCOMPRESSED_SIZE_CORRUPTION: i32 = 0;
        self.validation_error == Some(UNCOMPRESSED_SIZE_CORRUPTION)
    }
}

/// Whether an [`Ack`] covers only its ids, or everything before them too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum AckType {
    /// Only the messages that are named.
    Individual = 0,
    /// The message that is named, and all before it.
    Cumulative = 1,
}

/// The receipt for an [`Ack`] that had a request id.
#[derive(Clone, PartialEq, prost::Message)]
pub struct AckResponse {
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub consumer_id: u64,
    /// The low half of the ID of the transaction that holds the ack, if one does.
    #[prost(uint64, optional, tag = "2")]
    pub txn_id_low: Option<u64>,
    /// The high half of that ID.
    #[prost(uint64, optional, tag = "3")]
    pub txn_id_high: Option<u64>,
    /// A [`ServerError`], if the request failed.
    #[prost(enumeration = "ServerError", optional, tag = "4")]
    pub error: Option<i32>,
    /// Why the request failed, for people to read.
    #[prost(string, optional, tag = "5")]
    pub message: Option<String>,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "6")]
    pub request_id: u64,
}

/// Asks for unacknowledged messages again: those named, or all if none is.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Redeliver {
    /// The client's number for the consumer, unique on its connection.
    #[prost(uint64, required, tag = "1")]
    pub consumer_id: u64,
    /// The entries to deliver again.
    #[prost(message, repeated, tag = "2")]
    pub ids: Vec<MessageId>,
    /// A number that the client raises when it discards what it has received.
    #[prost(uint64, optional, tag = "3")]
    pub consumer_epoch: Option<u64>,
}
