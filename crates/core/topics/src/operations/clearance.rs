//! A shard's part in a clearance, which deletes all the plain topics of a namespace.
//!
//! As for one topic, it first holds them and later deletes only what it still holds, so a request that comes late finds
//! nothing to do. Each request does as much as the namespace has steps for, and says whether that was all.

use ledger::LedgerId;
use ledger::log::Log;
use records::intents::{IntentId, is_cleared};

use super::conditions;
use crate::api::Events;
use crate::api::admin::Mark;
use crate::shard::Shard;
use crate::shared::Context;
use crate::topic::Topic;

/// What it costs to hold a topic, and to delete one, in steps.
const HOLD_STEPS: usize = 8;
const DELETION_STEPS: usize = 64;

/// Holds the topics that have not been made or changed since the mark. Returns whether all are held.
pub fn hold_all(
    shard: &mut Shard,
    namespace: &str,
    (deletion, mark): (IntentId, Mark),
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    if mark.generation != cx.log.open_generation() {
        return false;
    }
    // No change that was marked earlier may create a topic behind this.
    let change = shard.changes.note();
    shard.changes.absent_at = change;
    let (chosen, mut is_all) =
        choose(shard, namespace, HOLD_STEPS, |topic| topic.held_for != Some(deletion), cx);
    for ledger in chosen {
        if shard.table[ledger].changed_at > mark.changes {
            is_all = false;
        } else {
            shard.table[ledger].changed_at = change;
            conditions::hold(shard, ledger, deletion, cx.now);
        }
    }
    is_all
}

/// The next topics to delete, and whether they are all that the clearance holds.
pub fn held(
    shard: &Shard,
    namespace: &str,
    deletion: IntentId,
    cx: &mut Context<impl Log, impl Events>,
) -> (Vec<LedgerId>, bool) {
    let is_held = |topic: &Topic| {
        topic.held_for == Some(deletion) || probe::planted(probe::Bug::ClearanceTakesTheUnheld)
    };
    choose(shard, namespace, DELETION_STEPS, is_held, cx)
}

/// As many of the chosen topics as there are steps for, but one at least, and whether they are all.
fn choose(
    shard: &Shard,
    namespace: &str,
    steps_each: usize,
    is_chosen: impl Fn(&Topic) -> bool,
    cx: &mut Context<impl Log, impl Events>,
) -> (Vec<LedgerId>, bool) {
    let effort = &mut cx.shared.budgets.effort;
    let most = (effort.left(|| namespace, cx.now.time) / steps_each).max(1);
    let prefixes = ["persistent", "non-persistent"].map(|domain| format!("{domain}://{namespace}/"));
    let mut all = prefixes
        .iter()
        .flat_map(|prefix| shard.table.beginning_with(prefix))
        .filter(|topic| is_chosen(topic) && topic.coordinator.is_none() && is_cleared(&topic.name.path()));
    let chosen: Vec<_> = all.by_ref().take(most).map(|topic| topic.ledger).collect();
    effort.spend(|| namespace, chosen.len() * steps_each);
    (chosen, all.next().is_none())
}
