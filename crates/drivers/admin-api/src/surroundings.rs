//! The calls that [changes of several steps](control::changes) make: for a caller's request, and for nobody.

use std::future;
use std::sync::LazyLock;
use std::time::Duration;

use control::changes::unfinished::Janitor;
use control::changes::{Author, Failure, Kind, Pending, QUESTION_PATIENCE, Surroundings};
use ledger::Time;
use metadata::catalogue::{self, Service, Share, intents};
use records::intents::{Call, IntentId, Reply};
use records::{TopicName, namespace_of};
use tokio::time::{sleep, timeout};
use topics::admin::{Outcome, Verb};
use transport::Clock;

use crate::api::{Api, Broker};
use crate::owner::ask_lane;
use crate::retention;

static CLOCK: LazyLock<Clock> = LazyLock::new(Clock::start);

/// A broker has no credentials of its own with which to change another's topics, so without a caller it asks only its lanes.
struct Alone<'a> {
    broker: &'a dyn Broker,
    catalogue: Service,
}

/// Ends the deletions whose authors have fallen silent.
pub async fn end_abandoned_deletions(broker: &dyn Broker) {
    let mut janitor = Janitor::default();
    loop {
        sleep(Janitor::LOOK_EVERY).await;
        if let Some(catalogue) = broker.catalogue() {
            janitor.look(Author(&Alone { broker, catalogue })).await;
        }
    }
}

async fn carry_out(store: &Share, topic: &str, call: Call) -> Result<Reply, Failure> {
    intents::carry_out(store, topic, call).await.map_err(setback)
}

pub fn setback(failure: catalogue::Failure) -> Failure {
    match failure {
        catalogue::Failure::Store(error) => Kind::Unavailable.because(error),
        catalogue::Failure::Refused(refusal) => refusal.into(),
    }
}

impl Surroundings for Api {
    fn ask_each(&self, requests: Vec<(TopicName, Verb)>) -> Pending<'_, Result<Vec<Outcome>, Failure>> {
        Box::pin(async move { Ok(Api::ask_each(self, requests).await?) })
    }

    fn catalogue<'a>(&'a self, topic: &'a str, call: Call) -> Pending<'a, Result<Reply, Failure>> {
        Box::pin(carry_out(&self.store, topic, call))
    }

    fn ask<'a>(&'a self, topic: &'a TopicName, verb: Verb) -> Pending<'a, Result<Outcome, Failure>> {
        Box::pin(async move { Ok(Api::ask(self, topic, verb).await?) })
    }

    fn await_heard<'a>(&'a self, namespace: &'a str) -> Pending<'a, Result<(), Failure>> {
        Box::pin(async move {
            Ok(retention::await_heard(&*self.broker, &self.store, namespace, self.patience()).await?)
        })
    }

    fn check_caller(&self) -> Pending<'_, Result<(), Failure>> {
        Box::pin(async move { Ok(Api::check_caller(self).await?) })
    }

    fn sleep(&self, duration: Duration) -> Pending<'_, ()> {
        Box::pin(sleep(duration))
    }

    fn time(&self) -> Time {
        CLOCK.time()
    }

    fn patience(&self) -> Duration {
        self.broker.patience()
    }

    fn fresh_id(&self) -> IntentId {
        IntentId(rand::random())
    }
}

impl Surroundings for Alone<'_> {
    fn catalogue<'a>(&'a self, topic: &'a str, call: Call) -> Pending<'a, Result<Reply, Failure>> {
        let namespace = if topic.is_empty() { "" } else { namespace_of(topic) };
        Box::pin(async move { carry_out(&self.catalogue.share(namespace), topic, call).await })
    }

    fn ask<'a>(&'a self, topic: &'a TopicName, verb: Verb) -> Pending<'a, Result<Outcome, Failure>> {
        let answer = timeout(self.patience(), ask_lane(self.broker, topic, verb));
        Box::pin(async move { answer.await.map_err(|elapsed| Kind::Unavailable.because(elapsed)) })
    }

    fn await_heard<'a>(&'a self, namespace: &'a str) -> Pending<'a, Result<(), Failure>> {
        let store = self.catalogue.share(namespace);
        Box::pin(
            async move { Ok(retention::await_heard(self.broker, &store, namespace, self.patience()).await?) },
        )
    }

    fn check_caller(&self) -> Pending<'_, Result<(), Failure>> {
        Box::pin(future::ready(Ok(())))
    }

    fn sleep(&self, duration: Duration) -> Pending<'_, ()> {
        Box::pin(sleep(duration))
    }

    fn time(&self) -> Time {
        CLOCK.time()
    }

    fn patience(&self) -> Duration {
        QUESTION_PATIENCE
    }

    fn fresh_id(&self) -> IntentId {
        IntentId(rand::random())
    }
}
