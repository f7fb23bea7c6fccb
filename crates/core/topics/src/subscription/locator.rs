//! A search for the entry that has an index. It never ends beyond that entry.
//!
//! It reads nothing from the bucket for an entry that is on the disks. Most searches are for a recent one, and must not wait
//! for history that is out of reach.

use std::ops::Range;

use ledger::log::Log;

use super::fetch::Fetcher;
use super::round::Round;
use crate::api::{BATCH_BITS, Events, Located, Scale};
use crate::entries::{Chain, Offset, metadata_of};
use crate::stored::SubscriptionId;

/// So many ledgers are searched one by one from the end, before the search takes longer strides.
const NEAR_LEDGERS: u8 = 3;

/// Looks for the first entry that has an index of `wanted` or more.
#[derive(Debug)]
pub struct Locator {
    wanted: u64,
    scale: Scale,
    /// The entries before these are too early, and the one at their end is not.
    candidates: Range<Offset>,
    /// The index at which they begin, once that is known, and the one at which they end.
    indices: (Option<u64>, u64),
    /// From the entry that has been picked to the one that is being read. Those between are lost, and say nothing.
    probe: Option<Range<Offset>>,
    probes: u32,
    /// How often a guess has been cut short at the beginning of a ledger.
    near_ledgers: u8,
    /// The topic's end when it began.
    end: u64,
    /// It tells no higher index than this.
    told_max: u64,
}

impl Locator {
    /// `end` is the index at which the `candidates` end.
    pub fn new(wanted: u64, scale: Scale, candidates: Range<Offset>, end: u64) -> Self {
        let candidates = candidates.start.max(scale.first)..candidates.end;
        let mut locator = Self {
            wanted,
            scale,
            candidates,
            indices: (None, end),
            probe: None,
            probes: 0,
            near_ledgers: 0,
            end,
            told_max: u64::MAX,
        };
        let spaced =
            (scale.first + (wanted.saturating_sub(scale.origin) >> BATCH_BITS)).max(locator.candidates.start);
        if spaced < scale.written_from {
            (locator.candidates, locator.indices.1) = (spaced..spaced, scale.spaced_index(spaced));
        } else {
            locator.candidates.start = locator.candidates.start.max(scale.written_from);
        }
        locator
    }

    /// Has it tell this index, if it finds a higher one.
    pub fn telling_at_most(self, index: Option<u64>) -> Self {
        Self { told_max: index.unwrap_or(u64::MAX), ..self }
    }

    /// What it has found, once [`Self::advance`] has ended.
    pub fn located(&self) -> Located {
        Located { scale: self.scale, index: self.indices.1.min(self.told_max), end: self.end }
    }

    /// Carries the search on as far as the entries at hand allow. Returns the offset once it is found.
    pub fn advance(
        &mut self,
        id: SubscriptionId,
        fetcher: &mut Fetcher,
        round: &mut Round<impl Log, impl Events>,
    ) -> Option<Offset> {
        if self.candidates.start < round.chain.start() {
            (self.candidates.start, self.indices.0, self.probe) = (round.chain.start(), None, None);
        }
        while !self.candidates.is_empty() && self.wanted < self.indices.1 {
            let Range { start: picked, end: offset } =
                self.probe.take().unwrap_or_else(|| self.pick(round.chain, round.cx.log));
            if offset == self.candidates.end {
                self.candidates.end = picked;
                continue;
            }
            let Some(entry) = fetcher.get(offset, round.tail) else {
                let end = if offset == picked { offset + 1 } else { self.candidates.end };
                fetcher.request(id, offset..end, round);
                self.probe = Some(picked..offset);
                return None;
            };
            let metadata = metadata_of(&entry.body);
            match metadata.index().map(|index| index..index + u64::from(metadata.indices())) {
                None => self.probe = Some(picked..offset + 1),
                Some(own) if own.end <= self.wanted => {
                    (self.candidates.start, self.indices.0) = (offset + 1, Some(own.end))
                }
                Some(own) => (self.candidates.end, self.indices.1) = (picked, own.start),
            }
            round.steps += 1;
            if round.is_spent() {
                return None;
            }
        }
        Some(self.candidates.end.max(self.candidates.start))
    }

    /// Chooses the next entry to look at. Every other guess halves the candidates, however uneven the batches are.
    fn pick(&mut self, chain: &Chain, log: &impl Log) -> Range<Offset> {
        let Range { start, end } = self.candidates;
        let (entries, after) = (end - start, self.indices.1 - self.wanted);
        self.probes += 1;
        let back = match self.indices.0 {
            // That is right if no entry is a batch, and otherwise too early.
            _ if self.probes == 1 => after,
            Some(first) if self.probes.is_multiple_of(2) => {
                let share = u128::from(entries) * u128::from(after);
                share.div_ceil((self.indices.1 - first).max(after).into()) as u64
            }
            Some(_) | None => entries.div_ceil(2),
        };
        let (guess, ledger_start) =
            (end - back.clamp(1, entries), chain.ledgers_around(&(end - 1..end)).start);
        let offset = if guess >= ledger_start {
            guess
        } else if self.near_ledgers < NEAR_LEDGERS {
            self.near_ledgers += 1;
            ledger_start
        } else {
            Some(chain.start_on_disks(log))
                .filter(|&first| first < end)
                .map_or(guess, |first| guess.max(first))
        };
        offset..offset
    }
}
