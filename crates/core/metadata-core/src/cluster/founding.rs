//! When a broker may begin to serve a cluster that has never been used.
//!
//! Members that have lost their disks make a blank cluster, and storage nodes that have lost theirs join it. Were it
//! served, the lost cluster's clients would get receipts that no rebuild can keep. So a cluster counts as new only once it
//! has more storage nodes than may be lost together with etcd. See journal/rebuild.md.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::racks::Racks;
use ledger::{ClusterId, ClusterSettings, NodeName, Replication, RollCallId};

use crate::kv::{Op, Store, Txn};
use crate::{Error, cluster, key, lineage};

/// How long a cluster on loopback that may have only one rack waits for the nodes of others to speak up.
pub const ONE_RACK_PATIENCE: Duration = Duration::from_secs(10);

/// Whether a cluster can be told from a blank one in a lost one's place.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Founded,
    /// All its nodes name one rack, but are on loopback, where no rack can fail without the others.
    OneRack,
    /// With what is missing.
    Waiting(String),
}

/// A broker that `names_rack` was set up for a cluster of several. `is_loopback` judges a storage node's address.
pub async fn judge(
    store: &impl Store,
    settings: ClusterSettings,
    names_rack: bool,
    is_loopback: impl Fn(&str) -> bool,
) -> Result<Verdict, Error> {
    if is_half_rebuilt(store).await? {
        return Ok(Verdict::Waiting(
            "`ledgerline cluster rebuild-metadata` to end, or to be run again".into(),
        ));
    }
    if is_used(store).await? {
        return Ok(Verdict::Founded);
    }
    let nodes = cluster::storage_nodes(store).await?;
    // One that has registered since was emptied, in order to begin anew.
    let is_left = |(name, lost): &(NodeName, ClusterId)| *lost != settings.id && !nodes.contains_key(name);
    if let Some((name, lost)) = strangers(store).await?.into_iter().find(is_left) {
        return Ok(Verdict::Waiting(format!(
            "`ledgerline cluster rebuild-metadata`, because etcd is new and {name} has the data of cluster {lost}; to \
             begin a new cluster instead, start {name} on an empty directory"
        )));
    }
    let is_local = nodes.values().all(|node| is_loopback(&node.address));
    Ok(judge_nodes(nodes.len(), is_local, &Racks::of(nodes.values()), settings.replication, names_rack))
}

fn judge_nodes(
    nodes: usize,
    is_local: bool,
    racks: &Racks,
    replication: Replication,
    names_rack: bool,
) -> Verdict {
    let is_one_rack = racks.sizes().values().eq([&nodes]) && replication.ack_quorum() > 1;
    if nodes < replication.ack_quorum() {
        Verdict::Waiting(format!("a new cluster's first {} storage nodes", replication.ack_quorum()))
    } else if !is_one_rack {
        Verdict::Founded
    } else if names_rack || !is_local {
        Verdict::Waiting(
            "a new cluster's storage nodes in a second rack; if it is to have only one, give no storage node a `rack`".into(),
        )
    } else if nodes < replication.seats() {
        Verdict::Waiting(format!(
            "a new cluster's storage nodes in a second rack, or {} in one",
            replication.seats()
        ))
    } else {
        Verdict::OneRack
    }
}

/// Whether the cluster has opened a generation, or has come from a rebuild or an upgrade.
pub(crate) async fn is_used(store: &impl Store) -> Result<bool, Error> {
    let rebuilt = store.get::<RollCallId>(key::REBUILT.into()).await?;
    let has_signs =
        rebuilt.is_none_or(|call| call.value != RollCallId::NONE) || lineage::has_begun(store).await?;
    Ok(has_signs && !is_half_rebuilt(store).await?)
}

async fn is_half_rebuilt(store: &impl Store) -> Result<bool, Error> {
    Ok(store.get::<()>(key::HALF_REBUILT.into()).await?.is_some())
}

async fn strangers(store: &impl Store) -> Result<BTreeMap<NodeName, ClusterId>, Error> {
    let items = store.list(key::STRANGERS.into()).await?;
    items.iter().map(|item| Ok((item.key[key::STRANGERS.len()..].into(), item.decode()?))).collect()
}

/// Notes in a store that has no shards that a storage node of the cluster `ours` was sent there.
pub async fn note_stranger(store: &impl Store, node: &str, ours: ClusterId) -> Result<(), Error> {
    if !lineage::has_begun(store).await? {
        store.transact(Txn::of([Op::put(format!("{}{node}", key::STRANGERS), &ours)])).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a node in that rack, and each dot a node in none.
    fn verdict(nodes: &str, names_rack: bool) -> Verdict {
        verdict_at(true, nodes, names_rack)
    }

    fn verdict_at(is_local: bool, nodes: &str, names_rack: bool) -> Verdict {
        let names: Vec<_> =
            nodes.chars().map(|rack| (rack != '.').then(|| rack.to_string().into())).collect();
        let racks = names.iter().map(Option::as_ref).collect();
        judge_nodes(nodes.len(), is_local, &racks, Replication::new(3, 3, 2).unwrap(), names_rack)
    }

    #[test]
    fn what_may_be_lost_with_etcd_founds_no_cluster() {
        for (nodes, names_rack) in [("", false), (".", false), ("aa", false), ("aaaaaa", true)] {
            assert!(matches!(verdict(nodes, names_rack), Verdict::Waiting(_)), "{nodes}");
        }
    }

    #[test]
    fn one_rack_of_real_machines_founds_none_whatever_the_broker_names() {
        assert!(matches!(verdict_at(false, "aaa", false), Verdict::Waiting(_)));
        assert_eq!(verdict_at(false, "aab", false), Verdict::Founded);
        assert_eq!(verdict_at(false, "...", false), Verdict::Founded);
    }

    #[test]
    fn any_more_does() {
        for nodes in ["..", "ab", "a.", "aab"] {
            assert_eq!([verdict(nodes, true), verdict(nodes, false)], [Verdict::Founded, Verdict::Founded]);
        }
        assert_eq!(verdict("aaa", false), Verdict::OneRack);
    }
}
