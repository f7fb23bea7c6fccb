//! A consumer that is connected does not stay without its messages.

use pulsar_wire::{CloseConsumer, Command, Frame, Seek, ServerError, SubType, Subscribe, Unsubscribe};

use super::deduplication::JAVA;
use super::rig::*;
use super::unprocessed::greet;

fn attach_java(rig: &mut Rig, epoch: u64) {
    greet(rig, A, JAVA);
    rig.consume(A, Subscribe { consumer_epoch: Some(epoch), ..subscribe(SubType::Failover) }, 10);
}

fn is_evicted_within(rig: &mut Rig, seconds: u64) -> bool {
    (0..seconds).for_each(|_| rig.wait(1000));
    rig.heard(A).iter().any(|command| matches!(command, Command::CloseConsumer(_)))
}

#[test]
fn a_java_consumer_that_returns_and_acks_nothing_is_asked_for_its_epoch_once() {
    let mut rig = Rig::new();
    rig.fill(1);
    attach_java(&mut rig, 0);
    assert!(!is_evicted_within(&mut rig, 200), "a first consumer may be as slow as it likes");
    rig.crash();
    attach_java(&mut rig, 0);
    assert!(!is_evicted_within(&mut rig, 119), "it may ack only at checkpoints");
    assert!(is_evicted_within(&mut rig, 12));
    attach_java(&mut rig, 0);
    assert!(!is_evicted_within(&mut rig, 200), "it has named the same epoch");

    rig.ask(A, CloseConsumer::default());
    attach_java(&mut rig, 1);
    assert!(!is_evicted_within(&mut rig, 200), "the one before it left in order");
}

#[test]
#[should_panic(expected = "it stays deaf")]
fn known_issue_a_java_consumer_that_asks_for_a_redelivery_just_after_its_seek_gets_its_messages() {
    let mut rig = Rig::new();
    rig.fill(1);
    attach_java(&mut rig, 0);
    rig.ask(A, Seek { publish_time: Some(0), ..Seek::default() });
    rig.wait(1000);
    rig.heard(A);
    // Its client raises the epoch while this is unanswered, and discards all that follows.
    attach_java(&mut rig, 0);
    assert!(is_evicted_within(&mut rig, 200), "it stays deaf");
}

#[test]
fn a_java_consumer_that_returns_is_cleared_by_the_ack_of_a_new_message() {
    let mut rig = Rig::new();
    attach_java(&mut rig, 0);
    rig.disconnect(A);
    attach_java(&mut rig, 0);
    let ids = rig.fill(2);
    assert!(!is_evicted_within(&mut rig, 100), "it is given two minutes");
    rig.ask(A, ack(&ids[..1]));
    assert!(!is_evicted_within(&mut rig, 200));
}

#[test]
fn a_doubted_consumer_is_left_in_quiet_before_it_is_evicted() {
    let mut rig = Rig::new();
    rig.fill(1);
    attach_java(&mut rig, 0);
    rig.crash();
    attach_java(&mut rig, 0);
    assert!(!is_evicted_within(&mut rig, 115));
    rig.flow(A, 1000);
    let mut quiet_millis = 0;
    for _ in 0..200 {
        rig.heard(FILLER);
        rig.fill(1);
        rig.wait(100);
        let heard = rig.heard(A);
        let has_message = heard.iter().any(|command| matches!(command, Command::Message(_)));
        quiet_millis = if has_message { 0 } else { quiet_millis + 100 };
        if heard.iter().any(|command| matches!(command, Command::CloseConsumer(_))) {
            return assert!(quiet_millis >= 400, "it was evicted {quiet_millis} ms after a delivery");
        }
    }
    panic!("it was not evicted");
}

#[test]
fn a_consumer_that_keeps_its_permits_is_busy_and_not_deaf() {
    let mut rig = Rig::new();
    rig.fill(11);
    attach_java(&mut rig, 0);
    rig.crash();
    attach_java(&mut rig, 0);
    assert!(!is_evicted_within(&mut rig, 200));
    rig.flow(A, 10);
    assert!(is_evicted_within(&mut rig, 16), "one that discards its messages gives their permits back");
}

#[test]
fn a_failover_consumer_that_never_grants_a_permit_holds_up_no_other() {
    let mut rig = Rig::new();
    let ids = rig.fill(2);
    rig.ask(A, subscribe(SubType::Failover));
    rig.consume(B, subscribe(SubType::Failover), 10);
    (0..25).for_each(|_| rig.wait(1000));
    assert_eq!(rig.received(B), [0; 0], "the first may still be subscribing to other partitions");
    (0..15).for_each(|_| rig.wait(1000));
    assert_eq!(rig.received(B), [0, 1]);
    rig.ask(B, ack(&ids[..1]));
    rig.flow(A, 10);
    assert_eq!(rig.received(A), [1]);
}

/// Java's client fills the queue of a partition's consumer at each reconnection, even if its parent has been closed.
#[test]
#[should_panic(expected = "nobody reads the partition")]
fn known_issue_a_failover_consumer_that_was_left_behind_holds_up_no_other_after_a_reconnection() {
    let mut rig = Rig::new();
    rig.ask(A, subscribe(SubType::Failover));
    rig.fill(2);
    rig.crash();
    rig.consume(A, subscribe(SubType::Failover), 10);
    rig.consume(B, subscribe(SubType::Failover), 10);
    (0..120).for_each(|_| rig.wait(1000));
    assert_eq!(rig.received(A), [0, 1]);
    assert_eq!(rig.received(B), [0, 1], "nobody reads the partition");
}

#[test]
fn a_consumer_whose_unsubscribe_crosses_a_move_is_sent_on() {
    let mut rig = Rig::new();
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    rig.tell(A, Unsubscribe::default());
    let old = rig.claim(|_| false);
    old.abandon(None, &mut Wire(&mut rig.outbox, &mut Default::default()), &mut rig.shared);
    assert!(matches!(rig.heard(A)[..], [Command::Error(_), Command::CloseConsumer(_)]));
}

#[test]
fn a_seek_or_an_unsubscribe_that_a_takeover_interrupts_gets_an_error_that_python_raises() {
    let requests: [Command; 2] =
        [Seek { publish_time: Some(0), ..Seek::default() }.into(), Unsubscribe::default().into()];
    for command in requests {
        let mut rig = Rig::new();
        rig.consume(A, subscribe(SubType::Exclusive), 0);
        let is_seek = matches!(command, Command::Seek(_));
        rig.tell(A, Frame { command, body: None });
        // A seek begins after a barrier.
        while is_seek && rig.heard(A).is_empty() {
            assert!(rig.confirm_one());
        }
        let old = rig.claim(|_| false);
        old.abandon(None, &mut Wire(&mut rig.outbox, &mut Default::default()), &mut rig.shared);
        let mut heard = rig.heard(A);
        heard.retain(|command| !matches!(command, Command::CloseConsumer(_)));
        assert_eq!(error_in(&heard), Some(ServerError::ConsumerNotFound));
    }
}

/// The consumer of a pattern has an epoch of its own, which that of a topic that it finds later never catches up with.
#[test]
#[should_panic(expected = "the pattern's consumer discards it")]
fn known_issue_a_java_pattern_consumer_reads_a_topic_that_it_finds_after_a_redelivery() {
    let (mut rig, patterns_epoch) = (Rig::new(), 1);
    rig.fill(1);
    attach_java(&mut rig, 0);
    (0..200).for_each(|_| rig.wait(1000));
    let is_taken = |(_, message): &(u64, pulsar_wire::Message)| {
        message.consumer_epoch.is_none_or(|it| it >= patterns_epoch)
    };
    assert!(rig.messages(A).iter().any(is_taken), "the pattern's consumer discards it");
}

#[test]
fn an_unload_waits_for_javas_acks_only_if_it_may_ack_cumulatively() {
    use pulsar_wire::{Ack, AckType};
    for (kind, first_ack, is_prompt) in [
        (SubType::Failover, None, false),
        (SubType::Failover, Some(AckType::Cumulative), false),
        (SubType::Failover, Some(AckType::Individual), true),
        (SubType::KeyShared, None, true),
    ] {
        let mut rig = Rig::new();
        greet(&mut rig, A, JAVA);
        rig.consume(A, subscribe(kind), 10);
        let ids = rig.fill(3);
        if let Some(ack_type) = first_ack {
            rig.ask(A, Ack { ack_type: ack_type.into(), ..ack(&ids[..1]) });
        }
        super::operator::run(&mut rig, topics::admin::Verb::Unload);
        assert_eq!(is_evicted_within(&mut rig, 1), is_prompt, "{kind:?}, {first_ack:?}");
        assert!(is_prompt || is_evicted_within(&mut rig, 4));
    }
}
