//! A lane under devices that send anything, in either version of MQTT.

use lane::turn::{Driver, Step};
use lane::{ClientId, Decoded, Tuning};
use mqtt_proto::{Pid, QoS, QosPid, v3, v5};
use pulsar::Input;

use crate::choices::Choices;
use crate::rig::Rig;

const NAMES: &[&str] = &["a", "a/b", "a/b/c", "b", "/", "", "$SYS/a", "a.b/ c", "é/*", "x-partition-0"];
const FILTERS: &[&str] =
    &["#", "a/#", "a/+", "+/b", "a/b", "a/+b", "$share/g/a/#", "$share/h/#", "$SYS/#", "/"];

struct Device {
    client: ClientId,
    is_v5: bool,
    /// What it has sent, and the lane has not taken.
    unread: Vec<u8>,
}

pub fn device_packets(choices: &mut Choices) {
    let mut tuning = Tuning::default();
    if choices.one_in(4) {
        tuning.topics.budgets.fixed_bytes = choices.pick(&[8_000, 20_000]);
        tuning.topics.budgets.elastic_bytes = choices.pick(&[1_000, 20_000]);
    }
    let mut rig = Rig::new(tuning);
    let mut devices: Vec<Device> = Vec::new();
    while choices.are_left() {
        devices.retain(|device| rig.port.open.contains(&device.client));
        match choices.below(24) {
            0..4 => rig.settle(None),
            4 => rig.tick(None),
            5 if choices.one_in(6) => rig.restart_broker(),
            6 if choices.one_in(6) => {
                let policies =
                    records::Policies { mqtt_levels: choices.below(3) as u8, ..Default::default() };
                rig.meta.set_policies(records::DEFAULT_NAMESPACE, policies);
            }
            7 if !devices.is_empty() => {
                let Device { client, .. } = devices.swap_remove(choices.below(devices.len()));
                rig.input(Input::ClientClosed(client));
            }
            choice if choice == 8 || devices.is_empty() => {
                let is_v5 = choices.one_in(2);
                devices.push(Device { client: rig.open_device(), is_v5, unread: connect(is_v5, choices) });
            }
            _ => {
                let index = choices.below(devices.len());
                let mut bytes = any_packet(&rig, &devices[index], choices);
                if choices.one_in(12) {
                    choices.mangle(&mut bytes);
                }
                devices[index].unread.extend(bytes);
            }
        }
        for device in &mut devices {
            read(&mut rig, device.client, &mut device.unread);
        }
        rig.server.lane.check_invariants();
        let excess = rig.port.packets.len().saturating_sub(8);
        rig.port.packets.drain(..excess);
    }
    rig.settle(None);
}

/// Offers a device's bytes, as a turn does.
pub fn read(rig: &mut Rig, client: ClientId, unread: &mut Vec<u8>) {
    let now = rig.now;
    let traffic = rig.port.traffic();
    traffic.begin_turn(now.time);
    let mut slice = traffic.begin_read(client, now.time).expect("the turn has just begun");
    loop {
        match rig.server.read(now, &mut slice, unread, &mut rig.port) {
            _ if !rig.port.open.contains(&client) => return,
            Decoded::Frame(Step::Throttled, _) | Decoded::Partial(_) => return,
            Decoded::Frame(_, length) => drop(unread.drain(..length)),
            Decoded::Malformed(reason) => {
                return rig.server.dismiss(client, lane::Dismissal::Malformed, &reason, &mut rig.port);
            }
        }
    }
}

fn level(choices: &mut Choices) -> QoS {
    choices.pick(&[QoS::Level0, QoS::Level1, QoS::Level2])
}

fn name(choices: &mut Choices) -> mqtt_proto::TopicName {
    choices.pick(NAMES).try_into().expect("it has no wildcard")
}

fn filter(choices: &mut Choices) -> mqtt_proto::TopicFilter {
    choices.pick(FILTERS).try_into().expect("the codec takes it")
}

fn connect(is_v5: bool, choices: &mut Choices) -> Vec<u8> {
    let (id, keep_alive) = (choices.pick(&["one", "two", "three", ""]), choices.pick(&[0, 1, u16::MAX]));
    let (is_clean, has_will) = (choices.one_in(3), choices.one_in(2));
    let mut bytes = if is_v5 {
        let mut connect = v5::Connect { clean_start: is_clean, ..v5::Connect::new(id.into(), keep_alive) };
        connect.username =
            choices.maybe(8, |choices| choices.pick(&["user", "no/such", "/", "a/b/c"]).into());
        connect.properties.session_expiry_interval = choices.maybe(2, |choices| choices.number(3) as u32);
        connect.properties.receive_max = choices.maybe(4, |choices| choices.number(3) as u16);
        connect.properties.max_packet_size = choices.maybe(8, |choices| choices.number(60) as u32);
        connect.properties.topic_alias_max = choices.maybe(4, |choices| choices.number(3) as u16);
        let mut will = v5::LastWill::new(level(choices), name(choices), choices.bytes(4).into());
        will.retain = choices.one_in(2);
        will.properties.delay_interval = choices.maybe(2, |choices| choices.number(3) as u32);
        connect.last_will = has_will.then_some(will);
        encode(connect)
    } else {
        let last_will =
            has_will.then(|| v3::LastWill::new(level(choices), name(choices), Default::default()));
        let connect =
            v3::Connect { clean_session: is_clean, last_will, ..v3::Connect::new(id.into(), keep_alive) };
        encode_v3(connect.into())
    };
    if choices.one_in(10) {
        choices.mangle(&mut bytes);
    }
    bytes
}

pub fn encode(packet: impl Into<v5::Packet>) -> Vec<u8> {
    packet.into().encode().expect("it is not too large").as_ref().into()
}

fn encode_v3(packet: v3::Packet) -> Vec<u8> {
    packet.encode().expect("it is small").as_ref().into()
}

/// The ID of a message or a release that the device has lately been sent, or else a small one.
fn packet_id(rig: &Rig, device: &Device, choices: &mut Choices) -> Pid {
    let id_of = |(client, bytes): &(ClientId, Vec<u8>)| match v3::Packet::decode(bytes).ok()?? {
        _ if *client != device.client => None,
        v3::Packet::Publish(publish) => publish.qos_pid.pid(),
        v3::Packet::Pubrel(pid) => Some(pid),
        _ => None,
    };
    let lately = rig.port.packets.iter().rev().filter_map(id_of).nth(choices.below(3));
    lately.unwrap_or(Pid::default() + choices.below(4) as u16)
}

fn any_packet(rig: &Rig, device: &Device, choices: &mut Choices) -> Vec<u8> {
    let pid = packet_id(rig, device, choices);
    let id = choices.pick(&[QosPid::Level0, QosPid::Level1(pid), QosPid::Level2(pid)]);
    match (choices.below(16), device.is_v5) {
        (0..5, true) => {
            let mut publish = v5::Publish::new(id, name(choices), choices.bytes(3).into());
            publish.retain = choices.one_in(3);
            publish.properties.topic_alias = choices.maybe(8, |choices| choices.number(3) as u16);
            publish.properties.message_expiry_interval = choices.maybe(4, |choices| choices.number(3) as u32);
            publish.properties.correlation_data = choices.maybe(4, |choices| choices.bytes(3).into());
            publish.properties.user_properties = choices.list(2, |choices| v5::UserProperty {
                name: choices
                    .pick(&["", "mqtt-is-text", "mqtt-response-topic", "mqtt-correlation-data"])
                    .into(),
                value: choices.pick(&["true", "#", "\0"]).into(),
            });
            encode(publish)
        }
        (0..5, false) => {
            let publish = v3::Publish::new(id, name(choices), choices.bytes(3).into());
            encode_v3(v3::Publish { retain: choices.one_in(3), ..publish }.into())
        }
        (5..8, true) => {
            let wish = |choices: &mut Choices| {
                let options = v5::SubscriptionOptions::new(level(choices));
                (filter(choices), v5::SubscriptionOptions { no_local: choices.one_in(12), ..options })
            };
            let mut subscribe = v5::Subscribe::new(pid, vec![wish(choices), wish(choices)]);
            subscribe.properties.subscription_id =
                choices.maybe(4, |choices| choices.number(300) as u32).and_then(|tag| tag.try_into().ok());
            encode(subscribe)
        }
        (5..8, false) => encode_v3(v3::Subscribe::new(pid, vec![(filter(choices), level(choices))]).into()),
        (8, true) => encode(v5::Unsubscribe::new(pid, vec![filter(choices), filter(choices)])),
        (8, false) => encode_v3(v3::Unsubscribe::new(pid, vec![filter(choices)]).into()),
        // Both versions take these bytes.
        (9, _) => encode_v3(v3::Packet::Puback(pid)),
        (10..12, _) => encode_v3(v3::Packet::Pubrec(pid)),
        (12, _) => encode_v3(v3::Packet::Pubrel(pid)),
        (13, _) => encode_v3(v3::Packet::Pubcomp(pid)),
        (14, _) if choices.one_in(4) => encode_v3(v3::Packet::Disconnect),
        _ => encode_v3(v3::Packet::Pingreq),
    }
}

#[cfg(test)]
mod tests {
    mod deletions;
    mod deliveries;
    mod large;
    mod lost_ids;
    mod sessions;

    use v5::{DisconnectReasonCode as Code, Packet};

    use super::*;

    /// Has the lane take all of these bytes, and returns what it has sent that device since the last call.
    fn exchange(rig: &mut Rig, client: ClientId, mut bytes: Vec<u8>) -> Vec<Packet> {
        for _ in 0..4 {
            read(rig, client, &mut bytes);
            rig.tick(None);
        }
        let own = rig.port.packets.extract_if(.., |(to, _)| *to == client);
        let bytes = own.map(|(_, part)| part).collect::<Vec<_>>().concat();
        let (mut packets, mut rest) = (Vec::new(), &bytes[..]);
        while !rest.is_empty() {
            let packet = Packet::decode(rest).unwrap().expect("no packet is cut short");
            rest = &rest[packet.encode_len().unwrap()..];
            packets.push(packet);
        }
        packets
    }

    fn connected(rig: &mut Rig, id: &str, expiry_seconds: u32) -> ClientId {
        let mut connect = v5::Connect { clean_start: false, ..v5::Connect::new(id.into(), 0) };
        connect.properties.session_expiry_interval = Some(expiry_seconds);
        let client = rig.open_device();
        let answers = exchange(rig, client, encode(connect));
        assert!(matches!(&answers[0], Packet::Connack(it) if it.reason_code as u8 == 0), "{answers:?}");
        client
    }

    /// Connects to a session that is kept, and returns all that comes at once.
    fn resumed(rig: &mut Rig, id: &str) -> (ClientId, Vec<Packet>) {
        let mut connect = v5::Connect { clean_start: false, ..v5::Connect::new(id.into(), 0) };
        connect.properties.session_expiry_interval = Some(3600);
        let client = rig.open_device();
        (client, exchange(rig, client, encode(connect)))
    }

    fn payloads(packets: &[Packet]) -> Vec<&[u8]> {
        packets
            .iter()
            .filter_map(
                |packet| if let Packet::Publish(publish) = packet { Some(&*publish.payload) } else { None },
            )
            .collect()
    }

    fn message(id: u16, name: &str, bytes: usize) -> v5::Publish {
        v5::Publish::new(
            QosPid::Level1(id.try_into().unwrap()),
            name.try_into().unwrap(),
            vec![7; bytes].into(),
        )
    }

    fn subscription(filter: &str) -> Vec<u8> {
        let wish = (filter.try_into().unwrap(), v5::SubscriptionOptions::new(QoS::Level2));
        encode(v5::Subscribe::new(Pid::default(), vec![wish]))
    }

    /// A device's answers to the releases among these packets.
    fn completions(packets: &[Packet]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for packet in packets {
            if let Packet::Pubrel(release) = packet {
                bytes.extend(encode(v5::Pubcomp::new_success(release.pid)));
            }
        }
        bytes
    }

    fn farewell(answers: &[Packet]) -> Option<Code> {
        if let Packet::Disconnect(end) = answers.last()? { Some(end.reason_code) } else { None }
    }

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
}
