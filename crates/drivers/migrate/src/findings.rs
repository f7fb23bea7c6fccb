//! What a migration cannot carry. Each such thing has a name, and stops the migration unless the operator leaves it by that name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

pub struct Findings {
    left: BTreeSet<String>,
    /// What each name stands for. A policy of topics can be found on many.
    found: Mutex<BTreeMap<String, BTreeSet<String>>>,
}

impl Findings {
    pub fn new(left: BTreeSet<String>) -> Self {
        Self { left, found: Mutex::default() }
    }

    pub fn is_left(&self, name: &str) -> bool {
        self.left.contains(name)
    }

    pub fn cannot_carry(&self, name: &str, what: String) {
        self.found.lock().expect("a panic ends the process").entry(name.into()).or_default().insert(what);
    }

    /// A line for each thing that has not been left.
    pub fn obstacles(&self) -> Vec<String> {
        self.lines(false)
            .into_iter()
            .map(|(name, what)| format!("{what}. To go without it, add --leave {name}"))
            .collect()
    }

    /// A line for each that has.
    pub fn left_behind(&self) -> Vec<String> {
        self.lines(true).into_iter().map(|(_, what)| what).collect()
    }

    fn lines(&self, is_left: bool) -> Vec<(String, String)> {
        let found = self.found.lock().expect("a panic ends the process");
        let line = |(name, all): (&String, &BTreeSet<String>)| {
            let more =
                if all.len() > 1 { format!(" (and {} more like it)", all.len() - 1) } else { String::new() };
            (name.clone(), format!("{}{more}", all.first().expect("a name is added with a finding")))
        };
        found.iter().filter(|(name, _)| self.is_left(name) == is_left).map(line).collect()
    }
}
