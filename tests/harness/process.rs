//! A process group that cannot outlive its test.
//!
//! Dropping it kills it. In case the test itself is killed, a watchdog waits on a pipe that only
//! the test holds open, and kills the group when that closes.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};

pub struct Process {
    child: Child,
    watchdog: Child,
}

impl Process {
    pub fn spawn(command: &mut Command, log: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log).unwrap();
        command.process_group(0).stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        let child = command.spawn().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
        let mut watchdog = Command::new("sh");
        watchdog.arg("-c").arg(format!("read _; kill -KILL -{}", child.id()));
        // In a group of its own, so that neither Ctrl-C nor a pause of the node reaches it.
        watchdog.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Self { child, watchdog: watchdog.spawn().unwrap() }
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process_group(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Whether no thread of the group can go on. A signal to stop takes hold only once one of its threads has had a core.
    pub fn is_stopped(&self) -> bool {
        let threads = members_of(self.id()).flat_map(|process| fs::read_dir(process.join("task"))).flatten();
        threads
            .flatten()
            .all(|thread| !matches!(stat_of(&thread.path()).first().map(String::as_str), Some("R" | "S")))
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.child), Signal::KILL);
        let _ = self.watchdog.kill();
        let _ = self.watchdog.wait();
        let _ = self.child.wait();
        // A node's own children, such as etcd, hold its ports and files a moment longer.
        while members_of(self.id()).next().is_some() {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    }
}

/// The directories in `/proc` of a group's processes. Zombies do not count: in a container, nothing may ever reap them.
fn members_of(group: u32) -> impl Iterator<Item = PathBuf> {
    let group = group.to_string();
    fs::read_dir("/proc").unwrap().flatten().map(|process| process.path()).filter(move |process| {
        let fields = stat_of(process);
        let field = |index: usize| fields.get(index).map(String::as_str);
        let (state, member_of, threads) = (field(0), field(2), field(17));
        member_of == Some(&group) && (state != Some("Z") || threads != Some("1"))
    })
}

/// The fields that follow the name in the `stat` of a process or a thread.
fn stat_of(dir: &Path) -> Vec<String> {
    let stat = fs::read_to_string(dir.join("stat")).unwrap_or_default();
    stat.rsplit(") ").next().unwrap_or_default().split(' ').map(String::from).collect()
}
