//! The checks of a send that is a chunk.

use ledger::log::Log;
use message::Metadata;

use super::incoming::Incoming;
use super::refusals::fail_send;
use crate::api::{Events, RefusalKind};
use crate::deduplication::Piece;
use crate::operations::detach;
use crate::quirks::HELD_RECEIPTS_ASSURED;
use crate::shard::Shard;
use crate::shared::{Context, Shared};

/// Whether its receipt would have to be held, and there is no room for that.
pub fn lacks_room(shard: &Shard, incoming: Incoming, metadata: &Metadata, shared: &Shared) -> bool {
    let held = shard.receipts.held_chunks(incoming.address).map_or(0, |held| held.offsets().len());
    metadata.chunk.is_some_and(|chunk| !chunk.is_last())
        && held >= HELD_RECEIPTS_ASSURED
        && !shard.table[incoming.ledger].producers.names.has_room(held as u64, &shared.tuning)
}

/// Sends away a replicator that brings a chunk, before any chunk of that message has had a receipt.
///
/// A replicator acks each chunk at its origin and never brings it again, so it could not repeat a message whose first chunks
/// the retention has taken. It gets no error, since it would then go on with later messages and store those out of order.
#[cold]
pub fn refuse_replicated(shard: &mut Shard, incoming: Incoming, cx: &mut Context<impl Log, impl Events>) {
    probe::reached("publish: a replicated chunk is refused");
    if cx.shared.budgets.log_rate.allows(cx.now.time) {
        tracing::warn!(
            topic = %shard.table[incoming.ledger].name,
            "replication into this topic has stopped at a chunked message, which cannot be replicated safely; \
             copy the topic with a consumer and a producer, or skip that message at its origin"
        );
    }
    detach::evict(shard, incoming.address, cx);
}

/// Follows a new chunk of so many `bytes` in its topic's uploads. Returns false if it is refused.
#[inline(never)]
pub fn admit(
    shard: &mut Shard,
    incoming: Incoming,
    metadata: &Metadata,
    bytes: usize,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let Incoming { address, ledger, producer, send, .. } = incoming;
    let piece = Piece::of(metadata).expect("only chunks come here");
    let topic = &mut shard.table[ledger];
    let uploads = topic.producers.uploads.get_or_insert_default();
    let is_dated_alike = cx.shared.connections.client(address.client).dates_chunks_alike(metadata);
    let sender = shard.roster.get(address);
    let reason = if uploads.would_break(piece, sender, is_dated_alike) {
        probe::reached("publish: a chunk is refused for want of an earlier one");
        "an earlier chunk of this message is missing, because it timed out or another message with the same producer \
         name, sequence ID and size came between; send the whole message again"
    } else if uploads.overstates(piece, bytes) {
        "total_chunk_msg_size is more than the chunks of this message have together"
    } else {
        uploads.track_from(topic.entries.chain.stored_end());
        uploads.append(piece, bytes, sender);
        shard.writer.touch(ledger, cx.now);
        return true;
    };
    topic.producers.names.retract(producer.name);
    fail_send(shard, address, send, RefusalKind::NotAllowed.because(reason), cx);
    false
}
