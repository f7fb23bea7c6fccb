//! The questions and seeks of consumers that are between two attachments.
//!
//! A request can cross its consumer's eviction, or follow an attach that still waits. Clients repeat neither after an
//! error, and Java's table view then hangs. So the lane remembers for a while who such a consumer is, and its request
//! becomes a *relayed request*, which the lane takes to whichever broker owns the topic. All of this is charged to the
//! namespace, and a request for which there is no room is refused as if nothing were remembered.

use std::collections::BTreeMap;
use std::time::Duration;

use budget::Charge;
use ledger::{Epoch, Level, Time, WallTime};
use records::TopicName;
use smol_str::SmolStr;

use super::budgets::Budgets;
use crate::api::admin::{self, Outcome, Relayed, RequestId, Verb};
use crate::api::{
    Address, Attachment, ClientId, Event, Events, MessageId, PingNumber, Refusal, Request, SeekTarget,
};
use crate::connections::Connections;
use crate::quirks::ConsumerQuirks;
use crate::settings::RECONNECTION;
use crate::stored::ReaderKey;

/// Each flush looks at them all.
const RELAYEDS_MAX: usize = 4096;
/// Operators' requests count up from zero, and relayed requests from here.
const FIRST_ID: u64 = 1 << 63;
/// A place in a map, beside the names.
const ITEM_BYTES: usize = 256;

/// So many of one connection's questions may wait for their attaches, and for so long.
const EARLY_MAX: usize = 8;
const EARLY_PATIENCE: Duration = Duration::from_secs(2);

/// Who a consumer is.
#[derive(Clone, Debug)]
pub struct Identity {
    pub topic: TopicName,
    pub subscription: SmolStr,
    /// Where its place is saved, if it is a reader, or its client keeps the id of a seek.
    pub place: Option<ReaderKey>,
    /// Whether it is a reader that will not say how far it has come.
    pub is_forgetful: bool,
    /// Whether its client may seek on other topics at once, and drop what they bring until this one has answered.
    pub seeks_with_siblings: bool,
    /// Whether its client [keeps a start](crate::api::ClientQuirks::keeps_start_after_seek) that it may replace with the cursor.
    pub keeps_start: bool,
    /// The last entry that it was sent, if it is such a reader and will keep them all, with the ping that followed it.
    pub queued: Option<(MessageId, PingNumber)>,
    /// The epoch of the owner to which it was last attached on this connection, if that is remembered.
    attached_under: Option<Epoch>,
}

#[derive(Debug)]
struct Absentee {
    identity: Identity,
    since: Time,
    _charge: Charge,
}

/// A question or a seek that waits for an answer from its topic's owner.
#[derive(Debug)]
pub struct RelayedRequest {
    /// Who asks.
    pub address: Address,
    /// What it asks.
    pub request: Request,
    /// When it asked.
    pub since: Time,
    /// When it was read, if it is a seek that has waited for a barrier or a move. Only this clock counts a pause.
    pub read_at: Option<WallTime>,
    /// Whether an owner has been asked, and has yet to answer.
    pub is_under_way: bool,
    /// Whether its consumer has yet to hear that it is evicted, and so stays where it is.
    pub withholds_eviction: bool,
    /// The ping that shows whether its client is still on this connection, if it is a seek for another broker.
    ping: Option<PingNumber>,
    identity: Identity,
    _charge: Charge,
}

/// A lane's relayed requests, and the consumers that may send one.
#[derive(Debug, Default)]
pub struct RelayedRequests {
    absentees: BTreeMap<Address, Absentee>,
    open: BTreeMap<RequestId, RelayedRequest>,
    /// The questions that may have overtaken their consumers' attaches: who asks, the request's id, and since when.
    early: Vec<(Address, u64, Time)>,
    begun: u64,
    now: Time,
    sweep_at: Time,
}

impl Identity {
    pub fn new(
        topic: &TopicName,
        subscription: SmolStr,
        quirks: &ConsumerQuirks,
        attached_under: Option<Epoch>,
    ) -> Self {
        Self {
            topic: topic.clone(),
            subscription,
            place: quirks.place(),
            is_forgetful: quirks.is_forgetful(),
            seeks_with_siblings: quirks.seeks_with_siblings(),
            keeps_start: quirks.keeps_start(),
            queued: None,
            attached_under,
        }
    }

    /// They leave at least half of the namespace's room to what matters more.
    fn charge(&self, more: usize, budgets: &mut Budgets) -> Option<Charge> {
        let bytes = ITEM_BYTES + self.topic.as_str().len() + self.subscription.len() + more;
        let account = budgets.relayed_requests.account(self.topic.namespace());
        (account.held() + bytes <= account.room()).then(|| account.charge(bytes))
    }
}

impl RelayedRequests {
    /// Notes a consumer that has been sent away, or that asks to attach.
    pub(crate) fn remember(&mut self, address: Address, mut identity: Identity, budgets: &mut Budgets) {
        let earlier = self.absentees.remove(&address).filter(|it| it.identity.topic == identity.topic);
        identity.attached_under =
            identity.attached_under.or(earlier.and_then(|it| it.identity.attached_under));
        for (_, request_id, since) in self.early.extract_if(.., |it| it.0 == address).collect::<Vec<_>>() {
            if self.begin(address, identity.clone(), Request::LastId(request_id), budgets).is_some() {
                self.early.push((address, request_id, since));
            }
        }
        if let Some(_charge) = identity.charge(0, budgets) {
            self.absentees.insert(address, Absentee { identity, since: self.now, _charge });
        }
    }

    /// Keeps an unknown consumer's question for a moment, in case its attach follows. Gives back any other request, and one
    /// for which there is no room.
    pub(crate) fn await_attach(&mut self, address: Address, request: Request) -> Option<Request> {
        let Request::LastId(request_id) = request else { return Some(request) };
        let own = self.early.iter().filter(|it| it.0.client == address.client).count();
        if own >= EARLY_MAX || self.early.len() >= RELAYEDS_MAX {
            return Some(request);
        }
        self.early.push((address, request_id, self.now));
        None
    }

    /// Refuses the questions whose attaches have not followed.
    pub fn refuse_unattached(&mut self, events: &mut impl Events) {
        for (address, request_id, _) in self.early.extract_if(.., |it| it.2 + EARLY_PATIENCE <= self.now) {
            events.emit(address, Event::Refused(request_id, Refusal::not_attached()));
        }
    }

    /// Notes that a consumer is attached.
    pub(crate) fn forget(&mut self, address: Address) {
        self.absentees.remove(&address);
    }

    /// Notes that a consumer closes. One that answers its eviction so has received all that came before that, and is
    /// answered once its topic's owner knows. Gives back any other close. One that comes before the pong has crossed the
    /// eviction, and its client has dropped what arrived after it.
    pub(crate) fn on_close(
        &mut self,
        address: Address,
        close: Request,
        connections: &Connections,
        budgets: &mut Budgets,
    ) -> Option<Request> {
        match self.absentees.remove(&address) {
            Some(Absentee { identity, .. })
                if identity.queued.is_some_and(|(_, ping)| connections.is_answered(address.client, ping)) =>
            {
                self.begin(address, identity, close, budgets)
            }
            _ => Some(close),
        }
    }

    /// How many readers have been sent away with a queue that their topic's owner has yet to hear of.
    pub fn unreported_queues(&self) -> usize {
        let unanswered = self.absentees.values().filter(|it| it.identity.queued.is_some()).count();
        unanswered + self.open.values().filter(|it| it.is_close()).count()
    }

    /// Notes that a consumer which has been sent away wants some of its entries again.
    pub(crate) fn on_redeliver(&mut self, address: Address) {
        if let Some(absentee) = self.absentees.get_mut(&address) {
            absentee.identity.queued = None;
        }
    }

    /// Forgets a connection that has closed.
    pub fn forget_client(&mut self, client: ClientId) {
        let at = |id| Address { client, attachment: Attachment::Consumer(id) };
        self.absentees.extract_if(at(0)..=at(u64::MAX), |_, _| true).for_each(drop);
        self.open.retain(|_, relayed| relayed.address.client != client);
        self.early.retain(|it| it.0.client != client);
    }

    pub(crate) fn tick(&mut self, now: Time) {
        self.now = now;
        if self.sweep_at <= now {
            self.sweep_at = now + RECONNECTION / 8;
            self.absentees.retain(|_, absentee| now < absentee.since + RECONNECTION);
        }
    }

    pub(crate) fn identity(&self, address: Address) -> Option<&Identity> {
        self.absentees.get(&address).map(|absentee| &absentee.identity)
    }

    /// Makes a relayed request of a question, a seek, or a close that says what is queued. Gives back any other
    /// request, and one for which there is no room.
    pub(crate) fn begin(
        &mut self,
        address: Address,
        identity: Identity,
        request: Request,
        budgets: &mut Budgets,
    ) -> Option<Request> {
        let bytes = match &request {
            Request::LastId(_) | Request::Seek(_, SeekTarget::Time(_)) => Some(0),
            Request::Seek(_, SeekTarget::Entry(part, _)) => Some(size_of_val(&part.unacked[..])),
            Request::Close(_) => identity.queued.map(|_| 0),
            _ => None,
        };
        let bytes = bytes.filter(|_| self.open.len() < RELAYEDS_MAX);
        let Some(_charge) = bytes.and_then(|bytes| identity.charge(bytes, budgets)) else {
            return Some(request);
        };
        let since = self.now;
        let relayed = RelayedRequest {
            address,
            request,
            since,
            read_at: None,
            is_under_way: false,
            withholds_eviction: false,
            ping: None,
            identity,
            _charge,
        };
        self.open.insert(RequestId(FIRST_ID + self.begun), relayed);
        self.begun += 1;
        None
    }

    /// Notes when the seek was read that has just become a relayed request, if one has.
    pub(crate) fn date_seek(&mut self, address: Address, read_at: WallTime) {
        if let Some(relayed) =
            self.open.values_mut().next_back().filter(|it| it.address == address && it.is_seek())
        {
            relayed.read_at.get_or_insert(read_at);
        }
    }

    /// Whether the consumer has a seek that waits here. If so, it hears of its eviction only with the answer: a
    /// client empties its queue when a seek succeeds, and would lose what a new attachment had brought it by then.
    pub(crate) fn withhold_eviction(&mut self, address: Address) -> bool {
        let is_its_seek =
            |it: &&mut RelayedRequest| it.address == address && it.is_seek() && !it.is_under_way;
        self.open.values_mut().find(is_its_seek).map(|relayed| relayed.withholds_eviction = true).is_some()
    }

    /// Whether this is the id of a relayed request, and not of an operator's request.
    pub fn is_own(id: RequestId) -> bool {
        id.0 >= FIRST_ID
    }

    /// Whether the owner with the `present` epoch may carry out the seek of a consumer that was `attached_under` that
    /// one. Only the next owner knows of every later seek, since any in between may have served one.
    pub fn may_seek(attached_under: Epoch, present: Epoch) -> bool {
        [attached_under, attached_under.next()].contains(&present)
    }

    /// Those that have no answer yet, oldest first.
    pub fn ids(&self) -> Vec<RequestId> {
        self.open.keys().copied().collect()
    }

    /// One that has no answer yet.
    pub fn get_mut(&mut self, id: RequestId) -> Option<&mut RelayedRequest> {
        self.open.get_mut(&id)
    }

    /// Ends a relayed request without answering it.
    pub fn take(&mut self, id: RequestId) -> Option<RelayedRequest> {
        self.open.remove(&id)
    }

    /// Ends a relayed request, and tells its consumer what has come of it.
    pub fn finish(&mut self, id: RequestId, outcome: Outcome, events: &mut impl Events) {
        let Some(RelayedRequest { address, request, withholds_eviction, .. }) = self.take(id) else { return };
        if withholds_eviction {
            events.emit(address, Event::Evicted(None));
        }
        let answer = match (&request, outcome) {
            (&Request::LastId(request_id), Outcome::LastId(last)) => Some(Event::LastId(request_id, last)),
            (&Request::Seek(request_id, _), Outcome::Done) => Some(Event::Done(request_id)),
            _ => request.answer_unattached(),
        };
        answer.into_iter().for_each(|answer| events.emit(address, answer));
    }
}

impl RelayedRequest {
    /// The topic that it is about.
    pub fn topic(&self) -> &TopicName {
        &self.identity.topic
    }

    /// Whether it is a seek, and not a question.
    pub fn is_seek(&self) -> bool {
        matches!(self.request, Request::Seek(..))
    }

    /// Whether its consumer's client may seek on other topics at once.
    pub(crate) fn seeks_with_siblings(&self) -> bool {
        self.identity.seeks_with_siblings
    }

    /// Whether its client has been heard on this connection since the first call, which pings it. A broker that was cut
    /// off may have missed that the client has hung up, and has gone on with the next owner.
    pub fn is_client_present(&mut self, connections: &mut Connections, events: &mut impl Events) -> bool {
        let client = self.address.client;
        let ping = *self.ping.get_or_insert_with(|| connections.ping(client, events));
        connections.is_answered(client, ping)
    }

    /// The epoch of the owner to which its consumer was last attached, unless that has only asked to attach.
    pub fn attached_under(&self) -> Option<Epoch> {
        self.identity.attached_under
    }

    /// Whether it is the close of an attachment that has ended.
    pub fn is_close(&self) -> bool {
        matches!(self.request, Request::Close(_))
    }

    /// What its topic's owner is to be asked.
    pub fn to_request(&self, level: Level) -> admin::Request {
        let Identity { topic, subscription, place, is_forgetful, queued, .. } = self.identity.clone();
        let request = match &self.request {
            Request::Seek(_, SeekTarget::Time(time)) => Relayed::SeekTime(*time),
            Request::Seek(_, SeekTarget::Entry(part, index)) => Relayed::SeekId {
                id: part.id,
                unacked: part.unacked.clone(),
                will_name_it: !is_forgetful,
                index: index.filter(|_| self.identity.keeps_start),
            },
            _ => {
                queued.filter(|_| self.is_close()).map_or(Relayed::LastId, |(last, _)| Relayed::Queued(last))
            }
        };
        let attached_under = self.attached_under().filter(|_| self.is_seek() && level >= Level::TWO);
        let reader = place.map(|key| key.0);
        admin::Request { topic, verb: Verb::Relay { subscription, reader, request, attached_under } }
    }
}
