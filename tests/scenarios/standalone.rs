//! `ledgerline standalone` keeps the promises with its one copy.

use std::process::Output;

use crate::harness::{Client, Cluster, Load, RawClient, assert_mentions, eventually, ledgerline, strace};

#[test]
fn it_keeps_every_message_through_a_kill_and_a_stop() {
    let mut cluster = Cluster::standalone();
    eventually("it admits to a single copy", || cluster.log("standalone").contains("a single copy"));
    let mut load = Load::start(&cluster);
    cluster.restart("standalone");
    load.advance();
    cluster.stop("standalone");
    cluster.start("standalone");
    load.finish(&mut cluster);
}

#[test]
fn it_keeps_producers_and_subscriptions_through_a_kill() {
    let mut cluster = Cluster::standalone();
    let mut java = Client::java(&cluster, "Handover");
    java.call("before");
    cluster.restart("standalone");
    java.call("after");
}

#[test]
fn it_refuses_a_directory_that_is_in_use_or_has_lost_its_metadata() {
    let mut cluster = Cluster::standalone();
    assert_mentions(&cluster.refusal_of("standalone", &[]), &["in use", "--dir"]);
    cluster.kill("standalone");
    std::fs::remove_file(cluster.data_dir("standalone").join("metadata")).unwrap();
    assert_mentions(&cluster.refusal_of("standalone", &[]), &["belongs to"]);
}

#[test]
fn it_is_not_ready_on_ports_that_another_holds() {
    let cluster = Cluster::standalone();
    let mut second = cluster.node("standalone").command;
    second.retain(|word| !word.starts_with("--dir"));
    let output =
        ledgerline().args(&second[1..]).arg("--dir").arg(cluster.dir.join("second")).output().unwrap();
    assert_mentions(&String::from_utf8_lossy(&output.stderr), &["another --port"]);
    assert_eq!(output.stdout, b"");
}

#[test]
fn it_serves_although_its_log_is_on_a_full_disk() {
    let mut cluster = Cluster::init_standalone();
    let log = cluster.dir.join("standalone.log");
    std::os::unix::fs::symlink("/dev/full", &log).unwrap();
    cluster.launch("standalone");
    // Reading that device never ends, and the logs of a test that fails are read.
    std::fs::remove_file(&log).unwrap();
    std::fs::write(&log, "").unwrap();
    cluster.await_ready("standalone");
    cluster.produce("scans", &["first"]);
    cluster.stop("standalone");
}

#[test]
fn once_it_is_ready_it_serves_its_first_client_although_its_disk_is_slow() {
    let mut cluster = Cluster::init_standalone();
    let slow_syncs = strace::prefix(&cluster.dir.join("trace"), "fsync,fdatasync:delay_exit=60000");
    cluster.manifest.nodes[0].command.splice(0..0, slow_syncs);
    cluster.start("standalone");
    RawClient::connect(cluster.node("standalone").ports[0])
        .attach_producer("persistent://public/default/scans");
}

#[test]
fn after_a_damaged_byte_it_goes_on_once_an_operator_accepts_the_loss() {
    let mut cluster = Cluster::standalone();
    ["first", "spoilt", "third"].iter().for_each(|message| cluster.produce("scans", &[message]));
    cluster.kill("standalone");
    let dir = cluster.data_dir("standalone");
    for path in std::fs::read_dir(dir.join("storage")).unwrap().map(|entry| entry.unwrap().path()) {
        let mut bytes = std::fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(6).position(|window| window == b"spoilt") {
            bytes[at] = b'#';
            std::fs::write(&path, bytes).unwrap();
        }
    }
    let accept_loss = |flags: &[&str]| {
        let output = ledgerline().args(["cluster", "accept-loss", "--dir"]).arg(&dir).args(flags).output();
        let Output { status, stdout, stderr } = output.unwrap();
        (status.success(), String::from_utf8([stdout, stderr].concat()).unwrap())
    };
    assert_mentions(&accept_loss(&["--yes"]).1, &["no standalone answers"]);

    cluster.launch("standalone");
    eventually("the loss is listed", || accept_loss(&[]).1.contains("has stopped"));
    let (passed, listed) = accept_loss(&[]);
    assert!(!passed);
    assert_mentions(&listed, &["has stopped", "nothing was changed"]);
    // One loss can hide the next.
    let mut producer = cluster.client("produce").args(["scans", "last"]).spawn().unwrap();
    eventually("the topic is served", || accept_loss(&["--yes"]).0 && producer.try_wait().unwrap().is_some());
    assert!(producer.wait().unwrap().success());
    assert_eq!(cluster.consume("scans -n 1"), ["first"]);
}
