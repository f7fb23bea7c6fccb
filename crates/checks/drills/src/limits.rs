//! The limits and figures that several scenes share.

use std::ops::Range;

use load_generator::Report;

use crate::cluster::Cluster;
use crate::load::Traffic;
use crate::score::Figure;

/// No topic may stall longer when a storage node fails, or through anything planned.
pub const BRIEF_STALL_SECONDS: f64 = 0.25;

/// What a lane's defaults allow it to hold, in MiB: the tail cache, reads from storage,
/// unconfirmed entries, and the queue of one storage node that has stopped reading.
const BROKER_BUFFERS_MIB: f64 = 64.0 + 128.0 + 32.0 + 128.0;

pub const SHARDS_LOST: &str = "ledgerline_broker_shards_lost_total";

/// A scene's own figures, after those that every scene has.
pub fn with_basics(
    cluster: &mut Cluster,
    report: &Report,
    traffic: &Traffic,
    own: impl IntoIterator<Item = Figure>,
) -> Vec<Figure> {
    let unverified = report.violations.count().max(report.verify().is_err().into());
    let basics = [
        Figure::at_most(
            "broken promises, or nodes that exited",
            unverified as f64 + cluster.casualties() as f64,
            0.0,
        ),
        Figure::shown("quiet publish p99, ms", report.publish_p99_ms(traffic.quiet())),
    ];
    basics.into_iter().chain(own).collect()
}

pub fn stall(report: &Report, limit_seconds: f64) -> Figure {
    Figure::at_most("worst stall, s", report.worst_stall_seconds(), limit_seconds)
}

pub fn gate(report: &Report, seconds: Range<u64>) -> [Figure; 2] {
    [
        Figure::at_most("publish p99, ms", report.publish_p99_ms(seconds.clone()), 10.0),
        Figure::at_most("delivery p99, ms", report.delivery_p99_ms(seconds), 25.0),
    ]
}

/// Measured from the first second, when the buffers are still all but empty.
pub fn broker_memory(report: &Report) -> Figure {
    let growth = report.peak_rss_bytes("broker", 0..u64::MAX) - report.peak_rss_bytes("broker", 0..1);
    Figure::at_most("growth of a broker's memory, MiB", (growth >> 20) as f64, BROKER_BUFFERS_MIB)
}
