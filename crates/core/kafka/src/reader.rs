//! A connection's reader of one partition. It reads ahead, so that the next fetch finds its records at hand.
//!
//! The topic's dispatcher decides what it is sent. So chunks, transactions, expiry, feeds and rates need nothing here.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::task::Poll;

use kafka_protocol::ResponseError as Code;
use lane::ClientId;
use ledger::Time;
use message::{Body, Metadata, Part, Unpacking};
use records::TopicName;
use topics::{
    Ack, Address, ConsumerOptions, EntryPart, Located, MessageId, Request, Role, StartAt, SubscriptionKind,
    Target,
};

use crate::batches::{Outgoing, Record};
use crate::context::{Cx, Order};
use crate::fault::Fault;
use crate::mailbox::News;

/// It asks for about so many bytes ahead, and so many messages at most. A grant takes effect only after a barrier.
const WINDOW_MAX: (usize, usize) = (4 << 20, 100_000);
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
    pub used_at: Time,
}

struct Arrival {
    id: MessageId,
    index: u64,
    /// How many indices and permits it takes.
    count: u32,
    bytes: usize,
    content: Content,
}

enum Content {
    /// A message or a batch that can be read in one step.
    Entry(Body),
    /// A message that is chunked, encrypted or very large.
    Packed(Body, Unpacking),
    Unsendable(Fault),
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

    /// The index at its topic's end, and whether it has handed out all that it ever will before that.
    pub fn end(&self, cx: &Cx) -> Option<(u64, bool)> {
        let progress = cx.lane.progress(self.address).filter(|_| matches!(self.stage, Stage::Reading(_)))?;
        Some((progress.end, progress.has_all && self.arrived.is_empty()))
    }

    /// The batches from `index` on. They have whole entries of `bytes_max` at most, or one larger if it `may_exceed` that.
    pub fn fetch(
        &mut self,
        index: u64,
        bytes_max: usize,
        may_exceed: bool,
        cx: &mut Cx,
    ) -> Result<Vec<u8>, Fault> {
        assert!(self.can_serve(index), "a fetch from elsewhere gets a new reader");
        let mut out = Outgoing::new(self.is_of_feed, self.arrived_bytes.min(bytes_max));
        let mut last = None;
        while let Some(next) = self.arrived.front()
            && (out.size() + next.bytes <= bytes_max || (may_exceed && out.size() == 0))
        {
            let write = |record: &Record| {
                if record.index >= index {
                    out.push(record);
                }
                ControlFlow::<()>::Continue(())
            };
            match self.take_next(write, cx) {
                Poll::Ready(Ok((id, _))) => last = Some(id),
                Poll::Ready(Err(fault)) if out.size() == 0 => return Err(fault),
                Poll::Ready(Err(_)) | Poll::Pending => break,
            }
        }
        // Without this, a consumer that waits to reach the end would wait for ever behind an aborted message.
        if let Some((end, true)) = self.end(cx).filter(|&(end, _)| end > index.max(self.passed.0)) {
            probe::reached("kafka: a fetch passes a gap at the end");
            out.pass_to(end);
            self.passed.1 = end;
        }
        self.let_go(last, cx);
        Ok(out.finish())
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
                Poll::Ready((_, Some(found))) => return Poll::Ready(Ok(Some(found))),
                Poll::Ready((id, None)) => last = Some(id),
                Poll::Pending => break,
            }
        }
        self.let_go(last, cx);
        let is_blocked =
            self.arrived.is_empty() && cx.lane.progress(self.address).is_some_and(|it| it.has_all_readable);
        if is_blocked || self.passed.0 >= end { Poll::Ready(Ok(None)) } else { Poll::Pending }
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
        let is_plain = metadata.compression == 0 || metadata.batch_size.is_some();
        let content = if is_too_large {
            Content::Unsendable(Fault::new(
                Code::MessageTooLarge,
                "a message of over 64 MiB cannot be fetched",
            ))
        } else if is_damaged || !is_whole {
            Content::Unsendable(Fault::new(Code::CorruptMessage, "a message does not match its checksum"))
        } else if is_plain && metadata.chunk.is_none() && !metadata.is_encrypted {
            Content::Entry(body)
        } else {
            Content::Packed(body.clone(), Unpacking::new(body, earlier))
        };
        let bytes = if is_too_large { 0 } else { size.max(earlier_bytes) } + size_of::<Arrival>();
        self.window = (WINDOW_MAX.0 * count as usize / bytes).clamp(1, WINDOW_MAX.1);
        self.arrived_bytes += bytes;
        self.arrived.push_back(Arrival { id, index, count, bytes, content });
    }

    /// Shows the records of the next arrival to `visit` until that breaks off, and lets go of the arrival.
    fn take_next<T>(
        &mut self,
        mut visit: impl FnMut(&Record) -> ControlFlow<T>,
        cx: &mut Cx,
    ) -> Poll<Result<(MessageId, Option<T>), Fault>> {
        let Arrival { index, content, .. } = self.arrived.front_mut().expect("something has arrived");
        let found = match content {
            Content::Unsendable(fault) => return Poll::Ready(Err(fault.clone())),
            Content::Entry(body) => visit_entry(*index, body, visit),
            Content::Packed(body, unpacking) => {
                let Poll::Ready(plain) = unpacking.poll_next() else {
                    cx.wake_after(std::time::Duration::ZERO);
                    return Poll::Pending;
                };
                let metadata = body.metadata().unwrap_or_default();
                match plain {
                    Some(plain) => {
                        let own = plain.entry.payload().unwrap_or_default();
                        let payload =
                            Vec::from_iter(plain.front.iter().map(|part| &part[..]).chain([own])).concat();
                        let (part, properties) = Part::alone(&plain.entry, &payload);
                        visit(&Record {
                            index: *index,
                            part,
                            properties,
                            metadata: &metadata,
                            is_unreadable: false,
                        })
                    }
                    None => visit(&unreadable(*index, body, &metadata)),
                }
            }
        };
        let Arrival { id, index, count, bytes, .. } =
            self.arrived.pop_front().expect("it has just been seen");
        self.arrived_bytes -= bytes;
        self.granted -= i64::from(count);
        let end = (index + u64::from(count)).max(self.passed.0);
        self.passed = (end, self.passed.1.max(end));
        Poll::Ready(Ok((id, found.break_value())))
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

fn visit_entry<T>(
    first: u64,
    body: &Body,
    mut visit: impl FnMut(&Record) -> ControlFlow<T>,
) -> ControlFlow<T> {
    let metadata = &body.metadata().unwrap_or_default();
    let Some(payload) = body.fully_uncompressed(metadata) else {
        return visit(&unreadable(first, body, metadata));
    };
    let Some(count) = metadata.batch_size else {
        let (part, properties) = Part::alone(body, &payload);
        return visit(&Record { index: first, part, properties, metadata, is_unreadable: false });
    };
    let mut rest = &payload[..];
    for index in first..first + u64::from(count) {
        let Ok((part, properties)) = Part::split_off(&mut rest) else {
            return visit(&unreadable(index, body, metadata));
        };
        visit(&Record { index, part, properties, metadata, is_unreadable: false })?;
    }
    ControlFlow::Continue(())
}

/// An error would stop every consumer at this entry for good, and to leave it out would hide it.
fn unreadable<'a>(index: u64, body: &'a Body, metadata: &'a Metadata) -> Record<'a> {
    let (part, properties) = Part::alone(body, body.payload().unwrap_or_default());
    Record { index, part, properties, metadata, is_unreadable: true }
}
