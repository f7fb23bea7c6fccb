//! No device can take more than its share of a lane.

use super::*;

#[test]
fn bad_packets_get_the_standard_s_refusal_and_cost_a_bystander_nothing() {
    let mut rig = Rig::new(Tuning::default());
    let bystander = connected(&mut rig, "bystander", 0);
    let second_connect = encode(v5::Connect::new("bad".into(), 0));
    for (bytes, code) in [
        (vec![0x30, 0xff, 0xff, 0xff, 0x7f], Code::PacketTooLarge),
        (vec![0x82, 0xff, 0xff, 0x7f], Code::PacketTooLarge),
        (vec![0x30, 0xff, 0xff, 0xff, 0xff, 1], Code::MalformedPacket),
        (vec![0x30, 3, 0, 9, b'a'], Code::MalformedPacket),
        (vec![0x36, 0], Code::MalformedPacket),
        (second_connect, Code::ProtocolError),
    ] {
        let client = connected(&mut rig, "bad", 0);
        assert_eq!(farewell(&exchange(&mut rig, client, bytes.clone())), Some(code), "{bytes:?}");
        let answers = exchange(&mut rig, bystander, encode(message(1, "a", 1)));
        assert!(matches!(answers[..], [Packet::Puback(_)]) && !rig.port.open.contains(&client));
    }
}

#[test]
fn a_flood_is_left_unread_while_nothing_is_stored_and_is_then_acknowledged_in_order() {
    let mut rig = Rig::new(Tuning::default());
    let client = connected(&mut rig, "flood", 0);
    let mut flood: Vec<u8> = (1..=3_000).flat_map(|id| encode(message(id, "a", 1_000))).collect();
    for _ in 0..10 {
        read(&mut rig, client, &mut flood);
        rig.flush();
    }
    assert!(flood.len() > 2_400_000, "only {} bytes are left unread", flood.len());
    while !flood.is_empty() {
        read(&mut rig, client, &mut flood);
        rig.tick(None);
    }
    let expected: Vec<Packet> =
        (0..3_000).map(|id| v5::Puback::new_success(Pid::default() + id).into()).collect();
    assert!(exchange(&mut rig, client, Vec::new()) == expected);
}

#[test]
fn retained_messages_are_bounded_and_can_still_be_replaced_and_cleared() {
    let mut rig = Rig::new(Tuning::default());
    let retain = |rig: &mut Rig, name: &str, bytes| {
        let client = connected(rig, "truck", 0);
        farewell(&exchange(rig, client, encode(v5::Publish { retain: true, ..message(1, name, bytes) })))
    };
    assert_eq!(retain(&mut rig, "a", 700_000), None);
    rig.restart_broker();
    (0..40).for_each(|_| rig.tick(None));
    assert_eq!(retain(&mut rig, "b", 700_000), Some(Code::QuotaExceeded));
    for (name, bytes) in [("a", 800_000), ("a", 0), ("b", 700_000)] {
        assert_eq!(retain(&mut rig, name, bytes), None);
    }
}

#[test]
fn a_session_is_charged_to_its_namespace_until_it_expires() {
    let mut rig = Rig::new(Tuning::default());
    let used = |rig: &Rig| rig.server.lane.stats().budgets.fixed_bytes;
    let visit = |rig: &mut Rig| {
        let client = connected(rig, "truck", 5);
        exchange(
            rig,
            client,
            [subscription("a/#"), subscription("$share/g/a"), encode(message(1, "a", 9))].concat(),
        );
        rig.input(Input::ClientClosed(client));
        rig.tick(None);
        let while_away = used(rig);
        (0..600).for_each(|_| rig.tick(None));
        (while_away, used(rig))
    };
    let (first, second) = (visit(&mut rig), visit(&mut rig));
    assert!(first.0 > first.1 + 1_000, "{first:?}");
    assert_eq!(first.1, second.1);
    assert_eq!(rig.server.lane.stats().budgets.elastic_bytes, 0);
}

#[test]
fn a_connection_that_was_idle_until_its_topic_forgot_it_publishes_all_the_same() {
    let mut rig = Rig::new(Tuning::default());
    let client = connected(&mut rig, "truck", 0);
    (0..1_000).for_each(|_| rig.tick(None));
    assert!(matches!(exchange(&mut rig, client, encode(message(1, "a", 1)))[..], [Packet::Puback(_)]));
}
