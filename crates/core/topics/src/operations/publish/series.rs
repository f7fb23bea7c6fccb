//! The checks of a send that has come by Kafka's protocol. `entries/sequences.rs` has the rule.

use ledger::log::Log;
use message::{Metadata, Series};
use probe::Bug;

use super::incoming::Incoming;
use crate::api::{Event, Events, Unplaced};
use crate::entries::{Judgement, PRODUCER_BYTES};
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::{Context, Demand};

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
    // Each answer waits for a barrier, since a deposed owner does not know what the producer has sent since.
    let answer = match indices.judge(series, metadata.message_count()) {
        Judgement::Next(is_new) => {
            if !is_new || cx.shared.budgets.admit(topic.name.namespace(), PRODUCER_BYTES, Demand::New).is_ok()
            {
                return true;
            }
            Event::Placed(send, Err(Unplaced::NoRoom))
        }
        Judgement::Resend(index) => {
            probe::reached("publish: a batch of Kafka's is resent");
            cx.shared.stats.duplicates += 1;
            cx.events.emit(address, Event::Placed(send, Ok(index)));
            if probe::planted(Bug::ResendAnsweredAtOnce) {
                cx.events.emit(address, Event::Stored(send, None));
                return false;
            }
            Event::Stored(send, None)
        }
        Judgement::OldResend => {
            cx.shared.stats.duplicates += 1;
            Event::Placed(send, Err(Unplaced::StoredBefore))
        }
        Judgement::Refused(why) => Event::Placed(send, Err(why)),
    };
    shard.pending.after_barrier(cx.log, Action::Emit(address, answer));
    false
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
