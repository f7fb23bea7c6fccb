//! How producers and consumers are named: by their clients, and by the broker.

use std::hash::Hash;

/// A client's connection. A driver never uses an id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

impl ClientId {
    /// The client that publishes and consumes for devices, inside the lane. No driver uses its slot, which is the first.
    pub const DEVICES: Self = Self(1 << 63);
}

/// A producer or a consumer, by the id that its client gave it. A client may use an id again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Attachment {
    /// A producer's id.
    Producer(u64),
    /// A consumer's id.
    Consumer(u64),
}

/// All that the protocol layer needs to reach a producer or a consumer. Every event carries one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    /// Its connection.
    pub client: ClientId,
    /// What the client calls it.
    pub attachment: Attachment,
}

slotmap::new_key_type! {
    /// One attachment of a producer or a consumer: an index into the lane's table, with a generation. It leads to the
    /// topic without a search, and to nothing once the attachment has ended. The default handle leads to nothing.
    pub struct Handle;
}
