//! What the lane has told each connection, and it has yet to act on.

use std::collections::BTreeSet;

use lane::{ClientId, ClientTable, Peers, Protocol, Response};
use message::Body;
use records::catalogue::Answer;
use topics::{Address, Attachment, Event, Events, Located, MessageId, Unplaced};

use crate::fault::Fault;
use crate::port::Sockets;

/// A connection gets no more deliveries while it holds this much that has not been fetched.
const HELD_BYTES_MAX: usize = 16 << 20;
/// No reader has this id. It is the addressee when a home confirms a change.
pub const HOME: Attachment = Attachment::Consumer(u64::MAX);

#[derive(Debug)]
pub enum Heard {
    /// For the reader or the publisher with this id.
    By(Attachment, News),
    /// The catalogue's answer to the question with this number. There is none if it is out of reach.
    Catalogue(u64, Option<Answer>),
    /// Whether a home has confirmed the changes with this number.
    Confirmed(u64, bool),
    /// The status and the body with which the admin API has answered the request with this number.
    Admin(u64, u16, String),
    Ping,
}

#[derive(Debug)]
pub enum News {
    /// A producer is told its name.
    Attached(String),
    Located(Located),
    /// An entry, with its offset.
    Delivery(MessageId, u64, Body),
    /// These three are about the send with this number.
    Placed(u64, Result<u64, Unplaced>),
    Stored(u64),
    SendRefused(u64, Fault),
    Detached(Fault),
}

#[derive(Debug, Default)]
pub struct Mailbox {
    heard: Vec<Heard>,
    /// The deliveries here, and those that the connection has taken and still holds.
    held_bytes: usize,
    /// Whether its namespace has used up its memory.
    is_short: bool,
    was_congested: bool,
}

impl Mailbox {
    pub fn take(&mut self) -> Vec<Heard> {
        std::mem::take(&mut self.heard)
    }

    /// Notes what the connection holds, now that it has taken everything. Returns whether that ends a congestion.
    pub fn settle(&mut self, held_bytes: usize, is_short: bool) -> bool {
        (self.held_bytes, self.is_short) = (held_bytes, is_short);
        let is_relieved = self.was_congested && !self.is_full();
        self.was_congested &= !is_relieved;
        is_relieved
    }

    pub fn is_congested(&self) -> bool {
        self.was_congested
    }

    /// One that holds nothing may always have an entry, so that every consumer gets on.
    fn is_full(&self) -> bool {
        self.held_bytes >= if self.is_short { 1 } else { HELD_BYTES_MAX }
    }
}

/// The lane's way to the mailboxes.
pub struct Wire<'a, D> {
    pub mailboxes: &'a mut ClientTable<Mailbox>,
    pub stirred: &'a mut BTreeSet<ClientId>,
    pub driver: &'a mut D,
}

impl<D> Wire<'_, D> {
    fn post(&mut self, client: ClientId, heard: Heard) {
        let Some(mailbox) = self.mailboxes.get_mut(client) else { return };
        if let Heard::By(_, News::Delivery(.., body)) = &heard {
            mailbox.held_bytes += body.bytes.len();
        }
        if mailbox.heard.is_empty() {
            self.stirred.insert(client);
        }
        mailbox.heard.push(heard);
    }
}

impl<D> Events for Wire<'_, D> {
    #[inline(never)]
    fn emit(&mut self, to: Address, event: Event<'_>) {
        let news = match event {
            Event::Done(id) if to.attachment == HOME => {
                return self.post(to.client, Heard::Confirmed(id, true));
            }
            Event::Refused(id, _) if to.attachment == HOME => {
                return self.post(to.client, Heard::Confirmed(id, false));
            }
            Event::Done(_) | Event::Marked(..) => News::Attached(String::new()),
            Event::ProducerAttached(_, attached) => News::Attached(attached.name.into()),
            Event::Located(_, located) => News::Located(located),
            Event::Delivery(delivery) => News::Delivery(delivery.id, delivery.offset, delivery.body.clone()),
            Event::Placed(send, place) => News::Placed(send.first, place),
            Event::Stored(send, _) => News::Stored(send.first),
            Event::SendRefused(send, refusal) => News::SendRefused(send.first, refusal.into()),
            Event::Refused(_, refusal) => News::Detached(refusal.into()),
            Event::Evicted(_) => News::Detached(Fault::elsewhere()),
            _ => return,
        };
        self.post(to.client, Heard::By(to.attachment, news));
    }

    fn ping(&mut self, client: ClientId) {
        self.post(client, Heard::Ping);
    }

    #[inline(never)]
    fn is_congested(&mut self, client: ClientId) -> bool {
        self.mailboxes.get_mut(client).is_some_and(|mailbox| {
            mailbox.was_congested |= mailbox.is_full();
            mailbox.was_congested
        })
    }
}

impl<D: Sockets + Peers> Protocol for Wire<'_, D> {
    fn respond(&mut self, client: ClientId, response: Response<'_>) {
        let heard = match response {
            Response::Catalogue(id, _, answer) => Heard::Catalogue(id, answer),
            Response::Administered(id, status, text) => Heard::Admin(id, status, text),
            Response::Outdated(id, _) => Heard::Catalogue(id, None),
            Response::AttachRefused(attachment, _, refusal) => {
                Heard::By(attachment, News::Detached(refusal.into()))
            }
            _ => return,
        };
        self.post(client, heard);
    }

    fn close(&mut self, client: ClientId) {
        self.driver.shut(client);
    }

    fn peers(&mut self) -> &mut impl Peers {
        self.driver
    }
}
