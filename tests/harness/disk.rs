//! What can happen to a node's disk.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::{Cluster, succeed};

const DAMAGED_BYTES_PER_FILE: usize = 8;
/// More than any small disk holds, so that a mistake cannot fill the machine's own.
const BALLAST_BYTES_MAX: u64 = 1 << 30;

/// A copy of a node's disk.
pub struct Snapshot {
    node: String,
    pub copy: PathBuf,
}

impl Cluster {
    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.node(name).data_dir.expect("a broker has no disk")
    }

    /// The size of the nodes' files that have `part` in their names.
    pub fn file_bytes(&self, nodes: &str, part: &str) -> u64 {
        self.files_named(nodes, part).filter_map(|file| Some(file.metadata().ok()?.len())).sum()
    }

    /// How often the nodes' chunks hold this text.
    pub fn archived_copies(&self, nodes: &str, text: &str) -> usize {
        let chunks = self.files_named(nodes, "chunk-").filter_map(|file| fs::read(file).ok());
        chunks.map(|bytes| memchr::memmem::find_iter(&bytes, text).count()).sum()
    }

    fn files_named(&self, nodes: &str, part: &str) -> impl Iterator<Item = PathBuf> {
        let dirs = self.nodes(nodes).into_iter().filter_map(|node| node.data_dir);
        let files = dirs.flat_map(|dir| fs::read_dir(dir).unwrap().flatten());
        files.filter(move |file| file.file_name().to_string_lossy().contains(part)).map(|file| file.path())
    }

    /// Gives each storage node a small file system of its own, which lasts as long as its process. Fails
    /// the test where the kernel lets it mount none.
    pub fn use_small_disks(&mut self, megabytes: u32) {
        let mounting = |dir: &Path| {
            let script = format!(r#"mount -t tmpfs -o size={megabytes}m small "$0" && exec "$@""#);
            ["unshare", "--map-root-user", "--mount", "sh", "-c", &script, dir.to_str().unwrap()]
                .map(String::from)
        };
        let [program, flags @ ..] = mounting(&self.dir);
        for node in self.manifest.nodes.iter_mut().filter(|node| node.answers_to("storage")) {
            node.command.splice(..0, mounting(node.data_dir.as_ref().unwrap()));
        }
        assert!(
            Command::new(program).args(flags).arg("true").status().is_ok_and(|status| status.success()),
            "this test must mount a file system in a user namespace; allow unprivileged user namespaces \
             (on Ubuntu, `sysctl kernel.apparmor_restrict_unprivileged_userns=0`), or run the container with \
             `--privileged`"
        );
    }

    /// Takes every free byte of a running node's [small disk](Self::use_small_disks), and returns the file.
    pub fn fill(&self, name: &str) -> PathBuf {
        // A symbolic link on the way would lead out of the node's own mounts.
        let dir = self.data_dir(name).canonicalize().unwrap();
        let path = format!("/proc/{}/root{}/ballast", self.process_id(name), dir.display());
        let mut zeros = io::repeat(0).take(BALLAST_BYTES_MAX);
        let error = io::copy(&mut zeros, &mut File::create(&path).unwrap()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
        path.into()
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
