//! Showing an operator one entry, without moving any cursor.

use ledger::log::Log;
use ledger::protocol::Class;
use ledger::{LedgerId, WallTime};

use crate::api::Events;
use crate::api::admin::{Outcome, RequestId};
use crate::cursor::Cursor;
use crate::entries::{Candidates, Entries, Fetched, Offset};
use crate::log::Reader;
use crate::shard::Shard;
use crate::shared::Context;
use crate::topic::Topic;

/// A subscription's `nth` unacked entry, from 1. Aborted ones do not count, since a caller stops at the first that is missing.
pub fn nth_unacked(topic: &Topic, subscription: &str, nth: u64) -> Option<Offset> {
    nth_of(&with_void(topic, &topic.subscriptions.named(subscription)?.cursor), nth)
}

/// The same for the entry so many `steps` from a place.
pub fn step_from(topic: &Topic, place: Offset, steps: i64) -> Option<Offset> {
    let shown = with_void(topic, &Cursor::default());
    let before = shown.unacked_before(place.min(topic.entries.chain.readable_end()));
    nth_of(&shown, (before + 1).checked_add_signed(steps)?)
}

/// The first and the last of the entries among which a publish time begins, and by how much their times may be out of order.
pub fn bracket(topic: &Topic, time: WallTime) -> Option<([Offset; 2], u64)> {
    let Entries { chain, timeline, .. } = &topic.entries;
    let newest = chain.readable_end().checked_sub(1).filter(|&newest| newest >= chain.start())?;
    let Candidates { offsets, disorder } = timeline.first_published(time);
    let ends = [offsets.start, offsets.end.saturating_sub(1)];
    Some((ends.map(|offset| offset.clamp(chain.start(), newest)), disorder))
}

fn nth_of(cursor: &Cursor, nth: u64) -> Option<Offset> {
    (nth > 0).then(|| cursor.after_unacked(nth) - 1)
}

/// A copy of a cursor that has acked the void entries too.
fn with_void(topic: &Topic, cursor: &Cursor) -> Cursor {
    let mut acks = cursor.acks();
    if let Some(withheld) = &topic.withheld {
        acks.ranges.extend(withheld.void().runs());
        acks.words.extend(withheld.void().words());
    }
    let mut copy = Cursor::default();
    copy.apply(acks);
    copy
}

/// Starts to read the entry at `offset`. `None` if the answer comes with the read.
pub fn peek(
    shard: &mut Shard,
    id: RequestId,
    ledger: LedgerId,
    offset: Option<Offset>,
    cx: &mut Context<impl Log, impl Events>,
) -> Option<Outcome> {
    let chain = &shard.table[ledger].entries.chain;
    let Some(offset) = offset.filter(|&offset| offset >= chain.start() && shard.table[ledger].shows(offset))
    else {
        return Some(Outcome::NoEntry);
    };
    let span = chain.span(ledger, offset..offset + 1, cx.shared.tuning.read_bytes);
    shard.reads.start(Reader::Operator(id), offset, span, Class::Backlog, cx.log);
    None
}

/// The answer, once the read has returned.
pub fn peeked(shard: &Shard, ledger: LedgerId, mut fetched: Fetched) -> Outcome {
    match fetched.next().filter(|(_, payload)| !payload.is_lost()) {
        Some((offset, payload)) => {
            Outcome::Entry(shard.table[ledger].entries.chain.id(offset), payload.bytes)
        }
        None => Outcome::NoEntry,
    }
}

/// Call it when a chain is trimmed: a read of what is being deleted may never be answered.
pub fn cancel_peeks(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let peeks: Vec<_> = shard.reads.peeks().filter(|&(_, _, of)| of == ledger).collect();
    for (read, request, _) in peeks {
        shard.reads.cancel(read, cx.log);
        cx.shared.outcomes.push((request, Outcome::NotNow));
    }
}
