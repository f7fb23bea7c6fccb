//! Reading entries. It takes a head and a block, and in a merged volume that volume's head and a page before those.
//!
//! A request takes tens of milliseconds, so the blocks that a reader will want next are fetched ahead of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures_util::future::join_all;
use ledger::archive::{ArchiveRead, Name};
use ledger::protocol::{Gather, MoreEntries, Span};
use ledger::volume::page;
use ledger::{EntryId, LedgerId, Payload, ShardId};
use rustc_hash::FxHashSet;

use crate::archive::{Archive, FETCH_BLOCKS, lock};
use crate::bucket::Bucket;
use crate::error::{Error, Result};
use crate::head::{Run, SortedHead};
use crate::names;

/// All the readers together fetch the cache's size ahead, divided by this.
const AHEAD_DIVISOR: u64 = 4;
/// They are counted among this many reads.
const LAST_READS: usize = 1024;
/// One of them fetches at most this many blocks ahead.
const AHEAD_BLOCKS_MAX: u64 = 256;
/// A gather's answer ends before an entry that would take one more block than this.
const GATHER_BLOCKS_MAX: usize = 128;

/// Where a stretch of a ledger is: the generation whose packs have it, and which of the ledger's entries those are.
type Original = (Name, Range<EntryId>);

/// Some entries that a read has found, or a number of them that it passes over.
enum Found {
    Run(Arc<SortedHead>, Run),
    Skipped(u64),
}

impl<B: Bucket> Archive<B> {
    /// The first entries of a span, and at least one.
    pub async fn read(&self, name: Name, span: &Span) -> Result<Vec<Payload>> {
        let (original, entries) = self.locate(name, span.ledger, span.entries.clone()).await?;
        self.read_own(original, span.ledger, entries, span.bytes_max.into()).await
    }

    /// A payload for each of the first entries, of which those that are passed over are empty. The first is not.
    pub(crate) async fn gather(&self, name: Name, span: &Span, more: &MoreEntries) -> Result<Vec<Payload>> {
        let (mut found, mut blocks) = (Vec::new(), BTreeSet::new());
        let first = (span.ledger, span.entries.clone());
        for (ledger, wanted) in [&first].into_iter().chain(more) {
            let (original, entries) = self.locate(name, *ledger, wanted.clone()).await?;
            let head = self.cached_head(original).await?;
            let mut left = wanted.end - wanted.start;
            for run in head.find(*ledger, entries.clone()).take(GATHER_BLOCKS_MAX - blocks.len()) {
                blocks.insert((original, run.block));
                left -= run.entries.end - run.entries.start;
                found.push(Found::Run(head.clone(), run));
            }
            if found.is_empty() {
                return Err(self.lacks(original, *ledger, entries.start));
            }
            if blocks.len() == GATHER_BLOCKS_MAX {
                break;
            }
            found.push(Found::Skipped(left));
        }
        self.collect(found, span.bytes_max.into()).await
    }

    /// Fetches what a reader at the start of this span will want next. The reader itself will meet any failure.
    pub(crate) async fn read_ahead(&self, name: Name, span: &Span, later: &[Name]) -> Result<()> {
        let share =
            self.settings.cache_bytes / AHEAD_DIVISOR / self.count_readers(name.key.shard, span.ledger);
        let mut blocks_left = (share / self.settings.block_bytes as u64).min(AHEAD_BLOCKS_MAX) as usize;
        let generations = ArchiveRead::AHEAD_MAX.min(blocks_left / 4);
        let mut stretches = Vec::new();
        for &next in [name].iter().chain(later) {
            if stretches.len() >= generations {
                break;
            }
            let from = if next == name { span.entries.start } else { 0 };
            let unread =
                self.originals(next, span.ledger).await?.into_iter().filter(|(_, place)| place.end > from);
            let unread = unread.map(|(original, place)| (original, from.saturating_sub(place.start)));
            stretches.extend(unread.take(generations - stretches.len()));
        }
        let heads = join_all(stretches.iter().map(|&(original, _)| self.cached_head(original))).await;
        let mut fetches = Vec::new();
        for (head, (_, from)) in heads.into_iter().zip(stretches) {
            let Ok(head) = head else { break };
            let mut numbers = Vec::new();
            for run in head.find(span.ledger, from..EntryId::MAX) {
                // To stop anywhere else would cost a request for each block that the reader moves on.
                if blocks_left == 0 && (numbers.is_empty() || run.block.1 % FETCH_BLOCKS == 0) {
                    break;
                }
                blocks_left = blocks_left.saturating_sub(1);
                numbers.push(run.block);
            }
            fetches.extend(self.fetch_blocks(&head, numbers).into_values());
        }
        join_all(fetches).await;
        Ok(())
    }

    /// How many ledgers the last reads were of, with this one.
    fn count_readers(&self, shard: ShardId, ledger: LedgerId) -> u64 {
        let mut last = lock(&self.last_reads);
        last.truncate(LAST_READS - 1);
        last.push_front((shard, ledger));
        last.iter().collect::<FxHashSet<_>>().len() as u64
    }

    /// The page of one of a volume's ledgers.
    pub(crate) async fn page(&self, volume: Name, ledger: LedgerId) -> Result<Payload> {
        let span = page::span(volume.key.generation, ledger);
        Ok(self.read_own(volume, span.ledger, span.entries, 1).await?.remove(0))
    }

    /// Reads entries that the generation's own packs hold.
    async fn read_own(
        &self,
        name: Name,
        ledger: LedgerId,
        entries: Range<EntryId>,
        bytes_max: u64,
    ) -> Result<Vec<Payload>> {
        let head = self.cached_head(name).await?;
        let (mut found, mut bytes) = (Vec::new(), 0);
        for run in head.find(ledger, entries.clone()) {
            bytes += head.block(run.block).unpacked_bytes;
            found.push(Found::Run(head.clone(), run));
            if bytes >= bytes_max {
                break;
            }
        }
        if found.is_empty() {
            return Err(self.lacks(name, ledger, entries.start));
        }
        self.collect(found, bytes_max).await
    }

    /// Fetches the blocks. The answer ends at one that fails, unless that is the first.
    async fn collect(&self, found: Vec<Found>, bytes_max: u64) -> Result<Vec<Payload>> {
        let mut wanted = BTreeMap::new();
        for each in &found {
            if let Found::Run(head, run) = each {
                wanted.entry(head.head.name).or_insert((head, Vec::new())).1.push(run.block);
            }
        }
        let (mut keys, mut fetches) = (Vec::new(), Vec::new());
        for (name, (head, numbers)) in wanted {
            for (number, fetch) in self.fetch_blocks(head, numbers) {
                keys.push((name, number));
                fetches.push(fetch);
            }
        }
        let blocks: BTreeMap<_, _> = keys.into_iter().zip(join_all(fetches).await).collect();
        let (mut payloads, mut bytes) = (Vec::new(), 0);
        for each in &found {
            let (name, run) = match each {
                Found::Run(head, run) => (head.head.name, run),
                Found::Skipped(count) if payloads.len() as u64 + count > Gather::ENTRIES_MAX as u64 => break,
                Found::Skipped(count) => {
                    payloads.extend((0..*count).map(|_| Payload::lost()));
                    continue;
                }
            };
            let block = match &blocks[&(name, run.block)] {
                Ok(block) => block,
                Err(_) if !payloads.is_empty() => break,
                Err(error) => {
                    self.forget_head(name);
                    return Err(error.clone());
                }
            };
            for place in run.places() {
                let payload = block.payload(place);
                bytes += payload.bytes.len() as u64;
                payloads.push(payload);
                if bytes >= bytes_max {
                    return Ok(payloads);
                }
            }
        }
        Ok(payloads)
    }

    /// The generation whose packs have the first of these entries, and which of its own entries they are.
    async fn locate(&self, name: Name, ledger: LedgerId, entries: Range<EntryId>) -> Result<Original> {
        let originals = self.originals(name, ledger).await?;
        let found = originals.into_iter().find(|(_, place)| place.contains(&entries.start));
        let (original, place) = found.ok_or_else(|| self.lacks(name, ledger, entries.start))?;
        Ok((original, entries.start - place.start..entries.end.min(place.end) - place.start))
    }

    pub(crate) async fn originals(&self, name: Name, ledger: LedgerId) -> Result<Vec<Original>> {
        if !name.is_index || ledger == LedgerId::INDEX {
            return Ok(vec![(name, 0..EntryId::MAX)]);
        }
        probe::reached("archive: a read goes through an index");
        let head = self.cached_head(name).await?;
        let (all, mut originals, mut end) = (&head.head.originals, Vec::<Original>::new(), 0);
        for part in page::decode(&self.page(name, ledger).await?.bytes)? {
            let original = all.get(all.partition_point(|original| original.last < part.generation));
            let original = *original.ok_or_else(|| self.lacks(name, ledger, end))?;
            end += part.entries;
            match originals.last_mut() {
                // It is a volume that was merged on the disks.
                Some((last, place)) if *last == original => place.end = end,
                _ => originals.push((original, end - part.entries..end)),
            }
        }
        Ok(originals)
    }

    fn lacks(&self, name: Name, ledger: LedgerId, entry: EntryId) -> Error {
        self.forget_head(name);
        Error::Lacks(names::head(name), ledger, entry)
    }
}
