//! Turning what the topics and the lane have to say into the command that a Pulsar client expects.

use bytes::Bytes;
use lane::{ClientTable, Destination, Peers, Protocol, Referral, Response};
use pulsar_wire::{
    AckResponse, ActiveConsumerChange, CloseConsumer, CloseProducer, Command, ConsumerStatsResponse,
    GetLastMessageIdResponse, GetOrCreateSchemaResponse, GetSchemaResponse, GetTopicsOfNamespaceResponse,
    KeyValue, LookupOutcome, LookupResponse, Message, MessageId, NO_REQUEST, PartitionedMetadataResponse,
    PartitionsOutcome, ProducerSuccess, ReachedEndOfTopic, Schema, SendError, SendReceipt, ServerError,
    Success, WatchTopicsSuccess, WatchedTopicsChange, topics_hash,
};
use records::SchemaVersion;
use records::catalogue::{self, Answer, Question, TopicList};
use topics::{
    Address, Attachment, ClientId, ConsumerStats, Event, Events, LastId, ProducerAttached, Refusal,
    RefusalKind,
};

use crate::expected::Expected;
use crate::port::Clients;
use crate::quirks::{self, CloseFirst, Quirks};
use crate::sessions::Session;

/// The error for a lookup or a question that may succeed later. Any other would make the client close its connection.
const TRY_AGAIN: ServerError = ServerError::Metadata;

/// Sends the topics' events and the lane's responses to Pulsar clients.
pub struct Wire<'a, C>(pub &'a mut C, pub &'a mut ClientTable<Session>);

impl<C: Clients> Wire<'_, C> {
    fn quirks(&mut self, client: ClientId) -> Option<&mut Quirks> {
        self.1.get_mut(client)?.quirks.as_deref_mut()
    }

    /// The URLs that send a client to a lane. Without any, it looks its topic up.
    fn urls_for(&self, client: ClientId, lane: Option<&str>) -> Urls {
        urls(lane.and_then(|lane| self.0.address_for(client, lane)).as_deref(), self.0.uses_tls())
    }

    /// The same destination, by the address at which this client reaches it.
    fn within_reach(&self, client: ClientId, found: Destination) -> Result<Destination, String> {
        if found.is_through_door {
            return Ok(found);
        }
        let address = self.0.address_for(client, &found.address);
        Ok(Destination {
            address: address.ok_or("the gateway has no port for the topic's broker yet; try again")?,
            ..found
        })
    }

    /// The command that refuses a request, after any that the client must have first.
    fn refuse(&mut self, to: Address, request_id: u64, refusal: Refusal) -> Command {
        let (error, is_temporary) = (error_code(refusal.kind), refusal.kind == RefusalKind::TryAgain);
        if let Some(quirks) = self.quirks(to.client)
            && let Some(CloseFirst(address)) =
                quirks.on_refusal(to.attachment, request_id, error, is_temporary)
        {
            let close = close(to.attachment, self.urls_for(to.client, address.as_deref()));
            self.0.send(to.client, &close, None);
        }
        Command::error(request_id, error, refusal.message)
    }
}

impl<C: Clients> Events for Wire<'_, C> {
    /// It is inlined so that each caller keeps only the arm for its own event.
    #[inline(always)]
    fn emit(&mut self, to: Address, event: Event<'_>) {
        let (Attachment::Producer(id) | Attachment::Consumer(id)) = to.attachment;
        let mut body = None;
        let command: Command = match event {
            Event::Stored(send, stored) => SendReceipt {
                producer_id: id,
                sequence_id: send.first,
                message_id: stored.map_or(MessageId::NONE, |stored| message_id(stored, None)),
                highest_sequence_id: send.last,
            }
            .into(),
            Event::SendRefused(send, Refusal { kind, message }) => SendError {
                producer_id: id,
                // Java's client knows a batch by its last number here, and resends one for ever that it does not know.
                sequence_id: send.first.max(send.last),
                error: error_code(kind).into(),
                message: message.into(),
            }
            .into(),
            Event::Delivery(delivery) => {
                body = Some(delivery.body);
                Command::Message(Message {
                    consumer_id: id,
                    message_id: MessageId {
                        batch_size: delivery.batch_size.map(u32::cast_signed),
                        ..message_id(delivery.id, delivery.partition)
                    },
                    redelivery_count: delivery.redeliveries,
                    ack_set: delivery.unacked.to_vec(),
                    consumer_epoch: delivery.epoch,
                })
            }
            Event::Padding(messages) => return quirks::pad(to.client, id, messages, self.0),
            Event::Withheld(..) => return,
            Event::LatePadding(messages) => return quirks::pad_late(to.client, id, messages, self.0),
            Event::Acked(request_id, outcome) => {
                let (error, message) = outcome.err().map(error_fields).unzip();
                AckResponse { consumer_id: id, error, message, request_id, ..Default::default() }.into()
            }
            Event::AckHeld(request_id, transaction) => AckResponse {
                consumer_id: id,
                request_id,
                txn_id_low: Some(transaction.number),
                txn_id_high: Some(transaction.coordinator),
                ..Default::default()
            }
            .into(),
            Event::ProducerAttached(request_id, attached) => producer_success(request_id, &attached).into(),
            Event::ProducerQueued(request_id) => {
                ProducerSuccess { request_id, last_sequence_id: -1, ready: false, ..Default::default() }
                    .into()
            }
            Event::Done(request_id) | Event::Closed(request_id) => {
                if let Some(quirks) = self.quirks(to.client) {
                    quirks.on_success(to.attachment, request_id);
                }
                Success { request_id }.into()
            }
            Event::Marked(request_id, name, mark) => {
                if let Some(quirks) = self.quirks(to.client) {
                    quirks.on_marked(to.attachment, request_id);
                }
                let consumer_name = quirks::marked(name, mark);
                Command::Renamed(
                    ConsumerStatsResponse { request_id, consumer_name, ..Default::default() }.into(),
                )
            }
            Event::Refused(request_id, refusal) => self.refuse(to, request_id, refusal),
            // No command of Pulsar's goes by indices.
            Event::Located(..) | Event::Placed(..) => return,
            Event::LastId(request_id, last) => {
                if let Some(quirks) = self.quirks(to.client) {
                    quirks.on_answer(to.attachment, request_id);
                }
                last_id_response(request_id, &last).into()
            }
            Event::Stats(request_id, stats) => stats_response(request_id, stats).into(),
            Event::Active(is_active) => ActiveConsumerChange { consumer_id: id, is_active }.into(),
            Event::EndOfTopic => ReachedEndOfTopic { consumer_id: id }.into(),
            Event::Evicted(next) => {
                if let Some(quirks) = self.quirks(to.client) {
                    quirks.on_eviction(to.attachment);
                }
                close(to.attachment, self.urls_for(to.client, next))
            }
        };
        self.0.send(to.client, &command, body);
    }

    #[inline(always)]
    fn prefetch(&mut self, client: ClientId) {
        self.0.prefetch(client);
    }

    fn ping(&mut self, client: ClientId) {
        self.0.send(client, &Command::Ping, None);
    }

    fn is_congested(&mut self, client: ClientId) -> bool {
        self.0.is_congested(client)
    }

    fn make_room(&mut self, client: ClientId, bytes: usize) -> bool {
        self.0.make_room(client, bytes)
    }
}

impl<C: Clients + Peers> Protocol for Wire<'_, C> {
    fn respond(&mut self, client: ClientId, response: Response<'_>) {
        let command = match response {
            Response::Lookup(request_id, found) => {
                let is_through_door = found.as_ref().is_ok_and(|found| found.is_through_door);
                let must_ask_again =
                    self.quirks(client).is_some_and(|it| it.on_lookup_answer(request_id, is_through_door));
                match found.and_then(|found| self.within_reach(client, found)) {
                    Ok(found) => lookup_response(request_id, &found, must_ask_again, self.0.uses_tls()),
                    Err(message) => Expected::Lookup.failure(request_id, TRY_AGAIN, message),
                }
            }
            Response::Catalogue(request_id, question, answer) => {
                catalogue_response(request_id, question, answer)
            }
            Response::Outdated(request_id, ..)
                if self.quirks(client).is_some_and(|it| it.counts_elsewhere_after_an_error()) =>
            {
                Command::error(
                    request_id,
                    TRY_AGAIN,
                    "this broker may have missed a growth of the topic; try again",
                )
            }
            Response::Outdated(request_id, question) => catalogue_response(request_id, question, None),
            Response::AttachRefused(attachment, request_id, refusal) => {
                if let Some(quirks) = self.quirks(client) {
                    quirks.on_refusal(attachment, request_id, catalogue_error_code(refusal), false);
                }
                Command::error(request_id, catalogue_error_code(refusal), refusal.to_string())
            }
            Response::Refused(request_id, refusal) => {
                Command::error(request_id, catalogue_error_code(refusal), refusal.to_string())
            }
            Response::Coordinator(call, answer) => crate::transactions::response(call, answer),
            Response::WatchBegan { request_id, watcher_id, topics } => {
                WatchTopicsSuccess { request_id, watcher_id, topics_hash: topics_hash(&topics), topics }
                    .into()
            }
            // It is for a client of Kafka's that has gone.
            Response::Administered(..) => return,
            Response::WatchChanged { watcher_id, added, removed } => {
                // A hash would need the whole list, and clients take an empty one as none.
                WatchedTopicsChange { watcher_id, added, removed, topics_hash: String::new() }.into()
            }
        };
        self.0.send(client, &command, None);
    }

    fn close(&mut self, client: ClientId) {
        for refusal in self.quirks(client).map(Quirks::on_hang_up).into_iter().flatten() {
            self.0.send(client, &refusal, None);
        }
        self.0.close(client);
    }

    fn peers(&mut self) -> &mut impl Peers {
        self.0
    }
}

/// The last reply to a client that has broken the protocol.
pub fn not_allowed(reason: &str) -> Command {
    Command::error(NO_REQUEST, ServerError::NotAllowed, reason)
}

/// The URL of the lane at a `host:port`.
pub fn url(address: &str) -> String {
    format!("pulsar://{address}")
}

/// A lane's URL, and the one that a client on TLS looks for.
type Urls = (Option<String>, Option<String>);

fn urls(address: Option<&str>, uses_tls: bool) -> Urls {
    (address.map(url), address.filter(|_| uses_tls).map(|address| format!("pulsar+ssl://{address}")))
}

fn lookup_response(request_id: u64, found: &Destination, must_ask_again: bool, uses_tls: bool) -> Command {
    let (broker_url, broker_url_tls) = urls(Some(&found.address), uses_tls);
    // A client repeats `authoritative` in the lookup that follows a redirect, and does nothing else with it.
    let (outcome, authoritative) = match found.referral {
        Referral::Final if must_ask_again => (LookupOutcome::Redirect.into(), true),
        Referral::Final => (LookupOutcome::Connect.into(), true),
        Referral::Recorded => (LookupOutcome::Redirect.into(), false),
        Referral::Search => (LookupOutcome::Redirect.into(), true),
    };
    // Only Go's client is ever made to ask again, and that one follows a redirect through the door.
    let proxy_through_service_url = found.is_through_door;
    LookupResponse {
        request_id,
        outcome,
        broker_url,
        broker_url_tls,
        authoritative,
        proxy_through_service_url,
        ..Default::default()
    }
    .into()
}

fn catalogue_response(request_id: u64, question: &Question, answer: Option<Answer>) -> Command {
    let expected = match question {
        Question::Partitions { .. } => Expected::Partitions,
        Question::Schema { .. } | Question::MirroredSchema { .. } => Expected::Schema,
        Question::Admit(_) | Question::Recognise(_) => Expected::SchemaVersion,
        Question::Topics(_) | Question::Changes { .. } => Expected::Other,
    };
    match answer {
        None => expected.failure(
            request_id,
            TRY_AGAIN,
            "the metadata store is busy or does not answer; try again".into(),
        ),
        Some(Answer::Refused(refusal)) => {
            expected.failure(request_id, catalogue_error_code(&refusal), refusal.to_string())
        }
        Some(Answer::Partitions(partitions)) => {
            let outcome = PartitionsOutcome::Success.into();
            PartitionedMetadataResponse { request_id, partitions, outcome, ..Default::default() }.into()
        }
        Some(Answer::Topics(TopicList { names, is_filtered })) => {
            GetTopicsOfNamespaceResponse { request_id, topics: names, filtered: is_filtered }.into()
        }
        Some(Answer::Schema(version, schema)) => {
            let properties =
                schema.properties.into_iter().map(|(key, value)| KeyValue { key, value }).collect();
            let schema = Schema { name: schema.name, data: schema.definition, kind: schema.kind, properties };
            schema_response(request_id, schema, Some(version))
        }
        Some(Answer::Admitted { version, .. }) => {
            let schema_version = Some(version_bytes(version));
            GetOrCreateSchemaResponse { request_id, schema_version, ..Default::default() }.into()
        }
        Some(Answer::Changes(_) | Answer::Recognised(_)) => {
            unreachable!("only the lane itself asks for these")
        }
    }
}

/// The answer to a request for a schema.
pub fn schema_response(request_id: u64, schema: Schema, version: Option<SchemaVersion>) -> Command {
    let schema_version = Some(version_bytes(version));
    GetSchemaResponse { request_id, schema: Some(schema), schema_version, ..Default::default() }.into()
}

fn catalogue_error_code(refusal: &catalogue::Refusal) -> ServerError {
    match refusal {
        catalogue::Refusal::NotFound(_) => ServerError::TopicNotFound,
        catalogue::Refusal::Conflict(_) | catalogue::Refusal::OverLimit(_) => ServerError::NotAllowed,
        catalogue::Refusal::IncompatibleSchema(_) => ServerError::IncompatibleSchema,
        catalogue::Refusal::NotNow(_) => TRY_AGAIN,
    }
}

/// The code by which Pulsar's clients know a kind of refusal.
fn error_code(kind: RefusalKind) -> ServerError {
    match kind {
        RefusalKind::NotAllowed => ServerError::NotAllowed,
        RefusalKind::TryAgain => ServerError::ServiceNotReady,
        RefusalKind::NotAttached => ServerError::ConsumerNotFound,
        RefusalKind::Damaged => ServerError::Checksum,
        RefusalKind::Terminated => ServerError::TopicTerminated,
        RefusalKind::Fenced => ServerError::ProducerFenced,
        RefusalKind::ProducerBusy => ServerError::ProducerBusy,
        RefusalKind::ConsumerBusy => ServerError::ConsumerBusy,
        RefusalKind::KeysUnavailable => ServerError::ConsumerAssign,
        RefusalKind::BacklogHoldsProducers => ServerError::ProducerBlockedByQuota,
        RefusalKind::BacklogFailsProducers => ServerError::ProducerFailedByQuota,
        RefusalKind::Conflict => ServerError::TransactionConflict,
        RefusalKind::EndedTransaction => ServerError::InvalidTransactionStatus,
        RefusalKind::UnknownTransaction => ServerError::TransactionNotFound,
    }
}

/// A schema's version as clients keep it. It is empty for plain bytes.
fn version_bytes(version: Option<SchemaVersion>) -> Bytes {
    version.map(|version| Bytes::copy_from_slice(&version.to_be_bytes())).unwrap_or_default()
}

fn error_fields(refusal: Refusal) -> (i32, String) {
    (error_code(refusal.kind).into(), refusal.message.into())
}

/// Some clients learn only from a message's id which partition it came from.
fn message_id(id: topics::MessageId, partition: Option<u32>) -> MessageId {
    MessageId { partition: partition.map(u32::cast_signed), ..MessageId::new(id.ledger, id.entry) }
}

fn producer_success(request_id: u64, attached: &ProducerAttached) -> ProducerSuccess {
    let version = version_bytes(attached.schema_version);
    ProducerSuccess {
        request_id,
        producer_name: attached.name.into(),
        last_sequence_id: attached.last_sequence,
        schema_version: attached
            .token
            .map(|token| message::with_token(&version, token).into())
            .unwrap_or(version),
        topic_epoch: attached.exclusive_epoch,
        ready: true,
    }
}

fn last_id_response(request_id: u64, last: &LastId) -> GetLastMessageIdResponse {
    let batch_index = last.batch_size.map(|size| size as i32 - 1);
    GetLastMessageIdResponse {
        request_id,
        last_message_id: MessageId { batch_index, ..message_id(last.id, last.partition) },
        mark_delete_position: Some(MessageId {
            batch_index: last.sought_index.map(u32::cast_signed),
            ..message_id(last.acked_through, None)
        }),
    }
}

fn stats_response(request_id: u64, stats: Result<ConsumerStats, Refusal>) -> ConsumerStatsResponse {
    let empty = ConsumerStatsResponse { request_id, ..Default::default() };
    match stats.map_err(error_fields) {
        Ok(stats) => ConsumerStatsResponse {
            consumer_name: stats.name.into(),
            sub_type: stats.kind.name().into(),
            available_permits: stats.permits,
            unacked_messages: stats.unacked,
            blocked_on_unacked: stats.is_blocked,
            backlog: stats.backlog,
            ..empty
        },
        Err((error, message)) => {
            ConsumerStatsResponse { error: Some(error), message: Some(message), ..empty }
        }
    }
}

/// A close that the broker sends unasked makes the client attach again.
fn close(attachment: Attachment, (assigned_broker_url, assigned_broker_url_tls): Urls) -> Command {
    let request_id = NO_REQUEST;
    match attachment {
        Attachment::Producer(producer_id) => {
            CloseProducer { producer_id, request_id, assigned_broker_url, assigned_broker_url_tls }.into()
        }
        Attachment::Consumer(consumer_id) => {
            CloseConsumer { consumer_id, request_id, assigned_broker_url, assigned_broker_url_tls }.into()
        }
    }
}
