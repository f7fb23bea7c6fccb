//! Keeping each shard's watermark, and the notes of roll calls, on the disk. There they outlive restarts and the
//! generations' own data.
//!
//! All of them are written at once, to one of two files in turn, so a torn write leaves the other file whole.
//! A file is overwritten in place, which takes one sync and seldom any room.
//!
//! | bytes | field |
//! |---|---|
//! | 4 | `LLW`, and the version counted from ASCII `0` |
//! | 4 | CRC32C of the cluster, the version and all that follows |
//! | 8 | the number of the save, which picks the file |
//! | 4 | the length of the rest |
//! | the rest | the notes, the watermarks, and the ended pledges if there are any, in postcard |
//!
//! Every version keeps the first twenty bytes, so that any build can tell another version's file from a damaged one.

use bytes::{Buf, BufMut};
use formats::{DATA_DIRECTORY, Unreadable};
use ledger::replica::Replica;
use ledger::roll_call::Notes;
use ledger::{ClusterId, Incarnation, Key, RollCallId};

use crate::disk::salvage;
use crate::error::{DIRECTORY, DiskResult, WriteError};
use crate::{Access, Disk, Fatal, Result};

const FILES: [&str; 2] = ["watermarks.0", "watermarks.1"];
const MAGIC: &[u8; 3] = b"LLW";
const HEADER_BYTES: usize = 20;

/// What follows the header.
type Contents = (Notes, Vec<Key>);

/// Decides when the [`Replica`]'s watermarks and notes are saved.
#[derive(Debug, Default)]
pub(crate) struct Watermarks {
    cluster: ClusterId,
    next_number: u64,
    /// The value of [`Replica::changes`] that the last save covered, or would have if it had fitted.
    changes_saved: u64,
    /// The last save found no room.
    is_behind: bool,
    /// Some save that is on the disk holds a signature.
    has_signature: bool,
    is_saving: bool,
    /// Whether this process has made each file's name durable.
    is_named: [bool; 2],
    lengths: [u64; 2],
}

/// One write of all the watermarks.
#[derive(Debug)]
pub(crate) struct Save {
    file: usize,
    is_new_file: bool,
    changes: u64,
    has_signature: bool,
    bytes: Vec<u8>,
}

impl Watermarks {
    /// Also returns a replica that knows what the disk holds. A damaged file counts for nothing.
    pub fn load(
        disk: &dyn Disk,
        cluster: ClusterId,
        listing: &[(String, u64)],
        incarnation: Incarnation,
    ) -> Result<(Self, Replica)> {
        let length_of = |file| listing.iter().find(|(name, _)| name == file).map_or(0, |(_, length)| *length);
        let lengths = FILES.map(length_of);
        let mut saves = Vec::new();
        for (name, length) in listing.iter().filter(|(name, _)| FILES.contains(&name.as_str())) {
            // The last process may have ended before its sync, and the other file is about to be overwritten.
            disk.sync(name).or_fatal(name)?;
            let (bytes, _) = salvage(disk, name, 0, *length as usize, Access::Prompt);
            saves.extend(decode(cluster, &bytes).map_err(Fatal::unreadable(name))?);
        }
        let newest = saves.into_iter().max_by_key(|(number, _)| *number);
        let next_number = newest.as_ref().map_or(0, |(number, _)| number.saturating_add(1));
        let (_, (notes, keys)) = newest.unwrap_or_default();
        let has_signature = notes.signed != RollCallId::NONE;
        let mut replica = Replica::new(incarnation, notes);
        for key in keys {
            replica.observe(key);
        }
        Ok((
            Self {
                cluster,
                next_number,
                changes_saved: replica.changes(),
                has_signature,
                lengths,
                ..Self::default()
            },
            replica,
        ))
    }

    /// Whether nothing need wait any more for so many of the replica's changes. A full disk holds nothing back,
    /// since it must still serve takeovers and delete files; those changes stay in memory until there is room.
    pub fn covers(&self, changes: u64) -> bool {
        changes <= self.changes_saved
    }

    /// Until it has, the disk counts as empty, since a restart would find it so.
    pub fn has_signature(&self) -> bool {
        self.has_signature
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn file_bytes(&self) -> u64 {
        self.lengths.iter().sum()
    }

    pub fn start_save(&mut self, replica: &Replica, may_grow: bool) -> Option<Save> {
        if self.is_saving || (self.covers(replica.changes()) && !(self.is_behind && may_grow)) {
            return None;
        }
        self.is_saving = true;
        let file = (self.next_number % 2) as usize;
        let bytes = encode(self.cluster, self.next_number, &(replica.notes().clone(), replica.watermarks()));
        let has_signature = replica.notes().signed != RollCallId::NONE;
        Some(Save {
            file,
            has_signature,
            is_new_file: !self.is_named[file],
            changes: replica.changes(),
            bytes,
        })
    }

    pub fn finish_save(&mut self, save: &Save, fitted: bool) {
        assert!(self.is_saving && self.changes_saved <= save.changes, "saves take turns");
        self.is_saving = false;
        self.is_behind = !fitted;
        self.changes_saved = save.changes;
        if fitted {
            self.has_signature = save.has_signature;
            self.is_named[save.file] = true;
            self.lengths[save.file] = self.lengths[save.file].max(save.bytes.len() as u64);
            self.next_number = self.next_number.wrapping_add(1);
        }
    }
}

impl Save {
    pub fn run(&self, disk: &dyn Disk) -> Result<(), WriteError> {
        let name = FILES[self.file];
        disk.write(name, 0, &self.bytes, Access::Prompt).or_full(name)?;
        disk.sync(name).or_fatal(name)?;
        if self.is_new_file {
            disk.sync_directory().or_fatal(DIRECTORY)?;
        }
        Ok(())
    }
}

fn encode(cluster: ClusterId, number: u64, contents: &Contents) -> Vec<u8> {
    let mut rest = postcard::to_stdvec(contents).expect("writing to memory cannot fail");
    let (Notes { pledges_ended, .. }, _) = contents;
    if !pledges_ended.is_empty() {
        rest = postcard::to_extend(pledges_ended, rest).expect("writing to memory cannot fail");
    }
    let mut fields = Vec::with_capacity(HEADER_BYTES + rest.len());
    fields.put_u64_le(number);
    fields.put_u32_le(rest.len() as u32);
    fields.extend(rest);
    let crc = checksum(cluster, DATA_DIRECTORY.version, &fields);
    [MAGIC, &[b'0' + DATA_DIRECTORY.version][..], &crc.to_le_bytes(), &fields].concat()
}

/// Fails if this is a file of watermarks, intact and unreadable. The next save would overwrite it.
pub(crate) fn check_format(disk: &dyn Disk, cluster: ClusterId, name: &str, length: u64) -> Result<()> {
    if !FILES.contains(&name) {
        return Ok(());
    }
    let (bytes, _) = salvage(disk, name, 0, length as usize, Access::Prompt);
    decode(cluster, &bytes).map(drop).map_err(Fatal::unreadable(name))
}

/// `None` if the file is damaged.
fn decode(cluster: ClusterId, bytes: &[u8]) -> Result<Option<(u64, Contents)>, Unreadable> {
    let Some(mut header) = bytes.get(..HEADER_BYTES).and_then(|header| header.strip_prefix(MAGIC)) else {
        return Ok(None);
    };
    let version = header.get_u8().wrapping_sub(b'0');
    let crc = header.get_u32_le();
    let number = header.get_u64_le();
    let end = HEADER_BYTES + header.get_u32_le() as usize;
    if bytes.get(8..end).is_none_or(|fields| checksum(cluster, version, fields) != crc) {
        return Ok(None);
    }
    DATA_DIRECTORY.check(version)?;
    let ((mut notes, keys), rest): (Contents, _) = DATA_DIRECTORY.take(&bytes[HEADER_BYTES..end])?;
    if !rest.is_empty() {
        notes.pledges_ended = DATA_DIRECTORY.decode(rest)?;
    }
    Ok(Some((number, (notes, keys))))
}

fn checksum(cluster: ClusterId, version: u8, fields: &[u8]) -> u32 {
    let context = crc32c::crc32c_append(crc32c::crc32c(&cluster.0.to_le_bytes()), &[version]);
    crc32c::crc32c_append(context, fields)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_watermarks() {
        let mut golden = golden::Golden::new(formats::DATA_DIRECTORY, "watermarks");
        let contents: Contents = golden::sample();
        let bytes = encode(ClusterId(4), 5, &contents);
        golden.heading(&format!("The files {FILES:?}"));
        golden.bytes(format!("Save 5 of cluster 4, with {contents:?}"), &bytes);
        let mut longer = contents.clone();
        longer.0.pledges_ended = golden::sample();
        let longer_bytes = encode(ClusterId(4), 5, &longer);
        golden.bytes(format!("The same, with the ended pledges {:?}", longer.0.pledges_ended), &longer_bytes);
        golden.check();
        assert_eq!(decode(ClusterId(4), &longer_bytes), Ok(Some((5, longer))));
        assert_eq!(decode(ClusterId(4), &bytes), Ok(Some((5, contents))));
        assert_eq!(decode(ClusterId(5), &bytes), Ok(None));
        assert_eq!(decode(ClusterId(4), &bytes[..bytes.len() - 1]), Ok(None));
    }

    #[test]
    fn a_file_of_another_version_is_refused_and_a_flipped_version_is_damage() {
        let mut bytes = encode(ClusterId(4), 5, &Contents::default());
        bytes[3] += 1;
        assert_eq!(decode(ClusterId(4), &bytes), Ok(None));

        let crc = checksum(ClusterId(4), 4, &bytes[8..]);
        bytes[4..8].copy_from_slice(&crc.to_le_bytes());
        assert_eq!(
            decode(ClusterId(4), &bytes),
            Err(Unreadable::Version { format: DATA_DIRECTORY, found: 4 })
        );
    }
}
