//! Retention that moves a topic's start inside a ledger.

use pulsar_wire::{CloseConsumer, Command, GetLastMessageId, MessageId, SubType};
use records::Retention;

use super::rig::*;

fn keeping_a_minute() -> Rig {
    let mut rig = Rig::new();
    let retention = Retention { age_seconds: Some(60), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig
}

/// What a new reader gets, and the last id that it is told.
pub fn read_from(rig: &mut Rig, start: MessageId) -> (Vec<u64>, MessageId) {
    rig.consume(B, reader(start), 10_000);
    let numbers = rig.received(B);
    let heard = rig.ask(B, GetLastMessageId::default());
    let [Command::GetLastMessageIdResponse(answer)] = &heard[..] else { panic!("{heard:?}") };
    rig.ask(B, CloseConsumer::default());
    rig.disconnect(B);
    (numbers, answer.last_message_id)
}

#[test]
fn a_quiet_topic_keeps_each_message_for_its_age_limit_and_at_most_a_quarter_more_without_a_roll() {
    for has_takeovers in [false, true] {
        let mut rig = keeping_a_minute();
        for newest in 0..200_u64 {
            rig.fill(1);
            rig.wait(5_000);
            rig.wait(100);
            if has_takeovers && newest % 23 == 0 {
                rig.crash();
            }
            let (numbers, _) = read_from(&mut rig, MessageId::EARLIEST);
            assert!(numbers.iter().copied().eq(numbers[0]..=newest));
            let age_of = |number: u64| (newest + 1 - number) * 5_100;
            assert!(age_of(numbers[0]) <= 75_000, "{numbers:?}");
            assert!(numbers[0] == 0 || age_of(numbers[0] - 1) >= 60_000, "{numbers:?}");
        }
        assert!(has_takeovers || (rig.stored().len() == 200 && !rig.log.wants_roll));
    }
}

#[test]
fn the_start_stops_at_what_is_unacked_and_ids_before_it_keep_their_meaning() {
    let mut rig = keeping_a_minute();
    rig.consume(A, subscribe(SubType::Shared), 0);
    rig.produce(C, producer("p"));
    (0..5).for_each(|number| rig.tell(C, send("p", number)));
    rig.settle();
    let ids = rig.receipts(C);
    rig.ask(A, ack(&[ids[0], ids[1], ids[3]]));
    rig.wait(70_000);
    // The first takeover reads commits, and the second a snapshot too.
    for rolls in [0, 200] {
        for _ in 0..rolls {
            rig.roll();
            rig.produce(C, producer("p"));
            rig.disconnect(C);
            rig.produce(
                C,
                pulsar_wire::Producer { topic: format!("other-{}", rig.log.closed.len()), ..producer("p") },
            );
            rig.disconnect(C);
        }
        rig.crash();
        for start in [MessageId::EARLIEST, ids[0], ids[2]] {
            assert_eq!(read_from(&mut rig, start), (vec![2, 3, 4], ids[4]));
        }
        assert_eq!(rig.inspect().ledgers[0].entries, 3);
        rig.consume(A, subscribe(SubType::Shared), 0);
        assert!(is_receipt(&rig.ask(A, ack(&ids[..1]))), "an ack may be repeated");
    }
    assert!(rig.shared.stats().snapshots > 1);
    rig.produce(C, producer("p"));
    rig.tell(C, send("p", 1));
    rig.settle();
    assert_eq!(rig.receipts(C), [ids[1]]);
}

#[test]
fn a_topic_whose_start_has_reached_its_end_is_empty_and_its_ledger_goes_at_the_roll() {
    let mut rig = keeping_a_minute();
    rig.fill(2);
    rig.wait(70_000);
    assert_eq!(read_from(&mut rig, MessageId::EARLIEST), (vec![], MessageId::EARLIEST));
    assert!(rig.log.wants_roll);
    rig.roll();
    rig.wait(5_000);
    assert_eq!(rig.stored(), [0; 0]);
    let id = rig.fill(1)[0];
    assert_eq!(read_from(&mut rig, MessageId::EARLIEST), (vec![2], id));
}

#[test]
fn a_busy_topic_still_rolls_to_give_back_the_space_behind_its_start() {
    let mut rig = keeping_a_minute();
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    let acked = rig.fill(1)[0];
    rig.ask(A, cumulative(acked));
    rig.wait(70_000);
    rig.log.wants_roll = false;
    static KEY: [u8; 1 << 20] = [0; 1 << 20];
    rig.fill_with(1, |_, metadata| metadata.partition_key = Some(&KEY));
    rig.wait(5_000);
    assert!(rig.log.wants_roll);
}

#[test]
fn a_receipt_that_waits_keeps_its_id_however_many_ledgers_are_trimmed_meanwhile() {
    let mut rig = super::deduplication::by_number();
    let retention = Retention { age_seconds: Some(0), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig.connect(A, "Pulsar-CPP-v4.2.0");
    rig.produce(A, producer("p"));
    rig.send_all(A, 0..4);
    rig.ask(A, pulsar_wire::CloseProducer::default());
    rig.produce(A, producer("p"));
    rig.roll();
    // This repeat changes what is known of Python's count, so all behind it waits for a commit.
    [2].into_iter().chain(4..24).for_each(|number| rig.tell(A, send("p", number)));
    // The repeat takes two barriers.
    (0..2).for_each(|_| _ = rig.confirm_one());
    for _ in 0..20 {
        rig.confirm_one();
        rig.roll();
    }
    assert_eq!(rig.receipts(A), []);
    rig.wait(6_000);
    assert_eq!(rig.receipts(A)[1..], Vec::from_iter((2..=21).map(|generation| id_of(generation, 0))));
}
