//! `migrate finish`: handing the namespace over, while no application uses it.
//!
//! The one step that counts is the change of the target's property from copying to tidying. Before it, applications may go back
//! to the source as if nothing had happened. After it, no command adds a message or an ack to the target.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use migration::{BOOKMARK, Error, Leg, Moved, Snapshot, Start, Surplus, Tuning};

use crate::inventory::Inventory;
use crate::job::{Job, Situation, names};
use crate::outline::{Outline, note_group, note_table};
use crate::policies::QUOTAS;
use crate::transactions::check_none_is_open;

/// How often topics are done again that have changed since they were done.
const SWEEPS_MAX: usize = 3;

pub fn run(job: &Job, surplus: Surplus) -> Result<()> {
    let (began, situation) = (Instant::now(), job.situation()?);
    match situation.start {
        Start::Begin(_) => bail!("nothing has been copied yet; run `ledgerline migrate copy` first"),
        Start::Resume(Leg::Copying(number)) => {
            let moved = hand_over(job, &situation, number, surplus)?;
            let is_for_pulsar = !job.crew.insist(|| job.target.is_ledgerline())?;
            job.crew.insist(|| job.record(Leg::Tidying(number)))?;
            tell(job, &moved, is_for_pulsar);
            println!(
                "Finished after {:.1} s. Start the applications on the target now.",
                began.elapsed().as_secs_f64()
            );
            tidy(job, number)
        }
        Start::Resume(leg @ (Leg::Tidying(number) | Leg::Finished(number))) => {
            println!(
                "This migration has finished before, so nothing more is carried. Applications belong on the target."
            );
            if leg == Leg::Tidying(number) {
                tidy(job, number)?;
            }
            check_for_stragglers(job)
        }
    }
}

fn tidy(job: &Job, number: u32) -> Result<()> {
    job.crew.each("Tidying", &names(job.present()?.singles), |name, _| {
        migration::tidy(&job.target.topic(name))
    })?;
    job.crew.insist(|| job.record(Leg::Finished(number)))
}

fn check_for_stragglers(job: &Job) -> Result<()> {
    let (all, present) = (names(job.inventory()?.singles), job.present()?);
    let found = job.crew.each("Comparing", &all, |name, _| {
        let has_some = !present.singles.contains(name)
            || migration::has_stragglers(&job.source.topic(name), &job.target.topic(name))?;
        Ok(has_some.then(|| name.to_owned()))
    })?;
    let found: Vec<_> = found.into_iter().flatten().collect();
    ensure!(
        found.is_empty(),
        "{} topics of the source, such as {}, have messages that the target was not given, or are missing there. If a producer has \
         stayed behind, stop it, and have the consumers take those messages from the source",
        found.len(),
        found[0]
    );
    println!("The source has received no message since.");
    Ok(())
}

fn hand_over(
    job: &Job,
    situation: &Situation,
    leg: u32,
    surplus: Surplus,
) -> Result<BTreeMap<String, Moved>> {
    let Job { source, target, crew, findings } = job;
    let inventory = job.inventory()?;
    job.check_findings()?;
    let outlines = refresh_topics(job, &inventory)?;
    job.check_urls(inventory.singles.first())?;
    crew.insist(|| check_none_is_open(source))?;
    let (all, mut moved) = (names(&inventory.singles), BTreeMap::new());
    let mut due = all.clone();
    for sweep in 1..=SWEEPS_MAX {
        let done = crew.each("Finishing", &due, |name, report| {
            migration::finish(
                &source.topic(name),
                &target.topic(name),
                leg,
                Tuning::default(),
                surplus,
                report,
            )
        })?;
        moved.extend(due.into_iter().zip(done));
        // An application may have come back to a topic after that was done.
        let changes = crew.each("Comparing", &all, |name, _| {
            let topic = source.topic(name);
            let (before, now) = (&moved[name].snapshot, Snapshot::of(&topic)?);
            topic.groups().iter().for_each(|group| note_group(group, inventory.whole(name), findings));
            // It may have been compacted and trimmed between two copies.
            if !findings.is_left("tables") && topic.is_compacted()? {
                note_table(inventory.whole(name), findings);
            }
            let has_expired =
                situation.policies.has_time_to_live() && sweep > 1 && before.has_only_shrunk_to(&now);
            Ok((*before != now && !has_expired).then(|| name.to_owned()))
        })?;
        due = changes.into_iter().flatten().collect();
        if due.is_empty() {
            break;
        }
    }
    ensure!(
        due.is_empty(),
        "the topic {} keeps changing on the source; stop what uses it, and finish again",
        due[0]
    );
    crew.insist(|| check_none_is_open(source))?;
    ensure!(
        job.inventory()? == inventory,
        "topics have been created or deleted on the source meanwhile; finish again"
    );
    for (topic, name) in
        moved.iter().flat_map(|(topic, each)| each.extra.iter().map(move |name| (topic, name)))
    {
        let what = format!(
            "that the source has no subscription {name} of {topic}. The target still has it, so delete it there"
        );
        findings.cannot_carry("deletions", what);
    }
    job.check_findings()?;
    if let Some(limit) = situation.policies.evicting_quota(findings) {
        crew.each("Weighing", &all, |name, _| check_backlog(job, name, limit))?;
    }
    // A topic's own time to live may be longer than its namespace's, so it comes first.
    job.enforce_outlines(&outlines)?;
    crew.insist(|| {
        situation.policies.set_labels_and_grants(target, findings)?;
        job.enforce(&situation.policies)
    })?;
    Ok(moved)
}

/// A copy is larger than its original, so a backlog that fits the quota on the source may not on the target.
fn check_backlog(job: &Job, name: &str, limit: u64) -> migration::Result<()> {
    let stats = job.target.topic(name).get("stats?getPreciseBacklog=true&subscriptionBacklogSize=true")?;
    let subscriptions = stats["subscriptions"].as_object().into_iter().flatten();
    for (subscription, each) in subscriptions.filter(|(name, _)| *name != BOOKMARK) {
        let size = each["backlogSize"].as_u64();
        let size =
            size.ok_or_else(|| Error::Refused("the target's statistics have no backlogSize".into()))?;
        if size >= limit {
            return Err(Error::Refused(format!(
                "the subscription {subscription} has a backlog of {size} bytes on the target, where the quota of {limit} \
                 would drop some of it. Raise the quota on the source, let the consumers catch up, or add --leave {QUOTAS}"
            )));
        }
    }
    Ok(())
}

/// Reads every topic's outline again, since nothing tells which have changed since the last copy, and builds it.
fn refresh_topics(job: &Job, inventory: &Inventory) -> Result<BTreeMap<String, Outline>> {
    let present = job.present()?;
    let outlines = job.outlines(&names(inventory.wholes().keys()), inventory, &present)?;
    job.note_deletions(inventory, &present)?;
    job.check_findings()?;
    job.build(&outlines, &present).map(|()| outlines)
}

fn tell(job: &Job, moved: &BTreeMap<String, Moved>, is_for_pulsar: bool) {
    let (subscriptions, owed) =
        moved.values().fold((0, 0), |sums, each| (sums.0 + each.subscriptions, sums.1 + each.owed));
    let owed = match moved.values().map(|each| each.forgone).sum() {
        0_usize => format!("the same {owed} entries"),
        forgone => format!(
            "{owed} entries on the source. The target will not send {forgone} of them, or only in part"
        ),
    };
    println!(
        "Copied the last {}. On both sides, {} topics and partitions have {subscriptions} subscriptions, which are owed {owed}.",
        job.crew.totals(),
        moved.len()
    );
    let partial: usize = moved.values().map(|each| each.partial).sum();
    if partial > 0 && is_for_pulsar {
        println!(
            "{partial} of those are batches that are acked in part. Apache Pulsar keeps such acks only in memory, so if it unloads \
             or loses a topic before the rest of a batch is acked, the whole batch comes again."
        );
    }
    job.findings.left_behind().iter().for_each(|what| println!("Left behind: {what}"));
}
