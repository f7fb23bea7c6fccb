//! Whose data directory this is.
//!
//! A node that lost its disk id would have all its seats counted as gone, so the file repeats one
//! checksummed line, and any intact copy will do. With none, the disk gets a new id. That is always
//! safe, and what it holds stays readable, because checksums are bound to the cluster, not to the disk.
//!
//! Every version begins each line with its checksum and `format=VERSION`, so that any build can tell an intact
//! line that it cannot read from a damaged one.

use std::io::ErrorKind;

use formats::{DATA_DIRECTORY, Unreadable};
use ledger::{ClusterId, DiskId, NodeName};

use crate::error::{DIRECTORY, DiskResult, WriteError, fitted};
use crate::{Access, Disk, Fatal, OpenError};

const FILE: &str = "identity";
const DRAFT: &str = "identity.new";
const FILE_BYTES_MAX: usize = 64 << 10;
const SECTOR_BYTES: usize = 512;
const COPIES: usize = 32;

/// What the file `identity` says. It is written when a data directory is first used.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The cluster that the data belongs to.
    pub cluster: ClusterId,
    /// The random ID by which seats and holders name this directory.
    pub disk: DiskId,
    /// The only node that may start on it.
    pub node: NodeName,
}

impl Identity {
    /// `None` if the directory is new, or no copy is intact.
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>, OpenError> {
        Self::find(&contents(disk)?)
    }

    /// Whether opening the directory would convert it, so that the build which wrote it could no longer start on it.
    pub fn is_of_earlier_format(disk: &dyn Disk) -> Result<bool, OpenError> {
        let contents = contents(disk)?;
        Ok(Self::find(&contents)?.is_some_and(|found| !found.is_among(&contents)))
    }

    /// Checks that the directory is this node's, or makes it so if it is nobody's. Returns its disk id.
    pub(crate) fn establish(self, disk: &dyn Disk) -> Result<DiskId, OpenError> {
        let contents = contents(disk)?;
        let Some(found) = Self::find(&contents)? else {
            self.write(disk)?;
            return Ok(self.disk);
        };
        if found.cluster != self.cluster {
            return Err(OpenError::ForeignCluster { found: found.cluster, expected: self.cluster });
        }
        if found.node != self.node {
            return Err(OpenError::ForeignNode { found: found.node, expected: self.node });
        }
        if contents != found.encode().as_bytes() {
            probe::reached("store: damaged identity rewritten");
            if !fitted(found.write(disk))? && !found.is_among(&contents) {
                found.overwrite_first_line(disk)?;
            }
        }
        Ok(found.disk)
    }

    fn write(&self, disk: &dyn Disk) -> Result<(), WriteError> {
        disk.remove(DRAFT).or_fatal(DRAFT)?;
        disk.write(DRAFT, 0, self.encode().as_bytes(), Access::Prompt).or_full(DRAFT)?;
        if !probe::planted(probe::Bug::IdentityUnsynced) {
            disk.sync(DRAFT).or_fatal(DRAFT)?;
        }
        disk.rename(DRAFT, FILE).or_full(FILE)?;
        Ok(disk.sync_directory().or_fatal(DIRECTORY)?)
    }

    /// Whether some copy is intact and names this build's format.
    fn is_among(&self, contents: &[u8]) -> bool {
        let line = self.line();
        contents.split_inclusive(|&byte| byte == b'\n').any(|copy| copy == line.as_bytes())
    }

    /// An earlier build must refuse the directory before any file is added that it would overlook. One line is enough for
    /// that, and overwriting needs no room.
    fn overwrite_first_line(&self, disk: &dyn Disk) -> Result<(), WriteError> {
        disk.write(FILE, 0, self.line().as_bytes(), Access::Prompt).or_full(FILE)?;
        Ok(disk.sync(FILE).or_fatal(FILE)?)
    }

    fn encode(&self) -> String {
        self.line().repeat(COPIES)
    }

    fn line(&self) -> String {
        let version = DATA_DIRECTORY.version;
        let fields =
            format!("format={version} cluster={} disk={} node={}", self.cluster, self.disk, self.node);
        format!("{:08x} {fields}\n", crc32c::crc32c(fields.as_bytes()))
    }

    fn find(contents: &[u8]) -> Result<Option<Self>, OpenError> {
        let mut found = None;
        for line in contents.split(|&byte| byte == b'\n').filter_map(intact_line) {
            found = Some(Self::decode(line).map_err(Fatal::unreadable(FILE))?);
        }
        Ok(found)
    }

    fn decode(line: &str) -> Result<Self, Unreadable> {
        let undecodable = || DATA_DIRECTORY.undecodable(format!("a line says {line:?}"));
        let (version, fields) = line.split_once(' ').unwrap_or((line, ""));
        DATA_DIRECTORY.check(version.parse::<u64>().map_err(|_| undecodable())?)?;
        Self::parse(fields).ok_or_else(undecodable)
    }

    fn parse(fields: &str) -> Option<Self> {
        let (cluster, fields) = fields.strip_prefix("cluster=")?.split_once(" disk=")?;
        let (disk, node) = fields.split_once(" node=")?;
        let number = |text| u64::from_str_radix(text, 16).ok();
        Some(Self { cluster: ClusterId(number(cluster)?), disk: DiskId(number(disk)?), node: node.into() })
    }
}

/// What can be read of the file. A bad sector costs only the copies that lie in it.
fn contents(disk: &dyn Disk) -> Result<Vec<u8>, OpenError> {
    let mut contents = Vec::new();
    while contents.len() < FILE_BYTES_MAX {
        match disk.read(FILE, contents.len() as u64, SECTOR_BYTES, Access::Prompt) {
            Ok(sector) if sector.len() < SECTOR_BYTES => return Ok([contents, sector].concat()),
            Ok(sector) => contents.extend(sector),
            Err(error) if error.kind() == ErrorKind::NotFound => break,
            // The directory may belong to another node, so it must not be taken for a new one.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Err(error).or_fatal(FILE)?,
            Err(_) => contents.extend([b'\n'; SECTOR_BYTES]),
        }
    }
    Ok(contents)
}

/// What follows `format=`, if the line passes its checksum.
fn intact_line(line: &[u8]) -> Option<&str> {
    let (crc, fields) = str::from_utf8(line).ok()?.split_once(' ')?;
    let is_intact = u32::from_str_radix(crc, 16) == Ok(crc32c::crc32c(fields.as_bytes()));
    fields.strip_prefix("format=").filter(|_| is_intact)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_identity() {
        let mut golden = golden::Golden::new(formats::DATA_DIRECTORY, "identity");
        let identity = Identity { cluster: ClusterId(1), disk: DiskId(2), node: "storage-0".into() };
        let text = identity.encode();
        golden.heading(&format!("The file `{FILE}` repeats one line"));
        golden.value("line", text.lines().next().unwrap());
        golden.value("copies", text.lines().count());
        golden.check();
    }
}
