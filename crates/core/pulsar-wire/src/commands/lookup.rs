//! Finding topics, their partitions and their owners.

use super::ServerError;

/// Asks which broker serves a topic.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Lookup {
    /// The topic's name, in any of its spellings.
    #[prost(string, required, tag = "1")]
    pub topic: String,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "2")]
    pub request_id: u64,
    /// Repeats the flag of the [`LookupResponse`] that redirected the client here.
    #[prost(bool, tag = "3")]
    pub authoritative: bool,
    /// Set by a proxy: the role of the client for which it acts.
    #[prost(string, tag = "4")]
    pub original_principal: String,
    /// Set by a proxy: that client's credentials.
    #[prost(string, tag = "5")]
    pub original_auth_data: String,
    /// Which of a broker's several addresses the client wants.
    #[prost(string, tag = "7")]
    pub listener_name: String,
    /// Hints for a custom load manager, which have no effect here.
    #[prost(message, optional, tag = "8")]
    pub properties: Option<()>,
}

/// The answer to [`Lookup`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct LookupResponse {
    /// The broker to connect to, or to ask next.
    #[prost(string, optional, tag = "1")]
    pub broker_url: Option<String>,
    /// The same, for a client that uses TLS.
    #[prost(string, optional, tag = "2")]
    pub broker_url_tls: Option<String>,
    /// A [`LookupOutcome`].
    #[prost(enumeration = "LookupOutcome", required, tag = "3")]
    pub outcome: i32,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "4")]
    pub request_id: u64,
    /// Whether this broker knows for certain who owns the topic.
    #[prost(bool, tag = "5")]
    pub authoritative: bool,
    /// A [`ServerError`], if the request failed.
    #[prost(enumeration = "ServerError", optional, tag = "6")]
    pub error: Option<i32>,
    /// Why the request failed, for people to read.
    #[prost(string, optional, tag = "7")]
    pub message: Option<String>,
    /// Whether the client must reach that broker through a proxy at its service URL.
    #[prost(bool, tag = "8")]
    pub proxy_through_service_url: bool,
}

/// What the client should do with a [`LookupResponse`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum LookupOutcome {
    /// Ask the named broker instead.
    Redirect = 0,
    /// Attach at the named broker.
    Connect = 1,
    /// The response holds an error.
    Failed = 2,
}

/// Asks how many partitions a topic has.
#[derive(Clone, PartialEq, prost::Message)]
pub struct PartitionedMetadata {
    /// The topic's name, in any of its spellings.
    #[prost(string, required, tag = "1")]
    pub topic: String,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "2")]
    pub request_id: u64,
    /// Set by a proxy: the role of the client for which it acts.
    #[prost(string, tag = "3")]
    pub original_principal: String,
    /// Set by a proxy: that client's credentials.
    #[prost(string, tag = "4")]
    pub original_auth_data: String,
    /// Whether asking may create the topic. The default is yes.
    #[prost(bool, optional, tag = "6", default = "true")]
    pub auto_create: Option<bool>,
}

/// The answer to [`PartitionedMetadata`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct PartitionedMetadataResponse {
    /// Zero means that the topic is not partitioned.
    #[prost(uint32, required, tag = "1")]
    pub partitions: u32,
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "2")]
    pub request_id: u64,
    /// A [`PartitionsOutcome`].
    #[prost(enumeration = "PartitionsOutcome", required, tag = "3")]
    pub outcome: i32,
    /// A [`ServerError`], if the request failed.
    #[prost(enumeration = "ServerError", optional, tag = "4")]
    pub error: Option<i32>,
    /// Why the request failed, for people to read.
    #[prost(string, optional, tag = "5")]
    pub message: Option<String>,
}

/// Whether a [`PartitionedMetadataResponse`] holds a count or an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum PartitionsOutcome {
    /// The response holds the count.
    Success = 0,
    /// The response holds an error.
    Failed = 1,
}

/// Lists a namespace, for a pattern subscription.
#[derive(Clone, PartialEq, prost::Message)]
pub struct GetTopicsOfNamespace {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// The namespace, as `tenant/namespace`.
    #[prost(string, required, tag = "2")]
    pub namespace: String,
    /// A [`TopicsMode`].
    #[prost(enumeration = "TopicsMode", required, tag = "3")]
    pub mode: i32,
    /// A regular expression that the topics' names must match.
    #[prost(string, optional, tag = "4")]
    pub pattern: Option<String>,
    /// The [`topics_hash`](super::topics_hash) of the list that the client has.
    #[prost(string, optional, tag = "5")]
    pub topics_hash: Option<String>,
}

/// Which kinds of topic to list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum TopicsMode {
    /// Topics whose messages are stored.
    Persistent = 0,
    /// Topics whose messages are only passed on.
    NonPersistent = 1,
    /// Both kinds.
    All = 2,
}

impl TopicsMode {
    /// Whether a topic of this kind is listed.
    pub fn includes(self, is_persistent: bool) -> bool {
        self == Self::All || is_persistent == (self == Self::Persistent)
    }
}

/// The answer to [`GetTopicsOfNamespace`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct GetTopicsOfNamespaceResponse {
    /// Chosen by the client, and repeated in the answer.
    #[prost(uint64, required, tag = "1")]
    pub request_id: u64,
    /// The topics' full names. Each partition is listed under its own.
    #[prost(string, repeated, tag = "2")]
    pub topics: Vec<String>,
    /// Whether the pattern was applied. If not, the client applies it.
    #[prost(bool, tag = "3")]
    pub filtered: bool,
}
