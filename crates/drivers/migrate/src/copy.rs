//! `migrate copy`: bringing the target up to date while applications go on using the source.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use migration::{Leg, Start, Tuning};

use crate::inventory::Inventory;
use crate::job::{Job, names};

/// A pass over a small namespace takes no time, and need not be repeated more often than this.
const PASS_MIN: Duration = Duration::from_secs(1);

pub fn run(job: &Job, follows: bool) -> Result<()> {
    let mut built = BTreeSet::new();
    loop {
        let began = Instant::now();
        let situation = job.situation()?;
        let (Start::Begin(leg) | Start::Resume(Leg::Copying(leg))) = situation.start else {
            bail!(
                "{} has already moved to this target. To move it back, swap the two sides",
                job.source.namespace
            );
        };
        let inventory = job.inventory()?;
        let present = if situation.has_target { job.present()? } else { Inventory::default() };
        let fresh: BTreeSet<_> =
            inventory.singles.difference(&built).map(|single| inventory.whole(single)).collect();
        let empty = inventory.partitioned.difference(&present.partitioned).map(String::as_str);
        let fresh: BTreeSet<_> = fresh.into_iter().chain(empty).collect();
        let outlines = job.outlines(&names(fresh), &inventory, &present)?;
        job.check_findings()?;
        if let Start::Begin(number) = situation.start {
            job.check_urls(inventory.singles.intersection(&present.singles).next())?;
            job.check_target_is_free(number, &present)?;
            job.begin(number, &situation.policies, &present)?;
        }
        job.build(&outlines, &present)?;
        job.check_urls(inventory.singles.first())?;
        job.crew.each("Copying", &names(&inventory.singles), |name, report| {
            migration::copy(&job.source.topic(name), &job.target.topic(name), leg, Tuning::default(), report)
        })?;
        let seconds = began.elapsed().as_secs_f64();
        println!(
            "The target has all that the source had {seconds:.1} s ago. This run has copied {}.",
            job.crew.totals()
        );
        if !follows {
            return Ok(());
        }
        built = inventory.singles;
        std::thread::sleep(PASS_MIN.saturating_sub(began.elapsed()));
    }
}
