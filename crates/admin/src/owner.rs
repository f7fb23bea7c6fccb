//! Reaching a topic's owner, through this broker's lane or another broker's HTTP port.
//!
//! Pulsar redirects its caller instead. But a request about a partitioned topic needs many owners, so
//! a broker must be able to ask them itself, and then no caller needs to reach more than one.

use std::time::Duration;

use axum::Json;
use axum::http::header;
use futures_util::{StreamExt, TryStreamExt, stream};
use metadata::catalogue::topics;
use net::call::{self, ureq};
use net::credentials;
use pulsar_wire::TopicName;
use shard::admin::{Location, Outcome, Request, TopicReport, Verb};
use smol_str::SmolStr;
use tokio::time::{sleep, timeout};

use crate::api::{Api, Body, DONE, Done};
use crate::failure::Failure;
use crate::path::{Names, escape};

/// Within the tools' own timeout of a minute.
const PATIENCE: Duration = Duration::from_secs(20);
/// A question can be asked again. So it need not wait for a frozen owner, whose successor is soon ready.
const QUESTION_PATIENCE: Duration = Duration::from_secs(3);
/// Of a topic's partitions, or a namespace's topics.
const AT_ONCE: usize = 16;
const RETRY: Duration = Duration::from_millis(25);
const UNCERTAIN: &str =
    "the topic's owner did not answer, and may or may not have done it; check, and try again";

impl Api {
    /// Has the topic's owner carry out `verb`, waiting for a takeover if need be.
    pub async fn ask(&self, topic: &TopicName, verb: Verb) -> Result<Outcome, Failure> {
        let until_answered = async {
            loop {
                let outcome = match self.ask_lane(topic, verb.clone()).await {
                    Outcome::At(owner) if verb != Verb::Locate => self.forward(&owner, topic, &verb).await,
                    outcome => outcome,
                };
                match outcome {
                    Outcome::At(_) if verb == Verb::Locate => return outcome,
                    Outcome::At(_) | Outcome::NotNow => sleep(RETRY).await,
                    _ => return outcome,
                }
            }
        };
        match timeout(PATIENCE, until_answered).await {
            Ok(Outcome::Refused(reason)) => Err(Failure::refused(format!("{topic}: {reason}"))),
            Ok(Outcome::Interrupted) | Err(_) => Err(Failure::unavailable(UNCERTAIN)),
            Ok(outcome) => Ok(outcome),
        }
    }

    pub async fn ask_all(&self, topics: &[TopicName], verb: &Verb) -> Result<Vec<Outcome>, Failure> {
        for_each(topics, |topic| self.ask(topic, verb.clone())).await
    }

    pub async fn ask_every_subscription(&self, topics: &[TopicName], verb: impl Fn(SmolStr) -> Verb) -> Done {
        let reports = self.inspect_all(topics, true).await?;
        let mut requests = Vec::new();
        for (topic, report) in topics.iter().zip(reports) {
            let durable = report.subscriptions.into_iter().filter(|subscription| subscription.durable);
            requests.extend(durable.map(|subscription| (topic, verb(subscription.name))));
        }
        for_each(requests, |(topic, verb)| self.ask(topic, verb)).await.and(DONE)
    }

    pub async fn inspect_all(
        &self,
        topics: &[TopicName],
        barrier: bool,
    ) -> Result<Vec<TopicReport>, Failure> {
        for_each(topics, |topic| self.inspect(topic, barrier)).await
    }

    /// A topic that no client has used yet has an empty report.
    pub async fn inspect(&self, topic: &TopicName, barrier: bool) -> Result<TopicReport, Failure> {
        Ok(match self.ask(topic, Verb::Inspect { barrier }).await? {
            Outcome::Report(report) => *report,
            _ => TopicReport::default(),
        })
    }

    /// An existing topic's partitions, or itself if it has none.
    pub async fn members(&self, topic: &TopicName) -> Result<Vec<TopicName>, Failure> {
        members_of(topic, topics::partitions(&self.store, &topic.path(), false).await?)
    }

    /// Fails unless the topic is partitioned.
    pub async fn partitions(&self, topic: &TopicName) -> Result<Vec<TopicName>, Failure> {
        let members = self.members(topic).await?;
        (members[0] != *topic)
            .then_some(members)
            .ok_or_else(|| Failure::missing(format!("{topic} is not partitioned")))
    }

    /// Fails unless this is an existing plain topic, or one partition.
    pub async fn check_single(&self, topic: &TopicName) -> Result<(), Failure> {
        let reason = || format!("{topic} is partitioned; name a partition, or ask for partitioned-stats");
        (self.members(topic).await?[0] == *topic).then_some(()).ok_or_else(|| Failure::missing(reason()))
    }

    async fn ask_lane(&self, topic: &TopicName, verb: Verb) -> Outcome {
        self.broker.ask(Request { topic: topic.clone(), verb }).await.unwrap_or(Outcome::NotNow)
    }

    async fn forward(&self, owner: &Location, topic: &TopicName, verb: &Verb) -> Outcome {
        let (domain, namespace, name) = (topic.domain(), topic.namespace(), escape(topic.local_name()));
        let url =
            format!("http://{}:{}/admin/v2/{domain}/{namespace}/{name}/owner", owner.host, owner.http_port);
        let is_question = matches!(verb, Verb::Inspect { .. });
        let patience = if is_question { QUESTION_PATIENCE } else { PATIENCE };
        let mut request = call::http(patience).post(credentials::secured(&url));
        if let Some(credentials) = &self.authorization {
            request = request.header(header::AUTHORIZATION, credentials);
        }
        let body = serde_json::to_vec(verb).expect("a verb is plain data");
        let call = move || request.send(&body)?.into_body().into_with_config().read_to_vec();
        match tokio::task::spawn_blocking(call).await.expect("a panic ends the process") {
            Ok(json) => serde_json::from_slice(&json).unwrap_or(Outcome::Interrupted),
            Err(ureq::Error::Io(error)) if error.kind() == std::io::ErrorKind::ConnectionRefused => {
                Outcome::NotNow
            }
            Err(ureq::Error::StatusCode(status @ 400..500)) => Outcome::Refused(format!(
                "its owner answers {status}; do all brokers have the same token keys?"
            )),
            Err(_) if is_question => Outcome::NotNow,
            Err(_) => Outcome::Interrupted,
        }
    }
}

/// Does a few at a time, and stops at the first failure. The results are in the items' order.
pub fn for_each<I: IntoIterator, T, F: Future<Output = Result<T, Failure>>>(
    items: I,
    work: impl FnMut(I::Item) -> F,
) -> impl Future<Output = Result<Vec<T>, Failure>> {
    stream::iter(items.into_iter().map(work).collect::<Vec<_>>()).buffered(AT_ONCE).try_collect()
}

pub fn members_of(topic: &TopicName, partitions: u32) -> Result<Vec<TopicName>, Failure> {
    topics::members(&topic.path(), partitions)
        .iter()
        .map(|path| TopicName::from_path(path).map_err(Failure::refused))
        .collect()
}

/// The other end of [`Api::forward`]. It passes nothing on, so stale views cannot make a loop.
pub async fn serve(api: Api, names: Names, Body(verb): Body<Verb>) -> Json<Outcome> {
    Json(api.ask_lane(&names.topic, verb).await)
}
