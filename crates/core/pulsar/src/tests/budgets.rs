//! One namespace asks for more than its share, and another in the same shard notices nothing.

use budget::Limit;
use message::Body;
use pulsar_wire::{
    AccessMode, Ack, AckId, CloseConsumer, Command, Flow, Frame, GetLastMessageId, KeyValue, MessageId,
    Producer, Redeliver, Seek, SendMessage, ServerError, SubType, Subscribe,
};

use super::rig::*;
use topics::ClientId;
use topics::{BudgetStats, BudgetTuning, Request, Totals};

const MIB: usize = 1 << 20;
const NEIGHBOUR: ClientId = ClientId(50);
const NEIGHBOURS_TOPIC: &str = "persistent://neighbour/eu/freight";

fn rig(tune: impl FnOnce(&mut BudgetTuning)) -> Rig {
    Rig::tuned(|tuning| tune(&mut tuning.budgets))
}

fn used(rig: &Rig) -> BudgetStats {
    rig.topics.check_invariants(&rig.shared, &mut Totals::default());
    rig.shared.budgets.stats()
}

#[track_caller]
fn assert_refused(heard: &[Command], error: ServerError, limit: Limit) {
    let message = match heard {
        [Command::Error(response)] => &response.message,
        [Command::AckResponse(response)] => response.message(),
        other => panic!("{other:?}"),
    };
    assert!(message.contains(&limit.to_string()), "{message}");
    assert_eq!(error_in(heard), Some(error));
}

/// The other namespace subscribes, publishes, receives, and acks out of order.
#[track_caller]
fn assert_neighbour_is_served(rig: &mut Rig) {
    let subscription = Subscribe { topic: NEIGHBOURS_TOPIC.into(), ..subscribe(SubType::Shared) };
    rig.consume(NEIGHBOUR, subscription, 1000);
    rig.heard(NEIGHBOUR);
    let publisher = ClientId(NEIGHBOUR.0 + 1);
    let request = Producer { topic: NEIGHBOURS_TOPIC.into(), ..Producer::default() };
    let name = rig.produce(publisher, request).producer_name;
    (0..20).for_each(|number| rig.tell(publisher, send(&name, number)));
    rig.settle();
    let ids = rig.receipts(publisher);
    assert_eq!(rig.received(NEIGHBOUR).len(), 20);
    assert!(is_receipt(&rig.ask(NEIGHBOUR, ack(&every_second(&ids)))));
    rig.disconnect(NEIGHBOUR);
    rig.disconnect(publisher);
}

fn every_second(ids: &[MessageId]) -> Vec<MessageId> {
    ids.iter().copied().skip(1).step_by(2).collect()
}

fn with_bits(id: MessageId, words: usize) -> AckId {
    AckId { ack_set: vec![-1; words], ..AckId::new(id.ledger, id.entry) }
}

#[test]
fn partial_acks_stop_at_the_budget_and_a_successor_loads_all_that_were_taken() {
    let mut rig = rig(|budgets| budgets.elastic_bytes = 5 * MIB);
    let ids = rig.fill(200);
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    let oversized = Ack { ids: ids.iter().map(|&id| with_bits(id, 1 << 14)).collect(), ..ack(&[]) };
    assert_refused(&rig.ask(A, oversized), ServerError::ServiceNotReady, Limit::Memory);
    rig.wait(100);
    let held = used(&rig).elastic_bytes;
    assert!((5 * MIB..=7 * MIB).contains(&held), "{held}");
    assert!(rig.shared.stats().state_bytes < 2 * MIB as u64);

    let inside_a_batch = Seek { message_id: Some(with_bits(ids[0], 1 << 14)), ..Seek::default() };
    assert_refused(&rig.ask(A, inside_a_batch), ServerError::ConsumerBusy, Limit::Memory);

    rig.crash();
    assert_eq!(used(&rig).elastic_bytes, held);
    assert_neighbour_is_served(&mut rig);
}

#[test]
fn an_honest_consumer_that_leaves_holes_is_held_back_and_loses_no_ack() {
    let mut rig = rig(|budgets| budgets.elastic_bytes = MIB);
    rig.consume(A, subscribe(SubType::Shared), u32::MAX);
    let mut acked = 0;
    let mut received = Vec::new();
    for _ in 0..200 {
        rig.fill(100);
        received.extend(rig.messages(A).into_iter().map(|(_, message)| message.message_id));
        acked += received.len() / 2;
        let mut heard = rig.ask(A, ack(&every_second(&received)));
        // An ack frees more than its hole costs, so deliveries may come with its receipt.
        received.clear();
        heard.retain(|command| match command {
            Command::Message(message) => {
                received.push(message.message_id);
                false
            }
            _ => true,
        });
        assert!(is_receipt(&heard));
        assert!(used(&rig).elastic_bytes < MIB);
    }
    assert!(acked < 10_000, "deliveries were never held back");
    assert!(used(&rig).limits_hit.of(Limit::Memory) > 0);
    assert_neighbour_is_served(&mut rig);

    // Its successor delivers the holes again, and acking them lets the rest through.
    rig.crash();
    rig.consume(A, subscribe(SubType::Shared), 1000);
    let mut delivered = 0;
    loop {
        let received: Vec<_> = rig.messages(A).into_iter().map(|(_, message)| message.message_id).collect();
        if received.is_empty() {
            break;
        }
        delivered += received.len();
        rig.tell(A, ack(&received));
        rig.flow(A, received.len() as u32);
    }
    assert_eq!(delivered, 20_000 - acked);
}

#[test]
fn acks_of_entries_that_were_never_sent_are_refused_but_one_that_closes_a_hole_is_not() {
    let mut rig = rig(|budgets| budgets.elastic_bytes = 12 << 10);
    let ids = rig.fill(60_000);
    rig.consume(A, subscribe(SubType::Shared), 0);
    let scattered: Vec<_> = ids.iter().copied().skip(1).step_by(200).collect();
    assert_refused(&rig.ask(A, ack(&scattered)), ServerError::ServiceNotReady, Limit::Memory);
    assert!(used(&rig).elastic_bytes < 15 << 10);

    // Without a receipt to carry the error, the consumer is told to subscribe again.
    let heard = rig.ask(A, Ack { request_id: None, ..ack(&scattered) });
    assert!(matches!(heard[..], [Command::CloseConsumer(_)]), "{heard:?}");

    rig.consume(A, subscribe(SubType::Shared), 0);
    assert!(is_receipt(&rig.ask(A, ack(&ids))));
    assert!(used(&rig).elastic_bytes < 2 << 10);
}

fn numbered(number: u64, name_bytes: usize) -> Subscribe {
    let subscription = format!("{number:0name_bytes$}");
    Subscribe { subscription, consumer_id: number, ..subscribe(SubType::Shared) }
}

/// Asks until it is refused. Returns how many succeeded, and the refusal.
fn ask_until_refused<C: Into<Command>>(rig: &mut Rig, request: impl Fn(u64) -> C) -> (u64, Vec<Command>) {
    let outcome = |number| (number, rig.ask(A, request(number).into()));
    (0..5000).map(outcome).find(|(_, heard)| error_in(heard).is_some()).expect("nothing was refused")
}

#[test]
fn subscriptions_are_limited_by_memory_however_they_are_made() {
    let mut rig = rig(|budgets| budgets.fixed_bytes = MIB);
    let (made, refusal) = ask_until_refused(&mut rig, |number| numbered(number, 1000));
    assert_refused(&refusal, ServerError::ServiceNotReady, Limit::Memory);
    let initial = Producer { initial_subscription: Some("i".repeat(1000)), ..producer("p") };
    assert_refused(&rig.ask(B, initial), ServerError::ServiceNotReady, Limit::Memory);

    // A reader may be one that returns, so readers are stopped later.
    let reader = |number| Subscribe { durable: Some(false), ..numbered(made + number, 1000) };
    let (_, refusal) = ask_until_refused(&mut rig, reader);
    assert_refused(&refusal, ServerError::ServiceNotReady, Limit::Memory);
    assert!(used(&rig).fixed_bytes < MIB * 5 / 4);
    let labels = vec![KeyValue { key: "note".into(), value: "n".repeat(1010) }];
    // The last reader may have been refused only for its attachment, so this one's must take no less.
    let plain = Subscribe { consumer_name: "c".repeat(400), ..numbered(0, 1000) };
    let labelled = Subscribe { subscription_properties: labels, ..plain.clone() };
    // It is owed its return, so nothing but its properties can be refused.
    rig.ask(A, CloseConsumer::default());
    rig.consume(A, plain, 0);
    rig.ask(A, CloseConsumer::default());
    assert_refused(&rig.ask(A, labelled), ServerError::ServiceNotReady, Limit::Memory);
    assert_neighbour_is_served(&mut rig);

    rig.crash();
    for number in 0..made {
        rig.consume(A, numbered(number, 1000), 0);
    }
}

#[test]
fn a_topics_subscriptions_and_a_subscriptions_consumers_are_limited_in_number() {
    let mut rig = rig(|budgets| {
        budgets.subscriptions_per_topic = 30;
        budgets.consumers_per_subscription = 20;
    });
    let (made, refusal) = ask_until_refused(&mut rig, |number| numbered(number, 3));
    assert_eq!(made, 30);
    assert_refused(&refusal, ServerError::NotAllowed, Limit::SubscriptionsPerTopic);
    rig.disconnect(A);
    let (joined, refusal) =
        ask_until_refused(&mut rig, |consumer_id| Subscribe { consumer_id, ..numbered(7, 3) });
    assert_eq!(joined, 20);
    assert_refused(&refusal, ServerError::ConsumerBusy, Limit::ConsumersPerSubscription);
}

#[test]
fn producers_are_limited_by_memory_and_refunded_when_they_go() {
    let mut rig = rig(|budgets| budgets.fixed_bytes = MIB);
    let properties = vec![KeyValue::default(); 1000];
    let labelled = |producer_id| Producer { producer_id, properties: properties.clone(), ..producer("") };
    assert_neighbour_is_served(&mut rig);
    let (attached, refusal) = ask_until_refused(&mut rig, labelled);
    assert_refused(&refusal, ServerError::ServiceNotReady, Limit::Memory);
    rig.produce(A, labelled(attached - 1));
    assert_neighbour_is_served(&mut rig);
    rig.disconnect(A);
    // Their names are kept for as long as a reconnection takes.
    rig.wait(5_000);
    rig.wait(120_000);
    assert_eq!(ask_until_refused(&mut rig, labelled).0, attached);
}

#[test]
fn standbys_keep_little_of_their_requests_and_are_limited_by_memory() {
    let mut rig = rig(|budgets| budgets.fixed_bytes = 64 << 10);
    rig.produce(B, producer("leader"));
    let standby = |producer_id| Producer {
        producer_id,
        access_mode: AccessMode::WaitForExclusive.into(),
        properties: vec![KeyValue::default(); 100_000],
        ..producer("")
    };
    let (waiting, refusal) = ask_until_refused(&mut rig, standby);
    assert!((5..20).contains(&waiting), "{waiting}");
    assert_refused(&refusal, ServerError::ServiceNotReady, Limit::Memory);
    assert!(used(&rig).elastic_bytes < 256 << 10);
    assert_neighbour_is_served(&mut rig);
    rig.disconnect(A);
    assert_eq!(used(&rig).elastic_bytes, 256, "only the gaps between the neighbour's acks are left");
}

#[test]
fn while_storage_is_silent_only_the_connection_that_floods_is_closed() {
    let long_list = Redeliver { ids: vec![MessageId::EARLIEST; 1000], ..Redeliver::default() };
    for flood in [Command::from(GetLastMessageId::default()), ack(&[]).into(), long_list.into()] {
        let mut rig = rig(|budgets| budgets.elastic_bytes = MIB * 3 / 4);
        rig.consume(A, subscribe(SubType::Shared), 0);
        rig.consume(NEIGHBOUR, Subscribe { topic: NEIGHBOURS_TOPIC.into(), ..subscribe(SubType::Shared) }, 0);
        let mut sent = 0;
        while rig.shared.hang_up.is_empty() {
            rig.tell(A, flood.clone());
            sent += 1;
            assert!(sent < 5000, "the flood goes on");
        }
        assert!(used(&rig).elastic_bytes < MIB);
        (0..300).for_each(|_| rig.tell(NEIGHBOUR, GetLastMessageId::default()));
        assert_eq!(rig.shared.hang_up, [A]);

        rig.settle();
        assert_eq!(rig.heard(NEIGHBOUR).len(), 300);
        assert_eq!(used(&rig).elastic_bytes, 0);
    }
}

#[test]
fn a_large_entry_among_small_ones_does_not_overrun_the_read_budget() {
    let mut rig = Rig::tuned(|tuning| tuning.read_budget_bytes = 4 * MIB);
    rig.fill(5000);
    let body = Body::compose(&metadata("filler", 5000), &vec![0; MIB]);
    let command = SendMessage { sequence_id: 5000, ..SendMessage::default() }.into();
    rig.tell(FILLER, Frame { command, body: Some(body) });
    rig.settle();
    let large = rig.receipts(FILLER)[0];
    rig.crash();

    let readers = || (100..200).map(ClientId);
    for client in readers() {
        rig.consume(client, Subscribe { subscription: client.0.to_string(), ..reader(large) }, 0);
    }
    readers().for_each(|client| rig.tell(client, Flow { consumer_id: 0, permits: 1 }));
    while rig.confirm_one() {}
    // The readers' connections fill up while their reads are on the way, so what comes has to be kept.
    rig.outbox.congested.extend(readers());
    rig.settle();
    assert!((MIB..6 * MIB).contains(&rig.shared.stats().read_bytes), "{}", rig.shared.stats().read_bytes);

    rig.outbox.congested.clear();
    readers().for_each(|client| rig.with(|topics, cx| topics.client_drained(client, cx)));
    (0..100).for_each(|_| rig.wait(10));
    assert_eq!(rig.shared.stats().delivered_messages, 100);
}

#[test]
fn parked_entries_beyond_one_rounds_search_wait_their_turn_and_are_all_sent() {
    const CONSUMERS: u64 = 1000;
    // The clock stands still throughout.
    let mut rig = rig(|budgets| budgets.steps_per_turn = usize::MAX);
    for consumer_id in 0..CONSUMERS {
        rig.tell(
            A,
            Subscribe {
                consumer_id,
                consumer_name: format!("worker-{consumer_id}"),
                ..subscribe(SubType::KeyShared)
            },
        );
    }
    rig.flow(A, u32::MAX);
    assert_eq!(rig.shared.stats().consumers as u64, CONSUMERS);
    // All but the last message have one key, whose consumer grants no permits, so they are all parked.
    rig.fill_with(5001, |number, metadata| {
        metadata.ordering_key = Some(if number < 5000 { b"slow" } else { b"late" })
    });
    assert_eq!(rig.received(A).len(), 0);

    let grant = |rig: &mut Rig, permits| {
        let addresses = (1..CONSUMERS).map(|id| Address { client: A, attachment: Attachment::Consumer(id) });
        let routes: Vec<_> = addresses.map(|address| (address, rig.handles[&address])).collect();
        rig.with(|topics, cx| {
            for (address, handle) in routes {
                topics.handle(address, handle, Request::Flow(permits), cx);
            }
        });
        rig.settle();
        rig.received(A)
    };
    assert_eq!(grant(&mut rig, 1), [0], "the search has not reached the last message");
    assert!(grant(&mut rig, 10_000).into_iter().eq(1..=5000));
}

#[test]
fn the_defaults_let_one_client_use_fifty_thousand_topics_of_one_lane() {
    let mut rig = Rig::new();
    for number in 0..50_000 {
        // One shard has few topics, and making one takes a walk over them.
        let topic = format!("persistent://harbormesh/events/lane-{}", number % 500);
        rig.tell(A, Producer { topic: topic.clone(), producer_id: number, ..Producer::default() });
        for (consumer_id, name) in (number * 3..).zip(["billing", "tracking", "archive"]) {
            let subscription = format!("{name}-{number}");
            rig.tell(
                A,
                Subscribe { topic: topic.clone(), subscription, consumer_id, ..Subscribe::default() },
            );
        }
        if number % 1000 == 999 {
            rig.settle();
            assert!(!rig.heard(A).iter().any(|command| matches!(command, Command::Error(_))));
        }
    }
    assert_eq!(rig.shared.stats().consumers, 150_000);
}
