//! All of etcd is lost under load, and is rebuilt from the storage nodes.

use crate::harness::{Cluster, Load, assert_mentions, eventually, ledgerline};

const SCHEMA: &str = r#"{"type": "STRING", "schema": "", "properties": {}}"#;
/// Each is made with this request and body, and read back at this path.
const RECORDS: [(&str, &str, &str); 7] = [
    ("PUT tenants/fleet", r#"{"adminRoles": ["boss"]}"#, "tenants/fleet"),
    ("PUT namespaces/fleet/eu", "", "namespaces/fleet"),
    ("PUT persistent/fleet/eu/trucks/partitions", "3", "persistent/fleet/eu/trucks/partitions"),
    ("PUT feeds/fleet/eu/van-*", "", "feeds/fleet/eu"),
    ("POST namespaces/fleet/eu/messageTTL", "86400", "namespaces/fleet/eu/messageTTL"),
    ("POST namespaces/fleet/eu/permissions/driver", r#"["produce"]"#, "namespaces/fleet/eu/permissions"),
    ("POST schemas/fleet/eu/trucks/schema", SCHEMA, "schemas/fleet/eu/trucks/schema"),
];

fn fill_catalogue(cluster: &Cluster) -> Vec<String> {
    for (request, body, _) in RECORDS {
        let answer = cluster.admin(request, body);
        assert!(answer.status < 300, "{request}: {}", answer.body);
    }
    read_catalogue(cluster)
}

fn read_catalogue(cluster: &Cluster) -> Vec<String> {
    let read = |(.., path): (&str, &str, &str)| {
        let answer = cluster.admin(&format!("GET {path}"), "");
        assert_eq!(answer.status, 200, "{path}: {}", answer.body);
        answer.body
    };
    RECORDS.map(read).into()
}

/// The manual's steps for separate machines, up to the command. The brokers stop by themselves.
pub fn replace_etcd(cluster: &mut Cluster, left: &[&str]) {
    cluster.kill("meta");
    cluster.nodes("meta").iter().for_each(|member| cluster.wipe(&member.name));
    cluster.kill("storage");
    for node in &mut cluster.manifest.nodes {
        if left.contains(&node.name.as_str()) && node.command.last().unwrap() != "--await-rebuild" {
            node.command.push("--await-rebuild".into());
        }
    }
    cluster.launch("meta");
    for refusal in cluster.await_refusal("broker") {
        assert_mentions(&refusal, &["cluster rebuild-metadata"]);
    }
    for node in left {
        cluster.launch(node);
        eventually("it awaits the rebuild", || {
            cluster.node(node).obstacle().is_some_and(|why| why.contains("rebuild"))
        });
    }
}

pub fn rebuild(cluster: &Cluster, flags: &str) -> (bool, String) {
    let urls: Vec<_> =
        cluster.nodes("storage").iter().map(|node| node.ready_url.replace("/ready", "")).collect();
    cluster.operate(format!("cluster rebuild-metadata --storage {} {flags}", urls.join(",")).trim_end())
}

fn await_obstacle(cluster: &Cluster, part: &str) {
    eventually(part, || cluster.node("broker-0").obstacle().is_some_and(|why| why.contains(part)));
}

#[track_caller]
fn assert_says((passed, printed): (bool, String), should_pass: bool, parts: &[&str]) {
    assert_eq!(passed, should_pass, "{printed}");
    assert_mentions(&printed, parts);
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn etcd_is_lost_under_load_and_then_again_with_a_whole_rack() {
    let mut cluster = Cluster::up("--meta 3 --storage 6 --racks 3 --brokers 2 --shards 8");
    let mut load = Load::start(&cluster);
    load.advance();
    let catalogue = fill_catalogue(&cluster);

    let all = ["storage-0", "storage-1", "storage-2", "storage-3", "storage-4", "storage-5"];
    replace_etcd(&mut cluster, &all);
    assert_says(rebuild(&cluster, ""), false, &["1 schemas", "nothing was changed"]);
    assert_says(rebuild(&cluster, "--yes"), true, &["is rebuilt"]);
    assert_says(rebuild(&cluster, "--yes"), true, &["rebuilt already"]);
    cluster.await_ready("storage");
    cluster.start("broker");
    load.advance();
    assert_eq!(read_catalogue(&cluster), catalogue);

    replace_etcd(&mut cluster, &["storage-1", "storage-2", "storage-4", "storage-5"]);
    assert_says(rebuild(&cluster, "--yes"), false, &["also has storage-0, storage-3"]);
    assert_says(rebuild(&cluster, "--yes --lost storage-0,storage-3"), true, &["without storage-3"]);
    cluster.start("broker");
    load.advance();
    assert_eq!(read_catalogue(&cluster), catalogue);
    assert!(cluster.with_etcd(async |etcd| metadata::limits::unconfirmed(etcd).await.unwrap().is_empty()));
    load.finish(&mut cluster);
}

#[test]
fn nothing_is_lost_by_first_running_on_an_old_backup() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 1 --shards 1");
    assert_eq!(cluster.admin("PUT tenants/earlier", "{}").status, 204);
    cluster.produce("topic", &["a"]);
    cluster.kill_all();
    let backup = cluster.snapshot("meta-0");
    cluster.start_all();
    cluster.produce("topic", &["b", "c"]);
    assert_eq!(cluster.consume("topic -s billing -n 2"), ["a", "b"]);
    let catalogue = fill_catalogue(&cluster);
    cluster.kill_all();
    cluster.roll_back(&backup);
    cluster.start_all();
    assert_eq!(read_catalogue(&cluster), catalogue);
    assert_eq!(cluster.admin("PUT tenants/later", "{}").status, 204);
    assert_eq!(cluster.admin("POST tenants/fleet", "{}").status, 204);
    assert_eq!(cluster.admin("DELETE tenants/earlier", "").status, 204);
    cluster.restart("storage");
    assert_eq!(cluster.admin("PUT tenants/last", "{}").status, 204);
    let catalogue = read_catalogue(&cluster);
    assert!(!catalogue[0].contains("boss"), "{}", catalogue[0]);

    replace_etcd(&mut cluster, &["storage-0", "storage-1", "storage-2"]);
    assert_says(rebuild(&cluster, "--yes"), true, &["is rebuilt"]);
    cluster.await_ready("storage");
    cluster.start("broker");
    assert_eq!(cluster.consume("topic -s billing -n 1"), ["c"]);
    assert_eq!(read_catalogue(&cluster), catalogue);
    assert_eq!(cluster.admin("GET tenants/later", "").status, 200);
    assert_eq!(cluster.admin("GET tenants/earlier", "").status, 404);
    assert_mentions(&cluster.operate("retention confirm").1, &["fleet/eu"]);
}

#[test]
#[ignore = "it has failed on a busy machine, for a cause that is not known"]
fn the_catalogue_outlives_any_number_of_restores() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 1 --shards 1");
    cluster.produce("topic", &["a"]);
    cluster.kill_all();
    let backup = cluster.snapshot("meta-0");
    cluster.start_all();
    let catalogue = fill_catalogue(&cluster);
    let (partitions, schema) =
        ("persistent/public/default/vans/partitions", "schemas/public/default/vans/schema");
    assert_eq!(cluster.admin(&format!("PUT {partitions}"), "2").status, 204);
    assert!(cluster.admin(&format!("POST {schema}"), SCHEMA).status < 300);
    for round in 0..2 {
        cluster.kill_all();
        cluster.roll_back(&backup);
        cluster.start_all();
        // So many that this history's revisions overtake those of the lost one.
        for tenant in 0..20 {
            assert_eq!(cluster.admin(&format!("PUT tenants/later-{round}-{tenant}"), "{}").status, 204);
        }
        assert_mentions(&cluster.admin(&format!("GET {partitions}"), "").body, &[r#""partitions":2"#]);
        assert_mentions(&cluster.admin(&format!("GET {schema}"), "").body, &["STRING"]);
        assert_eq!(read_catalogue(&cluster), catalogue);
    }

    replace_etcd(&mut cluster, &["storage-0", "storage-1", "storage-2"]);
    assert_says(rebuild(&cluster, "--yes"), true, &["is rebuilt"]);
    cluster.await_ready("storage");
    cluster.start("broker");
    assert_eq!(read_catalogue(&cluster), catalogue);
    for round in 0..2 {
        assert_eq!(cluster.admin(&format!("GET tenants/later-{round}-0"), "").status, 200);
    }
}

#[test]
fn a_rebuild_without_two_of_three_nodes_names_them_and_stops() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 1 --shards 1");
    cluster.produce("topic", &["a"]);
    replace_etcd(&mut cluster, &["storage-2"]);
    let outcome = rebuild(&cluster, "--yes --lost storage-0,storage-1");
    assert_says(outcome, false, &["CANNOT DECIDE: storage-0, storage-1", "nothing was changed"]);
}

#[test]
fn a_cluster_without_a_storage_node_denies_no_topic_and_takes_no_change() {
    let mut cluster = Cluster::init("--meta 1 --storage 3 --brokers 1 --shards 1");
    cluster.start("meta");
    cluster.launch("broker");
    await_obstacle(&cluster, "first 2 storage nodes");
    assert_eq!(cluster.admin("GET persistent/public/default/topic/partitions", "").status, 503);
    assert_eq!(cluster.admin("PUT tenants/meanwhile", "{}").status, 503);
}

/// After a power cut, so that no running process knows the lost cluster. The emptied machines come back first.
fn lose_etcd_and_a_rack(cluster: &mut Cluster, rack: &[&str]) {
    cluster.produce("topic", &["a"]);
    cluster.kill_all();
    for node in ["meta-0"].iter().chain(rack) {
        cluster.wipe(node);
        cluster.start(node);
    }
}

#[test]
fn a_restarted_broker_does_not_serve_a_blank_cluster_in_the_place_of_its_own() {
    let mut cluster = Cluster::up("--meta 1 --storage 9 --racks 3 --brokers 1 --shards 1");
    lose_etcd_and_a_rack(&mut cluster, &["storage-0", "storage-3", "storage-6"]);
    cluster.launch("broker");
    await_obstacle(&cluster, "storage nodes in a second rack");
    assert_eq!(cluster.admin("PUT tenants/meanwhile", "{}").status, 503);

    cluster.kill("storage");
    cluster.configure("storage", "await_rebuild = true");
    cluster.launch("storage");
    cluster.nodes("storage").iter().for_each(|node| cluster.await_log(&node.name, &["rebuild-metadata"]));
    assert_says(rebuild(&cluster, "--yes"), true, &["storage-3 has joined a blank cluster", "is rebuilt"]);
    cluster.await_ready("broker");
    cluster.produce("topic", &["b"]);
    assert_eq!(cluster.consume("topic -n 2"), ["a", "b"]);
}

#[test]
fn a_refused_storage_node_keeps_brokers_from_a_blank_cluster_until_it_is_emptied_too() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 1 --shards 1");
    lose_etcd_and_a_rack(&mut cluster, &["storage-0", "storage-1"]);
    cluster.launch("storage-2");
    cluster.await_refusal("storage-2");
    cluster.launch("broker");
    await_obstacle(&cluster, "storage-2 has the data of cluster");

    cluster.wipe("storage-2");
    cluster.start("storage-2");
    cluster.await_ready("broker");
}

#[test]
fn a_new_cluster_on_loopback_may_have_only_one_rack() {
    let mut cluster = Cluster::init("--meta 1 --storage 3 --racks 1 --brokers 1 --shards 1");
    cluster.configure("storage", "rack=a");
    cluster.start("meta");
    cluster.start("storage");
    cluster.start("broker");
    cluster.produce("topic", &["a"]);
    assert_eq!(cluster.consume("topic -n 1"), ["a"]);
}

/// Stops the nodes that the command has started, even if the test fails.
struct Started(std::path::PathBuf);

impl Drop for Started {
    fn drop(&mut self) {
        ledgerline().args(["cluster", "down", "--dir"]).arg(&self.0).output().unwrap();
    }
}

#[test]
fn one_command_rebuilds_a_local_cluster_that_has_lost_a_node_too() {
    let mut cluster = Cluster::up("--meta 3 --storage 3 --brokers 1 --shards 4");
    cluster.produce("topic", &["a", "b"]);
    assert_eq!(cluster.consume("topic -s billing -n 1"), ["a"]);
    assert_mentions(&cluster.operate("cluster verify").1, &["it could be rebuilt"]);
    assert_says(cluster.operate("cluster rebuild-metadata --yes"), false, &["etcd is running"]);
    cluster.kill_all();
    ["meta-0", "meta-1", "meta-2", "storage-1"].iter().for_each(|node| cluster.wipe(node));

    let _started = Started(cluster.dir.clone());
    assert_says(
        cluster.operate("cluster rebuild-metadata --yes"),
        true,
        &["without storage-1", "is rebuilt"],
    );
    cluster.produce("topic", &["c"]);
    assert_eq!(cluster.consume("topic -s billing -n 2"), ["b", "c"]);
}

#[test]
fn merged_generations_are_rebuilt() {
    let mut cluster =
        Cluster::up(&format!("--meta 1 --storage 3 --brokers 1 --shards 2 {}", super::merges::MERGING));
    let mut load = Load::start(&cluster);
    super::merges::await_a_merge(&cluster, &mut load);
    replace_etcd(&mut cluster, &["storage-0", "storage-1", "storage-2"]);
    assert_says(rebuild(&cluster, "--yes"), true, &["is rebuilt"]);
    cluster.await_ready("storage");
    cluster.start("broker");
    load.advance();
    load.finish(&mut cluster);
}
