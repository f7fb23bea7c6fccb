//! Under a load of large entries, the journal's segments become the chunks, with the settings that a real node has.

use std::ops::Range;

use ledger::{AppendTime, Entry, EntryId, LedgerId, Payload, Time};
use storage_engine::{Key, Maintenance, Node, Settings, Setup};

use crate::disk::FaultyDisk;
use crate::rig::{Rig, confirmed_end, key, setup};

const KEY: Key = key(1, 1);
const LARGE: u32 = 1;
const SMALL: u32 = 2;
const LARGE_BYTES: usize = 64 << 10;
/// So many of those fill a buffer.
const PER_BUFFER: u64 = 32;

fn real_setup(incarnation: u64) -> Setup {
    let sizes = Settings {
        buffer_bytes: PER_BUFFER * LARGE_BYTES as u64,
        segment_bytes: 1 << 20,
        journal_bytes: 16 << 20,
        reserve_bytes: 1 << 20,
        sync_wait_micros: 0,
        ..Settings::default()
    };
    Setup { settings: sizes, ..setup(incarnation) }
}

fn start(disk: FaultyDisk, incarnation: u64) -> Rig {
    Rig::open(disk, real_setup(incarnation)).unwrap()
}

fn entry(ledger: u32, id: EntryId) -> Entry {
    let mut bytes = format!("<{ledger}:{id}>").into_bytes();
    bytes.resize(if ledger == LARGE { LARGE_BYTES } else { 100 }, b'.');
    let payload = Payload { time: AppendTime(1_800_000_000_000 + id), ..Payload::new(bytes) };
    Entry { ledger: LedgerId(ledger), id, payload }
}

/// Each frame has two large entries, and two small ones as a state ledger's.
fn stream(rig: &mut Rig, ids: Range<EntryId>) {
    for id in ids.step_by(2) {
        let entries = [(LARGE, id), (SMALL, id), (SMALL, id + 1), (LARGE, id + 1)];
        let ends = vec![confirmed_end(LARGE, id), confirmed_end(SMALL, id)];
        rig.append(KEY, entries.map(|(ledger, id)| entry(ledger, id)).into(), ends).unwrap();
    }
}

fn unreadable(rig: &mut Rig, ids: Range<EntryId>) -> Vec<(u32, EntryId)> {
    let all = ids.flat_map(|id| [(LARGE, id), (SMALL, id)]);
    all.filter(|&(ledger, id)| rig.read_once(KEY, ledger, id..id + 1, 1) != [entry(ledger, id).payload])
        .collect()
}

/// What the disk is written for each byte of ten buffers, once the node has settled into the load.
fn bytes_for_each(rig: &mut Rig) -> f64 {
    stream(rig, 0..10 * PER_BUFFER);
    let written = |rig: &Rig| rig.disk.bytes_written.get();
    let before = written(rig);
    stream(rig, 10 * PER_BUFFER..20 * PER_BUFFER);
    (written(rig) - before) as f64 / (10 * PER_BUFFER * LARGE_BYTES as u64) as f64
}

#[test]
fn large_entries_are_written_once_and_read_back_after_a_power_cut() {
    let mut rig = start(FaultyDisk::default(), 1);
    let written = bytes_for_each(&mut rig);
    assert!(written < 1.05, "{written}");
    let stats = rig.node.stats();
    assert_eq!(stats.stored_bytes, rig.disk.used_bytes() - rig.disk.contents("identity").len() as u64);
    let mut rig = start(rig.disk.after_power_cut(1), 2);
    assert_eq!(unreadable(&mut rig, 0..20 * PER_BUFFER), []);
    assert_eq!((rig.node.stats().journal_gaps, rig.node.stats().damaged_runs), (0, 0));
    assert_eq!(rig.fence(KEY).entries.len(), 4, "the confirmed ends are kept too");
}

#[test]
fn they_are_written_once_also_if_a_buffer_is_smaller_than_a_segment() {
    let settings = Settings { segment_bytes: 4 << 20, journal_bytes: 32 << 20, ..real_setup(1).settings };
    let mut rig = Rig::open(FaultyDisk::default(), Setup { settings, ..setup(1) }).unwrap();
    let written = bytes_for_each(&mut rig);
    assert!(written < 1.05, "{written}");
}

#[test]
fn at_the_first_level_no_segment_is_kept() {
    let disk = FaultyDisk::default();
    let node = Node::open(&disk, real_setup(1), Time(0)).unwrap();
    let mut rig = Rig::at_first_level(disk, node);
    assert!(bytes_for_each(&mut rig) > 2.0);
    let has_large_record =
        |name: &String| memchr::memmem::find(&rig.disk.contents(name), &[0xff; 5]).is_some();
    assert!(!rig.disk.names("journal").iter().any(has_large_record));
}

#[test]
fn a_node_that_is_short_of_room_or_fills_its_buffers_slowly_keeps_no_segment() {
    let mut rig = start(FaultyDisk::default(), 1);
    for buffer in 0..4 {
        rig.pass_seconds(6);
        stream(&mut rig, buffer * PER_BUFFER..(buffer + 1) * PER_BUFFER);
    }
    assert_eq!(rig.node.stats().segments_kept, 0);

    let disk = FaultyDisk::default();
    disk.capacity.set(Some(11 << 20));
    let mut rig = start(disk, 1);
    stream(&mut rig, 0..2 * PER_BUFFER);
    assert_eq!(rig.node.stats().segments_kept, 0);
}

#[test]
fn small_entries_bring_the_ring_of_short_segments_back() {
    let mut rig = start(FaultyDisk::default(), 1);
    stream(&mut rig, 0..10 * PER_BUFFER);
    let kept = rig.node.stats().segments_kept;
    for id in 0..4_000 {
        rig.append(key(2, 1), vec![entry(SMALL, id)], Vec::new()).unwrap();
    }
    assert!(kept > 0 && rig.node.stats().segments_kept <= kept + 1);
    assert!(rig.disk.names("journal").iter().all(|name| rig.disk.contents(name).len() == 1 << 20));
    assert_eq!(unreadable(&mut start(rig.disk.after_power_cut(1), 2), 0..10 * PER_BUFFER), []);
}

#[test]
fn a_kept_segment_outlives_damage_to_either_copy_of_its_header() {
    let mut rig = start(FaultyDisk::default(), 1);
    stream(&mut rig, 0..4 * PER_BUFFER);
    let is_kept = |name: &String| rig.disk.contents(name).starts_with(b"LLJ");
    let name = rig.disk.names("chunk-").into_iter().find(is_kept).expect("a segment is kept");
    let length = rig.disk.contents(&name).len();
    let first_copy = memchr::memmem::find(&rig.disk.contents(&name), b"LLC").unwrap();
    for harmed in [first_copy..length - 4096, length - 4096..length] {
        let disk = rig.disk.after_power_cut(1);
        disk.tamper(&name, |file| file[harmed].fill(0));
        assert_eq!(unreadable(&mut start(disk, 2), 0..4 * PER_BUFFER), []);
    }
}

#[test]
fn a_scrub_finds_rot_in_a_kept_segment_and_a_trim_gives_its_room_back() {
    let mut rig = start(FaultyDisk::default(), 1);
    let end = 6 * PER_BUFFER;
    stream(&mut rig, 0..end);
    rig.disk.rot("chunk-", b"<1:70>");
    assert_eq!(rig.held(Maintenance::Scrub(KEY), LARGE), [(0, 70), (71, end)]);
    rig.task(Maintenance::Reclaim(KEY, vec![LedgerId(SMALL)]));
    rig.pass_seconds(70);
    assert!(rig.disk.archived_bytes() < 1 << 20);
    assert_eq!(rig.held(Maintenance::Scrub(KEY), SMALL), [(0, end)]);
}

#[test]
fn a_disk_that_fills_at_any_moment_of_the_bulk_loses_nothing() {
    for room in (0..3 << 20).step_by(200 << 10) {
        let mut rig = start(FaultyDisk::default(), 1);
        let mut end = 4 * PER_BUFFER;
        stream(&mut rig, 0..end);
        rig.disk.capacity.set(Some(rig.disk.used_bytes() + room));
        let has_taken = |rig: &mut Rig, id| {
            rig.send_append(KEY, vec![entry(LARGE, id), entry(SMALL, id)], Vec::new(), 0);
            matches!(rig.answer(), Some(ledger::protocol::Reply::Appended(answer)) if answer.refused.is_empty())
        };
        while has_taken(&mut rig, end) {
            end += 1;
        }
        assert_eq!(unreadable(&mut start(rig.disk.after_power_cut(room), 2), 0..end), [], "{room}");
        rig.disk.capacity.set(None);
        rig.pass_seconds(5);
        stream(&mut rig, end..end + 4 * PER_BUFFER);
        assert_eq!(
            unreadable(&mut start(rig.disk.after_power_cut(room), 2), 0..end + 4 * PER_BUFFER),
            [],
            "{room}"
        );
    }
}
