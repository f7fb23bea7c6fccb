//! Receipts that must wait for a commit, so that a message has nearly all of its time to live ahead when it is acknowledged.
//!
//! An entry carries the time of its append, and a successor that knows no later one goes by that. So an ordinary receipt
//! waits for nothing. One that comes much later, through slow disks or for a resend, waits until a newer time is saved. A
//! producer relies on the order of what it is told, so all that follows such a receipt waits too.

use ledger::log::Log;
use ledger::{AppendTime, LedgerId, Now};

use crate::api::{Address, Events};
use crate::entries::Offset;
use crate::log::{Action, Publish};
use crate::shard::Shard;
use crate::shared::{Context, Policies};

/// Whether the receipt must wait for an entry that has just been confirmed.
#[inline]
pub fn must_wait(
    shard: &mut Shard,
    publish: &Publish,
    appended: AppendTime,
    cx: &Context<impl Log, impl Events>,
) -> bool {
    let topic = &mut shard.table[publish.ledger];
    topic.review_policies(&cx.shared.policies);
    topic.stale_before(cx.now.wall).is_some_and(|stale| appended.get() < Some(stale))
        || shard.postponed_actions.contains_key(&publish.address)
}

/// A producer resends the entry at `offset`, so this may be its first receipt.
pub fn note_resend(shard: &mut Shard, ledger: LedgerId, offset: Offset, policies: &Policies, now: Now) {
    let topic = &mut shard.table[ledger];
    topic.review_policies(policies);
    if topic.stale_before(now.wall).is_some_and(|stale| topic.entries.recovered.strike_off(offset, stale)) {
        probe::reached("publish: a resend dates its entry by the takeover");
        shard.writer.touch(ledger, now);
        shard.agenda.wake(ledger);
    }
}

/// The same for the entry's pointer in a feed. Call it first. Nothing says which of the recovered pointers that is, so
/// all of them live on. Returns whether the receipt must wait for a commit.
pub fn note_resend_in_feed(
    shard: &mut Shard,
    source: LedgerId,
    offset: Offset,
    policies: &Policies,
    now: Now,
) -> bool {
    let topic = &shard.table[source];
    let Some(source) = topic.source.as_ref().filter(|_| topic.entries.recovered.has(offset)) else {
        return false;
    };
    let ledger = source.feed;
    let feed = &mut shard.table[ledger];
    feed.review_policies(policies);
    if feed.stale_before(now.wall).is_some_and(|stale| feed.entries.recovered.strike_off_latest(stale)) {
        shard.writer.touch(ledger, now);
        shard.agenda.wake(ledger);
    }
    // Another source's resend may have struck them off a moment ago.
    shard.table[ledger].ttl_seconds.is_some()
}

/// Runs the action once all that the shard knows now is saved.
pub fn postpone(shard: &mut Shard, address: Address, action: Action) {
    *shard.postponed_actions.entry(address).or_default() += 1;
    shard.writer.when_durable(Action::Postponed(address, Box::new(action)));
}

/// Takes an action whose confirmation has arrived. Returns what is to be done now.
#[inline]
pub fn admit(shard: &mut Shard, action: Action, policies: &Policies) -> Option<Action> {
    if let Action::Postponed(address, action) = action {
        let waiting = shard.postponed_actions.get_mut(&address).expect("it was counted");
        *waiting -= 1;
        if *waiting == 0 {
            shard.postponed_actions.remove(&address);
        }
        return Some(*action);
    }
    let waiter = action.addressee().filter(|&address| match &action {
        Action::Resent(resend) => {
            let topic = &mut shard.table[resend.ledger];
            topic.review_policies(policies);
            topic.ttl_seconds.is_some() || shard.postponed_actions.contains_key(&address)
        }
        Action::AwaitCommit(_) => true,
        // A receipt for the name's earlier producer must not be taken for one that this producer has been sent.
        Action::ProducerAttached { .. } => !shard.postponed_actions.is_empty(),
        _ => shard.postponed_actions.contains_key(&address),
    });
    let Some(address) = waiter else { return Some(action) };
    postpone(shard, address, action);
    None
}
