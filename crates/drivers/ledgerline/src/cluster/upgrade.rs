//! `ledgerline cluster upgrade`: converts a stopped cluster on this machine to this build's formats.
//!
//! The members do the work, as `ledgerline meta --upgrade`. They die with this command, so that a kill leaves a stopped
//! cluster on which it can be run again.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use etcd_supervisor::{REPORT_PATH, Release, Report};
use metadata::Embedded;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use super::daemon::Daemon;
use crate::context;
use crate::maintenance::{METADATA_FILE, is_standalone};
use crate::manifest::{self, Manifest, Node, Role};

/// How long the members may go without any progress.
const PATIENCE: Duration = Duration::from_secs(120);
/// The members of an upgrade that was just killed get this long to go. One that is in a sync dies only when that ends.
const DYING: Duration = Duration::from_secs(10);
const TELL_EVERY: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(25);

#[derive(clap::Args)]
pub struct Args {
    /// The directory that `cluster init` wrote, or that of `standalone`.
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(Args { dir }: &Args) -> Result<()> {
    if is_standalone(dir) {
        upgrade::standalone(&Embedded::open_as_it_is(&dir.join(METADATA_FILE))?)?;
        println!("{} is in this build's formats.", dir.display());
        return Ok(());
    }
    let mut manifest = Manifest::read(dir)?;
    context::reach(context::Context { dir: Some(dir.clone()), ..Default::default() })?;
    ensure_local_and_stopped(dir, &manifest)?;
    ensure!(
        transport::credentials::installed().is_some()
            || manifest.nodes.iter().all(|node| node.ready_url.starts_with("http:")),
        "this cluster is secured. Nothing was changed; set LEDGERLINE_CREDENTIALS to its host's folder in the vault"
    );
    let this = std::env::current_exe()?.display().to_string();
    for node in &mut manifest.nodes {
        node.command.first_mut().context("a node's command is empty")?.clone_from(&this);
    }
    manifest.write(dir)?;

    // Children need a runtime, but the questions to them bring their own.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut members = Vec::new();
    for node in manifest.nodes.iter().filter(|node| node.role == Role::Meta) {
        let daemon = Daemon::new(dir, node);
        members.push((runtime.block_on(async { start(&daemon) })?, daemon));
    }
    let outcome = await_upgraded(&mut members);
    for (child, _) in &mut members {
        if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
            kill_process(pid, Signal::TERM)?;
        }
    }
    for (child, _) in &mut members {
        runtime.block_on(child.wait())?;
    }
    let release = outcome?;
    if release < Release::DEFAULT {
        println!(
            "etcd stays at {release}, which is out of support. Install `etcd-{}` and each release before it, as \
             `scripts/provide etcd` does, and run this again.",
            Release::DEFAULT
        );
    }
    println!(
        "The cluster is in this build's formats, on etcd {release}. Start it with `ledgerline cluster up --dir {}`.",
        dir.display()
    );
    Ok(())
}

fn ensure_local_and_stopped(dir: &Path, manifest: &Manifest) -> Result<()> {
    let mut hosts = manifest.nodes.iter().map(|node| &node.host);
    let first = hosts.next();
    ensure!(
        hosts.all(|host| Some(host) == first),
        "this cluster has several machines. Stop every node, and install this build everywhere. Start each member with \
         `--upgrade` after its usual command, and the other nodes once the members are ready"
    );
    for node in &manifest.nodes {
        ensure!(
            Daemon::new(dir, node).pid().is_none() && is_released(node),
            "{} is running. Nothing was changed; first stop the cluster, with `ledgerline cluster down --dir {}`",
            node.name,
            dir.display()
        );
    }
    Ok(())
}

/// Whether no process holds the node's data directory. One that was started by hand has no pid file.
pub fn is_released(node: &Node) -> bool {
    let Some(folder) = node.data_dir.as_ref().and_then(|dir| File::open(dir).ok()) else { return true };
    let deadline = Instant::now() + DYING;
    while folder.try_lock().is_err() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(POLL);
    }
    true
}

fn start(member: &Daemon) -> Result<Child> {
    let log = member.open_log()?;
    let mut command = Command::new(&member.node.command[0]);
    command.args(&member.node.command[1..]).arg("--upgrade");
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    etcd_supervisor::die_with_parent(&mut command);
    command.spawn().with_context(|| format!("cannot start {}", member.node.name))
}

/// The release of etcd that a member has reached, or what it waits for.
fn progress_of(member: &Node) -> Result<Release, String> {
    let page = manifest::get(&member.ready_url.replace("/ready", REPORT_PATH));
    let report = page.ok().and_then(|page| transport::json::decode::<Report>(page).ok());
    match report.as_ref().map(|report| (report.is_upgraded, report.release)) {
        Some((true, Some(release))) => Ok(release),
        Some(_) => {
            Err(member.obstacle().unwrap_or("waiting for the others to run its release of etcd".into()))
        }
        None => Err("starting".into()),
    }
}

fn await_upgraded(members: &mut [(Child, Daemon)]) -> Result<Release> {
    let (mut obstacles, mut changed_at, mut told_at) = (Vec::new(), Instant::now(), Instant::now());
    loop {
        std::thread::sleep(POLL);
        let (mut now, mut release) = (Vec::new(), None);
        for (_, Daemon { node, .. }) in &*members {
            match progress_of(node) {
                Ok(reached) => release = Some(reached),
                Err(obstacle) => now.push(format!("{} is {obstacle}", node.name)),
            }
        }
        // Looked at second, because whatever answered may be a stranger that holds the node's port.
        for (child, member) in &mut *members {
            if let Some(status) = child.try_wait()? {
                bail!("{} stopped ({status}). {}", member.node.name, member.last_words());
            }
        }
        let Some(first) = now.first() else { return release.context("the manifest names no member") };
        if told_at.elapsed() > TELL_EVERY {
            println!("{first}");
            told_at = Instant::now();
        }
        if now != obstacles {
            (obstacles, changed_at) = (now, Instant::now());
        }
        ensure!(changed_at.elapsed() < PATIENCE, "the upgrade does not advance: {}", obstacles.join("; "));
    }
}
