//! What a lane is told when it starts.

use std::num::NonZeroU32;

use ledger::owner::LogTuning;
use ledger::{ClusterSettings, Owner, Timeouts};

use topics::TopicTuning;

use crate::Home;

/// Who a lane is, and its settings.
#[derive(Clone, Debug)]
pub struct LaneConfig {
    /// This run of its broker.
    pub me: Owner,
    /// Which of the broker's lanes this is.
    pub lane: u16,
    /// What was fixed when the cluster was created.
    pub settings: ClusterSettings,
    /// What may differ from one run to the next.
    pub tuning: Tuning,
    /// Must differ between runs of a process, since swaps are recognised by numbers drawn from it.
    pub seed: u64,
    /// Random bytes that nobody else knows. Generated producer names and the keys of fingerprints come from them.
    pub secret: [u8; 32],
}

/// A lane's sizes and times. A broker derives them from its settings, and tests choose them freely.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Publishes are not read from their sockets while this much waits to be confirmed.
    pub unconfirmed_bytes: usize,
    /// Clients are told to refuse, or to cut into chunks, anything larger. It can be at most 5 MiB.
    pub message_bytes_max: usize,
    /// Whether the balancer may move shards.
    pub balance: bool,
    /// The racks whose brokers own the shards while they can.
    pub home: Home,
    /// The rack from which another cluster could go on. With one, the lane serves only [under a mandate](crate::Input::Mandate).
    pub far_rack: Option<smol_str::SmolStr>,
    /// How long a lookup or an attach waits for a takeover, and a list of topics for the metadata store. Keep it
    /// within the clients' operation timeout.
    pub hold_seconds: u64,
    /// A client that has been silent for this long is pinged, and after twice as long it is dropped.
    pub keep_alive_seconds: NonZeroU32,
    /// The memory of clients' unanswered questions to the catalogue. A question for which there is no room is treated
    /// as if the metadata store had not answered.
    pub inquiry_bytes: usize,
    /// How long a new topic's first producers may be kept waiting for its watchers' consumers. Zero is not at all.
    pub head_start_millis: u64,
    /// When a shard with so many topics moves, the clients of its busiest are told of the new owner first.
    pub large_shard_topics: usize,
    /// How many topics a device's connection uses at a time, if that is to be fewer than its packet IDs allow.
    pub session_topics_max: u8,
    /// When a broker or a storage node counts as failed or slow.
    pub timeouts: Timeouts,
    /// When generations roll, and how large appends are.
    pub log: LogTuning,
    /// The caches, delays and budgets of topics.
    pub topics: TopicTuning,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            unconfirmed_bytes: 32 << 20,
            message_bytes_max: 5 << 20,
            balance: true,
            home: Home::default(),
            far_rack: None,
            hold_seconds: 20,
            keep_alive_seconds: NonZeroU32::new(30).expect("this is not zero"),
            inquiry_bytes: 128 << 20,
            head_start_millis: 1000,
            large_shard_topics: 256,
            session_topics_max: u8::MAX,
            timeouts: Timeouts::default(),
            log: LogTuning::default(),
            topics: TopicTuning::default(),
        }
    }
}
