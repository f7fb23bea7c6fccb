//! What can happen to a node's disk.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{Cluster, succeed};

const DAMAGED_BYTES_PER_FILE: usize = 8;

/// A copy of a node's disk.
pub struct Snapshot {
    node: String,
    copy: PathBuf,
}

impl Cluster {
    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.node(name).data_dir.expect("a broker has no disk")
    }

    /// Replaces a stopped node's disk with an empty one.
    pub fn wipe(&self, name: &str) {
        fs::remove_dir_all(self.data_dir(name)).unwrap();
        fs::create_dir(self.data_dir(name)).unwrap();
    }

    /// Copies a node's disk. A running node is paused meanwhile.
    pub fn snapshot(&self, name: &str) -> Snapshot {
        let mut places = (0..).map(|number| self.dir.join(format!("{name}.snapshot-{number}")));
        let copy = places.find(|place| !place.exists()).unwrap();
        self.pause(name);
        copy_dir(&self.data_dir(name), &copy);
        self.resume(name);
        Snapshot { node: name.to_owned(), copy }
    }

    /// Gives a stopped node its earlier disk back.
    pub fn roll_back(&self, snapshot: &Snapshot) {
        self.wipe(&snapshot.node);
        copy_dir(&snapshot.copy, &self.data_dir(&snapshot.node));
    }

    /// Flips a few bytes in every file of a stopped storage node.
    pub fn corrupt(&self, name: &str) {
        let mut rng = StdRng::seed_from_u64(1);
        for path in fs::read_dir(self.data_dir(name)).unwrap().map(|entry| entry.unwrap().path()) {
            let bytes = fs::read(&path).unwrap();
            let file = File::options().write(true).open(&path).unwrap();
            // Zeros are mostly padding, where damage would prove nothing.
            let offsets: Vec<_> = (0..bytes.len()).filter(|&offset| bytes[offset] != 0).collect();
            for _ in 0..DAMAGED_BYTES_PER_FILE.min(offsets.len()) {
                let offset = offsets[rng.random_range(..offsets.len())];
                file.write_all_at(&[!bytes[offset]], offset as u64).unwrap();
            }
        }
    }
}

fn copy_dir(from: &Path, to: &Path) {
    succeed(Command::new("cp").args(["--archive", "--no-target-directory"]).arg(from).arg(to));
}
