//! What can happen to a node's disk while the node is down.

use std::fs;
use std::path::PathBuf;

use super::Cluster;

impl Cluster {
    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.node(name).data_dir.expect("a broker has no disk")
    }

    /// The disk is replaced by an empty one.
    pub fn wipe(&self, name: &str) {
        fs::remove_dir_all(self.data_dir(name)).unwrap();
        fs::create_dir(self.data_dir(name)).unwrap();
    }
}
