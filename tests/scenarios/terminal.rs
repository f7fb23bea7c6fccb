//! Everyday work at the command line.

use serde_json::{Value, json};

use crate::harness::{Client, Cluster, PYTHON, assert_mentions, ledgerline, succeed};

fn lines_of_json(cluster: &Cluster, flags: &str) -> Vec<Value> {
    cluster
        .consume(&format!("{flags} --json"))
        .iter()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

fn sorted(mut lines: Vec<String>) -> Vec<String> {
    lines.sort();
    lines
}

#[test]
fn partitioned_topics_and_feeds_are_written_and_read_whole() {
    let cluster = Cluster::up("--meta 1 --storage 3 --brokers 2 --shards 8");
    assert!(cluster.operate("topics create orders --partitions 4").0);
    assert_eq!(cluster.consume("orders --to latest"), [""; 0]);
    for key in ["a", "b", "c"] {
        cluster.produce("orders", &["--key", key, key]);
    }
    // Java's hash of "b" is 98.
    assert_eq!(cluster.consume("orders-partition-2 --to latest"), ["b"]);
    assert_eq!(sorted(cluster.consume("orders --to latest")), ["a", "b", "c"]);
    let parts =
        [2, 1].map(|count| cluster.consume(&format!("orders --subscription billing --count {count}")));
    assert_eq!(sorted(parts.concat()), ["a", "b", "c"]);
    assert_mentions(&cluster.operate("consume orders --from 68719476737:0").1, &["each has its own ids"]);

    assert_mentions(&cluster.operate("feeds create freight/eu/truck-*").1, &["has been created", "Created"]);
    let many = Vec::from_iter((0..2500).map(|number| number.to_string()));
    cluster.produce("freight/eu/truck-1", &Vec::from_iter(many.iter().map(String::as_str)));
    cluster.produce("freight/eu/truck-2", &["last"]);
    let read = lines_of_json(&cluster, "freight/eu/truck-* --to latest");
    let first = read.iter().filter(|line| line["producer"].as_str().unwrap().starts_with("truck-1/"));
    assert_eq!((read.len(), first.map(|line| line["value"].clone()).collect::<Value>()), (2501, json!(many)));
    assert!(!cluster.operate("produce freight/eu/truck-* no").0);
}

#[test]
fn a_range_of_ids_or_times_is_read_and_decoded_by_its_schema() {
    let cluster = Cluster::standalone();
    ["a", "b", "c", "d"].into_iter().for_each(|message| cluster.produce("scans", &[message]));
    let all = lines_of_json(&cluster, "scans --to latest");
    let between = |field: &str| {
        let [from, to] = [1, 2].map(|index| all[index][field].as_str().unwrap());
        cluster.consume(&format!("scans --from {from} --to {to}"))
    };
    assert_eq!(between("id"), ["b", "c"]);
    assert_eq!(between("publishTime"), ["b"]);
    assert_eq!(cluster.consume("scans --from 1h --to latest").len(), 4);
    assert_eq!(cluster.consume("scans --from latest --to latest"), [""; 0]);

    Client::new(&PYTHON, &cluster, "Freight").call("scan");
    let scans = lines_of_json(&cluster, "warehouse-17 --to latest");
    assert_eq!([&scans[0]["value"]["state"], &scans[0]["value"]["kilograms"]], ["SORTED", "12.50"]);
    assert_eq!((&scans[1]["key"], &scans[1]["index"]), (&json!("HM-1042"), &json!(1)));
}

#[test]
fn a_pipeline_loses_nothing_and_a_misspelt_topic_is_an_error() {
    let cluster = Cluster::standalone();
    // In the script, "$@" is the command with this verb.
    let shell = |verb, script| {
        let (client, mut shell) = (cluster.client(verb), std::process::Command::new("bash"));
        shell.args(["-o", "pipefail", "-c", script, "bash"]).arg(client.get_program());
        let output = shell.args(client.get_args()).output().unwrap();
        let [out, err] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        (output.status.success(), out, err)
    };
    let (is_done, _, said) = shell("produce", r#"printf 'a\r\nb\r\nc\n\xff\nd\n' | "$@" scans"#);
    assert!(!is_done);
    assert_mentions(&said, &["published 3", "line 4", "UTF-8"]);
    let (is_done, head, said) = shell("consume", r#""$@" scans --subscription billing | head -n 1"#);
    assert_eq!((is_done, &*head), (true, "a\n"), "{said}");
    assert_eq!(cluster.consume("scans --subscription billing --count 1"), ["b"]);

    let (is_done, _, said) = shell("consume", r#""$@" scnas --to latest"#);
    assert!(!is_done);
    assert_mentions(&said, &["scnas"]);
    let (is_listed, topics) = cluster.operate("topics list public/default");
    assert!(is_listed && topics.contains("scans") && !topics.contains("scnas"), "{topics}");
}

#[test]
fn a_brokers_url_is_all_that_policies_and_the_status_need() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 2 --shards 8");
    let url = cluster.node("broker-0").ready_url.replace("/ready", "");
    let command = |words: &str| {
        let mut command = ledgerline();
        command.args(words.split(' ')).args(["--url", &url]);
        command
    };
    let run = |words: &str| succeed(&mut command(words));
    run("retention set public/default --age 46h");
    assert_mentions(&run("retention get public/default"), &["1day 22h"]);
    assert_mentions(&run("namespaces set acme/fleet --mqtt-levels 2 --json"), &["\"mqttLevels\": 2"]);
    cluster.produce("plans", &["a"]);
    let compaction: Value = serde_json::from_str(&run("topics compaction plans --json")).unwrap();
    assert!(compaction["uncompactedSize"].as_u64() > Some(0), "{compaction}");

    assert_mentions(&run("cluster status --wait 2m"), &["meta-0", "storage-2", "broker-1", "Level: 2"]);
    cluster.kill("broker-1");
    let waited = command("cluster status --wait 1s").output().unwrap();
    assert!(!waited.status.success());
    assert_mentions(&String::from_utf8_lossy(&waited.stderr), &["has not settled", "broker-1"]);
}

#[test]
fn a_forgotten_node_is_neither_missed_nor_started() {
    let mut cluster = Cluster::up("--meta 1 --storage 4 --brokers 1 --shards 1");
    cluster.produce("freight", &["a"]);
    assert_mentions(&cluster.operate("storage drain storage-3").1, &["copied", "is drained"]);
    cluster.kill("storage-3");
    assert!(!cluster.operate("cluster status").0);
    assert!(cluster.operate("storage forget storage-3 --yes").0);
    let (is_well, said) = cluster.operate("cluster status");
    assert!(is_well && said.contains("forgotten"), "{said}");
    ["storage-0", "storage-1", "storage-2"].into_iter().for_each(|node| cluster.kill(node));
    let (_, said) = cluster.operate("cluster up storage");
    cluster.operate("cluster down storage");
    assert_mentions(&said, &["storage-3 is forgotten, and stays down", "storage-2 is ready"]);
}

#[test]
fn a_vault_without_the_nodes_host_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let run = |words: &str| ledgerline().args(words.split(' ')).current_dir(&folder).output().unwrap();
    assert!(run("security init --dir vault --hosts elsewhere.example").status.success());
    let refusal = run("cluster init --dir cluster --credentials vault").stderr;
    assert_mentions(&String::from_utf8_lossy(&refusal), &["no certificate for 127.0.0.1", "security init"]);
}
