//! MQTT as a lane's second protocol. This file passes each input to the edges, the homes or the owner.

use std::mem;
use std::time::Duration;

use lane::traffic::Work;
use lane::{
    ClientId, Decoded, Dismissal, Lane, LaneConfig, Lent, Others, Peers, Protocol, Response, Sessions, Speaks,
};
use ledger::{Now, Time};
use mqtt_proto::v5::DisconnectReasonCode as Code;
use topics::devices::DeviceNote;
use topics::{Address, Event, Events};

use crate::edge::{Cx, Edges, Refusal};
use crate::home::Homes;
use crate::letters::Asker;
use crate::owner::{Inbox, Owner};
use crate::packets::Frame;
use crate::port::{Devices, KeySource, Mover};

/// How often it looks for questions to repeat, and for what is no longer used.
const TICK: Duration = Duration::from_millis(40);
const TIDY: Duration = Duration::from_secs(5);
/// Notes within a lane may lead to others. After so many rounds of them, the lane is flushed first.
const ROUNDS_MAX: usize = 4;

/// All that one lane does for MQTT.
pub struct Mqtt {
    edges: Edges,
    inbox: Inbox,
    /// They are taken out while they work, since the lane then writes to the inbox.
    shards: Option<Box<(Homes, Owner)>>,
    tick_at: Time,
    tidy_at: Time,
}

impl Mqtt {
    /// No connections yet. With `token_keys`, it serves only devices that show a token which one of them signed.
    pub fn new(config: &LaneConfig, token_keys: Option<KeySource>) -> Self {
        Self {
            edges: Edges::new(&config.tuning, token_keys),
            inbox: Inbox::default(),
            shards: Some(Box::new((Homes::new(config.settings.shards), Owner::default()))),
            tick_at: Time::default(),
            tidy_at: Time::default(),
        }
    }

    /// Notes what another thread has found out about the token that a new connection is about to show.
    pub fn note_examined(&mut self, client: ClientId, examined: Option<Box<security::Examined>>) {
        self.edges.note_examined(client, examined);
    }

    /// Notes for how long a new connection had been open at this time of the driver's, with its wait in the kernel.
    pub fn note_age(&mut self, client: ClientId, age: Duration, driver_time: Time) {
        self.edges.note_age(client, age, driver_time);
    }

    /// Takes over a connection that another lane has [moved](Devices::move_to) here. Its socket has just been opened as `client`.
    /// The error says why its token may have no more connections, and the driver must then dismiss it.
    pub fn take_in(
        &mut self,
        client: ClientId,
        mover: Mover,
        lane: &mut Lane,
        driver: &mut impl Devices,
    ) -> Result<(), String> {
        self.edges.take_in(client, mover, &mut Cx { lane, driver })
    }

    fn report_hang_ups<D: Devices + Peers>(&mut self, lent: &mut Lent<impl Others<D>, D>) {
        while let Some(client) = self.edges.hung_up.pop() {
            let (lane, wires) = &mut lent.with(self);
            lane.client_closed(client, wires);
        }
    }

    /// Lets each part say what it has to, and takes what has been said to this lane. Returns whether there was any.
    fn exchange_notes<D: Devices + Peers>(
        &mut self,
        (homes, owner): &mut (Homes, Owner),
        lent: &mut Lent<impl Others<D>, D>,
    ) -> bool {
        self.edges.speak(&mut Cx { lane: lent.lane, driver: lent.driver });
        owner.note_clock(lent.driver.is_clock_trusted());
        let inbox = mem::take(&mut self.inbox);
        let keys = self.edges.key_source.clone();
        let (lane, wires) = &mut lent.with(self);
        owner.take_inbox(inbox, lane, wires);
        owner.release_notes(lane, wires);
        owner.outlets.serve(lane, wires);
        let notes = lane.take_device_notes(wires);
        let (has_notes, mut news) = (!notes.is_empty(), Vec::new());
        for note in notes {
            match *note {
                DeviceNote::ToHome(session, ask) => {
                    homes.on_note(&session, ask, keys.as_deref(), lane, wires)
                }
                DeviceNote::ToTopic(topic, sender, ask) => {
                    owner.on_note(topic, Asker::new(sender, lane), ask, lane, wires)
                }
                DeviceNote::ToEdge(edge, said) => news.push((edge, said)),
            }
        }
        for (edge, said) in news {
            self.edges.on_news(edge, said, &mut Cx { lane: lent.lane, driver: lent.driver });
        }
        has_notes
    }
}

impl Sessions for Mqtt {
    type Frame = Frame;

    fn decode(bytes: &[u8]) -> Decoded<Frame> {
        Frame::split(bytes)
    }

    fn work_of(frame: &Frame) -> Work {
        frame.work()
    }

    fn open(&mut self, client: ClientId, now: Time) {
        self.edges.open(client, now);
    }

    #[inline(always)]
    fn has(&self, client: ClientId) -> bool {
        client == ClientId::DEVICES || self.edges.has(client)
    }

    fn is_new(&self, _: ClientId) -> bool {
        false
    }

    fn must_wait(&mut self, client: ClientId, work: Work) -> bool {
        self.edges.must_wait(client, work)
    }

    fn on_drained(&mut self, client: ClientId) {
        self.edges.on_drained(client);
    }

    fn take_relieved(&mut self) -> Vec<ClientId> {
        mem::take(&mut self.edges.relieved)
    }

    #[inline]
    fn has_news(&self, lane: &Lane) -> bool {
        lane.has_device_notes()
            || !self.inbox.is_empty()
            || self.edges.is_stirred()
            || self.shards.as_ref().is_some_and(|shards| shards.1.outlets.has_work())
    }

    fn predecessor(&self, client: ClientId) -> Option<ClientId> {
        self.edges.predecessor(client)
    }

    fn remove(&mut self, client: ClientId) -> bool {
        self.inbox.is_closed |= client == ClientId::DEVICES;
        self.edges.on_lost(client)
    }
}

impl<D: Devices + Peers> Speaks<D> for Mqtt {
    #[inline(always)]
    fn wire<'a>(&'a mut self, driver: &'a mut D) -> impl Protocol {
        Wire(&mut self.inbox, driver)
    }

    #[inline(never)]
    fn on_frame(&mut self, client: ClientId, frame: Frame, _: Now, lent: &mut Lent<impl Others<D>, D>) {
        self.edges.on_frame(client, &frame, &mut Cx { lane: lent.lane, driver: lent.driver });
        self.report_hang_ups(lent);
    }

    fn keep_alive(&mut self, client: ClientId, now: Time, driver: &mut D) -> bool {
        self.edges.excuse(client, now, driver)
    }

    fn dismiss(
        &mut self,
        client: ClientId,
        why: Dismissal,
        reason: &str,
        lent: &mut Lent<impl Others<D>, D>,
    ) {
        let code = match why {
            Dismissal::Malformed => Code::MalformedPacket,
            Dismissal::TooMany => Code::QuotaExceeded,
        };
        self.edges.dismiss(
            client,
            Refusal::new(code, reason),
            &mut Cx { lane: lent.lane, driver: lent.driver },
        );
        self.report_hang_ups(lent);
    }

    fn flush(&mut self, _: Now, now: Time, lent: &mut Lent<impl Others<D>, D>) {
        let is_crowded = self.shards.as_ref().is_some_and(|shards| shards.1.is_crowded());
        if now < self.tick_at && !self.has_news(lent.lane) && !is_crowded {
            return;
        }
        let mut shards = self.shards.take().expect("no flush is inside another");
        if self.tick_at <= now {
            self.tick_at = now + TICK;
            self.edges.stir_restless();
            shards.0.tick(self.edges.key_source.as_deref(), lent.lane);
            let (lane, wires) = &mut lent.with(self);
            shards.1.outlets.tick(lane, wires);
        }
        if self.tidy_at <= now {
            self.tidy_at = now + TIDY;
            let (lane, wires) = &mut lent.with(self);
            shards.1.tidy(lane, wires);
        }
        for _ in 0..ROUNDS_MAX {
            if !self.exchange_notes(&mut shards, lent) {
                break;
            }
        }
        self.shards = Some(shards);
        self.report_hang_ups(lent);
    }
}

/// The lane speaks only to [`ClientId::DEVICES`], since no device has a producer or a consumer of its own.
struct Wire<'a, D>(&'a mut Inbox, &'a mut D);

impl<D> Events for Wire<'_, D> {
    #[inline(never)]
    fn emit(&mut self, to: Address, event: Event<'_>) {
        self.0.on_event(to.attachment, event);
    }

    fn ping(&mut self, client: ClientId) {
        self.0.pings += u32::from(client == ClientId::DEVICES);
    }

    fn is_congested(&mut self, _: ClientId) -> bool {
        false
    }

    fn make_room(&mut self, _: ClientId, bytes: usize) -> bool {
        self.0.make_room(bytes)
    }
}

impl<D: Devices + Peers> Protocol for Wire<'_, D> {
    fn respond(&mut self, _: ClientId, response: Response<'_>) {
        self.0.on_response(response);
    }

    fn close(&mut self, client: ClientId) {
        if client != ClientId::DEVICES {
            self.1.hang_up(client);
        }
    }

    fn peers(&mut self) -> &mut impl Peers {
        self.1
    }
}
