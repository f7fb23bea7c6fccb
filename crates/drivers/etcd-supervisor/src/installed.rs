//! The etcd programs on this machine, and which of them a member runs.
//!
//! Several releases can lie side by side, as `etcd` and `etcd-3.6`. A new cluster takes the newest. One that has data
//! stays with its release until it is told to upgrade, because there is no way back.

use std::env;
use std::path::{self, PathBuf};

use crate::process::Program;
use crate::release::Release;
use crate::{Config, Error, database, origin, wal};

pub struct Installed {
    /// Oldest first.
    programs: Vec<Program>,
    /// Earlier releases than the one that `etcd_binary` names. They only carry the data up to it.
    steps: Vec<Program>,
}

impl Installed {
    /// Programs may be replaced while the member runs, so this is asked before each start.
    pub async fn find(config: &Config, is_upgrading: bool) -> Result<Self, Error> {
        let Some(named) = &config.etcd_binary else {
            return Ok(Self { programs: search().await?, steps: Vec::new() });
        };
        let program = Program::at(path::absolute(named)?).await?;
        let mut steps = if is_upgrading { search().await.unwrap_or_default() } else { Vec::new() };
        steps.retain(|step| step.release < program.release);
        Ok(Self { programs: vec![program], steps })
    }

    /// The program for this member's data, where the other members have reached the release `others`. It is the oldest
    /// that will do, unless the member is taking a step up.
    pub fn choose(
        &self,
        config: &Config,
        others: Option<Release>,
        is_stepping: bool,
    ) -> Result<Program, Error> {
        let program = self.choose_by_release(config, others, is_stepping)?;
        let reached = Release::of_data(&config.etcd_dir()).max(origin::release(config)).max(others);
        let skips_own_release =
            reached == Some(Release::OLDEST) && program.release > Release::OLDEST && !is_stepping;
        if skips_own_release && would_repeat_a_change_of_members(config) {
            return Err(Error::LateChangeOfMembers);
        }
        Ok(program)
    }

    fn choose_by_release(
        &self,
        config: &Config,
        others: Option<Release>,
        is_stepping: bool,
    ) -> Result<Program, Error> {
        let data = Release::of_data(&config.etcd_dir());
        // etcd may have been killed before its database said what its log already does.
        let last_run =
            origin::release(config).or(config.etcd_dir().join("member").exists().then_some(Release::OLDEST));
        let wanted = data.max(others).max(last_run).filter(|_| !is_stepping || data.or(others).is_none());
        let (mut chosen, mut refusal) = (None, None);
        for program in self.steps.iter().chain(&self.programs) {
            match program.release.check(&program.path, data.or(others), others) {
                Ok(()) if wanted.is_some_and(|wanted| program.release >= wanted) => {
                    return Ok(program.clone());
                }
                Ok(()) => chosen = Some(program.clone()),
                Err(mismatch) => refusal = Some(mismatch),
            }
        }
        chosen.ok_or_else(|| refusal.map_or(Error::NoEtcd, Error::Release))
    }

    /// Whether an upgrade can go on from this release.
    pub fn has_next(&self, release: Release) -> bool {
        let next = release.next();
        next.is_known() && self.steps.iter().chain(&self.programs).any(|program| program.release == next)
    }
}

/// 3.4 notes how much of its log it has applied only with a write, and 3.5 applies the rest again. Damage is found later.
fn would_repeat_a_change_of_members(config: &Config) -> bool {
    let applied = database::value(&config.etcd_dir().join("member/snap/db"), b"meta", b"consistent_index");
    let Some(applied) = applied.and_then(|bytes| bytes.try_into().ok()).map(u64::from_be_bytes) else {
        return false;
    };
    wal::last_change_of_members(&config.etcd_dir()).is_ok_and(|index| index > applied)
}

/// The first program of each release: on the PATH, beside this one, or in a folder `tools` above it.
async fn search() -> Result<Vec<Program>, Error> {
    let own = env::current_exe()?;
    let on_path: Vec<_> = env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect();
    let mut programs = programs_in(on_path.into_iter().chain(own.parent().map(PathBuf::from))).await?;
    // What a build has provided must not hide that the operator has installed something else.
    if programs.is_empty() || programs.iter().any(|program| program.release.is_known()) {
        programs.extend(programs_in(own.ancestors().map(|folder| folder.join("tools"))).await?);
    }
    programs.sort_by_key(|program| program.release);
    programs.dedup_by_key(|program| program.release);
    Ok(programs)
}

async fn programs_in(folders: impl Iterator<Item = PathBuf>) -> Result<Vec<Program>, Error> {
    let mut paths = Vec::new();
    let mut names: Vec<_> =
        Release::known().map(|release| format!("etcd-{release}")).chain(["etcd".into()]).collect();
    for folder in folders {
        let found = names.extract_if(.., |name| folder.join(name).is_file());
        paths.extend(found.map(|name| folder.join(name)));
    }
    let mut programs = Vec::new();
    for path in paths {
        programs.push(Program::at(path::absolute(path)?).await?);
    }
    Ok(programs)
}
