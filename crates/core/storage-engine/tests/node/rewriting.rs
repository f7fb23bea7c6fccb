//! A rewrite moves entries under the feet of reads, fences and deletions, and must confuse none of them.

use ledger::protocol::{Read, ReadId, Reply, Request, Span, TailPart};
use ledger::{EntryId, LedgerId};
use probe::Bug;
use storage_engine::{Job, Key, Maintenance, Queue};

use crate::rig::{KEY, Rig, entries, entry, key};

const NEIGHBOUR: Key = key(2, 1);

/// A node with one chunk, which two ledgers of `KEY` share with a larger neighbour.
fn sharing() -> Rig {
    let mut rig = Rig::new();
    rig.append(KEY, [entries(KEY, 1, 0..3), entries(KEY, 2, 0..3)].concat(), vec![]).unwrap();
    rig.append(NEIGHBOUR, entries(NEIGHBOUR, 1, 0..40), vec![]).unwrap();
    assert_eq!(rig.disk.archived().len(), 1);
    // Another flush takes them out of memory, so that answers come from the disk.
    rig.fill(key(3, 1), 1, 0..1);
    rig.task(Maintenance::Scrub(key(3, 1)));
    rig
}

/// Drops the neighbour, and returns the rewrite that follows, without running it.
fn hold(rig: &mut Rig) -> Job {
    rig.start_task(Maintenance::Drop { key: NEIGHBOUR, successor: NEIGHBOUR });
    rig.settle_but(&[Queue::Tidy]);
    rig.jobs.remove(0)
}

/// What the node answers if a whole rewrite runs just before it reads the disk.
fn overtaken(ask: impl FnOnce(&mut Rig)) -> Reply {
    let mut rig = sharing();
    let (before, rewrite) = (rig.disk.archived(), hold(&mut rig));
    rig.disk.rival.replace(Some(rewrite));
    ask(&mut rig);
    rig.settle();
    assert_ne!(rig.disk.archived(), before);
    rig.replies.pop().unwrap()
}

fn entries_read_when_overtaken() -> usize {
    let span = Span { generation: KEY.generation, ledger: LedgerId(1), entries: 0..3, bytes_max: 1000 };
    let read = Read { id: ReadId(1), shard: KEY.shard, tenure: KEY.tenure, span };
    let Reply::Read(results) = overtaken(|rig| rig.send(Request::Read(vec![read]))) else {
        panic!("not a read")
    };
    results[0].payloads.len()
}

#[test]
fn a_read_or_a_fence_that_is_overtaken_by_a_rewrite_denies_nothing() {
    assert_eq!(entries_read_when_overtaken(), 3);
    let Reply::FencedPart(TailPart { fenced, .. }) = overtaken(|rig| rig.send_fence(KEY)) else {
        panic!("not a fence")
    };
    assert_eq!((fenced.entries.len(), fenced.damaged), (6, false));
}

#[test]
fn a_read_that_does_not_follow_a_rewrite_is_caught() {
    probe::plant(Some(Bug::RewriteRace));
    assert_eq!(entries_read_when_overtaken(), 0);
}

#[test]
fn what_is_deleted_during_a_rewrite_stays_deleted() {
    let deletions =
        [Maintenance::Reclaim(KEY, vec![LedgerId(2)]), Maintenance::Drop { key: KEY, successor: KEY }];
    for (deletion, left) in deletions.into_iter().zip([vec![(0, 3)], vec![]]) {
        let mut rig = sharing();
        let rewrite = hold(&mut rig);
        rig.start_task(deletion);
        rig.disk.rival.replace(rig.jobs.pop());
        rig.jobs.push(rewrite);
        rig.settle();
        assert_eq!(rig.held(Maintenance::Survey(KEY), 1), []);
        assert_eq!(rig.held(Maintenance::Survey(KEY), 2), left);
    }
}

#[test]
fn a_rewrite_keeps_the_entries_that_arrive_while_it_runs() {
    let mut rig = sharing();
    let rewrite = hold(&mut rig);
    rig.start_task(Maintenance::Refill(KEY, entries(KEY, 2, 3..6)));
    assert!((6..40).all(|id| rig.copy(KEY, entries(KEY, 2, id..id + 1))));
    rig.jobs.push(rewrite);
    rig.churn();
    for seed in 0..20 {
        assert_eq!(rig.after_power_cut(seed).unreadable(KEY, 2, 0..40), [0 as EntryId; 0]);
    }
}

#[test]
fn a_rewrite_that_is_slow_holds_up_no_flush() {
    let mut rig = sharing();
    let (source, rewrite) = (rig.disk.archived().remove(0), hold(&mut rig));
    rig.churn();
    assert!(rig.node.accepts_appends() && rig.node.stats().chunks_written > 4);
    rig.task(Maintenance::Drop { key: key(999, 1), successor: key(999, 2) });
    rig.jobs.push(rewrite);
    rig.settle();
    assert!(!rig.disk.archived().contains(&source));
    assert_eq!(rig.after_power_cut(1).unreadable(KEY, 2, 0..3), []);
}

fn admits_damage_after_its_neighbour_is_dropped() -> bool {
    let mut rig = sharing();
    let source = rig.disk.archived().remove(0);
    rig.disk.rot("chunk-", &entry(KEY, 1, 2).payload.bytes);
    rig.task(Maintenance::Drop { key: NEIGHBOUR, successor: NEIGHBOUR });
    let is_damaged = rig.fence(KEY).damaged;
    rig.task(Maintenance::Reclaim(KEY, vec![LedgerId(2)]));
    assert!(!rig.disk.archived().contains(&source), "the chunk goes once the damage is dead");
    is_damaged
}

#[test]
fn a_rewrite_does_not_turn_damage_into_absence() {
    assert!(admits_damage_after_its_neighbour_is_dropped());
}

#[test]
fn a_rewrite_that_leaves_damage_out_is_caught() {
    probe::plant(Some(Bug::RewriteDropsDamage));
    assert!(!admits_damage_after_its_neighbour_is_dropped());
}

#[test]
fn a_chunk_goes_once_all_its_damage_is_mended() {
    let mut rig = sharing();
    let source = rig.disk.archived().remove(0);
    for ledger in [1, 2] {
        rig.disk.rot("chunk-", &entry(KEY, ledger, 2).payload.bytes);
    }
    rig.task(Maintenance::Drop { key: NEIGHBOUR, successor: NEIGHBOUR });
    for ledger in [1, 2] {
        assert!(rig.disk.archived().contains(&source));
        rig.task(Maintenance::Refill(KEY, entries(KEY, ledger, 2..3)));
    }
    assert!(!rig.disk.archived().contains(&source));
    let mut rig = rig.after_power_cut(1);
    assert_eq!([1, 2].map(|ledger| rig.unreadable(KEY, ledger, 0..3)), [[], []]);
}

#[test]
fn a_chunk_goes_if_its_damage_dies_during_the_rewrite_that_finds_it() {
    let mut rig = sharing();
    let source = rig.disk.archived().remove(0);
    rig.disk.rot("chunk-", &entry(KEY, 1, 2).payload.bytes);
    let rewrite = hold(&mut rig);
    rig.start_task(Maintenance::Drop { key: KEY, successor: KEY });
    rig.disk.rival.replace(rig.jobs.pop());
    rig.jobs.push(rewrite);
    rig.settle();
    assert!(!rig.disk.archived().contains(&source));
}

#[test]
fn small_chunks_are_merged() {
    let mut rig = Rig::new();
    for id in 0..300 {
        rig.task(Maintenance::Refill(KEY, entries(KEY, 1, id..id + 1)));
    }
    assert!(rig.disk.names("chunk-").len() < 60, "{:?}", rig.disk.archived());
    assert_eq!(rig.after_power_cut(1).unreadable(KEY, 1, 0..300), []);
}

#[test]
fn an_index_waits_for_every_chunk_of_its_group() {
    let lost = || {
        let mut rig = Rig::new();
        (0..2).for_each(|shard| {
            _ = rig.task(Maintenance::Refill(key(shard, 2), entries(key(shard, 2), 1, 0..1)))
        });
        // A small chunk makes tidying look for others to merge it with.
        rig.start_task(Maintenance::Refill(NEIGHBOUR, entries(NEIGHBOUR, 1, 0..1)));
        rig.settle_but(&[Queue::Tidy]);
        rig.disk.sync_rival.borrow_mut().0 = Some(rig.jobs.remove(0));
        rig.task(Maintenance::Refill(KEY, entries(KEY, 1, 0..3)));
        rig.after_power_cut(1).unreadable(KEY, 1, 0..3)
    };
    assert_eq!(lost(), []);
    probe::plant(Some(Bug::IndexOvertakesChunk));
    assert_eq!(lost(), [0, 1, 2]);
}
