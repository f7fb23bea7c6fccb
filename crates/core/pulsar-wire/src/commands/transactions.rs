//! What a client asks of a transaction's coordinator. The high half of a transaction's ID is that coordinator's index.

use super::ServerError;

/// Asks whether a coordinator can be called on this connection.
#[derive(Clone, PartialEq, prost::Message)]
pub struct CoordinatorConnect {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// The coordinator's index.
    #[prost(uint64, required, tag = "2")]
    pub coordinator: u64,
}

/// The answer to [`CoordinatorConnect`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct CoordinatorConnected {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
}

/// Begins a transaction.
#[derive(Clone, PartialEq, prost::Message)]
pub struct NewTransaction {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// The protocol calls it `txn_ttl_seconds`, but every client sends milliseconds.
    #[prost(uint64, tag = "2")]
    pub timeout_millis: u64,
    /// The coordinator's index.
    #[prost(uint64, tag = "3")]
    pub coordinator: u64,
}

/// Says that a transaction will publish to some topics.
#[derive(Clone, PartialEq, prost::Message)]
pub struct AddPartitions {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// The low half of the transaction's ID.
    #[prost(uint64, tag = "2")]
    pub txn_id_low: u64,
    /// The high half of that ID.
    #[prost(uint64, tag = "3")]
    pub txn_id_high: u64,
    /// Plain topics, or single partitions.
    #[prost(string, repeated, tag = "4")]
    pub topics: Vec<String>,
}

/// Says that a transaction will ack on some subscriptions.
#[derive(Clone, PartialEq, prost::Message)]
pub struct AddSubscriptions {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// The low half of the transaction's ID.
    #[prost(uint64, tag = "2")]
    pub txn_id_low: u64,
    /// The high half of that ID.
    #[prost(uint64, tag = "3")]
    pub txn_id_high: u64,
    /// The subscriptions.
    #[prost(message, repeated, tag = "4")]
    pub subscriptions: Vec<SubscriptionName>,
}

/// A subscription, with its topic.
#[derive(Clone, PartialEq, prost::Message)]
pub struct SubscriptionName {
    /// A plain topic, or a single partition.
    #[prost(string, required, tag = "1")]
    pub topic: String,
    /// The subscription's name.
    #[prost(string, required, tag = "2")]
    pub subscription: String,
}

/// Commits or aborts a transaction.
#[derive(Clone, PartialEq, prost::Message)]
pub struct EndTransaction {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// The low half of the transaction's ID.
    #[prost(uint64, tag = "2")]
    pub txn_id_low: u64,
    /// The high half of that ID.
    #[prost(uint64, tag = "3")]
    pub txn_id_high: u64,
    /// A [`TransactionAction`].
    #[prost(enumeration = "TransactionAction", tag = "4")]
    pub action: i32,
}

/// How a transaction is to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum TransactionAction {
    /// All of it takes effect.
    Commit = 0,
    /// None of it does.
    Abort = 1,
}

/// Which request a [`TransactionResponse`] answers, by the response's command type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum TransactionStep {
    /// [`NewTransaction`]
    New = 51,
    /// [`AddPartitions`]
    AddPartitions = 53,
    /// [`AddSubscriptions`]
    AddSubscriptions = 55,
    /// [`EndTransaction`]
    End = 57,
    /// What only Pulsar's coordinators ask of a topic. It is refused.
    EndOnPartition = 59,
    /// The same for a subscription.
    EndOnSubscription = 61,
}

/// The fields that all responses about transactions share.
#[derive(Clone, PartialEq, prost::Message)]
pub struct TransactionResponse {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// The low half of the transaction's ID.
    #[prost(uint64, required, tag = "2")]
    pub txn_id_low: u64,
    /// The high half of that ID. Java's client finds the request by it.
    #[prost(uint64, required, tag = "3")]
    pub txn_id_high: u64,
    /// A [`ServerError`], if the request failed.
    #[prost(enumeration = "ServerError", optional, tag = "4")]
    pub error: Option<i32>,
    /// Why it failed, for people to read.
    #[prost(string, optional, tag = "5")]
    pub message: Option<String>,
}
