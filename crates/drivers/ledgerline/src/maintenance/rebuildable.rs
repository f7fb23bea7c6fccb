//! Whether etcd could be rebuilt from the storage nodes now, which `cluster verify` says. After an upgrade it cannot
//! until every shard has been taken over, and the nodes have copied the catalogue.

use anyhow::Result;
use ledger::Revision;
use metadata::Client;

/// `undescribed` is how many shards have a generation, and contents on too few disks.
pub async fn report(etcd: &Client, mut undescribed: usize) -> Result<()> {
    let shards = metadata::lineage::shard_records(etcd).await?;
    // A restored shard has a history before it is first opened.
    for (&shard, _) in shards.iter().filter(|(_, record)| record.open.is_none()) {
        undescribed += usize::from(!metadata::seats::closed_generations(etcd, shard).await?.is_empty());
    }
    if metadata::copy::saved(etcd, etcd.settings().replication).await? == Revision::ABSENT {
        println!("etcd could NOT be rebuilt yet: too few storage nodes have a copy of its catalogue.");
    } else if undescribed > 0 {
        println!(
            "etcd could NOT be rebuilt yet: too few running storage nodes have the records of {undescribed} shards."
        );
    } else {
        println!("If etcd were lost, it could be rebuilt from the storage nodes.");
    }
    Ok(())
}
