//! `ledgerline cluster accept-loss`: the only way in which acknowledged data is ever given up.
//!
//! It accepts exactly what it has just listed. A node that is merely down may have anything, so nothing
//! that such a node should hold is listed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bucket::Address;
use ledger::reconcile::Gap;
use ledger::{
    ClosedGeneration, Holder, Key, LedgerId, NodeName, Ranges, Replication, ShardId, ShardRecord,
    StorageRecord, StorageState, Versioned,
};
use metadata::{Client, Location, cluster, impasse, seats};

use super::archived::{self, Damaged};
use super::copies::{self, Scrubbed};
use super::{Access, embedded, listed};

/// An owner that is running rolls within a second or two of a notice.
const OWNERS_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
    /// Do it. Without this, only list what would be given up.
    #[arg(long)]
    yes: bool,
    /// The brokers' `bucket`. Without this, nothing that is archived is given up.
    #[arg(long, value_name = "URL")]
    bucket: Option<Address>,
}

/// Entries of a closed generation that no disk has.
struct Hole {
    key: Key,
    record: Versioned<ClosedGeneration>,
    gaps: Vec<Gap>,
}

#[derive(Default)]
struct Search {
    holes: Vec<Hole>,
    /// The nodes that are down, and may have entries that no other has.
    silent: BTreeSet<NodeName>,
    /// The holders of holes that an operator has declared lost.
    forgotten: BTreeSet<NodeName>,
}

pub fn run(args: &Args) -> Result<()> {
    match args.access.dir.as_deref().filter(|dir| embedded::is_in(dir)) {
        Some(_) if args.bucket.is_some() => {
            bail!("standalone cannot give up archived messages; skip them instead")
        }
        Some(dir) => embedded::ask(dir, args.yes),
        None => args
            .access
            .run(async |etcd| carry_out(&etcd, args.bucket.as_ref(), args.yes, &mut std::io::stdout()).await),
    }
}

/// Takes this command's requests for as long as the standalone process that keeps its metadata in `dir` runs.
pub fn serve_standalone(dir: &Path, metadata: Location) -> Result<()> {
    embedded::serve(dir, async move |yes, out| {
        carry_out(&metadata.connect(None).await?, None, yes, out).await
    })
}

async fn carry_out(etcd: &Client, bucket: Option<&Address>, yes: bool, out: &mut impl Write) -> Result<()> {
    for reason in impasse::unreadable(etcd).await? {
        writeln!(out, "This is not a loss, and will not be given up: {reason}.")?;
    }

    let Search { holes, silent, forgotten } = find_holes(etcd, bucket).await?;
    let impasses = impasse::pending(etcd).await?;
    for node in &silent {
        writeln!(
            out,
            "Only {node} may still have some entries. Bring it back, or see `ledgerline storage forget`."
        )?;
    }
    if holes.is_empty() && impasses.is_empty() {
        let caveat = if silent.is_empty() { "" } else { " yet, but some entries are on no running node" };
        writeln!(out, "Nothing is known to be lost{caveat}.")?;
        return Ok(());
    }
    holes.iter().try_for_each(|hole| hole.describe(out))?;
    for pending in &impasses {
        writeln!(out, "Shard {} has stopped, and would give up {}.", pending.shard, pending.gives_up)?;
    }
    if !forgotten.is_empty() {
        writeln!(
            out,
            "These forgotten nodes should have had some of the lost entries: {}. If one's disk still exists, \
                 start the node on it instead, and repair copies them back.",
            listed(&forgotten)
        )?;
    }
    if !yes {
        bail!("nothing was changed; if no disk can be brought back, run this again with --yes");
    }
    let mut notices = BTreeMap::new();
    for hole in holes {
        notices.extend(hole.give_up(etcd).await?.map(|notice| (hole.key.shard, notice)));
    }
    for pending in impasses {
        impasse::accept(etcd, pending).await?;
    }
    await_owners(etcd, notices, out).await?;
    writeln!(out, "Accepted. One loss can hide the next, so run this again until it finds nothing.")?;
    Ok(())
}

/// Waits until each shard has opened a generation after its notice. Its owner then takes no resend for a duplicate of an
/// entry that is gone. A shard that has stopped at another loss serves nobody until it has done so.
async fn await_owners(
    etcd: &Client,
    notices: BTreeMap<ShardId, ShardRecord>,
    out: &mut impl Write,
) -> Result<()> {
    let deadline = Instant::now() + OWNERS_PATIENCE;
    for (shard, notice) in notices {
        while seats::open_generation(etcd, shard).await? == notice.open
            && impasse::pending(etcd).await?.iter().all(|pending| pending.shard != shard)
        {
            if Instant::now() >= deadline {
                writeln!(
                    out,
                    "No broker has shown yet that it knows of the loss in shard {shard}. Until its next generation \
                     opens, do not send the lost messages again."
                )?;
                break;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    Ok(())
}

async fn find_holes(etcd: &Client, bucket: Option<&Address>) -> Result<Search> {
    let (nodes, replication) = (cluster::storage_nodes(etcd).await?, etcd.settings().replication);
    let mut search = Search::default();
    let mut judge = |found: Scrubbed| {
        let gaps = nowhere(&found, replication);
        let silent = silent_nodes(&found, &nodes);
        match (gaps.is_empty(), silent.is_empty()) {
            (true, _) => {}
            (false, true) => search.holes.push(Hole { key: found.key, record: found.record, gaps }),
            (false, false) => search.silent.extend(silent),
        }
    };
    copies::scrub_all(etcd, &mut judge).await?;
    if bucket.is_some() {
        let running = copies::running(etcd).await?;
        for Damaged { key, record, damage } in archived::examine(etcd, bucket).await?.1 {
            let mut held =
                copies::scrub(key, record.value.named().map(|named| &named.node).collect(), &running).await;
            // No node has an empty name.
            held.insert(NodeName::default(), damage.intact);
            judge(Scrubbed { key, record, held });
        }
    }
    search.holes.sort_by_key(|hole| hole.key);
    let is_forgotten = |name: &NodeName| nodes.get(name).is_some_and(|node| node.state == StorageState::Lost);
    let holders = search.holes.iter().flat_map(|hole| hole.record.value.named());
    search.forgotten = holders.map(|holder| holder.node.clone()).filter(is_forgotten).collect();
    Ok(search)
}

/// The entries that are on no node where a reader or a repair would look.
fn nowhere(Scrubbed { record, held, .. }: &Scrubbed, replication: Replication) -> Vec<Gap> {
    // Any seats will do, and one that has left the disks has none.
    let record = ClosedGeneration { seats: vec![None; replication.write_quorum()], ..record.value.clone() };
    let everything = (0..record.seats.len()).collect();
    let stretches = copies::count(&record, replication, held.values().map(|held| (everything, held)));
    stretches.into_iter().filter_map(|(gap, copies)| (copies == 0).then_some(gap)).collect()
}

fn silent_nodes(found: &Scrubbed, nodes: &BTreeMap<NodeName, StorageRecord>) -> Vec<NodeName> {
    let is_gone = |named: &Holder| nodes.get(&named.node).is_some_and(|node| node.has_lost(named.disk));
    let silent =
        found.record.value.named().filter(|named| !found.held.contains_key(&named.node) && !is_gone(named));
    silent.map(|named| named.node.clone()).collect()
}

impl Hole {
    fn describe(&self, out: &mut impl Write) -> Result<()> {
        let Key { shard, generation, .. } = self.key;
        for (ledger, ranges) in self.record.value.with_unindexed(self.merged_with(Ranges::new())) {
            let entries: u64 = ranges.iter().map(|range| range.end - range.start).sum();
            let (first, last) = (ranges[0].start, ranges[ranges.len() - 1].end - 1);
            let (what, effect) = match ledger {
                LedgerId::STATE => ("its state ledger".to_owned(), "The shard will say if it needs them"),
                LedgerId::INDEX => {
                    ("the list of merged messages' IDs".to_owned(), "Those messages go with them")
                }
                LedgerId::CONTENTS => {
                    ("a copy of its records".to_owned(), "Its next generation has a newer one")
                }
                _ => (format!("the topic with ledger {ledger}"), "Subscriptions and readers will skip them"),
            };
            writeln!(
                out,
                "Shard {shard} has lost {entries} entries of {what}, from {generation}:{first} to {generation}:{last}. {effect}."
            )?;
        }
        Ok(())
    }

    fn merged_with(&self, mut lost: Ranges) -> Ranges {
        for Gap { ledger, entries } in &self.gaps {
            lost.entry(*ledger).or_default().push(entries.clone());
        }
        for ranges in lost.values_mut() {
            ranges.sort_by_key(|range| range.start);
            ranges.dedup_by(|next, earlier| {
                (earlier.end == next.start).then(|| earlier.end = next.end).is_some()
            });
        }
        lost
    }

    /// Does nothing if the record has changed since it was checked; the next run then finds the hole again.
    async fn give_up(&self, etcd: &Client) -> Result<Option<ShardRecord>> {
        let lost = self.merged_with(self.record.value.lost.clone());
        Ok(seats::give_up(etcd, self.key.shard, &self.record, lost).await?)
    }
}
