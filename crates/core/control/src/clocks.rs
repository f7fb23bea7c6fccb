//! Whether a broker may drop messages by its wall clock.
//!
//! A clock that is fast would delete them early. No clock is ever corrected, since the others may be the wrong ones, and
//! to keep a message too long loses nothing.
//!
//! Nodes that are silent count among all. A machine that is cut off would otherwise be borne out by its own other nodes.

/// A clock may be so many milliseconds ahead of another.
const LEAD_MILLIS_MAX: i64 = 10_000;

/// Whether most clocks, with its own, are not far behind the machine's. It is given how many milliseconds each other node's
/// is ahead, if that has answered. `None` if too few have, so that the last verdict stands.
pub fn is_trusted(others_ahead: &[Option<i64>]) -> Option<bool> {
    let answers = others_ahead.iter().flatten();
    let (behind, agreeing): (Vec<i64>, Vec<i64>) = answers.partition(|&&ahead| ahead < -LEAD_MILLIS_MAX);
    if behind.len() > agreeing.len() {
        return Some(false);
    }
    (!agreeing.is_empty() && 2 * agreeing.len() >= others_ahead.len()).then_some(true)
}

/// How many milliseconds the machine's clock is behind at least half of all clocks, its own among them. It is negative if
/// the clock is ahead. Of all that the silent nodes leave possible, it is the nearest to the `earlier` figure.
pub fn lag_millis(others_ahead: &[Option<i64>], earlier: i64) -> i64 {
    let mut all: Vec<_> = others_ahead.iter().map(|ahead| ahead.unwrap_or(earlier)).chain([0]).collect();
    all.sort_unstable();
    all[all.len() / 2]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answers(ahead: &[i64], silent: usize) -> Vec<Option<i64>> {
        ahead.iter().copied().map(Some).chain(vec![None; silent]).collect()
    }

    #[test]
    fn a_clock_lags_only_behind_half_of_all() {
        let lag = |ahead: &[i64]| lag_millis(&answers(ahead, 0), 0);
        assert_eq!(lag(&[30_000, 30_010, 90_000]), 30_010);
        assert_eq!([&[90_000, 0][..], &[-30_000, -30_000], &[]].map(lag), [0, -30_000, 0]);
    }

    #[test]
    fn a_clock_is_trusted_unless_half_of_all_are_behind_it() {
        let verdict = |ahead: &[i64]| is_trusted(&answers(ahead, 0));
        assert_eq!(verdict(&[-60_000, -60_100, 5]), Some(false));
        assert_eq!(verdict(&[-60_000]), Some(false));
        assert_eq!(verdict(&[-60_000, -2000]), Some(true));
        assert_eq!(verdict(&[60_000, 60_000]), Some(true));
        assert_eq!(verdict(&[]), None);
    }

    #[test]
    fn a_minority_that_answers_changes_nothing() {
        assert_eq!(is_trusted(&answers(&[0], 2)), None);
        assert_eq!(is_trusted(&answers(&[0, -60_000], 2)), None);
        assert_eq!(is_trusted(&answers(&[0, 0], 2)), Some(true));
        assert_eq!(lag_millis(&answers(&[0], 3), 30_000), 30_000);
        assert_eq!(lag_millis(&answers(&[90_000], 3), 0), 0);
    }
}
