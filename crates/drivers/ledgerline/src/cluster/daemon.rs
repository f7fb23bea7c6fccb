//! A node that runs in the background, with its log and pid file in its folder of the cluster.
//!
//! A pid file is believed only while that process runs the node's own command. Pids are reused,
//! and a stale file must never get a stranger killed.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process_group};

use crate::manifest::Node;

/// How long a node's last process may take to go. The kernel's own threads look like that for ever.
const DYING: Duration = Duration::from_secs(15);

pub struct Daemon<'a> {
    pub node: &'a Node,
    home: PathBuf,
}

impl<'a> Daemon<'a> {
    pub fn new(dir: &Path, node: &'a Node) -> Self {
        Self { node, home: dir.join(&node.name) }
    }

    pub fn log_file(&self) -> PathBuf {
        self.home.join("log")
    }

    pub fn open_log(&self) -> std::io::Result<File> {
        File::options().create(true).append(true).open(self.log_file())
    }

    fn pid_file(&self) -> PathBuf {
        self.home.join("pid")
    }

    /// Starts the node in a process group of its own, so that it outlives this command.
    pub fn start(&self) -> Result<Child> {
        let (program, arguments) = self.node.command.split_first().context("the command is empty")?;
        let deadline = Instant::now() + DYING;
        while self.is_dying() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        let log = self.open_log()?;
        let mut command = Command::new(program);
        command.args(arguments).process_group(0).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("cannot run {program}"))?;
        fs::write(self.pid_file(), format!("{}\n", child.id()))?;
        Ok(child)
    }

    /// A process that is killed loses its command line before its last thread lets go of its ports and locks.
    fn is_dying(&self) -> bool {
        let Ok(pid) = fs::read_to_string(self.pid_file()) else { return false };
        let process = Path::new("/proc").join(pid.trim());
        let is_unfinished =
            |status: String| !status.contains("State:\tZ") || !status.contains("Threads:\t1\n");
        fs::read(process.join("cmdline")).is_ok_and(|command| command.is_empty())
            && fs::read_to_string(process.join("status")).is_ok_and(is_unfinished)
    }

    /// The node's process, if it runs.
    pub fn pid(&self) -> Option<i32> {
        let pid: i32 = fs::read_to_string(self.pid_file()).ok()?.trim().parse().ok()?;
        let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
        command.split_terminator('\0').eq(&self.node.command).then_some(pid)
    }

    /// Signals the node's process group, if the node runs.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        match self.pid().and_then(Pid::from_raw).map(|group| kill_process_group(group, signal)) {
            None | Some(Ok(()) | Err(rustix::io::Errno::SRCH)) => Ok(()),
            Some(Err(error)) => Err(error).with_context(|| format!("cannot signal {}", self.node.name)),
        }
    }

    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(self.log_file()).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        format!("{} ends:\n{}", self.log_file().display(), lines[lines.len().saturating_sub(8)..].join("\n"))
    }
}
