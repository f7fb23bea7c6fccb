//! The Debian package holds all that a cluster needs.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::harness::{Slot, ledgerline, succeed};

/// The folder of an unpacked package. Its cluster stops when this is dropped.
struct Unpacked(tempfile::TempDir);

impl Unpacked {
    /// With no path, and outside the checkout, it can find only the package's own etcd.
    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(self.0.path().join("usr/bin/ledgerline"));
        command.env_clear().current_dir(self.0.path()).args(words.split(' '));
        command
    }
}

impl Drop for Unpacked {
    fn drop(&mut self) {
        let _ = self.command("cluster down --dir harbor").output();
    }
}

#[test]
fn the_package_alone_runs_a_cluster() {
    let slot = Slot::acquire();
    let (built, unpacked) = (tempfile::tempdir().unwrap(), Unpacked(tempfile::tempdir().unwrap()));
    let mut dist = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../scripts/dist"));
    succeed(dist.arg(ledgerline().get_program()).arg(built.path()));
    let mut files = fs::read_dir(built.path()).unwrap().map(|file| file.unwrap().path());
    let package = files.find(|file| file.extension() == Some("deb".as_ref())).unwrap();
    succeed(Command::new("dpkg-deb").arg("--extract").arg(package).arg(unpacked.0.path()));

    let run = |words: &str| succeed(&mut unpacked.command(words));
    run(&format!(
        "cluster init --dir harbor --meta 1 --storage 3 --brokers 1 --base-port {}",
        slot.base_port
    ));
    run("cluster up --dir harbor");
    run("produce --dir harbor arrivals Ada");
    assert_eq!(run("consume --dir harbor arrivals --count 1"), "Ada\n");
}
