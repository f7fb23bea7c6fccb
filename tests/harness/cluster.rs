//! A cluster of real processes, run from its manifest, and the faults that can befall its nodes.
//!
//! Wherever a method takes `nodes`, that is a node's name or a role.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

use ledgerline::manifest::{Manifest, Node, Role};
use rustix::process::Signal;

use super::process::Process;
use super::slot::Slot;
use super::{eventually, ledgerline, succeed};

const LOG_LINES_SHOWN: usize = 25;

/// So small that a test's few megabytes reach the generation files, and not only the journal.
const SMALL_STORAGE: &str = "--set storage:journal_bytes=4194304 --set storage:memory_bytes=8388608";

/// Tests crowd their machine so that it pauses brokers, and many must see no takeover. `make long`, which
/// wants a quiet machine, runs them with the default too.
const PATIENT: &str = "--set broker:failover_millis=2000 --set storage:failover_millis=2000";

/// The least that a broker with one thread accepts, so that a test soon reaches its budgets.
pub const LEAST_MEMORY: &str = "memory_bytes=268435456";

pub struct Cluster {
    pub dir: PathBuf,
    pub manifest: Manifest,
    running: BTreeMap<String, Process>,
    _slot: Slot,
}

impl Cluster {
    /// Starts a cluster. `shape` holds the flags for `ledgerline cluster init`.
    pub fn up(shape: &str) -> Self {
        let mut cluster = Self::init(shape);
        cluster.start_all();
        cluster
    }

    /// Lays a cluster out, and starts nothing.
    pub fn init(shape: &str) -> Self {
        let slot = Slot::acquire();
        let dir = empty_test_dir();
        let mut init = ledgerline();
        init.args(["cluster", "init", "--base-port", &slot.base_port.to_string(), "--dir"]).arg(&dir);
        if std::env::var_os("DEFAULT_FAILOVER").is_none() {
            init.args(PATIENT.split(' '));
        }
        succeed(init.args(SMALL_STORAGE.split(' ')).args(shape.split_whitespace()));
        Self { manifest: Manifest::read(&dir).unwrap(), dir, running: BTreeMap::new(), _slot: slot }
    }

    /// Adds and starts a gateway, on ports that the first broker's threads leave free. One of `cluster init` would need more
    /// ports than a test has.
    pub fn start_gateway(&mut self) {
        let (port, etcd) = (self.node("broker").ports[0] + 4, self.node("meta").ports[0]);
        let http = format!("127.0.0.1:{}", port + 3);
        let flags = format!(
            "gateway --name=gateway --listen=127.0.0.1:{port} --set=lane_ports=2 --http={http} --etcd=http://127.0.0.1:{etcd}"
        );
        let program = ledgerline().get_program().display().to_string();
        self.manifest.nodes.push(Node {
            name: "gateway".into(),
            role: Role::Gateway,
            host: None,
            command: [program].into_iter().chain(flags.split(' ').map(String::from)).collect(),
            data_dir: None,
            ports: (port..=port + 3).collect(),
            ready_url: format!("http://{http}/serving"),
            metrics_url: format!("http://{http}/metrics"),
        });
        self.start("gateway");
    }

    /// Starts `ledgerline standalone`, as a cluster whose only node is called `standalone`.
    pub fn standalone() -> Self {
        let mut cluster = Self::init_standalone();
        cluster.start("standalone");
        cluster
    }

    /// Lays out [`Self::standalone`], and starts nothing.
    pub fn init_standalone() -> Self {
        let (slot, dir) = (Slot::acquire(), empty_test_dir());
        let (port, http_port, data_dir) = (slot.base_port, slot.base_port + 1, dir.join("data"));
        let mut command = vec![ledgerline().get_program().display().to_string(), "standalone".into()];
        command.extend([format!("--port={port}"), format!("--http-port={http_port}")]);
        command.push(format!("--dir={}", data_dir.display()));
        let node = Node {
            name: "standalone".into(),
            role: Role::Broker,
            host: None,
            command,
            data_dir: Some(data_dir),
            ports: vec![port, http_port],
            ready_url: format!("http://127.0.0.1:{http_port}/ready"),
            metrics_url: format!("http://127.0.0.1:{http_port}/metrics"),
        };
        let service_url = format!("pulsar://127.0.0.1:{port}");
        let manifest = Manifest { system: "ledgerline".into(), service_url, nodes: vec![node] };
        manifest.write(&dir).unwrap();
        Self { manifest, dir, running: BTreeMap::new(), _slot: slot }
    }

    pub fn nodes(&self, nodes: &str) -> Vec<Node> {
        let found: Vec<_> =
            self.manifest.nodes.iter().filter(|node| node.answers_to(nodes)).cloned().collect();
        assert!(!found.is_empty(), "the cluster has no {nodes}");
        found
    }

    pub fn node(&self, name: &str) -> Node {
        self.nodes(name).remove(0)
    }

    pub fn start_all(&mut self) {
        [Role::Meta, Role::Storage, Role::Broker].iter().for_each(|role| self.start(role.name()));
        self.await_links(self.nodes("storage").len());
    }

    /// A broker is ready with links to an ack quorum. A generation that it opened then would lack a seat, and soon roll.
    fn await_links(&self, storage_nodes: usize) {
        for broker in self.nodes("broker") {
            // The lanes' ports follow each other. After them come the door's, if there is one, and that for HTTP.
            let ports = broker.ports[..broker.ports.len() - 1].iter().zip(broker.ports[0]..);
            let links = storage_nodes * ports.filter(|(port, next)| *port == next).count();
            eventually(&format!("{} is linked to every storage node", broker.name), || {
                self.metric(&broker.name, "ledgerline_broker_storage_links") >= links as f64
            });
        }
    }

    /// Starts every node, but stops the `spare` storage nodes again before any broker can give them a seat. They have
    /// then joined, which they could not do later if the others were dead.
    pub fn start_all_with_spares(&mut self, spare: &[&str]) {
        self.start("meta");
        self.start("storage");
        spare.iter().for_each(|node| self.kill(node));
        self.start("broker");
        self.await_links(self.nodes("storage").len() - spare.len());
    }

    /// Starts nodes and waits until they are ready.
    pub fn start(&mut self, nodes: &str) {
        self.launch(nodes);
        self.await_ready(nodes);
    }

    /// Starts nodes without waiting.
    pub fn launch(&mut self, nodes: &str) {
        for node in self.nodes(nodes) {
            assert!(!self.running.contains_key(&node.name), "{} runs already", node.name);
            let process = Process::spawn(&mut command_of(&node), &self.log_file(&node.name));
            self.running.insert(node.name, process);
        }
    }

    pub fn await_ready(&mut self, nodes: &str) {
        for node in self.nodes(nodes) {
            eventually(&format!("{} is ready", node.name), || {
                self.assert_no_node_ended();
                node.is_ready()
            });
        }
    }

    /// SIGKILL, to all of them at the same moment.
    pub fn kill(&mut self, nodes: &str) {
        self.assert_no_node_ended();
        self.discard(nodes);
    }

    /// Kills nodes that may have stopped by themselves.
    pub fn discard(&mut self, nodes: &str) {
        self.signal(nodes, Signal::KILL);
        self.nodes(nodes).iter().for_each(|node| drop(self.running.remove(&node.name)));
    }

    pub fn kill_all(&mut self) {
        self.assert_no_node_ended();
        self.running.values().for_each(|process| process.signal(Signal::KILL));
        self.running.clear();
    }

    /// SIGTERM. The node must end by itself, with success.
    pub fn stop(&mut self, name: &str) {
        let mut process = self.running.remove(name).unwrap();
        process.signal(Signal::TERM);
        eventually(&format!("{name} stops"), || process.exit_status().is_some());
        assert!(process.exit_status().unwrap().success(), "{name} stopped with a failure");
    }

    pub fn restart(&mut self, nodes: &str) {
        self.kill(nodes);
        self.start(nodes);
    }

    /// Returns once the nodes stand still.
    pub fn pause(&self, nodes: &str) {
        self.signal(nodes, Signal::STOP);
        eventually(&format!("{nodes} stands still"), || self.processes(nodes).all(Process::is_stopped));
    }

    pub fn resume(&self, nodes: &str) {
        self.signal(nodes, Signal::CONT);
    }

    /// For a program that a test runs beside the nodes.
    pub fn spare_port(&self) -> u16 {
        self._slot.base_port + 139
    }

    pub fn process_id(&self, name: &str) -> u32 {
        self.running[name].id()
    }

    fn signal(&self, nodes: &str, signal: Signal) {
        self.processes(nodes).for_each(|process| process.signal(signal));
    }

    fn processes(&self, nodes: &str) -> impl Iterator<Item = &Process> {
        self.nodes(nodes).into_iter().filter_map(|node| self.running.get(&node.name))
    }

    /// Runs a node's command with more flags, beside the cluster. It must refuse to run; returns why.
    pub fn refusal_of(&self, name: &str, flags: &[&str]) -> String {
        let log = self.dir.join("refused.log");
        let _ = fs::remove_file(&log);
        let mut process = Process::spawn(command_of(&self.node(name)).args(flags), &log);
        await_orderly_failure(name, &mut process);
        fs::read_to_string(log).unwrap()
    }

    /// Waits until nodes have stopped by themselves, and returns each one's last line.
    pub fn await_refusal(&mut self, nodes: &str) -> Vec<String> {
        let nodes = self.nodes(nodes);
        let last_line = |node: &Node| {
            await_orderly_failure(&node.name, &mut self.running.remove(&node.name).unwrap());
            self.log(&node.name).lines().last().unwrap_or_default().to_owned()
        };
        nodes.iter().map(last_line).collect()
    }

    /// How a node has ended by itself, if it has. It can then be started again.
    pub fn take_exit_status(&mut self, name: &str) -> Option<ExitStatus> {
        let status = self.running.get_mut(name)?.exit_status()?;
        self.running.remove(name);
        Some(status)
    }

    /// Changes a key in the nodes' configuration, from their next start on.
    pub fn configure(&mut self, nodes: &str, setting: &str) {
        for node in self.manifest.nodes.iter_mut().filter(|node| node.answers_to(nodes)) {
            node.command.extend(["--set".to_owned(), setting.to_owned()]);
        }
    }

    /// Starts a member's or a broker's command a second time, on spare ports and with more flags. The twin is
    /// no part of the manifest, and runs until the cluster ends. `nth` is 0 or 1, and picks its ports.
    pub fn start_twin(&mut self, original: &str, name: &str, nth: u16, flags: &[String]) -> Node {
        let (port, node) = (self._slot.base_port + 140 + 10 * nth, self.node(original));
        let http_port = port + 9;
        let mut command = node.command.clone();
        command.extend([format!("--listen=127.0.0.1:{port}"), format!("--http=127.0.0.1:{http_port}")]);
        if node.role == Role::Meta {
            command.push(format!("--peer-listen=127.0.0.1:{}", port + 2));
        }
        command.extend_from_slice(flags);
        let twin = Node {
            name: name.into(),
            command,
            ports: vec![port, http_port],
            ready_url: format!("http://127.0.0.1:{http_port}/ready"),
            metrics_url: format!("http://127.0.0.1:{http_port}/metrics"),
            ..node
        };
        let process = Process::spawn(&mut command_of(&twin), &self.log_file(name));
        self.running.insert(name.into(), process);
        twin
    }

    /// The sum of a metric over the nodes that answer. It waits until at least one of them has the metric, and
    /// panics if a ready node lacks it, so that a wrong name or a dead cluster never passes for a zero.
    pub fn metric(&self, nodes: &str, name: &str) -> f64 {
        let mut values = Vec::new();
        eventually(&format!("{nodes} exports {name}"), || {
            values = self.nodes(nodes).iter().filter_map(|node| metric_of(node, name)).collect();
            !values.is_empty()
        });
        values.iter().sum()
    }

    /// The most memory that a node has had resident since it started, in bytes.
    pub fn peak_memory(&self, name: &str) -> usize {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process_id(name))).unwrap();
        let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
        kib.unwrap().parse::<usize>().unwrap() << 10
    }

    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.log_file(name)).unwrap_or_default()
    }

    /// Waits until a node has logged a line with all of `parts`. Another thread writes it, perhaps after its effect.
    #[track_caller]
    pub fn await_log(&self, name: &str, parts: &[&str]) {
        eventually(&format!("{name} speaks of {parts:?}"), || {
            self.log(name).lines().any(|line| parts.iter().all(|part| line.contains(part)))
        });
    }

    fn log_file(&self, name: &str) -> PathBuf {
        self.dir.join(format!("{name}.log"))
    }

    fn assert_no_node_ended(&mut self) {
        for (name, process) in &mut self.running {
            assert_eq!(process.exit_status(), None, "{name} ended by itself");
        }
    }

    fn show_logs(&self) {
        for name in self.manifest.nodes.iter().map(|node| node.name.as_str()).chain(["client"]) {
            let log = self.log(name);
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n");
            println!("──── the end of {}\n{tail}", self.log_file(name).display());
        }
    }
}

/// A failed test keeps its logs and data. A node that ended unasked fails a test that saw nothing else wrong.
impl Drop for Cluster {
    fn drop(&mut self) {
        let ended =
            self.running.iter_mut().find_map(|(name, node)| Some((name.clone(), node.exit_status()?)));
        self.running.clear();
        if ended.is_none() && !std::thread::panicking() {
            return fs::remove_dir_all(&self.dir).unwrap();
        }
        self.show_logs();
        if let Some((name, status)) = ended {
            println!("{name} ended by itself: {status}");
            assert!(std::thread::panicking(), "{name} ended by itself");
        }
    }
}

fn empty_test_dir() -> PathBuf {
    let test = std::thread::current().name().unwrap().replace("scenarios::", "").replace("::", ".");
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join(test);
    let _ = fs::remove_dir_all(&dir);
    fs::create_dir_all(&dir).unwrap();
    dir
}

fn command_of(node: &Node) -> Command {
    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]);
    command
}

fn await_orderly_failure(name: &str, process: &mut Process) {
    eventually(&format!("{name} stops"), || process.exit_status().is_some());
    assert_eq!(process.exit_status().unwrap().code(), Some(1), "{name} must neither crash nor succeed");
}

/// The sum of a metric's samples on one node. `None` if the node does not answer, or is still starting.
fn metric_of(node: &Node, name: &str) -> Option<f64> {
    let sum_on = |page: String| {
        let samples = page.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
        let values = samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
        values.reduce(|sum, value| sum + value)
    };
    match sum_on(node.metrics().ok()?) {
        // It may have become ready since that page was made, so it is asked again.
        None if node.is_ready() => {
            let sum = sum_on(node.metrics().ok()?);
            assert!(sum.is_some(), "{} has no metric called {name}", node.name);
            sum
        }
        sum => sum,
    }
}
