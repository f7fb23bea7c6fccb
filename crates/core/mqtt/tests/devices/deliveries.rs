//! What devices are sent, and what that costs.

use super::*;

fn publish(rig: &mut Rig, publish: v5::Publish) -> Option<Code> {
    let service = connected(rig, "service", 0);
    farewell(&exchange(rig, service, encode(publish)))
}

fn ids(packets: &[Packet]) -> Vec<Pid> {
    let id_of = |packet: &Packet| match packet {
        Packet::Publish(publish) => publish.qos_pid.pid(),
        Packet::Pubrel(pubrel) => Some(pubrel.pid),
        _ => None,
    };
    packets.iter().filter_map(id_of).collect()
}

#[test]
fn a_member_at_level_0_is_sent_its_share_s_queue() {
    let mut rig = Rig::new(Tuning::default());
    let helper = connected(&mut rig, "helper", 3600);
    let wish = ("$share/billing/scans".try_into().unwrap(), v5::SubscriptionOptions::new(QoS::Level0));
    exchange(&mut rig, helper, encode(v5::Subscribe::new(Pid::default(), vec![wish])));
    rig.input(Input::ClientClosed(helper));
    publish(&mut rig, message(1, "scans", 1));
    assert_eq!(payloads(&resumed(&mut rig, "helper").1).len(), 1);
}

#[test]
fn what_a_device_is_not_sent_is_counted() {
    let mut rig = Rig::new(Tuning::default());
    let mut connect = v5::Connect::new("truck".into(), 0);
    connect.properties.max_packet_size = Some(100);
    let truck = rig.open_device();
    exchange(&mut rig, truck, [encode(connect), subscription("orders")].concat());
    publish(&mut rig, message(1, "orders", 200));
    let mut expired = message(1, "orders", 1);
    expired.properties.message_expiry_interval = Some(0);
    publish(&mut rig, expired);
    let drops = rig.server.lane.stats().dropped.iter().next().unwrap().1;
    assert_eq!(
        (drops.entries[topics::DropReason::Undeliverable], drops.entries[topics::DropReason::Expired]),
        (1, 1)
    );
}

#[test]
fn a_broadcast_stays_within_its_memory_and_holds_up_no_publish() {
    let mut tuning = Tuning::default();
    tuning.topics.budgets.elastic_bytes = 64 << 20;
    let mut rig = Rig::new(tuning);
    let trucks: Vec<_> = (0..120).map(|number| connected(&mut rig, &format!("truck{number}"), 0)).collect();
    for &truck in &trucks {
        exchange(&mut rig, truck, subscription("map"));
    }
    rig.port.congested.extend(&trucks);
    publish(&mut rig, message(1, "map", 1 << 20));
    assert!(matches!(exchange(&mut rig, trucks[0], encode(message(1, "gps", 1)))[..], [Packet::Puback(_)]));
    assert!(rig.server.lane.stats().budgets.elastic_bytes < 66 << 20);
    // None of them acks it.
    rig.port.congested.clear();
    for _ in 0..40 {
        rig.tick(None);
    }
    for truck in trucks {
        assert_eq!(payloads(&exchange(&mut rig, truck, Vec::new())).len(), 1);
    }
}

#[test]
fn releases_are_repeated_in_the_order_of_their_receipts() {
    let mut rig = Rig::new(Tuning::default());
    let order = || v5::Publish { qos_pid: QosPid::Level2(Pid::default()), ..message(1, "orders", 1) };
    let receive = |rig: &mut Rig, truck| {
        publish(rig, order());
        let id = ids(&exchange(rig, truck, Vec::new()))[0];
        exchange(rig, truck, encode(v5::Pubrec::new_success(id)));
        id
    };
    let truck = connected(&mut rig, "truck", 3600);
    exchange(&mut rig, truck, subscription("orders"));
    let (first, second) = (receive(&mut rig, truck), receive(&mut rig, truck));
    exchange(&mut rig, truck, encode(v5::Pubcomp::new_success(first)));
    let (truck, _) = resumed(&mut rig, "truck");
    let third = receive(&mut rig, truck);
    assert!(third < second);
    rig.restart_broker();
    for _ in 0..40 {
        rig.tick(None);
    }
    assert_eq!(ids(&resumed(&mut rig, "truck").1), [second, third]);
}

#[test]
fn a_property_that_a_device_may_take_for_malformed_is_left_out() {
    let mut rig = Rig::new(Tuning::default());
    let truck = connected(&mut rig, "truck", 0);
    exchange(&mut rig, truck, subscription("orders"));
    let mut order = message(1, "orders", 1);
    let properties = ["a\nb", "\u{ffff}", "plain"]
        .map(|value| v5::UserProperty { name: "to".into(), value: value.into() });
    order.properties.user_properties = properties.to_vec();
    publish(&mut rig, order);
    let answers = exchange(&mut rig, truck, Vec::new());
    assert!(
        matches!(&answers[..], [Packet::Publish(order)] if order.properties.user_properties == properties[2..])
    );
}

#[test]
fn expired_retained_messages_make_room() {
    let mut rig = Rig::new(Tuning::default());
    let mut brief = v5::Publish { retain: true, ..message(1, "a", 700_000) };
    brief.properties.message_expiry_interval = Some(1);
    assert_eq!(publish(&mut rig, brief), None);
    assert_eq!(publish(&mut rig, v5::Publish { retain: true, ..message(1, "b", 700_000) }), None);
}

#[test]
fn a_clock_that_is_doubted_clears_no_retained_message() {
    let mut rig = Rig::new(Tuning::default());
    rig.port.is_clock_doubted = true;
    let mut brief = v5::Publish { retain: true, ..message(1, "a", 700_000) };
    brief.properties.message_expiry_interval = Some(1);
    assert_eq!(publish(&mut rig, brief), None);
    let other = v5::Publish { retain: true, ..message(1, "b", 700_000) };
    assert_eq!(publish(&mut rig, other), Some(Code::QuotaExceeded));
}

#[test]
fn one_subscribe_compares_only_so_many_retained_names() {
    let mut rig = Rig::new(Tuning::default());
    let truck = connected(&mut rig, "truck", 0);
    let retained =
        |id| encode(v5::Publish { retain: true, ..message(id, &format!("{}{id}", "a/".repeat(200)), 1) });
    exchange(&mut rig, truck, (1..=400).flat_map(retained).collect());
    let wish = |number| {
        (
            format!("{}x{number}", "+/".repeat(200)).as_str().try_into().unwrap(),
            v5::SubscriptionOptions::new(QoS::Level1),
        )
    };
    for (filters, code) in [(200, 0x97), (20, 1)] {
        let subscribe = v5::Subscribe::new(Pid::default(), (0..filters).map(wish).collect());
        let answers = exchange(&mut rig, truck, encode(subscribe));
        assert!(matches!(&answers[..], [Packet::Suback(suback)] if suback.topics[0] as u8 == code));
    }
}

/// The next owner would deliver the message again, under another packet ID.
#[test]
fn a_message_is_not_released_while_its_ack_waits_for_a_volume_s_page() {
    let mut tuning = Tuning::default();
    tuning.log.roll_age_seconds = 1;
    tuning.log.merge_above_generations = 1;
    tuning.topics.tail_cache_bytes = 0;
    let mut rig = Rig::new(tuning);
    let truck = connected(&mut rig, "truck", 3600);
    exchange(&mut rig, truck, subscription("orders"));
    // The page of a cursor's first unacked entry is kept.
    for _ in 0..20 {
        publish(&mut rig, message(1, "orders", 1));
    }
    publish(&mut rig, v5::Publish { qos_pid: QosPid::Level2(Pid::default()), ..message(1, "orders", 1) });
    let id = ids(&exchange(&mut rig, truck, Vec::new()))[20];
    for _ in 0..60 {
        publish(&mut rig, message(1, "orders", 1));
    }
    assert!(rig.server.lane.stats().topics.merges > 0);
    let answers = exchange(&mut rig, truck, encode(v5::Pubrec::new_success(id)));
    assert_eq!(rig.server.lane.stats().topics.acks, 0, "the ack has not had to wait");
    assert!(!answers.iter().any(|packet| matches!(packet, Packet::Pubrel(_))), "it is released");
}

#[test]
fn a_retained_message_does_not_overtake_the_queue() {
    let mut rig = Rig::new(Tuning::default());
    let board = connected(&mut rig, "board", 3600);
    exchange(&mut rig, board, subscription("#"));
    rig.input(Input::ClientClosed(board));
    let truck = connected(&mut rig, "truck", 0);
    exchange(&mut rig, truck, (1..=300).flat_map(|id| encode(message(id, "gps", 1))).collect());
    publish(&mut rig, v5::Publish { retain: true, ..message(1, "state", 2) });
    publish(&mut rig, v5::Publish { retain: true, qos_pid: QosPid::Level0, ..message(1, "state", 3) });
    let (board, mut packets) = resumed(&mut rig, "board");
    packets.extend(exchange(&mut rig, board, subscription("#")));
    let mut states = Vec::new();
    while !packets.is_empty() {
        states.extend(payloads(&packets).iter().map(|payload| payload.len()).filter(|&bytes| bytes > 1));
        let acks = ids(&packets).into_iter().flat_map(|id| encode(v5::Puback::new_success(id)));
        packets = exchange(&mut rig, board, acks.collect());
    }
    assert_eq!(states, [2, 3]);
}

#[test]
fn no_number_is_released_that_was_never_sent() {
    let mut rig = Rig::new(Tuning::default());
    let truck = connected(&mut rig, "truck", 3600);
    exchange(&mut rig, truck, subscription("orders"));
    let mut expired = v5::Publish { qos_pid: QosPid::Level2(Pid::default()), ..message(1, "orders", 1) };
    expired.properties.message_expiry_interval = Some(0);
    publish(&mut rig, expired);
    assert_eq!(exchange(&mut rig, truck, Vec::new()), []);
    assert_eq!(ids(&resumed(&mut rig, "truck").1), []);
}

#[test]
fn a_message_that_its_device_has_refused_is_not_released() {
    let mut rig = Rig::new(Tuning::default());
    let truck = connected(&mut rig, "truck", 3600);
    exchange(&mut rig, truck, subscription("orders"));
    publish(&mut rig, v5::Publish { qos_pid: QosPid::Level2(Pid::default()), ..message(1, "orders", 1) });
    let id = ids(&exchange(&mut rig, truck, Vec::new()))[0];
    assert_eq!(
        exchange(&mut rig, truck, encode(v5::Pubrec::new(id, v5::PubrecReasonCode::QuotaExceeded))),
        []
    );
    assert_eq!(ids(&resumed(&mut rig, "truck").1), []);
}

#[test]
fn an_alias_takes_no_message_over_its_device_s_limit() {
    let mut rig = Rig::new(Tuning::default());
    let mut connect = v5::Connect::new("truck".into(), 0);
    connect.properties.max_packet_size = Some(encode(message(1, "orders", 80)).len() as u32);
    connect.properties.topic_alias_max = Some(4);
    let truck = rig.open_device();
    exchange(&mut rig, truck, [encode(connect), subscription("orders")].concat());
    publish(&mut rig, message(1, "orders", 80));
    assert_eq!(payloads(&exchange(&mut rig, truck, Vec::new())).len(), 1);
}

#[test]
fn a_share_queues_nothing_that_was_published_at_level_0() {
    let mut rig = Rig::new(Tuning::default());
    let worker = connected(&mut rig, "worker", 3600);
    exchange(&mut rig, worker, subscription("$share/billing/scans"));
    rig.input(Input::ClientClosed(worker));
    publish(&mut rig, v5::Publish { qos_pid: QosPid::Level0, ..message(1, "scans", 1) });
    publish(&mut rig, message(1, "scans", 2));
    assert_eq!(payloads(&resumed(&mut rig, "worker").1), [[7; 2]]);
}

#[test]
fn retained_messages_that_are_owed_at_an_unsubscribe_do_not_come_at_the_next_subscribe() {
    let wish = |retain_handling| {
        let options =
            v5::SubscriptionOptions { retain_handling, ..v5::SubscriptionOptions::new(QoS::Level1) };
        encode(v5::Subscribe::new(Pid::default(), vec![("berths/#".try_into().unwrap(), options)]))
    };
    let mut rig = Rig::new(Tuning::default());
    let service = connected(&mut rig, "service", 0);
    let berth = |id| encode(v5::Publish { retain: true, ..message(id, &format!("berths/{id}"), 1) });
    exchange(&mut rig, service, (1..=300).flat_map(berth).collect());
    let truck = connected(&mut rig, "truck", 3600);
    let first = exchange(&mut rig, truck, wish(v5::RetainHandling::SendAtSubscribe));
    assert!((1..300).contains(&payloads(&first).len()));
    exchange(
        &mut rig,
        truck,
        encode(v5::Unsubscribe::new(Pid::default(), vec!["berths/#".try_into().unwrap()])),
    );
    exchange(&mut rig, truck, wish(v5::RetainHandling::DoNotSend));
    let acks = ids(&first).into_iter().flat_map(|pid| encode(v5::Puback::new_success(pid)));
    assert_eq!(payloads(&exchange(&mut rig, truck, acks.collect())).len(), 0);
}

/// Its edge would date its messages, and their expiry counts from that date.
#[test]
fn no_device_is_admitted_until_the_broker_has_the_time() {
    let mut rig = Rig::new(Tuning::default());
    rig.input(pulsar::Input::Cluster(lane::Input::HasTime(false)));
    let (truck, answers) = resumed(&mut rig, "truck");
    // Some clients would never call again after a refusal.
    assert!(answers.is_empty() && !rig.port.open.contains(&truck), "{answers:?}");
    rig.input(pulsar::Input::Cluster(lane::Input::HasTime(true)));
    connected(&mut rig, "truck", 0);
}

/// The tests' codec takes only one identifier, so this reads the bytes.
#[test]
fn a_message_carries_the_identifier_of_each_filter_that_it_matches() {
    for (mut rig, expected) in [
        (Rig::new(Tuning::default()), &b"\x30\x0c\0\x03a/b\x05\x0b\x01\x0b\xac\x02\x07"[..]),
        (Rig::at_first_level(Tuning::default()), b"\x30\x09\0\x03a/b\x02\x0b\x01\x07"),
    ] {
        let (truck, service) = (connected(&mut rig, "truck", 0), connected(&mut rig, "service", 0));
        for (filter, tag) in [("a/+", 1), ("+/b", 300), ("+/c", 3)] {
            let wish = (filter.try_into().unwrap(), v5::SubscriptionOptions::new(QoS::Level0));
            let mut subscribe = v5::Subscribe::new(Pid::default(), vec![wish]);
            subscribe.properties.subscription_id = tag.try_into().ok();
            exchange(&mut rig, truck, encode(subscribe));
        }
        exchange(&mut rig, service, encode(message(1, "a/b", 1)));
        let parts: Vec<_> =
            rig.port.packets.drain(..).filter(|(to, _)| *to == truck).map(|(_, part)| part).collect();
        assert_eq!(parts.concat(), expected);
    }
}

#[test]
fn a_share_s_member_that_is_stuck_holds_no_more_jobs_than_it_takes_at_a_time() {
    let mut rig = Rig::new(Tuning::default());
    let [stuck, idle] = ["stuck", "idle"].map(|name| {
        let mut connect = v5::Connect::new(name.into(), 0);
        connect.properties.receive_max = Some(1);
        let worker = rig.open_device();
        exchange(&mut rig, worker, [encode(connect), subscription("$share/g/jobs")].concat());
        worker
    });
    let service = connected(&mut rig, "service", 0);
    // Returns how many of so many new jobs these workers get done.
    let mut work = |workers: &[ClientId], jobs: u16| {
        exchange(&mut rig, service, (1..=jobs).flat_map(|id| encode(message(id, "jobs", 1))).collect());
        let (mut acks, mut done) = (vec![Vec::new(); workers.len()], 0);
        for _ in 0..=jobs {
            for (&worker, acks) in workers.iter().zip(&mut acks) {
                let jobs = ids(&exchange(&mut rig, worker, std::mem::take(acks)));
                done += jobs.len();
                acks.extend(jobs.into_iter().flat_map(|pid| encode(v5::Puback::new_success(pid))));
            }
        }
        done
    };
    assert_eq!(work(&[stuck, idle], 20), 20);
    assert_eq!(work(&[idle], 40), 39);
}
