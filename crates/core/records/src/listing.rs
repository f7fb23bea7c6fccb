//! Which of a namespace's topics a client is told of, and the bound on one answer.

use std::collections::BTreeMap;

use ledger::Revision;

use crate::catalogue::{Refusal, Selection};
use crate::pattern::Pattern;
use crate::{TopicName, TopicPath, partitions};

/// The largest answer that stock clients accept.
const ANSWER_BYTES_MAX: usize = 5 << 20;
/// What a name costs in a frame beyond its length.
const NAME_OVERHEAD: usize = 3;

/// A topic that came, grew or went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicEvent {
    /// The topic's name.
    pub path: TopicPath,
    /// Zero is not partitioned.
    pub partitions: u32,
    /// False if it was deleted.
    pub exists: bool,
}

/// What is known of a namespace's history after some revision.
pub enum Recent {
    /// All that happened up to `now`, in order.
    Events {
        /// The topics that came, grew or went.
        events: Vec<TopicEvent>,
        /// The revision after which to ask next.
        now: Revision,
    },
    /// That history is not kept, but all that follows `now` will be.
    Unknown {
        /// The revision after which to ask next.
        now: Revision,
    },
}

/// A selection, ready to be applied.
#[derive(Clone)]
pub struct Filter {
    /// What the client asked for.
    pub selection: Selection,
    /// Its pattern, if it has one that the broker can apply.
    pub pattern: Option<Pattern>,
}

impl Filter {
    /// What the paths of all the selected topics begin with. A non-persistent topic's path is not its name.
    pub fn path_prefix(&self) -> String {
        let namespace = format!("{}/", self.selection.namespace);
        let narrower = self.pattern.as_ref().map(Pattern::prefix);
        let narrower =
            narrower.filter(|prefix| prefix.starts_with(&namespace) && !self.selection.non_persistent);
        narrower.map_or(namespace, str::to_owned)
    }

    /// Adds the selected events to `names`.
    pub fn apply(&self, events: Vec<TopicEvent>, mut names: Names) -> Result<Names, Refusal> {
        // Matching leaves megabytes in a pattern that has many groups. They go with this copy, at the end of the step.
        let filter = self.clone();
        for event in events {
            // A pattern that matched a feed and its sources would get every message twice.
            let is_feed = event.partitions > 0 && crate::feed::is_feed(&event.path);
            let Some(name) = filter.name_of(&event.path).filter(|_| !is_feed) else { continue };
            for member in partitions::members(name.as_str(), event.partitions) {
                names.set(member, event.exists)?;
            }
        }
        Ok(names)
    }

    /// A topic's full name, if it is selected.
    fn name_of(&self, path: &str) -> Option<TopicName> {
        let name = TopicName::from_path(path).ok()?;
        let is_of_kind =
            if name.is_persistent() { self.selection.persistent } else { self.selection.non_persistent };
        (is_of_kind && self.pattern.as_ref().is_none_or(|pattern| pattern.selects(&name))).then_some(name)
    }
}

/// The names of one answer, which must fit in one frame, and whether each exists in the end.
#[derive(Default)]
pub struct Names {
    exists: BTreeMap<String, bool>,
    bytes: usize,
}

impl Names {
    fn set(&mut self, name: String, exists: bool) -> Result<(), Refusal> {
        self.bytes += name.len() + NAME_OVERHEAD;
        if self.bytes > ANSWER_BYTES_MAX {
            return Err(Refusal::OverLimit(format!(
                "the list of topics is longer than the {ANSWER_BYTES_MAX} bytes that one answer can hold; \
                 use a narrower pattern, or name the topics"
            )));
        }
        self.exists.insert(name, exists);
        Ok(())
    }

    /// The names that exist in the end, and those that do not, each in order.
    pub fn into_added_and_removed(self) -> (Vec<String>, Vec<String>) {
        let mut added = Vec::new();
        let mut removed = Vec::new();
        for (name, exists) in self.exists {
            if exists { added.push(name) } else { removed.push(name) }
        }
        (added, removed)
    }
}
