//! How many messages a lane has dropped, by the name of the subscription and its namespace.

use std::collections::BTreeMap;
use std::sync::Arc;

use smol_str::SmolStr;

use crate::api::census::OTHER;
use crate::api::{DropReason, Drops};

/// Clients choose the names, so beyond this many the rest are counted together.
const NAMES_MAX: usize = 200;
/// Stands for all the readers of a namespace, whose names are mostly drawn at random.
const READERS: &str = "(readers)";

/// A namespace, and the name that subscriptions have in it.
pub type Service = (SmolStr, SmolStr);

/// Counters since the lane started. A clone shares them until the next count.
#[derive(Clone, Debug, Default)]
pub struct DropCounts(Arc<BTreeMap<Service, Drops>>);

impl DropCounts {
    /// Those that have had a drop.
    pub fn iter(&self) -> impl Iterator<Item = (&Service, Drops)> {
        self.0.iter().map(|(service, drops)| (service, *drops))
    }

    pub(crate) fn count(
        &mut self,
        namespace: &str,
        name: Option<&SmolStr>,
        reason: DropReason,
        messages: u64,
    ) {
        let counts = Arc::make_mut(&mut self.0);
        let mut service = (namespace.into(), name.cloned().unwrap_or(READERS.into()));
        if counts.len() >= NAMES_MAX && !counts.contains_key(&service) {
            service = (OTHER.into(), OTHER.into());
        }
        let count = &mut counts.entry(service).or_default()[reason];
        *count = count.saturating_add(messages);
    }
}
