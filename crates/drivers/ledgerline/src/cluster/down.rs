//! `ledgerline cluster down`: stops nodes in the reverse of their starting order. Their data stays.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::daemon::Daemon;
use super::selection::Selection;
use crate::manifest::{Manifest, Node, Role};

/// How long a node gets to obey a signal.
const PATIENCE: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(10);

pub fn run(selection: &Selection) -> Result<()> {
    let manifest = Manifest::read(&selection.dir)?;
    stop(&selection.dir, &selection.nodes(&manifest)?)
}

pub fn stop(dir: &Path, nodes: &[&Node]) -> Result<()> {
    let mut stopped = 0;
    for role in Role::START_ORDER.into_iter().rev() {
        let of_role = nodes.iter().filter(|node| node.role == role);
        let daemons = of_role.map(|node| Daemon::new(dir, node));
        let running: Vec<_> = daemons.filter(|daemon| daemon.pid().is_some()).collect();
        let gone = obeyed(&running, Signal::TERM)? || obeyed(&running, Signal::KILL)?;
        ensure!(gone, "a {} node outlived SIGKILL; its disk may be hung", role.name());
        stopped += running.len();
    }
    println!("Stopped {stopped} node(s)");
    Ok(())
}

fn obeyed(daemons: &[Daemon], signal: Signal) -> Result<bool> {
    for daemon in daemons {
        daemon.signal(signal)?;
        // A paused process handles no signal until it is resumed.
        daemon.signal(Signal::CONT)?;
    }
    let deadline = Instant::now() + PATIENCE;
    while daemons.iter().any(|daemon| daemon.pid().is_some()) {
        if Instant::now() > deadline {
            return Ok(false);
        }
        std::thread::sleep(POLL);
    }
    Ok(true)
}
