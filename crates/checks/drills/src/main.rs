//! `make drills`: starts a cluster, puts it under checked load, makes something go wrong, and holds
//! what follows to its limits. It drives nodes only through the manifest, so it can rehearse Pulsar too.
//!
//! These are benchmarks, not tests: their limits are for a quiet machine.

mod cluster;
mod confine;
mod limits;
mod load;
mod lossy;
mod metrics;
mod proxy;
mod scenes;
mod score;
mod slow_disks;
mod stage;
mod stock;

use std::fs;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use scenes::Scene;
use stage::{Options, Stage};

/// Rehearse failures on a local cluster under checked load, and hold them to their limits.
#[derive(Parser)]
struct Args {
    /// [default: all]
    scenes: Vec<Scene>,
    #[command(flatten)]
    options: Options,
}

fn main() -> Result<()> {
    let Args { scenes, options: args } = &Args::parse();
    let mut scenes = if scenes.is_empty() { Scene::value_variants() } else { scenes }.to_vec();
    // Once this process has credentials, it can speak only to secured clusters.
    scenes.sort_by_key(|scene| matches!(scene, Scene::ReturningVehicles));
    let mut missed = Vec::new();
    for scene in scenes {
        let name = scene.to_possible_value().expect("no scene is hidden").get_name().to_owned();
        let mut runs = Vec::new();
        for number in 1..=args.runs {
            let dir = std::path::absolute(&args.out)?.join(format!("{name}-{number}"));
            eprintln!("{name}: run {number} of {}, in {}", args.runs, dir.display());
            if dir.exists() {
                fs::remove_dir_all(&dir)?;
            }
            fs::create_dir_all(&dir)?;
            runs.push(
                scene.play(&Stage { args, dir }).with_context(|| format!("in run {number} of {name}"))?,
            );
        }
        if !score::print(&name, &runs) {
            missed.push(name);
        }
    }
    ensure!(missed.is_empty(), "a limit was missed in {}", missed.join(", "));
    Ok(())
}
