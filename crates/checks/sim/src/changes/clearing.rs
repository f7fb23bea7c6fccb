//! Clearances of a namespace of a few plain topics, while those are made, subscribed to and deleted one by one.
//!
//! In the end no owner may have a topic that is not listed, and each subscription must be there or gone as the answers have said.

use std::collections::BTreeMap;

use control::changes::{Author, Failure, deletion};
use ledger::Level;
use metadata_core::catalogue::topics as catalogue;
use metadata_core::{at_once, in_force};
use records::TopicName;
use topics::MessageId;
use topics::admin::Verb;

use super::{Change, Record, run_now};
use crate::check::ensure;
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
        let may_clear = at_once(in_force::level(&self.metadata.store)) >= Level::TWO;
        let index = self.nemesis.dice.index(TOPICS);
        let change = match self.nemesis.dice.index(8) {
            0..2 if may_clear => Change::Clear(self.scenario.settings.shards),
            2 => Change::DeleteDepot(index),
            _ => {
                // It is refused if the topic exists or is being deleted, and the subscription is asked for all the same.
                _ = run_now(catalogue::create(&self.metadata.store, &topic(index).path(), 0));
                self.metadata.notify(&mut self.env);
                Change::SubscribeToDepot(index, self.changes.history.len())
            }
        };
        self.begin_change(broker, change);
    }

    /// `found` has the subscriptions of each topic, or `None` if its owner knows nothing of it.
    pub(super) fn judge_clearances(&self, found: &[Option<std::collections::BTreeSet<usize>>]) {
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
