//! Reads never skip, and never give up.

use ledger::Payload;
use ledger::log::{Log, LogEvent};
use ledger::protocol::{Class, ReadResult, Span};
use ledger::{GenerationId, ShardId, StorageState};
use storage_engine::MemoryDisk;

use crate::cluster::{Cluster, Name, READS, TOPIC};

const NODES: [Name; 3] = ["a", "b", "c"];

fn with_x_closed() -> Cluster {
    let mut cluster = Cluster::serving();
    cluster.append("old", "x");
    cluster.roll("old");
    cluster
}

fn complaint(cluster: &mut Cluster) -> Option<&str> {
    cluster.broker("old").events.iter().find_map(|event| match event {
        LogEvent::Unreadable { reason, .. } => Some(reason.as_str()),
        _ => None,
    })
}

#[test]
fn a_read_finds_the_last_copy_wherever_it_is_without_waiting() {
    for survivor in NODES {
        let mut cluster = with_x_closed();
        for node in NODES.into_iter().filter(|&node| node != survivor) {
            cluster.restart_on(node, MemoryDisk::default());
        }
        cluster.read("old", 1, 0);
        assert_eq!(cluster.take_read("old"), ["x"]);
    }
}

/// See `journal/bugs/reads-asked-for-lost-disks-first.md`.
#[test]
fn a_read_goes_first_to_a_holder_that_still_has_its_disk() {
    for survivor in NODES {
        let mut cluster = with_x_closed();
        for node in NODES.into_iter().filter(|&node| node != survivor) {
            cluster.restart_on(node, MemoryDisk::default());
        }
        cluster.hold_only(READS, "old", &NODES);
        cluster.read("old", 1, 0);
        assert_eq!(cluster.held(READS), [survivor]);
    }
}

#[test]
fn a_read_does_not_wait_long_for_a_silent_holder_and_is_answered_once() {
    for silent in NODES {
        let mut cluster = with_x_closed();
        cluster.hold("old", &[silent]);
        cluster.read("old", 1, 0);
        cluster.wait(100);
        assert_eq!(cluster.take_read("old"), ["x"]);
        cluster.release("old", &[silent]);
        assert!(cluster.take_read("old").is_empty());
    }
}

#[test]
fn a_holder_that_has_read_slowly_is_asked_last_for_a_while() {
    let mut cluster = with_x_closed();
    let first_asked = |cluster: &mut Cluster, millis| {
        cluster.hold_only(READS, "old", &NODES);
        cluster.read("old", 1, 0);
        let first = cluster.held(READS)[0];
        cluster.release("old", &Vec::from_iter(NODES.into_iter().filter(|&node| node != first)));
        cluster.wait(millis);
        cluster.release("old", &[first]);
        assert_eq!(cluster.take_read("old"), ["x"]);
        first
    };
    let slow = first_asked(&mut cluster, 600);
    assert_ne!(first_asked(&mut cluster, 0), slow);
    cluster.wait(20_000);
    assert_eq!(first_asked(&mut cluster, 0), slow);
}

/// See `journal/bugs/hedged-reads-collapse.md`.
#[test]
fn holders_that_are_all_behind_are_not_asked_over_and_over() {
    let mut cluster = with_x_closed();
    let reads_served = |cluster: &Cluster| -> u64 {
        NODES
            .map(|node| cluster.stats(node))
            .iter()
            .map(|stats| stats.reads_from_memory + stats.reads_from_disk)
            .sum()
    };
    let before = reads_served(&cluster);
    cluster.hold("old", &NODES);
    cluster.read("old", 1, 0);
    cluster.wait(2500);
    cluster.release("old", &NODES);
    assert_eq!(cluster.take_read("old"), ["x"]);
    assert_eq!(reads_served(&cluster) - before, 3);
}

/// See `journal/bugs/reads-in-a-long-queue-were-asked-again.md`. Each holder answers 200 reads in 20 s.
#[test]
fn reads_that_wait_in_long_queues_do_not_crowd_out_the_next_ones() {
    let mut cluster = with_x_closed();
    cluster.hold_only(READS, "old", &NODES);
    (0..200).for_each(|_| cluster.read("old", 1, 0));
    cluster.wait(100);
    let mut answered = Vec::new();
    for _ in 0..6 {
        let mut count = 0;
        for _ in 0..200 {
            NODES.into_iter().for_each(|node| cluster.serve_one_read("old", node));
            // Each answer makes room in the lane's budget for another read.
            for _ in cluster.take_read("old") {
                cluster.read("old", 1, 0);
                count += 1;
            }
            cluster.wait(100);
        }
        answered.push(count);
    }
    assert!(answered.iter().all(|&count| count >= 200), "reads answered in each 20 s: {answered:?}");
}

#[test]
fn failure_22_a_listed_entry_that_nobody_has_is_an_error_and_not_a_gap() {
    let mut cluster = with_x_closed();
    let backup = cluster.disk("a").clone();
    NODES.into_iter().for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
    cluster.read("old", 1, 0);
    assert_eq!(complaint(&mut cluster), None, "repair may have moved it");
    cluster.wait(500);
    assert!(complaint(&mut cluster).unwrap().contains("entry 1:0"));
    assert!(cluster.take_read("old").is_empty());

    cluster.restart_on("a", backup);
    cluster.wait(500);
    assert_eq!(cluster.take_read("old"), ["x"]);
}

#[test]
fn a_holder_that_is_only_down_is_not_taken_for_a_loss() {
    let mut cluster = with_x_closed();
    cluster.restart_on("a", MemoryDisk::default());
    cluster.restart_on("b", MemoryDisk::default());
    cluster.kill("c");
    cluster.read("old", 1, 0);
    cluster.wait(2000);
    assert_eq!(complaint(&mut cluster), None);

    cluster.start("c");
    cluster.wait(500);
    assert_eq!(cluster.take_read("old"), ["x"]);
}

#[test]
fn a_payload_that_fails_its_checksum_is_never_passed_on() {
    let mut cluster = with_x_closed();
    let span = Span { generation: GenerationId(1), ledger: TOPIC, entries: 0..1, bytes_max: 1000 };
    let id = cluster.log("old").read(span, Class::Tail);
    let payloads = vec![Payload { bytes: "y".into(), ..Payload::new("x") }];
    let mut events = Vec::new();
    cluster.log("old").on_read(&"a".into(), ReadResult { id, shard: ShardId(0), payloads }, &mut events);
    assert_eq!(events, []);

    cluster.run();
    assert_eq!(cluster.take_read("old"), ["x"]);
}

/// Such a node is asked last, but it is asked before the entry is said to be gone.
#[test]
fn a_read_finds_the_last_copy_on_a_node_that_has_been_declared_lost() {
    for survivor in NODES {
        let mut cluster = with_x_closed();
        for node in NODES.into_iter().filter(|&node| node != survivor) {
            cluster.restart_on(node, MemoryDisk::default());
        }
        cluster.set_state(survivor, StorageState::Lost);
        cluster.read("old", 1, 0);
        assert_eq!(complaint(&mut cluster), None);
        assert_eq!(cluster.take_read("old"), ["x"]);
    }
}

#[test]
fn large_reads_of_a_backlog_take_turns_among_the_holders_and_others_keep_to_one() {
    for (class, bytes_max, holders) in
        [(Class::Backlog, 256 << 10, 3), (Class::Backlog, 1000, 1), (Class::Tail, 256 << 10, 1)]
    {
        let mut cluster = with_x_closed();
        cluster.hold_only(READS, "old", &NODES);
        for _ in NODES {
            let span = Span { generation: GenerationId(1), ledger: TOPIC, entries: 0..1, bytes_max };
            cluster.log("old").read(span, class);
        }
        cluster.run();
        assert_eq!(std::collections::BTreeSet::from_iter(cluster.held(READS)).len(), holders);
    }
}
