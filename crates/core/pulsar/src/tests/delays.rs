//! More delayed messages than a lane keeps track of.

use message::Chunk;
use pulsar_wire::{AckId, MessageId, Seek, SubType, Subscribe};

use super::rig::*;
use topics::ClientId;

const HOUR: i64 = 3_600_000;
const TRACKED: usize = 200;

fn rig() -> Rig {
    Rig::tuned(|tuning| tuning.delayed_entries_max = TRACKED)
}

/// Publishes messages that are due after these many milliseconds.
fn fill_delayed(rig: &mut Rig, count: u64, delay: impl Fn(u64) -> Option<i64>) -> Vec<MessageId> {
    let now = rig.now.wall.0 as i64;
    rig.fill_with(count, |number, metadata| metadata.deliver_at = delay(number).map(|delay| now + delay))
}

/// Acks what a consumer has received, and returns its numbers.
fn drain(rig: &mut Rig, client: ClientId) -> Vec<u64> {
    let (numbers, ids): (Vec<_>, Vec<_>) =
        rig.messages(client).into_iter().map(|(number, message)| (number, message.message_id)).unzip();
    rig.ask(client, ack(&ids));
    numbers
}

#[test]
fn delayed_messages_hold_up_neither_undelayed_ones_nor_those_that_are_due_sooner() {
    for kind in [SubType::Shared, SubType::KeyShared] {
        let mut rig = rig();
        rig.consume(A, subscribe(kind), u32::MAX);
        fill_delayed(&mut rig, 5_000, |number| Some(if number == 4_000 { 999 } else { HOUR }));
        rig.fill(1);
        assert_eq!(drain(&mut rig, A), [5_000]);
        rig.wait(999);
        assert_eq!(drain(&mut rig, A), [0; 0]);
        rig.wait(1);
        assert_eq!(drain(&mut rig, A), [4_000]);
        rig.wait(HOUR as u64);
        assert!(drain(&mut rig, A).into_iter().eq((0..5_000).filter(|&number| number != 4_000)));
        rig.wait(10_000);
        assert_eq!(rig.shared.stats().delaying_subscriptions, 0);
    }
}

#[test]
fn each_message_comes_at_its_time_across_takeovers() {
    let mut rig = rig();
    let second_of = |number: u64| number * 7_919 % 41;
    fill_delayed(&mut rig, 3_000, |number| {
        (second_of(number) > 0).then(|| second_of(number) as i64 * 1_000 - 1)
    });
    for second in 0..41 {
        if second % 7 == 0 {
            rig.crash();
            rig.consume(A, subscribe(SubType::Shared), u32::MAX);
        }
        let due: Vec<_> = (0..3_000).filter(|&number| second_of(number) == second).collect();
        assert_eq!(drain(&mut rig, A), due, "at second {second}");
        assert!(rig.shared.stats().delayed_entries <= TRACKED);
        rig.wait(1_000);
    }
}

/// A subscription has one read at a time for its delays, so the number of reads sets how fast it can catch up.
#[test]
fn overdue_messages_share_their_reads_however_they_are_scattered() {
    const COUNT: u64 = 100_000;
    for (tracked, stride) in [(20_000, 7_919), (200_000, 7_919), (20_000, 1)] {
        let mut rig = Rig::tuned(|tuning| {
            tuning.delayed_entries_max = tracked;
            tuning.parked_entries_max = 100;
        });
        rig.consume(A, subscribe(SubType::KeyShared), u32::MAX);
        let rank = |number| number * stride % COUNT;
        let is_soon = |number: &u64| rank(*number) < COUNT / 4;
        fill_delayed(&mut rig, COUNT, |number| {
            Some(rank(number) as i64 + if is_soon(&number) { 1 } else { HOUR })
        });
        let reads_before = rig.log.reads_started;
        rig.wait(COUNT / 4);
        let mut received = Vec::new();
        // Reads of a backlog are paced, so time has to pass. No more falls due meanwhile.
        for _ in 0..10_000 {
            received.extend(rig.received(A));
            rig.wait(10);
        }
        received.sort_unstable();
        assert!(received.into_iter().eq((0..COUNT).filter(is_soon)));
        let reads = rig.log.reads_started - reads_before;
        assert!(reads < 1_500, "{reads} reads with room for {tracked}, and a stride of {stride}");
        assert!(rig.shared.stats().delayed_entries <= tracked);
    }
}

#[test]
fn neither_a_takeover_nor_a_new_consumer_reads_the_delayed_messages_again() {
    let mut rig = rig();
    rig.log.read_entries_max = Some(10);
    rig.consume(A, subscribe(SubType::KeyShared), u32::MAX);
    let ids = fill_delayed(&mut rig, 20_000, |number| (number % 2 == 0).then_some(HOUR));
    let undelayed = ids.iter().copied().skip(1).step_by(2);
    rig.ask(A, ack(&undelayed.filter(|&id| id != ids[1_001]).collect::<Vec<_>>()));
    rig.wait(5_000);
    rig.wait(100);
    rig.fill(1);
    for is_takeover in [true, false] {
        if is_takeover {
            rig.crash()
        } else {
            rig.disconnect(A)
        }
        let reads = rig.log.reads_started;
        rig.consume(A, subscribe(SubType::KeyShared), u32::MAX);
        assert_eq!(rig.received(A), [1_001, 20_000]);
        assert!(rig.log.reads_started - reads < 5);
    }
}

#[test]
fn what_is_remembered_of_delays_binds_neither_an_exclusive_consumer_nor_a_seek() {
    let mut rig = rig();
    rig.consume(A, subscribe(SubType::Shared), u32::MAX);
    let ids = fill_delayed(&mut rig, 1_000, |number| (number != 500).then_some(HOUR));
    assert_eq!(drain(&mut rig, A), [500]);
    rig.disconnect(A);
    rig.wait(5_000);
    assert_eq!(rig.unacked().len(), 999);
    rig.consume(A, subscribe(SubType::Shared), u32::MAX);
    rig.wait(5_000);
    rig.wait(100);
    rig.ask(A, Seek { message_id: Some(AckId::new(ids[0].ledger, ids[0].entry)), ..Seek::default() });
    for _ in 0..2 {
        rig.consume(A, subscribe(SubType::Shared), u32::MAX);
        assert_eq!(rig.received(A), [500]);
        rig.crash();
    }
}

#[test]
fn many_subscriptions_share_one_budget() {
    let mut rig = Rig::tuned(|tuning| {
        tuning.delayed_entries_max = 2_000;
        // The clock stands still while they are delivered.
        tuning.budgets.steps_per_turn = usize::MAX;
    });
    let clients: Vec<_> = (10..30).map(ClientId).collect();
    for &client in &clients {
        let request = Subscribe { subscription: client.0.to_string(), ..subscribe(SubType::Shared) };
        rig.consume(client, request, u32::MAX);
    }
    fill_delayed(&mut rig, 2_000, |number| Some(2_000 - number as i64));
    assert!(rig.shared.stats().delayed_entries <= 2_000);
    rig.wait(1_001);
    for client in clients {
        assert_eq!(rig.received(client).len(), 1_000);
    }
}

#[test]
fn the_chunks_of_a_delayed_message_stay_in_order_when_the_last_arrives_after_its_time() {
    let mut rig = Rig::tuned(|tuning| tuning.delayed_entries_max = 1);
    rig.consume(A, subscribe(SubType::Shared), u32::MAX);
    let due = rig.now.wall.0 as i64 + 5_000;
    let chunk = |index| message::Metadata {
        deliver_at: Some(due),
        chunk: Some(Chunk { uuid: b"u", index, count: 4 }),
        ..metadata("p", index.into())
    };
    rig.produce(B, producer("p"));
    for index in 0..3 {
        rig.ask(B, send_with(&chunk(index), index.into()));
    }
    rig.tick(6_000);
    rig.ask(B, send_with(&chunk(3), 3));
    assert_eq!(rig.received(A), [0, 1, 2, 3]);
}

/// The acks of the sooner ones leave more gaps than there is room for, and only the later ones can close those.
#[test]
fn delayed_messages_come_at_their_times_although_their_acks_leave_many_gaps() {
    const COUNT: u64 = 10_000;
    let mut rig = Rig::tuned(|tuning| tuning.budgets.elastic_bytes = 16 << 10);
    rig.consume(A, subscribe(SubType::Shared), 100);
    fill_delayed(&mut rig, COUNT, |number| Some(if number % 2 == 0 { 1_000 } else { HOUR }));
    for parity in [0, 1] {
        let mut received = Vec::new();
        for _ in 0..1_000 {
            rig.wait(100);
            let (numbers, ids): (Vec<_>, Vec<_>) =
                rig.messages(A).into_iter().map(|(number, message)| (number, message.message_id)).unzip();
            rig.tell(A, ack(&ids));
            rig.flow(A, ids.len() as u32);
            received.extend(numbers);
        }
        assert_eq!(received, Vec::from_iter((parity..COUNT).step_by(2)));
        rig.wait(HOUR as u64);
    }
}
