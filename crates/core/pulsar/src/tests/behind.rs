//! Honest applications fall behind or hang, and the healthy ones in their namespace notice nothing.

use std::ops::Range;

use budget::Limit;
use pulsar_wire::{Ack, AckId, Command, Flow, MessageId, Producer, ServerError, SubType, Subscribe};

use super::rig::*;
use topics::{ClientId, Totals};

const MIB: usize = 1 << 20;
/// What every client library asks for by default.
const PREFETCH: u32 = 1000;
/// What a consumer may hold however short memory is.
const WINDOW: usize = 128;

/// Room for the prefetch of about 25 consumers.
fn short_of_memory() -> Rig {
    Rig::tuned(|tuning| {
        tuning.budgets.elastic_bytes = 2 * MIB;
        // The clock stands still throughout.
        tuning.budgets.steps_per_turn = usize::MAX;
        tuning.backlog_bytes_per_second = u64::MAX;
    })
}

fn clients(numbers: Range<u64>) -> impl Iterator<Item = ClientId> {
    numbers.map(|number| ClientId(1000 + number))
}

fn named(subscription: impl ToString, kind: SubType) -> Subscribe {
    Subscribe { subscription: subscription.to_string(), ..subscribe(kind) }
}

/// The ids that a consumer has been sent. It must not have been told anything else.
#[track_caller]
fn take(rig: &mut Rig, client: ClientId) -> Vec<MessageId> {
    let id = |command| if let Command::Message(it) = command { it.message_id } else { panic!("{command:?}") };
    rig.heard(client).into_iter().map(id).collect()
}

/// Acks all that a consumer has been sent, and tops up its permits. Returns how many that were.
#[track_caller]
fn work(rig: &mut Rig, client: ClientId) -> usize {
    let ids = take(rig, client);
    rig.tell(client, Ack { request_id: None, ..ack(&ids) });
    rig.flow(client, ids.len() as u32);
    ids.len()
}

/// Acks each message of each batch by itself, as the Java client does.
#[track_caller]
fn ack_in_parts(rig: &mut Rig, client: ClientId, batches: &[MessageId], words: usize) {
    for (id, unacked) in batches.iter().flat_map(|id| [(id, 0b110), (id, 0b100)]) {
        let part = AckId { ack_set: vec![unacked; words], ..AckId::new(id.ledger, id.entry) };
        assert!(is_receipt(&rig.ask(client, Ack { ids: vec![part], ..ack(&[]) })));
    }
    assert!(is_receipt(&rig.ask(client, ack(batches))));
}

/// New subscriptions of each kind get all the topic's `entries`, at a useful pace and with no ack refused.
#[track_caller]
fn assert_bystanders_are_served(rig: &mut Rig, entries: usize) {
    assert!(rig.shared.budgets.stats().limits_hit.of(Limit::Memory) > 0, "memory was never short");

    rig.consume(A, named("alerting", SubType::Shared), PREFETCH);
    assert_eq!((0..entries.div_ceil(WINDOW)).map(|_| work(rig, A)).sum::<usize>(), entries);

    rig.consume(B, named("accounts", SubType::Exclusive), 20);
    let batches = take(rig, B);
    ack_in_parts(rig, B, &batches, 16);

    rig.consume(C, reader(batches[0]), 1);
    assert_eq!(take(rig, C).len(), 1);
    rig.topics.check_invariants(&rig.shared, &mut Totals::default());
    assert!(rig.shared.budgets.stats().elastic_bytes < 2 * MIB);
}

#[test]
fn services_that_are_behind_cost_their_neighbours_no_subscription_no_ack_and_no_pace() {
    let mut rig = short_of_memory();
    rig.fill(1500);
    for client in clients(0..60) {
        rig.consume(client, named(client.0, SubType::Shared), PREFETCH);
    }
    assert_bystanders_are_served(&mut rig, 1500);
}

#[test]
fn a_hung_key_shared_worker_costs_its_neighbours_nothing() {
    let mut rig = short_of_memory();
    let keys: Vec<_> = (0..100).map(|key| &*format!("truck-{key}").leak()).collect();
    rig.fill_with(12_000, |number, metadata| {
        metadata.ordering_key = Some(keys[number as usize % 100].as_bytes())
    });
    for (hung, healthy) in clients(0..12).zip(clients(100..112)) {
        rig.consume(hung, named(hung.0, SubType::KeyShared), 0);
        rig.consume(healthy, named(hung.0, SubType::KeyShared), PREFETCH);
        while work(&mut rig, healthy) > 0 {}
    }
    assert_bystanders_are_served(&mut rig, 12_000);
}

#[test]
fn a_consumer_keeps_its_window_beside_a_hung_one_that_holds_all_that_their_subscription_may() {
    let mut rig = short_of_memory();
    rig.fill(30_000);
    rig.consume(A, subscribe(SubType::Shared), u32::MAX);
    let hoarded = take(&mut rig, A).len();
    assert!((5_000..15_000).contains(&hoarded), "{hoarded}");
    rig.consume(B, subscribe(SubType::Shared), PREFETCH);
    assert_eq!([(); 3].map(|()| work(&mut rig, B)), [WINDOW; 3]);
}

#[test]
fn the_subscriptions_that_hold_most_are_slowed_until_all_get_about_the_same() {
    let mut rig = short_of_memory();
    rig.fill(5000);
    let mut held: Vec<_> = clients(0..60)
        .map(|client| {
            rig.consume(client, named(client.0, SubType::Shared), PREFETCH);
            take(&mut rig, client)
        })
        .collect();
    assert_eq!([held[0].len(), held[59].len()], [PREFETCH as usize, WINDOW]);
    for _ in 0..100 {
        for (client, held) in clients(0..60).zip(&mut held) {
            rig.tell(client, Ack { request_id: None, ..ack(&held.drain(..20).collect::<Vec<_>>()) });
            rig.flow(client, 20);
            held.extend(take(&mut rig, client));
        }
    }
    let held: Vec<_> = held.iter().map(Vec::len).collect();
    assert!(held.iter().all(|held| (350..450).contains(held)), "{held:?}");
}

#[test]
fn a_successor_that_inherits_more_gaps_than_its_share_takes_every_ack() {
    let mut rig = Rig::new();
    let ids = rig.fill(64_000);
    rig.consume(A, subscribe(SubType::Shared), 0);
    let scattered: Vec<_> = ids.iter().copied().skip(1).step_by(64).collect();
    assert!(is_receipt(&rig.ask(A, ack(&scattered[..900]))));

    let inherited = rig.shared.budgets.stats().elastic_bytes;
    rig.crash_to(|tuning| tuning.budgets.elastic_bytes = inherited * 11 / 10);
    // The consumer still works on what the former owner had sent it.
    rig.consume(A, subscribe(SubType::Shared), 0);
    ack_in_parts(&mut rig, A, &scattered[900..950], 1);
    assert!(is_receipt(&rig.ask(A, ack(&scattered[950..]))));
}

#[test]
fn clients_return_to_a_successor_that_has_no_room_for_newcomers() {
    let mut rig = Rig::new();
    let ids = rig.fill(1);
    let generated = rig.produce(B, producer("")).producer_name;
    for client in clients(0..100) {
        rig.consume(client, named(client.0, SubType::Shared), 0);
    }

    let needed = rig.shared.budgets.stats().fixed_bytes;
    rig.crash_to(|tuning| tuning.budgets.fixed_bytes = needed);
    for client in clients(0..100) {
        rig.consume(client, named(client.0, SubType::Shared), 0);
    }
    rig.consume(C, reader(ids[0]), 0);
    rig.produce(B, producer(&generated));
    rig.produce(FILLER, producer("filler"));

    let elsewhere = Producer { topic: format!("{TOPIC}-2"), ..producer(&generated) };
    for newcomer in [Command::from(producer("")), elsewhere.into(), subscribe(SubType::Shared).into()] {
        assert_eq!(error_in(&rig.ask(A, newcomer)), Some(ServerError::ServiceNotReady));
    }
}

#[test]
fn a_subscription_gets_its_consumer_back_even_if_what_was_inherited_overdraws_the_budget() {
    let mut rig = Rig::new();
    rig.fill(1);
    rig.consume(A, subscribe(SubType::Shared), 0);
    rig.crash_to(|tuning| tuning.budgets.fixed_bytes = 1000);
    rig.consume(A, subscribe(SubType::Shared), 0);
    assert_eq!(error_in(&rig.ask(B, subscribe(SubType::Shared))), Some(ServerError::ServiceNotReady));
}

#[test]
fn slow_consumers_leave_a_healthy_one_its_turn_at_reading_a_backlog() {
    let mut rig = Rig::tuned(|tuning| {
        tuning.read_budget_bytes = 2 * MIB;
        tuning.backlog_bytes_per_second = u64::MAX;
    });
    rig.fill(5000);
    rig.crash();
    for client in clients(0..40) {
        rig.consume(client, named(client.0, SubType::Shared), PREFETCH);
    }
    rig.consume(A, named("alerting", SubType::Shared), PREFETCH);
    let mut received = 0;
    for _ in 0..40 {
        rig.wait(100);
        clients(0..40).for_each(|client| rig.flow(client, 1));
        received += work(&mut rig, A);
    }
    assert_eq!(received, 5000);
}

#[test]
fn a_consumer_that_a_takeover_left_seconds_behind_does_not_queue_with_those_that_are_minutes_behind() {
    let mut rig = Rig::tuned(|tuning| tuning.backlog_bytes_per_second = 4_000_000);
    let mut old = rig.fill(30_000);
    for client in clients(0..60) {
        rig.consume(client, named(client.0, SubType::Shared), 0);
    }
    rig.wait(300_000);
    old.extend(rig.fill(100));
    // It has kept up, but has left the oldest message for later.
    rig.consume(A, named("alerting", SubType::Shared), 0);
    assert!(is_receipt(&rig.ask(A, ack(&old[1..]))));
    let mut owed = 1 + rig.fill(10_000).len();

    rig.crash();
    let pass_a_tenth_of_a_second = |rig: &mut Rig| {
        for _ in 0..10 {
            for (_, ledger) in rig.shared.call_readers(rig.now.time) {
                rig.with(|topics, _| topics.wake(ledger));
            }
            rig.wait(10);
        }
        rig.fill(10).len()
    };
    (0..10).for_each(|_| owed += pass_a_tenth_of_a_second(&mut rig));
    for client in clients(0..60) {
        rig.consume(client, named(client.0, SubType::Shared), PREFETCH);
    }
    rig.consume(A, named("alerting", SubType::Shared), PREFETCH);
    let (mut tenths, mut others) = (0, 0);
    while owed > 10 && tenths < 1000 {
        owed += pass_a_tenth_of_a_second(&mut rig);
        owed -= work(&mut rig, A);
        others += clients(0..60).map(|client| work(&mut rig, client)).sum::<usize>();
        tenths += 1;
    }
    assert_eq!(rig.shared.budgets.stats().limits_hit.of(Limit::Memory), 0, "memory plays no part");
    assert!(tenths < 100 && others > 0, "{tenths} tenths of a second, in which the others got {others}");
}

#[test]
fn a_reader_overtakes_a_busy_topic_although_each_read_takes_25_ms() {
    const PER_MILLI: u64 = 10;
    let mut rig = Rig::new();
    let mut stored = rig.fill(5_000).len();
    rig.produce(B, producer("busy"));
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    let mut delivered = 0;
    for milli in 0..2_000 {
        rig.tick(1);
        for number in milli * PER_MILLI..(milli + 1) * PER_MILLI {
            rig.tell(B, send("busy", number));
        }
        while rig.confirm_one() {}
        stored += rig.receipts(B).len();
        // By then the lane has seen the publishes, and so has begun to hold backlogs back.
        if milli == 100 {
            rig.tell(A, Flow { consumer_id: 0, permits: 1_000_000 });
        }
        if milli % 25 == 0 {
            rig.answer_one();
        }
        for (_, ledger) in rig.shared.call_readers(rig.now.time) {
            rig.with(|topics, _| topics.wake(ledger));
        }
        delivered += take(&mut rig, A).len();
    }
    assert_eq!(delivered, stored);
}
