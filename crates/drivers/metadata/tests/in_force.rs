//! A node stops, or does not start, where it would meet a format that it cannot read.

use std::collections::BTreeMap;

use formats::METADATA;
use ledger::{ClusterId, ClusterSettings};
use metadata::kv::{Op, Store, Txn};
use metadata::{Embedded, Location, encoding, key};

#[tokio::test]
async fn a_watch_that_meets_a_newer_record_stops_the_node() {
    let dir = tempfile::tempdir().unwrap();
    let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() };
    let store = Embedded::open(&dir.path().join("metadata"), settings).unwrap();
    let client = Location::Embedded(store.clone()).connect(None).await.unwrap();
    client.watch(drop);
    let newer = Op::Put { key: key::retention("a/b"), value: vec![METADATA.version + 1], lease: None };
    store.transact(Txn::of([newer])).await.unwrap();
    let refusal = client.fatal().await.to_string();
    assert!(refusal.contains("metadata format 4, and this build reads format 3"), "{refusal}");
}

#[tokio::test]
async fn a_node_does_not_join_a_cluster_whose_formats_it_does_not_read() {
    let dir = tempfile::tempdir().unwrap();
    let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() };
    let store = Embedded::open(&dir.path().join("metadata"), settings).unwrap();
    assert!(Location::Embedded(store.clone()).connect(None).await.is_ok());

    let newer = formats::SHARED.map(|format| (format.name, format!("{} format 4", format.name)));
    for (name, expected) in newer.into_iter().chain([("novel", "a format called novel".into())]) {
        let mut in_force = BTreeMap::from(formats::SHARED.map(|format| (format.name, format.version)));
        in_force.insert(name, 4);
        let value = encoding::seal(key::FORMATS, &postcard::to_stdvec(&in_force).unwrap());
        store.transact(Txn::of([Op::Put { key: key::FORMATS.into(), value, lease: None }])).await.unwrap();
        let Err(refusal) = Location::Embedded(store.clone()).connect(None).await else { panic!("it joined") };
        assert!(refusal.to_string().contains(&expected), "{refusal}");
    }
}
