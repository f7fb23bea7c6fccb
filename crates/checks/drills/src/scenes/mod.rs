//! What goes wrong in each drill, and what must hold when it does.

mod backlogs;
mod brokers;
mod clients;
mod departures;
mod fan_out;
mod fleet;
mod heirs;
mod maintenance;
mod refill;
mod repair;
mod shortage;
mod sickness;
mod silence;
mod storage;
mod upgrade;

use std::time::Duration;

use anyhow::Result;

use crate::score::Figure;
use crate::stage::Stage;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Scene {
    /// One broker of six, with 1,280 topics, is killed
    BrokerCrash,
    /// A broker with 12,000 topics is killed
    BigBrokerCrash,
    /// A broker of one core inherits 10,000 topics, and can carry nearly twice its new load
    Inheritance,
    /// The same, and it can only just carry that
    InheritanceWithoutSlack,
    /// A broker is stopped under Java's, Go's and Python's clients, which have default settings, and comes back
    CleanStop,
    /// A broker falls silent under those clients, which come through a gateway
    SilentBehindGateway,
    /// A zone is cut off for 15 s, and returns
    ZoneCutOff,
    /// All brokers are overloaded, and one runs only a fifth of the time
    StarvedInAnOverload,
    /// For a minute, three brokers of one core are offered over twice what they can take
    LongOverload,
    /// A broker freezes for 20 s
    BrokerFreeze,
    /// A broker falls silent under Java's, Go's and Python's clients, which have default settings and know one address
    SilentBroker,
    /// The same, and it was their door
    SilentDoor,
    /// The same with a whole zone, and with another a minute after that is back
    SilentZones,
    /// One packet in twenty is lost, and no shard may move
    PacketLoss,
    /// What the proxy and the doors cost
    OneAddress,
    /// A broker is stopped for 200 ms in every 222
    SlowBroker,
    /// A broker runs for 10 ms in every 100, as under a CPU quota
    StarvedBroker,
    /// A broker pauses for 3 s in every 8
    PausingBroker,
    /// After a power cut, one broker starts 20 s before the others
    EarlyBroker,
    /// Two disks of six take 200 ms over each sync
    TwoSlowDisks,
    /// All six do, and no shard may roll for it
    AllSlowDisks,
    /// For two minutes, all disks carry only half of the load
    HalfDisks,
    /// For two minutes, every sync takes 1.2 s
    SlowSyncs,
    /// For two minutes, one broker's link carries only half of its load
    HalfLink,
    /// A storage node is killed, and comes back after 10 s
    StorageCrash,
    /// A storage node freezes for 10 s
    StorageFreeze,
    /// A storage node runs only 20 ms in every 400, for 10 s
    StorageSlow,
    /// A storage node is killed among 1,024 busy shards on two lanes, and comes back
    StorageCrashAmongShards,
    /// Each storage node is stopped and started in turn, among as many
    StorageRestarts,
    /// One rack of storage falls silent for 15 s, just as all disks pause for 0.4 s
    SilentRack,
    /// Every node is stopped and started in turn
    RollingRestart,
    /// Every node goes from release 0.1.0 to this build, back and forward again, and the upgrade is finalized
    Upgrade,
    /// A broker and a storage node join, and the load evens out
    Growth,
    /// Six storage nodes join eighteen, and take their share of the writes
    StorageGrowth,
    /// A subscription reads a backlog far larger than memory
    CatchUp,
    /// A subscription on every topic comes back after 15 s
    ShortAbsence,
    /// An overload of twice the capacity ends, and its backlog drains
    Drain,
    /// One of two Key_Shared consumers hangs for 30 s
    HungConsumer,
    /// A subscription reads the backlog of a few slow topics, which lies among that of busy ones
    SlowBacklog,
    /// A storage node is lost for good, and after the repair another
    Repair,
    /// The same beside a disk that takes eight times as long
    RepairBesideSlowDisk,
    /// A zone's storage nodes come back with empty disks
    ZoneReturnsEmpty,
    /// A third more storage nodes join
    StorageJoins,
    /// For 30 s the load is over twice what the cluster can take
    Overload,
    /// The same, with all three brokers on one core
    OverloadOnOneCore,
    /// A subscription's consumers stop reading for 20 s
    StuckConsumer,
    /// Every client reconnects at once
    ReconnectStorm,
    /// One topic has 300 subscriptions
    ManySubscriptions,
    /// Each of a topic's three subscriptions has 2,000 consumers
    ManyConsumers,
    /// A broker is killed among 500,000 topics with three subscriptions each
    ManyTopicsCrash,
    /// A million quiet topics are listed and loaded
    QuietTopics,
    /// What a feed over 500,000 topics costs, beside subscriptions on 3,750
    FeedPrice,
    /// A service drains its backlog on a feed
    FeedBacklog,
    /// A broker is killed, and 12,500 vehicles return, each with its own TLS socket and a schema
    ReturningVehicles,
}

impl Scene {
    pub(super) fn play(self, stage: &Stage<'_>) -> Result<Vec<Figure>> {
        match self {
            Self::BrokerCrash => brokers::crash(stage, 6, 1280, 0.12),
            Self::BigBrokerCrash => brokers::crash(stage, 3, 12_000, 0.5),
            Self::Inheritance => heirs::inherit(stage, 50_000, 1.0),
            Self::InheritanceWithoutSlack => heirs::inherit(stage, 90_000, 3.0),
            Self::CleanStop => departures::clean_stop(stage),
            Self::SilentBehindGateway => departures::behind_a_gateway(stage),
            Self::ZoneCutOff => departures::zone_cut_off(stage),
            Self::StarvedInAnOverload => heirs::starved_in_an_overload(stage),
            Self::LongOverload => heirs::long_overload(stage),
            Self::BrokerFreeze => brokers::freeze(stage),
            Self::SilentBroker => silence::broker(stage, false),
            Self::SilentDoor => silence::broker(stage, true),
            Self::SilentZones => silence::zones(stage),
            Self::PacketLoss => silence::packet_loss(stage),
            Self::OneAddress => silence::price_of_one_address(stage),
            Self::SlowBroker => sickness::starved_broker(stage, Duration::from_millis(222)),
            Self::StarvedBroker => sickness::starved_broker(stage, Duration::from_millis(100)),
            Self::PausingBroker => sickness::pausing_broker(stage),
            Self::EarlyBroker => brokers::early(stage),
            Self::HalfDisks => shortage::half_disks(stage),
            Self::SlowSyncs => shortage::slow_syncs(stage),
            Self::HalfLink => shortage::half_link(stage),
            Self::TwoSlowDisks => sickness::slow_disks(stage, 2),
            Self::AllSlowDisks => sickness::slow_disks(stage, 6),
            Self::StorageCrash => storage::trouble(stage, storage::crash),
            Self::StorageFreeze => storage::trouble(stage, storage::freeze),
            Self::StorageSlow => storage::trouble(stage, storage::slow),
            Self::StorageCrashAmongShards => storage::crash_among_shards(stage),
            Self::StorageRestarts => storage::restarts(stage),
            Self::SilentRack => storage::silent_rack(stage),
            Self::RollingRestart => maintenance::rolling_restart(stage),
            Self::Upgrade => upgrade::forward_and_back(stage),
            Self::Growth => maintenance::growth(stage),
            Self::StorageGrowth => maintenance::storage_growth(stage),
            Self::CatchUp => backlogs::catch_up(stage),
            Self::ShortAbsence => backlogs::short_absence(stage),
            Self::Drain => backlogs::drain(stage),
            Self::HungConsumer => backlogs::hung_consumer(stage),
            Self::SlowBacklog => backlogs::slow_backlog(stage),
            Self::Repair => repair::repair(stage),
            Self::RepairBesideSlowDisk => refill::beside_a_slow_disk(stage),
            Self::ZoneReturnsEmpty => refill::zone_returns_empty(stage),
            Self::StorageJoins => refill::storage_joins(stage),
            Self::Overload => clients::overload(stage),
            Self::OverloadOnOneCore => clients::overload_on_one_core(stage),
            Self::StuckConsumer => clients::stuck_consumer(stage),
            Self::ManySubscriptions => fan_out::subscriptions(stage),
            Self::ManyConsumers => fan_out::consumers(stage),
            Self::ManyTopicsCrash => fleet::crash_among_subscriptions(stage),
            Self::QuietTopics => fleet::quiet_topics(stage),
            Self::FeedPrice => fleet::price_of_a_feed(stage),
            Self::FeedBacklog => fleet::feed_backlog(stage),
            Self::ReturningVehicles => fleet::returning_vehicles(stage),
            Self::ReconnectStorm => clients::reconnect_storm(stage),
        }
    }
}
