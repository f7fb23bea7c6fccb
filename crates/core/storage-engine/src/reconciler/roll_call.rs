//! This node's part in roll calls and joins. The rules are in [`ledger::roll_call`].
//!
//! It is always the same three steps: read the roll from the metadata store, note it on the disk, and sign. The watch
//! only says when to take them, so it may be as stale as it likes.
//!
//! The roll is as long as the cluster is large, and a join needs only a few witnesses. So only the first members of each rack
//! attend to another node's join or pledge at once. Each of the others has a later turn, and takes it only if the work is
//! still undone by then.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::reconcile::{News, Question};
use ledger::roll_call::{Notes, Roll, Signature};
use ledger::{Key, Pledge, RollCallId, ShardId, StorageRecord, StorageState, Time};
use rand::RngExt;

use super::Output;
use super::context::Context;
use super::sweep::Sweeper;
use crate::Maintenance;

#[derive(Debug, Default)]
pub(super) struct Attendance {
    is_wanted: bool,
    /// [`Time::NEVER`] while the steps are under way.
    not_before: Time,
    /// When it is this node's turn to witness what the first of its rack have left undone.
    turn: Option<Time>,
    /// The store has been shown this node's watermarks since the process started. Until then nothing is deleted.
    pub has_checked: bool,
    /// What the disk had signed when it last took note.
    pub signed: Option<RollCallId>,
    /// The roll that is being noted.
    roll: Option<Box<Roll>>,
    /// The watch last showed a roll call that is not over.
    is_under_way: bool,
    /// How long to wait after the signature that is under way.
    rest: Duration,
    /// For each shard, a foreign generation on this disk that the store has not been told of.
    unreported: BTreeMap<ShardId, Key>,
}

impl Attendance {
    pub fn new() -> Self {
        Self { is_wanted: true, ..Self::default() }
    }

    /// Has the store told of this generation, which it seems to have forgotten.
    pub fn report(&mut self, foreign: Key) {
        let newest = self.unreported.entry(foreign.shard).or_insert(foreign);
        *newest = foreign.max(*newest);
        self.is_wanted = true;
    }

    pub fn on_news(&mut self, news: &News, cx: &mut Context) {
        let is_relevant = match news {
            News::RollCall(call) => {
                self.is_under_way = !call.is_over;
                true
            }
            // A join may need this node as a witness, or fewer witnesses than it did.
            News::Node(name, node) => {
                let is_joining = node.standing.is_joining() && !node.standing.witnesses.contains(&cx.me.node);
                let may_change_pledges = cx.roster.record(name).is_none_or(|before| {
                    (&before.rack, before.state, &before.pledge) != (&node.rack, node.state, &node.pledge)
                });
                let has_racks = node.rack.is_some() || cx.roster.racks().count() > 0;
                let is_own = *name == cx.me.node;
                if is_own && cx.roster.record(name).is_some_and(|before| only_advances_join(before, node)) {
                    return;
                }
                let is_for_all = is_own || node.state == StorageState::Lost;
                let may_need_a_witness = is_joining || (has_racks && may_change_pledges);
                is_for_all || (may_need_a_witness && !self.is_wanted && self.take_turn(cx))
            }
            News::Presence(_, presence) => self.is_under_way && presence.is_none(),
            News::Generation(..) | News::Level(_) | News::Following(_) => false,
        };
        if is_relevant && !std::mem::replace(&mut self.is_wanted, true) {
            self.not_before = self.not_before.max(spread(cx));
        }
    }

    /// Returns whether this node's turn to witness is now, and otherwise notes when it is.
    fn take_turn(&mut self, cx: &Context) -> bool {
        let me = &cx.me.node;
        let first = cx.replication.ack_quorum() * if cx.roster.racks().count() > 1 { 1 } else { 2 };
        // Only a member can witness a join.
        let is_member = cx.roster.record(me).is_some_and(|own| own.standing.is_member);
        let place = if is_member { cx.roster.members_before(me) } else { first + cx.roster.size() };
        if let Some(behind) = place.checked_sub(first) {
            self.turn.get_or_insert(cx.now + cx.tuning.retry() * (behind as u32 + 2));
        }
        place < first
    }

    /// Takes the first step, if that is wanted and allowed. Returns when to call again.
    pub fn poll(&mut self, cx: &mut Context) -> Time {
        if self.turn.take_if(|turn| *turn <= cx.now).is_some() && cx.roster.needs_a_witness(cx.replication) {
            probe::reached("roll call: a node takes its turn to witness what others have not");
            self.is_wanted = true;
        }
        if self.is_wanted && self.not_before <= cx.now {
            self.is_wanted = false;
            self.not_before = Time::NEVER;
            let is_empty = self.signed == Some(RollCallId::NONE);
            cx.outputs.push(Output::Ask(Question::ReadRoll { is_empty }));
        }
        self.turn.unwrap_or(Time::NEVER).min(if self.is_wanted { self.not_before } else { Time::NEVER })
    }

    pub fn on_roll(&mut self, roll: Box<Roll>, cx: &mut Context) {
        self.roll = Some(roll.clone());
        cx.start(Maintenance::Note(roll));
    }

    pub fn on_noted(&mut self, notes: Notes, watermarks: Vec<Key>, is_saved: bool, cx: &mut Context) {
        let roll = self.roll.take().expect("it has been read");
        let must_check = roll.nodes.get(&cx.me.node).is_none_or(|own| own.standing.signed != roll.call.id);
        // A disk that has only now turned out to be empty must read the roll again, and ask for more.
        self.is_wanted |= self.signed.replace(notes.signed).is_none() && notes.signed == RollCallId::NONE;
        // Nothing else would tell when there is room to witness a join, or when the last broker has been upgraded.
        let must_repeat = !is_saved || roll.defers_pledges;
        self.is_wanted |= must_repeat;
        let mut keys = if must_check || !self.has_checked { watermarks } else { Vec::new() };
        // If the question goes unanswered, the next sweep finds these again.
        keys.extend(std::mem::take(&mut self.unreported).into_values());
        let signature = Signature { signer: cx.me.holder(), notes, is_saved, random: cx.rng.random() };
        self.rest = if must_repeat { 4 * cx.tuning.retry() } else { Duration::ZERO };
        // Signing reads the roll again. What has changed since this reading, the watch will tell.
        if self.has_checked && keys.is_empty() && roll.call.is_over && roll.next_edit(&signature).is_none() {
            probe::reached("roll call: a node finds nothing to sign");
            self.not_before = spread(cx) + self.rest;
        } else {
            cx.outputs.push(Output::Ask(Question::Sign(signature.into(), keys)));
        }
    }

    pub fn on_signed(&mut self, sweeper: &mut Sweeper, cx: &mut Context) {
        self.not_before = spread(cx) + self.rest;
        if !std::mem::replace(&mut self.has_checked, true) {
            sweeper.hurry();
        }
    }

    pub fn on_unknown(&mut self, cx: &mut Context) {
        self.is_wanted = true;
        self.not_before = spread(cx) + cx.tuning.retry();
    }
}

/// Whether a node that is no member yet has only pledged, signed or gained a witness. None of those leaves it anything to do.
fn only_advances_join(before: &StorageRecord, after: &StorageRecord) -> bool {
    let rack = before.pledge.rack.clone().or_else(|| after.pledge.rack.clone());
    let advanced = StorageRecord {
        standing: after.standing.clone(),
        pledge: Pledge { rack, ..before.pledge },
        ..before.clone()
    };
    !after.standing.is_member && after.standing.signed >= before.standing.signed && advanced == *after
}

fn spread(cx: &mut Context) -> Time {
    cx.now + cx.tuning.roll_call_spread(cx.roster.size()).mul_f64(cx.rng.random())
}
