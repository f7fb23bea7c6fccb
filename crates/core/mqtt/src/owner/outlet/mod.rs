//! An *outlet* is the topic's side of one run of deliveries to a guest. It ends with any fault, and the edge then begins
//! another, which starts from what is saved.
//!
//! A message at level 2 is delivered once because its number is saved before it is offered, and because its ack is saved,
//! no later than the receipt, before the device is told to release that number.

mod lost_ids;
mod retained;
mod saved_acks;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::task::{Poll, ready};

use budget::Charge;
use bytes::Bytes;
use lane::{Lane, Protocol};
use ledger::{Level, ShardId, Time};
use message::Body;
use probe::Bug;
use records::TopicName;
use topics::devices::{
    Addressee, Answer, DeviceNote, GuestAsk, Offer, Parcel, Place, Segment, Source, TopicAsk, TopicNews,
};
use topics::stored::{GuestRecord, Handing};
use topics::transactions::Letter;
use topics::{Attachment, DeviceStore, DropReason, EntryPart, Guest, MessageId, SmallMap};

use super::client::address_of;
use super::tap::{Drawn, Tap, WINDOW_MAX};
use crate::entries::body_of;
use crate::letters::Asker;
use crate::memory::free_if_empty;
use crate::names::{Namer, is_shared, matches, pattern_of};
use crate::retry::PATIENCE;
use crate::stream::{NUMBERS, Stream};

/// No more is offered while so many messages, or so many bytes, have not been taken.
const OFFERED_MAX: (usize, usize) = (128, 1 << 20);
/// A large payload goes in slices of this size, and no more goes while so much is unconfirmed. All that may be repeated.
const SLICE_BYTES: usize = 128 << 10;
const UNCONFIRMED_BYTES_MAX: usize = 2 << 20;
/// After looking at so many messages, it lets the lane's other work go first.
const DRAWS_PER_TURN: usize = 512;

/// What an edge asks of a run.
#[derive(Clone, Copy)]
pub struct Listening {
    pub run: u64,
    /// So many levels of a name choose its topic.
    pub levels: u8,
    /// How many messages its device takes at a time.
    pub receive_max: u16,
}

/// Its guest, its topic or one of its taps has gone.
pub struct Broken;

/// What has come of looking for the next message.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Look {
    /// It has been offered, or passed over.
    Done,
    /// It is being unpacked.
    Busy,
    /// There is none, or no room for it.
    Idle,
}

pub struct Outlet {
    pub topic: TopicName,
    pub shard: ShardId,
    namer: Namer,
    pub asker: Asker,
    guest: u64,
    pub epoch: u64,
    /// The guest's count of seeks, which its edge has been told. It ends with the next.
    seeks: u64,
    pub run: u64,
    receive_max: u16,
    pub key: u64,
    pub heard_at: Time,
    pub stream: Stream<Parcel>,
    pub taps: Vec<Tap>,
    /// The messages that the device has yet to take.
    offered: SmallMap<Place, Offered>,
    offered_bytes: usize,
    /// What its edge may still hold. Memory does not wait for a device that is slow to answer.
    at_edge: usize,
    /// When its device last took anything, or it held nothing.
    moved_at: Time,
    /// The numbers of those at level 2 that are not on offer: an earlier run has offered them, or their acks have yet to count.
    unsettled: BTreeMap<Place, u16>,
    /// An earlier run may have offered the entries before this offset, and these retained messages.
    began_at: u64,
    owed_before: BTreeSet<u64>,
    /// Whether a retained message was still to be offered when it last looked.
    owes_retained: bool,
    next_number: u16,
    /// The last of the lost IDs that it has released. Once that is answered, the device has read all before it.
    awaited_release: Option<u16>,
    /// The serial number of the change after which it has last said that the guest has finished.
    finished_at: Option<u64>,
    /// How many entries it has reported since it has last hurried a commit for that.
    unhurried: usize,
    saves: Saves,
    charge: Charge,
}

struct Offered {
    bytes: usize,
    level: u8,
    /// Present at level 2.
    number: Option<u16>,
    /// Whether an earlier run has given it that number.
    is_inherited: bool,
    /// Whether it is a retained message that a later `SUBSCRIBE` has asked for again.
    is_owed_again: bool,
    /// The tap that it was drawn from. A later one on the same subscription draws it anew, and keeps its own count.
    tap: Option<Attachment>,
}

/// Keeps parcels in order while some of them wait for the state ledger.
#[derive(Default)]
struct Saves {
    /// Each with the number of the save that it waits for.
    waiting: VecDeque<(u64, Parcel)>,
    asked: u64,
    done: u64,
    /// Whether the next parcel must wait for one that has not been asked for yet.
    is_needed: bool,
}

impl Saves {
    fn push(&mut self, parcel: Parcel) {
        self.waiting.push_back((self.asked + u64::from(self.is_needed), parcel));
    }
}

impl Outlet {
    /// The topic must exist, and have the guest.
    pub fn new(
        topic: TopicName,
        asker: Asker,
        number: u64,
        Listening { run, levels, receive_max }: Listening,
        lane: &mut Lane,
    ) -> Self {
        let (shard, account) = (lane.shard_of(&topic), lane.delivery_account(topic.namespace()));
        let mut store = lane.device_store(shard, &topic).expect("it has just been found");
        let key = store.random();
        let guest = store.guest(number).expect("it has just been found");
        // A deposed owner must say nothing from its memory.
        let mut saves = Saves { is_needed: true, ..Saves::default() };
        if let skips @ 1.. = store.history().skips
            && store.level() >= Level::TWO
        {
            saves.push(Parcel::Skips(skips));
        }
        if guest.seeks > 0 {
            saves.push(Parcel::Seeks(guest.seeks));
        }
        let mut unsettled = BTreeMap::new();
        for (&number, &handing) in &guest.handing {
            if let Handing::Offered(place) = handing {
                unsettled.insert(place, number);
            }
        }
        for &number in &guest.received {
            saves.push(Parcel::Release(number));
        }
        Self {
            namer: Namer::new(&topic, levels),
            epoch: guest.epoch,
            seeks: guest.seeks,
            heard_at: store.now().time,
            began_at: store.end(),
            owed_before: guest.owed.clone(),
            topic,
            shard,
            asker,
            guest: number,
            run,
            receive_max,
            key,
            stream: Stream::default(),
            taps: Vec::new(),
            offered: SmallMap::default(),
            offered_bytes: 0,
            at_edge: 0,
            moved_at: store.now().time,
            unsettled,
            owes_retained: false,
            next_number: 0,
            awaited_release: None,
            finished_at: None,
            unhurried: 0,
            saves,
            charge: account.charge(0),
        }
    }

    pub fn store<'a>(&self, lane: &'a mut Lane) -> Result<DeviceStore<'a>, Broken> {
        let is_own =
            |store: &DeviceStore| store.guest(self.guest).is_some_and(|guest| guest.epoch == self.epoch);
        lane.device_store(self.shard, &self.topic).ok().filter(is_own).ok_or(Broken)
    }

    /// Whether it has long held much memory for a device that takes nothing, while others lack it.
    pub fn is_in_the_way(&self, now: Time) -> bool {
        let held = self.charge.amount();
        held > WINDOW_MAX.1 && self.charge.account().room() < held && now - self.moved_at > PATIENCE
    }

    /// Acks a message that waits for memory at the tap with this index, if no filter wants it. Returns whether it has.
    pub fn pass_if_unwanted(
        &self,
        index: usize,
        (id, body): (MessageId, &Body),
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) -> bool {
        let (tap, Ok(store)) = (&self.taps[index], self.store(lane)) else { return false };
        let Some((offset, guest)) = store.offset_of(id).zip(store.guest(self.guest)) else { return false };
        // A batch shows its first key at most.
        let shows_key = body.metadata().is_ok_and(|metadata| {
            metadata.batch_size.is_none_or(|size| size == 1 && metadata.partition_key.is_some())
        });
        let is_unwanted =
            shows_key && self.offer_of(Place { source: tap.source, offset, index: 0 }, body, guest).is_none();
        if is_unwanted {
            tap.ack(EntryPart { id, unacked: Vec::new() }, lane, out);
        }
        is_unwanted
    }

    /// A topic that is short of memory drops the ack of a part of a batch, for which a release may be waiting.
    pub fn repeat_acks(&self, lane: &mut Lane, out: &mut impl Protocol) {
        for tap in self.taps.iter().filter(|_| !self.unsettled.is_empty()) {
            tap.save_progress(lane, out);
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.charge.amount()
    }

    pub fn on_saved(&mut self, save: u64) {
        self.saves.done = self.saves.done.max(save);
    }

    pub fn on_answers(
        &mut self,
        segment: Segment<Answer>,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) -> Result<(), Broken> {
        self.heard_at = lane.now().time;
        let mut acked = Vec::new();
        for answer in self.stream.take(segment) {
            self.moved_at = self.heard_at;
            match answer {
                // If it is not on offer, it was in an earlier run, and the edge will answer its next offer too.
                Answer::Taken(place) | Answer::Dropped(place, _) => {
                    let Some(Offered { bytes, level, mut number, is_inherited, is_owed_again, tap }) =
                        self.offered.remove(&place)
                    else {
                        continue;
                    };
                    self.offered_bytes -= bytes;
                    acked.extend((level == 1).then_some((place.source, place.offset)));
                    if let Answer::Dropped(_, reason) = answer {
                        let store = &mut self.store(lane)?;
                        if let Some(tap) = self.taps.iter().find(|own| Some(own.consumer) == tap) {
                            store.note_drop(&tap.subscription, reason, 1);
                        }
                        // Some clients hang up at the release of a number that they have never been sent.
                        if let Some(unused) = number.take_if(|_| !is_inherited) {
                            store.change_guest(self.guest, GuestRecord::Handing(unused, None));
                        }
                    }
                    self.finish((place, tap), number, lane, out)?;
                    if is_owed_again {
                        self.store(lane)?.change_guest(self.guest, GuestRecord::Owed(vec![place.offset]));
                    }
                }
                Answer::Freed(bytes) => self.at_edge = self.at_edge.saturating_sub(bytes as usize),
                Answer::Released(number) if self.awaited_release == Some(number) => {
                    self.note_no_lost_ids(lane)?
                }
                Answer::Released(number) => {
                    let store = &mut self.store(lane)?;
                    if store.guest(self.guest).ok_or(Broken)?.handing.get(&number) == Some(&Handing::Received)
                    {
                        store.change_guest(self.guest, GuestRecord::Handing(number, None));
                    }
                }
            }
        }
        self.report_saved(acked, lane)
    }

    /// Makes sure that a message does not come again, and then has its number released.
    fn finish(
        &mut self,
        (place, tap): (Place, Option<Attachment>),
        number: Option<u16>,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) -> Result<(), Broken> {
        if place.source == Source::Retained {
            self.store(lane)?.change_guest(self.guest, GuestRecord::Paid(place.offset));
        } else if let Some(tap) = self.taps.iter_mut().find(|own| Some(own.consumer) == tap) {
            tap.finish(place, lane, out);
            if number.is_some() {
                tap.save_batch(place.offset, lane, out);
            }
            // The ack has not counted if the consumer had gone, or has been sent away for it.
            if !lane.has_route(address_of(tap.consumer)) {
                return Err(Broken);
            }
        }
        let Some(number) = number else { return Ok(()) };
        if place.source == Source::Retained {
            return self.release(number, lane);
        }
        self.unsettled.insert(place, number);
        self.release_acked(lane)
    }

    /// Releases the numbers of messages that will never come again, among them those that an operator has dropped. Only
    /// the cursor shows that: an ack may wait, as for a volume's page, and be lost with this owner.
    fn release_acked(&mut self, lane: &mut Lane) -> Result<(), Broken> {
        let first = Place { source: Source::Own, offset: 0, index: 0 };
        while let Some((&place, &number)) = self.unsettled.range(first..).next() {
            let store = self.store(lane)?;
            if store.is_unacked(&store.guest(self.guest).ok_or(Broken)?.name, place.offset, place.index) {
                break;
            }
            self.unsettled.remove(&place);
            self.release(number, lane)?;
        }
        Ok(())
    }

    /// Whether it must be served again soon, even if nothing is heard.
    pub fn is_waiting(&self) -> bool {
        !self.stream.is_confirmed() || !self.unsettled.is_empty() || self.owes_retained
    }

    fn release(&mut self, number: u16, lane: &mut Lane) -> Result<(), Broken> {
        self.store(lane)?.change_guest(self.guest, GuestRecord::Handing(number, Some(Handing::Received)));
        self.saves.is_needed |= !probe::planted(Bug::ReleaseBeforeSavedReceipt);
        self.saves.push(Parcel::Release(number));
        Ok(())
    }

    /// Offers what it can, and sends what is due. Returns whether it has more to do at once.
    pub fn serve(&mut self, lane: &mut Lane, out: &mut impl Protocol) -> Result<bool, Broken> {
        self.release_acked(lane)?;
        self.release_lost_ids(lane)?;
        let (mut look, mut draws) = (Look::Done, 0);
        while look == Look::Done && draws < DRAWS_PER_TURN {
            look = self.offer_next(lane, out)?;
            draws += 1;
        }
        self.report_finish(lane)?;
        for index in 0..self.taps.len() {
            if let messages @ 1.. = mem::take(&mut self.taps[index].unreadable) {
                self.store(lane)?.note_drop(
                    &self.taps[index].subscription,
                    DropReason::Undeliverable,
                    messages,
                );
            }
        }
        if self.charge.amount() == 0 {
            self.moved_at = lane.now().time;
        }
        self.charge
            .set(self.offered_bytes.min(self.at_edge) + self.taps.iter().map(Tap::bytes).sum::<usize>());
        for tap in &mut self.taps {
            tap.grant(self.charge.account().room() > 0, self.receive_max, lane, out);
        }
        if mem::take(&mut self.saves.is_needed) {
            self.saves.asked += 1;
            let ask = GuestAsk::Saved(self.key, self.saves.asked);
            let ask = TopicAsk::As { guest: self.guest, epoch: self.epoch, ask };
            let note = DeviceNote::ToTopic(self.topic.clone(), self.asker.sender(), ask);
            let letter = Letter::Device(Addressee::Lane(lane.id()), Box::new(note));
            self.store(lane)?.post_when_durable(letter);
        }
        self.pass_parcels_on(lane.now().time);
        if let Some(segment) = self.stream.next_segment(lane.now().time) {
            lane.post(
                self.asker.answer(&self.topic, TopicNews::Parcels { run: self.run, key: self.key, segment }),
            );
        }
        Ok(look != Look::Idle)
    }

    /// Tells the edge when the guest needs no run any more. Only then can the topic give up its place in the session.
    fn report_finish(&mut self, lane: &mut Lane) -> Result<(), Broken> {
        if !self.taps.is_empty() || self.awaited_release.is_some() || lane.level() < Level::TWO {
            return Ok(());
        }
        let store = self.store(lane)?;
        let guest = store.guest(self.guest).ok_or(Broken)?;
        if !guest.must_listen() && self.finished_at.replace(guest.changes) != Some(guest.changes) {
            self.saves.is_needed = true;
            self.saves.push(Parcel::Finished(guest.changes));
        }
        Ok(())
    }

    fn pass_parcels_on(&mut self, now: Time) {
        if self.saves.waiting.is_empty() {
            return;
        }
        let mut bytes: usize = self.stream.unconfirmed().map(Parcel::bytes).sum();
        while bytes < UNCONFIRMED_BYTES_MAX
            && let Some((_, parcel)) = self.saves.waiting.pop_front_if(|(save, _)| *save <= self.saves.done)
        {
            if let Parcel::Slice(_) = parcel {
                self.moved_at = now;
            }
            bytes += parcel.bytes();
            self.stream.push(parcel);
        }
        free_if_empty(&mut self.saves.waiting);
    }

    /// Offers the next message, or passes over it.
    fn offer_next(&mut self, lane: &mut Lane, out: &mut impl Protocol) -> Result<Look, Broken> {
        let store = self.store(lane)?;
        let guest = store.guest(self.guest).filter(|guest| guest.seeks == self.seeks).ok_or(Broken)?;
        let is_full = self.offered.len() >= OFFERED_MAX.0 || self.offered_bytes >= OFFERED_MAX.1;
        if is_full || guest.handing.len() >= NUMBERS.into() || self.awaited_release.is_some() {
            return Ok(Look::Idle);
        }
        let mut owed = guest.owed.iter().map(|&offset| Place { source: Source::Retained, offset, index: 0 });
        let owed = owed.find(|place| !self.offered.contains_key(place));
        self.owes_retained = owed.is_some();
        let (place, tap, offer, front) = if let Some(place) = owed
            && !self.is_any_queued_before(place.offset, guest, &store)
        {
            // If it has been replaced, the subscription brings what has replaced it.
            let body = store.retained().at(place.offset).cloned().map(body_of);
            let offer = body.and_then(|body| self.offer_of(place, &body, guest));
            self.owed_before.remove(&place.offset);
            (place, None, offer, Vec::new())
        } else {
            let Drawn { place, tap, message } = match self.draw(lane, out) {
                Poll::Ready(Some(drawn)) => drawn,
                Poll::Ready(None) => return Ok(Look::Idle),
                Poll::Pending => return Ok(Look::Busy),
            };
            let offer =
                self.offer_of(place, &message.entry, self.store(lane)?.guest(self.guest).ok_or(Broken)?);
            (place, Some(tap), offer, message.front)
        };
        let inherited = self.unsettled.remove(&place);
        let Some((mut offer, more_tags)) = offer else {
            return self.finish((place, tap), inherited, lane, out).map(|()| Look::Done);
        };
        let number = match inherited {
            None if offer.level == 2 => Some(self.assign_number(place, lane)?),
            inherited => inherited,
        };
        if let Some(number) = number {
            offer = Offer { level: 2, number, may_repeat: inherited.is_some(), ..offer };
        }
        let bytes = offer.entry.len() + front.iter().map(Bytes::len).sum::<usize>();
        self.offered_bytes += bytes;
        self.at_edge += bytes;
        if let Some(earlier) = self.offered.insert(
            place,
            Offered {
                bytes,
                level: offer.level,
                number,
                is_inherited: inherited.is_some(),
                is_owed_again: false,
                tap,
            },
        ) {
            self.offered_bytes -= earlier.bytes;
        }
        for piece in front {
            for slice in piece.chunks(SLICE_BYTES) {
                self.saves.push(Parcel::Slice(piece.slice_ref(slice)));
            }
        }
        if !more_tags.is_empty() && lane.level() >= Level::TWO {
            self.saves.push(Parcel::Tags(more_tags));
        }
        self.saves.push(Parcel::Offer(offer));
        Ok(Look::Done)
    }

    /// The next message of any tap. They take turns.
    fn draw(&mut self, lane: &mut Lane, out: &mut impl Protocol) -> Poll<Option<Drawn>> {
        if self.taps.len() > 1 {
            self.taps.rotate_left(1);
        }
        for index in 0..self.taps.len() {
            if let Some((place, body)) = self.taps[index].next_packed()
                && let Ok(store) = self.store(lane)
                && store.guest(self.guest).is_some_and(|guest| self.offer_of(place, body, guest).is_none())
            {
                self.taps[index].leave_packed();
            }
            if let Some(drawn) = ready!(self.taps[index].draw(lane, out)) {
                return Poll::Ready(Some(drawn));
            }
        }
        Poll::Ready(None)
    }

    fn assign_number(&mut self, place: Place, lane: &mut Lane) -> Result<u16, Broken> {
        let store = &mut self.store(lane)?;
        let handing = &store.guest(self.guest).ok_or(Broken)?.handing;
        let mut numbers = (self.next_number..NUMBERS).chain(0..NUMBERS);
        let number = numbers.find(|number| !handing.contains_key(number)).expect("not all are in use");
        self.next_number = number + 1;
        store.change_guest(self.guest, GuestRecord::Handing(number, Some(Handing::Offered(place))));
        self.saves.is_needed = true;
        Ok(number)
    }

    /// A message as the guest's filters want it, if any does, and the tags that it has beyond its first.
    fn offer_of(&self, place: Place, body: &Body, guest: &Guest) -> Option<(Offer, Vec<u32>)> {
        let metadata = body.metadata().ok()?;
        let name = self.namer.name_of(metadata.partition_key);
        let share = self.taps.iter().find(|tap| tap.source == place.source && tap.source != Source::Own);
        let is_live = place.source != Source::Retained;
        let wanting = guest.filters.iter().filter_map(|(filter, from)| {
            let was_undecided =
                || guest.undecided_at(filter).iter().any(|range| range.contains(&place.offset));
            let applies = match share {
                Some(tap) => filter.text == tap.subscription,
                None => !is_shared(&filter.text) && (!is_live || *from <= place.offset || was_undecided()),
            };
            let is_skipped = filter.skips_own && is_live && metadata.producer_name == guest.name;
            (applies && !is_skipped && matches(pattern_of(&filter.text), name)).then_some(filter)
        });
        let level = wanting.clone().map(|filter| filter.level).max()?;
        let stamp = body.device_stamp();
        let was_retained = stamp.is_some_and(|stamp| stamp.is_retained);
        // What may be a repeat is not sent at level 0. But a share's other members have been promised this message.
        let is_owed = share.is_some() && level == 0 && stamp.is_none_or(|stamp| stamp.level > 0);
        let mut tags = wanting.clone().filter_map(|filter| filter.tag);
        let offer = Offer {
            place,
            name: name.into(),
            entry: body.bytes.clone(),
            level: stamp.map_or(level, |stamp| stamp.level.min(level)),
            // Below level 2, only an edge of release 0.1.0 makes its packet ID from this. It must not be zero.
            number: ((place.offset + u64::from(place.index)) % u64::from(NUMBERS - 1)) as u16 + 1,
            is_retained: !is_live || (was_retained && wanting.clone().any(|filter| filter.shows_retained)),
            may_repeat: if is_live {
                place.offset < self.began_at && !is_owed
            } else {
                self.owed_before.contains(&place.offset)
            },
            tag: tags.next(),
        };
        Some((offer, tags.collect()))
    }
}
