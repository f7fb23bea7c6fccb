//! An operator's change acts once, on what it was meant for.

use pulsar_wire::{AckId, CloseConsumer, CloseProducer, Seek, SubType, Subscribe};
use records::TopicName;
use records::intents::IntentId;
use topics::admin::{Condition, Outcome, Request, RequestId, Verb};
use topics::{ClientId, MessageId};

use super::compaction::{AT_ONCE, retain};
use super::operator::{report, run};
use super::rig::*;

const DELETION: IntentId = IntentId(7);

/// The verb as a broker would send it now, however late it is to arrive.
pub(super) fn marked(rig: &mut Rig, verb: Verb) -> Verb {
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

fn named(name: &str) -> Subscribe {
    Subscribe { consumer_name: name.into(), ..subscribe(SubType::Shared) }
}

/// Attaches a producer or a consumer of this name.
fn arrive(rig: &mut Rig, client: ClientId, name: &str, is_consumer: bool) {
    rig.heard(client);
    if is_consumer {
        rig.consume(client, named(name), 0);
    } else {
        rig.produce(client, producer(name));
    }
}

fn leave(rig: &mut Rig, client: ClientId) {
    rig.ask(client, CloseConsumer::default());
    rig.ask(client, CloseProducer::default());
}

#[test]
fn only_the_return_of_all_that_were_cut_off_ends_the_wait_for_them() {
    for is_consumer in [false, true] {
        for (comers, is_over) in [
            (&["visitor"][..], false),
            (&["east"], false),
            (&["east", "visitor"], false),
            (&["west", "east"], true),
        ] {
            let mut rig = Rig::new();
            arrive(&mut rig, A, "east", is_consumer);
            arrive(&mut rig, B, "west", is_consumer);
            rig.crash();
            for (client, name) in [A, B].into_iter().zip(comers) {
                arrive(&mut rig, client, name, is_consumer);
            }
            [A, B].into_iter().for_each(|client| leave(&mut rig, client));
            let expected = if is_over { Outcome::Done } else { Outcome::ClientsAwaited };
            assert_eq!(run(&mut rig, hold(false)), expected, "{comers:?}");
        }
    }
}

#[test]
fn a_client_that_came_between_two_takeovers_is_awaited_too() {
    let mut rig = Rig::new();
    arrive(&mut rig, A, "east", false);
    rig.crash();
    arrive(&mut rig, B, "west", false);
    rig.crash();
    arrive(&mut rig, A, "east", false);
    leave(&mut rig, A);
    assert_eq!(run(&mut rig, hold(false)), Outcome::ClientsAwaited);
}

#[test]
fn a_consumer_that_its_own_seek_has_sent_away_is_awaited() {
    let mut rig = Rig::new();
    let first = rig.fill(1).remove(0);
    leave(&mut rig, FILLER);
    arrive(&mut rig, A, "east", true);
    rig.ask(A, Seek { message_id: Some(AckId::new(first.ledger, first.entry)), ..Default::default() });
    assert_eq!(run(&mut rig, hold(false)), Outcome::ClientsAwaited);
    (0..2).for_each(|_| rig.wait(5_000));
    assert_eq!(run(&mut rig, hold(false)), Outcome::Done);
}

#[test]
fn a_client_that_is_sent_away_while_others_are_awaited_is_awaited_too() {
    for is_consumer in [false, true] {
        let mut rig = Rig::new();
        arrive(&mut rig, A, "east", is_consumer);
        rig.crash();
        arrive(&mut rig, B, "west", is_consumer);
        run(&mut rig, Verb::Unload);
        arrive(&mut rig, A, "east", is_consumer);
        leave(&mut rig, A);
        assert_eq!(run(&mut rig, hold(false)), Outcome::ClientsAwaited);
        rig.crash();
        arrive(&mut rig, A, "east", is_consumer);
        leave(&mut rig, A);
        assert_eq!(run(&mut rig, hold(false)), Outcome::ClientsAwaited);
        (0..26).for_each(|_| rig.wait(5_000));
        assert_eq!(run(&mut rig, hold(false)), Outcome::Done);
    }
}

fn bookmark() -> Verb {
    Verb::Bookmark(topics::admin::Bookmark { name: "billing".into(), partitions: 1..2, unsubscribed_at: 0 })
}

/// The backlog with which a subscription at the latest message begins. It is deleted again.
fn first_backlog(rig: &mut Rig) -> u64 {
    rig.heard(A);
    rig.consume(A, Subscribe { initial_position: Default::default(), ..named("east") }, 0);
    let backlog = backlog(rig);
    run(rig, Verb::Unsubscribe { name: "billing".into(), force: true });
    backlog
}

#[test]
fn a_bookmark_outlives_its_owner_is_not_moved_by_a_repeat_and_counts_once() {
    let mut rig = Rig::new();
    rig.fill(1);
    for _ in 0..2 {
        assert_eq!(run(&mut rig, bookmark()), Outcome::Done);
        rig.fill(2);
    }
    rig.crash();
    assert_eq!(first_backlog(&mut rig), 4);
    assert_eq!(first_backlog(&mut rig), 0);
}

#[test]
fn a_bookmark_moves_on_once_a_consumer_has_deleted_its_subscription_from_the_first_partition() {
    let mut first = Rig::new();
    let attach = || {
        let subscribe = Subscribe { initial_position: Default::default(), ..named("east") };
        let crate::requests::Parsed::Attach(attach) = crate::requests::parse(A, subscribe.into()) else {
            panic!()
        };
        attach
    };
    run(&mut first, Verb::NoteGrowth(1..2));
    let old = first.topics.bookmarks_needed_by(&attach()).unwrap();
    first.consume(A, named("east"), 0);
    first.wait(1);
    first.ask(A, pulsar_wire::Unsubscribe::default());
    first.crash();
    let new = first.topics.bookmarks_needed_by(&attach()).unwrap();

    let mut added = Rig::new();
    added.fill(1);
    for bookmark in [old.clone(), new.clone(), old, new] {
        run(&mut added, Verb::Bookmark(bookmark));
        added.fill(1);
    }
    assert_eq!(first_backlog(&mut added), 3);
}

/// The subscription is made on the first partition alone, and this is an added one.
#[test]
#[should_panic(expected = "the bookmark holds them")]
fn known_issue_a_bookmark_that_nobody_comes_for_holds_no_retention_back() {
    for (is_bookmarked, failure) in
        [(false, "retention keeps them anyway"), (true, "the bookmark holds them")]
    {
        let mut rig = Rig::new();
        rig.fill(1);
        if is_bookmarked {
            assert_eq!(run(&mut rig, bookmark()), Outcome::Done);
        }
        rig.fill(2);
        retain(&mut rig, AT_ONCE);
        assert_eq!(rig.stored(), [0; 0], "{failure}");
    }
}

#[test]
fn a_bookmark_goes_when_an_operator_deletes_its_subscription() {
    let mut rig = Rig::new();
    rig.fill(1);
    run(&mut rig, bookmark());
    rig.fill(2);
    run(&mut rig, Verb::Unsubscribe { name: "billing".into(), force: false });
    assert_eq!(first_backlog(&mut rig), 0);
}
