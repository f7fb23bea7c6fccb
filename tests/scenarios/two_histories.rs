//! The metadata goes backwards, or exists twice. Two histories must never mix, and a shortened one must never
//! be served in silence.

use ledger::{ShardId, ShardRecord};
use ledgerline::manifest::Node;
use metadata::kv::Store;
use metadata::{Client, key};
use pulsar_wire::Command;

use super::rebuild::{rebuild, replace_etcd};
use crate::harness::{Cluster, RawClient, Snapshot, assert_mentions, eventually, http, metrics_of};

const SIX_NODES: &str = "--storage 6 --brokers 1 --shards 1";
const FIRST_SEATS: [&str; 3] = ["storage-0", "storage-1", "storage-2"];
const LATER_SEATS: [&str; 3] = ["storage-3", "storage-4", "storage-5"];

/// Has the later three nodes join, and stop again.
fn add_the_later_seats(cluster: &mut Cluster) {
    LATER_SEATS.iter().for_each(|node| cluster.start(node));
    LATER_SEATS.iter().for_each(|node| cluster.kill(node));
}

/// A cluster that has stored "a", on the only three of its six nodes that run. `before` runs ahead of its broker.
fn on_the_first_seats(members: u32, before: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::init(&format!("{SIX_NODES} --meta {members}"));
    cluster.start("meta");
    FIRST_SEATS.iter().for_each(|node| cluster.start(node));
    before(&mut cluster);
    cluster.start("broker");
    cluster.produce("topic", &["a"]);
    eventually("all three have seats", || cluster.open_seats()[0].len() == 3);
    cluster
}

/// Stores "b" on three nodes that hold nothing earlier, while the first three are down and can learn nothing.
/// Returns the ID of a message that is stored after it.
fn roll_away_from_the_first_seats(cluster: &mut Cluster) -> (i64, i64) {
    FIRST_SEATS.iter().for_each(|node| cluster.kill(node));
    LATER_SEATS.iter().for_each(|node| cluster.start(node));
    cluster.produce("topic", &["b"]);
    next_id(cluster)
}

fn next_id(cluster: &Cluster) -> (i64, i64) {
    let mut client = RawClient::connect(cluster.node("broker-0").ports[0]);
    let last = client.attach_producer("topic");
    client.write(&RawClient::send_frame((last + 1) as u64));
    match client.next() {
        Some(Command::SendReceipt(receipt)) => (receipt.message_id.ledger, receipt.message_id.entry),
        other => panic!("{other:?}"),
    }
}

/// Every disk that runs is as if nothing had been lost, so the shortened history is served.
#[test]
fn a_restore_that_nobody_can_notice_gives_no_id_out_twice() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 1 --shards 1");
    cluster.produce("topic", &["a"]);
    cluster.kill_all();
    let backups = ["meta-0", "storage-0", "storage-1", "storage-2"].map(|name| cluster.snapshot(name));
    cluster.start_all();
    assert_eq!(cluster.consume("topic -n 1"), ["a"]);
    let (lost, since) = (next_id(&cluster), std::time::Instant::now());
    cluster.kill_all();
    eventually("a restore takes some seconds", || since.elapsed().as_secs() >= 3);
    backups.iter().for_each(|backup| cluster.roll_back(backup));
    cluster.start_all();
    assert_eq!(cluster.consume("topic -n 1"), ["a"]);
    assert!(next_id(&cluster) > lost);
}

#[test]
fn a_cluster_that_is_put_back_whole_serves_the_earlier_history_under_new_ids() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 1 --shards 1");
    cluster.produce("topic", &["a"]);
    cluster.kill_all();
    let backups = ["meta-0", "storage-0", "storage-1", "storage-2"].map(|name| cluster.snapshot(name));
    cluster.start_all();
    let lost = next_id(&cluster);
    cluster.kill_all();
    backups.iter().for_each(|backup| cluster.roll_back(backup));
    cluster.start_all();
    cluster.produce("topic", &["b"]);
    assert_eq!(cluster.consume("topic -n 2"), ["a", "b"]);
    assert!(next_id(&cluster) > lost);
}

fn await_stopped_shards(cluster: &Cluster, shards: f64) {
    eventually("the broker stops what has lost history", || {
        cluster.metric("broker", "ledgerline_broker_shards_forked") == shards
    });
}

/// The shard stops and says why, also after every process has been restarted, and keeps the lost files.
fn assert_refused_for_good(cluster: &mut Cluster) {
    for _ in 0..2 {
        cluster.start("storage");
        cluster.start("broker");
        await_stopped_shards(cluster, 1.0);
        eventually("the log says what to do", || {
            cluster.log("broker-0").contains("the metadata has gone backwards")
        });
        let (passed, printed) = cluster.operate("cluster verify");
        assert!(!passed);
        assert_mentions(&printed, &["gone backwards", "1 shards are stopped"]);
        eventually("the nodes keep what etcd has forgotten", || {
            cluster.metric("storage", "ledgerline_storage_generations_foreign") >= 2.0
        });
        assert_eq!(
            cluster.metric("broker", "ledgerline_broker_takeovers_total"),
            0.0,
            "the shard was served"
        );
        cluster.kill("broker");
        cluster.kill("storage");
    }
}

#[test]
fn a_backup_from_before_a_roll_to_other_nodes_is_refused_until_the_right_metadata_is_back() {
    let mut cluster = on_the_first_seats(1, add_the_later_seats);
    let backup = cluster.snapshot("meta-0");
    roll_away_from_the_first_seats(&mut cluster);
    cluster.kill_all();
    let right = cluster.snapshot("meta-0");
    cluster.roll_back(&backup);
    cluster.start("meta");
    assert_refused_for_good(&mut cluster);

    cluster.kill("meta");
    cluster.roll_back(&right);
    cluster.start_all();
    cluster.produce("topic", &["c"]);
    assert_eq!(cluster.consume("topic -n 4"), ["a", "b", "forty containers", "c"]);
}

/// etcd goes back to `backup`, and only the nodes that know no better start. Nothing is served, and every tool says why.
fn assert_waits_for_the_later_seats(cluster: &mut Cluster, backup: &Snapshot) {
    cluster.kill_all();
    cluster.roll_back(backup);
    cluster.start("meta");
    FIRST_SEATS.iter().for_each(|node| cluster.start(node));
    cluster.start("broker");
    let names = LATER_SEATS.join(", ");
    let broker = cluster.node("broker-0");
    eventually("the alert names them", || {
        let is_named =
            |node| broker.metrics().is_ok_and(|page| page.contains(&format!("absent{{node=\"{node}\"}} 1")));
        LATER_SEATS.into_iter().all(is_named) && cluster.log("broker-0").contains(&names)
    });
    eventually("the console names them", || {
        let overview = http(cluster.http_port("broker-0"), "GET /console/overview", &["Host: 127.0.0.1"], "");
        overview.body.contains(&format!("These have not: {names}"))
    });
    assert_mentions(&cluster.operate("cluster status").1, &[&names, "skip-absent"]);
    let (passed, printed) = cluster.operate("cluster skip-absent");
    assert!(!passed);
    assert_mentions(&printed, &[&names, "WITHOUT SOME ACKNOWLEDGED MESSAGES", "nothing was changed"]);
    assert_eq!(cluster.metric("broker", "ledgerline_broker_shards"), 0.0, "the shard was claimed");
}

#[test]
fn a_roll_call_waits_for_nodes_that_were_draining_in_the_backup() {
    let drain = |cluster: &Cluster, flags: &str| {
        for node in LATER_SEATS {
            let (passed, printed) = cluster.operate(&format!("storage drain {node}{flags}"));
            assert!(passed, "{printed}");
        }
    };
    let mut cluster = on_the_first_seats(1, |cluster| {
        LATER_SEATS.iter().for_each(|node| cluster.start(node));
        drain(cluster, "");
        LATER_SEATS.iter().for_each(|node| cluster.kill(node));
    });
    let backup = cluster.snapshot("meta-0");
    drain(&cluster, " --cancel");
    roll_away_from_the_first_seats(&mut cluster);
    assert_waits_for_the_later_seats(&mut cluster, &backup);
    cluster.kill("broker");
    cluster.kill("storage");
    assert_refused_for_good(&mut cluster);
}

#[test]
fn a_roll_call_waits_for_nodes_that_joined_after_the_backup_until_an_operator_skips_them() {
    let mut cluster = on_the_first_seats(1, |_| {});
    let backup = cluster.snapshot("meta-0");
    // Otherwise it would roll to them while the first seats could still hear of that.
    cluster.pause("broker");
    add_the_later_seats(&mut cluster);
    cluster.resume("broker");
    let lost_id = roll_away_from_the_first_seats(&mut cluster);
    assert_waits_for_the_later_seats(&mut cluster, &backup);

    let (passed, printed) = cluster.operate("cluster skip-absent --yes");
    assert!(passed, "{printed}");
    // The first seats may have heard of a roll among themselves, and then the shard is rightly stopped.
    eventually("the shard goes on", || {
        cluster.operate("cluster accept-loss --yes");
        cluster.metric("broker", "ledgerline_broker_takeovers_total") > 0.0
    });
    assert!(next_id(&cluster).0 > lost_id.0);
}

#[test]
fn a_new_node_is_not_ready_without_witnesses_until_an_operator_skips_them() {
    let mut cluster = on_the_first_seats(1, |_| {});
    cluster.kill("storage-1");
    cluster.kill("storage-2");
    cluster.launch("storage-3");
    eventually("it waits", || cluster.operate("cluster skip-absent").1.contains("to note them: storage-3"));
    assert!(!cluster.node("storage-3").is_ready());
    assert_mentions(
        &cluster.operate("cluster status").1,
        &["to note this new one", "to note them: storage-3"],
    );
    assert!(cluster.operate("cluster skip-absent --yes").0);
    cluster.await_ready("storage-3");
    cluster.produce("topic", &["b"]);
}

#[test]
fn an_operator_can_go_on_after_a_cold_start_at_which_no_disk_can_sign() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 1 --shards 1");
    cluster.kill_all();
    cluster.start("meta");
    for node in ["storage-0", "storage-1"] {
        cluster.wipe(node);
        cluster.start(node);
    }
    assert_mentions(
        &cluster.operate("cluster skip-absent --yes").1,
        &["nothing was changed", "storage forget"],
    );
    for command in ["storage forget storage-2 --yes --even-if-data-is-lost", "cluster skip-absent --yes"] {
        eventually(command, || cluster.operate(command).0);
    }
    cluster.start("broker");
    cluster.produce("topic", &["a"]);
}

/// One member kept running, and may have lagged. The second gives it a quorum, but is too slow to begin the roll call.
#[test]
fn a_member_that_joins_during_a_cold_start_does_not_vouch_for_it() {
    let mut cluster = Cluster::init("--meta 3 --storage 3 --brokers 1");
    cluster.start("meta");
    cluster.start("storage");
    ["storage", "meta-0", "meta-1"].iter().for_each(|nodes| cluster.kill(nodes));
    let report = http(cluster.http_port("meta-2"), "GET /member", &["Host: 127.0.0.1"], "");
    let etcd = &serde_json::from_str::<serde_json::Value>(&report.body).unwrap()["body"]["pid"];
    // A child writes it. A file that this process had open for writing could not be run while another test forks.
    let script =
        format!("#!/bin/sh\n[ \"$1\" = --version ] || kill -STOP $PPID\nexec /proc/{etcd}/exe \"$@\"\n");
    let wrapper = cluster.dir.join("pausing-etcd");
    let write = ["-c", r#"printf %s "$0" >"$1" && chmod +x "$1""#, &script];
    assert!(std::process::Command::new("sh").args(write).arg(&wrapper).status().unwrap().success());
    cluster.configure("meta-0", &format!("etcd_binary={}", wrapper.display()));
    // So it is sure to start last.
    cluster.wipe("meta-1");
    cluster.launch("meta-1");
    eventually("it waits", || cluster.log("meta-1").contains("for meta-0 to answer"));
    cluster.launch("meta-0");
    cluster.await_ready("meta-1");

    let mut printed = String::new();
    eventually("a term is vouched for", || {
        printed = cluster.operate("cluster skip-absent").1;
        printed.contains("storage nodes")
    });
    assert_mentions(&printed, &["have not compared their disks"]);
}

#[test]
fn a_cold_start_with_one_storage_node_down_needs_no_operator() {
    let mut cluster = Cluster::up(&format!("{SIX_NODES} --meta 3"));
    cluster.produce("topic", &["a"]);
    let seats = cluster.open_seats().remove(0);
    let bystander = cluster.nodes("storage").into_iter().find(|node| !seats.contains(&node.name));
    cluster.kill_all();
    cluster.start("meta");
    for node in cluster
        .nodes("storage")
        .iter()
        .filter(|node| Some(&node.name) != bystander.as_ref().map(|node| &node.name))
    {
        cluster.start(&node.name);
    }
    cluster.start("broker");
    cluster.produce("topic", &["b"]);
    assert_eq!(cluster.consume("topic -n 2"), ["a", "b"]);
}

#[test]
fn going_on_alone_from_a_member_that_lagged_takes_an_operator_and_reuses_no_id() {
    let mut cluster = on_the_first_seats(3, add_the_later_seats);
    // A member that has just started has every write that came before.
    cluster.restart("meta-2");
    cluster.kill("meta-2");
    let lost_id = roll_away_from_the_first_seats(&mut cluster);
    cluster.kill_all();
    cluster.wipe("meta-0");
    cluster.wipe("meta-1");
    cluster.launch("meta");
    let mut offer = None;
    eventually("going on alone from the third member is offered", || {
        let log = ["meta-0", "meta-1", "meta-2"].map(|member| cluster.log(member)).concat();
        offer = log.split(['`', ' ']).find(|word| word.starts_with("alone@")).map(str::to_owned);
        offer.is_some()
    });
    cluster.kill("meta-2");
    cluster.configure("meta-2", &format!("recover={}", offer.unwrap()));
    cluster.launch("meta-2");
    cluster.await_ready("meta");
    assert_refused_for_good(&mut cluster);

    cluster.start("storage");
    cluster.start("broker");
    eventually("the loss is listed", || {
        cluster.operate("cluster accept-loss").1.contains("etcd has forgotten")
    });
    await_stopped_shards(&cluster, 1.0);
    eventually("it is accepted", || {
        cluster.operate("cluster accept-loss --yes");
        cluster.metric("broker", "ledgerline_broker_takeovers_total") > 0.0
    });
    cluster.produce("topic", &["c"]);
    assert_eq!(cluster.consume("topic -n 2"), ["a", "c"]);
    assert!(next_id(&cluster).0 > lost_id.0);
    eventually("the cluster is sound again", || cluster.operate("cluster verify").0);
    eventually("the nodes keep what was forgotten", || {
        cluster.metric("storage", "ledgerline_storage_generations_foreign") >= 2.0
    });
}

fn start_copy_of_etcd(cluster: &mut Cluster, disk: &Snapshot) -> String {
    let twin =
        cluster.start_twin("meta-0", "copy-of-etcd", 0, &[format!("--data-dir={}", disk.copy.display())]);
    eventually("the copy is ready", || twin.is_ready());
    format!("http://127.0.0.1:{}", twin.ports[0])
}

fn start_broker_on(cluster: &mut Cluster, etcd: &str) -> Node {
    cluster.start_twin("broker-0", "rehearsal", 1, &["--set".into(), format!("etcd=[{etcd:?}]")])
}

/// The copy is as new as the original, so only the roll call, which no node hears of, tells the two apart.
#[test]
fn a_broker_on_a_copy_of_etcd_can_neither_write_nor_fence() {
    let mut cluster = Cluster::up(&format!("{SIX_NODES} --meta 1"));
    cluster.produce("topic", &["a"]);
    let copy = cluster.snapshot("meta-0");
    let etcd = start_copy_of_etcd(&mut cluster, &copy);
    // Each node is asked alone, since a sum would leave out one that is slow to answer.
    let count_fences = |cluster: &Cluster| {
        let of = |node: &Node| cluster.metric(&node.name, "ledgerline_storage_fences_total");
        Vec::from_iter(cluster.nodes("storage").iter().map(of))
    };
    let fences = count_fences(&cluster);
    // It has the name of the shard's owner, so it would claim the shard at once.
    let rehearsal = start_broker_on(&mut cluster, &etcd);
    eventually("no node answers its roll call", || cluster.log("rehearsal").contains("storage-0, storage-1"));
    assert!(metrics_of(&rehearsal).contains("ledgerline_broker_shards 0"));
    let mut skip = crate::harness::ledgerline();
    let refusal = skip.args(["cluster", "skip-absent", "--yes", "--etcd", &etcd]).output().unwrap();
    assert_mentions(
        &String::from_utf8_lossy(&refusal.stderr),
        &["nothing was changed", "this one is a copy"],
    );
    assert_eq!(count_fences(&cluster), fences);

    cluster.produce("topic", &["b"]);
    assert_eq!(cluster.metric("broker", "ledgerline_broker_shards_lost_total"), 0.0);
    cluster.restart("broker");
    assert_eq!(cluster.consume("topic -n 2"), ["a", "b"]);
}

fn rebuild_etcd(cluster: &mut Cluster) {
    replace_etcd(cluster, &["storage-0", "storage-1", "storage-2"]);
    let (passed, printed) = rebuild(cluster, "--yes");
    assert!(passed, "{printed}");
    cluster.await_ready("storage");
    cluster.start("broker");
}

fn topic_of_shard(shard: u32) -> String {
    let is_in_it = |name: &String| {
        ShardId::of_topic(&format!("persistent://public/default/{name}"), 2) == ShardId(shard)
    };
    (0..).map(|number| format!("topic-{number}")).find(is_in_it).unwrap()
}

#[test]
fn shards_that_lost_nothing_carry_on_and_the_others_come_back_in_a_rebuild() {
    let mut cluster =
        Cluster::up("--meta 1 --storage 3 --brokers 1 --shards 2 --set broker:roll_bytes=50000");
    let [rolled, spared] = [0, 1].map(topic_of_shard);
    cluster.produce(&rolled, &["a"]);
    cluster.produce(&spared, &["x"]);
    eventually("no seat is empty", || cluster.open_seats().iter().all(|seats| seats.len() == 3));
    let backup = cluster.snapshot("meta-0");
    let (closed, big) = (cluster.closed_seats().len(), "b".repeat(60_000));
    cluster.produce(&rolled, &[&big]);
    eventually("one shard has rolled", || cluster.closed_seats().len() > closed);
    cluster.produce(&rolled, &["c"]);
    cluster.produce(&spared, &["y"]);
    cluster.kill_all();

    cluster.roll_back(&backup);
    cluster.start_all();
    await_stopped_shards(&cluster, 1.0);
    cluster.produce(&spared, &["z"]);
    assert_eq!(cluster.consume(&format!("{spared} -n 3")), ["x", "y", "z"]);

    // etcd does not know what the nodes hold of the lost generations, so it cannot call any disk expendable.
    cluster.kill("storage-0");
    for command in ["storage forget storage-0 --yes", "storage drain storage-1"] {
        let (passed, printed) = cluster.operate(command);
        assert!(!passed);
        assert_mentions(&printed, &["THE ONLY COPY", "MetadataWentBackwards"]);
    }
    cluster.start("storage-0");

    rebuild_etcd(&mut cluster);
    assert_eq!(cluster.consume(&format!("{spared} -s again -n 3")), ["x", "y", "z"]);
    cluster.produce(&rolled, &["d"]);
    assert_eq!(cluster.consume(&format!("{rolled} -n 4")), ["a", &big, "c", "d"]);
    eventually("every entry has its copies", || cluster.operate("cluster verify").0);
    eventually("nothing is foreign any more", || {
        cluster.metric("storage", "ledgerline_storage_generations_foreign") == 0.0
    });
}

/// etcd on a copy of a member's directory would call the other two, and be taken for the original.
#[test]
fn a_copy_of_one_of_three_members_never_joins_them() {
    let mut cluster = Cluster::up("--meta 3 --storage 3 --brokers 1 --shards 1");
    let members = ["meta-0", "meta-1", "meta-2"];
    cluster.produce("topic", &["a"]);
    cluster.kill_all();
    let backup = members.map(|member| cluster.snapshot(member));
    cluster.start_all();
    cluster.produce("topic", &["b"]);
    // A member that has just started has every write that came before.
    cluster.restart("meta-0");
    cluster.kill_all();
    let newer = cluster.snapshot("meta-0");
    backup.iter().for_each(|disk| cluster.roll_back(disk));
    cluster.start_all();
    await_stopped_shards(&cluster, 1.0);

    let directory = format!("--data-dir={}", newer.copy.display());
    let elsewhere =
        [directory.as_str(), "--http=127.0.0.1:0", "--listen=127.0.0.1:1", "--peer-listen=127.0.0.1:2"];
    let refusal = |more: &[&str]| cluster.refusal_of("meta-0", &[&elsewhere, more].concat());
    assert_mentions(&refusal(&[]), &["cost the others their quorum", "--copy"]);
    assert_mentions(&refusal(&["--set=members={}"]), &["cost the others their quorum"]);
    assert_mentions(&refusal(&["--copy"]), &["a copy has no other members"]);

    // A clone of the member's machine has the member's own addresses, so its directory gives nothing away.
    std::fs::remove_file(backup[0].copy.join("origin")).unwrap();
    cluster.start_twin("meta-0", "clone", 1, &[format!("--data-dir={}", backup[0].copy.display())]);
    eventually("the clone waits", || cluster.log("clone").contains("the other meta-0 to stop"));

    let flags = ["--copy".into(), "--set=members={}".into(), directory];
    let copy = cluster.start_twin("meta-0", "copy-of-etcd", 0, &flags);
    eventually("the copy is ready", || copy.is_ready());
    cluster.await_ready("meta");
    assert_eq!(cluster.admin("PUT tenants/later", "{}").status, 204);
    // Each store has its own history: only the copy has the lost generation, and only the members have the tenant.
    let read = async |etcd: &Client| {
        let shard = etcd.get::<ShardRecord>(key::shard(ShardId(0))).await.unwrap().unwrap().value;
        (shard.open_number(), etcd.despite_freeze().list(key::tenant("later")).await.unwrap().len())
    };
    let url = format!("http://127.0.0.1:{}", copy.ports[0]);
    let of_members = cluster.with_etcd(read);
    let of_copy = cluster.with_etcd(async |_| read(&Client::connect(&[url], None).await.unwrap()).await);
    assert!(of_copy.0 > of_members.0 && (of_copy.1, of_members.1) == (0, 1), "{of_copy:?} {of_members:?}");
}
