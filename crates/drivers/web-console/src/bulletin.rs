//! What a broker tells a survey beyond its metrics: alerts, the busiest topics, the backlogs and its takeovers.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use lane::{LaneStats, Timeline};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use topics::TopTen;
use topics::census::Lag;

use crate::lock::lock;

const TIMELINES_KEPT: usize = 2048;
/// The control thread writes a bulletin, and must soon be back at etcd's replies.
const TIMELINES_AT_ONCE: usize = 256;

pub trait Lanes: Send + Sync + 'static {
    /// The statistics that each lane last published. It must not wait for the lanes.
    fn stats(&self) -> Vec<LaneStats>;
}

#[derive(Default, Serialize, Deserialize)]
pub struct Bulletin {
    pub alerts: Vec<String>,
    pub leaders: TopTen,
    /// Each with its namespace and its name.
    pub services: Vec<(SmolStr, SmolStr, Lag)>,
    pub timelines: Vec<Arc<Timeline>>,
    /// How many timelines to skip next time.
    pub seen: usize,
}

/// A broker's latest takeovers, and how many came before those.
#[derive(Clone, Default)]
pub struct Timelines(Arc<Mutex<(VecDeque<Arc<Timeline>>, usize)>>);

impl Timelines {
    pub fn push(&self, timeline: Timeline) {
        let (kept, dropped) = &mut *lock(&self.0);
        kept.push_back(timeline.into());
        if kept.len() > TIMELINES_KEPT {
            kept.pop_front();
            *dropped += 1;
        }
    }

    pub(crate) fn after(&self, seen: usize) -> (Vec<Arc<Timeline>>, usize) {
        let (kept, dropped) = &*lock(&self.0);
        let skipped = seen.saturating_sub(*dropped).min(kept.len());
        let fresh: Vec<_> = kept.range(skipped..).take(TIMELINES_AT_ONCE).cloned().collect();
        let seen = dropped + skipped + fresh.len();
        (fresh, seen)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn golden_bulletin() {
        let mut golden = golden::Golden::new(formats::NODE_API, "bulletin");
        golden.heading("GET /console/bulletin");
        golden
            .json::<super::Bulletin>(transport::json::encode, |json| transport::json::decode(json).unwrap());
        golden.check();
    }
}
