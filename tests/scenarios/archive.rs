//! Closed generations go to a bucket and leave the disks, and clients notice nothing.

use std::fs;
use std::path::{Path, PathBuf};

use ledger::{ClosedGeneration, ShardId};
use tempfile::TempDir;

use super::merges::await_a_merge;
use super::rebuild::{rebuild, replace_etcd};
use crate::harness::{Cluster, Load, assert_mentions, eventually};

fn with_bucket(settings: &str) -> (TempDir, Cluster) {
    let bucket = tempfile::tempdir().unwrap();
    let cluster = Cluster::up(&format!(
        "--meta 1 --storage 3 --brokers 1 --shards 1 --set broker:bucket=file://{} --set broker:bucket_seconds=1 \
         --set broker:generations_on_disk=0{settings}",
        bucket.path().display()
    ));
    (bucket, cluster)
}

/// The generations with messages that only the bucket has.
fn only_in_bucket(cluster: &Cluster) -> Vec<ClosedGeneration> {
    let mut history =
        cluster.with_etcd(async |etcd| metadata::seats::history(etcd, ShardId(0)).await.unwrap());
    history.retain(|closed| !closed.is_on_disks() && closed.ledgers.keys().any(|ledger| ledger.is_topic()));
    history
}

fn packs_in(folder: &Path) -> Vec<PathBuf> {
    let inside =
        fs::read_dir(folder).into_iter().flatten().flatten().flat_map(|entry| packs_in(&entry.path()));
    inside.chain(folder.to_str().unwrap().contains(".pack-").then(|| folder.into())).collect()
}

#[test]
fn archived_messages_outlive_a_merge_their_broker_and_etcd() {
    let (_bucket, mut cluster) = with_bucket(" --set broker:merge_above_generations=2");
    let mut load = Load::start(&cluster);
    await_a_merge(&cluster, &mut load);
    assert!(only_in_bucket(&cluster).iter().any(|closed| closed.volume.is_some()));

    replace_etcd(&mut cluster, &["storage-0", "storage-1", "storage-2"]);
    assert_mentions(&rebuild(&cluster, "--yes").1, &["is rebuilt"]);
    cluster.start("broker");
    load.finish(&mut cluster);
}

#[test]
fn a_reader_waits_for_a_damaged_object_and_skips_nothing() {
    let (bucket, cluster) = with_bucket("");
    cluster.produce("log", &["one", "two"]);
    eventually("they leave the disks", || {
        // A shard's last generation has its state, and so stays.
        cluster.produce("other", &["later"]);
        !only_in_bucket(&cluster).is_empty()
    });
    let verify = || cluster.operate(&format!("cluster verify --bucket file://{}", bucket.path().display()));
    assert!(verify().0);

    let oldest = format!("/{0}.{0}.", only_in_bucket(&cluster)[0].id);
    let pack =
        packs_in(bucket.path()).into_iter().find(|pack| pack.to_str().unwrap().contains(&oldest)).unwrap();
    let bytes = fs::read(&pack).unwrap();
    fs::write(&pack, &bytes[1..]).unwrap();
    let (passed, printed) = verify();
    assert!(!passed, "{printed}");
    std::thread::scope(|scope| {
        let mut consume = cluster.client("consume");
        let reader = scope.spawn(move || crate::harness::succeed(consume.args(["log", "--count", "2"])));
        cluster.await_log("broker-0", &["cannot be read from the bucket", "is damaged"]);
        fs::write(&pack, bytes).unwrap();
        assert_eq!(reader.join().unwrap(), "one\ntwo\n");
    });
}
