//! Starts real clusters, breaks them, and leaves no process behind.

mod balance;
mod browser;
mod client;
mod cluster;
mod disk;
pub mod disk_history;
mod http;
mod load;
mod operator;
mod process;
mod raw_client;
mod records;
mod slot;
pub mod strace;
mod toolchain;

use std::process::Command;
use std::time::{Duration, Instant};

pub use browser::Browser;
pub use client::Client;
pub use cluster::{Cluster, LEAST_MEMORY};
pub use disk::Snapshot;
pub use http::{Answer, exchange, http, metrics_of, says_it_is_ready};
pub use load::Load;
pub use process::Process;
pub use raw_client::{OTHER_ADDRESS, RawClient, socket_from};
pub use slot::Slot;
pub use toolchain::{GO, JAVA, PYTHON, Program, RUST, prometheus, promtool};

/// How long anything may take. It ends a hung test, and is no limit on speed.
pub const PATIENCE: Duration = Duration::from_secs(120);

#[track_caller]
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn ledgerline() -> Command {
    Command::new(env!("CARGO_BIN_EXE_ledgerline_under_test"))
}

/// Runs a command that must succeed, and returns what it printed.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let printed = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{command:?}: {printed}{}", String::from_utf8_lossy(&output.stderr));
    printed
}

#[track_caller]
pub fn assert_mentions(text: &str, parts: &[&str]) {
    for part in parts {
        assert!(text.contains(part), "expected a mention of {part:?} in:\n{text}");
    }
}
