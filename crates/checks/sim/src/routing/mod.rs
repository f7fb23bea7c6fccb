//! A routing service that keeps table views of a compacted topic, beside a seed's usual clients.
//!
//! A depot publishes trucks' positions and deletions in every form that an entry has, some in transactions. Viewers read them
//! compacted, slowly, and begin anew now and then. Once it is known what became of every entry, a [`History`] judges all that
//! they have seen.

mod depot;
mod history;
mod viewer;

use std::time::Duration;

use records::{Caps, Retention};
use topics::TopicTuning;

use self::depot::Depot;
use self::history::History;
pub use self::history::POSITIONS;
use self::viewer::Viewer;
use crate::dice::Dice;
use crate::env::{Env, Event};
use crate::host::{Address, Host};
use crate::network::Socket;
use crate::scenario::Scenario;

/// The number of the depot's host. Those of the viewers follow.
pub const DEPOT: usize = 900;

pub struct Routing {
    dice: Dice,
    /// The topic's own.
    pub retention: Retention,
    history: History,
    depot: Depot,
    viewers: Vec<Viewer>,
}

impl Routing {
    /// Adds routing to a scenario, unless that loses data on purpose or has a script of its own.
    pub fn draw(scenario: &mut Scenario, mut dice: Dice) -> Option<Self> {
        if scenario.drill.is_some() || scenario.is_doomed || scenario.restores_metadata() {
            return None;
        }
        scenario.duration = scenario.duration.max(Duration::from_secs(5));
        scenario.retention.take_if(|retention| retention.backlog_bytes.is_some());
        let (tuning, usual) = (&mut scenario.tuning.topics, TopicTuning::default());
        tuning.producer_memory_seconds = usual.producer_memory_seconds;
        tuning.retention_interval_millis = dice.scale(50..=500);
        tuning.compaction_keys_max = dice.pick(&[3, 6, usual.compaction_keys_max]);
        let caps = Caps { compaction_threshold: Some(dice.scale(1..=400)), ..Caps::UNSET };
        let keep_all = Retention { caps, ..Retention::ALL_LIFTED };
        let retention = match dice.index(4) {
            0 => keep_all,
            1 => Retention { bytes: Some(dice.scale(1..=1_000)), ..keep_all },
            _ => Retention { age_seconds: Some(dice.within(0..=1)), ..keep_all },
        };
        let viewers = (1..=dice.within(1..=3))
            .map(|number| Viewer::new(Host::Client(DEPOT + number), scenario, dice.fork()));
        Some(Self {
            viewers: viewers.collect(),
            depot: Depot::new(Host::Client(DEPOT), scenario, dice.fork()),
            history: History::default(),
            retention,
            dice,
        })
    }

    pub fn hosts(&self) -> impl Iterator<Item = Host> + use<> {
        (DEPOT..=DEPOT + self.viewers.len()).map(Host::Client)
    }

    pub fn tick(&mut self, env: &mut Env, host: Host) {
        match host.number() - DEPOT {
            0 => self.depot.tick(env, &mut self.history),
            number => self.viewers[number - 1].tick(env, &mut self.history),
        }
        let pause = if self.lack().is_some() { 1..=40 } else { 100..=300 };
        env.agenda.after(self.dice.millis(pause), Event::Wake(Address { host, port: 0 }));
    }

    pub fn on_arrival(&mut self, env: &mut Env, host: Host, socket: Socket) {
        match host.number() - DEPOT {
            0 => self.depot.on_arrival(env, socket, &mut self.history),
            number => self.viewers[number - 1].on_arrival(env, socket, &mut self.history),
        }
    }

    /// Nothing more is published, and the viewers hurry.
    pub fn wind_down(&mut self) {
        self.history.is_winding_down = true;
    }

    /// Has every viewer begin anew.
    pub fn read_back(&mut self, env: &mut Env) {
        for viewer in &mut self.viewers {
            viewer.begin_anew(env, &mut self.history);
        }
    }

    /// What has yet to happen. It first judges what has.
    pub fn unfinished(&self) -> Option<String> {
        if self.history.is_complete {
            self.history.judge();
        }
        self.lack().map(|lack| format!("routing lacks {lack}"))
    }

    fn lack(&self) -> Option<&'static str> {
        if self.history.is_complete {
            self.viewers.iter().find_map(Viewer::lack)
        } else {
            Some("a receipt, or the end of a transaction")
        }
    }
}
