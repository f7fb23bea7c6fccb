use std::sync::Mutex;
use std::time::Duration;

use futures_util::FutureExt;
use ledger::{Revision, Time};
use records::intents::Reply;
use topics::admin::Mark;

use super::*;
use crate::changes::surroundings::{Pending, Surroundings};

const GROWTH: Growth = Growth { id: IntentId(1), from: 1, to: 2 };

/// A topic of one partition with the subscription `billing`, which its consumer deletes at the given moment.
struct World {
    deleted_once_listed: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_listed: bool,
    is_deleted: bool,
    has_copy: bool,
}

impl Surroundings for World {
    fn catalogue<'a>(&'a self, _: &'a str, call: Call) -> Pending<'a, Result<Reply, Failure>> {
        let mut state = self.state.lock().unwrap();
        let reply = match call {
            Call::Now => Reply::Revision(Revision(1)),
            Call::Partitions => Reply::Count(1 + u32::from(state.is_listed)),
            Call::BeginGrowth(..) | Call::FindGrowth => Reply::Growth(Some(GROWTH)),
            Call::IsBeingDeleted => Reply::Whether(false),
            Call::ListPartitions(..) => {
                (state.is_listed, state.is_deleted) = (true, true);
                Reply::Done(())
            }
            _ => Reply::Done(()),
        };
        async { Ok(reply) }.boxed()
    }

    fn ask<'a>(&'a self, topic: &'a TopicName, verb: Verb) -> Pending<'a, Result<Outcome, Failure>> {
        let mut state = self.state.lock().unwrap();
        let mut outcome = Outcome::Done;
        match verb.bare() {
            Verb::Mark => outcome = Outcome::Mark(Mark::default()),
            Verb::Inspect { .. } => {
                let has_it =
                    if topic.partition_index() == Some(0) { !state.is_deleted } else { state.has_copy };
                let subscriptions = has_it.then(billing).into_iter().collect();
                outcome = Outcome::Report(TopicReport { subscriptions, ..Default::default() }.into());
            }
            Verb::Subscribe { .. } => (state.has_copy, state.is_deleted) = (true, !self.deleted_once_listed),
            Verb::Unsubscribe { .. } => state.has_copy = false,
            _ => {}
        }
        async { Ok(outcome) }.boxed()
    }

    fn await_heard<'a>(&'a self, _: &'a str) -> Pending<'a, Result<(), Failure>> {
        async { Ok(()) }.boxed()
    }

    fn check_caller(&self) -> Pending<'_, Result<(), Failure>> {
        async { Ok(()) }.boxed()
    }

    fn sleep(&self, _: Duration) -> Pending<'_, ()> {
        unreachable!("nothing is in the growth's way")
    }

    fn time(&self) -> Time {
        Time(0)
    }

    fn patience(&self) -> Duration {
        Duration::ZERO
    }

    fn fresh_id(&self) -> IntentId {
        GROWTH.id
    }
}

fn billing() -> SubscriptionReport {
    SubscriptionReport {
        name: "billing".into(),
        durable: true,
        properties: BTreeMap::new(),
        kind: None,
        backlog: 0,
        backlog_messages: 0,
        backlog_bytes: 0,
        waiting_since: None,
        rate: Default::default(),
        dropped: Default::default(),
        oldest_stored_at: None,
        delayed: 0,
        acked_through: MessageId::EARLIEST,
        acked_ranges: 0,
        consumers: Vec::new(),
        dropped_entries: None,
    }
}

fn keeps_the_copy(deleted_once_listed: bool) -> bool {
    let world = World { deleted_once_listed, state: Mutex::default() };
    let topic = TopicName::parse("orders").unwrap();
    grow(Author(&world), &topic, 2).now_or_never().unwrap().unwrap();
    world.state.into_inner().unwrap().has_copy
}

#[test]
fn a_copy_is_taken_back_if_its_subscription_is_deleted_before_the_listing() {
    assert!(!keeps_the_copy(false));
}

/// The subscription may be made anew at any moment, and then relies on what the listed partition has under its name.
#[test]
fn nothing_is_taken_back_from_a_listed_partition() {
    assert!(keeps_the_copy(true));
}
