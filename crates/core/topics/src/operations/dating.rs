//! Under a time to live, a receipt waits until its entry's time is saved.
//!
//! Otherwise that time could die with the owner. A successor can date such an entry only by the takeover, since it cannot
//! tell whether the receipt was sent, and an entry whose receipt comes only now must have its whole life ahead. A producer
//! relies on the order of what it is told, so all that follows such a receipt waits too.

use ledger::LedgerId;

use crate::api::Address;
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::Policies;

/// Whether a receipt of this topic to this producer must wait.
#[inline]
pub fn must_wait(shard: &mut Shard, ledger: LedgerId, address: Address, policies: &Policies) -> bool {
    let topic = &mut shard.table[ledger];
    topic.review_ttl(policies);
    topic.ttl_seconds.is_some() || shard.undated.contains_key(&address)
}

/// Runs the action once all that the shard knows now is saved.
pub fn postpone(shard: &mut Shard, address: Address, action: Action) {
    *shard.undated.entry(address).or_default() += 1;
    shard.writer.when_durable(Action::Dated(address, Box::new(action)));
}

/// Takes an action whose confirmation has arrived. Returns what is to be done now.
#[inline]
pub fn admit(shard: &mut Shard, action: Action, policies: &Policies) -> Option<Action> {
    if let Action::Dated(address, action) = action {
        let waiting = shard.undated.get_mut(&address).expect("it was counted");
        *waiting -= 1;
        if *waiting == 0 {
            shard.undated.remove(&address);
        }
        return Some(*action);
    }
    let waiter = action.addressee().filter(|&address| match &action {
        Action::Resent(resend) => must_wait(shard, resend.ledger, address, policies),
        Action::AwaitCommit(_) => true,
        // A receipt for the name's earlier producer must not be taken for one that this producer has been sent.
        Action::ProducerAttached { .. } => !shard.undated.is_empty(),
        _ => shard.undated.contains_key(&address),
    });
    let Some(address) = waiter else { return Some(action) };
    postpone(shard, address, action);
    None
}
