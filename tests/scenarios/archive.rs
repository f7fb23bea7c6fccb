//! Closed generations go to a bucket and leave the disks, and clients notice nothing.

use std::fs;
use std::path::{Path, PathBuf};

use ledger::{ClosedGeneration, ShardId};
use tempfile::TempDir;

use super::merges::await_a_merge;
use super::rebuild::{rebuild, replace_etcd};
use crate::harness::{Cluster, Load, assert_mentions, eventually, succeed};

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
    history.retain(|closed| !closed.is_on_disks() && closed.ledgers.ids().any(|ledger| ledger.is_topic()));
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

/// Publishes two messages to `log`, and returns their pack once the disks have let them go.
fn archive_two_messages(cluster: &Cluster, bucket: &TempDir) -> PathBuf {
    cluster.produce("log", &["one", "two"]);
    eventually("they leave the disks", || !only_in_bucket(cluster).is_empty());
    let oldest = format!("/{0}.{0}.", only_in_bucket(cluster)[0].id);
    packs_in(bucket.path()).into_iter().find(|pack| pack.to_str().unwrap().contains(&oldest)).unwrap()
}

#[track_caller]
fn operate_on(bucket: &TempDir, cluster: &Cluster, command: &str, should_pass: bool, says: &str) {
    let (passed, printed) =
        cluster.operate(&format!("cluster {command} --bucket file://{}", bucket.path().display()));
    assert!(passed == should_pass && printed.contains(says), "{printed}");
}

#[test]
fn a_reader_waits_for_a_damaged_object_until_it_is_put_back_or_given_up() {
    let (bucket, mut cluster) = with_bucket("");
    let pack = archive_two_messages(&cluster, &bucket);
    operate_on(&bucket, &cluster, "accept-loss", true, "Nothing is known to be lost");
    let bytes = fs::read(&pack).unwrap();
    fs::write(&pack, &bytes[1..]).unwrap();
    operate_on(&bucket, &cluster, "verify", false, "is damaged");
    std::thread::scope(|scope| {
        let mut consume = cluster.client("consume");
        let reader = scope.spawn(move || succeed(consume.args(["log", "--count", "2"])));
        cluster.await_log("broker-0", &["cannot be read from the bucket", "is damaged"]);
        fs::write(&pack, bytes).unwrap();
        assert_eq!(reader.join().unwrap(), "one\ntwo\n");
    });

    fs::remove_file(&pack).unwrap();
    operate_on(&tempfile::tempdir().unwrap(), &cluster, "accept-loss --yes", false, "not the bucket");
    operate_on(&bucket, &cluster, "accept-loss --yes", true, "readers will skip them");
    operate_on(&bucket, &cluster, "accept-loss", true, "Nothing is known to be lost");
    cluster.produce("log", &["three"]);
    cluster.restart("broker");
    assert_ne!(cluster.consume("log --count 1"), ["one"]);
}

#[test]
fn a_broker_that_is_given_another_bucket_uploads_nothing() {
    let ((first, mut cluster), second) = (with_bucket(""), tempfile::tempdir().unwrap());
    cluster.produce("log", &["one"]);
    eventually("it is uploaded", || !packs_in(first.path()).is_empty());
    cluster.configure("broker", &format!("bucket=file://{}", second.path().display()));
    cluster.restart("broker");
    cluster.produce("log", &["two"]);
    cluster.await_log("broker-0", &["cannot be archived", "not the bucket"]);
    assert!(packs_in(second.path()).is_empty());
    assert_eq!(cluster.consume("log --count 2"), ["one", "two"]);
}
