//! A reader keeps its place through any reconnection, and a stranger is not given it.

use pulsar_wire::{
    Ack, AckId, AckType, CloseConsumer, Command, Connect, InitialPosition, MessageId, Seek, ServerError,
    SubType, Subscribe,
};
use records::Retention;
use topics::ClientId;
use topics::admin::{Outcome, Verb};

use super::operator::run;
use super::rig::*;
use super::snapshots::crash_after_a_snapshot;

const JAVA: &str = "Pulsar-Java-v4.2.4";
const GO: &str = "Pulsar-Go-v0.21.0";
const PYTHON: &str = "Pulsar-CPP-v4.0.1";
const PULSAR_RS: &str = "pulsar-rs-v6.9.1";

fn rig_for(version: &str) -> Rig {
    let mut rig = Rig::new();
    for client in [A, B, C] {
        rig.greet(
            client,
            &Connect { client_version: version.into(), protocol_version: 21, ..Connect::default() },
        );
    }
    rig
}

fn nth(request_id: u64, start: MessageId) -> Subscribe {
    Subscribe { request_id, ..reader(start) }
}

/// What a reader is sent at once.
fn read(rig: &mut Rig, client: ClientId, request: Subscribe) -> Vec<u64> {
    rig.consume(client, request, 100);
    rig.received(client)
}

/// What a reader of Go's is sent once the quiet after a seek is over.
fn read_after_quiet(rig: &mut Rig, client: ClientId, request: Subscribe) -> Vec<u64> {
    rig.consume(client, request, 100);
    rig.wait(150);
    rig.received(client)
}

/// Attaches a reader of Go's, and returns the name that its client gives from then on.
fn go_reader(rig: &mut Rig, client: ClientId, request: Subscribe) -> String {
    let name = match &rig.ask(client, request.clone())[..] {
        [Command::Renamed(stats)] => stats.consumer_name.clone(),
        [Command::Success(_)] => request.consumer_name,
        other => panic!("{other:?}"),
    };
    rig.flow(client, 100);
    name
}

fn take(rig: &mut Rig, client: ClientId, ids: &[MessageId]) -> Vec<u64> {
    rig.tell(client, Ack { request_id: None, ..ack(ids) });
    rig.wait(100);
    rig.received(client)
}

#[test]
fn a_reader_of_the_latest_misses_nothing_while_it_is_away() {
    let faults: [fn(&mut Rig); 3] = [
        Rig::crash,
        |rig| rig.disconnect(A),
        |rig| {
            rig.disconnect(A);
            (0..30).for_each(|_| rig.wait(60_000));
            rig.crash();
        },
    ];
    for fault in faults {
        let mut rig = rig_for(JAVA);
        rig.fill(1);
        assert_eq!(read(&mut rig, A, nth(5, MessageId::LATEST)), [0; 0]);
        fault(&mut rig);
        rig.fill(2);
        assert_eq!(read(&mut rig, B, nth(7, MessageId::LATEST)), [1, 2]);
    }
}

/// A consumer of a shared subscription that is not durable. Java's names the message before its queue when it returns.
fn sharer(kind: SubType, name: &str, request_id: u64, start_message_id: Option<MessageId>) -> Subscribe {
    let (sub_type, consumer_name) = (kind.into(), name.into());
    Subscribe { sub_type, consumer_name, start_message_id, ..nth(request_id, MessageId::EARLIEST) }
}

/// Has A take the first two messages of five and ack one, and B take the rest and ack them. Then their owner dies.
fn share_and_crash(rig: &mut Rig, kind: SubType) -> Vec<MessageId> {
    let ids = rig.fill(5);
    rig.consume(A, sharer(kind, "slow", 1, None), 2);
    take(rig, A, &ids[..1]);
    rig.consume(B, sharer(kind, "quick", 1, None), 3);
    take(rig, B, &ids[2..]);
    rig.crash();
    ids
}

#[test]
fn what_a_slow_sharer_had_queued_comes_again_although_a_quick_one_returns_first() {
    for kind in [SubType::Shared, SubType::KeyShared] {
        let mut rig = rig_for(JAVA);
        let ids = share_and_crash(&mut rig, kind);
        rig.consume(B, sharer(kind, "quick", 2, Some(ids[4])), 0);
        assert_eq!(read(&mut rig, A, sharer(kind, "slow", 2, Some(ids[0]))), [1, 2, 3, 4]);
        assert!(matches!(rig.heard(B)[..], [Command::CloseConsumer(_)]));
        rig.consume(B, sharer(kind, "quick", 3, Some(ids[4])), 0);
        assert_eq!(rig.heard(A), []);
    }
}

#[test]
fn a_slow_sharer_misses_nothing_although_the_quick_one_has_returned_twice() {
    let mut rig = rig_for(JAVA);
    let ids = share_and_crash(&mut rig, SubType::Shared);
    rig.consume(B, sharer(SubType::Shared, "quick", 2, Some(ids[4])), 0);
    rig.crash();
    rig.consume(B, sharer(SubType::Shared, "quick", 3, Some(ids[4])), 0);
    assert_eq!(read(&mut rig, A, sharer(SubType::Shared, "slow", 2, Some(ids[0]))), [1, 2, 3, 4]);
}

#[test]
fn what_a_sharer_gives_back_after_its_return_comes_again_and_nothing_else() {
    // With permits, the subscription has read on before the nack.
    for (kind, permits) in [(SubType::Shared, 0), (SubType::Shared, 9), (SubType::KeyShared, 9)] {
        let mut rig = rig_for(JAVA);
        let ids = rig.fill(300);
        rig.consume(A, sharer(kind, "billing", 1, None), 300);
        rig.crash();
        rig.received(A);
        rig.consume(A, sharer(kind, "billing", 2, Some(ids[299])), permits);
        rig.received(A);
        rig.tell(A, redeliver(&[ids[1], ids[150], ids[298]]));
        rig.flow(A, 9);
        let again: Vec<_> = rig.received(A).into_iter().filter(|&number| number < 299).collect();
        assert_eq!(again, [1, 150, 298]);
    }
}

/// Attaches a consumer of Java's that is not durable, and that has taken all up to `start`.
fn resume(rig: &mut Rig, kind: SubType, nth: u64, start: Option<MessageId>) -> Vec<u64> {
    read(rig, A, sharer(kind, "billing", (1 << 50) + nth, start))
}

/// What comes again when an Exclusive or Failover consumer nacks.
fn give_all_back(rig: &mut Rig) -> Vec<u64> {
    rig.tell(A, redeliver(&[]));
    rig.settle();
    rig.received(A)
}

#[test]
fn what_an_ordered_consumer_gives_back_after_its_returns_comes_again() {
    let faults: [fn(&mut Rig); 2] = [Rig::crash, |rig| drop(run(rig, Verb::Unload))];
    for kind in [SubType::Exclusive, SubType::Failover] {
        for fault in faults {
            let mut rig = rig_for(JAVA);
            let mut ids = rig.fill(4);
            resume(&mut rig, kind, 1, None);
            take(&mut rig, A, &ids[..1]);
            for nth in 2..5 {
                fault(&mut rig);
                rig.wait(5_000);
                rig.heard(A);
                rig.heard(FILLER);
                assert_eq!(resume(&mut rig, kind, nth, ids.last().copied()), [0; 0]);
                ids.extend(rig.fill(1));
                rig.wait(5_000);
                rig.received(A);
            }
            take(&mut rig, A, &ids[1..2]);
            // Its client would discard the one that it has named.
            assert_eq!(give_all_back(&mut rig), [2, 3, 4, 6]);
            rig.wait(100);
            rig.crash();
            assert_eq!(resume(&mut rig, kind, 5, Some(ids[5])), [2, 3, 4, 6], "it had taken none of them");
        }
    }
}

#[test]
fn a_nack_brings_back_nothing_that_was_acked_in_order_or_sought_past_or_read_by_a_reader() {
    let mut rig = rig_for(JAVA);
    let ids = rig.fill(6);
    resume(&mut rig, SubType::Exclusive, 1, None);
    rig.crash();
    resume(&mut rig, SubType::Exclusive, 2, Some(ids[1]));
    take(&mut rig, A, &ids[..4]);
    rig.crash();
    resume(&mut rig, SubType::Exclusive, 3, Some(ids[3]));
    assert_eq!(give_all_back(&mut rig), [4, 5]);

    // Its client discards the entry to which it has sought, and never acks that.
    rig.wait(1_000);
    rig.ask(A, Seek { message_id: Some(AckId::new(ids[0].ledger, ids[0].entry)), ..Seek::default() });
    resume(&mut rig, SubType::Exclusive, 4, Some(ids[0]));
    take(&mut rig, A, &ids[1..5]);
    rig.crash();
    resume(&mut rig, SubType::Exclusive, 5, Some(ids[4]));
    assert!(give_all_back(&mut rig).iter().all(|&number| number >= 4));

    let mut rig = rig_for(JAVA);
    let ids = rig.fill(3);
    read(&mut rig, A, nth(1 << 50, MessageId::EARLIEST));
    rig.crash();
    read(&mut rig, A, nth((1 << 50) + 1, ids[1]));
    assert_eq!(give_all_back(&mut rig), [2]);
}

/// Such a release is sent the entry that it names, and discards that without an ack.
#[test]
fn a_nack_of_an_old_javas_brings_back_nothing_for_the_sake_of_an_earlier_start() {
    let mut rig = rig_for("2.10.6");
    let ids = rig.fill(6);
    resume(&mut rig, SubType::Exclusive, 1, None);
    rig.crash();
    resume(&mut rig, SubType::Exclusive, 2, Some(ids[1]));
    assert_eq!(give_all_back(&mut rig), [0, 1, 2, 3, 4, 5]);
    take(&mut rig, A, &ids[..1]);
    take(&mut rig, A, &ids[2..5]);
    rig.wait(100);
    rig.crash();
    resume(&mut rig, SubType::Exclusive, 3, Some(ids[4]));
    assert_eq!(give_all_back(&mut rig), [4, 5]);
}

#[test]
fn a_nack_of_an_old_javas_is_heeded_if_it_had_acked_what_it_named_at_its_earlier_return() {
    let mut rig = rig_for("2.10.6");
    let ids = rig.fill(6);
    resume(&mut rig, SubType::Exclusive, 1, None);
    take(&mut rig, A, &ids[..2]);
    run(&mut rig, Verb::Unload);
    rig.heard(A);
    resume(&mut rig, SubType::Exclusive, 2, Some(ids[1]));
    take(&mut rig, A, &[ids[2], ids[3], ids[5]]);
    rig.wait(100);
    rig.crash();
    resume(&mut rig, SubType::Exclusive, 3, Some(ids[5]));
    assert_eq!(give_all_back(&mut rig), [4, 5]);
}

#[test]
#[should_panic(expected = "what it has nacked does not come again")]
fn known_issue_a_nack_of_an_old_javas_is_heeded_after_its_second_return() {
    let mut rig = rig_for("2.10.6");
    let ids = rig.fill(6);
    resume(&mut rig, SubType::Exclusive, 1, None);
    take(&mut rig, A, &ids[..1]);
    rig.crash();
    resume(&mut rig, SubType::Exclusive, 2, Some(ids[1]));
    take(&mut rig, A, &[ids[2], ids[3], ids[5]]);
    rig.wait(100);
    rig.crash();
    resume(&mut rig, SubType::Exclusive, 3, Some(ids[5]));
    assert!(give_all_back(&mut rig).contains(&4), "what it has nacked does not come again");
}

/// Attaches an Exclusive consumer of Java's that is not durable, and that has raised its epoch to `epoch`.
fn resume_with_epoch(rig: &mut Rig, nth: u64, start: Option<MessageId>, epoch: u64) -> Vec<u64> {
    let request = sharer(SubType::Exclusive, "billing", (1 << 50) + nth, start);
    read(rig, A, Subscribe { consumer_epoch: Some(epoch), ..request })
}

/// Whether such a consumer is evicted if it returns to a backlog, and then says nothing.
fn is_evicted_when_silent_after_its_return() -> bool {
    let mut rig = rig_for(JAVA);
    let ids = rig.fill(3);
    resume_with_epoch(&mut rig, 1, None, 0);
    rig.crash();
    assert_eq!(resume_with_epoch(&mut rig, 2, Some(ids[1]), 0), [2]);
    (0..200).for_each(|_| rig.wait(100));
    rig.heard(A).iter().any(|command| matches!(command, Command::CloseConsumer(_)))
}

/// It would come back naming the message that it holds, and its client would discard that after a nack.
#[test]
fn an_ordered_consumer_without_durability_is_not_evicted_for_being_slow() {
    assert!(!is_evicted_when_silent_after_its_return());
}

/// Its client raises its epoch without a word and discards all that it is sent, which looks the same as being slow.
#[test]
#[should_panic(expected = "it is never asked for its epoch")]
fn known_issue_a_java_consumer_without_durability_that_nacks_while_it_returns_gets_its_messages() {
    assert!(is_evicted_when_silent_after_its_return(), "it is never asked for its epoch");
}

#[test]
fn a_higher_epoch_at_a_return_stands_for_a_nack_that_was_never_sent() {
    for (epoch, expected) in [(0, &[2][..]), (1, &[0, 2])] {
        let mut rig = rig_for(JAVA);
        let ids = rig.fill(3);
        resume_with_epoch(&mut rig, 1, None, 0);
        rig.crash();
        assert_eq!(resume_with_epoch(&mut rig, 2, Some(ids[1]), 0), [2]);
        run(&mut rig, Verb::Unload);
        rig.heard(A);
        assert_eq!(resume_with_epoch(&mut rig, 3, Some(ids[1]), epoch), expected);
    }
}

fn rig_without_retention() -> Rig {
    let mut rig = rig_for(JAVA);
    let nothing = Retention { age_seconds: Some(0), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(nothing));
    rig
}

#[test]
fn retention_waits_for_a_nack_that_falls_due_after_a_return() {
    for kind in [SubType::Exclusive, SubType::Shared] {
        let mut rig = rig_without_retention();
        resume(&mut rig, kind, 1, None);
        let mut ids = rig.fill(1);
        rig.roll();
        ids.extend(rig.fill(1));
        rig.received(A);
        rig.crash();
        resume(&mut rig, kind, 2, Some(ids[1]));
        (0..15).for_each(|_| rig.wait(5_000));
        rig.tell(A, redeliver(if kind == SubType::Shared { &ids[..1] } else { &[] }));
        rig.settle();
        assert_eq!(rig.received(A), [0], "{kind:?}");
    }
}

#[test]
fn retention_does_not_wait_for_ever_for_a_consumer_that_never_acks_and_keeps_returning() {
    let mut rig = rig_without_retention();
    resume(&mut rig, SubType::Exclusive, 1, None);
    for nth in 2..20 {
        let ids = rig.fill(1);
        rig.roll();
        rig.received(A);
        assert_eq!(resume(&mut rig, SubType::Exclusive, nth, Some(ids[0])), [0; 0]);
        (0..6).for_each(|_| rig.wait(5_000));
    }
    assert!(rig.stored().len() <= 10, "{:?}", rig.stored());
}

#[test]
fn a_delayed_entry_that_is_acked_and_given_back_is_lent_only_once() {
    let mut rig = rig_for(JAVA);
    let due = rig.now.wall.0 + 1_000;
    let ids = rig.fill_with(2, |number, metadata| metadata.deliver_at = (number == 0).then_some(due as _));
    rig.consume(A, sharer(SubType::Shared, "billing", 1, Some(ids[1])), 0);
    rig.tell(A, redeliver(&ids[..1]));
    rig.flow(A, 9);
    rig.ask(A, ack(&ids[..1]));
    rig.tell(A, redeliver(&ids[..1]));
    rig.settle();
    rig.wait(2_000);
    assert_eq!(rig.received(A), [0]);
}

#[test]
fn the_entry_that_a_sharer_discards_keeps_its_key_from_no_other() {
    // One of the two is given the key once both are attached.
    let names = [("billing", "audit"), ("audit", "billing")];
    for (version, (first, second)) in
        [JAVA, "2.10.6"].into_iter().flat_map(|it| names.map(|names| (it, names)))
    {
        let mut rig = rig_for(version);
        let ids = rig.fill(1);
        read(&mut rig, A, sharer(SubType::KeyShared, first, 1 << 50, None));
        take(&mut rig, A, &ids);
        rig.crash();
        read(&mut rig, A, sharer(SubType::KeyShared, first, (1 << 50) + 1, Some(ids[0])));
        read(&mut rig, B, sharer(SubType::KeyShared, second, 1, None));
        rig.fill(1);
        assert_eq!([rig.received(A), rig.received(B)].concat(), [1]);
    }
}

#[test]
#[should_panic(expected = "the unacked message")]
fn known_issue_what_a_consumer_without_durability_has_left_unacked_comes_again() {
    let mut rig = rig_for(JAVA);
    let ids = rig.fill(3);
    read(&mut rig, A, sharer(SubType::Shared, "billing", 1, None));
    take(&mut rig, A, &ids[1..]);
    rig.crash();
    let again = read(&mut rig, A, sharer(SubType::Shared, "billing", 2, Some(ids[2])));
    assert!(again.contains(&0), "the unacked message did not come again");
}

#[test]
fn a_sharer_that_is_new_or_has_missed_nothing_disturbs_no_other() {
    let mut rig = rig_for(JAVA);
    let ids = share_and_crash(&mut rig, SubType::Shared);
    rig.consume(B, sharer(SubType::Shared, "quick", 2, Some(ids[4])), 0);
    for request_id in [1, 2] {
        rig.consume(C, sharer(SubType::Shared, "new", request_id, None), 0);
        assert_eq!(rig.heard(B), []);
    }
}

#[test]
fn a_sharer_is_not_sent_the_entry_that_it_would_discard_if_another_can_have_it() {
    let mut rig = rig_for(JAVA);
    let ids = share_and_crash(&mut rig, SubType::Shared);
    rig.consume(A, sharer(SubType::Shared, "slow", 2, Some(ids[0])), 0);
    assert_eq!(read(&mut rig, B, sharer(SubType::Shared, "quick", 2, Some(ids[1]))), [0, 2, 3, 4]);
    rig.flow(A, 1);
    assert_eq!(rig.received(A), [1]);
}

/// What a reader with this name has been sent, so long after its seek to the start.
fn sent_after_a_seek(version: &str, subscription: &str, millis: u64) -> Vec<u64> {
    let request =
        |request_id| Subscribe { subscription: subscription.into(), ..nth(request_id, MessageId::EARLIEST) };
    let mut rig = rig_for(version);
    rig.fill(2);
    read(&mut rig, A, request(1));
    rig.wait(1_000);
    rig.ask(A, Seek { publish_time: Some(0), ..Seek::default() });
    rig.consume(A, request(3), 100);
    rig.wait(millis);
    rig.received(A)
}

#[test]
fn javas_seek_waits_until_it_can_have_sorted_what_it_was_sent() {
    for is_by_time in [false, true] {
        let mut rig = rig_for(JAVA);
        let ids = rig.fill(2);
        read(&mut rig, A, nth(1, MessageId::EARLIEST));
        let (publish_time, message_id) =
            (is_by_time.then_some(0), (!is_by_time).then(|| AckId::new(ids[0].ledger, ids[0].entry)));
        assert_eq!(rig.ask(A, Seek { publish_time, message_id, ..Seek::default() }), []);
        rig.fill(1);
        rig.wait(150);
        assert_eq!(rig.heard(A), []);
        rig.wait(60);
        assert!(matches!(rig.heard(A)[..], [Command::CloseConsumer(_), Command::Success(_)]));
        assert_eq!(read(&mut rig, A, nth(3, MessageId::EARLIEST)), [0, 1, 2]);
    }
}

#[test]
fn a_busy_topic_does_not_put_javas_seek_off() {
    for kind in [SubType::Exclusive, SubType::Shared, SubType::KeyShared, SubType::Failover] {
        let mut rig = rig_for(JAVA);
        let ids = rig.fill(2);
        read(&mut rig, A, subscribe(kind));
        let message_id = Some(AckId::new(ids[1].ledger, ids[1].entry));
        assert_eq!(rig.ask(A, Seek { message_id, ..Seek::default() }), []);
        for _ in 0..21 {
            rig.fill(1);
            rig.wait(10);
        }
        assert!(matches!(rig.heard(A)[..], [Command::CloseConsumer(_), Command::Success(_)]));
        assert!(read(&mut rig, A, subscribe(kind)).into_iter().eq(1..23));
    }
}

#[test]
fn javas_reader_of_several_topics_is_sent_nothing_while_its_other_seeks_may_be_unanswered() {
    assert_eq!(sent_after_a_seek(JAVA, "multiTopicsReader-5af3ecd", 600), [0; 0]);
    assert_eq!(sent_after_a_seek(JAVA, "multiTopicsReader-5af3ecd", 800), [0, 1]);
    assert_eq!(sent_after_a_seek(JAVA, "reader-5af3ecd", 1), [0, 1]);
    assert_eq!(sent_after_a_seek("Pulsar-CPP-v4.2.0", "multiTopicsReader-5af3ecd", 1), [0, 1]);
}

#[test]
fn the_quiet_after_one_of_javas_several_seeks_outlasts_a_move_or_an_unload() {
    let faults: [fn(&mut Rig); 2] = [Rig::crash, |rig| drop(run(rig, Verb::Unload))];
    for (durable, has_returned) in [(false, false), (false, true), (true, false), (true, true)] {
        for fault in faults {
            let request = |request_id: u64| Subscribe {
                subscription: "multiTopicsReader-5af3ecd".into(),
                durable: Some(durable),
                ..nth((1 << 50) + request_id, MessageId::EARLIEST)
            };
            let mut rig = rig_for(JAVA);
            let ids = rig.fill(2);
            read(&mut rig, A, request(1));
            rig.wait(1_000);
            rig.ask(A, Seek { publish_time: Some(0), ..Seek::default() });
            if has_returned {
                rig.consume(A, request(2), 100);
            }
            fault(&mut rig);
            rig.heard(A);
            rig.consume(A, request(3), 100);
            rig.wait(600);
            assert_eq!(rig.received(A), [0; 0], "{durable}, {has_returned}");
            rig.wait(200);
            assert_eq!(rig.received(A), [0, 1]);

            take(&mut rig, A, &ids[..1]);
            rig.disconnect(A);
            let again = read(&mut rig, B, Subscribe { start_message_id: Some(ids[0]), ..request(4) });
            assert!(again.contains(&1), "one that has read on is served at once");
        }
    }
}

fn part_of_a_reader(request_id: u64, start: MessageId) -> Subscribe {
    Subscribe { subscription: "multiTopicsReader-5af3ecd012".into(), ..nth((1 << 50) + request_id, start) }
}

fn seek_to_id(id: MessageId) -> Seek {
    Seek { message_id: Some(AckId::new(id.ledger, id.entry)), ..Seek::default() }
}

#[test]
fn javas_reader_of_several_topics_is_sent_nothing_until_it_shows_that_its_other_seeks_have_ended() {
    let by_time = Seek { publish_time: Some(0), ..Seek::default() };
    for seek in [by_time, seek_to_id(MessageId::EARLIEST)] {
        for start in [MessageId::EARLIEST, MessageId::LATEST] {
            let mut rig = rig_for(JAVA);
            rig.fill(2);
            read(&mut rig, A, part_of_a_reader(1, start));
            let ids = rig.fill(1);
            rig.heard(A);
            rig.wait(1_000);
            assert!(matches!(rig.ask(A, seek.clone())[..], [Command::Success(_)]), "it stays attached");
            // The client writes the acks that it had gathered when its seek is answered.
            take(&mut rig, A, &ids);
            rig.fill(1);
            run(&mut rig, Verb::Unload);
            rig.wait(20_000);
            assert_eq!(rig.heard(A), []);

            rig.flow(A, 100);
            assert_eq!(rig.heard(A), []);
            rig.wait(100);
            assert!(matches!(rig.heard(A)[..], [Command::CloseConsumer(_)]));
            assert_eq!(read(&mut rig, A, part_of_a_reader(3, MessageId::EARLIEST)), [0, 1, 2, 3]);
        }
    }
}

#[test]
fn javas_reader_of_several_topics_waits_anew_at_each_seek_but_not_for_ever() {
    let mut rig = rig_for(JAVA);
    let ids = rig.fill(2);
    read(&mut rig, A, part_of_a_reader(1, MessageId::EARLIEST));
    rig.wait(1_000);
    rig.ask(A, seek_to_id(ids[0]));
    rig.flow(A, 100);
    assert!(matches!(rig.ask(A, seek_to_id(ids[1]))[..], [Command::Success(_)]));
    rig.wait(59_000);
    assert_eq!(rig.heard(A), []);
    rig.wait(1_000);
    assert!(matches!(rig.heard(A)[..], [Command::CloseConsumer(_)]));
    assert_eq!(read(&mut rig, A, part_of_a_reader(4, ids[1])), [1]);
}

#[test]
fn a_reader_that_may_never_show_the_end_of_its_seeks_is_not_waited_for() {
    let (earliest, latest) = (MessageId::EARLIEST, MessageId::LATEST);
    for (version, start, count) in [
        ("Pulsar-Java-v3.2.0", earliest, 1),
        ("Pulsar-CPP-v4.2.0", earliest, 1),
        (JAVA, latest, 1),
        (JAVA, latest, 0),
    ] {
        let mut rig = rig_for(version);
        let last = rig.fill(count).pop().unwrap_or(earliest);
        read(&mut rig, A, part_of_a_reader(1, start));
        rig.wait(1_000);
        let heard = rig.ask(A, seek_to_id(last));
        assert!(
            matches!(heard[..], [Command::CloseConsumer(_), Command::Success(_)]),
            "{version}: {heard:?}"
        );
    }
}

/// A part of a reader of the latest has sought by itself to the last of `count` messages, and returned. Two more have come.
fn after_its_own_seek(count: u64, does_move: bool) -> (Rig, [MessageId; 2]) {
    let mut rig = rig_for(JAVA);
    let last = rig.fill(count).pop().unwrap_or(MessageId::EARLIEST);
    read(&mut rig, A, part_of_a_reader(1, MessageId::LATEST));
    rig.ask(A, seek_to_id(last));
    if does_move {
        rig.crash();
        rig.greet(A, &Connect { client_version: JAVA.into(), protocol_version: 21, ..Connect::default() });
    }
    read(&mut rig, A, part_of_a_reader(3, last));
    let newer = rig.fill(2)[0];
    (0..2).for_each(|_| rig.wait(1_000));
    rig.heard(A);
    (rig, [last, newer])
}

fn is_held_after(rig: &mut Rig, target: MessageId) -> bool {
    match &rig.ask(A, seek_to_id(target))[..] {
        [Command::Success(_)] => true,
        [Command::CloseConsumer(_), Command::Success(_)] => false,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_reader_that_is_asked_twice_at_once_for_a_message_is_not_held_at_its_second_seek() {
    for (count, which) in [(0, 0), (0, 1), (2, 0), (2, 1)] {
        let (mut rig, ids) = after_its_own_seek(count, false);
        assert!(!is_held_after(&mut rig, ids[which]), "{count} {which}");
    }
}

#[test]
fn a_seek_back_or_a_much_later_one_is_not_taken_for_the_clients_own() {
    assert!(is_held_after(&mut after_its_own_seek(1, false).0, MessageId::EARLIEST));

    let (mut rig, [last, newer]) = after_its_own_seek(1, false);
    (0..4).for_each(|_| rig.wait(10_000));
    assert!(!is_held_after(&mut rig, last));
    read(&mut rig, A, part_of_a_reader(5, last));
    (0..3).for_each(|_| rig.wait(10_000));
    rig.heard(A);
    assert!(is_held_after(&mut rig, newer));
}

#[test]
fn a_reader_that_is_asked_twice_at_once_is_not_held_although_its_topic_moves() {
    let (mut rig, [last, _]) = after_its_own_seek(2, true);
    assert!(!is_held_after(&mut rig, last), "it waits for a minute");
}

/// A durable consumer that has sought, and has been sent both of its topic's messages since.
fn replaying(kind: SubType, queue: u32) -> (Rig, Vec<MessageId>) {
    let mut rig = rig_for(JAVA);
    let ids = rig.fill(2);
    read(&mut rig, A, subscribe(kind));
    rig.wait(1_000);
    rig.ask(A, seek_to_id(MessageId::EARLIEST));
    rig.consume(A, subscribe(kind), queue);
    rig.wait(1_000);
    assert_eq!(rig.received(A), [0, 1]);
    (rig, ids)
}

#[test]
fn what_javas_consumer_has_dropped_during_its_other_seeks_comes_again() {
    for kind in [SubType::Exclusive, SubType::Shared, SubType::KeyShared, SubType::Failover] {
        let (mut rig, ids) = replaying(kind, 100);
        rig.flow(A, 101);
        take(&mut rig, A, &ids[1..]);
        rig.wait(5_000);
        assert!(matches!(rig.heard(A)[..], [Command::CloseConsumer(_)]), "{kind:?}");
        assert_eq!(read(&mut rig, A, subscribe(kind)), [0]);
        rig.flow(A, 101);
        rig.wait(5_000);
        assert_eq!(rig.heard(A), [], "it is evicted only once");
    }
}

#[test]
fn javas_ordinary_grants_after_a_seek_cost_it_nothing() {
    // The second queue doubles by itself, and the third is granted whole each time.
    for (queue, grants) in [(100, [50, 50, 100]), (4, [2, 2, 4]), (2, [2, 2, 2])] {
        let (mut rig, _) = replaying(SubType::Exclusive, queue);
        grants.into_iter().for_each(|permits| rig.flow(A, permits));
        rig.wait(5_000);
        assert_eq!(rig.heard(A), [], "{queue}");
    }
}

/// It has sought, paused, emptied its queue of four and acked the first `acked` of those. Now it resumes.
fn resumes_after_a_seek(kind: SubType, acked: usize) {
    let (mut rig, mut ids) = replaying(kind, 4);
    ids.extend(rig.fill(3));
    assert_eq!(rig.received(A), [2, 3]);
    take(&mut rig, A, &ids[..acked]);
    rig.flow(A, 4);
    assert_eq!(rig.received(A), [4], "it is taken to have dropped a message");
    rig.wait(5_000);
    assert_eq!(rig.heard(A), []);
}

#[test]
fn javas_consumer_may_pause_after_a_seek_once_it_has_acked_its_first_message() {
    for kind in [SubType::Exclusive, SubType::Shared, SubType::KeyShared, SubType::Failover] {
        resumes_after_a_seek(kind, 1);
    }
}

#[test]
fn an_ack_that_java_sends_just_after_it_resumes_spares_it_too_but_not_from_an_unload() {
    for kind in [SubType::Exclusive, SubType::Shared, SubType::KeyShared, SubType::Failover] {
        for is_unloaded in [false, true] {
            let (mut rig, mut ids) = replaying(kind, 4);
            ids.extend(rig.fill(3));
            assert_eq!(rig.received(A), [2, 3]);
            rig.flow(A, 4);
            if is_unloaded {
                run(&mut rig, Verb::Unload);
            }
            rig.wait(100);
            rig.tell(A, Ack { request_id: None, ..ack(&ids[..1]) });
            rig.wait(5_000);
            if is_unloaded {
                assert!(matches!(rig.heard(A)[..], [Command::CloseConsumer(_)]), "{kind:?}");
            } else {
                assert_eq!(rig.received(A), [4], "{kind:?}");
            }
        }
    }
}

#[test]
#[should_panic(expected = "it is taken to have dropped a message")]
fn known_issue_javas_consumer_may_pause_after_a_seek_although_it_has_acked_nothing() {
    resumes_after_a_seek(SubType::Exclusive, 0);
}

#[test]
#[should_panic(expected = "the second waits for a reconnection")]
fn known_issue_what_javas_consumer_drops_after_two_seeks_comes_again_although_it_acks_an_old_copy() {
    let (mut rig, ids) = replaying(SubType::Exclusive, 100);
    rig.ask(A, seek_to_id(MessageId::EARLIEST));
    rig.consume(A, subscribe(SubType::Exclusive), 100);
    rig.wait(1_000);
    assert_eq!(rig.received(A), [0, 1]);
    // Its client drops both, and its application acks the copy of the first that it had before this seek.
    take(&mut rig, A, &ids[..1]);
    rig.flow(A, 102);
    rig.wait(5_000);
    assert!(matches!(rig.heard(A)[..], [Command::CloseConsumer(_)]), "the second waits for a reconnection");
    assert_eq!(read(&mut rig, A, subscribe(SubType::Exclusive)), [1]);
}

#[test]
fn the_quiet_after_a_seek_to_the_end_outlasts_a_snapshot_and_a_move() {
    for moves in 1..=2 {
        let request = || Subscribe {
            subscription: "multiTopicsReader-5af3ecd".into(),
            ..subscribe(SubType::Exclusive)
        };
        let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 0);
        rig.greet(A, &Connect { client_version: JAVA.into(), protocol_version: 21, ..Connect::default() });
        rig.fill(2);
        read(&mut rig, A, request());
        rig.wait(1_000);
        rig.ask(A, Seek { publish_time: Some(rig.now.wall.0), ..Seek::default() });
        (0..moves).for_each(|_| crash_after_a_snapshot(&mut rig));
        let ids = rig.fill(1);
        rig.consume(A, request(), 100);
        rig.wait(600);
        assert_eq!(rig.received(A), [0; 0], "its client would drop this");
        rig.wait(200);
        assert_eq!(rig.received(A), [2]);

        take(&mut rig, A, &ids);
        crash_after_a_snapshot(&mut rig);
        rig.fill(1);
        assert_eq!(read(&mut rig, A, request()), [3], "one that has read on is served at once");
    }
}

#[test]
#[should_panic(expected = "its client would drop these")]
fn known_issue_javas_consumer_of_several_topics_is_sent_nothing_however_long_its_other_seeks_take() {
    assert_eq!(sent_after_a_seek(JAVA, "billing", 2_000), [0; 0], "its client would drop these");
}

#[test]
fn a_reader_keeps_the_place_of_a_seek_by_time() {
    // Java's client then asks for the earliest message, and C++'s names none.
    for start_message_id in [Some(MessageId::EARLIEST), None] {
        let again = |request_id| Subscribe {
            start_message_id,
            initial_position: InitialPosition::Latest.into(),
            ..nth(request_id, MessageId::EARLIEST)
        };
        let mut rig = rig_for(JAVA);
        rig.fill(1);
        read(&mut rig, A, nth(1, MessageId::EARLIEST));
        rig.wait(1_000);
        rig.ask(A, Seek { publish_time: Some(rig.now.wall.0), ..Seek::default() });
        rig.fill(1);
        for (client, request_id) in [(B, 3), (C, 5)] {
            rig.crash();
            assert_eq!(read(&mut rig, client, again(request_id)), [1]);
        }
    }
}

#[test]
fn a_reader_that_began_in_the_past_does_not_count_back_again() {
    let mut rig = rig_for(JAVA);
    let request = |request_id| Subscribe { start_rollback_seconds: 2, ..nth(request_id, MessageId::LATEST) };
    rig.fill(1);
    rig.wait(10_000);
    rig.fill(1);
    rig.consume(A, request(1), 0);
    rig.wait(10_000);
    rig.crash();
    assert_eq!(read(&mut rig, B, request(2)), [1]);
}

#[test]
fn a_new_reader_with_old_names_starts_where_it_asks() {
    let other_id = Subscribe { consumer_id: 1, ..nth(9, MessageId::EARLIEST) };
    for stranger in [nth(5, MessageId::EARLIEST), nth(1 << 60, MessageId::EARLIEST), other_id] {
        let mut rig = rig_for(JAVA);
        rig.fill(2);
        read(&mut rig, A, nth(5, MessageId::EARLIEST));
        rig.wait(1_000);
        rig.ask(A, Seek { publish_time: Some(u64::MAX), ..Seek::default() });
        let consumer_id = stranger.consumer_id;
        rig.ask(B, stranger);
        rig.tell(B, pulsar_wire::Flow { consumer_id, permits: 10 });
        rig.settle();
        assert_eq!(rig.received(B), [0, 1]);
    }
}

#[test]
fn a_close_ends_a_place_unless_it_gives_up_on_an_attach() {
    let mut rig = rig_for(JAVA);
    read(&mut rig, A, nth(1, MessageId::LATEST));
    rig.crash();
    rig.fill(1);
    rig.ask(B, nth(2, MessageId::LATEST));
    rig.ask(B, CloseConsumer::default());
    assert_eq!(read(&mut rig, B, nth(4, MessageId::LATEST)), [0]);
    rig.ask(B, CloseConsumer::default());
    rig.crash();
    assert_eq!(read(&mut rig, C, nth(6, MessageId::LATEST)), [0; 0]);
}

#[test]
fn pulsar_rs_goes_on_after_its_acks() {
    use InitialPosition::{Earliest, Latest};
    // Under a chosen name it may be an application that has restarted, which must miss nothing.
    for (name, position, first) in [
        ("sub_x7KqPa2m", Earliest, 2),
        ("sub_x7KqPa2m", Latest, 2),
        ("sub_payments", Latest, 2),
        ("sub_payments", Earliest, 0),
        ("sub_myReader", Earliest, 0),
        ("sub_euWest01", Earliest, 0),
        ("sub_s3upload", Earliest, 0),
        ("sub_INVOICES", Earliest, 0),
    ] {
        let request = Subscribe {
            subscription: name.into(),
            start_message_id: None,
            initial_position: position.into(),
            ..reader(MessageId::EARLIEST)
        };
        let mut rig = rig_for(PULSAR_RS);
        read(&mut rig, A, request.clone());
        let ids = rig.fill(4);
        take(&mut rig, A, &ids[..2]);
        rig.crash();
        assert!(read(&mut rig, B, request).into_iter().eq(first..4), "{name} at {position:?}");
    }
}

/// It does so if it comes to an eviction only after it has reconnected.
#[test]
fn pulsar_rs_keeps_its_place_when_it_closes_and_subscribes_again() {
    // Chosen names on another connection are those of an application that has restarted.
    for (name, client, millis, expected) in [
        ("sub_x7KqPa2m", A, 0, &[2, 3][..]),
        ("sub_x7KqPa2m", B, 0, &[2, 3]),
        ("sub_payments", A, 0, &[2, 3]),
        ("sub_payments", B, 0, &[]),
        ("sub_x7KqPa2m", A, 200_000, &[]),
    ] {
        let request = Subscribe { subscription: name.into(), ..reader(MessageId::LATEST) };
        let mut rig = rig_for(PULSAR_RS);
        read(&mut rig, A, request.clone());
        let ids = rig.fill(4);
        take(&mut rig, A, &ids[..2]);
        rig.ask(A, CloseConsumer::default());
        (0..40).for_each(|_| rig.wait(millis / 40));
        assert_eq!(read(&mut rig, client, request), expected, "{name}");
    }
}

#[test]
fn pulsar_rs_is_known_by_the_name_that_it_draws_for_its_consumer() {
    for (name, first) in [("consumer_cNbPKrbf", 2), ("consumer_invoices", 0)] {
        let request = Subscribe { consumer_name: name.into(), ..reader(MessageId::EARLIEST) };
        let mut rig = rig_for(PULSAR_RS);
        read(&mut rig, A, request.clone());
        let ids = rig.fill(4);
        take(&mut rig, A, &ids[..2]);
        rig.crash();
        assert!(read(&mut rig, B, request).into_iter().eq(first..4), "{name}");
    }
}

/// A client drew this name. An application that has chosen it, and has restarted, sends the same and wants the start.
#[test]
#[should_panic(expected = "it reads its topic again")]
fn known_issue_pulsar_rs_keeps_its_place_although_its_names_look_chosen() {
    let request = Subscribe {
        subscription: "sub_aeuzvrRi".into(),
        consumer_name: "billing".into(),
        ..reader(MessageId::EARLIEST)
    };
    let mut rig = rig_for(PULSAR_RS);
    read(&mut rig, A, request.clone());
    let ids = rig.fill(4);
    take(&mut rig, A, &ids[..2]);
    rig.crash();
    assert_eq!(read(&mut rig, B, request), [2, 3], "it reads its topic again");
}

#[test]
fn a_new_reader_of_the_latest_gets_nothing_from_before_a_takeover() {
    let mut rig = rig_for(JAVA);
    rig.fill(1);
    rig.fill(1);
    rig.crash();
    assert_eq!(read(&mut rig, B, nth(2, MessageId::LATEST)), [0; 0]);
}

#[test]
fn retention_waits_for_a_reader_that_is_away_but_not_for_ever() {
    let mut rig = rig_for(JAVA);
    let nothing = Retention { age_seconds: Some(0), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(nothing));
    rig.consume(A, nth(1, MessageId::EARLIEST), 0);
    let ids = rig.fill(3);
    rig.crash();
    rig.wait(60_000);
    assert_eq!(read(&mut rig, B, nth(2, ids[0])), [0, 1, 2]);
    for _ in 0..10 {
        rig.crash();
        (0..8).for_each(|_| rig.wait(5_000));
    }
    assert_eq!(rig.stored(), [0; 0]);
}

#[test]
fn the_places_of_readers_that_have_gone_are_charged_and_bounded() {
    let mut rig = Rig::tuned(|tuning| tuning.budgets.fixed_bytes = 16 << 10);
    rig.produce(B, producer("p"));
    let mut held = vec![rig.shared.budgets.stats().fixed_bytes];
    for consumer_id in 0..30 {
        rig.ask(A, Subscribe { consumer_id, ..reader(MessageId::LATEST) });
        rig.disconnect(A);
        held.push(rig.shared.budgets.stats().fixed_bytes);
    }
    assert!(held[0] < held[1] && held[10] == held[30], "{held:?}");
    rig.wait(7 * 3_600_000);
    assert!(rig.shared.budgets.stats().fixed_bytes <= held[0]);
}

/// A reader of the latest that is away and is owed the first message, and whose namespace others have filled.
fn crowded_out() -> Rig {
    let mut rig = Rig::tuned(|tuning| tuning.budgets.fixed_bytes = 64 << 10);
    read(&mut rig, A, nth(5, MessageId::LATEST));
    rig.disconnect(A);
    rig.fill(1);
    rig.wait(10_000);
    rig
}

fn stranger(consumer_id: u64) -> Subscribe {
    Subscribe { consumer_id, subscription: format!("other-{consumer_id}"), ..reader(MessageId::LATEST) }
}

#[test]
fn a_namespace_without_memory_gives_no_newcomer_the_place_of_a_reader_that_reconnects() {
    let mut rig = crowded_out();
    // Each leaves only its place behind, so the memory fills up in small steps.
    let refused = (0..1_000).find(|&id| {
        let error = error_in(&rig.ask(C, stranger(id)));
        rig.disconnect(C);
        error.is_some()
    });
    assert!(refused.is_some(), "the places are bounded by the memory");
    rig.crash_to(|_| {});
    assert_eq!(read(&mut rig, B, nth(7, MessageId::LATEST)), [0]);
}

#[test]
fn a_namespace_without_memory_gives_no_bookmark_the_place_of_a_reader_that_reconnects() {
    let mut rig = crowded_out();
    rig.crash_to(|tuning| tuning.budgets.fixed_bytes = 100);
    let outcome = run(
        &mut rig,
        Verb::Bookmark(topics::admin::Bookmark {
            name: "billing".into(),
            partitions: 1..2,
            unsubscribed_at: 0,
        }),
    );
    rig.crash_to(|_| {});
    assert_eq!(read(&mut rig, B, nth(7, MessageId::LATEST)), [0]);
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
}

/// What it reads in the end, if its namespace is overdrawn for five minutes.
fn read_after_an_overdraft(keeps_asking: bool) -> Vec<u64> {
    let mut rig = crowded_out();
    rig.crash_to(|tuning| tuning.budgets.fixed_bytes = 100);
    for request_id in 6..11 {
        if keeps_asking {
            let answer = rig.ask(B, nth(request_id, MessageId::LATEST));
            assert_eq!(error_in(&answer), Some(ServerError::ServiceNotReady));
        }
        (0..6).for_each(|_| rig.wait(10_000));
    }
    rig.crash_to(|_| {});
    read(&mut rig, B, nth(11, MessageId::LATEST))
}

#[test]
fn a_reader_keeps_its_place_for_as_long_as_it_is_refused_for_want_of_memory() {
    assert_eq!(read_after_an_overdraft(true), [0]);
}

#[test]
fn a_reader_may_be_away_for_minutes_while_its_namespace_has_no_memory() {
    assert_eq!(read_after_an_overdraft(false), [0], "its place has gone");
}

#[test]
fn a_reader_keeps_its_place_however_many_others_leave_and_they_shut_out_only_new_readers() {
    let mut rig = crowded_out();
    rig.crash_to(|tuning| {
        tuning.budgets.fixed_bytes = 64 << 10;
        tuning.budgets.subscriptions_per_topic = 10;
    });
    let admits = |rig: &mut Rig, id| {
        let error = error_in(&rig.ask(C, stranger(id)));
        assert!(matches!(error, None | Some(ServerError::ServiceNotReady)), "{error:?}");
        rig.disconnect(C);
        error.is_none()
    };
    let admitted = (0..200).filter(|&id| admits(&mut rig, id)).count();
    (0..60).for_each(|_| rig.wait(10_000));
    assert_eq!(read(&mut rig, B, nth(7, MessageId::LATEST)), [0], "its place has gone");
    assert!((11..200).contains(&admitted), "{admitted}");
    rig.produce(A, producer("new"));
    assert_eq!(error_in(&rig.ask(A, Subscribe { durable: Some(true), ..stranger(200) })), None);
    assert!(!admits(&mut rig, 201));
    rig.wait(7 * 3_600_000);
    assert!(admits(&mut rig, 201));
}

#[test]
fn a_seek_that_needs_a_place_waits_while_a_takeover_has_overdrawn_their_share() {
    let mut rig = Rig::new();
    let ids = rig.fill(2);
    for id in 0..200 {
        rig.ask(C, stranger(id));
        rig.disconnect(C);
    }
    let held = rig.shared.budgets.stats().fixed_bytes;
    rig.crash_to(|tuning| tuning.budgets.fixed_bytes = held * 3 / 2);
    rig.greet(A, &Connect { client_version: GO.into(), protocol_version: 21, ..Connect::default() });
    rig.consume(A, Subscribe { durable: Some(true), ..stranger(0) }, 0);
    let seek = Seek { message_id: Some(AckId::new(ids[1].ledger, ids[1].entry)), ..Seek::default() };
    assert_eq!(error_in(&rig.ask(A, seek.clone())), Some(ServerError::ConsumerBusy));
    let outcome = run(
        &mut rig,
        Verb::Bookmark(topics::admin::Bookmark {
            name: "billing".into(),
            partitions: 1..2,
            unsubscribed_at: 0,
        }),
    );
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    rig.produce(B, producer("new"));
    rig.wait(7 * 3_600_000);
    let mut answer = rig.ask(A, seek);
    rig.wait(10_000);
    answer.extend(rig.heard(A));
    assert!(answer.iter().any(|it| matches!(it, Command::Success(_))), "{answer:?}");
}

#[test]
fn gos_reader_gets_one_entry_at_a_time_until_its_application_has_taken_one() {
    let mut rig = rig_for(GO);
    let ids = rig.fill(5);
    assert_eq!(read(&mut rig, A, nth(1, ids[0])), [0]);
    assert_eq!(take(&mut rig, A, &ids[..1]), [1]);
    assert_eq!(take(&mut rig, A, &ids[1..2]), [2, 3, 4]);
}

#[test]
fn gos_reader_is_asked_twice_where_it_goes_on() {
    for subscription in ["reader-qwxyz", "audit"] {
        let request = |name: &str, request_id, start| Subscribe {
            subscription: subscription.into(),
            consumer_name: name.into(),
            ..nth(request_id, start)
        };
        let mut rig = rig_for(GO);
        let ids = rig.fill(5);
        let name = go_reader(&mut rig, A, request("kjhgf", 1, MessageId::EARLIEST));
        take(&mut rig, A, &ids[..1]);
        rig.crash();
        assert_eq!(error_in(&rig.ask(B, request(&name, 2, ids[1]))), Some(ServerError::ServiceNotReady));
        assert_eq!(read(&mut rig, B, request(&name, 3, ids[0])), [1]);
    }
}

/// Go's reader has taken the first of nine entries when its owner dies. It names that one, and is asked once more.
fn asked_once_more() -> (Rig, impl Fn(u64, usize) -> Subscribe) {
    let mut rig = rig_for(GO);
    let ids = rig.fill(9);
    let name = go_reader(&mut rig, A, nth(1, MessageId::EARLIEST));
    take(&mut rig, A, &ids[..1]);
    rig.crash();
    let again =
        move |request_id, at: usize| Subscribe { consumer_name: name.clone(), ..nth(request_id, ids[at]) };
    assert_eq!(error_in(&rig.ask(B, again(2, 0))), Some(ServerError::ServiceNotReady));
    (rig, again)
}

#[test]
fn gos_reader_is_asked_again_for_as_long_as_its_old_connection_fills_its_queue() {
    let (mut rig, again) = asked_once_more();
    for (request_id, at) in [(3, 4), (4, 6)] {
        assert_eq!(error_in(&rig.ask(B, again(request_id, at))), Some(ServerError::ServiceNotReady));
    }
    // The same holds after an answer that has only sent it back.
    assert!(matches!(rig.ask(B, again(5, 0))[..], [Command::CloseConsumer(_), Command::Success(_)]));
    rig.flow(B, 100);
    assert_eq!(error_in(&rig.ask(B, again(6, 7))), Some(ServerError::ServiceNotReady));
    assert_eq!(read(&mut rig, B, again(7, 0)), [1]);
}

#[test]
fn gos_reader_goes_on_behind_what_it_has_taken_from_its_old_connection() {
    let (mut rig, again) = asked_once_more();
    assert_eq!(error_in(&rig.ask(B, again(3, 2))), Some(ServerError::ServiceNotReady));
    assert_eq!(read(&mut rig, B, again(4, 2)), [3]);
}

#[test]
fn a_go_application_that_restarts_is_not_taken_for_a_reader_that_has_read_on() {
    // Go counts requests from one in every run, so a new run's may well be higher.
    let named = |request_id, start| Subscribe { subscription: "audit".into(), ..nth(request_id, start) };
    for (start, first) in [(MessageId::LATEST, 4), (MessageId::EARLIEST, 0)] {
        let mut rig = rig_for(GO);
        rig.fill(1);
        rig.wait(1_000);
        read(&mut rig, A, named(1, start));
        rig.ask(A, Seek { publish_time: Some(rig.now.wall.0), ..Seek::default() });
        let ids = rig.fill(3);
        assert_eq!(read_after_quiet(&mut rig, A, named(3, start)), [1]);
        take(&mut rig, A, &ids[..1]);
        rig.crash();
        rig.consume(B, named(4, start), 100);
        rig.fill(1);
        assert_eq!(rig.received(B), [first]);
    }
}

#[test]
fn a_go_application_that_restarts_before_its_first_message_starts_where_it_asks() {
    let mut rig = rig_for(GO);
    go_reader(&mut rig, A, nth(1, MessageId::LATEST));
    rig.disconnect(A);
    rig.fill(1);
    go_reader(&mut rig, B, nth(2, MessageId::LATEST));
    rig.fill(1);
    assert_eq!(rig.received(B), [1], "it was given the last run's place");
}

#[test]
fn a_go_application_whose_names_look_drawn_gets_the_message_at_which_it_restarts() {
    let request = |request_id, start| Subscribe {
        subscription: "reader-audit".into(),
        consumer_name: "audit".into(),
        ..nth(request_id, start)
    };
    let mut rig = rig_for(GO);
    let ids = rig.fill(3);
    go_reader(&mut rig, A, request(1, ids[0]));
    rig.disconnect(A);
    assert_eq!(read(&mut rig, B, request(2, ids[1])), [1]);
}

/// What a reader of the latest gets, if a message came while it was away, and then a subscribe from before its last.
fn read_after_a_late_subscribe(version: &str, subscription: &str, first_id: u64) -> Vec<u64> {
    let mut rig = rig_for(version);
    let first = Subscribe { subscription: subscription.into(), ..nth(first_id + 5, MessageId::LATEST) };
    let consumer_name = go_reader(&mut rig, A, first.clone());
    let again =
        |nth| Subscribe { request_id: first_id + nth, consumer_name: consumer_name.clone(), ..first.clone() };
    rig.disconnect(A);
    rig.fill(1);
    rig.ask(B, again(3));
    rig.disconnect(B);
    // Go's is asked twice.
    if let [Command::CloseConsumer(_), Command::Success(_)] = rig.ask(C, again(7))[..] {
        rig.flow(C, 10);
    }
    read(&mut rig, C, again(8))
}

#[test]
fn a_subscribe_that_a_later_one_has_overtaken_costs_no_reader_its_place() {
    assert_eq!(read_after_a_late_subscribe(GO, "audit", 0), [0]);
    assert_eq!(read_after_a_late_subscribe(JAVA, "audit", 1 << 60), [0]);
    assert_eq!(read_after_a_late_subscribe(PYTHON, "reader-3fa85f6457", 0), [0]);
}

#[test]
#[should_panic(expected = "it is taken for a restart")]
fn known_issue_a_late_subscribe_costs_pythons_reader_with_a_chosen_name_nothing() {
    assert_eq!(read_after_a_late_subscribe(PYTHON, "audit", 0), [0], "it is taken for a restart");
}

#[test]
#[should_panic(expected = "it is taken for a restart")]
fn known_issue_a_late_subscribe_costs_an_old_javas_reader_with_a_chosen_name_nothing() {
    assert_eq!(read_after_a_late_subscribe("2.8.4", "audit", 0), [0], "it is taken for a restart");
}

/// The standby's connection is the older one, as that of a late subscribe is.
#[test]
fn a_standby_of_pythons_that_reads_the_latest_gets_nothing_that_its_predecessor_has_read() {
    let mut rig = rig_for(PYTHON);
    let request = |id| Subscribe { subscription: "audit".into(), ..nth(id, MessageId::LATEST) };
    read(&mut rig, B, request(5));
    rig.fill(2);
    assert_eq!(rig.received(B), [0, 1]);
    rig.disconnect(B);
    assert_eq!(read(&mut rig, A, request(3)), [0; 0]);
}

#[test]
fn gos_reader_with_chosen_names_keeps_its_place_before_its_first_message() {
    let mut rig = rig_for(GO);
    let name = go_reader(&mut rig, A, nth(1, MessageId::LATEST));
    let again = |request_id| Subscribe { consumer_name: name.clone(), ..nth(request_id, MessageId::LATEST) };
    rig.fill(1);
    for (client, request_id) in [(B, 2), (C, 4)] {
        rig.crash();
        assert_eq!(error_in(&rig.ask(client, again(request_id))), Some(ServerError::ServiceNotReady));
        assert_eq!(read(&mut rig, client, again(request_id + 1)), [0]);
    }
}

#[test]
fn gos_reader_keeps_its_place_although_a_namesake_has_read_meanwhile() {
    for is_at_latest in [true, false] {
        let mut rig = rig_for(GO);
        let mut ids = rig.fill(1);
        let start = if is_at_latest { MessageId::LATEST } else { ids[0] };
        let consumer_name = go_reader(&mut rig, A, nth(1, start));
        rig.disconnect(A);
        ids.extend(rig.fill(2));
        go_reader(&mut rig, B, nth(1, if is_at_latest { start } else { ids[2] }));
        rig.crash();
        let again = |request_id| Subscribe { consumer_name: consumer_name.clone(), ..nth(request_id, start) };
        rig.ask(C, again(2));
        assert_eq!(
            read(&mut rig, C, again(3)),
            [u64::from(is_at_latest)],
            "it was given its namesake's place"
        );
    }
}

#[test]
fn gos_reader_is_not_sent_the_last_message_that_it_took_unless_it_seeks_to_it() {
    let mut rig = rig_for(GO);
    let ids = rig.fill(4);
    let name = go_reader(&mut rig, A, nth(1, ids[0]));
    let mut request_id = 1;
    let mut come_back = |rig: &mut Rig, start| {
        rig.crash();
        request_id += 2;
        let again = |request_id| Subscribe { consumer_name: name.clone(), ..nth(request_id, start) };
        rig.ask(A, again(request_id));
        read_after_quiet(rig, A, again(request_id + 1))
    };
    assert_eq!(come_back(&mut rig, ids[0]), [0], "it may be inclusive");
    take(&mut rig, A, &ids[..1]);
    for _ in 0..2 {
        assert_eq!(come_back(&mut rig, ids[1]), [2], "its client may hand it over again");
    }
    // The second time, it has not heard that its seek has succeeded.
    for target in [ids[1], ids[3]] {
        rig.ask(A, Seek { message_id: Some(AckId::new(target.ledger, target.entry)), ..Seek::default() });
        assert_eq!(come_back(&mut rig, ids[1]), [1]);
    }
}

#[test]
fn gos_reader_is_not_sent_its_start_again_once_it_has_acked_it() {
    let mut rig = rig_for(GO);
    let ids = rig.fill(3);
    let name = go_reader(&mut rig, A, nth(1, ids[1]));
    assert_eq!(rig.received(A), [1]);
    take(&mut rig, A, &ids[1..2]);
    let mut request_id = 1;
    let mut come_back = |rig: &mut Rig| {
        rig.wait(100);
        rig.crash();
        request_id += 2;
        let again = |request_id| Subscribe { consumer_name: name.clone(), ..nth(request_id, ids[1]) };
        rig.ask(A, again(request_id));
        read_after_quiet(rig, A, again(request_id + 1))
    };
    for _ in 0..2 {
        assert_eq!(come_back(&mut rig), [2], "its client would hand it over again");
    }
    rig.ask(A, Seek { message_id: Some(AckId::new(ids[1].ledger, ids[1].entry)), ..Seek::default() });
    assert_eq!(come_back(&mut rig), [1], "it has sought to it");
    take(&mut rig, A, &ids[1..2]);
    assert_eq!(come_back(&mut rig), [2]);
}

#[test]
fn an_inclusive_reader_that_surely_returns_is_not_sent_the_last_message_that_it_took() {
    const CPP: &str = "Pulsar-CPP-v4.1.0";
    for (version, subscription, request_id, first) in
        [(JAVA, "audit", 1 << 60, 2), (CPP, "reader-3fa91c07be", 1, 2), (CPP, "audit", 1, 1)]
    {
        let request =
            |request_id, start| Subscribe { subscription: subscription.into(), ..nth(request_id, start) };
        let mut rig = rig_for(version);
        let ids = rig.fill(3);
        let batch = rig.fill_with(1, |_, it| it.batch_size = Some(1))[0];
        read(&mut rig, A, request(request_id, ids[0]));
        rig.crash();
        assert_eq!(read(&mut rig, B, request(request_id + 1, ids[1]))[0], first, "{version}, {subscription}");
        assert_eq!(read(&mut rig, B, request(request_id + 2, batch)), [3], "it may have had none of that");
    }
}

#[test]
fn a_reader_that_returns_with_the_last_message_is_told_at_once_that_it_is_at_the_end() {
    for (size, index, is_at_end) in
        [(None, None, true), (Some(3), Some(2), true), (Some(3), Some(1), false), (Some(3), None, false)]
    {
        let mut rig = rig_for(PYTHON);
        let last = rig.fill_with(2, |_, it| it.batch_size = size)[1];
        let request = |id, start| Subscribe { subscription: "reader-3fa91c07be".into(), ..nth(id, start) };
        read(&mut rig, A, request(1, MessageId::EARLIEST));
        rig.crash();
        rig.ask(B, request(2, MessageId { batch_index: index, ..last }));
        let heard = rig.ask(B, pulsar_wire::GetLastMessageId::default());
        let [Command::GetLastMessageIdResponse(answer)] = &heard[..] else { panic!("{heard:?}") };
        let read_through = answer.mark_delete_position.unwrap().entry;
        assert_eq!(read_through == last.entry, is_at_end, "at {index:?} of {size:?}");
    }
}

#[test]
fn a_reader_that_may_still_want_the_last_message_is_not_told_that_it_is_at_the_end() {
    for step in ["starts there", "seeks there", "seeks back", "falls behind"] {
        let mut rig = rig_for(PYTHON);
        let ids = rig.fill(2);
        let request = |id, start| Subscribe { subscription: "reader-3fa91c07be".into(), ..nth(id, start) };
        if step != "starts there" {
            read(&mut rig, A, request(1, MessageId::EARLIEST));
            rig.crash();
        }
        rig.ask(A, request(2, ids[1]));
        let mut start = ids[1];
        if step.starts_with("seeks") {
            start = ids[usize::from(step == "seeks there")];
            rig.ask(A, Seek { message_id: Some(AckId::new(start.ledger, start.entry)), ..Seek::default() });
        } else if step == "falls behind" {
            rig.fill(1);
        }
        for request_id in 3..5 {
            rig.crash();
            rig.ask(B, request(request_id, start));
            let heard = rig.ask(B, pulsar_wire::GetLastMessageId::default());
            let [Command::GetLastMessageIdResponse(answer)] = &heard[..] else { panic!("{heard:?}") };
            let (cursor, last) = (answer.mark_delete_position.unwrap(), answer.last_message_id);
            assert!((cursor.ledger, cursor.entry) < (last.ledger, last.entry), "it {step}: {answer:?}");
        }
    }
}

/// It names a batch without an index if it has taken none of it.
#[test]
fn a_reader_at_a_batch_before_lost_entries_is_not_told_that_it_is_at_the_end() {
    let mut rig = rig_for(PYTHON);
    let batch = rig.fill_with(3, |_, it| it.batch_size = Some(3))[1];
    let request = |id, start| Subscribe { subscription: "reader-3fa91c07be".into(), ..nth(id, start) };
    read(&mut rig, A, request(1, MessageId::EARLIEST));
    rig.crash();
    rig.log.closed[0].lost.insert(LEDGER, std::iter::once(2..3).collect());
    rig.ask(B, request(2, batch));
    let heard = rig.ask(B, pulsar_wire::GetLastMessageId::default());
    let [Command::GetLastMessageIdResponse(answer)] = &heard[..] else { panic!("{heard:?}") };
    assert_eq!(answer.last_message_id.entry, batch.entry);
    assert!(answer.mark_delete_position.unwrap().entry < batch.entry, "{answer:?}");
}

#[test]
fn an_inclusive_reader_is_not_sent_what_it_has_taken_of_a_batch() {
    let mut rig = rig_for(JAVA);
    let batch = rig.fill_with(1, |_, it| it.batch_size = Some(3))[0];
    for (step, (index, wanted)) in
        [(0, Some(vec![])), (0, Some(vec![])), (1, Some(vec![0b100])), (2, None)].into_iter().enumerate()
    {
        rig.consume(A, nth((1 << 60) + step as u64, MessageId { batch_index: Some(index), ..batch }), 100);
        assert_eq!(rig.messages(A).pop().map(|(_, message)| message.ack_set), wanted, "at {index}");
        rig.crash();
    }
}

#[test]
fn an_old_inclusive_reader_of_javas_is_not_sent_what_it_has_taken_of_a_batch() {
    let mut rig = rig_for("2.10.6");
    let batch = rig.fill_with(1, |_, it| it.batch_size = Some(3))[0];
    read(&mut rig, A, nth(1 << 60, MessageId::EARLIEST));
    rig.crash();
    rig.consume(A, nth((1 << 60) + 1, MessageId { batch_index: Some(1), ..batch }), 100);
    let (_, message) = rig.messages(A).pop().unwrap();
    assert_eq!(message.ack_set, [0b100], "it gets the second message again");
}

#[test]
fn an_inclusive_reader_of_javas_2_7_is_known_by_the_name_that_it_has_drawn() {
    let mut rig = rig_for("2.7.5");
    let batch = rig.fill_with(1, |_, it| it.batch_size = Some(3))[0];
    let request = |id, start| Subscribe { subscription: "reader-3fa91c07be".into(), ..nth(id, start) };
    read(&mut rig, A, request(1, MessageId::EARLIEST));
    rig.crash();
    rig.consume(A, request(2, MessageId { batch_index: Some(1), ..batch }), 100);
    let (_, message) = rig.messages(A).pop().unwrap();
    assert_eq!(message.ack_set, [0b100], "it gets the second message again");
}

/// Its name is chosen and its request ids begin at zero, as those of an application that has restarted and wants what it names.
#[test]
#[should_panic(expected = "it gets the second message again")]
fn known_issue_an_inclusive_reader_of_javas_2_7_is_not_sent_what_it_has_taken_of_a_batch() {
    let mut rig = rig_for("2.7.5");
    let batch = rig.fill_with(1, |_, it| it.batch_size = Some(3))[0];
    read(&mut rig, A, nth(1, MessageId::EARLIEST));
    rig.crash();
    rig.consume(A, nth(2, MessageId { batch_index: Some(1), ..batch }), 100);
    let (_, message) = rig.messages(A).pop().unwrap();
    assert_eq!(message.ack_set, [0b100], "it gets the second message again");
}

/// Go's reader has begun at the third of four messages, and has sought to a time before them all.
fn sought_back() -> (Rig, Vec<MessageId>, impl Fn(u64, MessageId) -> Subscribe) {
    let mut rig = rig_for(GO);
    let ids = rig.fill(4);
    let name = go_reader(&mut rig, A, nth(1, ids[2]));
    rig.ask(A, Seek { publish_time: Some(0), ..Seek::default() });
    (rig, ids, move |request_id, start| Subscribe { consumer_name: name.clone(), ..nth(request_id, start) })
}

#[test]
fn gos_reader_that_seeks_back_is_sent_nothing_until_it_would_keep_it() {
    let (mut rig, ids, again) = sought_back();
    rig.consume(A, again(2, ids[2]), 100);
    rig.wait(1_000);
    assert!(matches!(rig.heard(A)[..], [Command::CloseConsumer(_)]), "it would discard these");
    rig.crash();
    rig.ask(B, again(3, ids[2]));
    rig.consume(B, again(4, ids[2]), 100);
    let heard = rig.ask(B, pulsar_wire::GetLastMessageId::default());
    let [Command::GetLastMessageIdResponse(answer)] = &heard[..] else { panic!("{heard:?}") };
    rig.wait(1_000);
    rig.heard(B);
    assert_eq!(read(&mut rig, B, again(5, answer.mark_delete_position.unwrap())), [0]);
}

#[test]
fn gos_reader_that_asks_after_a_seek_to_a_time_does_not_get_the_batch_before() {
    for start in [MessageId::EARLIEST, MessageId::LATEST] {
        let mut rig = rig_for(GO);
        let ids =
            rig.fill_with(3, |nth, metadata| (metadata.batch_size, metadata.publish_time) = (Some(2), nth));
        let consumer_name = go_reader(&mut rig, A, nth(1, start));
        let again = |id, start| Subscribe { consumer_name: consumer_name.clone(), ..nth(id, start) };
        rig.ask(A, Seek { publish_time: Some(2), ..Seek::default() });
        rig.ask(A, again(2, start));
        rig.flow(A, 100);
        // `HasNext` has taken the entry before for its start.
        assert_eq!(read_after_quiet(&mut rig, A, again(3, ids[1])), [2]);
        rig.crash();
        rig.ask(B, again(4, ids[1]));
        rig.ask(B, again(5, ids[1]));
        rig.flow(B, 100);
        assert_eq!(read(&mut rig, B, again(6, ids[1])), [2]);
    }
}

/// If it has ever sought to a time, its client takes the cursor for its start.
#[test]
fn gos_reader_is_told_the_message_that_it_has_sought_to_as_its_cursor() {
    for (batch, index, is_told) in [(1, 1, true), (2, 2, true), (2, 1, false), (1, -1, false)] {
        let mut rig = rig_for(GO);
        let ids = rig.fill_with(3, |nth, it| (it.batch_size, it.publish_time) = (Some(3), nth));
        let cursor = |rig: &mut Rig| {
            let heard = rig.ask(A, pulsar_wire::GetLastMessageId::default());
            let [Command::GetLastMessageIdResponse(answer)] = &heard[..] else { panic!("{heard:?}") };
            answer.mark_delete_position.map(|it| (it.entry, it.batch_index)).unwrap()
        };
        let consumer_name = go_reader(&mut rig, A, nth(1, MessageId::EARLIEST));
        let again = |id| Subscribe { consumer_name: consumer_name.clone(), ..nth(id, ids[batch]) };
        let sought = AckId { batch_index: Some(index), ..AckId::new(ids[batch].ledger, ids[batch].entry) };
        let before = (ids[batch - 1].entry, None);
        rig.ask(A, Seek { message_id: Some(sought), ..Seek::default() });
        for request_id in 2..4 {
            rig.ask(A, again(request_id));
            assert_eq!(cursor(&mut rig), if is_told { (ids[batch].entry, Some(index)) } else { before });
        }
        rig.ask(A, Seek { publish_time: Some(batch as u64), ..Seek::default() });
        rig.ask(A, again(4));
        assert_eq!(cursor(&mut rig), before, "it now wants the whole batch");
    }
}

#[test]
#[should_panic(expected = "its client would hand earlier messages over")]
fn known_issue_gos_reader_is_told_the_message_that_it_has_sought_to_after_a_move() {
    let mut rig = rig_for(GO);
    let batch = rig.fill_with(3, |_, it| it.batch_size = Some(3))[1];
    let consumer_name = go_reader(&mut rig, A, nth(1, MessageId::EARLIEST));
    let sought = AckId { batch_index: Some(1), ..AckId::new(batch.ledger, batch.entry) };
    rig.ask(A, Seek { message_id: Some(sought), ..Seek::default() });
    rig.crash();
    let again = |id| Subscribe { consumer_name: consumer_name.clone(), ..nth(id, batch) };
    rig.ask(A, again(2));
    rig.consume(A, again(3), 100);
    rig.received(A);
    let heard = rig.ask(A, pulsar_wire::GetLastMessageId::default());
    let [Command::GetLastMessageIdResponse(answer)] = &heard[..] else { panic!("{heard:?}") };
    let cursor = answer.mark_delete_position.map(|it| (it.entry, it.batch_index)).unwrap();
    assert!(cursor <= (batch.entry, Some(1)), "its client would skip messages");
    assert_eq!(cursor, (batch.entry, Some(1)), "its client would hand earlier messages over");
}

/// Its client acks what it discards, even while its seek is under way, and sends that ack up to 100 ms later.
#[test]
fn gos_reader_skips_nothing_for_an_ack_from_before_its_seek() {
    for (acked, moves) in [(1, false), (3, false), (3, true)] {
        let mut rig = rig_for(GO);
        let ids = rig.fill(5);
        let consumer_name = go_reader(&mut rig, A, nth(1, ids[acked]));
        let again = |id| Subscribe { consumer_name: consumer_name.clone(), ..nth(id, ids[1]) };
        assert_eq!(rig.received(A), [acked as u64]);
        rig.ask(A, Seek { message_id: Some(AckId::new(ids[1].ledger, ids[1].entry)), ..Seek::default() });
        rig.ask(A, again(2));
        rig.flow(A, 100);
        if moves {
            rig.crash();
        }
        rig.wait(1_000);
        for id in 3.. {
            match rig.ask(A, again(id))[..] {
                [Command::Success(_)] => break,
                [Command::CloseConsumer(_), Command::Success(_)] => rig.flow(A, 100),
                _ => assert_eq!(id, 3, "it is asked again only once"),
            }
        }
        assert_eq!(take(&mut rig, A, &ids[acked..=acked]), [0; 0]);
        rig.flow(A, 100);
        rig.wait(100);
        let mut read = rig.received(A);
        for id in &ids[1..3] {
            read.extend(take(&mut rig, A, &[*id]));
        }
        assert_eq!(read, [1, 2, 3, 4], "it had acked {acked}");
    }
}

#[test]
fn gos_reader_that_has_been_served_since_its_seek_may_ack_across_a_reconnection() {
    let mut rig = rig_for(GO);
    let ids = rig.fill(3);
    let consumer_name = go_reader(&mut rig, A, nth(1, ids[0]));
    let again = |id| Subscribe { consumer_name: consumer_name.clone(), ..nth(id, ids[1]) };
    rig.ask(A, Seek { message_id: Some(AckId::new(ids[1].ledger, ids[1].entry)), ..Seek::default() });
    assert_eq!(read_after_quiet(&mut rig, A, again(2)), [1]);
    for id in 3.. {
        match rig.ask(A, again(id))[..] {
            [Command::Success(_)] => break,
            [Command::CloseConsumer(_), Command::Success(_)] => rig.flow(A, 100),
            _ => assert_eq!(id, 3, "it is asked again only once"),
        }
    }
    take(&mut rig, A, &ids[1..2]);
    rig.flow(A, 100);
    rig.wait(1_000);
    assert_eq!(rig.received(A), [2]);
}

/// While its client holds such an ack back, it takes that message for a duplicate.
#[test]
fn gos_reader_is_sent_nothing_while_it_may_hold_an_ack_from_before_its_seek() {
    let mut rig = rig_for(GO);
    let ids = rig.fill_with(2, |_, it| it.batch_size = Some(3));
    let consumer_name = go_reader(&mut rig, A, nth(1, ids[0]));
    assert_eq!(rig.messages(A).len(), 1);
    rig.ask(A, Seek { message_id: Some(AckId::new(ids[0].ledger, ids[0].entry)), ..Seek::default() });
    rig.consume(A, Subscribe { consumer_name, ..nth(2, ids[0]) }, 100);
    assert_eq!(rig.messages(A).len(), 0, "its client would drop this");
    rig.wait(200);
    assert_eq!(rig.messages(A).len(), 1);
}

/// These are not sent back when they attach, so they return to the subscription that their seek has kept.
#[test]
fn gos_shared_consumer_or_older_reader_is_also_sent_nothing_while_it_may_hold_an_ack_from_before_its_seek() {
    for (version, sub_type) in
        [(GO, SubType::Shared as i32), ("Pulsar-Go-v0.17.0", SubType::Exclusive as i32)]
    {
        let mut rig = rig_for(version);
        let start = rig.fill(1)[0];
        let consumer_name = go_reader(&mut rig, A, Subscribe { sub_type, ..nth(1, start) });
        assert_eq!(rig.received(A), [0]);
        rig.ask(A, Seek { message_id: Some(AckId::new(start.ledger, start.entry)), ..Seek::default() });
        rig.consume(A, Subscribe { consumer_name, sub_type, ..nth(2, start) }, 100);
        rig.wait(100);
        assert_eq!(rig.received(A), [0; 0], "its client would drop this");
        rig.wait(100);
        assert_eq!(rig.received(A), [0]);
    }
}

/// Attaches a reader of Go's for as long as it is sent back or asked again, under request ids from `first` on.
fn come_back_to_stay(rig: &mut Rig, again: impl Fn(u64) -> Subscribe, first: u64) {
    for id in first..first + 4 {
        match rig.ask(A, again(id))[..] {
            [Command::Success(_)] => return,
            [Command::CloseConsumer(_), Command::Success(_)] => rig.flow(A, 100),
            _ => {}
        }
    }
    panic!("it is never served");
}

/// A reader of Go's that has been sent the second of three entries, has sought to it, and is attached again.
fn sought_to_what_it_has_had() -> (Rig, Vec<MessageId>, impl Fn(u64) -> Subscribe) {
    let mut rig = rig_for(GO);
    let ids = rig.fill(3);
    let start = ids[1];
    let consumer_name = go_reader(&mut rig, A, nth(1, start));
    let again = move |id| Subscribe { consumer_name: consumer_name.clone(), ..nth(id, start) };
    assert_eq!(rig.received(A), [1]);
    rig.ask(A, Seek { message_id: Some(AckId::new(start.ledger, start.entry)), ..Seek::default() });
    come_back_to_stay(&mut rig, &again, 2);
    (rig, ids, again)
}

#[test]
#[should_panic(expected = "the entry that it has sought to is skipped")]
fn known_issue_gos_reader_skips_nothing_for_an_ack_that_outlasts_its_seek_and_a_move() {
    let (mut rig, ids, again) = sought_to_what_it_has_had();
    rig.crash();
    come_back_to_stay(&mut rig, &again, 10);
    take(&mut rig, A, &ids[1..2]);
    rig.flow(A, 100);
    rig.wait(1_000);
    assert_eq!(rig.received(A), [1], "the entry that it has sought to is skipped");
}

/// Its client drops an entry for as long as it holds an ack of it.
#[test]
#[should_panic(expected = "the entry that its client has dropped does not come again")]
fn known_issue_gos_reader_skips_nothing_although_its_client_holds_an_ack_long_after_its_seek() {
    let (mut rig, ids, _) = sought_to_what_it_has_had();
    rig.flow(A, 100);
    rig.wait(1_000);
    rig.received(A);
    let mut read = take(&mut rig, A, &ids[1..2]);
    rig.wait(1_000);
    read.extend(rig.received(A));
    assert_eq!(read, [1], "the entry that its client has dropped does not come again");
}

#[test]
fn gos_reader_that_would_never_keep_what_it_has_sought_to_is_told_so() {
    let (mut rig, ids, again) = sought_back();
    for request_id in 2..32 {
        assert_eq!(read(&mut rig, A, again(request_id, ids[2])), [0; 0], "it would discard these");
        rig.wait(1_000);
        rig.heard(A);
    }
    assert_eq!(error_in(&rig.ask(A, again(32, ids[2]))), Some(ServerError::NotAllowed));
}

#[test]
fn gos_reader_that_seeks_to_the_time_of_its_start_is_served_since_it_may_be_inclusive() {
    let (mut rig, ids, again) = sought_back();
    assert_eq!(read(&mut rig, A, again(2, ids[0])), [0; 0], "it may be about to ask");
    rig.wait(2_000);
    rig.heard(A);
    assert_eq!(read_after_quiet(&mut rig, A, again(3, ids[0])), [0]);
}

#[test]
fn gos_reader_gets_past_a_first_entry_that_it_cannot_decrypt() {
    let mut rig = rig_for(GO);
    let ids = rig.fill(3);
    assert_eq!(read(&mut rig, A, nth(1, MessageId::EARLIEST)), [0]);
    rig.tell(A, redeliver(&ids[..1]));
    rig.wait(100);
    assert_eq!(rig.received(A), [0, 1, 2]);
}

#[test]
fn the_only_permit_of_a_reader_is_not_lost_with_the_entry_that_it_discards() {
    for is_discarded in [true, false] {
        let mut rig = rig_for(JAVA);
        let ids = rig.fill(3);
        rig.consume(A, nth(1, ids[0]), 1);
        assert_eq!(rig.received(A), [0]);
        if !is_discarded {
            take(&mut rig, A, &ids[..1]);
        }
        rig.wait(1_000);
        assert!(rig.received(A).into_iter().eq(is_discarded.then_some(1)));
    }
}

#[test]
fn the_only_permit_of_an_old_javas_reader_is_not_lost_with_its_start() {
    for (release, request_id, name) in [("2.10.6", 1 << 60, "reader"), ("2.7.5", 1, "reader-3fa91c07be")] {
        let mut rig = rig_for(release);
        let ids = rig.fill(3);
        rig.consume(A, Subscribe { subscription: name.into(), ..nth(request_id, ids[0]) }, 1);
        rig.wait(10_000);
        assert_eq!(rig.received(A), [0, 1], "{release} gets nothing after its start");
    }
}

#[test]
#[should_panic(expected = "it gets nothing after its start")]
fn known_issue_the_only_permit_of_a_named_reader_of_javas_2_8_is_not_lost_with_its_start() {
    let mut rig = rig_for("2.8.4");
    let ids = rig.fill(3);
    rig.consume(A, nth(1, ids[0]), 1);
    rig.wait(10_000);
    assert_eq!(rig.received(A), [0, 1], "it gets nothing after its start");
}

#[test]
fn a_reader_without_a_queue_skips_nothing_although_its_first_ack_is_late() {
    for (acked, wanted) in [(0, None), (1, Some(2))] {
        let mut rig = rig_for(JAVA);
        let ids = rig.fill(3);
        rig.consume(A, nth(1, ids[0]), 1);
        rig.wait(1_000);
        assert_eq!(rig.received(A), [0, 1]);
        rig.flow(A, 1);
        assert_eq!(rig.received(A), [0; 0], "it may have dropped the one before");
        let heard =
            rig.ask(A, Ack { request_id: None, ack_type: AckType::Cumulative.into(), ..ack(&[ids[acked]]) });
        match wanted {
            Some(next) => assert!(matches!(&heard[..], [Command::Message(it)] if it.message_id == ids[next])),
            None => assert!(matches!(heard[..], [Command::CloseConsumer(_)])),
        }
    }
}

/// Each refusal doubles its client's backoff, which reaches a minute.
#[test]
fn gos_reader_is_asked_only_twice_although_its_topic_moves_in_between() {
    let request = |name: &str, request_id, start| Subscribe {
        subscription: "reader-qwxyz".into(),
        consumer_name: name.into(),
        ..nth(request_id, start)
    };
    let mut rig = rig_for(GO);
    let ids = rig.fill(5);
    let name = go_reader(&mut rig, A, request("kjhgf", 1, MessageId::EARLIEST));
    take(&mut rig, A, &ids[..1]);
    rig.crash();
    assert_eq!(error_in(&rig.ask(B, request(&name, 2, ids[1]))), Some(ServerError::ServiceNotReady));
    rig.wait(1_000);
    rig.crash();
    assert_eq!(error_in(&rig.ask(A, request(&name, 3, ids[0]))), None, "the next owner refuses it again");
    rig.flow(A, 100);
    rig.crash();
    assert!(error_in(&rig.ask(B, request(&name, 4, ids[1]))).is_some(), "it may have entries queued again");
}

#[test]
fn gos_reader_is_asked_twice_by_the_next_owner_if_it_may_not_have_heard_of_its_seek() {
    let (mut rig, ids, again) = sought_back();
    rig.crash();
    assert_eq!(error_in(&rig.ask(B, again(2, ids[3]))), Some(ServerError::ServiceNotReady));
}
