//! Which ids and offsets each kind of request may translate, so that it can [wait for their pages](super::pages).
//!
//! Whatever comes to call [`Chain::find`] or [`Chain::id`] for an entry of any age must be listed here.

use std::ops::Range;

use ledger::log::Log;
use smallvec::SmallVec;

use crate::api::admin::{Relayed, Verb};
use crate::api::{Attach, Mark, MessageId, Request, Role, SeekTarget};
use crate::entries::{Chain, Offset, Spot};
use crate::shared::Shared;
use crate::topic::Topic;

pub type Spots = SmallVec<[Spot; 4]>;

fn of_ids(chain: &Chain, ids: impl IntoIterator<Item = MessageId>) -> Spots {
    let is_old = |id: &MessageId| chain.find_in_newest(*id).is_none();
    let mut spots: Spots = ids.into_iter().filter(is_old).filter_map(|id| chain.spot_of(id)).collect();
    spots.dedup();
    spots
}

/// For a consumer's request.
pub fn of_request(topic: &Topic, request: &Request, log: &impl Log) -> Spots {
    let chain = &topic.entries.chain;
    match request {
        Request::Ack(ack) => of_ids(chain, ack.entries.iter().flatten().map(|part| part.id)),
        Request::Redeliver(redeliver) => of_ids(chain, redeliver.ids.iter().copied()),
        Request::Seek(_, SeekTarget::Entry(part, _)) => of_ids(chain, [part.id]),
        Request::LastId(_) => starts(topic).into_iter().chain(ends(topic, log)).collect(),
        Request::Seek(_, SeekTarget::Time(_) | SeekTarget::Missing)
        | Request::Locate(..)
        | Request::Send(..)
        | Request::Resume
        | Request::Flow(_)
        | Request::Stats(_)
        | Request::Unsubscribe { .. }
        | Request::Close(_) => Spots::new(),
    }
}

/// For an operator's request.
pub fn of_verb(topic: &Topic, verb: &Verb, log: &impl Log) -> Spots {
    let chain = &topic.entries.chain;
    match verb.bare() {
        Verb::Inspect { .. } => ends(topic, log).collect(),
        Verb::Relay { request: Relayed::LastId, .. } => {
            starts(topic).into_iter().chain(ends(topic, log)).collect()
        }
        Verb::SeekId { id, .. } | Verb::Relay { request: Relayed::SeekId { id, .. }, .. } => {
            starts(topic).into_iter().chain(chain.spot_of(*id)).collect()
        }
        Verb::SeekTime { .. } | Verb::Relay { request: Relayed::SeekTime(_), .. } => starts(topic),
        Verb::PeekId(id)
        | Verb::SkipBefore { place: id, .. }
        | Verb::WeighFrom(id)
        | Verb::Subscribe { start: id, .. }
        | Verb::Relay { request: Relayed::Queued(id), .. } => of_ids(chain, [*id]),
        Verb::PeekFrom { place, .. } if !chain.knows(*place) => of_ids(chain, [*place]),
        Verb::PeekFrom { place, steps } => super::peek::step_from(topic, chain.offset_from(*place), *steps)
            .map(Spot::Offset)
            .into_iter()
            .collect(),
        Verb::Bracket(time) => super::peek::bracket(topic, *time)
            .into_iter()
            .flat_map(|(ends, _)| ends)
            .map(Spot::Offset)
            .collect(),
        Verb::Transactions(_) => chain.spot_before(chain.readable_end()).into_iter().collect(),
        Verb::PeekUnacked { name, nth } => {
            super::peek::nth_unacked(topic, name, *nth).map(Spot::Offset).into_iter().collect()
        }
        _ => Spots::new(),
    }
}

/// For an attach, and for the receipts of a producer's resends.
pub fn of_attach(topic: &Topic, attach: &Attach, shared: &Shared) -> Spots {
    match &attach.role {
        Role::Producer(options) => {
            let (names, subject) =
                (&topic.producers.names, shared.connections.subject(attach.address.client));
            let own = options.name.as_deref().and_then(|text| names.find(text, &subject));
            names.resendable_by(own, topic.entries.chain.merged_end()).map(Spot::Offset).collect()
        }
        Role::Consumer(options) => {
            let place = shared.connections.quirks_of(attach, options).place();
            let asked = place.and_then(|key| topic.places.get(key)?.asked?.id());
            let marked =
                options.mark.and_then(|mark| if let Mark::Sought(id) = mark { Some(id) } else { None });
            of_ids(&topic.entries.chain, [options.start.id(), asked, marked].into_iter().flatten())
        }
    }
}

/// What is translated without a request that could wait, or is soon likely to be: spots, and entries in memory.
pub fn to_keep(topic: &Topic) -> (Spots, Vec<Range<Offset>>) {
    let mut spots = starts(topic);
    spots.extend(topic.producers.names.resendable(topic.entries.chain.merged_end()).map(Spot::Offset));
    spots.extend(topic.places.awaited().map(|place| Spot::Offset(place.floor)));
    let mut offsets = vec![topic.entries.tail.offsets()];
    offsets.extend(topic.fetchers().flat_map(|fetcher| fetcher.offsets()));
    for subscription in topic.subscriptions.iter() {
        if !subscription.consumers.is_empty() {
            let parcels = subscription.consumers.iter().filter_map(|it| it.message_under_way());
            let places = parcels.chain([subscription.cursor.floor(), subscription.dispatcher.next()]);
            offsets.extend(places.map(|offset| offset.saturating_sub(1)..offset + 1));
        }
    }
    (spots, offsets)
}

/// The ids at which clients have asked to start, which later requests are compared with.
fn starts(topic: &Topic) -> Spots {
    let of_subscriptions = topic.subscriptions.iter().flat_map(|subscription| {
        let kept = subscription.consumers.iter().filter_map(|consumer| consumer.quirks.start());
        kept.chain(subscription.quirks.absent_start()).chain(subscription.quirks.packed_start.id())
    });
    let ids = topic.places.asked_ids().chain(of_subscriptions);
    ids.filter_map(|id| topic.entries.chain.spot_of(id)).collect()
}

/// The topic's last entry, and the last that each subscription has acked.
fn ends(topic: &Topic, log: &impl Log) -> impl Iterator<Item = Spot> {
    let (chain, end) = (&topic.entries.chain, topic.whole_end());
    let floors = topic.subscriptions.iter().map(|it| it.cursor.floor()).chain(topic.places.floors());
    floors
        .chain([end, chain.end_before_lost(end, topic.ledger, log)])
        .filter_map(|offset| chain.spot_before(offset))
}
