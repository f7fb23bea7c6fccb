//! What a topic's owner does for devices. This file takes each note to the part that it concerns.

mod chunks;
mod client;
mod guests;
mod outlet;
mod outlets;
mod publishers;
mod restores_at_level_1;
mod retention;
mod returns;
mod scouts;
mod tap;

use lane::{ClientId, Lane, NoStore, Protocol};
use ledger::Level;
use probe::Bug;
use records::TopicName;
use topics::Attachment;
use topics::devices::{
    Addressee, Change, DeviceNote, Filter, GuestAsk, LaneId, Objection, TopicAsk, TopicNews,
};
use topics::stored::GuestRecord;
use topics::transactions::Letter;

pub use self::client::Inbox;
use self::client::{Client, Heard};
use self::guests::{Host, subscription_of};
use self::outlet::Listening;
use self::outlets::Outlets;
use self::publishers::{Batch, Publishers};
use self::scouts::Scouts;
use crate::letters::Asker;
use crate::names::{guest_for_wills, session_of_wills};

/// What a lane keeps for the guests of its topics, beside what those save.
#[derive(Default)]
pub struct Owner {
    client: Client,
    publishers: Publishers,
    pub outlets: Outlets,
    scouts: Scouts,
}

impl Owner {
    pub fn take_inbox(&mut self, inbox: Inbox, lane: &mut Lane, out: &mut impl Protocol) {
        if inbox.is_closed {
            self.outlets.end_silent(true, lane, out);
            self.publishers = Publishers::default();
            self.scouts = Scouts::default();
            self.client.is_open = false;
            return;
        }
        if inbox.is_full() {
            lane.client_drained(ClientId::DEVICES, out);
        }
        let mut all = inbox.heard.into_iter().peekable();
        while let Some((attachment, heard)) = all.next() {
            let is_last = !matches!(all.peek(), Some((next, Heard::Stored)) if *next == attachment);
            match attachment {
                Attachment::Producer(_) => self.publishers.on_heard(attachment, heard, is_last, lane),
                Attachment::Consumer(_) => {
                    self.scouts.on_heard(attachment, lane, out);
                    self.outlets.on_heard(attachment, heard, lane, out)
                }
            }
        }
        for _ in 0..inbox.pings {
            lane.client_ponged(ClientId::DEVICES, 0, out);
        }
    }

    pub fn note_clock(&mut self, is_trusted: bool) {
        self.publishers.is_clock_trusted = is_trusted;
    }

    /// Whether any note waits for a publisher.
    pub fn is_crowded(&self) -> bool {
        !self.publishers.crowded.is_empty()
    }

    /// Carries out the notes that need wait no longer.
    pub fn release_notes(&mut self, lane: &mut Lane, out: &mut impl Protocol) {
        if !lane.accepts_publishes() {
            return;
        }
        for producer in self.publishers.crowded.clone() {
            while let Some((topic, asker, ask)) = self.publishers.release(producer, lane) {
                let shard = lane.shard_of(&topic);
                if lane.device_store(shard, &topic).is_ok() {
                    self.carry_out(Host(shard, &topic), asker, ask, lane, out);
                }
            }
            self.publishers.close_if_unused(producer, lane, out);
        }
    }

    pub fn tidy(&mut self, lane: &mut Lane, out: &mut impl Protocol) {
        self.publishers.close_idle(lane, out);
        self.outlets.end_silent(false, lane, out);
        // Others than devices may have made room.
        lane.retry_deliveries(out);
    }

    pub fn on_note(
        &mut self,
        topic: TopicName,
        asker: Asker,
        ask: TopicAsk,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        // An answer would keep a connection alive that its home is about to give up.
        if let (TopicAsk::Join { .. }, Some(edge)) = (&ask, asker.edge_lane())
            && lane.is_known_dead(edge.broker)
        {
            return;
        }
        let shard = lane.shard_of(&topic);
        let is_publish = matches!(ask, TopicAsk::As { ask: GuestAsk::Publish { .. }, .. });
        let mut publisher = None;
        let is_swamped = lane.device_store(shard, &topic).map(|mut store| {
            publisher = is_publish.then(|| self.publishers.find(&topic, &asker, &mut store)).flatten();
            store.is_swamped()
        });
        let must_wait = match (is_swamped, &ask) {
            (Ok(_), TopicAsk::As { ask: GuestAsk::Saved(..) | GuestAsk::Greet, .. }) => false,
            (Err(NoStore::Elsewhere) | Ok(true), _) => return,
            (Ok(false), _) => {
                is_publish && publisher.is_none_or(|publisher| !self.publishers.is_free(publisher, lane))
            }
            // Only an attach makes the catalogue list a topic.
            (Err(NoStore::NoTopic), TopicAsk::Join { may_create: true, .. }) => {
                // A device that only returns to its filters must not wait for etcd.
                if !(lane.is_registered() || asker.is_home()) {
                    lane.post(asker.answer(&topic, TopicNews::Unknown(0)));
                }
                true
            }
            (Err(NoStore::NoTopic), &TopicAsk::As { guest, .. }) => {
                return lane.post(asker.answer(&topic, TopicNews::Unknown(guest)));
            }
            (Err(NoStore::NoTopic), TopicAsk::Depart { .. }) => {
                return lane.post_when_durable(shard, asker.answer(&topic, TopicNews::Departed), out);
            }
            (Err(NoStore::NoTopic), _) => {
                return lane.post_when_durable(shard, asker.answer(&topic, TopicNews::Absent), out);
            }
        };
        if must_wait {
            self.publishers.hold((topic, asker, ask), &mut self.client, lane, out);
        } else {
            self.carry_out(Host(shard, &topic), asker, ask, lane, out);
        }
    }

    fn carry_out(
        &mut self,
        host: Host,
        asker: Asker,
        ask: TopicAsk,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        let Host(_, topic) = host;
        if let TopicAsk::Join { name, birth, .. } | TopicAsk::Forget { name, birth } = &ask {
            // Only the home knows when the past's wills are all stored.
            let for_wills = matches!(ask, TopicAsk::Forget { .. }).then(|| guest_for_wills(name));
            for name in [name].into_iter().chain(&for_wills) {
                if let Some(past) = host.find_past(name, *birth, lane) {
                    self.outlets.end(past, lane, out);
                    host.forget(past, lane, out);
                }
            }
        }
        let letter = match ask {
            TopicAsk::As { guest, epoch, ask } => {
                return self.serve_guest(host, asker, (guest, epoch), ask, lane, out);
            }
            TopicAsk::Depart { guest, epoch } => {
                let objection = host.objection_to_departure(guest, epoch, lane);
                if objection.is_none() && host.store(lane).guest(guest).is_some() {
                    self.outlets.end(guest, lane, out);
                    host.forget(guest, lane, out);
                }
                asker.answer(topic, objection.map_or(TopicNews::Departed, TopicNews::Refused))
            }
            TopicAsk::Forget { .. } => asker.answer(topic, TopicNews::Absent),
            TopicAsk::Join { name, birth, epoch, may_create } => {
                // Without etcd the deletion stands still, and the device must not wait for that.
                if !asker.is_home()
                    && lane.is_registered()
                    && let Some(subscription) = host.doomed_subscription(&name, epoch, lane)
                {
                    return self.scouts.send((topic, &subscription), &mut self.client, lane, out);
                }
                // Nothing that the will's own connection has sent may follow it.
                if let Some(session) = session_of_wills(&name) {
                    _ = host.join(session.into(), (birth, epoch), (false, true), lane);
                }
                match host.join(name, (birth, epoch), (may_create, asker.is_home()), lane) {
                    // The guest holds all its IDs only once the entries of its earlier connections are confirmed.
                    Ok(guest) => greeting(topic, &asker, (guest, epoch), lane.id()),
                    Err(news) => asker.answer(topic, news),
                }
            }
        };
        host.store(lane).post_when_durable(letter);
    }

    fn serve_guest(
        &mut self,
        host: Host,
        asker: Asker,
        (number, epoch): (u64, u64),
        ask: GuestAsk,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        let (Host(shard, topic), me) = (host, lane.id());
        let store = &mut host.store(lane);
        let level = store.level();
        let Some(guest) = store.hear(number).filter(|guest| guest.epoch >= epoch) else {
            return lane.post(asker.answer(topic, TopicNews::Unknown(number)));
        };
        let is_publish = matches!(ask, GuestAsk::Publish { .. });
        if guest.epoch > epoch && !(is_publish && probe::planted(Bug::TakeOldEpoch)) {
            probe::reached("devices: a topic shuts out a connection that was replaced");
            return lane.post(asker.answer(topic, TopicNews::Refused(Objection::Superseded)));
        }
        match ask {
            GuestAsk::Greet if guest.awaits_digests() && level >= Level::TWO && !asker.is_home() => {
                store.post_when_searched(number, greeting(topic, &asker, (number, epoch), me));
            }
            GuestAsk::Greet => {
                if returns::compare_history(number, false, store) {
                    return store.post_when_durable(greeting(topic, &asker, (number, epoch), me));
                }
                // An edge is not told of a filter whose subscription has found no room, so that it keeps trying.
                let guest = store.guest(number).expect("it has just been heard");
                let filters = guest.filters.iter().map(|(filter, _)| filter);
                let filters = filters.filter(|filter| {
                    asker.is_home() || store.has_subscription(subscription_of(&guest.name, filter))
                });
                let (filters, must_listen) = (filters.cloned().collect(), guest.must_listen());
                let news = if asker.is_home() || guest.held.values().all(|held| held.proof.is_none()) {
                    TopicNews::Joined {
                        guest: number,
                        held: guest.held.keys().copied().collect(),
                        filters,
                        must_listen,
                    }
                } else {
                    let held = guest.held.iter().map(|(&id, held)| (id, held.proof)).collect();
                    TopicNews::JoinedWithProofs { guest: number, held, filters, must_listen }
                };
                lane.post(asker.answer(topic, news));
            }
            GuestAsk::Publish { settled, first, publications } => {
                let stored = if guest.epoch == epoch { guest.stored } else { 0 };
                let batch = Batch { guest: number, epoch, stored, settled, first, publications };
                let publisher =
                    self.publishers.find(topic, &asker, store).expect("a publish waits for its publisher");
                self.publishers.publish((publisher, shard, topic), &asker, batch, lane, out);
            }
            GuestAsk::Release(releases) => {
                let is_held =
                    |(id, stored): &&(u16, u64)| guest.held.get(id).is_some_and(|held| held.since <= *stored);
                for id in releases.iter().filter(is_held).map(|&(id, _)| id).collect::<Vec<_>>() {
                    store.change_guest(number, GuestRecord::Released(id));
                }
                let letter = asker.answer(topic, TopicNews::Released(releases));
                if probe::planted(Bug::CompleteBeforeRelease) {
                    store.post(letter);
                } else {
                    store.post_when_durable(letter);
                }
            }
            GuestAsk::Change(change) => self.change(host, (asker, number), (None, change), lane, out),
            GuestAsk::PutBack(copy, change) => {
                self.change(host, (asker, number), (Some(copy), change), lane, out)
            }
            GuestAsk::ChangeFromStart(change) => {
                let copy = change.added.iter().map(|(filter, _)| filter.clone()).collect();
                self.change(host, (asker, number), (Some(copy), change), lane, out);
            }
            GuestAsk::Listen { run, levels } => self.listen(
                host,
                (asker, number, epoch),
                Listening { run, levels, receive_max: u16::MAX },
                lane,
                out,
            ),
            GuestAsk::ListenWith { run, levels, receive_max, home } => {
                home.into_iter().for_each(|home| returns::compare_home(number, home, store));
                self.listen(host, (asker, number, epoch), Listening { run, levels, receive_max }, lane, out)
            }
            GuestAsk::Answers(key, segment) => {
                if !self.outlets.on_answers((number, key), segment, lane, out) {
                    lane.post(asker.answer(topic, TopicNews::RunEnded(key)));
                }
            }
            GuestAsk::AreAcksSaved(key, entries) => {
                if !self.outlets.on_question((number, key), entries, lane, out) {
                    lane.post(asker.answer(topic, TopicNews::RunEnded(key)));
                }
            }
            GuestAsk::Saved(key, save) => self.outlets.on_saved((number, key), save, lane, out),
            GuestAsk::Leave => self.outlets.end(number, lane, out),
        }
    }

    fn listen(
        &mut self,
        host: Host,
        (asker, number, epoch): (Asker, u64, u64),
        listening: Listening,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        // A connection can outlive an accepted loss.
        returns::compare_history(number, false, &mut host.store(lane));
        self.outlets.listen((host.1.clone(), asker), (number, epoch), listening, lane, out);
        self.outlets.fit_taps(number, &mut self.client, lane, out);
    }

    fn change(
        &mut self,
        host: Host,
        (asker, number): (Asker, u64),
        (copy, change): (Option<Vec<Filter>>, Change),
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) {
        let serial = change.serial;
        let outcome = host.change(number, (copy, change), lane, out);
        let news =
            TopicNews::Changed(serial, outcome.map(|owed| self.outlets.owe_again(number, &owed)).err());
        self.outlets.fit_taps(number, &mut self.client, lane, out);
        host.store(lane).post_when_durable(asker.answer(host.1, news));
    }
}

/// The letter by which a lane has itself tell a connection of its guest.
fn greeting(topic: &TopicName, asker: &Asker, (guest, epoch): (u64, u64), lane: LaneId) -> Letter {
    let ask = TopicAsk::As { guest, epoch, ask: GuestAsk::Greet };
    Letter::Device(Addressee::Lane(lane), Box::new(DeviceNote::ToTopic(topic.clone(), asker.sender(), ask)))
}
