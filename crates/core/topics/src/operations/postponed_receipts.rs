//! Answers that must wait for a commit, because a resend has changed what its topic knows of its producer's count.
//!
//! A producer relies on the order of what it is told, so all that follows such an answer waits too.

use crate::api::Address;
use crate::log::Action;
use crate::shard::Shard;

/// Runs the action once all that the shard knows now is saved.
pub fn postpone(shard: &mut Shard, address: Address, action: Action) {
    *shard.postponed_actions.entry(address).or_default() += 1;
    shard.writer.when_durable(Action::Postponed(address, Box::new(action)));
}

/// Takes an action whose confirmation has arrived. Returns what is to be done now.
#[inline]
pub fn admit(shard: &mut Shard, action: Action) -> Option<Action> {
    if let Action::Postponed(address, action) = action {
        let waiting = shard.postponed_actions.get_mut(&address).expect("it was counted");
        *waiting -= 1;
        if *waiting == 0 {
            shard.postponed_actions.remove(&address);
        }
        return Some(*action);
    }
    let waiter = action.addressee().filter(|&address| match &action {
        Action::AwaitCommit(_) => true,
        // A receipt for the name's earlier producer must not be taken for one that this producer has been sent.
        Action::ProducerAttached { .. } => !shard.postponed_actions.is_empty(),
        _ => shard.postponed_actions.contains_key(&address),
    });
    let Some(address) = waiter else { return Some(action) };
    postpone(shard, address, action);
    None
}
