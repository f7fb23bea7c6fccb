//! Moving load away from a lane whose work waits.
//!
//! Such a lane reports what it managed, so by its messages a starved one looks light, and would be given more. Its report
//! says something else: that this much is all that it can carry. So it gives up shards until the rest should fit, and its
//! broker is then left out of the evening of loads, which would hand them back.
//!
//! Moves only add reconnections to an overload that is everybody's. So a lane is relieved only while most brokers keep up,
//! or while it carries far less than the other lanes do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::meta::ShardLoad;
use ledger::{NodeName, ShardId, Time};

/// A lane must have waited through so many measurements, because a burst or a draining queue is soon over.
const PATIENCE_MEASUREMENTS: u32 = 2;
/// A lane that waits is starved if it carries less than this part of what the median lane does.
const STARVED: f64 = 0.5;
/// A lane is left with this part of what it could carry, so that it can work its queue off.
const LEFT_WITH: f64 = 0.67;
/// It keeps at least this part of its load at one step, since what is asked of it is only a guess.
const KEPT_MIN: f64 = 0.25;
/// For how long a relieved broker is given nothing. Each relapse doubles that.
const SPARED_MIN: Duration = Duration::from_secs(120);
/// A broker that has been well for as long starts afresh.
const SPARED_MAX: Duration = Duration::from_secs(3600);

/// A lane, by its broker and its number.
type LaneName = (NodeName, u16);

/// What each lane of each available broker has last reported.
pub type Reports = BTreeMap<LaneName, Vec<ShardLoad>>;

#[derive(Debug, Default)]
pub struct Relief {
    reports: Reports,
    /// At how many measurements in a row each lane has wanted relief.
    in_need: BTreeMap<LaneName, u32>,
    /// Until when each relieved broker is spared, and for how long that was.
    spared: BTreeMap<NodeName, (Time, Duration)>,
}

fn waits(loads: &[ShardLoad]) -> bool {
    loads.iter().any(|load| load.is_overloaded)
}

fn carried(loads: &[ShardLoad]) -> f64 {
    loads.iter().map(|load| f64::from(load.rate)).sum()
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or_default()
}

impl Relief {
    /// Takes one measurement.
    pub fn update(&mut self, reports: Reports, now: Time) {
        self.reports = reports;
        self.spared.retain(|_, (until, _)| now - *until < SPARED_MAX);
        let brokers = BTreeSet::from_iter(self.reports.keys().map(|(broker, _)| broker));
        let most_keep_up = 2 * brokers.iter().filter(|broker| self.waits(broker)).count() <= brokers.len();
        let usual = median(self.reports.values().map(|loads| carried(loads)));
        let wants_relief =
            |loads: &[ShardLoad]| waits(loads) && (most_keep_up || carried(loads) < STARVED * usual);
        let in_need = self.reports.iter().filter(|(_, loads)| wants_relief(loads));
        let count = |lane: &LaneName| (lane.clone(), self.in_need.get(lane).map_or(1, |count| count + 1));
        self.in_need = in_need.map(|(lane, _)| count(lane)).collect();
    }

    /// Whether the work of one of the broker's lanes waited at the last measurement.
    fn waits(&self, broker: &NodeName) -> bool {
        self.lanes_of(broker).any(|(_, loads)| waits(loads))
    }

    /// Whether a broker may be given more shards.
    pub fn can_take(&self, broker: &NodeName, now: Time) -> bool {
        !self.spares(broker, now) && !self.lanes_of(broker).any(|(lane, _)| self.in_need.contains_key(lane))
    }

    /// Whether the broker has lately been relieved.
    fn spares(&self, broker: &NodeName, now: Time) -> bool {
        self.spared.get(broker).is_some_and(|&(until, _)| now < until)
    }

    /// The moves that are due. They are taken to be carried out.
    pub fn plan(&mut self, now: Time) -> BTreeMap<ShardId, NodeName> {
        let mut takers = self.takers(now);
        let mut moves = BTreeMap::new();
        let due =
            self.in_need.extract_if(.., |_, count| *count >= PATIENCE_MEASUREMENTS && !takers.is_empty());
        for lane in Vec::from_iter(due.map(|(lane, _)| lane)) {
            for (shard, demand) in self.excess_of(&self.reports[&lane]) {
                let (name, (load, lanes)) =
                    takers.iter_mut().min_by(|(_, a), (_, b)| a.0.total_cmp(&b.0)).expect("there are takers");
                *load += demand / *lanes;
                moves.insert(shard, name.clone());
                self.spare(&lane.0, now);
            }
        }
        moves
    }

    fn lanes_of(&self, broker: &NodeName) -> impl Iterator<Item = (&LaneName, &Vec<ShardLoad>)> {
        self.reports.range((broker.clone(), 0)..=(broker.clone(), u16::MAX))
    }

    /// The brokers that can be given more, each with the mean load of its lanes and their number.
    fn takers(&self, now: Time) -> BTreeMap<NodeName, (f64, f64)> {
        let brokers = BTreeSet::from_iter(self.reports.keys().map(|(broker, _)| broker));
        let able = Vec::from_iter(brokers.into_iter().filter(|&it| self.can_take(it, now)));
        // Even one that waits is better than a starved one, if there is no other.
        let has_prompt = able.iter().any(|broker| !self.waits(broker));
        let load_of = |broker: &NodeName| {
            let lanes = self.lanes_of(broker).count() as f64;
            (
                broker.clone(),
                (self.lanes_of(broker).map(|(_, loads)| carried(loads)).sum::<f64>() / lanes, lanes),
            )
        };
        able.into_iter().filter(|broker| !(has_prompt && self.waits(broker))).map(load_of).collect()
    }

    /// The shards that a lane must give up, each with what is thought to be asked of it.
    fn excess_of(&self, loads: &[ShardLoad]) -> Vec<(ShardId, f64)> {
        let rates = self.reports.values().filter(|it| !it.is_empty()).map(|it| carried(it) / it.len() as f64);
        // Its shards are taken to be no quieter than those of the others. An idle one counts too, as it may only be starved.
        let capacity = carried(loads) + loads.len() as f64;
        let stretch = (median(rates) * loads.len() as f64 / capacity).max(1.0);
        let mut shards = Vec::from_iter(loads.iter().map(|it| (it.shard, stretch * f64::from(it.rate + 1))));
        shards.sort_by(|a, b| b.1.total_cmp(&a.1));
        let mut excess = stretch * capacity - (LEFT_WITH * capacity).max(KEPT_MIN * stretch * capacity);
        // A shard that would take most of the load along would only make another lane wait, so the rest goes instead.
        let limit = excess.max(stretch * capacity / 2.0);
        let mut leaving = Vec::new();
        for &(shard, demand) in &shards {
            if demand <= limit && demand <= 2.0 * excess && leaving.len() + 1 < shards.len() {
                excess -= demand;
                leaving.push((shard, demand));
            }
        }
        leaving
    }

    fn spare(&mut self, broker: &NodeName, now: Time) {
        let (until, lasts) = self.spared.entry(broker.clone()).or_default();
        if *until <= now {
            *lasts = (2 * *lasts).clamp(SPARED_MIN, SPARED_MAX);
        }
        *until = now + *lasts;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_secs(5);

    /// Brokers of one lane that can carry so much, and begin with 24 shards each. Each shard is asked for `demand`.
    struct Fleet {
        capacities: Vec<u32>,
        owners: Vec<usize>,
        relief: Relief,
        now: Time,
    }

    impl Fleet {
        fn new(capacities: &[u32]) -> Self {
            let owners = (0..24 * capacities.len()).map(|shard| shard % capacities.len()).collect();
            Self { capacities: capacities.into(), owners, relief: Relief::default(), now: Time(0) }
        }

        fn shards(&self) -> Vec<u32> {
            (0..self.capacities.len())
                .map(|it| self.owners.iter().filter(|&&owner| owner == it).count() as u32)
                .collect()
        }

        /// Returns how many shards have moved.
        fn measure(&mut self, demand: u32) -> usize {
            self.now = self.now + PERIOD;
            let (counts, mut reports) = (self.shards(), Reports::new());
            for (shard, &owner) in (0..).map(ShardId).zip(&self.owners) {
                let share = self.capacities[owner] / counts[owner];
                let load = ShardLoad { shard, rate: demand.min(share), is_overloaded: demand > share };
                reports.entry((owner.to_string().into(), 0)).or_default().push(load);
            }
            self.relief.update(reports, self.now);
            let moves = self.relief.plan(self.now);
            moves.iter().for_each(|(shard, to)| self.owners[shard.0 as usize] = to.parse().unwrap());
            moves.len()
        }
    }

    #[test]
    fn a_starved_broker_is_left_with_what_it_can_carry_in_one_step() {
        let mut fleet = Fleet::new(&[33_000, 158_000, 158_000, 158_000, 158_000]);
        assert_eq!([(); 6].map(|()| fleet.measure(3_000)), [0, 17, 0, 0, 0, 0]);
        assert_eq!(fleet.shards(), [7, 29, 28, 28, 28]);
        assert!(!fleet.relief.can_take(&"0".into(), fleet.now));
    }

    #[test]
    fn in_everybodys_overload_only_a_starved_broker_is_relieved() {
        let mut even = Fleet::new(&[100_000, 158_000, 158_000]);
        assert_eq!([(); 6].map(|()| even.measure(10_000)), [0; 6]);
        let mut uneven = Fleet::new(&[33_000, 158_000, 158_000]);
        assert_eq!([(); 2].map(|()| uneven.measure(10_000)), [0, 18]);
    }

    #[test]
    fn a_broker_that_waits_beside_prompt_ones_gives_up_a_third_unless_that_soon_passes() {
        let mut fleet = Fleet::new(&[100_000, 158_000, 158_000]);
        assert_eq!(
            [5_000, 3_000, 5_000, 5_000, 5_000, 5_000].map(|it| fleet.measure(it)),
            [0, 0, 0, 11, 0, 0]
        );
    }

    #[test]
    fn one_huge_shard_stays_and_its_neighbours_leave() {
        let load = |(shard, rate)| ShardLoad { shard: ShardId(shard), rate, is_overloaded: true };
        let leaving = Relief::default().excess_of(&[(0, 100), (1, 90_000), (2, 5_000)].map(load));
        assert_eq!(Vec::from_iter(leaving.iter().map(|(shard, _)| shard.0)), [2, 0]);
    }

    #[test]
    fn each_relapse_doubles_the_time_for_which_a_broker_is_spared() {
        let (mut relief, name) = (Relief::default(), "a".into());
        let at = |seconds| Time(0) + Duration::from_secs(seconds);
        [0, 10, 200].into_iter().for_each(|second| relief.spare(&name, at(second)));
        assert_eq!([439, 440].map(|second| relief.spares(&name, at(second))), [true, false]);
    }
}
