//! A home with more sessions than a lane can go through in one turn.

use super::*;

/// Client IDs that share a home, in no order.
fn ids_of_one_home() -> impl Iterator<Item = String> {
    let ids = (0u32..).map(|number| format!("vehicle-{:08x}", number.wrapping_mul(0x9e37_79b9)));
    ids.filter(|id| ::message::key_hash(format!("mqtt:{id}").as_bytes()).is_multiple_of(records::HOMES))
}

fn call(rig: &mut Rig, id: &str, expiry_seconds: u32) -> ClientId {
    let mut connect = v5::Connect { clean_start: false, ..v5::Connect::new(id.into(), 0) };
    connect.properties.session_expiry_interval = Some(expiry_seconds);
    let client = rig.open_device();
    read(rig, client, &mut encode(connect));
    client
}

/// How many of these devices find their sessions.
fn count_known(rig: &mut Rig, ids: &[String]) -> usize {
    rig.port.packets.clear();
    ids.iter().for_each(|id| _ = call(rig, id, 3600));
    (0..20).for_each(|_| rig.tick(None));
    rig.port.packets.iter().filter(|(_, packet)| packet[0] == 0x20 && packet[2] == 1).count()
}

/// A flush, and the storage node's answers to it. Returns how much that flush wrote to the state ledger.
fn turn(rig: &mut Rig) -> u64 {
    let before = rig.server.lane.topic_stats().state_bytes;
    rig.flush();
    let written = rig.server.lane.topic_stats().state_bytes - before;
    rig.answer_storage(None);
    written
}

#[test]
fn sessions_that_change_during_a_snapshot_are_all_saved() {
    let count_lost = || {
        let mut tuning = Tuning::default();
        (tuning.topics.state_entry_bytes, tuning.topics.state_window_bytes) = (256, 512);
        tuning.topics.snapshot_gap_bytes = 0;
        // With a topic for all, each session would be saved again as it joins that.
        let mut rig = crowds::as_depot(Rig::new(tuning));
        let (mut unused, mut ids) = (ids_of_one_home(), Vec::new());
        let mut arrive = |rig: &mut Rig| {
            ids.extend(unused.next());
            call(rig, &ids[ids.len() - 1], 3600);
            (0..6).for_each(|_| _ = turn(rig));
        };
        (0..300).for_each(|_| arrive(&mut rig));
        (0..8).for_each(|_| rig.tick(None));
        let snapshots = rig.server.lane.topic_stats().snapshots;
        while rig.server.lane.topic_stats().snapshots == snapshots {
            arrive(&mut rig);
        }
        (0..80).for_each(|_| arrive(&mut rig));
        (0..8).for_each(|_| rig.tick(None));
        assert_eq!(rig.server.lane.topic_stats().snapshots, snapshots + 1, "a later one would hide a fault");
        rig.restart_broker();
        (0..40).for_each(|_| rig.tick(None));
        ids.len() - count_known(&mut rig, &ids)
    };
    assert_eq!(count_lost(), 0);
    probe::plant(Some(probe::Bug::SnapshotMissesSessionChange));
    assert!(count_lost() > 0);
}

#[test]
fn a_snapshot_of_a_large_home_takes_several_turns() {
    let mut rig = Rig::new(Tuning::default());
    // Large wills make few sessions large.
    let call_with_will = |rig: &mut Rig, id: &str| {
        let mut connect = v5::Connect::new(id.into(), 0);
        connect.last_will =
            Some(v5::LastWill::new(QoS::Level1, "status".try_into().unwrap(), vec![7; 10_000].into()));
        let client = rig.open_device();
        read(rig, client, &mut encode(connect));
        client
    };
    for id in ids_of_one_home().take(600) {
        call_with_will(&mut rig, &id);
        rig.settle(None);
    }
    rig.tick(None);
    let (snapshots, mut written) = (rig.server.lane.topic_stats().snapshots, Vec::new());
    while rig.server.lane.topic_stats().snapshots == snapshots {
        let client = call_with_will(&mut rig, "restless");
        written = Vec::from_iter((0..24).map(|_| turn(&mut rig)));
        read(&mut rig, client, &mut encode(v5::Disconnect::new_normal()));
        written.extend((0..24).map(|_| turn(&mut rig)));
    }
    assert!(written.iter().sum::<u64>() > 6_000_000, "{written:?}");
    assert!(written.iter().all(|&bytes| bytes <= 512 << 10), "{written:?}");
}

#[test]
fn every_session_of_a_large_home_expires_once_its_broker_has_died() {
    let mut rig = Rig::new(Tuning::default());
    let ids = Vec::from_iter(ids_of_one_home().take(5_000));
    ids.iter().for_each(|id| _ = call(&mut rig, id, 5));
    (0..20).for_each(|_| rig.tick(None));
    assert_eq!(rig.port.packets.len(), ids.len());
    rig.restart_broker();
    // A device without a keep-alive is awaited for 90 s.
    (0..4 * 110).for_each(|_| rig.tick(None));
    assert_eq!(count_known(&mut rig, &ids), 0);
    assert_eq!(rig.port.packets.len(), ids.len());
}
