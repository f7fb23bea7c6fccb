//! Adding up what the lanes say that they write, so that they all choose their nodes by the same figure.

use std::collections::BTreeMap;

use ledger::protocol::Load;

use crate::ConnectionId;

/// The latest word of each open connection that has given one.
#[derive(Debug, Default)]
pub(crate) struct Loads(BTreeMap<ConnectionId, Load>);

impl Loads {
    /// Notes one lane's load, and returns the sum. A lane that has said nothing for a whole period has fallen quiet.
    pub fn add(&mut self, from: ConnectionId, load: Load) -> Load {
        self.0.insert(from, load);
        let recent = self.0.values().filter(|other| other.period >= load.period.saturating_sub(1));
        let peaks = self.0.values().filter(|other| other.period == load.period).map(|other| other.peak);
        Load {
            period: load.period,
            bytes_per_second: recent.map(|other| other.bytes_per_second).fold(0, u64::saturating_add),
            peak: peaks.max().unwrap_or(0),
        }
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peak_lasts_for_its_period_and_a_rate_for_one_more() {
        let load = |period, bytes_per_second, peak| Load { period, bytes_per_second, peak };
        let mut loads = Loads::default();
        loads.add(ConnectionId(1), load(5, 10, 70));
        let sums = [5, 6, 7].map(|period| loads.add(ConnectionId(2), load(period, 1, 20)));
        assert_eq!(sums, [load(5, 11, 70), load(6, 11, 20), load(7, 1, 20)]);
        loads.closed(ConnectionId(2));
        assert_eq!(loads.add(ConnectionId(1), load(7, 10, 0)), load(7, 10, 0));
    }
}
