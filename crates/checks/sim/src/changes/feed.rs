//! The feed that some seeds have. It is declared at some moment, and again until that has succeeded.

use std::time::Duration;

use super::{Change, Step};
use crate::dice::Dice;
use crate::env::Event;
use crate::host::Host;
use crate::world::World;

const DECLARE_EVERY: Duration = Duration::from_millis(100);

impl World {
    pub fn add_feed(&mut self, dice: &mut Dice) {
        let scenario = &self.scenario;
        if scenario.restores_metadata() || scenario.drill.is_some() {
            return;
        }
        self.changes.has_feed = true;
        self.clients.push(self.workload.feed_client(self.clients.len(), &mut self.env, scenario));
        let delay =
            if dice.chance(0.7) { Duration::ZERO } else { scenario.duration.mul_f64(dice.within(0.0..=0.7)) };
        self.env.agenda.after(delay, Event::Change(Box::new(Step::DeclareFeed)));
    }

    pub(super) fn declare_feed(&mut self) {
        if self.env.checker.is_feed_declared() {
            return;
        }
        self.tend_changes();
        let broker = self.nemesis.dice.index(self.brokers.len());
        let change = Change::DeclareFeed(self.scenario.settings.shards);
        let is_under_way = self.changes.tasks.keys().any(|&task| self.changes.history[task].change == change);
        if !is_under_way
            && self.brokers[broker].process().is_some()
            && !self.paused.contains_key(&Host::Broker(broker))
        {
            self.begin_change(broker, change);
        }
        self.env.agenda.after(DECLARE_EVERY, Event::Change(Box::new(Step::DeclareFeed)));
    }

    /// What the feed still lacks, if the seed has one.
    pub fn unfed(&self) -> Option<String> {
        let is_undeclared = self.changes.has_feed && !self.env.checker.is_feed_declared();
        is_undeclared
            .then(|| "the feed cannot be declared".into())
            .or_else(|| self.env.checker.first_owed_by_feed())
    }
}
