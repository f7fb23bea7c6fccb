//! The two steps after which the journal no longer needs an entry: writing buffers to their files, and syncing
//! those files. They are separate jobs, so that freeing memory never waits for a sync.

use std::sync::Arc;

use crate::error::WriteError;
use crate::journal::SegmentId;
use crate::store::archive::{Archive, Chunk};
use crate::{Access, Disk, Key, Result};

/// A generation's hold on a segment and all later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pin {
    pub segment: SegmentId,
    pub key: Key,
}

#[derive(Debug)]
pub(crate) struct Flush {
    pub parts: Vec<Part>,
    /// How many of the parts have been written.
    pub done: usize,
}

#[derive(Debug)]
pub(crate) struct Part {
    pub key: Key,
    pub chunk: Arc<Chunk>,
    /// What a sync of the file will release, if one is to follow.
    pub pin: Option<Pin>,
}

impl Flush {
    pub fn run(&mut self, archive: &Archive, disk: &dyn Disk) -> Result<(), WriteError> {
        for part in &self.parts {
            archive.append(disk, part.key, &part.chunk, Access::Prompt)?;
            self.done += 1;
        }
        Ok(())
    }
}

/// Syncs the files that hold these pins.
#[derive(Debug)]
pub(crate) struct Checkpoint(pub Vec<Pin>);

impl Checkpoint {
    pub fn run(&self, archive: &Archive, disk: &dyn Disk) -> Result<()> {
        self.0.iter().try_for_each(|pin| archive.sync(disk, pin.key))
    }
}
