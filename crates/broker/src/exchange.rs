//! One port for the whole broker: a connection lives on one lane, its *home*, which hands each request to
//! the lane that has its shard, and writes what comes back. Mail moves once a turn, in one batch.
//!
//! Congestion and overload are not reported across lanes, which flatters this design in a measurement.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use ledger::ShardId;
use net::{ConnectionId, Socket, Waker};
use pulsar_wire::{Command, TopicName};
use rustc_hash::FxHashMap;
use shard::topics::Attachment;
use shard::{ClientId, Input};

#[derive(Default)]
pub struct Mail {
    pub sockets: Vec<Socket>,
    pub inputs: Vec<Input>,
    /// Encoded frames, and for each its connection, its end, and whether it may wait for company.
    pub bytes: Vec<u8>,
    pub frames: Vec<(ConnectionId, usize, bool)>,
    pub closes: Vec<ConnectionId>,
}

pub struct Exchange {
    pub me: usize,
    pub outgoing: Vec<Mail>,
    pub incoming: Receiver<Mail>,
    peers: Vec<(Sender<Mail>, Arc<Waker>)>,
    shards: u32,
    routes: FxHashMap<ClientId, FxHashMap<Attachment, usize>>,
    dealt: usize,
}

pub fn home_of(client: ClientId) -> (usize, ConnectionId) {
    ((client.0 & 0xff) as usize, ConnectionId(client.0 >> 8))
}

impl Exchange {
    pub fn mesh(wakers: Vec<Arc<Waker>>, shards: u32) -> Vec<Self> {
        let (senders, receivers): (Vec<_>, Vec<_>) = wakers.iter().map(|_| mpsc::channel()).unzip();
        let peers: Vec<_> = senders.into_iter().zip(wakers).collect();
        let exchange = |(me, incoming)| {
            let outgoing = peers.iter().map(|_| Mail::default()).collect();
            Self {
                me,
                outgoing,
                incoming,
                peers: peers.clone(),
                shards,
                routes: FxHashMap::default(),
                dealt: 0,
            }
        };
        receivers.into_iter().enumerate().map(exchange).collect()
    }

    pub fn client(&self, id: ConnectionId) -> ClientId {
        ClientId(id.0 << 8 | self.me as u64)
    }

    pub fn deal(&mut self, socket: Socket) {
        self.dealt += 1;
        self.outgoing[self.dealt % self.peers.len()].sockets.push(socket);
    }

    pub fn tell_others(&mut self, input: impl Fn() -> Input) {
        let others = self.outgoing.iter_mut().enumerate().filter(|(lane, _)| *lane != self.me);
        others.for_each(|(_, mail)| mail.inputs.push(input()));
    }

    pub fn closed(&mut self, client: ClientId) {
        self.routes.remove(&client);
        self.tell_others(|| Input::ClientClosed(client));
    }

    /// The lane that must handle a command.
    pub fn route(&mut self, client: ClientId, command: &Command) -> usize {
        let (topic, attachment) = match command {
            Command::Producer(request) => (&request.topic, Attachment::Producer(request.producer_id)),
            Command::Subscribe(request) => (&request.topic, Attachment::Consumer(request.consumer_id)),
            Command::Connect(_) => {
                self.tell_others(|| Input::Client(client, command.clone().into()));
                return self.me;
            }
            Command::Ping | Command::Pong => {
                self.tell_others(|| Input::Client(client, Command::Pong.into()));
                return self.me;
            }
            _ => {
                let route = shard::attachment_of(command).and_then(|to| self.routes.get(&client)?.get(&to));
                return route.copied().unwrap_or(self.me);
            }
        };
        let Ok(topic) = TopicName::parse(topic) else { return self.me };
        let lane = ShardId::of_topic(topic.as_str(), self.shards).lane(self.peers.len() as u16).into();
        self.routes.entry(client).or_default().insert(attachment, lane);
        lane
    }

    pub fn post(&mut self) {
        for (mail, (sender, waker)) in self.outgoing.iter_mut().zip(&self.peers) {
            let items = mail.sockets.len() + mail.inputs.len() + mail.frames.len() + mail.closes.len();
            if items > 0 && sender.send(std::mem::take(mail)).is_ok() {
                waker.wake().expect("a waker stays usable");
            }
        }
    }
}
