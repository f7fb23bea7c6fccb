//! A topic's settings in Kafka's words. Those that say what is kept become its [`Retention`], and never keep less than
//! was asked for. Those about Kafka's own files and replicas are only remembered. Any other is refused.
//!
//! **The retention is the only record of what a topic keeps.** The settings are remembered among the topic's properties, but a
//! remembered limit that an operator has overridden is never told or written again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Notes, Retention};

/// Each is kept among the topic's properties, under its name behind this.
const PREFIX: &str = "kafka.";
const POLICY: &str = "cleanup.policy";
const TIME_TYPE: &str = "message.timestamp.type";
/// What the names of the settings begin with that change nothing here.
const PASSED_OVER: [&str; 19] = [
    "compression.",
    "delete.retention.ms",
    "file.delete.delay.ms",
    "flush.",
    "follower.replication.",
    "index.interval.bytes",
    "leader.replication.",
    "local.retention.",
    "max.compaction.lag.ms",
    "max.message.bytes",
    "message.downconversion.enable",
    "message.format.version",
    "message.timestamp.",
    "min.cleanable.dirty.ratio",
    "min.compaction.lag.ms",
    "min.insync.replicas",
    "preallocate",
    "segment.",
    "unclean.leader.election.enable",
];

/// One of the two limits.
struct Limit {
    name: &'static str,
    /// It is rounded up to a minute or a megabyte, as the admin API shows it. This is that much in Kafka's unit.
    step: u64,
    /// The same in the retention's unit.
    own_step: u64,
    field: fn(&mut Retention) -> &mut Option<u64>,
}

const LIMITS: [Limit; 2] = [
    Limit { name: "retention.ms", step: 60_000, own_step: 60, field: |it| &mut it.age_seconds },
    Limit { name: "retention.bytes", step: 1 << 20, own_step: 1 << 20, field: |it| &mut it.bytes },
];

impl Limit {
    /// A setting in whole steps, where -1 is no limit.
    fn steps_in(&self, value: &str) -> i64 {
        let steps = value.parse::<u64>().ok().map(|limit| limit.div_ceil(self.step).max(1));
        steps.and_then(|steps| i32::try_from(steps).ok()).map_or(-1, i64::from)
    }

    fn of(&self, value: &str) -> Option<u64> {
        u64::try_from(self.steps_in(value)).map_or(Retention::LIFTED, |steps| Some(steps * self.own_step))
    }
}

/// A setting that cannot be taken.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("Ledgerline has nothing like {0}={1}")]
pub struct Unfit(String, String);

/// Settings by their names. One without a value goes back to its default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes(pub BTreeMap<String, Option<String>>);

impl Changes {
    /// Refuses a setting that would not do what it says.
    pub fn check(&self) -> Result<(), Unfit> {
        let is_fit = |name: &str, value: &str| match name {
            POLICY => value.split(',').all(|policy| matches!(policy.trim(), "delete" | "compact")),
            TIME_TYPE => value == "CreateTime",
            _ if LIMITS.iter().any(|it| it.name == name) => {
                value.parse::<i64>().is_ok_and(|limit| limit >= -1)
            }
            _ => {
                PASSED_OVER.iter().any(|start| name.starts_with(start))
                    && !name.contains(|it: char| it != '.' && !it.is_ascii_alphanumeric())
            }
        };
        let mut set = self.0.iter().filter_map(|(name, value)| Some((name, value.as_ref()?)));
        set.find(|(name, value)| !is_fit(name, value))
            .map_or(Ok(()), |(name, value)| Err(Unfit(name.clone(), value.clone())))
    }

    /// Changes a topic's properties and its own retention. A limit that is not named stays as it is.
    pub fn apply(&self, properties: &mut Notes, own: &mut Retention) {
        let kept_all = keeps_all(properties);
        for (name, value) in &self.0 {
            match value {
                Some(value) => properties.insert(key_of(name), value.clone()),
                None => properties.remove(&key_of(name)),
            };
        }
        let (names, keeps_all) = (|name| self.0.contains_key(name), keeps_all(properties));
        for limit in &LIMITS {
            let (field, wanted) =
                ((limit.field)(own), setting(properties, limit.name).and_then(|it| limit.of(it)));
            if names(limit.name) {
                // While the policy keeps everything, a limit is only remembered.
                *field = if keeps_all { Retention::SUSPENDED } else { wanted };
            } else if names(POLICY) && keeps_all && !Retention::is_lifted(*field) {
                // What returns when that policy ends is what held until now, whoever had set it.
                match field.map(|own| own.div_ceil(limit.own_step).saturating_mul(limit.step)) {
                    _ if *field == wanted => None,
                    Some(value) => properties.insert(key_of(limit.name), value.to_string()),
                    None => properties.remove(&key_of(limit.name)),
                };
                *field = Retention::SUSPENDED;
            } else if kept_all && !keeps_all && *field == Retention::SUSPENDED {
                *field = wanted;
            }
        }
        if !names(POLICY) && !LIMITS.iter().any(|limit| names(limit.name)) {
            return;
        }
        if has_say(properties) {
            // Otherwise the namespace's time to live would take what the topic is meant to keep.
            own.ttl_seconds = own.ttl_seconds.or(Retention::WAIVED);
        } else {
            for limit in [&mut own.age_seconds, &mut own.bytes, &mut own.ttl_seconds] {
                limit.take_if(|limit| Some(*limit) == Retention::WAIVED);
            }
        }
    }

    /// The retention of a new topic, which gets these settings among its properties. Given one limit, it has no other.
    pub fn create(&self, properties: &mut Notes) -> Retention {
        let mut own = Retention::default();
        self.apply(properties, &mut own);
        let (given, others): (Vec<_>, Vec<_>) =
            LIMITS.iter().partition(|it| setting(properties, it.name).is_some());
        if !given.is_empty() {
            others.iter().for_each(|limit| *(limit.field)(&mut own) = Retention::WAIVED);
        }
        own
    }
}

/// Each setting with its value, and whether it is the topic's own. The limits `in_force` are minutes and megabytes, or -1.
pub fn describe(properties: &Notes, in_force: [i64; 2]) -> BTreeMap<&str, (String, bool)> {
    let mut all =
        BTreeMap::from([(POLICY, ("delete".into(), false)), (TIME_TYPE, ("CreateTime".into(), false))]);
    all.extend(
        properties.iter().filter_map(|(key, value)| Some((key.strip_prefix(PREFIX)?, (value.clone(), true)))),
    );
    for (limit, steps) in LIMITS.iter().zip(in_force) {
        let remembered = setting(properties, limit.name);
        if !remembered.is_some_and(|it| limit.steps_in(it) == steps || (keeps_all(properties) && steps < 0)) {
            let value = if steps < 0 { -1 } else { steps.saturating_mul(limit.step.cast_signed()) };
            all.insert(limit.name, (value.to_string(), remembered.is_some()));
        }
    }
    all
}

fn key_of(name: &str) -> String {
    format!("{PREFIX}{name}")
}

fn setting<'a>(properties: &'a Notes, name: &str) -> Option<&'a str> {
    properties.get(&key_of(name)).map(String::as_str)
}

/// Nothing is compacted away, which a consumer cannot tell from a cleaner that is slow.
fn keeps_all(properties: &Notes) -> bool {
    setting(properties, POLICY).is_some_and(|policy| !policy.contains("delete"))
}

/// Whether any of the settings says what is kept.
fn has_say(properties: &Notes) -> bool {
    keeps_all(properties) || LIMITS.iter().any(|limit| setting(properties, limit.name).is_some())
}

#[cfg(test)]
mod tests;
