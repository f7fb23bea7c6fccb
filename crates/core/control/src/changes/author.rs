//! The small steps of which changes are made.

use std::fmt::Display;
use std::time::Duration;

use ledger::{Revision, Time, Versioned};
use records::intents::{Call, Deletion, Growth, Reply, Start};
use records::{TopicName, TopicPath};
use topics::admin::{Outcome, TopicReport, Verb};

use super::failure::{Failure, Kind};
use super::surroundings::Surroundings;

/// A question can be asked again. So it need not wait for a frozen owner, whose successor is soon ready.
pub const QUESTION_PATIENCE: Duration = Duration::from_secs(3);
/// The pause before something that could not be done yet is tried again.
pub const RETRY: Duration = Duration::from_millis(25);

/// A broker, as it works on one request.
#[derive(Clone, Copy)]
pub struct Author<'a>(pub &'a dyn Surroundings);

/// How long a request lets others that change the same topic go first.
pub struct Wait<'a> {
    world: &'a dyn Surroundings,
    until: Time,
}

/// What one kind of [`Reply`] holds.
pub(super) trait Replied {
    fn from(reply: Reply) -> Self;
}

macro_rules! replied {
    ($($variant:ident($type:ty)),*) => {$(
        impl Replied for $type {
            fn from(reply: Reply) -> Self {
                let Reply::$variant(value) = reply else { panic!("{reply:?} answers another call") };
                value
            }
        }
    )*};
}

replied!(
    Done(()),
    Revision(Revision),
    Count(u32),
    Whether(bool),
    Growth(Option<Growth>),
    Start(Start),
    Reservation(Option<Revision>),
    OlderTopics(records::feed::OlderTopics),
    Deletion(Option<Deletion>),
    Deletions(Vec<(TopicPath, Versioned<Deletion>)>)
);

impl<'a> Author<'a> {
    pub(super) async fn call<T: Replied>(self, path: &str, call: Call) -> Result<T, Failure> {
        self.0.catalogue(path, call).await.map(T::from)
    }

    /// A revision of the catalogue from before the caller could have given up.
    pub async fn asked_at(self) -> Result<Revision, Failure> {
        let now = self.call("", Call::Now).await?;
        self.0.check_caller().await.and(Ok(now))
    }

    /// Has each topic's owner carry out `verb`.
    pub async fn ask_all(self, topics: &[TopicName], verb: &Verb) -> Result<Vec<Outcome>, Failure> {
        self.0.ask_each(topics.iter().map(|topic| (topic.clone(), verb.clone())).collect()).await
    }

    /// A topic that no client has used yet has an empty report.
    pub async fn inspect(self, topic: &TopicName, barrier: bool) -> Result<TopicReport, Failure> {
        let Outcome::Report(report) = self.0.ask(topic, Verb::Inspect { barrier }).await? else {
            return Ok(TopicReport::default());
        };
        Ok(*report)
    }

    /// An existing topic's partitions, or itself if it has none.
    pub async fn members(self, topic: &TopicName) -> Result<Vec<TopicName>, Failure> {
        members_of(topic, self.call(&topic.path(), Call::Partitions).await?)
    }

    /// Its name does not tell, since an earlier build may have given such a name to a topic.
    pub async fn is_feed(self, topic: &TopicName) -> Result<bool, Failure> {
        Ok(records::feed::is_feed(topic.as_str()) && self.call(&topic.path(), Call::IsFeed).await?)
    }

    /// Fails unless the topic is partitioned.
    pub async fn partitions(self, topic: &TopicName) -> Result<Vec<TopicName>, Failure> {
        let members = self.members(topic).await?;
        let not_partitioned = || Kind::Missing.because(format!("{topic} is not partitioned"));
        (members[0] != *topic).then_some(members).ok_or_else(not_partitioned)
    }

    /// Repeats a request to the catalogue for as long as a deletion is in its way.
    pub async fn after_deletion<T, F: Future<Output = Result<T, Failure>>>(
        self,
        topic: &TopicName,
        request: impl Fn() -> F,
    ) -> Result<T, Failure> {
        let wait = self.wait();
        loop {
            match request().await {
                Err(Failure { kind: Kind::Postponed, .. }) => wait.for_others(topic).await?,
                answer => return answer,
            }
            self.0.check_caller().await?;
        }
    }

    /// A wait that begins now.
    pub fn wait(self) -> Wait<'a> {
        Wait { world: self.0, until: self.0.time() + self.0.patience() }
    }
}

impl Wait<'_> {
    /// Pauses before the next attempt, or fails if there have been enough.
    pub async fn for_others(&self, topic: &(impl Display + Sync)) -> Result<(), Failure> {
        if self.world.time() >= self.until {
            return Err(Kind::Unavailable.because(format!("another request is changing {topic}; try again")));
        }
        self.world.sleep(RETRY).await;
        Ok(())
    }
}

/// The names of so many partitions of a topic, or its own if that is none.
pub fn members_of(topic: &TopicName, partitions: u32) -> Result<Vec<TopicName>, Failure> {
    records::partitions::members(&topic.path(), partitions)
        .map(|path| TopicName::from_path(&path).map_err(|error| Kind::Refused.because(error)))
        .collect()
}
