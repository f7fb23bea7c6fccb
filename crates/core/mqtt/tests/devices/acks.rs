//! A device's ack takes the message that it was given for, and that message never comes again on its connection.

use ledger::WallTime;
use topics::admin::Verb;
use topics::devices::{Edge, EdgeNews, Segment, TopicNews};

use super::deletions::operate;
use super::*;

const SHARE: &str = "$share/all/orders";

/// A screen that has been sent one order, and those packets.
fn screen_with_an_order(filter: &str, order: v5::Publish) -> (Rig, ClientId, Vec<Packet>) {
    with_a_screen(Rig::new(Tuning::default()), filter, order)
}

fn with_a_screen(mut rig: Rig, filter: &str, order: v5::Publish) -> (Rig, ClientId, Vec<Packet>) {
    let screen = connected(&mut rig, "screen", 3600);
    exchange(&mut rig, screen, subscription(filter));
    send(&mut rig, order);
    let sent = exchange(&mut rig, screen, Vec::new());
    assert_eq!(payloads(&sent).len(), 1);
    (rig, screen, sent)
}

fn send(rig: &mut Rig, order: v5::Publish) {
    let desk = connected(rig, "desk", 0);
    converse(rig, desk, encode(order));
}

/// The screen's run ends just before it acks its order.
fn count_repeats(rig: Rig, filter: &str) -> usize {
    let (mut rig, screen, sent) = with_a_screen(rig, filter, message(1, "orders", 1));
    // An answer under another key is what a new owner gives.
    let segment = Segment { first: 0, items: Vec::new(), heard: 0 };
    let news = EdgeNews::FromTopic(0, TopicNews::Parcels { run: 1, key: 0, segment });
    let edge = Edge(rig.server.lane.id(), screen.0);
    post(&mut rig, DeviceNote::ToEdge(edge, news));
    let later = converse(&mut rig, screen, acks(&sent));
    rig.input(Input::ClientClosed(screen));
    payloads(&later).len() + payloads(&resumed(&mut rig, "screen").1).len()
}

#[test]
fn an_ack_that_is_lost_with_its_run_brings_no_message_again() {
    let count = |filter| count_repeats(Rig::new(Tuning::default()), filter);
    assert_eq!(["orders", SHARE].map(count), [0, 0]);
    probe::plant(Some(probe::Bug::EdgeForgetsAcks));
    assert_eq!(count("orders"), 1);
}

#[test]
#[should_panic(expected = "the order comes again")]
fn known_issue_at_the_first_level_an_ack_that_is_lost_brings_no_message_again() {
    assert_eq!(count_repeats(Rig::at_first_level(Tuning::default()), "orders"), 0, "the order comes again");
}

#[test]
fn an_acked_message_comes_again_if_an_operator_rewinds_its_subscription() {
    let (mut rig, screen, sent) = screen_with_an_order("orders", message(1, "orders", 1));
    read(&mut rig, screen, &mut acks(&sent));
    rig.settle(None);
    operate(&mut rig, Verb::SeekTime { name: "mqtt:screen".into(), time: WallTime(0) });
    assert_eq!(payloads(&converse(&mut rig, screen, Vec::new())).len(), 1);
}

#[test]
fn a_replay_lacks_none_of_the_messages_that_were_under_way_at_the_rewind() {
    for (name, filter, is_acked_at_once) in
        [("mqtt:screen", "orders", true), ("mqtt:screen", "orders", false), (SHARE, SHARE, true)]
    {
        let (mut rig, screen, first) = screen_with_an_order(filter, message(1, "orders", 1));
        exchange(&mut rig, screen, acks(&first));
        (2..4).for_each(|bytes| send(&mut rig, message(1, "orders", bytes)));
        let under_way = exchange(&mut rig, screen, Vec::new());
        operate(&mut rig, Verb::SeekTime { name: name.into(), time: WallTime(0) });
        let mut replay = if is_acked_at_once { Vec::new() } else { exchange(&mut rig, screen, Vec::new()) };
        replay.extend(converse(&mut rig, screen, [acks(&under_way), acks(&replay)].concat()));
        assert_eq!(Vec::from_iter(payloads(&replay).into_iter().map(<[u8]>::len)), [1, 2, 3]);
    }
}

#[test]
fn a_retained_message_that_has_just_been_acked_comes_again_for_a_new_subscribe() {
    let (mut rig, screen, sent) =
        screen_with_an_order("orders", v5::Publish { retain: true, ..message(1, "orders", 1) });
    let mut bytes = acks(&sent);
    for _ in 0..2 {
        let sent = exchange(&mut rig, screen, [bytes, subscription("orders")].concat());
        assert_eq!(payloads(&sent).len(), 1);
        bytes = acks(&sent);
    }
}

#[test]
fn a_retained_message_that_is_in_flight_comes_again_for_a_new_subscribe() {
    let levels = [QosPid::Level1(Pid::default()), QosPid::Level2(Pid::default())];
    for (qos_pid, before) in
        levels.into_iter().flat_map(|id| [(id, Vec::new()), (id, unsubscription("orders"))])
    {
        let order = v5::Publish { retain: true, qos_pid, ..message(1, "orders", 1) };
        let (mut rig, screen, sent) = screen_with_an_order("orders", order);
        exchange(&mut rig, screen, before);
        let later = converse(&mut rig, screen, [subscription("orders"), acks(&sent)].concat());
        assert_eq!(payloads(&later).len(), 1, "{qos_pid:?}");
    }
}

#[test]
fn a_device_that_acks_more_than_an_edge_remembers_gets_every_message() {
    let (mut rig, screen, sent) = screen_with_an_order("orders", message(1, "orders", 1));
    let desk = connected(&mut rig, "desk", 0);
    for _ in 0..10 {
        exchange(&mut rig, desk, (1..=500).flat_map(|id| encode(message(id, "orders", 1))).collect());
    }
    assert_eq!(payloads(&converse(&mut rig, screen, acks(&sent))).len(), 5000);
}

#[test]
fn a_late_ack_takes_no_message_of_a_topic_that_was_made_again() {
    let levels = [QosPid::Level1(Pid::default()), QosPid::Level2(Pid::default())];
    for (old, new) in levels.into_iter().flat_map(|old| levels.map(|new| (old, new))) {
        let (mut rig, screen, sent) =
            screen_with_an_order("orders", v5::Publish { qos_pid: old, ..message(1, "orders", 1) });
        exchange(&mut rig, screen, unsubscription("orders"));
        operate(&mut rig, Verb::Delete);
        let mut all = exchange(&mut rig, screen, subscription("orders"));
        all.extend(exchange(&mut rig, screen, completions(&all)));
        send(&mut rig, v5::Publish { qos_pid: new, ..message(1, "orders", 2) });
        all.extend(converse(&mut rig, screen, acks(&sent)));
        assert_eq!(payloads(&all), [&[7; 2]], "from {old:?} to {new:?}");
    }
}
