//! The subscriptions that a first partition has lost.
//!
//! One that it has never had is meant for single partitions. One that it has lost may still be the whole topic's, so a growth
//! copies it. The names are kept in a Bloom filter, which stays small, and errs only towards a needless copy.

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

const WORDS: u64 = 2048;

/// A set of names that may seem to have more than were put into it. The state ledger stores it as it is: the words that
/// are not zero, in the order of their numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerNames(Vec<(u16, u64)>);

impl FormerNames {
    pub(crate) fn of(name: &str) -> Self {
        let mut names = Self::default();
        names.add(&Self(bits_of(name).into()));
        names
    }

    /// Whether no name has been put into it.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// True of every name that was put into it. Among 10,000, it is also true of one other name in a hundred.
    pub fn may_have(&self, name: &str) -> bool {
        bits_of(name).iter().all(|&(word, bit)| self.find(word).is_ok_and(|place| self.0[place].1 & bit != 0))
    }

    pub(crate) fn add(&mut self, others: &Self) {
        for &(word, bits) in &others.0 {
            match self.find(word) {
                Ok(place) => self.0[place].1 |= bits,
                Err(place) => self.0.insert(place, (word, bits)),
            }
        }
    }

    fn find(&self, word: u16) -> Result<usize, usize> {
        self.0.binary_search_by_key(&word, |&(number, _)| number)
    }
}

fn bits_of(name: &str) -> [(u16, u64); 3] {
    let hash = SipHasher13::new().hash(name.as_bytes());
    [hash, hash >> 20, hash >> 40].map(|part| ((part / 64 % WORDS) as u16, 1 << (part % 64)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a hundred strangers.
    fn mistaken_among(count: usize) -> usize {
        let mut names = FormerNames::default();
        for worker in (0..count).map(|number| format!("worker-{number}")) {
            names.add(&FormerNames::of(&worker));
            assert!(names.may_have(&worker));
        }
        (0..100).filter(|number| names.may_have(&format!("stranger-{number}"))).count()
    }

    #[test]
    fn thousands_of_former_subscriptions_are_taken_for_no_other() {
        assert_eq!(mistaken_among(3_000), 0);
    }

    #[test]
    #[should_panic(expected = "a growth would copy these")]
    fn known_issue_any_number_of_former_subscriptions_are_taken_for_no_other() {
        assert_eq!(mistaken_among(50_000), 0, "a growth would copy these");
    }
}
