//! A topic's settings in Kafka's words: DescribeConfigs and IncrementalAlterConfigs.
//!
//! [`records::kafka_settings`] says what they mean. A change is one request, so it cannot be carried out in part.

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
use records::kafka_settings::{self, Changes};
use records::{Notes, TopicName};
use serde_json::{Value, json};

use super::script::{Script, Scripts, own_topic, partitions_of};
use crate::call::Call;
use crate::context::Cx;
use crate::fault::{Fault, code_of};
use crate::frame::Head;
use crate::login::Login;
use crate::names::{text, whole_topic};

const TOPIC_RESOURCE: i8 = 2;
/// Where a value comes from: the topic itself, or a default.
const SOURCES: (i8, i8) = (1, 5);

/// The settings of a request, each with its value, or with none if it is to be deleted.
pub fn changes_in<'a>(
    settings: impl Iterator<Item = Result<(&'a str, Option<&'a str>), Fault>>,
) -> Result<Changes, Fault> {
    let settings = settings.map(|it| it.map(|(name, value)| (name.into(), value.map(Into::into))));
    let changes = Changes(settings.collect::<Result<_, _>>()?);
    changes.check().map_err(|unfit| Fault::new(Code::InvalidConfig, unfit.to_string()))?;
    Ok(changes)
}

/// A topic's own settings, and the retention that is in force whoever has set it.
fn read(topic: TopicName) -> Script<Vec<DescribeConfigsResourceResult>> {
    Script::ask("GET", &topic, "/properties", Value::Null).then(move |properties| {
        Script::ask("GET", &topic, "/retention?applied=true", Value::Null).then(move |applied| {
            let mut properties: Notes = serde_json::from_value(properties).unwrap_or_default();
            // Anything can be put among the properties, but no string of the protocol is longer.
            properties.retain(|name, value| i16::try_from(name.len().max(value.len())).is_ok());
            let in_force =
                ["retentionTimeInMinutes", "retentionSizeInMB"].map(|it| applied[it].as_i64().unwrap_or(-1));
            let described =
                kafka_settings::describe(&properties, in_force).into_iter().map(|(name, (value, is_own))| {
                    DescribeConfigsResourceResult::default()
                        .with_name(text(name))
                        .with_value(Some(text(&value)))
                        .with_config_source(if is_own { SOURCES.0 } else { SOURCES.1 })
                        .with_documentation(None)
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

fn alteration(
    topic: TopicName,
    asked: AlterConfigsResource,
    only_validates: bool,
) -> Result<Script<()>, Fault> {
    const SET: i8 = 0;
    const DELETE: i8 = 1;
    let changes =
        changes_in(asked.configs.iter().map(|it| match (it.config_operation, it.value.as_deref()) {
            (SET, value @ Some(_)) => Ok((it.name.as_str(), value)),
            (DELETE, _) => Ok((it.name.as_str(), None)),
            _ => {
                Err(Fault::new(Code::InvalidRequest, "a setting can only be given a whole value, or deleted"))
            }
        }))?;
    Ok(match only_validates {
        true => partitions_of(&topic).ignore(),
        false => Script::ask("POST", &topic, "/kafkaSettings", json!(changes)).ignore(),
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
        (key, topic.and_then(|topic| alteration(topic, asked, request.validate_only)).into())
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
