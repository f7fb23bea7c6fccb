//! Making a feed agree with its sources after a takeover, before the shard is ready.
//!
//! A recovery goes ledger by ledger, so it may keep an unconfirmed entry without its pointer, or the pointer without the
//! entry. The first gets a new pointer. The second becomes *void*, which is confirmed before any producer is let in, and so
//! before another entry can take that offset.

use ledger::log::Log;
use ledger::protocol::Class;
use ledger::{LedgerId, Now};
use probe::Bug;

use super::{end, index};
use crate::api::Events;
use crate::entries::{Fetched, Offset, body_of, metadata_of};
use crate::feed::Source;
use crate::log::Reader;
use crate::operations::feed_life;
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::Pointer;

/// After an accepted loss, all the sources' entries may lack pointers. So they get them in rounds of this many reads.
const READS_MAX: usize = 32;

/// Takes a pointer that lies beyond its partition's checkpoint.
pub fn note_pointer(shard: &mut Shard, feed: LedgerId, pointer: Pointer, now: Now) {
    if shard.table.feeds().any(|(ledger, _)| ledger == feed)
        && let Some(topic) = shard.table.get_mut(pointer.source)
        && pointer.offset < topic.entries.chain.stored_end()
        && !probe::planted(Bug::RecoveredPointersIgnored)
    {
        // A topic's first pointers may have outlived the record that makes it a source.
        let source = topic.source.get_or_insert_with(|| Source::new(feed, pointer.offset));
        if source.feed == feed {
            source.note_recovered(pointer.offset + 1);
            shard.writer.touch(pointer.source, now);
        }
    }
}

/// The next pointer to be replayed has no entry.
pub fn make_void(shard: &mut Shard, feed: LedgerId, offset: Offset, now: Now) {
    probe::reached("feed: a pointer is recovered without its entry");
    if !probe::planted(Bug::DanglingPointerStands) {
        end::make_void(shard, feed, offset..offset + 1, shard.table[feed].entries.last_batch_size, now);
    }
}

/// Call it when all tails are replayed, and no read is in flight. Returns whether every entry's pointer has been appended.
pub fn advance(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) -> bool {
    let feeds: Vec<_> = shard.table.feeds().map(|(ledger, _)| ledger).collect();
    if feeds.is_empty() {
        return true;
    }
    let lacking = shard.table.iter_mut().filter_map(|topic| {
        let (source, end) = (topic.source.as_mut()?, topic.entries.chain.stored_end());
        if probe::planted(Bug::RecoveredEntryGetsNoPointer) {
            source.note_recovered(end);
        }
        (source.next < end).then_some((topic.ledger, source.next..end))
    });
    let lacking: Vec<_> = lacking.take(READS_MAX).collect();
    if lacking.is_empty() {
        for feed in feeds {
            feed_life::begin(shard, feed, None, cx.now);
        }
        return true;
    }
    if shard.pending.is_empty() {
        probe::reached("feed: an entry is recovered without its pointer");
        for feed in feeds {
            shard.table[feed].entries.tail.clear(&mut cx.shared.stats.tail_cache_bytes);
        }
        for (ledger, offsets) in lacking {
            let span =
                shard.table[ledger].entries.chain.span(ledger, offsets.clone(), cx.shared.tuning.read_bytes);
            shard.reads.start(Reader::Indexer, offsets.start, span, Class::Tail, cx.log);
        }
    }
    false
}

/// Takes a source's first entries that have no pointers.
pub fn on_read(
    shard: &mut Shard,
    ledger: LedgerId,
    fetched: Fetched,
    cx: &mut Context<impl Log, impl Events>,
) {
    for (_, payload) in fetched {
        let body = body_of(payload);
        index::prepare(shard, ledger, &body, &metadata_of(&body), cx.shared).append(shard, cx);
    }
}
