//! The part of `ledgerline cluster verify` and `accept-loss` that is about the bucket.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use backup::{Order, Restore};
use bucket::{Address, Bucket};
use futures_util::{StreamExt, stream};
use ledger::{ClosedGeneration, Key, ShardId, Versioned, WallTime};
use metadata::{Client, seats};
use pack::{Archive, Damage};

const EXAMPLES_MAX: usize = 10;
const SHARDS_AT_ONCE: usize = 32;

/// An archived generation of which the bucket lacks something.
pub struct Damaged {
    pub key: Key,
    pub record: Versioned<ClosedGeneration>,
    pub damage: Damage,
}

/// Fails if the bucket lacks anything that the records count on it for.
pub async fn verify(etcd: &Client, address: Option<&Address>) -> Result<()> {
    // What this leaves out is archived already, and so is read next.
    let point = match address {
        Some(address) => Some(verify_point(etcd, &Bucket::open(address)?).await),
        None => None,
    };
    let (archived, damaged) = examine(etcd, address).await?;
    if archived > 0 {
        let how =
            if address.is_some() { "were read from the bucket" } else { "are checked only with --bucket" };
        println!("{archived} more generations are archived, and {how}.");
    }
    for each in damaged.iter().take(EXAMPLES_MAX) {
        println!("In the bucket, {}.", each.damage.example);
    }
    ensure!(
        damaged.is_empty(),
        "{} archived generations are not whole; put their objects back, or see `cluster accept-loss --bucket`. What is missing there and still on the disks is uploaded again by itself",
        damaged.len()
    );
    match point {
        None => {}
        Some(Ok(())) => println!("The newest restore point can be restored."),
        Some(Err(backup::Error::NoBackupOf(_))) => {
            println!("The bucket has no restore point of this cluster.")
        }
        Some(Err(error)) => bail!("the newest restore point cannot be restored: {error}"),
    }
    Ok(())
}

/// Reads the newest restore point as a restore would, but for the generations of which etcd has the same records.
async fn verify_point(etcd: &Client, bucket: &Bucket) -> Result<(), backup::Error> {
    let order = Order { cluster: Some(etcd.settings().id), ..Order::default() };
    let mut restore = Restore::plan(bucket, order, WallTime(0)).await?;
    for (&shard, records) in &mut restore.image.shards {
        let current: BTreeMap<_, _> = seats::history(etcd, shard)
            .await?
            .into_iter()
            .map(|now| (now.archive_name(shard), now))
            .collect();
        records.retain(|record| {
            let now = current.get(&record.archive_name(shard));
            now.is_none_or(|now| now.ledgers != record.ledgers || now.lost != record.lost)
        });
    }
    restore.examine(bucket, u64::MAX).await.map(drop)
}

/// Counts the archived generations, and reads all of them if it is given their bucket.
pub async fn examine(etcd: &Client, address: Option<&Address>) -> Result<(usize, Vec<Damaged>)> {
    let archive =
        address.map(Bucket::open).transpose()?.map(|bucket| Archive::new(bucket, Default::default()));
    let recorded = metadata::bucket::identity(etcd).await?;
    if let Some((archive, recorded)) = archive.as_ref().zip(recorded) {
        pack::identity::confirm(&archive.bucket, etcd.settings().id, recorded).await?;
    }
    let examine_shard = async |shard| -> Result<_> {
        let (mut archived, mut damaged) = (0, Vec::new());
        for listed in seats::history(etcd, shard).await? {
            let Some(name) = listed.archive_name(shard) else { continue };
            archived += 1;
            // One that has expired meanwhile would look like a loss.
            if let Some(archive) = &archive
                && let Some(damage) = archive.verify(name, &listed).await?
                && let Some(record) = seats::status(etcd, name.key).await?.closed
            {
                let has_cluster =
                    recorded.is_some() || archive.bucket.folders("").await?.contains(&name.home.to_string());
                ensure!(has_cluster, "this bucket has nothing of the cluster {}", name.home);
                damaged.push(Damaged { key: name.key, record, damage });
            }
        }
        Ok((archived, damaged))
    };
    let mut shards =
        stream::iter((0..etcd.settings().shards).map(ShardId).map(examine_shard)).buffered(SHARDS_AT_ONCE);
    let (mut archived, mut damaged) = (0, Vec::new());
    while let Some(shard) = shards.next().await {
        let (count, found) = shard?;
        archived += count;
        damaged.extend(found);
    }
    Ok((archived, damaged))
}
