//! Finding out that a producer has no batch left to send before one that its topic finds ahead.
//!
//! A client may send a new batch to a new owner while an earlier one is still open at the old. But Java's, librdkafka and
//! franz-go all *resend* from their oldest open batch on, and only once that has had its answer. So a batch that one
//! connection keeps resending, with no earlier one in between, is the oldest. See `journal/kafka-sequences.md`.

use message::Series;
use probe::Bug;

/// One refusal would do, unless the client changed its mind about the partition's owner between two resends.
const REFUSALS_NEEDED: u8 = 2;

/// The first batch that has been found ahead, and how often.
#[derive(Debug, Default)]
pub struct OldestBatch(Option<(Series, u8)>);

impl OldestBatch {
    /// The series under which a batch that has just come goes to the topic.
    pub fn on_arrival(&mut self, series: Series) -> Series {
        self.0.take_if(|(held, _)| !is_at_or_after(series, *held));
        let is_oldest = self.0.is_some_and(|(held, refusals)| held == series && refusals >= REFUSALS_NEEDED);
        Series { is_oldest: is_oldest && !probe::planted(Bug::UnknownProducerStaysUnknown), ..series }
    }

    pub fn on_answer(&mut self, series: Series, is_ahead: bool) {
        let series = Series { is_oldest: false, ..series };
        match &mut self.0 {
            _ if !is_ahead => self.0 = None,
            Some((held, refusals)) if *held == series => *refusals = refusals.saturating_add(1),
            Some((held, _)) if is_at_or_after(series, *held) && series.first != held.first => {}
            _ => self.0 = Some((series, 1)),
        }
    }
}

/// Sequence numbers have 31 bits, and wrap.
fn is_at_or_after(series: Series, other: Series) -> bool {
    (series.producer, series.epoch) == (other.producer, other.epoch)
        && series.first.wrapping_sub(other.first) & (1 << 30) == 0
}
