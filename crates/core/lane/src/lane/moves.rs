//! The owner's part in a planned move: it lets a shard's consumers come to rest, and then says so.
//!
//! A successor claims the shard once a notice has passed since the shard's turn, which is safe for most consumers and slow
//! for all. So the owner, which alone knows how they stand, writes beside the plan: a *hold* for as long as one could still
//! lose a message, and an *invitation* as soon as none could. If either write is lost, the notice still stands.

use ledger::Level;
use ledger::meta::{MetaRequest, Move};
use topics::Repose;

use super::Lane;
use crate::failover::NOTICE;
use crate::port::Protocol;

impl Lane {
    /// Tells the topics of each shard whether it is about to move. Returns whether that is news to any.
    pub(super) fn review_moves(&mut self, out: &mut impl Protocol) -> bool {
        let now = self.cluster.env.now;
        let changes = self.shards.table.iter().filter_map(|owned| {
            let was_moving = owned.open()?.topics.is_moving();
            // A plan that is announced anew puts the turns off, but its successor may not have heard of that yet.
            let awaits_turn = self.level() >= Level::TWO && !was_moving;
            let is_moving = self.failover.is_moving(owned.id, &self.cluster.directory, awaits_turn, now.time);
            (was_moving != is_moving).then_some((owned.id, is_moving))
        });
        let changes: Vec<_> = changes.collect();
        for &(shard, is_moving) in &changes {
            self.shards.with_topics(shard, now, out, |topics, _| topics.set_moving(is_moving));
            self.unoffered.insert(shard, now.time);
        }
        let is_moving = |shard| Some(self.shards.table.get(shard)?.open()?.topics.is_moving());
        self.unoffered.retain(|&shard, _| is_moving(shard) == Some(true));
        !changes.is_empty()
    }

    /// Puts off the move of each shard that has a consumer which is not ready for it, and invites the claim of the others.
    pub(super) fn steer_moves(&mut self, out: &mut impl Protocol) {
        let (now, mut steps) = (self.cluster.env.now, Vec::new());
        for owned in self.shards.table.active() {
            let Some(open) = owned.open().filter(|open| open.topics.is_moving()) else { continue };
            let epoch = open.log.record().value.epoch;
            // Release 0.1.0 would take an invitation for a new plan.
            let quiet = self.unoffered.get(&owned.id).filter(|_| self.level() >= Level::TWO);
            let has_been_quiet = |enough| quiet.is_some_and(|&since| now.time - since >= enough);
            steps.extend(match open.topics.repose(now.time) {
                Repose::AtRisk => Some(Move::hold(owned.id, epoch)),
                Repose::Unproven => has_been_quiet(NOTICE).then(|| Move::invitation(owned.id, epoch)),
                // Requests that were under way get a moment to end.
                Repose::Proven => has_been_quiet(self.tuning.timeouts.heartbeat())
                    .then(|| Move::invitation(owned.id, epoch)),
            });
        }
        for invitation in steps.iter().filter(|step| step.is_invitation()) {
            probe::reached("moves: an owner invites the claim");
            self.unoffered.remove(&invitation.shard);
            // The acks that have proved it would otherwise still be waiting for their commit.
            self.shards.with_topics(invitation.shard, now, out, |topics, _| topics.hurry_commit(now.time));
        }
        if !steps.is_empty() {
            // They share one record with the balancer's moves.
            steps.extend_from_slice(&self.cluster.directory.moves);
            self.cluster.env.ask_meta(None, MetaRequest::PublishMoves(steps));
        }
    }

    /// Makes the claims that follow from the records alone.
    pub(super) fn claim_due_shards(&mut self) {
        // A lane that has met a shard which it cannot read would most likely only stall the next one too.
        let (takes_moves, now) = (self.unreadable.first().is_none(), self.cluster.env.now.time);
        let can_claim = |shard| self.shards.can_claim(shard, &self.cluster);
        for (shard, reason) in self.failover.due_claims(&self.cluster.directory, can_claim, takes_moves, now)
        {
            self.shards.claim(shard, reason, &mut self.cluster);
        }
    }
}
