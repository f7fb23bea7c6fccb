//! A device that is let in has its filters, whatever an operator has deleted.

use records::intents::IntentId;
use topics::admin::{Request, RequestId, Verb};

use super::*;

const HOLD: Verb = Verb::Hold { deletion: IntentId(1), force: true, subscription: None };

pub fn operate(rig: &mut Rig, verb: Verb) {
    rig.input(Input::Cluster(lane::Input::Admin(RequestId(0), Request { topic: topic(), verb })));
    rig.tick(None);
}

pub fn topic() -> records::TopicName {
    "persistent://public/default/mqtt".parse().unwrap()
}

pub fn rig_with_an_absent_truck() -> Rig {
    with_an_absent_truck(Rig::new(Tuning::default()))
}

pub fn with_an_absent_truck(mut rig: Rig) -> Rig {
    let truck = connected(&mut rig, "truck", 3600);
    exchange(&mut rig, truck, subscription("orders"));
    rig.input(Input::ClientClosed(truck));
    rig.tick(None);
    rig
}

fn orders_that_come(rig: &mut Rig, truck: ClientId) -> usize {
    let service = connected(rig, "service", 0);
    exchange(rig, service, encode(message(1, "orders", 1)));
    payloads(&exchange(rig, truck, Vec::new())).len()
}

/// Answers the releases that a deletion calls for, and counts the orders that have waited for that.
fn orders_behind_releases(rig: &mut Rig, (truck, first): (ClientId, Vec<Packet>)) -> usize {
    assert_eq!(payloads(&first).len(), 0, "an order has not waited");
    payloads(&exchange(rig, truck, completions(&first))).len()
}

/// Lets the truck return to its deleted topic, in which nothing may wait for it.
fn returned(rig: &mut Rig) -> ClientId {
    let (truck, first) = resumed(rig, "truck");
    assert_eq!(orders_behind_releases(rig, (truck, first)), 0);
    truck
}

/// Makes the homes look as an earlier build has left them.
fn forget_copies(rig: &mut Rig) {
    let lane = &mut rig.server.lane;
    for home in (0..records::HOMES).map(records::TopicName::of_home) {
        let Ok(mut store) = lane.device_store(lane.shard_of(&home), &home) else { continue };
        for (_, session) in store.sessions() {
            session.called_at = 0;
            session.filters = Default::default();
        }
    }
}

#[test]
fn a_device_that_calls_during_its_topic_s_deletion_is_let_in_with_its_filters() {
    let mut rig = rig_with_an_absent_truck();
    operate(&mut rig, HOLD);
    rig.port.is_catalogue_slow = true;
    let (truck, answers) = resumed(&mut rig, "truck");
    assert_eq!(answers, []);
    operate(&mut rig, Verb::Delete);
    rig.port.is_catalogue_slow = false;
    let first = exchange(&mut rig, truck, Vec::new());
    assert!(matches!(&first[..], [Packet::Connack(it), ..] if it.session_present));
    assert_eq!(orders_behind_releases(&mut rig, (truck, first)), 0);
    assert_eq!(orders_that_come(&mut rig, truck), 1);
}

#[test]
fn a_hold_that_has_outlasted_its_deletion_keeps_no_device_out() {
    let mut rig = rig_with_an_absent_truck();
    operate(&mut rig, HOLD);
    let (truck, answers) = resumed(&mut rig, "truck");
    assert!(matches!(&answers[..], [Packet::Connack(it)] if it.session_present));
    assert_eq!(orders_that_come(&mut rig, truck), 1);
}

#[test]
fn a_deleted_subscription_is_back_before_its_device_is_let_in() {
    let mut rig = rig_with_an_absent_truck();
    operate(&mut rig, Verb::Unsubscribe { name: "mqtt:truck".into(), force: true });
    let truck = rig.open_device();
    read(
        &mut rig,
        truck,
        &mut encode(v5::Connect { clean_start: false, ..v5::Connect::new("truck".into(), 0) }),
    );
    let is_let_in = (0..100).any(|_| {
        rig.now.time.0 += 10_000;
        rig.answer_storage(None);
        rig.flush();
        rig.port.packets.iter().any(|(to, _)| *to == truck)
    });
    assert!(is_let_in);
    // What was not saved before the CONNACK is lost.
    rig.restart_broker();
    (0..40).for_each(|_| rig.tick(None));
    let lane = &mut rig.server.lane;
    assert!(lane.device_store(lane.shard_of(&topic()), &topic()).unwrap().has_subscription("mqtt:truck"));
}

#[test]
fn a_filter_that_is_dropped_under_an_expiry_of_0_does_not_return() {
    let mut rig = rig_with_an_absent_truck();
    let truck = connected(&mut rig, "truck", 0);
    exchange(
        &mut rig,
        truck,
        encode(v5::Unsubscribe::new(Pid::default(), vec!["orders".try_into().unwrap()])),
    );
    (0..40).for_each(|_| rig.tick(None));
    assert_eq!(orders_that_come(&mut rig, truck), 0);
    let (truck, _) = resumed(&mut rig, "truck");
    assert_eq!(orders_that_come(&mut rig, truck), 0);
}

#[test]
fn a_packet_id_that_a_deletion_has_made_the_topic_forget_is_released_once() {
    let mut rig = rig_with_an_absent_truck();
    let service = connected(&mut rig, "service", 0);
    let order = v5::Publish { qos_pid: QosPid::Level2(Pid::default()), ..message(1, "orders", 1) };
    exchange(&mut rig, service, encode(order));
    let (truck, answers) = resumed(&mut rig, "truck");
    let [_, Packet::Publish(order)] = &answers[..] else { panic!("{answers:?}") };
    rig.input(Input::ClientClosed(truck));
    operate(&mut rig, Verb::Delete);
    let release = v5::Pubrel::new_success(order.qos_pid.pid().unwrap()).into();
    let (truck, first) = resumed(&mut rig, "truck");
    assert!(first.contains(&release));
    assert_eq!(orders_behind_releases(&mut rig, (truck, first)), 0);
    assert_eq!(resumed(&mut rig, "truck").1.len(), 1);
}

#[test]
fn a_connected_device_misses_nothing_after_its_subscription_s_deletion() {
    let mut rig = rig_with_an_absent_truck();
    let (truck, _) = resumed(&mut rig, "truck");
    let service = connected(&mut rig, "service", 0);
    exchange(&mut rig, service, encode(message(1, "other", 1)));
    let verb = Verb::Unsubscribe { name: "mqtt:truck".into(), force: true };
    rig.input(Input::Cluster(lane::Input::Admin(RequestId(0), Request { topic: topic(), verb })));
    rig.settle(None);
    read(&mut rig, service, &mut encode(message(2, "orders", 1)));
    rig.settle(None);
    assert_eq!(payloads(&exchange(&mut rig, truck, Vec::new())).len(), 1);
}

#[test]
fn a_session_of_an_earlier_build_s_keeps_its_filters_although_it_has_not_connected_since() {
    let mut rig = rig_with_an_absent_truck();
    forget_copies(&mut rig);
    (0..8).for_each(|_| rig.tick(None));
    operate(&mut rig, Verb::Delete);
    let truck = returned(&mut rig);
    assert_eq!(orders_that_come(&mut rig, truck), 1);
}

#[test]
fn a_session_of_an_earlier_build_s_keeps_its_filters_although_its_subscription_was_deleted() {
    for returns_at_once in [false, true] {
        let mut rig = rig_with_an_absent_truck();
        operate(&mut rig, Verb::Unsubscribe { name: "mqtt:truck".into(), force: true });
        forget_copies(&mut rig);
        if returns_at_once {
            resumed(&mut rig, "truck");
        }
        (0..8).for_each(|_| rig.tick(None));
        operate(&mut rig, Verb::Delete);
        let truck = returned(&mut rig);
        assert_eq!(orders_that_come(&mut rig, truck), 1, "{returns_at_once}");
    }
}

fn allow_new_topics(rig: &mut Rig, is_allowed: bool) {
    let auto_creation = Some(records::AutoCreation { is_allowed, partitions: 0 });
    let policies = records::Policies { auto_creation, ..Default::default() };
    rig.meta.set_policies(records::DEFAULT_NAMESPACE, policies);
    rig.tick(None);
}

fn send_order(rig: &mut Rig) {
    let service = connected(rig, "service", 0);
    assert!(matches!(exchange(rig, service, encode(message(1, "orders", 1)))[..], [Packet::Puback(_)]));
}

/// The truck has waited for its topic so long that its next try is far off. Then that is made, and takes an order.
fn rig_with_a_waiting_truck() -> (Rig, ClientId) {
    let mut rig = rig_with_an_absent_truck();
    allow_new_topics(&mut rig, false);
    operate(&mut rig, Verb::Delete);
    metadata_core::without_waiting(metadata_core::catalogue::topics::remove(
        &rig.meta,
        &topic().path(),
        None,
    ))
    .unwrap();
    let (truck, _) = resumed(&mut rig, "truck");
    (0..90).for_each(|_| rig.tick(None));
    let lane = &mut rig.server.lane;
    assert!(lane.device_store(lane.shard_of(&topic()), &topic()).is_err());
    allow_new_topics(&mut rig, true);
    send_order(&mut rig);
    assert!(rig.port.packets.iter().all(|(to, _)| *to != truck));
    (rig, truck)
}

#[test]
fn a_device_that_waits_for_its_topic_gets_the_first_order_although_it_subscribes_just_then() {
    for filter in ["orders", "news"] {
        let (mut rig, truck) = rig_with_a_waiting_truck();
        let first = exchange(&mut rig, truck, subscription(filter));
        assert_eq!(orders_behind_releases(&mut rig, (truck, first)), 1, "{filter}");
    }
}

#[test]
fn a_device_that_waits_for_its_topic_gets_the_first_order_although_it_reconnects_just_then() {
    let (mut rig, _) = rig_with_a_waiting_truck();
    let back = resumed(&mut rig, "truck");
    assert_eq!(orders_behind_releases(&mut rig, back), 1);
}

#[test]
fn a_device_that_is_connected_during_its_topic_s_deletion_gets_what_comes_before_it_is_back() {
    let mut rig = rig_with_an_absent_truck();
    let (truck, _) = resumed(&mut rig, "truck");
    operate(&mut rig, Verb::Delete);
    send_order(&mut rig);
    assert_eq!(farewell(&exchange(&mut rig, truck, Vec::new())), Some(Code::AdministrativeAction));
    let back = resumed(&mut rig, "truck");
    assert_eq!(orders_behind_releases(&mut rig, back), 1);
}

#[test]
fn an_unsubscribe_that_is_cut_short_brings_no_old_message_back() {
    let mut rig = Rig::new(Tuning::default());
    send_order(&mut rig);
    let truck = connected(&mut rig, "truck", 3600);
    exchange(&mut rig, truck, subscription("orders"));
    let unsubscribe = v5::Unsubscribe::new(Pid::default(), vec!["orders".try_into().unwrap()]);
    read(&mut rig, truck, &mut encode(unsubscribe));
    rig.flush();
    rig.input(Input::ClientClosed(truck));
    rig.tick(None);
    assert_eq!(payloads(&resumed(&mut rig, "truck").1).len(), 0);
}

fn has_subscription(rig: &mut Rig, name: &str) -> bool {
    let lane = &mut rig.server.lane;
    lane.device_store(lane.shard_of(&topic()), &topic()).is_ok_and(|store| store.has_subscription(name))
}

/// It would begin behind the first orders, or belong to no session.
#[test]
fn a_return_during_a_deletion_leaves_no_subscription_in_the_next_topic() {
    let mut rig = rig_with_an_absent_truck();
    operate(&mut rig, HOLD);
    rig.port.is_catalogue_slow = true;
    let (truck, _) = resumed(&mut rig, "truck");
    rig.input(Input::ClientClosed(truck));
    operate(&mut rig, Verb::Delete);
    rig.port.is_catalogue_slow = false;
    send_order(&mut rig);
    assert!(!has_subscription(&mut rig, "mqtt:truck"));
    let back = resumed(&mut rig, "truck");
    assert_eq!(orders_behind_releases(&mut rig, back), 1);
}

#[test]
fn a_share_gets_its_new_topic_s_first_orders_although_a_newcomer_has_begun_it() {
    let (mut rig, share) = (Rig::new(Tuning::default()), "$share/billing/orders");
    let take = |rig: &mut Rig, (worker, packets): (ClientId, Vec<Packet>)| {
        for packet in &packets {
            if let Packet::Publish(order) = packet {
                exchange(rig, worker, encode(v5::Puback::new_success(order.qos_pid.pid().unwrap())));
            }
        }
        rig.input(Input::ClientClosed(worker));
        rig.tick(None);
        payloads(&packets).len()
    };
    for name in ["first", "second"] {
        let worker = connected(&mut rig, name, 3600);
        exchange(&mut rig, worker, subscription(share));
        take(&mut rig, (worker, Vec::new()));
    }
    operate(&mut rig, Verb::Delete);
    send_order(&mut rig);
    send_order(&mut rig);
    let newcomer = connected(&mut rig, "newcomer", 3600);
    assert_eq!(payloads(&exchange(&mut rig, newcomer, subscription(share))).len(), 0);
    send_order(&mut rig);
    let own = exchange(&mut rig, newcomer, Vec::new());
    assert_eq!(take(&mut rig, (newcomer, own)), 1);
    // The first return is not acked, and a restart precedes each.
    for (name, acks, expected) in [("first", false, 2), ("first", true, 2), ("second", true, 0)] {
        (0..8).for_each(|_| rig.tick(None));
        rig.restart_broker();
        (0..40).for_each(|_| rig.tick(None));
        let (worker, packets) = resumed(&mut rig, name);
        assert_eq!(payloads(&packets).len(), expected, "{name}");
        take(&mut rig, (worker, if acks { packets } else { Vec::new() }));
    }
}

#[test]
fn a_connected_device_misses_nothing_if_its_subscription_is_deleted_between_two_runs() {
    let mut rig = rig_with_an_absent_truck();
    let (truck, _) = resumed(&mut rig, "truck");
    let service = connected(&mut rig, "service", 0);
    exchange(&mut rig, service, encode(message(1, "other", 1)));
    for verb in [Verb::Unload, Verb::Unsubscribe { name: "mqtt:truck".into(), force: true }] {
        rig.input(Input::Cluster(lane::Input::Admin(RequestId(0), Request { topic: topic(), verb })));
        rig.settle(None);
    }
    read(&mut rig, service, &mut encode(message(2, "orders", 1)));
    rig.settle(None);
    assert!(!has_subscription(&mut rig, "mqtt:truck"));
    assert_eq!(payloads(&exchange(&mut rig, truck, Vec::new())).len(), 1);
}

#[test]
fn an_absent_device_gets_nothing_from_the_time_without_its_subscription() {
    let mut rig = rig_with_an_absent_truck();
    operate(&mut rig, Verb::Unsubscribe { name: "mqtt:truck".into(), force: true });
    send_order(&mut rig);
    assert_eq!(resumed(&mut rig, "truck").1.len(), 1);
}

/// A share lasts while its topic knows of a member. One that a later member makes again is a new subscription.
#[test]
fn a_share_in_a_new_topic_keeps_its_acks_for_as_long_as_a_member_that_has_returned_stays() {
    for (does_first_leave, expected) in [(false, 0), (true, 1)] {
        let (mut rig, share) = (Rig::new(Tuning::default()), "$share/billing/orders");
        for name in ["first", "second"] {
            let worker = connected(&mut rig, name, 3600);
            exchange(&mut rig, worker, subscription(share));
            rig.input(Input::ClientClosed(worker));
        }
        rig.tick(None);
        operate(&mut rig, Verb::Delete);
        send_order(&mut rig);
        let (first, packets) = resumed(&mut rig, "first");
        let [_, Packet::Publish(order)] = &packets[..] else { panic!("{packets:?}") };
        exchange(&mut rig, first, encode(v5::Puback::new_success(order.qos_pid.pid().unwrap())));
        if does_first_leave {
            exchange(
                &mut rig,
                first,
                encode(v5::Unsubscribe::new(Pid::default(), vec![share.try_into().unwrap()])),
            );
        }
        rig.input(Input::ClientClosed(first));
        assert_eq!(payloads(&resumed(&mut rig, "second").1).len(), expected);
    }
}
