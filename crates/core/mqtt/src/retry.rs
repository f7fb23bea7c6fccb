//! When to ask again, since any note may be lost.

use std::time::Duration;

use ledger::Time;

/// A connection ends if a shard leaves it without an answer for this long. It may be this broker that is cut off.
pub const PATIENCE: Duration = Duration::from_secs(30);
/// The same for a question of which the shard keeps saying that it waits its turn. Another connection would wait at the same
/// place, and cost a handshake besides. There is a limit only because a device that is left unread may have died unnoticed.
pub const PATIENCE_IN_A_QUEUE: Duration = Duration::from_secs(300);
/// A question is repeated after a third of the time that it has waited, within these bounds.
const REPEAT: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));

/// Since when a question has been unanswered, and when it was last asked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retry(Option<(Time, Time)>);

impl Retry {
    /// Whether to ask now, for the first time or again. If so, that is noted.
    pub fn is_due(&mut self, now: Time) -> bool {
        let Some((since, asked)) = &mut self.0 else {
            self.begin(now);
            return true;
        };
        let is_due = now - *asked >= ((now - *since) / 3).clamp(REPEAT.0, REPEAT.1);
        if is_due {
            probe::reached("devices: a note is repeated");
            *asked = now;
        }
        is_due
    }

    /// Notes that something has been asked, unless an earlier question is still unanswered.
    pub fn begin(&mut self, now: Time) {
        self.0.get_or_insert((now, now));
    }

    /// An answer has come.
    pub fn end(&mut self) {
        self.0 = None;
    }

    pub fn is_idle(&self) -> bool {
        self.0.is_none()
    }

    pub fn waited(&self, now: Time) -> Duration {
        self.0.map_or(Duration::ZERO, |(since, _)| now - since)
    }
}
