//! Which release of etcd a program is, and whether it can run on a member's data.
//!
//! etcd moves up by one minor release at a time, and never down. On other data it exits, or waits for ever without
//! saying why. Neither is the disk's fault, so the two are compared before etcd is started.

use std::fmt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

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
         every member on {next} first: install it as `etcd-{next}`, and upgrade again. The data is untouched. If the other members have gone on without this \
         one, start it on an empty directory"
    )]
    SkipsARelease { program: PathBuf, release: Release, data: Release, next: Release },
    #[error(
        "{program} is etcd {release}, and this build knows only {} to {}. The data is untouched. Install {} as \
         `etcd-{2}`, or name it in `etcd_binary`",
        Release::OLDEST,
        Release::NEWEST,
        Release::DEFAULT
    )]
    Unknown { program: PathBuf, release: Release },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    pub major: u32,
    pub minor: u32,
}

impl Release {
    /// The first that has learners.
    pub const OLDEST: Self = Self { major: 3, minor: 4 };
    /// The one that `scripts/provide` builds. Earlier ones are out of support.
    pub const DEFAULT: Self = Self { major: 3, minor: 6 };
    /// The supervisor reads and writes etcd's log, which a later release may lay out differently.
    const NEWEST: Self = Self { major: 3, minor: 7 };

    pub(crate) fn known() -> impl Iterator<Item = Self> {
        (Self::OLDEST.minor..=Self::NEWEST.minor).map(|minor| Self { minor, ..Self::OLDEST })
    }

    pub(crate) fn is_known(self) -> bool {
        (Self::OLDEST..=Self::NEWEST).contains(&self)
    }

    pub(crate) fn next(self) -> Self {
        Self { minor: self.minor.saturating_add(1), ..self }
    }

    /// Reads the start of a version such as `3.4.23` or `3.6.0-rc.1`.
    pub(crate) fn parse(version: &str) -> Option<Self> {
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

    /// Fails unless `program`, which is of this release, can run on data of the release `data`, among members that have
    /// reached `others`.
    pub fn check(self, program: &Path, data: Option<Self>, others: Option<Self>) -> Result<(), Mismatch> {
        let program = program.to_owned();
        let needed = data.max(others).unwrap_or(Self::OLDEST);
        match data {
            _ if self > Self::NEWEST => Err(Mismatch::Unknown { program, release: self }),
            _ if self < needed => Err(Mismatch::TooOld { program, release: self, needed }),
            Some(data) if self > data.next() => {
                Err(Mismatch::SkipsARelease { program, release: self, data, next: data.next() })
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
        let runs = |program, data: Option<_>| {
            release(program).check(Path::new("etcd"), data.map(release), None).is_ok()
        };
        assert!(runs("3.5.21", Some("3.5.0")) && runs("3.6.0-rc.1", Some("3.5.0")) && runs("3.7.4", None));
        assert!(!runs("3.6.17", Some("3.4.0")) && !runs("3.5.21", Some("3.6.0")) && !runs("3.3.25", None));
        assert!(!runs("4.0.0", Some("3.7.0")) && !runs("3.8.0", None));
    }
}
