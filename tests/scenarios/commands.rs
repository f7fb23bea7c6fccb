//! The commands that people type.

use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::harness::{Cluster, assert_mentions, ledgerline, metrics_of, succeed};

fn cluster_command(verb: &str, dir: &Path) -> Command {
    let mut command = ledgerline();
    command.args(["cluster", verb, "--dir"]).arg(dir);
    command
}

/// `cluster up` detaches its nodes from the test. This stops them when the test ends, in whatever way.
struct Janitor(Child);

impl Janitor {
    fn new(dir: &Path) -> Self {
        use std::os::unix::process::CommandExt;
        let mut shell = Command::new("sh");
        shell
            .args(["-c", r#"read _; "$0" cluster down --dir "$1""#])
            .arg(ledgerline().get_program())
            .arg(dir);
        Self(shell.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        // Waiting closes its input first.
        let _ = self.0.wait();
    }
}

#[test]
fn up_status_and_down_run_a_cluster() {
    let cluster = Cluster::init("--meta 3 --storage 3 --brokers 2");
    let _janitor = Janitor::new(&cluster.dir);
    let command = |verb| cluster_command(verb, &cluster.dir);

    assert_mentions(&succeed(&mut command("up")), &[&cluster.manifest.service_url]);
    succeed(&mut command("status"));
    for node in &cluster.manifest.nodes {
        assert_mentions(&metrics_of(node), &["# TYPE"]);
    }

    assert_mentions(&succeed(command("down").arg("broker-1")), &["Stopped 1 "]);
    assert!(!command("status").output().unwrap().status.success());
    succeed(command("up").arg("broker-1"));
    succeed(&mut command("status"));

    assert_mentions(&succeed(&mut command("down")), &["Stopped 8 "]);
    for port in cluster.manifest.nodes.iter().flat_map(|node| node.ports.clone()) {
        assert!(std::net::TcpStream::connect(("127.0.0.1", port)).is_err(), "port {port} is still served");
    }
}

#[test]
fn up_does_not_start_another_binary_than_the_one_that_was_run() {
    let mut cluster = Cluster::init("--meta 1 --storage 3 --brokers 1");
    let _janitor = Janitor::new(&cluster.dir);
    cluster.manifest.nodes[0].command[0] = "/bin/false".into();
    cluster.manifest.write(&cluster.dir).unwrap();

    let (succeeded, printed) = cluster.operate("cluster up meta");
    assert!(!succeeded);
    assert_mentions(&printed, &["starts meta-0 with /bin/false", "Nothing was started", "--binary this"]);
    assert_mentions(&cluster.operate("cluster up meta --binary manifest").1, &["meta-0 stopped"]);
    assert_eq!(cluster.operate("cluster up meta --binary this").1.lines().next(), Some("meta-0 is ready"));
    assert_mentions(&cluster.operate("cluster down").1, &["Stopped 1 "]);
    assert!(cluster.operate("cluster up meta").0, "the choice is kept");
}

#[test]
fn consume_saves_its_acks_although_its_broker_restarts() {
    use std::io::Read;
    let mut cluster = Cluster::up("--meta 1 --storage 3 --brokers 1");
    // More than a pipe holds, so that the ack waits until it has been read.
    cluster.produce("orders", &[&"x".repeat(100_000), "next"]);
    let mut command = cluster.client("consume");
    let mut consumer =
        command.args(["orders", "-s", "billing", "-n", "1"]).stdout(Stdio::piped()).spawn().unwrap();
    consumer.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    cluster.restart("broker");
    assert!(consumer.wait_with_output().unwrap().status.success());
    assert!(cluster.consume("orders -s billing -n 1") == ["next"], "the first message came again");
}
