//! A rolling upgrade from release 0.1.0, the way back, and the end of the upgrade, each step under a load of its own.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ledgerline::manifest::Role;

use crate::cluster::Cluster;
use crate::load::{Load, Traffic};
use crate::score::Figure;
use crate::stage::Stage;

const STALL_SECONDS: f64 = 1.0;
/// A broker of release 0.1.0 hands all its shards over at once.
const EARLIER_BROKERS_STALL_SECONDS: f64 = 3.0;
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(100);

/// One part of the drill: how long its load lasts after the event, and how long a topic may stall.
struct Step {
    name: &'static str,
    seconds: u64,
    stall_seconds: f64,
}

pub fn forward_and_back(stage: &Stage<'_>) -> Result<Vec<Figure>> {
    let earlier = &std::path::absolute(&stage.args.earlier_program)?;
    let this = &std::path::absolute(&stage.args.program)?;
    let mut cluster = Cluster::lay_out_by(earlier, stage, 3, 5, "")?;
    cluster.start_all_but(&[])?;
    let (keepers, all) = ([Role::Meta, Role::Storage], [Role::Broker, Role::Storage, Role::Meta]);
    let step = |name, seconds, stall_seconds| Step { name, seconds, stall_seconds };

    let mut figures =
        step("keepers", 25, STALL_SECONDS).play(stage, &mut cluster, |it| roll(it, &keepers, this))?;
    let brokers = step("brokers", 20, EARLIER_BROKERS_STALL_SECONDS);
    figures.extend(brokers.play(stage, &mut cluster, |it| roll(it, &[Role::Broker], this))?);
    figures.extend(step("back", 40, STALL_SECONDS).play(stage, &mut cluster, |it| roll(it, &all, earlier))?);
    roll(&mut cluster, &all, this)?;
    until("the upgrade can be finalized", || cluster.command("cluster finalize --check").is_ok())?;
    let finalize = |cluster: &mut Cluster| cluster.command("cluster finalize").map(drop);
    figures.extend(step("finalize", 5, STALL_SECONDS).play(stage, &mut cluster, finalize)?);
    figures.push(Figure::at_most("nodes that exited", cluster.casualties() as f64, 0.0));
    Ok(figures)
}

impl Step {
    fn play(
        &self,
        stage: &Stage<'_>,
        cluster: &mut Cluster,
        act: impl FnOnce(&mut Cluster) -> Result<()>,
    ) -> Result<Vec<Figure>> {
        let (name, stage) = (self.name, Stage { args: stage.args, dir: stage.dir.join(self.name) });
        let load = Load::start(
            &stage,
            cluster,
            &Traffic { prefix: name, ..Traffic::lasting(&stage, self.seconds) },
        )?;
        load.await_event(0.0);
        act(cluster)?;
        let took = load.since_event();
        let report = load.finish()?;
        let broken = report.violations.count().max(report.verify().is_err().into());
        Ok(vec![
            Figure::at_most(&format!("{name}: broken promises"), broken as f64, 0.0),
            Figure::at_most(
                &format!("{name}: worst stall, s"),
                report.worst_stall_seconds(),
                self.stall_seconds,
            ),
            Figure::at_most(&format!("{name}: done within the run, in s"), took, self.seconds as f64),
        ])
    }
}

/// Restarts the nodes one at a time, with the checks of docs/operate/upgrade.md between them.
fn roll(cluster: &mut Cluster, roles: &[Role], program: &Path) -> Result<()> {
    for &role in roles {
        for name in cluster.names(role) {
            cluster.stop(&name)?;
            cluster.set_program(&name, program);
            cluster.start(&name)?;
            cluster.await_caught_up(&name)?;
            if role == Role::Broker {
                let takeovers = || cluster.metrics(role).of(&name, "ledgerline_broker_takeovers_total");
                until(&format!("{name} is given a shard"), || takeovers() > Some(0.0))?;
            }
        }
    }
    Ok(())
}

fn until(what: &str, holds: impl Fn() -> bool) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        ensure!(Instant::now() < deadline, "it never came about that {what}");
        std::thread::sleep(POLL);
    }
    Ok(())
}
