use pulsar_wire::{Command, MessageId, ServerError, SubType};
use records::{BacklogPolicy, Retention, TopicName};

use super::rig::*;

fn retaining(retention: Retention) -> Rig {
    let mut rig = Rig::new();
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig.ask(A, subscribe(SubType::Shared));
    rig
}

/// Three closed generations of two messages each.
fn fill_three_generations(rig: &mut Rig) -> Vec<MessageId> {
    let generation = |_| {
        let ids = rig.fill(2);
        rig.roll();
        ids
    };
    (0..3).flat_map(generation).collect()
}

#[test]
fn only_what_is_old_and_durably_acked_is_deleted() {
    let mut rig = retaining(Retention { age_seconds: Some(60), ..Retention::default() });
    let ids = fill_three_generations(&mut rig);
    rig.ask(A, ack(&ids[..1]));
    rig.wait(61_000);
    rig.tell(A, ack(&ids[1..3]));
    rig.tick(5_000);
    assert_eq!(rig.stored().len(), 6);
    rig.settle();
    assert_eq!(rig.stored(), [2, 3, 4, 5]);
    rig.crash();
    assert_eq!(rig.unacked(), [3, 4, 5]);
}

#[test]
fn a_topics_own_limits_replace_its_namespaces() {
    let mut rig = retaining(Retention { age_seconds: Some(0), ttl_seconds: Some(1), ..Retention::default() });
    let (path, lifted) = (TopicName::parse(TOPIC).unwrap().path().into_owned(), Retention::LIFTED);
    let own = Retention { age_seconds: lifted, bytes: Some(60), ttl_seconds: lifted, ..Retention::default() };
    rig.shared.policies.set_retention(path.as_str().into(), Some(own));
    let ids = fill_three_generations(&mut rig);
    rig.ask(A, ack(&ids[..5]));
    rig.wait(5_000);
    rig.crash();
    assert_eq!((rig.stored(), rig.unacked()), (vec![2, 3, 4, 5], vec![5]));
}

#[test]
fn a_size_limit_leaves_at_least_that_much() {
    let mut rig = retaining(Retention { bytes: Some(60), ..Retention::default() });
    let ids = fill_three_generations(&mut rig);
    rig.ask(A, ack(&ids));
    rig.wait(5_000);
    assert_eq!(rig.stored(), [2, 3, 4, 5]);
}

#[test]
fn the_backlog_limit_drops_unacked_messages_from_under_a_consumer() {
    let mut rig = retaining(Retention { bytes: Some(1), backlog_bytes: Some(1), ..Retention::default() });
    let ids = fill_three_generations(&mut rig);
    rig.flow(A, 1);
    rig.tell(A, redeliver(&[]));
    rig.tell(A, pulsar_wire::Flow { consumer_id: 0, permits: 10 });
    while rig.confirm_one() {}
    rig.wait(5_000);
    assert_eq!(rig.received(A), [0, 4, 5]);
    assert!(is_receipt(&rig.ask(A, ack(&ids[..1]))));
    rig.crash();
    assert_eq!(rig.unacked(), [4, 5]);
}

#[test]
fn a_quiet_topic_gives_back_every_generation_and_keeps_its_marks() {
    let mut rig = retaining(Retention { age_seconds: Some(60), ..Retention::default() });
    let ids = rig.fill(2);
    rig.ask(A, ack(&ids));
    rig.wait(61_000);
    assert!(rig.log.wants_roll);
    rig.roll();
    rig.wait(5_000);
    assert_eq!((rig.log.closed.len(), rig.log.wants_roll), (0, false));
    rig.crash();
    assert_eq!(rig.produce(B, producer("filler")).last_sequence_id, 1);
    rig.disconnect(B);
    rig.fill(1);
    rig.crash();
    assert_eq!(rig.unacked(), [2]);
}

#[test]
fn a_topic_that_is_never_quiet_asks_for_a_roll_unless_its_subscription_is_stuck() {
    for is_acked in [true, false] {
        let mut rig = retaining(Retention { age_seconds: Some(20), ..Retention::default() });
        for second in 0..45 {
            assert!(second > 20 || !rig.log.wants_roll);
            let ids = rig.fill(1500);
            if is_acked {
                rig.ask(A, ack(&ids));
            }
            rig.wait(1_000);
        }
        assert_eq!(rig.log.wants_roll, is_acked);
    }
}

#[test]
fn a_new_owner_finishes_a_trim() {
    let mut rig = retaining(Retention { age_seconds: Some(0), ..Retention::default() });
    let ids = fill_three_generations(&mut rig);
    rig.ask(A, ack(&ids[..4]));
    rig.tick(5_000);
    assert_eq!(rig.stored().len(), 6);
    rig.shared.policies.set_retention("public/default".into(), None);
    rig.take_over(|_| true);
    assert_eq!((rig.stored(), rig.unacked()), (vec![4, 5], vec![4, 5]));
}

#[test]
fn messages_past_their_time_to_live_count_as_acked() {
    let mut rig = retaining(Retention { ttl_seconds: Some(10), ..Retention::default() });
    rig.fill(1);
    rig.wait(11_000);
    rig.fill(1);
    rig.wait(6_000);
    rig.fill(1);
    rig.wait(6_000);
    rig.flow(A, 10);
    assert_eq!(rig.received(A), [2]);
    rig.wait(100);
    rig.shared.policies.set_retention("public/default".into(), None);
    rig.crash();
    assert_eq!(rig.unacked(), [2]);
}

#[test]
fn a_time_to_live_that_was_just_lifted_expires_nothing() {
    let mut rig = retaining(Retention { ttl_seconds: Some(1), ..Retention::default() });
    rig.wait(5_000);
    rig.fill(2);
    rig.shared.policies.set_retention("public/default".into(), None);
    rig.wait(2_000);
    rig.flow(A, 10);
    assert_eq!(rig.received(A), [0, 1]);
}

/// Message 0 has been sent, is not acked, and is past a time to live that may have been lifted.
fn in_doubt(kind: SubType) -> Rig {
    let mut rig = Rig::new();
    let retention = Retention { ttl_seconds: Some(10), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig.consume(A, subscribe(kind), 100);
    rig.fill(1);
    assert_eq!(rig.received(A), [0]);
    rig.shared.policies.lease.revoke();
    rig.wait(20_000);
    rig
}

#[test]
fn without_etcd_an_expired_message_that_has_been_sent_holds_up_no_other() {
    for kind in [SubType::Exclusive, SubType::Failover, SubType::Shared, SubType::KeyShared] {
        let mut rig = in_doubt(kind);
        rig.fill(1);
        assert_eq!(rig.received(A), [1], "{kind:?}");
    }
}

#[test]
fn without_etcd_an_expired_message_is_neither_dropped_nor_sent_nor_overtaken_where_order_counts() {
    for (kind, meanwhile, after_the_lift) in [
        (SubType::Exclusive, vec![], vec![0, 1]),
        (SubType::KeyShared, vec![], vec![0, 1]),
        (SubType::Shared, vec![1], vec![0]),
    ] {
        let mut rig = in_doubt(kind);
        rig.tell(A, redeliver(&[]));
        rig.flow(A, 100);
        rig.fill(1);
        rig.wait(200);
        assert_eq!(rig.received(A), meanwhile, "{kind:?}");
        rig.shared.policies.set_retention("public/default".into(), None);
        rig.wait(200);
        assert_eq!(rig.received(A), after_the_lift, "{kind:?}");
    }
}

#[test]
fn without_etcd_a_delayed_message_that_is_due_after_its_time_to_live_waits_alone() {
    let mut rig = in_doubt(SubType::Shared);
    for delay in [15_000, 1_000] {
        let due = rig.now.wall.0 + delay;
        rig.fill_with(1, |_, metadata| metadata.deliver_at = Some(due.cast_signed()));
        rig.wait(delay + 1);
    }
    assert_eq!(rig.received(A), [2]);
    rig.shared.policies.set_retention("public/default".into(), None);
    rig.wait(200);
    assert_eq!(rig.received(A), [1]);
}

#[test]
fn a_backlog_limit_alone_moves_cursors_and_deletes_nothing() {
    let mut rig = retaining(Retention { backlog_bytes: Some(1), ..Retention::default() });
    fill_three_generations(&mut rig);
    rig.wait(5_000);
    rig.crash();
    assert_eq!(rig.unacked(), [4, 5]);
    rig.consume(B, reader(MessageId::EARLIEST), 10);
    assert_eq!(rig.received(B), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn a_holding_backlog_limit_keeps_producers_out_until_the_subscription_catches_up() {
    let backlog_policy = BacklogPolicy::Hold;
    let mut rig = retaining(Retention { backlog_bytes: Some(1), backlog_policy, ..Retention::default() });
    rig.produce(B, producer("p"));
    let ids = rig.fill(2);
    rig.wait(5_000);
    assert!(matches!(rig.heard(B)[..], [Command::CloseProducer(_)]));
    assert_eq!(error_in(&rig.ask(B, producer("p"))), Some(ServerError::ProducerBlockedByQuota));
    rig.ask(A, ack(&ids));
    rig.produce(B, producer("p"));
}

#[test]
fn a_time_to_live_hides_nothing_from_a_reader_that_the_retention_keeps() {
    let mut rig =
        retaining(Retention { age_seconds: Some(60), ttl_seconds: Some(1), ..Retention::default() });
    fill_three_generations(&mut rig);
    rig.wait(5_000);
    rig.consume(B, reader(MessageId::EARLIEST), 2);
    rig.wait(5_000);
    rig.flow(B, 2);
    assert_eq!((rig.received(B), rig.stored().len()), (vec![0, 1, 2, 3], 6));

    // The retention waits for it however slow it is, but not for long once it has gone.
    rig.wait(60_000);
    rig.fill(1);
    rig.flow(B, 1);
    assert_eq!((rig.received(B), rig.stored()), (vec![4], (0..7).collect()));
    rig.disconnect(B);
    (0..40).for_each(|_| rig.wait(5_000));
    rig.roll();
    rig.wait(10_000);
    assert_eq!(rig.stored(), [0; 0]);
}

#[test]
fn a_reader_that_a_backlog_limit_passes_goes_on_in_order_and_its_gap_is_counted() {
    let mut rig =
        retaining(Retention { age_seconds: Some(60), backlog_bytes: Some(1), ..Retention::default() });
    fill_three_generations(&mut rig);
    rig.consume(B, reader(MessageId::EARLIEST), 0);
    rig.wait(70_000);
    rig.flow(B, 10);
    let dropped = rig.inspect().subscriptions[1].dropped_entries.unwrap();
    assert_eq!((rig.received(B), dropped[topics::DropReason::Retention]), (vec![4, 5], 4));
}

#[test]
fn a_backlog_limit_hides_nothing_from_a_reader_that_the_retention_keeps() {
    let limits = Retention { age_seconds: Some(60), backlog_bytes: Some(1), ..Retention::default() };
    let mut rig = retaining(limits);
    fill_three_generations(&mut rig);
    rig.consume(B, reader(MessageId::EARLIEST), 1);
    rig.wait(5_000);
    rig.flow(B, 1);
    assert_eq!(rig.received(B), [0, 1]);
    rig.wait(60_000);
    rig.flow(B, 10);
    assert_eq!((rig.received(B), rig.stored()), (vec![4, 5], vec![4, 5]));
}

/// Its seats answer for etcd only while they know of no change of the limits.
#[test]
#[should_panic(expected = "it waits for etcd")]
fn known_issue_an_ordered_subscription_that_lags_by_its_time_to_live_carries_on_without_etcd() {
    let mut rig = in_doubt(SubType::Exclusive);
    rig.tell(A, redeliver(&[]));
    rig.flow(A, 100);
    rig.fill(1);
    rig.wait(200);
    assert!(rig.received(A).contains(&1), "it waits for etcd");
}
