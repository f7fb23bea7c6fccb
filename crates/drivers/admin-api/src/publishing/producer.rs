//! The producer of one request. It follows its topic to a new owner and resends the very same bytes there, so
//! each message is stored once.

use std::io;
use std::time::Duration;

use axum::http::StatusCode;
use message::{Body, Metadata};
use pulsar_wire::{Command, MessageId, NO_REQUEST, ProducerSuccess, SendMessage, ServerError};
use records::{SchemaVersion, TopicName};
use tokio::time::{Instant, sleep, timeout_at};
use topics::admin::{Outcome, Verb};

use super::link::Link;
use super::messages::Message;
use super::standing::{self, Standing};
use crate::api::Api;
use crate::failure::Failure;
use crate::owner::RETRY;

/// While it waits, it looks this often whether the topic has another owner. A frozen one would never say so.
const OWNER_POLL: Duration = Duration::from_millis(250);

pub struct Producer<'a> {
    api: &'a Api,
    pub topic: TopicName,
    attach: pulsar_wire::Producer,
    messages: Vec<&'a Message>,
    /// Each with its sequence ID. They are made once, at the first attach.
    entries: Vec<(u64, Body)>,
    has_sent: bool,
    /// Those of its first messages.
    pub receipts: Vec<MessageId>,
    pub schema_version: Option<SchemaVersion>,
    /// The highest sequence ID that deduplication had for its name when it attached.
    pub highest_id: Option<u64>,
}

/// Why an attempt has ended early.
enum Setback {
    Passing(String),
    Final(Failure),
}

impl From<io::Error> for Setback {
    fn from(error: io::Error) -> Self {
        Self::Passing(format!("the topic's owner cannot be reached: {error}"))
    }
}

fn refusal(error: ServerError, reason: String) -> Setback {
    let status = match error {
        ServerError::Authentication => StatusCode::UNAUTHORIZED,
        ServerError::Authorization => StatusCode::FORBIDDEN,
        ServerError::TopicNotFound => StatusCode::NOT_FOUND,
        ServerError::IncompatibleSchema | ServerError::ProducerFenced => StatusCode::CONFLICT,
        ServerError::NotAllowed | ServerError::InvalidTopicName | ServerError::TopicTerminated => {
            StatusCode::PRECONDITION_FAILED
        }
        ServerError::ProducerBlockedByQuota | ServerError::ProducerFailedByQuota => {
            StatusCode::TOO_MANY_REQUESTS
        }
        _ => return Setback::Passing(reason),
    };
    Setback::Final(Failure::new(status, reason))
}

impl<'a> Producer<'a> {
    pub fn new(
        api: &'a Api,
        topic: TopicName,
        name: Option<&str>,
        schema: Option<pulsar_wire::Schema>,
        messages: Vec<&'a Message>,
    ) -> Self {
        let only_asks =
            || pulsar_wire::KeyValue { key: pulsar_wire::Producer::ONLY_ASKS.into(), value: String::new() };
        let attach = pulsar_wire::Producer {
            properties: messages.is_empty().then(only_asks).into_iter().collect(),
            topic: topic.to_string(),
            producer_name: name.map(Into::into),
            user_provided_name: Some(name.is_some()),
            schema,
            ..Default::default()
        };
        Self {
            api,
            topic,
            attach,
            messages,
            entries: Vec::new(),
            has_sent: false,
            receipts: Vec::new(),
            schema_version: None,
            highest_id: None,
        }
    }

    /// Succeeds once every message has its receipt.
    pub async fn publish(&mut self, deadline: Instant) -> Result<(), Failure> {
        let (api, topic) = (self.api, self.topic.clone());
        let mut trouble = "the topic's owner did not answer".to_owned();
        let mut standing = self.may_stand().then(|| standing::take(&topic, self.token())).flatten();
        // Whether an attempt has ended without an answer to what it had sent.
        let mut is_in_doubt = false;
        let attempts = async {
            loop {
                let address = match &standing {
                    Some(standing) => standing.link.address().into(),
                    None => address_of_owner(api, &topic).await?,
                };
                tokio::select! {
                    () = moves_from(api, &topic, &address) => {}
                    outcome = self.attempt(&address, standing.take()) => match outcome {
                        Ok(()) => return Ok(()),
                        Err(Setback::Final(failure)) => return Err(failure),
                        Err(Setback::Passing(reason)) => trouble = reason,
                    },
                }
                is_in_doubt = self.has_sent && self.receipts.len() < self.messages.len();
                sleep(RETRY).await;
                api.check_caller().await?;
            }
        };
        let trouble = match timeout_at(deadline, attempts).await {
            // Any other status says that the messages without an ID are not stored.
            Ok(Err(failure)) if is_in_doubt => failure.reason().to_owned(),
            Ok(outcome) => return outcome,
            Err(_) => trouble,
        };
        Err(Failure::unavailable(format!("{trouble}; a message without an ID may or may not be stored")))
    }

    fn token(&self) -> Option<&'a str> {
        self.api.authorization.as_ref()?.to_str().ok()?.split_whitespace().nth(1)
    }

    /// Whether any request's messages could follow these under the same name.
    fn may_stand(&self) -> bool {
        let is_unnumbered = self.messages.iter().all(|message| message.sequence_id().is_none());
        self.attach.user_provided_name == Some(false) && self.attach.schema.is_none() && is_unnumbered
    }

    /// Asks to attach on a link to this address.
    async fn call(&mut self, address: &str) -> io::Result<Link> {
        let mut link = Link::to(address, self.token()).await?;
        link.producers += 1;
        let (producer_id, request_id) = (link.producers, 2 * link.producers);
        let attach = pulsar_wire::Producer { producer_id, request_id, ..self.attach.clone() };
        self.attach.epoch += 1;
        link.send(attach.into()).await.map(|()| link)
    }

    /// Makes the entries under the name that the topic knows it by, and sends those that have no receipt.
    async fn send(&mut self, success: &ProducerSuccess, link: &mut Link) -> Result<(), Setback> {
        // A caller that has given up may have sent later messages elsewhere.
        self.api.check_caller().await.map_err(Setback::Final)?;
        self.on_attached(success, link.message_bytes_max).map_err(Setback::Final)?;
        self.has_sent = true;
        Ok(link.write(&self.unanswered_sends(link.producers)).await?)
    }

    async fn attempt(&mut self, address: &str, standing: Option<Standing>) -> Result<(), Setback> {
        let (began, mut is_attached) = (Instant::now(), standing.is_some());
        let (mut link, attached_at) = match standing {
            Some(Standing { mut link, name, epoch, next_sequence_id, attached_at }) => {
                self.attach.epoch = epoch;
                let last_sequence_id = next_sequence_id.cast_signed() - 1;
                self.send(
                    &ProducerSuccess { producer_name: name, last_sequence_id, ..Default::default() },
                    &mut link,
                )
                .await?;
                (link, attached_at)
            }
            None => (self.call(address).await?, began),
        };
        let (producer_id, request_id) = (link.producers, 2 * link.producers);
        while !is_attached || self.receipts.len() < self.messages.len() {
            match link.receive().await? {
                Command::ProducerSuccess(success) if success.request_id == request_id => {
                    self.send(&success, &mut link).await?;
                    is_attached = true;
                }
                Command::SendReceipt(receipt) if receipt.producer_id == producer_id => {
                    if receipt.sequence_id != self.entries[self.receipts.len()].0 {
                        return Err(Setback::Passing("a receipt is missing".into()));
                    }
                    // While the topic moved, a namesake was given the same numbers, and Pulsar's rule has dropped this.
                    if receipt.message_id.ledger < 0 && self.messages[0].sequence_id().is_none() {
                        let reason = "another request has used this `producerName` meanwhile; a message \
                                      without an ID may or may not be stored";
                        return Err(Setback::Final(Failure::unavailable(reason)));
                    }
                    self.receipts.push(receipt.message_id);
                }
                Command::Error(error) if [request_id, NO_REQUEST].contains(&error.request_id) => {
                    return Err(refusal(error.error(), error.message));
                }
                Command::SendError(error) if error.producer_id == producer_id => {
                    return Err(refusal(error.error(), error.message));
                }
                Command::CloseProducer(close) if close.producer_id == producer_id => {
                    return Err(Setback::Passing("the topic has moved, or has no room".into()));
                }
                _ => {}
            }
        }
        let last = self.entries.last().filter(|_| self.may_stand() && self.schema_version.is_none());
        match last.zip(self.attach.producer_name.clone()) {
            Some((&(last, _), name)) => {
                let standing = Standing {
                    link,
                    name,
                    epoch: self.attach.epoch,
                    next_sequence_id: last + 1,
                    attached_at,
                };
                standing::leave(&self.topic, standing, began).await
            }
            None => link.close_producer().await,
        }
        Ok(())
    }

    fn on_attached(&mut self, success: &ProducerSuccess, bytes_max: usize) -> Result<(), Failure> {
        if !self.entries.is_empty() {
            return Ok(());
        }
        self.highest_id = success.last_sequence_id.try_into().ok();
        let first_free = self.highest_id.map_or(0, |last| last + 1);
        self.attach.producer_name = Some(success.producer_name.clone());
        self.schema_version = success.schema_version[..].try_into().ok().map(SchemaVersion::from_be_bytes);
        let stamped = Metadata {
            producer_name: &success.producer_name,
            publish_time: crate::time::now()?.0,
            schema_version: &success.schema_version,
            ..Metadata::default()
        };
        for (number, message) in (first_free..).zip(&self.messages) {
            let sequence_id = message.sequence_id().unwrap_or(number);
            let entry = message.entry(Metadata { sequence_id, ..stamped });
            if entry.size() > bytes_max {
                let reason = format!("a message may have {bytes_max} bytes at most");
                return Err(Failure::new(StatusCode::PAYLOAD_TOO_LARGE, reason));
            }
            self.entries.push((sequence_id, entry));
        }
        Ok(())
    }

    fn unanswered_sends(&self, producer_id: u64) -> Vec<u8> {
        let mut frames = Vec::new();
        for &(sequence_id, ref entry) in &self.entries[self.receipts.len()..] {
            let send = SendMessage { producer_id, sequence_id, ..Default::default() };
            pulsar_wire::encode(&send.into(), Some(entry), &mut frames);
        }
        frames
    }
}

async fn address_of_owner(api: &Api, topic: &TopicName) -> Result<String, Failure> {
    let Outcome::At(owner) = api.ask(topic, Verb::Locate).await? else {
        unreachable!("a lane locates or waits")
    };
    let advertised = owner.broker_url.trim_start_matches("pulsar://");
    Ok(api.broker.own_lane(advertised).map_or_else(|| advertised.into(), |address| address.to_string()))
}

async fn moves_from(api: &Api, topic: &TopicName, address: &str) {
    loop {
        sleep(OWNER_POLL).await;
        if address_of_owner(api, topic).await.is_ok_and(|now| now != address) {
            return;
        }
    }
}
