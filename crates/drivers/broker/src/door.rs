//! One of the door's threads. It reads each caller's first command, and does with the socket what [`Door`] decides.
//!
//! Relays run here and not on the lanes, so clients that reach the lanes directly pay nothing for them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender, TrySendError};
use std::thread;

use budget::{Charge, LogRate};
use pulsar::{Authorisation, Door, Origin, TurnedAway, Way};
use pulsar_wire::DEFAULT_MAX_FRAME;
use records::Change;
use transport::proxy::{self, Proxies};
use transport::{Callers, Clock, ConnectionId, Event, Handover, Network, Speaker, Waker};

use crate::Error;
use crate::handle::{INBOX_BATCHES, LaneHandle, REPORT_INTERVAL};
use crate::ports::Connections;
use crate::status::Overview;

/// One of a relay's two sockets.
struct End {
    partner: ConnectionId,
    /// The lane's address, and what the client's holder pays for the relay.
    relay: Arc<(String, Charge)>,
}

struct DoorLoop {
    door: Door,
    network: Network,
    lanes: Vec<Handover>,
    connections: Connections,
    ends: BTreeMap<ConnectionId, End>,
    news: Receiver<News>,
    clock: Clock,
    log_rate: LogRate,
}

enum News {
    Changes(Vec<Change>),
    IsIsolated(bool),
}

/// The way to one of those threads.
#[derive(Clone)]
pub struct DoorHandle(SyncSender<News>, Arc<Waker>);

impl DoorHandle {
    /// Passes on what the watch on the metadata store has seen.
    pub fn tell(&self, changes: Vec<Change>) {
        self.send(News::Changes(changes));
    }

    fn send(&self, news: News) {
        assert!(!matches!(self.0.try_send(news), Err(TrySendError::Full(_))), "the door has stopped");
        self.1.wake().expect("a waker stays usable");
    }
}

/// Tells the doors and the lanes whenever their broker is cut off, or is so no longer. The lanes then close what the doors have
/// handed them, since a lookup that has come through a door cannot be sent on to another broker.
pub async fn report_isolation(doors: Vec<DoorHandle>, lanes: Vec<LaneHandle>, overview: Arc<Overview>) {
    let mut is_shut = false;
    while !doors.is_empty() {
        tokio::time::sleep(REPORT_INTERVAL).await;
        if overview.is_isolated() == is_shut {
            continue;
        }
        is_shut = !is_shut;
        doors.iter().for_each(|door| door.send(News::IsIsolated(is_shut)));
        lanes.iter().for_each(|lane| lane.send(vec![lane::Input::DoorShut(is_shut)]));
        if is_shut {
            tracing::warn!("cut off from storage and from etcd; the door is shut");
        } else {
            tracing::info!("the door is open again");
        }
    }
}

/// The threads share the listener, and whichever is idle takes the next caller.
pub fn spawn(
    door: Door,
    (listener, proxies): (TcpListener, Proxies),
    lanes: Vec<Handover>,
    connections: Connections,
    failures: tokio::sync::mpsc::Sender<Error>,
) -> io::Result<DoorHandle> {
    let mut network = Network::new()?;
    network.listen(listener, Callers::Anyone)?;
    network.distrust_all(proxies);
    let ((inbox, news), waker) = (mpsc::sync_channel(INBOX_BATCHES), network.waker());
    let (ends, log_rate) = Default::default();
    let door = DoorLoop { door, network, lanes, connections, ends, news, clock: Clock::start(), log_rate };
    thread::Builder::new().name("door".into()).spawn(move || {
        let Err(error) = door.run();
        failures.try_send(error.into()).ok();
    })?;
    Ok(DoorHandle(inbox, waker))
}

pub fn origin_of<T>(network: &Network<T>, id: ConnectionId) -> Option<Origin> {
    let peer = network.peer(id)?;
    Some(Origin {
        address: crate::gateways::octets(peer.ip()),
        holder: format!("the address {}", transport::source_of(peer)),
        announced: network.announced(id).map(|client| crate::gateways::octets(client.ip())),
    })
}

impl DoorLoop {
    fn run(mut self) -> io::Result<Infallible> {
        loop {
            self.network.wait(None)?;
            while let Ok(news) = self.news.try_recv() {
                match news {
                    News::Changes(changes) => changes.iter().for_each(|change| self.observe(change)),
                    News::IsIsolated(is_isolated) => {
                        if self.door.note_isolation(is_isolated) {
                            Vec::from_iter(self.ends.keys().copied())
                                .into_iter()
                                .for_each(|id| self.close(id));
                        }
                    }
                }
            }
            while let Some(event) = self.network.next_event() {
                match event {
                    Event::Incoming(socket) => drop(self.network.adopt(socket, ())),
                    Event::Readable(id) => match self.ends.get(&id) {
                        Some(end) => self.pass_on(id, end.partner),
                        None => self.greet(id),
                    },
                    Event::Drained(id) => {
                        self.ends.get(&id).into_iter().for_each(|end| self.network.resume(end.partner))
                    }
                    Event::Closed { id, .. } => self.close(id),
                }
            }
            self.network.flush();
        }
    }

    fn observe(&mut self, change: &Change) {
        for lane in self.door.observe(change, self.clock.time()) {
            let ends: Vec<_> =
                self.ends.iter().filter(|(_, end)| end.relay.0 == lane).map(|(&id, _)| id).collect();
            if !ends.is_empty() {
                tracing::info!(%lane, clients = ends.len() / 2, "closing the relays to a lane that serves nothing now");
            }
            ends.into_iter().for_each(|id| self.close(id));
        }
    }

    /// Reads a caller's first command, once it is whole, and sends the caller on its way.
    fn greet(&mut self, id: ConnectionId) {
        let (mut greeting, mut mail) = (None, None);
        self.network.read(id, |network, bytes| {
            match pulsar_wire::decode_request(bytes, DEFAULT_MAX_FRAME) {
                // Such a connection does not say which lane it wants, so the door only tells it of the lanes.
                _ if kafka::is_request(bytes) => mail = Some(bytes.to_vec()),
                Ok(None) => return 0,
                Ok(Some((frame, length))) => greeting = Some((frame.command, bytes[length..].to_vec())),
                Err(_) if crate::neighbours::is_neighbour(network, id, bytes) => mail = Some(bytes.to_vec()),
                Err(error) => {
                    proxy::note_stray_header(bytes, || network.peer(id));
                    let refusal = pulsar::not_allowed(&error.to_string());
                    network.write(id, |output| pulsar_wire::encode(&refusal, None, output));
                    network.close(id);
                }
            }
            bytes.len()
        });
        // The door has the first lane's own port.
        if let Some(mail) = mail {
            return self.network.hand_over(id, mail, None, &self.lanes[0]);
        }
        let Some(((mut first, rest), origin)) = greeting.zip(origin_of(&self.network, id)) else { return };
        let keys = transport::credentials::installed().map(|credentials| credentials.token_keys());
        let share_of =
            |holder: &str| self.connections.lock().expect("a panic ends the process").account(holder);
        let now = self.clock.now();
        let token = keys.map(|keys| Authorisation::examine(&first, &keys, now.wall));
        let way = self.door.admit(&mut first, origin, token.as_ref(), share_of, now);
        let mut bytes = Vec::new();
        if way.is_ok() {
            pulsar_wire::encode(&first, None, &mut bytes);
            bytes.extend(rest);
        }
        match way {
            Ok(Way::HandOver(lane)) => {
                self.network.hand_over(id, bytes, token, &self.lanes[usize::from(lane)])
            }
            Ok(Way::Relay(lane, charge)) => {
                self.network.trust(id);
                let onward = self.network.connect_for(Speaker::Client, &lane, ());
                let relay = Arc::new((lane, charge));
                self.ends.insert(id, End { partner: onward, relay: Arc::clone(&relay) });
                self.ends.insert(onward, End { partner: id, relay });
                send(&mut self.network, id, onward, &bytes);
            }
            Err(TurnedAway::With(refusal)) => {
                self.network.write(id, |output| pulsar_wire::encode(&refusal, None, output));
                self.close(id);
            }
            Err(TurnedAway::Shut) => self.close(id),
            Err(TurnedAway::NoSuchLane(lane)) => {
                if self.log_rate.allows(now.time) {
                    tracing::info!(peer = ?self.network.caller(id), ?lane, "a client has asked for a lane that is gone, or is no member's");
                }
                self.close(id);
            }
        }
    }

    fn pass_on(&mut self, from: ConnectionId, to: ConnectionId) {
        self.network.read_share(from, Door::read_bytes_max(self.ends.len()), |network, bytes| {
            send(network, from, to, bytes);
            bytes.len()
        });
    }

    /// Closes a connection, and its partner if it has one.
    fn close(&mut self, id: ConnectionId) {
        self.network.close(id);
        if let Some(end) = self.ends.remove(&id) {
            self.close(end.partner);
        }
    }
}

/// If the kernel does not take it all, `from` is left unread until it has, so that TCP pushes back on the sender.
fn send(network: &mut Network, from: ConnectionId, to: ConnectionId, bytes: &[u8]) {
    network.write(to, |output| output.extend_from_slice(bytes));
    network.flush_one(to);
    if network.is_congested(to, 0) {
        network.pause(from);
    }
}
