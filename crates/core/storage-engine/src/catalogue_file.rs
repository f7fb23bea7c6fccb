//! The files that hold a node's [copy of the catalogue](ledger::catalogue_copy).
//!
//! A file only grows, by one frame for each [`Addition`]. A new one is begun beside it, and takes its name once it is
//! whole.
//!
//! | bytes | field |
//! |---|---|
//! | 4 | the length of the body |
//! | 4 | CRC32C of that length |
//! | 4 | CRC32C of the body |
//! | the body | the version of the metadata format, and the addition in postcard |

use std::io::ErrorKind;

use bytes::Buf;
use ledger::catalogue_copy::{Addition, Catalogue, Summary, Write};
use ledger::{Payload, Revision, contents};

use crate::error::{DIRECTORY, DiskResult, fitted};
use crate::{Access, Disk, Fatal, Result};

/// The copy that is kept up to date.
pub const CURRENT: &str = "catalogue";
/// The copy that was current when the store was found to have been restored.
pub const SET_ASIDE: &str = "catalogue.before-restore";
/// The restored store as it was first found, by which a rebuild tells what was changed before and after.
pub const AS_RESTORED: &str = "catalogue.as-restored";
const DRAFT: &str = "catalogue.new";
const HEADER_BYTES: usize = 12;

/// Writes one copy.
#[derive(Debug)]
pub struct Writer {
    file: &'static str,
    length: u64,
}

impl Writer {
    /// Begins a new copy. The last one stays until this one is [saved](Self::save).
    pub fn begin(disk: &dyn Disk) -> Result<Self> {
        disk.remove(DRAFT).or_fatal(DRAFT)?;
        Ok(Self { file: DRAFT, length: 0 })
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
        fitted(disk.write(self.file, offset, &frame, Access::Prompt).or_full(self.file))
    }

    /// Makes all that was added durable, as the current copy. Returns false if the disk has no room.
    pub fn save(&mut self, disk: &dyn Disk) -> Result<bool> {
        self.save_as(disk, CURRENT)
    }

    /// The same, under any of the names.
    pub fn save_as(&mut self, disk: &dyn Disk, file: &'static str) -> Result<bool> {
        disk.sync(self.file).or_fatal(self.file)?;
        if self.file != file {
            if !fitted(disk.rename(self.file, file).or_full(file))? {
                return Ok(false);
            }
            disk.sync_directory().or_fatal(DIRECTORY)?;
            self.file = file;
        }
        Ok(true)
    }
}

/// Keeps the current copy for a rebuild, in place of any that was set aside before. Returns false if the disk has no room.
pub fn set_aside(disk: &dyn Disk, restored_at: Revision) -> Result<bool> {
    let mut writer = Writer { file: CURRENT, length: scan(disk, CURRENT, drop)?.1 };
    Ok(writer.add(disk, &Addition::Restored(restored_at))? && writer.save_as(disk, SET_ASIDE)?)
}

/// Removes the copy that was set aside, for good.
pub fn discard_set_aside(disk: &dyn Disk) -> Result<()> {
    disk.remove(SET_ASIDE).or_fatal(SET_ASIDE)?;
    disk.sync_directory().or_fatal(DIRECTORY)
}

/// How far the copy in this file goes.
pub fn summary(disk: &dyn Disk, file: &str) -> Result<Summary> {
    Ok(scan(disk, file, drop)?.0)
}

/// How far the current copy goes, and the newest write in it.
pub fn last_write(disk: &dyn Disk) -> Result<(Summary, Option<(String, Write)>)> {
    let mut last = None;
    let (summary, _) = scan(disk, CURRENT, |writes| {
        last = writes.into_iter().chain(last.take()).max_by_key(|(_, write)| write.revision);
    })?;
    Ok((summary, last))
}

/// The copy in this file.
pub fn read(disk: &dyn Disk, file: &str) -> Result<Catalogue> {
    let mut catalogue = Catalogue::new();
    scan(disk, file, |writes| catalogue.extend(writes))?;
    Ok(catalogue)
}

/// Also returns where the last intact frame ends.
fn scan(disk: &dyn Disk, file: &str, mut visit: impl FnMut(Vec<(String, Write)>)) -> Result<(Summary, u64)> {
    let (mut summary, mut offset) = (Summary::default(), 0);
    loop {
        let body = match read_frame(disk, file, offset) {
            Frame::Intact(body) => body,
            Frame::End => return Ok((summary, offset)),
            Frame::Damaged => return Ok((Summary { is_damaged: true, ..summary }, offset)),
        };
        offset += (HEADER_BYTES + body.len()) as u64;
        match contents::decode(&body).map_err(Fatal::unreadable(file))? {
            Addition::Page(writes) => visit(writes),
            Addition::Writes(writes, version) => {
                visit(writes);
                summary.version = Some(version);
            }
            Addition::Restored(revision) => summary.restored_at = Some(revision),
        }
    }
}

enum Frame {
    Intact(Vec<u8>),
    /// The file ends before the frame does, as after a crash.
    End,
    Damaged,
}

fn read_frame(disk: &dyn Disk, file: &str, offset: u64) -> Frame {
    let read = |offset, length| match disk.read(file, offset, length, Access::Prompt) {
        Ok(bytes) if bytes.len() == length => Frame::Intact(bytes),
        Err(error) if error.kind() != ErrorKind::NotFound => Frame::Damaged,
        Ok(_) | Err(_) => Frame::End,
    };
    let header = match read(offset, HEADER_BYTES) {
        Frame::Intact(header) => header,
        other => return other,
    };
    let mut fields = &header[..];
    let length = fields.get_u32_le();
    if fields.get_u32_le() != crc32c::crc32c(&header[..4]) {
        return Frame::Damaged;
    }
    let crc = fields.get_u32_le();
    match read(offset + HEADER_BYTES as u64, length as usize) {
        Frame::Intact(body) if crc32c::crc32c(&body) != crc => Frame::Damaged,
        frame => frame,
    }
}

fn encode(addition: &Addition) -> Vec<u8> {
    let Payload { crc, bytes, .. } = contents::encode(addition);
    let length = (bytes.len() as u32).to_le_bytes();
    [&length, &crc32c::crc32c(&length).to_le_bytes(), &crc.to_le_bytes(), &bytes[..]].concat()
}

#[cfg(test)]
mod tests {
    use ledger::catalogue_copy::Version;

    use super::*;
    use crate::MemoryDisk;

    fn write(writer: &mut Writer, disk: &MemoryDisk, revision: u64) {
        let version = Version { revision: Revision(revision), ..Version::default() };
        let write = (revision.to_string(), Write { revision: version.revision, value: Some("x".into()) });
        assert!(writer.add(disk, &Addition::Writes(vec![write], version)).unwrap());
    }

    fn reach(disk: &MemoryDisk) -> (u64, bool) {
        let summary = summary(disk, CURRENT).unwrap();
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
        let torn = &encode(&Addition::Restored(Revision(9)))[..HEADER_BYTES + 1];
        disk.write(CURRENT, writer.length(), torn, Access::Prompt).unwrap();
        assert_eq!(reach(&disk), (2, false));
        disk.write(CURRENT, writer.length() - 1, b"?", Access::Prompt).unwrap();
        assert_eq!(reach(&disk), (1, true));
    }

    #[test]
    fn golden_catalogue_copy() {
        let mut golden = golden::Golden::new(formats::METADATA, "catalogue-copy");
        golden.heading(&format!(
            "A frame of a storage node's files `{CURRENT}`, `{SET_ASIDE}` and `{AS_RESTORED}`"
        ));
        golden.binary::<Addition>(encode, |frame| contents::decode(&frame[HEADER_BYTES..]).unwrap());
        golden.check();
    }
}
