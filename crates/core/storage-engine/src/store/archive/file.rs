//! What the archive's two kinds of file have in common: a header at each end, and no change after they are named.
//!
//! A file is written as a draft, synced, and only then renamed. So no file with a number is ever torn, and whatever
//! is wrong with one is damage.
//!
//! | bytes | a file |
//! |---|---|
//! | | the header, as a record |
//! | | the body |
//! | | zeros, so that the file ends with a block |
//! | | the header again |
//! | 4 | the header's length |
//!
//! A [kept segment](super::kept) cannot begin with a header, so it has both at its end.

use bytes::Buf;
use ledger::{ClusterId, Key};
use memchr::memmem;
use probe::Bug;

use super::binding::{Binding, MAGIC, PREFIX_BYTES, claimed_length};
use crate::aligned::{ALIGNMENT, Aligned};
use crate::disk::salvage;
use crate::error::{DIRECTORY, DiskResult, WriteError};
use crate::journal::SegmentId;
use crate::{Access, Disk, Fatal, Result, Settings};

pub(super) const DRAFT_SUFFIX: &str = ".new";
const TRAILER_BYTES: usize = 4;
/// Enough for the headers of most indexes.
const GLANCE_BYTES: u64 = 32 << 10;
/// The distance between the copies of a kept segment's header.
const GAP_BYTES: usize = ALIGNMENT;
/// Enough for both of those, since a buffer that is mostly large entries has few runs.
const SEARCHED_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum File {
    /// The index of the group with this number.
    Index(u64),
    Chunk(u64),
}

/// The name of a file that a generation has [to itself](super::own_file).
pub(super) fn own_name(key: Key) -> String {
    format!("{key}.data")
}

impl File {
    pub fn name(self) -> String {
        match self {
            Self::Index(group) => format!("index-{group:012}"),
            Self::Chunk(number) => format!("chunk-{number:012}"),
        }
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (_, digits) = name.split_once('-').filter(|(_, digits)| digits.len() == 12)?;
        let number = digits.parse().ok()?;
        [Self::Index(number), Self::Chunk(number)].into_iter().find(|file| file.name() == name)
    }

    pub fn binding(self, cluster: ClusterId) -> Binding {
        match self {
            Self::Index(group) => Binding::default().and([cluster.0, 1, group]),
            Self::Chunk(number) => Binding::default().and([cluster.0, 0, number]),
        }
    }

    /// The fields of whichever copy of the header is intact, and where the body starts.
    pub fn read_header(
        self,
        disk: &dyn Disk,
        cluster: ClusterId,
        length: u64,
        access: Access,
    ) -> Result<Option<(Vec<u8>, u64)>> {
        let name = self.name();
        let read = |offset: u64, bytes: u64| {
            disk.read(&name, offset, bytes.min(length - offset) as usize, access).ok()
        };
        let first_copy = || {
            let glance = read(0, GLANCE_BYTES)?;
            let claimed = claimed_length(&glance)?;
            if claimed <= glance.len() { Some(glance) } else { read(0, claimed as u64) }
        };
        let last_copy = || {
            probe::reached("store: a header's second copy is needed");
            let end = length.checked_sub(TRAILER_BYTES as u64)?;
            let claimed = read(end, TRAILER_BYTES as u64)?.as_slice().try_get_u32_le().ok()?.into();
            read(end.checked_sub(claimed)?, claimed)
        };
        for bytes in std::iter::once_with(first_copy).chain(std::iter::once_with(last_copy)).flatten() {
            if let Some(fields) = self.binding(cluster).open(&bytes).map_err(Fatal::unreadable(&name))? {
                return Ok(Some((fields.to_vec(), (PREFIX_BYTES + fields.len()) as u64)));
            }
        }
        match self {
            Self::Chunk(_) => self.search_for_header(disk, cluster, length, access),
            Self::Index(_) => Ok(None),
        }
    }

    /// Finds the first copy of a kept segment's header, when the damage hides how long that is. A message that was made to
    /// look like one lies too far from the file's end.
    fn search_for_header(
        self,
        disk: &dyn Disk,
        cluster: ClusterId,
        length: u64,
        access: Access,
    ) -> Result<Option<(Vec<u8>, u64)>> {
        let (name, start) = (self.name(), length.saturating_sub(SEARCHED_BYTES));
        let (tail, _) = salvage(disk, &name, start, (length - start) as usize, access);
        for bytes in memmem::rfind_iter(&tail, MAGIC).map(|place| &tail[place..]) {
            let is_in_place = |claimed: usize| bytes.len() == 2 * claimed + GAP_BYTES + TRAILER_BYTES;
            if claimed_length(bytes).is_some_and(is_in_place)
                && let Some(fields) = self.binding(cluster).open(bytes).map_err(Fatal::unreadable(&name))?
            {
                probe::reached("store: a kept segment's header is searched for");
                return Ok(Some((fields.to_vec(), 0)));
            }
        }
        Ok(None)
    }
}

/// Says how to write the next piece of a file, given how many bytes have been written.
pub(crate) type Pace<'a> = &'a dyn Fn(u64) -> Access;

/// A file while it is written, in pieces so small that the journal never queues long behind one.
pub(super) struct Draft<'a> {
    disk: &'a dyn Disk,
    pace: Pace<'a>,
    file: File,
    name: String,
    piece_bytes: usize,
    block_bytes: usize,
    piece: Aligned,
    written: u64,
    /// Where its own bytes begin. It is above zero only if it continues a segment of the journal.
    start: u64,
}

impl<'a> Draft<'a> {
    pub fn new(disk: &'a dyn Disk, settings: &Settings, file: File, pace: Pace<'a>) -> Self {
        let piece_bytes = settings.piece_bytes as usize;
        Self {
            disk,
            pace,
            file,
            name: file.name() + DRAFT_SUFFIX,
            piece_bytes,
            block_bytes: settings.block_bytes as usize,
            piece: Aligned::default(),
            written: 0,
            start: 0,
        }
    }

    /// Has it continue a segment of the journal from `start` on.
    pub fn behind(self, segment: SegmentId, start: u64) -> Self {
        assert!(start > 0 && start.is_multiple_of(self.block_bytes as u64), "a torn write harms no batch");
        Self { name: segment.name(), written: start, start, ..self }
    }

    /// Makes the file durable and returns its length, or else leaves nothing behind but a segment that it has continued.
    pub fn publish(
        mut self,
        header: &[u8],
        body: impl FnOnce(&mut Self) -> Result<(), WriteError>,
    ) -> Result<u64, WriteError> {
        let is_new = self.start == 0;
        let (first, last) = if is_new {
            (header, header.to_vec())
        } else {
            (&[][..], [header, &[0; GAP_BYTES], header].concat())
        };
        let written =
            self.put(first).and_then(|()| body(&mut self)).and_then(|()| self.finish(&last, header.len()));
        if let (true, Err(WriteError::Full)) = (is_new, &written) {
            self.disk.remove(&self.name).or_fatal(&self.name)?;
        }
        written.map(|()| self.written)
    }

    #[inline]
    pub fn put(&mut self, mut bytes: &[u8]) -> Result<(), WriteError> {
        while let Some((part, rest)) = bytes.split_at_checked(self.piece_bytes - self.piece.len()) {
            self.piece.extend(part);
            self.write_piece()?;
            bytes = rest;
        }
        self.piece.extend(bytes);
        Ok(())
    }

    fn finish(&mut self, ending: &[u8], header_bytes: usize) -> Result<(), WriteError> {
        let unpadded = self.piece.len() + ending.len() + TRAILER_BYTES;
        self.put(&vec![0; unpadded.next_multiple_of(self.block_bytes) - unpadded])?;
        self.put(ending)?;
        self.put(&(header_bytes as u32).to_le_bytes())?;
        if !self.piece.is_empty() {
            self.write_piece()?;
        }
        if !probe::planted(Bug::DraftUnsynced) {
            self.disk.sync(&self.name).or_fatal(&self.name)?;
        }
        self.disk.rename(&self.name, &self.file.name()).or_full(&self.name)?;
        if !probe::planted(Bug::NoNameSync) {
            self.disk.sync_directory().or_fatal(DIRECTORY)?;
        }
        Ok(())
    }

    fn write_piece(&mut self) -> Result<(), WriteError> {
        self.disk
            .write(&self.name, self.written, &self.piece, (self.pace)(self.written - self.start))
            .or_full(&self.name)?;
        self.written += self.piece.len() as u64;
        self.piece.resize(0);
        Ok(())
    }
}
