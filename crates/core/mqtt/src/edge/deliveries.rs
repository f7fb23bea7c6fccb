//! Sending a device what its topics offer, and passing its answers back.
//!
//! A new run offers again what the last one had. This remembers what the connection has in flight, so that the device
//! is not sent that twice. A delivery can outlast its link's topic or guest. It is then an *orphan*: it keeps its packet ID
//! until the device has answered, and that answer goes to no topic.

use std::collections::VecDeque;
use std::mem::replace;

use budget::{Account, Charge};
use bytes::Bytes;
use ledger::{Level, Time};
use mqtt_proto::v5::{Publish, PublishProperties, Pubrec};
use mqtt_proto::{Pid, QosPid};
use probe::Bug;
use smol_str::SmolStr;
use topics::devices::{Answer, Offer, Parcel, Place, Source};
use topics::{DropReason, SmallMap};

use super::ids::{LinkIndex, LinkSet, Origin};
use super::link::{Ahead, Stage};
use super::links::Links;
use super::socket::Cx;
use crate::entries::contents_of;
use crate::memory::free_if_empty;
use crate::packets::pubrel;
use crate::retry::PATIENCE;
use crate::stream::NUMBERS;

/// Set in the packet IDs of level 2. Below it come the topic's place in the session, and the topic's own number.
const LEVEL_2: u16 = 1 << 15;
/// At level 1, neighbouring entries' packet IDs are so far apart. That leaves room for a batch, and still lets a full window of
/// single messages have different IDs.
const IDS_PER_ENTRY: u64 = 251;
/// Only the first so many names get an alias.
const ALIASES_MAX: usize = 8;
/// A packet is never larger than its entry and its name by more than this.
const HEAD_BYTES: usize = 32;
/// The most that a further subscription identifier adds.
const TAG_BYTES: usize = 5;
/// Less memory than this is not worth a word to the topic.
const FREED_BYTES_MIN: usize = 16 << 10;

pub struct Deliveries {
    /// How many messages the device takes at a time, and how many aliases.
    pub receive_max: usize,
    pub aliases_max: usize,
    aliases: Vec<SmolStr>,
    /// Each with the index of its link, and what came ahead of it. The topics bound them and pay for them, and they go with their runs.
    unsent: VecDeque<(LinkIndex, Offer, Ahead)>,
    leaving: Option<Box<Leaving>>,
    in_flight: SmallMap<u16, (Origin, Step)>,
}

/// A large message that its socket has begun to write.
struct Leaving {
    /// That of its link.
    index: LinkIndex,
    /// Its slices may share their memory, so all of that is held until the last has left.
    bytes: usize,
    /// At level 0, its topic is then told that it is taken.
    unanswered: Option<Place>,
    moved_at: Time,
    /// Present once its run is over, and its topic pays no more.
    charge: Option<Charge>,
}

/// How far a delivery has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Sent(Place),
    /// With whether the device has refused it, and so has freed its packet ID already.
    Received(Place, bool),
    Releasing,
    /// It was sent at level 1, before a seek or its run's finish, or before its topic's offsets may have been given to other messages.
    Outdated,
}

fn slot_of(index: LinkIndex, links: &Links) -> Option<u16> {
    let Stage::Admitted(_, slot) = links[index].stage() else { return None };
    Some(slot.0.into())
}

fn level_2_id(index: LinkIndex, number: u16, links: &Links) -> Option<Pid> {
    (LEVEL_2 | (slot_of(index, links)? * NUMBERS + number % NUMBERS)).try_into().ok()
}

/// An offer's packet ID is the same whenever its message comes again. At level 1 all topics share the IDs, and a message whose
/// ID is in flight waits for it.
fn packet_id(index: LinkIndex, offer: &Offer, links: &Links) -> Option<Pid> {
    if offer.level == 2 {
        return level_2_id(index, offer.number, links);
    }
    let ids = u64::from(LEVEL_2 - 1);
    let first = u64::from(slot_of(index, links)? * NUMBERS) + offer.place.offset % ids * IDS_PER_ENTRY;
    (((first + u64::from(offer.place.index)) % ids) as u16 + 1).try_into().ok()
}

fn answer(index: LinkIndex, answer: Answer, links: &mut Links) {
    if let Some(run) = links[index].run() {
        run.stream.push(answer);
    }
}

fn is_orphan(origin: Origin, links: &Links) -> bool {
    origin != links.origin(origin.index)
}

/// Passes the device's answer on to the guest from which the delivery has come. A link that is joining again may become another.
fn answer_origin(origin: Origin, said: Answer, links: &mut Links) {
    if !is_orphan(origin, links) && matches!(links[origin.index].stage(), Stage::Admitted(..)) {
        answer(origin.index, said, links);
    }
}

/// The edge holds so much of its offers no longer.
fn free(index: LinkIndex, bytes: usize, links: &mut Links) {
    let Some(run) = links[index].run() else { return };
    run.freed += bytes;
    if run.freed >= FREED_BYTES_MIN {
        run.stream.push(Answer::Freed(std::mem::take(&mut run.freed) as u64));
    }
}

fn bytes_of(offer: &Offer, slices: &[Bytes]) -> usize {
    offer.entry.len() + slices.iter().map(Bytes::len).sum::<usize>()
}

impl Deliveries {
    pub fn new(receive_max: usize, aliases_max: usize) -> Self {
        Self {
            receive_max,
            aliases_max,
            aliases: Vec::new(),
            unsent: VecDeque::new(),
            leaving: None,
            in_flight: SmallMap::default(),
        }
    }

    /// The links that have messages at level 2 on their way to the device.
    pub fn links_at_level_2(&self) -> LinkSet {
        let unsent = self.unsent.iter().filter(|(_, offer, _)| offer.level == 2).map(|&(index, ..)| index);
        unsent.chain(self.in_flight.iter_from(&LEVEL_2).map(|(_, (origin, _))| origin.index)).collect()
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty() || self.leaving.is_some()
    }

    /// The run of the link with this index is over.
    pub fn drop_unsent(&mut self, index: LinkIndex, account: &Account) {
        self.unsent.retain(|(link, ..)| *link != index);
        if let Some(leaving) = self.leaving.as_mut().filter(|leaving| leaving.index == index) {
            leaving.charge = Some(account.charge(leaving.bytes));
        }
    }

    /// Whether it holds a message that no topic bounds, while others lack memory.
    pub fn is_in_the_way(&self, now: Time) -> bool {
        let Some(Leaving { charge: Some(charge), bytes, moved_at, .. }) = self.leaving.as_deref() else {
            return false;
        };
        let room = charge.account().room();
        room == 0 || (room < *bytes && now - *moved_at > PATIENCE)
    }

    pub fn on_parcel(&mut self, index: LinkIndex, parcel: Parcel, links: &mut Links, cx: &mut Cx) {
        let origin = links.origin(index);
        match parcel {
            Parcel::Slice(slice) => {
                if let Some(run) = links[index].run() {
                    run.ahead.slices.push(slice);
                }
            }
            Parcel::Tags(tags) => {
                if let Some(run) = links[index].run() {
                    run.ahead.tags = tags;
                }
            }
            Parcel::Offer(offer) => {
                let ahead = links[index].run().map(|run| std::mem::take(&mut run.ahead)).unwrap_or_default();
                let id = packet_id(index, &offer, links);
                let known = id.and_then(|id| self.in_flight.get(&id.value()));
                // A retained message that is owed anew has its earlier place.
                let is_anew = offer.place.source == Source::Retained && !offer.may_repeat;
                let is_acked =
                    offer.level == 1 && !is_anew && links[index].as_subscriber().acks.covers(offer.place);
                let is_own = |own: Origin| {
                    own == origin || (own.index == index && probe::planted(Bug::DeliveryKnownByIndex))
                };
                match known.filter(|(own, _)| is_own(*own)).map(|&(_, step)| step) {
                    Some(Step::Sent(place)) if place == offer.place => {}
                    Some(Step::Received(place, _)) if place == offer.place => {
                        answer(index, Answer::Taken(place), links)
                    }
                    _ if is_acked && !probe::planted(Bug::EdgeForgetsAcks) => {
                        probe::reached("devices: an acked message is offered again");
                        answer(index, Answer::Taken(offer.place), links)
                    }
                    _ => return self.unsent.push_back((index, offer, ahead)),
                }
                free(index, bytes_of(&offer, &ahead.slices), links);
            }
            Parcel::ReleaseAllBut(spared) => {
                for number in (0..NUMBERS).filter(|number| !spared.contains(number)) {
                    let Some(pid) = level_2_id(index, number, links) else { return };
                    self.in_flight.remove(&pid.value());
                    links.socket.send(pubrel(pid), cx.driver);
                }
            }
            // It must not wait behind messages, which may be waiting for the room that it makes.
            Parcel::Release(number) => {
                let Some(pid) = level_2_id(index, number, links) else { return };
                match self.in_flight.insert(pid.value(), (origin, Step::Releasing)) {
                    Some((_, Step::Releasing)) => {}
                    Some((_, Step::Received(_, true))) => self.on_pubcomp(pid, links),
                    _ => _ = links.socket.send(pubrel(pid), cx.driver),
                }
            }
            Parcel::Finished(serial) => {
                if let Some(run) = links[index].run() {
                    run.finished_at = Some(serial);
                }
            }
            Parcel::Skips(skips) => {
                if replace(&mut links[index].as_subscriber().skips, skips) != skips {
                    self.start_afresh(origin, links);
                }
            }
            Parcel::Seeks(seeks) => {
                if replace(&mut links[index].as_subscriber().seeks, seeks) != seeks {
                    self.start_afresh(origin, links);
                }
            }
        }
    }

    /// No offer that follows at level 1 is a repeat: after a skip its place may name another message, and after a seek or the
    /// last filter it is wanted again. At level 2 the topic deals with that, by its own record of the packet IDs.
    pub fn start_afresh(&mut self, origin: Origin, links: &mut Links) {
        links[origin.index].subscriber.iter_mut().for_each(|own| own.acks = Default::default());
        if probe::planted(Bug::DeliveryKnownByIndex) {
            return;
        }
        let own = self.in_flight.iter_mut().filter(|(id, (own, _))| **id < LEVEL_2 && *own == origin);
        own.for_each(|(_, (_, step))| *step = Step::Outdated);
    }

    /// Releases the orphans that the device has received at level 2, since no topic will.
    pub fn release_orphans(&mut self, links: &mut Links, cx: &mut Cx) {
        let received = self.in_flight.iter_from(&LEVEL_2).filter_map(|(&id, &(origin, step))| match step {
            Step::Received(_, is_refused) if is_orphan(origin, links) => Some((id, origin, is_refused)),
            _ => None,
        });
        for (id, origin, is_refused) in received.collect::<Vec<_>>() {
            self.in_flight.remove(&id);
            if let (false, Ok(pid)) = (is_refused, id.try_into()) {
                self.in_flight.insert(id, (origin, Step::Releasing));
                links.socket.send(pubrel(pid), cx.driver);
            }
        }
    }

    pub fn on_puback(&mut self, pid: Pid, links: &mut Links, cx: &Cx) {
        if pid.value() & LEVEL_2 == 0
            && let Some((mut origin, Step::Sent(place))) = self.in_flight.remove(&pid.value())
        {
            if probe::planted(Bug::DeliveryKnownByIndex) {
                origin = links.origin(origin.index);
            }
            answer_origin(origin, Answer::Taken(place), links);
            // At level 1 of the formats, no topic would say when it is saved.
            if !is_orphan(origin, links)
                && links[origin.index].run().is_some()
                && cx.lane.level() >= Level::TWO
            {
                links[origin.index].as_subscriber().acks.note(place, cx.lane.now().time);
            }
        }
    }

    pub fn on_pubrec(&mut self, &Pubrec { pid, reason_code, .. }: &Pubrec, links: &mut Links, cx: &mut Cx) {
        if pid.value() & LEVEL_2 != 0
            && let Some(&(origin, Step::Sent(place))) = self.in_flight.get(&pid.value())
        {
            self.in_flight.insert(pid.value(), (origin, Step::Received(place, reason_code as u8 >= 0x80)));
            answer_origin(origin, Answer::Taken(place), links);
            if is_orphan(origin, links) {
                self.release_orphans(links, cx);
            }
        }
    }

    pub fn on_pubcomp(&mut self, pid: Pid, links: &mut Links) {
        if let Some(&(origin, Step::Releasing)) = self.in_flight.get(&pid.value()) {
            self.in_flight.remove(&pid.value());
            answer_origin(origin, Answer::Released(pid.value() % NUMBERS), links);
        }
    }

    /// Sends messages in order, until one has to wait for room, for its packet ID or for a clock that can be trusted.
    pub fn send(&mut self, links: &mut Links, cx: &mut Cx) {
        while self.write_on(links, cx)
            && let Some(&(index, ref offer, _)) = self.unsent.front()
        {
            let Some(pid) = packet_id(index, offer, links) else { return };
            let is_free = self.in_flight.len() < self.receive_max
                && !self.in_flight.contains_key(&pid.value())
                && !links[index].as_subscriber().acks.is_full();
            if !((offer.level == 0 || is_free) && cx.driver.has_room(links.socket.client, offer.entry.len()))
            {
                return;
            }
            let contents = contents_of(&offer.entry, cx.lane.now().wall);
            // It may be neither sent nor dropped.
            if contents.1.message_expiry_interval == Some(0) && !cx.driver.is_clock_trusted() {
                return;
            }
            let (_, offer, ahead) = self.unsent.pop_front().expect("it has just been seen");
            let bytes = bytes_of(&offer, &ahead.slices);
            match self.write(index, (&offer, ahead), contents, pid, links, cx) {
                Ok(()) if offer.level > 0 => {
                    _ = self.in_flight.insert(pid.value(), (links.origin(index), Step::Sent(offer.place)))
                }
                Ok(()) if links.socket.is_within_packet() => {}
                Ok(()) => answer(index, Answer::Taken(offer.place), links),
                Err(reason) => answer(index, Answer::Dropped(offer.place, reason), links),
            }
            if links.socket.is_within_packet() {
                let unanswered = (offer.level == 0).then_some(offer.place);
                self.leaving = Some(Box::new(Leaving {
                    index,
                    bytes,
                    unanswered,
                    moved_at: cx.lane.now().time,
                    charge: None,
                }));
            } else {
                free(index, bytes, links);
            }
        }
        free_if_empty(&mut self.unsent);
    }

    /// Goes on with a large message. Returns whether the next may begin.
    fn write_on(&mut self, links: &mut Links, cx: &mut Cx) -> bool {
        let Some(leaving) = &mut self.leaving else { return true };
        let has_moved = links.socket.write_on(cx.driver);
        if has_moved {
            leaving.moved_at = cx.lane.now().time;
        }
        let is_over = !links.socket.is_within_packet();
        if leaving.charge.is_none() && has_moved {
            // Even with nothing freed, this shows the topic that the device is reading.
            answer(leaving.index, Answer::Freed(if is_over { leaving.bytes as u64 } else { 0 }), links);
            if let Some(place) = leaving.unanswered.filter(|_| is_over) {
                answer(leaving.index, Answer::Taken(place), links);
            }
        }
        self.leaving.take_if(|_| is_over);
        is_over
    }

    /// Sends a message, unless it may have had its one chance at level 0. The error says why it can never be sent.
    fn write(
        &mut self,
        index: LinkIndex,
        (offer, Ahead { slices, tags }): (&Offer, Ahead),
        (payload, mut properties): (Bytes, PublishProperties),
        pid: Pid,
        links: &mut Links,
        cx: &mut Cx,
    ) -> Result<(), DropReason> {
        let dup =
            offer.may_repeat && links[index].subscriber.as_ref().is_some_and(|own| own.has_earlier_run());
        let qos_pid = match offer.level {
            0 if dup => return Ok(()),
            _ if properties.message_expiry_interval == Some(0) => return Err(DropReason::Expired),
            0 => QosPid::Level0,
            1 => QosPid::Level1(pid),
            _ => QosPid::Level2(pid),
        };
        // An alias must not be what takes a packet over the device's limit.
        let head_bytes = offer.name.len() + HEAD_BYTES + TAG_BYTES * tags.len();
        let has_room = bytes_of(offer, &slices) + head_bytes <= links.socket.packet_bytes_max;
        let aliases_max = if has_room { self.aliases_max.min(ALIASES_MAX) } else { 0 };
        let known = self.aliases.iter().take(aliases_max).position(|name| *name == offer.name);
        let alias = known.or(Some(self.aliases.len()).filter(|&next| next < aliases_max));
        properties.topic_alias = alias.map(|alias| alias as u16 + 1);
        properties.subscription_id = offer.tag.and_then(|tag| tag.try_into().ok());
        let Ok(topic_name) = (if known.is_some() { "" } else { offer.name.as_str() }).try_into() else {
            return Err(DropReason::Undeliverable);
        };
        // Only the end of a payload with slices has been looked at.
        properties.payload_is_utf8.take_if(|_| !slices.is_empty());
        let publish = Publish { dup, retain: offer.is_retained, qos_pid, topic_name, payload, properties };
        let is_sent = if slices.is_empty() && tags.is_empty() {
            links.socket.send(publish, cx.driver)
        } else {
            links.socket.send_in_parts(publish, &tags, slices, cx.driver)
        };
        if !is_sent {
            return Err(DropReason::Undeliverable);
        }
        if alias != known {
            self.aliases.push(offer.name.clone());
        }
        Ok(())
    }
}
