//! A connection's reader of one partition. It reads ahead, so that the next fetch finds its records at hand.
//!
//! The topic's dispatcher decides what it is sent. So chunks, transactions, expiry, feeds and rates need nothing here.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::task::Poll;

use kafka_protocol::ResponseError as Code;
use lane::ClientId;
use ledger::Time;
use message::Body;
use records::TopicName;
use topics::{
    Ack, Address, ConsumerOptions, EntryPart, Located, MessageId, Progress, Request, Role, StartAt,
    SubscriptionKind, Target,
};

use crate::arrival::{Arrival, Content};
use crate::batches::{Outgoing, Record};
use crate::context::{Cx, Order};
use crate::fault::Fault;
use crate::mailbox::News;

/// It asks for about so many bytes ahead, and so many messages at most. A grant takes effect only after a barrier.
const WINDOW_MAX: (usize, usize) = (4 << 20, 100_000);
/// An entry's records can take far more than it does. Beyond this, and beyond what was asked for, an answer ends inside it.
const UNDIVIDED_BYTES_MAX: usize = 1 << 20;
const FIRST_WINDOW: usize = 100;
/// No larger message is sent. librdkafka takes no answer of over 100 MB.
const MESSAGE_BYTES_MAX: usize = 64 << 20;

#[derive(Debug)]
enum Stage {
    Attaching,
    Locating,
    Reading(Located),
    Failed(Fault),
}

pub struct Reader {
    address: Address,
    is_of_feed: bool,
    target: Target,
    stage: Stage,
    arrived: VecDeque<Arrival>,
    arrived_bytes: usize,
    /// The first chunks of a message, unless it is too large, and what they take.
    chunks: (Vec<Body>, usize),
    /// It has no record from the first of these up to its next arrival, and the topic has reached the second.
    passed: (u64, u64),
    /// How many messages it wants to have asked for.
    window: usize,
    /// The permits that it has granted, less the messages that it has let go.
    granted: i64,
    pub opened_at: Time,
    pub used_at: Time,
}

impl Reader {
    pub fn open(client: ClientId, id: u64, topic: &TopicName, target: Target, cx: &mut Cx) -> Self {
        let options = ConsumerOptions {
            subscription: format!("kafka-reader-{}", cx.fresh_name()),
            has_random_name: true,
            may_have_siblings: false,
            has_siblings: false,
            mark: None,
            kind: SubscriptionKind::Exclusive,
            durable: false,
            start: StartAt::Latest,
            start_index: None,
            rollback_seconds: 0,
            subscription_properties: Vec::new(),
            name: "kafka".into(),
            priority: 0,
            epoch: None,
            reads_compacted: false,
            key_ranges: None,
            allows_disorder: false,
        };
        let from = if let Target::Index(index) | Target::NewFirst(Some(index)) = target { index } else { 0 };
        Self {
            address: cx.attach(client, id, topic, Role::Consumer(options)),
            is_of_feed: records::feed::of_partition(topic.as_str()).is_some(),
            target,
            stage: Stage::Attaching,
            arrived: VecDeque::new(),
            arrived_bytes: 0,
            chunks: (Vec::new(), 0),
            passed: (from, from),
            window: FIRST_WINDOW,
            granted: 0,
            opened_at: cx.now(),
            used_at: cx.now(),
        }
    }

    pub fn close(self, cx: &mut Cx) {
        cx.order(Order::Request(self.address, Request::Close(0)));
    }

    pub fn on_news(&mut self, news: News, cx: &mut Cx) {
        match (news, &self.stage) {
            (_, Stage::Failed(_)) => {}
            (News::Attached(_), Stage::Attaching) => {
                self.stage = Stage::Locating;
                cx.order(Order::Request(self.address, Request::Locate(0, self.target)));
            }
            // Only here is an offset out of range, since only this end has passed a barrier.
            (News::Located(located), Stage::Locating) if self.passed.0 > located.end => {
                self.stage = Stage::Failed(Code::OffsetOutOfRange.into())
            }
            (News::Located(located), Stage::Locating) => {
                self.stage = Stage::Reading(located);
                if matches!(self.target, Target::Index(_) | Target::Time(_)) {
                    self.grant(cx);
                }
            }
            (News::Delivery(id, offset, body), &Stage::Reading(located)) => {
                self.arrive(id, offset, body, located, cx)
            }
            (News::Detached(fault), _) => self.stage = Stage::Failed(fault),
            _ => {}
        }
    }

    /// Where it has begun, once that is known.
    pub fn located(&self) -> Poll<Result<Located, Fault>> {
        match &self.stage {
            Stage::Attaching | Stage::Locating => Poll::Pending,
            Stage::Reading(located) => Poll::Ready(Ok(*located)),
            Stage::Failed(fault) => Poll::Ready(Err(fault.clone())),
        }
    }

    /// Whether it can answer a fetch from this index, without leaving a record out or going beyond the topic's end.
    pub fn can_serve(&self, index: u64) -> bool {
        let reached = self.arrived.back().map_or(0, |last| last.index + u64::from(last.count));
        (self.passed.0..=self.passed.1.max(reached)).contains(&index)
    }

    /// What is ready to be fetched takes this much.
    pub fn arrived_bytes(&self) -> usize {
        self.arrived_bytes
    }

    /// And the first chunks of a message take this much.
    pub fn chunk_bytes(&self) -> usize {
        self.chunks.1
    }

    /// An index at which its topic has ended since it was located, and beyond all that it has been sent.
    pub fn end(&self, cx: &Cx) -> Option<u64> {
        let Stage::Reading(located) = self.stage else { return None };
        let reached = self.arrived.back().map_or(0, |last| last.index + u64::from(last.count));
        let present = cx.lane.progress(self.address).map_or(0, |progress| progress.end);
        Some(located.end.max(self.passed.1).max(reached).max(present))
    }

    /// The batches from `index` on, of about `bytes_max`. If it `may_exceed` that, it has a record whatever its size.
    pub fn fetch(
        &mut self,
        index: u64,
        bytes_max: usize,
        may_exceed: bool,
        cx: &mut Cx,
    ) -> Result<Outgoing, Fault> {
        assert!(self.can_serve(index), "a fetch from elsewhere gets a new reader");
        let progress = cx.lane.progress(self.address);
        // They have expired while they waited here.
        while self.arrived.front().zip(progress).is_some_and(|(next, it)| next.offset < it.wanted_from) {
            self.release_next();
            self.grant(cx);
        }
        let mut out = Outgoing::new(self.is_of_feed, self.arrived_bytes.min(bytes_max));
        let (mut last, full) = (None, bytes_max.max(UNDIVIDED_BYTES_MAX));
        while let Some(next) = self.arrived.front()
            && (out.size() + next.bytes <= bytes_max || (may_exceed && out.size() == 0))
        {
            let write = |record: &Record| {
                if out.size() >= full {
                    return ControlFlow::Break(());
                } else if record.index >= index {
                    out.push(record);
                }
                ControlFlow::Continue(())
            };
            match self.take_next(write, cx) {
                Poll::Ready(Ok(ControlFlow::Continue(id))) => last = Some(id),
                Poll::Ready(Err(fault)) if out.size() == 0 => return Err(fault),
                Poll::Ready(Ok(ControlFlow::Break(())) | Err(_)) | Poll::Pending => break,
            }
        }
        // Without this, a consumer that waits to reach the end would wait for ever behind an aborted message.
        if let Some(Progress { end, has_all: true, .. }) = progress
            && self.arrived.is_empty()
            && end > index.max(self.passed.0)
        {
            probe::reached("kafka: a fetch passes a gap at the end");
            out.pass_to(end);
            self.passed.1 = end;
        }
        self.let_go(last, cx);
        Ok(out)
    }

    /// The index and the time of its first record that has this time or a later one, if it has one.
    pub fn find_time(&mut self, time: i64, cx: &mut Cx) -> Poll<Result<Option<(u64, i64)>, Fault>> {
        let Located { end, .. } = std::task::ready!(self.located())?;
        let mut last = None;
        while !self.arrived.is_empty() {
            let test = |record: &Record| match record.time() {
                own if own >= time => ControlFlow::Break((record.index, own)),
                _ => ControlFlow::Continue(()),
            };
            match self.take_next(test, cx)? {
                Poll::Ready(ControlFlow::Break(found)) => return Poll::Ready(Ok(Some(found))),
                Poll::Ready(ControlFlow::Continue(id)) => last = Some(id),
                Poll::Pending => break,
            }
        }
        self.let_go(last, cx);
        let is_blocked =
            self.arrived.is_empty() && cx.lane.progress(self.address).is_some_and(|it| it.has_all_readable);
        if is_blocked || self.passed.1 >= end { Poll::Ready(Ok(None)) } else { Poll::Pending }
    }

    fn arrive(&mut self, id: MessageId, offset: u64, body: Body, located: Located, cx: &mut Cx) {
        let metadata = body.metadata().unwrap_or_default();
        let count = metadata.message_count();
        if metadata.chunk.is_some_and(|chunk| chunk.index == 0) {
            self.chunks = (Vec::new(), 0);
        }
        let is_damaged = Body::new(body.bytes.clone()).crc != body.crc;
        let size = body.bytes.len().max(metadata.chunked_bytes as usize).max(match metadata.compression {
            0 => 0,
            _ => metadata.uncompressed_size as usize,
        });
        let is_too_large = size.max(self.chunks.1) > MESSAGE_BYTES_MAX;
        if metadata.chunk.is_some_and(|chunk| !chunk.is_last()) {
            if !is_too_large && !is_damaged {
                self.chunks.1 += body.bytes.len();
                self.chunks.0.push(body);
            }
            self.granted -= 1;
            return self.grant(cx);
        }
        let (earlier, earlier_bytes) = std::mem::take(&mut self.chunks);
        let index = located.scale.index_of(offset, &metadata);
        let is_whole = metadata.chunk.is_none_or(|chunk| chunk.index as usize == earlier.len());
        let reached = self.arrived.back().map_or(0, |last| last.index + u64::from(last.count));
        let Some(index) = index.filter(|&index| index >= reached) else {
            // An operator has moved its subscription, and it has not heard of that yet.
            self.stage = Stage::Failed(Fault::elsewhere());
            return;
        };
        let content = if is_too_large {
            Content::Unsendable(Fault::new(
                Code::MessageTooLarge,
                "a message of over 64 MiB cannot be fetched",
            ))
        } else if is_damaged || !is_whole {
            Content::Unsendable(Fault::new(Code::CorruptMessage, "a message does not match its checksum"))
        } else {
            Content::of(body, earlier)
        };
        let bytes = if is_too_large { 0 } else { size.max(earlier_bytes) } + size_of::<Arrival>();
        self.window = (WINDOW_MAX.0 * count as usize / bytes).clamp(1, WINDOW_MAX.1);
        self.arrived_bytes += bytes;
        self.arrived.push_back(Arrival { id, offset, index, count, bytes, taken: 0, content });
    }

    /// Shows the records of the next arrival to `visit`. Unless that breaks off, it lets go of the arrival.
    fn take_next<T>(
        &mut self,
        visit: impl FnMut(&Record) -> ControlFlow<T>,
        cx: &mut Cx,
    ) -> Poll<Result<ControlFlow<T, MessageId>, Fault>> {
        let next = self.arrived.front_mut().expect("something has arrived");
        let Poll::Ready(flow) = next.visit(visit)? else {
            cx.wake_after(std::time::Duration::ZERO);
            return Poll::Pending;
        };
        // A client goes on just after the last record that it has had, even if that stood for a whole batch.
        if next.taken > 0 {
            self.passed.0 = self.passed.0.max(next.index + u64::from(next.taken));
        }
        Poll::Ready(Ok(flow.map_continue(|()| self.release_next())))
    }

    fn release_next(&mut self) -> MessageId {
        let Arrival { id, index, count, bytes, .. } = self.arrived.pop_front().expect("it has been seen");
        self.arrived_bytes -= bytes;
        self.granted -= i64::from(count);
        self.passed.1 = self.passed.1.max(index + u64::from(count));
        id
    }

    /// Lets the topic's retention have all up to the `last` entry that has been taken, and asks for more.
    fn let_go(&mut self, last: Option<MessageId>, cx: &mut Cx) {
        let Some(id) = last else { return };
        let ack = Ack {
            entries: Ok([EntryPart { id, unacked: Vec::new() }].into()),
            index: None,
            is_cumulative: true,
            is_unreadable: false,
            is_too_large: false,
            request_id: None,
            transaction: None,
        };
        cx.order(Order::Request(self.address, Request::Ack(ack)));
        self.grant(cx);
    }

    fn grant(&mut self, cx: &mut Cx) {
        let window = self.window as i64;
        if self.granted <= window / 2 {
            let permits = window - std::mem::replace(&mut self.granted, window);
            cx.order(Order::Request(self.address, Request::Flow(permits as u32)));
        }
    }
}
