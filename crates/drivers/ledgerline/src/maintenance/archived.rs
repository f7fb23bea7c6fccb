//! The part of `ledgerline cluster verify` that is about the bucket.

use anyhow::{Result, ensure};
use bucket::{Address, Bucket};
use futures_util::{StreamExt, stream};
use ledger::ShardId;
use metadata::{Client, seats};
use pack::Archive;

const EXAMPLES_MAX: usize = 10;
const SHARDS_AT_ONCE: usize = 32;

/// Fails if the bucket lacks anything that the records count on it for.
pub async fn verify(etcd: &Client, address: Option<&Address>) -> Result<()> {
    let archive =
        address.map(Bucket::open).transpose()?.map(|bucket| Archive::new(bucket, Default::default()));
    let verify_shard = async |shard| {
        let (mut archived, mut flaws) = (0, Vec::new());
        for record in seats::history(etcd, shard).await? {
            let Some(name) = record.archive_name(shard) else { continue };
            archived += 1;
            // One that has expired meanwhile would look like a loss.
            if let Some(archive) = &archive
                && let Err(flaw) = archive.verify(name).await
                && seats::status(etcd, name.key).await?.closed.is_some()
            {
                ensure!(!matches!(flaw, pack::Error::Bucket(_)), flaw);
                flaws.push(flaw);
            }
        }
        Ok((archived, flaws))
    };
    let mut shards =
        stream::iter((0..etcd.settings().shards).map(ShardId).map(verify_shard)).buffered(SHARDS_AT_ONCE);
    let (mut archived, mut flaws) = (0, Vec::new());
    while let Some(shard) = shards.next().await {
        let (count, found) = shard?;
        archived += count;
        flaws.extend(found);
    }
    if archived > 0 {
        let how = if archive.is_some() {
            "and were read from the bucket"
        } else {
            "and are checked only with --bucket"
        };
        println!("{archived} more generations are archived, {how}.");
    }
    for flaw in flaws.iter().take(EXAMPLES_MAX) {
        println!("In the bucket, {flaw}.");
    }
    ensure!(flaws.is_empty(), "{} archived generations are not whole; put their objects back", flaws.len());
    Ok(())
}
