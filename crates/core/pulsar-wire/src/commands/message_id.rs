//! Message ids. Clients compare them as signed numbers, so they are signed here.

/// Names an entry, and perhaps one message of the batch in it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, prost::Message)]
pub struct MessageId {
    /// The ledger that holds the entry.
    #[prost(int64, required, tag = "1")]
    pub ledger: i64,
    /// The entry's number in its ledger.
    #[prost(int64, required, tag = "2")]
    pub entry: i64,
    /// The index of the topic's partition, or -1.
    #[prost(int32, optional, tag = "3", default = "-1")]
    pub partition: Option<i32>,
    /// The message's place in its batch, or -1 for the whole entry.
    #[prost(int32, optional, tag = "4", default = "-1")]
    pub batch_index: Option<i32>,
    /// How many messages the batch holds.
    #[prost(int32, optional, tag = "6")]
    pub batch_size: Option<i32>,
}

impl MessageId {
    /// Before every entry.
    pub const EARLIEST: Self = Self::new(-1, -1);
    /// After every entry.
    pub const LATEST: Self = Self::new(i64::MAX, i64::MAX);
    /// In a receipt: the message was stored by an earlier send. As a last id: the topic is empty.
    pub const NONE: Self = Self::new(-1, -1);

    /// The id of a whole entry.
    pub const fn new(ledger: i64, entry: i64) -> Self {
        Self { ledger, entry, partition: None, batch_index: None, batch_size: None }
    }
}

/// Names an entry, or part of the batch in it, in an ack or a seek.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct AckId {
    /// The ledger that holds the entry.
    #[prost(int64, required, tag = "1")]
    pub ledger: i64,
    /// The entry's number in its ledger.
    #[prost(int64, required, tag = "2")]
    pub entry: i64,
    /// The message's place in its batch, or -1 for the whole entry.
    #[prost(int32, optional, tag = "4", default = "-1")]
    pub batch_index: Option<i32>,
    /// A set bit is a message still *un*acknowledged. Empty means the whole entry.
    #[prost(int64, repeated, packed = "false", tag = "5")]
    pub ack_set: Vec<i64>,
    /// How many messages the batch holds.
    #[prost(int32, optional, tag = "6")]
    pub batch_size: Option<i32>,
}

impl AckId {
    /// The id of a whole entry.
    pub const fn new(ledger: i64, entry: i64) -> Self {
        Self { ledger, entry, batch_index: None, ack_set: Vec::new(), batch_size: None }
    }
}
