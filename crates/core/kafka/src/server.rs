//! Kafka's protocol as a lane's third. This file finds out which connections have something to do, and carries out their orders.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use lane::traffic::Work;
use lane::{
    ClientId, ClientTable, Decoded, Dismissal, Lane, LaneConfig, Lent, Others, Peers, Protocol, Sessions,
    Speaks,
};
use ledger::{ClusterId, Now, Time};

use crate::connection::{Connection, Terms};
use crate::context::{Agenda, Cx, Order};
use crate::frame::{Frame, is_request};
use crate::homes::Homes;
use crate::mailbox::{Mailbox, Wire};
use crate::pieces::Piece;
use crate::port::{KeySource, Sockets};

/// How often it looks at tokens, at what is no longer used, and for homes that it has taken over.
const REVIEW: Duration = Duration::from_secs(1);
/// Orders may lead to news, and those to orders. After so many rounds of that, the lane is flushed first.
const ROUNDS_MAX: usize = 4;

/// All that one lane does for Kafka's clients.
pub struct Kafka {
    mailboxes: ClientTable<Mailbox>,
    connections: BTreeMap<ClientId, Connection>,
    homes: Homes,
    agenda: Agenda,
    /// Each connection that has a time at which it must be looked after.
    alarms: BTreeSet<(Time, ClientId)>,
    /// The earliest of those and of the timers of the homes and the review, as of the last flush that did anything.
    due_at: Time,
    review_at: Time,
    relieved: Vec<ClientId>,
    keys: Option<KeySource>,
    cluster: ClusterId,
    message_bytes_max: usize,
}

impl Kafka {
    /// No connections yet. With `token_keys`, it serves only clients that show a token which one of them signed.
    pub fn new(config: &LaneConfig, token_keys: Option<KeySource>) -> Self {
        Self {
            mailboxes: ClientTable::default(),
            connections: BTreeMap::new(),
            homes: Homes::default(),
            agenda: Agenda::default(),
            alarms: BTreeSet::new(),
            due_at: Time::default(),
            review_at: Time::default(),
            relieved: Vec::new(),
            keys: token_keys,
            cluster: config.settings.id,
            message_bytes_max: config.tuning.message_bytes_max,
        }
    }

    fn hang_up(&mut self, client: ClientId, reason: &str, now: Time) {
        if self.agenda.log_rate.allows(now) {
            tracing::warn!(client = client.0, "closing the connection of one of Kafka's clients: {reason}");
        }
        self.agenda.orders.push(Order::Close(client));
    }

    fn look_after(&mut self, client: ClientId, lane: &mut Lane, sockets: &mut dyn Sockets) {
        let Some((connection, mailbox)) =
            self.connections.get_mut(&client).zip(self.mailboxes.get_mut(client))
        else {
            return;
        };
        let cx = &mut Cx::new(lane, sockets, &mut self.agenda);
        let outcome = connection.look_after(mailbox, &mut self.homes, cx);
        if connection.wake_at != cx.wake_at {
            self.alarms.remove(&(mem::replace(&mut connection.wake_at, cx.wake_at), client));
            self.alarms.extend((cx.wake_at != Time::NEVER).then_some((cx.wake_at, client)));
        }
        self.relieved.extend(connection.take_relief().then_some(client));
        if let Err(reason) = outcome {
            self.hang_up(client, &reason, lane.now().time);
        }
    }

    fn review(&mut self, lane: &mut Lane, sockets: &mut dyn Sockets) {
        let keys = self.keys.as_ref().filter(|_| !self.connections.is_empty()).map(|keys| keys());
        let cx = &mut Cx::new(lane, sockets, &mut self.agenda);
        for (&client, connection) in &mut self.connections {
            if connection.review(keys.as_deref(), cx) {
                // That also ends a wait for memory, of which nothing else tells it.
                cx.agenda.stirred.insert(client);
            } else {
                cx.order(Order::Close(client));
            }
        }
        self.homes.review(cx);
    }

    fn carry_out_orders<D: Sockets + Peers>(&mut self, lent: &mut Lent<impl Others<D>, D>) {
        for order in mem::take(&mut self.agenda.orders) {
            let client = match &order {
                Order::Attach(attach) => Some(attach.address.client),
                Order::Request(address, _) => Some(address.client),
                Order::Ask(client, ..)
                | Order::AskOwner(client, ..)
                | Order::Drained(client)
                | Order::Pong(client)
                | Order::Close(client) => Some(*client),
                Order::CreateHome(_) => None,
            };
            if client.is_some_and(|client| !self.has(client)) {
                continue;
            }
            if let Order::Close(client) = order {
                self.remove(client);
                lent.driver.shut(client);
            }
            let (lane, wires) = &mut lent.with(self);
            match order {
                Order::Attach(attach) => lane.attach(*attach, wires),
                Order::Request(address, request) => lane.request_at_once(address, request, wires),
                Order::Ask(client, id, question) => lane.ask(client, id, *question, wires),
                Order::AskOwner(client, id, topic) => lane.ask_owner(client, id, topic, wires),
                Order::Drained(client) => lane.client_drained(client, wires),
                Order::Pong(client) => lane.client_ponged(client, 0, wires),
                // Its call finds no home, and tries again until its time is up.
                Order::CreateHome(home) => _ = lane.create_home(&home, wires),
                Order::Close(client) => lane.client_closed(client, wires),
            }
        }
    }

    #[inline(never)]
    fn work<D: Sockets + Peers>(&mut self, now: Time, lent: &mut Lent<impl Others<D>, D>) {
        if self.review_at <= now {
            self.review_at = now + REVIEW;
            self.review(lent.lane, lent.driver);
        }
        let due = self.alarms.iter().take_while(|&&(at, _)| at <= now);
        self.agenda.stirred.extend(due.map(|&(_, client)| client));
        for _ in 0..ROUNDS_MAX {
            self.homes.advance(&mut Cx::new(lent.lane, lent.driver, &mut self.agenda));
            self.carry_out_orders(lent);
            if self.agenda.stirred.is_empty() {
                break;
            }
            for client in mem::take(&mut self.agenda.stirred) {
                self.look_after(client, lent.lane, lent.driver);
                self.carry_out_orders(lent);
            }
        }
        let wanted = self.alarms.first().map_or(Time::NEVER, |&(at, _)| at).min(self.homes.deadline());
        // The lane's own ticks are frequent enough for the review.
        lent.lane.wake_by(wanted);
        self.due_at = wanted.min(self.review_at);
    }
}

impl Sessions for Kafka {
    type Frame = Frame;

    #[inline(always)]
    fn recognises(first_bytes: &[u8]) -> bool {
        is_request(first_bytes)
    }

    fn decode(bytes: &[u8]) -> Decoded<Frame> {
        Frame::split(bytes)
    }

    fn decode_for(&self, client: ClientId, bytes: &[u8]) -> Decoded<Frame> {
        match self.connections.get(&client).and_then(|connection| connection.unfinished.as_ref()) {
            Some(progress) => Frame::of_piece(Piece::next(bytes, progress)),
            None => Frame::split(bytes),
        }
    }

    fn work_of(frame: &Frame) -> Work {
        frame.work()
    }

    fn open(&mut self, client: ClientId, now: Time) {
        self.mailboxes.insert(client, Mailbox::default());
        self.connections.insert(client, Connection::new(client, self.cluster, now));
    }

    #[inline(always)]
    fn has(&self, client: ClientId) -> bool {
        self.mailboxes.get(client).is_some()
    }

    fn is_new(&self, _: ClientId) -> bool {
        false
    }

    fn must_wait(&mut self, client: ClientId, _: Work) -> bool {
        self.connections.get_mut(&client).is_some_and(Connection::must_wait)
    }

    fn on_drained(&mut self, client: ClientId) {
        if self.has(client) {
            self.agenda.stirred.insert(client);
        }
    }

    #[inline]
    fn take_relieved(&mut self) -> Vec<ClientId> {
        mem::take(&mut self.relieved)
    }

    #[inline]
    fn has_news(&self, lane: &Lane) -> bool {
        !self.agenda.stirred.is_empty() || lane.has_followed_news()
    }

    fn predecessor(&self, client: ClientId) -> Option<ClientId> {
        self.mailboxes.predecessor(client)
    }

    fn remove(&mut self, client: ClientId) -> bool {
        let Some(connection) = self.connections.remove(&client) else { return false };
        self.mailboxes.remove(client);
        self.alarms.remove(&(connection.wake_at, client));
        self.homes.forget_questions_of(client);
        true
    }
}

impl<D: Sockets + Peers> Speaks<D> for Kafka {
    #[inline(always)]
    fn wire<'a>(&'a mut self, driver: &'a mut D) -> impl Protocol {
        Wire { mailboxes: &mut self.mailboxes, stirred: &mut self.agenda.stirred, driver }
    }

    #[inline(never)]
    fn on_frame(&mut self, client: ClientId, frame: Frame, now: Now, lent: &mut Lent<impl Others<D>, D>) {
        let Some(connection) = self.connections.get_mut(&client) else { return };
        let keys = self.keys.as_ref().map(|keys| keys());
        let terms = Terms { keys: keys.as_deref(), message_bytes_max: self.message_bytes_max };
        if let Err(reason) =
            connection.on_frame(frame, &terms, &mut Cx::new(lent.lane, lent.driver, &mut self.agenda))
        {
            self.hang_up(client, &reason, now.time);
        }
        self.agenda.stirred.insert(client);
        // The lane must count this frame's batches before it judges whether it has room for the next.
        self.carry_out_orders(lent);
    }

    fn keep_alive(&mut self, client: ClientId, _: Time, _: &mut D) -> bool {
        self.has(client)
    }

    /// The protocol has no way to say why.
    fn dismiss(&mut self, client: ClientId, _: Dismissal, _: &str, lent: &mut Lent<impl Others<D>, D>) {
        self.agenda.orders.push(Order::Close(client));
        self.carry_out_orders(lent);
    }

    #[inline]
    fn flush(&mut self, _: Now, now: Time, lent: &mut Lent<impl Others<D>, D>) {
        if self.due_at <= now || self.has_news(lent.lane) {
            self.work(now, lent);
        }
    }
}
