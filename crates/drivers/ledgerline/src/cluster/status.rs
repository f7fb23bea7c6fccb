//! `ledgerline cluster status`: one line for each node.

use anyhow::{Result, ensure};

use super::daemon::Daemon;
use super::selection::Selection;
use crate::maintenance::{Access, skip_absent};
use crate::manifest::{Manifest, Role};

pub fn run(selection: &Selection) -> Result<()> {
    let manifest = Manifest::read(&selection.dir)?;
    let mut unready = 0;
    println!("{:<12} {:<10} {:<8} METRICS", "NODE", "STATE", "PID");
    for node in selection.nodes(&manifest)? {
        let (ready, pid) = (node.is_ready(), Daemon::new(&selection.dir, node).pid());
        let state = match (ready, pid) {
            (true, _) => "ready",
            (false, Some(_)) => "not ready",
            (false, None) => "down",
        };
        let pid = pid.map_or_else(|| "-".to_owned(), |pid| pid.to_string());
        println!("{:<12} {state:<10} {pid:<8} {}", node.name, node.metrics_url);
        if let Some(obstacle) = (!ready).then(|| node.obstacle()).flatten() {
            println!("  {obstacle}");
        }
        unready += usize::from(!ready);
    }
    println!("Service URL: {}", manifest.service_url);
    if manifest.nodes.iter().any(|node| node.role == Role::Meta && node.is_ready()) {
        match skip_absent::waiting(&Access::at(selection.dir.clone())) {
            Ok(None) => {}
            Ok(Some(advice)) => println!("Waiting: {advice}."),
            Err(error) => println!("Whether a roll call is waiting is unknown: {error}."),
        }
    }
    ensure!(unready == 0, "{unready} node(s) not ready; see {}/NODE/log", selection.dir.display());
    Ok(())
}
