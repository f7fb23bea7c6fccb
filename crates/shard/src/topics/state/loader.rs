//! Loading the state ledger after a takeover: its last entry says where the last whole snapshot
//! begins, and everything from there is then fetched at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ledger::log::Log;
use ledger::protocol::Class;
use ledger::{LedgerId, Payload, Time};

use super::format::Header;
use super::{Record, StateError, Writer};
use crate::port::Clients;
use crate::topics::Context;
use crate::topics::chain::{Chain, Offset};
use crate::topics::reads::{Read, Reader, Reads};
use crate::topics::topic::Table;

/// A longer stretch is read in parallel, since one seat may hold only a run of it.
const ENTRIES_PER_READ: u64 = 64;

#[derive(Debug, Default)]
pub struct Loader {
    chain: Chain,
    snapshot_at: Option<Offset>,
    entries: BTreeMap<Offset, Payload>,
}

impl Loader {
    pub fn start(reads: &mut Reads, cx: &mut Context<impl Log, impl Clients>) -> Self {
        let mut loader = Self::default();
        for generation in cx.log.closed() {
            if let Some(&extent) = generation.ledgers.get(&LedgerId::STATE) {
                loader.chain.extend(generation.id, extent, generation.closed_at);
            }
        }
        let end = loader.chain.end();
        loader.fetch(end.saturating_sub(1)..end, reads, cx);
        loader
    }

    pub fn on_read(
        &mut self,
        read: &Read,
        payloads: Vec<Payload>,
        reads: &mut Reads,
        cx: &mut Context<impl Log, impl Clients>,
    ) -> Result<(), StateError> {
        let last = self.chain.end() - 1;
        if read.offset == last
            && let Some(distance) = Header::unwrap(&payloads[0])?.0.snapshot_distance
        {
            let snapshot_at = last.checked_sub(distance).ok_or(StateError::NoSnapshot)?;
            self.snapshot_at = Some(snapshot_at);
            self.fetch(snapshot_at..last, reads, cx);
        }
        let wanted = read.span.entries.end - read.span.entries.start;
        self.fetch(read.offset + payloads.len() as u64..read.offset + wanted, reads, cx);
        self.entries.extend((read.offset..).zip(payloads));
        Ok(())
    }

    fn fetch(&self, mut offsets: Range<Offset>, reads: &mut Reads, cx: &mut Context<impl Log, impl Clients>) {
        while !offsets.is_empty() {
            let end = offsets.end.min(offsets.start + ENTRIES_PER_READ);
            let mut span = self.chain.span(LedgerId::STATE, offsets.start..end, 0);
            // A snapshot is far larger than the mean entry.
            span.bytes_max = cx.shared.tuning.read_bytes;
            let entries = span.entries.end - span.entries.start;
            reads.start(Reader::StateLoader, offsets.start, span, Class::Tail, cx.log);
            offsets.start += entries;
        }
    }

    /// Once no read is left: the topics as the state ledger has them, and a writer to carry on with.
    pub fn finish(self, cx: &mut Context<impl Log, impl Clients>) -> Result<(Table, Writer), StateError> {
        let mut table = Table::default();
        let snapshot_bytes = match self.snapshot_at {
            Some(_) => self.apply_commits(&mut table, cx.now.time)?,
            None => 0,
        };
        link_chains(&mut table, cx.log)?;
        let gap_bytes = self.entries.values().map(Writer::cost_of).sum::<usize>() - snapshot_bytes;
        let delay = Duration::from_millis(cx.shared.tuning.ack_delay_millis);
        let mut writer = Writer::resume(self.chain, self.snapshot_at, snapshot_bytes, gap_bytes, delay);
        writer.trim(cx.log);
        Ok((table, writer))
    }

    /// Returns the size of the first commit, which is the snapshot.
    fn apply_commits(&self, table: &mut Table, now: Time) -> Result<usize, StateError> {
        let mut commit = Vec::new();
        let mut snapshot_bytes = None;
        for (index, payload) in self.entries.values().enumerate() {
            let (header, part) = Header::unwrap(payload)?;
            if snapshot_bytes.is_none() && header.first != (index == 0) {
                return Err(StateError::NoSnapshot);
            }
            if header.first && !commit.is_empty() {
                probe::reached("state: an earlier owner's unfinished commit is ignored");
                commit.clear();
            }
            commit.extend_from_slice(part);
            if header.last {
                Record::apply_all(&commit, table, now)?;
                snapshot_bytes.get_or_insert(commit.len());
                commit.clear();
            }
        }
        snapshot_bytes.ok_or(StateError::NoSnapshot)
    }
}

/// Gives each topic its closed ledgers, and checks that they are what the state speaks of.
fn link_chains(table: &mut Table, log: &mut impl Log) -> Result<(), StateError> {
    let mut untrimmed = BTreeMap::new();
    for generation in log.closed() {
        for (&ledger, &extent) in generation.ledgers.iter().filter(|(ledger, _)| **ledger != LedgerId::STATE)
        {
            let chain = &mut table.get_mut(ledger).ok_or(StateError::Mismatch(ledger))?.chain;
            chain.extend(generation.id, extent, generation.closed_at);
            if generation.id < chain.start().generation {
                untrimmed.insert(ledger, chain.start().generation);
            }
        }
    }
    for topic in table.iter_mut() {
        let held = topic.chain.start().offset..=topic.chain.end();
        let cursors_fit = topic.subscriptions.iter().all(|subscription| subscription.cursor.lies_in(&held));
        let can_grow =
            topic.chain.start().generation <= log.open_generation() && *held.end() < Offset::MAX / 2;
        if !cursors_fit || !can_grow || !held.contains(&topic.checkpoint) {
            return Err(StateError::Mismatch(topic.ledger));
        }
    }
    for (ledger, keep_from) in untrimmed {
        probe::reached("state: a new owner repeats a trim");
        log.trim(ledger, keep_from);
    }
    Ok(())
}
