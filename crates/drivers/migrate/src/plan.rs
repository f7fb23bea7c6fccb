//! `migrate plan`: what would be carried and what would not. It changes nothing.

use anyhow::{Result, bail};
use migration::{BOOKMARK, Error, Leg, Start};

use crate::inventory::Inventory;
use crate::job::{Job, names};
use crate::transactions::check_none_is_open;

pub fn run(job: &Job) -> Result<()> {
    let situation = job.situation()?;
    if let Start::Resume(Leg::Tidying(_) | Leg::Finished(_)) = situation.start {
        println!(
            "{} has already moved to this target. To move it back, swap the two sides.",
            job.source.namespace
        );
        return Ok(());
    }
    let inventory = job.inventory()?;
    let present = if situation.has_target { job.present()? } else { Inventory::default() };
    job.check_urls(inventory.singles.intersection(&present.singles).next())?;
    let wholes = names(inventory.wholes().keys());
    job.outlines(&wholes, &inventory, &present)?;
    job.note_deletions(&inventory, &present)?;
    let sizes = job.crew.each("Measuring", &names(&inventory.singles), |name, _| {
        let stats = job.source.topic(name).get("stats")?;
        let durable = stats["subscriptions"].as_object().into_iter().flatten();
        let durable: Vec<_> =
            durable.filter(|(name, each)| each["durable"] != false && *name != BOOKMARK).collect();
        let backlogs = durable.iter().filter_map(|(_, each)| each["backlogSize"].as_u64());
        Ok([stats["storageSize"].as_u64().unwrap_or(0), durable.len() as u64, backlogs.sum()])
    })?;
    let [stored, subscriptions, backlog] =
        [0, 1, 2].map(|index| sizes.iter().map(|size| size[index]).sum::<u64>());
    println!("The migration of {} carries:", job.source.namespace);
    println!(
        "  {} topics, of which {} have partitions, with their schemas, properties and policies",
        wholes.len(),
        inventory.partitioned.len()
    );
    println!("  {:.1} MB of messages", stored as f64 / 1e6);
    println!("  {subscriptions} subscriptions, counted on each partition, with their acks");
    for (field, value) in situation.policies.carried(&job.findings) {
        println!("  the policy {field}: {value}");
    }
    println!(
        "The subscriptions are owed {:.1} MB now. What they are owed at the finish is read during the pause.",
        backlog as f64 / 1e6
    );
    println!(
        "No migration carries message IDs, readers' places, counts of redeliveries, or producers' last sequence IDs."
    );
    job.findings.left_behind().iter().for_each(|what| println!("Left behind: {what}"));
    if let Start::Begin(number) = situation.start {
        job.check_target_is_free(number, &present)?;
    }
    // The finish needs these answers, and it should not be the first to find that they are refused.
    if let Err(Error::Refused(why)) = check_none_is_open(&job.source) {
        bail!(why);
    }
    job.check_findings()?;
    println!("Nothing stands in the way. Next, run `ledgerline migrate copy` with the same arguments.");
    Ok(())
}
