//! The checks of a send that is a chunk, or whose topic has chunked messages under way.

use ledger::log::Log;
use message::Metadata;

use super::incoming::Incoming;
use super::refusals::fail_send;
use crate::api::{Events, RefusalKind};
use crate::deduplication::Piece;
use crate::quirks::HELD_RECEIPTS_ASSURED;
use crate::shard::Shard;
use crate::shared::{Context, Shared};

/// Whether its receipt would have to be held, and there is no room for that.
pub fn lacks_room(shard: &Shard, incoming: Incoming, metadata: &Metadata, shared: &Shared) -> bool {
    let held = shard.held_receipts.get(&incoming.address).map_or(0, |held| held.offsets.len());
    metadata.chunk.is_some_and(|chunk| !chunk.is_last())
        && held >= HELD_RECEIPTS_ASSURED
        && !shard.table[incoming.ledger].producers.names.has_room(held as u64, &shared.tuning)
}

/// Follows a new send in its topic's uploads. Returns false if it is refused, because an earlier chunk is missing.
#[inline(never)]
pub fn admit(
    shard: &mut Shard,
    incoming: Incoming,
    metadata: &Metadata,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let Incoming { address, ledger, producer, send, .. } = incoming;
    let (topic, name) = (&mut shard.table[ledger], producer.name);
    if let Some(piece) = Piece::of(metadata) {
        let uploads = topic.producers.uploads.get_or_insert_default();
        let is_dated_alike = cx.shared.connections.client(address.client).dates_chunks_alike(metadata);
        let sender = shard.roster.get(address);
        // A replicator may start again in the middle of a message, and would never get past a refusal.
        if !metadata.is_replicated && uploads.would_break(piece, sender, is_dated_alike) {
            probe::reached("publish: a chunk is refused for want of an earlier one");
            topic.producers.names.retract(name);
            let message = "an earlier chunk of this message is missing, perhaps because it timed out; \
                                   send the whole message again";
            fail_send(shard, address, send, RefusalKind::NotAllowed.because(message), cx);
            return false;
        }
        uploads.track_from(topic.entries.chain.stored_end());
        uploads.append(piece, sender);
    }
    if let Some(uploads) = &mut topic.producers.uploads
        && let Some(origin) = Piece::origin_of(metadata)
    {
        uploads.hear_from(origin);
    }
    true
}
