//! A connection that another replaces has ended, and leaves its will like any other.

use super::*;

fn watcher_of(rig: &mut Rig) -> ClientId {
    let watcher = connected(rig, "watcher", 0);
    exchange(rig, watcher, subscription("#"));
    watcher
}

fn call(clean_start: bool, expiry_seconds: u32, delay_seconds: u32) -> Vec<u8> {
    let mut will = v5::LastWill::new(QoS::Level1, "status".try_into().unwrap(), "offline".into());
    will.properties.delay_interval = Some(delay_seconds);
    let mut connect =
        v5::Connect { clean_start, last_will: Some(will), ..v5::Connect::new("truck".into(), 0) };
    connect.properties.session_expiry_interval = Some(expiry_seconds);
    encode(connect)
}

fn online() -> Vec<u8> {
    encode(v5::Publish { payload: "online".into(), ..message(1, "status", 0) })
}

/// The truck connects and says that it is online. Returns all that the watcher has then had.
fn statuses_after(rig: &mut Rig, watcher: ClientId, call: Vec<u8>) -> Vec<String> {
    let truck = rig.open_device();
    let mut answers = exchange(rig, truck, [call, online()].concat());
    answers.extend(exchange(rig, truck, Vec::new()));
    assert!(matches!(answers[..], [Packet::Connack(_), Packet::Puback(_)]), "{answers:?}");
    let came = exchange(rig, watcher, Vec::new());
    payloads(&came).into_iter().map(|text| String::from_utf8_lossy(text).into()).collect()
}

#[test]
fn a_takeover_publishes_the_will_first_unless_it_resumes_the_session_within_the_will_s_delay() {
    for (expiry_seconds, delay_seconds, is_clean, is_published) in [
        (0, 0, true, true),
        (3600, 0, false, true),
        (0, 60, false, true),
        (3600, 60, true, true),
        (3600, 60, false, false),
    ] {
        for mut rig in [Rig::new(Tuning::default()), Rig::at_first_level(Tuning::default())] {
            let (watcher, first) = (watcher_of(&mut rig), rig.open_device());
            exchange(&mut rig, first, call(false, expiry_seconds, delay_seconds));
            let statuses = statuses_after(&mut rig, watcher, call(is_clean, expiry_seconds, delay_seconds));
            assert_eq!(
                statuses,
                ["offline", "online"][usize::from(!is_published)..],
                "{expiry_seconds} {delay_seconds}"
            );
            assert_eq!(farewell(&exchange(&mut rig, first, Vec::new())), Some(Code::SessionTakenOver));
        }
    }
}

#[test]
fn a_goodbye_that_its_session_has_yet_to_hear_of_cancels_the_will_of_a_replaced_connection() {
    let mut rig = Rig::new(Tuning::default());
    let (watcher, first) = (watcher_of(&mut rig), rig.open_device());
    exchange(&mut rig, first, call(false, 3600, 0));
    // Storage is not answered for now, so this message keeps the goodbye from the session.
    read(&mut rig, first, &mut [online(), encode(v5::Disconnect::new_normal())].concat());
    let second = rig.open_device();
    read(&mut rig, second, &mut call(false, 3600, 0));
    (0..8).for_each(|_| rig.flush());
    assert!(matches!(exchange(&mut rig, second, Vec::new())[..], [Packet::Connack(_)]));
    assert!(!payloads(&exchange(&mut rig, watcher, Vec::new())).contains(&&b"offline"[..]));
}

#[test]
fn a_device_that_returns_from_a_dead_broker_follows_its_will() {
    let mut rig = Rig::new(Tuning::default());
    let first = rig.open_device();
    exchange(&mut rig, first, call(false, 3600, 0));
    rig.restart_broker();
    (0..40).for_each(|_| rig.tick(None));
    let watcher = watcher_of(&mut rig);
    assert_eq!(statuses_after(&mut rig, watcher, call(false, 3600, 0)), ["offline", "online"]);
}

#[test]
fn a_connection_that_may_have_had_its_session_does_not_apply_again_with_its_will() {
    use topics::devices::{Addressee, DeviceNote, Edge, EdgeNews};

    let mut rig = Rig::new(Tuning::default());
    connected(&mut rig, "truck", 0);
    // Its home takes its ticket, but the answer waits for storage.
    let truck = rig.open_device();
    read(&mut rig, truck, &mut call(false, 3600, 0));
    (0..8).for_each(|_| rig.flush());
    assert!(rig.port.open.contains(&truck));
    let lane = &mut rig.server.lane;
    let note = DeviceNote::ToEdge(Edge(lane.id(), truck.0), EdgeNews::Invited(7));
    lane.post(topics::transactions::Letter::Device(Addressee::Lane(lane.id()), Box::new(note)));
    rig.flush();
    assert_eq!(exchange(&mut rig, truck, Vec::new()), []);
    assert!(!rig.port.open.contains(&truck));
}

/// The wills' topic cannot be made for now. The truck loses its link three times, and once starts clean.
#[test]
fn a_device_whose_wills_cannot_be_stored_is_let_in_and_only_its_messages_to_their_topic_wait() {
    let mut rig = Rig::new(Tuning::default());
    rig.meta
        .set_policies(records::DEFAULT_NAMESPACE, records::Policies { mqtt_levels: 1, ..Default::default() });
    rig.tick(None);
    let service = connected(&mut rig, "service", 0);
    exchange(&mut rig, service, encode(message(1, "scans", 1)));
    rig.port.is_catalogue_slow = true;
    let mut truck = rig.open_device();
    exchange(&mut rig, truck, call(false, 3600, 0));
    for is_clean in [false, true, false] {
        rig.input(Input::ClientClosed(truck));
        truck = rig.open_device();
        let mut answers = exchange(&mut rig, truck, call(is_clean, 3600, 0));
        answers.extend(exchange(&mut rig, truck, encode(message(2, "scans", 1))));
        answers.extend(exchange(&mut rig, truck, Vec::new()));
        assert!(matches!(answers[..], [Packet::Connack(_), Packet::Puback(_)]), "{answers:?}");
    }
    assert_eq!(exchange(&mut rig, truck, online()), []);

    rig.port.is_catalogue_slow = false;
    let topic = "persistent://public/default/status".parse().unwrap();
    let is_acknowledged = (0..40).any(|_| {
        rig.tick(None);
        rig.port.packets.iter().any(|(to, _)| *to == truck)
    });
    assert!(is_acknowledged);
    // The three wills have come before that, and none comes twice.
    for _ in 0..2 {
        let lane = &mut rig.server.lane;
        assert_eq!(lane.device_store(lane.shard_of(&topic), &topic).unwrap().end(), 4);
        (0..40).for_each(|_| rig.tick(None));
    }
}

#[test]
fn a_session_that_has_left_a_will_is_charged_for_nothing_once_it_has_ended() {
    let mut rig = Rig::new(Tuning::default());
    let mut visit = || {
        let truck = rig.open_device();
        exchange(&mut rig, truck, call(true, 0, 0));
        rig.input(Input::ClientClosed(truck));
        (0..600).for_each(|_| rig.tick(None));
        let lane = &mut rig.server.lane;
        let store = lane.device_store(lane.shard_of(&deletions::topic()), &deletions::topic()).unwrap();
        assert_eq!((store.number_of("mqtt:truck"), store.number_of("wills:mqtt:truck")), (None, None));
        (store.end(), lane.stats().budgets.fixed_bytes)
    };
    let (first, second) = (visit(), visit());
    assert_eq!((first.0, second), (1, (2, first.1)));
}

#[test]
fn a_will_that_is_stored_after_its_device_has_returned_takes_none_of_its_places() {
    let mut rig = crowds::depot();
    let truck = rig.open_device();
    exchange(&mut rig, truck, call(false, 3600, 0));
    rig.port.is_catalogue_slow = true;
    rig.input(Input::ClientClosed(truck));
    let (truck, mut answers) = resumed(&mut rig, "truck");
    answers.extend(exchange(&mut rig, truck, Vec::new()));
    assert!(matches!(answers[..], [Packet::Connack(_)]), "{answers:?}");
    rig.port.is_catalogue_slow = false;
    (0..20).for_each(|_| rig.tick(None));
    for depot in 0..70 {
        let answers = exchange(&mut rig, truck, encode(message(1, &format!("depot-{depot}/scans"), 1)));
        assert!(matches!(answers[..], [Packet::Puback(_)]), "depot {depot}: {answers:?}");
    }
}
