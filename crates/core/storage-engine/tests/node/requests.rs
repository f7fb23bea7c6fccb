//! Appends, fences and reads on a healthy disk.

use ledger::protocol::{Hello, Hold, Refusal, Reply, Request};
use ledger::{ClusterId, Epoch, Time};
use storage_engine::{ConnectionId, Output, Queue, Settings, Setup};

use crate::disk::FaultyDisk;
use crate::rig::{KEY, Rig, confirmed_end, entries, entry, hello, key, setup};

#[test]
fn a_hello_for_another_node_cluster_or_version_is_refused() {
    let mut rig = Rig::new();
    let strangers = [
        Hello { node: "other".into(), ..hello() },
        Hello { cluster: ClusterId(2), ..hello() },
        Hello { version: 0, ..hello() },
    ];
    for hello in strangers {
        rig.node.handle(Time(0), ConnectionId(2), Request::Hello(hello));
        rig.node.handle(Time(0), ConnectionId(2), Request::Ping);
        assert!(matches!(rig.node.poll(), Some(Output::Reply(_, Reply::Unwelcome(_)))));
        assert!(rig.node.poll().is_none());
    }
}

#[test]
fn appends_that_arrive_during_a_sync_share_the_next() {
    let mut rig = Rig::new();
    (0..4).for_each(|shard| rig.send_append(key(shard, 1), entries(key(shard, 1), 1, 0..1), vec![], 0));
    rig.settle();
    assert_eq!((rig.replies.len(), rig.node.stats().journal_syncs), (4, 2));
}

#[test]
fn a_stuck_journal_holds_up_no_barrier_and_stops_the_intake() {
    let mut rig = Rig::new();
    rig.send_append(KEY, entries(KEY, 1, 0..1), vec![], 0);
    rig.send_append(KEY, vec![], vec![], 1);
    rig.settle_but(&[storage_engine::Queue::Journal]);
    assert!(matches!(&rig.replies[..], [Reply::Appended(appended)] if appended.frame.0 == 1));
    let stopped = (1..100).any(|id| {
        rig.send_append(KEY, entries(KEY, 1, id..id + 1), vec![], 0);
        !rig.node.accepts_appends()
    });
    assert!(stopped);
    rig.settle();
    assert!(rig.node.accepts_appends());
}

#[test]
fn a_node_that_has_stopped_reading_says_that_it_is_behind_until_it_is_hung() {
    let mut rig = Rig::new();
    let end = rig.now + std::time::Duration::from_secs(60);
    (0..200).for_each(|id| rig.send_append(KEY, entries(KEY, 1, id..id + 1), vec![], 0));
    rig.settle_but(&[storage_engine::Queue::Journal]);
    assert!(!rig.node.accepts_appends());
    while rig.node.deadline() <= end {
        rig.now = rig.now.max(rig.node.deadline());
        rig.node.tick(rig.now);
        rig.collect();
        rig.settle_but(&[storage_engine::Queue::Journal]);
    }
    assert_eq!(rig.replies.iter().filter(|&reply| *reply == Reply::Behind).count(), 19);
}

#[test]
fn a_node_is_hung_from_twenty_seconds_into_a_commit_until_that_ends() {
    let mut rig = Rig::new();
    let began = rig.now;
    let after = |seconds| began + std::time::Duration::from_secs(seconds);
    assert!(!rig.node.is_hung(after(100)));
    rig.send_append(KEY, entries(KEY, 1, 0..1), vec![], 0);
    rig.settle_but(&[storage_engine::Queue::Journal]);
    assert_eq!([19, 20].map(|seconds| rig.node.is_hung(after(seconds))), [false, true]);
    rig.settle();
    assert!(!rig.node.is_hung(after(100)));
}

#[test]
fn a_stuck_flush_stops_the_intake() {
    let mut rig = Rig::new();
    let stopped = (0..200).any(|id| {
        rig.send_append(KEY, entries(KEY, 1, id..id + 1), vec![], 0);
        rig.settle_but(&[Queue::Flush]);
        !rig.node.accepts_appends()
    });
    assert!(stopped && rig.node.stats().buffered_bytes < 3 * Settings::tiny().buffer_bytes);
}

#[test]
fn an_entry_that_fails_its_checksum_is_refused() {
    let mut rig = Rig::new();
    let mut damaged = entries(KEY, 1, 0..2);
    damaged[1].payload.crc ^= 1;
    assert_eq!(rig.append(KEY, damaged.clone(), vec![]), Err(Refusal::Damaged));
    assert!(!rig.copy(KEY, damaged));
    assert_eq!(rig.fence(KEY).entries, []);
}

#[test]
fn duplicates_holes_and_late_entries_read_back_right() {
    let mut rig = Rig::new();
    for ids in [0..30, 40..70, 20..35, 0..5, 36..45] {
        rig.fill(KEY, 1, ids);
    }
    assert_eq!(rig.unreadable(KEY, 1, 0..71), [35, 70]);
    rig.churn();
    assert_eq!(rig.after_power_cut(1).unreadable(KEY, 1, 0..71), [35, 70]);
    assert_eq!(rig.read_once(KEY, 1, 0..30, 0).len(), 1);
}

#[test]
fn a_fence_gives_the_same_tail_from_memory_from_the_file_and_after_a_restart() {
    let mut rig = Rig::new();
    rig.append(KEY, [entries(KEY, 1, 0..4), entries(KEY, 2, 0..2)].concat(), vec![]).unwrap();
    rig.append(KEY, vec![], vec![confirmed_end(1, 3), confirmed_end(3, 8)]).unwrap();
    rig.fill(key(1, 2), 1, 0..1);
    let from_memory = rig.fence(KEY);
    assert_eq!(rig.disk.bytes_read.get(), 0);
    assert_eq!(from_memory.confirmed_ends, [confirmed_end(1, 3), confirmed_end(3, 8)]);
    assert_eq!(from_memory.entries, [entry(KEY, 1, 3), entry(KEY, 2, 0), entry(KEY, 2, 1)]);
    assert!(!from_memory.damaged);
    assert_eq!(rig.after_power_cut(1).fence(KEY), from_memory);
    rig.churn();
    rig.pass_seconds(2);
    assert_eq!(rig.fence(KEY), from_memory);
    assert_eq!(rig.after_power_cut(1).fence(KEY), from_memory);
}

#[test]
fn reading_a_slow_ledger_costs_its_own_bytes() {
    let settings = Settings { index_cache_bytes: 1 << 20, ..Settings::tiny() };
    let mut rig = Rig::open(FaultyDisk::default(), Setup { settings, ..setup(1) }).unwrap();
    for id in 0..50 {
        rig.append(
            KEY,
            [entries(KEY, 1, id * 20..id * 20 + 20), entries(KEY, 2, id..id + 1)].concat(),
            vec![],
        )
        .unwrap();
    }
    rig.churn();
    rig.task(storage_engine::Maintenance::Survey(KEY));
    rig.disk.bytes_read.set(0);
    assert_eq!(rig.unreadable(KEY, 2, 0..50), []);
    let own: usize = entries(KEY, 2, 0..50).iter().map(|entry| entry.payload.bytes.len()).sum();
    assert!(rig.disk.bytes_read.get() < own as u64 * 5 / 4);
}

#[test]
fn many_open_generations_share_their_files_and_syncs_and_the_journal_stays_bounded() {
    let settings = Settings { journal_bytes: 256 << 10, buffer_bytes: 64 << 10, ..Settings::tiny() };
    let mut rig = Rig::open(FaultyDisk::default(), Setup { settings, ..setup(1) }).unwrap();
    for id in 0..60 {
        (0..100).for_each(|shard| rig.fill(key(shard, 1), 1, id..id + 1));
    }
    let syncs = rig.disk.log.borrow().iter().filter(|done| done.starts_with("sync chunk-")).count();
    assert!(syncs == rig.disk.names("chunk-").len() && (1..30).contains(&syncs), "{syncs} syncs");
    assert!(rig.disk.names("journal-").len() as u64 <= settings.journal_bytes / settings.segment_bytes);
}

#[test]
fn a_start_reads_one_piece_of_each_index_and_no_old_chunk() {
    let mut rig = Rig::new();
    (0..20).for_each(|shard| rig.fill(key(shard, 1), 1, 0..200));
    let old = rig.disk.archived();
    rig.churn();
    let rig = rig.after_power_cut(1);
    assert!(old.len() > 100);
    for name in old {
        let reads = rig.disk.log.borrow().iter().filter(|done| done.contains(&name)).count();
        assert_eq!(reads, usize::from(name.starts_with("index-")), "{name}");
    }
}

#[test]
fn a_fence_reads_the_disk_only_as_far_back_as_entries_are_unconfirmed() {
    for unconfirmed in [10, 100] {
        let mut rig = Rig::new();
        for id in 0..1000_u64 {
            rig.append(KEY, entries(KEY, 1, id..id + 1), vec![confirmed_end(1, id.min(1000 - unconfirmed))])
                .unwrap();
        }
        assert_eq!(rig.fence(KEY).entries, entries(KEY, 1, 1000 - unconfirmed..1000));
        assert_eq!(rig.disk.bytes_read.get() > 0, unconfirmed == 100);
        assert!(!rig.disk.log.borrow().contains(&format!("read {}", rig.disk.names("index-")[0])));
    }
}

#[test]
fn an_entry_that_was_replayed_from_an_unsynced_batch_outlives_a_power_cut() {
    let mut rig = Rig::new();
    rig.send_append(KEY, entries(KEY, 1, 0..1), vec![], 0);
    let commit = rig.jobs.iter().position(|job| job.queue() == Queue::Journal).unwrap();
    rig.disk.changes_left.set(Some(1));
    rig.run_job(commit).expect_err("the process ends between the write and its sync");
    rig.disk.changes_left.set(None);
    let mut rig = rig.after_kill();
    assert!(rig.unreadable(KEY, 1, 0..1).is_empty());
    for seed in 0..20 {
        assert!(rig.after_power_cut(seed).unreadable(KEY, 1, 0..1).is_empty(), "seed {seed}");
    }
}

#[test]
fn a_fence_is_reported_to_the_connection_that_holds_the_generation() {
    let mut rig = Rig::new();
    let held = key(1, 2);
    rig.send(Request::Hold(vec![Hold { key: held, epoch: Epoch(9), is_held: true }]));
    let mut refused_after_fence = |fenced| {
        rig.send_fence(fenced);
        rig.settle();
        let refused = |reply| if let Reply::Appended(answer) = reply { answer.refused } else { Vec::new() };
        Vec::from_iter(rig.replies.drain(..).flat_map(refused))
    };
    assert_eq!(refused_after_fence(key(1, 1)), []);
    assert_eq!(refused_after_fence(key(2, 2)), []);
    assert_eq!(refused_after_fence(held), [(held, Refusal::Fenced)]);
}
