//! The manual's example does what it says, in each of its languages.

use std::path::Path;
use std::process::Command;

use crate::harness::{Slot, assert_mentions, ledgerline, succeed};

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
