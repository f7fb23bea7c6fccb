//! Telling new sends from the others, and answering for those.

use ledger::LedgerId;
use ledger::log::Log;
use message::{Body, Metadata};

use super::incoming::Incoming;
use super::refusals::{fail_send, resume};
use crate::api::{Address, Event, Events, RefusalKind};
use crate::deduplication::{NameId, Stamp, Verdict};
use crate::entries::Spot;
use crate::log::{Action, Resend};
use crate::operations::{detach, retention};
use crate::quirks::SendDigest;
use crate::shard::Shard;
use crate::shared::Context;

/// The stamp of a send that is new. Any other has been answered for.
#[inline(always)]
pub fn deduplicate(
    shard: &mut Shard,
    incoming: Incoming,
    metadata: &Metadata,
    body: &Body,
    cx: &mut Context<impl Log, impl Events>,
) -> Option<Stamp> {
    let producers = &mut shard.table[incoming.ledger].producers;
    debug_assert!(!producers.is_rule_stale(&cx.shared.policies), "admission has reviewed the rule");
    match producers.judge(incoming.producer.name, incoming.address.client, metadata, body, cx.shared) {
        Verdict::New(stamp) => Some(stamp),
        verdict => {
            carry_out(shard, incoming, verdict, (metadata, body), cx);
            None
        }
    }
}

/// Does what the verdict on a send calls for, instead of storing it.
#[inline(never)]
fn carry_out(
    shard: &mut Shard,
    incoming: Incoming,
    verdict: Verdict,
    (metadata, body): (&Metadata, &Body),
    cx: &mut Context<impl Log, impl Events>,
) {
    let Incoming { address, ledger, producer, send, .. } = incoming;
    let (topic, name) = (&mut shard.table[ledger], producer.name);
    match verdict {
        Verdict::New(_) => unreachable!("a new send is stored"),
        // Its receipt needs a page, for which its next attach will wait again.
        Verdict::Resend(offset) if topic.entries.chain.lacks(Spot::Offset(offset)).is_some() => {
            detach::evict(shard, address, cx)
        }
        Verdict::Resend(offset) => {
            assert!(offset < topic.entries.chain.stored_end(), "only a confirmed entry can be resent");
            probe::reached("publish: a duplicate");
            cx.shared.stats.duplicates += 1;
            let is_early_chunk = metadata.chunk.is_some_and(|chunk| !chunk.is_last());
            if is_early_chunk {
                // That tells a detach that receipts may be held.
                topic.producers.uploads.get_or_insert_default();
            }
            topic.producers.names.postpone_receipt(name);
            let resend = Resend { address, send, ledger, name, offset, is_early_chunk };
            save_revision(shard, address, ledger, name, cx);
            shard.pending.after_barrier(cx.log, Action::Resent(resend));
        }
        Verdict::UsedNumber => {
            let is_rule_sure = topic.producers.names.drop_span.allows_drops()
                && !cx.shared.policies.is_rule_suspended(&topic.name);
            if !is_rule_sure || !retention::may_drop(shard, ledger, cx) {
                // The policy may have been turned off, or a successor would not know that it was on.
                // The client will bring it again.
                return detach::evict(shard, address, cx);
            }
            probe::reached("publish: a duplicate by its number");
            // It may have changed the name's count.
            shard.writer.touch(ledger, cx.now);
            cx.shared.stats.duplicates += 1;
            save_revision(shard, address, ledger, name, cx);
            // The send that used the number may not be confirmed yet, but it is ahead of this barrier.
            shard.pending.after_barrier(cx.log, Action::Emit(address, Event::Stored(send, None)));
        }
        Verdict::Copy => cx.shared.stats.duplicates += 1,
        Verdict::Twin => {
            probe::reached("publish: a twin follows a repeated attach");
            detach::evict(shard, address, cx);
        }
        // On a new connection the client writes each pending send once.
        Verdict::HangUp => detach::hang_up(shard, address.client, cx),
        Verdict::Ignored => cx.shared.connections.on_ignored_send(address, send.first),
        Verdict::Unclear => {
            topic.producers.names.ping(name, &mut cx.shared.connections, cx.events);
            resume(shard, address, ledger, producer, cx);
        }
        Verdict::Pause => {
            if topic.producers.names.get(name).is_some_and(|name| !name.has_stragglers()) {
                cx.shared.connections.on_paused(address, SendDigest::of(send, body));
            }
            // Its socket cannot be left unread instead, because the answer to a ping comes behind its sends.
            topic.producers.names.ping(name, &mut cx.shared.connections, cx.events);
            if cx.shared.budgets.log_rate.allows(cx.now.time) {
                tracing::warn!(
                    topic = %topic.name,
                    producer = metadata.producer_name,
                    "a producer has too many unread receipts; its sends wait until it has answered a ping"
                );
            }
        }
        Verdict::Impersonation => {
            let message =
                "the message carries the name of another subject's producer; send it under your own";
            fail_send(shard, address, send, RefusalKind::NotAllowed.because(message), cx);
        }
    }
}

/// A send that is not stored shows a successor nothing, unless it is resent. So if it has changed its name's count, its
/// answer and all that follow wait until that is saved.
fn save_revision(
    shard: &mut Shard,
    address: Address,
    ledger: LedgerId,
    name: NameId,
    cx: &mut Context<impl Log, impl Events>,
) {
    if shard.table[ledger].producers.names.take_revision(name) {
        shard.writer.touch(ledger, cx.now);
        // The change is complete only once the earlier sends are confirmed.
        shard.pending.after_barrier(cx.log, Action::AwaitCommit(address));
    }
}
