//! A real Prometheus, with the shipped rules, watches nodes die and subscriptions fall behind.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Cluster, Process, eventually, http, metrics_of, prometheus};

struct Prometheus {
    port: u16,
    _process: Process,
}

impl Prometheus {
    /// The rules are the shipped ones, but for how long they wait.
    fn watch(cluster: &Cluster) -> Self {
        let port = cluster.spare_port();
        let rules = include_str!("../../deploy/alerts.yml");
        let hasty = rules.replace("backlog_seconds) > 300", "backlog_seconds) > 3");
        assert_ne!(hasty, rules);
        let hasty = hasty.replace("for: 2m", "for: 1s").replace("for: 30s", "for: 1s");
        fs::write(cluster.dir.join("alerts.yml"), hasty).unwrap();
        let job = |role| {
            let ports = cluster.nodes(role).into_iter().map(|node| cluster.http_port(&node.name));
            let targets: Vec<_> = ports.map(|port| format!("127.0.0.1:{port}")).collect();
            json!({ "job_name": format!("ledgerline-{role}"), "static_configs": [{ "targets": targets }] })
        };
        let config = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": ["alerts.yml"],
            "scrape_configs": [job("meta"), job("storage"), job("broker")],
        });
        fs::write(cluster.dir.join("prometheus.yml"), config.to_string()).unwrap();
        let mut command = prometheus();
        command
            .current_dir(&cluster.dir)
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
        command.arg(format!("--web.listen-address=127.0.0.1:{port}"));
        Self { port, _process: Process::spawn(&mut command, &cluster.dir.join("prometheus.log")) }
    }

    /// Waits until exactly these alerts page.
    #[track_caller]
    fn pages(&self, alerts: &[&str]) {
        let pages = |names: &str| {
            format!(
                r#"(count(ALERTS{{severity="page",alertstate="firing",alertname=~"{names}"}}) or vector(0))"#
            )
        };
        let (wanted, all) = (pages(&alerts.join("|")), pages(".+"));
        self.sees(&format!("{wanted} == {all}"), alerts.len() as u64);
    }

    /// Waits until the query gives exactly one series, with this value.
    #[track_caller]
    fn sees(&self, query: &str, value: u64) {
        let (port, path) = (self.port, admin_api::escape(query));
        eventually("Prometheus listens", || std::net::TcpStream::connect(("127.0.0.1", port)).is_ok());
        eventually(&format!("{query} is {value}"), || {
            let answer = http(port, &format!("GET /api/v1/query?query={path}"), &[], "").body;
            let answer: Value = serde_json::from_str(&answer).unwrap_or_default();
            let series = answer["data"]["result"].as_array().cloned().unwrap_or_default();
            series.len() == 1 && series[0]["value"][1] == value.to_string().as_str()
        });
    }
}

fn subscribe(cluster: &Cluster, topic: &str, name: &str) {
    let line = format!(
        "PUT persistent/public/default/{topic}/subscription/{}",
        admin_api::escape_subscription(name)
    );
    assert_eq!(cluster.admin(&line, "").status, 204);
}

#[test]
fn a_lost_zone_and_each_outage_that_follows_it_page() {
    let mut cluster = Cluster::up("--racks 3 --meta 3 --storage 6 --brokers 2 --shards 8");
    let prometheus = Prometheus::watch(&cluster);
    cluster.kill("storage-0");
    prometheus.sees("count(ledgerline_storage_quorum_seats > 0)", 5);
    prometheus.sees("sum(domain:quorum_seats)", 3);
    prometheus.pages(&[]);

    ["meta-0", "storage-3", "broker-0"].into_iter().for_each(|node| cluster.kill(node));
    prometheus.pages(&["NoSpareMember", "NoSpareStorage", "NoSpareBroker"]);
    cluster.kill("broker-1");
    prometheus.pages(&["NoSpareMember", "NoSpareStorage", "NoBrokerReady"]);
    // Two nodes are left, but they are in one rack.
    ["storage-1", "storage-4"].into_iter().for_each(|node| cluster.kill(node));
    prometheus.pages(&["NoSpareMember", "StorageWithoutQuorum", "NoBrokerReady"]);

    ["meta-0", "storage-0", "storage-1", "broker"].into_iter().for_each(|nodes| cluster.launch(nodes));
    prometheus.pages(&[]);
}

#[test]
fn a_lagging_subscription_pages_through_a_takeover_and_its_drops_are_reported() {
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 2 --shards 8");
    let prometheus = Prometheus::watch(&cluster);
    for topic in (0..6).map(|index| format!("warehouse-{index}")) {
        subscribe(&cluster, &topic, "billing");
        cluster.produce(&topic, &["a", "b", "c"]);
    }
    subscribe(&cluster, "warehouse-0", "a \"quoted\"\\\nname");
    let billing = r#"{namespace="public/default",subscription="billing"}"#;
    let is_paged = r#"ALERTS{alertname="SubscriptionBehind",alertstate="firing"}"#;
    for _ in 0..2 {
        prometheus.sees(&format!("sum(ledgerline_subscription_backlog_messages{billing})"), 18);
        // As the rules that teams have for Pulsar ask.
        prometheus.sees("sum(pulsar_subscription_back_log) by (subscription) > 0", 18);
        prometheus.sees(r#"pulsar_msg_backlog{topic="persistent://public/default/warehouse-3"}"#, 3);
        prometheus.sees(&is_paged.replace('}', r#",subscription="billing"}"#), 1);
        cluster.kill("broker-1");
        prometheus.sees(r#"sum(up{job="ledgerline-broker"})"#, 1);
    }

    assert_eq!(cluster.admin("POST namespaces/public/default/messageTTL", "1").status, 204);
    prometheus.sees(r#"sum(ledgerline_subscription_dropped_messages_total{reason="expired"})"#, 18);
    prometheus.sees(r#"ALERTS{alertname="MessagesDropped",subscription="billing",reason="expired"}"#, 1);
    prometheus.sees(&format!("absent({is_paged})"), 1);
}

#[test]
fn the_series_are_bounded_and_their_sums_whole_however_many_names_there_are() {
    let cluster = Cluster::standalone();
    assert_eq!(cluster.admin("PUT persistent/public/default/trucks/partitions", "1200").status, 204);
    subscribe(&cluster, "trucks", "billing");
    for index in 0..700 {
        subscribe(&cluster, "depot", &format!("own-{index}"));
    }
    cluster.produce("depot", &["a"]);
    cluster.produce("trucks-partition-7", &["a", "b"]);
    let page = || metrics_of(&cluster.node("standalone"));
    let sum = |page: &str, prefix: &str| -> f64 {
        transport::status::series(page)
            .filter(|(name, _)| name.starts_with(prefix))
            .map(|(_, value)| value)
            .sum()
    };
    eventually("every backlog is counted", || {
        sum(&page(), "ledgerline_subscription_backlog_messages") == 702.0
    });
    let page = page();
    assert_eq!(sum(&page, "pulsar_subscription_back_log{"), 702.0);
    let billing =
        r#"ledgerline_subscription_backlog_messages{namespace="public/default",subscription="billing"}"#;
    assert_eq!(sum(&page, billing), 2.0);
    assert!(page.matches("\nledgerline_subscription_backlog_messages").count() <= 502);
    assert_eq!(page.matches("\npulsar_msg_backlog").count(), 1);
}
