//! A client that does one thing at a time, and remembers what each reply has vouched for.

use std::ops::Range;

use message::{Body, Metadata};
use pulsar_wire::{
    Ack, AckId, AckType, Command, Flow, Frame, GetTopicsOfNamespace, InitialPosition, MessageId, Producer,
    SendMessage, ServerError, Subscribe, encode,
};

use crate::harness::{RawClient, eventually};

const TOPIC: &str = "persistent://public/default/synced";
/// What comes before the number in the names of the other topics, which stay empty.
const OTHER_TOPICS: &str = "persistent://public/default/other-";

/// Every payload begins with this, and then has its number.
pub const PAYLOAD_START: &str = "<<message ";
const PAYLOAD_BYTES: usize = 300;

/// What a reply says will survive a power cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// This message is stored, as its receipt or its delivery shows.
    Stored(u64),
    /// The topic with this number exists.
    Created(u64),
    /// The subscription exists.
    Subscribed,
    /// The subscription has acked this message and all before it.
    Acked(u64),
}

/// One connection with one producer and one consumer. A method returns `None` if the broker hangs up or refuses.
pub struct Client {
    socket: RawClient,
    next_request: u64,
    /// No two of these replies are alike, so each can be found in a trace.
    pub claims: Vec<(Command, Claim)>,
}

/// The payload of the message with this number.
pub fn payload(number: u64) -> Vec<u8> {
    format!("{:.<PAYLOAD_BYTES$}", format!("{PAYLOAD_START}{number:08}")).into_bytes()
}

/// The number of the message whose whole payload is at the start of `bytes`.
pub fn number_of(bytes: &[u8]) -> Option<u64> {
    let digits = bytes.strip_prefix(PAYLOAD_START.as_bytes())?.get(..8)?;
    str::from_utf8(digits).ok()?.parse().ok().filter(|&number| bytes.starts_with(&payload(number)))
}

impl Client {
    /// Connects, and attaches the producer. Like a stock client, it asks again while the topic has no owner.
    pub fn attach(port: u16) -> Option<Self> {
        let mut socket = RawClient::connect(port);
        let mut reply = None;
        eventually("the topic has an owner", || {
            let producer = Producer { topic: TOPIC.into(), ..Default::default() };
            reply = socket.exchange(producer, None).map(|frame| frame.command);
            !matches!(&reply, Some(Command::Error(refusal)) if refusal.error() == ServerError::ServiceNotReady)
        });
        let client = Self { socket, next_request: 0, claims: Vec::new() };
        matches!(reply?, Command::ProducerSuccess(_)).then_some(client)
    }

    pub fn publish(&mut self, number: u64) -> Option<MessageId> {
        let metadata = Metadata { producer_name: "raw", sequence_id: number, ..Default::default() };
        let send = SendMessage { sequence_id: number, ..Default::default() };
        let reply = self.socket.exchange(send, Some(&Body::compose(&metadata, &payload(number))))?.command;
        let Command::SendReceipt(receipt) = &reply else { return None };
        let id = receipt.message_id;
        self.claims.push((reply, Claim::Stored(number)));
        Some(id)
    }

    /// Publishes one message to each of the topics that [`Self::create_topic`] has made, all at once.
    pub fn publish_to_each(&mut self, topics: Range<u64>, first_number: u64) -> Option<()> {
        let mut frames = Vec::new();
        for (topic, number) in topics.clone().zip(first_number..) {
            let metadata = Metadata { producer_name: "raw", sequence_id: number, ..Default::default() };
            let send = SendMessage { producer_id: 1 + topic, sequence_id: number, ..Default::default() };
            encode(&send.into(), Some(&Body::compose(&metadata, &payload(number))), &mut frames);
        }
        self.socket.write(&frames);
        for _ in topics {
            let Command::SendReceipt(receipt) = self.socket.next()? else { return None };
            let claim = Claim::Stored(receipt.sequence_id);
            self.claims.push((receipt.into(), claim));
        }
        Some(())
    }

    /// Creates a topic by attaching one more producer.
    pub fn create_topic(&mut self, number: u64) -> Option<()> {
        let producer = Producer {
            topic: format!("{OTHER_TOPICS}{number}"),
            producer_id: 1 + number,
            request_id: self.request_id(),
            ..Default::default()
        };
        let reply = self.socket.exchange(producer, None)?.command;
        matches!(reply, Command::ProducerSuccess(_))
            .then(|| self.claims.push((reply, Claim::Created(number))))
    }

    /// The numbers of the topics that [`Self::create_topic`] has made.
    pub fn created_topics(&mut self) -> Option<Vec<u64>> {
        let request = GetTopicsOfNamespace { namespace: "public/default".into(), ..Default::default() };
        let Command::GetTopicsOfNamespaceResponse(response) = self.socket.exchange(request, None)?.command
        else {
            return None;
        };
        Some(
            response
                .topics
                .iter()
                .filter_map(|topic| topic.strip_prefix(OTHER_TOPICS)?.parse().ok())
                .collect(),
        )
    }

    /// Attaches the consumer to the durable subscription, which starts at `start` if it is new.
    pub fn subscribe(&mut self, start: InitialPosition) -> Option<()> {
        let reply = self.attach_consumer("billing", start)?;
        self.claims.push((reply, Claim::Subscribed));
        Some(())
    }

    /// Attaches the consumer to a subscription that nobody has used, at the start of the topic.
    pub fn subscribe_afresh(&mut self) -> Option<()> {
        self.attach_consumer("audit", InitialPosition::Earliest).map(drop)
    }

    pub fn ack_through(&mut self, number: u64, id: MessageId) -> Option<()> {
        let ack = Ack {
            ack_type: AckType::Cumulative.into(),
            ids: vec![AckId::new(id.ledger, id.entry)],
            request_id: Some(self.request_id()),
            ..Default::default()
        };
        let reply = self.socket.exchange(ack, None)?.command;
        let is_receipt = matches!(&reply, Command::AckResponse(response) if response.error.is_none());
        is_receipt.then(|| self.claims.push((reply, Claim::Acked(number))))
    }

    /// The numbers of the consumer's messages, up to and including `last`.
    pub fn receive_through(&mut self, last: u64) -> Option<Vec<u64>> {
        let mut numbers = Vec::new();
        let mut frame = self.socket.exchange(Flow { consumer_id: 0, permits: 1_000_000 }, None)?;
        loop {
            let Frame { command: delivery @ Command::Message(_), body: Some(body) } = frame else {
                return None;
            };
            let number = number_of(body.payload().unwrap()).expect("a message is delivered as it was sent");
            self.claims.push((delivery, Claim::Stored(number)));
            numbers.push(number);
            if number == last {
                return Some(numbers);
            }
            frame = self.socket.next_frame()?;
        }
    }

    /// Once a ping is answered, the trace has the whole line of each earlier reply.
    pub fn finish(mut self) -> Vec<(Command, Claim)> {
        self.socket.exchange(Command::Ping, None);
        self.claims
    }

    fn attach_consumer(&mut self, subscription: &str, start: InitialPosition) -> Option<Command> {
        let subscribe = Subscribe {
            topic: TOPIC.into(),
            subscription: subscription.into(),
            initial_position: start.into(),
            request_id: self.request_id(),
            ..Default::default()
        };
        let reply = self.socket.exchange(subscribe, None)?.command;
        matches!(reply, Command::Success(_)).then_some(reply)
    }

    fn request_id(&mut self) -> u64 {
        self.next_request += 1;
        self.next_request
    }
}
