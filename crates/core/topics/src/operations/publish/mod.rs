//! A send, from its arrival to its receipt.
//!
//! What a topic stores of a producer is a gap-free prefix of what it sent: a send that is not stored
//! detaches its producer, whose client then attaches again and resends from the gap. Were a later
//! send stored first, the producer's messages would be out of order. Only a send that comes after its
//! transaction's end may leave a gap, since nothing can ever fill it.

mod admission;
mod append;
mod chunks;
mod confirmation;
mod duplicates;
mod incoming;
mod receipts;
mod refusals;
mod series;

use ledger::log::Log;
use message::Body;

pub use self::confirmation::published;
pub use self::incoming::Incoming;
pub use self::receipts::{answer, answer_new, in_turn};
pub use self::refusals::{fail_send, refuse_resumably, resume};
pub use self::series::tell_stored;
use super::feed;
use crate::api::Events;
use crate::entries::Summary;
use crate::shard::Shard;
use crate::shared::Context;

/// Appends a send to its topic's ledger, unless it is a duplicate or is refused. A step that stops it has answered for it.
#[inline]
pub fn publish(shard: &mut Shard, incoming: Incoming, body: Body, cx: &mut Context<impl Log, impl Events>) {
    if !admission::may_send(shard, incoming, &body, cx) {
        return;
    }
    let metadata = match admission::inspect(&body, &shard.table[incoming.ledger].name, &cx.shared.policies) {
        Ok(metadata) => metadata,
        Err(_) if series::answer_if_stored(shard, incoming, &body, cx) => return,
        Err(unfit) => return admission::turn_down(shard, incoming, unfit, cx),
    };
    if let Some(body) = admission::normalise(shard, incoming, &metadata, &body, cx.shared) {
        return publish(shard, incoming, body, cx);
    }
    let summary = Summary::of(&metadata);
    if !admission::admit(shard, incoming, &metadata, &body, cx) {
        return;
    }
    if metadata.series().is_some_and(|series| !series::admit(shard, incoming, series, &metadata, cx)) {
        return;
    }
    let Some(stamp) = duplicates::deduplicate(shard, incoming, &metadata, &body, cx) else { return };
    if !admission::admit_new(shard, incoming, &metadata, &body, cx) {
        return;
    }
    append::account(shard, incoming, &metadata, &body, cx);
    let publish = incoming.accepted(stamp, summary, cx.now);
    let index = shard.table[incoming.ledger].entries.assign_index(&metadata);
    if let Some(index) = index.filter(|_| metadata.series_bytes.is_some()) {
        series::place(shard, incoming, index, &metadata, cx);
    }
    let amended = append::amended(shard, &publish, index, &body);
    if shard.table[incoming.ledger].source.is_some() {
        // The pointer is made first, because a second handle on the body would cost an allocation.
        let stored = amended.as_ref().unwrap_or(&body);
        let pointer = feed::index::prepare(shard, incoming.ledger, stored, &metadata, cx.shared);
        append::entry(shard, publish, amended.unwrap_or(body), cx);
        pointer.append(shard, cx);
    } else {
        append::entry(shard, publish, amended.unwrap_or(body), cx);
    }
}
