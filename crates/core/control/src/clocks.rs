//! By which wall clock a broker goes.
//!
//! A clock that is fast would delete messages early, and one that is slow would date them so that the next owner does. So a
//! broker follows the other nodes if most of the clocks agree with each other, and not with its own.

/// Clocks that differ by no more than so many milliseconds agree.
pub const AGREEMENT_MILLIS: u64 = 1000;

/// What to add to the machine's clock, given how many milliseconds each other node's is ahead of it. `None` if no majority agree.
pub fn correction(others_ahead: &[i64]) -> Option<i64> {
    let mut all = [others_ahead, &[0]].concat();
    all.sort_unstable();
    let has_majority = |candidate: &i64| {
        2 * all.iter().filter(|ahead| ahead.abs_diff(*candidate) <= AGREEMENT_MILLIS).count() > all.len()
    };
    [0, all[all.len() / 2]].into_iter().find(has_majority).filter(|_| !others_ahead.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_that_agrees_overrules_a_clock() {
        assert_eq!(correction(&[-60_000, -60_100, -59_900]), Some(-59_900));
        assert_eq!(correction(&[60_000, 60_000]), Some(60_000));
        assert_eq!(correction(&[400, 500, 60_000]), Some(0));
        assert_eq!(correction(&[60_000, 60_000, 10]), None);
        assert_eq!(correction(&[60_000, 90_000, 120_000]), None);
        assert_eq!(correction(&[60_000]), None);
        assert_eq!(correction(&[]), None);
    }
}
