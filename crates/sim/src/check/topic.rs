//! A topic's true log: every entry that a client has heard of or a closed generation holds.
//!
//! It only ever grows at its end, and every answer of every broker is compared with it. That one rule
//! holds the promises of order, of real-time order, and of stable ids.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledger::{GenerationId, LedgerId, Payload, Position, ShardId};
use pulsar_wire::{MessageId, Metadata};

use super::ledgers::{Chain, Ledgers};
use super::{Label, Step, ensure, violated};

/// An entry's index in the true log.
pub type Ordinal = usize;

pub struct Stored {
    pub position: Position,
    pub payload: Payload,
    pub messages: u32,
    pub key: Option<u8>,
    pub publish_time: u64,
    pub deliver_at: Option<i64>,
    pub written_at: Step,
    pub logged_at: Step,
    pub trimmed: bool,
    /// It has outlived the time to live, so it may count as acked.
    pub expired: bool,
}

/// What one producer has sent, and how much of it is stored.
#[derive(Default)]
pub struct Sender {
    /// Each body, after its checksum.
    pub sent: BTreeSet<(u32, Bytes)>,
    /// The sequence id after the last one stored.
    pub next: u64,
    /// By the first sequence id of each entry that ends a message.
    pub stored: BTreeMap<u64, Ordinal>,
    /// The sequence id of its latest entry, and the index of the chunk that would follow that.
    next_chunk: Option<(u64, u32)>,
    /// The client has given up on the sends below this, so they may be missing.
    pub abandoned_below: u64,
}

pub struct Topic {
    pub name: String,
    pub shard: ShardId,
    pub ledger: Option<LedgerId>,
    pub log: Vec<Stored>,
    pub senders: BTreeMap<String, Sender>,
    /// Who was given each epoch of exclusive access, and the latest that a stored entry was labelled with.
    pub epochs: BTreeMap<u64, u64>,
    stored_epoch: u8,
    expired_before: u64,
    /// It has been deleted, or an operator has accepted a loss.
    pub is_forgotten: bool,
    pub times_forgotten: u32,
    pub former_ledgers: Vec<Chain>,
    pub last_since_loss: Option<Position>,
    /// When each deletion was asked for, and when it was done.
    pub deletions: Vec<(Step, Step)>,
}

pub fn position_of(ledger: i64, entry: i64) -> Option<Position> {
    Some(Position { generation: GenerationId(ledger.try_into().ok()?), entry: entry.try_into().ok()? })
}

impl Stored {
    /// One bit for each message of the entry.
    pub fn all_messages(&self) -> u64 {
        (1 << self.messages) - 1
    }
}

impl Topic {
    pub fn new(name: &str, shards: u32) -> Self {
        let shard = ShardId::of_topic(name, shards);
        Self {
            name: name.to_owned(),
            shard,
            ledger: None,
            log: Vec::new(),
            senders: BTreeMap::new(),
            epochs: BTreeMap::new(),
            stored_epoch: 0,
            expired_before: 0,
            is_forgotten: false,
            times_forgotten: 0,
            former_ledgers: Vec::new(),
            last_since_loss: None,
            deletions: Vec::new(),
        }
    }

    pub fn chain(&self) -> Option<Chain> {
        Some((self.shard, self.ledger?))
    }

    pub fn expire_before(&mut self, publish_time: u64) {
        self.expired_before = publish_time;
        self.log.iter_mut().for_each(|stored| stored.expired = stored.publish_time < publish_time);
    }

    pub fn find(&self, position: Position) -> Option<Ordinal> {
        self.log.binary_search_by_key(&position, |stored| stored.position).ok()
    }

    /// How long the log was at `step`.
    pub fn length_at(&self, step: Step) -> usize {
        self.log.partition_point(|stored| stored.logged_at < step)
    }

    /// A broker names `id` to a client, so it must be in the log from now on.
    pub fn expose(&mut self, now: Step, ledgers: &mut Ledgers, id: MessageId) -> Ordinal {
        let Some(position) = position_of(id.ledger, id.entry) else {
            violated!(RightAnswer, "{}: {id:?} names no entry", self.name)
        };
        if position.generation == ledgers.open_generation(self.shard) {
            self.extend(now, ledgers, position.generation, position.entry + 1);
        }
        self.find(position).unwrap_or_else(|| {
            violated!(NeverLost, "{}: a client is told of {position:?}, which was closed out", self.name)
        })
    }

    /// A broker says, without an id, that a producer's sequence id is stored.
    pub fn expose_sequence(&mut self, now: Step, ledgers: &mut Ledgers, producer: &str, sequence_id: u64) {
        let generation = ledgers.open_generation(self.shard);
        while self.senders[producer].next <= sequence_id {
            let next = Position { generation, entry: self.entries_in(generation) };
            ensure!(
                self.chain().is_some_and(|chain| ledgers.written(chain, next).is_some()),
                NeverLost,
                "{}: sequence id {sequence_id} of {producer} is called stored, but is not",
                self.name
            );
            self.extend(now, ledgers, generation, next.entry + 1);
        }
    }

    pub fn close(&mut self, now: Step, ledgers: &mut Ledgers, generation: GenerationId, entries: u64) {
        let exposed = self.entries_in(generation);
        ensure!(
            exposed <= entries,
            NeverLost,
            "{}: generation {generation} closes with {entries} entries, but clients know of {exposed}",
            self.name
        );
        self.extend(now, ledgers, generation, entries);
    }

    fn entries_in(&self, generation: GenerationId) -> u64 {
        let last = self.log.last().filter(|last| last.position.generation == generation);
        last.map_or(0, |last| last.position.entry + 1)
    }

    fn extend(&mut self, now: Step, ledgers: &mut Ledgers, generation: GenerationId, entries: u64) {
        for entry in self.entries_in(generation)..entries {
            let Some(chain) = self.chain() else { violated!(Durable, "{} was never written", self.name) };
            let position = Position { generation, entry };
            let written = ledgers.durable(chain, position);
            let metadata = Metadata::of_body(&written.payload.bytes).expect("the tap has read it before");
            self.check_sequence(&metadata, &written.payload, position);
            self.check_epoch(&written.payload, position);
            self.log.push(Stored {
                position,
                payload: written.payload.clone(),
                messages: metadata.message_count(),
                key: metadata.routing_key().map(|key| key[0]),
                publish_time: metadata.publish_time,
                deliver_at: metadata.deliver_at,
                written_at: written.at,
                logged_at: now,
                trimmed: false,
                expired: metadata.publish_time < self.expired_before,
            });
        }
    }

    /// A producer's stored messages must be a gap-free prefix of what it sent.
    fn check_sequence(&mut self, metadata: &Metadata<'_>, payload: &Payload, position: Position) {
        let (topic, producer, first) = (&self.name, metadata.producer_name, metadata.sequence_id);
        let Some(sender) = self.senders.get_mut(producer) else {
            violated!(Order, "{topic}: {position:?} is from {producer}, who never attached to it")
        };
        ensure!(
            sender.sent.contains(&(payload.crc, payload.bytes.clone())),
            RightAnswer,
            "{topic}: {position:?} is not what {producer} sent as {first}"
        );
        ensure!(first >= sender.next, StoredOnce, "{topic}: {position:?} stores {first} of {producer} again");
        ensure!(
            first <= sender.next.max(sender.abandoned_below),
            Order,
            "{topic}: {position:?} stores {first} of {producer}, but {} is missing",
            sender.next
        );
        // A resend may store the chunks of an unfinished message again, but it may skip none.
        let index = metadata.chunk.map_or(0, |chunk| chunk.index);
        let before = sender.next_chunk.replace((first, index + 1));
        let expected = before.filter(|&(sequence_id, _)| sequence_id == first).map_or(0, |(_, index)| index);
        ensure!(
            index <= expected,
            Order,
            "{topic}: {position:?} stores chunk {index} of {first} of {producer} before {expected}"
        );
        if index < expected {
            probe::reached("client: a chunk of an unfinished message is stored again");
        }
        if metadata.chunk.is_none_or(|chunk| chunk.is_last()) {
            sender.next = first + u64::from(metadata.message_count());
            sender.stored.insert(first, self.log.len());
        } else if before.is_none() {
            sender.next = first;
        }
    }

    /// Once an exclusive producer has written, none that had the topic before it ever does again.
    fn check_epoch(&mut self, payload: &Payload, position: Position) {
        let Label { epoch, .. } = Label::of(&payload.bytes).expect("the tap has read it before");
        ensure!(
            epoch == 0 || epoch >= self.stored_epoch,
            RightAnswer,
            "{}: {position:?} is from a fenced producer",
            self.name
        );
        self.stored_epoch = self.stored_epoch.max(epoch);
    }
}
