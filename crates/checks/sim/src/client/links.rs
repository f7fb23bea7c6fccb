//! A client's connections: the handshake, keep-alive, and who each command is for.

use std::time::Duration;

use ledger::Time;
use pulsar_wire::{Command, Connect, Frame, PROTOCOL_VERSION};

use super::kind::Kind;
use crate::check::violated;
use crate::env::Env;
use crate::host::{Address, Host};
use crate::network::{Packet, Socket};

/// A request id ends in the id of the handler that made it.
const HANDLERS_MAX: u64 = 1_000;

struct Link {
    to: Address,
    socket: Socket,
    /// What waits for the handshake, until that is over.
    held: Option<Vec<Frame>>,
    heard_at: Time,
    pinged: bool,
}

pub struct Links {
    host: Host,
    keep_alive: Duration,
    pub kind: Kind,
    links: Vec<Link>,
    requests: u64,
}

/// The request that this command answers.
pub fn request_of(command: &Command) -> Option<u64> {
    Some(match command {
        Command::LookupResponse(response) => response.request_id,
        Command::ProducerSuccess(success) => success.request_id,
        Command::Success(success) => success.request_id,
        Command::Renamed(stats) => stats.request_id,
        Command::Error(error) => error.request_id,
        Command::GetLastMessageIdResponse(response) => response.request_id,
        _ => return None,
    })
}

impl Links {
    pub fn new(host: Host, keep_alive: Duration, kind: Kind) -> Self {
        Self { host, keep_alive, kind, links: Vec::new(), requests: kind.first_request_id() / HANDLERS_MAX }
    }

    pub fn request_id(&mut self, handler: u64) -> u64 {
        self.requests += 1;
        self.requests * HANDLERS_MAX + handler
    }

    pub fn socket_to(&mut self, env: &mut Env, to: Address) -> Socket {
        if let Some(link) = self.links.iter().find(|link| link.to == to) {
            return link.socket;
        }
        let socket = env.connect(self.host, to);
        let client_version = self.kind.version().into();
        let connect = Connect { client_version, protocol_version: PROTOCOL_VERSION, ..Default::default() };
        env.send(socket, Packet::Frame(connect.into()));
        self.links.push(Link { to, socket, held: Some(Vec::new()), heard_at: env.now(), pinged: false });
        socket
    }

    pub fn send(&mut self, env: &mut Env, socket: Socket, frame: Frame) {
        match self.links.iter_mut().find(|link| link.socket == socket).and_then(|link| link.held.as_mut()) {
            Some(held) => held.push(frame),
            None => env.send(socket, Packet::Frame(frame)),
        }
    }

    pub fn forget(&mut self, socket: Socket) {
        self.links.retain(|link| link.socket != socket);
    }

    pub fn close_all(&mut self, env: &mut Env) -> Vec<Socket> {
        self.links.drain(..).map(|link| link.socket).inspect(|&socket| env.close(socket)).collect()
    }

    /// Pings the quiet connections. Closes those that stay quiet, and returns them.
    pub fn keep_alive(&mut self, env: &mut Env) -> Vec<Socket> {
        let mut closed = Vec::new();
        for link in &mut self.links {
            let silence = env.now() - link.heard_at;
            if silence >= self.keep_alive * 2 {
                probe::reached("client: gives up on a silent broker");
                env.close(link.socket);
                closed.push(link.socket);
            } else if silence >= self.keep_alive
                && link.held.is_none()
                && !std::mem::replace(&mut link.pinged, true)
            {
                env.send(link.socket, Packet::Frame(Command::Ping.into()));
            }
        }
        self.links.retain(|link| !closed.contains(&link.socket));
        closed
    }

    /// Returns the id of the handler that the command is for, if it is not for the connection itself.
    pub fn on_command(&mut self, env: &mut Env, socket: Socket, command: &Command) -> Option<u64> {
        let link = self.links.iter_mut().find(|link| link.socket == socket)?;
        (link.heard_at, link.pinged) = (env.now(), false);
        match command {
            Command::Connected(_) => {
                link.held.take()?.into_iter().for_each(|held| env.send(socket, Packet::Frame(held)))
            }
            Command::Ping => env.send(socket, Packet::Frame(Command::Pong.into())),
            Command::ReachedEndOfTopic(_) if self.kind.is_go() || self.kind == Kind::Cpp => {
                violated!(
                    RightAnswer,
                    "{:?} drops its connection when it hears that a topic has ended",
                    self.kind
                )
            }
            Command::SendReceipt(receipt) => return Some(receipt.producer_id),
            Command::SendError(error) => return Some(error.producer_id),
            Command::CloseProducer(close) => return Some(close.producer_id),
            Command::CloseConsumer(close) => return Some(close.consumer_id),
            Command::Message(message) => return Some(message.consumer_id),
            Command::AckResponse(response) => return Some(response.consumer_id),
            _ => {}
        }
        request_of(command).map(|request_id| request_id % HANDLERS_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See `journal/bugs/the-simulated-java-counted-from-zero.md`.
    #[test]
    fn only_javas_request_ids_begin_high_and_all_end_in_their_handler() {
        let first = |kind| Links::new(Host::Client(0), Duration::ZERO, kind).request_id(7);
        assert!((1 << 48..1 << 62).contains(&first(Kind::Java)));
        assert_eq!(first(Kind::Java) % HANDLERS_MAX, 7);
        assert_eq!(first(Kind::Go), HANDLERS_MAX + 7);
    }
}
