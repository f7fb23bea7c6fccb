//! A web page that an operator has open can neither read nor change a cluster that has no credentials.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use pulsar_wire::{Command, Connect, PROTOCOL_VERSION, encode};

use crate::harness::{Browser, Cluster, RawClient, assert_mentions, exchange, http};

const SHAPE: &str =
    "--meta 1 --storage 3 --brokers 1 --shards 1 --set broker:allowed_hosts=['broker.corp.example']";
const INVOICES: &str = "persistent/public/default/invoices";
/// In etcd's JSON, every key.
const ALL_KEYS: &str = r#"{"key":"AA==","range_end":"AA=="}"#;

fn with_a_subscription() -> Cluster {
    let cluster = Cluster::up(SHAPE);
    let partitioned = r#"{"allowAutoTopicCreation":true,"topicType":"partitioned","defaultNumPartitions":2}"#;
    assert_eq!(cluster.admin(&format!("PUT {INVOICES}/subscription/billing"), "").status, 204);
    assert_eq!(cluster.admin("POST namespaces/public/default/autoTopicCreation", partitioned).status, 204);
    cluster
}

#[track_caller]
fn assert_untouched(cluster: &Cluster) {
    assert_eq!(cluster.admin(&format!("GET {INVOICES}/subscriptions"), "").body, r#"["billing"]"#);
    assert_eq!(cluster.admin("GET persistent/public/default/partitioned", "").body, "[]");
}

/// etcd's port for clients, and its port for the other members.
fn etcd_ports(cluster: &Cluster) -> [u16; 2] {
    let mut ports = cluster.node("meta-0").ports;
    ports.retain(|&port| port != cluster.http_port("meta-0"));
    ports.try_into().unwrap()
}

#[test]
fn every_node_refuses_a_foreign_host_or_origin_and_serves_its_own_names() {
    let cluster = with_a_subscription();
    for node in ["meta-0", "storage-0", "broker-0"] {
        let port = cluster.http_port(node);
        for path in ["/ready", "/metrics", "/", "/console/overview", "/admin/v2/tenants", "/caught-up"] {
            let rebound = http(port, &format!("GET {path}"), &["Host: attacker.example"], "");
            if path == "/ready" {
                assert_eq!(rebound.status, 200, "{node}");
            } else {
                assert_eq!(rebound.status, 403, "{node} {path}");
                assert_mentions(&rebound.body, &["attacker.example", "allowed_hosts"]);
            }
            let cross_site = ["Host: 127.0.0.1", "Origin: http://attacker.example"];
            assert_eq!(http(port, &format!("GET {path}"), &cross_site, "").status, 403, "{node} {path}");
        }
        cluster.await_log(node, &["host name attacker.example"]);
        assert_eq!(cluster.log(node).matches("host name attacker.example").count(), 1, "{node}");
        for host in
            "10.1.2.3:9 localhost:18080 [::1] pulsar host.docker.internal pulsar.prod.svc.cluster.local"
                .split(' ')
        {
            assert_eq!(
                http(port, "GET /metrics", &[&format!("Host: {host}")], "").status,
                200,
                "{node} {host}"
            );
        }
    }
    let (port, named) = (cluster.http_port("broker-0"), "Host: broker.corp.example");
    assert_eq!(http(port, "GET /admin/v2/tenants", &[named], "").status, 200);
    let delete = format!("POST /admin/v2/{INVOICES}/owner");
    assert_eq!(http(port, &delete, &[named, "Origin: http://attacker.example"], r#""Delete""#).status, 403);

    let [clients, peers] = etcd_ports(&cluster);
    assert_eq!(http(clients, "POST /v3/kv/range", &["Host: 127.0.0.1"], ALL_KEYS).status, 404);
    assert_eq!(http(clients, "GET /metrics", &["Host: 127.0.0.1"], "").status, 200);
    assert_ne!(http(clients, "GET /metrics", &["Host: attacker.example"], "").status, 200);
    assert_ne!(http(peers, "GET /members", &["Host: attacker.example"], "").status, 200);
    assert_untouched(&cluster);
}

/// A page chooses a request's body, so a port must not skip over the head to find a frame there.
#[test]
fn the_binary_ports_hang_up_on_http_whatever_its_body() {
    let cluster = Cluster::up(SHAPE);
    for method in ["POST", "GET", "PUT", "HEAD", "OPTIONS"] {
        let mut request = format!("{method} / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").into_bytes();
        encode(
            &Connect { protocol_version: PROTOCOL_VERSION, ..Default::default() }.into(),
            None,
            &mut request,
        );
        let refusal = exchange(cluster.node("storage-0").ports[0], &request);
        assert_mentions(&String::from_utf8_lossy(&refusal), &["over the limit"]);
        let mut page = RawClient::open(cluster.node("broker-0").ports[0]);
        page.write(&request);
        assert!(
            std::iter::from_fn(|| page.next()).all(|reply| matches!(reply, Command::Error(_))),
            "{method}"
        );
    }
}

/// Serves an empty page until the tests end. Returns its URL.
fn attackers_site() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://attacker.example:{}/", listener.local_addr().unwrap().port());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            std::thread::spawn(move || {
                BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
                socket.write_all(
                    b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nConnection: close\r\n\r\n<p>Hello",
                )
            });
        }
    });
    url
}

#[test]
fn in_a_real_browser_another_site_gets_nowhere_and_the_console_works() {
    let cluster = with_a_subscription();
    let port = cluster.http_port("broker-0");
    let [etcd, peers] = etcd_ports(&cluster);
    let binary = ["broker-0", "storage-0"].map(|node| cluster.node(node).ports[0]);
    let mut browser = Browser::new(&cluster);

    // Under a name other than localhost, the browser sends no Sec-Fetch headers.
    let cross_site = format!(
        "(async () => {{
            const read = [];
            const send = (url, options) => fetch(url, options).then((answer) => answer.text())
                .then((text) => text && read.push(url), () => {{}});
            const post = (url, body) => send(url, {{ method: 'POST', mode: 'no-cors', body }});
            for (const host of ['http://broker.corp.example', 'http://127.0.0.1']) {{
                const api = `${{host}}:{port}/admin/v2`;
                await post(`${{api}}/namespaces/public/default/unsubscribe/billing`);
                await post(`${{api}}/{INVOICES}/owner`, '\"Delete\"');
                await send(`${{api}}/{INVOICES}-2/partitions?checkAllowAutoCreation=true`, {{ mode: 'no-cors' }});
                await send(`${{api}}/{INVOICES}/subscriptions`);
                await send(`${{host}}:{etcd}/metrics`);
                await post(`${{host}}:{etcd}/v3/kv/deleterange`, '{ALL_KEYS}');
                for (const port of {binary:?}) await post(`${{host}}:${{port}}/`, 'x'.repeat(99999));
            }}
            return read.join();
        }})()"
    );
    assert_eq!(browser.run_at(&attackers_site(), &cross_site), "");
    assert_untouched(&cluster);

    // The members' port speaks only TLS, so there is no page whose name could be pointed at it.
    let peer_port = format!("fetch('http://attacker.example:{peers}/members', {{ mode: 'no-cors' }})");
    assert_eq!(
        browser.run_at(&attackers_site(), &format!("{peer_port}.then(() => true, () => false)")),
        false
    );

    // After rebinding, the attacker's script runs in a page whose own origin leads to the node.
    let delete = format!("fetch('/admin/v2/{INVOICES}?force=true', {{ method: 'DELETE' }})");
    let storage = cluster.http_port("storage-0");
    for (port, request) in [
        (port, delete.as_str()),
        (port, "fetch('/console/overview')"),
        (storage, "fetch('/metrics')"),
        (cluster.http_port("meta-0"), "fetch('/metrics')"),
        (etcd, "fetch('/metrics')"),
    ] {
        let script = format!("{request}.then((answer) => answer.ok, () => false)");
        assert_eq!(browser.run_at(&format!("http://attacker.example:{port}/x"), &script), false, "{port}");
    }
    assert_untouched(&cluster);

    browser.open(&format!("http://broker.corp.example:{port}/"));
    browser.sees("#verdict", &["All data is safe"]);
}
