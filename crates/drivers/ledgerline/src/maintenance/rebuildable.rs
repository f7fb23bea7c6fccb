//! Whether etcd could be rebuilt from the storage nodes now, which `cluster verify` says. After an upgrade it cannot
//! until every shard has been taken over, and the nodes have copied the catalogue.

use anyhow::Result;
use ledger::{Revision, RollCallId};
use metadata::kv::Store;
use metadata::{Client, key};

/// `undescribed` is how many shards have a generation, and contents on too few disks.
pub async fn report(etcd: &Client, undescribed: usize) -> Result<()> {
    // A cluster that was restored from a bucket may have had copies from before that.
    let filled =
        etcd.get::<RollCallId>(key::REBUILT.into()).await?.map_or(Revision(1), |record| record.revision);
    if metadata::copy::saved(etcd, etcd.settings().replication).await? < filled {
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
