//! What a seed's world is like. Every seed draws its own sizes, limits, habits and kinds of fault, and
//! most limits are tiny, so that what takes a real cluster hours happens here all the time.

use std::ops::Range;
use std::time::Duration;

use lane::Tuning;
use lane::traffic::Pacing;
use ledger::owner::LogTuning;
use ledger::{ClusterId, ClusterSettings, Level, Replication};
use records::{BacklogPolicy, Retention};
use storage_engine::reconciler;
use strum::IntoEnumIterator;
use topics::TopicTuning;

use crate::client::Kind;
use crate::dice::Dice;
use crate::drill::{DRILLS, Drill};
use crate::fault::{Fault, Script};
use crate::growth::STEADY_PRODUCERS;
use crate::layout::Layout;
use crate::network::Weather;
use crate::outage::Outage;
use crate::sickness::Sickness;

pub const NAMESPACE: &str = "public/default";

/// The share of the seeds in which lanes pace their turns, gather deliveries and run out of time.
const PACED_SHARE: f64 = 0.3;
/// The share in which shards roll often, and merge their generations all the time.
const MERGING_SHARE: f64 = 0.2;
/// The share in which every entry gets an index, as in a cluster that serves Kafka's clients.
const INDEXED_SHARE: f64 = 0.3;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub settings: ClusterSettings,
    /// The level at which the cluster begins.
    pub level: Level,
    pub brokers: usize,
    pub lanes_max: u16,
    /// Without the layout's stray.
    pub storage_nodes: usize,
    pub layout: Layout,
    pub topics: Vec<String>,
    pub retention: Option<Retention>,
    /// The topics ask for Pulsar's rule by sequence number, so their producers' numbers rise.
    pub is_by_number: bool,
    /// Most producers bring a schema.
    pub has_schemas: bool,
    pub tuning: Tuning,
    pub pacing: Pacing,
    /// How much of a turn a broker believes that each request takes.
    pub request_cost: Duration,
    pub reconcile: reconciler::Tuning,
    pub weather: Weather,
    pub has_skew: bool,
    pub job_micros_max: u64,
    /// A client with this many frames unread is congested.
    pub unread_max: usize,
    /// Each append travels in a frame of its own, as large ones do.
    pub has_small_frames: bool,
    /// The chance that a node joins while the faults go on, and not at the start.
    pub lateness: f64,
    pub metadata_flakiness: f64,
    pub lease: Duration,
    /// How long the faults go on, and about how many strikes there are in that time.
    pub duration: Duration,
    pub strikes: u32,
    pub faults: Vec<Fault>,
    pub drill: Option<Drill>,
    /// What else happens around a restore of the metadata.
    pub script: Option<Script>,
    /// The faults end with the loss of more disks than the promise allows for.
    pub is_doomed: bool,
    /// The first topic gets deleted, and the others begin one after another.
    pub has_turnover: bool,
    /// Until the faults end, brokers have memory for only a few topics, clients and producer names.
    pub is_crowded: bool,
    /// Every topic has a reader of this family, which seeks all the time. No seed draws it.
    pub seekers: Option<Kind>,
    /// The reserve, if every disk is to fill up to it in the middle of the run.
    pub full_reserve: Option<u64>,
    /// No seed draws it.
    pub outage: Option<Outage>,
}

impl Scenario {
    pub fn draw_restored(dice: &mut Dice) -> Self {
        Self::draw_checkable(dice).into_restored(dice)
    }

    pub fn draw_rebuilt(dice: &mut Dice) -> Self {
        Self::draw_checkable(dice).into_rebuilt()
    }

    pub fn draw_checkable(dice: &mut Dice) -> Self {
        let mut usual = Self::draw_usual(dice);
        // Only then can the checker tell what has expired.
        if usual.retention.is_some_and(|retention| retention.ttl_seconds.is_some()) {
            usual.has_skew = false;
            usual.faults.retain(|&fault| fault != Fault::JumpClock);
        }
        usual
    }

    pub fn draw(dice: &mut Dice) -> Self {
        let usual = Self::draw_checkable(dice);
        let mut scenario = match dice.index(100) {
            0..3 => usual.into_drill(dice.pick(&DRILLS), dice),
            3..7 => usual.into_doomed(),
            7..11 => usual.into_turnover(dice),
            11..19 => usual.into_restored(dice),
            19..27 => usual.into_rebuilt(),
            _ => usual,
        };
        scenario.is_crowded = scenario.drill.is_none() && dice.chance(0.07);
        if scenario.drill.is_none() && dice.chance(PACED_SHARE) {
            // The simulated clients send far too little to make a lane busy by the usual measure.
            scenario.pacing = Pacing {
                turn_micros: dice.scale(1_000..=16_000),
                delivery_micros: dice.scale(2_000..=40_000),
                busy_requests_per_second: dice.scale(1..=200),
            };
            // In some seeds one request outlasts a whole time slice, or hardly any would be used up.
            scenario.request_cost = dice.micros(200..=30_000);
        }
        if scenario.drill.is_none() && dice.chance(MERGING_SHARE) {
            scenario.tuning.log.merge_above_generations = dice.within(1..=4);
            scenario.tuning.log.roll_bytes = dice.scale(200..=2_000);
            scenario.tuning.topics.retention_interval_millis = dice.scale(50..=500);
        }
        scenario.tuning.topics.indexes_new_topics = dice.chance(INDEXED_SHARE);
        scenario
    }

    /// What tries a feed hardest. Its pointers go to other seats than their entries, owners fail with entries on few of
    /// those, and only the feed keeps its sources' messages from being deleted.
    pub fn draw_for_feed(dice: &mut Dice) -> Self {
        let mut usual = Self::draw_usual(dice);
        usual.settings.replication = Replication::new(5, 3, 2).expect("these are in order");
        usual.storage_nodes = usual.storage_nodes.max(6);
        usual.retention = Some(Retention { age_seconds: Some(0), ..Retention::default() });
        usual.faults = vec![Fault::KillBroker, Fault::MoveShard, Fault::PauseStorage, Fault::RivalRecoveries];
        usual.into_turnover(dice)
    }

    pub fn all_storage_nodes(&self) -> usize {
        self.storage_nodes + usize::from(self.layout.has_stray)
    }

    pub fn has_true_clocks(&self) -> bool {
        !self.has_skew && !self.faults.contains(&Fault::JumpClock)
    }

    /// Whether a backlog limit makes subscriptions skip.
    pub fn evicts(&self) -> bool {
        self.retention
            .is_some_and(|it| it.backlog_bytes.is_some() && it.backlog_policy == BacklogPolicy::Skip)
    }

    /// Whether a producer can stay away for long enough to be forgotten.
    pub fn is_forgetful(&self) -> bool {
        self.tuning.topics.producer_memory_seconds != TopicTuning::default().producer_memory_seconds
    }

    /// As [`Self::draw`], but it is certain to begin with this drill.
    pub fn draw_drill(drill: Drill, dice: &mut Dice) -> Self {
        let mut scenario = Self::draw_usual(dice).into_drill(drill, dice);
        match drill {
            Drill::RepairPace => scenario.set_up_repair_pace(),
            Drill::ManyNodes => scenario.set_up_many_nodes(),
            Drill::Sharing => scenario.set_up_sharing(),
            Drill::Regions => scenario.set_up_regions(dice),
            _ => {}
        }
        scenario
    }

    /// The last topics of a drill, which only its steady load uses.
    pub fn steady_topics(&self) -> Range<usize> {
        let count = if self.drill.is_some_and(Drill::has_steady_load) { STEADY_PRODUCERS.len() } else { 0 };
        self.topics.len() - count..self.topics.len()
    }

    fn into_drill(mut self, drill: Drill, dice: &mut Dice) -> Self {
        if drill.is_of_changes() {
            self.settings.shards = 4;
        }
        if drill.has_steady_load() {
            self.settings.shards = 16;
            self.topics = topics(6 + STEADY_PRODUCERS.len());
        }
        let hits_rack = matches!(drill, Drill::Failure(Fault::PowerOffRack, _));
        if hits_rack {
            (self.layout.racks, self.settings.shards, self.topics) = (3, 16, topics(6));
        }
        let mut spares = if matches!(drill, Drill::Sickness(_)) { 2 } else { 1 };
        if matches!(drill, Drill::LateRack(_)) {
            self.layout = Layout { racks: 3, ..Layout::default() };
            (self.reconcile.repair_after_seconds, self.reconcile.repair_bytes_per_second) = (60, 1 << 30);
            spares = dice.pick(&[1, 4, 13]);
        }
        let replication = Replication::new(dice.within(3..=5), 3, 2).expect("these are in order");
        Self {
            settings: ClusterSettings { replication, ..self.settings },
            brokers: if hits_rack { dice.pick(&[6, 9]) } else { dice.within(2..=4) },
            // Any seat can be replaced, which takes a spare node in every rack.
            storage_nodes: (replication.seats() + spares).max(2 * self.layout.racks),
            layout: Layout { is_uneven: false, ..self.layout },
            retention: None,
            tuning: Tuning {
                balance: matches!(drill, Drill::Growth | Drill::Sickness(Sickness::OverworkedBroker)),
                ..Tuning::default()
            },
            weather: Weather::FAIR,
            has_skew: false,
            job_micros_max: 1_000,
            metadata_flakiness: 0.0,
            lease: Duration::from_secs(10),
            faults: Vec::new(),
            lateness: 0.0,
            drill: Some(drill),
            ..self
        }
    }

    fn into_turnover(mut self, dice: &mut Dice) -> Self {
        self.faults.extend(vec![Fault::DeleteTopic; self.faults.len() / 4 + 1]);
        self.tuning.topics.retention_interval_millis = dice.scale(20..=500);
        Self {
            settings: ClusterSettings { shards: 1, ..self.settings },
            topics: topics(4),
            duration: dice.millis(3_000..=8_000),
            strikes: self.strikes.max(8),
            has_turnover: true,
            ..self
        }
    }

    pub fn restores_metadata(&self) -> bool {
        self.faults.contains(&Fault::RestoreMetadata)
    }

    /// Enough nodes for a roll to leave all its seats, and faults that make rolls, trims and repairs to lose.
    fn into_restored(mut self, dice: &mut Dice) -> Self {
        let spares_topics = |fault: &Fault| !matches!(fault, Fault::Meddle | Fault::DeleteTopic);
        // A disk that goes back in time together with the store, or loses part of what it knew, is beyond the promise.
        let is_covered = |fault: &Fault| !fault.destroys_data() || *fault == Fault::EmptyDisk;
        self.faults.retain(|fault| is_covered(fault) && spares_topics(fault));
        self.faults.extend([Fault::RestoreMetadata, Fault::DrainStorage, Fault::KillStorage]);
        self.reconcile.repair_after_seconds = 0;
        Self {
            settings: ClusterSettings { shards: dice.pick(&[1, 2, 4]), ..self.settings },
            storage_nodes: 2 * self.settings.replication.seats().max(3) + dice.pick(&[0, 0, 1, 3]),
            topics: topics(dice.within(1..=3)),
            lateness: dice.pick(&[0.0, 0.0, 0.3]),
            script: dice.pick_from(Script::iter()).filter(|_| dice.chance(0.4)),
            drill: None,
            is_doomed: false,
            has_turnover: false,
            is_crowded: false,
            ..self
        }
    }

    /// Whether the storage nodes keep their copies of the catalogue, which only a run that needs them pays for.
    pub fn copies_catalogue(&self) -> bool {
        self.loses_metadata() || (self.has_schemas && self.restores_metadata())
    }

    pub fn loses_metadata(&self) -> bool {
        self.faults.contains(&Fault::LoseMetadata)
    }

    fn into_rebuilt(mut self) -> Self {
        // These reach the store without a process that the rebuild would end.
        self.faults
            .retain(|fault| !matches!(fault, Fault::CopyMetadata | Fault::ChangeLimits | Fault::ChangeTopic));
        self.faults.extend([Fault::DrainStorage, Fault::KillBroker]);
        self.faults.extend(vec![Fault::LoseMetadata; self.faults.len() / 6 + 1]);
        Self { strikes: self.strikes.max(6), ..self }
    }

    fn into_doomed(mut self) -> Self {
        self.faults.retain(|fault| !fault.destroys_data());
        Self { is_doomed: true, retention: None, ..self }
    }

    fn draw_usual(dice: &mut Dice) -> Self {
        let (seats, write_quorum, ack_quorum) = match dice.index(10) {
            0..=5 => (3, 3, 2),
            6..=8 => (dice.within(4..=5), 3, 2),
            _ => dice.pick(&[(2, 2, 2), (3, 2, 2), (3, 3, 3), (4, 4, 2), (5, 5, 3)]),
        };
        let replication = Replication::new(seats, write_quorum, ack_quorum).expect("these are in order");
        let layout = Layout::draw(dice);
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
            storage_nodes: usize::from(seats.max(ack_quorum + 1)) + dice.pick(&[0, 0, 1, 2, layout.racks]),
            layout,
            topics: topics(dice.pick(&[1, 1, 2, 3])),
            retention: dice.chance(0.25).then(|| draw_retention(dice)),
            is_by_number: dice.chance(0.1),
            has_schemas: false,
            level: Level::NEWEST,
            tuning: draw_tuning(dice),
            pacing: Pacing::default(),
            request_cost: Duration::ZERO,
            reconcile: reconciler::Tuning {
                repair_after_seconds: dice.pick(&[0, 0, 1, 60]),
                repair_bytes_per_second: dice.pick(&[20_000, 1 << 30]),
                scrub_every_seconds: dice.pick(&[2, 3600, 3600]),
                scrub_bytes_per_second: dice.pick(&[200_000, 1 << 30]),
                sweep_every_seconds: dice.within(1..=3),
                ..Default::default()
            },
            weather: Weather::draw(dice),
            has_skew: dice.chance(0.5),
            job_micros_max: dice.scale(200..=30_000),
            unread_max: dice.pick(&[2, 10, usize::MAX, usize::MAX]),
            has_small_frames: dice.chance(0.2),
            lateness: dice.rate(0.3),
            metadata_flakiness: dice.rate(0.3),
            lease: dice.millis(500..=10_000),
            duration: if is_long { dice.millis(8_000..=40_000) } else { dice.millis(500..=6_000) },
            strikes: dice.scale(if is_long { 8..=60 } else { 2..=16 }) as u32,
            faults: Fault::iter()
                .filter(|&fault| {
                    !matches!(fault, Fault::RestoreMetadata | Fault::LoseMetadata)
                        && dice.chance(share_of_faults)
                })
                .collect(),
            drill: None,
            script: None,
            is_doomed: false,
            has_turnover: false,
            is_crowded: false,
            seekers: None,
            full_reserve: None,
            outage: None,
        }
    }
}

pub fn topics(count: usize) -> Vec<String> {
    (0..count).map(|topic| format!("persistent://{NAMESPACE}/t{topic}")).collect()
}

/// A storage node draws these anew at each start, since an operator may change any of them.
pub fn draw_store_settings(dice: &mut Dice, scenario: &Scenario) -> storage_engine::Settings {
    if matches!(
        scenario.drill,
        Some(
            Drill::Overload(_)
                | Drill::Sickness(_)
                | Drill::LateRack(_)
                | Drill::RepairPace
                | Drill::Sharing
                | Drill::ManyNodes
                | Drill::Regions
        )
    ) {
        // Tiny ones would be the bottleneck. These hold about as many seconds of the load as a real node's do.
        return storage_engine::Settings {
            journal_bytes: 2 << 20,
            segment_bytes: 64 << 10,
            buffer_bytes: 256 << 10,
            piece_bytes: 16 << 10,
            group_chunks: 64,
            run_bytes: 4 << 10,
            large_entry_bytes: 1 << 10,
            kept_percent: storage_engine::Settings::default().kept_percent,
            ..storage_engine::Settings::tiny()
        };
    }
    // A drill writes so much that with a file for every few entries, it would spend its time scrubbing ten thousand.
    let factor = if scenario.drill.is_some() { 64 } else { 1 };
    let drawn = storage_engine::Settings {
        reserve_bytes: scenario.full_reserve.unwrap_or(storage_engine::Settings::tiny().reserve_bytes),
        journal_bytes: factor * dice.scale(4 << 10..=64 << 10),
        segment_bytes: dice.scale(512..=4 << 10),
        block_bytes: dice.pick(&[64, 64, 256]),
        buffer_bytes: factor * dice.scale(200..=16 << 10),
        piece_bytes: dice.scale(100..=4 << 10),
        group_chunks: factor * dice.pick(&[1, 2, 4, 64]),
        run_bytes: dice.scale(20..=1 << 10),
        index_cache_bytes: factor * dice.scale(1..=16 << 10),
        sync_wait_micros: dice.pick(&[0, 1_000, 20_000]),
        ..storage_engine::Settings::tiny()
    };
    // A node keeps most of its segments, some, or hardly any.
    storage_engine::Settings { kept_percent: [10, 50, 85][drawn.run_bytes as usize % 3], ..drawn }
}

fn draw_retention(dice: &mut Dice) -> Retention {
    if dice.chance(0.15) {
        let backlog_bytes = Some(dice.scale(100..=5_000));
        return Retention { backlog_bytes, backlog_policy: BacklogPolicy::Hold, ..Retention::default() };
    }
    let keep_all =
        Retention { ttl_seconds: dice.chance(0.2).then(|| dice.within(1..=3)), ..Retention::default() };
    match dice.index(5 + usize::from(keep_all.ttl_seconds.is_some())) {
        0 | 1 => Retention { age_seconds: Some(dice.within(0..=3)), ..keep_all },
        2 | 3 => Retention { bytes: Some(dice.scale(1..=2_000)), ..keep_all },
        4 => {
            let limit = Some(dice.scale(100..=2_000));
            Retention { bytes: limit, backlog_bytes: limit, ..keep_all }
        }
        _ => keep_all,
    }
}

fn draw_tuning(dice: &mut Dice) -> Tuning {
    let (balance, forgets) = (dice.chance(0.5), dice.chance(0.2));
    let usual = TopicTuning::default();
    let mut memory = usual.clone();
    match dice.index(2) {
        _ if !forgets => {}
        0 => memory.producer_memory_seconds = 1,
        _ => memory.unread_receipts_max = dice.scale(1..=20) as usize,
    }
    let mut tiny_or = |tiny, usual: usize| if dice.chance(0.6) { dice.scale(tiny) as usize } else { usual };
    let unconfirmed_bytes = tiny_or(200..=20_000, 32 << 20);
    Tuning {
        unconfirmed_bytes,
        balance,
        large_shard_topics: 2,
        log: LogTuning {
            roll_bytes: tiny_or(200..=20_000, 1 << 30) as u64,
            roll_age_seconds: tiny_or(1..=5, 3600) as u64,
            announce_bytes: tiny_or(1..=1_000, 256 << 10) as u64,
            append_bytes: tiny_or(1..=1_000, 1 << 20),
            // With a tiny one, and a tiny age, lanes take and leave shared nodes throughout a run.
            node_bytes_per_second: 2 * unconfirmed_bytes as u64,
            ..LogTuning::default()
        },
        topics: TopicTuning {
            tail_cache_bytes: tiny_or(1..=4_000, usual.tail_cache_bytes),
            read_budget_bytes: tiny_or(100..=10_000, usual.read_budget_bytes),
            read_bytes: tiny_or(50..=2_000, usual.read_bytes as usize) as u32,
            unacked_entries_max: tiny_or(2..=50, usual.unacked_entries_max as usize) as u32,
            parked_entries_max: tiny_or(1..=20, usual.parked_entries_max),
            snapshot_gap_bytes: tiny_or(10..=1_000, usual.snapshot_gap_bytes),
            state_entry_bytes: tiny_or(16..=200, usual.state_entry_bytes),
            state_window_bytes: tiny_or(16..=1_000, usual.state_window_bytes),
            load_steps_per_turn: tiny_or(1..=100, usual.load_steps_per_turn),
            probe_millis: tiny_or(50..=1_000, usual.probe_millis as usize) as u64,
            retention_interval_millis: tiny_or(100..=1_000, usual.retention_interval_millis as usize) as u64,
            chunk_pause_seconds: 3,
            backlog_bytes_per_second: tiny_or(5_000..=100_000, usual.backlog_bytes_per_second as usize)
                as u64,
            delayed_entries_max: tiny_or(1..=10, usual.delayed_entries_max),
            ack_delay_millis: tiny_or(1..=1_000, usual.ack_delay_millis as usize) as u64,
            receipts_per_ping: tiny_or(1..=8, usual.receipts_per_ping as usize) as u32,
            ..memory
        },
        ..Tuning::default()
    }
}
