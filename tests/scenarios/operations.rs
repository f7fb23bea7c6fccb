//! What operators rely on: the files in `deploy/`, the logs, and refusals of unknown versions.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};

use ledger::ClusterId;
use ledger::protocol::{self, Class, Hello, Reply, Request};
use serde_json::{Value, json};

use crate::harness::{Cluster, PATIENCE, assert_mentions, ledgerline, metrics_of, promtool, succeed};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 1";

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(path)
}

fn text_of(path: &str) -> String {
    fs::read_to_string(in_repository(path)).unwrap()
}

#[test]
fn every_alert_fires_on_its_trouble_and_has_a_runbook() {
    succeed(promtool().args(["check", "config"]).arg(in_repository("deploy/prometheus.yml")));
    succeed(promtool().args(["test", "rules"]).arg(in_repository("deploy/alerts.test.yml")));
    let (alerts, runbooks) = (text_of("deploy/alerts.yml"), text_of("docs/operate/runbooks.md"));
    for alert in alerts.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(runbooks.contains(&format!("### {alert}\n")), "{alert} has no runbook");
    }
}

#[test]
fn the_alerts_and_the_dashboard_ask_only_for_metrics_that_exist() {
    let mut cluster = Cluster::up(SHAPE);
    cluster.start_gateway();
    let pages: String = cluster.manifest.nodes.iter().map(metrics_of).collect();
    let served: Vec<_> = pages.lines().filter_map(|line| line.split(['{', ' ']).next()).collect();
    let dashboard = text_of("deploy/grafana-dashboard.json");
    let both = text_of("deploy/alerts.yml") + &dashboard;
    for word in both.split(|letter: char| !letter.is_alphanumeric() && letter != '_') {
        assert!(!word.starts_with("ledgerline_") || served.contains(&word), "no node serves {word}");
    }

    // promtool parses the dashboard's queries if they are dressed as rules.
    let dashboard: Value = serde_json::from_str(&dashboard.replace("$__rate_interval", "1m")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let queries = panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let rules: Vec<_> = queries.map(|query| json!({"record": "panel", "expr": query["expr"]})).collect();
    let file = cluster.dir.join("panels.yml");
    fs::write(&file, json!({"groups": [{"name": "panels", "rules": rules}]}).to_string()).unwrap();
    succeed(promtool().args(["check", "rules", "--lint=none"]).arg(file));
}

#[test]
#[should_panic(expected = "has no metric called ledgerline_broker_renamed_total")]
fn a_test_that_asks_for_a_metric_that_does_not_exist_fails() {
    Cluster::standalone().metric("standalone", "ledgerline_broker_renamed_total");
}

#[test]
fn the_reason_for_stopping_is_logged_as_json_on_request() {
    let output = ledgerline().env("LEDGERLINE_LOG_FORMAT", "json").arg("broker").output().unwrap();
    let line: Value = serde_json::from_slice(&output.stderr).unwrap();
    assert_eq!(line["level"], "ERROR");
    assert_mentions(line["message"].as_str().unwrap(), &["missing field"]);
}

#[test]
fn a_disk_of_an_unknown_format_is_refused_and_left_alone() {
    let mut cluster = Cluster::up(SHAPE);
    cluster.kill("storage-0");
    let identity = cluster.data_dir("storage-0").join("identity");
    let fields = "format=999 laid out in some new way";
    let newer = format!("{:08x} {fields}\n", crc32c::crc32c(fields.as_bytes()));
    fs::write(&identity, &newer).unwrap();
    assert_mentions(&cluster.refusal_of("storage-0", &[]), &["format 999", "reads format 3", "Run a build"]);
    assert_eq!(fs::read_to_string(identity).unwrap(), newer);
}

#[test]
fn a_peer_that_speaks_an_unknown_version_is_told_so() {
    let cluster = Cluster::up(SHAPE);
    let mut socket = TcpStream::connect(("127.0.0.1", cluster.node("storage-0").ports[0])).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let hello = Hello { version: 999, cluster: ClusterId(1), node: "storage-0".into(), class: Class::Write };
    let mut bytes = Vec::new();
    protocol::encode(&Request::Hello(hello), &mut bytes);
    socket.write_all(&bytes).unwrap();

    let (mut answer, mut socket) = (Vec::new(), std::io::BufReader::new(socket).bytes());
    let reply = loop {
        answer.push(socket.next().expect("the node hung up without a word").unwrap());
        if let Some((reply, _)) = protocol::decode(&answer).unwrap() {
            break reply;
        }
    };
    let Reply::Unwelcome(reason) = reply else { panic!("{reply:?}") };
    assert_mentions(&reason, &["not 999", "run matching releases"]);
}
