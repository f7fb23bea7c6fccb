//! A packet ID that a restore or a deletion has cut off hides no message, and one that is in use doubles none.

use ledger::lineage::Fork;
use ledger::meta::MetaRequest;
use ledger::{GenerationId, Key, ShardId, Tenure, WallTime};
use metadata_core::{at_once, impasse};
use topics::stored::{DeviceRecord, GuestRecord};
use topics::transactions::{SKEW_MILLIS_MAX, first_number_at};

use super::deletions::{operate, rig_with_an_absent_truck, topic, with_an_absent_truck};
use super::*;

fn restore_at(rig: &mut Rig, time: WallTime) {
    let below = first_number_at(WallTime(time.0 + SKEW_MILLIS_MAX));
    rig.input(Input::Cluster(lane::Input::Change(records::Change::AbortedBelow(below))));
    rig.tick(None);
}

fn restore(rig: &mut Rig) {
    rig.start_cold(true);
    restore_at(rig, rig.now.wall);
}

/// Nothing shows whether the disks have been put back meanwhile.
fn lose_power(rig: &mut Rig) {
    rig.start_cold(false);
}

fn finalize(rig: &mut Rig) {
    rig.finalize();
}

fn at_either_level() -> [Rig; 2] {
    [Rig::at_first_level(Tuning::default()), Rig::new(Tuning::default())]
}

fn delete(rig: &mut Rig) {
    operate(rig, topics::admin::Verb::Delete);
}

fn at_level_2(name: &str, dup: bool) -> Vec<u8> {
    encode(v5::Publish { qos_pid: QosPid::Level2(Pid::default()), dup, ..message(1, name, 1) })
}

fn send_order(rig: &mut Rig) {
    let service = connected(rig, "service", 0);
    exchange(rig, service, at_level_2("orders", false));
}

/// The order must come only once the device has answered the release of its ID.
fn expect_order_behind_its_release(rig: &mut Rig, (truck, first): (ClientId, Vec<Packet>)) {
    assert_eq!(payloads(&first).len(), 0, "it comes under an ID that the device may hold");
    let then = exchange(rig, truck, completions(&first));
    let [Packet::Publish(v5::Publish { qos_pid: QosPid::Level2(pid), .. })] = &then[..] else {
        panic!("{then:?}")
    };
    assert!(first.contains(&v5::Pubrel::new_success(*pid).into()));
}

#[test]
fn lost_ids_are_released_again_if_the_link_breaks_before_the_answer() {
    let rigs =
        [restore, delete].into_iter().flat_map(|lose_ids| at_either_level().map(|rig| (rig, lose_ids)));
    let [first, second] = at_either_level();
    for (rig, lose_ids) in rigs.chain([(first, finalize as fn(&mut Rig)), (second, lose_power)]) {
        let mut rig = with_an_absent_truck(rig);
        lose_ids(&mut rig);
        resumed(&mut rig, "truck");
        send_order(&mut rig);
        rig.restart_broker();
        (0..40).for_each(|_| rig.tick(None));
        let second = resumed(&mut rig, "truck");
        expect_order_behind_its_release(&mut rig, second);
    }
}

#[test]
fn lost_ids_are_released_although_their_filter_or_their_topic_came_after_the_restore_point() {
    let rigs = at_either_level().map(|rig| (rig, restore as fn(&mut Rig)));
    let more = at_either_level().map(|rig| (rig, restore as fn(&mut Rig)));
    let cold = || (Rig::new(Tuning::default()), lose_power as fn(&mut Rig));
    let with_topic = rigs.into_iter().chain([cold()]).map(|it| (it, true));
    for ((mut rig, go_back), had_topic) in
        with_topic.chain(more.into_iter().chain([cold()]).map(|it| (it, false)))
    {
        rig.tick(None);
        let truck = connected(&mut rig, "truck", 3600);
        rig.input(Input::ClientClosed(truck));
        if !had_topic {
            delete(&mut rig);
        }
        go_back(&mut rig);
        let (truck, _) = resumed(&mut rig, "truck");
        let mut first = exchange(&mut rig, truck, subscription("orders"));
        send_order(&mut rig);
        first.extend(exchange(&mut rig, truck, Vec::new()));
        expect_order_behind_its_release(&mut rig, (truck, first));
    }
}

#[test]
fn a_session_that_began_after_a_restore_is_sent_no_release() {
    let mut rig = Rig::new(Tuning::default());
    rig.tick(None);
    restore(&mut rig);
    connected(&mut rig, "truck", 3600);
    delete(&mut rig);
    let (truck, _) = resumed(&mut rig, "truck");
    assert!(matches!(exchange(&mut rig, truck, subscription("orders"))[..], [Packet::Suback(_)]));
}

#[test]
fn a_device_whose_link_keeps_breaking_is_asked_until_it_answers() {
    let mut rig = rig_with_an_absent_truck();
    restore(&mut rig);
    send_order(&mut rig);
    for _ in 0..20 {
        assert_eq!(payloads(&resumed(&mut rig, "truck").1).len(), 0);
    }
    let answering = resumed(&mut rig, "truck");
    expect_order_behind_its_release(&mut rig, answering);
}

#[test]
fn a_client_that_answers_no_release_gets_its_queue_once_it_asks_for_level_1() {
    let mut rig = rig_with_an_absent_truck();
    restore(&mut rig);
    send_order(&mut rig);
    let (truck, _) = resumed(&mut rig, "truck");
    let wish = ("orders".try_into().unwrap(), v5::SubscriptionOptions::new(QoS::Level1));
    exchange(&mut rig, truck, encode(v5::Subscribe::new(Pid::default(), vec![wish])));
    let (_, answers) = resumed(&mut rig, "truck");
    assert!(matches!(answers[1..], [Packet::Publish(v5::Publish { qos_pid: QosPid::Level1(_), .. })]));
}

#[test]
fn an_id_is_released_although_its_filter_was_dropped_before_the_deletion() {
    let mut rig = rig_with_an_absent_truck();
    send_order(&mut rig);
    let (truck, _) = resumed(&mut rig, "truck");
    exchange(
        &mut rig,
        truck,
        encode(v5::Unsubscribe::new(Pid::default(), vec!["orders".try_into().unwrap()])),
    );
    rig.input(Input::ClientClosed(truck));
    delete(&mut rig);
    let (truck, mut first) = resumed(&mut rig, "truck");
    first.extend(exchange(&mut rig, truck, subscription("orders")));
    send_order(&mut rig);
    first.extend(exchange(&mut rig, truck, Vec::new()));
    expect_order_behind_its_release(&mut rig, (truck, first));
}

#[test]
fn a_device_that_has_long_had_no_filter_is_sent_no_release() {
    for filter in ["orders", "other"] {
        let mut rig = Rig::new(Tuning::default());
        let truck = connected(&mut rig, "truck", 3600);
        if filter == "orders" {
            exchange(&mut rig, truck, subscription(filter));
        }
        exchange(
            &mut rig,
            truck,
            encode(v5::Unsubscribe::new(Pid::default(), vec![filter.try_into().unwrap()])),
        );
        rig.input(Input::ClientClosed(truck));
        (0..8).for_each(|_| rig.tick(None));
        rig.restart_broker();
        (0..1_000).for_each(|_| rig.tick(None));
        let (truck, _) = resumed(&mut rig, "truck");
        assert!(matches!(exchange(&mut rig, truck, subscription("orders"))[..], [Packet::Suback(_)]));
    }
}

/// Writes the truck's guest anew, as an earlier build has left it: without a word about restores.
fn make_guest_old(rig: &mut Rig) {
    let lane = &mut rig.server.lane;
    let mut store = lane.device_store(lane.shard_of(&topic()), &topic()).unwrap();
    let number = store.number_of("mqtt:truck").unwrap();
    let guest = store.guest(number).unwrap();
    let joined = DeviceRecord::Joined {
        guest: number,
        name: guest.name.clone(),
        birth: guest.birth,
        epoch: guest.epoch,
    };
    let mut records = vec![GuestRecord::Filters(guest.changes, guest.filters.clone())];
    records.extend(guest.held.iter().map(|(&id, held)| GuestRecord::Held(id, held.since)));
    records.extend(guest.handing.iter().map(|(&id, &step)| GuestRecord::Handing(id, Some(step))));
    store.change(DeviceRecord::Left(number));
    store.change(joined);
    for record in records {
        store.change_guest(number, record);
    }
}

/// An order and a scan are under way at a fault, which is told a time before their connection. Each must count once.
fn interrupt_both_ways(rig: Rig, fault: impl Fn(&mut Rig, WallTime)) {
    let mut rig = with_an_absent_truck(rig);
    let before = rig.now.wall;
    watch_scans(&mut rig);
    send_order(&mut rig);
    let (truck, answers) = resumed(&mut rig, "truck");
    let [_, Packet::Publish(order)] = &answers[..] else { panic!("{answers:?}") };
    exchange(&mut rig, truck, at_level_2("scans", false));
    rig.input(Input::ClientClosed(truck));
    rig.tick(None);
    fault(&mut rig, before);
    let (truck, first) = resumed(&mut rig, "truck");
    let release = v5::Pubrel::new_success(order.qos_pid.pid().unwrap()).into();
    assert!(!first.contains(&release), "the order counts twice");
    let then = exchange(&mut rig, truck, completions(&first));
    assert!(matches!(&then[..], [Packet::Publish(again)] if again.qos_pid == order.qos_pid));
    exchange(&mut rig, truck, at_level_2("scans", true));
    assert_eq!(stored_scans(&mut rig), [1], "the scan is stored twice");
}

fn watch_scans(rig: &mut Rig) {
    let watcher = connected(rig, "watcher", 3600);
    let wish = ("scans/#".try_into().unwrap(), v5::SubscriptionOptions::new(QoS::Level1));
    exchange(rig, watcher, encode(v5::Subscribe::new(Pid::default(), vec![wish])));
    rig.input(Input::ClientClosed(watcher));
}

/// The size of each.
fn stored_scans(rig: &mut Rig) -> Vec<usize> {
    payloads(&resumed(rig, "watcher").1).iter().map(|scan| scan.len()).collect()
}

fn scan(name: &str, bytes: usize, dup: bool) -> Vec<u8> {
    encode(v5::Publish { qos_pid: QosPid::Level2(Pid::default()), dup, ..message(1, name, bytes) })
}

/// The topic holds a scan of one byte, and after the fault the truck sends another `PUBLISH` under its ID.
#[test]
fn a_publish_under_a_held_id_is_a_resend_only_if_it_shows_that() {
    for (fault, bytes, dup, expected) in [
        (lose_power as fn(&mut Rig), 2, true, &[1, 2][..]),
        (lose_power, 1, true, &[1]),
        (lose_power, 1, false, &[1]),
        (restore, 2, true, &[1, 2]),
        (restore, 1, true, &[1]),
        (restore, 1, false, &[1, 1]),
    ] {
        let mut rig = Rig::new(Tuning::default());
        watch_scans(&mut rig);
        let truck = connected(&mut rig, "truck", 3600);
        exchange(&mut rig, truck, scan("scans", 1, false));
        fault(&mut rig);
        // The doubt must outlast a connection that says nothing, and an owner.
        resumed(&mut rig, "truck");
        rig.restart_broker();
        (0..40).for_each(|_| rig.tick(None));
        for dup in [dup, true] {
            let (truck, _) = resumed(&mut rig, "truck");
            assert!(matches!(exchange(&mut rig, truck, scan("scans", bytes, dup))[..], [Packet::Pubrec(_)]));
        }
        assert_eq!(stored_scans(&mut rig), expected, "{bytes} {dup}");
    }
}

#[test]
fn a_release_frees_an_id_at_a_topic_that_has_missed_an_earlier_one() {
    let mut rig = Rig::new(Tuning::default());
    rig.meta
        .set_policies(records::DEFAULT_NAMESPACE, records::Policies { mqtt_levels: 1, ..Default::default() });
    rig.tick(None);
    watch_scans(&mut rig);
    for name in ["scans", "positions"] {
        let (truck, _) = resumed(&mut rig, "truck");
        exchange(&mut rig, truck, scan(name, 1, false));
    }
    let (truck, _) = resumed(&mut rig, "truck");
    let answers = exchange(&mut rig, truck, encode(v5::Pubrel::new_success(Pid::default())));
    assert!(matches!(answers[..], [Packet::Pubcomp(_)]));
    let (truck, _) = resumed(&mut rig, "truck");
    exchange(&mut rig, truck, scan("scans", 1, false));
    assert_eq!(stored_scans(&mut rig), [1, 1]);
}

/// A successor would still hold the ID, and take an equal message under it for a resend.
#[test]
fn a_release_is_completed_only_once_it_is_saved() {
    let is_completed = |is_saved: bool| {
        let mut rig = Rig::new(Tuning::default());
        let (truck, _) = resumed(&mut rig, "truck");
        let answers = exchange(&mut rig, truck, scan("scans", 1, false));
        assert!(matches!(answers[..], [Packet::Pubrec(_)]), "{answers:?}");
        rig.port.loses_entries = !is_saved;
        let answers = exchange(&mut rig, truck, encode(v5::Pubrel::new_success(Pid::default())));
        answers.iter().any(|packet| matches!(packet, Packet::Pubcomp(_)))
    };
    assert!(is_completed(true));
    assert!(!is_completed(false));
    probe::plant(Some(probe::Bug::CompleteBeforeRelease));
    assert!(is_completed(false));
}

#[test]
fn a_takeover_alone_calls_for_no_release() {
    let mut rig = rig_with_an_absent_truck();
    lose_power(&mut rig);
    let (truck, first) = resumed(&mut rig, "truck");
    exchange(&mut rig, truck, completions(&first));
    rig.restart_broker();
    (0..40).for_each(|_| rig.tick(None));
    assert_eq!(resumed(&mut rig, "truck").1.len(), 1);
}

#[test]
fn the_upgrade_of_a_restored_site_doubles_no_message_that_is_under_way() {
    interrupt_both_ways(Rig::at_first_level(Tuning::default()), |rig, before| {
        make_guest_old(rig);
        restore_at(rig, before);
    });
}

#[test]
fn a_message_that_is_under_way_at_a_restore_point_or_a_power_cut_counts_once() {
    interrupt_both_ways(Rig::new(Tuning::default()), |rig, _| restore(rig));
    interrupt_both_ways(Rig::new(Tuning::default()), |rig, _| lose_power(rig));
    interrupt_both_ways(Rig::at_first_level(Tuning::default()), |rig, _| finalize(rig));
}

/// Like rumqttc, it forgets its IDs with each connection, and reads nothing behind a release that it does not expect.
#[test]
#[should_panic(expected = "it hangs up at each return")]
fn known_issue_a_client_that_forgets_its_ids_gets_past_a_break_before_its_completion() {
    let mut rig = rig_with_an_absent_truck();
    send_order(&mut rig);
    let (truck, answers) = resumed(&mut rig, "truck");
    let [_, Packet::Publish(order)] = &answers[..] else { panic!("{answers:?}") };
    exchange(&mut rig, truck, encode(v5::Pubrec::new_success(order.qos_pid.pid().unwrap())));
    rig.input(Input::ClientClosed(truck));
    send_order(&mut rig);
    for _ in 0..20 {
        let (truck, answers) = resumed(&mut rig, "truck");
        if !answers.iter().any(|packet| matches!(packet, Packet::Pubrel(_))) {
            return assert_eq!(payloads(&answers).len(), 1);
        }
        rig.input(Input::ClientClosed(truck));
    }
    panic!("it hangs up at each return");
}

/// The truck has released its scan in the history that an operator gives up, and then sends another under that ID.
fn scan_after_an_accepted_loss(rig: Rig, does_owner_die: bool) {
    let wait = |rig: &mut Rig| (0..40).for_each(|_| rig.tick(None));
    let shard = ShardId(0);
    let mut rig = with_an_absent_truck(rig);
    let (truck, _) = resumed(&mut rig, "truck");
    exchange(&mut rig, truck, at_level_2("scans", false));
    let generation = GenerationId(rig.meta.shard(shard).unwrap().value.open_number().0 + 1);
    let fork = Fork::new(Key { shard, generation, tenure: Tenure(7) }, "witness".into());
    rig.meta.request("witness", MetaRequest::ReportFork(fork));
    rig.restart_broker();
    wait(&mut rig);

    rig.port.loses_entries = does_owner_die;
    let pending = at_once(impasse::pending(&rig.meta)).pop().expect("the shard asks for consent");
    assert!(at_once(impasse::accept(&rig.meta, pending)));
    wait(&mut rig);
    assert!(rig.meta.shard(shard).unwrap().value.fork.is_none());
    rig.restart_broker();
    wait(&mut rig);

    let watcher = connected(&mut rig, "watcher", 0);
    exchange(&mut rig, watcher, subscription("scans"));
    let (truck, _) = resumed(&mut rig, "truck");
    assert!(matches!(exchange(&mut rig, truck, at_level_2("scans", false))[..], [.., Packet::Pubrec(_)]));
    assert_eq!(payloads(&exchange(&mut rig, watcher, Vec::new())).len(), 1, "the new scan is lost");
}

#[test]
fn the_doubt_after_an_accepted_loss_outlives_an_owner_that_has_committed_it() {
    at_either_level().into_iter().for_each(|rig| scan_after_an_accepted_loss(rig, false));
}

#[test]
fn the_doubt_after_an_accepted_loss_outlives_an_owner_that_has_committed_nothing() {
    scan_after_an_accepted_loss(Rig::new(Tuning::default()), true);
}

/// The disks may have been put back, and the truck sends a new scan under that ID.
#[test]
fn an_id_that_the_first_level_has_held_hides_no_new_message() {
    for (has_returned, dup) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::at_first_level(Tuning::default());
        watch_scans(&mut rig);
        let truck = connected(&mut rig, "truck", 3600);
        exchange(&mut rig, truck, scan("scans", 1, false));
        finalize(&mut rig);
        if has_returned {
            resumed(&mut rig, "truck");
        }
        lose_power(&mut rig);
        let (truck, _) = resumed(&mut rig, "truck");
        exchange(&mut rig, truck, scan("scans", 2, dup));
        assert_eq!(stored_scans(&mut rig), [1, 2], "{has_returned} {dup}");
    }
}

#[test]
#[should_panic(expected = "the new scan is lost")]
fn known_issue_at_the_first_level_the_doubt_after_an_accepted_loss_outlives_its_owner() {
    scan_after_an_accepted_loss(Rig::at_first_level(Tuning::default()), true);
}

#[test]
#[should_panic(expected = "the scan is stored twice")]
fn known_issue_at_the_first_level_a_message_that_is_under_way_at_a_restore_point_is_stored_once() {
    interrupt_both_ways(Rig::at_first_level(Tuning::default()), |rig, _| restore(rig));
}

/// What is left of the digest of a scan that was taken at level 1, when the cluster is finalized.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trace {
    /// Its owner has it in memory, although the entry is deleted.
    Memory,
    /// The entry is stored, among others of the truck's under the same ID.
    Entry,
    Nothing,
}

/// The topic holds a scan of one byte since level 1, and the watcher has had all that there is.
fn finalized_with_a_held_scan(trace: Trace) -> Rig {
    let wait = |rig: &mut Rig, ticks| (0..ticks).for_each(|_| rig.tick(None));
    let mut tuning = Tuning::default();
    tuning.topics.read_bytes = 256;
    let mut rig = Rig::at_first_level(tuning);
    let retention = records::Retention { bytes: (trace != Trace::Entry).then_some(0), ..Default::default() };
    rig.meta.set_retention(records::DEFAULT_NAMESPACE, Some(retention));
    let (truck, other) = (connected(&mut rig, "truck", 3600), connected(&mut rig, "other", 3600));
    for (device, bytes) in [(truck, 2); 40].into_iter().chain([(truck, 1)]).chain([(other, 2); 70]) {
        exchange(&mut rig, device, scan("scans", bytes, false));
        if bytes == 2 {
            exchange(&mut rig, device, encode(v5::Pubrel::new_success(Pid::default())));
        }
    }
    rig.input(Input::ClientClosed(truck));
    if trace != Trace::Memory {
        rig.restart_broker();
    }
    wait(&mut rig, 1_000);
    watch_scans(&mut rig);
    finalize(&mut rig);
    rig
}

const NOTHING: [usize; 0] = [];

/// What is stored of a `PUBLISH` that the truck sends under that ID, after these faults. It says nothing between two.
fn stored_after(trace: Trace, faults: &[fn(&mut Rig)], bytes: usize, dup: bool) -> Vec<usize> {
    let mut rig = finalized_with_a_held_scan(trace);
    if trace != Trace::Entry {
        // Housekeeping saves what the owner knows.
        (0..100).for_each(|_| rig.tick(None));
    }
    let mut truck = None;
    for fault in faults {
        fault(&mut rig);
        truck = Some(resumed(&mut rig, "truck").0);
    }
    let answers = exchange(&mut rig, truck.expect("there is a fault"), scan("scans", bytes, dup));
    assert!(matches!(answers[..], [Packet::Pubrec(_)]), "{answers:?}");
    stored_scans(&mut rig)
}

#[test]
fn an_id_of_the_first_level_is_given_the_digest_of_its_message() {
    for trace in [Trace::Memory, Trace::Entry] {
        for faults in [&[finalize as fn(&mut Rig)][..], &[lose_power], &[finalize, lose_power]] {
            assert_eq!(stored_after(trace, faults, 2, true), [2], "{trace:?}: the new scan is lost");
            assert_eq!(stored_after(trace, faults, 1, false), NOTHING, "{trace:?}: the old one is doubled");
        }
        assert_eq!(stored_after(trace, &[finalize, restore], 2, true), [2], "{trace:?}");
        assert_eq!(stored_after(trace, &[finalize, restore], 1, true), NOTHING, "{trace:?}");
    }
}

#[test]
fn a_cold_start_doubles_no_message_of_the_first_level_that_has_been_deleted() {
    assert_eq!(stored_after(Trace::Nothing, &[finalize, lose_power], 1, true), NOTHING);
}

/// With these very bytes on the disks, the `PUBLISH` may be either. See `journal/packet-ids.md`.
#[test]
fn under_an_id_whose_message_was_deleted_at_the_first_level_the_flag_decides_until_history_is_given_up() {
    let skip = |rig: &mut Rig| rig.start_cold(true);
    for bytes in [1, 2] {
        assert_eq!(stored_after(Trace::Nothing, &[lose_power], bytes, true), NOTHING);
        assert_eq!(stored_after(Trace::Nothing, &[lose_power], bytes, false), [bytes]);
        assert_eq!(stored_after(Trace::Nothing, &[skip], bytes, true), [bytes]);
    }
}

/// The guest has saved another count of skips, under an owner that went before it had found any digest.
#[test]
fn a_skip_forgets_no_id_of_the_first_level_whose_message_has_yet_to_be_sought() {
    for (trace, bytes, stored) in
        [(Trace::Entry, 1, &[][..]), (Trace::Entry, 2, &[2]), (Trace::Nothing, 1, &[1])]
    {
        let mut rig = finalized_with_a_held_scan(trace);
        let lane = &mut rig.server.lane;
        let mut store = lane.device_store(lane.shard_of(&topic()), &topic()).unwrap();
        let guest = store.number_of("mqtt:truck").unwrap();
        assert!(store.guest(guest).unwrap().awaits_digests());
        let earlier = topics::devices::History { skips: store.history().skips + 1, ..store.history() };
        store.change_guest(guest, GuestRecord::History(earlier));
        let (truck, _) = resumed(&mut rig, "truck");
        exchange(&mut rig, truck, scan("scans", bytes, true));
        assert_eq!(stored_scans(&mut rig), stored, "{trace:?} {bytes}");
    }
}
