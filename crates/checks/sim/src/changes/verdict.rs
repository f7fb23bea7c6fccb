//! What must hold once the requests have ended, nothing is held up any more, and an interrupted growth has been repeated.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use control::changes::{Author, Failure, members_of};
use metadata_core::catalogue::{deletions, growths, topics as catalogue};
use topics::admin::{Outcome, Verb};

use super::calls::run_now;
use super::{Change, PARTITIONS_MAX, PATH, Record, topic};
use crate::check::ensure;
use crate::world::World;

/// How often the operator repeats a request that fails in the healed cluster, as one may whose owner is moving.
const ATTEMPTS: usize = 5;

/// The subscriptions of each partition that there could be, and then of each depot. `None` if its owner knows nothing of it.
#[derive(Clone, Default)]
pub struct Audit(Arc<Mutex<Vec<Option<BTreeSet<usize>>>>>);

impl Audit {
    pub async fn take(self, author: Author<'_>) -> Result<(), Failure> {
        let partitions = [members_of(&topic(), PARTITIONS_MAX)?, super::clearing::topics()].concat();
        let outcomes = author.ask_all(&partitions, &Verb::Inspect { barrier: true }).await?;
        let subscriptions = |outcome| match outcome {
            Outcome::Report(report) => {
                Some(report.subscriptions.iter().map(|it| it.name.parse().unwrap()).collect())
            }
            _ => None,
        };
        *self.0.lock().unwrap() = outcomes.into_iter().map(subscriptions).collect();
        Ok(())
    }
}

impl Record {
    pub(super) fn succeeded(&self) -> bool {
        matches!(self.ended, Some((_, true)))
    }

    pub(super) fn ended_before(&self, other: &Self) -> bool {
        self.ended.is_some_and(|(at, _)| at < other.began)
    }
}

impl World {
    pub fn judge_changes(&mut self) {
        if self
            .changes
            .history
            .iter()
            .all(|record| matches!(record.change, Change::DeclareFeed(..) | Change::Janitor))
        {
            return;
        }
        // Until then the catalogue rightly refuses a growth, and every attempt could fall into that moment.
        self.demand("after healing", |world| {
            world.metadata.roll().is_none().then(|| "nobody vouches for the store's term".into())
        });
        self.demand("after healing", Self::unfinished_change);
        if let Ok(Some(growth)) = run_now(growths::find(&self.metadata.store, PATH)) {
            probe::reached("change: the operator repeats an interrupted growth");
            self.insist_on(Change::Grow(growth.value.to));
        }
        self.insist_on(Change::Audit);
        let listed = run_now(catalogue::partitions(&self.metadata.store, PATH, false)).unwrap_or(0) as usize;
        let mut found = self.changes.audit.0.lock().unwrap().clone();
        self.judge_clearances(&found.split_off(PARTITIONS_MAX as usize));
        for (index, subscriptions) in found.iter().enumerate() {
            ensure!(
                index < listed || subscriptions.is_none(),
                RightAnswer,
                "partition {index} is not listed, but its owner has it"
            );
        }
        let history = &self.changes.history;
        for made in history.iter().filter(|record| record.succeeded()) {
            let Change::Subscribe(number) = made.change else { continue };
            let ends_it = |record: &&Record| {
                record.change == Change::Unsubscribe(number)
                    || (record.change == Change::Delete && !record.ended_before(made))
            };
            let is_gone = history.iter().filter(ends_it).any(|it| it.succeeded() && made.ended_before(it));
            let may_be_gone = history.iter().any(|record| ends_it(&record));
            for (index, subscriptions) in found.iter().enumerate().take(listed) {
                let has_it = subscriptions.as_ref().is_some_and(|all| all.contains(&number));
                ensure!(has_it || may_be_gone, RightAnswer, "partition {index} lacks subscription {number}");
                ensure!(
                    !(has_it && is_gone),
                    RightAnswer,
                    "partition {index} has subscription {number}, which was deleted"
                );
            }
        }
    }

    fn unfinished_change(&mut self) -> Option<String> {
        let request = self.changes.tasks.iter().find(|(_, task)| !task.is_alone);
        let deletion = run_now(deletions::all(&self.metadata.store)).map(|mut all| all.pop());
        match (request, deletion) {
            (Some((number, _)), _) => Some(format!("change {number} has no answer")),
            (None, Ok(None)) => (self.changes.held_up > 0).then(|| "a call is held up".into()),
            (None, deletion) => Some(format!("a deletion is left: {deletion:?}")),
        }
    }

    fn insist_on(&mut self, change: Change) {
        let has_succeeded = (0..ATTEMPTS).any(|_| {
            let Some(broker) = self.brokers.iter().position(|broker| broker.process().is_some()) else {
                self.run_for(Duration::from_secs(10));
                return false;
            };
            let number = self.begin_change(broker, change);
            self.demand("after healing", Self::unfinished_change);
            self.changes.history[number].succeeded()
        });
        ensure!(has_succeeded, Progress, "{change:?} fails in the healed cluster");
    }
}
