//! The commands that an operator types at a running cluster.

use std::process::{Command, Output};
use std::sync::atomic::{AtomicUsize, Ordering};

use super::{Cluster, PATIENCE, eventually, ledgerline, succeed};

impl Cluster {
    /// Runs a command that takes `--dir`. Returns whether it succeeded, and all that it printed.
    pub fn operate(&self, command: &str) -> (bool, String) {
        let run = ledgerline().args(command.split(' ')).arg("--dir").arg(&self.dir).output();
        let Output { status, stdout, stderr } = run.unwrap();
        (status.success(), String::from_utf8([stdout, stderr].concat()).unwrap())
    }

    #[track_caller]
    pub fn produce(&self, topic: &str, messages: &[&str]) {
        succeed(self.client("produce").arg(topic).args(messages));
    }

    /// In messages of 100 kB.
    #[track_caller]
    pub fn produce_megabytes(&self, topic: &str, megabytes: usize) {
        let message = format!("<{topic}>{}", "x".repeat(100_000 - topic.len() - 2));
        (0..megabytes).for_each(|_| self.produce(topic, &[message.as_str(); 10]));
    }

    /// Adds subscriptions with long names to a topic, until its shard has written another snapshot of its state.
    pub fn cause_snapshot(&self, topic: &str) {
        static NAMES: AtomicUsize = AtomicUsize::new(0);
        let snapshots = || self.metric("broker", "ledgerline_broker_snapshots_total");
        let before = snapshots();
        eventually("a snapshot is written", || {
            let name = format!("{:01000}", NAMES.fetch_add(1, Ordering::Relaxed));
            let has_stored_it = self.operate(&format!("subscriptions create {topic} {name}")).0;
            has_stored_it && snapshots() > before
        });
    }

    /// `flags` begins with the topic, and must say how many messages to wait for.
    #[track_caller]
    pub fn consume(&self, flags: &str) -> Vec<String> {
        succeed(self.client("consume").args(flags.split(' '))).lines().map(String::from).collect()
    }

    /// `ledgerline produce` or `consume`, with `--patience` so that it outwaits any fault.
    pub fn client(&self, verb: &str) -> Command {
        let mut command = ledgerline();
        command.args([verb, "--patience", &PATIENCE.as_secs().to_string(), "--manifest"]).arg(&self.dir);
        command
    }
}
