//! Opening a connection, and the replies that any request may get.

use bytes::Bytes;

/// The first command on a connection.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Connect {
    /// The client library's name and version.
    #[prost(string, required, tag = "1")]
    pub client_version: String,
    /// The client's credentials, such as a token.
    #[prost(bytes = "bytes", optional, tag = "3")]
    pub auth_data: Option<Bytes>,
    /// The newest version of the protocol that the sender speaks.
    #[prost(int32, required, tag = "4")]
    pub protocol_version: i32,
    /// What kind of credentials they are, such as `token`.
    #[prost(string, optional, tag = "5")]
    pub auth_method_name: Option<String>,
    /// Set when the client believes that it is talking to a proxy.
    #[prost(string, optional, tag = "6")]
    pub proxy_to_broker_url: Option<String>,
    /// Set by a proxy: the role of the client for which it acts.
    #[prost(string, tag = "7")]
    pub original_principal: String,
    /// Set by a proxy: that client's credentials.
    #[prost(string, tag = "8")]
    pub original_auth_data: String,
    /// The optional behaviour that the sender offers.
    #[prost(message, optional, tag = "10")]
    pub feature_flags: Option<FeatureFlags>,
}

/// The broker's answer to [`Connect`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct Connected {
    /// The broker's name and version.
    #[prost(string, required, tag = "1")]
    pub server_version: String,
    /// The newest version of the protocol that the sender speaks.
    #[prost(int32, required, tag = "2")]
    pub protocol_version: i32,
    /// The largest payload that the broker takes, in bytes.
    #[prost(int32, optional, tag = "3")]
    pub max_message_size: Option<i32>,
    /// The optional behaviour that the sender offers.
    #[prost(message, optional, tag = "4")]
    pub feature_flags: Option<FeatureFlags>,
}

/// Optional behaviour that one side offers.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct FeatureFlags {
    /// The client answers an [`AuthChallenge`].
    #[prost(bool, tag = "1")]
    pub auth_refresh: bool,
    /// The client can read a message that a broker has put metadata before.
    #[prost(bool, tag = "2")]
    pub broker_entry_metadata: bool,
    /// The broker tells pattern consumers of new topics, so they need not poll.
    #[prost(bool, tag = "4")]
    pub topic_watchers: bool,
    /// The broker can count a topic's partitions without creating it.
    #[prost(bool, tag = "5")]
    pub partition_metadata_without_creation: bool,
}

/// Asks the client for fresh credentials.
#[derive(Clone, PartialEq, prost::Message)]
pub struct AuthChallenge {
    /// The broker's name and version.
    #[prost(string, optional, tag = "1")]
    pub server_version: Option<String>,
    /// Names the method for which credentials are wanted.
    #[prost(message, optional, tag = "2")]
    pub challenge: Option<AuthData>,
    /// The newest version of the protocol that the sender speaks.
    #[prost(int32, optional, tag = "3")]
    pub protocol_version: Option<i32>,
}

/// The client's answer to [`AuthChallenge`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct AuthResponse {
    /// The client library's name and version.
    #[prost(string, optional, tag = "1")]
    pub client_version: Option<String>,
    /// The fresh credentials.
    #[prost(message, optional, tag = "2")]
    pub response: Option<AuthData>,
    /// The newest version of the protocol that the sender speaks.
    #[prost(int32, optional, tag = "3")]
    pub protocol_version: Option<i32>,
}

/// Credentials, and the method that they belong to.
#[derive(Clone, PartialEq, prost::Message)]
pub struct AuthData {
    /// The method's name, such as `token`.
    #[prost(string, required, tag = "1")]
    pub method: String,
    /// The credentials themselves.
    #[prost(bytes = "bytes", required, tag = "2")]
    pub data: Bytes,
}

/// A request was carried out.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Success {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
}

/// A request was refused.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ErrorResponse {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// A [`ServerError`].
    #[prost(enumeration = "ServerError", required, tag = "2")]
    pub error: i32,
    /// Why the request failed, for people to read.
    #[prost(string, required, tag = "3")]
    pub message: String,
}

/// Why a request was refused. Stock clients treat each differently, and some as final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum ServerError {
    /// No other error fits.
    Unknown = 0,
    /// The metadata store failed.
    Metadata = 1,
    /// The message or the cursor could not be stored.
    Persistence = 2,
    /// The credentials are missing, invalid or expired.
    Authentication = 3,
    /// The credentials do not allow this.
    Authorization = 4,
    /// The subscription has a consumer that excludes this one.
    ConsumerBusy = 5,
    /// This broker does not serve the topic now, so the client looks it up again.
    ServiceNotReady = 6,
    /// A backlog is over its limit, and the producer keeps trying.
    ProducerBlockedByQuota = 7,
    /// A backlog is over its limit, and the producer fails its sends.
    ProducerFailedByQuota = 8,
    /// The message does not match its checksum.
    Checksum = 9,
    /// The client is too old for what it asks.
    UnsupportedVersion = 10,
    /// The topic does not exist.
    TopicNotFound = 11,
    /// The subscription does not exist.
    SubscriptionNotFound = 12,
    /// The connection has no such consumer.
    ConsumerNotFound = 13,
    /// The broker is over a limit, so the client tries again later.
    TooManyRequests = 14,
    /// The topic takes no more messages.
    TopicTerminated = 15,
    /// The topic has a producer of that name, or one with exclusive access.
    ProducerBusy = 16,
    /// The name is not a topic's.
    InvalidTopicName = 17,
    /// The topic cannot take the schema.
    IncompatibleSchema = 18,
    /// The consumer's key ranges are invalid or taken.
    ConsumerAssign = 19,
    /// No broker coordinates the transaction.
    TransactionCoordinatorNotFound = 20,
    /// The transaction is in the wrong state for the request.
    InvalidTransactionStatus = 21,
    /// The request is refused for good.
    NotAllowed = 22,
    /// Another transaction has acknowledged the message.
    TransactionConflict = 23,
    /// The transaction does not exist.
    TransactionNotFound = 24,
    /// Another producer has taken exclusive access.
    ProducerFenced = 25,
}
