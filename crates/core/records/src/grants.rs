//! What administrators have granted to roles, by Pulsar's calls. A role is the subject of a token.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::TopicName;
use crate::partitions::whole_of;

/// What each role may do.
pub type Roles = BTreeMap<String, BTreeSet<Action>>;

/// The grants of one namespace, which a secured cluster enforces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grants {
    /// Those on all its topics.
    pub namespace: Roles,
    /// Those on one topic, by its full name.
    pub topics: BTreeMap<String, Roles>,
}

/// Pulsar's actions. All but the first two are for things that Ledgerline does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum Action {
    Produce,
    Consume,
    Functions,
    Sources,
    Sinks,
    Packages,
}

/// Whether the topic with the full name `name` is `topic`, or one of its partitions.
pub fn is_part_of(name: &str, topic: &TopicName) -> bool {
    name == topic.as_str() || whole_of(name) == Some(topic.as_str())
}

impl Grants {
    /// About how much room they take in the store.
    pub fn bytes(&self) -> usize {
        let of =
            |roles: &Roles| roles.iter().map(|(role, actions)| role.len() + actions.len() + 2).sum::<usize>();
        of(&self.namespace)
            + self.topics.iter().map(|(topic, roles)| topic.len() + 2 + of(roles)).sum::<usize>()
    }
}
