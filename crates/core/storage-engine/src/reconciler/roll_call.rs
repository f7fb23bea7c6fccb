//! This node's part in roll calls and joins. The rules are in [`ledger::roll_call`].
//!
//! It is always the same three steps: read the roll from the metadata store, note it on the disk, and sign. The watch
//! only says when to take them, so it may be as stale as it likes.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::reconcile::{News, Question};
use ledger::roll_call::{Notes, Roll, Signature};
use ledger::{Key, RollCallId, ShardId, StorageState, Time};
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
    /// The store has been shown this node's watermarks since the process started. Until then nothing is deleted.
    pub has_checked: bool,
    /// What the disk had signed when it last took note.
    pub signed: Option<RollCallId>,
    /// The roll that is being noted lacks this node's signature.
    must_check: bool,
    /// The roll that is being noted waits for an upgrade to end.
    defers_pledges: bool,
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
                let is_joining = !node.standing.is_member && node.standing.signed != RollCallId::NONE;
                let may_change_pledges = cx.roster.record(name).is_none_or(|before| {
                    (&before.rack, before.state, &before.pledge) != (&node.rack, node.state, &node.pledge)
                });
                let has_racks = node.rack.is_some() || cx.roster.racks().count() > 0;
                *name == cx.me.node
                    || is_joining
                    || node.state == StorageState::Lost
                    || (has_racks && may_change_pledges)
            }
            News::Presence(_, presence) => self.is_under_way && presence.is_none(),
            News::Generation(..) | News::Level(_) | News::Following(_) => false,
        };
        if is_relevant && !std::mem::replace(&mut self.is_wanted, true) {
            self.not_before = self.not_before.max(spread(cx));
        }
    }

    /// Takes the first step, if that is wanted and allowed. Returns when to call again.
    pub fn poll(&mut self, cx: &mut Context) -> Time {
        if self.is_wanted && self.not_before <= cx.now {
            self.is_wanted = false;
            self.not_before = Time::NEVER;
            let is_empty = self.signed == Some(RollCallId::NONE);
            cx.outputs.push(Output::Ask(Question::ReadRoll { is_empty }));
        }
        if self.is_wanted { self.not_before } else { Time::NEVER }
    }

    pub fn on_roll(&mut self, roll: Box<Roll>, cx: &mut Context) {
        self.must_check = roll.nodes.get(&cx.me.node).is_none_or(|own| own.standing.signed != roll.call.id);
        self.defers_pledges = roll.defers_pledges;
        cx.start(Maintenance::Note(roll));
    }

    pub fn on_noted(&mut self, notes: Notes, watermarks: Vec<Key>, is_saved: bool, cx: &mut Context) {
        // A disk that has only now turned out to be empty must read the roll again, and ask for more.
        self.is_wanted |= self.signed.replace(notes.signed).is_none() && notes.signed == RollCallId::NONE;
        // Nothing else would tell when there is room to witness a join, or when the last broker has been upgraded.
        let must_repeat = !is_saved || self.defers_pledges;
        self.is_wanted |= must_repeat;
        let mut keys = if self.must_check || !self.has_checked { watermarks } else { Vec::new() };
        // If the question goes unanswered, the next sweep finds these again.
        keys.extend(std::mem::take(&mut self.unreported).into_values());
        let signature = Signature { signer: cx.me.holder(), notes, is_saved, random: cx.rng.random() };
        self.rest = if must_repeat { 4 * cx.tuning.retry() } else { Duration::ZERO };
        cx.outputs.push(Output::Ask(Question::Sign(signature.into(), keys)));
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

fn spread(cx: &mut Context) -> Time {
    cx.now + cx.tuning.roll_call_spread(cx.roster.size()).mul_f64(cx.rng.random())
}
