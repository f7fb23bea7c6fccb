//! Fetching what a reader will want next. A request takes tens of milliseconds, which is megabytes of reading.
//!
//! What is fetched too early is evicted before its use, and fetched again. So the readers share a part of the cache.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::future::join_all;
use ledger::EntryId;
use ledger::archive::{ArchiveRead, Name};
use ledger::protocol::Span;
use rustc_hash::FxHashSet;

use crate::archive::{Archive, REQUEST_BLOCKS, Reader, lock};
use crate::block::Unpacked;
use crate::bucket::Bucket;
use crate::cache::Fetch;
use crate::error::Result;
use crate::head::BlockNumber;
use crate::sorted_head::SortedHead;

/// The readers of single ledgers together fetch the cache's size ahead, divided by this.
const LEDGERS_DIVISOR: u64 = 4;
/// The same for feeds.
const FEEDS_DIVISOR: u64 = 2;
/// Both are counted among this many reads.
const LAST_READS: usize = 1024;
/// One of them fetches at most the size of this many full blocks ahead.
const AHEAD_BLOCKS_MAX: u64 = 256;
/// A head may take this part of a reader's share, and still be kept until the reader gets to it.
const HEADS_DIVISOR: u64 = 2;

/// The blocks that a gather has used in each generation.
pub(crate) type Used = BTreeMap<Name, (Arc<SortedHead>, BTreeSet<BlockNumber>)>;

impl<B: Bucket> Archive<B> {
    /// Fetches what a reader at the start of this span will want next. The reader itself will meet any failure.
    pub(crate) async fn read_ahead(&self, name: Name, span: &Span, later: &[Name]) -> Result<()> {
        let mut room = self.share(Reader::Ledger(name.key.shard, span.ledger), LEDGERS_DIVISOR);
        if room < 4 * self.settings.block_bytes as u64 {
            return Ok(());
        }
        let own = self.locate(name, span.ledger, span.entries.clone()).await?.0;
        let own = self.cached_head(own).await?;
        // Later generations are taken to be like this one.
        let blocks = BTreeSet::from_iter(own.find(span.ledger, 0..EntryId::MAX).map(|run| run.block));
        let bytes: u64 = blocks.into_iter().map(|number| own.block(number).shape.unpacked_bytes).sum();
        let each = bytes.max(HEADS_DIVISOR * own.memory_bytes()).max(4 * self.settings.block_bytes as u64);
        let generations = ArchiveRead::AHEAD_MAX.min(room.div_ceil(each) as usize + 1);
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
            let mut numbers = BTreeSet::new();
            for run in head.find(span.ledger, from..EntryId::MAX) {
                // To stop anywhere else would cost a request for each block that the reader moves on.
                let block = head.block(run.block);
                let is_edge = (run.block - block.column.start) % (2 * REQUEST_BLOCKS) == 0;
                if room == 0 && (numbers.is_empty() || is_edge) {
                    break;
                }
                room = room.saturating_sub(block.shape.unpacked_bytes);
                numbers.insert(run.block);
            }
            fetches.extend(self.fetch_blocks(&head, &numbers).into_values().filter(|it| it.peek().is_none()));
        }
        join_all(fetches).await;
        Ok(())
    }

    /// The fetches of the blocks that follow a gather's in their columns. Those come in groups, of which each takes one request,
    /// and a feed holds two. So the more memory it has, the fewer requests it makes.
    pub(crate) fn gather_ahead(&self, used: &Used) -> Vec<Fetch<Unpacked>> {
        let mut fetches = Vec::new();
        for (head, blocks) in used.values() {
            let reader = Reader::Feed(head.name.key.shard, head.name.last);
            let rows = self.share(reader, FEEDS_DIVISOR) / head.row_bytes.max(1);
            if rows < 2 {
                continue;
            }
            // A number of readers that wavers must not move the groups' edges.
            let group: BlockNumber = 1 << (rows / 2).ilog2();
            let mut numbers = BTreeSet::new();
            for &number in blocks {
                let column = &head.block(number).column;
                let end = column.start + ((number - column.start) / group + 2) * group;
                numbers.extend(number..end.min(column.end));
            }
            fetches.extend(self.fetch_blocks(head, &numbers).into_values().filter(|it| it.peek().is_none()));
        }
        fetches
    }

    /// How many bytes a reader may fetch ahead, if those of its kind have the cache's size divided by `divisor`.
    fn share(&self, reader: Reader, divisor: u64) -> u64 {
        let mut last = lock(&self.last_reads);
        last.truncate(LAST_READS - 1);
        last.push_front(reader);
        let alike =
            last.iter().filter(|other| std::mem::discriminant(*other) == std::mem::discriminant(&reader));
        let share = self.settings.cache_bytes / divisor / alike.collect::<FxHashSet<_>>().len() as u64;
        share.min(AHEAD_BLOCKS_MAX * self.settings.block_bytes as u64)
    }
}
