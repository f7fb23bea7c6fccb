//! Where a member's Raft log ends, read from etcd's write-ahead log.
//!
//! etcd has no API for this, least of all while it is stopped. The format has stood since etcd 3.0:
//! numbered files of length-prefixed protobuf records, under one running CRC32C.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use prost::Message;
use serde::{Deserialize, Serialize};

/// Ordered as Raft orders logs: the greatest holds every committed entry that any of the others holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: u64,
    pub index: u64,
}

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

#[derive(Message)]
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
                    let Entry { term, index } = Entry::decode(record.data.as_slice())?;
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
    let path = files(etcd_dir)?.pop().ok_or(io::ErrorKind::NotFound)?;
    let mut reader = BufReader::new(File::options().read(true).write(true).open(path)?);
    let (mut state, mut running_crc, mut crc, mut offset) = (HardState::default(), 0, 0, 0);
    while let Some(record) = next_record(&mut reader, &mut running_crc)? {
        crc = running_crc;
        offset = reader.stream_position()?;
        if record.kind == STATE {
            state = HardState::decode(record.data.as_slice())?;
        }
    }
    let data = HardState { term: state.term.max(end.term), commit: end.index, ..state }.encode_to_vec();
    let mut record = Record { kind: STATE, crc: crc32c::crc32c_append(crc, &data), data }.encode_to_vec();
    let (length, padding) = (record.len() as u64, record.len().wrapping_neg() as u64 % 8);
    let frame = if padding == 0 { length } else { length | (0x80 | padding) << 56 };
    record.resize((length + padding) as usize, 0);

    let file = reader.into_inner();
    file.set_len(offset)?;
    file.write_all_at(&[&frame.to_le_bytes(), record.as_slice()].concat(), offset)?;
    file.sync_all()
}

/// `None` at the end of the file, at its preallocated zeros, and at a torn record.
fn next_record(file: &mut impl Read, crc: &mut u32) -> io::Result<Option<Record>> {
    let mut read = |bytes: u64| {
        let mut buffer = Vec::new();
        file.by_ref().take(bytes).read_to_end(&mut buffer).map(|_| buffer)
    };
    let Ok(frame) = read(8)?.try_into().map(u64::from_le_bytes) else { return Ok(None) };
    let (length, padding) = (frame & (u64::MAX >> 8), (frame >> 56) & 7);
    let Ok(record) = Record::decode(read(length)?.as_slice()) else { return Ok(None) };
    read(padding)?;
    *crc = if record.kind == CHECKSUM { record.crc } else { crc32c::crc32c_append(*crc, &record.data) };
    Ok((length > 0 && *crc == record.crc).then_some(record))
}
