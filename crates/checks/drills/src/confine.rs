//! Making this machine smaller for some of its processes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// A control group that limits its processes' memory, page cache included.
pub struct MemoryLimit {
    dir: PathBuf,
}

impl MemoryLimit {
    /// The group goes under this process's own (or with version 2, which forbids that, beside it),
    /// so the limits that enclose this process hold for it too.
    pub fn new(name: &str, bytes: u64) -> Result<Self> {
        let groups = fs::read_to_string("/proc/self/cgroup")?;
        let own = |marker| groups.lines().find_map(|line| Some(line.split_once(marker)?.1));
        let name = format!("ledgerline-drill-{}-{name}", std::process::id());
        let (dir, file) = match (own(":memory:/"), own("0::/")) {
            (Some(own), _) => {
                (Path::new("/sys/fs/cgroup/memory").join(own).join(name), "memory.limit_in_bytes")
            }
            (None, own) => {
                let parent = own.and_then(|own| Path::new(own).parent()).unwrap_or(Path::new(""));
                (Path::new("/sys/fs/cgroup").join(parent).join(name), "memory.max")
            }
        };
        let advice = "cannot limit memory with a control group; run as root, or pass --unconfined";
        fs::create_dir(&dir).context(advice)?;
        let limit = Self { dir };
        fs::write(limit.dir.join(file), bytes.to_string()).context(advice)?;
        Ok(limit)
    }

    pub fn admit(&self, pid: u32) -> Result<()> {
        Ok(fs::write(self.dir.join("cgroup.procs"), pid.to_string())?)
    }
}

impl Drop for MemoryLimit {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_dir(&self.dir) {
            eprintln!("cannot remove {}: {error}", self.dir.display());
        }
    }
}

/// The processes that `spawn` starts get only the last of this thread's cores.
pub fn on_one_core<T>(spawn: impl FnOnce() -> Result<T>) -> Result<T> {
    on_core(0, spawn)
}

/// The same with the core that lies so many before the last.
pub fn on_core<T>(before_last: usize, spawn: impl FnOnce() -> Result<T>) -> Result<T> {
    let (all, mut one) = (sched_getaffinity(None)?, CpuSet::new());
    let mut cores = (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core));
    one.set(cores.nth_back(before_last).context("this drill needs more cores")?);
    sched_setaffinity(None, &one)?;
    let spawned = spawn();
    sched_setaffinity(None, &all)?;
    spawned
}
