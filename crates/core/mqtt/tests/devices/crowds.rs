//! What a whole fleet costs a lane, and how it comes online.

use super::*;

/// A lane whose namespace gives each device a topic.
pub fn depot() -> Rig {
    as_depot(Rig::new(Tuning::default()))
}

pub fn as_depot(mut rig: Rig) -> Rig {
    let policies = records::Policies { mqtt_levels: 1, ..Default::default() };
    rig.meta.set_policies(records::DEFAULT_NAMESPACE, policies);
    rig.tick(None);
    rig
}

fn call(rig: &mut Rig, number: usize, has_will: bool) -> ClientId {
    let mut connect =
        v5::Connect { clean_start: false, ..v5::Connect::new(format!("vehicle-{number}").into(), 600) };
    connect.properties.session_expiry_interval = Some(u32::MAX);
    let name = format!("vehicle-{number}/status").as_str().try_into().unwrap();
    connect.last_will = has_will.then(|| v5::LastWill::new(QoS::Level1, name, "offline".into()));
    let client = rig.open_device();
    read(rig, client, &mut encode(connect));
    client
}

fn take_pubacks(rig: &mut Rig) -> Vec<ClientId> {
    rig.port.packets.drain(..).filter(|(_, packet)| packet[0] == 0x40).map(|(client, _)| client).collect()
}

#[test]
fn a_crowd_asks_for_a_few_topics_at_a_time_and_the_oldest_comes_first() {
    const CROWD: usize = 2_000;
    let mut rig = depot();
    rig.port.is_catalogue_slow = true;
    let clients = Vec::from_iter((0..CROWD).map(|number| call(&mut rig, number, false)));
    (0..8).for_each(|_| rig.tick(None));
    for (number, &client) in clients.iter().enumerate() {
        read(&mut rig, client, &mut encode(message(1, &format!("vehicle-{number}/gps"), 9)));
    }
    let mut served = Vec::new();
    for _ in 0..100 {
        rig.settle(None);
        let answers = rig.take_answers();
        assert!(answers.len() <= 512, "{} topics were asked for at once", answers.len());
        answers.into_iter().for_each(|answer| rig.input(answer));
        served.extend(take_pubacks(&mut rig));
    }
    assert_eq!(served.len(), CROWD);
    let overtaken = served.iter().zip(&clients).map(|(served, due)| served.0.abs_diff(due.0)).max();
    assert!(overtaken < Some(512), "a device was served {overtaken:?} places from its turn");
}

/// A device publishes to a new topic while the catalogue answers nothing for so many seconds. Returns what it is sent.
fn outcome_of_a_wait(mut rig: Rig, seconds: usize) -> Vec<Packet> {
    let client = connected(&mut rig, "vehicle", 3600);
    rig.port.is_catalogue_slow = true;
    read(&mut rig, client, &mut encode(message(1, "vehicle/gps", 9)));
    (0..4 * seconds).for_each(|_| rig.tick(None));
    rig.port.is_catalogue_slow = false;
    (0..20).for_each(|_| rig.tick(None));
    exchange(&mut rig, client, Vec::new())
}

#[test]
fn a_device_whose_first_publish_waits_its_turn_stays_connected_for_five_minutes() {
    let answers = outcome_of_a_wait(depot(), 280);
    assert!(matches!(answers[..], [Packet::Puback(_)]), "{answers:?}");
    assert_eq!(farewell(&outcome_of_a_wait(depot(), 310)), Some(Code::ServerBusy));
}

#[test]
fn level_1_cannot_say_that_a_publish_waits_its_turn() {
    let rig = as_depot(Rig::at_first_level(Tuning::default()));
    assert_eq!(farewell(&outcome_of_a_wait(rig, 40)), Some(Code::ServerBusy));
}

#[test]
fn a_crowd_that_waits_for_its_dead_broker_s_wills_holds_no_places() {
    const CROWD: usize = 2_000;
    let mut rig = depot();
    (0..CROWD).for_each(|number| _ = call(&mut rig, number, true));
    (0..8).for_each(|_| rig.tick(None));
    rig.restart_broker();
    (0..40).for_each(|_| rig.tick(None));
    // The wills' topics cannot be made, so each device waits for as long as its home has patience.
    rig.port.is_catalogue_slow = true;
    (0..CROWD).for_each(|number| _ = call(&mut rig, number, true));
    (0..12).for_each(|_| rig.tick(None));
    assert_eq!(rig.port.packets.iter().filter(|(_, packet)| packet[0] == 0x20).count(), CROWD);
}

/// What the lane holds for each device of a fleet that has been online for some minutes.
fn bytes_for_each(has_all: bool) -> i64 {
    const FLEET: usize = 2_000;
    let bytes_of = |devices: usize| {
        let mut rig = depot();
        let clients = Vec::from_iter((0..devices).map(|number| call(&mut rig, number, has_all)));
        (0..8).for_each(|_| rig.tick(None));
        for (number, &client) in clients.iter().enumerate() {
            let status =
                v5::Publish { retain: has_all, ..message(1, &format!("vehicle-{number}/status"), 6) };
            read(&mut rig, client, &mut encode(status));
            if has_all {
                read(&mut rig, client, &mut subscription(&format!("vehicle-{number}/orders")));
            }
        }
        (0..8).for_each(|_| rig.tick(None));
        for (number, &client) in clients.iter().enumerate() {
            read(&mut rig, client, &mut encode(message(2, &format!("vehicle-{number}/gps"), 9)));
        }
        (0..120).for_each(|_| rig.tick(None));
        assert_eq!(take_pubacks(&mut rig).len(), 2 * devices);
        -allocation_counter::measure(|| drop(rig.server)).bytes_current
    };
    (bytes_of(2 * FLEET) - bytes_of(FLEET)) / FLEET as i64
}

#[test]
fn a_device_with_a_topic_and_a_session_takes_little_memory() {
    let bytes = bytes_for_each(false);
    assert!(bytes < 5_500, "{bytes}");
}

#[test]
fn a_will_a_retained_status_and_a_filter_add_little_to_that() {
    let bytes = bytes_for_each(true);
    assert!(bytes < 8_700, "{bytes}");
}

#[test]
fn every_vehicle_of_a_fleet_that_shares_one_topic_retains_its_status() {
    let mut rig = Rig::new(Tuning::default());
    let fleet = connected(&mut rig, "fleet", 0);
    for hundred in 0..100 {
        let status = |number| v5::Publish {
            retain: true,
            ..message(1, &format!("vehicle-{hundred}-{number}/status"), 200)
        };
        let answers = exchange(&mut rig, fleet, (0..100).flat_map(|number| encode(status(number))).collect());
        assert_eq!((answers.len(), farewell(&answers)), (100, None));
    }
}

#[test]
fn known_vehicles_go_on_publishing_when_new_ones_have_filled_their_namespaces_share() {
    let mut tuning = Tuning::default();
    tuning.topics.budgets.fixed_bytes = 200_000;
    let mut rig = as_depot(Rig::new(tuning));
    let publishes = |rig: &mut Rig, client, number| {
        let answers = exchange(rig, client, encode(message(1, &format!("vehicle-{number}/gps"), 9)));
        answers.iter().any(|packet| matches!(packet, Packet::Puback(_)))
    };
    let (kept, clean) = (call(&mut rig, 0, true), connected(&mut rig, "clean", 0));
    assert!(publishes(&mut rig, kept, 0) && publishes(&mut rig, clean, 1));
    // One leaves its will, and the other's session ends. Their topics' producers are then closed.
    [kept, clean].into_iter().for_each(|client| rig.input(Input::ClientClosed(client)));
    (0..400).for_each(|_| rig.tick(None));
    let crowd = Vec::from_iter((2..100).map(|number| (call(&mut rig, number, false), number)));
    assert!(crowd.into_iter().filter(|&(client, number)| !publishes(&mut rig, client, number)).count() > 0);

    let (kept, clean) = (call(&mut rig, 0, true), connected(&mut rig, "clean", 0));
    assert!(publishes(&mut rig, kept, 0) && publishes(&mut rig, clean, 1));
}

#[test]
fn a_crowd_whose_topics_cannot_be_made_without_etcd_holds_up_no_device_whose_topic_exists() {
    const CROWD: usize = 2_000;
    let mut rig = depot();
    let first = connected(&mut rig, "first", 0);
    exchange(&mut rig, first, encode(message(1, "known/gps", 9)));
    let known = connected(&mut rig, "known", 0);
    let clients = Vec::from_iter((0..CROWD).map(|number| call(&mut rig, number, false)));
    (0..8).for_each(|_| rig.tick(None));
    rig.port.is_catalogue_slow = true;
    rig.input(Input::Cluster(lane::Input::Change(records::Change::Following(false))));
    for (number, &client) in clients.iter().enumerate() {
        read(&mut rig, client, &mut encode(message(1, &format!("vehicle-{number}/gps"), 9)));
    }
    rig.tick(None);
    let answers = exchange(&mut rig, known, encode(message(1, "known/gps", 9)));
    assert!(matches!(answers[..], [Packet::Puback(_)]), "{answers:?}");
    rig.input(Input::Cluster(lane::Input::Change(records::Change::Following(true))));
    rig.port.is_catalogue_slow = false;
    (0..40).for_each(|_| rig.tick(None));
    assert_eq!(take_pubacks(&mut rig).len(), CROWD);
}
