//! `ledgerline storage forget`: an operator declares that a disk will never answer again.
//!
//! It first has the other nodes read their copies of all that the disk should hold. It never calls a disk
//! expendable: only `cluster verify` can, once repair has finished.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail, ensure};
use ledger::racks::Racks;
use ledger::reconcile::Gap;
use ledger::{Key, LedgerId, NodeName, StorageRecord, StorageState};
use metadata::kv::Store;
use metadata::{Client, Copies, cluster, key, roll_call};
use tokio::time::timeout;

use super::reliance::{self, Reliance};
use super::spread::Layout;
use super::{
    Access, CONNECT_PATIENCE, Liveness, check_liveness, ensure_no_lost_history, listed, storage_node,
};

#[derive(clap::Args)]
pub struct Args {
    /// The storage node's name.
    node: String,
    #[command(flatten)]
    access: Access,
    /// Do it, provided that other nodes have all of its data. Without this, only report.
    #[arg(long)]
    yes: bool,
    /// Do it although the node may have the only copy of acknowledged messages.
    #[arg(long, requires = "yes")]
    even_if_data_is_lost: bool,
    /// Do not have the other nodes read their copies first, which takes long if the node held terabytes.
    #[arg(long, requires = "even_if_data_is_lost")]
    without_looking: bool,
    /// If fewer than three racks are left, let one of them acknowledge alone. The node may have been forgotten before.
    #[arg(long, requires = "yes")]
    even_if_racks_are_too_few: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let name = args.node.as_str();
    args.access.run(async |etcd| {
        let nodes = cluster::storage_nodes(&etcd).await?;
        if args.even_if_racks_are_too_few && nodes.get(name).is_some_and(|node| node.state == StorageState::Lost) {
            return lift_rack_rule(&etcd).await;
        }
        ensure_down(&etcd, name).await?;
        let layout = Layout::new(&nodes, etcd.settings().replication);
        if let Some(shortfall) = layout.shortfall_without(name, args.even_if_racks_are_too_few) {
            println!("The cluster needs {name} to outlive a rack, so start a new node there soon. {shortfall}.");
        }
        if !args.even_if_data_is_lost {
            ensure_no_lost_history(&etcd, name).await.map_err(|refusal| {
                anyhow!(
                    "{refusal}. If a shard then waits for {name}, and its disk is gone for good, run this again \
                     with --yes --even-if-data-is-lost"
                )
            })?;
        }
        if !args.without_looking {
            let generations = reliance::survey(&etcd, name).await?;
            describe(name, &generations);
            let is_at_risk = generations.values().any(Reliance::is_at_risk);
            ensure!(
                args.even_if_data_is_lost || !is_at_risk,
                "nothing was changed. Do not wipe or replace the disk of {name}. Bring that node back if you \
                 can, or any that is named above. Only if none can return, run this again with --yes \
                 --even-if-data-is-lost"
            );
            ensure!(args.yes, "nothing was changed; if the disk cannot be brought back, run this again with --yes");
            // The survey may have taken long.
            ensure_down(&etcd, name).await?;
        }
        cluster::set_storage_state(&etcd, name, StorageState::Lost).await?;
        println!(
            "{name} is forgotten. Keep its disk as it is until `ledgerline cluster verify` passes: if the node \
             ever starts on it, the others copy from it what they lack of closed generations."
        );
        if args.even_if_racks_are_too_few {
            lift_rack_rule(&etcd).await?;
        }
        if !is_saved(&etcd, name).await? {
            println!(
                "Too few storage nodes could save this now. If etcd is restored from an earlier backup before they \
                 have, run this again."
            );
        }
        Ok(())
    })
}

async fn lift_rack_rule(etcd: &Client) -> Result<()> {
    cluster::lift_rack_rule(etcd).await?;
    match Racks::of(cluster::storage_nodes(etcd).await?.values()).shortfall(etcd.settings().replication) {
        Some(shortfall) => println!("The rule of two racks is lifted. {shortfall}."),
        None => println!("The cluster has enough racks, so the rule of two still holds."),
    }
    Ok(())
}

/// Waits until the node's record would outlive etcd. The cluster may need this command to go on at all, so it does not
/// fail while a roll call or absent nodes keep the record from being saved.
async fn is_saved(etcd: &Client, name: &str) -> Result<bool> {
    let roll = roll_call::read(etcd).await?;
    let Some(record) = etcd.get::<StorageRecord>(key::storage(name)).await? else { return Ok(false) };
    let can_be_saved =
        roll.call.is_over && roll.present.iter().filter(|node| *node != name).count() >= roll.ack_quorum;
    Ok(can_be_saved && timeout(CONNECT_PATIENCE, Copies::follow(etcd).cover(record.revision)).await.is_ok())
}

async fn ensure_down(etcd: &Client, name: &str) -> Result<()> {
    let node = storage_node(etcd, name).await?;
    let (nodes, present) = (cluster::storage_nodes(etcd).await?, cluster::present_nodes(etcd).await?);
    let host = |node: &StorageRecord| node.address.rsplit_once(':').map(|(host, _)| host.to_owned());
    let has_its_port =
        |other: &StorageRecord| host(other) == host(&node) && other.http_port == node.http_port;
    if !present.contains(name) && present.iter().filter_map(|other| nodes.get(other)).any(has_its_port) {
        // Whatever answers there is its replacement.
        return Ok(());
    }
    match check_liveness(&node).await {
        Liveness::Answers => bail!("{name} is running; to take it out of service, use `storage drain`"),
        Liveness::Silent if cluster::present_nodes(etcd).await?.contains(name) => {
            bail!(
                "{name} does not answer this command, but it still reports to etcd, so it is running; stop it first"
            )
        }
        Liveness::Silent | Liveness::Stopped => Ok(()),
    }
}

fn describe(name: &str, generations: &BTreeMap<Key, Reliance>) {
    for (key, reliance) in generations.iter().filter(|(_, reliance)| reliance.is_at_risk()) {
        describe_risk(name, *key, reliance);
    }
    let open = generations.values().filter(|reliance| reliance.is_open).count();
    println!("{name} has seats in {open} open and {} closed generations.", generations.len() - open);
    match generations.values().filter(|reliance| reliance.is_at_risk()).count() {
        0 => println!(
            "Other nodes have read an intact copy of all the acknowledged messages that it should hold."
        ),
        count => println!(
            "In {count} of them, it may have THE ONLY COPY of acknowledged messages, as listed above."
        ),
    }
    let down_to_one: u64 = generations.values().map(|reliance| reliance.down_to_one).sum();
    if down_to_one > 0 {
        println!(
            "{down_to_one} entries have just one copy elsewhere. Take no other node down until repair is done."
        );
    }
    let restarted: BTreeSet<&NodeName> =
        generations.values().flat_map(|reliance| &reliance.restarted).collect();
    if !restarted.is_empty() {
        println!(
            "One thing cannot be checked. These nodes share open generations with it, and have restarted since: \
             {}. If one was put back on an OLD COPY of its disk, acknowledged messages that only it and {name} \
             had are dropped WITHOUT NOTICE.",
            listed(restarted)
        );
    }
    println!(
        "Once it is forgotten, recoveries stop waiting for it, and repair starts at once. That cannot be undone."
    );
}

fn describe_risk(name: &str, Key { shard, generation, .. }: Key, reliance: &Reliance) {
    let mut ledgers = BTreeMap::<LedgerId, Vec<_>>::new();
    for Gap { ledger, entries } in &reliance.nowhere_else {
        ledgers.entry(*ledger).or_default().push(entries);
    }
    for (ledger, ranges) in ledgers {
        let entries: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let first = ranges[0].start;
        let last = ranges[ranges.len() - 1].end - 1;
        let what = if ledger == LedgerId::STATE {
            "its state ledger (topic names, subscriptions and acks)".to_owned()
        } else if ledger == LedgerId::CONTENTS {
            "a copy of its records".to_owned()
        } else {
            format!("the topic with ledger {ledger}")
        };
        println!(
            "Shard {shard}: no other running node has {entries} entries of {what}, from {generation}:{first} \
             to {generation}:{last}."
        );
    }
    if reliance.may_hide_entries {
        println!(
            "Shard {shard}: generation {generation} is open, and too few of its other seats can show what they \
             took. Without {name}, its last messages may be lost, and nobody can tell how many."
        );
    }
    if !reliance.unseen.is_empty() {
        let unseen = listed(&reliance.unseen);
        println!(
            "  These should have copies too, but do not answer, or have lost or damaged disks: {unseen}."
        );
    }
}
