//! A broker's settings, and what follows from them for each part of the broker.
//!
//! A key is a promise to operators, so there are few. The parts have many more values in their own structs, which
//! tests and the simulator vary. Here those keep their defaults, or follow from `memory_bytes`.

use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroU32};
use std::thread;
use std::time::Duration;

use lane::traffic::{Limits, Pacing};
use lane::{Home, Tuning};
use ledger::owner::ArchiveTuning;
use ledger::{NodeName, Timeouts};
use metadata::catalogue;
use schemars::JsonSchema;
use serde::Deserialize;
use serde_inline_default::serde_inline_default;
use transport::proxy::Proxies;

use crate::advertised::Advertised;
use crate::memory;

/// The keys of a broker's TOML file. Their comments become `docs/reference/settings.md`.
#[serde_inline_default]
#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The broker's name, which must be unique in the cluster.
    #[schemars(with = "String")]
    pub name: NodeName,
    /// The address on which it serves clients. Each further thread listens on the next port.
    pub listen: SocketAddr,
    /// The host name by which clients and other brokers reach this broker. With `HOST:PORT`, they reach its first
    /// thread at that port, and each further thread at the next.
    #[schemars(with = "String")]
    pub advertise: Advertised,
    /// One more address, through which a client reaches the whole cluster. Set it to put a load balancer or a forwarded
    /// port before the broker. It may be the same as `listen`.
    // A door frees default clients from a silent broker in seconds, and not in a minute. There is none by default because
    // no port is known to be free, and on `listen` it would make every client pay for a relay (`journal/door.md`).
    pub door: Option<SocketAddr>,
    /// The IP addresses or networks, such as `10.0.0.0/24`, of the proxies that may name their clients by the PROXY protocol.
    /// Statistics and the log then show those clients' own addresses.
    // It shows who is behind a proxy. It is empty by default because whoever is listed can name any address. List your
    // load balancers, and the gateways that relay by themselves (`journal/proxy-protocol.md`).
    #[serde(default)]
    #[schemars(with = "Vec<String>")]
    pub proxies: Proxies,
    /// The address on which it serves devices that speak MQTT, with TLS if the cluster has that. Any broker serves any device.
    // It lets devices do without a bridge. There is none by default because it is one more open port. Set it where there
    // are devices (`journal/mqtt.md`).
    pub mqtt: Option<SocketAddr>,
    /// The origins whose web pages may speak MQTT over WebSocket, such as `https://map.example.com`, or `*` for all.
    // It lets a browser be a device. It is empty by default because any page can call any address from inside a firewall.
    // Add the origins of your own pages (`journal/mqtt-over-websocket.md`).
    #[serde(default)]
    pub mqtt_origins: Vec<String>,
    /// Whether every new topic numbers its messages for Kafka's clients from the start. Otherwise a topic does so from its first
    /// such client on, and the offsets of its earlier messages are far apart. Those clients are served either way, at `listen`.
    /// Turning it off saves 11 bytes and one copy of every entry.
    // `journal/kafka-offsets.md` has what it costs.
    #[serde_inline_default(true)]
    kafka: bool,
    /// The address on which it serves the console, the admin API, `/ready` and `/metrics`.
    pub http: SocketAddr,
    // It lets tools use a name that the node does not know. It is empty by default because a web page can point its
    // own name at a node. Add a name when a request is refused for it. See journal/web-pages.md.
    /// Further host names by which the HTTP port is reached.
    #[serde(default)]
    pub allowed_hosts: Vec<String>,
    /// The client URLs of the etcd members.
    #[schemars(with = "Vec<String>")]
    pub etcd: metadata::Location,
    // It keeps reads within a zone, and puts successors in other zones. It is unset by default because only the
    // operator knows which machines fail together. Set it wherever the storage nodes have racks. See journal/racks.md.
    /// The `rack` of the storage nodes with which it may fail. It reads from those, and brokers in other racks are the
    /// first to take over from it.
    pub rack: Option<String>,
    // It saves each publish one crossing between regions. It is empty by default because only the operator knows where
    // the clients are. Set it wherever racks are milliseconds apart. See journal/regions.md.
    /// The racks that are nearest to the clients. Their brokers own all shards while any of them can. Give
    /// all brokers the same list.
    #[serde(default)]
    home: Vec<String>,
    // It cuts the loss of a whole region from five minutes to three seconds, and costs publishes nothing. It is unset by
    // default because it takes a second region, and brokers then stop when both that and the bucket are out of reach. Set it
    // when the third rack is in another region than the first two. See journal/far-rack.md.
    /// The rack in another region from which `cluster promote` can go on if all others are lost. It needs a `bucket`.
    /// Give all brokers the same one.
    far_rack: Option<String>,
    /// What Pulsar's tools and series call the cluster: `ledgerline`, or in standalone `standalone`. It answers to any name.
    pub cluster_name: Option<String>,

    /// How many threads serve topics. Each needs a core and a port. By default there is one for each core, up to 8.
    threads: Option<NonZeroU16>,
    /// The most memory that clients can make the broker use. Its threads get equal parts, and every budget, buffer
    /// and cache follows from that. Nothing is allocated before it is needed. The default is 2 GiB for each thread,
    /// and the least is 256 MiB for each.
    memory_bytes: Option<usize>,
    /// The most connections that clients may have. The limit on open files can lower it.
    #[serde_inline_default(Limits::default().connections)]
    pub connections_max: usize,
    /// The size of the largest message. Clients refuse a larger one, or cut it into chunks. It can only be lowered,
    /// and for the clients for Python and C++ only to 64 KiB.
    #[serde_inline_default(Tuning::default().message_bytes_max)]
    message_bytes_max: usize,
    /// A Shared or Key_Shared consumer is sent no more while it has this many entries unacked, unless its topic
    /// has a limit of its own. Zero means no limit.
    #[serde_inline_default(Tuning::default().topics.unacked_entries_max)]
    pub unacked_entries_max: u32,
    /// How long an ack that asks for no receipt may wait, so that others share its write. A broker that dies loses
    /// such acks, and their messages are delivered again.
    #[serde_inline_default(Tuning::default().topics.ack_delay_millis)]
    pub ack_delay_millis: u64,
    /// How long a producer that has left is remembered even if memory is short, so that its resends are recognised and
    /// its last sequence ID is kept. While there is room it is remembered for a week, or for this time if that is longer.
    /// A reader's place is kept for this time.
    #[serde_inline_default(Tuning::default().topics.assured_memory_seconds)]
    deduplication_seconds: u64,
    // It protects publishes from a catch-up, beside which their p99 has reached 19 ms. It is unset by default because no rate
    // suits every disk, and the earlier default of 100 MB/s held backlogs far below what the disks could give. Set it where
    // publish latency matters more than catching up. See journal/reading-ahead.md.
    /// A limit on how fast a thread that takes publishes may read backlogs for consumers that are far behind. Without
    /// one it reads as fast as its publishes allow. It may always read twice what is published for those consumers.
    backlog_bytes_per_second: Option<u64>,
    /// How long a new topic's first producers may wait for the pattern consumers that watch for it. With 0 they
    /// never wait, and a consumer that starts at `Latest` may miss the first messages.
    #[serde_inline_default(Tuning::default().head_start_millis)]
    head_start_millis: u64,
    /// A client that has been silent for this long is pinged, and after twice as long its connection is closed.
    #[serde_inline_default(Tuning::default().keep_alive_seconds)]
    keep_alive_seconds: NonZeroU32,
    /// While others wait for memory, a connection that holds some and moves no byte for this long is closed.
    #[serde_inline_default(Limits::default().stall_seconds)]
    stall_seconds: u64,
    /// How long a lookup, a new producer or consumer, or a request to the admin API may wait, as for a takeover,
    /// before its client is told to try again. Keep it below the clients' operation timeout.
    #[serde_inline_default(Tuning::default().hold_seconds)]
    pub wait_seconds: u64,
    /// How long a broker that is told to stop waits for others to take its shards.
    #[serde_inline_default(10)]
    pub handover_seconds: u64,
    /// Whether shards are moved to even out the brokers' load, and off a slow one.
    #[serde_inline_default(Tuning::default().balance)]
    balance: bool,
    /// Whether a busy thread waits a few milliseconds so that more messages share each packet and each sync.
    /// Without that, latency is lower and each message costs more processor time.
    #[serde_inline_default(true)]
    pacing: bool,
    /// A shard closes its generation, and opens the next, when that holds this much. Smaller generations let
    /// retention free space sooner, and take more room in etcd. Its earlier name, `tuning.log.roll_bytes`, works too.
    #[serde_inline_default(Tuning::default().log.roll_bytes)]
    #[serde(alias = "tuning.log.roll_bytes")]
    pub roll_bytes: u64,
    /// A shard also closes a generation that holds anything when it is about this old.
    #[serde_inline_default(Tuning::default().log.roll_age_seconds)]
    roll_age_seconds: u64,
    /// Busy brokers write to as few storage nodes at a time as take at most this much each, which saves the others' syncs. The nodes take turns by the hour. A disk writes about twice as much, so raise it for fast disks. 0 always writes to every node. Give all brokers the same.
    #[serde_inline_default(Tuning::default().log.node_bytes_per_second)]
    storage_node_bytes_per_second: u64,
    // Merging keeps etcd, brokers' memory and takeovers small at any age. It is off by default without a bucket because it then
    // rewrites acknowledged messages. Set 16 where such a cluster keeps messages for weeks or more. See journal/merges.md.
    /// A shard with more closed generations than this has old ones merged, so that history costs etcd and brokers nothing. 16 suits most clusters, 2 merges all the time, and 0 never. It is 256 with a `bucket`, and otherwise 0. With a bucket, a shard of many topics merges sooner.
    merge_above_generations: Option<u16>,
    // It makes long retention cheap, repair short and backups possible. It is unset by default because only the operator
    // can provide one. Set it wherever messages are kept for days, or must outlast the site. See journal/archive.md.
    /// The object store that closed generations go to, as `s3://BUCKET/PREFIX?credentials=FILE` or `file:///DIRECTORY`.
    /// Give all brokers the same one.
    #[schemars(with = "Option<String>")]
    pub bucket: Option<bucket::Address>,
    /// With a bucket, an active shard closes and uploads a generation this often.
    #[serde_inline_default(NonZeroU32::new(ArchiveTuning::default().period.as_secs() as u32).unwrap())]
    pub bucket_seconds: NonZeroU32,
    /// How long the bucket keeps what retention has let go.
    #[serde_inline_default(ArchiveTuning::default().keep.as_secs() as u32)]
    pub bucket_keep_seconds: u32,
    /// Brokers read back all that only the bucket has once in this time, to find what it has lost.
    #[serde_inline_default(NonZeroU32::new(ArchiveTuning::default().scrub_round.as_secs() as u32).unwrap())]
    bucket_scrub_seconds: NonZeroU32,
    /// How many of a shard's newest archived generations stay on the disks too.
    #[serde_inline_default(ArchiveTuning::default().generations_on_disk)]
    generations_on_disk: usize,
    /// While etcd holds more than this, only a namespace that has been given a quota of its own gets new topics and
    /// schemas. That leaves room on its disk for what failover must write.
    #[serde_inline_default(catalogue::Limits::default().store_bytes)]
    metadata_bytes_max: u64,
    /// How long a broker may be silent before its shards are taken over. One that dies and closes its connections is
    /// replaced at once. No promise depends on this. Give all brokers and storage nodes the same value.
    #[serde_inline_default(Timeouts::default().failover_millis)]
    failover_millis: NonZeroU32,
    /// How long a takeover waits for a storage node before it copies to another. No promise depends on this. Give all
    /// brokers and storage nodes the same value.
    #[serde_inline_default(Timeouts::default().slow_storage_millis)]
    slow_storage_millis: NonZeroU32,
}

impl Config {
    /// The port at which others reach the first lane.
    pub fn advertised_port(&self) -> u16 {
        self.advertise.port.map_or(self.listen.port(), NonZeroU16::get)
    }

    /// The number of lanes. The default stops at a number whose ports are easy to set aside.
    pub(crate) fn threads(&self) -> u16 {
        let cores = || thread::available_parallelism().map_or(1, |cores| cores.get().min(8) as u16);
        self.threads.map_or_else(cores, NonZeroU16::get)
    }

    pub(crate) fn home(&self) -> Home {
        Home::of(&self.home).without(self.far_rack())
    }

    pub(crate) fn far_rack(&self) -> Option<NodeName> {
        ledger::racks::named(self.far_rack.as_deref())
    }

    /// Fails if the settings about regions contradict each other.
    pub fn check_regions(&self) -> Result<(), crate::Error> {
        let problem = match self.far_rack() {
            Some(_) if self.bucket.is_none() => "`far_rack` needs a `bucket`, which holds its restore points",
            Some(far) if self.home.iter().any(|rack| *rack == far) => "`far_rack` cannot be one of `home`",
            _ if !self.home.is_empty() && ledger::racks::named(self.rack.as_deref()).is_none() => {
                "with `home`, a broker must name its own `rack`"
            }
            _ => return Ok(()),
        };
        Err(crate::Error::Regions(problem))
    }

    /// Each lane's part of the memory.
    pub(crate) fn lane_bytes(&self) -> usize {
        self.memory_bytes.map_or(memory::LANE_BYTES_DEFAULT, |bytes| bytes / usize::from(self.threads()))
    }

    pub(crate) fn lane(&self) -> (Tuning, Limits) {
        let (mut tuning, mut limits) = memory::divide(self.lane_bytes());
        tuning.message_bytes_max = self.message_bytes_max;
        tuning.balance = self.balance;
        tuning.home = self.home();
        tuning.far_rack = self.far_rack();
        tuning.hold_seconds = self.wait_seconds;
        tuning.keep_alive_seconds = self.keep_alive_seconds;
        tuning.head_start_millis = self.head_start_millis;
        tuning.timeouts =
            Timeouts { failover_millis: self.failover_millis, slow_storage_millis: self.slow_storage_millis };
        tuning.log.roll_bytes = self.roll_bytes;
        tuning.log.roll_age_seconds = self.roll_age_seconds;
        tuning.log.node_bytes_per_second = self.storage_node_bytes_per_second;
        // With a bucket a shard rolls twenty times as often, and a merge rewrites no message.
        let merge_above = if self.bucket.is_some() { 256 } else { tuning.log.merge_above_generations };
        tuning.log.merge_above_generations = self.merge_above_generations.map_or(merge_above, usize::from);
        tuning.log.archive = self.bucket.as_ref().map(|_| ArchiveTuning {
            period: Duration::from_secs(self.bucket_seconds.get().into()),
            generations_on_disk: self.generations_on_disk,
            keep: Duration::from_secs(self.bucket_keep_seconds.into()),
            scrub_round: Duration::from_secs(self.bucket_scrub_seconds.get().into()),
            pack_bytes: memory::pack_bytes(self.lane_bytes()),
            ..ArchiveTuning::default()
        });
        tuning.topics.indexes_new_topics = self.kafka;
        tuning.topics.unacked_entries_max = self.unacked_entries_max;
        tuning.topics.ack_delay_millis = self.ack_delay_millis;
        tuning.topics.assured_memory_seconds = self.deduplication_seconds;
        tuning.topics.producer_memory_seconds =
            tuning.topics.producer_memory_seconds.max(self.deduplication_seconds);
        tuning.topics.backlog_bytes_per_second = self.backlog_bytes_per_second.unwrap_or(u64::MAX);
        limits.stall_seconds = self.stall_seconds;
        (tuning, limits)
    }

    pub(crate) fn pacing(&self) -> Pacing {
        let usual = Pacing::default();
        if self.pacing { usual } else { Pacing { turn_micros: 0, delivery_micros: 0, ..usual } }
    }

    pub(crate) fn catalogue(&self) -> catalogue::Limits {
        let usual = catalogue::Limits::default();
        // More than the usual would only put more on etcd at once.
        let work_bytes = usual.work_bytes.min(self.lane_bytes() / 16);
        catalogue::Limits { work_bytes, store_bytes: self.metadata_bytes_max, ..usual }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buckets_history_is_merged_unless_that_is_turned_off() {
        let merges = |more: &str| {
            let settings = format!(
                r#"{{"name": "broker", "listen": "127.0.0.1:1", "advertise": "broker", "http": "127.0.0.1:2",
                "etcd": ["http://meta:1"], "bucket": "file:///bucket" {more}}}"#
            );
            serde_json::from_str::<Config>(&settings).unwrap().lane().0.log.merge_above_generations > 0
        };
        assert!(merges("") && !merges(r#", "merge_above_generations": 0"#));
    }
}
