//! An operator who meddles with topics while the faults go on.

use pulsar_wire::TopicName;
use shard::admin::{Id, Request, Verb};

use crate::host::Host;
use crate::world::World;

impl World {
    pub(super) fn meddle(&mut self, broker: usize) -> Option<()> {
        let dice = &mut self.nemesis.dice;
        let (topic, verb) = match dice.index(3) {
            0 => (dice.index(self.scenario.topics.len()), Verb::Unload),
            1 => (dice.index(self.scenario.topics.len()), Verb::Inspect { barrier: dice.chance(0.5) }),
            _ => {
                let (topic, name) = dice.pick_from(self.env.checker.subscriptions())?;
                let end = self.env.checker.end_of(*topic)?;
                let id = Id {
                    ledger: dice.within(1..=end.generation.0) as i64,
                    entry: dice.within(0..=end.entry) as i64,
                };
                (*topic, Verb::SeekId { name: name.into(), id })
            }
        };
        self.administer(broker, topic, verb)
    }

    /// Always the first topic, so that the others keep their true logs. One of them may get its ledger id.
    pub(super) fn delete_topic(&mut self, broker: usize) -> Option<()> {
        self.scenario.has_turnover.then(|| self.administer(broker, 0, Verb::Delete))?
    }

    fn administer(&mut self, broker: usize, topic: usize, verb: Verb) -> Option<()> {
        let topic = TopicName::parse(&self.scenario.topics[topic]).expect("the name is well formed");
        let is_awake = !self.paused.contains_key(&Host::Broker(broker));
        is_awake.then(|| {
            self.brokers[broker].administer(
                &mut self.env,
                Request { topic, verb },
                self.scenario.settings.shards,
            )
        })?
    }
}
