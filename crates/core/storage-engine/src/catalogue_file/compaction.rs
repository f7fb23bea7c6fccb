//! Rewriting a copy without the writes that later ones have replaced, while it goes on growing.
//!
//! Every change of the catalogue waits for the copies, so this is done in short steps between saves, and from the file
//! alone. The old file stays the current one until the new one has all that it has.

use ledger::catalogue_copy::{Addition, Catalogue};
use ledger::contents;

use super::{CURRENT, Frame, HEADER_BYTES, Writer, read_frame};
use crate::error::DiskResult;
use crate::{Disk, Fatal, Result};

/// About how much one step reads or writes.
const STEP_BYTES: u64 = 1 << 20;
/// The keys are sorted out a part at a time, so that only a part of a large catalogue is in memory.
const PART_BYTES: u64 = 16 << 20;
/// Each part takes a pass over the file.
const PARTS_MAX: u64 = 8;

/// A compaction that is under way.
#[derive(Debug)]
pub struct Compaction {
    draft: Writer,
    keeps: fn(&str) -> bool,
    /// The length of the old file when this began. What lies beyond is copied as it is.
    end: u64,
    parts: u64,
    part: u64,
    /// How far this part's pass has read.
    offset: u64,
    /// The part's records that are not in the draft yet.
    latest: Catalogue,
}

/// What a step has led to.
#[derive(Debug)]
pub enum Step {
    /// More steps are needed.
    More(Compaction),
    /// The new file is the current one, and the writer adds to that.
    Done,
    /// The disk has no room. The writer is of no more use.
    Full,
    /// The old file cannot be read, so the copy must be made anew.
    Damaged,
}

impl Compaction {
    /// Begins to compact the saved copy that `current` writes. It drops deletions, and the keys that it does not keep.
    pub fn begin(disk: &dyn Disk, current: &Writer, keeps: fn(&str) -> bool) -> Result<Self> {
        assert_eq!(current.file, CURRENT, "only a saved copy is compacted, since there is one draft");
        let (draft, end) = (Writer::begin(disk)?, current.length);
        let parts = end.div_ceil(PART_BYTES).clamp(1, PARTS_MAX);
        Ok(Self { draft, keeps, end, parts, part: 0, offset: 0, latest: Catalogue::new() })
    }

    /// Does a little of the work. Anything may be added to `current` and saved between two steps.
    pub fn step(self, disk: &dyn Disk, current: &mut Writer) -> Result<Step> {
        if self.part == self.parts {
            self.finish(disk, current)
        } else if self.offset < self.end {
            self.read_on(disk)
        } else {
            self.write_page(disk)
        }
    }

    fn read_on(mut self, disk: &dyn Disk) -> Result<Step> {
        let stop = self.end.min(self.offset + STEP_BYTES);
        while self.offset < stop {
            let Some(addition) = take(disk, &mut self.offset)? else { return Ok(Step::Damaged) };
            let (Addition::Page(writes) | Addition::Writes(writes, _)) = addition else { continue };
            for (key, write) in writes {
                if u64::from(crc32c::crc32c(key.as_bytes())) % self.parts != self.part {
                    continue;
                }
                if write.value.is_some() && (self.keeps)(&key) {
                    self.latest.insert(key, write);
                } else {
                    self.latest.remove(&key);
                }
            }
        }
        Ok(Step::More(self))
    }

    fn write_page(mut self, disk: &dyn Disk) -> Result<Step> {
        let (mut page, mut bytes) = (Vec::new(), 0);
        while bytes < STEP_BYTES
            && let Some((key, write)) = self.latest.pop_first()
        {
            bytes += (key.len() + write.value.as_ref().map_or(0, |value| value.len())) as u64;
            page.push((key, write));
        }
        if !self.draft.add(disk, &Addition::Page(page))? {
            return Ok(Step::Full);
        }
        // Otherwise the last step would have the whole file to sync.
        disk.sync(self.draft.file).or_fatal(self.draft.file)?;
        if self.latest.is_empty() {
            (self.part, self.offset) = (self.part + 1, 0);
        }
        Ok(Step::More(self))
    }

    fn finish(mut self, disk: &dyn Disk, current: &mut Writer) -> Result<Step> {
        let mut later = Vec::new();
        while self.end < current.length {
            match take(disk, &mut self.end)? {
                Some(Addition::Page(writes) | Addition::Writes(writes, _)) => later.extend(writes),
                Some(Addition::Restored(_)) => {}
                None => return Ok(Step::Damaged),
            }
        }
        let version = current.version.expect("a saved copy has one");
        if !(self.draft.add(disk, &Addition::Writes(later, version))? && self.draft.save(disk)?) {
            return Ok(Step::Full);
        }
        *current = self.draft;
        Ok(Step::Done)
    }
}

/// The addition at `offset`, which is moved past it. The writer has put one there, so its absence is damage.
fn take(disk: &dyn Disk, offset: &mut u64) -> Result<Option<Addition>> {
    let Frame::Intact(body) = read_frame(disk, *offset) else { return Ok(None) };
    *offset += (HEADER_BYTES + body.len()) as u64;
    contents::decode(&body).map(Some).map_err(Fatal::unreadable(CURRENT))
}

#[cfg(test)]
mod tests {
    use ledger::Revision;
    use ledger::catalogue_copy::{Version, Write};

    use super::*;
    use crate::catalogue_file::read;
    use crate::{Access, MemoryDisk};

    /// A saved copy, and what it should hold.
    struct Copy {
        disk: MemoryDisk,
        writer: Writer,
        records: Catalogue,
        revision: u64,
    }

    impl Copy {
        fn of(writes: u64) -> Self {
            let disk = MemoryDisk::default();
            let writer = Writer::begin(&disk).unwrap();
            let mut copy = Self { disk, writer, records: Catalogue::new(), revision: 0 };
            (0..writes).for_each(|_| copy.write());
            copy
        }

        /// Puts or deletes one of 41 keys.
        fn write(&mut self) {
            self.revision += 1;
            let (key, revision) = (format!("key-{}", self.revision * 7 % 41), Revision(self.revision));
            let value = (!self.revision.is_multiple_of(5)).then(|| vec![self.revision as u8; 100_000].into());
            let write = (key, Write { revision, value });
            self.records.extend([write.clone()]);
            let addition = Addition::Writes(vec![write], Version { revision, ..Version::default() });
            assert!(self.writer.add(&self.disk, &addition).unwrap() && self.writer.save(&self.disk).unwrap());
        }

        fn check(&mut self) {
            let (summary, mut found) = read(&self.disk).unwrap();
            assert_eq!((summary.version.unwrap().revision.0, summary.is_damaged), (self.revision, false));
            found.retain(|_, write| write.value.is_some());
            self.records.retain(|_, write| write.value.is_some());
            assert!(found == self.records, "at revision {}", self.revision);
        }
    }

    #[test]
    fn a_copy_is_whole_after_every_step_while_it_is_written_to_and_ends_up_shorter() {
        let mut copy = Copy::of(250);
        let (before, mut steps) = (copy.writer.length(), 0);
        let mut step = Step::More(Compaction::begin(&copy.disk, &copy.writer, |_| true).unwrap());
        while let Step::More(compaction) = step {
            assert_eq!(compaction.parts, 2);
            copy.write();
            step = compaction.step(&copy.disk, &mut copy.writer).unwrap();
            copy.check();
            steps += 1;
        }
        assert!(matches!(step, Step::Done) && steps > 30 && copy.writer.length() < before / 2);
        copy.write();
        copy.check();
    }

    #[test]
    fn a_damaged_file_is_not_compacted_into_one_that_looks_whole() {
        let mut copy = Copy::of(30);
        copy.disk.write(CURRENT, copy.writer.length() / 2, b"????", Access::Prompt).unwrap();
        let mut step = Step::More(Compaction::begin(&copy.disk, &copy.writer, |_| true).unwrap());
        while let Step::More(compaction) = step {
            step = compaction.step(&copy.disk, &mut copy.writer).unwrap();
        }
        assert!(matches!(step, Step::Damaged) && read(&copy.disk).unwrap().0.is_damaged);
    }
}
