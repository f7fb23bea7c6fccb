//! What a lane remembers of its takeovers: counters for the metrics, and a timeline of each for the console.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use ledger::owner::{LedgerEnd, SeatReport, TakeoverReport};
use ledger::{EntryId, Epoch, GenerationId, NodeName, Now, ShardId, Time, WallTime};
use records::TopicName;
use serde::{Deserialize, Serialize};

use super::owned::OwnedShard;
use crate::failover::Reason;

/// A lane keeps this many for a driver that does not take them, and then drops the oldest.
const TIMELINES_MAX: usize = 1024;
/// A shard may have thousands of ledgers. Those with recovered entries are listed first.
const ENDS_LISTED: usize = 12;

/// The steps of one takeover, and where it decided that the ledgers end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timeline {
    /// The shard that was taken over.
    pub shard: ShardId,
    /// The new owner's epoch.
    pub epoch: Epoch,
    /// Why it was claimed.
    pub reason: Reason,
    /// The old owner.
    pub from: NodeName,
    /// The new owner.
    pub to: NodeName,
    /// When it was claimed.
    pub began: WallTime,
    /// Microseconds until it had claimed, decided, copied, opened the next generation, and loaded.
    pub steps: [u64; 5],
    /// The generation that was closed.
    pub generation: GenerationId,
    /// What each seat of that generation answered.
    pub witnesses: Vec<SeatReport>,
    /// How many ledgers the generation had.
    pub ledgers: usize,
    /// How many entries they had in all.
    pub entries: u64,
    /// How many of those were not known to be confirmed, and were recovered.
    pub recovered: u64,
    /// Where a few of the ledgers end.
    pub ends: Vec<End>,
}

/// Where one ledger ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct End {
    /// `None` for the state ledger.
    pub topic: Option<TopicName>,
    /// How many entries it has.
    pub entries: EntryId,
    /// How many of them were recovered.
    pub recovered: u64,
}

impl Timeline {
    /// Of a shard that has just loaded. `None` if it had no log to take over.
    fn of(owned: &mut OwnedShard, to: NodeName, now: Now) -> Option<Self> {
        let TakeoverReport { claimed, decided, copied, opened, ending } = std::mem::take(&mut owned.report);
        let mut ending = ending?;
        let open = owned.open()?;
        ending.ledgers.sort_by_key(|end| Reverse((end.recovered, end.entries)));
        let micros = |time: Time| (time - owned.claimed_at).as_micros() as u64;
        let end = |&LedgerEnd { ledger, entries, recovered }| End {
            topic: open.topics.name_of(ledger).cloned(),
            entries,
            recovered,
        };
        Some(Self {
            shard: owned.id,
            epoch: owned.epoch()?,
            reason: owned.reason,
            from: owned.predecessor.clone()?,
            to,
            began: WallTime(now.wall.0.saturating_sub(micros(now.time) / 1000)),
            steps: [claimed, decided, copied, opened, now.time].map(micros),
            generation: ending.generation,
            witnesses: ending.witnesses,
            ledgers: ending.ledgers.len(),
            entries: ending.ledgers.iter().map(|end| end.entries).fold(0, u64::saturating_add),
            recovered: ending.ledgers.iter().map(|end| end.recovered).sum(),
            ends: ending.ledgers.iter().take(ENDS_LISTED).map(end).collect(),
        })
    }
}

/// What has happened to a lane's shards since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// The shards that it has begun to serve.
    pub takeovers: u64,
    /// The time from each claim until the shard was ready, summed.
    pub takeover_time: Duration,
    /// When the latest of them became ready.
    pub last_takeover: WallTime,
    /// The open shards that another broker has taken.
    pub shards_lost: u64,
    /// The generations that it has closed without a change of owner.
    pub rolls: u64,
    /// The copies of entries that a seat has not been sent, or has not answered for.
    pub missed_copies: u64,
}

#[derive(Default)]
pub struct History {
    pub counters: Counters,
    timelines: VecDeque<Timeline>,
}

impl History {
    /// Counts and logs a shard that has just become ready.
    pub fn record_takeover(&mut self, owned: &mut OwnedShard, me: &NodeName, now: Now) {
        let log = &owned.open().expect("a shard that is ready is open").log;
        let took = now.time - owned.claimed_at;
        tracing::info!(
            shard = %owned.id,
            epoch = %log.record().value.epoch,
            generation = %log.open().id,
            reason = ?owned.reason,
            claimed = ?(owned.report.claimed - owned.claimed_at),
            decided = ?(owned.report.decided - owned.claimed_at),
            copied = ?(owned.report.copied - owned.claimed_at),
            opened = ?(owned.report.opened - owned.claimed_at),
            ?took,
            "serving a shard"
        );
        self.counters.takeovers += 1;
        self.counters.takeover_time += took;
        self.counters.last_takeover = now.wall;
        self.timelines.extend(Timeline::of(owned, me.clone(), now));
        if self.timelines.len() > TIMELINES_MAX {
            self.timelines.pop_front();
        }
    }

    pub fn take_timelines(&mut self) -> impl Iterator<Item = Timeline> {
        self.timelines.drain(..)
    }
}
