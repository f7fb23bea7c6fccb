//! Ending attachments: because their clients ask or go away, or against their will.

use ledger::log::Log;
use ledger::{LedgerId, Time};

use super::{bookmarks, create, readers};
use crate::api::{Address, Attachment, ClientId, Event, Events, RefusalKind};
use crate::log::{Action, Confirmation};
use crate::settings::RETURN_AFTER_EVICTION;
use crate::shard::Shard;
use crate::shared::{Attached, Context, Identity, Party, Shared, SubscriptionKey};
use crate::subscription::Consumer;
use crate::topic::Topic;

/// Ends the attachment at this address, if there is one, without a word to its client. Returns whether the client
/// had been told that it was attached.
pub fn detach(shard: &mut Shard, address: Address, cx: &mut Context<impl Log, impl Events>) -> bool {
    // An attach that waits keeps the address, or its client could take the same id to another shard meanwhile.
    if !cx.waitlist.addresses().contains(&address) {
        cx.shared.attachments.vacate(address);
    }
    if !cx.waitlist.standbys().is_empty() {
        shard.agenda.retry_standbys_by(Time::default());
    }
    remove_attachment(shard, address, cx)
}

/// Like [`detach`], but the address stays in use, for the attach that replaces this one.
pub fn remove_attachment(
    shard: &mut Shard,
    address: Address,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let Some(handle) = shard.roster.get(address) else { return false };
    let Attached { ledger, party, identity, .. } = cx.shared.attachments[handle];
    match party {
        Party::Producer(producer) => {
            cx.shared.attachments.remove(address, &mut shard.roster);
            if let Some(participant) = &mut shard.participant {
                participant.drop_queue(address, cx.events, cx.shared);
            }
            let Topic { name, producers, expected_clients, .. } = &mut shard.table[ledger];
            let sent_at = producers.names.has_sent(producer.name).then_some(producer.reconnections);
            let was_paused = producers.names.is_paused(producer.name);
            producers.remove(address, producer.name, name, cx.shared);
            if expected_clients.note_departure(identity) || producers.names.has_changes() {
                shard.writer.touch(ledger, cx.now);
            }
            let may_be_held = || {
                producers.uploads.is_some()
                    && cx.shared.connections.client(address.client).needs_chunk_receipts_held()
            };
            if shard.receipts.held_chunks(address).is_some() || may_be_held() {
                shard.pending.after_barrier(cx.log, Action::DropHeldReceipts(address));
            }
            if producer.welcomed {
                cx.shared.connections.on_detached(address, sent_at, was_paused);
            }
            producer.welcomed
        }
        Party::Consumer(id) => {
            let gone = remove_consumers(shard, SubscriptionKey { ledger, id }, |other| other == address, cx);
            gone.iter().any(|consumer| consumer.welcomed)
        }
    }
}

/// Ends an attachment against its client's will. A producer is told so behind the receipts that are still to come: Go's
/// client ignores receipts until it begins to attach again, and would credit the rest to its oldest sends.
pub fn evict(shard: &mut Shard, address: Address, cx: &mut Context<impl Log, impl Events>) {
    if let Some(key) =
        shard.roster.get(address).and_then(|handle| cx.shared.attachments.subscription_of(handle))
    {
        return evict_some(shard, key, |other| other == address, cx);
    }
    if let Some(handle) = shard.roster.get(address) {
        let Attached { ledger, party, .. } = cx.shared.attachments[handle];
        shard.table[ledger].expected_clients_of(party).await_present(cx.now.time + RETURN_AFTER_EVICTION);
    }
    if !detach(shard, address, cx) {
        return;
    }
    if matches!(address.attachment, Attachment::Producer(_))
        && (!shard.pending.is_empty() || shard.receipts.awaits_commit(address))
    {
        shard.pending.after(Confirmation::default(), cx.log, Action::AnnounceEviction(address));
    } else {
        cx.shared.announce_eviction(address, None, cx.events);
    }
}

/// A client's own close. It is answered after the receipts of its sends and acks.
pub fn close(shard: &mut Shard, address: Address, request_id: u64, cx: &mut Context<impl Log, impl Events>) {
    // A client also closes an attach that has timed out. That says nothing of an earlier attachment's sends.
    let (mut is_final, has_overtaken) = (false, cx.waitlist.overtake(address, cx.events));
    let is_prompt = !has_overtaken && leaves_nothing_to_save(shard, address, cx.shared);
    if !has_overtaken
        && let Some(handle) = shard.roster.get(address)
        && let Attached { ledger, party: Party::Producer(producer), .. } = cx.shared.attachments[handle]
        && let names = &mut shard.table[ledger].producers.names
        && !names.get(producer.name).is_some_and(|name| name.has_stragglers())
    {
        names.note_close(producer.name, cx.shared.connections.client(address.client).client_quirks());
        is_final = !producer.must_resume;
    }
    if let Some(handle) = shard.roster.get(address)
        && let Some(key) = cx.shared.attachments.subscription_of(handle)
        && shard.table.subscription(key).0.consumers.with_handle(handle).quirks.has_begun()
    {
        readers::note_close(shard, key, handle, cx);
    }
    let key = shard.roster.get(address).and_then(|handle| cx.shared.attachments.subscription_of(handle));
    let kept = key.map(|key| (key, shard.table.subscription(key).0)).filter(|(_, it)| it.durable);
    let had_lost_another = kept.map(|(key, it)| (key, it.quirks.has_lost_consumer()));
    if detach(shard, address, cx)
        && let Some((key, had_lost_another)) = had_lost_another
    {
        let subscription = shard.table.subscription(key).0;
        subscription.quirks.on_close(had_lost_another, !subscription.consumers.is_empty());
    }
    if is_final {
        cx.shared.connections.on_producer_closed(address);
    }
    if is_prompt {
        shard.writer.hurry(cx.now.time);
        cx.events.emit(address, Event::Closed(request_id));
    } else {
        shard.writer.when_durable(Action::Emit(address, Event::Closed(request_id)));
    }
}

/// Go's client closes a feed's partitions one after another, and after a failed subscribe it hangs for good if any of them
/// moves meanwhile. A sync for each would make that last for seconds. See `journal/bugs/go-subscribe-never-returned.md`.
fn leaves_nothing_to_save(shard: &mut Shard, address: Address, shared: &Shared) -> bool {
    let listener = shard.roster.get(address).filter(|&handle| shared.attachments[handle].has_only_listened);
    let key = listener.and_then(|handle| shared.attachments.subscription_of(handle));
    // While the shard is about to move, a seek may wait to be relayed.
    key.filter(|_| !shard.is_moving).is_some_and(|key| {
        let subscription = shard.table.subscription(key).0;
        subscription.durable && subscription.consumers.at(address).is_some_and(|consumer| consumer.welcomed)
    })
}

/// Detaches the producers and consumers of a connection that has closed.
pub fn client_closed(shard: &mut Shard, client: ClientId, cx: &mut Context<impl Log, impl Events>) {
    for standby in cx.waitlist.take_standbys(|it| it.attach.address.client == client) {
        cx.shared.attachments.vacate(standby.attach.address);
    }
    let attachments: Vec<_> = shard.roster.of(client).collect();
    for key in subscriptions_of(shard, client, cx.shared) {
        remove_consumers(shard, key, |address| address.client == client, cx);
    }
    for (address, _) in attachments {
        detach(shard, address, cx);
    }
}

/// Has the lane close a connection, and detaches its producers and consumers at once.
pub fn hang_up(shard: &mut Shard, client: ClientId, cx: &mut Context<impl Log, impl Events>) {
    cx.shared.hang_up.push(client);
    client_closed(shard, client, cx);
}

/// Deletes a consumer's subscription at its own request.
pub fn unsubscribe(
    shard: &mut Shard,
    address: Address,
    key: SubscriptionKey,
    request_id: u64,
    force: bool,
    cx: &mut Context<impl Log, impl Events>,
) {
    let subscription = shard.table.subscription(key).0;
    // A consumer that its own seek has sent away is the only one that is awaited.
    let awaits_others = subscription.durable
        && subscription.expected_clients.is_awaited(cx.now.time)
        && !subscription.seek.is_lone_seeker(address);
    let obstacle = if subscription.consumers.len() > 1 {
        Some("other consumers are attached to this subscription; close them first, or force it")
    } else {
        awaits_others.then_some(
            "this subscription had other consumers when its topic last moved, and they may be on their way back; \
             try again in two minutes, or force it",
        )
    };
    if let Some(message) = obstacle.filter(|_| !force) {
        cx.events.emit(address, Event::Refused(request_id, RefusalKind::ConsumerBusy.because(message)));
        return;
    }
    let durable_name = subscription.durable.then(|| subscription.name.clone());
    evict_some(shard, key, |other| other != address, cx);
    if let Some(handle) = shard.roster.get(address) {
        readers::forget(shard, key, handle, cx);
    }
    detach(shard, address, cx);
    create::remove_subscription(shard, key, cx);
    if let Some(name) = durable_name {
        create::note_former_subscription(shard, key.ledger, &name, cx.now);
        super::devices::note_cut(shard, key.ledger, &name, cx);
        bookmarks::note_unsubscribe(shard, key.ledger, &name, cx);
    }
    shard.writer.when_durable(Action::Unsubscribed(address, request_id));
}

/// Makes all of a subscription's consumers attach again. A reader's subscription goes with its last consumer, unless it is being kept.
pub fn evict_consumers(shard: &mut Shard, key: SubscriptionKey, cx: &mut Context<impl Log, impl Events>) {
    evict_some(shard, key, |_| true, cx);
}

/// The same, for those that `leaves` picks.
pub fn evict_some(
    shard: &mut Shard,
    key: SubscriptionKey,
    leaves: impl Fn(Address) -> bool,
    cx: &mut Context<impl Log, impl Events>,
) {
    let name = shard.table.subscription(key).0.name.clone();
    if shard.table.subscription(key).0.consumers.addresses().any(&leaves) {
        let expected_clients = shard.table[key.ledger].expected_clients_of(Party::Consumer(key.id));
        expected_clients.await_present(cx.now.time + RETURN_AFTER_EVICTION);
    }
    let (subscription, chain) = shard.table.subscription(key);
    let queued = subscription.queued(chain, false);
    for consumer in remove_consumers(shard, key, leaves, cx) {
        let Consumer { address, welcomed, .. } = consumer;
        detach(shard, address, cx);
        let mut identity =
            Identity::new(&shard.table[key.ledger].name, name.clone(), &consumer.quirks, Some(shard.epoch));
        identity.queued = queued
            .filter(|&(holder, _)| holder == address)
            .map(|(_, last)| (last, cx.shared.connections.ping(address.client, cx.events)));
        cx.shared.relayed_requests.remember(address, identity, &mut cx.shared.budgets);
        if welcomed {
            cx.shared.announce_eviction(address, None, cx.events);
        }
    }
}

/// Removes those of a subscription's consumers that `leaves` picks, and returns them.
fn remove_consumers(
    shard: &mut Shard,
    key: SubscriptionKey,
    leaves: impl Fn(Address) -> bool,
    cx: &mut Context<impl Log, impl Events>,
) -> Vec<Consumer> {
    if !shard.table.subscription(key).0.consumers.addresses().any(&leaves) {
        return Vec::new();
    }
    readers::note_departure(shard, key, |consumer| leaves(consumer.address), cx);
    let subscription = shard.table.subscription(key).0;
    let was_active = subscription.consumers.active();
    if subscription.consumers.addresses().all(&leaves) {
        subscription.dispatcher.note_postponed(&subscription.cursor, &cx.shared.tuning);
    }
    let gone = subscription.detach(leaves);
    cx.shared.stats.consumers -= gone.len();
    for consumer in gone.iter().filter(|consumer| consumer.quirks.earlier_answers().unheeded > 0) {
        let who = (consumer.address.attachment, subscription.name.as_str(), consumer.name.as_str());
        cx.shared.unheeded.note(consumer.address, who, consumer.quirks.earlier_answers().unheeded);
    }
    for consumer in &gone {
        let attached =
            cx.shared.attachments.remove(consumer.address, &mut shard.roster).expect("it is listed");
        if shard.table[key.ledger].expected_clients_of(attached.party).note_departure(attached.identity) {
            shard.writer.touch(key.ledger, cx.now);
        }
    }
    let subscription = shard.table.subscription(key).0;
    subscription.consumers.announce_change(was_active, cx.events);
    if subscription.quirks.is_unsaved() {
        shard.writer.touch(key.ledger, cx.now);
    }
    if subscription.consumers.is_empty() {
        subscription.dispatcher.fetchers_mut().for_each(|fetcher| fetcher.cancel(&mut shard.reads, cx));
        subscription.rest(&mut cx.shared.stats);
        shard.writer.touch(key.ledger, cx.now);
        if !subscription.durable && subscription.kept_until <= cx.now.time {
            create::remove_subscription(shard, key, cx);
        } else {
            super::views::on_deserted(shard, key, cx.now);
        }
    }
    shard.agenda.wake(key.ledger);
    gone
}

/// The subscriptions on which a connection has consumers, each once.
pub fn subscriptions_of(shard: &Shard, client: ClientId, shared: &Shared) -> Vec<SubscriptionKey> {
    let mut keys: Vec<_> = shard
        .roster
        .of(client)
        .filter_map(|(_, handle)| shared.attachments.subscription_of(handle))
        .collect();
    keys.sort_unstable_by_key(|key| (key.ledger, key.id));
    keys.dedup();
    keys
}

/// Makes all of a topic's producers attach again.
pub fn evict_producers(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let producers: Vec<Address> =
        shard.table[ledger].producers.names.attached().map(|(producer, _)| producer).collect();
    for producer in producers {
        evict(shard, producer, cx);
    }
}
