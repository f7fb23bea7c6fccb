//! CreateTopics, CreatePartitions and DeleteTopics. A topic that is created here is partitioned, so that it can grow.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::create_partitions_response::CreatePartitionsTopicResult;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::create_topics_response::CreatableTopicResult;
use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreatePartitionsResponse, CreateTopicsRequest, CreateTopicsResponse,
    DeleteTopicsRequest, DeleteTopicsResponse,
};
use records::TopicName;
use serde_json::{Value, json};

use super::configs::changes_in;
use super::script::{Script, Scripts, own_topic, partitions_of};
use crate::call::Call;
use crate::context::Cx;
use crate::fault::{Fault, code_of};
use crate::frame::Head;
use crate::login::Login;

pub fn create(head: Head, request: CreateTopicsRequest, login: &Login, cx: &mut Cx) -> Box<dyn Call> {
    let scripts = request.topics.iter().map(|asked| {
        let script =
            own_topic(&asked.name, login, cx).and_then(|topic| creation(topic, asked, request.validate_only));
        (asked.name.clone(), script.into())
    });
    Scripts::boxed(scripts, move |done| {
        let results = done.into_iter().map(|(name, outcome)| {
            let result = CreatableTopicResult::default().with_name(name).with_error_code(code_of(&outcome));
            result.with_error_message(outcome.err().and_then(|fault| fault.message()))
        });
        head.answer(&CreateTopicsResponse::default().with_topics(results.collect()))
    })
}

/// Every topic has the cluster's number of copies, so a replication factor and an assignment of replicas are passed over.
fn creation(topic: TopicName, asked: &CreatableTopic, only_validates: bool) -> Result<Script<()>, Fault> {
    if records::feed::is_feed(topic.as_str()) {
        let reason = "that ending is a feed's; create it with `ledgerline feeds create`";
        return Err(Fault::new(Code::InvalidTopicException, reason));
    }
    let partitions = match asked.num_partitions {
        -1 => asked.assignments.len().max(1),
        count @ 1.. => count as usize,
        _ => return Err(Fault::new(Code::InvalidPartitions, "a topic needs a partition")),
    };
    let settings = changes_in(asked.configs.iter().map(|it| Ok((it.name.as_str(), it.value.as_deref()))))?;
    if only_validates {
        return Ok(partitions_of(&topic).finally(|found| {
            Script::Done(match found {
                Ok(_) => Err(Code::TopicAlreadyExists.into()),
                Err(fault) if fault.code() == Code::UnknownTopicOrPartition.code() => Ok(()),
                Err(fault) => Err(fault),
            })
        }));
    }
    // In two requests it could be left keeping less than its creator believes, whose next attempt would find it there.
    let body = json!({ "partitions": partitions, "kafkaSettings": settings });
    Ok(Script::ask("PUT", &topic, "/partitions", body).ignore())
}

pub fn grow(head: Head, request: CreatePartitionsRequest, login: &Login, cx: &mut Cx) -> Box<dyn Call> {
    let only_validates = request.validate_only;
    let scripts = request.topics.iter().map(|asked| {
        let count = asked.count;
        let growth = |topic: TopicName| {
            partitions_of(&topic).then(move |had| {
                let refuse = |reason: String| Script::Done(Err(Fault::new(Code::InvalidPartitions, reason)));
                match had {
                    0 => refuse(format!("{topic} was created without partitions, and cannot be given any")),
                    _ if i128::from(count) <= had.into() => {
                        // A growth that has failed after listing its partitions is finished by its repeat.
                        let rest = match i128::from(count) == had.into() && !only_validates {
                            true => Script::ask("POST", &topic, "/partitions", count.into()).ignore(),
                            false => Script::Done(Ok(())),
                        };
                        rest.then(move |()| refuse(format!("{topic} has {had} partitions already")))
                    }
                    _ if only_validates => Script::Done(Ok(())),
                    _ => Script::ask("POST", &topic, "/partitions", count.into()).ignore(),
                }
            })
        };
        (asked.name.clone(), own_topic(&asked.name, login, cx).map(growth).into())
    });
    Scripts::boxed(scripts, move |done| {
        let results = done.into_iter().map(|(name, outcome)| {
            let result =
                CreatePartitionsTopicResult::default().with_name(name).with_error_code(code_of(&outcome));
            result.with_error_message(outcome.err().and_then(|fault| fault.message()))
        });
        head.answer(&CreatePartitionsResponse::default().with_results(results.collect()))
    })
}

/// As in Kafka, a topic goes whoever is using it.
pub fn delete(head: Head, request: DeleteTopicsRequest, login: &Login, cx: &mut Cx) -> Box<dyn Call> {
    let scripts = request.topic_names.iter().map(|name| {
        let deletion = |topic: TopicName| {
            partitions_of(&topic).then(move |count| {
                let rest = if count == 0 { "?force=true" } else { "/partitions?force=true" };
                Script::ask("DELETE", &topic, rest, Value::Null).ignore()
            })
        };
        (name.clone(), own_topic(name, login, cx).map(deletion).into())
    });
    Scripts::boxed(scripts, move |done| {
        let results = done.into_iter().map(|(name, outcome)| {
            DeletableTopicResult::default().with_name(Some(name)).with_error_code(code_of(&outcome))
        });
        head.answer(&DeleteTopicsResponse::default().with_responses(results.collect()))
    })
}
