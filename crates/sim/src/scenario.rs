//! What a seed's world is like. Every seed draws its own sizes, limits, habits and kinds of fault, and
//! most limits are tiny, so that what takes a real cluster hours happens here all the time.

use std::time::Duration;

use ledger::meta::Retention;
use ledger::owner::LogTuning;
use ledger::{ClusterId, ClusterSettings, Replication};
use shard::Tuning;
use shard::topics::TopicTuning;
use strum::IntoEnumIterator;

use crate::dice::Dice;
use crate::fault::Fault;
use crate::network::Weather;

pub const NAMESPACE: &str = "public/default";

#[derive(Clone, Debug)]
pub struct Scenario {
    pub settings: ClusterSettings,
    pub brokers: usize,
    pub lanes_max: u16,
    pub storage_nodes: usize,
    /// Zero if the nodes name no rack.
    pub racks: usize,
    pub topics: Vec<String>,
    pub retention: Option<Retention>,
    pub tuning: Tuning,
    pub weather: Weather,
    pub has_skew: bool,
    pub job_micros_max: u64,
    /// A client with this many frames unread is congested.
    pub unread_max: usize,
    pub metadata_flakiness: f64,
    pub lease: Duration,
    /// How long the faults go on, and about how many strikes there are in that time.
    pub duration: Duration,
    pub strikes: u32,
    pub faults: Vec<Fault>,
}

impl Scenario {
    pub fn draw(dice: &mut Dice) -> Self {
        let (seats, write_quorum, ack_quorum) = match dice.index(10) {
            0..=5 => (3, 3, 2),
            6..=8 => (dice.within(4..=5), 3, 2),
            _ => dice.pick(&[(2, 2, 2), (3, 2, 2), (3, 3, 3), (4, 4, 2), (5, 5, 3)]),
        };
        let replication = Replication::new(seats, write_quorum, ack_quorum).expect("these are in order");
        let is_long = dice.chance(0.05);
        let share_of_faults = dice.pick(&[0.15, 0.4, 1.0]);
        Self {
            settings: ClusterSettings {
                id: ClusterId(dice.any()),
                shards: dice.pick(&[1, 1, 1, 2, 4]),
                replication,
            },
            brokers: dice.pick(&[1, 2, 2, 2, 3, 3]),
            lanes_max: dice.pick(&[1, 1, 1, 2]),
            // One node may be lost for good, and an ack quorum must remain.
            storage_nodes: usize::from(seats.max(ack_quorum + 1)) + dice.pick(&[0, 0, 1, 2]),
            racks: dice.pick(&[0, 0, 2, 3]),
            topics: (0..dice.pick(&[1, 1, 2, 3]))
                .map(|topic| format!("persistent://{NAMESPACE}/t{topic}"))
                .collect(),
            retention: dice.chance(0.25).then(|| draw_retention(dice)),
            tuning: draw_tuning(dice),
            weather: Weather::draw(dice),
            has_skew: dice.chance(0.5),
            job_micros_max: dice.scale(200..=30_000),
            unread_max: dice.pick(&[2, 10, usize::MAX, usize::MAX]),
            metadata_flakiness: dice.rate(0.3),
            lease: dice.millis(2_000..=10_000),
            duration: if is_long { dice.millis(8_000..=40_000) } else { dice.millis(500..=6_000) },
            strikes: dice.scale(if is_long { 8..=60 } else { 2..=16 }) as u32,
            faults: Fault::iter().filter(|_| dice.chance(share_of_faults)).collect(),
        }
    }
}

/// A storage node draws these anew at each start, since an operator may change any of them.
pub fn draw_store_settings(dice: &mut Dice) -> store::Settings {
    store::Settings {
        journal_bytes: dice.scale(4 << 10..=64 << 10),
        segment_bytes: dice.scale(512..=4 << 10),
        block_bytes: dice.pick(&[64, 64, 256]),
        buffer_bytes: dice.scale(200..=16 << 10),
        chunk_bytes: dice.scale(100..=4 << 10),
        run_bytes: dice.scale(20..=1 << 10),
        index_cache_bytes: dice.scale(1..=16 << 10),
        ..store::Settings::tiny()
    }
}

fn draw_retention(dice: &mut Dice) -> Retention {
    let by_age = dice.chance(0.5);
    Retention {
        ttl_seconds: None,
        age_seconds: by_age.then(|| dice.within(0..=3)),
        bytes: (!by_age).then(|| dice.scale(1..=2_000)),
        ..Retention::default()
    }
}

fn draw_tuning(dice: &mut Dice) -> Tuning {
    let balance = dice.chance(0.5);
    let usual = TopicTuning::default();
    let mut tiny_or = |tiny, usual: usize| if dice.chance(0.6) { dice.scale(tiny) as usize } else { usual };
    Tuning {
        unconfirmed_bytes: tiny_or(200..=20_000, 32 << 20),
        balance,
        log: LogTuning {
            roll_bytes: tiny_or(200..=20_000, 1 << 30) as u64,
            roll_age_seconds: tiny_or(1..=5, 3600) as u64,
        },
        topics: TopicTuning {
            tail_cache_bytes: tiny_or(1..=4_000, usual.tail_cache_bytes),
            read_budget_bytes: tiny_or(100..=10_000, usual.read_budget_bytes),
            read_bytes: tiny_or(50..=2_000, usual.read_bytes as usize) as u32,
            unacked_entries_max: tiny_or(2..=50, usual.unacked_entries_max as usize) as u32,
            parked_entries_max: tiny_or(1..=20, usual.parked_entries_max),
            snapshot_gap_bytes: tiny_or(10..=1_000, usual.snapshot_gap_bytes),
            state_entry_bytes: tiny_or(16..=200, usual.state_entry_bytes),
            probe_millis: tiny_or(50..=1_000, usual.probe_millis as usize) as u64,
            retention_interval_millis: tiny_or(100..=1_000, usual.retention_interval_millis as usize) as u64,
            ..usual
        },
    }
}
