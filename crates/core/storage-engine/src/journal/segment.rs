//! The journal's files.
//!
//! A segment is written out in full before its first use, because a sync that must also record a file's growth
//! costs twice as much. Its number is its file name, and each batch's checksum covers that number. So renaming a
//! segment invalidates every batch in it, and one rename is both the checkpoint and the recycling.
//!
//! One that is written [in bulk](super::bulk) is used only once, so it is given its room and no zeros.

use super::large::Placed;
use crate::aligned::Aligned;
use crate::error::{DIRECTORY, DiskResult, WriteError};
use crate::{Access, Disk};

const DRAFT: &str = "journal.new";
/// Small enough that a commit never queues long behind one piece.
const PIECE_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentId(pub u64);

impl SegmentId {
    pub fn name(self) -> String {
        format!("journal-{:012}", self.0)
    }

    pub fn parse(name: &str) -> Option<Self> {
        name.strip_prefix("journal-")?.parse().ok().map(Self).filter(|id| id.name() == name)
    }
}

/// The work of getting one more spare segment.
#[derive(Debug)]
pub(crate) struct Preparation {
    pub segment: SegmentId,
    /// A segment whose entries are all synced elsewhere; or else a new file is made.
    pub recycled: Option<SegmentId>,
    /// Such a segment that is removed instead, since it is [not fit](SegmentFile::is_disposable) to be reused.
    pub removed: Option<SegmentId>,
    /// The length of a new file.
    pub bytes: u64,
    pub is_for_bulk: bool,
}

impl Preparation {
    pub fn run(&self, disk: &dyn Disk) -> Result<(), WriteError> {
        let name = self.segment.name();
        if let Some(removed) = self.removed.map(SegmentId::name) {
            disk.remove(&removed).or_fatal(&removed)?;
            disk.sync_directory().or_fatal(DIRECTORY)?;
        }
        match self.recycled {
            Some(recycled) => disk.rename(&recycled.name(), &name).or_full(&name)?,
            None => {
                let created = self.create(disk, &name);
                if let Err(WriteError::Full) = created {
                    disk.remove(DRAFT).or_fatal(DRAFT)?;
                }
                created?;
            }
        }
        Ok(disk.sync_directory().or_fatal(DIRECTORY)?)
    }

    fn create(&self, disk: &dyn Disk, name: &str) -> Result<(), WriteError> {
        disk.remove(DRAFT).or_fatal(DRAFT)?;
        if self.is_for_bulk {
            disk.allocate(DRAFT, self.bytes).or_full(DRAFT)?;
        } else {
            self.write_zeros(disk)?;
        }
        disk.sync(DRAFT).or_fatal(DRAFT)?;
        disk.rename(DRAFT, name).or_full(name)
    }

    fn write_zeros(&self, disk: &dyn Disk) -> Result<(), WriteError> {
        let mut zeros = Aligned::default();
        zeros.resize(PIECE_BYTES.min(self.bytes) as usize);
        for offset in (0..self.bytes).step_by(zeros.len()) {
            let piece = &zeros[..zeros.len().min((self.bytes - offset) as usize)];
            disk.write(DRAFT, offset, piece, Access::Background).or_full(DRAFT)?;
        }
        Ok(())
    }
}

/// What the journal knows of a segment's file.
#[derive(Debug, Default)]
pub(super) struct SegmentFile {
    pub length: u64,
    /// It is removed once it is not needed. Its length is not that of the ring's, or a flush may have added to its end.
    pub is_disposable: bool,
    /// Its large entries.
    pub placed: Vec<Placed>,
}

/// The journal's oldest segment, which a flush may keep as its chunk. Nothing in it belongs to a later buffer.
#[derive(Debug)]
pub(crate) struct Offer {
    pub segment: SegmentId,
    /// Whole blocks. The file is no longer than this.
    pub length: u64,
    pub placed: Vec<Placed>,
}
