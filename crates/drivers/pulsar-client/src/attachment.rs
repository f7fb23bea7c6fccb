//! One producer or consumer, and how far it is from being attached.

use pulsar_wire::{CloseConsumer, CloseProducer, Command, Producer, Subscribe};
use transport::ConnectionId;

use crate::links::{Pool, Route};

/// How to attach. The client fills in the ids.
pub enum Request {
    Produce(Box<Producer>),
    Subscribe(Box<Subscribe>),
}

pub struct Attachment {
    pub request: Request,
    pub pool: Pool,
    pub stage: Stage,
    pub requests: u32,
    /// Since it was last attached.
    pub failures: u32,
    /// The broker that the last one named in closing it, to be tried once.
    pub hint: Option<Route>,
    /// What a producer was last told to put in its messages.
    pub schema_version: Box<[u8]>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    Waiting,
    LookingUp { link: ConnectionId, redirects: u8 },
    Attaching(ConnectionId),
    Attached(ConnectionId),
}

impl Attachment {
    pub fn new(pool: Pool, request: Request) -> Self {
        Self {
            request,
            pool,
            stage: Stage::Waiting,
            requests: 0,
            failures: 0,
            hint: None,
            schema_version: Box::default(),
        }
    }

    pub fn attached_link(&self) -> Option<ConnectionId> {
        match self.stage {
            Stage::Attached(link) => Some(link),
            Stage::Waiting | Stage::LookingUp { .. } | Stage::Attaching(_) => None,
        }
    }

    pub fn link(&self) -> Option<ConnectionId> {
        match self.stage {
            Stage::Waiting => None,
            Stage::LookingUp { link, .. } | Stage::Attaching(link) | Stage::Attached(link) => Some(link),
        }
    }

    pub fn topic(&self) -> &str {
        match &self.request {
            Request::Produce(producer) => &producer.topic,
            Request::Subscribe(subscribe) => &subscribe.topic,
        }
    }

    pub fn attach_command(&mut self, id: u64, request_id: u64) -> Command {
        match &mut self.request {
            Request::Produce(producer) => {
                producer.producer_id = id;
                producer.request_id = request_id;
                let command = Command::Producer(producer.clone());
                producer.epoch += 1;
                command
            }
            Request::Subscribe(subscribe) => {
                subscribe.consumer_id = id;
                subscribe.request_id = request_id;
                Command::Subscribe(subscribe.clone())
            }
        }
    }

    pub fn close_command(&self, id: u64, request_id: u64) -> Command {
        match self.request {
            Request::Produce(_) => CloseProducer { producer_id: id, request_id, ..Default::default() }.into(),
            Request::Subscribe(_) => {
                CloseConsumer { consumer_id: id, request_id, ..Default::default() }.into()
            }
        }
    }
}
