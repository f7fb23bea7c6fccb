//! One topic has very many subscriptions, or very many consumers.

use anyhow::Result;

use crate::cluster::Cluster;
use crate::limits::{gate, with_basics};
use crate::load::{Load, Traffic};
use crate::score::Figure;
use crate::stage::Stage;

const KINDS: [&str; 3] = ["failover:receipts", "key-shared", "shared"];

/// There are as many deliveries as in the other drills.
pub fn subscriptions(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    play(stage, stage.args.rate / 100, 300, 1)
}

pub fn consumers(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    play(stage, stage.args.rate, 3, 2_000)
}

fn play(stage: &Stage<'_>, rate: u64, subscriptions: usize, consumers: usize) -> Result<Vec<Figure>> {
    let describe = |(number, kind)| format!("--subscription s{number}:{kind}:consumers={consumers} ");
    let options = (0..subscriptions).zip(KINDS.iter().cycle()).map(describe).collect();
    let (mut cluster, traffic) =
        (Cluster::up(stage)?, Traffic { topics: 1, rate, options, ..Traffic::lasting(stage, 0) });
    let report = Load::start(stage, &cluster, &traffic)?.finish()?;
    Ok(with_basics(&mut cluster, &report, &traffic, gate(&report, traffic.quiet())))
}
