//! A week of a fleet whose vehicles lose their links, restart, and go dark.
//!
//! A broker of the full fleet has 50,000 of its two million vehicles, and 512 MiB for them. This is a 500th of that.

use pulsar_wire::{Command, Frame, Producer};
use topics::ClientId;

use super::deduplication::JAVA;
use super::rig::*;

const VEHICLES: u64 = 100;
const MEMORY: usize = (512 << 20) / 500;
const HOURS: u64 = 7 * 24 - 1;
/// A producer is pinged after 32 receipts, so a link that breaks leaves this many unread on average.
const UNREAD: u64 = 16;

/// One run of a vehicle's program.
#[derive(Clone)]
struct Run {
    topic: String,
    name: String,
    hour: u64,
}

struct Fleet {
    rig: Rig,
    connections: u64,
    /// The most that it has taken of [`MEMORY`].
    peak: usize,
}

impl Run {
    fn sends(&self) -> impl Iterator<Item = Frame> {
        (self.hour * UNREAD..).take(UNREAD as usize).map(|number| send(&self.name, number))
    }
}

impl Fleet {
    fn new() -> Self {
        let rig = Rig::tuned(|tuning| {
            *tuning = topics::TopicTuning::default();
            tuning.budgets.fixed_bytes = MEMORY;
        });
        Self { rig, connections: 100, peak: 0 }
    }

    /// Attaches and sends, on a link that brings no receipt. Returns how many of the sends were stored.
    fn drive(&mut self, run: &Run, reconnections: u64) -> u64 {
        self.connections += 1;
        let (client, rig) = (ClientId(self.connections), &mut self.rig);
        rig.connect(client, JAVA);
        let request = Producer { topic: run.topic.clone(), epoch: reconnections, ..producer(&run.name) };
        let heard = rig.ask(client, request);
        assert!(matches!(heard[..], [Command::ProducerSuccess(_)]), "{} is locked out: {heard:?}", run.name);
        let before = rig.shared.stats().published_messages;
        run.sends().for_each(|send| rig.tell(client, send));
        rig.settle();
        assert_eq!(rig.receipts(client).len() as u64, UNREAD);
        self.peak = self.peak.max(rig.shared.budgets.stats().fixed_bytes);
        rig.shared.stats().published_messages - before
    }

    fn admit_a_newcomer(&mut self) {
        self.rig.produce(A, producer(&format!("newcomer-{}", self.connections)));
        self.rig.disconnect(A);
    }

    /// Whether none of its resends is stored.
    fn is_remembered(&mut self, run: &Run) -> bool {
        let stored = self.drive(run, 1);
        self.rig.disconnect(ClientId(self.connections));
        stored == 0
    }

    /// Drives the runs that `runs_of` gives for each hour of a week, and returns them all.
    fn pass_a_week(&mut self, runs_of: impl Fn(u64) -> Vec<Run>) -> Vec<Run> {
        let mut all = Vec::new();
        for hour in 0..HOURS {
            let first = self.connections + 1;
            for run in runs_of(hour) {
                assert_eq!(self.drive(&run, 0), UNREAD);
                all.push(run);
            }
            self.admit_a_newcomer();
            (0..4).for_each(|_| self.rig.wait(15 * 60_000));
            (first..=self.connections).for_each(|client| self.rig.disconnect(ClientId(client)));
            if hour % 50 == 49 {
                self.rig.crash();
            }
        }
        let early = self.rig.shared.stats().fingerprints_expired_early;
        println!(
            "{} runs took up to {}% of the budget; {early} went early",
            all.len(),
            self.peak * 100 / MEMORY
        );
        assert!(self.peak < MEMORY * 3 / 4, "the names outgrow the namespace's share");
        all
    }
}

fn run(vehicle: u64, topics: u64, hour: u64, is_fresh: bool) -> Run {
    let name = format!("vehicle-{vehicle}-{}", if is_fresh { hour } else { 0 });
    Run { topic: format!("{TOPIC}-{}", vehicle % topics), name, hour }
}

#[test]
fn a_fleet_that_takes_a_fresh_name_every_day_has_every_resend_recognised_for_a_week() {
    for topics in [3, VEHICLES] {
        let mut fleet = Fleet::new();
        let due = |hour| (0..VEHICLES).filter(move |vehicle| vehicle % 24 == hour % 24);
        let runs = fleet.pass_a_week(|hour| due(hour).map(|it| run(it, topics, hour, true)).collect());
        assert_eq!(fleet.rig.shared.stats().fingerprints_expired, 0);
        assert!(runs.iter().all(|run| fleet.is_remembered(run)), "a resend is stored twice");
    }
}

/// A week of these names is four times the budget.
#[test]
fn a_fleet_that_restarts_every_two_hours_locks_nobody_out_and_its_dark_vehicles_are_remembered() {
    for (topics, is_fresh) in [(VEHICLES, true), (VEHICLES, false), (3, true)] {
        let mut fleet = Fleet::new();
        // Every tenth goes dark on the first day.
        let is_due = |vehicle: u64, hour: u64| match vehicle % 10 {
            0 => hour <= vehicle / 10,
            _ => vehicle % 2 == hour % 2,
        };
        let due = |hour| (0..VEHICLES).filter(move |&vehicle| is_due(vehicle, hour));
        let runs = fleet.pass_a_week(|hour| due(hour).map(|it| run(it, topics, hour, is_fresh)).collect());
        assert!(fleet.rig.shared.stats().fingerprints_expired_early > 0, "the operator is not told");

        let recent = runs.iter().filter(|run| run.hour + 5 == HOURS && is_fresh).cloned();
        let dark = (0..VEHICLES).step_by(10).map(|it| run(it, topics, it / 10, is_fresh));
        for run in recent.chain(dark.filter(|_| topics == VEHICLES)) {
            assert!(fleet.is_remembered(&run), "{} is forgotten", run.name);
        }
    }
}

#[test]
fn a_producer_that_stays_away_for_over_a_week_has_its_resends_stored_again() {
    let (mut fleet, run) = (Fleet::new(), run(0, 1, 0, true));
    fleet.drive(&run, 0);
    fleet.rig.disconnect(ClientId(fleet.connections));
    (0..7 * 24 + 3).for_each(|_| fleet.rig.wait(3_600_000));
    assert_eq!(fleet.drive(&run, 1), UNREAD);
    assert_eq!(fleet.rig.shared.stats().fingerprints_expired_early, 0);
}
