//! A *tap* is the consumer by which one subscription's messages reach one guest.

use std::collections::{BTreeMap, VecDeque};

use lane::{Lane, Protocol};
use message::{Body, Unpacked};
use smol_str::SmolStr;
use topics::devices::{Place, Source};
use topics::{
    Ack, Attachment, ConsumerOptions, EntryPart, MessageId, Request, Role, StartAt, SubscriptionKind,
};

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
    open: BTreeMap<u64, Open>,
    /// What those that have arrived take, once they are unpacked.
    pub bytes: usize,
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
    /// What is left of it, and the index of the first of that.
    rest: Option<(Unpacked, u32)>,
}

struct Open {
    id: MessageId,
    messages: u32,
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
    /// One that was in no batch is still packed, since most devices do not want it.
    pub body: Body,
    pub is_alone: bool,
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
            open: BTreeMap::new(),
            bytes: 0,
            window: 1,
            granted: 0,
            unreadable: 0,
        }
    }

    pub fn arrive(&mut self, id: MessageId, offset: u64, body: Body, unacked: Vec<i64>) {
        let messages = body.metadata().map_or(1, |metadata| metadata.message_count());
        if self.open.contains_key(&offset) {
            self.granted -= i64::from(messages);
            return;
        }
        let bytes = body.unpacked_size();
        let fitting = WINDOW_MAX.1 * messages as usize / bytes.max(1);
        self.window = (2 * self.window).min(fitting).clamp(1, WINDOW_MAX.0);
        self.bytes += bytes;
        self.open.insert(offset, Open { id, messages, unfinished: 1, unacked });
        self.arrived.push_back(Arrival { offset, body, bytes, rest: None });
    }

    /// The next message, in the subscription's order.
    pub fn draw(&mut self, lane: &mut Lane, out: &mut impl Protocol) -> Option<Drawn> {
        loop {
            let Arrival { offset, body, bytes, rest } = self.arrived.front_mut()?;
            let (unpacked, index) = rest.get_or_insert_with(|| (body.unbatched(), 0));
            let (offset, open) =
                (*offset, self.open.get_mut(offset).expect("an entry is open from its arrival"));
            let place = Place { source: self.source, offset, index: *index };
            let drawn = unpacked.next().map(|body| Drawn { place, body, is_alone: open.messages == 1 });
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
                self.let_go(offset, lane, out);
            }
            if drawn.is_some() {
                return drawn;
            }
        }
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
        if let Open { id, messages, unfinished: 0, .. } = *open {
            self.open.remove(&offset);
            self.granted -= i64::from(messages);
            self.ack(EntryPart { id, unacked: Vec::new() }, lane, out);
        }
    }

    /// Acks the finished parts of batches. A device whose link always breaks within a large one would never get past it.
    pub fn save_progress(&self, lane: &mut Lane, out: &mut impl Protocol) {
        for open in self.open.values().filter(|open| !open.unacked.is_empty()) {
            self.ack(EntryPart { id: open.id, unacked: open.unacked.clone() }, lane, out);
        }
    }

    fn ack(&self, part: EntryPart, lane: &mut Lane, out: &mut impl Protocol) {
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

    /// Asks for more once half of its window is used up. While memory is short, that is one message.
    pub fn grant(&mut self, has_room: bool, lane: &mut Lane, out: &mut impl Protocol) {
        let window = if has_room { self.window as i64 } else { 1 };
        if self.is_attached && self.granted <= window / 2 {
            let permits = window - std::mem::replace(&mut self.granted, window);
            lane.request_for_devices(self.consumer, Request::Flow(permits as u32), out);
        }
    }
}
