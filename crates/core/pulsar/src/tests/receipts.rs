//! What a producer is told must be true, also where its sequence IDs or its name say little.

use message::{Body, Metadata};
use pulsar_wire::{CloseProducer, Command, Frame, KeyValue, Producer, ServerError, SubType};
use records::Retention;

use super::deduplication::{HOUSEKEEPING, JAVA, again, by_number};
use super::rig::*;

#[test]
fn twins_that_were_lost_are_not_taken_for_the_resends_of_those_that_were_stored() {
    for (stored, lost) in [(&[5, 5][..], &[5, 5, 6][..]), (&[5, 5, 6], &[6]), (&[5, 6, 5, 6], &[5, 6])] {
        let mut rig = Rig::new();
        rig.produce(A, producer("p"));
        rig.send_all(A, stored.iter().copied());
        rig.crash();
        rig.produce(A, again("p"));
        rig.send_all(A, lost.iter().copied());
        assert_eq!(rig.stored(), [stored, lost].concat());
    }
}

#[test]
fn no_error_follows_a_receipt_that_is_withheld() {
    let mut rig = Rig::new();
    let send_all = |rig: &mut Rig| {
        (0..2).for_each(|nth| rig.tell(A, send_with(&metadata("p", 7), nth)));
        rig.tell(A, Command::DamagedSend(pulsar_wire::SendMessage { sequence_id: 7, ..Default::default() }));
        rig.tick(1_000);
        rig.settle();
        rig.heard(A)
    };
    rig.produce(A, producer("p"));
    assert!(matches!(send_all(&mut rig)[..], [Command::CloseProducer(_)]));

    rig.produce(A, again("p"));
    let heard = send_all(&mut rig);
    assert!(
        matches!(heard[..], [Command::SendReceipt(_), Command::SendReceipt(_), Command::SendError(_), ..]),
        "{heard:?}"
    );
    assert_eq!(rig.stored(), [0, 1]);
}

#[test]
fn a_late_receipt_is_withheld_only_from_a_producer_whose_numbers_repeat() {
    for (numbers, millis, receipts) in [([7, 7], 1_000, 0), ([7, 7], 900, 2), ([7, 8], 30_000, 2)] {
        let mut rig = Rig::new();
        let frames = || (0..).zip(numbers).map(|(nth, number)| send_with(&metadata("p", number), nth));
        rig.produce(A, producer("p"));
        frames().for_each(|frame| rig.tell(A, frame));
        rig.tick(millis);
        rig.settle();
        let heard = rig.heard(A);
        assert_eq!(heard.iter().filter(|it| matches!(it, Command::SendReceipt(_))).count(), receipts);
        assert_eq!(matches!(heard[..], [Command::CloseProducer(_)]), receipts == 0);

        // The first has timed out in the client. However slow the disks still are, the second gets its own id.
        rig.produce(A, again("p"));
        frames().skip(1).for_each(|frame| rig.tell(A, frame));
        rig.tick(millis);
        rig.settle();
        assert_eq!((rig.receipts(A), rig.stored()), (vec![id_of(1, 1)], vec![0, 1]));
    }
}

#[test]
fn each_subject_is_told_its_own_last_sequence_id_although_two_use_the_name() {
    let mut rig = by_number();
    rig.shared.connections.on_authenticated(A, "billing".into());
    rig.shared.connections.on_authenticated(B, "routing".into());
    rig.produce(B, producer("p"));
    rig.produce(A, producer("p"));
    rig.send_all(A, 0..5);
    rig.send_all(B, 0..2);
    rig.crash();
    assert_eq!([A, B].map(|client| rig.produce(client, again("p")).last_sequence_id), [4, 1]);
    assert_eq!(rig.ask(A, send("p", 4)).len(), 1);
    rig.tell(B, send("p", 1));
    rig.tell(B, send("p", 2));
    rig.settle();
    assert_eq!(rig.receipts(B), [id_of(1, 6), id_of(2, 0)]);
    assert_eq!(rig.stored(), [0, 1, 2, 3, 4, 0, 1, 2]);
}

#[test]
fn a_producer_that_keeps_asking_for_room_is_not_forgotten_meanwhile() {
    let properties = vec![KeyValue { key: "owner".into(), value: "x".repeat(1_000) }];
    let request = |epoch| Producer { epoch, properties: properties.clone(), ..producer("p") };
    let trucks = || (0..400).map(|number| (topics::ClientId(100 + number), format!("truck-{number}")));
    let mut rig = Rig::new();
    rig.connect(A, JAVA);
    rig.produce(A, request(0));
    rig.send_all(A, 0..5);
    trucks().for_each(|(truck, name)| _ = rig.produce(truck, producer(&name)));
    rig.wait(100);
    rig.crash_to(|tuning| tuning.budgets.fixed_bytes = 100_000);
    trucks().for_each(|(truck, name)| _ = rig.produce(truck, again(&name)));
    for minute in 1..=13 * 60 {
        assert_eq!(error_in(&rig.ask(A, request(minute))), Some(ServerError::ServiceNotReady));
        rig.wait(60_000);
    }
    trucks().for_each(|(truck, _)| rig.disconnect(truck));
    (0..3).for_each(|_| rig.wait(120_000));
    rig.produce(A, request(1_000));
    rig.send_all(A, 0..5);
    assert_eq!(rig.stored(), [0, 1, 2, 3, 4]);
}

#[test]
fn a_lone_twin_that_is_lost_with_its_connection_gets_the_receipt_of_the_first() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    // The client reads this receipt. Its second message has the same bytes, and does not arrive.
    rig.send_all(A, [5]);
    rig.disconnect(A);
    rig.produce(B, again("p"));
    assert_eq!(rig.send_all(B, [5, 6]), [false, true]);
    assert_eq!(rig.stored(), [5, 6]);
}

#[test]
fn the_receipt_of_a_resend_names_an_original_that_retention_has_deleted() {
    for snapshot_gap_bytes in [0, 1 << 20] {
        let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = snapshot_gap_bytes);
        let retention = Retention { age_seconds: Some(0), ..Retention::default() };
        rig.shared.policies.set_retention("public/default".into(), Some(retention));
        rig.produce(A, producer("p"));
        let originals = [0, 1].map(|number| rig.ask(A, send("p", number)));
        rig.crash();
        (0..3).for_each(|_| rig.wait(5_000));
        assert_eq!(rig.stored(), [0; 0]);
        rig.crash();
        rig.produce(A, again("p"));
        assert_eq!(rig.ask(A, send("p", 1)), originals[1]);
    }
}

#[test]
fn a_producer_with_more_resends_than_may_wait_still_gets_receipts_for_them_all() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.send_all(A, 0..1_000);
    rig.crash_to(|tuning| tuning.budgets.elastic_bytes = 64 << 10);
    let (mut answered, mut attaches) = (0, 0);
    while answered < 1_000 {
        attaches += 1;
        rig.produce(A, again("p"));
        (answered..1_000).for_each(|number| rig.tell(A, send("p", number)));
        rig.settle();
        let receipts = rig.heard(A).iter().filter(|it| matches!(it, Command::SendReceipt(_))).count() as u64;
        assert!(receipts > 0 && rig.shared.hang_up.is_empty(), "its receipts must reach it");
        answered += receipts;
    }
    assert!(attaches > 1, "its resends met the limit");
    assert_eq!(rig.stored(), Vec::from_iter(0..1_000));
}

#[test]
fn twins_that_a_forwarded_message_has_followed_are_still_taken_for_resends() {
    let forwarded = Metadata { is_replicated: true, ..metadata("origin", 0) };
    let frames = || [send("p", 5), send("p", 5), send_with(&forwarded, 6)];
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.send_frames(A, frames());
    rig.crash();
    rig.produce(A, again("p"));
    assert_eq!(rig.send_frames(A, frames()), [false; 3]);
}

#[test]
fn twins_are_not_doubled_once_an_earlier_resend_has_shown_where_their_producer_is() {
    for (stored, read) in [(&[4, 5, 5][..], 0), (&[5, 5, 6], 0), (&[5, 5, 5, 6], 2), (&[4, 5, 5, 6, 6], 0)] {
        let mut rig = Rig::new();
        rig.produce(A, producer("p"));
        rig.send_all(A, stored.iter().copied());
        rig.crash();
        rig.produce(A, again("p"));
        let new = &stored[stored.len() - 1..];
        rig.send_all(A, [&stored[read..], new].concat());
        assert_eq!(rig.stored(), [stored, new].concat());
    }
}

#[test]
fn twins_whose_receipts_were_withheld_are_stored_once_however_slow_the_disks_stay() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    rig.send_all(A, [5]);
    for request in [None, Some(again("p"))] {
        if let Some(request) = request {
            rig.heard(A);
            rig.produce(A, request);
        }
        (0..2).for_each(|_| rig.tell(A, send("p", 5)));
        rig.tick(1_000);
        rig.settle();
    }
    assert_eq!((rig.receipts(A), rig.stored()), (vec![id_of(1, 1), id_of(1, 2)], vec![5; 3]));
    assert_eq!(rig.send_all(A, [5]), [true]);
}

#[test]
fn no_receipt_is_withheld_from_pulsar_rs_although_its_next_run_counts_from_zero() {
    for version in ["pulsar-rs-v6.9.0", "pulsar-rs-v6.9.1"] {
        let mut rig = Rig::new();
        rig.connect(A, version);
        rig.produce(A, producer("p"));
        rig.send_all(A, [0]);
        // The program runs again, and counts from zero.
        rig.crash();
        rig.produce(A, producer("p"));
        rig.tell(A, send_with(&metadata("p", 0), 1));
        rig.tick(1_000);
        rig.settle();
        assert_eq!(rig.receipts(A), [id_of(2, 0)], "{version}");
    }
}

#[test]
fn twins_that_an_earlier_attachment_has_left_behind_double_no_later_message() {
    let mut rig = Rig::tuned(|tuning| tuning.receipts_per_ping = 1);
    rig.produce(A, producer("p"));
    rig.send_all(A, [5, 5]);
    rig.disconnect(A);
    rig.produce(B, again("p"));
    rig.send_all(B, [6]);
    rig.pong(B);
    rig.send_all(B, [7]);
    rig.wait(100);
    rig.crash();
    rig.produce(B, again("p"));
    assert_eq!(rig.send_all(B, [7]), [false]);
}

/// A message of pulsar-rs's, which has the version of its schema from the attach on which it was first sent.
fn versioned(schema_version: &[u8], sequence_id: u64, publish_time: u64) -> Frame {
    send_with(&Metadata { schema_version, publish_time, ..metadata("p", sequence_id) }, sequence_id)
}

#[test]
fn a_named_producer_of_pulsar_rs_has_its_resends_stored_once_and_its_next_run_s_equal_messages_too() {
    let returns: [fn(&mut Rig); 4] = [
        |rig| rig.disconnect(A),
        Rig::crash,
        Rig::crash_after_checkpoint,
        |rig| _ = rig.ask(A, CloseProducer::default()),
    ];
    for (make, leave) in [Rig::new, by_number].into_iter().flat_map(|make| returns.map(|it| (make, it))) {
        let mut rig = make();
        rig.connect(A, "pulsar-rs-v6.9.1");
        let first = rig.produce(A, producer("p")).schema_version;
        rig.send_frames(A, [0, 1].map(|number| versioned(&first, number, 1)));
        leave(&mut rig);
        let second = rig.produce(A, producer("p")).schema_version;
        let frames = [versioned(&first, 0, 2), versioned(&first, 1, 2), versioned(&second, 2, 2)];
        assert_eq!(rig.send_frames(A, frames), [false, false, true]);
        leave(&mut rig);
        let next_run = rig.produce(A, producer("p")).schema_version;
        assert_eq!(rig.send_frames(A, [0, 1, 2].map(|number| versioned(&next_run, number, 3))), [true; 3]);
    }
}

#[test]
fn a_consumer_gets_the_version_of_a_schema_without_the_token() {
    for version in [&[][..], &7_u64.to_be_bytes()] {
        let mut rig = Rig::new();
        rig.produce(A, producer("p"));
        rig.send_frames(A, [versioned(&message::with_token(version, 99), 0, 1)]);
        rig.consume(B, subscribe(SubType::Exclusive), 1);
        let body = rig.frames(B).pop().unwrap().body.unwrap();
        assert_eq!((body.metadata().unwrap().schema_version, number_in(&body)), (version, 0));
        assert_eq!(body, Body::new(body.bytes.clone()));
    }
}

#[test]
#[should_panic(expected = "it is stored once")]
fn known_issue_a_resend_of_pulsar_rs_with_its_application_s_own_schema_version_is_stored_once() {
    let mut rig = Rig::new();
    rig.connect(A, "pulsar-rs-v6.9.1");
    for publish_time in [1, 2] {
        rig.produce(A, producer("p"));
        rig.send_frames(A, [versioned(&7_u64.to_be_bytes(), 0, publish_time)]);
        rig.disconnect(A);
    }
    assert_eq!(rig.stored(), [0], "it is stored once");
}

/// Resends that come too late are stored again, and so look like twins.
#[test]
fn resends_that_were_stored_again_for_being_late_double_no_later_message() {
    let mut rig = Rig::tuned(|tuning| tuning.producer_memory_seconds = 10);
    rig.produce(A, producer("p"));
    for number in 0..2 {
        rig.send_all(A, [number]);
        (0..2).for_each(|_| rig.wait(5_000));
    }
    for expected in [true, false] {
        rig.disconnect(A);
        rig.heard(A);
        rig.produce(A, again("p"));
        assert_eq!(rig.send_all(A, 0..3), [expected; 3]);
    }
}

#[test]
fn the_one_message_behind_resends_that_came_too_late_may_be_stored_twice_and_is_never_lost() {
    let mut rig = Rig::tuned(|tuning| tuning.producer_memory_seconds = 10);
    rig.produce(A, producer("p"));
    for number in 0..2 {
        rig.send_all(A, [number]);
        (0..2).for_each(|_| rig.wait(5_000));
    }
    let mut resend = |numbers: std::ops::Range<u64>| {
        rig.disconnect(A);
        rig.heard(A);
        rig.produce(A, again("p"));
        rig.send_all(A, numbers)
    };
    assert_eq!(resend(0..3), [true; 3]);
    assert_eq!(resend(2..3), [true]);
}

/// A producer loses its connection, and a namesake holds its name for thirteen hours. It asks for the name in the first
/// `hours` of them, and `after_asking` follows each attempt. Returns whether its resend is then stored again.
fn is_forgotten_behind_a_namesake(hours: u64, after_asking: impl Fn(&mut Rig)) -> bool {
    let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 0);
    rig.produce(A, producer("p"));
    rig.send_all(A, [0]);
    rig.disconnect(A);
    rig.heard(A);
    rig.produce(B, producer("p"));
    for hour in 0..13 {
        if hour < hours {
            rig.tell(A, again("p"));
            rig.settle();
            rig.heard(B).iter().filter(|it| **it == Command::Ping).for_each(|_| rig.pong(B));
            rig.wait(1_000);
            assert_eq!(error_in(&rig.heard(A)), Some(ServerError::ProducerBusy));
            after_asking(&mut rig);
        }
        (0..60).for_each(|_| rig.wait(60_000));
    }
    rig.disconnect(B);
    rig.produce(A, again("p"));
    rig.send_all(A, [0]) == [true]
}

#[test]
fn a_producer_that_keeps_asking_for_a_name_which_another_holds_is_not_forgotten_meanwhile() {
    assert!(!is_forgotten_behind_a_namesake(13, |_| ()), "its resend is stored once");
    assert!(
        is_forgotten_behind_a_namesake(1, |_| ()),
        "one that has stopped asking costs no memory for ever"
    );
}

#[test]
fn a_producer_that_keeps_asking_is_not_forgotten_when_its_namesake_attaches_again() {
    let reconnect = |rig: &mut Rig| {
        rig.disconnect(B);
        rig.heard(B);
        rig.produce(B, again("p"));
    };
    assert!(!is_forgotten_behind_a_namesake(13, reconnect), "its resend is stored once");
}

#[test]
fn a_producer_that_keeps_asking_is_not_forgotten_at_a_takeover() {
    let take_over = |rig: &mut Rig| {
        // Only a snapshot tells the successor how old the fingerprints are, unless it falls right on an expiry.
        rig.wait(60_000);
        super::snapshots::crash_after_a_snapshot(rig);
        rig.produce(B, again("p"));
    };
    assert!(!is_forgotten_behind_a_namesake(13, take_over), "its resend is stored once");
}

/// After each attempt the namesake leaves 64 KB of fingerprints behind, and attaches again.
#[test]
fn a_producer_that_keeps_asking_is_not_forgotten_although_its_topic_has_many_fingerprints() {
    let next = std::cell::Cell::new(1);
    let reconnect = |rig: &mut Rig| {
        rig.send_all(B, next.replace(next.get() + 4_000)..next.get());
        rig.disconnect(B);
        rig.heard(B);
        rig.produce(B, again("p"));
        // `produce` has taken the ping that came with the answer.
        rig.pong(B);
    };
    assert!(!is_forgotten_behind_a_namesake(13, reconnect), "its resend is stored once");
}

#[test]
fn a_producer_that_is_refused_once_at_each_return_cannot_gather_fingerprints_for_ever() {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    for (hour, (old, new)) in (0..96).zip([(A, B), (B, A)].into_iter().cycle()) {
        rig.send_all(old, hour * 500..(hour + 1) * 500);
        rig.ask(new, again("p"));
        rig.disconnect(new);
        rig.disconnect(old);
        [old, new].into_iter().for_each(|client| drop(rig.heard(client)));
        rig.produce(new, again("p"));
        (0..60).for_each(|_| rig.wait(60_000));
        assert!(rig.name_bytes() < 384 << 10, "{} bytes after {hour} hours", rig.name_bytes());
    }
}

#[test]
fn a_producer_that_waits_for_its_old_connection_to_end_is_not_forgotten_meanwhile() {
    let mut rig = Rig::tuned(|tuning| {
        (tuning.producer_memory_seconds, tuning.retention_interval_millis, tuning.probe_millis) =
            (1, 500, 10_000);
    });
    rig.produce(A, producer("p"));
    rig.send_all(A, [0]);
    rig.tell(B, again("p"));
    (0..8).for_each(|_| rig.wait(500));
    assert_eq!(rig.heard(B), [], "it still waits");
    rig.disconnect(A);
    rig.wait(500);
    assert!(matches!(rig.heard(B)[..], [Command::ProducerSuccess(_)]));
    assert_eq!(rig.send_all(B, [0]), [false], "its resend is stored once");
}

/// Sends two messages with one sequence ID, which the disks keep for a second.
fn two_slow_sends() -> Rig {
    let mut rig = Rig::new();
    rig.produce(A, producer("p"));
    (0..2).for_each(|nth| rig.tell(A, send_with(&metadata("p", 7), nth)));
    rig.tick(1_000);
    rig
}

#[test]
fn a_late_receipt_is_withheld_although_its_producer_has_been_sent_away_already() {
    let mut rig = two_slow_sends();
    let producer = Address { client: A, attachment: Attachment::Producer(0) };
    rig.refuse_unknown_send(producer);
    rig.settle();
    let heard = rig.heard(A);
    assert!(matches!(heard[..], [Command::CloseProducer(_)]), "{heard:?}");
    rig.produce(A, again("p"));
    rig.tell(A, send_with(&metadata("p", 7), 1));
    rig.settle();
    assert_eq!((rig.receipts(A), rig.stored()), (vec![id_of(1, 1)], vec![0, 1]));
}

#[test]
fn no_receipt_follows_one_that_was_withheld_although_the_topic_is_deleted() {
    let mut rig = two_slow_sends();
    while rig.detached.is_empty() {
        assert!(rig.confirm_one());
    }
    assert_eq!(super::operator::run(&mut rig, topics::admin::Verb::Delete), topics::admin::Outcome::Done);
    let heard = rig.heard(A);
    assert!(matches!(heard[..], [Command::CloseProducer(_)]), "{heard:?}");
}

#[test]
fn no_receipt_follows_one_that_was_withheld_however_late_it_is_confirmed() {
    let mut rig = Rig::tuned(|tuning| tuning.producer_memory_seconds = 10);
    rig.produce(A, producer("p"));
    (0..2).for_each(|nth| rig.tell(A, send_with(&metadata("p", 7), nth)));
    rig.tick(1_000);
    while rig.detached.is_empty() {
        assert!(rig.confirm_one());
    }
    (0..8).for_each(|_| rig.tick(HOUSEKEEPING));
    rig.settle();
    let heard = rig.heard(A);
    assert!(matches!(heard[..], [Command::CloseProducer(_)]), "{heard:?}");
    (0..8).for_each(|_| rig.wait(HOUSEKEEPING));
    assert_eq!(rig.name_bytes(), 0, "the name goes once nothing waits");
}

#[test]
fn no_receipt_follows_one_that_was_withheld_although_a_topic_with_many_names_is_deleted() {
    let mut rig = Rig::new();
    (1..40).for_each(|id| _ = rig.produce(B, Producer { producer_id: id, ..producer(&format!("q{id}")) }));
    rig.produce(A, producer("p"));
    (0..2).for_each(|nth| rig.tell(A, send_with(&metadata("p", 7), nth)));
    rig.tick(1_000);
    while rig.detached.is_empty() {
        assert!(rig.confirm_one());
    }
    assert_eq!(super::operator::run(&mut rig, topics::admin::Verb::Delete), topics::admin::Outcome::Done);
    let heard = rig.heard(A);
    assert!(matches!(heard[..], [Command::CloseProducer(_)]), "{heard:?}");
}

#[test]
fn a_name_expires_whatever_has_happened_while_its_receipts_waited() {
    let events: [fn(&mut Rig); 5] = [
        |rig| rig.disconnect(A),
        |rig| {
            let producer = Address { client: A, attachment: Attachment::Producer(0) };
            rig.refuse_unknown_send(producer);
        },
        |rig| rig.tell(A, CloseProducer::default()),
        |rig| rig.take_over(|_| true),
        |rig| _ = super::operator::run(rig, topics::admin::Verb::Delete),
    ];
    for (nth, event) in events.into_iter().enumerate() {
        for confirmations in 0..10 {
            let mut rig = Rig::tuned(|tuning| tuning.producer_memory_seconds = 10);
            rig.produce(C, producer("p"));
            rig.send_all(C, 0..2);
            rig.disconnect(C);
            rig.produce(A, again("p"));
            (0..4).for_each(|id| rig.tell(A, send("p", id)));
            (0..confirmations).for_each(|_| _ = rig.confirm_one());
            event(&mut rig);
            rig.disconnect(A);
            (0..2).for_each(|_| rig.wait(HOUSEKEEPING));
            rig.produce(B, again("p"));
            rig.send_all(B, 0..5);
            rig.disconnect(B);
            (0..8).for_each(|_| rig.wait(HOUSEKEEPING));
            assert_eq!(rig.name_bytes(), 0, "{nth}, {confirmations}");
        }
    }
}
