//! The client: its sockets, its producers and consumers, and what its owner may ask of them.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use anyhow::Result;
use message::Body;
use pulsar_wire::{Command, Frame, MessageId};

use crate::attachment::{Attachment, Request};
use crate::clock::{Clock, MILLISECOND, Nanos};
use crate::hosts::Hosts;
use crate::links::{Arrival, Handle, Links, Pool, UNSHARED};

#[derive(Clone, Copy, clap::Args)]
pub struct Settings {
    /// Ping this often, and drop a socket that has been silent since the last ping
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    pub(crate) keep_alive_ms: u64,
    /// The wait before reconnecting, which doubles with each failure
    #[arg(long, default_value_t = 50)]
    pub(crate) backoff_ms: u64,
    #[arg(long, default_value_t = 200)]
    pub(crate) max_backoff_ms: u64,
    /// Start over when a lookup or an attachment gets no answer for this long
    #[arg(long, default_value_t = 30_000)]
    pub(crate) operation_timeout_ms: u64,
}

pub enum Notice {
    /// The request to attach is about to leave.
    Attaching(Handle),
    /// For a producer, with the last sequence id stored under its name.
    Attached { handle: Handle, last_sequence_id: Option<u64> },
    /// Whatever was sent through it and not answered may be lost.
    Detached(Handle),
    /// Something that a stock client would not recover from. This one goes on trying.
    Fatal(String),
    /// A receipt, a delivery, or the answer to an ack or to a question about a topic's end.
    Frame(Frame),
}

pub struct Client {
    pub(crate) clock: Clock,
    pub(crate) settings: Settings,
    pub(crate) links: Links,
    pub(crate) hosts: Hosts,
    pub(crate) lookups: Pool,
    pub(crate) attachments: Vec<Attachment>,
    /// Those that are backing off, by when they may try again.
    pub(crate) waiting: BinaryHeap<Reverse<(Nanos, Handle)>>,
    /// The deadline and id of each request. Answered ones stay until it passes.
    pub(crate) deadlines: VecDeque<(Nanos, u64)>,
    pub(crate) attached: usize,
    /// Why the latest attempt to attach failed.
    pub(crate) trouble: String,
    pub(crate) has_failed_to_connect: bool,
    pub(crate) has_been_refused: bool,
    pub(crate) arrivals: Vec<Arrival>,
}

impl Client {
    pub fn new(service_url: &str, settings: Settings, clock: Clock) -> Result<Self> {
        let mut links = Links::new(settings.keep_alive_ms * MILLISECOND, clock)?;
        Ok(Self {
            clock,
            settings,
            hosts: Hosts::parse(service_url)?,
            lookups: links.add_pool(0),
            links,
            attachments: Vec::new(),
            waiting: BinaryHeap::new(),
            deadlines: VecDeque::new(),
            attached: 0,
            trouble: "no broker has answered".to_owned(),
            has_failed_to_connect: false,
            has_been_refused: false,
            arrivals: Vec::new(),
        })
    }

    /// A set of sockets that only its own producers or consumers share.
    pub fn add_pool(&mut self, sockets: usize) -> Pool {
        self.links.add_pool(sockets)
    }

    /// A pool in which nobody shares a socket.
    pub fn add_unshared_pool(&mut self) -> Pool {
        self.links.add_pool(UNSHARED)
    }

    pub fn add(&mut self, pool: Pool, request: Request) -> Handle {
        let handle = self.attachments.len();
        self.attachments.push(Attachment::new(pool, request));
        self.waiting.push(Reverse((0, handle)));
        handle
    }

    /// Waits for news for at most `timeout`. Act on the notices before sending anything else.
    pub fn receive(&mut self, timeout: Nanos, notices: &mut Vec<Notice>) -> Result<()> {
        self.retry_due(notices);
        let retry_in = self.next_retry().map_or(timeout, |at| at.saturating_sub(self.clock.now()));
        let mut arrivals = std::mem::take(&mut self.arrivals);
        self.links.receive(Duration::from_nanos(timeout.min(retry_in)), &mut arrivals)?;
        for arrival in arrivals.drain(..) {
            self.on_arrival(arrival, notices);
        }
        self.arrivals = arrivals;
        Ok(())
    }

    /// Does nothing unless the handle is attached.
    pub fn send(&mut self, handle: Handle, command: &Command, body: Option<&Body>) {
        if let Some(link) = self.attachments[handle].attached_link() {
            self.links.send(link, command, body);
        }
    }

    pub fn flush(&mut self) {
        self.links.flush();
    }

    /// Sets where a reader resumes when it next attaches.
    pub fn resume_from(&mut self, handle: Handle, id: MessageId) {
        if let Request::Subscribe(subscribe) = &mut self.attachments[handle].request {
            (subscribe.start_message_id, subscribe.start_rollback_seconds) = (Some(id), 0);
        }
    }

    /// Has a reader start so many seconds in the past when it next attaches.
    pub fn roll_back(&mut self, handle: Handle, seconds: u64) {
        if let Request::Subscribe(subscribe) = &mut self.attachments[handle].request {
            subscribe.start_rollback_seconds = seconds;
        }
    }

    /// While a pool is paused, its sockets are neither read nor pinged, as if its process had frozen.
    pub fn set_paused(&mut self, pool: Pool, paused: bool) {
        self.links.set_paused(pool, paused);
    }

    pub fn drop_all_sockets(&mut self) {
        self.links.drop_all();
    }

    pub fn is_attached(&self, handle: Handle) -> bool {
        self.attachments[handle].attached_link().is_some()
    }

    /// The version of its schema, which a producer puts in each message.
    pub fn schema_version(&self, handle: Handle) -> &[u8] {
        &self.attachments[handle].schema_version
    }

    pub fn unattached(&self) -> usize {
        self.attachments.len() - self.attached
    }

    pub fn sockets(&self) -> usize {
        self.links.count()
    }

    pub fn trouble(&self) -> &str {
        &self.trouble
    }

    /// Whether a broker has let the client in, and then refused a lookup or an attachment for good.
    pub fn has_been_refused(&self) -> bool {
        self.has_been_refused
    }

    /// Whether any connection has ended before a broker had greeted it.
    pub fn has_failed_to_connect(&self) -> bool {
        self.has_failed_to_connect
    }
}
