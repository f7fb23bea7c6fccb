//! A storage node fails.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

use crate::cluster::Cluster;
use crate::limits::{BRIEF_STALL_SECONDS, broker_memory, stall, with_basics};
use crate::load::{Load, Traffic};
use crate::score::Figure;
use crate::stage::Stage;

const VICTIM: &str = "storage-1";
const TROUBLE_SECONDS: f64 = 10.0;

pub fn trouble(stage: &Stage<'_>, cause: fn(&mut Cluster, &Load) -> Result<()>) -> Result<Vec<Figure>> {
    let (mut cluster, traffic) = (Cluster::up(stage)?, Traffic::lasting(stage, 20));
    let load = Load::start(stage, &cluster, &traffic)?;
    load.await_event(0.0);
    cause(&mut cluster, &load)?;
    let report = load.finish()?;
    let meanwhile = Figure::shown("publish p99 meanwhile, ms", report.publish_p99_ms(traffic.after(0..10)));
    let figures = [stall(&report, BRIEF_STALL_SECONDS), meanwhile, broker_memory(&report)];
    Ok(with_basics(&mut cluster, &report, &traffic, figures))
}

pub fn crash(cluster: &mut Cluster, load: &Load) -> Result<()> {
    cluster.kill(VICTIM)?;
    load.await_event(TROUBLE_SECONDS);
    cluster.start(VICTIM)
}

pub fn freeze(cluster: &mut Cluster, load: &Load) -> Result<()> {
    cluster.freeze(VICTIM)?;
    load.await_event(TROUBLE_SECONDS);
    cluster.thaw(VICTIM)
}

/// Slow enough to break the limit if anyone waits for it, yet never silent for long.
pub fn slow(cluster: &mut Cluster, load: &Load) -> Result<()> {
    while load.since_event() < TROUBLE_SECONDS {
        cluster.freeze(VICTIM)?;
        sleep(Duration::from_millis(380));
        cluster.thaw(VICTIM)?;
        sleep(Duration::from_millis(20));
    }
    Ok(())
}
