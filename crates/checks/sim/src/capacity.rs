//! Disks and links that carry only so many bytes a second. They have no limit until a drill sets one.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::Time;

/// One disk, or the outgoing side of one machine's link.
///
/// It has several *flows*, such as connections. Each keeps its order, and those that are busy share the rate equally, as
/// they do under TCP. So a heartbeat waits behind its own connection's queue, and not behind that of another.
#[derive(Debug, Default)]
pub struct Pipe {
    pub bytes_per_second: Option<f64>,
    /// All that it has been given.
    pub bytes: u64,
    /// Until when each busy flow is.
    busy_until: BTreeMap<usize, Time>,
    /// When it will have carried all that it has been given.
    idle_at: Time,
}

impl Pipe {
    /// How long after `now` these bytes will have passed.
    pub fn carry(&mut self, now: Time, flow: usize, bytes: u64) -> Duration {
        self.bytes += bytes;
        let Some(rate) = self.bytes_per_second else { return Duration::ZERO };
        self.busy_until.retain(|_, until| *until > now);
        let start = *self.busy_until.entry(flow).or_insert(now);
        let end = start + Duration::from_secs_f64(bytes as f64 * self.busy_until.len() as f64 / rate);
        // A flow that ends soon leaves its share to the others, so the pipe never idles while anything waits.
        self.idle_at = self.idle_at.max(now) + Duration::from_secs_f64(bytes as f64 / rate);
        let end = end.min(self.idle_at);
        self.busy_until.insert(flow, end);
        end - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_flows_share_the_rate_and_a_quiet_one_passes_their_queues() {
        let mut pipe = Pipe { bytes_per_second: Some(1000.0), ..Pipe::default() };
        let last = (0..300).map(|number| pipe.carry(Time(0), number % 3, 10)).max().unwrap();
        assert_eq!(last.as_millis(), 3000);
        assert_eq!(pipe.carry(Time(0), 3, 10).as_millis(), 40);
    }
}
