//! The file that holds a node's [copy of the catalogue](ledger::catalogue_copy).
//!
//! A file only grows, by one frame for each [`Addition`]. A new one is begun beside it, and takes its name once it is
//! whole.
//!
//! A power cut may tear the frame that was not synced yet, and that must not pass for damage. So each sync is followed by
//! an empty frame, which the next one overwrites. A bad frame is damage only if some intact one comes after it.
//!
//! | bytes | field |
//! |---|---|
//! | 4 | the length of the body |
//! | 4 | CRC32C of that length |
//! | 4 | CRC32C of the body |
//! | the body | the version of the metadata format, and the addition in postcard |

mod compaction;

use std::io::ErrorKind;

use bytes::Buf;
use ledger::catalogue_copy::{Addition, Catalogue, Summary, Version, Write};
use ledger::{Payload, contents};

pub use self::compaction::{Compaction, Step};
use crate::error::{DIRECTORY, DiskResult, fitted};
use crate::{Access, Disk, Fatal, Result};

const CURRENT: &str = "catalogue";
const DRAFT: &str = "catalogue.new";
const HEADER_BYTES: usize = 12;
const SEARCH_BYTES: usize = 1 << 20;

/// Writes one copy.
#[derive(Debug)]
pub struct Writer {
    file: &'static str,
    length: u64,
    /// The length at which the file first had a whole copy.
    first_length: u64,
    version: Option<Version>,
}

/// What a pass over the current file has found.
#[derive(Debug, Default)]
pub struct Scan {
    /// How far the copy goes.
    pub summary: Summary,
    /// Where its intact frames end, and where the first whole copy did.
    length: u64,
    first_length: u64,
}

impl Writer {
    /// Begins a new copy. The last one stays until this one is [saved](Self::save).
    pub fn begin(disk: &dyn Disk) -> Result<Self> {
        disk.remove(DRAFT).or_fatal(DRAFT)?;
        Ok(Self { file: DRAFT, length: 0, first_length: 0, version: None })
    }

    /// Goes on with the copy that an earlier run has left, unless that is missing or damaged.
    pub fn resume(disk: &dyn Disk, found: Scan) -> Result<Option<Self>> {
        let Scan { summary: Summary { version, is_damaged }, length, first_length } = found;
        if version.is_none() || is_damaged {
            return Ok(None);
        }
        disk.remove(DRAFT).or_fatal(DRAFT)?;
        // That run may have died before a sync, and a power cut must not tear a frame that has others after it.
        disk.sync(CURRENT).or_fatal(CURRENT)?;
        disk.sync_directory().or_fatal(DIRECTORY)?;
        Ok(Some(Self { file: CURRENT, length, first_length, version }))
    }

    /// How long the file was when it first had a whole copy.
    pub fn first_length(&self) -> u64 {
        self.first_length
    }

    /// How long the file is.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// Returns false if the disk has no room. The writer is then of no more use.
    pub fn add(&mut self, disk: &dyn Disk, addition: &Addition) -> Result<bool> {
        let frame = encode(addition);
        let offset = self.length;
        self.length += frame.len() as u64;
        if let Addition::Writes(_, version) = addition
            && self.version.replace(*version).is_none()
        {
            self.first_length = self.length;
        }
        fitted(disk.write(self.file, offset, &frame, Access::Prompt).or_full(self.file))
    }

    /// Makes all that was added durable, as the current copy. Returns false if the disk has no room. From then on, it must
    /// follow each addition.
    pub fn save(&mut self, disk: &dyn Disk) -> Result<bool> {
        disk.sync(self.file).or_fatal(self.file)?;
        if self.file != CURRENT {
            if !fitted(disk.rename(self.file, CURRENT).or_full(CURRENT))? {
                return Ok(false);
            }
            disk.sync_directory().or_fatal(DIRECTORY)?;
            self.file = CURRENT;
        }
        let empty = encode(&Addition::Writes(Vec::new(), self.version.expect("only a whole copy is saved")));
        fitted(disk.write(CURRENT, self.length, &empty, Access::Prompt).or_full(CURRENT))
    }
}

/// How far the copy goes.
pub fn summary(disk: &dyn Disk) -> Result<Summary> {
    Ok(scan(disk, drop)?.summary)
}

/// The same, and the copy.
pub fn read(disk: &dyn Disk) -> Result<(Summary, Catalogue)> {
    let mut catalogue = Catalogue::new();
    Ok((scan(disk, |writes| catalogue.extend(writes))?.summary, catalogue))
}

/// Visits the writes in the order in which they were added, without holding them all.
pub fn scan(disk: &dyn Disk, mut visit: impl FnMut(Vec<(String, Write)>)) -> Result<Scan> {
    let mut found = Scan::default();
    loop {
        let body = match read_frame(disk, found.length) {
            Frame::Intact(body) => body,
            Frame::End => return Ok(found),
            // The file had its first version before it got its name.
            Frame::Bad if found.summary.version.is_some() && !may_have_frame_after(disk, found.length) => {
                return Ok(found);
            }
            Frame::Bad | Frame::Unreadable => {
                found.summary.is_damaged = true;
                return Ok(found);
            }
        };
        found.length += (HEADER_BYTES + body.len()) as u64;
        match contents::decode(&body).map_err(Fatal::unreadable(CURRENT))? {
            Addition::Page(writes) => visit(writes),
            Addition::Writes(writes, version) => {
                visit(writes);
                if found.summary.version.replace(version).is_none() {
                    found.first_length = found.length;
                }
            }
            Addition::Restored(_) => {}
        }
    }
}

/// The bad frame's length may be wrong too, so every later place is tried.
fn may_have_frame_after(disk: &dyn Disk, bad: u64) -> bool {
    let mut start = bad + 1;
    loop {
        let Ok(bytes) = disk.read(CURRENT, start, SEARCH_BYTES + HEADER_BYTES - 1, Access::Prompt) else {
            return true;
        };
        for (offset, header) in (start..).zip(bytes.windows(HEADER_BYTES)) {
            if parse_header(header).is_some() && matches!(read_frame(disk, offset), Frame::Intact(_)) {
                return true;
            }
        }
        if bytes.len() < SEARCH_BYTES {
            return false;
        }
        start += SEARCH_BYTES as u64;
    }
}

enum Frame {
    Intact(Vec<u8>),
    /// The file ends before the frame does, as after a crash.
    End,
    Bad,
    Unreadable,
}

fn read_frame(disk: &dyn Disk, offset: u64) -> Frame {
    let read = |offset, length| match disk.read(CURRENT, offset, length, Access::Prompt) {
        Ok(bytes) if bytes.len() == length => Frame::Intact(bytes),
        Err(error) if error.kind() != ErrorKind::NotFound => Frame::Unreadable,
        Ok(_) | Err(_) => Frame::End,
    };
    let header = match read(offset, HEADER_BYTES) {
        Frame::Intact(header) => header,
        other => return other,
    };
    let Some((length, crc)) = parse_header(&header) else { return Frame::Bad };
    match read(offset + HEADER_BYTES as u64, length as usize) {
        Frame::Intact(body) if crc32c::crc32c(&body) != crc => Frame::Bad,
        frame => frame,
    }
}

/// The body's length and checksum.
fn parse_header(header: &[u8]) -> Option<(u32, u32)> {
    let mut fields = header;
    let length = fields.get_u32_le();
    (fields.get_u32_le() == crc32c::crc32c(&header[..4])).then(|| (length, fields.get_u32_le()))
}

fn encode(addition: &Addition) -> Vec<u8> {
    let Payload { crc, bytes, .. } = contents::encode(addition);
    let length = (bytes.len() as u32).to_le_bytes();
    [&length, &crc32c::crc32c(&length).to_le_bytes(), &crc.to_le_bytes(), &bytes[..]].concat()
}

#[cfg(test)]
mod tests {
    use ledger::Revision;

    use super::*;
    use crate::MemoryDisk;

    fn write(writer: &mut Writer, disk: &MemoryDisk, revision: u64) {
        let version = Version { revision: Revision(revision), ..Version::default() };
        let write = (revision.to_string(), Write { revision: version.revision, value: Some("x".into()) });
        assert!(writer.add(disk, &Addition::Writes(vec![write], version)).unwrap());
    }

    fn reach(disk: &MemoryDisk) -> (u64, bool) {
        let summary = summary(disk).unwrap();
        (summary.version.unwrap().revision.0, summary.is_damaged)
    }

    #[test]
    fn a_copy_outlives_an_unfinished_successor_and_a_torn_end_and_admits_damage() {
        let disk = MemoryDisk::default();
        let mut writer = Writer::begin(&disk).unwrap();
        write(&mut writer, &disk, 1);
        write(&mut writer, &disk, 2);
        assert!(writer.save(&disk).unwrap());
        write(&mut Writer::begin(&disk).unwrap(), &disk, 3);
        let torn =
            &encode(&Addition::Page(vec![("x".repeat(99), Write { revision: Revision(9), value: None })]));
        disk.write(CURRENT, writer.length(), &torn[..HEADER_BYTES + 1], Access::Prompt).unwrap();
        assert_eq!(reach(&disk), (2, false));
        assert!(writer.save(&disk).unwrap());
        disk.write(CURRENT, writer.length() - 1, b"?", Access::Prompt).unwrap();
        assert_eq!(reach(&disk), (1, true));
    }

    #[test]
    fn a_hole_anywhere_in_the_last_frame_is_damage_only_if_that_was_synced() {
        for (hole, is_synced) in (0..HEADER_BYTES as u64 + 8).flat_map(|hole| [(hole, false), (hole, true)]) {
            let disk = MemoryDisk::default();
            let mut writer = Writer::begin(&disk).unwrap();
            write(&mut writer, &disk, 1);
            assert!(writer.save(&disk).unwrap());
            let start = writer.length();
            write(&mut writer, &disk, 2);
            assert!(!is_synced || writer.save(&disk).unwrap());
            disk.write(CURRENT, start + hole, b"??", Access::Prompt).unwrap();
            assert_eq!(reach(&disk), (1, is_synced), "at {hole}");
        }
    }

    #[test]
    fn a_copy_goes_on_over_a_torn_end_but_not_over_damage() {
        let disk = MemoryDisk::default();
        let resume = || Writer::resume(&disk, scan(&disk, drop).unwrap()).unwrap();
        assert!(resume().is_none());
        let mut writer = Writer::begin(&disk).unwrap();
        write(&mut writer, &disk, 1);
        assert!(writer.save(&disk).unwrap());
        disk.write(CURRENT, writer.length(), &[b'?'; 500], Access::Prompt).unwrap();
        for revision in 2..=4 {
            let mut resumed = resume().unwrap();
            assert_eq!(resumed.first_length(), writer.length());
            write(&mut resumed, &disk, revision);
            assert!(resumed.save(&disk).unwrap());
            assert_eq!((reach(&disk), read(&disk).unwrap().1.len() as u64), ((revision, false), revision));
        }
        disk.write(CURRENT, writer.length(), b"??", Access::Prompt).unwrap();
        assert!(resume().is_none());
    }

    #[test]
    fn golden_catalogue_copy() {
        let mut golden = golden::Golden::new(formats::METADATA, "catalogue-copy");
        golden.heading(&format!("A frame of a storage node's file `{CURRENT}`"));
        golden.binary::<Addition>(encode, |frame| contents::decode(&frame[HEADER_BYTES..]).unwrap());
        golden.check();
    }
}
