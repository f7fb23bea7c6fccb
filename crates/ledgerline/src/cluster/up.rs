//! `ledgerline cluster up`: starts what is not running, role by role, and waits until it is ready.

use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};

use super::Selection;
use super::daemon::Daemon;
use super::manifest::{Manifest, Role};

const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(25);

pub fn run(selection: &Selection) -> Result<()> {
    let manifest = Manifest::read(&selection.dir)?;
    let nodes = selection.nodes(&manifest)?;
    for role in Role::START_ORDER {
        // No etcd member is ready before a majority runs, so start all before waiting for any.
        let mut starting = Vec::new();
        for node in nodes.iter().filter(|node| node.role == role) {
            let daemon = Daemon::new(&selection.dir, node);
            let child = daemon.pid().is_none().then(|| daemon.start()).transpose()?;
            starting.push((daemon, child));
        }
        std::thread::sleep(POLL);
        let deadline = Instant::now() + PATIENCE;
        for (daemon, child) in starting {
            await_ready(&daemon, child, deadline)?;
            println!("{} is ready", daemon.node.name);
        }
    }
    println!("Service URL: {}", manifest.service_url);
    Ok(())
}

fn await_ready(daemon: &Daemon, mut child: Option<Child>, deadline: Instant) -> Result<()> {
    let name = &daemon.node.name;
    loop {
        // One that seemed to run may have been dying of a kill.
        if child.is_none() && daemon.pid().is_none() {
            child = Some(daemon.start()?);
        }
        let ready = daemon.node.is_ready();
        // Looked at second, because whatever answered may be a stranger that holds the node's port.
        if let Some(status) = child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            bail!("{name} stopped ({status}). {}", daemon.last_words());
        }
        if ready {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "{name} runs but is not ready yet. {}", daemon.last_words());
        std::thread::sleep(POLL);
    }
}
