//! A topic's true log: every entry that a client has heard of or a closed generation holds.
//!
//! It only ever grows at its end, and every answer of every broker is compared with it. That one rule
//! holds the promises of order, of real-time order, and of stable ids.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{ClosedGeneration, GenerationId, LedgerId, Level, Payload, Position, ShardId, Tenure};
use message::Metadata;
use pulsar_wire::MessageId;

use super::duplicates::Patience;
use super::ids::{Ids, entry_of, position_of};
use super::ledgers::{Chain, Ledgers};
use super::sender::{Numbers, Sender};
use super::{Label, SenderId, Serial, Step, ensure, is_early_chunk, violated};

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
    /// The true time of its append. It cannot have been stored before.
    pub written_millis: u64,
    pub logged_at: Step,
    /// A true time by which it was stored, as far as the present owner can know.
    pub dated_millis: u64,
    /// The earliest time from which its time to live may count.
    lives_from_millis: u64,
    pub trimmed: bool,
    /// When it was first seen to be deleted. A subscription that skips it for a backlog limit does not show that.
    pub trimmed_at: Step,
    /// The owner that showed that, while the metadata store does not. The deletion may die with it unsaved.
    pub trimmed_by: Option<Tenure>,
    /// Whether it is owed to anyone. A chunk is only if it is the last of its message, and the others are in the topic.
    pub is_message: bool,
    /// For a last chunk, the others.
    pub chunks: Vec<Ordinal>,
    /// It has outlived the time to live, so it may count as acked.
    pub expired: bool,
}

pub struct Topic {
    pub name: String,
    pub shard: ShardId,
    pub ledger: Option<LedgerId>,
    pub log: Vec<Stored>,
    pub ids: Ids,
    /// The state ledger is known to hold the times of the entries before this.
    saved: Ordinal,
    /// By their ids.
    pub senders: Vec<Sender>,
    /// The last send that each producer has had stored.
    latest_sends: BTreeMap<u64, (SenderId, Serial)>,
    /// By producer name.
    pub numbers: BTreeMap<String, Numbers>,
    pub patience: Patience,
    /// Who was given each epoch of exclusive access, and the latest that a stored entry was labelled with.
    pub epochs: BTreeMap<u64, u64>,
    stored_epoch: u8,
    expired_before: u64,
    began_at_level_1: bool,
    /// It has been deleted, or an operator has accepted a loss.
    pub is_forgotten: bool,
    pub times_forgotten: u32,
    pub may_be_terminated: bool,
    /// When somebody was first told that it is.
    pub terminated_at: Option<Step>,
    pub former_ledgers: Vec<Chain>,
    /// Where the messages are that were sent and acknowledged since it was last forgotten. Readers must get them all.
    pub receipts_since: BTreeSet<Position>,
    pub deletions: Vec<Deletion>,
    /// The highest id that any consumer has been given.
    pub highest_delivered: (i64, i64),
    /// The ledger numbers of the ids that clients have been given under this name, in any history.
    numbers_given: BTreeSet<(GenerationId, i64)>,
}

pub struct Deletion {
    pub asked_at: Step,
    pub done_at: Step,
    /// The highest id that had been delivered when it was asked for.
    pub last_id: (i64, i64),
}

impl Stored {
    /// One bit for each message of the entry.
    pub fn all_messages(&self) -> u64 {
        (1 << self.messages) - 1
    }
}

impl Topic {
    pub fn new(name: &str, shards: u32, patience: Patience, level: Level) -> Self {
        let shard = ShardId::of_topic(name, shards);
        Self {
            name: name.to_owned(),
            shard,
            ledger: None,
            log: Vec::new(),
            ids: Ids::default(),
            saved: 0,
            senders: Vec::new(),
            latest_sends: BTreeMap::new(),
            numbers: BTreeMap::new(),
            patience,
            epochs: BTreeMap::new(),
            stored_epoch: 0,
            expired_before: 0,
            began_at_level_1: level == Level::ONE,
            is_forgotten: false,
            times_forgotten: 0,
            may_be_terminated: false,
            terminated_at: None,
            former_ledgers: Vec::new(),
            receipts_since: BTreeSet::new(),
            deletions: Vec::new(),
            highest_delivered: (-1, -1),
            numbers_given: BTreeSet::new(),
        }
    }

    /// A later generation's ids must be the higher ones, whatever has been deleted or lost between the two.
    pub fn check_rising(&mut self, MessageId { ledger, entry, .. }: MessageId) {
        let generation = position_of(ledger, entry).map(|position| position.generation).unwrap_or_default();
        if self.numbers_given.insert((generation, ledger)) {
            let numbers = self.numbers_given.iter().map(|&(_, number)| number);
            ensure!(numbers.is_sorted(), Order, "{}: the ids fall, in {:?}", self.name, self.numbers_given);
        }
    }

    pub fn chain(&self) -> Option<Chain> {
        Some((self.shard, self.ledger?))
    }

    pub fn expire_before(&mut self, millis: u64) {
        self.expired_before = millis;
        self.log.iter_mut().for_each(|stored| stored.expired = stored.lives_from_millis < millis);
    }

    /// The first entry of the message that ends at `ordinal`.
    pub fn beginning_of(&self, ordinal: Ordinal) -> Ordinal {
        self.log[ordinal].chunks.first().copied().unwrap_or(ordinal)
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
        let Some(position) = entry_of(id.ledger, id.entry) else {
            violated!(RightAnswer, "{}: {id:?} names no entry", self.name)
        };
        self.ids.note(&self.name, position, id);
        if position.generation == ledgers.open_generation(self.shard) {
            self.extend(now, ledgers, position.generation, position.entry + 1);
        }
        self.find(position).unwrap_or_else(|| {
            violated!(NeverLost, "{}: a client is told of {position:?}, which was closed out", self.name)
        })
    }

    /// A broker says, without an id, that something of a producer's is stored.
    pub fn expose_until(
        &mut self,
        now: Step,
        ledgers: &mut Ledgers,
        producer: &str,
        is_there: impl Fn(&Self) -> bool,
    ) {
        let generation = ledgers.open_generation(self.shard);
        while !is_there(self) {
            let next = Position { generation, entry: self.entries_in(generation) };
            ensure!(
                self.chain().is_some_and(|chain| ledgers.written(chain, next).is_some()),
                NeverLost,
                "{}: {producer} is told that a message is stored, which is not",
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
        let first = self.log.partition_point(|stored| stored.position.generation < generation);
        // Whoever cannot find an entry's time in the state ledger goes by this one.
        self.log.iter_mut().skip(first.max(self.saved)).for_each(|it| it.dated_millis = ledgers.wall_millis);
    }

    /// A successor has closed a generation whose owner last wrote to the state ledger at `state_written_at`. No later
    /// entry can have had its time saved, and each may yet get its first receipt. So its whole life is still ahead.
    pub fn recover(&mut self, closed: &ClosedGeneration, state_written_at: Step) {
        let own = self.log.iter_mut().rev().take_while(|stored| stored.position.generation == closed.id);
        for stored in own.take_while(|stored| stored.written_at > state_written_at) {
            stored.lives_from_millis = stored.lives_from_millis.max(closed.closed_at.0);
            stored.expired = stored.lives_from_millis < self.expired_before;
        }
    }

    /// A request that came at `step` has been told that it is durable, and so is all that the shard knew by then.
    pub fn note_saved(&mut self, step: Step) {
        self.saved = self.saved.max(self.length_at(step));
    }

    fn entries_in(&self, generation: GenerationId) -> u64 {
        let last = self.log.last().filter(|last| last.position.generation == generation);
        last.map_or(0, |last| last.position.entry + 1)
    }

    fn extend(&mut self, now: Step, ledgers: &mut Ledgers, generation: GenerationId, entries: u64) {
        for entry in self.entries_in(generation)..entries {
            let Some(chain) = self.chain() else { violated!(Durable, "{} was never written", self.name) };
            let position = Position { generation, entry };
            let dated_millis = ledgers.wall_millis;
            let owner = ledgers.key(self.shard, generation).tenure;
            let written = ledgers.durable(chain, position);
            ensure!(
                self.terminated_at.is_none_or(|end| written.at < end),
                RightAnswer,
                "{} takes {position:?} after its end",
                self.name
            );
            let metadata = Metadata::of_body(&written.payload.bytes).expect("the tap has read it before");
            let earlier = self.log.last().and_then(|last| Metadata::of_body(&last.payload.bytes).ok());
            ensure!(
                earlier.is_none_or(|earlier| super::indices::follows(&earlier, &metadata)),
                Order,
                "{position:?} of {} has an index that is used already",
                self.name
            );
            self.check_sender(&metadata, &written.payload, position, written.millis);
            ensure!(
                !(metadata.is_replicated && metadata.chunk.is_some()),
                NeverLost,
                "{}: {position:?} is a replicator's chunk, whose message could not be refused later",
                self.name
            );
            let chunks = if is_early_chunk(&metadata) { None } else { self.chunks_before(&metadata) };
            // An owner that takes the last chunk says that it has the others, and owes the message, whatever an earlier
            // owner has shown.
            let kept = || {
                let all = chunks.iter().flatten().map(|&chunk| &self.log[chunk]);
                all.filter(|chunk| chunk.trimmed_by.is_none_or(|by| by == owner))
            };
            ensure!(
                is_early_chunk(&metadata)
                    || (chunks.is_some() && kept().all(|chunk| written.at < chunk.trimmed_at)),
                NeverLost,
                "{}: {position:?} is a last chunk, and is stored without the others",
                self.name
            );
            let earlier_bytes = chunks.iter().flatten().map(|&chunk| self.log[chunk].payload.bytes.len());
            // Level 1 cannot tell a successor what the earlier chunks had.
            let crosses = |&first: &Ordinal| self.log[first].position.generation < generation;
            ensure!(
                is_early_chunk(&metadata)
                    || (self.began_at_level_1 && chunks.iter().flatten().any(crosses))
                    || metadata.chunked_bytes as usize
                        <= earlier_bytes.sum::<usize>() + written.payload.bytes.len(),
                RightAnswer,
                "{}: {position:?} ends a message that overstates its size",
                self.name
            );
            let is_message = chunks.is_some() && kept().all(|chunk| !chunk.trimmed);
            self.log.push(Stored {
                position,
                payload: written.payload.clone(),
                messages: metadata.message_count(),
                key: metadata.routing_key().map(|key| key[0]),
                publish_time: metadata.publish_time,
                deliver_at: metadata.deliver_at,
                written_at: written.at,
                written_millis: written.millis,
                logged_at: now,
                dated_millis,
                lives_from_millis: written.millis,
                trimmed: false,
                trimmed_at: Step::MAX,
                trimmed_by: None,
                is_message,
                chunks: chunks.unwrap_or_default(),
                expired: written.millis < self.expired_before,
            });
        }
    }

    fn check_sender(&mut self, metadata: &Metadata<'_>, payload: &Payload, position: Position, millis: u64) {
        let Label { sender, serial, epoch, .. } =
            Label::of(&payload.bytes).expect("the tap has read it before");
        let (topic, producer, sequence_id) = (&self.name, metadata.producer_name, metadata.sequence_id);
        let entry = || {
            format!(
                "{topic}: {position:?}, send {serial} of run {sender} of {producer} with sequence id {sequence_id},"
            )
        };
        let Some(run) = self.senders.get(usize::from(sender)) else {
            violated!(Order, "{} is from a stranger", entry())
        };
        // The promise excepts twins, and a run's newest entry if that follows one directly.
        let is_twin =
            |(sender, serial): (SenderId, Serial)| self.senders[usize::from(sender)].is_twin(serial);
        let follows_twin = self.latest_sends.insert(run.producer_id, (sender, serial)).is_some_and(is_twin);
        let may_be_twin = run.is_twin(serial) || run.behind_twin == Some(serial);
        if run.first_millis(serial).is_some_and(|first| self.patience.runs_out(first, millis)) {
            // A run may begin with the bytes that an earlier run ended with, so the label does not say which is late.
            let producer_id = run.producer_id;
            let runs = self.senders.iter_mut().filter(|run| run.producer_id == producer_id);
            runs.for_each(|run| run.is_resending_late = true);
        }
        self.senders[usize::from(sender)].store(serial, payload, millis, may_be_twin, entry);
        self.senders[usize::from(sender)].behind_twin = follows_twin.then_some(serial);
        if !metadata.is_replicated {
            self.numbers.entry(producer.to_owned()).or_default().store(self.log.len(), metadata, millis);
        }
        // Once an exclusive producer has written, none that had the topic before it ever does again.
        ensure!(
            epoch == 0 || epoch >= self.stored_epoch,
            RightAnswer,
            "{} is from a fenced producer",
            entry()
        );
        self.stored_epoch = self.stored_epoch.max(epoch);
    }
}
