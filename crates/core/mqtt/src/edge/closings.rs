//! What the log says of the connections that a lane closes.
//!
//! An overload closes whole crowds for one reason, and is no fault of any of their devices. So such a reason gets one line for
//! its first connection, and then one in every ten seconds, which counts the others.

use std::collections::BTreeMap;
use std::time::Duration;

use budget::LogRate;
use ledger::Time;
use mqtt_proto::v5::DisconnectReasonCode as Code;

use super::Refusal;

const SUMMED_UP_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Closings {
    rate: LogRate,
    /// For each reason of an overload, when it last had a line, and how many connections it has closed since.
    crowds: BTreeMap<String, (Time, u64)>,
}

impl Closings {
    /// Notes a close, and returns whether it gets a line of its own.
    pub fn note(&mut self, refusal: &Refusal, now: Time) -> bool {
        if let Some((_, count)) = self.crowds.get_mut(&refusal.reason) {
            *count += 1;
            return false;
        }
        let has_line = self.rate.allows(now);
        if has_line && refusal.code == Code::ServerBusy as u8 {
            self.crowds.insert(refusal.reason.clone(), (now, 0));
        }
        has_line
    }

    /// Gives each count that is due its line to `say`.
    pub fn sum_up(&mut self, now: Time, mut say: impl FnMut(u64, &str)) {
        self.crowds.retain(|reason, (since, count)| {
            if now - *since >= SUMMED_UP_EVERY {
                if *count == 0 {
                    return false;
                }
                say(*count, reason);
                (*since, *count) = (now, 0);
            }
            true
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_counted_in_a_few_lines_and_hides_no_device_s_own_fault() {
        let (mut closings, mut lines, mut counts) = (Closings::default(), 0, Vec::new());
        let busy = Refusal::new(Code::ServerBusy, "busy");
        for second in 0..60 {
            let now = Time(0) + Duration::from_secs(second);
            closings.sum_up(now, |count, _| counts.push(count));
            lines += (0..1_000).filter(|_| second < 20 && closings.note(&busy, now)).count();
            assert!(closings.note(&Refusal::breach("bad packet"), now));
        }
        assert_eq!((lines, counts), (1, vec![9_999, 10_000]));
        assert!(closings.crowds.is_empty());
    }
}
