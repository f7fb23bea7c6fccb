//! All that a change can do to the world, or learn of it.

use std::pin::Pin;
use std::time::Duration;

use ledger::Time;
use records::TopicName;
use records::intents::{Call, IntentId, Reply};
use topics::admin::{Outcome, Verb};

use super::at_once::for_each;
use super::failure::Failure;

/// An answer that has yet to come.
pub type Pending<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// What a driver does for one request. A call that fails may take effect all the same, however late.
pub trait Surroundings: Sync {
    /// Asks the catalogue about the topic with this path.
    fn catalogue<'a>(&'a self, topic: &'a str, call: Call) -> Pending<'a, Result<Reply, Failure>>;

    /// Has the topic's owner carry out `verb`, waiting for a takeover if need be. An owner's refusal is a failure.
    fn ask<'a>(&'a self, topic: &'a TopicName, verb: Verb) -> Pending<'a, Result<Outcome, Failure>>;

    /// The same for many topics of one namespace, and verbs whose answers are short. The outcomes are in the requests' order.
    fn ask_each(&self, requests: Vec<(TopicName, Verb)>) -> Pending<'_, Result<Vec<Outcome>, Failure>> {
        Box::pin(for_each(requests, move |(topic, verb)| async move { self.ask(&topic, verb).await }))
    }

    /// Returns once no broker takes the partitions that it remembers to be current, unless it has heard what was last announced.
    fn await_heard<'a>(&'a self, namespace: &'a str) -> Pending<'a, Result<(), Failure>>;

    /// Fails if the caller may have given up, and repeated the request elsewhere.
    fn check_caller(&self) -> Pending<'_, Result<(), Failure>>;

    /// Returns after so long.
    fn sleep(&self, duration: Duration) -> Pending<'_, ()>;

    /// The time by the clock of [`Self::sleep`].
    fn time(&self) -> Time;

    /// How long the request lets others that change the same topic go first.
    fn patience(&self) -> Duration;

    /// A random one.
    fn fresh_id(&self) -> IntentId;
}
