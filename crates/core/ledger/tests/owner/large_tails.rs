//! However much an owner has left unconfirmed, its successor fetches and copies that in parts, and each part once.

use ledger::Payload;
use ledger::log::Log;

use crate::cluster::{COPIES, Cluster, LATER_COPIES, LATER_PARTS, Name, TOPIC};

const ENTRIES: u64 = 12;
const ENTRY_BYTES: usize = 512 << 10;
const TAIL_BYTES: usize = ENTRIES as usize * ENTRY_BYTES;

/// Only these seats have the tail, and the old owner has not heard from them.
fn left_with(seats: &[Name]) -> Cluster {
    let mut cluster = Cluster::serving();
    for seat in ["a", "b", "c"] {
        if seats.contains(&seat) { cluster.hold(seat, &["old"]) } else { cluster.hold("old", &[seat]) }
    }
    for number in 0..ENTRIES {
        cluster.log("old").append(TOPIC, Payload::new(vec![number as u8; ENTRY_BYTES]));
        cluster.run();
    }
    cluster.hold("old", seats);
    cluster.frames.clear();
    cluster
}

fn assert_all_is_kept(cluster: &Cluster) {
    assert!(cluster.is_serving("new"));
    assert_eq!(cluster.closed()[0].ledgers.get(TOPIC).unwrap().entries, ENTRIES);
}

#[test]
fn no_frame_of_a_recovery_grows_with_the_tail() {
    let mut cluster = left_with(&["a"]);
    cluster.hold("new", &["c"]);
    cluster.claim("new");
    assert_all_is_kept(&cluster);
    assert_eq!(cluster.stats("b").entries_copied, ENTRIES);
    assert!(cluster.frames.iter().all(|&bytes| bytes < 3 * ENTRY_BYTES));
}

#[test]
fn a_tail_is_not_fetched_an_entry_at_a_time_however_small_appends_are() {
    let mut cluster = Cluster::serving();
    ["a", "b", "c"].iter().for_each(|seat| cluster.hold(seat, &["old"]));
    (0..200).for_each(|_| cluster.append("old", "ten bytes."));
    cluster.tuning.append_bytes = 9;
    cluster.frames.clear();
    cluster.claim("new");
    assert_eq!(cluster.closed()[0].ledgers.get(TOPIC).unwrap().entries, 200);
    assert!(cluster.frames.len() < 400, "{} frames", cluster.frames.len());
}

#[test]
fn a_recovery_that_has_to_wait_fetches_the_tail_only_once() {
    let mut cluster = left_with(&["a"]);
    cluster.hold("new", &["b", "c"]);
    cluster.claim("new");
    cluster.wait(8_000);
    assert!(cluster.frames.iter().sum::<usize>() < TAIL_BYTES + ENTRY_BYTES);
}

#[test]
fn a_part_that_is_only_slow_is_not_sent_again_for_a_long_time() {
    let mut cluster = left_with(&["a"]);
    cluster.hold("new", &["c"]);
    cluster.hold_only(LATER_PARTS, "a", &["new"]);
    cluster.hold_only(COPIES, "new", &["a", "b"]);
    cluster.claim("new");
    cluster.wait(8_000);
    assert_eq!(cluster.held(LATER_PARTS).len(), 1);
    assert!(cluster.obstacle("new").contains("fetching"), "no healthy node is to be forgotten");
    cluster.release("a", &["new"]);
    cluster.wait(8_000);
    assert_eq!(cluster.held(COPIES), ["a", "b", "c"]);
    cluster.wait(3_000);
    assert_eq!(cluster.held(COPIES), ["a", "b", "c", "a", "b", "c"]);
}

#[test]
fn a_seat_that_has_given_only_part_of_its_answer_has_denied_nothing() {
    let mut cluster = left_with(&["a", "b"]);
    cluster.hold("new", &["b"]);
    cluster.hold_only(LATER_PARTS, "a", &["new"]);
    cluster.claim("new");
    cluster.wait(1_000);
    assert!(!cluster.is_serving("new"));
    cluster.release("a", &["new"]);
    assert_all_is_kept(&cluster);
}

/// On an old disk, the later parts would deny entries that the seat has helped to confirm.
#[test]
fn the_parts_from_before_and_after_a_seats_restart_do_not_make_it_sure() {
    let mut cluster = left_with(&["a", "b"]);
    cluster.hold("new", &["b"]);
    cluster.hold_only(LATER_PARTS, "a", &["new"]);
    cluster.claim("new");
    cluster.kill("a");
    cluster.start("a");
    cluster.release("a", &["new"]);
    cluster.wait(1_000);
    assert!(!cluster.is_serving("new"));
    cluster.release("new", &["b"]);
    assert_all_is_kept(&cluster);
}

#[test]
fn a_node_has_the_copy_only_once_one_run_of_it_has_synced_every_part() {
    let mut cluster = left_with(&["a"]);
    cluster.hold("new", &["c"]);
    cluster.hold_only(LATER_COPIES, "new", &["b"]);
    cluster.claim("new");
    assert!(!cluster.is_serving("new") && cluster.stats("b").entries_copied > 0);
    cluster.kill("b");
    cluster.start("b");
    cluster.release("new", &["b"]);
    assert_all_is_kept(&cluster);
    assert!(cluster.stats("b").entries_copied >= ENTRIES);
}
