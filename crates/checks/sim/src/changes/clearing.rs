//! Clearances of a namespace of a few plain topics, while those are made, subscribed to and deleted one by one.
//!
//! In the end no owner may have a topic that is not listed, and each subscription must be there or gone as the answers have said.

use std::collections::{BTreeMap, BTreeSet};

use control::changes::{Author, Failure, deletion};
use ledger::Level;
use metadata_core::catalogue::topics as catalogue;
use metadata_core::{at_once, in_force};
use records::TopicName;
use topics::MessageId;
use topics::admin::Verb;

use super::{Change, Record, run_now};
use crate::check::ensure;
use crate::drill::WARM_UP;
use crate::world::World;

pub const NAMESPACE: &str = "depots/closing";
const TOPICS: usize = 5;

fn topic(index: usize) -> TopicName {
    TopicName::from_path(&format!("{NAMESPACE}/depot-{index}")).expect("the name is well formed")
}

pub fn topics() -> Vec<TopicName> {
    (0..TOPICS).map(topic).collect()
}

pub async fn subscribe(author: Author<'_>, index: usize, number: usize) -> Result<(), Failure> {
    let (name, properties) = (number.to_string().into(), BTreeMap::new());
    author
        .change(&topic(index), &Verb::Subscribe { name, start: MessageId::EARLIEST, properties })
        .await
        .map(drop)
}

pub async fn delete(author: Author<'_>, index: usize) -> Result<(), Failure> {
    deletion::delete_plain(author, &topic(index), true).await
}

impl World {
    /// Asks a broker that runs for some change in the namespace.
    pub(super) fn change_namespace(&mut self, broker: usize) {
        let index = self.nemesis.dice.index(TOPICS);
        match self.nemesis.dice.index(8) {
            0..2 => self.clear(broker),
            2 => _ = self.begin_change(broker, Change::DeleteDepot(index)),
            _ => self.subscribe_to_depot(broker, index, true),
        }
    }

    /// One clearance, whose author may die, and requests that go on until its late calls have come.
    pub(crate) fn drill_clearance(&mut self) {
        probe::reached("fault: a namespace is cleared among other changes, as a drill");
        self.run_for(WARM_UP);
        // A topic that is made anew would hide one that its owner has kept.
        let makes_anew = self.nemesis.dice.chance(0.5);
        let clears_at: u32 = self.nemesis.dice.within(4..=12);
        for step in 0..clears_at + 30 {
            let (broker, index) =
                (self.nemesis.dice.index(self.brokers.len()), self.nemesis.dice.index(TOPICS));
            if self.brokers[broker].process().is_none() {
                continue;
            }
            if step == clears_at {
                self.clear(broker);
                if self.nemesis.dice.chance(0.4) {
                    self.crash_once_decided(broker);
                }
            } else if self.nemesis.dice.chance(0.1) {
                self.begin_change(broker, Change::DeleteDepot(index));
            } else {
                self.subscribe_to_depot(broker, index, step < clears_at || makes_anew);
            }
            self.tend_changes();
            let pause =
                self.nemesis.dice.micros(500..=if step.abs_diff(clears_at) < 4 { 30_000 } else { 400_000 });
            self.run_for(pause);
        }
    }

    fn clear(&mut self, broker: usize) {
        if at_once(in_force::level(&self.metadata.store)) >= Level::TWO {
            self.begin_change(broker, Change::Clear(self.scenario.settings.shards));
        }
    }

    fn subscribe_to_depot(&mut self, broker: usize, index: usize, may_create: bool) {
        if may_create {
            // It is refused if the topic exists or is being deleted, and the subscription is asked for all the same.
            _ = run_now(catalogue::create(&self.metadata.store, &topic(index).path(), 0));
            self.metadata.notify(&mut self.env);
        }
        self.begin_change(broker, Change::SubscribeToDepot(index, self.changes.history.len()));
    }

    /// `found` has the subscriptions of each topic, or `None` if its owner knows nothing of it.
    pub(super) fn judge_clearances(&self, found: &[Option<BTreeSet<usize>>]) {
        assert_eq!(found.len(), TOPICS);
        for (index, subscriptions) in found.iter().enumerate() {
            let is_listed =
                run_now(catalogue::partitions(&self.metadata.store, &topic(index).path(), false)).is_ok();
            ensure!(
                is_listed || subscriptions.is_none(),
                RightAnswer,
                "depot {index} is not listed, but its owner has it"
            );
        }
        let history = &self.changes.history;
        for made in history.iter().filter(|record| record.succeeded()) {
            let Change::SubscribeToDepot(index, number) = made.change else { continue };
            let ends_it = |record: &&Record| {
                (matches!(record.change, Change::Clear(_)) || record.change == Change::DeleteDepot(index))
                    && !record.ended_before(made)
            };
            let is_gone = history.iter().filter(ends_it).any(|it| it.succeeded() && made.ended_before(it));
            let may_be_gone = history.iter().any(|record| ends_it(&record));
            let has_it = found[index].as_ref().is_some_and(|all| all.contains(&number));
            ensure!(has_it || may_be_gone, RightAnswer, "depot {index} lacks subscription {number}");
            ensure!(
                !(has_it && is_gone),
                RightAnswer,
                "depot {index} has subscription {number}, which was deleted"
            );
        }
    }
}
