//! The *greeters*: threads that answer the lanes' ports in a cluster with TLS.
//!
//! A handshake and a token's signature cost twenty times what the rest of an attach does, and when a broker dies,
//! thousands of clients bring theirs at once. So a greeter does both, and hands the lane a socket whose first command is
//! whole. It decides nothing: the lane still judges that command. See `journal/returning-clients.md`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::TcpListener;
use std::{io, thread};

use pulsar::Authorisation;
use pulsar_wire::DEFAULT_MAX_FRAME;
use transport::credentials::Credentials;
use transport::{Callers, Clock, ConnectionId, Event, Handover, Network, own_core};

use crate::Error;

/// A lane takes callers far faster than one greeter passes them on, but more would only take the lanes' cores.
const GREETERS_PER_LANE: usize = 2;
/// After so many, which take a few milliseconds, it accepts the callers that have come meanwhile.
const READS_PER_TURN: usize = 32;

struct Greeter {
    /// Each connection has the port that it has called.
    network: Network<u16>,
    lanes: BTreeMap<u16, Handover>,
    credentials: &'static Credentials,
    clock: Clock,
}

/// Every greeter listens on every lane's port, since all lookups may come to one.
pub fn spawn(
    lanes: &[(TcpListener, Handover)],
    credentials: &'static Credentials,
    failures: &tokio::sync::mpsc::Sender<Error>,
) -> io::Result<()> {
    for _ in 0..thread::available_parallelism()?.get().min(GREETERS_PER_LANE * lanes.len()) {
        let mut greeter =
            Greeter { network: Network::new()?, lanes: BTreeMap::new(), credentials, clock: Clock::start() };
        greeter.network.distrust_all();
        for (listener, lane) in lanes {
            greeter.network.listen(listener.try_clone()?, Callers::Anyone)?;
            greeter.lanes.insert(listener.local_addr()?.port(), lane.clone());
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
        let mut greeting = None;
        self.network.read(id, |_, bytes| {
            // What is no command of Pulsar's is for the lane to make sense of.
            let Some(first) = pulsar_wire::decode_request(bytes, DEFAULT_MAX_FRAME).transpose() else {
                return 0;
            };
            greeting = Some((first.ok(), bytes.to_vec()));
            bytes.len()
        });
        let Some(((first, bytes), &mut port)) = greeting.zip(self.network.state(id)) else { return };
        let (keys, now) = (self.credentials.token_keys(), self.clock.now().wall);
        let token = first.map(|(frame, _)| Authorisation::examine(&frame.command, &keys, now));
        self.network.hand_over(id, bytes, token, &self.lanes[&port]);
    }
}
