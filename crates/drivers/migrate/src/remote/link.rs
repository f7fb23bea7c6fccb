//! One blocking connection to a broker, which one consumer, one producer or one question has to itself.
//!
//! It never reconnects. A resend could double a message, so after any failure the step starts again from what the servers have.
//! And since nothing else shares it, leaving it unread is all the back pressure that a reader needs.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use message::Body;
use migration::{Error, Result};
use pulsar_wire::{Command, Connect, Frame, PROTOCOL_VERSION, ServerError, decode, encode};
use rustls::pki_types::ServerName;
use rustls::{ClientConnection, StreamOwned};

use super::access::Access;

/// A server that owes an answer and sends nothing for so long is taken for dead.
pub const PATIENCE: Duration = Duration::from_secs(30);
const SHORT_WAIT: Duration = Duration::from_millis(100);
const CONNECT_WAIT: Duration = Duration::from_secs(5);
const READ_BYTES: usize = 64 << 10;
/// Pulsar's limit is a setting.
const FRAME_BYTES_MAX: usize = 1 << 30;

trait Stream: Read + Write + Send {}
impl<S: Read + Write + Send> Stream for S {}

/// How to reach a broker.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Route {
    /// The `host:port` to call.
    pub address: String,
    /// If that is a proxy, the `host:port` of the broker to ask it for.
    pub behind: Option<String>,
}

pub struct Link {
    pub route: Route,
    pub is_ledgerline: bool,
    pub message_bytes_max: usize,
    /// Whether it has failed, or an exchange was left half done.
    pub is_broken: bool,
    /// The consumer that has the link. Pulsar still sends some entries to an earlier one after it has closed.
    pub consumer: Option<u64>,
    /// The latest consumer that has been told that its topic is terminated.
    pub ended_consumer: Option<u64>,
    side: &'static str,
    stream: Arc<Mutex<Box<dyn Stream>>>,
    input: Vec<u8>,
    /// The part of `input` that has arrived and is not decoded.
    unread: std::ops::Range<usize>,
    output: Vec<u8>,
    ids: u64,
}

/// Lets another thread show a broker that a link is alive, while its owner is busy with the other side.
pub struct Pulse(Weak<Mutex<Box<dyn Stream>>>);

impl Pulse {
    /// Returns whether the link still exists.
    pub fn beat(&self) -> bool {
        let Some(stream) = self.0.upgrade() else { return false };
        if let Ok(mut stream) = stream.try_lock() {
            let mut ping = Vec::new();
            encode(&Command::Ping, None, &mut ping);
            // The owner meets the same error.
            _ = stream.write_all(&ping).and_then(|()| stream.flush());
        }
        true
    }
}

fn dial(access: &Access, address: &str) -> io::Result<Box<dyn Stream>> {
    let mut outcome = Err(io::Error::other("the name has no address"));
    for socket in address.to_socket_addrs()? {
        outcome = outcome.or_else(|_| TcpStream::connect_timeout(&socket, CONNECT_WAIT));
    }
    let mut socket = outcome?;
    socket.set_nodelay(true)?;
    socket.set_write_timeout(Some(PATIENCE))?;
    if !access.is_secured {
        socket.set_read_timeout(Some(SHORT_WAIT))?;
        return Ok(Box::new(socket));
    }
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    let mut connection = ClientConnection::new(access.tls.clone(), name).map_err(io::Error::other)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    while connection.is_handshaking() {
        connection.complete_io(&mut socket)?;
    }
    socket.set_read_timeout(Some(SHORT_WAIT))?;
    Ok(Box::new(StreamOwned::new(connection, socket)))
}

impl Link {
    pub fn open(access: &Access, route: Route) -> Result<Self> {
        let stream = dial(access, &route.address).map_err(|error| {
            let text = format!("cannot reach the {} at {}: {error}", access.side, route.address);
            if error.kind() == ErrorKind::InvalidData { Error::Refused(text) } else { Error::Transient(text) }
        })?;
        let connect = Connect {
            client_version: concat!("ledgerline-migrate-", env!("CARGO_PKG_VERSION")).into(),
            protocol_version: PROTOCOL_VERSION,
            auth_data: access.token.clone().map(Into::into),
            auth_method_name: access.token.as_ref().map(|_| "token".into()),
            proxy_to_broker_url: route.behind.clone(),
            ..Connect::default()
        };
        let mut link = Self {
            route,
            is_ledgerline: false,
            message_bytes_max: 0,
            is_broken: false,
            consumer: None,
            ended_consumer: None,
            side: access.side,
            stream: Arc::new(Mutex::new(stream)),
            input: Vec::new(),
            unread: 0..0,
            output: Vec::new(),
            ids: 0,
        };
        let Command::Connected(connected) = link.ask(connect)? else { return Err(link.surprise()) };
        link.is_ledgerline = connected.server_version.starts_with("Ledgerline");
        let announced = connected.max_message_size.and_then(|size| size.try_into().ok());
        link.message_bytes_max = announced.unwrap_or(pulsar_wire::DEFAULT_MAX_MESSAGE_SIZE);
        Ok(link)
    }

    pub fn pulse(&self) -> Pulse {
        Pulse(Arc::downgrade(&self.stream))
    }

    /// A number for a request, a consumer or a producer.
    pub fn next_id(&mut self) -> u64 {
        self.ids += 1;
        self.ids
    }

    /// It leaves with the next [`Self::flush`].
    pub fn queue(&mut self, command: impl Into<Command>, body: Option<&Body>) {
        encode(&command.into(), body, &mut self.output);
    }

    pub fn flush(&mut self) -> Result<()> {
        let mut stream = self.stream.lock().expect("a panic ends the process");
        let written = stream.write_all(&self.output).and_then(|()| stream.flush());
        drop(stream);
        self.output.clear();
        written.map_err(|error| self.fail(error))
    }

    /// Sends a request, and returns the next thing that the broker says. Only one is ever under way, so that is its answer.
    pub fn ask(&mut self, command: impl Into<Command>) -> Result<Command> {
        self.queue(command, None);
        self.flush()?;
        Ok(self.wait()?.command)
    }

    pub fn wait(&mut self) -> Result<Frame> {
        let began = Instant::now();
        loop {
            match self.poll()? {
                Some(frame) => return Ok(frame),
                None if began.elapsed() > PATIENCE => return Err(self.fail("it does not answer")),
                None => {}
            }
        }
    }

    /// The next frame, or `None` after a short wait. A refusal, or the end of an attachment, is an error.
    pub fn poll(&mut self) -> Result<Option<Frame>> {
        loop {
            let decoded = decode(&self.input[self.unread.clone()], FRAME_BYTES_MAX);
            let Some((frame, length)) = decoded.map_err(|error| self.fail(error))? else {
                if self.read()? {
                    continue;
                }
                return Ok(None);
            };
            self.unread.start += length;
            match frame.command {
                Command::Ping => {
                    self.queue(Command::Pong, None);
                    self.flush()?;
                }
                Command::Message(delivery) if Some(delivery.consumer_id) != self.consumer => {}
                Command::Pong | Command::ActiveConsumerChange(_) => {}
                Command::ReachedEndOfTopic(end) => self.ended_consumer = Some(end.consumer_id),
                Command::Error(error) => return Err(self.refusal(error.error(), &error.message)),
                Command::SendError(error) => return Err(self.refusal(error.error(), &error.message)),
                Command::CloseProducer(_) | Command::CloseConsumer(_) => {
                    return Err(self.fail("the topic is moving"));
                }
                _ => return Ok(Some(frame)),
            }
        }
    }

    /// Returns whether anything came.
    fn read(&mut self) -> Result<bool> {
        if self.input.len() - self.unread.end < READ_BYTES {
            self.input.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
            self.input.resize(self.input.len().max(2 * (self.unread.end + READ_BYTES)), 0);
        }
        let read =
            self.stream.lock().expect("a panic ends the process").read(&mut self.input[self.unread.end..]);
        match read {
            Ok(0) => Err(self.fail("it has closed the connection")),
            Ok(count) => {
                self.unread.end += count;
                Ok(true)
            }
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::WouldBlock | ErrorKind::TimedOut | ErrorKind::Interrupted
                ) =>
            {
                Ok(false)
            }
            Err(error) => Err(self.fail(error)),
        }
    }

    /// Gives back the room that large messages have needed.
    pub fn shrink(&mut self) {
        self.output = Vec::new();
        if self.unread.is_empty() && self.input.len() > 4 * READ_BYTES {
            (self.input, self.unread) = (Vec::new(), 0..0);
        }
    }

    pub fn fail(&mut self, why: impl std::fmt::Display) -> Error {
        self.is_broken = true;
        Error::Transient(format!("the {} at {}: {why}", self.side, self.route.address))
    }

    pub fn surprise(&mut self) -> Error {
        self.fail("it has sent something other than the answer")
    }

    pub fn refusal(&mut self, error: ServerError, message: &str) -> Error {
        use ServerError::*;
        self.is_broken = true;
        let text = format!("the {} answers {error:?}: {message}", self.side);
        match error {
            Authentication | Authorization | IncompatibleSchema | InvalidTopicName | NotAllowed
            | TopicTerminated | UnsupportedVersion => Error::Refused(text),
            _ => Error::Transient(text),
        }
    }
}
