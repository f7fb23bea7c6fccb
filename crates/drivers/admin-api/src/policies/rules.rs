//! The policies that are a plain value in a namespace's records.

use records::AutoCreation;
use records::partitions::PARTITIONS_MAX;
use serde::Deserialize;
use serde_json::json;

use super::policy::Policy;
use crate::failure::Failure;
use crate::input::{Lenient, from_json};
use crate::retention::{Kept, time_to_live, time_to_live_in};

pub const RETENTION: Policy = Policy {
    field: "retention_policies",
    path: Some("retention"),
    get: |settings| Kept::if_set(settings.retention),
    set: |value, settings, _| {
        Kept::unset(&mut settings.retention);
        if let Some(kept) = from_json::<Option<Kept>>(value)? {
            kept.check()?;
            kept.apply(&mut settings.retention);
        }
        Ok(())
    },
};

pub const TIME_TO_LIVE: Policy = Policy {
    field: "message_ttl_in_seconds",
    path: Some("messageTTL"),
    get: |settings| time_to_live_in(settings.retention),
    set: |value, settings, _| {
        settings.retention.ttl_seconds = from_json::<Option<i64>>(value)?.map_or(Ok(None), time_to_live)?;
        Ok(())
    },
};

pub const DEDUPLICATION: Policy = Policy {
    field: "deduplicationEnabled",
    path: Some("deduplication"),
    get: |settings| json!(settings.policies.deduplication),
    set: |value, settings, _| {
        settings.policies.deduplication = from_json(value)?;
        Ok(())
    },
};

/// Pulsar has no such policy.
pub const SKIP_PROTECTION: Policy = Policy {
    field: "skipProtectionEnabled",
    path: Some("skipProtection"),
    get: |settings| json!(settings.policies.skip_protection),
    set: |value, settings, _| {
        settings.policies.skip_protection = from_json(value)?;
        Ok(())
    },
};

/// Nor has it this one.
pub const MQTT_LEVELS: Policy = Policy {
    field: "mqttLevels",
    path: Some("mqttLevels"),
    get: |settings| json!(Some(settings.policies.mqtt_levels).filter(|&levels| levels > 0)),
    set: |value, settings, _| {
        settings.policies.mqtt_levels = from_json::<Option<u8>>(value)?.unwrap_or(0);
        Ok(())
    },
};

/// Nor this.
pub const UNMIXED_BATCHES: Policy = Policy {
    field: "unmixedBatches",
    path: Some("unmixedBatches"),
    get: |settings| json!(settings.policies.has_unmixed_batches.then_some(true)),
    set: |value, settings, _| {
        settings.policies.has_unmixed_batches = from_json::<Option<bool>>(value)?.unwrap_or(false);
        Ok(())
    },
};

pub const COMPATIBILITY: Policy = Policy {
    field: "schema_compatibility_strategy",
    path: Some("schemaCompatibilityStrategy"),
    get: |settings| settings.policies.compatibility.map_or(json!("UNDEFINED"), |rule| json!(rule)),
    set: |value, settings, _| {
        let is_unset = matches!(value.as_str(), Some("UNDEFINED" | ""));
        settings.policies.compatibility = if is_unset { None } else { from_json(value)? };
        Ok(())
    },
};

pub const SCHEMA_UPDATES: Policy = Policy {
    field: "is_allow_auto_update_schema",
    path: Some("isAllowAutoUpdateSchema"),
    get: |settings| json!(!settings.policies.schemas_are_fixed),
    set: |value, settings, _| {
        settings.policies.schemas_are_fixed = matches!(from_json(value)?, Some(Lenient(false)));
        Ok(())
    },
};

pub const AUTO_CREATION: Policy = Policy {
    field: "autoTopicCreationOverride",
    path: Some("autoTopicCreation"),
    get: |settings| {
        json!(settings.policies.auto_creation.map(|AutoCreation { is_allowed, partitions }| json!({
            "allowAutoTopicCreation": is_allowed,
            "topicType": if partitions == 0 { "non-partitioned" } else { "partitioned" },
            "defaultNumPartitions": (partitions > 0).then_some(partitions),
        })))
    },
    set: |value, settings, _| {
        settings.policies.auto_creation =
            from_json::<Option<Override>>(value)?.map(Override::rule).transpose()?;
        Ok(())
    },
};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Override {
    allow_auto_topic_creation: bool,
    topic_type: Option<TopicType>,
    default_num_partitions: Option<Lenient<u32>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum TopicType {
    Partitioned,
    /// Go sends an empty type when creation is not allowed.
    #[serde(alias = "")]
    NonPartitioned,
}

impl Override {
    fn rule(self) -> Result<AutoCreation, Failure> {
        let partitions = self.default_num_partitions.map_or(0, |Lenient(count)| count);
        match (self.topic_type.unwrap_or(TopicType::NonPartitioned), partitions) {
            (TopicType::Partitioned, 1..=PARTITIONS_MAX) | (TopicType::NonPartitioned, 0) => {
                Ok(AutoCreation { is_allowed: self.allow_auto_topic_creation, partitions })
            }
            (TopicType::Partitioned, _) => {
                Err(Failure::refused(format!("`defaultNumPartitions` must be from 1 to {PARTITIONS_MAX}")))
            }
            (TopicType::NonPartitioned, _) => {
                Err(Failure::refused("`defaultNumPartitions` needs the `topicType` partitioned"))
            }
        }
    }
}
