//! When a broker may acknowledge a send without storing it, and when it may have forgotten one.
//!
//! The same bytes must have been stored before the attachment began, and each such entry excuses one send. And
//! the send must be able to be a resend: its producer is not a new one, and has sent nothing new before it.
//!
//! Only the time that the promise states lets a broker forget. Nothing that it says of itself is an excuse, and neither
//! is a want of memory.

use bytes::Bytes;
use message::{Body, Metadata};

use super::topic::Ordinal;
use super::{Checker, Label, SenderId, Serial, Shape, ensure};
use crate::clock::Clock;
use crate::network::Socket;
use crate::scenario::Scenario;

/// For how long brokers must remember what a producer has stored. They count it by their own clocks.
#[derive(Clone)]
pub struct Patience {
    /// The least true time that this takes, unless a clock leaps.
    millis: u64,
    /// When a broker's clock leapt ahead, and by how many milliseconds.
    leaps: Vec<(u64, u64)>,
}

impl Patience {
    pub fn new(scenario: &Scenario) -> Self {
        let millis = scenario.tuning.topics.producer_memory_seconds * 1000;
        Self { millis: Clock::least_true_millis(millis, scenario.has_skew), leaps: Vec::new() }
    }

    /// Whether it can have run out between these true times.
    pub fn runs_out(&self, since: u64, until: u64) -> bool {
        self.has_lasted(self.millis, since, until)
    }

    /// Whether a broker can have counted this many true milliseconds between these true times.
    pub fn has_lasted(&self, millis: u64, since: u64, until: u64) -> bool {
        let leaps = self.leaps.iter().filter(|(at, _)| (since..=until).contains(at));
        until + leaps.map(|(_, millis)| millis).sum::<u64>() >= since + millis
    }
}

impl Checker {
    /// A run of a producer begins.
    pub fn add_sender(
        &mut self,
        topic: usize,
        producer_id: u64,
        shape: Option<Shape>,
        may_be_doubled: bool,
    ) -> SenderId {
        let senders = &mut self.topics[topic].senders;
        let has_twins = senders.iter().any(|run| run.producer_id == producer_id && run.has_twins);
        senders.push(Default::default());
        let sender = senders.last_mut().expect("just added");
        (sender.producer_id, sender.may_be_doubled, sender.has_twins) =
            (producer_id, may_be_doubled, has_twins);
        sender.shape = shape;
        SenderId::try_from(senders.len() - 1).expect("a run is short")
    }

    /// A producer will not repeat its sends below `serial`.
    pub fn on_abandon(&mut self, topic: usize, sender: SenderId, serial: Serial) {
        let sender = &mut self.topics[topic].senders[usize::from(sender)];
        sender.abandoned_below = sender.abandoned_below.max(serial);
    }

    /// An application publishes a new message with the bytes of this one.
    pub fn on_repeat(&mut self, label: &Label) {
        let sender = &mut self.topics[label.topic].senders[usize::from(label.sender)];
        *sender.repeats.entry(label.serial).or_default() += 1;
        let producer_id = sender.producer_id;
        let runs = self.topics[label.topic].senders.iter_mut().filter(|run| run.producer_id == producer_id);
        runs.for_each(|run| run.has_twins = true);
    }

    /// A broker's monotonic clock leaps ahead.
    pub fn on_leap(&mut self, millis: u64) {
        self.leaps_millis += millis;
        self.topics.iter_mut().for_each(|topic| topic.patience.leaps.push((self.wall_millis, millis)));
    }

    /// A send with this body is answered as a duplicate, of the entry that its receipt has `named`.
    pub(super) fn check_duplicate(
        &mut self,
        socket: Socket,
        producer_id: u64,
        body: &Bytes,
        named: Option<Ordinal>,
    ) {
        probe::reached("client: a resend is answered as a duplicate");
        let publisher = self.publishers.get_mut(&(socket, producer_id)).expect("it has attached");
        let topic = &mut self.topics[publisher.topic];
        let send = format!("{}: a send of {} is called a duplicate", topic.name, publisher.name);
        ensure!(!publisher.is_new, NeverLost, "{send}, but its producer is new");
        // Pulsar's rule still knows a whole message after a chunk that was resent too late.
        let Label { sender, serial, .. } = Label::of(body).expect("every send has a label");
        let may_follow_new = self.is_by_number && topic.senders[usize::from(sender)].is_resending_late;
        ensure!(!publisher.has_stored || may_follow_new, NeverLost, "{send}, but follows a new one");

        let is_late_chunk = self.is_by_number
            && topic.senders[usize::from(sender)].is_stored_again(serial)
            && Metadata::of_body(body).is_ok_and(|it| it.chunk.is_some());
        let excused_before = match is_late_chunk {
            true => &mut publisher.late_chunks_excused_before,
            false => &mut publisher.excused_before,
        };
        let from = *excused_before;
        let original = |topic: &super::Topic| {
            (from..topic.log.len()).find(|&ordinal| is_same(&topic.log[ordinal].payload.bytes, body))
        };
        topic.expose_until(self.now, &mut self.ledgers, &publisher.name, |topic| original(topic).is_some());
        let original = named.or(original(topic)).expect("it has just been exposed");
        // Pulsar's rule outlasts a fingerprint, and knows no id.
        ensure!(
            named.is_some() || self.is_by_number || self.retention.is_some(),
            RightAnswer,
            "{send}, but its receipt names no message"
        );
        ensure!(
            original >= from && topic.log[original].written_at < publisher.attached_at,
            NeverLost,
            "{send}, but nothing stored before the attach is left to excuse it"
        );
        *excused_before = original + 1;
    }
}

/// Whether two bodies have the very same bytes. Under a name that was generated for pulsar-rs, and there alone,
/// their publish times may differ.
pub fn is_same(one: &Bytes, other: &Bytes) -> bool {
    let [one, other] = [one, other].map(|bytes| Body { crc: 0, bytes: super::indices::bytes_as_sent(bytes) });
    let is_restamped = || {
        let (Ok(first), Ok(second)) = (one.metadata(), other.metadata()) else { return false };
        first.producer_name.starts_with("ll-rs:")
            && first == Metadata { publish_time: first.publish_time, ..second }
            && one.payload().ok() == other.payload().ok()
    };
    one == other || is_restamped()
}
