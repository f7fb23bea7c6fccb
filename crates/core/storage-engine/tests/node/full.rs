//! A full node refuses appends, serves everything else, and resumes by itself.

use ledger::protocol::{Refusal, Reply, Room, TailPart};
use ledger::{Entry, LedgerId, Payload};
use storage_engine::{Maintenance, MaintenanceResult, Settings, Setup};

use crate::disk::FaultyDisk;
use crate::rig::{KEY, Rig, confirmed_end, entries, entry, key, setup};

/// Appends until the node is full and has measured that it is. Returns how many entries it took.
fn fill_up(rig: &mut Rig) -> u64 {
    let is_refused =
        |rig: &mut Rig, id| rig.append(KEY, vec![entry(KEY, 1, id)], vec![]) == Err(Refusal::Full);
    let refused = (0..10_000).find(|&id| {
        is_refused(rig, id) && {
            rig.pass_seconds(10);
            is_refused(rig, id)
        }
    });
    refused.expect("the node never became full")
}

fn announcements(rig: &mut Rig) -> Vec<Room> {
    let room = |reply| if let Reply::Status(status) = reply { Some(status.room) } else { None };
    rig.replies.drain(..).filter_map(room).collect()
}

fn assert_serves_all_but_appends(rig: &mut Rig, taken: u64) {
    assert!(rig.node.accepts_appends(), "fences come over the same connections");
    assert_eq!(rig.append(key(2, 1), entries(key(2, 1), 1, 0..1), vec![]), Err(Refusal::Full));
    assert_eq!(rig.append(key(2, 1), vec![], vec![confirmed_end(1, 0)]), Ok(()));
    assert_eq!(rig.unreadable(KEY, 1, 0..taken), []);
    assert_eq!(rig.fence(KEY).entries, entries(KEY, 1, 0..taken));
    assert!(rig.copy(key(3, 1), entries(key(3, 1), 1, 0..3)));
    assert_eq!(rig.task(Maintenance::Adopt(KEY, entries(KEY, 2, 0..1))), MaintenanceResult::Full);
}

#[test]
fn a_node_at_its_capacity_resumes_once_a_generation_is_dropped() {
    let settings = Settings { capacity_bytes: Some(200 << 10), ..Settings::tiny() };
    let mut rig = Rig::open(FaultyDisk::default(), Setup { settings, ..setup(1) }).unwrap();
    let taken = fill_up(&mut rig);
    assert_eq!(
        announcements(&mut rig).pop(),
        Some(Room::Reserve),
        "messages leave room for what frees the disk"
    );
    let shard = key(4, 1);
    assert_eq!(rig.append(shard, entries(shard, LedgerId::CONTENTS.0, 0..1), vec![]), Ok(()));
    let is_taken = |&id: &u64| rig.append(shard, vec![entry(shard, LedgerId::STATE.0, id)], vec![]).is_ok();
    assert!((3..1000).contains(&(0..1000).take_while(is_taken).count()));
    assert!(rig.disk.used_bytes() <= 200 << 10, "{} bytes", rig.disk.used_bytes());
    assert_serves_all_but_appends(&mut rig, taken);
    assert_eq!(announcements(&mut rig).pop(), Some(Room::None));

    rig.task(Maintenance::Drop { key: KEY, successor: KEY });
    rig.pass_seconds(1);
    assert_eq!(announcements(&mut rig), [Room::Ample]);
    rig.fill(key(2, 1), 1, 0..100);
}

#[test]
fn a_full_node_has_room_for_its_shards_to_roll_although_their_contents_outweigh_its_reserve() {
    let settings = Settings { capacity_bytes: Some(1 << 20), ..Settings::tiny() };
    let mut rig = Rig::open(FaultyDisk::default(), Setup { settings, ..setup(1) }).unwrap();
    let roll_all = |rig: &mut Rig, generation| {
        (10..22).all(|shard| {
            let contents = Entry { ledger: LedgerId::CONTENTS, id: 0, payload: Payload::new(vec![3; 1000]) };
            rig.append(key(shard, generation), vec![contents], vec![]).is_ok()
        })
    };
    assert!(roll_all(&mut rig, 1));
    rig.pass_seconds(1);
    for id in 0.. {
        rig.append(KEY, vec![entry(KEY, 1, id)], vec![]).unwrap();
        // Until it measures, it overstates what small entries take.
        if id % 50 == 0 {
            rig.pass_seconds(1);
        }
        if announcements(&mut rig).contains(&Room::Reserve) {
            break;
        }
    }
    assert!((2..5).all(|generation| roll_all(&mut rig, generation)));
    let restarted = Rig::open(rig.disk.after_power_cut(1), Setup { settings, ..setup(2) }).unwrap();
    assert_eq!(restarted.node.status().room, Room::Reserve, "a restart gives that room to no publish");
}

#[test]
fn a_disk_that_somebody_else_fills_loses_nothing_and_resumes() {
    for before in [0, 5, 30, 100, 400] {
        let mut rig = Rig::new();
        rig.fill(key(5, 1), 1, 0..before);
        rig.disk.capacity.set(Some(rig.disk.used_bytes() + 100));
        let taken = fill_up(&mut rig);
        assert_serves_all_but_appends(&mut rig, taken);
        assert_eq!(announcements(&mut rig), [Room::None]);

        let mut restarted = rig.after_kill();
        assert_serves_all_but_appends(&mut restarted, taken);
        for mut rig in [rig, restarted] {
            rig.disk.capacity.set(None);
            rig.pass_seconds(5);
            rig.churn();
            let mut rig = rig.after_power_cut(before);
            assert_eq!(rig.unreadable(KEY, 1, 0..taken), []);
            assert_eq!(rig.unreadable(key(3, 1), 1, 0..3), []);
        }
    }
}

#[test]
fn restarts_do_not_store_the_journal_again() {
    let mut rig = Rig::new();
    for id in 0..20 {
        (1..8).for_each(|shard| rig.fill(key(shard, 1), 1, id..id + 1));
    }
    let in_files =
        |rig: &Rig| rig.disk.names("chunk-").iter().map(|name| rig.disk.contents(name).len()).sum::<usize>();
    let before = in_files(&rig);
    assert!(before > 0, "some entries are both in the journal and in their files");
    for _ in 0..5 {
        rig = rig.after_kill();
        rig.pass_seconds(2);
    }
    // Only what was still in the buffers may have been added.
    let allowed = before + Settings::tiny().buffer_bytes as usize;
    assert!(in_files(&rig) <= allowed, "{before} bytes have become {}", in_files(&rig));
    (1..8).for_each(|shard| assert_eq!(rig.unreadable(key(shard, 1), 1, 0..20), []));
}

#[test]
fn a_start_keeps_the_journals_copy_of_an_entry_that_is_damaged_in_its_file() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..3);
    rig.task(Maintenance::Scrub(KEY));
    rig.disk.rot("chunk-", &entry(KEY, 1, 1).payload.bytes);
    assert_eq!(rig.after_kill().unreadable(KEY, 1, 0..3), []);
}

#[test]
fn a_node_is_full_while_it_still_has_inodes_in_reserve() {
    let mut rig = Rig::new();
    rig.disk.files_max.set(Some(400));
    let mut generation = 0;
    while rig.node.status().room == Room::Ample {
        generation += 1;
        assert!(rig.disk.names("").len() < 350, "the node does not count its inodes");
        rig.fill(key(1, generation), 1, 0..5);
        rig.pass_seconds(1);
    }
    assert_eq!(rig.node.status().room, Room::Reserve);
    for generation in 1..generation {
        rig.task(Maintenance::Drop { key: key(1, generation), successor: key(1, generation + 1) });
    }
    rig.pass_seconds(1);
    assert_eq!(rig.node.status().room, Room::Ample);
}

#[test]
fn a_file_that_is_too_large_to_rewrite_still_gives_back_its_dead_ledgers() {
    for dead in [200, 600, 1000] {
        let mut rig = Rig::new();
        rig.fill(KEY, 1, 0..dead);
        rig.fill(KEY, 2, 0..1000);
        rig.churn();
        let before = rig.disk.used_bytes();
        rig.disk.capacity.set(Some(before + 100));
        rig.pass_seconds(1);
        rig.task(Maintenance::Reclaim(KEY, vec![LedgerId(2)]));
        assert!(rig.disk.used_bytes() < before - dead * 50, "{dead}: nothing was freed");
        assert_eq!(rig.held(Maintenance::Scrub(KEY), 1), []);
        assert_eq!(rig.node.stats().damaged_runs, 0);
        assert_eq!(rig.after_power_cut(dead).unreadable(KEY, 2, 0..1000), []);
    }
}

#[test]
fn a_crash_while_holes_are_made_leaves_no_damage() {
    let mut had_holes = false;
    for changes in 0..60 {
        let mut rig = Rig::new();
        for id in (0..60).step_by(10) {
            rig.fill(KEY, 1, id / 10..id / 10 + 1);
            rig.fill(KEY, 2, id..id + 10);
        }
        rig.churn();
        rig.disk.capacity.set(Some(rig.disk.used_bytes() + 2000));
        rig.pass_seconds(1);
        rig.disk.changes_left.set(Some(changes));
        rig.start_task(Maintenance::Reclaim(KEY, vec![LedgerId(2)]));
        while !rig.jobs.is_empty() && rig.run_job(0).is_ok() {}
        had_holes |= rig.disk.log.borrow().iter().any(|change| change.starts_with("discard"));
        let mut rig = rig.after_power_cut(changes);
        assert_eq!(rig.held(Maintenance::Scrub(KEY), 2), [(0, 60)]);
        assert_eq!(rig.node.stats().damaged_runs, 0, "after {changes} changes");
    }
    assert!(had_holes);
}

#[test]
fn a_journal_without_room_answers_a_fence_and_never_acknowledges_what_it_left_out() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..2);
    rig.disk.capacity.set(Some(rig.disk.used_bytes()));
    // Another shard's burst is taken before any write has failed, and outgrows the journal.
    rig.send_append(key(2, 1), entries(key(2, 1), 1, 0..600), vec![], 0);
    rig.send_append(KEY, entries(KEY, 1, 1..4), vec![], 1);
    rig.settle();
    assert!(rig.replies.iter().all(|reply| matches!(reply, Reply::Status(_))), "the journal had room");

    rig.send_fence(KEY);
    rig.settle();
    let Some(Reply::FencedPart(TailPart { fenced, .. })) = rig.replies.pop() else {
        panic!("the fence has no answer")
    };
    assert_eq!((fenced.entries, fenced.damaged), (entries(KEY, 1, 0..2), false));

    rig.disk.capacity.set(None);
    rig.pass_seconds(5);
    let mut refusals = Vec::new();
    for reply in &rig.replies {
        let Reply::Appended(answer) = reply else { continue };
        let sent = [key(2, 1), KEY][answer.frame.0 as usize];
        refusals.push(answer.refused.iter().find(|&&(key, _)| key == sent).map(|&(_, refusal)| refusal));
    }
    assert_eq!(refusals, [None, Some(Refusal::Fenced)]);
}

#[test]
fn other_nodes_seats_leave_a_tenth_of_the_room_to_publishes() {
    let settings = Settings { capacity_bytes: Some(400 << 10), ..Settings::tiny() };
    let mut rig = Rig::open(FaultyDisk::default(), Setup { settings, ..setup(1) }).unwrap();
    assert!(rig.node.presence().has_spare_room());
    let adopt = |&id: &u64| {
        rig.pass_seconds(1);
        rig.task(Maintenance::Adopt(KEY, entries(KEY, 1, 10 * id..10 * id + 10))) == MaintenanceResult::Full
    };
    (0..10_000).find(adopt).expect("it never stopped");
    let status = rig.node.status();
    assert!(
        status.room == Room::Ample && rig.node.stats().free_bytes > settings.reserve_bytes + (30 << 10),
        "{status:?}"
    );
    assert_eq!(rig.node.presence().free_bytes, 1);
    assert_eq!(rig.task(Maintenance::Refill(KEY, entries(KEY, 2, 0..1))), MaintenanceResult::Done);
    rig.fill(key(2, 1), 1, 0..100);
}

#[test]
fn a_pull_that_is_larger_than_the_disk_leaves_the_reserve() {
    let settings = Settings { capacity_bytes: Some(400 << 10), reserve_bytes: 50 << 10, ..Settings::tiny() };
    let mut rig = Rig::open(FaultyDisk::default(), Setup { settings, ..setup(1) }).unwrap();
    rig.task(Maintenance::Adopt(KEY, entries(KEY, 1, 0..20_000)));
    assert_eq!(rig.node.status().room, Room::Reserve);
    rig.pass_seconds(2);
    assert!(rig.node.stats().free_bytes > settings.reserve_bytes / 8 * 7);
    assert_eq!(rig.unreadable(KEY, 1, 0..100), []);
}

#[test]
fn a_node_takes_back_its_own_seat_as_deep_as_messages_go_and_no_deeper() {
    let settings = Settings { capacity_bytes: Some(400 << 10), reserve_bytes: 50 << 10, ..Settings::tiny() };
    let mut rig = Rig::open(FaultyDisk::default(), Setup { settings, ..setup(1) }).unwrap();
    for ledger in 1..100 {
        rig.task(Maintenance::Refill(KEY, entries(KEY, ledger, 0..500)));
        rig.pass_seconds(2);
    }
    assert_eq!(rig.node.status().room, Room::Reserve);
    assert!(rig.node.stats().free_bytes < settings.reserve_bytes / 3);
}
