//! What waits for the end of a rolling upgrade.

use ledger::reconcile::Question;
use ledger::roll_call::{Notes, Signature};
use ledger::{DiskId, Holder, Pledge, Presence, StorageRecord};
use metadata::kv::{Lease, Op, Store, Txn};
use metadata::{Client, Record, cluster, encoding, key, seats};

use crate::client::claim;
use crate::cluster::{Members, eventually_some};
use crate::records::{broker_record, storage_record};

fn listing(key: String, record: &impl Record, lease: Option<Lease>) -> Op {
    Op::Put { value: encoding::encode(&key, record), key, lease }
}

/// How many nodes have a pledge after each has signed. One that is not yet a member pledges only itself.
async fn pledged(client: &Client) -> usize {
    for name in ["a", "b", "c"] {
        let signer = Holder { node: name.into(), disk: DiskId(1) };
        let signature = Signature { signer, notes: Notes::default(), is_saved: true, random: 0 };
        let question = Question::Sign(signature.into(), Vec::new());
        eventually_some("a signature", async || seats::answer(client, &question).await.ok()).await;
    }
    let nodes = cluster::storage_nodes(client).await.unwrap();
    nodes.values().filter(|node| node.pledge != Pledge::default()).count()
}

#[tokio::test]
async fn no_node_is_pledged_while_an_earlier_build_may_run() {
    let members = Members::start(1).await;
    let client = members.client().await;
    claim(&client, 1).await;
    for name in ["a", "b", "c"] {
        let record = StorageRecord { rack: Some(name.into()), ..storage_record(1) };
        client.register_storage(name, record).await.unwrap();
    }
    assert_eq!(pledged(&client).await, 0, "the brokers are down, and may be of any build");

    // An earlier build lists itself and declares nothing. This one takes the place of a later build that has crashed.
    let mut etcd = etcd_client::Client::connect([members.url(0)], None).await.unwrap();
    let lease = Some(Lease(etcd.lease_grant(600, None).await.unwrap().id()));
    client.join("broker".into(), broker_record(), || false).await.unwrap();
    client.transact(Txn::of([listing(key::broker("broker"), &broker_record(), lease)])).await.unwrap();
    assert_eq!(pledged(&client).await, 0, "an earlier broker runs");

    let presence = Presence { incarnation: Default::default(), free_bytes: 9 };
    client.transact(Txn::of([listing(key::presence("b"), &presence, lease)])).await.unwrap();
    client.join("broker".into(), broker_record(), || true).await.unwrap();
    assert_eq!(pledged(&client).await, 0, "an earlier storage node runs");

    client.announce("b", presence, move || Some(presence)).await.unwrap();
    assert_eq!(pledged(&client).await, 3);
}
