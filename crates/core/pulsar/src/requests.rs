//! Turning a client's command into a typed request for the lane or its topics.

use ledger::WallTime;
use pulsar_wire::{
    AccessMode, AckId, AckType, Command, Frame, GetSchema, InitialPosition, KeySharedMode, KeyValue,
    Producer, SendMessage, ServerError, SubType, Subscribe, TopicsMode, refuse_unsupported,
};
use records::catalogue::{Admission, Question, SchemaUse, Selection};
use records::{Reach, Schema, SchemaVersion, TopicName};
use security::Right;
use smallvec::SmallVec;
use topics::{
    Access, Ack, Address, Attach, Attachment, ClientId, ConsumerOptions, EntryPart, Labels, MessageId,
    ProducerOptions, Redeliver, Refusal, RefusalKind, Request, Role, SeekTarget, SendId, StartAt,
    SubscriptionKind,
};

use crate::authorisation::Authorisation;
use crate::events::schema_response;
use crate::expected::Expected;
use crate::quirks::{are_random_names, has_siblings, may_have_siblings, unmarked};
use crate::transactions;

/// What the protocol calls the type of a consumer that takes whatever schema the topic has.
const AUTO_CONSUME: i32 = 21;

const _: () = assert!(pulsar_wire::PROPERTY_BYTES_MAX <= Labels::BYTES_MAX, "no label is dropped silently");

/// What a command asks.
pub enum Parsed {
    /// It is from a producer or a consumer that should be attached.
    Request(Address, Request),
    /// It asks to attach one.
    Attach(Box<Attach>),
    /// A client asks where a topic is served.
    Lookup { request_id: u64, topic: TopicName, is_search: bool },
    /// The request with this id is for the catalogue.
    Question(u64, Box<Question>),
    /// It asks to be told of topics as they come and go.
    Watch { request_id: u64, watcher_id: u64, selection: Selection },
    /// It ends such a request.
    Unwatch { request_id: u64, watcher_id: u64 },
    /// It is for a coordinator of transactions.
    Call(Box<lane::CoordinatorCall>),
    /// It answers a ping.
    Pong,
    /// It needs nothing of the lane, and this is its answer.
    Answered(Box<Command>),
    /// A client has no business sending it.
    Unexpected,
}

impl Parsed {
    /// Whether a client that has come through a shut door may ask this. One that has no attachment can make no request that works.
    #[inline(always)]
    pub fn passes_shut_door(&self) -> bool {
        match self {
            Self::Request(..) | Self::Pong | Self::Answered(_) => true,
            Self::Question(_, question) => matches!(**question, Question::Schema { .. }),
            _ => false,
        }
    }

    /// Notes in a request that brings a schema how far the token's right goes, since a feed's sources share their schemas.
    pub fn confine(&mut self, authorisation: &Authorisation) {
        match self {
            Self::Attach(attach) if attach.schema.is_some() => {
                let right =
                    if matches!(attach.role, Role::Producer(_)) { Right::Produce } else { Right::Consume };
                attach.reach = authorisation.reach(&attach.topic.path(), right);
            }
            Self::Question(_, question) => {
                if let Question::Admit(admission) = &mut **question {
                    admission.reach = authorisation.reach(&admission.topic, Right::Produce);
                }
            }
            _ => {}
        }
    }
}

/// Parses a frame. A send, a grant of permits and an ack of one entry allocate nothing.
#[inline(always)]
pub fn parse(client: ClientId, frame: Frame) -> Parsed {
    let from = |attachment, request| Parsed::Request(Address { client, attachment }, request);
    let consumer = |id, request| from(Attachment::Consumer(id), request);
    let send = |send: SendMessage, body| {
        let id = SendId { first: send.sequence_id, last: send.highest_sequence_id };
        from(Attachment::Producer(send.producer_id), Request::Send(id, body))
    };
    match (frame.command, frame.body) {
        (Command::Send(it), Some(body))
            if let Some(id) = transactions::id_of(it.txn_id_high, it.txn_id_low) =>
        {
            send(it, it.check_options().map(|()| body.in_transaction(id)).map_err(not_allowed))
        }
        (Command::Send(it), Some(body)) => send(it, it.check_options().map(|()| body).map_err(not_allowed)),
        (Command::Send(it) | Command::DamagedSend(it), _) => {
            send(it, Err(RefusalKind::Damaged.because("the message does not match its checksum")))
        }
        (Command::Ack(it), _) => consumer(it.consumer_id, Request::Ack(ack(it))),
        (Command::Flow(it), _) => consumer(it.consumer_id, Request::Flow(it.permits)),
        (Command::Redeliver(it), _) => {
            let ids = it.ids.iter().map(message_id).collect();
            consumer(it.consumer_id, Request::Redeliver(Redeliver { ids, epoch: it.consumer_epoch }))
        }
        (Command::Seek(it), _) => {
            let time = it.publish_time.map(|time| SeekTarget::Time(WallTime(time)));
            let target = it.message_id.map(seek_to_entry).or(time);
            consumer(it.consumer_id, Request::Seek(it.request_id, target.unwrap_or(SeekTarget::Missing)))
        }
        (Command::GetLastMessageId(it), _) => consumer(it.consumer_id, Request::LastId(it.request_id)),
        (Command::ConsumerStats(it), _) => consumer(it.consumer_id, Request::Stats(it.request_id)),
        (Command::Unsubscribe(it), _) => {
            consumer(it.consumer_id, Request::Unsubscribe { request_id: it.request_id, force: it.force })
        }
        (Command::CloseConsumer(it), _) => consumer(it.consumer_id, Request::Close(it.request_id)),
        (Command::CloseProducer(it), _) => {
            from(Attachment::Producer(it.producer_id), Request::Close(it.request_id))
        }
        (other, _) => parse_rare(client, other).unwrap_or_else(Parsed::Answered),
    }
}

/// Parses a command that is not from an attached producer or consumer. The error is the answer to a faulty one.
fn parse_rare(client: ClientId, command: Command) -> Result<Parsed, Box<Command>> {
    Ok(match command {
        Command::Producer(it) => attach_producer(client, *it)?,
        Command::Subscribe(it) => attach_consumer(client, *it)?,
        Command::Lookup(it) => {
            let topic = topic(&it.topic, it.request_id, Expected::Lookup)?;
            Parsed::Lookup { request_id: it.request_id, topic, is_search: it.authoritative }
        }
        Command::PartitionedMetadata(it) => {
            let topic = topic(&it.topic, it.request_id, Expected::Partitions)?;
            if let Some(count) = topic.coordinators() {
                return Err(transactions::count_of_coordinators(it.request_id, count).into());
            }
            let topic = topic.path().into();
            Parsed::Question(
                it.request_id,
                Question::Partitions { topic, may_create: it.auto_create() }.into(),
            )
        }
        Command::GetTopicsOfNamespace(it) => {
            let selection = selection(&it.namespace, it.mode(), it.pattern.as_deref(), it.request_id)?;
            Parsed::Question(it.request_id, Question::Topics(selection).into())
        }
        Command::GetSchema(it) => get_schema(&it)?,
        Command::GetOrCreateSchema(it) => {
            let admission = Admission {
                topic: topic(&it.topic, it.request_id, Expected::SchemaVersion)?.path().into(),
                is_new: false,
                may_create: false,
                schema: schema(it.schema).map(|schema| (schema, SchemaUse::Write)),
                requires_schema: false,
                wants_translation: false,
                reach: Reach::ALL,
            };
            Parsed::Question(it.request_id, Question::Admit(admission).into())
        }
        Command::WatchTopics(it) => {
            // Pulsar's watchers see only persistent topics, and its clients rely on that.
            let selection =
                selection(&it.namespace, TopicsMode::Persistent, Some(&it.pattern), it.request_id)?;
            if selection.pattern.is_none() {
                let reason = "a watcher needs a pattern, no longer than a topic's name";
                return Err(Command::error(it.request_id, ServerError::NotAllowed, reason).into());
            }
            Parsed::Watch { request_id: it.request_id, watcher_id: it.watcher_id, selection }
        }
        Command::UnwatchTopics(it) => {
            Parsed::Unwatch { request_id: it.request_id, watcher_id: it.watcher_id }
        }
        Command::Ping => Parsed::Answered(Command::Pong.into()),
        Command::Pong => Parsed::Pong,
        Command::Unsupported { kind, request_id: Some(request_id) } => {
            Parsed::Answered(refuse_unsupported(kind, request_id).into())
        }
        other => transactions::parse(client, other)
            .transpose()?
            .map_or(Parsed::Unexpected, |call| Parsed::Call(call.into())),
    })
}

fn topic(name: &str, request_id: u64, expected: Expected) -> Result<TopicName, Box<Command>> {
    TopicName::parse(name).map_err(|error| {
        expected.failure(request_id, ServerError::InvalidTopicName, error.to_string()).into()
    })
}

/// A pattern that is longer than a topic's name may be is left out, for the client to apply.
fn selection(
    namespace: &str,
    mode: TopicsMode,
    pattern: Option<&str>,
    request_id: u64,
) -> Result<Selection, Box<Command>> {
    let any = topic(&format!("persistent://{namespace}/any"), request_id, Expected::Other)?;
    Ok(Selection {
        namespace: any.namespace().into(),
        persistent: mode != TopicsMode::NonPersistent,
        non_persistent: mode != TopicsMode::Persistent,
        pattern: pattern
            .filter(|pattern| (1..=TopicName::BYTES_MAX).contains(&pattern.len()))
            .map(Into::into),
    })
}

fn get_schema(request: &GetSchema) -> Result<Parsed, Box<Command>> {
    let request_id = request.request_id;
    let version = match request.schema_version.as_deref() {
        None => None,
        // The Go client stamps plain bytes with the empty version that it was given, and then asks what that means.
        Some([]) => {
            return Ok(Parsed::Answered(schema_response(request_id, Default::default(), None).into()));
        }
        Some(bytes) => Some(bytes.try_into().map(SchemaVersion::from_be_bytes).map_err(|_| {
            Expected::Schema.failure(
                request_id,
                ServerError::TopicNotFound,
                "a schema version has eight bytes".into(),
            )
        })?),
    };
    let topic = topic(&request.topic, request_id, Expected::Schema)?.path().into();
    Ok(Parsed::Question(request_id, Question::Schema { topic, version }.into()))
}

#[inline]
fn ack(ack: pulsar_wire::Ack) -> Ack {
    Ack {
        is_cumulative: ack.ack_type() == AckType::Cumulative,
        is_unreadable: ack.reports_unreadable(),
        is_too_large: ack.reports_too_large(),
        request_id: ack.request_id,
        index: batch_index(&ack.ids),
        transaction: ack.txn_id_low.map(|number| transactions::of_ack(&ack, number)),
        entries: ack.check_options().map_err(not_allowed).map(|()| entry_parts(ack.ids)),
    }
}

fn batch_index(ids: &[AckId]) -> Option<topics::BatchIndex> {
    let [AckId { batch_index: Some(index), batch_size: Some(size), ack_set, .. }] = ids else { return None };
    let (index, size) = (u32::try_from(*index).ok()?, u32::try_from(*size).ok()?);
    (ack_set.is_empty() && index < size).then_some(topics::BatchIndex { index, size })
}

fn attach_producer(client: ClientId, request: Producer) -> Result<Parsed, Box<Command>> {
    let topic = topic(&request.topic, request.request_id, Expected::Other)?;
    let options = ProducerOptions {
        encrypts: request.encrypted(),
        has_unmixed_batches: transactions::declares_unmixed_batches(&request),
        access: match request.access_mode() {
            AccessMode::Shared => Access::Shared,
            AccessMode::Exclusive => Access::Exclusive,
            AccessMode::WaitForExclusive => Access::WaitForExclusive,
            AccessMode::ExclusiveWithFencing => Access::ExclusiveWithFencing,
        },
        name: request.producer_name.filter(|name| !name.is_empty()),
        reconnections: request.epoch,
        // A client's very first request is no reconnection. Java's, which may be taken for C++'s, always says whether it encrypts.
        may_hide_reconnection: request.request_id > 0 && request.encrypted.is_none(),
        is_for_wills: false,
        only_asks: request.properties.iter().any(|pair| pair.key == pulsar_wire::Producer::ONLY_ASKS),
        asks_about: Vec::new(),
        exclusive_epoch: request.topic_epoch,
        initial_subscription: request.initial_subscription.filter(|name| !name.is_empty()),
    };
    Ok(Parsed::Attach(Box::new(Attach {
        address: Address { client, attachment: Attachment::Producer(request.producer_id) },
        request_id: request.request_id,
        topic,
        may_create_topic: true,
        schema: request.schema.and_then(schema),
        reach: Reach::ALL,
        schema_version: None,
        labels: Labels::new(pairs(request.properties)),
        role: Role::Producer(options),
    })))
}

fn attach_consumer(client: ClientId, request: Subscribe) -> Result<Parsed, Box<Command>> {
    let topic = topic(&request.topic, request.request_id, Expected::Other)?;
    let may_create_topic = request.force_topic_creation();
    let kind = match request.sub_type() {
        SubType::Exclusive => SubscriptionKind::Exclusive,
        SubType::Failover => SubscriptionKind::Failover,
        SubType::Shared => SubscriptionKind::Shared,
        SubType::KeyShared => SubscriptionKind::KeyShared,
    };
    // An Exclusive consumer may choose key slots too, in order to see only those.
    let keys = request
        .key_shared
        .as_ref()
        .filter(|_| matches!(kind, SubscriptionKind::Exclusive | SubscriptionKind::KeyShared));
    let chosen = keys.filter(|keys| keys.mode() == KeySharedMode::Sticky || !keys.hash_ranges.is_empty());
    let unmarked = unmarked(&request.consumer_name);
    let options = ConsumerOptions {
        kind,
        durable: request.durable(),
        start: match (&request.start_message_id, request.initial_position()) {
            (Some(id), _) => StartAt::Id(message_id(id)),
            (None, InitialPosition::Earliest) => StartAt::Earliest,
            (None, InitialPosition::Latest) => StartAt::Latest,
        },
        start_index: request.start_message_id.and_then(|id| id.batch_index?.try_into().ok()),
        rollback_seconds: request.start_rollback_seconds,
        priority: request.priority_level,
        epoch: request.consumer_epoch,
        reads_compacted: request.read_compacted,
        key_ranges: chosen.map(|keys| keys.hash_ranges.iter().map(|range| range.start..=range.end).collect()),
        allows_disorder: kind == SubscriptionKind::KeyShared
            && keys.is_some_and(|keys| keys.allow_out_of_order),
        has_random_name: are_random_names(&request.subscription, &request.consumer_name),
        may_have_siblings: may_have_siblings(&topic, &request.subscription),
        has_siblings: has_siblings(&request.subscription),
        mark: unmarked.map(|(_, mark)| mark),
        name: unmarked.map_or(request.consumer_name.as_str(), |(name, _)| name).into(),
        subscription: request.subscription,
        subscription_properties: pairs(request.subscription_properties).collect(),
    };
    Ok(Parsed::Attach(Box::new(Attach {
        address: Address { client, attachment: Attachment::Consumer(request.consumer_id) },
        request_id: request.request_id,
        topic,
        may_create_topic,
        schema: request.schema.and_then(schema),
        reach: Reach::ALL,
        schema_version: None,
        labels: Labels::new(pairs(request.properties)),
        role: Role::Consumer(options),
    })))
}

/// The schema that a client declares. `None` stands for plain bytes, or for whatever schema the topic has.
fn schema(schema: pulsar_wire::Schema) -> Option<Schema> {
    let pulsar_wire::Schema { kind, data, name, properties, .. } = schema;
    (kind > 0 && kind != AUTO_CONSUME).then(|| Schema {
        kind,
        definition: data,
        name,
        properties: pairs(properties).collect(),
    })
}

fn pairs(properties: Vec<KeyValue>) -> impl Iterator<Item = (String, String)> {
    properties.into_iter().map(|pair| (pair.key, pair.value))
}

fn message_id(id: &pulsar_wire::MessageId) -> MessageId {
    MessageId { ledger: id.ledger, entry: id.entry }
}

/// Most acks name one entry, and building its list in place is cheaper than collecting it.
fn entry_parts(ids: Vec<AckId>) -> SmallVec<[EntryPart; 1]> {
    match <[AckId; 1]>::try_from(ids) {
        Ok([only]) => SmallVec::from_buf([entry_part(only)]),
        Err(ids) => SmallVec::from_vec(ids.into_iter().map(entry_part).collect()),
    }
}

fn seek_to_entry(id: AckId) -> SeekTarget {
    let index = u32::try_from(id.batch_index()).ok();
    SeekTarget::Entry(entry_part(id), index)
}

fn entry_part(id: AckId) -> EntryPart {
    EntryPart { id: MessageId { ledger: id.ledger, entry: id.entry }, unacked: id.ack_set }
}

fn not_allowed(option: pulsar_wire::UnsupportedOption) -> Refusal {
    RefusalKind::NotAllowed.because(option.to_string())
}
