//! Having owners make a change once, and only to what it was meant for.
//!
//! A change takes three steps. Each owner gives a mark; this broker checks that the change is still wanted; and each
//! owner makes it, unless what it is about has changed since the mark. So however late the last step comes, it finds
//! things as they were while the change was wanted, or does nothing.

use probe::Bug;
use records::TopicName;
use records::intents::Call;
use topics::admin::{Condition, Outcome, Verb};

use super::author::Author;
use super::failure::{Failure, Kind};

impl Author<'_> {
    /// `is_wanted` fails if the change must not be made, and says false if it must wait. The outcomes are in the order
    /// of `topics`.
    pub(super) async fn change_if<F: Future<Output = Result<bool, Failure>>>(
        self,
        topics: &[TopicName],
        verb: &Verb,
        is_wanted: impl Fn() -> F,
    ) -> Result<Vec<Outcome>, Failure> {
        self.change_each_if(topics, &vec![verb; topics.len()], is_wanted).await
    }

    /// The same with a verb for each topic.
    pub(super) async fn change_each_if<F: Future<Output = Result<bool, Failure>>>(
        self,
        topics: &[TopicName],
        verbs: &[&Verb],
        is_wanted: impl Fn() -> F,
    ) -> Result<Vec<Outcome>, Failure> {
        let mut outcomes = vec![Outcome::Changed; topics.len()];
        let mut left: Vec<usize> = (0..topics.len()).collect();
        let mut wait = self.wait();
        loop {
            let marks = left.iter().map(|&index| (topics[index].clone(), Verb::Mark)).collect();
            let marks = self.0.ask_each(marks).await?;
            if is_wanted().await? {
                let (mut places, mut changes) = (Vec::new(), Vec::new());
                for (&index, mark) in left.iter().zip(marks) {
                    let Outcome::Mark(mark) = mark else { continue };
                    let verb = verbs[index];
                    let change = match verb {
                        Verb::Subscribe { .. } if probe::planted(Bug::ChangeIgnoresItsMark) => verb.clone(),
                        _ => Verb::If(Condition::Unchanged(mark), verb.clone().into()),
                    };
                    places.push(index);
                    changes.push((topics[index].clone(), change));
                }
                for (answer, index) in self.0.ask_each(changes).await?.into_iter().zip(places) {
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
    pub async fn change_all(self, topics: &[TopicName], verb: &Verb) -> Result<Vec<Outcome>, Failure> {
        self.change_if(topics, verb, || async { self.0.check_caller().await.and(Ok(true)) }).await
    }

    /// Changes a topic, or all its partitions, with those that it gets meanwhile. It waits for a deletion to end, or an
    /// owner could be left with a topic that the catalogue has forgotten.
    pub async fn change(self, topic: &TopicName, verb: &Verb) -> Result<Vec<Outcome>, Failure> {
        let mut outcomes = Vec::new();
        loop {
            let members = &self.members(topic).await?;
            if members.len() <= outcomes.len() {
                return Ok(outcomes);
            }
            let is_wanted = || async {
                if self.call(&topic.path(), Call::IsBeingDeleted).await? {
                    return Ok(false);
                }
                if !self.members(topic).await?.starts_with(members) {
                    return Err(Kind::Conflict.because(format!("{topic} has been made anew meanwhile")));
                }
                self.0.check_caller().await.and(Ok(true))
            };
            let more = self.change_if(&members[outcomes.len()..], verb, is_wanted).await?;
            outcomes.extend(more);
            if members[0] == *topic {
                return Ok(outcomes);
            }
        }
    }
}
