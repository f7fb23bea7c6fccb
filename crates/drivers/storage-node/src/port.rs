//! One class's connections. A turn reads every socket that has something, calls the node once with all
//! of it, and writes each socket once.
//!
//! Memory is bounded by not reading: a connection is paused while the node is behind with appends, while
//! it has many reads waiting, or while it leaves its replies unread.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use ledger::Time;
use ledger::protocol::{self, Class, Reply, Request};
use storage_engine::{Done, Job, Unhurried};
use transport::{Awaited, ConnectionId, Event, Network};

use crate::hub::{Hub, Mail, node_id};
use crate::reads::{Asked, Reads};

/// No read starts for a connection that has this much still to be sent.
const ANSWERS_BYTES_MAX: usize = 512 << 10;
const CONGESTED_BYTES: usize = 8 << 20;
/// A broker that recovers many shards has asked for a part of each one's tail. Its heartbeats must still be read while
/// those drain, or it would be reported as silent.
const WRITER_CONGESTED_BYTES: usize = protocol::FRAME_BYTES_MAX;
/// Suspicions and status are sent unasked, so a peer that never reads is disconnected when this much is queued for
/// it.
const ABANDONED_BYTES: usize = 2 * protocol::FRAME_BYTES_MAX;
/// Before its hello, a caller may make the node buffer only this much.
const HELLO_BYTES_MAX: usize = 4 << 10;
/// Another thread may schedule the next measurement of space without waking the port, so its sleep is bounded.
const SLEEP_MAX: Duration = Duration::from_millis(500);
const ONE_HELLO: &str = "a connection opens with one hello";
const ROOM_BYTES: usize = 2 << 20;
/// To name more sockets than this in each wait costs more than the wake-ups that it saves.
const POLLED_MAX: usize = 64;

#[derive(Default)]
pub struct Peer {
    has_greeted: bool,
}

enum Input {
    Request(ConnectionId, Request),
    /// Part of a request has arrived.
    Progressed(ConnectionId),
    Closed(ConnectionId),
    /// A connection whose hello asks for another class, on its way to that class's port.
    Pass(Class, Mail),
    Done(Done),
}

pub struct Port {
    class: Class,
    hub: Arc<Hub>,
    network: Network<Peer>,
    inputs: Vec<Input>,
    mail: Vec<Mail>,
    paused: BTreeSet<ConnectionId>,
    accepts_appends: bool,
    deadline: Time,
    commit: Option<Job>,
    reads: Reads,
    /// The connections that have said hello.
    greeted: Vec<ConnectionId>,
    unhurried: Unhurried,
    /// For the small frames of one turn. The node keeps nothing of them, so the next turn uses the same memory.
    room: BytesMut,
}

impl Port {
    pub fn new(class: Class, hub: Arc<Hub>, network: Network<Peer>, reading_bytes: u64) -> Self {
        Self {
            class,
            hub,
            network,
            inputs: Vec::new(),
            mail: Vec::new(),
            paused: BTreeSet::new(),
            accepts_appends: true,
            deadline: Time(0),
            commit: None,
            reads: Reads::new(reading_bytes),
            greeted: Vec::new(),
            room: BytesMut::with_capacity(if class == Class::Write { ROOM_BYTES } else { 0 }),
            unhurried: Unhurried::default(),
        }
    }

    /// Returns the journal's next commit, if one is due; the caller must run it.
    pub fn turn(&mut self) -> io::Result<Option<Job>> {
        _ = self.room.try_reclaim(ROOM_BYTES);
        self.wait()?;
        self.take_events();
        self.start_reads();
        let commit = self.call_node();
        // Lanes that keep a beat get the replies to their heartbeats in one packet with those of the commit.
        if commit.is_none() || self.unhurried.connections.is_empty() {
            self.network.flush();
        }
        self.resume();
        self.start_reads();
        Ok(commit)
    }

    /// Sends the replies that a commit has released before anything more is read.
    pub fn committed(&mut self, done: Done) -> Option<Job> {
        self.inputs.push(Input::Done(done));
        let commit = self.call_node();
        self.network.flush();
        self.resume();
        commit
    }

    /// While some connections are unhurried, it listens only to the rest. New callers and mail then wait for the beat too.
    fn wait(&mut self) -> io::Result<()> {
        let now = self.hub.clock().time();
        let mut sleep =
            if self.inputs.is_empty() { (self.deadline - now).min(SLEEP_MAX) } else { Duration::ZERO };
        let is_calm = !sleep.is_zero() && self.paused.is_empty() && !self.network.has_work();
        let is_choosy = !self.unhurried.connections.is_empty() && self.greeted.len() <= POLLED_MAX;
        if is_calm && is_choosy && now < self.unhurried.until {
            let mut hurried = self.greeted.clone();
            hurried.retain(|&id| !self.unhurried.connections.contains(&node_id(self.class, id)));
            self.network.wait_for(&hurried, sleep.min(self.unhurried.until - now))?;
            self.take_events();
            sleep = Duration::ZERO;
        }
        if sleep < Duration::from_millis(1) {
            self.network.wait_precisely(sleep)
        } else {
            self.network.wait(Some(sleep))
        }
    }

    fn take_events(&mut self) {
        while let Some(event) = self.network.next_event() {
            match event {
                Event::Incoming(socket) => _ = self.network.adopt(socket, Peer::default()),
                Event::Readable(id) => self.read(id),
                Event::Drained(_) => {}
                Event::Closed { id, .. } => self.inputs.push(Input::Closed(id)),
            }
        }
    }

    fn call_node(&mut self) -> Option<Job> {
        for input in &self.inputs {
            match input {
                Input::Request(id, Request::Hello(_)) => self.greeted.push(*id),
                Input::Closed(id) => {
                    self.reads.closed(*id);
                    self.greeted.retain(|other| other != id);
                }
                _ => {}
            }
        }
        let class = self.class;
        let act = |core: &mut crate::hub::Core, now| {
            for input in self.inputs.drain(..) {
                match input {
                    Input::Request(id, request) => core.node.handle(now, node_id(class, id), request),
                    Input::Progressed(id) => core.node.progressed(now, node_id(class, id)),
                    Input::Closed(id) => core.node.disconnected(now, node_id(class, id)),
                    Input::Pass(class, mail) => core.mailboxes[class as usize].push(mail),
                    Input::Done(done) => core.node.complete(now, done),
                }
            }
            if class == Class::Write && core.node.deadline() <= now {
                core.node.tick(now);
            }
        };
        self.hub.visit(class, act, |core| {
            std::mem::swap(&mut self.mail, &mut core.mailboxes[class as usize]);
            self.accepts_appends = class != Class::Write || core.node.accepts_appends();
            self.deadline = Time::NEVER;
            if class == Class::Write {
                self.deadline = core.node.deadline();
                core.node.list_unhurried(&mut self.unhurried);
            }
        });
        let mut mail = std::mem::take(&mut self.mail);
        for item in mail.drain(..) {
            match item {
                Mail::Reply(id, reply) => self.reply(id, &reply),
                Mail::Connection(socket, unread) => {
                    _ = self.network.adopt_with(socket, Peer::default(), unread)
                }
                Mail::Commit(job) => self.commit = Some(job),
            }
        }
        self.mail = mail;
        self.commit.take()
    }

    fn read(&mut self, id: ConnectionId) {
        if self.must_pause(id) {
            self.paused.insert(id);
            self.network.pause(id);
        }
        let Self { class, inputs, reads, room, network, .. } = self;
        match network.read_awaited(id) {
            Some(Awaited::Partial) => inputs.push(Input::Progressed(id)),
            Some(Awaited::Whole(frame)) => {
                let request = protocol::decode_whole_request(frame).map_err(|error| error.to_string());
                if let Err(reason) = request.and_then(|request| take(id, request, inputs, reads)) {
                    refuse(network, id, reason, inputs);
                }
            }
            None => network.read(id, |network, bytes| {
                decode(*class, network, id, bytes, inputs, reads, room).unwrap_or_else(|reason| {
                    refuse(network, id, reason, inputs);
                    0
                })
            }),
        }
    }

    fn must_pause(&mut self, id: ConnectionId) -> bool {
        let Some(peer) = self.network.state(id) else { return false };
        let is_behind = peer.has_greeted && !self.accepts_appends;
        let congested_bytes =
            if self.class == Class::Write { WRITER_CONGESTED_BYTES } else { CONGESTED_BYTES };
        is_behind || self.reads.is_flooded_by(id) || self.network.is_congested(id, congested_bytes)
    }

    fn resume(&mut self) {
        for id in std::mem::take(&mut self.paused) {
            if self.must_pause(id) {
                self.paused.insert(id);
            } else {
                self.network.resume(id);
            }
        }
    }

    fn start_reads(&mut self) {
        let started = self.reads.start(|id| !self.network.is_congested(id, ANSWERS_BYTES_MAX));
        for (id, reads) in started {
            self.inputs.extend(Asked::into_requests(reads).map(|request| Input::Request(id, request)));
        }
    }

    fn reply(&mut self, id: ConnectionId, reply: &Reply) {
        self.network.write(id, |output| protocol::encode(reply, output));
        if matches!(reply, Reply::Unwelcome(_)) || self.network.queued_bytes(id) > ABANDONED_BYTES {
            self.network.close(id);
            self.inputs.push(Input::Closed(id));
        } else if let Reply::Read(results) = reply {
            self.reads.answered(id, results.len());
        } else if let Reply::Scanned(_) = reply {
            self.reads.answered(id, 1);
        }
    }
}

/// Turns every whole frame into an input, and returns their length; or else says what is wrong.
fn decode(
    class: Class,
    network: &mut Network<Peer>,
    id: ConnectionId,
    bytes: &[u8],
    inputs: &mut Vec<Input>,
    reads: &mut Reads,
    room: &mut BytesMut,
) -> Result<usize, String> {
    let mut consumed = 0;
    while let Some(peer) = network.state(id) {
        let decoded =
            protocol::decode_request(&bytes[consumed..], room).map_err(|error| error.to_string())?;
        if decoded.is_none() && !peer.has_greeted && bytes.len() > HELLO_BYTES_MAX {
            return Err("the first frame is too long for a hello; this is a Ledgerline storage port".into());
        }
        let Some((request, length)) = decoded else {
            inputs.extend((consumed == 0).then_some(Input::Progressed(id)));
            let start = &bytes[consumed..];
            if let Some(length) =
                protocol::claimed_length(start).filter(|_| peer.has_greeted && class == Class::Write)
            {
                consumed += network.await_frame(id, start, length);
            }
            break;
        };
        match (request, std::mem::replace(&mut peer.has_greeted, true)) {
            (Request::Hello(hello), false) if hello.class != class => {
                let mail = network.release(id).map(|socket| Mail::Connection(socket, bytes.to_vec()));
                inputs.extend(mail.map(|mail| Input::Pass(hello.class, mail)));
            }
            (hello @ Request::Hello(_), false) => inputs.push(Input::Request(id, hello)),
            (_, false) => return Err(ONE_HELLO.into()),
            (request, true) => take(id, request, inputs, reads)?,
        }
        consumed += length;
    }
    Ok(consumed)
}

/// Takes a request of a connection that has said hello.
fn take(
    id: ConnectionId,
    request: Request,
    inputs: &mut Vec<Input>,
    reads: &mut Reads,
) -> Result<(), String> {
    match request {
        Request::Hello(_) => return Err(ONE_HELLO.into()),
        Request::Read(more) => reads.receive(id, more),
        Request::Gather(more) => reads.receive(id, more),
        Request::Scan(scan) => reads.receive(id, vec![Asked::Scan(scan)]),
        request => inputs.push(Input::Request(id, request)),
    }
    Ok(())
}

fn refuse(network: &mut Network<Peer>, id: ConnectionId, reason: String, inputs: &mut Vec<Input>) {
    tracing::warn!(peer = ?network.peer(id), reason, "closing a connection");
    network.write(id, |output| protocol::encode(&Reply::Unwelcome(reason), output));
    network.close(id);
    inputs.push(Input::Closed(id));
}
