//! The ways from a request to the [changes that take several steps](control::changes).

use ::topics::admin::{Outcome, TopicReport, Verb};
use control::changes::{Author, Wait};
use futures_util::TryFutureExt;
use ledger::Revision;
use metadata::catalogue;
use records::TopicName;

use crate::api::Api;
use crate::failure::Failure;
use crate::surroundings::setback;

impl Api {
    pub(crate) async fn change_all(
        &self,
        topics: &[TopicName],
        verb: &Verb,
    ) -> Result<Vec<Outcome>, Failure> {
        Ok(Author(self).change_all(topics, verb).await?)
    }

    pub(crate) async fn change(&self, topic: &TopicName, verb: &Verb) -> Result<Vec<Outcome>, Failure> {
        Ok(Author(self).change(topic, verb).await?)
    }

    pub(crate) async fn after_deletion<T, F: Future<Output = Result<T, catalogue::Failure>>>(
        &self,
        topic: &TopicName,
        request: impl Fn() -> F,
    ) -> Result<T, Failure> {
        Ok(Author(self).after_deletion(topic, || request().map_err(setback)).await?)
    }

    pub(crate) fn wait(&self) -> Wait<'_> {
        Author(self).wait()
    }

    /// An existing topic's partitions, or itself if it has none.
    pub async fn members(&self, topic: &TopicName) -> Result<Vec<TopicName>, Failure> {
        Ok(Author(self).members(topic).await?)
    }

    /// Fails unless the topic is partitioned.
    pub async fn partitions(&self, topic: &TopicName) -> Result<Vec<TopicName>, Failure> {
        Ok(Author(self).partitions(topic).await?)
    }

    /// A topic that no client has used yet has an empty report.
    pub async fn inspect(&self, topic: &TopicName, barrier: bool) -> Result<TopicReport, Failure> {
        Ok(Author(self).inspect(topic, barrier).await?)
    }

    /// A revision of the catalogue from before the caller could have given up.
    pub(crate) async fn asked_at(&self) -> Result<Revision, Failure> {
        Ok(Author(self).asked_at().await?)
    }
}
