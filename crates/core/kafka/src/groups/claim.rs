//! Having one partition held before a commit is written. Nothing here loosens a hold.

use std::task::Poll;

use kafka_protocol::ResponseError as Code;
use probe::Bug;
use records::catalogue::{Answer, Question, Refusal};
use topics::admin::Mark;
use topics::groups::{Followed, Hold};
use topics::stored::{Commit, GroupPartition, GroupRecord, Release};

use super::visit::AtHome;
use crate::homes::holds::{letter, letter_to};

/// One partition's offset, or its stand-in.
pub struct Claim {
    pub partition: GroupPartition,
    pub commit: Commit,
    wait: Wait,
}

enum Wait {
    /// For the owner's answer to the question with this number.
    Hold(u64),
    /// For the catalogue to say whether the topic exists, since its shard did not have it at this mark.
    Catalogue(u64, Mark),
    /// For the owner to have made it.
    Creation(u64),
    Nothing,
}

impl Claim {
    /// Asks for the hold of a commit that is to be written.
    pub fn new(partition: GroupPartition, commit: Commit, at: &mut AtHome) -> Self {
        at.homes.follows.pin(at.session.client, (at.key.clone(), partition.clone()));
        if at.commits(|commits| !commits.contains_key(&partition)) {
            // The commit may fail, and its hold must then end.
            let release = Release { topic: commit.topic.clone(), serial: commit.serial };
            at.change(GroupRecord::Releasing(partition.clone(), release));
        }
        let wait = if probe::planted(Bug::CommitBeforeHold) { Wait::Nothing } else { ask(&commit, at) };
        Self { partition, commit, wait }
    }

    /// Asks whether a commit that was written earlier is still in its topic. If not, that commit goes.
    pub fn check(partition: GroupPartition, commit: Commit, at: &mut AtHome) -> Self {
        Self { wait: ask(&commit, at), partition, commit }
    }

    pub fn poll(&mut self, at: &mut AtHome) -> Poll<Result<(), Code>> {
        match self.wait {
            Wait::Hold(number) => match at.homes.follows.answer(at.session.client, number) {
                None => return Poll::Pending,
                Some(Followed::Done(ordinal) | Followed::WasEmpty(ordinal, _)) => {
                    self.commit.ordinal = Some(ordinal)
                }
                Some(Followed::Refused | Followed::Saved) => {
                    let what =
                        "a topic that has no room for its subscription, or on which another uses the name";
                    return Poll::Ready(Err(at.cx.report_shortage(what)));
                }
                Some(Followed::Gone) => {
                    if self.earlier(at).is_some_and(|earlier| earlier.serial == self.commit.serial) {
                        at.change(GroupRecord::Uncommitted(self.partition.clone()));
                    }
                    return Poll::Ready(Err(Code::UnknownTopicOrPartition));
                }
                Some(Followed::NoTopic(mark)) => {
                    let question = Question::Partitions {
                        topic: self.commit.topic.path().as_ref().into(),
                        may_create: false,
                    };
                    self.wait = Wait::Catalogue(at.cx.ask(at.session.client, question), mark);
                    return Poll::Pending;
                }
            },
            Wait::Catalogue(number, mark) => match at.session.answers.remove(&number) {
                None => return Poll::Pending,
                Some(Some(Answer::Partitions(0))) if probe::planted(Bug::UnusedPartitionIsNotHeld) => {}
                Some(Some(Answer::Partitions(0))) => {
                    let later = (Hold::Later(mark), self.commit.serial);
                    let follow = letter_to(&self.commit.topic, at.key, later, at.cx);
                    self.wait = Wait::Creation(at.homes.follows.ask(at.session.client, follow, at.cx));
                    return Poll::Pending;
                }
                Some(Some(Answer::Refused(Refusal::NotFound(_)))) => {
                    return Poll::Ready(Err(Code::UnknownTopicOrPartition));
                }
                Some(_) => return Poll::Ready(Err(Code::CoordinatorLoadInProgress)),
            },
            Wait::Creation(number) => {
                match at.homes.follows.answer(at.session.client, number) {
                    Some(Followed::Refused) => {
                        return Poll::Ready(Err(at.cx.report_shortage("room for a topic")));
                    }
                    Some(_) => self.wait = ask(&self.commit, at),
                    None => {}
                }
                return Poll::Pending;
            }
            Wait::Nothing => {}
        }
        self.wait = Wait::Nothing;
        Poll::Ready(Ok(()))
    }

    /// The partition's record, if that is of the very topic which is held now.
    pub fn predecessor(&self, at: &mut AtHome) -> Option<Commit> {
        self.earlier(at).filter(|it| it.topic == self.commit.topic && it.ordinal == self.commit.ordinal)
    }

    pub fn write(&self, at: &mut AtHome) {
        let earlier = self.earlier(at);
        // One that has come meanwhile counts as the later.
        let is_overtaken = earlier.as_ref().is_some_and(|earlier| earlier.serial > self.commit.serial);
        // Clients repeat their commits every few seconds, even for partitions on which nothing happens.
        let is_repeat =
            earlier.is_some_and(|earlier| Commit { serial: self.commit.serial, ..earlier } == self.commit);
        if !is_overtaken && !is_repeat {
            at.change(GroupRecord::Committed(self.partition.clone(), self.commit.clone()));
        }
    }

    /// Any member's commit counts as later than a stand-in, even one that was on its way already.
    pub fn stand_in(&self, at: &mut AtHome) {
        if self.earlier(at).is_none() {
            let commit = Commit { serial: Default::default(), ..self.commit.clone() };
            at.change(GroupRecord::Committed(self.partition.clone(), commit));
        }
    }

    fn earlier(&self, at: &mut AtHome) -> Option<Commit> {
        at.commits(|commits| commits.get(&self.partition).cloned())
    }
}

fn ask(commit: &Commit, at: &mut AtHome) -> Wait {
    let follow = letter(at.key, commit, Hold::at_least, at.cx);
    Wait::Hold(at.homes.follows.ask(at.session.client, follow, at.cx))
}
