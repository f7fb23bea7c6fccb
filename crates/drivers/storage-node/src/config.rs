//! A storage node's settings, and what follows from them for its engine and for repair.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;

use ledger::{ClusterId, DiskId, Incarnation, NodeName, Timeouts};
use schemars::JsonSchema;
use serde::Deserialize;
use serde_inline_default::serde_inline_default;
use storage_engine::reconciler::Tuning;
use storage_engine::{Settings, Setup};

/// The engine states its sizes for a node with this much memory.
const MEMORY_BYTES_DEFAULT: u64 = 512 << 20;
/// Reads and repair would crawl with less than this under way.
const TRANSFER_BYTES_MIN: u64 = 2 << 20;

/// The keys of a storage node's TOML file. Their comments become `docs/reference/settings.md`.
#[serde_inline_default]
#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's name, which must be unique in the cluster. The data directory remembers it, and refuses any other.
    #[schemars(with = "String")]
    pub name: NodeName,
    /// The address on which it serves brokers and other storage nodes.
    pub listen: SocketAddr,
    /// The host name by which others reach this node.
    #[schemars(with = "String")]
    pub advertise: transport::Host,
    /// The address on which it serves `/ready`, `/caught-up` and `/metrics`.
    pub http: SocketAddr,
    // It lets tools use a name that the node does not know. It is empty by default because a web page can point its
    // own name at a node. Add a name when a request is refused for it. See journal/web-pages.md.
    /// Further host names by which the HTTP port is reached.
    #[serde(default)]
    pub allowed_hosts: Vec<String>,
    /// The client URLs of the etcd members.
    #[schemars(with = "Vec<String>")]
    pub etcd: metadata::Location,
    /// The directory in which the node keeps all its data. It is created if need be, and locked while the node runs.
    pub data_dir: PathBuf,
    // It lets the cluster outlive a whole zone. It is unset by default because only the operator knows which machines
    // fail together. Set it on every node if there are three zones or more. See journal/racks.md.
    /// Give nodes that may fail together, such as those of one zone, the same rack. With three or more, the cluster
    /// outlives any one, and a node that names none gets no seats.
    pub rack: Option<String>,

    /// The memory that the node is sized for; allow 200 MB at least. An eighth holds entries on their way to their files, and an eighth
    /// caches indexes. The rest is for connections, reads and repair.
    #[serde_inline_default(MEMORY_BYTES_DEFAULT)]
    memory_bytes: u64,
    // It leaves room for other programs; nothing was measured. It is unset by default because a node should have a
    // file system to itself. Set it where one must be shared. See journal/off-by-default.md.
    /// The most that the node may store, its journal included. By default the file system is the limit.
    capacity_bytes: Option<u64>,
    /// With less free space than this, the node takes no new messages. It keeps that space for acks and recovery, and adds to it as the shards' histories grow.
    #[serde_inline_default(Settings::default().reserve_bytes)]
    reserve_bytes: u64,
    /// The most that the journal may grow to, but for a few longer files under a load of large entries. Below a quarter of `memory_bytes`, the sorted files come out smaller.
    #[serde_inline_default(Settings::default().journal_bytes)]
    journal_bytes: u64,
    /// How long a node may be absent, beyond its lease of ten seconds, before its data is copied to others.
    #[serde_inline_default(Tuning::default().repair_after_seconds)]
    repair_after_seconds: u64,
    /// How fast this node may copy data from others. Faster repair costs publishes some latency.
    #[serde_inline_default(Tuning::default().repair_bytes_per_second)]
    repair_bytes_per_second: u64,
    /// How often the node reads all its data to find and mend damage.
    #[serde_inline_default(Tuning::default().scrub_every_seconds)]
    scrub_every_seconds: u64,
    /// This is the brokers' setting of the same name, and should have the same value.
    #[serde_inline_default(Timeouts::default().failover_millis)]
    failover_millis: NonZeroU32,
    /// This is the brokers' setting of the same name, and should have the same value.
    #[serde_inline_default(Timeouts::default().slow_storage_millis)]
    slow_storage_millis: NonZeroU32,
    // It lets etcd be rebuilt from this disk. It is off by default because a node that meets another cluster's etcd has
    // most likely been given the wrong one, and should say so by stopping. Turn it on when etcd is lost. See
    // journal/rebuild.md.
    /// Whether to wait for `cluster rebuild-metadata`, and not to stop, if etcd does not hold this node's cluster.
    #[serde(default)]
    pub await_rebuild: bool,
}

impl Config {
    /// For a new run of the node.
    pub(crate) fn setup(&self, cluster: ClusterId) -> Setup {
        Setup {
            cluster,
            name: self.name.clone(),
            incarnation: Incarnation(rand::random()),
            fresh_disk: DiskId(rand::random()),
            settings: self.engine(),
        }
    }

    /// Up to how much resident memory the node may waste some for speed, if at all. Huge pages waste 60 MB from the
    /// start, and more as each thread comes to use blocks of more sizes.
    pub fn lavish_bytes_max(&self) -> Option<u64> {
        (self.memory_bytes >= MEMORY_BYTES_DEFAULT * 3 / 4).then_some(self.memory_bytes / 8 * 5)
    }

    fn scaled(&self, bytes: u64) -> u64 {
        self.memory_bytes / (MEMORY_BYTES_DEFAULT / bytes)
    }

    pub(crate) fn engine(&self) -> Settings {
        let usual = Settings::default();
        Settings {
            capacity_bytes: self.capacity_bytes,
            reserve_bytes: self.reserve_bytes,
            journal_bytes: self.journal_bytes,
            buffer_bytes: self.scaled(usual.buffer_bytes),
            index_cache_bytes: self.scaled(usual.index_cache_bytes),
            reading_bytes: self.scaled(usual.reading_bytes).clamp(TRANSFER_BYTES_MIN, usual.reading_bytes),
            timeouts: Timeouts {
                failover_millis: self.failover_millis,
                slow_storage_millis: self.slow_storage_millis,
            },
            ..usual
        }
    }

    pub(crate) fn reconciler(&self) -> Tuning {
        let usual = Tuning::default();
        Tuning {
            repair_after_seconds: self.repair_after_seconds,
            repair_bytes_per_second: self.repair_bytes_per_second,
            pull_bytes: self.scaled(usual.pull_bytes).clamp(TRANSFER_BYTES_MIN, usual.pull_bytes),
            record_bytes: self.scaled(usual.record_bytes),
            scrub_every_seconds: self.scrub_every_seconds,
            // Each repair leaves files on the absent node that are no longer its own, so sweeps keep up with them.
            sweep_every_seconds: usual.sweep_every_seconds.min(self.repair_after_seconds),
            ..usual
        }
    }
}
