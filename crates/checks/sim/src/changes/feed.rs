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

    /// Has the billing service, if there is one, take its scans and read one of its books through feeds of its own.
    pub fn add_feeds_to_billing(&mut self) {
        if let Some(billing) = &mut self.billing {
            billing.use_feeds(self.scenario.settings.shards);
            self.env.checker.ignores_pointers = true;
            self.env.agenda.after(Duration::ZERO, Event::Change(Box::new(Step::DeclareFeed)));
        }
    }

    pub(super) fn declare_feed(&mut self) {
        let usual =
            (self.changes.has_feed && !self.env.checker.is_feed_declared()).then_some(crate::check::FEED);
        let Some(feed) = usual.or_else(|| self.billing.as_ref()?.undeclared.first().copied()) else { return };
        self.tend_changes();
        let broker = self.nemesis.dice.index(self.brokers.len());
        let change = Change::DeclareFeed(feed, self.scenario.settings.shards);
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
