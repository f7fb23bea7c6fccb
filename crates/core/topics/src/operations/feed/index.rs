//! Giving an entry its pointer.
//!
//! The pointer is appended right behind the entry, so that one sync serves both. Tickets are confirmed in order, so a
//! confirmed pointer has a confirmed entry. The message is then delivered from memory, as that of any topic is.

use ledger::log::Log;
use ledger::{LedgerId, Payload, Position};
use message::{Body, Metadata};
use probe::Bug;

use crate::api::Events;
use crate::backlog::Size;
use crate::entries::{CachedEntry, Summary, time_in_feed};
use crate::log::{Action, Indexing};
use crate::operations::transactions::sends;
use crate::participant::Membership;
use crate::shard::Shard;
use crate::shared::{Context, Shared};
use crate::stored::{IndexedPointer, Pointer};
use crate::topic::Topic;

/// A source's message as its feed shows it.
#[inline]
pub fn shown(source: &Topic, body: &Body, metadata: &Metadata) -> Body {
    // An operator has given it up.
    if body.bytes.is_empty() {
        return body.clone();
    }
    let metadata =
        Metadata { chunk: metadata.chunk.filter(|_| !probe::planted(Bug::FeedKeepsUuid)), ..*metadata };
    body.with_source(&metadata, source.name.local_name(), source.translation.of(metadata.schema_version))
}

/// A pointer that has its place in its source's order, and has yet to be appended.
#[must_use]
pub struct NewPointer {
    stored: Payload,
    indexing: Indexing,
}

impl NewPointer {
    /// Appends it to its feed. The entry that it names must have been appended.
    #[inline]
    pub fn append(self, shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
        let Self { stored, indexing } = self;
        let transaction = indexing.transaction;
        shard.pending.push(cx.log.append(indexing.feed, stored), Action::Index(indexing));
        if let Some(id) = transaction {
            sends::appended(shard, id, cx);
        }
    }
}

/// Makes the pointer to the first of a source's entries that has none.
#[inline]
pub fn prepare(
    shard: &mut Shard,
    ledger: LedgerId,
    body: &Body,
    metadata: &Metadata,
    shared: &mut Shared,
) -> NewPointer {
    let topic = &mut shard.table[ledger];
    let mut entry = CachedEntry { body: shown(topic, body, metadata), summary: Summary::of(metadata) };
    // After an accepted loss old entries get new pointers, and their coordinators may have forgotten their commits.
    let is_settled = topic
        .source
        .as_ref()
        .is_some_and(|source| metadata.transaction.is_some() && topic.has_settled(source.next));
    let source = topic.source.as_mut().expect("only a source's entries have pointers");
    let pointer =
        Pointer { source: ledger, offset: source.next, bytes: body.bytes.len() as u32, crc: body.crc };
    source.next += 1;
    let transaction = Membership::of(metadata).filter(|_| !is_settled).map(|member| member.id);
    let (feed, block) = (source.feed, &mut shared.commit_buffers.block);
    let stored = match shard.table[feed].entries.assign_index(metadata) {
        None => pointer.wrap_in(block),
        Some(index) => {
            if !entry.is_lost() {
                entry.body = entry.body.with_index(index);
            }
            IndexedPointer { pointer, index }.wrap_in(block)
        }
    };
    NewPointer { stored, indexing: Indexing { feed, pointer, entry, transaction } }
}

/// A pointer is confirmed, and its message joins the feed.
#[inline]
pub fn join(
    shard: &mut Shard,
    Indexing { feed, pointer, mut entry, transaction }: Indexing,
    (position, stored): (Position, Payload),
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Some(source) = shard.table[pointer.source].source.as_mut().filter(|source| source.feed == feed) {
        assert_eq!(source.fed_end, pointer.offset, "a source's pointers are in order, and leave no gap");
        source.fed_end += 1;
        shard.writer.touch(pointer.source, cx.now);
    }
    let partition = &mut shard.table[feed];
    let bytes = entry.body.bytes.len() as u64;
    partition.meter.totals.messages_in += u64::from(entry.summary.messages());
    partition.meter.totals.bytes_in += bytes;
    shard.load.deliveries_owed += partition.subscriptions.with_consumers();
    partition.sizes.push(Size::of(&entry));
    if let Some(feed) = &mut partition.feed {
        feed.note_size(bytes);
        feed.last = Some((partition.entries.chain.stored_end(), pointer));
    }
    entry.summary.published = time_in_feed(stored.time, entry.summary.published);
    let chunk = entry.summary.is_chunk.then(|| entry.body.clone());
    let batch_size_before = partition.entries.last_batch_size;
    let cached = &mut cx.shared.stats.tail_cache_bytes;
    let offset = partition.entries.push(position, stored.bytes.len(), entry, cx.now.latest(), cached);
    if let Some(chunk) = chunk {
        partition.producers.uploads.get_or_insert_default().track_from(offset);
        partition.note_chunk(offset, &chunk, cx.shared.level);
        partition.settle_uploads(&mut cx.shared.budgets);
    }
    if let Some(id) = transaction {
        sends::confirmed(shard, id, (feed, offset), batch_size_before, cx);
    }
    shard.writer.touch(feed, cx.now);
    shard.agenda.wake(feed);
}
