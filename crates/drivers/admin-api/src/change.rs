//! Having owners make a change once, and only to what it was meant for.
//!
//! A change takes three steps. Each owner gives a mark; this broker checks that the change is still wanted; and each
//! owner makes it, unless what it is about has changed since the mark. So however late the last step comes, it finds
//! things as they were while the change was wanted, or does nothing.

use ::topics::admin::{Condition, Outcome, Verb};
use metadata::catalogue::{self, deletions};
use records::TopicName;
use records::catalogue::Refusal;
use tokio::time::{Instant, sleep};

use crate::api::Api;
use crate::failure::Failure;
use crate::owner::RETRY;

impl Api {
    /// `is_wanted` fails if the change must not be made, and says false if it must wait. The outcomes are in the order
    /// of `topics`.
    pub(crate) async fn change_if<F: Future<Output = Result<bool, Failure>>>(
        &self,
        topics: &[TopicName],
        verb: &Verb,
        is_wanted: impl Fn() -> F,
    ) -> Result<Vec<Outcome>, Failure> {
        let mut outcomes = vec![Outcome::Changed; topics.len()];
        let mut left: Vec<usize> = (0..topics.len()).collect();
        let mut wait = self.wait();
        loop {
            let marks = left.iter().map(|&index| (topics[index].clone(), Verb::Mark)).collect::<Vec<_>>();
            let marks = self.ask_each(marks).await?;
            if is_wanted().await? {
                let (mut places, mut changes) = (Vec::new(), Vec::new());
                for (&index, mark) in left.iter().zip(marks) {
                    let Outcome::Mark(mark) = mark else { continue };
                    places.push(index);
                    changes.push((
                        topics[index].clone(),
                        Verb::If(Condition::Unchanged(mark), verb.clone().into()),
                    ));
                }
                for (answer, index) in self.ask_each(changes).await?.into_iter().zip(places) {
                    outcomes[index] = answer;
                }
            }
            let before = left.len();
            left.retain(|&index| outcomes[index] == Outcome::Changed);
            let Some(&first) = left.first() else { return Ok(outcomes) };
            if left.len() < before {
                wait = self.wait();
            }
            wait.for_others(&topics[first]).await?;
        }
    }

    /// For a verb that creates no topic. It is wanted for as long as the caller waits.
    pub(crate) async fn change_all(
        &self,
        topics: &[TopicName],
        verb: &Verb,
    ) -> Result<Vec<Outcome>, Failure> {
        self.change_if(topics, verb, || async { self.check_caller().await.and(Ok(true)) }).await
    }

    /// Changes a topic, or all its partitions, with those that it gets meanwhile. It waits for a deletion to end, or an
    /// owner could be left with a topic that the catalogue has forgotten.
    pub(crate) async fn change(&self, topic: &TopicName, verb: &Verb) -> Result<Vec<Outcome>, Failure> {
        let mut outcomes = Vec::new();
        loop {
            let members = &self.members(topic).await?;
            if members.len() <= outcomes.len() {
                return Ok(outcomes);
            }
            let is_wanted = || async {
                if deletions::is_under_way(&self.store, &topic.path()).await? {
                    return Ok(false);
                }
                if !self.members(topic).await?.starts_with(members) {
                    return Err(Failure::conflict(format!("{topic} has been made anew meanwhile")));
                }
                self.check_caller().await.and(Ok(true))
            };
            let more = self.change_if(&members[outcomes.len()..], verb, is_wanted).await?;
            outcomes.extend(more);
            if members[0] == *topic {
                return Ok(outcomes);
            }
        }
    }

    /// Repeats a request to the catalogue for as long as a deletion is in its way.
    pub(crate) async fn after_deletion<T, F: Future<Output = Result<T, catalogue::Failure>>>(
        &self,
        topic: &TopicName,
        request: impl Fn() -> F,
    ) -> Result<T, Failure> {
        let wait = self.wait();
        loop {
            match request().await {
                Err(catalogue::Failure::Refused(Refusal::NotNow(_))) => wait.for_others(topic).await?,
                answer => return Ok(answer?),
            }
            self.check_caller().await?;
        }
    }

    pub(crate) fn wait(&self) -> Wait {
        Wait { until: Instant::now() + self.broker.patience() }
    }
}

/// How long a request lets others that change the same topic go first.
pub struct Wait {
    until: Instant,
}

impl Wait {
    pub async fn for_others(&self, topic: &TopicName) -> Result<(), Failure> {
        if Instant::now() >= self.until {
            return Err(Failure::unavailable(format!("another request is changing {topic}; try again")));
        }
        sleep(RETRY).await;
        Ok(())
    }
}
