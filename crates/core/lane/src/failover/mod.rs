//! When to claim a shard from another broker.
//!
//! No broker is in charge of failover. The seats of a shard hear its owner's heartbeats, so they are the witnesses.
//! They tell the first few successors when the owner's connection closes or falls silent, and each successor waits
//! a little longer than the one before it. A wrong guess only moves a shard.

mod slowness;

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::meta::Move;
use ledger::protocol::Suspicion;
use ledger::{NodeName, Replication, ShardId, Time, Timeouts};
use serde::{Deserialize, Serialize};

use self::slowness::Slowness;
use crate::directory::{Directory, KnownShard};

/// The balancer's moves are spread over this many heartbeats, so that their clients do not all reconnect at once.
const PLANNED_HEARTBEATS: u32 = 25;
/// A plan that moves most shards relieves a broker which had nearly all, and whose clients wait already.
const RESCUE_HEARTBEATS: u32 = 6;
/// A small plan needs fewer turns.
const MOVES_AT_ONCE_MIN: usize = 4;
/// A planned move begins this long after it is announced, unless its owner invites it sooner. The owner stops some deliveries meanwhile, because a client
/// that is still sorting messages into its queue when it is sent on can lose their order.
pub const NOTICE: Duration = Duration::from_millis(400);
/// The shards of a broker that is leaving take so many turns, a heartbeat apart. Its owner and its successor both know a
/// shard's turn from its number, so deliveries need to stop only just before that.
const LEAVING_TURNS: u32 = 8;
/// An owner that needs longer for a shard says so at every heartbeat. That puts its move off for so many more.
const HELD_HEARTBEATS: u32 = 7;
/// An invitation stands for so many, which is far less than its owner goes on keeping the quiet.
const INVITED_HEARTBEATS: u32 = 10;

/// Why a lane has claimed a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// The shard has never had an owner, and a client wants one of its topics.
    FirstUse,
    /// The record names this broker, which does not have the shard: a claim's reply was lost.
    Unfinished,
    /// The owner is still a member of the cluster, but has stopped writing to the shard's seats.
    OwnerFailed,
    /// The owner's lease has run out, or it has restarted.
    OwnerGone,
    /// The owner is shutting down.
    OwnerLeaving,
    /// The balancer has asked for the move.
    Balancing,
}

/// How long a successor leaves a failed owner's shard to those before it.
#[derive(Clone, Copy, Default)]
struct Wait {
    usual: Duration,
    after_silence: Duration,
}

/// The witnesses' reports, and the rules that turn them and the shards' records into claims.
#[derive(Debug)]
pub struct Failover {
    timeouts: Timeouts,
    replication: Replication,
    /// When each node last reported, and what it said, sorted by shard.
    reports: BTreeMap<NodeName, (Time, Vec<Suspicion>)>,
    pub slowness: Slowness,
    own_pauses: Slowness,
}

impl Failover {
    pub fn new(timeouts: Timeouts, replication: Replication) -> Self {
        Self {
            timeouts,
            replication,
            reports: BTreeMap::new(),
            slowness: Slowness::new(timeouts),
            own_pauses: Slowness::new(timeouts),
        }
    }

    /// A lane that has been held up itself waits longer for others. The cause may be common, and takeovers would add to it.
    pub fn on_own_lateness(&mut self, lateness: Duration, now: Time) {
        if lateness > self.timeouts.heartbeat() && !probe::planted(probe::Bug::HastyWhenLate) {
            self.own_pauses.note(lateness, now);
        }
    }

    /// Keeps a node's report in place of its last one, and returns the shards that it names.
    pub fn on_report(&mut self, node: NodeName, mut suspicions: Vec<Suspicion>, now: Time) -> Vec<ShardId> {
        suspicions.sort_unstable_by_key(|suspicion| suspicion.shard);
        let shards = suspicions.iter().map(|suspicion| suspicion.shard).collect();
        self.reports.insert(node, (now, suspicions));
        shards
    }

    /// Notes in the directory what the witnesses say of a shard's owner, and returns whether to claim it now.
    pub fn weigh_reports(&self, shard: ShardId, directory: &mut Directory, now: Time) -> bool {
        let Some(known) = directory.shard(shard) else { return false };
        let owner = known.record.value.owner.clone();
        if !self.has_failed(shard, known, Wait::default(), now) {
            if self.is_suspected(shard, known, now) {
                probe::reached("failover: an owner is suspected before it is accused");
                directory.suspect(&owner, now);
            }
            return false;
        }
        let wait = self.wait(directory.rank(shard, usize::MAX), directory.is_rack_accused(&owner));
        let is_due = self.has_failed(shard, known, wait, now);
        directory.accuse(&owner, now);
        is_due
    }

    /// A rack that falls silent may take along the member of the store that the first successor talks to. Had that one no
    /// time to find another, the few brokers that were luckier would get all of the rack's shards.
    fn wait(&self, rank: usize, is_rack_accused: bool) -> Wait {
        let usual = self.timeouts.stagger() * rank as u32;
        let for_store = if rank > 0 && is_rack_accused { self.timeouts.silence() } else { Duration::ZERO };
        Wait { usual, after_silence: usual + for_store }
    }

    /// The claims that follow from the records alone. The balancer's count only if the lane `takes_moves`.
    pub fn due_claims(
        &self,
        directory: &Directory,
        can_claim: impl Fn(ShardId) -> bool,
        takes_moves: bool,
        now: Time,
    ) -> Vec<(ShardId, Reason)> {
        let shards = directory.claimable().into_iter().filter(|&shard| can_claim(shard));
        let claims = shards.filter_map(|shard| Some((shard, self.reason_in_records(shard, directory, now)?)));
        claims.filter(|&(_, reason)| takes_moves || reason != Reason::Balancing).collect()
    }

    /// Whether another broker is about to claim one of this lane's shards. A move that has not happened in the usual
    /// time no longer counts, since its target may have failed.
    ///
    /// If it `awaits_turn`, that is so only from just before the shard's turn. Release 0.1.0 claims without waiting for one.
    pub fn is_moving(&self, shard: ShardId, directory: &Directory, awaits_turn: bool, now: Time) -> bool {
        let heartbeat = self.timeouts.heartbeat();
        let me = directory.member(directory.me()).filter(|me| me.record.leaving);
        let leaving = me.map(|me| me.since + self.turn_of(shard));
        let planned = self.planned_turn(shard, directory, |step| directory.is_pending(step));
        leaving.into_iter().chain(planned).any(|turn| {
            // This is asked only at each heartbeat.
            let is_near = !awaits_turn || now + heartbeat >= turn;
            is_near
                && now < self.start_of_move(shard, turn, directory) + (PLANNED_HEARTBEATS + 10) * heartbeat
        })
    }

    /// When one of the balancer's moves counts as announced. Its owner and its target both know that from its place in the plan.
    fn planned_turn(
        &self,
        shard: ShardId,
        directory: &Directory,
        counts: impl Fn(&Move) -> bool,
    ) -> Option<Time> {
        let place = directory.moves.iter().position(|step| step.shard == shard && counts(step))?;
        let is_rescue = 2 * directory.moves.len() > directory.shard_count();
        let turns = if is_rescue { RESCUE_HEARTBEATS } else { PLANNED_HEARTBEATS };
        let at_once = directory.moves.len().div_ceil(turns as usize).max(MOVES_AT_ONCE_MIN);
        Some(directory.moves_since + (place / at_once) as u32 * self.timeouts.heartbeat())
    }

    /// Whether the owner has invited the claim, and can be trusted to be keeping the quiet still.
    fn is_invited(&self, shard: ShardId, directory: &Directory, now: Time) -> bool {
        directory
            .invited_at(shard)
            .is_some_and(|at| now - at < INVITED_HEARTBEATS * self.timeouts.heartbeat())
    }

    /// How long after its owner has begun to leave a shard's move counts as announced.
    fn turn_of(&self, shard: ShardId) -> Duration {
        shard.0 % LEAVING_TURNS * self.timeouts.heartbeat()
    }

    /// When a planned move may begin, if it was announced at `since`.
    fn start_of_move(&self, shard: ShardId, since: Time, directory: &Directory) -> Time {
        let held_until = directory.held_at(shard).map(|at| at + HELD_HEARTBEATS * self.timeouts.heartbeat());
        (since + NOTICE).max(held_until.unwrap_or_default())
    }

    fn reason_in_records(&self, shard: ShardId, directory: &Directory, now: Time) -> Option<Reason> {
        let known = directory.shard(shard)?;
        let record = &known.record.value;
        if record.owner == *directory.me() {
            return Some(Reason::Unfinished);
        }
        let allowance = self.slowness.allowance(now);
        let stagger = self.timeouts.stagger();
        // Every broker asks this of every shard after a power cut, so the count of those ahead stops early.
        let is_due = |waited: Duration, grace: Duration, stagger: Duration| {
            waited.checked_sub(grace).is_some_and(|waited| {
                let overdue = waited.div_duration_f64(stagger + allowance) as usize;
                directory.rank(shard, overdue + 1) <= overdue
            })
        };
        let Some(namesake) = directory.named(&record.owner.name) else {
            // A broker whose lease has run out may only have lost the metadata store for a moment.
            let grace = self.timeouts.patience() + allowance;
            let absent_for = directory.absent_for(&record.owner.name, now).min(now - known.since);
            return is_due(absent_for, grace, stagger).then_some(Reason::OwnerGone);
        };
        let unchanged_since = namesake.since.max(known.since);
        if namesake.record.incarnation != record.owner.incarnation {
            is_due(now - unchanged_since, Duration::ZERO, stagger).then_some(Reason::OwnerGone)
        } else if namesake.record.leaving {
            // The successor before this one spreads its claims out, and has not failed until well after that.
            let stagger = PLANNED_HEARTBEATS * self.timeouts.heartbeat() + self.timeouts.patience();
            let announced_at = (namesake.since + self.turn_of(shard)).max(known.since);
            let notice = self.start_of_move(shard, announced_at, directory) - unchanged_since;
            let is_invited = self.is_invited(shard, directory, now) && directory.rank(shard, 1) == 0;
            (is_invited || is_due(now - unchanged_since, notice, stagger)).then_some(Reason::OwnerLeaving)
        } else if record.open.is_none() && record.fork.is_none() {
            let grace = self.timeouts.first_opening() + allowance;
            is_due(now - known.since, grace, stagger).then_some(Reason::OwnerFailed)
        } else {
            let is_mine = |step: &Move| step.epoch == record.epoch && step.to == directory.me().name;
            let start = self.start_of_move(shard, self.planned_turn(shard, directory, is_mine)?, directory);
            let is_due = now >= start && directory.heard_announcement;
            (is_due || self.is_invited(shard, directory, now)).then_some(Reason::Balancing)
        }
    }

    /// Whether the witnesses say that the owner failed at least `wait` ago.
    fn has_failed(&self, shard: ShardId, known: &KnownShard, wait: Wait, now: Time) -> bool {
        let allowance = self.slowness.allowance(now);
        if known.record.value.open.is_none() {
            return now - known.since >= self.timeouts.first_opening() + allowance + wait.usual;
        }
        let accuses = |report: Suspicion| {
            let wait = if report.closed { wait.usual } else { wait.after_silence };
            self.failed_for(report, known, allowance, now).is_some_and(|failed| failed >= wait)
        };
        self.enough_say(shard, known, now, accuses)
    }

    /// Whether the seats have missed the owner's heartbeats, perhaps not yet for long enough to replace it. Lookups
    /// then wait, so that a client whose keep-alive has just failed is not sent back to the same broker.
    fn is_suspected(&self, shard: ShardId, known: &KnownShard, now: Time) -> bool {
        let suspicion = self.silence(known, now) / 2;
        let misses = |report: Suspicion| Duration::from_millis(report.millis.into()) >= suspicion;
        now - known.since >= suspicion && self.enough_say(shard, known, now, misses)
    }

    /// Whether `says` holds for so many seats of one write set that the rest could not confirm an entry.
    fn enough_say(
        &self,
        shard: ShardId,
        known: &KnownShard,
        now: Time,
        says: impl Fn(Suspicion) -> bool,
    ) -> bool {
        let Some(open) = &known.record.value.open else { return false };
        let agrees = |seat: &usize| {
            open.seats[*seat].as_ref().and_then(|seat| self.report(&seat.node, shard, now)).is_some_and(&says)
        };
        let replication = self.replication.for_seats(open.seats.len());
        replication.write_sets().any(|set| set.iter().filter(agrees).count() >= replication.veto_quorum())
    }

    fn report(&self, node: &str, shard: ShardId, now: Time) -> Option<Suspicion> {
        let lifetime = self.timeouts.report_lifetime();
        let (_, reports) = self.reports.get(node).filter(|(heard, _)| now - *heard < lifetime)?;
        Some(reports[reports.binary_search_by_key(&shard, |report| report.shard).ok()?])
    }

    /// For how long one witness has considered the present owner failed.
    ///
    /// A node may be speaking of an earlier owner, or of a time before it got its seat. So only what has happened
    /// since the record was written counts against the owner. Silence counts only once the owner can have learnt
    /// that the record was written, for which it has an `allowance`.
    fn failed_for(
        &self,
        report: Suspicion,
        known: &KnownShard,
        allowance: Duration,
        now: Time,
    ) -> Option<Duration> {
        let reported = Duration::from_millis(report.millis.into());
        let record_age = now - known.since;
        let is_recent = reported <= record_age + self.timeouts.report_lifetime();
        if report.closed && report.epoch == known.record.value.epoch && is_recent {
            Some(reported)
        } else if self.has_learnt_record(report, known, now) {
            reported.checked_sub(self.silence(known, now))
        } else {
            reported.min(record_age.saturating_sub(allowance)).checked_sub(self.silence(known, now))
        }
    }

    /// Whether the witness heard the owner for longer after its last swap than one speaks that still awaits the answer.
    /// The store's slowness then excuses nothing. It is slow whenever a zone takes its leader along.
    fn has_learnt_record(&self, report: Suspicion, known: &KnownShard, now: Time) -> bool {
        let spoke_for = (now - known.since).saturating_sub(Duration::from_millis(report.millis.into()));
        report.epoch == known.record.value.epoch
            && !known.is_recovering
            && spoke_for > self.timeouts.silence()
    }

    fn silence(&self, known: &KnownShard, now: Time) -> Duration {
        let patience = self.timeouts.patience();
        if known.is_recovering {
            patience
        } else {
            patience.min(self.timeouts.silence() + self.own_pauses.allowance(now))
        }
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Incarnation, Owner, Revision, ShardRecord, Versioned};

    use super::*;

    /// Whether an owner that rolled `age_millis` ago, and has been silent for a second, has failed although the store has
    /// just taken a second to answer.
    fn has_failed(age_millis: u64) -> bool {
        let now = Time(60_000_000);
        let mut failover = Failover::new(Timeouts::default(), Replication::default());
        failover.slowness.note(Duration::from_secs(1), now);
        let owner = |name: &str| Owner { name: name.into(), incarnation: Incarnation(1) };
        let (shard, value) = (ShardId(0), ShardRecord::unused(owner("silent")));
        let report = Suspicion { shard, epoch: value.epoch, closed: false, millis: 1000 };
        let mut directory = Directory::new(owner("me"), 1, Duration::ZERO);
        directory.set_shard(
            shard,
            Versioned { revision: Revision(1), value },
            Time(now.0 - 1000 * age_millis),
        );
        failover
            .failed_for(report, directory.shard(shard).unwrap(), failover.slowness.allowance(now), now)
            .is_some()
    }

    #[test]
    fn a_slow_store_excuses_only_an_owner_that_may_still_wait_for_it() {
        assert_eq!([1200, 3000].map(has_failed), [false, true]);
    }

    #[test]
    fn a_broker_claims_no_shard_for_a_plan_that_it_has_only_found_at_its_start() {
        for is_announced in [false, true] {
            let owner = |name: &str| Owner { name: name.into(), incarnation: Incarnation(1) };
            let mut directory = Directory::new(owner("me"), 1, Duration::ZERO);
            let record = ledger::BrokerRecord { incarnation: Incarnation(1), ..Default::default() };
            directory.set_broker("other".into(), Some(record), Time(0));
            let value = ShardRecord { open: Some(Default::default()), ..ShardRecord::unused(owner("other")) };
            let step = Move { shard: ShardId(0), epoch: value.epoch, to: "me".into() };
            directory.set_shard(step.shard, Versioned { revision: Revision(1), value }, Time(0));
            directory.set_following(is_announced, Time(0));
            directory.set_moves(vec![step], Time(0));
            directory.set_following(true, Time(0));
            let failover = Failover::new(Timeouts::default(), Replication::default());
            assert_eq!(
                failover.due_claims(&directory, |_| true, true, Time(1_000_000)).len(),
                usize::from(is_announced)
            );
        }
    }

    #[test]
    fn after_a_racks_silence_the_first_successor_has_time_to_find_the_store() {
        let failover = Failover::new(Timeouts::default(), Replication::default());
        let millis = |(rank, is_rack)| failover.wait(rank, is_rack).after_silence.as_millis();
        assert_eq!([(0, true), (1, false), (1, true)].map(millis), [0, 350, 1050]);
    }
}
