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

    /// Whether the operator does not want this topic. It is then noted as left behind.
    pub fn leaves_topic(&self, topic: &str) -> bool {
        // A topic may be called anything, such as `groups`, so its name alone could be left for something else.
        let name = format!("topic:{topic}");
        let is_left = self.is_left(&name);
        if is_left {
            self.cannot_carry(&name, format!("the topic {topic}"));
        }
        is_left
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_topic_is_left_only_as_a_topic() {
        let findings = Findings::new(["groups".into(), "topic:tables".into()].into());
        assert!(
            !findings.leaves_topic("groups")
                && findings.leaves_topic("tables")
                && !findings.is_left("tables")
        );
        assert_eq!(findings.left_behind(), ["the topic tables"]);
    }
}
