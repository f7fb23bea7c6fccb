//! The *greeters*: threads that answer the lanes' ports in a cluster with TLS or with proxies, and the port for MQTT in any.
//!
//! A handshake and a token's signature cost twenty times what the rest of an attach does, and when a broker dies,
//! thousands of clients bring theirs at once. So a greeter does both, and hands the lane a socket whose first command is
//! whole. It decides nothing: the lane still judges that command. See `journal/returning-clients.md`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::TcpListener;
use std::{io, thread};

use lane::Decoded;
use pulsar::Authorisation;
use pulsar_wire::DEFAULT_MAX_FRAME;
use transport::credentials::Credentials;
use transport::proxy::{self, Proxies};
use transport::{Callers, Clock, ConnectionId, Event, Handover, Network, own_core, websocket};

use crate::Error;

/// A lane takes callers far faster than one greeter passes them on, but more would only take the lanes' cores.
const GREETERS_PER_LANE: usize = 2;
/// After so many, which take a few milliseconds, it accepts the callers that have come meanwhile.
const READS_PER_TURN: usize = 32;

/// Where the callers of a port go.
#[derive(Clone)]
pub enum Port {
    Lane(Handover),
    /// Any lane serves any device, which may speak through a WebSocket.
    Mqtt(Vec<Handover>, websocket::Terms),
}

struct Greeter {
    /// Each connection has the port that it has called.
    network: Network<u16>,
    ports: BTreeMap<u16, Port>,
    credentials: Option<&'static Credentials>,
    clock: Clock,
}

/// Every greeter listens on every lane's port, since all lookups may come to one.
pub fn spawn(
    ports: &[(TcpListener, Port)],
    proxies: &Proxies,
    failures: &tokio::sync::mpsc::Sender<Error>,
) -> io::Result<()> {
    let credentials = transport::credentials::installed();
    for _ in 0..thread::available_parallelism()?.get().min(GREETERS_PER_LANE * ports.len()) {
        let mut greeter =
            Greeter { network: Network::new()?, ports: BTreeMap::new(), credentials, clock: Clock::start() };
        greeter.network.distrust_all(proxies.clone());
        for (listener, port) in ports {
            greeter.network.listen(listener.try_clone()?, Callers::Anyone)?;
            greeter.ports.insert(listener.local_addr()?.port(), port.clone());
        }
        let failures = failures.clone();
        thread::Builder::new().name("greeter".into()).spawn(move || {
            let Err(error) = greeter.run();
            failures.try_send(error.into()).ok();
        })?;
    }
    Ok(())
}

impl Greeter {
    fn run(mut self) -> io::Result<Infallible> {
        loop {
            self.network.wait(None)?;
            own_core::keep_clear_of_lanes();
            let mut reads = 0..READS_PER_TURN;
            while let Some(event) = self.network.next_event() {
                match event {
                    Event::Incoming(socket) => {
                        if let Ok(called) = socket.local_address() {
                            self.network.adopt(socket, called.port());
                        }
                    }
                    Event::Readable(id) if reads.next().is_some() => self.greet(id),
                    Event::Readable(id) => self.network.postpone(id),
                    Event::Drained(_) | Event::Closed { .. } => {}
                }
            }
            self.network.flush();
        }
    }

    fn greet(&mut self, id: ConnectionId) {
        let Some(port) = self.network.state(id).map(|called| &self.ports[called]) else { return };
        let (keys, now) = (self.credentials.map(Credentials::token_keys), self.clock.now().wall);
        let (mut greeting, mut switch) = (None, None);
        self.network.read(id, |network, bytes| {
            if proxy::note_stray_header(bytes, || network.peer(id)) {
                network.close(id);
                return bytes.len();
            }
            // What is no first packet of the port's protocol is for the lane to make sense of.
            let token = match port {
                // It is no login, and may be as large as the lane takes.
                Port::Lane(_) if kafka::is_request(bytes) => None,
                Port::Lane(_) => match pulsar_wire::decode_request(bytes, DEFAULT_MAX_FRAME) {
                    Ok(None) => return 0,
                    Ok(Some((frame, _))) => {
                        keys.map(|keys| Authorisation::examine(&frame.command, &keys, now))
                    }
                    Err(_) => None,
                },
                // No packet of MQTT's that may come first begins so.
                Port::Mqtt(_, terms) if bytes.starts_with(b"G") => {
                    switch = terms.answer(bytes);
                    return if switch.is_some() { bytes.len() } else { 0 };
                }
                Port::Mqtt(..) => match mqtt::Frame::split(bytes) {
                    Decoded::Partial(_) => return 0,
                    Decoded::Frame(frame, _) => {
                        keys.and_then(|keys| Some(keys.examine(&mqtt::password_of(&frame)?, now)))
                    }
                    Decoded::Malformed(_) => None,
                },
            };
            greeting = Some((token, bytes.to_vec()));
            bytes.len()
        });
        if let Some(answer) = switch {
            return self.network.switch_to_websocket(id, &answer);
        }
        let Some((token, bytes)) = greeting else { return };
        let lane = match port {
            Port::Lane(lane) => lane,
            Port::Mqtt(lanes, _) => &lanes[rand::random_range(0..lanes.len())],
        };
        self.network.hand_over(id, bytes, token, lane);
    }
}
