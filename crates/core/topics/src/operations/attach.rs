//! Attaching, as far as it is the same for producers and consumers.

use ledger::LedgerId;
use ledger::log::Log;

use super::{attach_consumer, attach_producer, blocked_attach, conditions, detach, feed_life, pages};
use crate::api::{
    Access, Attach, Attachment, ClientId, ConsumerOptions, Event, Events, Handle, ProducerOptions, Refusal,
    Role,
};
use crate::deduplication::Naming;
use crate::expected_clients::Clients;
use crate::log::Action;
use crate::quirks::ArrivingReader;
use crate::quirks::PackedStart;
use crate::settings::CLIENT_POLL;
use crate::shard::Shard;
use crate::shared::{Attached, Context, Demand, Party, Shared, VISITS_PER_STEP, Wait, WaitingAttach};
use crate::topic::Obstacle;

/// A producer or a consumer, with its places in the lane's and the shard's indexes.
const ATTACHMENT_BYTES: usize = 400;
/// The least that an attach costs, in steps.
const ATTACH_STEPS: usize = 4;

/// Refuses an attach that no topic would take. The lane asks before it has the catalogue list a new topic.
pub fn validate(attach: &Attach, shared: &Shared) -> Result<(), Refusal> {
    match &attach.role {
        Role::Producer(options) => attach_producer::validate(attach, options, shared),
        Role::Consumer(options) => attach_consumer::validate(attach, options).map(drop),
    }
}

/// Attaches a producer or a consumer, and creates its topic if that is new.
pub fn attach(shard: &mut Shard, mut waiting: WaitingAttach, cx: &mut Context<impl Log, impl Events>) {
    // The lane passes on an attach to a topic that is held only once the catalogue has admitted it.
    if let Some(ledger) = shard.table.find(&waiting.attach.topic) {
        conditions::release(shard, ledger, cx.now);
    }
    pages::turn_away(shard, waiting.attach.address, cx);
    if attach_producer::repeat_attach(shard, &waiting.attach, cx) {
        return shard.keep_until_answered(waiting.charge);
    }
    let attach = &mut waiting.attach;
    // A request may wait for a rival for as long as its client likes, so it keeps only what is still needed.
    attach.schema = None;
    waiting.charge.set(size_of::<WaitingAttach>() + attach.bytes());
    // A repeated request replaces its attachment, and so needs no second place.
    if let Some(earlier) = shard.roster.get(attach.address) {
        cx.shared.attachments[earlier].charge.set(0);
    }
    renew_name(shard, attach, cx.shared);
    if let Role::Consumer(options) = &attach.role
        && let Some(reader) =
            ArrivingReader::of(attach, options, &cx.shared.connections.quirks_of(attach, options))
        && let Some(ledger) = shard.table.find(&attach.topic)
        && let topic = &mut shard.table[ledger]
        && reader.renew(&mut topic.places, &topic.entries.chain)
    {
        shard.writer.touch(ledger, cx.now);
    }
    let bytes = ATTACHMENT_BYTES + attach.kept_bytes();
    let namespace = attach.topic.namespace();
    if let Err(refusal) = cx.shared.budgets.admit(namespace, bytes, demand_of(shard, attach, cx.shared)) {
        detach::detach(shard, attach.address, cx);
        return waiting.refuse(refusal, cx.events);
    }
    waiting.reserved = Some(cx.shared.budgets.fixed.account(namespace).charge(bytes));
    try_attach(shard, waiting, cx);
}

/// Keeps what a producer may resend, for as long as it goes on asking or waiting.
fn renew_name(shard: &mut Shard, attach: &Attach, shared: &Shared) {
    if let Role::Producer(ProducerOptions { name: Some(text), .. }) = &attach.role
        && let Some(ledger) = shard.table.find(&attach.topic)
    {
        let subject = shared.connections.subject(attach.address.client);
        let topic = &mut shard.table[ledger];
        topic.producers.names.renew(text, &subject, attach.address, topic.entries.chain.stored_end());
    }
}

/// Clients do not say whether they were attached before, so this goes by what their topic knows of them.
fn demand_of(shard: &Shard, attach: &Attach, shared: &Shared) -> Demand {
    let Some(topic) = shard.table.find(&attach.topic).map(|ledger| &shard.table[ledger]) else {
        return Demand::New;
    };
    // What is owed is not measured, so it must not bring large properties with it.
    let is_small = attach.kept_bytes() <= ATTACHMENT_BYTES;
    let may_return = match &attach.role {
        Role::Producer(options) => {
            // All of a topic's devices share one producer, which is closed while they are idle and lost with an owner.
            if attach.address.client == ClientId::DEVICES
                && topic.devices.as_ref().is_some_and(|own| own.has_guests())
            {
                return Demand::Owed;
            }
            let Some(text) = options.name.as_deref() else { return Demand::New };
            let (names, subject) =
                (&topic.producers.names, shared.connections.subject(attach.address.client));
            match names.find(text, &subject).and_then(|id| names.get(id)) {
                Some(name) if name.is_owed_a_return() && is_small => return Demand::Owed,
                Some(_) => true,
                None => Naming::of(text).is_generated(),
            }
        }
        Role::Consumer(options) => match topic.subscriptions.named(&options.subscription) {
            Some(it) if it.consumers.is_empty() && is_small => return Demand::Owed,
            Some(_) => true,
            // A subscription that is not stored is made anew whenever its consumer comes back.
            None => !(options.durable && topic.name.is_persistent()),
        },
    };
    if may_return { Demand::Claimed } else { Demand::New }
}

/// Tries again the chosen ones of the attaches that wait for rivals or pages.
pub fn retry_standbys(
    shard: &mut Shard,
    is_chosen: impl Fn(Wait) -> bool,
    cx: &mut Context<impl Log, impl Events>,
) {
    let mut passed_over = Vec::new();
    for standby in cx.waitlist.take_standbys(|it| is_chosen(it.wait)) {
        if cx.shared.hang_up.contains(&standby.attach.address.client) {
            continue;
        }
        if pages::stands_by_still(shard, &standby, cx.now.time) {
            renew_name(shard, &standby.attach, cx.shared);
            let wait = standby.wait;
            cx.waitlist.push(standby, wait);
        } else if cx.shared.budgets.has_steps_for(&standby.attach.topic, cx.now.time) {
            renew_name(shard, &standby.attach, cx.shared);
            try_attach(shard, standby, cx);
        } else {
            passed_over.push(standby);
        }
    }
    if !passed_over.is_empty() {
        shard.agenda.retry_standbys_by(cx.now.time + CLIENT_POLL);
        // They come first the next time, or the same few would take all the steps again.
        cx.waitlist.put_first(passed_over);
    }
}

/// Attaches it, refuses it or makes it wait.
fn try_attach(shard: &mut Shard, mut waiting: WaitingAttach, cx: &mut Context<impl Log, impl Events>) {
    count_steps(shard, &waiting.attach, cx);
    if let Some(ledger) = pages::must_stand_by(shard, &waiting, cx) {
        return cx.waitlist.push(waiting, Wait::Page(ledger));
    }
    pages::turn_away(shard, waiting.attach.address, cx);
    let Err(obstacle) = accept(shard, &mut waiting, cx) else {
        shard.keep_until_answered(waiting.charge);
        return;
    };
    let (is_blocked, refusal) = match obstacle {
        Obstacle::Refused(refusal) => return blocked_attach::refuse_attach(shard, waiting, refusal, cx),
        Obstacle::Queued => {
            if waiting.wait != Wait::Rival {
                cx.events.emit(waiting.attach.address, Event::ProducerQueued(waiting.attach.request_id));
            }
            if blocked_attach::is_any_in_doubt(shard, &waiting.attach, cx) {
                shard.agenda.retry_standbys_by(cx.now.time + CLIENT_POLL);
            }
            return cx.waitlist.push(waiting, Wait::Rival);
        }
        Obstacle::Rivals(rivals, refusal) => {
            (blocked_attach::is_any_alive(shard, &rivals, &mut waiting, cx), refusal)
        }
        Obstacle::Crowd(rivals, refusal) => {
            (blocked_attach::are_all_alive(shard, &rivals, &mut waiting, cx), refusal)
        }
    };
    if is_blocked && !blocked_attach::is_any_in_doubt(shard, &waiting.attach, cx) {
        blocked_attach::refuse_attach(shard, waiting, refusal, cx);
    } else {
        shard.agenda.retry_standbys_by(cx.now.time + CLIENT_POLL);
        cx.waitlist.push(waiting, Wait::Rival);
    }
}

fn accept(
    shard: &mut Shard,
    waiting: &mut WaitingAttach,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Obstacle> {
    match &waiting.attach.role {
        Role::Producer(options) => {
            let (ledger, producer) = attach_producer::admit_producer(shard, &waiting.attach, options, cx)?;
            feed_life::translate_for(shard, ledger, waiting, cx.now);
            let handle = enrol(shard, waiting, ledger, Party::Producer(producer), cx);
            let Attach { address, request_id, schema_version, .. } = waiting.attach;
            shard.writer.when_durable(Action::ProducerAttached {
                address,
                handle,
                request_id,
                schema_version,
            });
        }
        Role::Consumer(options) => {
            let demand = demand_of(shard, &waiting.attach, cx.shared);
            let (key, consumer) =
                attach_consumer::admit_consumer(shard, &waiting.attach, options, demand, cx)?;
            if !options.durable {
                shard.table.subscription(key).0.quirks.packed_start = PackedStart::of(options.start.id());
            }
            let kind = options.kind;
            let handle = enrol(shard, waiting, key.ledger, Party::Consumer(key.id), cx);
            attach_consumer::add_consumer(shard, key, consumer.with_handle(handle), kind, cx);
            let Attach { address, request_id, .. } = waiting.attach;
            shard.writer.when_durable(Action::ConsumerAttached { address, handle, request_id });
        }
    }
    Ok(())
}

/// Counts the lists that an attach may have to walk against its namespace's steps.
fn count_steps(shard: &Shard, attach: &Attach, cx: &mut Context<impl Log, impl Events>) {
    let topic = shard.table.find(&attach.topic).map(|ledger| &shard.table[ledger]);
    let steps = match (topic, &attach.role) {
        (None, _) => shard.table.len() / VISITS_PER_STEP,
        (Some(topic), Role::Producer(options)) => {
            let rivals = if options.access == Access::Shared { 0 } else { topic.producers.names.len() };
            rivals + topic.subscriptions.len() / VISITS_PER_STEP
        }
        (Some(topic), Role::Consumer(options)) => {
            let asked = options.key_ranges.as_ref().map_or(0, Vec::len);
            let rivals = topic
                .subscriptions
                .named(&options.subscription)
                .into_iter()
                .flat_map(|it| it.consumers.iter());
            asked + rivals.map(|rival| 4 + 4 * rival.keys.ranges().len()).sum::<usize>() / VISITS_PER_STEP
        }
    };
    cx.shared.budgets.effort.spend(|| attach.topic.namespace(), ATTACH_STEPS + steps);
}

/// Lists a producer or consumer that its topic has accepted.
fn enrol(
    shard: &mut Shard,
    waiting: &mut WaitingAttach,
    ledger: LedgerId,
    party: Party,
    cx: &mut Context<impl Log, impl Events>,
) -> Handle {
    let topic = &mut shard.table[ledger];
    if matches!(party, Party::Producer(_)) {
        topic.producers.note_attached();
    }
    let identity = match (party, &waiting.attach.role) {
        (Party::Producer(producer), _) => {
            Clients::named(topic.producers.names.get(producer.name).map(|name| name.text.as_str()))
        }
        (Party::Consumer(_), Role::Consumer(ConsumerOptions { subscription, name, .. })) => {
            let (Attachment::Producer(id) | Attachment::Consumer(id)) = waiting.attach.address.attachment;
            Clients::named((subscription, name, name.is_empty().then_some(id)))
        }
        (Party::Consumer(_), Role::Producer(_)) => unreachable!("an attach is accepted in its own role"),
    };
    if topic.expected_clients_of(party).note_arrival(identity) {
        shard.writer.touch(ledger, cx.now);
    }
    let attached = Attached {
        has_only_listened: matches!(party, Party::Consumer(_)),
        acked_at: None,
        address: waiting.attach.address,
        ledger,
        party,
        identity,
        labels: std::mem::take(&mut waiting.attach.labels),
        charge: waiting.reserved.take().expect("room is reserved before an attach is tried"),
    };
    cx.shared.attachments.insert(attached, &mut shard.roster)
}
