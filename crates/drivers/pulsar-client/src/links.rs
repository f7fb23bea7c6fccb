//! Connections to brokers: the handshake, keep-alive, and sharing a budget of sockets.
//!
//! Every link that ends is reported once, with the handles that were using it.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use message::Body;
use pulsar_wire::{Command, Connect, DEFAULT_MAX_FRAME, Frame, PROTOCOL_VERSION, decode, encode};
use rustc_hash::{FxHashMap, FxHashSet};
use transport::{ConnectionId, Event, Network};

use crate::clock::{Clock, Nanos};

/// The first byte of what a TLS server answers to anything else.
const TLS_ALERT: u8 = 21;

/// The budget of a pool that has a socket for each user.
pub const UNSHARED: usize = usize::MAX;

/// Names a producer or a consumer, here and on the wire. They count from 0 in the order of [`Client::add`](crate::Client::add).
pub type Handle = usize;

/// A set of sockets that some producers or consumers share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Pool(usize);

pub enum Arrival {
    Frame(ConnectionId, Frame),
    /// To try again would change nothing, for this reason.
    Hopeless(String),
    Ended {
        id: ConnectionId,
        link: Box<Link>,
        cause: Cause,
    },
}

pub enum Cause {
    Failed(String),
    /// This side chose to close it.
    Dropped,
}

/// How to reach a lane.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Route {
    /// The `host:port` to call.
    pub address: String,
    /// If that is a door, the `host:port` of the lane to ask it for.
    pub lane: Option<String>,
}

impl Route {
    pub fn direct(address: String) -> Self {
        Self { address, lane: None }
    }
}

pub struct Link {
    pub route: Route,
    pub users: FxHashSet<Handle>,
    pool: Pool,
    /// What waits for the end of the handshake. `None` after it.
    held: Option<Vec<Command>>,
    /// Nothing has come since the last ping, or since connecting.
    silent: bool,
}

#[derive(Default)]
struct Sockets {
    budget: usize,
    open: usize,
    /// The one at the front is shared next.
    by_route: FxHashMap<Route, VecDeque<ConnectionId>>,
    paused: bool,
}

pub struct Links {
    network: Network,
    clock: Clock,
    keep_alive: Nanos,
    links: FxHashMap<ConnectionId, Link>,
    pools: Vec<Sockets>,
    /// When each link is next looked at, soonest first.
    pings: VecDeque<(Nanos, ConnectionId)>,
    /// Those to close in the next turn.
    doomed: Vec<(ConnectionId, Cause)>,
}

impl Links {
    pub fn new(keep_alive: Nanos, clock: Clock) -> io::Result<Self> {
        Ok(Self {
            network: Network::new()?,
            clock,
            keep_alive,
            links: Default::default(),
            pools: Default::default(),
            pings: Default::default(),
            doomed: Default::default(),
        })
    }

    pub fn add_pool(&mut self, budget: usize) -> Pool {
        self.pools.push(Sockets { budget, ..Sockets::default() });
        Pool(self.pools.len() - 1)
    }

    /// The route to a lane that was named on the link `from`. It leads through a door if that link does, or is told to.
    pub fn route_to(&self, lane: String, from: ConnectionId, is_through_door: bool) -> Route {
        match self.links.get(&from).filter(|link| is_through_door || link.route.lane.is_some()) {
            Some(link) => Route { address: link.route.address.clone(), lane: Some(lane) },
            None => Route::direct(lane),
        }
    }

    /// Opens a socket while the budget lasts, or if there is none by this route; else shares one.
    pub fn join(&mut self, pool: Pool, route: Route, user: Handle) -> ConnectionId {
        let sockets = &mut self.pools[pool.0];
        let id = match sockets.by_route.get_mut(&route) {
            Some(ids) if !ids.is_empty() && sockets.open >= sockets.budget => {
                ids.rotate_left(1);
                ids[0]
            }
            _ => self.open(pool, route),
        };
        self.links.get_mut(&id).expect("pools list only open links").users.insert(user);
        id
    }

    pub fn leave(&mut self, id: ConnectionId, user: Handle) {
        if let Some(link) = self.links.get_mut(&id) {
            link.users.remove(&user);
        }
    }

    fn open(&mut self, pool: Pool, route: Route) -> ConnectionId {
        let id = self.network.connect(&route.address, ());
        let client_version = concat!("ledgerline-", env!("CARGO_PKG_VERSION")).to_owned();
        let auth_data = transport::credentials::client_token().map(Into::into);
        let auth_method_name = auth_data.as_ref().map(|_| "token".to_owned());
        let connect = Connect {
            client_version,
            protocol_version: PROTOCOL_VERSION,
            auth_data,
            auth_method_name,
            proxy_to_broker_url: route.lane.clone(),
            ..Connect::default()
        };
        self.send(id, &connect.into(), None);
        let sockets = &mut self.pools[pool.0];
        sockets.open += 1;
        if sockets.budget != UNSHARED {
            sockets.by_route.entry(route.clone()).or_default().push_back(id);
        }
        let (users, held) = (FxHashSet::default(), Some(Vec::new()));
        self.links.insert(id, Link { route, users, pool, held, silent: true });
        self.pings.push_back((self.clock.now() + self.keep_alive, id));
        id
    }

    /// Sends a command once the handshake is over.
    pub fn request(&mut self, id: ConnectionId, command: Command) {
        match self.links.get_mut(&id).and_then(|link| link.held.as_mut()) {
            Some(held) => held.push(command),
            None => self.send(id, &command, None),
        }
    }

    pub fn send(&mut self, id: ConnectionId, command: &Command, body: Option<&Body>) {
        self.network.write(id, |out| encode(command, body, out));
    }

    pub fn flush(&mut self) {
        self.network.flush();
    }

    pub fn receive(&mut self, timeout: Duration, arrivals: &mut Vec<Arrival>) -> io::Result<()> {
        let timeout = if self.doomed.is_empty() { timeout } else { Duration::ZERO };
        self.network.wait_precisely(timeout)?;
        while let Some(event) = self.network.next_event() {
            match event {
                Event::Readable(id) => self.read(id, arrivals),
                Event::Closed { id, error, .. } => {
                    let link = self.links.get(&id).filter(|link| link.is_in_handshake());
                    if let Some((link, cause)) = link.zip(transport::call::likely_cause_in_tls(&error)) {
                        arrivals.push(Arrival::Hopeless(format!("{}: {error}. {cause}", link.route.address)));
                    }
                    self.fail(id, error);
                }
                Event::Incoming(_) | Event::Drained(_) => {}
            }
        }
        // After reading, so that a pause of this process is not taken for the broker's silence.
        self.ping_due();
        for (id, cause) in std::mem::take(&mut self.doomed) {
            arrivals.extend(self.close(id).map(|link| Arrival::Ended { id, link: Box::new(link), cause }));
        }
        Ok(())
    }

    fn read(&mut self, id: ConnectionId, arrivals: &mut Vec<Arrival>) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let mut failure = None;
        self.network.read(id, |network, bytes| {
            let mut rest = bytes;
            loop {
                match decode(rest, DEFAULT_MAX_FRAME) {
                    Ok(None) => return bytes.len() - rest.len(),
                    Ok(Some((frame, length))) => {
                        rest = &rest[length..];
                        arrivals.extend(link.take(network, id, frame).map(|frame| Arrival::Frame(id, frame)));
                    }
                    Err(error) => {
                        failure = Some(match rest {
                            _ if !link.is_in_handshake() => error.to_string(),
                            [TLS_ALERT, ..] => format!(
                                "{} speaks TLS; use a pulsar+ssl:// URL, with credentials",
                                link.route.address
                            ),
                            _ => format!(
                                "{} does not speak Pulsar's protocol; is it a broker's port for clients?",
                                link.route.address
                            ),
                        });
                        return bytes.len();
                    }
                }
            }
        });
        if let Some(error) = failure {
            self.fail(id, &error);
            arrivals.push(Arrival::Hopeless(error));
        }
    }

    fn ping_due(&mut self) {
        let now = self.clock.now();
        while let Some(&(_, id)) = self.pings.front().filter(|(due, _)| *due <= now) {
            self.pings.pop_front();
            let Some(link) = self.links.get_mut(&id) else { continue };
            self.pings.push_back((now + self.keep_alive, id));
            let sockets = &self.pools[link.pool.0];
            if sockets.paused {
                link.silent = false;
            } else if link.silent {
                self.fail(id, "no answer within the keep-alive interval");
            } else if link.users.is_empty() && sockets.budget > 0 {
                // Its topics have moved, and their new broker has a better use for the socket.
                self.doomed.push((id, Cause::Dropped));
            } else if link.held.is_none() {
                link.silent = true;
                self.send(id, &Command::Ping, None);
            } else {
                link.silent = true;
            }
        }
    }

    pub fn fail(&mut self, id: ConnectionId, why: impl ToString) {
        self.doomed.push((id, Cause::Failed(why.to_string())));
    }

    pub fn drop_all(&mut self) {
        self.doomed.extend(self.links.keys().map(|&id| (id, Cause::Dropped)));
    }

    fn close(&mut self, id: ConnectionId) -> Option<Link> {
        let link = self.links.remove(&id)?;
        self.network.close(id);
        let sockets = &mut self.pools[link.pool.0];
        sockets.open -= 1;
        if let Some(shared) = sockets.by_route.get_mut(&link.route) {
            shared.retain(|&other| other != id);
        }
        Some(link)
    }

    pub fn set_paused(&mut self, pool: Pool, paused: bool) {
        self.pools[pool.0].paused = paused;
        for (&id, _) in self.links.iter().filter(|(_, link)| link.pool == pool) {
            if paused { self.network.pause(id) } else { self.network.resume(id) }
        }
    }

    pub fn is_unshared(&self, pool: Pool) -> bool {
        self.pools[pool.0].budget == UNSHARED
    }

    pub fn count(&self) -> usize {
        self.links.len()
    }
}

impl Link {
    pub fn is_in_handshake(&self) -> bool {
        self.held.is_some()
    }

    /// Answers what concerns the link alone, and passes on the rest.
    fn take(&mut self, network: &mut Network, id: ConnectionId, frame: Frame) -> Option<Frame> {
        self.silent = false;
        match frame.command {
            Command::Ping => network.write(id, |out| encode(&Command::Pong, None, out)),
            Command::Pong => {}
            Command::Connected(_) => {
                for command in self.held.take().unwrap_or_default() {
                    network.write(id, |out| encode(&command, None, out));
                }
            }
            _ => return Some(frame),
        }
        None
    }
}
