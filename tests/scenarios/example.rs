//! The manual's example does what it says, in each of its languages.

use std::path::Path;
use std::process::Command;

use crate::harness::{
    Browser, Cluster, PYTHON, Process, Slot, assert_mentions, eventually, http, ledgerline, succeed,
};

fn bills_each_scan_once(client: &str) {
    let slot = Slot::acquire();
    let mut run = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../examples/harbormesh/run"));
    run.arg(ledgerline().get_program()).arg(client).env("BASE_PORT", slot.base_port.to_string());
    assert_mentions(&succeed(&mut run), &["2000 scans, 2000 invoices: each billed once, in order"]);
}

#[test]
fn the_python_example_bills_each_scan_once() {
    bills_each_scan_once("python");
}

#[test]
fn the_java_example_bills_each_scan_once() {
    bills_each_scan_once("java");
}

#[test]
fn the_go_example_bills_each_scan_once() {
    bills_each_scan_once("go");
}

#[test]
fn the_map_follows_the_trucks_through_a_restart_of_the_broker() {
    let mut cluster = Cluster::init("--meta 1 --storage 3 --brokers 1 --shards 1");
    let (web, mqtt) = (cluster.spare_port(), cluster.spare_port() - 1);
    cluster.configure("broker", &format!("mqtt='127.0.0.1:{mqtt}'"));
    cluster.configure("broker", &format!("mqtt_origins=['http://127.0.0.1:{web}']"));
    cluster.start_all();
    let mut drive = Command::new(&PYTHON[0]);
    drive.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("../examples/harbormesh/map/drive.py"));
    drive.args([&cluster.manifest.service_url, &web.to_string()]);
    let _trucks = Process::spawn(&mut drive, &cluster.dir.join("trucks.log"));
    eventually("the page is served", || std::net::TcpStream::connect(("127.0.0.1", web)).is_ok());

    let mut page = Browser::new(&cluster);
    page.open(&format!("http://127.0.0.1:{web}/?mqtt=ws://127.0.0.1:{mqtt}/mqtt"));
    sees_every_truck_move(&mut page);
    page.picture("map");

    let truck = r#"{"messages": [{"key": "trucks/<img src=x>/gps", "payload": "51.93,4.05"}]}"#;
    let line = "POST /topics/persistent/public/default/mqtt";
    let port = cluster.http_port("broker-0");
    eventually("a ninth truck has reported", || http(port, line, &["Host: 127.0.0.1"], truck).status == 200);
    let place = "[...document.querySelectorAll('.truck')].find((it) => it.textContent == '<img src=x>')?.style.transform";
    eventually("its name is shown as text, at its place", || page.run(place) == "translate(500px, 300px)");

    cluster.kill("broker");
    page.sees("#status", &["No news"]);
    cluster.start("broker");
    sees_every_truck_move(&mut page);
}

fn sees_every_truck_move(page: &mut Browser) {
    page.sees("#status", &["Live"]);
    page.run("window.places = new Map(); window.moved = new Set()");
    let count_moved = "for (const { textContent: name, style } of document.querySelectorAll('.truck')) {
            if (places.has(name) && places.get(name) != style.transform) moved.add(name);
            places.set(name, style.transform);
        }
        moved.size";
    eventually("eight trucks have moved", || page.run(count_moved) == 8);
}
