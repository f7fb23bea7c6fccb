//! A node says that it has noted a generation only once no crash can make it forget.

use ledger::RollCallId;
use ledger::protocol::Reply;
use ledger::roll_call::{Notes, Roll, RollCall};
use probe::Bug;
use storage_engine::{Key, Maintenance, MaintenanceResult, Queue};

use crate::rig::{KEY, Rig, key};

/// Sends a barrier of a generation of shard 1. The node's jobs do not run.
fn raise(rig: &mut Rig, generation: u64) {
    rig.send_append(key(1, generation), Vec::new(), Vec::new(), generation);
}

fn raise_and_save(rig: &mut Rig, generation: u64) {
    raise(rig, generation);
    rig.settle();
}

/// The generations that the node has answered for since the last call.
fn answered(rig: &mut Rig) -> Vec<u64> {
    let generation = |reply| match reply {
        Reply::Appended(answer) => Some(answer.frame.0),
        _ => None,
    };
    rig.replies.drain(..).filter_map(generation).collect()
}

fn note(rig: &mut Rig, roll: Roll) -> (Notes, Vec<Key>, bool) {
    let MaintenanceResult::Noted { notes, watermarks, is_saved } = rig.task(Maintenance::Note(roll.into()))
    else {
        panic!("nothing was noted")
    };
    (notes, watermarks, is_saved)
}

fn watermarks(rig: &mut Rig) -> Vec<Key> {
    note(rig, Roll::default()).1
}

fn roll(id: u64, is_over: bool, newest: Option<Key>) -> Roll {
    let call = RollCall { id: RollCallId(id), is_over, ..RollCall::default() };
    Roll { call, newest: newest.map(|key| vec![key]), ..Roll::default() }
}

/// Runs the one save that may be under way at a time.
fn finish_save(rig: &mut Rig) {
    let saves: Vec<_> = (0..rig.jobs.len()).filter(|&job| rig.jobs[job].queue() == Queue::Prompt).collect();
    assert_eq!(saves.len(), 1);
    rig.run_job(saves[0]).unwrap();
}

#[test]
fn an_answer_waits_for_the_save_that_covers_it_and_for_no_later_one() {
    let mut rig = Rig::new();
    (1..=3).for_each(|generation| raise(&mut rig, generation));
    assert_eq!(answered(&mut rig), [0; 0]);
    finish_save(&mut rig);
    assert_eq!(answered(&mut rig), [1]);
    finish_save(&mut rig);
    assert_eq!(answered(&mut rig), [2, 3]);
    raise(&mut rig, 3);
    assert_eq!(answered(&mut rig), [3]);
}

#[test]
fn what_has_been_answered_for_outlives_a_power_cut() {
    let mut rig = Rig::new();
    for generation in 1..=4 {
        raise_and_save(&mut rig, generation);
        for seed in 0..10 {
            assert_eq!(watermarks(&mut rig.after_power_cut(seed)), [key(1, generation)]);
        }
    }
}

#[test]
fn a_save_never_overwrites_the_one_before_it_even_after_a_restart() {
    for restarts in [false, true] {
        let mut rig = Rig::new();
        for generation in 1..=5 {
            if restarts {
                rig = rig.after_kill();
            }
            raise_and_save(&mut rig, generation);
            let torn = rig.after_kill();
            torn.disk.tamper(&format!("watermarks.{}", (generation - 1) % 2), |file| file[25] ^= 1);
            let expected = Vec::from_iter((generation > 1).then(|| key(1, generation - 1)));
            assert_eq!(watermarks(&mut torn.after_kill()), expected);
        }
    }
}

#[test]
fn a_save_takes_one_sync_once_its_file_has_a_name() {
    let mut rig = Rig::new();
    (1..=2).for_each(|generation| raise_and_save(&mut rig, generation));
    rig.disk.log.take();
    raise_and_save(&mut rig, 3);
    assert_eq!(rig.disk.log.take(), ["write watermarks.0", "sync watermarks.0"]);
}

#[test]
fn the_watermarks_count_towards_what_the_node_stores() {
    let mut rig = Rig::new();
    let before = rig.node.stats().stored_bytes;
    raise_and_save(&mut rig, 1);
    let file_bytes = rig.disk.contents("watermarks.0").len() as u64;
    assert_eq!(rig.node.stats().stored_bytes, before + file_bytes);
    assert_eq!(rig.after_kill().node.stats().stored_bytes, before + file_bytes);
}

#[test]
fn a_full_disk_holds_no_answer_back_and_saves_once_it_has_room() {
    let mut rig = Rig::new();
    rig.disk.capacity.set(Some(rig.disk.used_bytes()));
    raise_and_save(&mut rig, 1);
    assert_eq!(answered(&mut rig), [1]);
    let (notes, _, is_saved) = note(&mut rig, roll(5, true, Some(KEY)));
    assert_eq!((notes.signed, is_saved), (RollCallId::NONE, false));

    rig.disk.capacity.set(None);
    rig.pass_seconds(3);
    assert_eq!(watermarks(&mut rig.after_power_cut(0)), [key(1, 1)]);
}

#[test]
fn a_node_stops_reading_when_too_many_answers_wait_for_a_slow_disk() {
    let mut rig = Rig::new();
    let read = (0..100_000).take_while(|_| {
        raise(&mut rig, 1);
        rig.node.accepts_appends()
    });
    assert_eq!(read.count(), 65_535);
    rig.settle();
    assert!(rig.node.accepts_appends());
    assert_eq!(answered(&mut rig).len(), 65_536);
}

#[test]
fn a_first_barrier_waits_until_the_watermark_is_saved() {
    let waits = || {
        let mut rig = Rig::new();
        raise(&mut rig, 1);
        answered(&mut rig).is_empty()
    };
    assert!(waits());
    probe::plant(Some(Bug::BarrierBeforeWatermark));
    assert!(!waits());
}

#[test]
fn a_node_saves_a_later_watermark_before_it_deletes_a_generation() {
    let is_safe = || {
        let mut rig = Rig::new();
        rig.fill(KEY, 1, 0..1);
        rig.churn();
        rig.start_task(Maintenance::Drop { key: KEY, successor: key(1, 2) });
        rig.settle_but(&[Queue::Prompt]);
        let was_kept = rig.node.generations().contains(&KEY);
        rig.settle();
        assert_eq!(rig.task_result(), Some(MaintenanceResult::Done));
        was_kept && watermarks(&mut rig.after_power_cut(0)).contains(&key(1, 2))
    };
    assert!(is_safe());
    probe::plant(Some(Bug::DropWithoutWatermark));
    assert!(!is_safe());
}

#[test]
fn an_empty_disk_signs_once_it_has_learnt_the_newest_generations_and_never_forgets_or_goes_back() {
    let mut rig = Rig::new();
    assert_eq!(note(&mut rig, roll(5, false, Some(KEY))).0.signed, RollCallId::NONE);
    assert_eq!(note(&mut rig, roll(5, true, None)).0.signed, RollCallId::NONE);
    note(&mut rig, roll(5, true, Some(KEY)));

    let (notes, watermarks, _) = note(&mut rig.after_power_cut(0), roll(4, true, None));
    assert_eq!((notes.signed, watermarks), (RollCallId(5), vec![KEY]));
}
