//! The client through which a lane publishes and consumes for devices. To the topics it is like any other, so all
//! their rules and limits hold for devices too.

use lane::{ClientId, Lane, Protocol, Response};
use message::Body;
use records::{TopicName, catalogue};
use topics::devices::Objection;
use topics::{
    Address, Attach, Attachment, ClientQuirks, Event, MessageId, Refusal, RefusalKind, Request, Role,
};

/// Entries are charged for only once they leave the inbox, and are unpacked then. So it takes this much at a time.
const INBOX_BYTES_MAX: usize = 16 << 20;

/// One of its producers or consumers. It numbers them itself, so no device can choose ids that hash alike.
pub type OwnAttachment = Attachment;

/// What one of its producers or consumers has been told.
#[derive(Debug)]
pub enum Heard {
    Attached,
    /// Its oldest unanswered send is stored.
    Stored,
    /// With [the bits of its batch](topics::Delivery::unacked).
    Delivery(MessageId, Body, Vec<i64>),
    /// See [`Event::Withheld`].
    Withheld(MessageId, Body),
    /// It is not attached. With an objection, trying again is of no use.
    Detached(Option<Objection>),
}

/// What it has been told, and has yet to act on.
#[derive(Debug, Default)]
pub struct Inbox {
    pub heard: Vec<(Attachment, Heard)>,
    pub pings: u32,
    /// Whether the lane has closed it.
    pub is_closed: bool,
    /// The size of the large entries that it has made room for.
    bytes: usize,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.heard.is_empty() && self.pings == 0 && !self.is_closed
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= INBOX_BYTES_MAX
    }

    pub fn make_room(&mut self, bytes: usize) -> bool {
        let has_room = !self.is_full();
        if has_room {
            self.bytes += bytes;
        }
        has_room
    }

    pub fn on_event(&mut self, attachment: Attachment, event: Event<'_>) {
        let heard = match event {
            Event::ProducerAttached(..) | Event::Done(_) | Event::Marked(..) => Heard::Attached,
            Event::Stored(..) => Heard::Stored,
            Event::Delivery(delivery) => {
                Heard::Delivery(delivery.id, delivery.body.clone(), delivery.unacked.into())
            }
            Event::Withheld(id, body) => Heard::Withheld(id, body.clone()),
            Event::SendRefused(_, refusal) | Event::Refused(_, refusal) => {
                Heard::Detached(objection_to(refusal))
            }
            Event::Evicted(_) => Heard::Detached(None),
            _ => return,
        };
        self.heard.push((attachment, heard));
    }

    pub fn on_response(&mut self, response: Response<'_>) {
        if let Response::AttachRefused(attachment, _, refusal) = response {
            let objection = match refusal {
                catalogue::Refusal::OverLimit(reason) => Objection::OverLimit(reason.clone()),
                _ => Objection::Unfit(refusal.to_string()),
            };
            self.heard.push((attachment, Heard::Detached(Some(objection))));
        }
    }
}

fn objection_to(refusal: Refusal) -> Option<Objection> {
    match refusal.kind {
        RefusalKind::TryAgain | RefusalKind::NotAttached | RefusalKind::BacklogHoldsProducers => None,
        RefusalKind::BacklogFailsProducers | RefusalKind::ConsumerBusy => {
            Some(Objection::OverLimit(refusal.to_string()))
        }
        _ => Some(Objection::Unfit(refusal.to_string())),
    }
}

/// See the module. The lane learns of it only once a device needs it.
#[derive(Debug, Default)]
pub struct Client {
    pub is_open: bool,
    last_id: u64,
}

impl Client {
    /// Asks to attach, under an id that is never used again.
    pub fn attach(
        &mut self,
        topic: &TopicName,
        role: Role,
        lane: &mut Lane,
        out: &mut impl Protocol,
    ) -> Attachment {
        if !std::mem::replace(&mut self.is_open, true) {
            lane.client_opened(ClientId::DEVICES);
            let client_quirks = ClientQuirks {
                counts_reconnections: true,
                closes_for_good: true,
                knows_late_receipts: true,
                ..ClientQuirks::default()
            };
            lane.client_identified(ClientId::DEVICES, "MQTT", client_quirks, None);
        }
        self.last_id += 1;
        let attachment = match role {
            Role::Producer(_) => Attachment::Producer(self.last_id),
            Role::Consumer(_) => Attachment::Consumer(self.last_id),
        };
        let attach = Attach {
            address: address_of(attachment),
            request_id: self.last_id,
            topic: topic.clone(),
            may_create_topic: matches!(role, Role::Producer(_)),
            schema: None,
            reach: records::Reach::ALL,
            schema_version: None,
            labels: Default::default(),
            role,
        };
        lane.attach(attach, out);
        attachment
    }
}

pub fn address_of(attachment: Attachment) -> Address {
    Address { client: ClientId::DEVICES, attachment }
}

pub fn close(attachment: Attachment, lane: &mut Lane, out: &mut impl Protocol) {
    lane.request(address_of(attachment), Request::Close(0), out);
}
