//! The calls that [changes of several steps](control::changes) make: for a caller's request, and for nobody.

use std::future;
use std::sync::LazyLock;
use std::time::Duration;

use control::changes::unfinished::Janitor;
use control::changes::{Author, Failure, Kind, Pending, QUESTION_PATIENCE, Surroundings, growth};
use ledger::Time;
use metadata::catalogue::{self, Service, Share, intents};
use records::intents::{Call, IntentId, Reply};
use records::{TopicName, namespace_of};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use topics::admin::{Outcome, Request, Verb};
use transport::Clock;

use crate::api::{Api, Broker};
use crate::owner::{ask_lane, relay_one};
use crate::retention;

static CLOCK: LazyLock<Clock> = LazyLock::new(Clock::start);

/// A broker that works for no caller.
struct Alone<'a> {
    broker: &'a dyn Broker,
    catalogue: Service,
    /// With these it asks other brokers too, as a node. Without them it asks only its own lanes.
    sockets: Option<&'a Semaphore>,
}

/// Ends the deletions whose authors have fallen silent.
pub async fn end_abandoned_deletions(broker: &dyn Broker) {
    let mut janitor = Janitor::default();
    loop {
        sleep(Janitor::LOOK_EVERY).await;
        if let Some(catalogue) = broker.catalogue() {
            janitor.look(Author(&Alone { broker, catalogue, sockets: None })).await;
        }
    }
}

/// Gives a partition the subscriptions that its shard may have lost. After a failure its lane asks again.
pub async fn inherit_again(broker: &dyn Broker, sockets: &Semaphore, heir: &TopicName) -> Outcome {
    let Some(catalogue) = broker.catalogue() else { return Outcome::NotNow };
    match growth::inherit_again(Author(&Alone { broker, catalogue, sockets: Some(sockets) }), heir).await {
        Ok(()) => Outcome::Done,
        Err(failure) => {
            tracing::warn!(%heir, ?failure, "a partition's clients wait until it has its topic's subscriptions");
            sleep(QUESTION_PATIENCE).await;
            Outcome::Interrupted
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
        Box::pin(carry_out_and_save(&self.store, topic, call, self.patience()))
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
        Box::pin(async move {
            carry_out_and_save(&self.catalogue.share(namespace), topic, call, self.patience()).await
        })
    }

    fn ask<'a>(&'a self, topic: &'a TopicName, verb: Verb) -> Pending<'a, Result<Outcome, Failure>> {
        Box::pin(async move {
            let Some(sockets) = self.sockets else {
                let answer = timeout(self.patience(), ask_lane(self.broker, topic, verb)).await;
                return answer.map_err(|elapsed| Kind::Unavailable.because(elapsed));
            };
            match relay_one(self.broker, sockets, Request { topic: topic.clone(), verb }).await {
                Outcome::Refused(reason) => Err(Kind::Refused.because(reason)),
                Outcome::Interrupted => Err(Kind::Unavailable.because(format!("{topic} does not answer"))),
                outcome => Ok(outcome),
            }
        })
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

async fn carry_out_and_save(
    store: &Share,
    topic: &str,
    call: Call,
    patience: Duration,
) -> Result<Reply, Failure> {
    let awaits_copies = call.awaits_copies();
    let reply = carry_out(store, topic, call).await?;
    if awaits_copies && timeout(patience, store.saved_by_a_quorum()).await.is_err() {
        return Err(
            Kind::Unavailable.because("too few storage nodes have saved the feed; repeat this once they run")
        );
    }
    Ok(reply)
}
