//! Where a member's Raft log ends, read from etcd's write-ahead log.
//!
//! etcd has no API for this, least of all while it is stopped. The format has stood since etcd 3.0:
//! numbered files of length-prefixed protobuf records, under one running CRC32C.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ledger::WallTime;
use prost::Message;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};

/// Ordered as Raft orders logs: the greatest holds every committed entry that any of the others holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: u64,
    pub index: u64,
}

/// Far more elections than a backup that is copied while the member runs can miss.
const TERMS_PER_LEAP: u64 = 100_000;
const SECTOR: usize = 512;
/// More than etcd is let take in one request.
const RECORD_BYTES_MAX: u64 = 10 << 20;

const ENTRY: i64 = 2;
const STATE: i64 = 3;
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;

#[derive(Message)]
struct Record {
    #[prost(int64, tag = 1)]
    kind: i64,
    #[prost(uint32, tag = 2)]
    crc: u32,
    #[prost(bytes, tag = 3)]
    data: Vec<u8>,
}

#[derive(Message)]
struct Entry {
    /// Zero for a write, and anything else for a change of members.
    #[prost(int32, tag = 1)]
    kind: i32,
    #[prost(uint64, tag = 2)]
    term: u64,
    #[prost(uint64, tag = 3)]
    index: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = 1)]
    index: u64,
    #[prost(uint64, tag = 2)]
    term: u64,
}

#[derive(Clone, Copy, Message)]
struct HardState {
    #[prost(uint64, tag = 1)]
    term: u64,
    #[prost(uint64, tag = 2)]
    vote: u64,
    #[prost(uint64, tag = 3)]
    commit: u64,
}

/// Oldest first.
fn files(etcd_dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files: Vec<_> = match fs::read_dir(etcd_dir.join("member/wal")) {
        Ok(files) => files.map(|file| Ok(file?.path())).collect::<io::Result<_>>()?,
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        Err(error) => return Err(error),
    };
    files.retain(|file| file.extension().is_some_and(|extension| extension == "wal"));
    files.sort();
    Ok(files)
}

/// Zero if there is no log.
pub fn log_end(etcd_dir: &Path) -> io::Result<LogEnd> {
    let mut files = files(etcd_dir)?;
    let (mut entry, mut snapshot) = (None, LogEnd::default());
    while let (None, Some(file)) = (entry, files.pop()) {
        let (mut file, mut crc) = (BufReader::new(File::open(file)?), 0);
        while let Some(record) = next_record(&mut file, &mut crc)? {
            match record.kind {
                // Not the greatest but the last: a new leader may have cut the log back.
                ENTRY => {
                    let Entry { term, index, .. } = Entry::decode(record.data.as_slice())?;
                    entry = Some(LogEnd { term, index });
                }
                SNAPSHOT => {
                    let Snapshot { term, index } = Snapshot::decode(record.data.as_slice())?;
                    snapshot = snapshot.max(LogEnd { term, index });
                }
                _ => {}
            }
        }
    }
    Ok(entry.unwrap_or_default().max(snapshot))
}

/// The index of the last change of members since the cluster was founded. Zero if the log has none.
pub fn last_change_of_members(etcd_dir: &Path) -> io::Result<u64> {
    let mut last = 0;
    for file in files(etcd_dir)? {
        let (mut file, mut crc) = (BufReader::new(File::open(file)?), 0);
        while let Some(record) = next_record(&mut file, &mut crc)? {
            if record.kind == ENTRY
                && let Entry { kind: 1.., term: 2.., index } = Entry::decode(record.data.as_slice())?
            {
                last = index;
            }
        }
    }
    Ok(last)
}

/// Whether etcd has created its log and written no entry. A log that is merely damaged has more bytes than that.
pub fn is_unwritten(etcd_dir: &Path) -> io::Result<bool> {
    const HEADER_BYTES_MAX: usize = 256;
    let [only] = &files(etcd_dir)?[..] else { return Ok(false) };
    Ok(log_end(etcd_dir)? == LogEnd::default()
        && fs::read(only)?.iter().skip(HEADER_BYTES_MAX).all(|&byte| byte == 0))
}

/// Marks the whole log of a stopped member as committed.
///
/// A member that goes on alone keeps only what its log marks so, and that mark trails the writes that
/// were acknowledged. With no other member left, to commit the rest contradicts nobody.
pub fn commit_all(etcd_dir: &Path) -> io::Result<()> {
    let end = log_end(etcd_dir)?;
    let tail = Tail::read(files(etcd_dir)?.last().ok_or(io::ErrorKind::NotFound)?)?;
    let state = HardState { term: tail.state.term.max(end.term), commit: end.index, ..tail.state };
    tail.append(&state)
}

/// Takes a stopped member far beyond every Raft term in which the store has answered. Raft always permits that.
///
/// A restored store then answers in no term that it remembers as vouched for, and a leader that was frozen finds no
/// follower. The clock gets beyond the terms that a restored log has forgotten. Members that start in the same second
/// take the same term, and need no extra election.
pub fn leap_term(etcd_dir: &Path, now: WallTime) -> io::Result<()> {
    let Some(path) = files(etcd_dir)?.pop() else { return Ok(()) };
    let tail = Tail::read(&path)?;
    // To write over damage would hide it from etcd, and destroy the records behind it.
    if tail.is_damaged()? {
        return Ok(());
    }
    let leaps = tail.state.term.max(log_end(etcd_dir)?.term) / TERMS_PER_LEAP;
    let seconds = (now.0 / 1000).min(u32::MAX.into());
    let state = HardState { term: (leaps + 1).max(seconds) * TERMS_PER_LEAP, vote: 0, ..tail.state };
    tail.append(&state)
}

/// Where the intact records of the newest file end.
struct Tail {
    file: File,
    offset: u64,
    crc: u32,
    state: HardState,
}

impl Tail {
    fn read(path: &Path) -> io::Result<Self> {
        let mut reader = BufReader::new(File::options().read(true).write(true).open(path)?);
        let (mut state, mut running_crc, mut crc, mut offset) = (HardState::default(), 0, 0, 0);
        while let Some(record) = next_record(&mut reader, &mut running_crc)? {
            crc = running_crc;
            offset = reader.stream_position()?;
            if record.kind == STATE {
                state = HardState::decode(record.data.as_slice())?;
            }
        }
        Ok(Self { file: reader.into_inner(), offset, crc, state })
    }

    /// Whether a bad record follows that no power cut explains. A torn one is short, or has a sector of zeros.
    fn is_damaged(&self) -> io::Result<bool> {
        let mut rest = Vec::new();
        (&self.file).seek(SeekFrom::Start(self.offset))?;
        (&self.file).read_to_end(&mut rest)?;
        let Some((frame, rest)) = rest.split_first_chunk() else { return Ok(self.offset == 0) };
        let (length, padding) = split_frame(u64::from_le_bytes(*frame));
        let Some(record) = rest.get(..(length + padding) as usize) else {
            return Ok(length > RECORD_BYTES_MAX);
        };
        let (first, others) = record.split_at(record.len().min(SECTOR - (self.offset as usize + 8) % SECTOR));
        let mut sectors = [first].into_iter().chain(others.chunks(SECTOR));
        Ok(self.offset == 0 || !sectors.any(|sector| sector.iter().all(|&byte| byte == 0)))
    }

    fn append(self, state: &HardState) -> io::Result<()> {
        let data = state.encode_to_vec();
        let mut record =
            Record { kind: STATE, crc: crc32c::crc32c_append(self.crc, &data), data }.encode_to_vec();
        let (length, padding) = (record.len() as u64, record.len().wrapping_neg() as u64 % 8);
        let frame = if padding == 0 { length } else { length | (0x80 | padding) << 56 };
        record.resize((length + padding) as usize, 0);

        let reserved = self.file.metadata()?.len();
        self.file.set_len(self.offset)?;
        self.file.write_all_at(&[&frame.to_le_bytes(), record.as_slice()].concat(), self.offset)?;
        // etcd syncs faster into room that is reserved, and works without it.
        _ = fallocate(&self.file, FallocateFlags::empty(), 0, reserved);
        self.file.sync_all()
    }
}

/// The length of a record, and of its padding.
fn split_frame(frame: u64) -> (u64, u64) {
    (frame & (u64::MAX >> 8), (frame >> 56) & 7)
}

/// `None` at the end of the file, at its preallocated zeros, and at a torn record.
fn next_record(file: &mut impl Read, crc: &mut u32) -> io::Result<Option<Record>> {
    let mut read = |bytes: u64| {
        let mut buffer = Vec::new();
        file.by_ref().take(bytes).read_to_end(&mut buffer).map(|_| buffer)
    };
    let Ok(frame) = read(8)?.try_into().map(u64::from_le_bytes) else { return Ok(None) };
    let (length, padding) = split_frame(frame);
    let Ok(record) = Record::decode(read(length)?.as_slice()) else { return Ok(None) };
    read(padding)?;
    *crc = if record.kind == CHECKSUM { record.crc } else { crc32c::crc32c_append(*crc, &record.data) };
    Ok((length > 0 && *crc == record.crc).then_some(record))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: WallTime = WallTime(1_800_000_000_000);

    /// A log of a few records, in each of which the member has voted in term 7.
    fn log() -> (tempfile::TempDir, PathBuf) {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("member/wal/0-0.wal");
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, [0; 4096]).unwrap();
        for commit in 1..=4 {
            Tail::read(&path).unwrap().append(&HardState { term: 7, vote: 3, commit }).unwrap();
        }
        (dir, path)
    }

    fn state_after_a_leap(dir: &Path, now: WallTime) -> (u64, u64, u64) {
        leap_term(dir, now).unwrap();
        let HardState { term, vote, commit } = Tail::read(&files(dir).unwrap()[0]).unwrap().state;
        (term, vote, commit)
    }

    #[test]
    fn the_term_leaps_whatever_the_clock_says() {
        let (dir, path) = log();
        assert_eq!(state_after_a_leap(dir.path(), WallTime(0)), (TERMS_PER_LEAP, 0, 4));
        let by_the_clock = 1_800_000_000 * TERMS_PER_LEAP;
        assert_eq!(state_after_a_leap(dir.path(), NOW).0, by_the_clock);
        assert_eq!(state_after_a_leap(dir.path(), NOW).0, by_the_clock + TERMS_PER_LEAP);
        assert!(state_after_a_leap(dir.path(), WallTime(u64::MAX)).0 < 1 << 50);
        assert_eq!(fs::metadata(path).unwrap().len(), 4096);
    }

    #[test]
    fn a_leap_replaces_a_torn_record_and_leaves_a_damaged_one() {
        let (dir, path) = log();
        let Tail { file, offset, .. } = Tail::read(&path).unwrap();
        file.write_all_at(&[&2000u64.to_le_bytes()[..], &[9; 600]].concat(), offset).unwrap();
        assert_eq!(state_after_a_leap(dir.path(), WallTime(0)), (TERMS_PER_LEAP, 0, 4));

        file.write_all_at(&[0xff], offset / 2 + 12).unwrap();
        let damaged = fs::read(&path).unwrap();
        leap_term(dir.path(), NOW).unwrap();
        assert!(fs::read(&path).unwrap() == damaged);
    }
}
