//! An operator who meddles with topics while the faults go on.

use ledger::WallTime;
use records::TopicName;
use topics::MessageId;
use topics::admin::{Request, Verb};

use crate::clock::START;
use crate::host::Host;
use crate::world::World;

impl World {
    pub(super) fn meddle(&mut self, broker: usize) -> Option<()> {
        let (dice, checker) = (&mut self.nemesis.dice, &self.env.checker);
        let topic = dice.index(self.scenario.topics.len());
        let name = dice.pick_from(checker.subscriptions_of(topic)).map(Into::into);
        let id = checker.end_of(topic).map(|end| MessageId {
            ledger: dice.within(1..=end.generation.0) as i64,
            // Three in four of these lie between two entries.
            entry: dice.within(0..=4 * end.entry) as i64,
        });
        let verb = match dice.index(9) {
            0 => Verb::Unload,
            1 => Verb::Inspect { barrier: dice.chance(0.7) },
            2 => Verb::LimitUnacked(dice.pick(&[None, Some(0), Some(1), Some(5)])),
            3 => Verb::PeekUnacked { name: name?, nth: dice.scale(1..=20) },
            4 => Verb::Skip { name: name?, entries: dice.pick(&[1, 5, u64::MAX, u64::MAX]) },
            5 if dice.chance(0.5) => Verb::Terminate,
            6 => Verb::Expire {
                name: name?,
                before: WallTime(START.0 + dice.within(0..=self.env.agenda.now().0) / 1000),
            },
            _ => Verb::SeekId { name: name?, id: id?, unacked: Vec::new() },
        };
        self.administer(broker, topic, verb)
    }

    /// Always the first topic, so that the others keep their true logs. One of them may get its ledger id.
    pub(super) fn delete_topic(&mut self, broker: usize) -> Option<()> {
        self.scenario.has_turnover.then_some(())?;
        if self.scenario.has_schemas && self.nemesis.dice.chance(0.5) {
            return self.delete_topic_in_use(broker);
        }
        self.administer(broker, 0, Verb::Delete)
    }

    /// Has every topic's owner report, so that the checker sees its counts of drops.
    pub fn ask_for_drops(&mut self) {
        if !self.env.checker.may_drop() {
            return;
        }
        for broker in 0..self.brokers.len() {
            for topic in 0..self.scenario.topics.len() {
                self.administer(broker, topic, Verb::Inspect { barrier: true });
            }
        }
        self.run_for(std::time::Duration::from_millis(500));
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
