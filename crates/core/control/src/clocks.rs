//! Whether a broker may drop messages by its wall clock.
//!
//! A clock that is fast would delete them early. No clock is ever corrected, since the others may be the wrong ones, and
//! to keep a message too long loses nothing.

/// A clock may be so many milliseconds ahead of another.
const LEAD_MILLIS_MAX: i64 = 10_000;

/// Whether most clocks, with its own, are not far behind the machine's. It is given how many milliseconds each other node's
/// is ahead. `None` if no node has answered.
pub fn is_trusted(others_ahead: &[i64]) -> Option<bool> {
    let behind = others_ahead.iter().filter(|&&ahead| ahead < -LEAD_MILLIS_MAX).count();
    (!others_ahead.is_empty()).then_some(2 * behind <= others_ahead.len())
}

/// How many milliseconds the machine's clock is behind at least half of all clocks, its own among them. It is negative if
/// the clock is ahead.
pub fn lag_millis(others_ahead: &[i64]) -> i64 {
    let mut all = [others_ahead, &[0]].concat();
    all.sort_unstable();
    all[all.len() / 2]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_lags_only_behind_half_of_all() {
        assert_eq!(lag_millis(&[30_000, 30_010, 90_000]), 30_010);
        assert_eq!([&[90_000, 0][..], &[-30_000, -30_000], &[]].map(lag_millis), [0, -30_000, 0]);
    }

    #[test]
    fn a_clock_is_trusted_unless_half_of_all_are_behind_it() {
        assert_eq!(is_trusted(&[-60_000, -60_100, 5]), Some(false));
        assert_eq!(is_trusted(&[-60_000]), Some(false));
        assert_eq!(is_trusted(&[-60_000, -2000]), Some(true));
        assert_eq!(is_trusted(&[60_000, 60_000]), Some(true));
        assert_eq!(is_trusted(&[]), None);
    }
}
