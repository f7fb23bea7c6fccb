//! When some work will end, if it goes on as it has lately.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const LATELY: Duration = Duration::from_secs(120);

/// How much was left, at each time.
#[derive(Default)]
pub struct Forecast(VecDeque<(Instant, u64)>);

impl Forecast {
    pub fn note(&mut self, now: Instant, left: u64) {
        // What came before the most was left is of work that had not begun, or had not all been found.
        if self.0.front().is_some_and(|&(_, most)| left >= most) {
            self.0.clear();
        }
        self.0.push_back((now, left));
        while self.0.front().is_some_and(|&(then, _)| now - then > LATELY) {
            self.0.pop_front();
        }
    }

    /// `None` if nothing has been done lately.
    pub fn seconds_left(&self) -> Option<f64> {
        self.seconds_for(self.0.back()?.1, Duration::ZERO)
    }

    /// How long so much more work will take. `None` too if the work has been watched for less than `at_least`.
    pub fn seconds_for(&self, work: u64, at_least: Duration) -> Option<f64> {
        let (&(then, before), &(now, left)) = self.0.front().zip(self.0.back())?;
        (left < before && now - then >= at_least)
            .then(|| (now - then).as_secs_f64() * work as f64 / (before - left) as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_the_wait_before_the_work_nor_a_stall_makes_a_false_promise() {
        let (mut forecast, start) = (Forecast::default(), Instant::now());
        let mut after = |seconds, left| {
            forecast.note(start + Duration::from_secs(seconds), left);
            forecast.seconds_left()
        };
        assert_eq!([after(0, 100), after(60, 100)], [None; 2]);
        assert_eq!([after(70, 90), after(80, 80)], [Some(90.0), Some(80.0)]);
        assert_eq!([after(150, 80), after(210, 80)], [Some(360.0), None]);
    }
}
