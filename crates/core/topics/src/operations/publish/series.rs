//! The checks of a send that has come by Kafka's protocol. `entries/sequences.rs` has the rule.
//!
//! **A batch that is stored gets its receipt, whatever its topic refuses by now.** Its application would take it for unsent.

use ledger::log::Log;
use message::{Body, Metadata, Series};
use probe::Bug;

use super::incoming::Incoming;
use crate::api::{Address, Attach, Event, Events, SendId, Unplaced};
use crate::entries::{Judgement, PRODUCER_BYTES};
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::{Context, Demand, WaitingAttach};

/// Whether the send may be stored. If not, it has been answered for.
#[inline(never)]
pub fn admit(
    shard: &mut Shard,
    Incoming { address, ledger, send, .. }: Incoming,
    series: Series,
    metadata: &Metadata,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    if series.producer == 0 {
        return true;
    }
    let topic = &shard.table[ledger];
    let indices = topic.entries.indices.as_ref().expect("such a producer sends only once it is located");
    let why = match indices.judge(series, metadata.message_count()) {
        Judgement::Next(false) => return true,
        Judgement::Next(true) => {
            if cx.shared.budgets.admit(topic.name.namespace(), PRODUCER_BYTES, Demand::New).is_ok() {
                return true;
            }
            Unplaced::NoRoom
        }
        Judgement::Refused(why) => why,
        resend => return !answer_resend(shard, (address, send), resend, cx),
    };
    // A deposed owner does not know what the producer has sent since.
    shard.pending.after_barrier(cx.log, Action::Emit(address, Event::Placed(send, Err(why))));
    false
}

/// Whether a send that is about to be refused is a stored batch of Kafka's. If so, it has been answered for.
#[cold]
pub fn answer_if_stored(
    shard: &mut Shard,
    Incoming { address, ledger, send, .. }: Incoming,
    body: &Body,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let metadata = body.metadata().unwrap_or_default();
    let series = metadata.series().filter(|_| cx.shared.connections.client(address.client).goes_by_index());
    let Some((series, indices)) = series.zip(shard.table[ledger].entries.indices.as_ref()) else {
        return false;
    };
    answer_resend(shard, (address, send), indices.judge(series, metadata.message_count()), cx)
}

/// Tells a producer whose attach has been refused which of its batches are stored.
pub fn tell_stored(shard: &mut Shard, waiting: WaitingAttach, cx: &mut Context<impl Log, impl Events>) {
    let Attach { address, request_id, ref topic, .. } = waiting.attach;
    for (place, &(series, count)) in (0..).zip(waiting.attach.asks_about()) {
        let indices = shard.table.find(topic).and_then(|ledger| shard.table[ledger].entries.indices.as_ref());
        if let Some(judgement) = indices.map(|indices| indices.judge(series, count)) {
            answer_resend(shard, (address, SendId { first: place, last: place }), judgement, cx);
        }
    }
    shard.pending.after_barrier(cx.log, Action::Emit(address, Event::Done(request_id)));
}

/// Whether the judgement is that of a resend. If so, its receipt follows the confirmation of its original.
fn answer_resend(
    shard: &mut Shard,
    (address, send): (Address, SendId),
    judgement: Judgement,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let answer = match judgement {
        Judgement::Resend(index) => {
            probe::reached("publish: a batch of Kafka's is resent");
            cx.events.emit(address, Event::Placed(send, Ok(index)));
            Event::Stored(send, None)
        }
        Judgement::OldResend => Event::Placed(send, Err(Unplaced::StoredBefore)),
        Judgement::Next(_) | Judgement::Refused(_) => return false,
    };
    cx.shared.stats.duplicates += 1;
    if probe::planted(Bug::ResendAnsweredAtOnce) {
        cx.events.emit(address, answer);
    } else {
        shard.pending.after_barrier(cx.log, Action::Emit(address, answer));
    }
    true
}

/// Notes that it is being appended at `index`.
#[inline(never)]
pub fn place(
    shard: &mut Shard,
    Incoming { address, ledger, send, .. }: Incoming,
    index: u64,
    metadata: &Metadata,
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &mut shard.table[ledger];
    let indices = topic.entries.indices.as_mut().expect("it has given the index");
    indices.note_series(index, metadata);
    indices.settle(|| cx.shared.budgets.fixed.account(topic.name.namespace()).charge(0));
    cx.events.emit(address, Event::Placed(send, Ok(index)));
}
