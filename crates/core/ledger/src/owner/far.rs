//! What an owner knows of its copies in the *far rack*, from which another cluster can go on if all other racks are lost.
//!
//! Receipts do not wait for that rack, so its copies lag, and have holes wherever a seat was left out. A generation counts as
//! far only if this owner has written all of it, and every entry has been synced there. Any other must be uploaded first.

use std::time::Duration;

use probe::Bug;

use super::{Env, Health};
use crate::protocol::FrameId;
use crate::{ClosedGeneration, GenerationId, Holder, OpenGeneration, Seat};

/// A rack that cannot keep up must not have its shards roll all the time.
const ROLLS_APART: Duration = Duration::from_secs(5);
/// A node that has been sent every frame for this long is taken to have caught up.
const CAUGHT_UP_AFTER: Duration = Duration::from_millis(500);

/// All that a lane had sent at one moment.
#[derive(Clone, Copy, Debug)]
pub struct SentMark(FrameId);

#[derive(Debug)]
pub(super) struct FarCopies {
    /// The far rack may lack entries of any generation below this one.
    whole_from: GenerationId,
}

impl FarCopies {
    /// For an owner whose `first` generation is this one. It cannot know what earlier owners have left out.
    pub fn new(first: GenerationId) -> Self {
        Self { whole_from: if probe::planted(Bug::FarTrustsPredecessor) { GenerationId(0) } else { first } }
    }

    pub fn on_missed(&mut self, generation: GenerationId, node: &str, env: &Env) {
        if env.is_in_far_rack(node) && !probe::planted(Bug::FarIgnoresHole) {
            self.whole_from = self.whole_from.max(generation.next());
        }
    }

    /// The first generation that may be neither in the bucket nor in the far rack, but for what is still on its way there.
    pub fn first_lacking(
        &self,
        closed: &[ClosedGeneration],
        open: &OpenGeneration,
        env: &Env,
    ) -> GenerationId {
        let is_far = |id, seats: &[Option<Holder>]| id >= self.whole_from && env.has_far_seats(seats);
        if let Some(record) = closed.iter().find(|it| it.awaits_upload() && !is_far(it.id, &it.seats)) {
            return *record.stands_for().start();
        }
        let seats = Vec::from_iter(open.seats.iter().map(|seat| seat.as_ref().map(Seat::holder)));
        if is_far(open.id, &seats) { open.id.next() } else { open.id }
    }

    pub fn has_hole_in(&self, open: GenerationId) -> bool {
        open < self.whole_from
    }

    /// Whether the open generation, which is so old, has a hole there that a roll and an upload would now make up for.
    pub fn wants_roll(&self, open: GenerationId, age: Duration, env: &Env) -> bool {
        let now = env.now.time;
        self.has_hole_in(open)
            && age >= ROLLS_APART
            && env.nodes.iter().filter(|(name, _)| env.is_in_far_rack(name)).any(|(_, node)| {
                let has_caught_up = node.left_out_at.is_none_or(|at| now - at >= CAUGHT_UP_AFTER);
                has_caught_up && !node.is_silent() && node.health(now) >= Health::Poor
            })
    }
}

impl Env {
    fn is_in_far_rack(&self, node: &str) -> bool {
        self.far_rack.is_some() && self.nodes.rack_of(node) == self.far_rack.as_ref()
    }

    /// Whether each write set has a seat there, on a disk that still runs.
    fn has_far_seats(&self, seats: &[Option<Holder>]) -> bool {
        let is_far = |seat: usize| {
            seats[seat].as_ref().is_some_and(|holder| self.is_in_far_rack(&holder.node) && self.keeps(holder))
        };
        self.replication.for_seats(seats.len()).write_sets().all(|set| set.iter().any(is_far))
    }

    /// Marks all that has been sent, and so all that is confirmed.
    pub fn sent_mark(&self) -> SentMark {
        SentMark(self.streams.next_frame())
    }

    /// Whether the far rack has synced all entries up to the mark, but for those whose shards have been told that it has
    /// missed them.
    pub fn has_far_rack_answered(&self, SentMark(mark): SentMark) -> bool {
        !self.streams.awaits(mark, |node| self.is_in_far_rack(node)) || probe::planted(Bug::FarWhenSent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::placement::tests::env;
    use crate::{Extent, LedgerId, WallTime};

    /// The first generation that is not far, of a closed one with the number 1 and an open one with the number 2.
    fn first_lacking(first_owned: u64, missed: Option<(u64, &str)>, nodes: &[&str]) -> u64 {
        let mut env = env(3, &["a", "b", "far"]);
        env.far_rack = Some("f".into());
        let seats = Vec::from_iter(nodes.iter().map(|node| env.nodes.get(node)?.occupant().cloned()));
        let [closed, open] = [1, 2].map(|id| OpenGeneration {
            id: GenerationId(id),
            seats: seats.clone(),
            ..Default::default()
        });
        let closed =
            closed.close([(LedgerId(1), Extent { entries: 1, bytes: 1 })].into(), Vec::new(), WallTime(0));
        let mut copies = FarCopies::new(GenerationId(first_owned));
        missed
            .into_iter()
            .for_each(|(generation, node)| copies.on_missed(GenerationId(generation), node, &env));
        copies.first_lacking(closed.as_slice(), &open, &env).0
    }

    #[test]
    fn a_generation_is_far_only_if_its_owner_has_sent_all_of_it_there() {
        let all = ["a", "b", "far"];
        let verdicts = || {
            [(1, None), (1, Some((1, "a"))), (1, Some((1, "far"))), (2, None)]
                .map(|it| first_lacking(it.0, it.1, &all))
        };
        assert_eq!(verdicts(), [3, 3, 1, 1]);
        assert_eq!(first_lacking(1, None, &["a", "b", "empty"]), 1);
        probe::plant(Some(Bug::FarIgnoresHole));
        assert_eq!(verdicts(), [3, 3, 3, 1]);
        probe::plant(Some(Bug::FarTrustsPredecessor));
        assert_eq!(verdicts(), [3, 3, 1, 3]);
    }
}
