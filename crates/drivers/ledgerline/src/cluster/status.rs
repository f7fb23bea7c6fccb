//! `ledgerline cluster status`: one line for each node.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use transport::node_build::Build;

use super::daemon::Daemon;
use super::selection::Selection;
use super::surveyed;
use crate::context::{self, Context};
use crate::maintenance::{Access, skip_absent};
use crate::manifest::{self, Manifest, Node, Role};
use crate::rest::{self, Client};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub selection: Selection,
    /// A broker's HTTP port, in place of --dir. That broker then says what it sees of every node.
    #[arg(long, conflicts_with_all = ["given_dir", "names"])]
    url: Option<String>,
    /// First wait up to this long, such as 10m, until every node serves and every copy is there. Use it between the steps
    /// of a rolling restart.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
    /// Print JSON instead of a table.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Status<'a> {
    service_url: &'a str,
    nodes: Vec<NodeStatus<'a>>,
    /// What is to be said about a roll call that waits.
    roll_call: Option<String>,
    /// What a broker's survey says of the data and the clients, if anything is amiss.
    findings: Vec<String>,
    /// The cluster's, as the running nodes have heard it. One of release 0.1.0 runs only at the first.
    level: Option<u32>,
}

#[derive(Serialize)]
struct NodeStatus<'a> {
    name: &'a str,
    role: Role,
    state: &'static str,
    pid: Option<i32>,
    metrics_url: &'a str,
    obstacle: Option<String>,
    build: Option<Build>,
}

const READY: &str = "ready";

/// The state of a storage node whose disk has been declared lost. It is not expected to run.
const FORGOTTEN: &str = "forgotten";

pub fn run(Args { mut selection, url, wait, json }: Args) -> Result<()> {
    let cluster = match selection.given_dir() {
        None => rest::locate(url, None, Vec::new())?,
        dir => context::reach(Context { dir, ..Context::default() })?,
    };
    if let Some(patience) = wait {
        surveyed::await_calm(&Client::of(&cluster)?, patience)?;
    }
    let Some(dir) = cluster.dir.clone() else {
        ensure!(selection.is_whole(), "single nodes can be named only with --dir");
        return surveyed::show(&Client::of(&cluster)?, json);
    };
    selection.dir = dir;
    ask_each(&selection, &cluster, json)
}

fn ask_each(selection: &Selection, cluster: &Context, json: bool) -> Result<()> {
    let manifest = Manifest::read(&selection.dir)?;
    let nodes: Vec<_> = selection.nodes(&manifest)?.into_iter().map(|node| ask(selection, node)).collect();
    let hearers =
        nodes.iter().filter(|node| matches!(node.role, Role::Storage | Role::Broker) && node.state == READY);
    let level = hearers.filter_map(|node| Some(node.build.as_ref()?.heard_level)).max();
    let mut status =
        Status { service_url: &manifest.service_url, nodes, roll_call: None, findings: Vec::new(), level };
    if manifest.nodes.iter().any(|node| node.role == Role::Meta && node.is_ready()) {
        let access = Access::at(selection.dir.clone());
        let is_suspect = |node: &NodeStatus| node.role == Role::Storage && node.state != READY;
        if status.nodes.iter().any(is_suspect) {
            let forgotten = access.forgotten().unwrap_or_default();
            for node in status
                .nodes
                .iter_mut()
                .filter(|node| is_suspect(node) && forgotten.contains(&node.name.into()))
            {
                (node.state, node.obstacle) = (FORGOTTEN, None);
            }
        }
        status.roll_call = match skip_absent::waiting(&access) {
            Ok(advice) => advice.map(|advice| format!("Waiting: {advice}.")),
            Err(error) => Some(format!("Whether a roll call is waiting is unknown: {error}.")),
        };
    }
    let has_broker = status.nodes.iter().any(|node| node.role == Role::Broker && node.state == READY);
    let mut verdict = Ok(());
    if selection.is_whole() && has_broker {
        verdict = Client::of(cluster).and_then(|client| surveyed::troubles(&client)).and_then(
            |(findings, has_stopped)| {
                status.findings = findings;
                ensure!(!has_stopped, surveyed::STOPPED);
                Ok(())
            },
        );
    }
    if json {
        println!("{}", serde_json::to_string_pretty(&status)?);
    } else {
        print(&status);
    }
    let unready = status.nodes.iter().filter(|node| ![READY, FORGOTTEN].contains(&node.state)).count();
    ensure!(unready == 0, "{unready} node(s) not ready; see {}/NODE/log", selection.dir.display());
    verdict
}

fn ask<'a>(selection: &Selection, node: &'a Node) -> NodeStatus<'a> {
    let (is_ready, pid) = (node.is_ready(), Daemon::new(&selection.dir, node).pid());
    let state = match (is_ready, pid) {
        (true, _) => READY,
        (false, Some(_)) => "not ready",
        (false, None) => "down",
    };
    let obstacle = (!is_ready).then(|| node.obstacle()).flatten();
    let metrics = (is_ready || pid.is_some()).then(|| manifest::get(&format!("{}?brief", node.metrics_url)));
    let build = metrics.and_then(|metrics| Build::parse(&metrics.ok()?));
    NodeStatus {
        name: &node.name,
        role: node.role,
        state,
        pid,
        metrics_url: &node.metrics_url,
        obstacle,
        build,
    }
}

fn print(status: &Status) {
    println!("{:<12} {:<10} {:<8} {:<24} METRICS", "NODE", "STATE", "PID", "BUILD");
    for NodeStatus { name, state, pid, metrics_url, obstacle, build, .. } in &status.nodes {
        let pid = pid.map_or_else(|| "-".to_owned(), |pid| pid.to_string());
        let build = build.as_ref().map_or_else(|| "-".to_owned(), Build::to_string);
        println!("{name:<12} {state:<10} {pid:<8} {build:<24} {metrics_url}");
        if let Some(obstacle) = obstacle {
            println!("  {obstacle}");
        }
    }
    println!("Service URL: {}", status.service_url);
    if let Some(level) = status.level {
        let advice = Build::upgrade_advice(
            level,
            status.nodes.iter().filter(|node| node.state != FORGOTTEN).map(|node| node.build.as_ref()),
        );
        println!("Level: {level}{}", advice.map(|advice| format!(". {advice}")).unwrap_or_default());
    }
    if let Some(roll_call) = &status.roll_call {
        println!("{roll_call}");
    }
    status.findings.iter().for_each(|finding| println!("{finding}"));
}
