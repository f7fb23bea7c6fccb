//! Small requests that once cost a lane seconds of work, or memory that was in no budget.

use std::collections::BTreeMap;
use std::ops::Range;

use budget::Limit;
use pulsar_wire::{
    AccessMode, Command, Flow, Frame, KeyValue, Producer, SendMessage, ServerError, SubType, Subscribe,
};
use records::TopicName;

use super::rig::*;
use topics::ClientId;
use topics::MessageId;
use topics::admin::{Outcome, Request, RequestId, Verb};
use topics::{BudgetTuning, Totals};

const MIB: usize = 1 << 20;
const NEIGHBOURS_TOPIC: &str = "persistent://neighbour/eu/freight";

fn rig(tune: impl FnOnce(&mut BudgetTuning)) -> Rig {
    Rig::tuned(|tuning| tune(&mut tuning.budgets))
}

fn clients(numbers: Range<u64>) -> impl Iterator<Item = ClientId> {
    numbers.map(|number| ClientId(1000 + number))
}

fn own_subscription(client: ClientId) -> Subscribe {
    Subscribe { subscription: format!("s{}", client.0), ..subscribe(SubType::Exclusive) }
}

fn administer(rig: &mut Rig, topic: &str, verb: Verb) -> Outcome {
    let request = Request { topic: TopicName::parse(topic).unwrap(), verb };
    rig.with(|topics, cx| topics.administer(RequestId(0), request, cx));
    rig.settle();
    rig.shared.outcomes.pop().unwrap().1
}

/// How much more the heap holds after `act`.
fn growth(act: impl FnOnce()) -> usize {
    allocation_counter::measure(act).bytes_current.max(0) as usize
}

#[test]
fn a_wide_fan_out_is_spread_over_turns_and_every_subscription_gets_its_part() {
    let mut rig = rig(|budgets| budgets.steps_per_turn = 1000);
    rig.fill(2000);
    rig.wait(1);
    for client in clients(0..20) {
        rig.consume(client, own_subscription(client), 0);
    }
    rig.wait(1);
    clients(0..20).for_each(|client| rig.tell(client, Flow { consumer_id: 0, permits: u32::MAX }));
    rig.settle();
    // Beyond the shared steps and its own, the topic gets a few for each answer from storage.
    let at_once = rig.shared.stats().delivered_messages;
    assert!(at_once < 10_000, "{at_once}");
    assert!(rig.shared.budgets.stats().limits_hit.of(Limit::StepsPerTurn) > 0);

    rig.consume(B, Subscribe { topic: NEIGHBOURS_TOPIC.into(), ..subscribe(SubType::Shared) }, 1000);
    let name =
        rig.produce(C, Producer { topic: NEIGHBOURS_TOPIC.into(), ..Producer::default() }).producer_name;
    (0..200).for_each(|number| rig.tell(C, send(&name, number)));
    rig.settle();
    assert_eq!(rig.received(B).len(), 200);

    let mut received = vec![Vec::new(); 20];
    for turn in 0..100 {
        rig.wait(1);
        rig.topics.check_invariants(&rig.shared, &mut Totals::default());
        for (numbers, client) in received.iter_mut().zip(clients(0..20)) {
            numbers.extend(rig.received(client));
            assert!(turn < 20 || !numbers.is_empty(), "a subscription is starved");
        }
    }
    assert!(received.iter().all(|numbers| numbers.iter().copied().eq(0..2000)));
}

#[test]
fn standbys_that_are_costly_to_retry_take_turns_and_one_still_gets_in() {
    let mut rig = rig(|budgets| budgets.steps_per_turn = 1000);
    for client in clients(0..100) {
        rig.produce(client, producer(""));
    }
    for client in clients(100..200) {
        rig.tell(client, Producer { access_mode: AccessMode::WaitForExclusive.into(), ..producer("") });
    }
    rig.wait(1);
    rig.disconnect(ClientId(1000));
    assert!(rig.shared.budgets.stats().limits_hit.of(Limit::StepsPerTurn) >= 50);

    clients(1..100).for_each(|client| rig.disconnect(client));
    rig.wait(100);
    let is_in = |command: &Command| matches!(command, Command::ProducerSuccess(success) if success.ready);
    assert_eq!(clients(100..200).filter(|&client| rig.heard(client).iter().any(is_in)).count(), 1);
}

#[test]
fn the_consumers_of_one_connection_leave_together() {
    let mut rig = Rig::new();
    for consumer_id in 0..100 {
        rig.ask(A, Subscribe { consumer_id, ..subscribe(SubType::Failover) });
    }
    rig.consume(B, subscribe(SubType::Failover), 10);
    rig.heard(B);
    rig.disconnect(A);
    assert_eq!(rig.heard(A), [], "none of them became the active one on the way");
    assert!(matches!(rig.heard(B)[..], [Command::ActiveConsumerChange(change)] if change.is_active));
    rig.topics.check_invariants(&rig.shared, &mut Totals::default());
}

#[test]
fn a_reader_that_leaves_one_hole_keeps_no_list_of_its_acks() {
    let mut rig = Rig::new();
    let ids = rig.fill(20_000);
    rig.consume(A, reader(ids[0]), 0);
    let bytes = growth(|| assert!(is_receipt(&rig.ask(A, ack(&ids[1..])))));
    assert!(bytes < 10_000, "{bytes}");
}

#[test]
fn consumers_that_never_ack_their_batches_stay_within_the_budget() {
    let mut rig = rig(|budgets| budgets.elastic_bytes = MIB);
    for client in clients(0..200) {
        rig.consume(client, own_subscription(client), u32::MAX);
    }
    let bytes = growth(|| {
        rig.fill_with(1024, |_, metadata| metadata.batch_size = Some(2));
        (0..10).for_each(|_| rig.wait(1));
        clients(0..200).for_each(|client| assert_eq!(rig.received(client).len(), 1024));
    });
    assert!(bytes < MIB, "{bytes}");
}

#[test]
fn reads_of_tiny_entries_leave_no_memory_behind() {
    let mut rig = Rig::new();
    rig.fill(4000);
    rig.crash();
    for client in clients(0..50) {
        rig.consume(client, own_subscription(client), 0);
    }
    let bytes = growth(|| {
        for client in clients(0..50) {
            rig.tick(1);
            rig.flow(client, 4000);
            assert_eq!(rig.received(client).len(), 4000);
        }
    });
    assert!(bytes < rig.shared.stats().read_bytes + MIB, "{bytes}");
}

#[test]
fn a_producers_name_is_charged_while_it_is_attached() {
    let mut rig = rig(|budgets| budgets.fixed_bytes = MIB);
    let mut attach = |client: ClientId| error_in(&rig.ask(client, producer(&format!("{:01000}", client.0))));
    let refusals: Vec<_> = clients(0..1000).filter_map(&mut attach).collect();
    assert!(refusals.len() > 850, "{}", refusals.len());
    assert!(refusals.iter().all(|&error| error == ServerError::ServiceNotReady));
}

#[test]
fn attached_producers_keep_no_more_fingerprints_than_the_budgets_allow() {
    const BUDGET: usize = 256 << 10;
    let mut rig = rig(|budgets| budgets.fixed_bytes = BUDGET);
    let names: Vec<_> =
        clients(0..200).map(|client| rig.produce(client, producer("")).producer_name).collect();
    for (client, name) in clients(0..200).zip(&names) {
        (0..1_000).for_each(|number| rig.tell(client, send(name, number)));
        rig.settle();
    }
    // One burst overdraws the namespace, and each producer may then still have 64 unread receipts.
    let bytes = rig.shared.budgets.stats().fixed_bytes;
    assert!(bytes < BUDGET * 9 / 8 + (1_000 + 200 * 64) * 16, "{bytes}");
}

#[test]
fn a_namespace_cannot_fill_a_shard_or_a_lane_with_topics_even_through_a_takeover() {
    let by_count = |budgets: &mut BudgetTuning| budgets.topics_per_shard = 40;
    let by_bytes = |budgets: &mut BudgetTuning| budgets.fixed_bytes = 64_800;
    for (mut rig, limit, error) in [
        (rig(by_count), Limit::TopicsPerShard, ServerError::NotAllowed),
        (rig(by_bytes), Limit::Memory, ServerError::ServiceNotReady),
    ] {
        let on = |number| Producer { topic: format!("{TOPIC}-{number}"), ..Producer::default() };
        (10..40).for_each(|number| drop(rig.produce(A, on(number))));
        rig.crash();
        assert_eq!(error_in(&rig.ask(A, on(40))), Some(error));
        let subscribe = Verb::Subscribe { name: "s".into(), start: MessageId::LATEST, properties: [].into() };
        let outcome = administer(&mut rig, TOPIC, subscribe);
        assert!(matches!(outcome, Outcome::Refused(reason) if reason.contains(&limit.to_string())));

        rig.produce(A, on(10));
        assert_eq!(administer(&mut rig, &on(11).topic, Verb::Delete), Outcome::Done);
        rig.wait(6000);
        rig.produce(A, on(40));
        rig.produce(B, Producer { topic: NEIGHBOURS_TOPIC.into(), ..Producer::default() });
    }
}

#[test]
fn a_report_on_a_crowded_topic_is_cut_short_and_says_so() {
    let mut rig = rig(|budgets| budgets.consumers_per_subscription = 5000);
    let properties = vec![KeyValue { key: "note".into(), value: "n".repeat(4000) }];
    for (numbers, listed) in [(0..3000, 3000), (3000..4500, 1)] {
        for client in clients(numbers) {
            rig.produce(client, Producer { properties: properties.clone(), ..producer("") });
            rig.consume(
                client,
                Subscribe { properties: properties.clone(), ..subscribe(SubType::Shared) },
                0,
            );
        }
        let Outcome::Report(report) = administer(&mut rig, TOPIC, Verb::Inspect { barrier: true }) else {
            panic!()
        };
        assert_eq!([report.producers.len(), report.subscriptions[0].consumers.len()], [listed; 2]);
        assert_eq!([report.omits_producers, report.omits_consumers], [listed == 1; 2]);
    }
}

#[test]
fn an_operators_properties_replace_a_subscriptions_and_outlive_the_owner() {
    let mut rig = Rig::new();
    let of = |owner: &str| BTreeMap::from([("owner".to_owned(), owner.to_owned())]);
    let set = |owner: &str| Verb::SetProperties { name: "s".into(), properties: of(owner) };
    let create = Verb::Subscribe { name: "s".into(), start: MessageId::LATEST, properties: of("billing") };
    for (verb, is_taken, owner) in
        [(create, true, "billing"), (set("audit"), true, "audit"), (set(&"x".repeat(2000)), false, "audit")]
    {
        assert_eq!(administer(&mut rig, TOPIC, verb) == Outcome::Done, is_taken);
        rig.crash();
        let Outcome::Report(report) = administer(&mut rig, TOPIC, Verb::Inspect { barrier: true }) else {
            panic!()
        };
        assert_eq!(report.subscriptions[0].properties, of(owner));
    }
}

/// Publishes one message to a topic that keeps nothing, lets housekeeping see it, and rolls if that is asked for.
fn publish_and_expire(rig: &mut Rig) -> bool {
    rig.shared.policies.set_retention(
        "public/default".into(),
        Some(records::Retention { age_seconds: Some(0), ..Default::default() }),
    );
    rig.fill(1);
    rig.wait(5000);
    let wants_roll = rig.log.wants_roll;
    if wants_roll {
        rig.roll();
    }
    wants_roll
}

#[test]
fn a_byte_every_few_seconds_does_not_roll_a_shard_every_few_seconds() {
    let mut rig = Rig::new();
    assert_eq!((0..100).filter(|_| publish_and_expire(&mut rig)).count(), 4);
    rig.wait(1_800_000);
    assert!(rig.log.wants_roll, "what has expired still goes in the end");
}

#[test]
fn a_roll_that_is_slow_to_come_counts_as_one() {
    let mut rig = Rig::new();
    assert!(publish_and_expire(&mut rig));
    rig.fill(1);
    (0..10).for_each(|_| rig.wait(5_000));
    assert!(rig.log.wants_roll);
    rig.roll();
    assert_eq!((0..100).filter(|_| publish_and_expire(&mut rig)).count(), 2);
}

#[test]
fn trims_do_not_rewrite_a_large_snapshot_each_time() {
    let mut rig = Rig::tuned(|tuning| tuning.small_roll_seconds = 0);
    for client in clients(0..2000) {
        let request =
            Subscribe { subscription: format!("{:01000}", client.0), ..subscribe(SubType::Exclusive) };
        rig.consume(client, Subscribe { topic: NEIGHBOURS_TOPIC.into(), ..request }, 0);
    }
    let before = rig.shared.stats().snapshots;
    assert!((0..40).all(|_| publish_and_expire(&mut rig)));
    let snapshots = rig.shared.stats().snapshots - before;
    assert!((1..10).contains(&snapshots), "{snapshots}");
}

#[test]
fn the_names_of_producers_that_have_left_make_no_large_snapshot() {
    let mut rig = rig(|budgets| budgets.fixed_bytes = MIB);
    let is_admitted = |client: &ClientId| {
        let is_admitted = error_in(&rig.ask(*client, producer(&format!("{:01000}", client.0)))).is_none();
        rig.disconnect(*client);
        is_admitted
    };
    let names = clients(0..1000).filter(is_admitted).count();
    assert!((50..130).contains(&names), "{names}");
}

#[test]
fn one_lane_takes_all_of_a_large_networks_clients_and_remembers_its_producers_through_a_takeover() {
    let mut rig = Rig::new();
    let on = |number| format!("{TOPIC}-{}", number % 500);
    let publish_all = |rig: &mut Rig, epoch| {
        for producer_id in 0..129_000 {
            let name = format!("truck-{producer_id}");
            rig.tell(A, Producer { topic: on(producer_id), producer_id, epoch, ..producer(&name) });
            rig.wait(1);
            let command = SendMessage { producer_id, ..SendMessage::default() }.into();
            rig.ask(A, Frame { command, ..send(&name, 0) });
        }
    };
    publish_all(&mut rig, 0);
    for number in 0..150_000 {
        let request =
            Subscribe { topic: on(number), consumer_id: number, ..own_subscription(ClientId(number)) };
        rig.tell(A, request);
        rig.wait(1);
    }
    assert_eq!([rig.shared.stats().producers, rig.shared.stats().consumers], [129_000, 150_000]);
    rig.crash();
    rig.wait(5_000);
    publish_all(&mut rig, 1);
    assert_eq!([rig.shared.stats().published_messages, rig.shared.stats().duplicates], [129_000; 2]);
}
