//! A seek that is under way: it looks for the entry of a time, or waits for its client to come to rest.

use std::ops::Range;

use ledger::log::Log;
use ledger::{Time, WallTime};

use super::fetch::Fetcher;
use super::locator::Locator;
use super::round::Round;
use super::row_count::RowCount;
use crate::api::admin::{Outcome, RequestId, ResetStep};
use crate::api::groups::{Follow, Standing};
use crate::api::{Address, EntryPart, Event, Events, Located, SeekTarget};
use crate::entries::{CachedEntry, Candidates, Chain, Entries, Offset};
use crate::log::Action;
use crate::stored::SubscriptionId;

/// A seek reads no more entries than this in order, so that it ends before its client gives up. It then starts early.
const SCAN_ENTRIES_MAX: u64 = 200_000;

/// Who waits for a seek.
#[derive(Clone, Copy, Debug)]
pub enum Asker {
    Client(Address, u64),
    /// A consumer that is not attached here, by way of the lane that has its connection.
    Relay(RequestId),
    Operator(RequestId),
}

impl Asker {
    pub fn success(self) -> Action {
        match self {
            Self::Client(address, request_id) => Action::Emit(address, Event::Done(request_id)),
            Self::Relay(id) | Self::Operator(id) => Action::Outcome(id, Outcome::Done),
        }
    }
}

/// A search for the first entry whose publish time is at or after a time.
///
/// Producers' clocks disagree, so publish times need not rise. The timeline says by how much they may be out of order.
/// A binary search skips what that allows, and the rest is read in order. No entry of a later time is ever skipped.
#[derive(Debug)]
pub struct Search {
    time: WallTime,
    /// An entry of an earlier publish time than this shows that all before it are earlier than `time`.
    surely_early: WallTime,
    /// What the binary search has left. Once this is empty, its start moves on entry by entry.
    candidates: Range<Offset>,
    /// The search ends here, even if it has found nothing.
    end: Offset,
    scan_left: u64,
    /// A reader that starts in the past has none.
    pub asker: Option<Asker>,
    /// What is done once it has ended.
    pub step: ResetStep,
    /// When it began, if a client has asked for it.
    pub read_at: WallTime,
    /// It ends no sooner.
    pub not_before: Time,
    /// Where it ends, if there is nothing to look for.
    entry: Option<EntryPart>,
    /// Set if it is no seek, but an operator's skip that begins in a table.
    pub rows: Option<RowCount>,
    /// Set if it is for a reader that goes by indices.
    by_index: Option<ByIndex>,
}

#[derive(Debug)]
struct ByIndex {
    locator: Locator,
    /// Whether the search is by time after all, so that the locator only knows the scale.
    is_by_time: bool,
    seeker: Seeker,
}

/// Who waits for a search by index.
#[derive(Clone, Debug)]
pub enum Seeker {
    /// A reader, with the id of its request.
    Reader(Address, u64),
    /// The same, if the topic is to begin at what is found.
    Deleter(Address, u64),
    /// The home of a consumer group, with what its subscription is to hold.
    Group(Box<Follow>, Standing),
}

impl Search {
    /// A seek to a publish time.
    pub fn for_seek(time: WallTime, entries: &Entries, asker: Asker) -> Box<Self> {
        let mut search = Self::among(entries.timeline.first_published(time), time, Some(asker));
        // The timeline may be thinking of an entry that has been trimmed, so the answer can lie beyond the candidates.
        search.end = entries.chain.readable_end();
        search
    }

    /// A seek to an entry, which only has to wait.
    pub fn for_entry(entry: EntryPart, asker: Asker) -> Box<Self> {
        let mut search = Self::among(Candidates { offsets: 0..0, disorder: 0 }, WallTime(0), Some(asker));
        search.entry = Some(entry);
        search
    }

    /// A skip, which holds deliveries and other changes up as a seek does.
    pub fn for_skip(rows: RowCount, id: RequestId) -> Box<Self> {
        let mut search =
            Self::among(Candidates { offsets: 0..0, disorder: 0 }, WallTime(0), Some(Asker::Operator(id)));
        search.rows = Some(rows);
        search
    }

    /// A reader's start at a time of the broker's own clock. Publish times decide only within one span of the timeline.
    pub fn for_rollback(time: WallTime, entries: &Entries) -> Box<Self> {
        Self::among(entries.timeline.first_stored(time), time, None)
    }

    /// A move to an index, or to a publish `time`. It evicts nobody.
    pub fn for_index(
        locator: Locator,
        time: Option<WallTime>,
        entries: &Entries,
        seeker: Seeker,
    ) -> Box<Self> {
        let sought = time.unwrap_or_default();
        let mut search = Self::among(entries.first_published(sought), sought, None);
        search.end = entries.chain.readable_end();
        search.by_index = Some(ByIndex { locator, is_by_time: time.is_some(), seeker });
        search
    }

    /// Who has asked for it and what it has found, if it was by index and has ended.
    pub fn located(&self) -> Option<(Seeker, Located)> {
        let ByIndex { locator, is_by_time, seeker } = self.by_index.as_ref()?;
        let located = locator.located();
        Some((seeker.clone(), Located { index: if *is_by_time { 0 } else { located.index }, ..located }))
    }

    /// Who has asked for it, if anybody has, and for what.
    pub fn into_request(self) -> Option<(Asker, SeekTarget)> {
        Some((self.asker?, self.entry.map_or(SeekTarget::Time(self.time), |it| SeekTarget::Entry(it, None))))
    }

    /// The publish time to which somebody has sought, or at which a reader starts.
    pub fn time_sought(&self) -> Option<WallTime> {
        (self.entry.is_none() && self.by_index.is_none()).then_some(self.time)
    }

    /// It will end no earlier than this.
    pub fn earliest(&self, chain: &Chain) -> Offset {
        self.candidates.start.clamp(chain.start(), chain.readable_end())
    }

    /// Carries the search on as far as the entries at hand allow. Returns the offset once it is found.
    pub fn advance(
        &mut self,
        id: SubscriptionId,
        fetcher: &mut Fetcher,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<Offset> {
        if let Some(ByIndex { locator, is_by_time: false, .. }) = &mut self.by_index {
            return locator.advance(id, fetcher, round);
        }
        let Range { start, end } = &mut self.candidates;
        *start = (*start).max(round.chain.start());
        // A lost entry has no time, unless its pointer has. To stop short of it skips nothing.
        let is_dated = |entry: &CachedEntry| !entry.is_lost() || entry.summary.published > WallTime(0);
        let is_before = |entry: &CachedEntry, time| entry.summary.published < time && is_dated(entry);
        while start < end {
            let middle = start.midpoint(*end);
            match fetcher.get(middle, round.tail) {
                Some(entry) if is_before(&entry, self.surely_early) => *start = middle + 1,
                Some(_) => *end = middle,
                None => {
                    fetcher.request(id, middle..middle + 1, round);
                    return None;
                }
            }
        }
        while *start < self.end && self.scan_left > 0 {
            let Some(entry) = fetcher.get(*start, round.tail) else {
                fetcher.request(id, *start..self.end, round);
                return None;
            };
            if !is_before(&entry, self.time) {
                break;
            }
            *start += 1;
            self.scan_left -= 1;
            round.steps += 1;
            if round.is_spent() {
                return None;
            }
        }
        if round.cx.now.time < self.not_before {
            round.alarm = round.alarm.min(self.not_before);
            return None;
        }
        Some(*start)
    }

    fn among(
        Candidates { offsets, disorder }: Candidates,
        time: WallTime,
        asker: Option<Asker>,
    ) -> Box<Self> {
        let surely_early = WallTime(time.0.saturating_sub(disorder));
        Box::new(Self {
            time,
            surely_early,
            end: offsets.end,
            candidates: offsets,
            scan_left: SCAN_ENTRIES_MAX,
            asker,
            step: ResetStep::Both,
            not_before: Time::default(),
            read_at: WallTime::default(),
            entry: None,
            rows: None,
            by_index: None,
        })
    }
}
