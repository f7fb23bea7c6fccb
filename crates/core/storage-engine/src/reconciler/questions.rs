//! Reading and rewriting the generations' records. After any rewrite, won or lost, the record is read afresh.

use ledger::lineage::Provenance;
use ledger::reconcile::{self, Action, GenerationStatus, Question};
use ledger::{Key, RollCallId, Time};

use super::Output;
use super::context::Context;
use super::roll_call::Attendance;
use super::sweep::Sweeper;

const IN_FLIGHT_MAX: usize = 256;

/// The questions about single generations that are with the metadata store.
#[derive(Debug, Default)]
pub(super) struct Questions {
    in_flight: usize,
    /// Questions pause after one has gone unanswered.
    pub paused_until: Time,
    /// The watch is running. Without it the roster may be stale, so no repair is planned.
    pub is_following: bool,
}

impl Questions {
    /// Asks as many questions as may be asked. Returns when to call again.
    pub fn poll(&mut self, cx: &mut Context) -> Time {
        if cx.now < self.paused_until {
            return self.paused_until;
        }
        while self.in_flight < IN_FLIGHT_MAX
            && let Some(key) = cx.to_ask.pop_first()
        {
            if let Some(question) = self.next_question(key, cx) {
                cx.state(key).is_asking = true;
                cx.state(key).is_stale = !matches!(question, Question::Read(_));
                self.in_flight += 1;
                cx.outputs.push(Output::Ask(question));
            } else {
                cx.abridge_if_short(key);
            }
        }
        Time::NEVER
    }

    fn next_question(&self, key: Key, cx: &mut Context) -> Option<Question> {
        let state = cx.generations.get_mut(&key).filter(|state| !state.is_asking)?;
        if state.is_stale {
            return Some(Question::Read(key));
        }
        let resigns = std::mem::take(&mut state.resigns);
        let reassignment = state.reassignment.take();
        let (me, roll_call) = (cx.me.holder(), state.roll_call);
        if let Some(before) = state.offer_to.take() {
            probe::reached("reconcile: offers a copy that the record does not name");
            state.named_at = Some(before.revision);
            let after = reconcile::offer(&before.value, &me).into();
            return Some(Question::Rewrite { shard: key.shard, before: before.into(), after, roll_call });
        }
        let before = state.record.as_ref()?;
        state.is_badly_spread = cx.roster.is_badly_spread(&before.value, cx.replication)
            && cx.roster.planner_of(&before.value).is_some_and(|planner| planner.node == me.node);
        let plan = || reconcile::plan(&before.value, &me.node, &cx.roster, cx.replication, &mut cx.rng);
        let complete = state.complete_seats();
        let after =
            reconcile::settle(&before.value, before.revision, &me, complete, &cx.roster, cx.replication)
                .or_else(|| resigns.then(|| reconcile::resign(&before.value, &me))?)
                .or_else(|| reconcile::reassign(&before.value, &reassignment?, &cx.roster, cx.replication))
                .or_else(|| self.is_following.then(plan)?)?;
        if state.is_abridged {
            return Some(Question::Read(key));
        }
        Some(Question::Rewrite {
            shard: key.shard,
            before: before.clone().into(),
            after: after.into(),
            roll_call,
        })
    }

    /// The question about `key` is over. Unless it brought the record, the record is read next.
    pub fn finish(&mut self, key: Key, has_record: bool, cx: &mut Context) {
        self.in_flight -= 1;
        cx.state(key).is_asking = false;
        cx.state(key).is_stale |= !has_record;
        cx.revisit(key);
    }
}

/// Decides from a fresh read whether the generation is to be repaired, offered, deleted or left alone.
pub(super) fn apply(
    key: Key,
    status: GenerationStatus,
    roll_call: RollCallId,
    attendance: &mut Attendance,
    sweeper: &mut Sweeper,
    cx: &mut Context,
) {
    let is_unreported = status.provenance == Provenance::Foreign && !status.is_stopped;
    if is_unreported {
        probe::reached("reconcile: holds a generation that the store has forgotten");
        attendance.report(key);
    }
    let may_delete =
        !is_unreported && sweeper.check_off(key) && attendance.has_checked && !status.is_in_doubt;
    let me = cx.me.holder();
    let state = cx.state(key);
    // The store may have been restored since the last read, even if no watch was running to notice.
    if std::mem::replace(&mut state.roll_call, roll_call) != roll_call {
        state.named_at = None;
    }
    let is_own = status.provenance == Provenance::Own;
    state.is_spared = status.is_stopped || !may_delete;
    let open = status.open;
    let action = status.action(key.generation, &me.node, state.named_at);
    let was_foreign = std::mem::replace(&mut state.is_foreign, !is_own && action == Action::Keep);
    if state.is_foreign && !was_foreign {
        tracing::warn!(
            "keeping {key}: etcd has no record of opening it, so etcd may have been restored from a backup"
        );
    }
    state.droppable_for = (action == Action::Drop && may_delete).then(|| open.unwrap_or(key));
    state.offer_to = None;
    let mut record = None;
    match action {
        Action::Reconcile(closed) => record = Some(closed),
        Action::Offer(closed) => state.offer_to = state.is_on_disk.then_some(closed),
        Action::Open | Action::Drop | Action::Keep => {}
    }
    let listed_before = state.listed_ledgers();
    let has_repairs = record.as_ref().is_some_and(|record| !record.value.repairs.is_empty());
    state.set_record(record, &me);
    let listed = state.listed_ledgers();
    cx.may_have_repairs |= has_repairs;
    cx.listed_ledgers = cx.listed_ledgers - listed_before + listed;
}
