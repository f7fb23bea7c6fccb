//! Writing a buffer as one chunk, after which the journal no longer needs its entries.
//!
//! This second write shares the disk with the journal, and whatever it does in a burst, some publish waits for. So it
//! keeps step with the intake: it takes its time for as long as it is ahead of the next buffer, and hurries only to keep up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::archive::Archive;
use super::buffer::Buffer;
use crate::error::WriteError;
use crate::journal::{Offer, SegmentId};
use crate::{Access, Disk};

#[derive(Debug)]
pub(crate) struct Flush {
    pub(super) buffer: Buffer,
    /// How many bytes it should have written by now. The store raises this as the next buffer fills.
    pub(super) due_bytes: Arc<AtomicU64>,
    pub offer: Option<Offer>,
}

impl Flush {
    /// The first segment that may hold any of its entries.
    pub fn pin(&self) -> Option<SegmentId> {
        self.buffer.pin
    }

    /// Returns the segment that it has made its chunk, if it has kept one.
    pub fn run(self, archive: &Archive, disk: &dyn Disk) -> Result<Option<SegmentId>, WriteError> {
        let pace =
            |written| if written < self.due_bytes.load(Relaxed) { Access::Prompt } else { Access::Unhurried };
        let is_kept = archive.add_flushed(disk, self.buffer.contents(), self.offer.as_ref(), &pace)?;
        Ok(self.offer.filter(|_| is_kept).map(|offer| offer.segment))
    }
}
