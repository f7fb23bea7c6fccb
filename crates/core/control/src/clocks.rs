//! A broker's time, which no one clock can move.
//!
//! A fast clock would delete messages early, and a slow one would date them so that they expire early later. So a broker
//! reads no wall clock. Its time is the machine's steady clock plus an offset, and this file decides on the offset.
//!
//! Each machine has one vote, and those that are silent count among all. Otherwise a machine that is cut off would be
//! borne out by its own other nodes. See journal/agreed-time.md.
//!
//! While machines are down, the rest may be too few to outvote a wrong clock, which may be the broker's own. The offset
//! then stays, and comes with [the span](Setting::earliest) in which the true one lies. Messages are dated by the end of
//! that span, and nothing is dropped or delivered before its start.

use std::collections::{BTreeMap, BTreeSet};

use probe::Bug;
use smol_str::SmolStr;

/// Clocks that are so many microseconds apart agree. An answer can be off by half of it.
const TOLERANCE: i64 = 1_000_000;
/// A time that may be further ahead than this drops no message, and clocks that leave more open give no first time.
const DOUBT_MAX: i64 = 10_000_000;
/// A sample confirms a time only if it is so near. A clock that drifts is then corrected long before it is a second off.
const NEAR: i64 = 50_000;
/// Between comparisons, a broker of a larger cluster asks only so many nodes, which it draws anew each time.
pub const SAMPLE: usize = 32;

/// Whether a [`SAMPLE`] shows no reason to ask all. A sample never moves the time, since a fast minority would sooner or later
/// be most of one. If most clocks disagree with the offset, fewer than one in a hundred whole samples hides that.
pub fn is_confirmed_by(offset: i64, sample: &[Reading]) -> bool {
    let agreeing =
        sample.iter().filter(|it| it.clock.abs_diff(offset) <= (NEAR + it.error_max) as u64).count();
    2 * agreeing >= SAMPLE && 4 * agreeing >= 3 * sample.len()
}

/// What one comparison has found. A clock is given as the offset that would make the broker's time equal to it.
#[derive(Clone, Debug)]
pub struct Readings {
    own: i64,
    /// The other machines, each with its clock if any of its nodes has answered.
    others: BTreeMap<Machine, Option<Reading>>,
    storage_answers: usize,
    /// Of the machines that name one.
    racks: BTreeMap<Machine, SmolStr>,
}

/// Another machine's clock, as one answer shows it.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// If the answer was made in the middle of its round trip.
    pub clock: i64,
    /// Half of that round trip.
    pub error_max: i64,
}

/// Nodes that are known to share a clock have the same one.
pub type Machine = String;

/// The offset that a broker goes by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Setting {
    /// In microseconds.
    pub offset: i64,
    /// Whether most of all clocks, or all outside one rack, have shown that it is not ahead. Until then no limit drops a message.
    pub is_borne_out: bool,
    /// The least offset that may be the true one, if one machine's clocks are wrong. It is at most `offset`.
    pub earliest: i64,
    /// The greatest. It is at least `offset`.
    pub latest: i64,
}

impl Setting {
    fn new(offset: i64, is_borne_out: bool) -> Self {
        Self { offset, is_borne_out, earliest: offset, latest: offset }
    }

    /// The offset that the process goes by. Clocks are never quite in step, and a time that gives way to so small a
    /// difference need not stop the limits. The next comparison starts from `offset` all the same.
    pub fn in_force(self) -> i64 {
        if self.offset - self.earliest <= TOLERANCE { self.earliest } else { self.offset }
    }

    /// Whether limits may drop messages by that time.
    pub fn is_trusted(self) -> bool {
        self.is_borne_out && self.earliest == self.in_force()
    }

    /// Whether a clock that may be right is far from this time.
    pub fn is_in_doubt(self) -> bool {
        self.latest - self.earliest > TOLERANCE
    }
}

/// Where the true time lies, if most of the voters' clocks are right.
#[derive(Clone, Copy)]
struct Bounds {
    /// Most clocks show this or later.
    earliest: i64,
    /// Most clocks show this or earlier.
    latest: i64,
}

impl Readings {
    /// Nobody has answered yet.
    pub fn new(own: i64, others: impl IntoIterator<Item = Machine>) -> Self {
        Self {
            own,
            others: others.into_iter().map(|machine| (machine, None)).collect(),
            storage_answers: 0,
            racks: BTreeMap::new(),
        }
    }

    /// Notes which rack a machine is in.
    pub fn set_rack(&mut self, machine: Machine, rack: SmolStr) {
        self.racks.insert(machine, rack);
    }

    /// The setting after a comparison in which every node has had its time.
    pub fn conclude(&self, present: Option<Setting>, ack_quorum: usize) -> Option<Setting> {
        let setting = self.by_majority(present).or_else(|| self.by_those_present(ack_quorum))?;
        let is_borne_out = setting.is_borne_out || self.do_all_but_one_rack_bear_out(setting.offset);
        Some(Setting { is_borne_out, ..setting })
    }

    /// Gives a setting the span that these answers leave open. Without any, it keeps the one that it had.
    ///
    /// The broker's own vote is the setting, since a machine that was frozen is as wrong as one whose clock was set. Among three
    /// votes or more, one alone widens nothing. Nor does an answer that was slow, unless it differs even so.
    fn with_span(&self, setting: Setting) -> Setting {
        let own = Reading { clock: setting.offset, error_max: 0 };
        let votes = Vec::from_iter(self.others.values().flatten().copied().chain([own]));
        if votes.len() < 2 {
            return setting;
        }
        let wrong_max = (self.others.len() / 2).min(votes.len() - 2).max(1);
        let sorted = |end: fn(&Reading) -> i64| {
            let mut ends = Vec::from_iter(votes.iter().map(end));
            ends.sort_unstable();
            ends
        };
        let earliest = sorted(|it| it.clock + it.error_max)[votes.len() - 1 - wrong_max].min(setting.offset);
        let latest = sorted(|it| it.clock - it.error_max)[wrong_max].max(setting.offset);
        Setting { earliest, latest, ..setting }
    }

    /// A rack that is lost may have had most of the machines, and limits must go on without it.
    fn do_all_but_one_rack_bear_out(&self, offset: i64) -> bool {
        let silent = self.others.iter().filter(|(_, vote)| vote.is_none());
        let silent = BTreeSet::from_iter(silent.map(|(machine, _)| self.racks.get(machine)));
        // The broker's own machine counts too, if a storage node there names its rack.
        let named =
            self.racks.iter().filter(|(machine, _)| self.others.get(*machine).is_none_or(Option::is_some));
        let answering =
            BTreeSet::from_iter(named.map(|(_, rack)| rack).filter(|rack| !silent.contains(&Some(rack))));
        silent.len() == 1
            && !silent.contains(&None)
            && answering.len() >= 2
            && self.others.values().flatten().all(|reading| offset <= reading.clock + DOUBT_MAX)
    }

    /// Takes a node's answer. One from the broker's own machine, which is none of the others, has no vote.
    pub fn add(&mut self, machine: &str, is_storage: bool, reading: Reading) {
        self.storage_answers += usize::from(is_storage);
        if let Some(vote) = self.others.get_mut(machine) {
            vote.get_or_insert(reading);
        }
    }

    /// What most of all machines make of the `present` setting. It holds whatever the silent ones would say, so it can be
    /// asked before they have had their time.
    pub fn by_majority(&self, present: Option<Setting>) -> Option<Setting> {
        let mut votes = self.votes();
        let mut voters =
            if probe::planted(Bug::SilentClocksDoNotCount) { votes.len() } else { self.others.len() + 1 };
        // An even number can do without a vote and outvote as many wrong ones. So two of three others correct a frozen broker.
        if voters > 2 && voters.is_multiple_of(2) {
            votes.pop();
            voters -= 1;
        }
        let Some(bounds) = Bounds::of(votes, voters) else {
            return present.map(|present| self.with_span(present));
        };
        // A broker that knows of no storage node yet is not alone in the world.
        if present.is_none() && self.storage_answers == 0 {
            return None;
        }
        let offset = match present {
            // The machine's own clock is known more exactly than any answer.
            _ if bounds.are_near(self.own) => self.own,
            Some(present) if bounds.allow(present.offset) => present.offset,
            Some(present) => self.never_ahead(bounds.nearest_to(present.offset)),
            None => self.never_ahead(self.first_offset(bounds)?),
        };
        let was_borne_out = present.is_some_and(|present| present.is_borne_out && present.offset == offset);
        let is_borne_out = was_borne_out || offset <= bounds.earliest + DOUBT_MAX;
        Some(self.with_span(Setting::new(offset, is_borne_out)))
    }

    /// The median of the votes, or the machine's own clock if that is about as good. `None` if they leave too much open.
    fn first_offset(&self, bounds: Bounds) -> Option<i64> {
        let votes = self.votes();
        let voters = votes.len();
        bounds.settle(Bounds::of(votes, voters)?.settle(self.own).unwrap_or(self.own))
    }

    /// A first setting by those that have answered, for when all have had their time and [most](Self::by_majority) have
    /// given none. A cluster must serve with a large rack absent, so it asks only for the storage nodes that a write
    /// needs. It is right unless several machines are wrong, and it drops nothing.
    fn by_those_present(&self, ack_quorum: usize) -> Option<Setting> {
        let mut votes = self.votes();
        if self.storage_answers < ack_quorum || votes.len() < 2 {
            return None;
        }
        // A tie is decided without this machine, whose nodes may have voted under several names.
        if votes.len() > 2 && votes.len().is_multiple_of(2) {
            votes.pop();
        }
        let voters = votes.len();
        let offset = self.never_ahead(Bounds::of(votes, voters)?.settle(self.own)?);
        Some(self.with_span(Setting::new(offset, false)))
    }

    /// The offset to go by, when this vote has won. An answer may have been made at the end of its round trip, and a
    /// broker that was ahead of that machine would deliver delayed messages early.
    fn never_ahead(&self, vote: i64) -> i64 {
        let answers =
            self.others.values().flatten().filter(|reading| reading.clock == vote && vote != self.own);
        vote - answers.map(|reading| reading.error_max).max().unwrap_or(0)
    }

    /// The machine's own comes last.
    fn votes(&self) -> Vec<i64> {
        self.others.values().flatten().map(|reading| reading.clock).chain([self.own]).collect()
    }
}

impl Bounds {
    /// `None` unless most of the voters have answered.
    fn of(mut votes: Vec<i64>, voters: usize) -> Option<Self> {
        let most = voters / 2 + 1;
        votes.sort_unstable();
        Some(Self { earliest: votes[votes.len().checked_sub(most)?], latest: votes[most - 1] })
    }

    fn allow(self, offset: i64) -> bool {
        (self.earliest - TOLERANCE..=self.latest + TOLERANCE).contains(&offset)
    }

    fn are_near(self, offset: i64) -> bool {
        (self.latest - TOLERANCE..=self.earliest + TOLERANCE).contains(&offset)
    }

    fn nearest_to(self, offset: i64) -> i64 {
        offset.clamp(self.earliest, self.latest)
    }

    /// A first offset, unless the clocks leave too much open.
    fn settle(self, own: i64) -> Option<i64> {
        let offset = if self.allow(own) { own } else { self.nearest_to(own) };
        (self.latest - self.earliest <= DOUBT_MAX).then_some(offset)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const DAY: i64 = 86_400_000_000;
    const RIGHT: Option<Setting> = Some(Setting { offset: 0, is_borne_out: true, earliest: 0, latest: 0 });

    /// Each of the others is a storage node on a machine of its own. The true offset is zero.
    fn readings(own: i64, others: &[Option<i64>]) -> Readings {
        let mut readings = Readings::new(own, (0..others.len()).map(|number| number.to_string()));
        for (number, clock) in others.iter().enumerate() {
            clock.iter().for_each(|&clock| readings.add(&number.to_string(), true, exactly(clock)));
        }
        readings
    }

    fn exactly(clock: i64) -> Reading {
        Reading { clock, error_max: 0 }
    }

    fn first(own: i64, others: &[Option<i64>]) -> Option<Setting> {
        let readings = readings(own, others);
        readings.conclude(None, 2)
    }

    #[test]
    fn a_broker_whose_clock_is_wrong_goes_by_the_others_from_its_start() {
        for own in [DAY, -DAY] {
            assert_eq!(first(own, &[Some(0); 3]), RIGHT);
            assert_eq!(readings(own, &[Some(0); 3]).by_majority(RIGHT), RIGHT);
            assert_eq!(readings(own, &[Some(own), None, None]).by_majority(RIGHT).unwrap().offset, 0);
            assert_eq!(first(own, &[Some(own), Some(0), Some(0)]).unwrap().offset, 0);
        }
    }

    /// Each answer was made at the end of a round trip of 0.6 s, and so seems to be 0.3 s ahead.
    #[test]
    fn a_broker_that_goes_by_the_others_is_never_ahead_of_them() {
        let machines = ["a", "b", "c"];
        let mut readings = Readings::new(DAY, machines.map(Machine::from));
        for machine in machines {
            readings.add(machine, true, Reading { clock: 300_000, error_max: 300_000 });
        }
        assert_eq!(readings.by_majority(None), RIGHT);
        assert_eq!(readings.by_majority(Some(Setting::new(DAY, false))), RIGHT);
        assert_eq!(readings.by_those_present(2).unwrap().offset, 0);
    }

    #[test]
    fn a_broker_starts_with_most_nodes_absent_but_drops_nothing() {
        let others = [Some(5), Some(-5), None, None, None, None, None];
        assert_eq!(first(0, &others), Some(Setting::new(0, false)));
        assert_eq!(first(DAY, &others), Some(Setting::new(5, false)));
        assert_eq!(first(0, &[Some(0), None, None]), None, "it could not write either");
    }

    #[test]
    fn every_machine_outside_one_rack_bears_a_time_out_although_that_rack_has_most() {
        let is_borne_out = |racks: &str, own, present: [Option<i64>; 3]| {
            let mut readings = readings(own, &[&present[..], &[None; 5]].concat());
            racks
                .chars()
                .enumerate()
                .for_each(|(number, rack)| readings.set_rack(number.to_string(), rack.to_string().into()));
            readings.conclude(None, 2).unwrap().is_borne_out
        };
        assert!(is_borne_out("abbccccc", 0, [Some(0); 3]));
        assert!(is_borne_out("abbccccc", DAY, [Some(0); 3]));
        assert!(!is_borne_out("abbccccc", DAY, [Some(0), Some(DAY), Some(DAY)]), "one rack is fast");
        assert!(!is_borne_out("abbccccc", 0, [Some(0), Some(0), None]), "a second rack is silent in part");
        assert!(!is_borne_out("bbbccccc", 0, [Some(0); 3]), "only one rack answers");
        assert!(!is_borne_out("abb", 0, [Some(0); 3]), "the silent ones name no rack");
    }

    #[test]
    fn nodes_on_one_machine_have_one_vote() {
        let mut readings = Readings::new(DAY, ["b".into(), "c".into()]);
        readings.add("own", true, exactly(DAY));
        readings.add("own", true, exactly(DAY));
        assert_eq!((readings.by_majority(None), readings.by_those_present(2)), (None, None));
        readings.add("b", true, exactly(0));
        assert_eq!((readings.by_majority(None), readings.by_those_present(2)), (None, None));
        readings.add("c", true, exactly(0));
        assert_eq!(readings.by_majority(None), RIGHT);
    }

    #[test]
    fn a_lone_machine_and_a_majority_are_followed() {
        let later = Some(Setting::new(DAY, true));
        assert_eq!(readings(DAY, &[]).by_majority(RIGHT), later);
        assert_eq!(readings(0, &[Some(DAY); 3]).by_majority(RIGHT), later);
    }

    #[test]
    fn clocks_that_nobody_keeps_in_step_give_their_median() {
        assert_eq!(first(-DAY, &[Some(DAY), Some(20_000_000)]).unwrap().offset, 20_000_000);
    }

    #[test]
    fn a_sample_seldom_hides_a_majority_that_disagrees_and_seldom_minds_a_silent_rack() {
        let mut dice = SmallRng::seed_from_u64(1);
        let mut confirmed = |silent, wrong| {
            let mut sample = || {
                let answers = (0..SAMPLE).filter(|_| !dice.random_bool(silent)).count();
                Vec::from_iter((0..answers).map(|_| exactly(if dice.random_bool(wrong) { DAY } else { 0 })))
            };
            (0..10_000).filter(|_| is_confirmed_by(0, &sample())).count()
        };
        assert!(confirmed(0.0, 0.51) < 100 && confirmed(0.33, 0.51) < 100);
        assert!(confirmed(0.0, 0.05) > 9_900 && confirmed(0.33, 0.0) > 9_500);
    }

    /// A broker lives through comparisons in which any nodes are silent, and up to so many clocks are wrong.
    fn stays_right(seed: u64, wrong_max: fn(usize) -> usize, mut setting: Option<Setting>) -> bool {
        let mut dice = SmallRng::seed_from_u64(seed);
        let machines = dice.random_range(3..12);
        (0..20).all(|_| {
            let mut clocks: Vec<i64> = (0..machines).map(|_| dice.random_range(-400_000..400_000)).collect();
            let error = dice.random_range(-DAY..DAY);
            (0..wrong_max(machines)).for_each(|_| clocks[dice.random_range(0..machines)] = error);
            let others =
                Vec::from_iter(clocks[1..].iter().map(|&clock| dice.random_bool(0.6).then_some(clock)));
            let readings = readings(clocks[0], &others);
            setting = readings.conclude(setting, 2);
            setting.is_none_or(|setting| setting.offset.abs() <= DOUBT_MAX + TOLERANCE)
        })
    }

    #[test]
    fn no_one_clock_gives_a_broker_a_wrong_first_time() {
        assert!((0..5000).all(|seed| stays_right(seed, |_| 1, None)));
    }

    #[test]
    fn no_minority_of_clocks_moves_a_brokers_time() {
        let holds = || (0..5000).all(|seed| stays_right(seed, |machines| (machines - 1) / 2, RIGHT));
        assert!(holds());
        probe::plant(Some(Bug::SilentClocksDoNotCount));
        assert!(!holds());
    }

    #[test]
    fn two_of_three_storage_nodes_correct_a_broker_that_was_frozen_or_starts_fast() {
        let others = [Some(0), Some(0), None];
        assert_eq!(readings(-DAY, &others).conclude(Some(Setting::new(-DAY, true)), 2), RIGHT);
        assert_eq!(first(9_000_000, &others), RIGHT);
        assert_eq!(first(9_000_000, &[Some(0), Some(0), None, None]), RIGHT);
    }

    /// Any one machine's clocks go wrong by any amount: its wall clock, or its steady one too, as when it is frozen.
    #[test]
    fn with_one_wrong_clock_and_any_machines_down_nothing_is_early() {
        let mut dice = SmallRng::seed_from_u64(2);
        for _ in 0..5000 {
            let machines = dice.random_range(3..10);
            let (wrong, mut setting) = (dice.random_range(0..machines), None::<Setting>);
            for _ in 0..10 {
                let bound = [900_000, 9_000_000, DAY][dice.random_range(0..3)];
                let mut clocks = vec![0; machines];
                clocks[wrong] = dice.random_range(-bound..bound);
                if wrong == 0 && dice.random_bool(0.5) {
                    setting = setting.map(|it| Setting::new(clocks[0], it.is_borne_out));
                }
                let mut others =
                    Vec::from_iter(clocks[1..].iter().map(|&it| dice.random_bool(0.6).then_some(it)));
                others[0] = Some(clocks[1]);
                setting = readings(clocks[0], &others).conclude(setting, 1);
                let Some(it) = setting else { continue };
                assert!(it.earliest <= 0 && 0 <= it.latest, "{it:?} from {} and {others:?}", clocks[0]);
                assert!(!it.is_trusted() || it.in_force() <= 0);
            }
        }
    }

    #[test]
    fn two_machines_whose_clocks_are_a_little_apart_go_on_dropping() {
        let setting = readings(0, &[Some(-3_000), None]).conclude(RIGHT, 2).unwrap();
        assert!(setting.is_trusted() && (setting.in_force(), setting.latest) == (-3_000, 0));
    }
}
