//! A session has 64 places for topics, and a topic that it has left gives its place up.

use std::ops::Range;

use topics::admin::{Request, RequestId, Verb};
use topics::devices::{Edge, EdgeNews, HomeAsk, SessionName, TopicNews};

use super::crowds::depot;
use super::*;

fn order(id: u16, truck: usize) -> Vec<u8> {
    encode(message(id, &format!("truck-{truck}/orders"), 1 + truck))
}

/// Goes on until the lane has read all of these bytes.
fn exchange_all(rig: &mut Rig, client: ClientId, mut bytes: Vec<u8>) -> Vec<Packet> {
    for _ in 0..100 {
        read(rig, client, &mut bytes);
        rig.settle(None);
    }
    exchange(rig, client, bytes)
}

fn stored(answers: &[Packet]) -> usize {
    answers.iter().filter(|packet| matches!(packet, Packet::Puback(it) if it.reason_code as u8 == 0)).count()
}

fn is_granted(answers: &[Packet]) -> bool {
    matches!(&answers[0], Packet::Suback(it) if it.topics[0] as u8 <= 2)
}

#[test]
fn a_screen_watches_any_number_of_trucks_in_turn_and_keeps_the_filter_that_it_has_not_left() {
    let mut rig = depot();
    let (screen, desk) = (connected(&mut rig, "screen", 3600), connected(&mut rig, "desk", 0));
    exchange(&mut rig, screen, subscription("truck-999/orders"));
    for truck in (0..100).chain(0..100) {
        let filter = format!("truck-{truck}/orders");
        let answers = exchange(&mut rig, screen, subscription(&filter));
        assert!(is_granted(&answers), "{answers:?}");
        exchange(&mut rig, screen, completions(&answers));
        exchange(&mut rig, desk, order(1, truck));
        let got = exchange(&mut rig, screen, Vec::new());
        let [Packet::Publish(publish)] = &got[..] else { panic!("truck {truck}: {got:?}") };
        assert_eq!(publish.payload.len(), 1 + truck);
        let puback = encode(v5::Puback::new_success(publish.qos_pid.pid().unwrap()));
        exchange(&mut rig, screen, [puback, unsubscription(&filter)].concat());
    }
    rig.restart_broker();
    (0..40).for_each(|_| rig.tick(None));
    let desk = connected(&mut rig, "desk", 0);
    exchange(&mut rig, desk, [order(1, 999), order(2, 99), order(3, 0)].concat());
    assert_eq!(payloads(&resumed(&mut rig, "screen").1), [&[7; 1000]]);
}

#[test]
fn a_desk_sends_orders_to_any_number_of_trucks_without_waiting_and_each_is_stored_once() {
    let mut rig = depot();
    let watchers = [0, 70].map(|truck| {
        let watcher = connected(&mut rig, &format!("watcher-{truck}"), 0);
        exchange(&mut rig, watcher, subscription(&format!("truck-{truck}/#")));
        watcher
    });
    let desk = connected(&mut rig, "desk", 3600);
    let mut used = Vec::new();
    // With 65 topics, each is used again while it is still giving up its place.
    for trucks in [200, 200, 65] {
        let orders = (0..3 * trucks).flat_map(|number| order(1 + number as u16, number % trucks));
        assert_eq!(stored(&exchange_all(&mut rig, desk, orders.collect())), 3 * trucks);
        used.push(rig.server.lane.stats().budgets.fixed_bytes);
    }
    assert_eq!(watchers.map(|watcher| payloads(&exchange(&mut rig, watcher, Vec::new())).len()), [9, 6]);
    assert!(used[1] < used[0] + 200 * 100, "the topics have kept their guests: {used:?}");
}

#[test]
fn a_topic_with_a_filter_or_an_unreleased_message_keeps_its_place() {
    let mut rig = depot();
    let screen = connected(&mut rig, "screen", 0);
    for truck in 0..63 {
        exchange(&mut rig, screen, subscription(&format!("truck-{truck}/orders")));
    }
    let once = v5::Publish { qos_pid: QosPid::Level2(Pid::default()), ..message(1, "truck-63/orders", 1) };
    exchange(&mut rig, screen, encode(once));
    assert!(!is_granted(&exchange(&mut rig, screen, subscription("truck-64/orders"))));
    exchange(&mut rig, screen, encode(v5::Pubrel::new_success(Pid::default())));
    assert!(is_granted(&exchange(&mut rig, screen, subscription("truck-64/orders"))));
}

#[test]
fn a_late_receipt_for_the_topic_that_had_a_place_acknowledges_nothing_of_the_next() {
    let mut rig = depot();
    let desk = connected(&mut rig, "desk", 0);
    assert_eq!(
        stored(&exchange_all(&mut rig, desk, (0..65).flat_map(|truck| order(1, truck)).collect())),
        65
    );
    rig.port.loses_entries = true;
    read(&mut rig, desk, &mut order(2, 64));
    let edge = Edge(rig.server.lane.id(), desk.0);
    for index in 0..64 {
        let news = EdgeNews::FromTopic(index, TopicNews::Stored(1_000));
        let lane = &mut rig.server.lane;
        lane.post(Letter::Device(Addressee::Lane(lane.id()), Box::new(DeviceNote::ToEdge(edge, news))));
    }
    rig.settle(None);
    assert_eq!(rig.port.packets, []);
}

#[test]
fn a_late_copy_of_a_replacement_does_not_unlist_a_topic_to_which_the_session_has_returned() {
    let mut rig = depot();
    let screen = connected(&mut rig, "screen", 3600);
    for truck in (1..64).chain([0]) {
        exchange(&mut rig, screen, subscription(&format!("truck-{truck}/orders")));
    }
    for (left, next) in [(0, 64), (64, 0)] {
        exchange(&mut rig, screen, unsubscription(&format!("truck-{left}/orders")));
        let answers = exchange(&mut rig, screen, subscription(&format!("truck-{next}/orders")));
        assert!(is_granted(&answers));
        exchange(&mut rig, screen, completions(&answers));
    }
    let (edge, topic) = (Edge(rig.server.lane.id(), screen.0), |name: &str| name.parse().unwrap());
    let late =
        HomeAsk::UseInstead { edge, topic: topic("truck-64"), guest: 1, link: 256, left: topic("truck-0") };
    post(
        &mut rig,
        DeviceNote::ToHome(
            SessionName { namespace: "public/default".into(), name: "mqtt:screen".into() },
            late,
        ),
    );
    rig.input(Input::ClientClosed(screen));
    let desk = connected(&mut rig, "desk", 0);
    exchange(&mut rig, desk, order(1, 0));
    let (screen, answers) = resumed(&mut rig, "screen");
    let later = exchange(&mut rig, screen, completions(&answers));
    assert_eq!(payloads(&[answers, later].concat()).len(), 1);
}

fn page(trucks: Range<usize>) -> impl Iterator<Item = mqtt_proto::TopicFilter> {
    trucks.map(|truck| format!("truck-{truck}/orders").as_str().try_into().unwrap())
}

fn open_page(trucks: Range<usize>, level: QoS) -> Vec<u8> {
    let wishes = page(trucks).map(|filter| (filter, v5::SubscriptionOptions::new(level)));
    encode(v5::Subscribe::new(Pid::default(), wishes.collect()))
}

fn close_page(trucks: Range<usize>) -> Vec<u8> {
    encode(v5::Unsubscribe::new(Pid::default(), page(trucks).collect()))
}

fn count_granted(answers: &[Packet]) -> usize {
    let codes =
        answers.iter().filter_map(|it| if let Packet::Suback(it) = it { Some(&it.topics) } else { None });
    codes.flatten().filter(|&&code| code as u8 <= 2).count()
}

fn send_orders(rig: &mut Rig, trucks: Range<usize>, level: fn(Pid) -> QosPid) {
    for truck in trucks {
        let desk = connected(rig, "desk", 0);
        let order = message(1, &format!("truck-{truck}/orders"), 1 + truck);
        exchange(rig, desk, encode(v5::Publish { qos_pid: level(Pid::default()), ..order }));
    }
}

#[test]
fn a_late_ack_takes_no_message_of_the_next_topic_in_its_place() {
    let count_orders = || {
        let mut rig = depot();
        let screen = connected(&mut rig, "screen", 3600);
        exchange(&mut rig, screen, open_page(0..40, QoS::Level1));
        send_orders(&mut rig, 0..40, QosPid::Level1);
        let unacked = exchange(&mut rig, screen, close_page(0..40));
        assert_eq!(count_granted(&exchange(&mut rig, screen, open_page(40..80, QoS::Level1))), 40);
        send_orders(&mut rig, 40..80, QosPid::Level1);
        payloads(&converse(&mut rig, screen, acks(&unacked))).len()
    };
    assert_eq!(count_orders(), 40);
    probe::plant(Some(probe::Bug::DeliveryKnownByIndex));
    assert!(count_orders() < 40);
}

#[test]
fn a_page_of_filters_waits_for_the_places_of_a_page_that_is_still_being_delivered() {
    let mut rig = depot();
    let screen = connected(&mut rig, "screen", 3600);
    exchange(&mut rig, screen, open_page(0..60, QoS::Level2));
    send_orders(&mut rig, 0..60, QosPid::Level2);
    let unacked = exchange(&mut rig, screen, close_page(0..60));
    let answers = converse(&mut rig, screen, [open_page(60..120, QoS::Level2), acks(&unacked)].concat());
    assert_eq!(count_granted(&answers), 60);
}

#[test]
fn a_subscribe_that_waits_for_a_place_sees_the_acks_behind_later_ones() {
    let mut rig = depot();
    let screen = connected(&mut rig, "screen", 3600);
    exchange(&mut rig, screen, open_page(0..64, QoS::Level2));
    send_orders(&mut rig, 0..3, QosPid::Level2);
    let unacked = exchange(&mut rig, screen, close_page(0..3));
    let subscribes = (64..67).flat_map(|truck| open_page(truck..truck + 1, QoS::Level2));
    assert_eq!(count_granted(&converse(&mut rig, screen, subscribes.chain(acks(&unacked)).collect())), 3);
}

#[test]
fn a_refused_filter_right_behind_the_connect_is_answered() {
    let mut rig = depot();
    let truck = rig.open_device();
    let answers =
        exchange(&mut rig, truck, [encode(v5::Connect::new("truck".into(), 0)), subscription("#")].concat());
    assert!(matches!(answers[..], [Packet::Connack(_), Packet::Suback(_)]), "{answers:?}");
}

#[test]
fn a_filter_is_refused_in_the_end_if_its_device_never_finishes_the_delivery_that_has_the_place() {
    let mut rig = depot();
    let screen = connected(&mut rig, "screen", 3600);
    exchange(&mut rig, screen, open_page(0..64, QoS::Level2));
    send_orders(&mut rig, 0..1, QosPid::Level2);
    exchange(&mut rig, screen, [close_page(0..1), open_page(64..65, QoS::Level2)].concat());
    (0..44).for_each(|_| rig.tick(None));
    let answers = exchange(&mut rig, screen, Vec::new());
    assert!(matches!(&answers[..], [Packet::Suback(_)]) && count_granted(&answers) == 0, "{answers:?}");
}

#[test]
fn a_topic_with_an_unfinished_delivery_of_an_earlier_connection_keeps_its_place() {
    let mut rig = depot();
    let screen = connected(&mut rig, "screen", 3600);
    exchange(&mut rig, screen, open_page(0..64, QoS::Level2));
    send_orders(&mut rig, 0..1, QosPid::Level2);
    let sent = exchange(&mut rig, screen, close_page(0..64));
    exchange(&mut rig, screen, acks(&sent));
    rig.input(Input::ClientClosed(screen));
    let mut connect = v5::Connect { clean_start: false, ..v5::Connect::new("screen".into(), 0) };
    connect.properties.session_expiry_interval = Some(3600);
    let screen = rig.open_device();
    let answers = converse(&mut rig, screen, [encode(connect), open_page(64..65, QoS::Level2)].concat());
    assert_eq!((count_granted(&answers), farewell(&answers)), (1, None));
}

#[test]
fn a_device_does_not_bring_back_a_deleted_topic_that_it_has_left() {
    for rig in [Rig::new(Tuning::default()), Rig::at_first_level(Tuning::default())] {
        let mut rig = super::crowds::as_depot(rig);
        let screen = connected(&mut rig, "screen", 3600);
        exchange(&mut rig, screen, [open_page(0..1, QoS::Level1), close_page(0..1)].concat());
        let topic: records::TopicName = "truck-0".parse().unwrap();
        let request = Request { topic: topic.clone(), verb: Verb::Delete };
        rig.input(Input::Cluster(lane::Input::Admin(RequestId(0), request)));
        (0..80).for_each(|_| rig.tick(None));
        let shard = rig.server.lane.shard_of(&topic);
        assert!(rig.server.lane.device_store(shard, &topic).is_err());
        assert_eq!(count_granted(&exchange(&mut rig, screen, open_page(0..1, QoS::Level1))), 1);
        send_orders(&mut rig, 0..1, QosPid::Level1);
        assert_eq!(payloads(&exchange(&mut rig, screen, Vec::new())).len(), 1);
    }
}
