//! A count by which a disk can tell that it is an old copy of itself.
//!
//! A node raises its disk's *mark*, and only then tells the metadata store. So a disk whose mark is below the store's
//! has been rolled back, or has lost the file. It then [admits](crate::Node::admit_loss) that it may lack entries, and
//! leaves its mark alone until it has caught up, so that another restart forgets nothing.
//!
//! The file has two copies of one line, which are overwritten in turn. That needs no room, and a power cut tears at
//! most one of them.

use ledger::DiskId;

use crate::disk::salvage;
use crate::error::{DIRECTORY, DiskResult, fitted};
use crate::{Access, Disk, Result};

/// The version of the data directory in which such lines last changed.
pub(crate) const LINE_VERSION: u8 = 2;
const FILE: &str = "mark";
/// Far enough apart that writing one never touches the other's sector.
const OFFSETS: [u64; 2] = [0, 4096];

/// The mark of the disk `id`. It is zero if no copy is intact.
pub fn read(disk: &dyn Disk, id: DiskId) -> u64 {
    let parse = |line: String| {
        let mark = line.trim_end().rsplit_once('=')?.1.parse().ok()?;
        (encode(id, mark) == line).then_some(mark)
    };
    read_copies(disk, FILE, encode(id, 0).len()).filter_map(parse).max().unwrap_or(0)
}

/// Makes the mark durable. Returns false if the disk has no room for the file.
pub fn write(disk: &dyn Disk, id: DiskId, mark: u64) -> Result<bool> {
    write_copies(disk, FILE, &encode(id, mark))
}

/// The copies of a file's line, in the order in which they are written. They may be torn.
pub(crate) fn read_copies(disk: &dyn Disk, file: &str, bytes: usize) -> impl Iterator<Item = String> {
    let at = move |offset| salvage(disk, file, offset, bytes, Access::Prompt).0;
    OFFSETS.into_iter().map(at).map(|line| String::from_utf8_lossy(&line).into_owned())
}

pub(crate) fn write_copies(disk: &dyn Disk, file: &str, line: &str) -> Result<bool> {
    for offset in OFFSETS {
        if !fitted(disk.write(file, offset, line.as_bytes(), Access::Prompt).or_full(file))? {
            return Ok(false);
        }
        disk.sync(file).or_fatal(file)?;
    }
    disk.sync_directory().or_fatal(DIRECTORY)?;
    Ok(true)
}

fn encode(id: DiskId, mark: u64) -> String {
    let fields = format!("format={LINE_VERSION} disk={id} mark={mark:020}");
    format!("{:08x} {fields}\n", crc32c::crc32c(fields.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn either_copy_will_do_but_only_for_its_own_disk() {
        for torn in OFFSETS {
            let disk = MemoryDisk::default();
            assert_eq!(read(&disk, DiskId(1)), 0);
            assert!(write(&disk, DiskId(1), 7).unwrap());
            disk.write(FILE, torn + 50, b"9", Access::Prompt).unwrap();
            assert_eq!([1, 2].map(|id| read(&disk, DiskId(id))), [7, 0]);
        }
    }

    #[test]
    fn golden_mark() {
        let mut golden = golden::Golden::new(formats::DATA_DIRECTORY, "mark");
        golden.heading(&format!("The file `{FILE}` has one line twice"));
        golden.value("line", encode(DiskId(2), 3));
        golden.value("offsets", OFFSETS);
        golden.check();
    }
}
