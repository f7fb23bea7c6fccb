//! Which connection has a session, and when its will comes.

use std::sync::Arc;
use std::time::Duration;

use super::*;

fn wait(rig: &mut Rig, seconds: usize) {
    for _ in 0..4 * seconds {
        rig.tick(None);
    }
}

fn connect_with_will(id: &str) -> Vec<u8> {
    let will = v5::LastWill::new(QoS::Level1, "wills".try_into().unwrap(), "lost".into());
    encode(v5::Connect {
        last_will: Some(v5::LastWill { retain: true, ..will }),
        ..v5::Connect::new(id.into(), 0)
    })
}

#[test]
fn an_older_connection_does_not_clean_the_session_of_a_newer_one() {
    for (waits_in_the_kernel, has_takeover) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::new(Tuning::default());
        let mut stale = rig.open_device();
        let opened_at = rig.now.time;
        wait(&mut rig, 1);
        let truck = connected(&mut rig, "truck", 3600);
        exchange(&mut rig, truck, subscription("orders"));
        rig.input(Input::ClientClosed(truck));
        let service = connected(&mut rig, "service", 0);
        exchange(&mut rig, service, encode(message(1, "orders", 1)));
        if has_takeover {
            rig.restart_broker();
            wait(&mut rig, 10);
        }
        if waits_in_the_kernel {
            stale = rig.open_device();
            rig.server.second.note_age(stale, rig.now.time - opened_at, rig.now.time);
        }
        assert_eq!(exchange(&mut rig, stale, encode(v5::Connect::new("truck".into(), 0))), []);
        assert!(!rig.port.open.contains(&stale));
        assert_eq!(payloads(&resumed(&mut rig, "truck").1).len(), 1);
    }
}

#[test]
fn a_connection_that_has_waited_for_a_takeover_is_served() {
    let mut rig = Rig::new(Tuning::default());
    connected(&mut rig, "truck", 3600);
    wait(&mut rig, 20);
    rig.restart_broker();
    wait(&mut rig, 10);
    let truck = rig.open_device();
    rig.server.second.note_age(truck, Duration::from_secs(25), rig.now.time);
    let answers = exchange(&mut rig, truck, encode(v5::Connect::new("truck".into(), 0)));
    assert!(matches!(&answers[..], [Packet::Connack(connack)] if connack.reason_code as u8 == 0));
}

#[test]
fn a_connection_that_replaces_another_and_is_never_answered_leaves_its_will() {
    let mut rig = Rig::new(Tuning::default());
    let watcher = connected(&mut rig, "watcher", 0);
    exchange(&mut rig, watcher, subscription("wills"));
    let first = rig.open_device();
    exchange(&mut rig, first, connect_with_will("truck"));
    let second = rig.open_device();
    read(&mut rig, second, &mut connect_with_will("truck"));
    rig.flush();
    rig.input(Input::ClientClosed(second));
    wait(&mut rig, 2);
    assert_eq!(payloads(&exchange(&mut rig, watcher, Vec::new())), [b"lost"]);
}

#[test]
fn a_retained_will_comes_although_the_retained_messages_are_full() {
    let mut rig = Rig::new(Tuning::default());
    let watcher = connected(&mut rig, "watcher", 0);
    exchange(&mut rig, watcher, subscription("wills"));
    let filler = v5::Publish { retain: true, ..message(1, "a", (1 << 20) - 140) };
    assert_eq!(farewell(&exchange(&mut rig, watcher, encode(filler))), None);
    let truck = rig.open_device();
    exchange(&mut rig, truck, connect_with_will("truck"));
    rig.input(Input::ClientClosed(truck));
    wait(&mut rig, 2);
    assert_eq!(payloads(&exchange(&mut rig, watcher, Vec::new())), [b"lost"]);
}

/// A device that wants a clean start now sends the same bytes.
#[test]
fn the_call_that_reaches_a_broker_last_has_the_session_although_a_proxy_has_held_it_back() {
    let mut rig = Rig::new(Tuning::default());
    let held_back = encode(v5::Connect::new("truck".into(), 0));
    wait(&mut rig, 1);
    let truck = connected(&mut rig, "truck", 3600);
    exchange(&mut rig, truck, subscription("orders"));
    rig.input(Input::ClientClosed(truck));
    let service = connected(&mut rig, "service", 0);
    exchange(&mut rig, service, encode(message(1, "orders", 1)));
    let (truck, queued) = resumed(&mut rig, "truck");
    assert_eq!(payloads(&queued).len(), 1);
    wait(&mut rig, 1);
    let proxy = rig.open_device();
    assert!(
        matches!(&exchange(&mut rig, proxy, held_back)[..], [Packet::Connack(it)] if !it.session_present)
    );
    // The device is told of both steps: that it was replaced, and that its session is gone.
    assert_eq!(farewell(&exchange(&mut rig, truck, Vec::new())), Some(Code::SessionTakenOver));
    assert!(matches!(&resumed(&mut rig, "truck").1[..], [Packet::Connack(it)] if !it.session_present));
}

/// Without credentials a will is saved as an earlier build saved every one.
#[test]
fn a_will_without_a_warrant_needs_a_grant() {
    let mut rig = Rig::new(Tuning::default());
    for subject in ["granted", "revoked"] {
        let will = v5::LastWill {
            retain: true,
            ..v5::LastWill::new(QoS::Level1, subject.try_into().unwrap(), subject.into())
        };
        let connect =
            v5::Connect { last_will: Some(will), ..v5::Connect::new(format!("{subject}:truck").into(), 10) };
        let truck = rig.open_device();
        exchange(&mut rig, truck, encode(connect));
    }
    let rights = serde_json::from_str(r#"{"public/default": ["produce"]}"#).unwrap();
    let grants = Arc::new([("granted".into(), Arc::new(rights))].into());
    let keys = Arc::new(security::TokenKeys { grants, ..Default::default() });
    rig.restart_broker();
    rig.server.second = mqtt::Mqtt::new(&rig.config, Some(Box::new(move || keys.clone())));
    wait(&mut rig, 40);
    rig.restart_broker();
    wait(&mut rig, 10);
    let watcher = connected(&mut rig, "watcher", 0);
    assert_eq!(payloads(&exchange(&mut rig, watcher, subscription("#"))), [b"granted"]);
}

/// Sends a `CONNECT` and these packets, and closes without waiting.
fn call_and_hang_up(rig: &mut Rig, clean_start: bool, packets: &[Vec<u8>]) {
    let mut connect = v5::Connect { clean_start, ..v5::Connect::new("truck".into(), 0) };
    connect.properties.session_expiry_interval = Some(3600);
    let (caller, mut bytes) = (rig.open_device(), [encode(connect), packets.concat()].concat());
    read(rig, caller, &mut bytes);
    while !bytes.is_empty() && rig.port.open.contains(&caller) {
        rig.tick(None);
        read(rig, caller, &mut bytes);
    }
    rig.input(Input::ClientClosed(caller));
    wait(rig, 2);
}

#[test]
fn a_call_that_a_proxy_passes_on_with_its_close_leaves_the_session_alone() {
    let scan = || encode(v5::Publish { qos_pid: QosPid::Level2(Pid::default()), ..message(1, "scans", 2) });
    let position = || encode(v5::Publish { qos_pid: QosPid::Level0, ..message(1, "scans", 3) });
    for clean_start in [false, true] {
        let mut rig = Rig::new(Tuning::default());
        let (truck, service) = (connected(&mut rig, "truck", 3600), connected(&mut rig, "service", 0));
        exchange(&mut rig, truck, subscription("orders"));
        exchange(&mut rig, service, subscription("scans"));
        call_and_hang_up(&mut rig, clean_start, &[scan(), position()]);
        assert_eq!(payloads(&exchange(&mut rig, service, encode(message(1, "orders", 1)))), [[7; 3]]);
        assert_eq!(payloads(&exchange(&mut rig, truck, scan())), [[7]]);
        assert_eq!(payloads(&exchange(&mut rig, service, Vec::new())), [[7; 2]]);
    }
}

#[test]
fn a_device_that_says_goodbye_without_waiting_can_subscribe_and_start_clean() {
    let mut rig = Rig::new(Tuning::default());
    let service = connected(&mut rig, "service", 0);
    let goodbye = || encode(v5::Disconnect::new_normal());
    call_and_hang_up(&mut rig, false, &[subscription("orders"), goodbye()]);
    exchange(&mut rig, service, encode(message(1, "orders", 1)));
    assert_eq!(payloads(&resumed(&mut rig, "truck").1).len(), 1);
    call_and_hang_up(&mut rig, true, &[goodbye()]);
    assert_eq!(payloads(&resumed(&mut rig, "truck").1).len(), 0);
}

#[test]
fn at_the_first_level_packet_ids_from_before_a_restore_hide_no_message_in_either_direction() {
    let mut rig = Rig::at_first_level(Tuning::default());
    let scan = || encode(v5::Publish { qos_pid: QosPid::Level2(Pid::default()), ..message(1, "scans", 1) });
    let truck = connected(&mut rig, "truck", 3600);
    exchange(&mut rig, truck, [subscription("orders"), scan()].concat());
    rig.input(Input::ClientClosed(truck));
    rig.input(Input::Cluster(lane::Input::Change(records::Change::AbortedBelow(1))));
    let watcher = connected(&mut rig, "watcher", 0);
    exchange(&mut rig, watcher, subscription("scans"));
    // Only its first return is in doubt.
    for (releases, stored) in [(512, 1), (0, 0)] {
        let (truck, answers) = resumed(&mut rig, "truck");
        assert_eq!(answers.iter().filter(|packet| matches!(packet, Packet::Pubrel(_))).count(), releases);
        assert_eq!(exchange(&mut rig, truck, completions(&answers)), []);
        exchange(&mut rig, truck, scan());
        assert_eq!(payloads(&exchange(&mut rig, watcher, Vec::new())).len(), stored);
    }
}
