//! Logging a name that a caller chose, without letting callers fill the log or the memory.

use std::collections::BTreeSet;
use std::sync::Mutex;

const NAMES_MAX: usize = 256;
const NAME_CHARS_MAX: usize = 100;

/// The names that have been logged. Once it is full, no more are.
#[derive(Debug, Default)]
pub struct LoggedOnce(Mutex<BTreeSet<String>>);

impl LoggedOnce {
    /// One that has seen no name.
    pub const fn new() -> Self {
        Self(Mutex::new(BTreeSet::new()))
    }

    /// Returns the name, cut to a length that is fit for a log, if it should be logged now.
    pub fn first_time(&self, name: &str) -> Option<String> {
        let name: String = name.chars().take(NAME_CHARS_MAX).collect();
        let mut logged = self.0.lock().expect("nothing panics while it holds the lock");
        (logged.len() < NAMES_MAX && logged.insert(name.clone())).then_some(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_name_is_logged_once_and_only_so_many_are() {
        let once = LoggedOnce::new();
        assert_eq!(once.first_time(&"é".repeat(9_000)), Some("é".repeat(NAME_CHARS_MAX)));
        let logged = (0..9_000).filter_map(|number| once.first_time(&(number / 2).to_string()));
        assert!(logged.eq((0..NAMES_MAX - 1).map(|number| number.to_string())));
    }
}
