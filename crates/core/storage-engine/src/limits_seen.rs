//! The newest version of the cluster's limits that a disk has heard of.
//!
//! By this a node can tell that the metadata store is a copy from before a limit was lifted, even if no broker ran then.
//! The file is laid out like the [mark](crate::mark)'s.

use ledger::meta::LimitsVersion;
use ledger::{Revision, RollCallId};

use crate::mark::{read_copies, write_copies};
use crate::{Disk, Result};

const FILE: &str = "limits-seen";

/// `None` if no copy is intact.
pub fn read(disk: &dyn Disk) -> Option<LimitsVersion> {
    read_copies(disk, FILE, encode(LimitsVersion::default()).len()).find_map(|line| {
        let mut numbers = line.split_whitespace().rev().map(|field| field.split_once('=')?.1.parse().ok());
        let changed = Revision(numbers.next()??);
        let version = LimitsVersion { roll_call: RollCallId(numbers.next()??), changed };
        (encode(version) == line).then_some(version)
    })
}

/// Makes it durable. Returns false if the disk has no room for the file.
pub fn write(disk: &dyn Disk, version: LimitsVersion) -> Result<bool> {
    write_copies(disk, FILE, &encode(version))
}

fn encode(
    LimitsVersion { roll_call: RollCallId(call), changed: Revision(changed) }: LimitsVersion,
) -> String {
    let fields = format!("format={} roll-call={call:020} changed={changed:020}", crate::mark::LINE_VERSION);
    format!("{:08x} {fields}\n", crc32c::crc32c(fields.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Access, MemoryDisk};

    const VERSION: LimitsVersion = LimitsVersion { roll_call: RollCallId(2), changed: Revision(3) };

    #[test]
    fn it_outlives_a_torn_copy() {
        let disk = MemoryDisk::default();
        assert_eq!(read(&disk), None);
        assert!(write(&disk, VERSION).unwrap());
        disk.write(FILE, 40, b"9", Access::Prompt).unwrap();
        assert_eq!(read(&disk), Some(VERSION));
    }

    #[test]
    fn golden_limits_seen() {
        let mut golden = golden::Golden::new(formats::DATA_DIRECTORY, "limits-seen");
        golden.heading(&format!("The file `{FILE}` has one line twice, at the mark's offsets"));
        golden.value("line", encode(VERSION));
        golden.check();
    }
}
