//! Telling a person that a command is still at work. It goes to standard error in whole lines, so it suits a log too.

use std::fmt::Display;
use std::time::{Duration, Instant};

const FIRST_AFTER: Duration = Duration::from_secs(3);
const THEN_EVERY: Duration = Duration::from_secs(10);

pub struct Waiting {
    began: Instant,
    next_after: Duration,
}

impl Waiting {
    pub fn begin() -> Self {
        Self { began: Instant::now(), next_after: FIRST_AFTER }
    }

    /// Says how things stand, if it is time to.
    pub fn report<T: Display>(&mut self, state: impl FnOnce() -> T) {
        let waited = self.began.elapsed();
        if waited >= self.next_after {
            self.next_after = waited + THEN_EVERY;
            eprintln!("After {} s: {}", waited.as_secs(), state());
        }
    }

    /// Reports the same state for as long as the work takes.
    pub async fn during<T>(state: &str, work: impl Future<Output = T>) -> T {
        let mut waiting = Self::begin();
        let report = async {
            loop {
                tokio::time::sleep(Duration::from_secs(1)).await;
                waiting.report(|| state);
            }
        };
        tokio::select! {
            outcome = work => outcome,
            never = report => never,
        }
    }
}
