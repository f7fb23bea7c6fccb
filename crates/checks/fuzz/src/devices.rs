//! A lane under devices that send anything, in either version of MQTT.

use lane::{ClientId, Tuning};
use mqtt_proto::{Pid, QoS, QosPid, v3, v5};
use pulsar::Input;
use rig::Choices;
use rig::Rig;
use rig::device::{encode, read};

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
