//! What an owner may delete while its bucket answers nothing.

use std::time::Duration;

use ledger::GenerationId;
use ledger::log::Log;
use ledger::owner::ArchiveTuning;
use ledger::protocol::{Room, Status};

use crate::cluster::{Cluster, Name, TOPIC};

/// Generation 1 is closed and overdue in the bucket, and generation 2 is open.
fn with_a_stuck_upload() -> Cluster {
    let mut cluster = Cluster::new(3, &["a", "b", "c"]);
    cluster.tuning.archive = Some(ArchiveTuning::default());
    cluster.claim("old");
    write_a_generation(&mut cluster, "old");
    cluster.wait(1_500);
    cluster
}

fn write_a_generation(cluster: &mut Cluster, broker: Name) {
    cluster.append(broker, "x");
    cluster.roll(broker);
}

fn set_room(cluster: &mut Cluster, broker: Name, room: Room) {
    for node in ["a", "b", "c"] {
        cluster.broker(broker).env.nodes.set_status(node, Status { free_bytes: 1 << 20, room });
    }
}

/// Trims the whole topic, and returns the generations that keep it all the same.
fn kept(cluster: &mut Cluster, broker: Name) -> Vec<u64> {
    let open = GenerationId(cluster.open_generation());
    cluster.log(broker).trim(TOPIC, open);
    cluster.wait(3_000);
    cluster.closed_with_messages().iter().map(|closed| closed.id.0).collect()
}

#[test]
fn full_disks_free_what_no_cut_names_without_waiting_for_its_upload() {
    let mut cluster = with_a_stuck_upload();
    cluster.pass_wall_time(Duration::from_secs(600));
    assert!(cluster.cut("old").is_some());
    (0..2).for_each(|_| write_a_generation(&mut cluster, "old"));
    assert_eq!(kept(&mut cluster, "old"), [1, 2, 3]);

    set_room(&mut cluster, "old", Room::Reserve);
    assert!(cluster.cut("old").is_none());
    assert_eq!(kept(&mut cluster, "old"), [1, 2]);

    set_room(&mut cluster, "old", Room::Ample);
    let records = cluster.cut("old").unwrap().records(Default::default(), Default::default()).unwrap();
    assert_eq!(records.0, [], "a later cut names nothing that is gone");
}

#[test]
fn full_disks_put_off_no_cut_while_the_uploads_are_in_time() {
    let mut cluster = with_a_stuck_upload();
    set_room(&mut cluster, "old", Room::Reserve);
    assert_eq!(kept(&mut cluster, "old"), [1]);
    assert!(cluster.cut("old").is_some());
}

#[test]
fn a_new_owner_keeps_all_that_its_predecessor_may_have_cut() {
    let mut cluster = with_a_stuck_upload();
    cluster.append("old", "x");
    cluster.claim("new");
    cluster.pass_wall_time(Duration::from_secs(600));
    write_a_generation(&mut cluster, "new");
    set_room(&mut cluster, "new", Room::Reserve);
    assert_eq!(kept(&mut cluster, "new"), [1, 2]);
}
