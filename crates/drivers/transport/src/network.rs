//! One thread's connections, and the events that it must answer.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::mem;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use mio::{Events, Interest, Poll, Token, Waker};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use smallvec::SmallVec;

use crate::buffers::Spares;
use crate::connection::Connection;
use crate::courier::Courier;
use crate::hello::Hello;
use crate::listener::Listener;
use crate::proxy::Proxies;
use crate::resolver::Resolver;
use crate::strangers::{Place, STRANGER_BYTES_MAX, Strangers};
use crate::table::Table;
use crate::{Callers, ConnectionId, OutputChange, Socket, credentials};

const WAKER: Token = Token(usize::MAX);
/// The listeners' tokens count up from here.
const FIRST_LISTENER: usize = usize::MAX - (1 << 17);

/// The size of the one buffer into which all of a thread's connections are read.
pub(crate) const SCRATCH_BYTES: usize = 256 << 10;

/// These bound the length of a turn. What is left over comes in the next.
const EVENTS_PER_TURN: usize = 1024;
const ACCEPTS_PER_TURN: usize = 256;
/// A thread that only greets callers empties the kernel's queue. One that finds that full calls again after a second.
const GREETER_ACCEPTS_PER_TURN: usize = 4096;

#[derive(Debug)]
pub enum Event<T> {
    /// Pass it to [`Network::adopt`], on any thread, or drop it.
    Incoming(Socket),
    /// Must be answered with [`Network::read`] or [`Network::postpone`].
    Readable(ConnectionId),
    /// See [`Network::is_congested`].
    Drained(ConnectionId),
    /// The connection failed or was closed by its peer, and is gone. [`Network::close`] causes none.
    Closed { id: ConnectionId, state: T, error: io::Error },
}

/// `T` is what the owner keeps for each connection. Any call that names a closed connection does nothing.
pub struct Network<T = ()> {
    pub(crate) poll: Poll,
    pub(crate) connections: Table<Connection<T>>,
    pub(crate) events: VecDeque<Event<T>>,
    /// The connections that get a read in the next turn.
    pub(crate) readable: Vec<ConnectionId>,
    /// The connections whose read was put off. They come first in the next turn.
    pub(crate) postponed: Vec<ConnectionId>,
    /// How many of this turn's reads were left over from the last.
    pub(crate) backlogged: usize,
    /// The connections that get a write at the end of this turn.
    pub(crate) dirty: Vec<ConnectionId>,
    /// The connections that get a write at a later time, soonest first.
    pub(crate) gathering: VecDeque<(Instant, ConnectionId)>,
    pub(crate) output_changes: VecDeque<OutputChange>,
    pub(crate) scratch: Vec<u8>,
    pub(crate) spares: Spares,
    /// If there is one, it shares the writes while the loop `is_hard_pressed`.
    pub(crate) courier: Option<Courier>,
    pub(crate) is_hard_pressed: bool,
    pub(crate) resolver: Resolver,
    pub(crate) strangers: Strangers,
    pub(crate) handed_over: Option<Receiver<Socket>>,
    /// Whether callers are strangers even without TLS.
    distrusts_all: bool,
    proxies: Proxies,
    /// The kernel's events. They are taken out of `self` while they are handled.
    readiness: Option<Events>,
    listeners: Vec<Listener>,
    callers: Callers,
    waker: Arc<Waker>,
}

impl<T> Network<T> {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        Ok(Self {
            strangers: Strangers::new(Arc::clone(&waker)),
            waker,
            poll,
            connections: Table::new(),
            events: VecDeque::new(),
            readable: Vec::new(),
            postponed: Vec::new(),
            output_changes: VecDeque::new(),
            backlogged: 0,
            dirty: Vec::new(),
            gathering: VecDeque::new(),
            scratch: vec![0; SCRATCH_BYTES],
            spares: Spares::default(),
            courier: None,
            is_hard_pressed: false,
            resolver: Resolver::new(),
            handed_over: None,
            distrusts_all: false,
            proxies: Proxies::default(),
            readiness: None,
            listeners: Vec::new(),
            callers: Callers::Nodes,
        })
    }

    /// Lets another thread end a [`wait`](Self::wait).
    pub fn waker(&self) -> Arc<Waker> {
        Arc::clone(&self.waker)
    }

    /// Accepts from a socket made by [`bind`](crate::bind), beside any earlier ones for the same `callers`.
    pub fn listen(&mut self, socket: TcpListener, callers: Callers) -> io::Result<()> {
        let mut socket = mio::net::TcpListener::from_std(socket);
        assert!(self.listeners.is_empty() || self.callers == callers, "a thread has one kind of caller");
        let token = Token(FIRST_LISTENER + self.listeners.len());
        self.poll.registry().register(&mut socket, token, Interest::READABLE)?;
        self.listeners.push(Listener::new(socket));
        self.callers = callers;
        Ok(())
    }

    /// Bounds callers in number, memory and time until they are [trusted](Self::trust), even nodes, and even without TLS.
    /// Those that call from one of the `proxies` may begin with [its header](crate::proxy).
    pub fn distrust_all(&mut self, proxies: Proxies) {
        self.proxies = proxies;
        self.distrusts_all = true;
    }

    pub fn adopt(&mut self, mut socket: Socket, state: T) -> ConnectionId {
        let id = self.connections.insert(Connection::new(state));
        match socket.register(self.poll.registry(), id) {
            Ok(()) => {
                let connection = self.connections.get_mut(id).expect("just inserted");
                connection.stranger = socket.place.take().map(|place| self.strangers.arrive(id, place));
                connection.unread = mem::take(&mut socket.unread);
                let is_uprooted = mem::take(&mut socket.is_uprooted);
                connection.reading.has_begun = is_uprooted;
                connection.socket = Some(socket);
                if is_uprooted || !connection.unread.is_empty() {
                    connection.reading.interrupted = !connection.unread.is_empty();
                    // Decrypted bytes may be waiting, of which the kernel knows nothing.
                    connection.reading.arrived = true;
                    self.queue_read(id);
                }
            }
            Err(error) => self.fail(id, error),
        }
        id
    }

    /// Adopts a socket that another thread has [released](Self::release) with `unread` already received.
    pub fn adopt_with(&mut self, mut socket: Socket, state: T, unread: Vec<u8>) -> ConnectionId {
        socket.unread = unread;
        self.adopt(socket, state)
    }

    /// Gives up a connection that has nothing queued, without closing it.
    pub fn release(&mut self, id: ConnectionId) -> Option<Socket> {
        let mut socket = self.remove(id)?.socket?;
        socket.deregister(self.poll.registry()).ok().map(|()| socket)
    }

    /// Offers the kernel what is queued, once, and closes.
    pub fn close(&mut self, id: ConnectionId) -> Option<T> {
        let Some(mut connection) = self.remove(id) else {
            // It may have failed a moment ago. An owner that has closed it expects no news of it.
            self.events.retain(|event| !matches!(event, Event::Closed { id: failed, .. } if *failed == id));
            return None;
        };
        if let Err(error) = connection.transmit() {
            tracing::debug!(%error, "a closing connection lost its last bytes");
        } else if let Some(socket) = connection.socket.as_mut().filter(|_| connection.output.queued() == 0) {
            socket.take_leave();
        }
        Some(connection.state)
    }

    /// Closes, and has the kernel drop what is unsent, which it would otherwise deliver up to minutes later.
    pub fn abort(&mut self, id: ConnectionId) {
        if let Some(socket) = self.connections.get(id).and_then(|connection| connection.socket.as_ref()) {
            _ = socket2::SockRef::from(socket).set_linger(Some(Duration::ZERO));
        }
        self.close(id);
    }

    pub(crate) fn remove(&mut self, id: ConnectionId) -> Option<Connection<T>> {
        self.connections.remove(id).inspect(|connection| drop(self.strangers.leave(connection.stranger)))
    }

    pub(crate) fn fail(&mut self, id: ConnectionId, error: io::Error) {
        if let Some(Connection { state, .. }) = self.remove(id) {
            self.events.push_back(Event::Closed { id, state, error });
        }
    }

    /// `None` once the connection has closed.
    pub fn state(&mut self, id: ConnectionId) -> Option<&mut T> {
        self.connections.get_mut(id).map(|connection| &mut connection.state)
    }

    /// Asks for the memory that queueing a frame for this connection will need.
    #[inline]
    pub fn prefetch(&self, id: ConnectionId) {
        self.connections.prefetch(id);
    }

    /// Call it before each read or write of a series, with the connections that follow. It asks for their memory, early
    /// enough that it never waits for any.
    #[inline]
    pub fn prefetch_next(&self, following: &[ConnectionId]) {
        if let Some(&later) = following.get(5) {
            self.prefetch(later);
        }
        if let Some(Connection { socket: Some(socket), output, .. }) =
            following.get(2).and_then(|&id| self.connections.get(id))
        {
            socket.prefetch();
            ledger::prefetch::prefetch(output.buffer.as_ptr());
        }
    }

    /// Whether the peer has shown a node's certificate.
    pub fn peer_is_node(&self, id: ConnectionId) -> bool {
        self.connections
            .get(id)
            .and_then(|connection| connection.socket.as_ref())
            .is_some_and(Socket::peer_is_node)
    }

    pub fn peer(&self, id: ConnectionId) -> Option<SocketAddr> {
        self.connections.get(id)?.socket.as_ref()?.peer().ok()
    }

    /// The client that a proxy has named, once the connection's first bytes have been read.
    pub fn announced(&self, id: ConnectionId) -> Option<SocketAddr> {
        self.connections.get(id)?.socket.as_ref()?.stream.announced.as_deref().copied()
    }

    /// The address to log for a connection: the [announced](Self::announced) one, or else its peer's.
    pub fn caller(&self, id: ConnectionId) -> Option<SocketAddr> {
        self.connections.get(id)?.socket.as_ref()?.stream.caller()
    }

    /// Begins a turn. Sleeps until something happens, a waker is woken or `timeout` passes.
    pub fn wait(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        self.backlogged = self.readable.len() + self.postponed.len();
        let mut readiness = self.readiness.take().unwrap_or_else(|| Events::with_capacity(EVENTS_PER_TURN));
        match self.poll.poll(&mut readiness, self.shorten(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        for event in &readiness {
            self.connections.prefetch(ConnectionId(event.token().0 as u64));
        }
        for event in &readiness {
            match event.token() {
                WAKER => {
                    self.dial_resolved();
                    self.take_handed_over();
                }
                Token(token @ FIRST_LISTENER..) => {
                    self.listeners[token - FIRST_LISTENER].due.get_or_insert_with(Instant::now);
                }
                Token(id) => self.note(ConnectionId(id as u64), event),
            }
        }
        self.readiness = Some(readiness);
        self.events.extend(self.postponed.drain(..).chain(self.readable.drain(..)).map(Event::Readable));
        self.expel_overdue_strangers();
        self.accept();
        Ok(())
    }

    /// Like [`wait`](Self::wait), which rounds its timeout up to a whole millisecond. This does not,
    /// at the price of a second system call, and may return early.
    pub fn wait_precisely(&mut self, timeout: Duration) -> io::Result<()> {
        let timeout = self.shorten(Some(timeout)).unwrap_or(timeout);
        if timeout >= Duration::from_millis(1) {
            return self.wait(Some(Duration::from_millis(timeout.as_millis() as u64)));
        }
        if !timeout.is_zero() {
            let timeout = Timespec { tv_sec: 0, tv_nsec: timeout.subsec_nanos().into() };
            match poll(&mut [PollFd::new(self.poll.registry(), PollFlags::IN)], Some(&timeout)) {
                Ok(0) => return Ok(()),
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.wait(Some(Duration::ZERO))
    }

    /// Like [`wait`](Self::wait), but only bytes on one of these connections end it, and only they are
    /// reported. Returns whether any came.
    pub fn wait_for(&mut self, ids: &[ConnectionId], timeout: Duration) -> io::Result<bool> {
        let ready = self.readable_among(ids, timeout)?;
        self.events.extend(ready.into_iter().map(Event::Readable));
        Ok(!self.events.is_empty())
    }

    /// Like [`wait_for`](Self::wait_for), but bytes on the `promptest` do not end it. If another's come first, that one
    /// takes its place.
    pub fn wait_for_second(
        &mut self,
        ids: &[ConnectionId],
        promptest: &mut Option<ConnectionId>,
        timeout: Duration,
    ) -> io::Result<bool> {
        let others: SmallVec<[_; 4]> = ids.iter().copied().filter(|&id| Some(id) != *promptest).collect();
        self.readable_among(&others, timeout)?;
        let ready = self.readable_among(ids, Duration::ZERO)?;
        if promptest.is_none_or(|id| !ready.contains(&id)) {
            *promptest = ready.first().copied();
        }
        self.events.extend(ready.into_iter().map(Event::Readable));
        Ok(!self.events.is_empty())
    }

    fn readable_among(
        &self,
        ids: &[ConnectionId],
        timeout: Duration,
    ) -> io::Result<SmallVec<[ConnectionId; 4]>> {
        let connected = |&id: &ConnectionId| {
            let connection = self.connections.get(id).filter(|connection| connection.dialling.is_none())?;
            Some((id, PollFd::new(connection.socket.as_ref()?, PollFlags::IN)))
        };
        let (ids, mut sockets): (SmallVec<[_; 4]>, SmallVec<[_; 4]>) =
            ids.iter().filter_map(connected).unzip();
        match poll(&mut sockets, Timespec::try_from(timeout).ok().as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let ready = ids.into_iter().zip(sockets).filter(|(_, socket)| !socket.revents().is_empty());
        Ok(ready.map(|(id, _)| id).collect())
    }

    pub fn next_event(&mut self) -> Option<Event<T>> {
        self.events.pop_front()
    }

    /// Whether the last turn has left something for the next.
    pub fn has_work(&self) -> bool {
        self.has_unread() || !self.events.is_empty() || !self.dirty.is_empty()
    }

    /// Whether some connection has had its read for this turn, and has more.
    pub fn has_unread(&self) -> bool {
        !self.readable.is_empty() || !self.postponed.is_empty()
    }

    fn shorten(&self, timeout: Option<Duration>) -> Option<Duration> {
        if self.has_work() {
            return Some(Duration::ZERO);
        }
        let accept_due = self.listeners.iter().filter_map(|listener| listener.due);
        let due =
            accept_due.chain(self.strangers.deadline()).chain(self.gathering.front().map(|&(due, _)| due));
        due.map(|due| due.saturating_duration_since(Instant::now())).chain(timeout).min()
    }

    fn note(&mut self, id: ConnectionId, event: &mio::event::Event) {
        if !self.finish_dial(id) {
            return;
        }
        let Some(connection) = self.connections.get_mut(id) else { return };
        if event.is_error() && connection.reading.paused && !connection.reading.outlasts_writing {
            // It is not being read, so no read would report the error.
            self.fail(id, ErrorKind::ConnectionReset.into());
            return;
        }
        connection.reading.ended |= event.is_read_closed() || event.is_error();
        connection.reading.arrived |= event.is_readable() || connection.reading.ended;
        // Every event of a socket that has room says that it is writable, so each ack would end the gathering.
        if event.is_writable()
            && (mem::take(&mut connection.output.blocked) || !connection.output.gathering.is_waiting())
        {
            self.queue_write(id);
        }
        self.queue_read(id);
    }

    fn accept(&mut self) {
        if self.strangers.has_waiting() {
            self.admit_strangers();
        }
        for index in 0..self.listeners.len() {
            if self.listeners[index].due.is_some_and(|due| due <= Instant::now()) {
                self.accept_from(index);
            }
        }
    }

    fn accept_from(&mut self, listener: usize) {
        for _ in 0..if self.distrusts_all { GREETER_ACCEPTS_PER_TURN } else { ACCEPTS_PER_TURN } {
            let Some((stream, peer)) = self.listeners[listener].accept() else { break };
            if self.distrusts_all || credentials::installed().is_some() {
                self.strangers.queue(peer, stream);
                self.admit_strangers();
            } else {
                self.events.push_back(Event::Incoming(Socket::of_caller(stream)));
            }
        }
    }

    fn admit_strangers(&mut self) {
        while let Some((stream, place)) = self.strangers.admit() {
            let mut socket = Socket::of_caller(stream);
            let is_proxy =
                !self.proxies.is_empty() && socket.peer().is_ok_and(|peer| self.proxies.include(peer.ip()));
            socket.hello = Hello::new(credentials::installed(), self.callers, is_proxy);
            socket.place = Some(place);
            self.events.push_back(Event::Incoming(socket));
        }
    }

    /// The caller has authenticated. One with a node's certificate is trusted without this call.
    pub fn trust(&mut self, id: ConnectionId) {
        self.take_place(id);
    }

    /// Stops bounding a stranger here, and returns its place.
    pub(crate) fn take_place(&mut self, id: ConnectionId) -> Option<Place> {
        self.strangers.leave(self.connections.get_mut(id)?.stranger.take())
    }

    fn expel_overdue_strangers(&mut self) {
        for id in self.strangers.overdue() {
            self.fail(id, io::Error::new(ErrorKind::TimedOut, "it did not authenticate in time"));
        }
    }

    /// Trusts a caller that has shown a node's certificate, and closes one that has sent too much without
    /// authenticating. Call it after each read.
    pub(crate) fn check_stranger(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get(id).filter(|connection| connection.stranger.is_some())
        else {
            return;
        };
        if !self.distrusts_all && connection.socket.as_ref().is_some_and(|socket| socket.peer_is_node()) {
            self.trust(id);
        } else if connection.unread.len() > STRANGER_BYTES_MAX {
            self.fail(id, io::Error::new(ErrorKind::InvalidData, "it sent too much before authenticating"));
        }
    }
}
