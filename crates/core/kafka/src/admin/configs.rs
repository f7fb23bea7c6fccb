//! A topic's settings in Kafka's words: DescribeConfigs and IncrementalAlterConfigs.
//!
//! Those that say what is kept become the topic's retention, and never keep less than was asked for. Those about Kafka's
//! own files and replicas mean nothing here, and are only remembered. Any other is refused.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use kafka_protocol::messages::incremental_alter_configs_request::AlterConfigsResource;
use kafka_protocol::messages::incremental_alter_configs_response::AlterConfigsResourceResponse;
use kafka_protocol::messages::{
    DescribeConfigsRequest, DescribeConfigsResponse, IncrementalAlterConfigsRequest,
    IncrementalAlterConfigsResponse,
};
use records::TopicName;
use serde_json::{Value, json};

use super::script::{Script, Scripts, own_topic};
use crate::call::Call;
use crate::context::Cx;
use crate::fault::{Fault, code_of};
use crate::frame::Head;
use crate::login::Login;
use crate::names::{text, whole_topic};

/// Each is kept among the topic's properties, under its name behind this.
const PREFIX: &str = "kafka.";
const POLICY: &str = "cleanup.policy";
const MILLIS: &str = "retention.ms";
const BYTES: &str = "retention.bytes";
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
const TOPIC_RESOURCE: i8 = 2;
/// Where a value comes from: the topic itself, or a default.
const SOURCES: (i8, i8) = (1, 5);

/// The settings that a topic has been given.
#[derive(Clone, Debug, Default)]
pub struct Configs(BTreeMap<String, String>);

impl Configs {
    fn of(properties: &Value) -> Self {
        let all = properties.as_object().into_iter().flatten();
        Self(
            all.filter_map(|(name, value)| Some((name.strip_prefix(PREFIX)?.into(), value.as_str()?.into())))
                .collect(),
        )
    }

    /// Without a value, it goes back to its default.
    pub fn set(&mut self, name: &str, value: Option<&str>) -> Result<(), Fault> {
        let is_fit = |value: &str| match name {
            POLICY => value.split(',').all(|policy| matches!(policy.trim(), "delete" | "compact")),
            MILLIS | BYTES => value.parse::<i64>().is_ok_and(|limit| limit >= -1),
            TIME_TYPE => value == "CreateTime",
            _ => {
                PASSED_OVER.iter().any(|start| name.starts_with(start))
                    && !name.contains(|it: char| it != '.' && !it.is_ascii_alphanumeric())
            }
        };
        match value {
            None => drop(self.0.remove(name)),
            Some(value) if is_fit(value) => drop(self.0.insert(name.into(), value.into())),
            Some(value) => {
                return Err(Fault::new(
                    Code::InvalidConfig,
                    format!("Ledgerline has nothing like {name}={value}"),
                ));
            }
        }
        Ok(())
    }

    pub fn properties(&self) -> Value {
        Value::Object(
            self.0.iter().map(|(name, value)| (format!("{PREFIX}{name}"), value.as_str().into())).collect(),
        )
    }

    /// Gives a topic the retention that these settings ask for, unless the `earlier` ones asked for the same.
    pub fn enforce(&self, earlier: &Self, topic: &TopicName) -> Script<()> {
        match self.retention() {
            wanted if wanted == earlier.retention() => Script::Done(Ok(())),
            None => Script::ask("DELETE", topic, "/retention", Value::Null).ignore(),
            Some((minutes, megabytes)) => {
                let body = json!({ "retentionTimeInMinutes": minutes, "retentionSizeInMB": megabytes });
                let (kept, topic) = (Script::ask("POST", topic, "/retention", body), topic.clone());
                // Otherwise the namespace's time to live would take what the topic is meant to keep.
                kept.then(move |_| {
                    Script::ask("POST", &topic, "/messageTTL?messageTTL=0", Value::Null).ignore()
                })
            }
        }
    }

    /// In minutes and in megabytes, where -1 is no limit. Without any, the namespace's holds.
    fn retention(&self) -> Option<(i64, i64)> {
        // Nothing is compacted away, which a consumer cannot tell from a cleaner that is slow.
        if self.0.get(POLICY).is_some_and(|policy| !policy.contains("delete")) {
            return Some((-1, -1));
        }
        let [millis, bytes] = [(MILLIS, 60_000), (BYTES, 1 << 20)].map(|(name, unit)| {
            let limit = self.0.get(name)?.parse::<i64>().ok()?;
            let in_units = limit.cast_unsigned().div_ceil(unit).max(1);
            Some(i32::try_from(in_units).ok().filter(|_| limit >= 0).map_or(-1, i64::from))
        });
        (millis.is_some() || bytes.is_some()).then(|| (millis.unwrap_or(-1), bytes.unwrap_or(-1)))
    }
}

/// A topic's own settings, and the retention that is in force whoever has set it.
fn read(topic: TopicName) -> Script<Vec<DescribeConfigsResourceResult>> {
    Script::ask("GET", &topic, "/properties", Value::Null).then(move |properties| {
        Script::ask("GET", &topic, "/retention?applied=true", Value::Null).then(move |applied| {
            let own = Configs::of(&properties);
            let limit = |field: &str, unit: i64| {
                applied[field].as_i64().filter(|&it| it >= 0).map_or(-1, |it| it.saturating_mul(unit))
            };
            let in_force = (limit("retentionTimeInMinutes", 1), limit("retentionSizeInMB", 1));
            let mut all =
                BTreeMap::from([(POLICY, "delete".to_owned()), (TIME_TYPE, "CreateTime".to_owned())]);
            all.extend(own.0.iter().map(|(name, value)| (name.as_str(), value.clone())));
            for (name, limit) in [
                (MILLIS, limit("retentionTimeInMinutes", 60_000)),
                (BYTES, limit("retentionSizeInMB", 1 << 20)),
            ] {
                if own.retention() != Some(in_force) || !all.contains_key(name) {
                    all.insert(name, limit.to_string());
                }
            }
            let described = all.into_iter().map(|(name, value)| {
                let source = if own.0.contains_key(name) { SOURCES.0 } else { SOURCES.1 };
                let described = DescribeConfigsResourceResult::default()
                    .with_name(text(name))
                    .with_value(Some(text(&value)));
                described.with_config_source(source).with_documentation(None)
            });
            Script::Done(Ok(described.collect()))
        })
    })
}

/// A broker has no settings that Kafka's tools would know.
pub fn describe(head: Head, request: DescribeConfigsRequest, login: &Login, _: &mut Cx) -> Box<dyn Call> {
    let scripts = request.resources.into_iter().map(|asked| {
        let script = match asked.resource_type {
            TOPIC_RESOURCE => whole_topic(login.namespace(), &asked.resource_name).map(read).into(),
            _ => Script::Done(Ok(Vec::new())),
        };
        (asked, script)
    });
    Scripts::boxed(scripts, move |done| {
        let results = done.into_iter().map(|(asked, outcome)| {
            let wanted = asked.configuration_keys.unwrap_or_default();
            let configs =
                outcome.iter().flatten().filter(|config| wanted.is_empty() || wanted.contains(&config.name));
            DescribeConfigsResult::default()
                .with_resource_type(asked.resource_type)
                .with_resource_name(asked.resource_name)
                .with_configs(configs.cloned().collect())
                .with_error_code(code_of(&outcome))
                .with_error_message(outcome.err().and_then(|fault| fault.message()))
        });
        head.answer(&DescribeConfigsResponse::default().with_results(results.collect()))
    })
}

fn alteration(topic: TopicName, asked: AlterConfigsResource, only_validates: bool) -> Script<()> {
    const SET: i8 = 0;
    const DELETE: i8 = 1;
    Script::ask("GET", &topic, "/properties", Value::Null).then(move |properties| {
        let earlier = Configs::of(&properties);
        let mut configs = earlier.clone();
        let changed = asked.configs.iter().try_for_each(|change| match change.config_operation {
            SET => configs.set(&change.name, change.value.as_deref()),
            DELETE => configs.set(&change.name, None),
            _ => Err(Fault::new(Code::InvalidRequest, "a setting can only be set whole, or deleted")),
        });
        if changed.is_err() || only_validates {
            return Script::Done(changed);
        }
        // The properties come last, so that a change which has failed half way is carried out when it is repeated.
        let mut script = configs.enforce(&earlier, &topic);
        for name in earlier.0.keys().filter(|name| !configs.0.contains_key(*name)) {
            let removal =
                Script::ask("DELETE", &topic, &format!("/properties?key={PREFIX}{name}"), Value::Null);
            script = script.then(|()| removal.ignore());
        }
        script.then(move |()| Script::ask("PUT", &topic, "/properties", configs.properties()).ignore())
    })
}

pub fn alter(
    head: Head,
    request: IncrementalAlterConfigsRequest,
    login: &Login,
    cx: &mut Cx,
) -> Box<dyn Call> {
    let scripts = request.resources.into_iter().map(|asked| {
        let topic = match asked.resource_type {
            TOPIC_RESOURCE => own_topic(&asked.resource_name, login, cx),
            _ => Err(Fault::new(Code::InvalidRequest, "only the settings of topics can be changed")),
        };
        let key = (asked.resource_type, asked.resource_name.clone());
        (key, topic.map(|topic| alteration(topic, asked, request.validate_only)).into())
    });
    Scripts::boxed(scripts, move |done| {
        let results = done.into_iter().map(|((kind, name), outcome)| {
            let result =
                AlterConfigsResourceResponse::default().with_resource_type(kind).with_resource_name(name);
            result
                .with_error_code(code_of(&outcome))
                .with_error_message(outcome.err().and_then(|fault| fault.message()))
        });
        head.answer(&IncrementalAlterConfigsResponse::default().with_responses(results.collect()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn retention(settings: &[(&str, &str)]) -> Result<Option<(i64, i64)>, Fault> {
        let mut configs = Configs::default();
        settings
            .iter()
            .try_for_each(|(name, value)| configs.set(name, Some(value)))
            .map(|()| configs.retention())
    }

    #[test]
    fn a_topic_never_keeps_less_than_was_asked_for() {
        assert_eq!(retention(&[("segment.bytes", "1")]), Ok(None));
        assert_eq!(retention(&[(MILLIS, "60001"), (BYTES, "0")]), Ok(Some((2, 1))));
        assert_eq!(retention(&[(MILLIS, "9223372036854775807")]), Ok(Some((-1, -1))));
        assert_eq!(retention(&[(POLICY, "compact"), (MILLIS, "1")]), Ok(Some((-1, -1))));
        assert_eq!(retention(&[(POLICY, "compact,delete"), (MILLIS, "1")]), Ok(Some((1, -1))));
        assert!(
            retention(&[(TIME_TYPE, "LogAppendTime")]).is_err()
                && retention(&[("remote.storage.enable", "true")]).is_err()
        );
    }
}
