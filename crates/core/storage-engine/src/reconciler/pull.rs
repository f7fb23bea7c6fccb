//! Fetching one generation's missing entries from its other holders, in rounds: ask, gather, store.
//!
//! A pull does what it can and ends. It proves nothing: only the survey after it says what is here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ledger::protocol::{Read, ReadId, ReadResult, Span};
use ledger::reconcile::Gap;
use ledger::{ClosedGeneration, Entry, EntryId, Key, LedgerId, NodeName, Time};

use super::context::Context;
use super::pace::{Pace, ROUND_BYTES_MIN};
use super::tuning::PULL_TIMEOUT;

/// However little a read brings, it counts for so much of its round, which bounds their number.
const READ_WEIGHT_MIN: u64 = 1 << 10;
const READ_BYTES: u64 = 128 << 10;
/// Rounds are gathered for no longer than this.
const STORE_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Pull {
    key: Key,
    wanted: VecDeque<Want>,
    asked: BTreeMap<ReadId, (NodeName, Want)>,
    /// When the round that is under way was asked for, until its answers are in.
    asked_at: Option<Time>,
    gathered: Vec<Entry>,
    /// When the first of those came.
    gathering_since: Time,
    pub awaits_disk: bool,
    /// Sources that have failed to answer. This pull asks them no more.
    unresponsive: BTreeSet<NodeName>,
    rounds: usize,
    pub was_answered: bool,
    /// The first entry that nobody gave.
    pub missed: Option<(LedgerId, EntryId)>,
}

/// Some entries that are still to be fetched.
#[derive(Debug)]
struct Want {
    gap: Gap,
    /// The nodes that have answered that they lack the gap's first entry.
    denied: Vec<NodeName>,
    /// How many entries to skip if every node lacks that one. It doubles, so that a long loss costs few reads. A
    /// later pull finds what was jumped over.
    stride: u64,
    /// It is what a short answer left over, so the rate limit has counted it already.
    is_rest: bool,
}

pub(super) enum Step<'a> {
    Wait(Time),
    Store(Vec<Entry>),
    Ask(&'a ClosedGeneration),
    Done,
}

impl Want {
    fn new(gap: Gap) -> Self {
        Self { gap, denied: Vec::new(), stride: 1, is_rest: false }
    }
}

impl Pull {
    /// A pull that does nothing until [`Pull::start`] tells it what a survey found missing.
    pub fn new(key: Key) -> Self {
        // The round picks the source, so generations start at different holders.
        let rounds = key.generation.0 as usize + key.shard.0 as usize;
        Self { key, rounds, awaits_disk: true, ..Self::default() }
    }

    pub fn start(&mut self, gaps: Vec<Gap>) {
        self.wanted = gaps.into_iter().map(Want::new).collect();
        self.awaits_disk = false;
    }

    pub fn on_stored(&mut self) {
        self.awaits_disk = false;
    }

    /// `closed` is `None` once this node has no share in the generation.
    pub fn step<'a>(
        &mut self,
        now: Time,
        closed: Option<&'a ClosedGeneration>,
        pace: &mut Pace,
        store_bytes: u64,
    ) -> Step<'a> {
        let timeout_at = self.asked_at.map_or(Time::NEVER, |at| at + PULL_TIMEOUT);
        while let Some((_, (source, _))) = self.asked.first_key_value().filter(|_| timeout_at <= now) {
            probe::reached("reconcile: a source timed out");
            self.give_up_on(&source.clone());
        }
        if let Some(asked_at) = self.asked_at.take_if(|_| self.asked.is_empty()) {
            pace.on_answered(now - asked_at);
        }
        let memory_bytes = || ledger::payload_bytes(&self.gathered) + size_of_val(&self.gathered[..]) as u64;
        let has_enough = || {
            self.wanted.is_empty()
                || now - self.gathering_since >= STORE_AFTER
                || memory_bytes() >= store_bytes
        };
        match closed {
            _ if self.awaits_disk => Step::Wait(Time::NEVER),
            None => Step::Done,
            Some(_) if !self.asked.is_empty() => Step::Wait(timeout_at),
            Some(_) if !self.gathered.is_empty() && has_enough() => {
                self.awaits_disk = true;
                Step::Store(std::mem::take(&mut self.gathered))
            }
            Some(closed) if !self.wanted.is_empty() => Step::Ask(closed),
            Some(_) => Step::Done,
        }
    }

    /// A round's reads for each source, and the bytes to count against the rate limit.
    pub fn ask(
        &mut self,
        closed: &ClosedGeneration,
        round_bytes: u64,
        cx: &Context,
        mut next_id: impl FnMut() -> ReadId,
    ) -> (BTreeMap<NodeName, Vec<Read>>, u64) {
        let mut reads = BTreeMap::<_, Vec<_>>::new();
        let mut bytes = 0;
        let mut counted = 0;
        self.asked_at = Some(cx.now);
        self.rounds += 1;
        while bytes < round_bytes
            && (self.asked.len() as u64) < round_bytes / READ_WEIGHT_MIN
            && let Some(mut want) = self.wanted.pop_front()
        {
            let Gap { ledger, entries } = want.gap.clone();
            let Some(extent) = closed.ledgers.get(&ledger) else { continue };
            let holders = closed.holders_of(cx.replication, ledger, entries.start);
            let unasked = |node| {
                node != &cx.me.node && !self.unresponsive.contains(node) && !want.denied.contains(node)
            };
            let mut sources: Vec<_> = holders.filter(|holder| unasked(&holder.node)).collect();
            if sources.is_empty() {
                // Another target may have pulled it from a holder that has since been lost, and a recovery
                // copies entries to seats outside their write set.
                sources.extend(closed.named().filter(|named| unasked(&named.node)));
            }
            if sources.iter().any(|holder| cx.roster.is_readable(holder)) {
                sources.retain(|holder| cx.roster.is_readable(holder));
            }
            if !sources.iter().all(|holder| cx.is_far(&holder.node)) {
                sources.retain(|holder| !cx.is_far(&holder.node));
            }
            let turn = self.rounds + (bytes / ROUND_BYTES_MIN) as usize;
            let Some(source) = sources.get(turn % sources.len().max(1)) else {
                self.skip(want);
                continue;
            };

            let entry_bytes = extent.bytes.div_ceil(extent.entries).max(1);
            let end = entries.end.min(entries.start + READ_BYTES.div_ceil(entry_bytes));
            if end < entries.end {
                self.wanted.push_front(Want::new(Gap { ledger, entries: end..entries.end }));
                want.gap.entries.end = end;
            }
            let expected = (end - entries.start) * entry_bytes;
            let bytes_max = (2 * expected).clamp(READ_BYTES / 8, 2 * READ_BYTES) as u32;
            let span =
                Span { generation: self.key.generation, ledger, entries: entries.start..end, bytes_max };
            let id = next_id();
            let read = Read { id, shard: self.key.shard, tenure: self.key.tenure, span };
            reads.entry(source.node.clone()).or_default().push(read);
            // A retry's bytes were counted against the rate limit when they were first asked for.
            let likely = if want.denied.is_empty() && want.stride == 1 { expected } else { entry_bytes };
            bytes += likely;
            counted += if want.is_rest { entry_bytes } else { likely };
            self.asked.insert(id, (source.node.clone(), want));
        }
        (reads, counted)
    }

    fn skip(&mut self, Want { mut gap, denied, stride, .. }: Want) {
        probe::reached("reconcile: no source had an entry");
        self.missed.get_or_insert((gap.ledger, gap.entries.start));
        let last = gap.entries.end - 1;
        if !denied.is_empty() && gap.entries.start < last {
            gap.entries.start = last.min(gap.entries.start + stride);
            self.wanted.push_front(Want { stride: stride * 2, ..Want::new(gap) });
        }
    }

    pub fn awaits(&self, id: ReadId) -> bool {
        self.asked.contains_key(&id)
    }

    pub fn on_read(&mut self, result: ReadResult, cx: &mut Context) {
        let Some((source, mut want)) = self.asked.remove(&result.id) else { return };
        self.was_answered = true;
        let Gap { ledger, entries } = want.gap.clone();
        let intact = result.payloads.into_iter().take_while(|payload| payload.is_intact());
        let before = self.gathered.len();
        if before == 0 {
            self.gathering_since = cx.now;
        }
        self.gathered.extend(entries.clone().zip(intact).map(|(id, payload)| Entry { ledger, id, payload }));
        if cx.is_far(&source) {
            cx.counts.pulled_cross_rack_bytes += ledger::payload_bytes(&self.gathered[before..]);
        }
        let next = entries.start + (self.gathered.len() - before) as u64;
        if next == entries.start {
            want.denied.push(source);
            self.wanted.push_front(want);
        } else if next < entries.end {
            self.wanted
                .push_front(Want { is_rest: true, ..Want::new(Gap { ledger, entries: next..entries.end }) });
        }
    }

    pub fn give_up_on(&mut self, node: &NodeName) {
        let ids: Vec<_> =
            self.asked.iter().filter(|(_, (source, _))| source == node).map(|(&id, _)| id).collect();
        for (source, want) in ids.into_iter().filter_map(|id| self.asked.remove(&id)) {
            self.unresponsive.insert(source);
            self.wanted.push_front(want);
        }
    }
}
