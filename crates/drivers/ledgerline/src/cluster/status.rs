//! `ledgerline cluster status`: one line for each node.

use anyhow::{Result, ensure};
use serde::Serialize;

use super::daemon::Daemon;
use super::selection::Selection;
use crate::maintenance::{Access, skip_absent};
use crate::manifest::{Manifest, Node, Role};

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
}

#[derive(Serialize)]
struct NodeStatus<'a> {
    name: &'a str,
    role: Role,
    state: &'static str,
    pid: Option<i32>,
    metrics_url: &'a str,
    obstacle: Option<String>,
}

const READY: &str = "ready";

pub fn run(Args { selection, json }: &Args) -> Result<()> {
    let manifest = Manifest::read(&selection.dir)?;
    let nodes = selection.nodes(&manifest)?.into_iter().map(|node| ask(selection, node)).collect();
    let mut status = Status { service_url: &manifest.service_url, nodes, roll_call: None };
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
    NodeStatus { name: &node.name, role: node.role, state, pid, metrics_url: &node.metrics_url, obstacle }
}

fn print(status: &Status) {
    println!("{:<12} {:<10} {:<8} METRICS", "NODE", "STATE", "PID");
    for NodeStatus { name, state, pid, metrics_url, obstacle, .. } in &status.nodes {
        let pid = pid.map_or_else(|| "-".to_owned(), |pid| pid.to_string());
        println!("{name:<12} {state:<10} {pid:<8} {metrics_url}");
        if let Some(obstacle) = obstacle {
            println!("  {obstacle}");
        }
    }
    println!("Service URL: {}", status.service_url);
    if let Some(roll_call) = &status.roll_call {
        println!("{roll_call}");
    }
}
