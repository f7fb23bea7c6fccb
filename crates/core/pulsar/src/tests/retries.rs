//! A worker that aborts, nacks and tries again gets on, and its sound messages do not suffer.

use pulsar_wire::{MessageId, SubType};
use topics::transactions::Ending;

use super::held_acks::{KINDS, ack_of, fill_batch};
use super::rig::*;
use super::transactions::ack_in;

fn idle(rig: &mut Rig, millis: u64) {
    for _ in 0..millis / 100 {
        rig.pass(100);
    }
}

/// Bills all that has come in one transaction. Returns that, if the transaction has been aborted.
fn bill(rig: &mut Rig, fails: bool) -> Vec<MessageId> {
    let taken: Vec<_> = rig.messages(A).into_iter().map(|(_, delivery)| delivery.message_id).collect();
    let id = rig.begin();
    let are_held = taken.iter().all(|&scan| is_receipt(&rig.ask_all(A, ack_in(id, ack(&[scan])))));
    let fails = fails || !are_held;
    rig.end(id, if fails { Ending::Abort } else { Ending::Commit }).unwrap();
    if fails { taken } else { Vec::new() }
}

#[test]
fn an_abort_and_its_nack_do_not_repeat_for_ever() {
    for kind in KINDS {
        for (window, names_ids) in [(1_000, true), (1_000, false), (5_000, true), (5_000, false)] {
            let names_ids = names_ids || matches!(kind, SubType::Shared | SubType::KeyShared);
            let mut rig = Rig::new();
            rig.consume(A, subscribe(kind), 10_000);
            for round in 0..12 {
                rig.fill(1);
                let failed = bill(&mut rig, round == 0);
                idle(&mut rig, 200);
                if !failed.is_empty() {
                    rig.tell(A, redeliver(if names_ids { &failed } else { &[] }));
                }
                idle(&mut rig, window);
            }
            assert_eq!(rig.inspect().subscriptions[0].backlog, 0, "{kind:?} {window} {names_ids}");
        }
    }
}

#[test]
fn a_nack_of_the_copy_that_an_abort_has_sent_is_not_forgotten() {
    for kind in KINDS {
        let mut rig = Rig::new();
        let scans = rig.fill(1);
        rig.consume(A, subscribe(kind), 10);
        bill(&mut rig, true);
        assert_eq!(rig.received(A), [0]);
        rig.tell(A, redeliver(&scans));
        idle(&mut rig, 5_000);
        assert_eq!(rig.received(A), [0]);
    }
}

#[test]
fn the_aborts_of_one_batch_bring_one_delivery_without_its_sound_messages() {
    let mut rig = Rig::new();
    let batch = fill_batch(&mut rig);
    rig.consume(A, subscribe(SubType::Shared), 100);
    rig.heard(A);
    for (message, ending) in [(0b001, Ending::Abort), (0b010, Ending::Abort), (0b100, Ending::Commit)] {
        let id = rig.begin();
        rig.tell(A, ack_in(id, ack_of(batch, message)));
        rig.exchange();
        rig.end(id, ending).unwrap();
        if ending == Ending::Abort {
            rig.tell(A, redeliver(&[batch]));
        }
    }
    let again =
        rig.messages(A).into_iter().map(|(_, delivery)| (delivery.ack_set, delivery.redelivery_count));
    assert_eq!(again.collect::<Vec<_>>(), [(vec![0b011], 1)]);
}

#[test]
fn an_aborted_message_comes_although_nobody_touches_the_rest_of_its_batch() {
    let mut rig = Rig::new();
    let (batch, id) = (fill_batch(&mut rig), rig.begin());
    rig.consume(A, subscribe(SubType::Shared), 100);
    rig.ask_all(A, ack_in(id, ack_of(batch, 0b001)));
    rig.end(id, Ending::Abort).unwrap();
    idle(&mut rig, 1_000);
    assert_eq!(rig.received(A), [0]);
}

#[test]
fn a_message_that_keeps_failing_does_not_pause_its_subscription() {
    let mut rig = Rig::new();
    let scans = rig.fill(2);
    rig.consume(A, subscribe(SubType::Exclusive), 1_000);
    rig.ask(A, ack(&scans[1..]));
    for _ in 0..4 {
        let id = rig.begin();
        rig.ask_all(A, ack_in(id, ack(&scans[..1])));
        // A second copy of a message that is billed.
        rig.ask_all(A, ack_in(id, ack(&scans[1..])));
        rig.end(id, Ending::Abort).unwrap();
        rig.heard(A);
        rig.tell(A, redeliver(&[]));
        idle(&mut rig, 1_000);
        assert_eq!(rig.received(A), [0]);
    }
}

#[test]
fn a_quick_workers_commits_do_not_keep_a_slow_one_aborting() {
    let mut rig = Rig::new();
    let quick = rig.fill(12);
    rig.consume(B, subscribe(SubType::Shared), 12);
    rig.consume(A, subscribe(SubType::Shared), 10_000);
    for (round, scan) in quick.into_iter().enumerate() {
        rig.fill(1);
        let failed = bill(&mut rig, round == 0);
        idle(&mut rig, 200);
        if !failed.is_empty() {
            rig.tell(A, redeliver(&failed));
        }
        let id = rig.begin();
        rig.ask_all(B, ack_in(id, ack(&[scan])));
        rig.end(id, Ending::Commit).unwrap();
        idle(&mut rig, 5_000);
    }
    assert_eq!(rig.inspect().subscriptions[0].backlog, 0);
}

#[test]
fn the_nack_that_follows_a_second_copy_makes_no_copy_of_what_its_worker_has_gathered_since() {
    let mut rig = Rig::new();
    let scans = rig.fill(4);
    rig.consume(A, subscribe(SubType::Exclusive), 1_000);
    let bill = |rig: &mut Rig, scan| {
        let id = rig.begin();
        let has_failed = error_in(&rig.ask_all(A, ack_in(id, ack(&[scan])))).is_some();
        rig.end(id, if has_failed { Ending::Abort } else { Ending::Commit }).unwrap();
    };
    // The spoilt transaction would have billed the second scan too. Its nack comes while the last is in hand.
    for scan in [scans[0], scans[0], scans[2]] {
        bill(&mut rig, scan);
    }
    rig.tell(A, redeliver(&[]));
    idle(&mut rig, 300);
    assert_eq!(rig.received(A), [0; 0]);
    bill(&mut rig, scans[3]);
    assert_eq!(rig.received(A), [1]);
}
