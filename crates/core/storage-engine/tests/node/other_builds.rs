//! Intact bytes that another build wrote stop the node, and are never taken for damage or absence.

use formats::{CHUNK, DATA_DIRECTORY, JOURNAL, Unreadable};
use ledger::LedgerId;
use ledger::protocol::{Read, ReadId, Request, Span};
use storage_engine::{Access, Disk, Fatal, Maintenance, OpenError};

use crate::disk::FaultyDisk;
use crate::rig::{KEY, Rig, setup};

const BATCH_HEADER_BYTES: usize = 28;
const CHUNK_PREFIX_BYTES: usize = 12;

fn files(disk: &FaultyDisk) -> Vec<(Vec<u8>, String)> {
    disk.names("").into_iter().map(|name| (disk.contents(&name), name)).collect()
}

/// Why a node does not start on this disk, which it must leave as it was.
fn refusal_without_change(disk: &FaultyDisk) -> Unreadable {
    let before = files(disk);
    let refusal = storage_engine::Node::open(disk, setup(2), ledger::Time(0)).expect_err("the node started");
    assert!(files(disk) == before, "a file was changed");
    let OpenError::Fatal(Fatal::Unreadable { cause, .. }) = refusal else { panic!("{refusal}") };
    cause
}

fn word(bytes: &[u8], at: usize) -> usize {
    u32::from_le_bytes(*bytes[at..].first_chunk().unwrap()) as usize
}

fn write_identity(disk: &FaultyDisk, fields: &str) {
    let line = format!("{:08x} {fields}\n", crc32c::crc32c(fields.as_bytes()));
    disk.tamper("identity", |bytes| *bytes = line.into());
}

/// A disk whose journal has three batches in one segment.
fn three_batches() -> FaultyDisk {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..3);
    rig.disk
}

/// Rewrites one batch as another build would have written it, checksum and all.
fn rewrite_batch(disk: &FaultyDisk, nth: usize, version: u8, change: impl FnOnce(&mut [u8])) {
    let name =
        disk.names("journal-").into_iter().find(|name| disk.contents(name).starts_with(b"LLJ")).unwrap();
    disk.tamper(&name, |bytes| {
        let start = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"LLJ")).nth(nth).unwrap();
        let end = start + BATCH_HEADER_BYTES + word(bytes, start + 24);
        bytes[start + 3] = b'0' + version;
        change(&mut bytes[start + BATCH_HEADER_BYTES..end]);
        let mut covered = [setup(0).cluster.0.to_le_bytes(), (start as u64).to_le_bytes()].concat();
        covered.extend((version != 1).then_some(version));
        covered.extend(&bytes[start + 8..end]);
        bytes[start + 4..start + 8].copy_from_slice(&crc32c::crc32c(&covered).to_le_bytes());
    });
}

/// A disk on which the `nth` record of the first file of this kind has been rewritten.
fn with_record(kind: &str, nth: usize, version: u8, change: impl FnOnce(&mut [u8])) -> FaultyDisk {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..20);
    rig.churn();
    if kind == ".data" {
        rig = Rig::new();
        crate::own_files::plant(&rig.disk, crate::own_files::WHOLE[0], b"");
    }
    if kind == "chunk-" {
        rig.disk.names("index-").iter().for_each(|name| rig.disk.remove(name).unwrap());
    }
    rig.disk.tamper(&rig.disk.names(kind)[0], |bytes| {
        let start = memchr::memmem::find_iter(bytes, b"LLC").nth(nth).unwrap();
        let bytes = &mut bytes[start..];
        // CRC32C is linear, so the change in the checksum follows from the change in the last bytes that it covers.
        let end = CHUNK_PREFIX_BYTES + word(bytes, 4);
        let tail =
            |bytes: &[u8]| crc32c::crc32c(&[&[bytes[3] - b'0'], &bytes[CHUNK_PREFIX_BYTES..end]].concat());
        let before = tail(bytes);
        bytes[3] = b'0' + version;
        change(&mut bytes[CHUNK_PREFIX_BYTES..end]);
        let crc = word(bytes, 8) as u32 ^ before ^ tail(bytes);
        bytes[8..12].copy_from_slice(&crc.to_le_bytes());
    });
    rig.disk
}

#[test]
fn an_identity_of_another_version_or_layout_is_not_replaced() {
    let disk = three_batches();
    for (fields, found) in [("format=1 cluster=c1 disk=1 node=storage-0", 1), ("format=4", 4)] {
        write_identity(&disk, fields);
        assert_eq!(refusal_without_change(&disk), Unreadable::Version { format: DATA_DIRECTORY, found });
    }
    write_identity(&disk, &format!("format={} laid out in some new way", DATA_DIRECTORY.version));
    assert!(matches!(refusal_without_change(&disk), Unreadable::Undecodable { .. }));
}

#[test]
fn a_journal_of_another_version_is_not_recycled_even_without_an_identity() {
    for version in [JOURNAL.oldest - 1, JOURNAL.version + 1] {
        let disk = three_batches();
        (0..3).for_each(|nth| rewrite_batch(&disk, nth, version, |_| {}));
        let expected = Unreadable::Version { format: JOURNAL, found: version.into() };
        assert_eq!(refusal_without_change(&disk), expected);
        disk.remove("identity").unwrap();
        assert_eq!(refusal_without_change(&disk), expected);
    }
}

#[test]
fn an_unreadable_batch_is_neither_a_gap_nor_a_torn_tail() {
    for nth in 0..3 {
        let disk = three_batches();
        rewrite_batch(&disk, nth, JOURNAL.version, |records| records.fill(0xff));
        assert!(matches!(refusal_without_change(&disk), Unreadable::Undecodable { format: JOURNAL, .. }));
        rewrite_batch(&disk, nth, JOURNAL.version + 1, |_| {});
        assert!(matches!(refusal_without_change(&disk), Unreadable::Version { format: JOURNAL, .. }));
    }
}

#[test]
fn a_flipped_bit_in_a_version_is_damage_and_stops_nothing() {
    let mut rig = Rig::new();
    rig.fill(KEY, 1, 0..20);
    rig.churn();
    for name in [rig.disk.names("journal-"), rig.disk.archived()].concat() {
        rig.disk.tamper(&name, |bytes| bytes[3] ^= 1);
    }
    rig.disk.remove("identity").unwrap();
    rig.after_kill().task(Maintenance::Scrub(KEY));
}

#[test]
fn an_unreadable_record_in_an_index_stops_the_node_before_it_denies_or_rewrites_anything() {
    let span = Span { generation: KEY.generation, ledger: LedgerId(1), entries: 0..1, bytes_max: 1000 };
    let read = Read { id: ReadId(1), shard: KEY.shard, tenure: KEY.tenure, span };
    let uses: [&dyn Fn(&mut Rig); 6] = [
        &|rig| rig.send(Request::Read(vec![read.clone()])),
        &|rig| rig.send_fence(KEY),
        &|rig| rig.start_task(Maintenance::Survey(KEY)),
        &|rig| rig.start_task(Maintenance::Scrub(KEY)),
        &|rig| rig.start_task(Maintenance::Reclaim(KEY, vec![])),
        &|rig| rig.start_task(Maintenance::Drop { key: KEY, successor: KEY }),
    ];
    let disks = [("index-", 1), (".data", 0)].map(|(kind, nth)| {
        [
            with_record(kind, nth, CHUNK.version + 1, |_| {}),
            with_record(kind, nth, CHUNK.version, |fields| fields.fill(0xff)),
        ]
    });
    for disk in disks.as_flattened() {
        for start in uses {
            let mut rig = Rig::open(disk.clone(), setup(2)).unwrap();
            rig.settle();
            start(&mut rig);
            let failure = loop {
                assert!(!rig.jobs.is_empty(), "the node carried on");
                if let Err(failure) = rig.run_job(0) {
                    break failure;
                }
            };
            assert!(failure.to_string().contains("this build reads format 4"), "{failure}");
            assert!(disk.archived().iter().all(|name| rig.disk.contents(name) == disk.contents(name)));
        }
    }
}

#[test]
fn a_directory_without_an_identity_is_not_adopted_over_another_versions_files() {
    for kind in ["chunk-", "index-", ".data"] {
        let disk = with_record(kind, 0, CHUNK.version + 1, |_| {});
        disk.remove("identity").unwrap();
        assert_eq!(
            refusal_without_change(&disk),
            Unreadable::Version { format: CHUNK, found: (CHUNK.version + 1).into() }
        );
    }

    let disk = FaultyDisk::default();
    disk.write("shard-1-generation-1.data", 0, b"LLC1", Access::Prompt).unwrap();
    assert_eq!(refusal_without_change(&disk), Unreadable::Version { format: DATA_DIRECTORY, found: 1 });
}

#[test]
fn watermarks_of_another_version_stop_the_node_before_it_gives_the_disk_an_identity() {
    let disk = FaultyDisk::default();
    let version = DATA_DIRECTORY.version + 1;
    let fields = [0; 12];
    let crc = crc32c::crc32c(&[&setup(0).cluster.0.to_le_bytes()[..], &[version], &fields].concat());
    let file = [&b"LLW"[..], &[b'0' + version], &crc.to_le_bytes(), &fields].concat();
    disk.write("watermarks.0", 0, &file, Access::Prompt).unwrap();
    let expected = Unreadable::Version { format: DATA_DIRECTORY, found: version.into() };
    assert_eq!(refusal_without_change(&disk), expected);
}

#[test]
fn a_directory_is_closed_to_earlier_builds_even_if_the_disk_is_full() {
    let disk = Rig::new().disk;
    let fields = format!("format=2 cluster={} disk={} node=storage-0", setup(1).cluster, setup(1).fresh_disk);
    write_identity(&disk, &fields);
    disk.capacity.set(Some(disk.used_bytes()));
    let rig = Rig::open(disk, setup(2)).unwrap();
    assert_eq!(rig.node.seat().disk, setup(1).fresh_disk);
    let identity = String::from_utf8(rig.disk.after_power_cut(1).contents("identity")).unwrap();
    assert!(identity.contains(&format!("format={} ", DATA_DIRECTORY.version)), "{identity}");
}
