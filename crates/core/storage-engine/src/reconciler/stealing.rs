//! Giving repairs to the targets that have finished theirs.
//!
//! A planner draws targets at random, and knows nothing of their speed, so a repair would last as long as its slowest
//! target. It therefore watches the repairs that it has planned. When a target has none left, the planner shares the longest
//! queue out between it and that queue's target, in proportion to what each has done. A wrong choice costs a needless copy and nothing else. See
//! `journal/repair.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ledger::reconcile::reassign;
use ledger::{Holder, Key, Repair, Time};
use probe::Bug;

use super::context::Context;
use super::tuning::PULLS_MAX;

/// A queue that is so short may be under way, and what its target has pulled would be wasted. It is left alone until the
/// thief has been waiting for this part of the time that it had worked.
const PATIENCE_PART: u32 = 8;

/// The targets of the repairs that this node has planned, for as long as any of those is unfinished.
#[derive(Debug, Default)]
pub(super) struct Stealing {
    targets: BTreeMap<Holder, Target>,
    /// The seats that were taken from a target which may have begun them. They stay where they are, or two idle targets would
    /// take the last one from each other for ever.
    interrupted: BTreeSet<(Key, usize)>,
    review_at: Time,
}

#[derive(Debug, Default)]
struct Target {
    /// Each seat that it has yet to take, with the size of its generation, in the order in which it pulls them.
    queue: BTreeMap<(Key, usize), u64>,
    done_bytes: u64,
    began_at: Time,
    /// From when on it may be given what another is likely to have begun. It is set when its queue first runs dry.
    impatient_at: Option<Time>,
}

impl Stealing {
    /// Looks at the queues if that is due. Returns when to call again.
    pub fn poll(&mut self, cx: &mut Context) -> Time {
        if cx.may_have_repairs && self.review_at <= cx.now {
            self.review_at = cx.now + cx.tuning.retry();
            self.follow_records(cx);
            let idle = self.targets.iter().filter(|(_, it)| it.queue.is_empty() && it.done_bytes > 0);
            for thief in Vec::from_iter(idle.map(|(holder, _)| holder.clone())) {
                self.steal_for(&thief, cx);
            }
            if self.targets.values().all(|target| target.queue.is_empty()) {
                self.targets.clear();
                self.interrupted.clear();
                cx.may_have_repairs = false;
            }
        }
        if cx.may_have_repairs { self.review_at } else { Time::NEVER }
    }

    fn follow_records(&mut self, cx: &Context) {
        let mut before = BTreeMap::new();
        for (holder, target) in &mut self.targets {
            let queue = std::mem::take(&mut target.queue);
            before.extend(queue.into_iter().map(|(seat, bytes)| (seat, (holder.clone(), bytes))));
        }
        for (&key, state) in &cx.generations {
            let Some(closed) = state.closed().filter(|closed| !closed.repairs.is_empty()) else { continue };
            if cx.roster.planner_of(closed).is_none_or(|planner| planner.node != cx.me.node) {
                continue;
            }
            for planned in &closed.repairs {
                let Repair { seat, target } =
                    state.reassignment.as_ref().filter(|it| it.seat == planned.seat).unwrap_or(planned);
                let bytes = match before.remove(&(key, *seat)) {
                    Some((_, bytes)) => bytes,
                    None => closed.ledgers.bytes(),
                };
                let fresh = || Target { began_at: cx.now, ..Target::default() };
                self.targets.entry(target.clone()).or_insert_with(fresh).queue.insert((key, *seat), bytes);
            }
        }
        for (holder, bytes) in before.into_values() {
            self.target(&holder).done_bytes += bytes;
        }
    }

    /// The thief gets the end of the queue, which would be pulled last.
    fn steal_for(&mut self, thief: &Holder, cx: &mut Context) {
        let Target { done_bytes, began_at, impatient_at, .. } = self.target(thief);
        let is_impatient =
            *impatient_at.get_or_insert(cx.now + (cx.now - *began_at) / PATIENCE_PART) < cx.now;
        let (done_bytes, spared) = (*done_bytes, if is_impatient { 0 } else { PULLS_MAX });
        let has_enough =
            |(_, victim): &(_, &Target)| victim.queue.len() > spared && !probe::planted(Bug::NoStealing);
        let mut victims = Vec::from_iter(self.targets.iter().filter(has_enough));
        victims.sort_by_key(|(_, victim)| Reverse(victim.queue.values().sum::<u64>()));
        let can_move = |&(key, seat): &(Key, usize)| {
            let (state, repair) = (&cx.generations[&key], Repair { seat, target: thief.clone() });
            let closed = state.closed().filter(|_| state.reassignment.is_none() && !state.is_asking);
            !self.interrupted.contains(&(key, seat))
                && closed
                    .is_some_and(|closed| reassign(closed, &repair, &cx.roster, cx.replication).is_some())
        };
        let loot = victims.into_iter().find_map(|(holder, victim)| {
            let part = done_bytes as f64 / (done_bytes + victim.done_bytes) as f64;
            let count = (part * victim.queue.len() as f64).round() as usize;
            let last_first = victim.queue.keys().skip(spared).rev().copied();
            let seats = Vec::from_iter(last_first.filter(can_move).take(count));
            (!seats.is_empty()).then(|| (holder.clone(), seats))
        });
        let Some((victim, seats)) = loot else { return };
        probe::reached("reconcile: a target that has finished takes another's repairs");
        let begun = self.targets[&victim].queue.keys().take(PULLS_MAX);
        self.interrupted.extend(begun.filter(|seat| seats.contains(seat)));
        for (key, seat) in seats {
            let bytes = self.target(&victim).queue.remove(&(key, seat)).expect("it was in that queue");
            self.target(thief).queue.insert((key, seat), bytes);
            cx.state(key).reassignment = Some(Repair { seat, target: thief.clone() });
            cx.to_ask.insert(key);
        }
    }

    fn target(&mut self, holder: &Holder) -> &mut Target {
        self.targets.get_mut(holder).expect("a target is remembered until all repairs are over")
    }
}
