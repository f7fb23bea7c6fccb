//! One socket to a broker, for sending what no stock client would.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};

use message::{Body, Metadata};
use pulsar_wire::{
    Command, Connect, DEFAULT_MAX_FRAME, Frame, MessageId, PROTOCOL_VERSION, Producer, SendMessage,
    SendReceipt, decode, encode,
};

use super::PATIENCE;

/// A second address on loopback, from which a broker takes a caller for another tenant.
pub const OTHER_ADDRESS: [u8; 4] = [127, 0, 0, 2];

/// A socket to a port on loopback, from the address `source`.
pub fn socket_from(source: [u8; 4], port: u16) -> TcpStream {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((source, 0)).into()).unwrap();
    socket.connect(&SocketAddr::from(([127, 0, 0, 1], port)).into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.into()
}

pub trait Stream: Read + Write {}

impl<S: Read + Write> Stream for S {}

pub struct RawClient {
    socket: Box<dyn Stream>,
    input: Vec<u8>,
}

impl RawClient {
    /// A socket on which nothing has been said.
    pub fn open(port: u16) -> Self {
        let socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Self::over(socket)
    }

    pub fn over(stream: impl Stream + 'static) -> Self {
        Self { socket: Box::new(stream), input: Vec::new() }
    }

    pub fn connect(port: u16) -> Self {
        let mut client = Self::open(port);
        let reply = client.ask(Connect { protocol_version: PROTOCOL_VERSION, ..Default::default() });
        assert!(matches!(reply, Command::Connected(_)), "{reply:?}");
        client
    }

    /// Attaches producer 0. Returns the last sequence id that is stored under its name.
    pub fn attach_producer(&mut self, topic: &str) -> i64 {
        let producer =
            Producer { topic: topic.into(), producer_name: Some("raw".into()), ..Default::default() };
        match self.ask(producer) {
            Command::ProducerSuccess(success) => success.last_sequence_id,
            refusal => panic!("{refusal:?}"),
        }
    }

    /// The frame with which producer 0 publishes a message.
    pub fn send_frame(sequence_id: u64) -> Vec<u8> {
        let metadata = Metadata { producer_name: "raw", sequence_id, ..Default::default() };
        let send = SendMessage { sequence_id, ..Default::default() };
        let mut frame = Vec::new();
        encode(&send.into(), Some(&Body::compose(&metadata, b"forty containers")), &mut frame);
        frame
    }

    #[track_caller]
    pub fn publish(&mut self, sequence_id: u64) {
        self.write(&Self::send_frame(sequence_id));
        let reply = self.next();
        assert!(
            matches!(&reply, Some(Command::SendReceipt(it)) if it.sequence_id == sequence_id),
            "{reply:?}"
        );
    }

    /// Publishes a message, which must get a receipt that names an entry. Returns that id's ledger and entry.
    #[track_caller]
    pub fn store(&mut self, metadata: &Metadata, payload: &[u8]) -> (i64, i64) {
        let send = SendMessage { sequence_id: metadata.sequence_id, ..Default::default() };
        let mut frame = Vec::new();
        encode(&send.into(), Some(&Body::compose(metadata, payload)), &mut frame);
        self.write(&frame);
        match self.next() {
            Some(Command::SendReceipt(SendReceipt { message_id: id, .. })) if id != MessageId::NONE => {
                (id.ledger, id.entry)
            }
            other => panic!("{other:?}"),
        }
    }

    /// The port of the lane that serves a topic.
    #[track_caller]
    pub fn owner_port(&mut self, topic: &str) -> u16 {
        let reply = self.ask(pulsar_wire::Lookup { topic: topic.into(), ..Default::default() });
        let Command::LookupResponse(found) = &reply else { panic!("{reply:?}") };
        let url = found.broker_url.as_ref().unwrap_or_else(|| panic!("{reply:?}"));
        url.rsplit(':').next().unwrap().parse().unwrap()
    }

    #[track_caller]
    pub fn ask(&mut self, request: impl Into<Command>) -> Command {
        let mut frame = Vec::new();
        encode(&request.into(), None, &mut frame);
        self.write(&frame);
        self.next().expect("the broker hung up")
    }

    pub fn write(&mut self, bytes: &[u8]) {
        self.socket.write_all(bytes).unwrap();
    }

    /// The next command other than a ping, or `None` if the broker hangs up.
    pub fn next(&mut self) -> Option<Command> {
        self.next_frame().map(|frame| frame.command)
    }

    /// Sends a frame and returns the next one, or `None` if the broker hangs up.
    pub fn exchange(&mut self, command: impl Into<Command>, body: Option<&Body>) -> Option<Frame> {
        let mut frame = Vec::new();
        encode(&command.into(), body, &mut frame);
        self.socket.write_all(&frame).ok()?;
        self.next_frame()
    }

    /// As [`Self::next`], with the body.
    pub fn next_frame(&mut self) -> Option<Frame> {
        loop {
            if let Some((frame, size)) = decode(&self.input, DEFAULT_MAX_FRAME).unwrap() {
                self.input.drain(..size);
                if frame.command == Command::Ping {
                    continue;
                }
                return Some(frame);
            }
            let mut buffer = [0; 4096];
            match self.socket.read(&mut buffer) {
                Ok(0) => return None,
                Ok(size) => self.input.extend(&buffer[..size]),
                Err(error)
                    if matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::UnexpectedEof) =>
                {
                    return None;
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => panic!("the broker neither answered nor hung up: {error}"),
            }
        }
    }
}
