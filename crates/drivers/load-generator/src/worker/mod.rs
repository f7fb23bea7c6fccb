//! One thread: an event loop that publishes, consumes and checks its own topics.

mod consume;
mod devices;
mod partitions;
mod phases;
mod publish;
mod shared;
mod state;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail, ensure};
use pulsar_client::clock::{MILLISECOND, Nanos};
use pulsar_client::{Client, Handle, Notice};
use pulsar_wire::{Command, Frame};
use rustc_hash::FxHashMap;
pub use shared::Shared;
use state::{Consumer, Group, Place, Producer, key_period};

use crate::check::{Kind, TopicCheck};
use crate::fleet::Fleet;
use crate::payload::Payloads;
use crate::plan::Part;
use crate::recorder::Recorder;
use crate::schedule::Schedule;

/// The longest that a turn sleeps, and so the precision of all that is not a send.
const TICK: Nanos = 5 * MILLISECOND;

/// A thread with messages this close together naps between turns instead of waiting on its sockets. On one
/// machine, a server that writes to a waiting thread pays for waking it, which it would not over a network.
/// The nap is counted in every latency.
const BEAT: Nanos = 250_000;

/// One topic in so many counts as busy.
const TOPICS_PER_BUSY_TOPIC: usize = 500;

struct Topic {
    number: u32,
    check: TopicCheck,
    last_receipt: Nanos,
    /// By subscription.
    last_delivery: Vec<Nanos>,
    in_feed: Option<Place>,
    /// Whether it is a feed's partition, or among the workload's busiest topics.
    is_busy: bool,
}

impl Topic {
    fn new(number: u32, check: TopicCheck, subscriptions: usize, is_busy: bool) -> Self {
        Self { number, check, last_receipt: 0, last_delivery: vec![0; subscriptions], in_feed: None, is_busy }
    }
}

pub struct Worker<'a> {
    shared: &'a Shared<'a>,
    client: Client,
    /// Present if the producers are devices. The client then has only the consumers.
    fleet: Option<Fleet<'a>>,
    recorder: Recorder<'a>,
    payloads: Payloads,
    schedule: Schedule,
    /// This thread's share of the whole workload's messages.
    share: f64,
    /// When the run starts. `None` while setting up.
    start: Option<Nanos>,
    now: Nanos,
    /// When the cluster last did something that brought the end nearer.
    last_progress: Nanos,
    topics: Vec<Topic>,
    /// Those that have consumers.
    consumed: Range<usize>,
    /// Where each of a feed's sources is among them, by its number.
    sources: FxHashMap<u32, usize>,
    /// Since when each producer or consumer that has lost its broker has been without one.
    detached_at: FxHashMap<Handle, Nanos>,
    /// Their handles come first, and the consumers' follow.
    producers: Vec<Producer>,
    consumers: Vec<Consumer>,
    /// By subscription, once it has been added.
    groups: Vec<Group>,
    /// Messages that have been taken from the schedule and have no receipt.
    pending: usize,
    /// When each open batch must leave, with its producer and its first sequence number.
    open_batches: VecDeque<(Nanos, Handle, u64)>,
    /// When each consumer that holds acks must send them, with its place in `consumers`.
    held_acks: VecDeque<(Nanos, usize)>,
    /// The due times of the messages taken in this turn.
    taken: Vec<Nanos>,
    notices: Vec<Notice>,
}

impl<'a> Worker<'a> {
    pub fn new(shared: &'a Shared<'a>, part: &Part) -> Result<Self> {
        let (workload, plan) = (shared.workload, shared.plan);
        let subscriptions = if workload.feed { 0 } else { plan.subscriptions.len() };
        let busy_topics = workload.topics.get().div_ceil(TOPICS_PER_BUSY_TOPIC);
        let topics = part.topics.iter().map(|topic| {
            let check = TopicCheck::new(
                topic.name.clone(),
                topic.producers as usize,
                subscriptions,
                key_period(workload),
            );
            Topic::new(topic.number, check, subscriptions, (topic.number as usize) < busy_topics)
        });
        let shares = part.topics.iter().map(|topic| (topic.share, topic.producers));
        let seed = workload.seed << 32 | u64::from(part.topics[0].number);
        let mut worker = Self {
            shared,
            client: Client::new(shared.service_url, shared.settings, shared.clock)?,
            fleet: workload.has_devices().then(|| Fleet::new(&workload.devices, shared.clock)).transpose()?,
            recorder: Recorder::new(&plan.steps, &shared.timeline),
            payloads: Payloads::new(),
            schedule: Schedule::new(&plan.steps, shares.collect(), workload.move_hot_topics, seed),
            share: part.share(),
            start: None,
            now: 0,
            last_progress: 0,
            topics: topics.collect(),
            consumed: 0..part.topics.len(),
            sources: FxHashMap::default(),
            detached_at: FxHashMap::default(),
            producers: Vec::new(),
            consumers: Vec::new(),
            groups: Vec::new(),
            pending: 0,
            open_batches: VecDeque::new(),
            held_acks: VecDeque::new(),
            taken: Vec::new(),
            notices: Vec::new(),
        };
        if workload.feed {
            worker.add_partitions(part);
        }
        worker.add_producers(part);
        for _ in plan.subscriptions.iter().filter(|subscription| subscription.durable) {
            worker.add_next_subscription();
        }
        Ok(worker)
    }

    fn turn(&mut self) -> Result<()> {
        ensure!(!self.shared.is_abandoned(), "another thread has failed");
        let clock = self.shared.clock;
        let timeout = self.next_send().map_or(TICK, |due| due.saturating_sub(clock.now()).min(TICK));
        let timeout = self.hear_devices(timeout)?;
        let mut notices = std::mem::take(&mut self.notices);
        self.client.receive(timeout, &mut notices)?;
        self.now = clock.now();
        self.recorder.tick(self.now, self.pending);
        notices.drain(..).try_for_each(|notice| self.on_notice(notice))?;
        self.notices = notices;
        self.publish_due();
        self.send_due_acks();
        self.client.flush();
        self.fleet.iter_mut().for_each(Fleet::flush);
        let flushed = clock.now();
        for due in self.taken.drain(..) {
            self.recorder.sent(due, flushed);
        }
        let next_turn = self.now + BEAT.max(self.shared.workload.gather_ms * MILLISECOND);
        if self.next_send().is_some_and(|due| due < next_turn) {
            std::thread::sleep(std::time::Duration::from_nanos(next_turn.saturating_sub(flushed)));
        }
        Ok(())
    }

    fn on_notice(&mut self, notice: Notice) -> Result<()> {
        match notice {
            Notice::Frame(Frame { command: Command::SendReceipt(receipt), .. }) => self.on_receipt(receipt),
            Notice::Frame(Frame { command: Command::Message(message), body: Some(body) }) => {
                self.on_message(&message, &body)
            }
            Notice::Frame(Frame { command: Command::AckResponse(response), .. }) => {
                self.on_ack_response(&response)
            }
            Notice::Frame(_) => {}
            Notice::Attaching(handle) => self.on_attaching(handle),
            Notice::Attached { handle, last_sequence_id } => {
                self.note_attached(handle + self.devices());
                if handle < self.first_consumer() {
                    self.on_producer_attached(handle, last_sequence_id)?;
                } else {
                    self.on_consumer_attached(handle);
                }
            }
            Notice::Detached(handle) => {
                self.note_detached(handle + self.devices());
                self.on_detached(handle);
            }
            Notice::Fatal(why) => self.on_fatal(why)?,
        }
        Ok(())
    }

    fn on_fatal(&mut self, why: String) -> Result<()> {
        if self.start.is_none() {
            bail!(why);
        }
        self.violation(Kind::Protocol, format_args!("{why}"));
        Ok(())
    }

    /// How many of the producers are devices: all, or none.
    fn devices(&self) -> usize {
        if self.fleet.is_some() { self.producers.len() } else { 0 }
    }

    /// The client's handle for it.
    fn first_consumer(&self) -> Handle {
        self.producers.len() - self.devices()
    }

    /// How many producers and consumers are without a broker.
    fn unattached(&self) -> usize {
        self.client.unattached() + self.fleet.as_ref().map_or(0, Fleet::offline)
    }

    /// Why the latest attempt to attach failed.
    fn trouble(&self) -> &str {
        self.fleet.as_ref().filter(|fleet| fleet.offline() > 0).map_or(self.client.trouble(), Fleet::trouble)
    }

    /// This `handle` counts the producers first, even if they are devices, and then the consumers.
    fn note_attached(&mut self, handle: Handle) {
        if self.start.is_none() {
            self.shared.attached.fetch_add(1, Relaxed);
            self.last_progress = self.now;
        }
        if let Some(since) = self.detached_at.remove(&handle) {
            self.note_return(handle, since);
        }
    }

    fn note_detached(&mut self, handle: Handle) {
        if self.start.is_none() {
            self.shared.attached.fetch_sub(1, Relaxed);
        }
        self.recorder.report.counts.detachments += 1;
        self.detached_at.insert(handle, self.now);
    }

    fn note_return(&mut self, handle: Handle, since: Nanos) {
        let topic = &self.topics[match self.producers.get(handle) {
            Some(producer) => producer.topic,
            None => self.consumers[handle - self.producers.len()].topic,
        }];
        self.recorder.returned(topic.check.name(), topic.is_busy, since, self.now);
    }

    fn violation(&mut self, kind: Kind, example: std::fmt::Arguments<'_>) {
        self.recorder.report.violations.add(kind, 1, example);
    }
}
