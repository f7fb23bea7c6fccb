//! Which release of etcd a program is, and whether it can run on a member's data.
//!
//! etcd moves up by one minor release at a time, and never down. On other data it exits, or waits for ever without
//! saying why. Neither is the disk's fault, so the two are compared before etcd is started.

use std::fmt;
use std::path::{Path, PathBuf};

use crate::database;

/// Why a program is not run.
#[derive(Debug, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "{program} is etcd {release}, and this member needs {needed} or later. Its data is untouched. Install \
         that release, or name it in `etcd_binary`"
    )]
    TooOld { program: PathBuf, release: Release, needed: Release },
    #[error(
        "{program} is etcd {release}, and this member's data is that of {data}. etcd can skip no release, so run \
         every member on {next} first. The data is untouched. If the other members have gone on without this \
         one, start it on an empty directory"
    )]
    SkipsARelease { program: PathBuf, release: Release, data: Release, next: Release },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release {
    pub major: u32,
    pub minor: u32,
}

impl Release {
    /// The first that has learners.
    const OLDEST: Self = Self { major: 3, minor: 4 };

    /// Reads the start of a version such as `3.4.23` or `3.6.0-rc.1`.
    fn parse(version: &str) -> Option<Self> {
        let mut numbers = version.split('.').map(|number| number.parse().ok());
        Some(Self { major: numbers.next()??, minor: numbers.next()?? })
    }

    /// Reads what `etcd --version` prints.
    pub fn printed(output: &str) -> Option<Self> {
        Self::parse(output.lines().find_map(|line| line.strip_prefix("etcd Version: "))?)
    }

    /// The release that the cluster last ran as, if the database says so.
    pub fn of_data(etcd_dir: &Path) -> Option<Self> {
        let version = database::value(&etcd_dir.join("member/snap/db"), b"cluster", b"clusterVersion")?;
        // A new cluster calls itself 3.0 until its members have compared their releases.
        Self::parse(str::from_utf8(&version).ok()?).filter(|release| *release >= Self::OLDEST)
    }

    /// Fails unless `program`, which is of this release, can run on data of the release `data`.
    pub fn check(self, program: &Path, data: Option<Self>) -> Result<(), Mismatch> {
        let program = program.to_owned();
        match data.map(|data| (data, Self { minor: data.minor.saturating_add(1), ..data })) {
            _ if self < Self::OLDEST => {
                Err(Mismatch::TooOld { program, release: self, needed: Self::OLDEST })
            }
            Some((data, _)) if self < data => Err(Mismatch::TooOld { program, release: self, needed: data }),
            Some((data, next)) if self > next => {
                Err(Mismatch::SkipsARelease { program, release: self, data, next })
            }
            Some(_) | None => Ok(()),
        }
    }

    /// A flag that was experimental until 3.6.
    pub fn graduated_flag(self, flag: &str) -> String {
        let prefix = if self < (Self { major: 3, minor: 6 }) { "experimental-" } else { "" };
        format!("--{prefix}{flag}")
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.major, self.minor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_runs_on_its_own_data_and_on_that_of_the_release_before() {
        let release = |version| Release::parse(version).unwrap();
        let runs =
            |program, data: Option<_>| release(program).check(Path::new("etcd"), data.map(release)).is_ok();
        assert!(runs("3.5.21", Some("3.5.0")) && runs("3.6.0-rc.1", Some("3.5.0")) && runs("3.7.4", None));
        assert!(!runs("3.6.17", Some("3.4.0")) && !runs("3.5.21", Some("3.6.0")) && !runs("3.3.25", None));
        assert!(!runs("4.0.0", Some("3.7.0")));
    }
}
