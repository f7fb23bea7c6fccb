//! Keeping a feed's last ID that of a message which can still be read.
//!
//! Retention and deletions take entries from under their pointers. Elsewhere those are simply passed over, but a reader that
//! is told of one at the end would wait for it. So the pointers at the end whose entries are gone become void.

use std::ops::Range;

use ledger::log::Log;
use ledger::protocol::{Class, Span};
use ledger::{LedgerId, Now};

use crate::api::Events;
use crate::entries::{Fetched, Offset};
use crate::log::Reader;
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::{Pointer, Record, SavedSet, TransactionRecord};

const POINTERS_PER_READ: u64 = 256;

/// Call it when a source of this partition has let entries go.
pub fn review(shard: &mut Shard, feed: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let partition = &shard.table[feed];
    let (chain, end) = (&partition.entries.chain, partition.last_shown().0);
    let known = partition.feed.as_ref().and_then(|feed| feed.last);
    let is_sound = known.is_some_and(|(offset, pointer)| offset + 1 == end && shard.table.holds(pointer));
    if end > chain.start() && !is_sound && shard.reads.review_of(feed).is_none() {
        read(shard, feed, Reader::FeedEnd, end.saturating_sub(POINTERS_PER_READ).max(chain.start())..end, cx);
    }
}

fn read(
    shard: &mut Shard,
    feed: LedgerId,
    reader: Reader,
    offsets: Range<Offset>,
    cx: &mut Context<impl Log, impl Events>,
) {
    let span = shard.table[feed].entries.chain.span(feed, offsets.clone(), 0);
    let span = Span { bytes_max: cx.shared.tuning.read_bytes, ..span };
    shard.reads.start(reader, offsets.start, span, Class::Backlog, cx.log);
}

/// Takes some of the partition's last pointers.
pub fn on_read(shard: &mut Shard, feed: LedgerId, fetched: Fetched, cx: &mut Context<impl Log, impl Events>) {
    let (offsets, partition) = (fetched.offsets(), &shard.table[feed]);
    let unread = offsets.end.max(partition.entries.chain.start())..partition.last_shown().0;
    if !unread.is_empty() {
        let has_grown = unread.end - offsets.start > POINTERS_PER_READ;
        return if has_grown {
            review(shard, feed, cx)
        } else {
            read(shard, feed, Reader::FeedEnd, unread, cx)
        };
    }
    let pointers = fetched.map(|(offset, payload)| Some((offset, Pointer::of(&payload)?)));
    // Those that an operator has given up must still be counted as lost.
    let Some(pointers) = pointers.collect::<Option<Vec<_>>>() else { return };
    let is_void =
        |offset| partition.withheld.as_ref().is_some_and(|withheld| withheld.void().contains(offset));
    let last =
        pointers.into_iter().rfind(|&(offset, pointer)| shard.table.holds(pointer) && !is_void(offset));
    // An earlier read may have found nothing, and so have left an edge without a size.
    let end = offsets.end + u64::from(is_void(offsets.end));
    note_last(shard, feed, last);
    match last {
        Some((offset, _)) if offset + 1 < end => {
            read(shard, feed, Reader::FeedEdge(end), offset..offset + 1, cx)
        }
        Some(_) => {}
        None => make_void(shard, feed, offsets, None, cx.now),
    }
    review(shard, feed, cx);
}

/// Takes the last message that is left, since the last ID must name the end of its batch.
pub fn on_last_read(
    shard: &mut Shard,
    feed: LedgerId,
    mut fetched: Fetched,
    end: Offset,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Some((offset, entry)) = fetched.next_parsed().filter(|(_, entry)| !entry.is_vacancy()) {
        probe::reached("feed: its last messages have been deleted");
        make_void(shard, feed, offset + 1..end, entry.summary.batch_size, cx.now);
    }
    review(shard, feed, cx);
}

fn note_last(shard: &mut Shard, feed: LedgerId, last: Option<(Offset, Pointer)>) {
    if let Some(partition) = &mut shard.table[feed].feed {
        partition.last = last;
    }
}

/// Call it when a partition is trimmed: a read of what is being deleted may never be answered.
pub fn on_trimmed(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    if let Some(read) = shard.reads.review_of(ledger) {
        shard.reads.cancel(read, cx.log);
        note_last(shard, ledger, None);
        review(shard, ledger, cx);
    }
}

/// Has these pointers treated like the entries of an aborted transaction.
pub fn make_void(
    shard: &mut Shard,
    feed: LedgerId,
    offsets: Range<Offset>,
    batch_size_before: Option<u32>,
    now: Now,
) {
    shard.table[feed].withheld.get_or_insert_default().void_mut().insert(&offsets);
    let edge = shard.table[feed].add_edge(offsets.start, batch_size_before);
    let void = TransactionRecord::Void(SavedSet { ranges: vec![offsets], words: Vec::new() });
    for record in [void].into_iter().chain(edge) {
        shard.writer.record(feed, &Record::Transaction(record), now);
    }
    shard.agenda.wake(feed);
}
