//! `ledgerline cluster status`: one line for each node.

use anyhow::{Result, ensure};
use serde::Serialize;

use super::daemon::Daemon;
use super::selection::Selection;
use crate::maintenance::{Access, skip_absent};
use crate::manifest::{self, Manifest, Node, Role};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub selection: Selection,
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

/// What a running node's metrics say of its build.
#[derive(Serialize)]
struct Build {
    version: String,
    commit: String,
    highest_level: u32,
    #[serde(skip)]
    heard_level: u32,
}

impl Build {
    fn parse(metrics: &str) -> Option<Self> {
        let series = || transport::status::series(metrics);
        let level = |name| series().find(|(found, _)| *found == name).map_or(1, |(_, value)| value as u32);
        let labels = series().find_map(|(name, _)| name.strip_prefix("ledgerline_build_info"))?;
        let label = |name| Some(labels.split_once(&format!("{name}=\""))?.1.split_once('"')?.0.to_owned());
        Some(Self {
            version: label("version")?,
            commit: label("commit")?,
            highest_level: level("ledgerline_level_highest"),
            heard_level: level("ledgerline_level"),
        })
    }
}

const READY: &str = "ready";

pub fn run(Args { selection, json }: &Args) -> Result<()> {
    let manifest = Manifest::read(&selection.dir)?;
    let nodes: Vec<_> = selection.nodes(&manifest)?.into_iter().map(|node| ask(selection, node)).collect();
    let hearers =
        nodes.iter().filter(|node| matches!(node.role, Role::Storage | Role::Broker) && node.state == READY);
    let level = hearers.filter_map(|node| Some(node.build.as_ref()?.heard_level)).max();
    let mut status = Status { service_url: &manifest.service_url, nodes, roll_call: None, level };
    if manifest.nodes.iter().any(|node| node.role == Role::Meta && node.is_ready()) {
        status.roll_call = match skip_absent::waiting(&Access::at(selection.dir.clone())) {
            Ok(advice) => advice.map(|advice| format!("Waiting: {advice}.")),
            Err(error) => Some(format!("Whether a roll call is waiting is unknown: {error}.")),
        };
    }
    if *json {
        println!("{}", serde_json::to_string_pretty(&status)?);
    } else {
        print(&status);
    }
    let unready = status.nodes.iter().filter(|node| node.state != READY).count();
    ensure!(unready == 0, "{unready} node(s) not ready; see {}/NODE/log", selection.dir.display());
    Ok(())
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
        let build =
            build.as_ref().map_or_else(|| "-".to_owned(), |it| format!("{}+{}", it.version, it.commit));
        println!("{name:<12} {state:<10} {pid:<8} {build:<24} {metrics_url}");
        if let Some(obstacle) = obstacle {
            println!("  {obstacle}");
        }
    }
    println!("Service URL: {}", status.service_url);
    if let Some(level) = status.level {
        println!("Level: {level}{}", upgrade_advice(level, &status.nodes));
    }
    if let Some(roll_call) = &status.roll_call {
        println!("{roll_call}");
    }
}

/// What follows the level, while some node knows a higher one.
fn upgrade_advice(level: u32, nodes: &[NodeStatus]) -> String {
    let knows = |node: &NodeStatus| node.build.as_ref().map(|build| build.highest_level);
    let Some(highest) = nodes.iter().filter_map(knows).max().filter(|&highest| highest > level) else {
        return String::new();
    };
    match nodes.iter().filter(|node| knows(node) != Some(highest)).count() {
        0 => format!(
            ". These nodes all know level {highest}; end the upgrade with `ledgerline cluster finalize`."
        ),
        behind => format!(
            ". An upgrade to level {highest} is under way, and {behind} node(s) have yet to run its build."
        ),
    }
}
