//! The members, brokers and gateways that ought to run, so that one which has died stays named.
//!
//! A node's other records end with its lease. Its entry here lasts until an operator retires it. Storage nodes need
//! none, since their records last anyway. Only the console and `cluster status` read the roster, and no promise rests on it.

use ledger::{Level, NodeName};
use records::Change;
pub use records::Role;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::kv::{Item, Op, Store, Txn};
use crate::{Error, cluster, in_force, key};

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The `host:port` of the node's HTTP port.
    address: SmolStr,
}

fn key_of(role: Role, name: &str) -> String {
    format!("{}{}/{name}", key::ROSTER, role.name())
}

fn parse_key(key: &str) -> Option<(Role, NodeName)> {
    let (role, name) = key.strip_prefix(key::ROSTER)?.split_once('/')?;
    Some((Role::START_ORDER.into_iter().find(|known| known.name() == role)?, name.into()))
}

/// What a write of this key tells a broker. An entry that cannot be read counts as none, and its node writes it again.
pub(crate) fn change(key: &str, item: Option<&Item>) -> Option<Change> {
    let (role, name) = parse_key(key)?;
    Some(Change::Roster(role, name, item.and_then(address_in)))
}

fn address_in(item: &Item) -> Option<SmolStr> {
    item.decode::<Entry>().ok().map(|entry| entry.address)
}

/// Enters the node `name` with its `address`. Its `peers` are entered too if they are missing, since they may be down or
/// of an earlier build. It writes nothing if all is as it should be.
pub async fn enter(
    store: &impl Store,
    role: Role,
    (name, address): (&str, &str),
    peers: &[(String, String)],
) -> Result<(), Error> {
    enter_all(store, role, Some(name), &[&[(name.into(), address.into())], peers].concat()).await
}

/// Enters the brokers that run now, while some may be of release 0.1.0. Those do not enter themselves, and so would not be
/// missed once they have been stopped for their upgrade.
pub async fn enter_earlier_brokers(store: &impl Store) -> Result<(), Error> {
    if in_force::level(store).await? > Level::ONE {
        return Ok(());
    }
    let entered = read(store).await?;
    for (name, broker) in cluster::brokers(store).await? {
        if !entered.iter().any(|(role, entered, _)| *role == Role::Broker && *entered == name) {
            let address = format!("{}:{}", broker.host, broker.http_port);
            enter_all(store, Role::Broker, None, &[(name.into(), address)]).await?;
        }
    }
    Ok(())
}

/// Only the entry with the `own` name is corrected if it has another address.
async fn enter_all(
    store: &impl Store,
    role: Role,
    own: Option<&str>,
    nodes: &[(String, String)],
) -> Result<(), Error> {
    let found = store.transact(Txn::of(nodes.iter().map(|(name, _)| Op::Get(key_of(role, name))))).await?;
    for ((node, address), found) in nodes.iter().zip(&found.reads) {
        let entered = found.first().and_then(address_in);
        if entered.is_none_or(|entered| own == Some(node) && entered != *address) {
            let (key, revision) = (key_of(role, node), found.first().map(|item| item.revision));
            let put = Op::put(key.clone(), &Entry { address: address.into() });
            store.transact(Txn::of([put]).guarded(key, revision.unwrap_or_default())).await?;
        }
    }
    Ok(())
}

/// Every entry, with the node's address.
pub async fn read(store: &impl Store) -> Result<Vec<(Role, NodeName, SmolStr)>, Error> {
    let entry = |item: &Item| {
        let (role, name) = parse_key(&item.key)?;
        Some((role, name, address_in(item)?))
    };
    Ok(store.list(key::ROSTER.into()).await?.iter().filter_map(entry).collect())
}

/// Removes a node's entry. If the node runs again, it enters itself again.
pub async fn retire(store: &impl Store, role: Role, name: &str) -> Result<(), Error> {
    store.transact(Txn::of([Op::Delete(key_of(role, name))])).await.map(drop)
}

#[cfg(test)]
mod tests {
    use ledger::{ClusterId, ClusterSettings};

    use super::*;
    use crate::{MemoryStore, at_once};

    #[test]
    fn a_nodes_own_word_on_its_address_beats_that_of_its_peers() {
        let store = MemoryStore::new(ClusterSettings {
            id: ClusterId(1),
            shards: 1,
            replication: Default::default(),
        });
        let first = || at_once(enter(&store, Role::Meta, ("a", "a:1"), &[("b".into(), "old:1".into())]));
        let addresses = || Vec::from_iter(at_once(read(&store)).into_iter().map(|(.., address)| address));
        first();
        assert_eq!(addresses(), ["a:1", "old:1"]);
        at_once(enter(&store, Role::Meta, ("b", "b:1"), &[]));
        first();
        assert_eq!(addresses(), ["a:1", "b:1"]);
        at_once(retire(&store, Role::Meta, "a"));
        assert_eq!(addresses(), ["b:1"]);
    }

    #[test]
    fn a_broker_that_does_not_enter_itself_is_entered_by_whoever_sees_it() {
        let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() };
        let store = MemoryStore::at_level(settings, Level::ONE);
        let broker = ledger::BrokerRecord { host: "old".into(), http_port: 1, ..golden::sample() };
        at_once(store.transact(Txn::of([Op::put(key::broker("b"), &broker)])));
        at_once(enter_earlier_brokers(&store));
        assert_eq!(at_once(read(&store)), [(Role::Broker, "b".into(), "old:1".into())]);
    }
}
