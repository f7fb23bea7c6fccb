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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_is_trusted_unless_half_of_all_are_behind_it() {
        assert_eq!(is_trusted(&[-60_000, -60_100, 5]), Some(false));
        assert_eq!(is_trusted(&[-60_000]), Some(false));
        assert_eq!(is_trusted(&[-60_000, -2000]), Some(true));
        assert_eq!(is_trusted(&[60_000, 60_000]), Some(true));
        assert_eq!(is_trusted(&[]), None);
    }
}
