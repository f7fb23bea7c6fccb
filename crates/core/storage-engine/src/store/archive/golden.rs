//! The exact bytes of chunks and indexes, and of the files that generations once had to themselves.

use formats::CHUNK;
use ledger::{AppendTime, ClusterId, Entry, Extent, Key, LedgerId, Payload};

use super::binding::Binding;
use super::chunk::Share;
use super::file::{File, own_name};
use super::groups::FIRST_SHARED_GROUP;
use super::slice::{GROUP_CHUNKS, Prefix, RUN_ENTRIES_MAX, Run};
use super::{Archive, chunk, index, own_file};
use crate::journal::{Offer, Placed, SegmentId};
use crate::{Access, MemoryDisk, Settings};

fn entry(ledger: u32, id: u64, text: &'static str, time: u64) -> Entry {
    Entry { ledger: LedgerId(ledger), id, payload: Payload { time: AppendTime(time), ..Payload::new(text) } }
}

fn run_of(binding: Binding, entries: &[Entry]) -> (Run, Vec<u8>) {
    let (mut bytes, mut earlier) = (Vec::new(), None);
    for entry in entries.iter().map(Entry::to_ref) {
        let prefix = Prefix::of(&entry, earlier.replace(entry.time));
        bytes.extend(&prefix.encode(binding, &entry)[..prefix.bytes()]);
        bytes.extend(entry.bytes);
    }
    let entries = entries.len() as u16;
    (Run { ledger: LedgerId(1), first: 0, entries, chunk: 0, offset: 0, bytes: bytes.len() as u32 }, bytes)
}

#[test]
fn entries_on_both_sides_of_the_longest_short_one_come_back_as_they_were() {
    let binding = Binding::of_generation(ClusterId(1), golden::sample());
    let make = |(id, length)| {
        let payload = Payload { time: AppendTime(id + 1), ..Payload::new(vec![7; length]) };
        Entry { ledger: LedgerId(1), id, payload }
    };
    let entries: Vec<_> = (0..).zip([1, 0, 16_383, 16_384, 16_385, 1]).map(make).collect();
    let (run, bytes) = run_of(binding, &entries);
    assert!(run.decode(binding, bytes.into(), 0).eq(entries));
}

#[test]
fn an_entry_keeps_its_time_or_its_lack_of_one_and_no_flipped_bit_changes_that() {
    let binding = Binding::of_generation(ClusterId(1), golden::sample());
    let now = 1_800_000_000_000;
    let times = [now, 0, now, now, now + 65_535, now + 131_071, now, 0, 5];
    let entries: Vec<_> = (0..).zip(times).map(|(id, time)| entry(1, id, "a", time)).collect();
    let (run, bytes) = run_of(binding, &entries);
    assert_eq!(bytes.len(), 5 * 17 + 4 * 9);
    let decode = |bytes: &[u8]| -> Vec<_> { run.decode(binding, bytes.to_vec().into(), 0).collect() };
    assert_eq!(decode(&bytes), entries);
    for bit in 0..8 * bytes.len() {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let found = decode(&damaged);
        assert!(
            found.len() < entries.len() && found.iter().all(|entry| entries.contains(entry)),
            "bit {bit}"
        );
    }
}

#[test]
fn golden_shared_files() {
    let mut golden = golden::Golden::new(CHUNK, "shared");
    let binding = File::Chunk(1).binding(ClusterId(1));
    golden.heading(
        "The header of chunk 1 in cluster 1. An index has a record with a `Slice` for each generation",
    );
    golden.binary::<chunk::Header>(
        |header| binding.record(header),
        |bytes| CHUNK.decode(binding.open(bytes).unwrap().unwrap()).unwrap(),
    );
    let binding = File::Index(1).binding(ClusterId(1));
    golden.heading("The header of index 1 in cluster 1");
    golden.binary::<index::Header>(
        |header| binding.record(header),
        |bytes| CHUNK.decode(binding.open(bytes).unwrap().unwrap()).unwrap(),
    );

    let key: Key = golden::sample();
    golden.heading(&format!(
        "Whole files, padded to 64 bytes. In {key}, ledger 1 has 0 = a and 1 = bb, and ledger 2 has 7 = c and 8 = d with times"
    ));
    let entries = [
        entry(2, 7, "c", 1_800_000_000_000),
        entry(2, 8, "d", 1_800_000_000_003),
        entry(1, 0, "a", 0),
        entry(1, 1, "bb", 0),
    ];
    let confirmed_ends = [(LedgerId(1), Extent { entries: 1, bytes: 1 })].into();
    let contents =
        [(key, Share { entries: entries.iter().map(Entry::to_ref).collect(), confirmed_ends })].into();
    let disk = MemoryDisk::default();
    let archive = Archive::load(&disk, ClusterId(1), Settings::tiny(), &[]).unwrap();
    archive.add_flushed(&disk, contents, None, &|_| Access::Prompt).unwrap();
    archive.write_index(&disk, FIRST_SHARED_GROUP).unwrap();
    for (name, bytes) in disk.files().iter() {
        golden.bytes(name, bytes);
    }
    golden.heading("A kept segment of 64 bytes, whose large entry is 3:0 = ee, and which lacks 3:1 = f. The gap is cut out");
    golden.bytes("its chunk", &kept_segment(key));
    golden.heading("Limits that a reader relies on");
    golden.value("entries in a run", RUN_ENTRIES_MAX);
    golden.value("chunk numbers in a group", GROUP_CHUNKS);
    golden.check();
}

fn kept_segment(key: Key) -> Vec<u8> {
    let entries = [entry(3, 0, "ee", 1_800_000_000_000), entry(3, 1, "f", 1_800_000_000_001)];
    let (disk, segment) = (MemoryDisk::default(), SegmentId(1));
    let archive = Archive::load(&disk, ClusterId(1), Settings::tiny(), &[]).unwrap();
    let large = [&[0xaa; 46][..], &archive.prefix_of(key, &entries[0].to_ref()), b"ee"].concat();
    disk.files().insert(segment.name(), large);
    let placed = vec![Placed { key, ledger: LedgerId(3), id: 0, offset: 46, bytes: 18 }];
    let contents =
        [(key, Share { entries: entries.iter().map(Entry::to_ref).collect(), ..Share::default() })];
    let offer = Offer { segment, length: 64, placed };
    assert!(archive.add_flushed(&disk, contents.into(), Some(&offer), &|_| Access::Prompt).unwrap());
    let (_, mut bytes) = disk.files().pop_first().unwrap();
    let gap = memchr::memmem::rfind(&bytes, &[0; 4096]).unwrap();
    bytes.drain(gap..gap + 4096);
    bytes
}

#[test]
fn golden_own_files() {
    let mut golden = golden::Golden::new(CHUNK, "chunks");
    let key: Key = golden::sample();
    let binding = Binding::of_generation(ClusterId(1), key);
    golden.heading(&format!("A header of {key} in cluster 1. An index file is a sequence of these"));
    golden.binary::<own_file::Header>(
        |header| binding.record(header),
        |bytes| own_file::Header::decode(binding, bytes).unwrap().unwrap(),
    );
    golden.heading("Limits that a reader relies on, and file names");
    golden.value("entries in a run", RUN_ENTRIES_MAX);
    golden.value("files", [own_name(key), own_file::index_name(key)]);
    golden.check();
}
