//! `ledgerline storage drain`: marks a node, and watches its seats move. They go on moving if this stops.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use ledger::reconcile::{Outlook, Roster};
use ledger::{Presence, StorageRecord, StorageState, Time};
use metadata::cluster::DrainTurn;
use metadata::{Client, Error, cluster, copy, seats};

use super::copying::Copying;
use super::spread::Layout;
use super::{Access, ensure_no_lost_history, storage_node};
use crate::waiting::Waiting;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// In a generation of so many seats, it is always enough that one other makes way.
const SEATS_THAT_ALWAYS_MOVE: usize = 5;
const STALLED_AFTER: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// The storage node's name.
    node: String,
    #[command(flatten)]
    access: Access,
    /// Put the node back into service.
    #[arg(long)]
    cancel: bool,
    /// Do it although the cluster is then left with too few racks to outlive one, and let one rack acknowledge alone.
    #[arg(long, conflicts_with = "cancel")]
    even_if_racks_are_too_few: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let name = args.node.as_str();
    args.access.run(async |etcd| {
        if args.cancel {
            return cancel(&etcd, name).await;
        }
        begin(&etcd, name, args.even_if_racks_are_too_few).await?;
        await_empty(&etcd, name).await?;
        Waiting::during("other nodes are copying the catalogue", await_catalogue_elsewhere(&etcd)).await?;
        ensure_no_lost_history(&etcd, name).await?;
        println!("{name} is drained: no generation names it, and it can be switched off.");
        println!("If it is to stay off, then run `ledgerline storage forget {name} --yes`, so that no roll call waits for it.");
        Ok(())
    })
}

/// Drains that are begun together must not each count on the others' nodes.
async fn begin(etcd: &Client, name: &str, may_give_up_racks: bool) -> Result<()> {
    loop {
        let (turn, known) = take_turn(etcd, name).await?;
        ensure_no_lost_history(etcd, name).await?;
        check_room(etcd, name, may_give_up_racks).await?;
        check_seats_can_move(etcd, name, may_give_up_racks).await?;
        if turn.set_state(etcd, name, &known, StorageState::Draining).await? {
            if may_give_up_racks {
                cluster::lift_rack_rule(etcd).await?;
            }
            return Ok(());
        }
    }
}

async fn cancel(etcd: &Client, name: &str) -> Result<()> {
    loop {
        let (turn, known) = take_turn(etcd, name).await?;
        if known.state == StorageState::Active {
            println!("{name} was not draining; nothing was changed.");
            return Ok(());
        }
        if turn.set_state(etcd, name, &known, StorageState::Active).await? {
            println!("{name} may take seats again. Those that have moved stay where they are.");
            return Ok(());
        }
    }
}

async fn take_turn(etcd: &Client, name: &str) -> Result<(DrainTurn, StorageRecord)> {
    let (turn, known) = (DrainTurn::take(etcd).await?, storage_node(etcd, name).await?);
    ensure!(
        known.state != StorageState::Lost,
        "{name} has been forgotten, and takes no seats on this disk again. Keep the disk until \
         `ledgerline cluster verify` passes; only then may the node start on an empty data directory"
    );
    Ok((turn, known))
}

async fn check_room(etcd: &Client, name: &str, may_give_up_racks: bool) -> Result<()> {
    let (nodes, present) = (cluster::storage_nodes(etcd).await?, cluster::present_nodes(etcd).await?);
    let is_active = |other: &str| nodes.get(other).is_some_and(|node| node.state == StorageState::Active);
    let others = present.iter().filter(|other| *other != name && is_active(other)).count();
    let seats = etcd.settings().replication.seats();
    ensure!(
        others >= seats,
        "a generation has {seats} seats, and only {others} other nodes are in service; add one first"
    );
    let layout = Layout::new(&nodes, etcd.settings().replication);
    let shortfall = layout.shortfall_without(name, true);
    ensure!(
        !layout.needs_seat_on(name, may_give_up_racks || shortfall.is_some()),
        "the other racks have no room for the seats of {name}; add a node to its rack, or to a new one, first"
    );
    if let Some(shortfall) = shortfall.filter(|_| !may_give_up_racks) {
        bail!(
            "the cluster needs {name} to outlive a rack. {shortfall}. Add a node to its rack first, or run this \
             again with --even-if-racks-are-too-few"
        );
    }
    Ok(())
}

/// Repair never leaves a message in one rack. Over uneven racks, that can pin a seat of a wide generation where it is.
async fn check_seats_can_move(etcd: &Client, name: &str, may_give_up_racks: bool) -> Result<()> {
    let replication = etcd.settings().replication;
    if replication.seats() <= SEATS_THAT_ALWAYS_MOVE {
        return Ok(());
    }
    // As the cluster will be at best: every node runs, and has room.
    let mut roster = Roster::new(Duration::ZERO);
    for (other, mut record) in cluster::storage_nodes(etcd).await? {
        if other == name {
            record.state = StorageState::Draining;
        }
        if may_give_up_racks {
            record = record.clone().lifting_rack_rule().unwrap_or(record);
        }
        let presence = Presence { incarnation: record.incarnation, free_bytes: u64::MAX };
        roster.set_record(Time::default(), other.clone(), record);
        roster.set_presence(Time::default(), other, Some(presence));
    }
    for key in seats::generations_of(etcd, name).await? {
        let closed = seats::status(etcd, key).await?.closed;
        ensure!(
            !closed.is_some_and(|closed| Outlook::new(&closed.value, &roster, replication).stops_a_drain()),
            "{name} cannot be drained, since some messages of {key} would be left in one rack; add a node to its rack, \
             or to a new one, first"
        );
    }
    Ok(())
}

async fn await_empty(etcd: &Client, name: &str) -> Result<()> {
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {pos}/{len} seats moved, {msg}")?;
    let bar = ProgressBar::new(0).with_style(style).with_prefix(name.to_owned());
    let (mut most, mut fewest, mut moved_at) = (0, u64::MAX, Instant::now());
    let mut copying = Copying::begin();
    while fewest > 0 {
        copying.measure(etcd, name).await;
        match progress(etcd, name).await {
            Ok((Some(StorageState::Active) | None, ..)) => {
                bail!(
                    "{name} is NOT drained: the drain was cancelled, or the node has come back on a new disk"
                )
            }
            Ok((Some(StorageState::Lost), ..)) => bail!("{name} is NOT drained: it was forgotten meanwhile"),
            Ok((Some(StorageState::Draining), open, closed)) => {
                let left = (open + closed) as u64;
                most = most.max(left);
                if left < fewest {
                    fewest = left;
                    moved_at = Instant::now();
                    // The bar needs a terminal, and a script's log should show progress too.
                    if bar.is_hidden() {
                        eprintln!("{name}: {}/{most} seats moved, {}", most - left, copying.describe());
                    }
                }
                bar.set_message(copying.describe());
                bar.set_length(most);
                bar.set_position(most - left);
                if moved_at.elapsed() > STALLED_AFTER {
                    check_seats_can_move(etcd, name, false).await?;
                    bar.suspend(|| eprintln!("{}", stalled(open, closed)));
                    moved_at = Instant::now();
                }
            }
            Err(Error::Unknown(_)) => {}
            Err(Error::Fatal(fatal)) => return Err(fatal.into()),
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    bar.finish();
    Ok(())
}

/// Only some nodes keep the catalogue, and the next ones begin some seconds after those are set to drain.
///
/// It waits for a write of its own. A copy that has just begun names a revision at which nothing in the catalogue has
/// changed, so in an idle cluster older copies would never reach that.
async fn await_catalogue_elsewhere(etcd: &Client) -> Result<()> {
    let replication = etcd.settings().replication;
    let saved = copy::touch(etcd).await?;
    while copy::saved_by(etcd, replication, |node| node.state == StorageState::Active).await? < saved {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    Ok(())
}

/// The node's state, and its seats in open and in closed generations. The state is read last, because only
/// a node that is still draining stays empty.
async fn progress(etcd: &Client, name: &str) -> Result<(Option<StorageState>, usize, usize), Error> {
    let (open, closed) = seats::count(etcd, name).await?;
    let state = cluster::storage_nodes(etcd).await?.get(name).map(|node| node.state);
    Ok((state, open, closed))
}

fn stalled(open: usize, closed: usize) -> String {
    format!(
        "No seat has moved for {STALLED_AFTER:?}. {open} open generations wait for their brokers to roll them, \
         and {closed} closed ones for another node with room in a fitting rack, and for a running node that has their entries. \
         Keep the draining node running, since it may have the only copy of some."
    )
}
