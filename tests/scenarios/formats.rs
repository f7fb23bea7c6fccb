//! Data that other builds wrote: it is either served, or refused by name and left as it is.
//!
//! In these fixtures the topic `invoices` has the messages 1 to 300, and its subscription `billing` has acked the first 100.
//! `tests/cases/upgrade` has richer ones.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::{
    Cluster, Load, assert_mentions, eventually, ledgerline, metrics_of, says_it_is_ready, succeed,
};

const FIXTURE_SHAPE: &str = "--meta 1 --storage 3 --brokers 1 --shards 2";
/// The balancer might move a shard back by chance, and so hide a broker that never hands one back.
const TWO_BROKERS_UNBALANCED: &str = "--meta 1 --storage 3 --brokers 2 --shards 4 --set broker:balance=false";
const STORAGE_NODES: [&str; 3] = ["storage-0", "storage-1", "storage-2"];

/// Puts a fixture's directories in the place of the cluster's own.
fn unpack(fixture: &str, cluster: &Cluster) {
    for data_dir in cluster.manifest.nodes.iter().filter_map(|node| node.data_dir.as_ref()) {
        let _ = fs::remove_dir_all(data_dir);
    }
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("fixtures/{fixture}.tar.gz"));
    succeed(
        Command::new("tar")
            .args(["--extract", "--no-same-owner", "--file"])
            .arg(archive)
            .arg("-C")
            .arg(&cluster.dir),
    );
}

fn stopped_standalone(fixture: &str) -> Cluster {
    let mut cluster = Cluster::standalone();
    cluster.kill("standalone");
    unpack(fixture, &cluster);
    cluster
}

/// Every file below a directory, with its contents.
fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            found.extend(files(&path));
        } else {
            found.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    found
}

#[track_caller]
fn assert_refuses(cluster: &Cluster, node: &str, format: &str, found: u8) {
    let before = files(&cluster.data_dir(node));
    let refusal = cluster.refusal_of(node, &[]);
    let ours = formats::ALL.iter().find(|ours| ours.name == format).unwrap().version;
    let versions = format!("{format} format {found}, and this build reads format {ours}");
    assert_mentions(
        &refusal,
        &[&versions, &format!("Run a build of Ledgerline that reads {format} format {found}")],
    );
    assert!(!refusal.contains("accept-loss"), "{refusal}");
    assert!(files(&cluster.data_dir(node)) == before, "{node} changed its directory");
}

fn numbers(range: RangeInclusive<u32>) -> Vec<String> {
    range.map(|number| number.to_string()).collect()
}

fn assert_has_the_fixtures_messages_and_acks(cluster: &Cluster) {
    assert_eq!(cluster.consume("invoices --count 300"), numbers(1..=300));
    assert_eq!(cluster.consume("invoices --subscription billing --count 200"), numbers(101..=300));
    cluster.produce("invoices", &["301"]);
    assert_eq!(cluster.consume("invoices --subscription billing --count 1"), ["301"]);
}

#[test]
fn a_standalone_directory_of_format_1_is_refused_by_name_and_left_as_it_is() {
    assert_refuses(&stopped_standalone("format-1/standalone"), "standalone", "metadata-file", 1);
}

#[test]
fn a_clusters_directories_of_format_1_are_refused_by_name_and_left_as_they_are() {
    let mut cluster = Cluster::init(FIXTURE_SHAPE);
    unpack("format-1/cluster", &cluster);
    assert_refuses(&cluster, "meta-0", "member-directory", 1);
    for node in STORAGE_NODES {
        assert_refuses(&cluster, node, "data-directory", 1);
    }

    // A directory that has lost its identity file would be adopted, if nothing else spoke for it.
    cluster.wipe("meta-0");
    cluster.start("meta");
    fs::remove_file(cluster.data_dir("storage-0").join("identity")).unwrap();
    assert_refuses(&cluster, "storage-0", "data-directory", 1);
}

#[test]
fn records_of_format_1_in_etcd_stop_a_broker_and_every_command() {
    let mut cluster = Cluster::init(FIXTURE_SHAPE);
    unpack("format-1/cluster", &cluster);
    // This stands for an etcd that an operator runs without `ledgerline meta`, or a member of the old build.
    let port = cluster.node("meta-0").ports[0];
    let url = format!("http://127.0.0.1:{port}");
    let etcd = Path::new(env!("CARGO_MANIFEST_DIR")).join("../target/tools/etcd-3.5");
    let etcd = if etcd.exists() { etcd } else { "etcd".into() };
    cluster.manifest.nodes[0].command = vec![
        etcd.display().to_string(),
        format!("--data-dir={}", cluster.data_dir("meta-0").join("etcd").display()),
        format!("--listen-client-urls={url}"),
        format!("--advertise-client-urls={url}"),
        format!("--listen-peer-urls=http://127.0.0.1:{}", port + 1),
    ];
    cluster.launch("meta-0");

    let versions = "metadata format 1, and this build reads format 3";
    assert_mentions(&cluster.refusal_of("broker-0", &[]), &[versions]);
    for command in ["cluster verify", "cluster accept-loss --yes"] {
        let (succeeded, printed) = cluster.operate(command);
        assert!(!succeeded, "{printed}");
        assert_mentions(&printed, &[versions]);
    }
}

#[test]
fn a_members_directory_of_a_newer_format_is_not_set_aside() {
    let mut cluster = Cluster::init(FIXTURE_SHAPE);
    cluster.start("meta");
    cluster.kill("meta");
    let newer = formats::Format { version: 4, ..formats::MEMBER_DIRECTORY };
    fs::write(cluster.data_dir("meta-0").join("format"), newer.stamp()).unwrap();
    assert_refuses(&cluster, "meta-0", "member-directory", 4);
}

#[test]
fn a_standalone_directory_of_format_2_opens_with_its_messages_and_acks() {
    let mut cluster = stopped_standalone("format-2/standalone");
    cluster.start("standalone");
    assert_has_the_fixtures_messages_and_acks(&cluster);
}

#[test]
fn a_clusters_directories_of_format_2_open_with_their_messages_and_acks() {
    let mut cluster = Cluster::init(FIXTURE_SHAPE);
    unpack("format-2/cluster", &cluster);
    let before = files(&cluster.data_dir("meta-0"));
    let versions = "member-directory format 2, and this build reads format 3";
    assert_mentions(&cluster.refusal_of("meta-0", &[]), &[versions, "ledgerline cluster upgrade --dir"]);
    assert!(files(&cluster.data_dir("meta-0")) == before);
    let (succeeded, printed) = cluster.operate("cluster upgrade");
    assert!(succeeded, "{printed}");
    cluster.start_all();
    assert_has_the_fixtures_messages_and_acks(&cluster);
}

/// Gives a broker a build that decodes the state ledger differently, under the same version.
fn give_wrong_build(cluster: &mut Cluster, broker: &str) {
    let node = cluster.manifest.nodes.iter_mut().find(|node| node.name == broker).unwrap();
    node.command.splice(..0, ["env".to_owned(), format!("LEDGERLINE_PLANT={}", probe::Bug::MisreadsState)]);
}

fn await_unready(cluster: &Cluster, broker: &str) {
    eventually("the broker has met a shard that it cannot read", || {
        cluster.log(broker).contains("cannot decode it")
    });
    eventually("it is not ready", || !cluster.node(broker).is_ready());
}

#[test]
fn a_broker_that_cannot_read_a_shard_is_not_ready_and_hands_it_back() {
    let mut cluster = Cluster::up(TWO_BROKERS_UNBALANCED);
    let mut load = Load::start(&cluster);
    cluster.stop("broker-1");
    give_wrong_build(&mut cluster, "broker-1");
    cluster.start("broker-1");
    cluster.stop("broker-0");
    await_unready(&cluster, "broker-1");
    cluster.start("broker-0");

    // Every topic flows again, and yet the upgrade must not go on.
    load.advance();
    assert!(!says_it_is_ready(&cluster.node("broker-1")));
    assert!(says_it_is_ready(&cluster.node("broker-0")));
    cluster.kill("broker-1");
    load.advance();
    load.stop();
    load.verify();
}

#[test]
fn acks_that_no_running_broker_can_read_are_not_given_up() {
    let mut cluster = Cluster::up(TWO_BROKERS_UNBALANCED);
    cluster.kill("broker-1");
    cluster.produce("invoices", &["1", "2", "3"]);
    assert_eq!(cluster.consume("invoices --subscription billing --count 2"), ["1", "2"]);
    cluster.kill("broker-0");
    give_wrong_build(&mut cluster, "broker-0");
    cluster.launch("broker-0");
    await_unready(&cluster, "broker-0");
    assert!(!cluster.log("broker-0").contains("accept-loss"));

    eventually("`cluster verify` names the shard", || {
        let (succeeded, printed) = cluster.operate("cluster verify");
        !succeeded && printed.contains("Run the build of Ledgerline that wrote it")
    });
    let (_, printed) = cluster.operate("cluster accept-loss --yes");
    assert_mentions(&printed, &["This is not a loss", "Nothing is known to be lost"]);

    // The wrong build is left running, and must not keep the shard from the right one.
    cluster.start("broker-1");
    assert_eq!(cluster.consume("invoices --subscription billing --count 1"), ["3"]);
    eventually("`cluster verify` passes", || cluster.operate("cluster verify").0);
}

#[test]
fn the_version_and_the_metrics_name_the_commit_and_every_format() {
    let version = succeed(ledgerline().arg("--version"));
    let commit = version.split_once("(commit ").unwrap().1.split_once(')').unwrap().0;
    let cluster = Cluster::up(FIXTURE_SHAPE);
    for node in ["meta-0", "storage-0", "broker-0"] {
        let metrics = metrics_of(&cluster.node(node));
        assert_mentions(&metrics, &[&format!("commit=\"{commit}\"")]);
        for formats::Format { name, version: number, .. } in formats::ALL {
            assert_mentions(&version, &[&format!("{name} format {number}")]);
            assert_mentions(&metrics, &[&format!("ledgerline_format_version{{format=\"{name}\"}} {number}")]);
        }
    }
}
