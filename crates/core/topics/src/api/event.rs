//! What the topics tell producers and consumers. A bare `u64` is the id of the request that is answered.

use message::Body;
use records::SchemaVersion;
use serde::{Deserialize, Serialize};

use super::address::{Address, ClientId};
use super::indices::{Located, Unplaced};
use super::message_id::MessageId;
use super::options::{Mark, SubscriptionKind};
use super::refusal::Refusal;

/// The way to the clients, which a protocol implements. An event for a closed connection is dropped.
pub trait Events {
    /// Tells a producer or a consumer something. Each connection must get its events in this order.
    fn emit(&mut self, to: Address, event: Event<'_>);

    /// Asks for the memory that telling this client something will need. It changes nothing.
    #[inline(always)]
    fn prefetch(&mut self, _: ClientId) {}

    /// Asks a client to show that it has read all that was sent before this.
    fn ping(&mut self, client: ClientId);

    /// Whether so much waits for this client that it should get no more deliveries. Once this has returned true,
    /// [`Topics::client_drained`](crate::Topics::client_drained) must follow when there is room.
    fn is_congested(&mut self, client: ClientId) -> bool;

    /// Sets room aside for a delivery that is not small. If there is none, this returns false, and the client counts
    /// as congested.
    fn make_room(&mut self, _: ClientId, _bytes: usize) -> bool {
        true
    }
}

/// Something that a producer or a consumer is told.
#[derive(Debug)]
pub enum Event<'a> {
    /// A send is durable. It has no id if it was dropped by its number, or if its entry was deleted long ago.
    Stored(SendId, Option<MessageId>),
    /// A send was not stored, and neither will a later one be until the producer has attached again.
    SendRefused(SendId, Refusal),
    /// The index of a send that has a [series](message::Series), ahead of its receipt. Otherwise, why it gets none.
    Placed(SendId, Result<u64, Unplaced>),
    /// An entry for a consumer.
    Delivery(Delivery<'a>),
    /// The message with this id waits for memory on its way to a device, which may not want it. The entry is its first.
    Withheld(MessageId, &'a Body),
    /// So many messages that the consumer's client is to pass over, and to count towards its next grant of permits.
    Padding(u32),
    /// The same, for a client that still holds an entry, and so must queue nothing for them.
    LatePadding(u32),
    /// An ack is durable, or was refused.
    Acked(u64, Result<(), Refusal>),
    /// An ack in this transaction is durably held.
    AckHeld(u64, message::TransactionId),
    /// A producer may send.
    ProducerAttached(u64, ProducerAttached<'a>),
    /// A producer waits for exclusive access. Its request will be answered again.
    ProducerQueued(u64),
    /// A consumer's attach, seek or unsubscribe is durable.
    Done(u64),
    /// The attach of a consumer with this name is durable. Its client is to show this mark with every later one.
    Marked(u64, &'a str, Mark),
    /// A close has taken effect.
    Closed(u64),
    /// An attach, a seek, an unsubscribe or a request for the last id was refused.
    Refused(u64, Refusal),
    /// Where the consumer's topic ends.
    LastId(u64, LastId),
    /// Where a reader that goes by indices now is.
    Located(u64, Located),
    /// The broker's view of the consumer.
    Stats(u64, Result<ConsumerStats<'a>, Refusal>),
    /// Whether this is now the consumer that its Failover subscription serves.
    Active(bool),
    /// The topic is terminated, and the subscription has acked all of it.
    EndOfTopic,
    /// It must attach again: at the `host:port` that is given, or else after a lookup.
    Evicted(Option<&'a str>),
}

/// The numbers by which a client recognises the answer to a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendId {
    /// The number of its first message.
    pub first: u64,
    /// The number of a batch's last message, or zero.
    pub last: u64,
}

/// An entry on its way to a consumer.
#[derive(Debug)]
pub struct Delivery<'a> {
    /// The entry's id.
    pub id: MessageId,
    /// Its place along all of its topic's ledgers. For a chunk, that of its message's last.
    pub offset: u64,
    /// The topic's index, if it is a partition.
    pub partition: Option<u32>,
    /// How often a consumer has asked for it again.
    pub redeliveries: u32,
    /// If part of its batch is acked, one bit for each message that is not.
    pub unacked: &'a [i64],
    /// How many messages its batch holds, if the consumer needs to be told in order to ack one of them.
    pub batch_size: Option<u32>,
    /// The consumer's epoch.
    pub epoch: Option<u64>,
    /// The entry, as its producer laid it out.
    pub body: &'a Body,
}

/// What a producer learns when it is attached.
#[derive(Debug)]
pub struct ProducerAttached<'a> {
    /// Its name, which the topic may have made up.
    pub name: &'a str,
    /// The sequence number that it should count on from, or -1.
    pub last_sequence: i64,
    /// The version of the schema that it brought.
    pub schema_version: Option<SchemaVersion>,
    /// A random number that its client is to repeat in every message, and to keep in a resend.
    pub token: Option<u64>,
    /// Present if it has exclusive access, or if it is to show that it returns by repeating this.
    pub exclusive_epoch: Option<u64>,
}

/// Where a topic ends, and how far a subscription has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastId {
    /// The topic's last entry.
    pub id: MessageId,
    /// How many messages that entry has, if it is a batch.
    pub batch_size: Option<u32>,
    /// The topic's index, if it is a partition.
    pub partition: Option<u32>,
    /// The subscription has acked everything up to here.
    pub acked_through: MessageId,
    /// If there is one, `acked_through` is instead the entry to which the reader has sought, and this is the message in it.
    pub sought_index: Option<u32>,
}

/// The broker's view of a consumer.
#[derive(Debug)]
pub struct ConsumerStats<'a> {
    /// The consumer's name.
    pub name: &'a str,
    /// Its subscription's kind.
    pub kind: SubscriptionKind,
    /// How many more messages it has asked for.
    pub permits: u64,
    /// How many entries it has been sent and has not acked.
    pub unacked: u64,
    /// Whether it gets no more until it acks some.
    pub is_blocked: bool,
    /// How many entries its subscription has not acked.
    pub backlog: u64,
}
