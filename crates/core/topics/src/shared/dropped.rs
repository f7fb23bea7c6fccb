//! What a lane has dropped, by the name of the subscription and its namespace.

use std::collections::BTreeMap;
use std::sync::Arc;

use smol_str::SmolStr;

use crate::api::census::OTHER;
use crate::api::{DropReason, Drops, Loss};

/// Clients choose the names, so beyond this many the rest are counted together.
const NAMES_MAX: usize = 200;
/// Stands for all the readers of a namespace, whose names are mostly drawn at random.
const READERS: &str = "(readers)";

/// A namespace, and the name that subscriptions have in it.
pub type Service = (SmolStr, SmolStr);

/// What has been dropped from the subscriptions of one name.
#[derive(Clone, Copy, Debug, Default)]
pub struct DropTotals {
    /// The exact counts of entries.
    pub entries: Drops,
    /// The estimates of their messages.
    pub messages: Drops,
}

/// Counters since the lane started. A clone shares them until the next count.
#[derive(Clone, Debug, Default)]
pub struct DropCounts(Arc<BTreeMap<Service, DropTotals>>);

impl DropCounts {
    /// Those that have had a drop.
    pub fn iter(&self) -> impl Iterator<Item = (&Service, DropTotals)> {
        self.0.iter().map(|(service, drops)| (service, *drops))
    }

    pub(crate) fn count(&mut self, namespace: &str, name: Option<&SmolStr>, reason: DropReason, loss: Loss) {
        let counts = Arc::make_mut(&mut self.0);
        let mut service = (namespace.into(), name.cloned().unwrap_or(READERS.into()));
        if counts.len() >= NAMES_MAX && !counts.contains_key(&service) {
            service = (OTHER.into(), OTHER.into());
        }
        let totals = counts.entry(service).or_default();
        totals.entries.count(reason, loss.entries);
        totals.messages.count(reason, loss.messages);
    }
}
