//! All that a migration asks of a server. Any call may fail, and one that fails may still have had its effect.

use std::collections::BTreeMap;

use message::Body;
use pulsar_wire::Schema;

use crate::entry::{Bits, Entry, Id};
use crate::error::Result;

/// One topic, or one partition, on one server.
pub trait Server {
    /// It detaches when it is dropped.
    type Consumer: Consumer;
    /// So does this.
    type Producer: Producer;

    /// The topic's clients and its durable subscriptions.
    fn stats(&self) -> Result<Stats>;
    /// Attaches as the only consumer. The server sends entries in order, delayed ones too, but a chunked message may come
    /// whole at the place of its last chunk.
    fn attach(&self, cursor: Cursor) -> Result<Self::Consumer>;
    /// Attaches as the only producer, and returns once nothing that an earlier one sent can still be stored.
    fn claim(&self, schema: Option<&Schema>) -> Result<Self::Producer>;
    /// One version of the topic's schema or else the latest, with its number. `None` if there is no such version.
    fn schema(&self, version: Option<u64>) -> Result<Option<(u64, Schema)>>;
    /// The number of this schema's version, which is added if it is new.
    fn register(&self, schema: &Schema) -> Result<u64>;
    /// Which of the two it is.
    fn kind(&self) -> Result<Kind>;
    /// Has the server save the topic's acks and load them again, so that it shows only those that would outlive a crash.
    fn reload(&self) -> Result<()>;
    /// Moves an existing subscription behind the topic's `last` entry, and returns once that is saved.
    fn skip_durably(&self, subscription: &str, last: Id) -> Result<()>;
    /// What [`Self::set_note`] has last been given.
    fn note(&self) -> Result<Option<String>>;
    /// Keeps a line of text with the topic.
    fn set_note(&self, note: &str) -> Result<()>;
    /// Replaces all the properties of an existing subscription.
    fn set_properties(&self, subscription: &str, properties: &BTreeMap<String, String>) -> Result<()>;
    /// Deletes the subscription [`BOOKMARK`](crate::BOOKMARK), if it exists.
    fn delete_bookmark(&self) -> Result<()>;
}

/// The ways in which the two servers differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It gives the receipt of an ack before that is saved. Each chunk is delivered, counted and acked by itself.
    Pulsar,
    /// An ack's receipt means that it is saved. Earlier chunks come with their last, which alone is owed.
    Ledgerline,
}

/// What to attach to.
#[derive(Clone, Copy, Debug)]
pub enum Cursor<'a> {
    /// A reader that starts at this entry, or at the first after it. Without an ID it starts at the earliest.
    Reader(Option<Id>),
    /// A reader that starts after the last entry.
    End,
    /// A durable subscription, which is created if it does not exist.
    Durable {
        /// Its name.
        name: &'a str,
        /// Whether a new one starts after the last entry, and not at the earliest.
        starts_at_end: bool,
        /// The properties of a new one.
        properties: &'a BTreeMap<String, String>,
    },
}

/// An attached consumer or reader. It is sent nothing until it first asks for an entry.
pub trait Consumer {
    /// Where the topic ends, and how far the subscription has acked.
    fn ends(&mut self) -> Result<Ends>;
    /// The next entry, or `None` after a short wait. It fails once the server has sent nothing for too long.
    fn poll(&mut self) -> Result<Option<Entry>>;
    /// Acks this entry and all before it.
    fn ack_through(&mut self, id: Id) -> Result<()>;
    /// Acks these entries, except for the messages that are named with each.
    fn ack(&mut self, entries: &[(Id, Option<Bits>)]) -> Result<()>;
}

/// An attached producer.
pub trait Producer {
    /// The most bytes that an entry may have.
    fn bytes_max(&self) -> usize;
    /// A number that no other attachment has had.
    fn nonce(&self) -> u64;
    /// Sends these entries, and returns the ID of the last once all have their receipts.
    fn publish(&mut self, bodies: &[Body]) -> Result<Id>;
}

/// The answer to [`Consumer::ends`].
#[derive(Clone, Copy, Debug)]
pub struct Ends {
    /// The last entry that a consumer can be sent.
    pub last: Option<Id>,
    /// The subscription has acked everything up to here. It need not be the ID of an entry.
    pub acked_through: Option<Id>,
}

/// The answer to [`Server::stats`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// The names of the attached producers.
    pub producers: Vec<String>,
    /// The durable subscriptions, by name.
    pub subscriptions: BTreeMap<String, Subscription>,
    /// How many transactions have sent to the topic, and have not ended.
    pub open_transactions: u64,
    /// It differs from that of an earlier topic of this name. Pulsar does not say before 4.1.
    pub life: Option<u64>,
}

/// A durable subscription.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Subscription {
    /// How many consumers are attached.
    pub consumers: usize,
    /// Exactly how many entries are not wholly acked.
    pub backlog: u64,
    /// The application's own keys and values.
    pub properties: BTreeMap<String, String>,
}
