//! What a topic's owner does for a consumer that is not attached, at the request of the lane that has its connection.

use ledger::LedgerId;
use ledger::log::Log;

use super::{create, detach, kept_start, questions, readers, seek};
use crate::api::admin::{Outcome, Relayed, RequestId, ResetStep};
use crate::api::{Ack, Address, EntryPart, Events, Request, SubscriptionKind};
use crate::cursor::ACK_SET_WORDS_MAX;
use crate::settings::RECONNECTION;
use crate::shard::Shard;
use crate::shared::{Context, Demand, RelayedRequests, Shared, SubscriptionKey};
use crate::stored::ReaderKey;
use crate::subscription::{AbsentSeeker, Asker};

/// `None` if a seek will answer later. The error is the outcome of a request that was not carried out.
pub fn carry_out(
    shard: &mut Shard,
    id: RequestId,
    ledger: LedgerId,
    name: &str,
    reader: Option<ReaderKey>,
    request: Relayed,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<Option<Outcome>, Outcome> {
    if let Relayed::Queued(last) = request {
        reader.into_iter().for_each(|reader| readers::note_queued(shard, ledger, reader, last, cx));
        return Ok(Some(Outcome::Done));
    }
    if request == Relayed::LastId {
        super::views::on_absent_question(shard, ledger, name, reader, cx.now);
    }
    let topic = &shard.table[ledger];
    let subscription = topic.subscriptions.named(name);
    let place = reader.and_then(|reader| topic.places.get(reader));
    let floor = subscription.map(|it| it.cursor.floor()).or(place.map(|it| it.floor));
    let view = subscription.map_or(place.and_then(|it| it.view.as_deref().copied()), |it| it.view());
    if request == Relayed::LastId {
        let floor = floor.unwrap_or(topic.entries.chain.stored_end());
        return Ok(Some(Outcome::LastId(questions::last_id_of(
            &shard.table,
            ledger,
            floor,
            view,
            reader,
            cx.log,
        ))));
    }
    kept_start::check_room(topic, reader, cx.shared)?;
    let key = match (subscription, floor) {
        (Some(it), _)
            if it.seek.is_under_way()
                || (it.consumers.kind() == SubscriptionKind::Exclusive && !it.consumers.is_empty()) =>
        {
            return Err(Outcome::Refused("another consumer has the subscription".into()));
        }
        (Some(it), _) if it.seek.may_have_overtaken_relays() && !RelayedRequests::is_own(id) => {
            return Err(Outcome::Refused("the subscription has been moved since its topic came here".into()));
        }
        (Some(it), _) => SubscriptionKey { ledger, id: it.id },
        (None, Some(floor)) => {
            topic.check_room_for_subscription(name, Demand::Claimed, cx.shared)?;
            let chain = &topic.entries.chain;
            create::create_subscription(
                shard,
                ledger,
                name,
                false,
                floor.clamp(chain.start_for(view.is_some()), chain.stored_end()),
                cx,
            )
        }
        (None, None) => return Err(Outcome::NoSubscription),
    };
    let subscription = shard.table.subscription(key).0;
    subscription.kept_until = cx.now.time + RECONNECTION;
    if let Some(view) = view.filter(|_| subscription.view().is_none()) {
        subscription.set_view(view);
    }
    match request {
        Relayed::SeekTime(time) => {
            subscription
                .seek
                .replace_absent_seeker(reader.map(|place| AbsentSeeker { place, will_name_it: false }));
            seek::search_for(shard, key, time, Asker::Relay(id), ResetStep::Move);
        }
        Relayed::SeekId { id: target, unacked, will_name_it, index }
            if unacked.is_empty()
                || (unacked.len() <= ACK_SET_WORDS_MAX && !subscription.dispatcher.is_overdrawn()) =>
        {
            subscription.seek.replace_absent_seeker(reader.map(|place| AbsentSeeker { place, will_name_it }));
            seek::seek_entry(shard, key, &EntryPart { id: target, unacked }, index, Asker::Relay(id), cx);
        }
        Relayed::SeekId { .. } | Relayed::LastId | Relayed::Queued(_) => {
            return Err(Outcome::Refused("there is no room for a place inside that batch".into()));
        }
    }
    Ok(None)
}

/// Takes a request from a consumer that this shard has sent away.
pub fn on_late_request(
    shard: &mut Shard,
    address: Address,
    request: Request,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Request::Ack(ack @ Ack { transaction: None, .. }) = &request {
        note_late_ack(shard, address, ack, cx);
    }
    match (&request, sought_alone(shard, address, cx.shared)) {
        (&Request::Unsubscribe { request_id, force }, Some((key, place))) => {
            place.into_iter().for_each(|place| shard.table[key.ledger].places.forget(place));
            shard.writer.touch(key.ledger, cx.now);
            cx.shared.relayed_requests.forget(address);
            detach::unsubscribe(shard, address, key, request_id, force, cx);
        }
        _ => cx.shared.on_stray(address, request, cx.events),
    }
}

/// The subscription and the place of a consumer that only its own seek has sent away, if no other has had a part in
/// that subscription since. Go's client may send its application's next request before it attaches again.
fn sought_alone(
    shard: &Shard,
    address: Address,
    shared: &Shared,
) -> Option<(SubscriptionKey, Option<ReaderKey>)> {
    let identity = shared
        .relayed_requests
        .identity(address)
        .filter(|_| shared.connections.client(address.client).waits_for_its_seek())?;
    let ledger = shard.table.find(&identity.topic)?;
    let subscription = shard.table[ledger].subscriptions.named(&identity.subscription)?;
    subscription
        .seek
        .is_lone_seeker(address)
        .then_some((SubscriptionKey { ledger, id: subscription.id }, identity.place))
}

/// Counts the ack of a reader that has been sent away, if it has no other way to say that it has read the entry. Such a
/// client hears of its eviction only after all that it had queued.
fn note_late_ack(shard: &mut Shard, address: Address, ack: &Ack, cx: &mut Context<impl Log, impl Events>) {
    let Some(identity) = cx.shared.relayed_requests.identity(address).filter(|it| it.is_forgetful) else {
        return;
    };
    let (Some(ledger), Some(reader)) = (shard.table.find(&identity.topic), identity.place) else { return };
    let topic = &mut shard.table[ledger];
    let is_whole = ack.index.is_none_or(|index| index.index + 1 == index.size);
    for EntryPart { id, unacked } in ack.entries.iter().flatten() {
        let chain = &topic.entries.chain;
        // After a seek, it is acking what it had from before.
        if let Some(place) = topic.places.get(reader).filter(|place| place.asked.is_some())
            && chain.knows(*id)
            && chain.find(*id) == Ok(place.floor)
            && !chain.is_foreign(*id)
            && is_whole
            && unacked.is_empty()
            && let Some(place) = topic.places.edit(reader)
        {
            place.floor += 1;
            shard.writer.touch(ledger, cx.now);
        }
    }
}
