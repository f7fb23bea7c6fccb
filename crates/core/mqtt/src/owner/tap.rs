//! A *tap* is the consumer by which one subscription's messages reach one guest.

use std::collections::VecDeque;
use std::mem;
use std::task::{Poll, ready};

use lane::{Lane, Protocol};
use message::{Body, Plain, Unpacking};
use smol_str::SmolStr;
use topics::devices::{Place, Source};
use topics::{
    Ack, Attachment, ConsumerOptions, EntryPart, MessageId, Request, Role, SmallMap, StartAt,
    SubscriptionKind,
};

use super::chunks::Chunks;
use crate::memory::free_if_empty;
use crate::names::is_shared;

/// A tap asks for up to so many messages at a time, and for fewer if they would take more than so many bytes.
pub const WINDOW_MAX: (usize, usize) = (256, 256 << 10);

/// A batch that claims more messages than this is acked only as a whole.
const BATCH_BITS_MAX: u32 = 1 << 20;

pub struct Tap {
    pub consumer: Attachment,
    pub subscription: SmolStr,
    pub source: Source,
    pub is_attached: bool,
    /// The entries that have messages yet to be looked at.
    arrived: VecDeque<Arrival>,
    /// The entries that are not acked, by their offsets.
    open: SmallMap<u64, Open>,
    /// What those that have arrived take, once they are unpacked.
    bytes: usize,
    chunks: Chunks,
    /// The offset after the last entry of which all has been drawn.
    pub drawn_end: u64,
    /// How many messages it wants at a time. It begins with one, since they may be large.
    window: usize,
    /// The permits that it has granted, less the messages that it is done with.
    granted: i64,
    /// The messages that it has acked because they cannot be unpacked, until those are counted.
    pub unreadable: u64,
}

struct Arrival {
    offset: u64,
    body: Body,
    bytes: usize,
    /// If it is a last chunk, the others. `None` if they have been let go.
    earlier: Option<Vec<Body>>,
    /// Whether it is sent as one message, which is not stored as it is sent.
    is_packed: bool,
    /// What is left of it, and the index of the first of that.
    rest: Option<(Unpacking, u32)>,
}

struct Open {
    id: MessageId,
    /// An encrypted batch is one message, but has cost a permit for each that it holds.
    messages: u32,
    permits: u32,
    /// How many of those have been handed out and not finished, and one more until all have been handed out.
    unfinished: u32,
    /// One bit for each that is still needed. It is empty while all are.
    unacked: Vec<i64>,
}

impl Open {
    fn needs(&self, index: u32) -> bool {
        self.unacked.is_empty()
            || self.unacked.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    fn strike(&mut self, index: u32) {
        if self.unacked.is_empty() && (2..=BATCH_BITS_MAX).contains(&self.messages) {
            let word = |first: u32| (u64::MAX >> (first + 64).saturating_sub(self.messages)).cast_signed();
            self.unacked = (0..self.messages).step_by(64).map(word).collect();
        }
        if let Some(word) = self.unacked.get_mut(index as usize / 64) {
            *word &= !(1 << (index % 64));
        }
    }
}

/// One message out of a tap. It must be [finished](Tap::finish).
pub struct Drawn {
    pub place: Place,
    pub tap: Attachment,
    pub message: Plain,
}

impl Tap {
    pub fn role(subscription: &str, guest: &str) -> Role {
        Role::Consumer(ConsumerOptions {
            subscription: subscription.into(),
            has_random_name: false,
            may_have_siblings: false,
            has_siblings: false,
            mark: None,
            kind: if is_shared(subscription) {
                SubscriptionKind::Shared
            } else {
                SubscriptionKind::Exclusive
            },
            durable: true,
            start: StartAt::Latest,
            start_index: None,
            rollback_seconds: 0,
            subscription_properties: Vec::new(),
            name: guest.into(),
            priority: 0,
            epoch: None,
            reads_compacted: false,
            key_ranges: None,
            allows_disorder: false,
        })
    }

    pub fn new(consumer: Attachment, subscription: SmolStr) -> Self {
        let shared = Source::Shared(message::key_hash(subscription.as_bytes()));
        Self {
            consumer,
            source: if is_shared(&subscription) { shared } else { Source::Own },
            subscription,
            is_attached: false,
            arrived: VecDeque::new(),
            open: SmallMap::default(),
            bytes: 0,
            chunks: Chunks::default(),
            drawn_end: 0,
            window: 1,
            granted: 0,
            unreadable: 0,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.chunks.bytes()
    }

    pub fn arrive(&mut self, id: MessageId, offset: u64, body: Body, unacked: Vec<i64>) {
        let metadata = body.metadata().unwrap_or_default();
        let permits = metadata.message_count();
        if let Some(chunk) = metadata.chunk.filter(|chunk| !chunk.is_last()) {
            self.granted -= i64::from(permits);
            return self.chunks.add(chunk.index, &body, &metadata);
        }
        let chunks = mem::take(&mut self.chunks);
        if self.open.contains_key(&offset) {
            self.granted -= i64::from(permits);
            return;
        }
        let (bytes, earlier) = match metadata.chunk {
            Some(chunk) => (chunks.bytes().max(body.bytes.len()), chunks.before(chunk.index)),
            None => (body.size_for_device(), Some(Vec::new())),
        };
        let fitting = WINDOW_MAX.1 * permits as usize / bytes.max(1);
        self.window = (2 * self.window).min(fitting).clamp(1, WINDOW_MAX.0);
        self.bytes += bytes;
        let (messages, unacked) = if metadata.is_encrypted { (1, Vec::new()) } else { (permits, unacked) };
        let is_packed = metadata.is_encrypted
            || metadata.chunk.is_some()
            || (metadata.compression != 0 && metadata.batch_size.is_none());
        self.open.insert(offset, Open { id, messages, permits, unfinished: 1, unacked });
        self.arrived.push_back(Arrival { offset, body, bytes, earlier, is_packed, rest: None });
    }

    /// The next message, if it would cost something to unpack. Its key can be read all the same.
    pub fn next_packed(&self) -> Option<(Place, &Body)> {
        let next = self.arrived.front().filter(|next| next.is_packed && next.rest.is_none())?;
        Some((Place { source: self.source, offset: next.offset, index: 0 }, &next.body))
    }

    /// Has that message drawn as it is, since the device does not want it.
    pub fn leave_packed(&mut self) {
        let next = self.arrived.front_mut().expect("it has just been seen");
        // An encrypted batch shows only its first message's key, and the device may have wanted the others.
        self.unreadable +=
            u64::from(self.open.get(&next.offset).expect("an entry is open from its arrival").permits - 1);
        next.rest = Some((Unpacking::untouched(next.body.clone()), 0));
    }

    /// The next message, in the subscription's order. A large one is pending for some turns.
    pub fn draw(&mut self, lane: &mut Lane, out: &mut impl Protocol) -> Poll<Option<Drawn>> {
        while let Some(Arrival { offset, body, bytes, earlier, rest, .. }) = self.arrived.front_mut() {
            let unpack = |earlier| Unpacking::new(body.clone(), earlier);
            let (unpacking, index) =
                rest.get_or_insert_with(|| (earlier.take().map(unpack).unwrap_or_default(), 0));
            let (offset, open) =
                (*offset, self.open.get_mut(offset).expect("an entry is open from its arrival"));
            let place = Place { source: self.source, offset, index: *index };
            let drawn =
                ready!(unpacking.poll_next()).map(|message| Drawn { place, tap: self.consumer, message });
            if drawn.is_none() {
                self.unreadable += u64::from(open.messages.saturating_sub(*index));
            }
            *index += 1;
            let is_last = drawn.is_none() || *index == open.messages;
            let drawn = drawn.filter(|_| open.needs(place.index));
            open.unfinished += u32::from(drawn.is_some());
            if is_last {
                self.bytes -= *bytes;
                self.arrived.pop_front();
                free_if_empty(&mut self.arrived);
                self.drawn_end = offset + 1;
                self.let_go(offset, lane, out);
            }
            if drawn.is_some() {
                return Poll::Ready(drawn);
            }
        }
        Poll::Ready(None)
    }

    /// One message of this entry is needed no more. With the last, the entry is acked.
    pub fn finish(&mut self, place: Place, lane: &mut Lane, out: &mut impl Protocol) {
        if let Some(open) = self.open.get_mut(&place.offset) {
            open.strike(place.index);
        }
        self.let_go(place.offset, lane, out);
    }

    fn let_go(&mut self, offset: u64, lane: &mut Lane, out: &mut impl Protocol) {
        let Some(open) = self.open.get_mut(&offset) else { return };
        open.unfinished -= 1;
        if let Open { id, permits, unfinished: 0, .. } = *open {
            self.open.remove(&offset);
            self.granted -= i64::from(permits);
            self.ack(EntryPart { id, unacked: Vec::new() }, lane, out);
        }
    }

    /// Acks the finished part of one batch.
    pub fn save_batch(&self, offset: u64, lane: &mut Lane, out: &mut impl Protocol) {
        if let Some(open) = self.open.get(&offset).filter(|open| !open.unacked.is_empty()) {
            self.ack(EntryPart { id: open.id, unacked: open.unacked.clone() }, lane, out);
        }
    }

    /// The same for all batches. A device whose link always breaks within a large one would never get past it.
    pub fn save_progress(&self, lane: &mut Lane, out: &mut impl Protocol) {
        for (&offset, _) in self.open.iter() {
            self.save_batch(offset, lane, out);
        }
    }

    pub fn ack(&self, part: EntryPart, lane: &mut Lane, out: &mut impl Protocol) {
        let ack = Ack {
            entries: Ok([part].into()),
            index: None,
            is_cumulative: false,
            is_unreadable: false,
            is_too_large: false,
            request_id: None,
            transaction: None,
        };
        lane.request_for_devices(self.consumer, Request::Ack(ack), out);
    }

    /// Asks for more once half of its window is used up. While memory is short, that is one message. A share's member takes no
    /// more than its device's `receive_max`, since another member could have the rest.
    pub fn grant(&mut self, has_room: bool, receive_max: u16, lane: &mut Lane, out: &mut impl Protocol) {
        let window_max = if self.source == Source::Own { self.window } else { receive_max.max(1).into() };
        let window = if has_room { self.window.min(window_max) as i64 } else { 1 };
        if self.is_attached && self.granted <= window / 2 {
            let permits = window - std::mem::replace(&mut self.granted, window);
            lane.request_for_devices(self.consumer, Request::Flow(permits as u32), out);
        }
    }
}
