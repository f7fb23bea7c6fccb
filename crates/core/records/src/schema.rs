//! The schemas that clients declare for a topic.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The protocol's numbers for the types that have a definition. All but the last two give it in Avro.
pub(crate) const JSON: i32 = 2;
pub(crate) const PROTOBUF: i32 = 3;
pub(crate) const AVRO: i32 = 4;
pub(crate) const KEY_VALUE: i32 = 15;
pub(crate) const PROTOBUF_NATIVE: i32 = 20;

/// Counts a topic's schemas from 0. A partitioned topic's partitions share them.
pub type SchemaVersion = u64;

/// The declared type of a topic's payloads.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Schema {
    /// The Pulsar protocol's number for the type.
    pub kind: i32,
    /// Its definition, such as Avro's JSON.
    pub definition: Bytes,
    /// The name that the client gave it, which is not compared.
    pub name: String,
    /// The application's own keys and values.
    pub properties: Vec<(String, String)>,
}

impl Schema {
    /// The types' names, in the order of their numbers in the protocol.
    #[rustfmt::skip]
    pub const KINDS: [&str; 21] = [
        "NONE", "STRING", "JSON", "PROTOBUF", "AVRO", "BOOLEAN", "INT8", "INT16", "INT32", "INT64", "FLOAT", "DOUBLE",
        "DATE", "TIME", "TIMESTAMP", "KEY_VALUE", "INSTANT", "LOCAL_DATE", "LOCAL_TIME", "LOCAL_DATE_TIME",
        "PROTOBUF_NATIVE",
    ];

    /// As the admin API spells its type.
    pub fn kind_name(&self) -> &'static str {
        usize::try_from(self.kind).ok().and_then(|kind| Self::KINDS.get(kind)).unwrap_or(&"unknown")
    }

    pub(crate) fn property(&self, name: &str) -> Option<&str> {
        self.properties.iter().find(|(key, _)| key == name).map(|(_, value)| value.as_str())
    }

    /// Whether a pair's key travels as the message's key, and not in its payload.
    pub(crate) fn is_key_separate(&self) -> bool {
        self.property("kv.encoding.type") == Some("SEPARATED")
    }

    /// About how much room it takes in the store.
    pub fn bytes(&self) -> usize {
        let properties: usize = self.properties.iter().map(|(key, value)| key.len() + value.len() + 2).sum();
        self.definition.len() + self.name.len() + properties
    }
}

/// Which changes of schema are allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum Compatibility {
    /// The schema may never change.
    AlwaysIncompatible,
    /// Any change is allowed.
    AlwaysCompatible,
    /// The new schema must read what the last one wrote.
    Backward,
    /// The last schema must read what the new one writes.
    Forward,
    /// Both must hold.
    Full,
    /// The new schema must read what every earlier one wrote.
    BackwardTransitive,
    /// Every earlier schema must read what the new one writes.
    ForwardTransitive,
    /// Both must hold, for every earlier schema.
    FullTransitive,
}
