//! The racks that are nearest to the clients.
//!
//! Home is only a preference: its brokers come first in each order of succession, and the balancer brings shards back to
//! them. Any other broker takes over when none of them can. It is a setting and no record, so brokers may disagree about
//! it for a while. Like any stale view, that costs time and nothing else.

use smol_str::SmolStr;

/// The racks whose brokers own the shards while they can. Without any, all brokers are alike.
#[derive(Clone, Debug, Default)]
pub struct Home {
    racks: Vec<SmolStr>,
    far_rack: Option<SmolStr>,
}

impl Home {
    /// The home that has the racks with these names.
    pub fn of(racks: &[impl AsRef<str>]) -> Self {
        let racks = racks.iter().filter_map(|rack| ledger::racks::named(Some(rack.as_ref()))).collect();
        Self { racks, far_rack: None }
    }

    /// A far rack is never at home, even if no rack is named as that.
    #[must_use]
    pub fn without(self, far_rack: Option<SmolStr>) -> Self {
        Self { far_rack, ..self }
    }

    /// Whether no rack is preferred.
    pub fn is_everywhere(&self) -> bool {
        self.racks.is_empty() && self.far_rack.is_none()
    }

    /// Whether there is a home, and a node in this rack is outside it.
    pub fn excludes(&self, rack: Option<&SmolStr>) -> bool {
        let is_unnamed = !self.racks.is_empty() && rack.is_none_or(|rack| !self.racks.contains(rack));
        is_unnamed || (rack.is_some() && rack == self.far_rack.as_ref())
    }
}
