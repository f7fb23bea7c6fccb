//! What goes wrong in each drill, and what must hold when it does.

mod backlogs;
mod brokers;
mod clients;
mod maintenance;
mod repair;
mod storage;

use anyhow::Result;

use crate::score::Figure;
use crate::stage::Stage;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Scene {
    /// A broker with 1,200 topics is killed
    BrokerCrash,
    /// A broker with 12,000 topics is killed
    BigBrokerCrash,
    /// A broker freezes for 20 s
    BrokerFreeze,
    /// A storage node is killed, and comes back after 10 s
    StorageCrash,
    /// A storage node freezes for 10 s
    StorageFreeze,
    /// A storage node runs only 20 ms in every 400, for 10 s
    StorageSlow,
    /// Every node is stopped and started in turn
    RollingRestart,
    /// A broker and a storage node join, and the load evens out
    Growth,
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
    /// For 30 s the load is over twice what the cluster can take
    Overload,
    /// The same, with all three brokers on one core
    OverloadOnOneCore,
    /// A subscription's consumers stop reading for 20 s
    StuckConsumer,
    /// Every client reconnects at once
    ReconnectStorm,
}

impl Scene {
    pub(super) fn play(self, stage: &Stage<'_>) -> Result<Vec<Figure>> {
        match self {
            Self::BrokerCrash => brokers::crash(stage, 1200, 0.25),
            Self::BigBrokerCrash => brokers::crash(stage, 12_000, 0.5),
            Self::BrokerFreeze => brokers::freeze(stage),
            Self::StorageCrash => storage::trouble(stage, storage::crash),
            Self::StorageFreeze => storage::trouble(stage, storage::freeze),
            Self::StorageSlow => storage::trouble(stage, storage::slow),
            Self::RollingRestart => maintenance::rolling_restart(stage),
            Self::Growth => maintenance::growth(stage),
            Self::CatchUp => backlogs::catch_up(stage),
            Self::ShortAbsence => backlogs::short_absence(stage),
            Self::Drain => backlogs::drain(stage),
            Self::HungConsumer => backlogs::hung_consumer(stage),
            Self::SlowBacklog => backlogs::slow_backlog(stage),
            Self::Repair => repair::repair(stage),
            Self::Overload => clients::overload(stage),
            Self::OverloadOnOneCore => clients::overload_on_one_core(stage),
            Self::StuckConsumer => clients::stuck_consumer(stage),
            Self::ReconnectStorm => clients::reconnect_storm(stage),
        }
    }
}
