//! All of a topic but its messages and its subscriptions: its partitions, its properties and its own policies.

use std::collections::BTreeMap;

use migration::{Error, Leg, Result};
use serde_json::{Value, json};

use crate::findings::Findings;
use crate::inventory::Inventory;
use crate::policies::{is_unset, with_advice};
use crate::remote::{Cluster, GROUP_PREFIX, escaped, is_compacted, strings_of};

/// By the last part of their routes.
const CARRIED: &[&str] = &[
    "compactionThreshold",
    "deduplicationEnabled",
    "dispatchRate",
    "maxConsumers",
    "maxConsumersPerSubscription",
    "maxProducers",
    "maxSubscriptionsPerTopic",
    "maxUnackedMessagesOnConsumer",
    "messageTTL",
    "publishRate",
    "retention",
    "schemaValidationEnforced",
    "subscriptionDispatchRate",
];

/// Only Pulsar has these.
const NOT_CARRIED: &[&str] = &[
    "autoSubscriptionCreation",
    "backlogQuotaMap",
    "delayedDelivery",
    "entryFilters",
    "inactiveTopicPolicies",
    "maxMessageSize",
    "maxUnackedMessagesOnSubscription",
    "replication",
    "schemaCompatibilityStrategy",
    "subscribeRate",
    "subscriptionTypesEnabled",
];

pub struct Outline {
    /// 0 if it has none.
    partitions: u64,
    properties: BTreeMap<String, String>,
    policies: BTreeMap<&'static str, Value>,
}

fn partitions_of(cluster: &Cluster, name: &str, inventory: &Inventory) -> Result<u64> {
    if !inventory.partitioned.contains(name) {
        return Ok(0);
    }
    let count = cluster.topic(name).get("partitions")?["partitions"].as_u64();
    count.ok_or_else(|| {
        Error::Refused(format!("the {} does not say how many partitions it has", cluster.side))
    })
}

/// The policies that are set on a topic.
fn policies_of(
    cluster: &Cluster,
    name: &str,
    may_have_policies: bool,
) -> Result<BTreeMap<&'static str, Value>> {
    let (path, is_ledgerline, mut policies) =
        (cluster.topic(name).path, cluster.is_ledgerline()?, BTreeMap::new());
    let only_pulsars = if is_ledgerline { &[] } else { NOT_CARRIED };
    // Ledgerline keeps that limit with the topic's state, and not with its other policies.
    let may_be_set =
        |&&policy: &&&str| may_have_policies || (is_ledgerline && policy == "maxUnackedMessagesOnConsumer");
    for &policy in CARRIED.iter().chain(only_pulsars).filter(may_be_set) {
        // Pulsar answers 405 if topics' policies are turned off, and an old one 404 to a policy that it lacks.
        let value = cluster.admin.get(&format!("{path}/{policy}"))?.unless(&[404, 405])?.unwrap_or_default();
        if !is_unset(&value) && (policy != "schemaValidationEnforced" || value != false) {
            policies.insert(policy, value);
        }
    }
    Ok(policies)
}

pub fn note_table(topic: &str, findings: &Findings) {
    findings.cannot_carry("tables", format!("the table of the compacted topic {topic}. Its log is carried, but lacks the keys that retention has taken"));
}

pub fn note_group(group: &str, topic: &str, findings: &Findings) {
    findings.cannot_carry(
        "groups",
        format!("the offsets of Kafka's consumer group {group}, which reads {topic}"),
    );
}

impl Outline {
    /// Notes in `findings` what cannot be carried. `singles` are the topic itself or its partitions.
    pub fn read(
        source: &Cluster,
        name: &str,
        singles: &[String],
        may_have_policies: bool,
        inventory: &Inventory,
        findings: &Findings,
    ) -> Result<Self> {
        for single in singles {
            let topic = source.topic(single);
            let state = topic.get("internalStats")?;
            if is_compacted(&state) {
                note_table(name, findings);
            }
            let cursors = state["cursors"].as_object().into_iter().flatten();
            for group in cursors.filter_map(|(cursor, _)| cursor.strip_prefix(GROUP_PREFIX)) {
                if source.is_ledgerline()? {
                    note_group(group, name, findings);
                }
            }
            if topic.is_terminated(&state)? {
                findings.cannot_carry("terminated", format!("that the topic {name} is terminated"));
            }
        }
        let topic = source.topic(name);
        let mut policies = policies_of(source, name, may_have_policies)?;
        policies.retain(|policy, value| {
            let is_carried = CARRIED.contains(policy) && !findings.is_left(policy);
            if !is_carried {
                findings.cannot_carry(
                    policy,
                    format!("the policy {policy} of the topic {name}, which is {value}"),
                );
            }
            is_carried
        });
        let properties = own_properties(&topic.get("properties")?);
        Ok(Self { partitions: partitions_of(source, name, inventory)?, properties, policies })
    }

    /// Fails if the target has a topic of this name that cannot become this one. Returns how many partitions that has.
    pub fn fit(&self, target: &Cluster, name: &str, present: &Inventory) -> Result<Option<u64>> {
        if !present.has(name) {
            return Ok(None);
        }
        let (wanted, found) = (self.partitions, partitions_of(target, name, present)?);
        if found > wanted || (found == 0 && wanted > 0) {
            return Err(Error::Refused(format!(
                "it has {wanted} partitions on the source and {found} on the target; delete it there"
            )));
        }
        Ok(Some(found))
    }

    /// Creates or grows the topic on the target, with its properties and no policies. `may_have_policies` is about the target.
    pub fn build(
        &self,
        target: &Cluster,
        name: &str,
        present: &Inventory,
        may_have_policies: bool,
        findings: &Findings,
    ) -> Result<()> {
        let (admin, path, count) = (&target.admin, target.topic(name).path, json!(self.partitions));
        // A conflict means that an earlier try has succeeded.
        match self.fit(target, name, present)? {
            None if self.partitions == 0 => _ = admin.put(&path, &Value::Null)?.unless(&[409])?,
            None => _ = admin.put(&format!("{path}/partitions"), &count)?.unless(&[409])?,
            Some(found) if found < self.partitions => {
                _ = admin.post(&format!("{path}/partitions?force=true"), &count)?.success()?
            }
            Some(_) => {}
        }
        if (0..self.partitions).any(|index| !present.singles.contains(&format!("{name}-partition-{index}"))) {
            admin.post(&format!("{path}/createMissedPartitions"), &Value::Null)?.success()?;
        }
        if present.has(name) {
            let (topic, found) = (target.topic(name), policies_of(target, name, may_have_policies)?);
            lift(target, name, found.into_keys().filter(|it| CARRIED.contains(it) && !findings.is_left(it)))?;
            let found = own_properties(&topic.get("properties")?);
            for key in found.keys().filter(|key| !self.properties.contains_key(*key)) {
                admin.delete(&format!("{path}/properties?key={}", escaped(key)))?.success()?;
            }
            if found == self.properties {
                return Ok(());
            }
        } else {
            // It is better to hear now than in the pause that the target refuses one.
            self.enforce(target, name)?;
            lift(target, name, self.policies.keys().copied())?;
        }
        if !self.properties.is_empty() {
            admin.put(&format!("{path}/properties"), &json!(self.properties))?.success()?;
        }
        Ok(())
    }

    /// Puts its policies into force on the target, where it has been built.
    pub fn enforce(&self, target: &Cluster, name: &str) -> Result<()> {
        let (admin, path) = (&target.admin, target.topic(name).path);
        for (&policy, value) in &self.policies {
            let answer = match policy {
                "messageTTL" => admin.post(&format!("{path}/{policy}?{policy}={value}"), &Value::Null),
                _ => admin.post(&format!("{path}/{policy}"), value),
            };
            answer?.success().map_err(|error| with_advice(error, policy))?;
        }
        Ok(())
    }
}

fn lift<'a>(target: &Cluster, name: &str, policies: impl Iterator<Item = &'a str>) -> Result<()> {
    let (admin, path) = (&target.admin, target.topic(name).path);
    for policy in policies {
        let answer = match policy {
            "schemaValidationEnforced" => admin.post(&format!("{path}/{policy}"), &json!(false)),
            _ => admin.delete(&format!("{path}/{policy}")),
        };
        answer?.success().map_err(|error| with_advice(error, policy))?;
    }
    Ok(())
}

/// A topic's properties, without the notes of migrations.
fn own_properties(all: &Value) -> BTreeMap<String, String> {
    strings_of(all).into_iter().filter(|(key, _)| !key.starts_with(Leg::PROPERTY)).collect()
}
