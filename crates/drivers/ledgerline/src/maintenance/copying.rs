//! How many bytes a drain has moved, by the storage nodes' metrics, and how long the rest may take.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use ledger::{NodeName, StorageRecord};
use metadata::{Client, cluster};

const MEASURE_EVERY: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Copying {
    began: Instant,
    measured_at: Option<Instant>,
    /// What the draining node held at first. Some of that is journal or deleted, so less is copied.
    held: Option<u64>,
    /// Each other node's counter, as it was last read.
    counters: BTreeMap<NodeName, u64>,
    copied: u64,
}

impl Copying {
    pub fn begin() -> Self {
        Self { began: Instant::now(), measured_at: None, held: None, counters: BTreeMap::new(), copied: 0 }
    }

    /// Asks the nodes, if it is time to. One that does not answer is left out.
    pub async fn measure(&mut self, etcd: &Client, draining: &str) {
        if self.measured_at.is_some_and(|at| at.elapsed() < MEASURE_EVERY) {
            return;
        }
        for (name, node) in cluster::storage_nodes(etcd).await.unwrap_or_default() {
            if name == draining {
                if self.held.is_none() {
                    self.held = metric(&node, "ledgerline_storage_stored_bytes").await;
                }
            } else if let Some(pulled) = metric(&node, "ledgerline_storage_pulled_bytes_total").await {
                self.copied +=
                    self.counters.insert(name, pulled).map_or(0, |before| pulled.saturating_sub(before));
            }
        }
        self.measured_at = Some(Instant::now());
    }

    pub fn describe(&self) -> String {
        let copied = format!("{} copied", ByteSize(self.copied));
        let Some(held) = self.held.filter(|&held| held > self.copied) else { return copied };
        let so_far = format!("{copied} of at most {}", ByteSize(held));
        if self.copied == 0 {
            return so_far;
        }
        let minutes =
            self.began.elapsed().as_secs_f64() / 60.0 * (held - self.copied) as f64 / self.copied as f64;
        format!("{so_far}, up to {} min left at this pace", minutes.ceil())
    }
}

async fn metric(node: &StorageRecord, wanted: &str) -> Option<u64> {
    let page = String::from_utf8(super::fetch(node, "/metrics?brief", PATIENCE).await.ok()?).ok()?;
    transport::status::series(&page).find_map(|(name, value)| (name == wanted).then_some(value as u64))
}
