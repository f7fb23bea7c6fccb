//! The topics that a namespace has.

use std::collections::{BTreeMap, BTreeSet};

use migration::{Error, Result};
use serde_json::Value;

use crate::remote::Cluster;

const POLICY_LOG: &str = "__change_events";

/// All names are without the namespace.
#[derive(Default, PartialEq, Eq)]
pub struct Inventory {
    /// Topics without partitions, and each partition of the others.
    pub singles: BTreeSet<String>,
    pub partitioned: BTreeSet<String>,
    /// These hold no messages of their own, and are in neither of the other sets.
    pub feeds: BTreeSet<String>,
    /// The topic in which Pulsar keeps the other topics' policies, or its partitions.
    policy_logs: Vec<String>,
}

/// The partitioned topic that this name would be a partition of.
fn stem_of(name: &str) -> Option<&str> {
    name.rsplit_once("-partition-").filter(|(_, index)| index.parse::<u32>().is_ok()).map(|(stem, _)| stem)
}

/// Pulsar's brokers keep their own state in these.
fn is_internal(name: &str) -> bool {
    let name = stem_of(name).unwrap_or(name);
    name == POLICY_LOG
        || name.starts_with("__transaction_buffer_snapshot")
        || name.ends_with("__transaction_pending_ack")
}

impl Inventory {
    pub fn of(cluster: &Cluster) -> Result<Self> {
        let (namespace, is_ledgerline) = (&cluster.namespace, cluster.is_ledgerline()?);
        let prefix = format!("persistent://{namespace}/");
        let names = |path: String| -> Result<BTreeSet<String>> {
            match cluster.admin.get(&path)?.success()? {
                Value::Array(all) => Ok(all
                    .iter()
                    .filter_map(|it| Some(it.as_str()?.strip_prefix(&prefix)?.to_owned()))
                    .collect()),
                // A listing is sent as it is read, so it can break off.
                _ => Err(Error::Transient(format!("the {}'s answer to {path} is no list", cluster.side))),
            }
        };
        let with_internal = if is_ledgerline { "" } else { "?includeSystemTopic=true" };
        let mut singles = names(format!("persistent/{namespace}{with_internal}"))?;
        let mut partitioned = names(format!("persistent/{namespace}/partitioned"))?;
        let feeds = if is_ledgerline { names(format!("feeds/{namespace}"))? } else { BTreeSet::new() };
        let policy_logs =
            singles.iter().filter(|name| stem_of(name).unwrap_or(name) == POLICY_LOG).cloned().collect();
        singles.retain(|name| !is_internal(name) && !stem_of(name).is_some_and(|stem| feeds.contains(stem)));
        partitioned.retain(|name| !is_internal(name) && !feeds.contains(name));
        Ok(Self { singles, partitioned, feeds, policy_logs })
    }

    /// The topics that have ever had a policy of their own, or `None` if any may. To ask takes two dozen calls for each.
    pub fn with_policies(&self, cluster: &Cluster) -> Result<Option<BTreeSet<String>>> {
        if cluster.is_ledgerline()? {
            // An earlier release lacks the route.
            let listed = cluster
                .admin
                .get(&format!("operator/{}/topicsWithLimits", cluster.namespace))?
                .unless(&[501])?;
            return Ok(listed.and_then(|names| serde_json::from_value(names).ok()));
        }
        let (prefix, mut found) = (format!("persistent://{}/", cluster.namespace), BTreeSet::new());
        for log in &self.policy_logs {
            let Some(keys) = cluster.topic(log).keys()? else { return Ok(None) };
            found.extend(
                keys.iter().filter_map(|key| Some(self.whole(key.split_once(&prefix)?.1).to_owned())),
            );
        }
        Ok(Some(found))
    }

    pub fn has(&self, name: &str) -> bool {
        self.partitioned.contains(name) || self.singles.contains(name)
    }

    /// The name by which applications know a topic or a partition.
    pub fn whole<'a>(&self, single: &'a str) -> &'a str {
        stem_of(single).filter(|stem| self.partitioned.contains(*stem)).unwrap_or(single)
    }

    /// Every such name, with its topic or its partitions.
    pub fn wholes(&self) -> BTreeMap<String, Vec<String>> {
        let mut wholes: BTreeMap<_, Vec<_>> =
            self.partitioned.iter().map(|name| (name.clone(), Vec::new())).collect();
        for single in &self.singles {
            wholes.entry(self.whole(single).to_owned()).or_default().push(single.clone());
        }
        wholes
    }

    /// Forgets the topics that the operator leaves behind.
    pub fn leave(&mut self, is_left: impl Fn(&str) -> bool) {
        self.singles = self.singles.iter().filter(|single| !is_left(self.whole(single))).cloned().collect();
        self.partitioned.retain(|name| !is_left(name));
    }
}
