//! Clients' questions that only the catalogue can answer: partitions, lists of topics, and schemas.
//!
//! The watched records could be a moment behind the command that created a topic, so the store itself
//! is asked. While it does not answer, partitions are given as last seen, so that clients can still
//! reach the topics that exist.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ledger::ShardId;
use ledger::catalogue::{self, Admission, Answer, Question, Refusal, SchemaUse, SchemaVersion, TopicPath};
use ledger::meta::{MetaId, MetaReply, MetaRequest};
use pulsar_wire::{
    Command, DEFAULT_MAX_MESSAGE_SIZE, GetOrCreateSchemaResponse, GetSchemaResponse,
    GetTopicsOfNamespaceResponse, KeyValue, PartitionedMetadataResponse, PartitionsOutcome, Schema,
    ServerError, TopicName, TopicsMode,
};
use rustc_hash::FxHashMap;

use super::{HELD_MAX, Lane};
use crate::port::{ClientId, Clients};

/// What the protocol calls the type of a consumer that takes whatever schema the topic has.
const AUTO_CONSUME: i32 = 21;
/// Beyond this many in flight, clients' questions queue. Claims and rolls share a broker's way to the store with
/// them, and must still get through.
const INQUIRIES_MAX: usize = 2048;

pub type Refused = (ServerError, String);

#[derive(Debug, Default)]
pub struct Catalogue {
    /// The partitioned topics, as last seen.
    partitions: BTreeMap<TopicPath, u32>,
    inquiries: FxHashMap<MetaId, Inquiry>,
    /// Attaches that ask the same share one inquiry: a new topic's would otherwise race to list it.
    admissions: BTreeMap<Admission, MetaId>,
    /// When it is full, a question is answered as if the store were silent.
    queue: VecDeque<(ClientId, Command)>,
}

#[derive(Debug)]
enum Inquiry {
    Client(ClientId, Command),
    Attaches(ShardId, Admission),
}

impl Catalogue {
    pub fn set_partitions(&mut self, topic: TopicPath, partitions: Option<u32>) {
        match partitions {
            Some(partitions) => self.partitions.insert(topic, partitions),
            None => self.partitions.remove(&topic),
        };
    }

    pub fn awaits(&self, id: MetaId) -> bool {
        self.inquiries.contains_key(&id)
    }

    fn is_busy(&self) -> bool {
        self.inquiries.len() >= INQUIRIES_MAX
    }

    fn last_seen(&self, question: &Question) -> Option<Answer> {
        let Question::Partitions { topic, may_create } = question else { return None };
        self.partitions.get(topic).copied().or(may_create.then_some(0)).map(Answer::Partitions)
    }
}

impl Lane {
    /// Takes a command for which [`is_inquiry`] holds.
    pub(super) fn inquire(&mut self, client: ClientId, command: Command, clients: &mut impl Clients) {
        match question_in(&command) {
            Ok(_)
                if self.directory.is_following()
                    && self.catalogue.is_busy()
                    && self.catalogue.queue.len() < HELD_MAX =>
            {
                self.catalogue.queue.push_back((client, command));
            }
            Ok(question) if self.directory.is_following() && !self.catalogue.is_busy() => {
                let id = self.env.ask_meta(None, MetaRequest::Catalogue(question));
                self.catalogue.inquiries.insert(id, Inquiry::Client(client, command));
            }
            _ => self.answer_inquiry(client, &command, None, clients),
        }
    }

    pub(super) fn ask_admission(&mut self, shard: ShardId, admission: Admission) -> MetaId {
        *self.catalogue.admissions.entry(admission).or_insert_with_key(|admission| {
            let id = self.env.ask_meta(None, MetaRequest::Catalogue(Question::Admit(admission.clone())));
            self.catalogue.inquiries.insert(id, Inquiry::Attaches(shard, admission.clone()));
            id
        })
    }

    pub(super) fn on_catalogue(&mut self, id: MetaId, reply: MetaReply, clients: &mut impl Clients) {
        let answer = if let MetaReply::Catalogue(answer) = reply { Some(answer) } else { None };
        match self.catalogue.inquiries.remove(&id) {
            Some(Inquiry::Client(client, command)) => self.answer_inquiry(client, &command, answer, clients),
            Some(Inquiry::Attaches(shard, admission)) => {
                self.catalogue.admissions.remove(&admission);
                self.on_admission(shard, id, answer, clients);
            }
            None => {}
        }
        while !(self.directory.is_following() && self.catalogue.is_busy())
            && let Some((client, command)) = self.catalogue.queue.pop_front()
        {
            self.inquire(client, command, clients);
        }
    }

    fn answer_inquiry(
        &self,
        client: ClientId,
        command: &Command,
        answer: Option<Answer>,
        clients: &mut impl Clients,
    ) {
        let answer = match answer {
            Some(Answer::Refused(refusal)) => Err(refused(&refusal)),
            Some(answer) => Ok(answer),
            // Any other transient error would make the client close its whole connection.
            None => question_in(command).and_then(|question| {
                let silent =
                    || (ServerError::Metadata, "the metadata store does not answer; try again".into());
                self.catalogue.last_seen(&question).ok_or_else(silent)
            }),
        };
        clients.send(client, &response(command, answer), None);
    }
}

pub fn is_inquiry(command: &Command) -> bool {
    use Command::*;
    matches!(command, PartitionedMetadata(_) | GetTopicsOfNamespace(_) | GetSchema(_) | GetOrCreateSchema(_))
}

fn question_in(command: &Command) -> Result<Question, Refused> {
    let parse = |name: &str| {
        TopicName::parse(name).map_err(|error| (ServerError::InvalidTopicName, error.to_string()))
    };
    Ok(match command {
        Command::PartitionedMetadata(request) => Question::Partitions {
            topic: parse(&request.topic)?.path().into(),
            may_create: request.auto_create(),
        },
        Command::GetTopicsOfNamespace(request) => {
            Question::Topics { namespace: parse(&format!("{}/any", request.namespace))?.namespace().into() }
        }
        Command::GetSchema(request) => {
            let version = request.schema_version.as_deref().filter(|version| !version.is_empty());
            let version = version.map(|bytes| bytes.try_into().map(SchemaVersion::from_be_bytes)).transpose();
            let version = version
                .map_err(|_| (ServerError::TopicNotFound, "a schema version has eight bytes".into()))?;
            Question::Schema { topic: parse(&request.topic)?.path().into(), version }
        }
        Command::GetOrCreateSchema(request) => Question::Admit(admission(
            &parse(&request.topic)?,
            false,
            Some(&request.schema),
            SchemaUse::Write,
        )),
        other => unreachable!("{other:?} is not an inquiry"),
    })
}

pub fn admission(
    topic: &TopicName,
    may_create: bool,
    schema: Option<&Schema>,
    usage: SchemaUse,
) -> Admission {
    let schema = schema.filter(|schema| schema.kind > 0 && schema.kind != AUTO_CONSUME).map(|schema| {
        catalogue::Schema {
            kind: schema.kind,
            definition: schema.data.clone(),
            name: schema.name.clone(),
            properties: schema.properties.iter().map(|pair| (pair.key.clone(), pair.value.clone())).collect(),
        }
    });
    Admission { topic: topic.path().into(), may_create, schema: schema.map(|schema| (schema, usage)) }
}

pub fn refused(refusal: &Refusal) -> Refused {
    let error = match refusal {
        Refusal::NotFound(_) => ServerError::TopicNotFound,
        Refusal::Conflict(_) => ServerError::NotAllowed,
        Refusal::IncompatibleSchema(_) => ServerError::IncompatibleSchema,
    };
    (error, refusal.to_string())
}

/// Empty for no schema.
pub fn version_bytes(version: Option<SchemaVersion>) -> Bytes {
    version.map(|version| Bytes::copy_from_slice(&version.to_be_bytes())).unwrap_or_default()
}

fn response(command: &Command, answer: Result<Answer, Refused>) -> Command {
    let (error, message) =
        answer.as_ref().err().map(|(error, message)| (i32::from(*error), message.clone())).unzip();
    match (command, answer) {
        (Command::PartitionedMetadata(request), answer) => {
            let (outcome, partitions) = match answer {
                Ok(Answer::Partitions(partitions)) => (PartitionsOutcome::Success.into(), partitions),
                _ => (PartitionsOutcome::Failed.into(), 0),
            };
            PartitionedMetadataResponse {
                partitions,
                request_id: request.request_id,
                outcome,
                error,
                message,
            }
            .into()
        }
        (Command::GetTopicsOfNamespace(request), Ok(Answer::Topics(topics))) => {
            topic_list(request.request_id, request.mode(), &topics)
        }
        (Command::GetTopicsOfNamespace(request), Err((error, message))) => {
            Command::error(request.request_id, error, message)
        }
        // The Go client stamps plain bytes with the empty version that it was given, and then asks what that means.
        (Command::GetSchema(request), _) if request.schema_version.as_ref().is_some_and(Bytes::is_empty) => {
            let (schema, schema_version) = (Some(Schema::default()), Some(Bytes::new()));
            GetSchemaResponse { request_id: request.request_id, schema, schema_version, ..Default::default() }
                .into()
        }
        (Command::GetSchema(request), answer) => {
            let found =
                if let Ok(Answer::Schema(version, schema)) = answer { Some((version, schema)) } else { None };
            let (schema_version, schema) =
                found.map(|(version, schema)| (version_bytes(Some(version)), on_the_wire(schema))).unzip();
            GetSchemaResponse { request_id: request.request_id, error, message, schema, schema_version }
                .into()
        }
        (Command::GetOrCreateSchema(request), answer) => {
            let schema_version =
                if let Ok(Answer::Admitted(version)) = answer { Some(version_bytes(version)) } else { None };
            GetOrCreateSchemaResponse { request_id: request.request_id, error, message, schema_version }
                .into()
        }
        (command, answer) => unreachable!("{answer:?} does not answer {command:?}"),
    }
}

/// The client applies its pattern itself, in its own language's dialect.
fn topic_list(request_id: u64, mode: TopicsMode, topics: &[TopicPath]) -> Command {
    let names = topics.iter().filter_map(|path| TopicName::from_path(path).ok());
    let topics: Vec<String> = names.filter(|name| mode.includes(name)).map(|name| name.to_string()).collect();
    if topics.iter().map(|topic| topic.len() + 3).sum::<usize>() > DEFAULT_MAX_MESSAGE_SIZE {
        return Command::error(
            request_id,
            ServerError::NotAllowed,
            "the namespace has too many topics to list; name them",
        );
    }
    GetTopicsOfNamespaceResponse { request_id, topics, filtered: false }.into()
}

fn on_the_wire(schema: catalogue::Schema) -> Schema {
    let properties = schema.properties.into_iter().map(|(key, value)| KeyValue { key, value }).collect();
    Schema { name: schema.name, data: schema.definition, kind: schema.kind, properties }
}
