//! Sending the entries that a recovery found on too few seats to more nodes, one part at a time.
//!
//! A node counts as having the copy only once one run of it has synced every part. After a restart it may be on an old
//! disk, so it starts again from the first.

use std::ops::Range;
use std::time::Duration;

use probe::Bug;

use super::{Decision, Env, unconfirmed_weight};
use crate::protocol::{Copy, Fence};
use crate::racks::Rack;
use crate::{Holder, Seat, Time};

/// How many full parts a lane's recoveries together may have on their way to one node.
const PARTS_PER_NODE: usize = 4;
/// Any of them may make room, so one that found none looks again this soon.
const ROOM_POLL: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(super) struct Copying {
    /// Its `recovered` keeps only the entries that lacked an ack quorum. Every copy holds all of them.
    pub decision: Decision,
    pub done_by: Vec<Seat>,
    /// Which of those entries each part has, and their weight.
    parts: Vec<(Range<usize>, usize)>,
    takers: Vec<Taker>,
    substitute_at: Time,
    /// Whether a node has synced a part since the last flush, and has more to come.
    has_advanced: bool,
    look_again_at: Time,
}

/// A run of a node that is being sent the copy.
#[derive(Debug)]
struct Taker {
    run: Seat,
    next: usize,
    /// The connection on which that part has been sent, and when to send it again.
    sent: Option<(u64, Time)>,
}

impl Copying {
    pub fn new(decision: Decision, env: &Env) -> Self {
        let mut parts = Vec::new();
        let (mut start, mut bytes) = (0, 0);
        for (end, recovered) in (1..).zip(&decision.recovered) {
            bytes += unconfirmed_weight(recovered.entry.payload.bytes.len());
            if bytes >= env.tuning.append_bytes || end == decision.recovered.len() {
                parts.push((start..end, bytes));
                (start, bytes) = (end, 0);
            }
        }
        let substitute_at = if parts.is_empty() { Time::NEVER } else { env.now.time + env.timeouts.hedge() };
        let (done_by, takers) = Default::default();
        Self {
            decision,
            done_by,
            parts,
            takers,
            substitute_at,
            has_advanced: false,
            look_again_at: Time::NEVER,
        }
    }

    pub fn deadline(&self) -> Time {
        self.substitute_at.min(self.look_again_at)
    }

    pub fn flush(&mut self, fence: Fence, seats: &[Option<Seat>], env: &mut Env) {
        if self.parts.is_empty() {
            return;
        }
        self.choose_takers(seats, env);
        let now = env.now.time;
        self.look_again_at = Time::NEVER;
        for taker in &mut self.takers {
            let node = env.nodes.address(&taker.run.node).filter(|node| node.occupant() == Some(&taker.run));
            let Some(node) = node else { continue };
            if taker.sent.is_some_and(|(connection, due)| connection == node.connection() && now < due) {
                continue;
            }
            let ahead = node.copy_bytes_beside(fence.shard, now);
            if ahead >= PARTS_PER_NODE * env.tuning.append_bytes {
                probe::reached("recovery: a copy waits for those of other shards");
                self.look_again_at = now + ROOM_POLL;
                continue;
            }
            probe::reached("recovery: copied entries");
            let (part, bytes) = self.parts[taker.next].clone();
            let entries =
                self.decision.recovered[part].iter().map(|recovered| recovered.entry.clone()).collect();
            let due = now + env.timeouts.repeat_transfer(ahead + bytes);
            taker.sent = Some((node.connection(), due));
            node.send_copy(taker.next as u64, Copy { fence, entries }, bytes, due);
        }
    }

    /// The seats take the copy, and one more substitute whenever it has made no progress for a while. That one is
    /// from the rack that has the fewest copies so far.
    fn choose_takers(&mut self, seats: &[Option<Seat>], env: &Env) {
        if std::mem::take(&mut self.has_advanced) {
            self.substitute_at = env.now.time + env.timeouts.slow();
        }
        let wants_substitute = self.substitute_at <= env.now.time;
        if wants_substitute {
            self.substitute_at = env.now.time + env.timeouts.hedge();
        }
        let mut substitutes = Vec::new();
        for (_, node) in env.nodes.iter() {
            let Some(run) = node.occupant() else { continue };
            let holder = run.holder();
            if self.is_done_by(&holder) || self.takers.iter().any(|taker| taker.run == *run) {
                continue;
            }
            if seats.iter().flatten().any(|seat| seat.holder() == holder) {
                self.add_taker(run);
            } else if wants_substitute && !node.record.has_lost(holder.disk) && !node.is_draining() {
                substitutes.push((run, node.record.rack.as_ref()));
            }
        }
        let copies_in = |rack: Rack| {
            let runs = self.done_by.iter().chain(self.takers.iter().map(|taker| &taker.run));
            runs.filter(|run| rack.is_some() && env.nodes.rack_of(&run.node) == rack).count()
        };
        substitutes.retain(|&(_, rack)| env.nodes.racks().admits(env.replication, rack, []));
        if let Some((run, _)) = substitutes.into_iter().min_by_key(|&(_, rack)| copies_in(rack)) {
            self.add_taker(run);
        }
    }

    fn add_taker(&mut self, run: &Seat) {
        self.takers.retain(|taker| taker.run.node != run.node);
        self.takers.push(Taker { run: run.clone(), next: 0, sent: None });
    }

    pub fn on_copied(&mut self, run: &Seat, part: u64) {
        let awaits = |taker: &Taker| taker.run == *run && taker.next as u64 == part;
        let Some(index) = self.takers.iter().position(awaits) else { return };
        let taker = &mut self.takers[index];
        (taker.next, taker.sent) = (taker.next + 1, None);
        if taker.next == self.parts.len() || probe::planted(Bug::FirstCopiedPartIsAll) {
            self.done_by.push(self.takers.remove(index).run);
        } else {
            probe::reached("recovery: a copy takes several parts");
            self.has_advanced = true;
        }
    }

    fn is_done_by(&self, holder: &Holder) -> bool {
        self.done_by.iter().any(|run| run.holder() == *holder)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::Recovered;
    use crate::protocol::Welcome;
    use crate::{Entry, LedgerId, Now, Payload, SeatSet, ShardId, StorageRecord, StorageState};

    #[test]
    fn however_many_shards_a_lane_recovers_only_a_few_parts_are_on_their_way_to_a_node() {
        let mut env = Env::new(Now::default(), Default::default(), Default::default(), Default::default(), 0);
        let (address, http_port, disk, incarnation, rack, standing) = Default::default();
        let record = StorageRecord {
            address,
            http_port,
            disk,
            incarnation,
            rack,
            pledge: Default::default(),
            standing,
            state: StorageState::Active,
        };
        let seat = Seat { node: "a".into(), disk, incarnation };
        env.nodes.set_record("a".into(), Some(record));
        env.nodes.welcomed(Welcome { seat: seat.clone(), status: Default::default() });
        let entry =
            Entry { ledger: LedgerId(1), id: 0, payload: Payload::new(vec![0; env.tuning.append_bytes]) };
        let decision =
            Decision { recovered: vec![Recovered { entry, held_by: SeatSet::EMPTY }], ..Decision::default() };
        let mut shards: Vec<_> = (0..100).map(|_| Copying::new(decision.clone(), &env)).collect();
        let mut flush = |env: &mut Env| {
            for (shard, copying) in (0..).map(ShardId).zip(&mut shards) {
                let (epoch, generation, tenure) = Default::default();
                copying.flush(Fence { shard, epoch, generation, tenure }, &[Some(seat.clone())], env);
            }
            env.nodes.get("a").unwrap().outgoing.copies.len()
        };
        assert_eq!(flush(&mut env), PARTS_PER_NODE);
        env.nodes.get_mut("a").unwrap().copy_ended(ShardId(0));
        assert_eq!(flush(&mut env), PARTS_PER_NODE + 1);
    }
}
