//! An operator's change acts once, on what it was meant for.

use pulsar_wire::{CloseConsumer, SubType};
use records::TopicName;
use records::intents::IntentId;
use topics::MessageId;
use topics::admin::{Condition, Outcome, Request, RequestId, Verb};

use super::operator::{report, run};
use super::rig::*;

const DELETION: IntentId = IntentId(7);

/// The verb as a broker would send it now, however late it is to arrive.
fn marked(rig: &mut Rig, verb: Verb) -> Verb {
    let request = Request { topic: TopicName::parse(TOPIC).unwrap(), verb: Verb::Mark };
    rig.with(|topics, cx| topics.administer(RequestId(0), request, cx));
    let Some((_, Outcome::Mark(mark))) = rig.shared.outcomes.pop() else { panic!("a mark comes at once") };
    Verb::If(Condition::Unchanged(mark), verb.into())
}

fn hold(force: bool) -> Verb {
    Verb::Hold { deletion: DELETION, force, subscription: None }
}

fn delete() -> Verb {
    Verb::If(Condition::HeldFor(DELETION), Verb::Delete.into())
}

fn create(name: &str) -> Verb {
    Verb::Subscribe { name: name.into(), start: MessageId::EARLIEST, properties: [].into() }
}

fn skip(entries: u64) -> Verb {
    Verb::Skip { name: "billing".into(), entries }
}

fn backlog(rig: &mut Rig) -> u64 {
    report(rig).unwrap().subscriptions[0].backlog
}

#[test]
fn a_late_skip_passes_over_nothing_that_was_published_since() {
    let mut rig = Rig::new();
    run(&mut rig, create("billing"));
    rig.fill(3);
    let late = marked(&mut rig, skip(u64::MAX));
    rig.fill(2);
    assert_eq!(run(&mut rig, late), Outcome::Done);
    assert_eq!(backlog(&mut rig), 2);
}

#[test]
fn a_late_skip_does_nothing_once_it_has_been_repeated() {
    for takeover in [false, true] {
        let mut rig = Rig::new();
        run(&mut rig, create("billing"));
        rig.fill(5);
        let (late, repeat) = (marked(&mut rig, skip(2)), marked(&mut rig, skip(2)));
        assert_eq!(run(&mut rig, repeat), Outcome::Done);
        if takeover {
            rig.crash();
        }
        assert_eq!(run(&mut rig, late), Outcome::Changed);
        assert_eq!(backlog(&mut rig), 3);
    }
}

#[test]
fn a_late_deletion_spares_the_next_topic_or_subscription_of_that_name() {
    let mut rig = Rig::new();
    run(&mut rig, create("billing"));
    let unsubscribe = marked(&mut rig, Verb::Unsubscribe { name: "billing".into(), force: true });
    let late_hold = marked(&mut rig, hold(true));
    run(&mut rig, hold(true));
    assert_eq!(run(&mut rig, delete()), Outcome::Done);
    run(&mut rig, create("billing"));
    rig.fill(1);
    for late in [late_hold, delete(), unsubscribe] {
        assert_eq!(run(&mut rig, late), Outcome::Changed);
    }
    assert_eq!(backlog(&mut rig), 1);
}

#[test]
fn a_late_subscription_does_not_bring_a_deleted_topic_back() {
    let mut rig = Rig::new();
    let late = marked(&mut rig, create("billing"));
    assert_eq!(run(&mut rig, hold(true)), Outcome::UnusedTopic);
    assert_eq!(run(&mut rig, late), Outcome::Changed);
    assert_eq!(report(&mut rig), None);
}

#[test]
fn a_hold_outlives_its_owner_and_ends_with_the_first_attach_that_is_admitted() {
    for is_admitted in [false, true] {
        let mut rig = Rig::new();
        run(&mut rig, create("billing"));
        assert_eq!(run(&mut rig, hold(false)), Outcome::Done);
        rig.crash();
        if is_admitted {
            rig.produce(A, producer("p"));
            assert!(matches!(run(&mut rig, hold(false)), Outcome::Refused(_)));
            rig.crash();
        }
        assert_eq!(run(&mut rig, delete()), if is_admitted { Outcome::Changed } else { Outcome::Done });
    }
}

#[test]
fn what_had_clients_at_a_takeover_is_in_use_until_they_are_overdue() {
    let unsubscribe = |name: &str| Verb::Unsubscribe { name: name.into(), force: false };
    for has_consumer in [false, true] {
        let mut rig = Rig::new();
        run(&mut rig, create("idle"));
        if has_consumer {
            rig.consume(A, subscribe(SubType::Shared), 0);
        } else {
            rig.produce(A, producer("p"));
        }
        (0..2).for_each(|_| rig.crash());
        assert_eq!(run(&mut rig, hold(false)), Outcome::ClientsAwaited);
        if has_consumer {
            assert_eq!(run(&mut rig, unsubscribe("billing")), Outcome::ClientsAwaited);
        }
        assert_eq!(run(&mut rig, unsubscribe("idle")), Outcome::Done);
        (0..26).for_each(|_| rig.wait(5_000));
        rig.crash();
        assert_eq!(run(&mut rig, hold(false)), Outcome::Done);
    }
}

#[test]
fn a_client_that_has_left_is_not_awaited() {
    let mut rig = Rig::new();
    rig.consume(A, subscribe(SubType::Shared), 0);
    run(&mut rig, Verb::Unload);
    assert_eq!(run(&mut rig, hold(false)), Outcome::ClientsAwaited);
    rig.heard(A);
    rig.consume(A, subscribe(SubType::Shared), 0);
    rig.ask(A, CloseConsumer { consumer_id: subscribe(SubType::Shared).consumer_id, ..Default::default() });
    rig.crash();
    assert_eq!(run(&mut rig, hold(false)), Outcome::Done);
}
