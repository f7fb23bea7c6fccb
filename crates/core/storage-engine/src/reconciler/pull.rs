//! Fetching one generation's missing entries from its other holders, in rounds: ask, gather, store.
//!
//! A pull does what it can and ends. It proves nothing: only the survey after it says what is here.
//!
//! The entries of a [draft](ledger::volume) come from its sources instead, whose holders may include this node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ledger::protocol::{Read, ReadId, ReadResult, Scanned, Span};
use ledger::reconcile::Gap;
use ledger::{ClosedGeneration, Entry, EntryId, Holder, Key, LedgerId, Level, NodeName, Time, read_time};

use super::Output;
use super::context::Context;
use super::pace::{Pace, ROUND_BYTES_MIN};
use super::pages::Pages;
use super::scans::Scans;
use super::tuning::PULL_TIMEOUT;

/// However little a read brings, it counts for so much of its round, which bounds their number.
const READ_WEIGHT_MIN: u64 = 1 << 10;
/// What each read of a merge weighs besides its bytes. Those of slow topics bring next to none.
const MERGE_READ_WEIGHT: u64 = 1 << 10;
const READ_BYTES: u64 = 128 << 10;
/// Rounds are gathered for no longer than this.
const STORE_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Pull {
    key: Key,
    /// While they go on, they know what is wanted.
    scans: Option<Scans>,
    wanted: VecDeque<Want>,
    asked: BTreeMap<ReadId, (NodeName, Want)>,
    /// When the round that is under way was asked for, until its answers are in.
    asked_at: Option<Time>,
    gathered: Vec<Entry>,
    /// When the first of those came.
    gathering_since: Time,
    pub awaits_disk: bool,
    /// Sources that have failed to answer. This pull asks them no more.
    pub unresponsive: BTreeSet<NodeName>,
    rounds: usize,
    pub was_answered: bool,
    /// The first entry that nobody gave.
    pub missed: Option<(LedgerId, EntryId)>,
    /// Only for a draft.
    pages: Option<Pages>,
}

/// Some entries that are still to be fetched.
#[derive(Debug)]
struct Want {
    /// As the generation that is read numbers them.
    gap: Gap,
    origin: Option<Origin>,
    /// The nodes that have answered that they lack the gap's first entry.
    denied: Vec<NodeName>,
    /// How many entries to skip if every node lacks that one. It doubles, so that a long loss costs few reads. A
    /// later pull finds what was jumped over.
    stride: u64,
    /// It is what a short answer left over, so the rate limit has counted it already.
    is_rest: bool,
}

/// Where a draft's entries come from.
#[derive(Clone, Copy, Debug)]
struct Origin {
    /// Its place among the draft's sources.
    source: usize,
    /// The draft's number for the first entry of that source's ledger.
    first: EntryId,
}

pub(super) enum Step<'a> {
    Wait(Time),
    Store(Vec<Entry>),
    Ask(&'a ClosedGeneration),
    Done,
}

impl Want {
    fn new(gap: Gap, origin: Option<Origin>) -> Self {
        Self { gap, origin, denied: Vec::new(), stride: 1, is_rest: false }
    }
}

impl Pull {
    /// A pull that does nothing until [`Pull::start`] tells it what a survey found missing.
    pub fn new(key: Key) -> Self {
        // The round picks the source, so generations start at different holders.
        let rounds = key.generation.0 as usize + key.shard.0 as usize;
        Self { key, rounds, awaits_disk: true, ..Self::default() }
    }

    pub fn start(&mut self, closed: &ClosedGeneration, gaps: impl Iterator<Item = Gap>, level: Level) {
        self.awaits_disk = false;
        if !closed.is_draft() {
            let gaps = Vec::from_iter(gaps);
            self.scans = Scans::of(closed, &gaps).filter(|_| level >= Level::TWO);
            if self.scans.is_none() {
                self.wanted.extend(gaps.into_iter().map(|gap| Want::new(gap, None)));
            }
            return;
        }
        let pages = self.pages.insert(Pages::default());
        for Gap { ledger, entries } in gaps {
            if ledger == LedgerId::INDEX {
                pages.want(entries);
                continue;
            }
            for (source, place) in closed.places(ledger).enumerate() {
                let (start, end) = (entries.start.max(place.start), entries.end.min(place.end));
                if start < end {
                    let gap = Gap { ledger, entries: start - place.start..end - place.start };
                    self.wanted.push_back(Want::new(gap, Some(Origin { source, first: place.start })));
                }
            }
        }
    }

    pub fn is_merge(&self) -> bool {
        self.pages.is_some()
    }

    /// Once all else has been read, makes the draft's pages, a few at a time, for as long as that needs no read.
    fn make_pages(&mut self, draft: &ClosedGeneration) {
        while let Some(pages) = &mut self.pages
            && self.wanted.is_empty()
            && self.asked.is_empty()
        {
            for (page, made) in pages.finish_batch(draft) {
                match made {
                    Some(payload) => self.gathered.push(Entry { ledger: LedgerId::INDEX, id: page, payload }),
                    None => _ = self.missed.get_or_insert((LedgerId::INDEX, page)),
                }
            }
            let Some(reads) = pages.begin_batch(draft) else { return };
            self.wanted.extend(reads.map(|(source, gap)| Want::new(gap, Some(Origin { source, first: 0 }))));
        }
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
        while let Some(source) = self.awaited().filter(|_| timeout_at <= now).cloned() {
            probe::reached("reconcile: a source timed out");
            self.give_up_on(&source);
        }
        let is_answered = self.awaited().is_none();
        if let Some(asked_at) = self.asked_at.take_if(|_| is_answered)
            && !self.is_merge()
        {
            pace.on_answered(now - asked_at);
        }
        if let Some(closed) = closed {
            self.make_pages(closed);
        }
        let memory_bytes = || ledger::payload_bytes(&self.gathered) + size_of_val(&self.gathered[..]) as u64;
        let wants_more = self.scans.is_some() || !self.wanted.is_empty();
        let has_enough =
            || !wants_more || now - self.gathering_since >= STORE_AFTER || memory_bytes() >= store_bytes;
        match closed {
            _ if self.awaits_disk => Step::Wait(Time::NEVER),
            None => Step::Done,
            Some(_) if !is_answered => Step::Wait(timeout_at),
            Some(_) if !self.gathered.is_empty() && has_enough() => {
                self.awaits_disk = true;
                Step::Store(std::mem::take(&mut self.gathered))
            }
            Some(closed) if wants_more => Step::Ask(closed),
            Some(_) => Step::Done,
        }
    }

    /// One of the sources whose answers it waits for.
    fn awaited(&self) -> Option<&NodeName> {
        let scanned = self.scans.as_ref().and_then(Scans::awaited);
        scanned.or(self.asked.first_key_value().map(|(_, (source, _))| source))
    }

    /// A round's questions to its sources, and the bytes to count against the rate limit.
    pub fn ask(
        &mut self,
        closed: &ClosedGeneration,
        round_bytes: u64,
        cx: &Context,
        mut next_id: impl FnMut() -> ReadId,
    ) -> (Vec<Output>, u64) {
        let mut reads = BTreeMap::<_, Vec<_>>::new();
        let mut bytes = 0;
        let mut counted = 0;
        self.asked_at = Some(cx.now);
        self.rounds += 1;
        if let Some(mut scans) = self.scans.take() {
            let may_ask = |it: &&Holder| {
                it.node != cx.me.node && !self.unresponsive.contains(&it.node) && cx.roster.is_readable(it)
            };
            let mut sources = best_of(closed.seats.iter().flatten().filter(may_ask).collect(), cx);
            sources.retain(|holder| scans.may_ask(&holder.node));
            if let Some(source) = sources.get(self.rounds % sources.len().max(1)) {
                probe::reached("reconcile: a source is scanned");
                let (scan, bytes) = scans.ask(&source.node, next_id(), self.key, round_bytes);
                self.scans = Some(scans);
                return (vec![Output::Scan(source.node.clone(), scan)], bytes);
            }
            self.wanted.extend(scans.into_gaps().map(|gap| Want::new(gap, None)));
        }
        while bytes < round_bytes
            && (self.asked.len() as u64) < round_bytes / READ_WEIGHT_MIN
            && let Some(mut want) = self.wanted.pop_front()
        {
            let Gap { ledger, entries } = want.gap.clone();
            let origin = want.origin.and_then(|origin| closed.sources().get(origin.source));
            let ledgers = origin.map_or(&closed.ledgers, |origin| &origin.ledgers);
            // A draft that has come into force meanwhile has no sources. The next pull asks its other holders.
            let Some(extent) = ledgers.get(ledger).filter(|_| origin.is_some() == self.is_merge()) else {
                continue;
            };
            let sources = best_of(self.unasked(closed, &want, cx), cx);
            let turn = self.rounds + (bytes / ROUND_BYTES_MIN) as usize;
            let Some(source) = sources.get(turn % sources.len().max(1)) else {
                self.skip(want);
                continue;
            };

            let entry_bytes = extent.bytes.div_ceil(extent.entries).max(1);
            let end = entries.end.min(entries.start + READ_BYTES.div_ceil(entry_bytes));
            if end < entries.end {
                self.wanted.push_front(Want::new(Gap { ledger, entries: end..entries.end }, want.origin));
                want.gap.entries.end = end;
            }
            let expected = (end - entries.start) * entry_bytes;
            let bytes_max = (2 * expected).clamp(READ_BYTES / 8, 2 * READ_BYTES) as u32;
            let (generation, tenure) =
                origin.map_or((self.key.generation, self.key.tenure), |it| (it.id, it.tenure));
            let span = Span { generation, ledger, entries: entries.start..end, bytes_max };
            let id = next_id();
            let read = Read { id, shard: self.key.shard, tenure, span };
            reads.entry(source.node.clone()).or_default().push(read);
            // A retry's bytes were counted against the rate limit when they were first asked for.
            let likely = if want.denied.is_empty() && want.stride == 1 { expected } else { entry_bytes };
            bytes += likely;
            counted += if want.is_rest { entry_bytes } else { likely };
            if self.is_merge() {
                bytes += MERGE_READ_WEIGHT;
                counted += MERGE_READ_WEIGHT;
            }
            self.asked.insert(id, (source.node.clone(), want));
        }
        (reads.into_iter().map(|(source, reads)| Output::Read(source, reads)).collect(), counted)
    }

    /// The nodes that may have the first entry that is wanted, and have yet to say that they lack it.
    fn unasked<'a>(&self, closed: &'a ClosedGeneration, want: &Want, cx: &Context) -> Vec<&'a Holder> {
        let (ledger, entry) = (want.gap.ledger, want.gap.entries.start);
        let may_answer =
            |it: &&Holder| !self.unresponsive.contains(&it.node) && !want.denied.contains(&it.node);
        let (usual, all): (Vec<_>, Vec<_>) = match want.origin.map(|origin| &closed.sources()[origin.source])
        {
            Some(source) => (
                source.holders_of(cx.replication, ledger, entry).filter(may_answer).collect(),
                source.seats.iter().flatten().chain(&source.extra_holders).filter(may_answer).collect(),
            ),
            None => {
                let is_other = |it: &&Holder| it.node != cx.me.node && may_answer(it);
                (
                    closed.holders_of(cx.replication, ledger, entry).filter(is_other).collect(),
                    closed.named().filter(is_other).collect(),
                )
            }
        };
        // Another target may have pulled it from a holder that has since been lost, and a recovery copies entries to seats
        // outside their write set.
        if usual.is_empty() { all } else { usual }
    }

    fn skip(&mut self, Want { mut gap, origin, denied, stride, .. }: Want) {
        probe::reached("reconcile: no source had an entry");
        self.missed.get_or_insert((gap.ledger, gap.entries.start));
        let last = gap.entries.end - 1;
        if !denied.is_empty() && gap.entries.start < last {
            gap.entries.start = last.min(gap.entries.start + stride);
            self.wanted.push_front(Want { stride: stride * 2, ..Want::new(gap, origin) });
        }
    }

    pub fn awaits(&self, id: ReadId) -> bool {
        self.asked.contains_key(&id)
    }

    pub fn on_read(&mut self, result: ReadResult, cx: &mut Context) {
        let Some((source, mut want)) = self.asked.remove(&result.id) else { return };
        let Gap { ledger, entries } = want.gap.clone();
        let intact = result.payloads.into_iter().take_while(|payload| payload.is_intact());
        let before = self.gathered.len();
        self.gather(
            &source,
            entries.clone().zip(intact).map(|(id, payload)| Entry { ledger, id, payload }),
            cx,
        );
        let next = entries.start + (self.gathered.len() - before) as u64;
        if let Some((origin, pages)) = want.origin.zip(self.pages.as_mut()) {
            if ledger == LedgerId::INDEX {
                pages.take(origin.source, self.gathered.drain(before..));
            }
            for entry in &mut self.gathered[before..] {
                entry.id += origin.first;
            }
        }
        if next == entries.start {
            want.denied.push(source);
            self.wanted.push_front(want);
        } else if next < entries.end {
            self.wanted.push_front(Want {
                is_rest: true,
                ..Want::new(Gap { ledger, entries: next..entries.end }, want.origin)
            });
        }
    }

    pub fn on_scanned(&mut self, answer: Scanned, pace: &mut Pace, cx: &mut Context) {
        if let Some(scans) = self.scans.as_mut().filter(|scans| scans.awaits(answer.id)) {
            pace.on_excess(scans.excess_of(&answer), cx.tuning.repair_bytes_per_second);
            let (source, entries) = scans.on_answer(answer);
            self.scans.take_if(|scans| scans.lack_nothing());
            self.gather(&source, entries, cx);
        }
    }

    /// Keeps what a source has answered.
    fn gather(&mut self, source: &NodeName, entries: impl IntoIterator<Item = Entry>, cx: &mut Context) {
        self.was_answered = true;
        if let Some(asked_at) = self.asked_at {
            cx.read_times.entry(source.clone()).or_default().note(cx.now - asked_at, cx.now);
        }
        let before = self.gathered.len();
        if before == 0 {
            self.gathering_since = cx.now;
        }
        self.gathered.extend(entries);
        if cx.is_far(source) {
            cx.counts.pulled_cross_rack_bytes += ledger::payload_bytes(&self.gathered[before..]);
        }
    }

    pub fn give_up_on(&mut self, node: &NodeName) {
        if self.scans.as_mut().is_some_and(|scans| scans.give_up_on(node)) {
            self.unresponsive.insert(node.clone());
        }
        let ids: Vec<_> =
            self.asked.iter().filter(|(_, (source, _))| source == node).map(|(&id, _)| id).collect();
        for (source, want) in ids.into_iter().filter_map(|id| self.asked.remove(&id)) {
            self.unresponsive.insert(source);
            self.wanted.push_front(want);
        }
    }
}

/// Those of the `sources` that are readable, prompt and near, as far as any is.
fn best_of<'a>(mut sources: Vec<&'a Holder>, cx: &Context) -> Vec<&'a Holder> {
    if sources.iter().any(|holder| cx.roster.is_readable(holder)) {
        sources.retain(|holder| cx.roster.is_readable(holder));
    }
    let time_of =
        |holder: &&Holder| cx.read_times.get(&holder.node).copied().unwrap_or_default().expected(cx.now);
    let quickest = sources.iter().map(time_of).min().unwrap_or_default();
    sources.retain(|holder| !read_time::is_slow(time_of(holder), quickest));
    if !sources.iter().all(|holder| cx.is_far(&holder.node)) {
        sources.retain(|holder| !cx.is_far(&holder.node));
    }
    sources
}
