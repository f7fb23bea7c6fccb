//! A rebuild of a cluster that is all on this machine, with the stopping and starting that it takes.
//!
//! The storage nodes that are surveyed die with this command, and the members' data is only ever set aside. So a kill
//! leaves a cluster on which it can be run again.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::process::{Child, Command};

use super::nodes::{Nodes, POLL};
use super::steps::{Args, ETCD_PATIENCE, agree_on_plan, block_on, connect};
use crate::cluster::daemon::Daemon;
use crate::cluster::{down, up, upgrade};
use crate::maintenance::Access;
use crate::manifest::{Manifest, Node, Role};
use crate::waiting::Waiting;

/// Members that run, and have a quorum, have answered by then.
const RUNNING_PATIENCE: Duration = Duration::from_secs(5);

pub fn run(args: &Args, dir: &Path, manifest: &Manifest) -> Result<()> {
    let urls = Access::at(dir.into()).urls()?;
    let of_role = |role| manifest.nodes.iter().filter(move |node| node.role == role);
    let runs = |role| of_role(role).any(|node| Daemon::new(dir, node).pid().is_some() || node.is_ready());
    if let Some(is_rebuilt) = runs(Role::Meta).then(|| block_on(is_well(&urls))).transpose()?.flatten() {
        ensure!(
            is_rebuilt,
            "etcd is running, and no shard is stopped. Nothing was changed; if it is an old backup, first stop the cluster \
             with `ledgerline cluster down --dir {}`",
            dir.display()
        );
        println!(
            "This etcd has been rebuilt already. If it is an old backup, stop the cluster and run this again."
        );
        return start_the_rest(dir, manifest, &urls);
    }
    println!(
        "A rebuild stops every node, sets the members' data aside, fills a new etcd, and starts the cluster."
    );
    if args.yes {
        down::stop(dir, &Vec::from_iter(&manifest.nodes))?;
    } else if runs(Role::Storage) {
        bail!(
            "nothing was changed; run this again with --yes, or stop the cluster first to see what its disks hold"
        );
    } else if of_role(Role::Storage)
        .any(|node| node.data_dir.as_deref().is_some_and(storage_node::would_convert))
    {
        bail!(
            "nothing was changed. A storage directory is in an earlier format, and even a look would convert it; that takes --yes"
        );
    }

    // Children need a runtime, but the questions about readiness bring their own.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut surveyed = Vec::new();
    let is_left =
        |node: &&Node| dir.join(&node.name).exists() && !args.lost.iter().any(|lost| *lost == node.name);
    for node in of_role(Role::Storage).filter(is_left) {
        ensure!(
            upgrade::is_released(node),
            "{} is running, and was not started by `cluster up`; stop it",
            node.name
        );
        surveyed.push((runtime.block_on(async { start_awaiting(dir, node) })?, node));
    }
    let outcome = (|| {
        for (child, node) in &mut surveyed {
            await_listening(child, &Daemon::new(dir, node))?;
        }
        let mut nodes = Nodes::of_manifest(surveyed.iter().map(|(_, node)| *node));
        let plan = runtime.block_on(agree_on_plan(args, &mut nodes))?;
        for member in of_role(Role::Meta) {
            set_aside(member)?;
        }
        up::start(dir, &Vec::from_iter(of_role(Role::Meta)))?;
        runtime.block_on(async {
            let (etcd, _) = connect(&urls, ETCD_PATIENCE).await?;
            anyhow::Ok(Waiting::during("etcd is being filled", plan.write(&etcd, &nodes)).await?)
        })
    })();
    for (child, _) in &mut surveyed {
        if child.try_wait()?.is_none() {
            runtime.block_on(child.kill())?;
        }
    }
    outcome?;
    println!("The metadata is rebuilt.");
    start_the_rest(dir, manifest, &urls)
}

/// If etcd holds a cluster that has been used and has no stopped shard: whether it has ever been rebuilt.
async fn is_well(urls: &[String]) -> Result<Option<bool>> {
    let Ok((etcd, target)) = connect(urls, RUNNING_PATIENCE).await else { return Ok(None) };
    Ok((target.is_used && metadata::lineage::forks(&etcd).await?.is_empty()).then_some(target.is_rebuilt))
}

fn start_awaiting(dir: &Path, node: &Node) -> Result<Child> {
    let log = Daemon::new(dir, node).open_log()?;
    let mut command = Command::new(std::env::current_exe()?);
    command.args(node.command.iter().skip(1)).arg("--await-rebuild");
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    etcd_supervisor::die_with_parent(&mut command);
    command.spawn().with_context(|| format!("cannot start {}", node.name))
}

/// A node that stops is only reported, since its rack may have been declared lost.
fn await_listening(child: &mut Child, daemon: &Daemon) -> Result<()> {
    let mut waiting = Waiting::begin();
    while daemon.node.obstacle().is_none() && !daemon.node.is_ready() {
        if let Some(status) = child.try_wait()? {
            println!("{} stopped ({status}). {}", daemon.node.name, daemon.last_words());
            break;
        }
        waiting.report(|| format!("{} is not answering yet", daemon.node.name));
        std::thread::sleep(POLL);
    }
    Ok(())
}

/// Renames a member's directory, unless it has none or that is empty.
fn set_aside(member: &Node) -> Result<()> {
    let data = member
        .data_dir
        .as_ref()
        .with_context(|| format!("the manifest gives {} no data_dir", member.name))?;
    ensure!(
        upgrade::is_released(member),
        "{} is running, and was not started by `cluster up`; stop it",
        member.name
    );
    if fs::read_dir(data).is_ok_and(|mut files| files.next().is_some()) {
        let mut names = (1..).map(|number| data.with_added_extension(format!("before-rebuild-{number}")));
        let aside = names.find(|name| !name.exists()).expect("the numbers do not end");
        durable::rename(data, &aside)
            .with_context(|| format!("cannot set {} aside; move its files elsewhere", data.display()))?;
        println!("The data of {} is now in {}", member.name, aside.display());
    }
    Ok(())
}

/// Starts every node but the storage nodes that are forgotten.
fn start_the_rest(dir: &Path, manifest: &Manifest, urls: &[String]) -> Result<()> {
    let records = block_on(async {
        Ok(metadata::cluster::storage_nodes(&connect(urls, ETCD_PATIENCE).await?.0).await?)
    })?;
    let is_lost = |node: &&Node| {
        records.get(node.name.as_str()).is_some_and(|record| record.state == ledger::StorageState::Lost)
    };
    let (lost, kept): (Vec<_>, Vec<_>) = manifest.nodes.iter().partition(is_lost);
    up::start(dir, &kept)?;
    for node in lost {
        println!(
            "{} is forgotten. To use it again, start it on an empty directory with `ledgerline cluster up`.",
            node.name
        );
    }
    println!("Service URL: {}", manifest.service_url);
    Ok(())
}
