//! A message that a transaction holds is hidden from no ack, and keeps its place and its time.

use pulsar_wire::{Ack, AckId, MessageId, Seek, SubType, Subscribe};
use topics::admin::Verb;
use topics::transactions::Ending;

use super::rig::*;
use super::transactions::{ack_in, send_in};

pub(super) const KINDS: [SubType; 4] =
    [SubType::Shared, SubType::KeyShared, SubType::Exclusive, SubType::Failover];
const HOUR: u64 = 3_600_000;

/// Java's ack of some `messages` of a batch of three.
pub(super) fn ack_of(batch: MessageId, messages: i64) -> Ack {
    let whole = ack(&[batch]);
    let id = AckId { ack_set: vec![0b111 & !messages], batch_size: Some(3), ..whole.ids[0].clone() };
    Ack { ids: vec![id], ..whole }
}

pub(super) fn fill_batch(rig: &mut Rig) -> MessageId {
    rig.fill_with(1, |_, metadata| metadata.batch_size = Some(3))[0]
}

#[test]
fn a_successor_that_acks_all_it_is_sent_takes_no_held_message_of_a_batch() {
    for kind in KINDS {
        for has_takeover in [false, true] {
            let mut rig = Rig::new();
            let (batch, id) = (fill_batch(&mut rig), rig.begin());
            rig.consume(A, subscribe(kind), 10);
            rig.ask_all(A, ack_in(id, ack_of(batch, 0b001)));
            if has_takeover {
                rig.crash()
            } else {
                rig.disconnect(A)
            }
            rig.consume(B, subscribe(kind), 10);
            for (_, delivery) in rig.messages(B) {
                rig.ask(B, ack(&[delivery.message_id]));
            }
            rig.end(id, Ending::Abort).unwrap();
            let again: Vec<_> = rig.messages(B).into_iter().map(|(_, delivery)| delivery.ack_set).collect();
            assert_eq!(again, [[0; 0]], "{kind:?}");
        }
    }
}

#[test]
fn the_rest_of_a_batch_comes_once_its_last_hold_has_ended() {
    for kind in KINDS {
        let mut rig = Rig::new();
        let (batch, first, second) = (fill_batch(&mut rig), rig.begin(), rig.begin());
        rig.consume(A, subscribe(kind), 10);
        rig.ask_all(A, ack_in(first, ack_of(batch, 0b001)));
        rig.ask_all(A, ack_in(second, ack_of(batch, 0b010)));
        rig.disconnect(A);
        rig.consume(B, subscribe(kind), 10);
        rig.end(first, Ending::Abort).unwrap();
        assert_eq!(rig.received(B), [0; 0], "{kind:?}");
        rig.end(second, Ending::Commit).unwrap();
        let again: Vec<_> = rig.messages(B).into_iter().map(|(_, delivery)| delivery.ack_set).collect();
        assert_eq!(again, [[0b101]], "{kind:?}");
    }
}

#[test]
fn a_successors_cumulative_ack_takes_no_held_message() {
    let mut rig = Rig::new();
    let (scans, id) = (rig.fill(3), rig.begin());
    rig.consume(A, subscribe(SubType::Exclusive), 10);
    rig.ask_all(A, ack_in(id, ack(&scans[..1])));
    rig.disconnect(A);
    rig.consume(B, subscribe(SubType::Exclusive), 10);
    for (_, delivery) in rig.messages(B) {
        rig.ask(B, cumulative(delivery.message_id));
    }
    rig.end(id, Ending::Abort).unwrap();
    assert_eq!(rig.received(B), [0, 1, 2]);
}

#[test]
fn only_its_own_key_waits_behind_a_held_message() {
    for (ending, later) in [(Ending::Abort, &[0, 2][..]), (Ending::Commit, &[2])] {
        let mut rig = Rig::new();
        let keys: [&[u8]; 2] = [b"east", b"west"];
        let scans =
            rig.fill_with(4, |number, metadata| metadata.partition_key = Some(keys[number as usize % 2]));
        let id = rig.begin();
        rig.consume(A, subscribe(SubType::KeyShared), 10);
        rig.ask_all(A, ack_in(id, ack(&scans[..1])));
        rig.consume(B, subscribe(SubType::KeyShared), 10);
        rig.disconnect(A);
        rig.exchange();
        assert_eq!(rig.received(B), [1, 3]);
        rig.end(id, ending).unwrap();
        assert_eq!(rig.received(B), later);
    }
}

#[test]
fn an_abort_delivers_no_delayed_message_early() {
    for kind in [SubType::Shared, SubType::KeyShared] {
        let mut rig = Rig::new();
        let due = (rig.now.wall.0 + HOUR).cast_signed();
        let (scans, id) = (rig.fill_with(1, |_, metadata| metadata.deliver_at = Some(due)), rig.begin());
        rig.consume(A, subscribe(SubType::Failover), 10);
        rig.ask_all(A, ack_in(id, ack(&scans)));
        rig.disconnect(A);
        rig.consume(B, subscribe(kind), 10);
        rig.end(id, Ending::Abort).unwrap();
        assert_eq!(rig.received(B), [0; 0]);
        rig.pass(HOUR + 1);
        assert_eq!(rig.received(B), [0]);
    }
}

#[test]
fn a_held_message_is_not_taken_for_one_of_its_delayed_neighbours() {
    for kind in [SubType::Shared, SubType::KeyShared] {
        let mut rig = Rig::new();
        let due = (rig.now.wall.0 + HOUR).cast_signed();
        let scans = rig
            .fill_with(2_000, |number, metadata| metadata.deliver_at = (number % 300 != 150).then_some(due));
        let id = rig.begin();
        rig.consume(A, subscribe(kind), 10);
        let plain: Vec<_> = scans.into_iter().skip(150).step_by(300).collect();
        rig.ask_all(A, ack_in(id, ack(&plain)));
        rig.disconnect(A);
        rig.consume(B, subscribe(kind), 10);
        rig.pass(6_000);
        rig.disconnect(B);
        rig.end(id, Ending::Abort).unwrap();
        rig.consume(C, subscribe(kind), 10);
        assert_eq!(rig.received(C), [150, 450, 750, 1050, 1350, 1650, 1950]);
    }
}

#[test]
fn an_ack_that_claims_huge_batches_is_refused_before_their_bits_are_made() {
    let mut rig = Rig::new();
    rig.greet(A, &super::mixed_acks::go());
    let (scans, id) = (rig.fill(1), rig.begin());
    rig.consume(A, subscribe(SubType::Shared), 10);
    rig.ask(A, ack(&scans));
    let huge = AckId { batch_size: Some(1 << 20), ..ack(&scans).ids[0].clone() };
    let answer = rig.ask_all(A, ack_in(id, Ack { ids: vec![huge; 100], ..ack(&scans) }));
    assert!(format!("{answer:?}").contains("too many parts"), "{answer:?}");
}

#[test]
fn a_subscription_at_the_latest_gets_all_of_a_commit_that_follows() {
    for mut request in [subscribe(SubType::Exclusive), reader(MessageId::LATEST)] {
        let mut rig = Rig::new();
        rig.fill(1);
        rig.produce(A, producer("p"));
        let id = rig.begin();
        rig.ask_all(A, send_in(id, send("p", 1)));
        request.initial_position = Default::default();
        rig.consume(B, request, 10);
        rig.ask_all(A, send_in(id, send("p", 2)));
        rig.end(id, Ending::Commit).unwrap();
        assert_eq!(rig.received(B), [1, 2]);
    }
}

#[test]
fn a_queued_message_can_be_committed_before_an_aborted_one_which_comes_again() {
    let mut rig = Rig::new();
    let (scans, first, second) = (rig.fill(2), rig.begin(), rig.begin());
    rig.consume(A, subscribe(SubType::Failover), 10);
    rig.ask_all(A, ack_in(first, ack(&scans[..1])));
    rig.end(first, Ending::Abort).unwrap();
    rig.heard(A);
    assert!(is_receipt(&rig.ask_all(A, ack_in(second, ack(&scans[1..])))));
    rig.end(second, Ending::Commit).unwrap();
    rig.crash();
    rig.consume(A, subscribe(SubType::Failover), 10);
    assert_eq!(rig.messages(A).iter().map(|(_, it)| it.message_id).collect::<Vec<_>>(), scans[..1]);
}

#[test]
fn a_redelivery_hides_nothing_that_its_consumer_holds_itself() {
    let mut rig = Rig::new();
    let (scans, id) = (rig.fill(3), rig.begin());
    rig.consume(A, subscribe(SubType::Exclusive), 20);
    rig.ask_all(A, ack_in(id, ack(&scans[..1])));
    rig.tell(A, redeliver(&[]));
    rig.exchange();
    assert_eq!(rig.received(A), [0; 0]);
    rig.end(id, Ending::Abort).unwrap();
    assert_eq!(rig.received(A), [0, 1, 2]);
}

#[test]
#[should_panic(expected = "it waits for itself")]
fn known_issue_an_exclusive_consumer_that_nacks_gets_the_rest_of_a_batch_that_it_holds_in_part() {
    let mut rig = Rig::new();
    let (batch, id) = (fill_batch(&mut rig), rig.begin());
    rig.consume(A, subscribe(SubType::Exclusive), 20);
    rig.ask_all(A, ack_in(id, ack_of(batch, 0b001)));
    rig.tell(A, redeliver(&[]));
    rig.exchange();
    assert_eq!(rig.received(A), [0], "it waits for itself");
}

#[test]
fn keys_that_were_left_for_later_do_not_wait_for_a_held_one() {
    let mut rig = Rig::tuned(|tuning| tuning.parked_entries_max = 2);
    let keys: [&[u8]; 2] = [b"east", b"west"];
    let scans = rig.fill_with(6, |number, metadata| metadata.partition_key = Some(keys[number as usize % 2]));
    let (long, short) = (rig.begin(), rig.begin());
    rig.consume(A, subscribe(SubType::KeyShared), 10);
    rig.ask_all(A, ack_in(long, ack(&scans[..1])));
    rig.ask_all(A, ack_in(short, ack(&scans[1..2])));
    rig.disconnect(A);
    rig.consume(B, subscribe(SubType::KeyShared), 10);
    for (id, expected) in [(short, [1, 3, 5]), (long, [0, 2, 4])] {
        rig.pass(1_500);
        rig.end(id, Ending::Abort).unwrap();
        rig.pass(1_500);
        rig.pass(1_500);
        assert_eq!(rig.received(B), expected);
    }
}

#[test]
#[should_panic(expected = "the ack fails")]
fn known_issue_an_ack_in_a_transaction_outlives_its_topics_move() {
    let mut rig = Rig::new();
    let (scans, id) = (rig.fill(1), rig.begin());
    rig.consume(A, subscribe(SubType::Shared), 10);
    super::operator::run(&mut rig, Verb::Unload);
    rig.heard(A);
    assert!(is_receipt(&rig.ask_all(A, ack_in(id, ack(&scans)))), "the ack fails");
}

#[test]
fn a_subscription_that_is_put_at_the_latest_tears_neither_an_earlier_commit_nor_a_later_one() {
    for way in ["subscribe", "create", "seek", "reset"] {
        let mut rig = Rig::new();
        rig.produce(A, producer("p"));
        let request = Subscribe { initial_position: Default::default(), ..subscribe(SubType::Exclusive) };
        if ["seek", "reset"].contains(&way) {
            rig.consume(B, request.clone(), 0);
        }
        let (earlier, later) = (rig.begin(), rig.begin());
        for (number, id) in (0..).zip([earlier, later, earlier]) {
            rig.ask_all(A, send_in(id, send("p", number)));
        }
        rig.end(earlier, Ending::Commit).unwrap();
        let (name, id) = ("billing".into(), topics::MessageId::LATEST);
        let mut operate = |verb| drop(super::operator::run(&mut rig, verb));
        match way {
            "create" => operate(Verb::Subscribe { name, start: id, properties: Default::default() }),
            "reset" => operate(Verb::SeekId { name, id, unacked: Vec::new() }),
            "seek" => {
                drop(rig.ask(B, Seek { message_id: Some(AckId::new(i64::MAX, i64::MAX)), ..Seek::default() }))
            }
            _ => rig.consume(B, request, 0),
        }
        rig.ask_all(A, send_in(later, send("p", 3)));
        rig.end(later, Ending::Commit).unwrap();
        rig.crash();
        rig.exchange();
        assert_eq!(rig.unacked(), [1, 3], "{way}");
    }
}

#[test]
fn a_chunked_message_can_be_held_once_however_long_its_work_takes() {
    for kind in KINDS {
        let mut rig = Rig::new();
        let chunks = rig.fill_with(2, |index, metadata| {
            metadata.sequence_id = 0;
            metadata.chunk = Some(message::Chunk { uuid: b"p-0", index: index as u32, count: 2 });
        });
        rig.consume(A, subscribe(kind), 10);
        assert_eq!(rig.messages(A).len(), 2);
        rig.wait(40_000);
        for is_taken in [true, false] {
            let id = rig.begin();
            let answer = format!("{:?}", rig.ask_all(A, ack_in(id, ack(&chunks))));
            assert_eq!(!answer.contains("TransactionConflict"), is_taken, "{kind:?}: {answer}");
            rig.end(id, Ending::Commit).unwrap();
        }
    }
}

#[test]
fn an_ack_in_a_transaction_from_before_an_operators_rewind_takes_nothing_of_the_replay() {
    for (is_cumulative, crashes) in [(true, false), (true, true), (false, false)] {
        let mut rig = Rig::new();
        let ids = rig.fill(3);
        rig.consume(A, subscribe(SubType::Exclusive), 10);
        let (name, id) = (subscribe(SubType::Exclusive).subscription.into(), topics::MessageId::EARLIEST);
        super::operator::run(&mut rig, Verb::SeekId { name, id, unacked: Vec::new() });
        if crashes {
            rig.crash();
        }
        rig.heard(A);
        rig.consume(A, subscribe(SubType::Exclusive), 0);
        rig.pass(HOUR / 60);
        rig.heard(A);
        let old = || if is_cumulative { cumulative(ids[2]) } else { ack(&ids[2..]) };
        let stale = rig.begin();
        assert!(!is_receipt(&rig.ask_all(A, ack_in(stale, old()))));
        rig.end(stale, Ending::Commit).unwrap();
        rig.consume(A, subscribe(SubType::Exclusive), 10);
        rig.pass(2000);
        assert_eq!(rig.received(A).len(), 3);
        let fresh = rig.begin();
        assert!(is_receipt(&rig.ask_all(A, ack_in(fresh, old()))), "the replay's own ack counts");
    }
}
