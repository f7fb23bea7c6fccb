//! Attaching producers: each holds a name, under which its topic remembers what it has stored.

use ledger::LedgerId;
use ledger::log::Log;
use rand::RngExt;
use records::SchemaVersion;
use smol_str::SmolStr;

use super::producer_quirks::{Applicant, ProducerQuirks};
use super::{blocked_attach, create, detach};
use crate::api::{
    Access, Address, Attach, Counting, Event, Events, Handle, NAME_BYTES_MAX, ProducerAttached,
    ProducerOptions, Refusal, RefusalKind, Role,
};
use crate::deduplication::{HashKey, NameId, Naming};
use crate::log::Action;
use crate::quirks::Presence;
use crate::settings::CLIENT_POLL;
use crate::shard::Shard;
use crate::shared::{Attached, Context, Demand, Party, Producer, Shared};
use crate::stored::Record;
use crate::topic::{AccessGrant, Obstacle};

/// Stops believing a producer's pongs, because its repeated attach may time out while it waits in the lane.
pub fn note_repeat(shard: &mut Shard, address: Address, cx: &mut Context<impl Log, impl Events>) {
    if cx.shared.connections.client(address.client).overtakes_sends()
        && let Some((ledger, producer)) = producer_at(shard, address, cx)
    {
        shard.table[ledger]
            .producers
            .names
            .edit_quirks(producer.name, |quirks| quirks.expect_stragglers(false));
    }
}

/// Lets an attachment go on if its client repeats the attach, and may have overtaken sends with it. To replace the
/// attachment would drop the first of those, and store the rest out of turn. Returns whether this is such a request.
pub fn repeat_attach(shard: &mut Shard, attach: &Attach, cx: &mut Context<impl Log, impl Events>) -> bool {
    let Attach { address, request_id, schema_version, role: Role::Producer(ref request), .. } = *attach
    else {
        return false;
    };
    let Some((ledger, producer)) = producer_at(shard, address, cx) else { return false };
    let topic = &mut shard.table[ledger];
    let name = topic.producers.names.get(producer.name).expect("a name in use is not forgotten");
    let is_same = topic.name == attach.topic && request.name.as_deref() == Some(&name.text);
    let is_repeated = is_same && producer.welcomed && request.reconnections > producer.reconnections;
    if !(is_repeated && cx.shared.connections.client(address.client).overtakes_sends()) {
        return false;
    }
    let is_provoked = matches!(producer.presence, Presence::AskedAt(_));
    topic.producers.names.edit_quirks(producer.name, |quirks| quirks.expect_stragglers(is_provoked));
    blocked_attach::set_presence(shard, address, Presence::Certain, cx);
    // The answer follows the receipts of all that came before the request, so none of that is written again.
    let handle = shard.roster.get(address).expect("it is attached");
    shard.writer.when_durable(Action::ProducerAttached { address, handle, request_id, schema_version });
    true
}

/// Checks all that does not depend on the topic's state.
pub fn validate(attach: &Attach, request: &ProducerOptions, shared: &Shared) -> Result<(), Refusal> {
    let names = [&request.name, &request.initial_subscription];
    if names.into_iter().flatten().any(|name| name.len() > NAME_BYTES_MAX) {
        return Err(RefusalKind::NotAllowed.because(format!("names may have {NAME_BYTES_MAX} bytes at most")));
    }
    if let Some(feed) = attach.topic.parent().filter(|_| shared.sharding.is_feeds(&attach.topic)) {
        return Err(
            RefusalKind::NotAllowed.because(format!("{feed} is a feed; publish to one of its topics"))
        );
    }
    let encryption = shared.policies.check_encryption(&attach.topic, request.encrypts);
    encryption.map_err(|message| RefusalKind::NotAllowed.because(message))
}

/// Checks a producer, and gives it a name and the access that it asks for.
pub fn admit_producer(
    shard: &mut Shard,
    attach: &Attach,
    request: &ProducerOptions,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(LedgerId, Producer), Obstacle> {
    // A repeated request replaces the attachment, behind the receipts that are still to come.
    let previous = producer_at(shard, attach.address, cx).and_then(|(ledger, producer)| {
        Some((ledger, shard.table[ledger].producers.names.get(producer.name)?.text.clone()))
    });
    detach::remove_attachment(shard, attach.address, cx);
    validate(attach, request, cx.shared)?;
    let ledger = create::topic_for(shard, &attach.topic, cx)?;
    let applicant = Applicant { address: attach.address, ledger, request };
    let previous = previous.filter(|(was, _)| *was == ledger).map(|(_, text)| text);

    check_topic(shard, applicant, cx)?;
    let identity = choose_name(shard, applicant, previous, cx)?;
    let grant = check_access(shard, applicant, cx)?;
    let quirks = ProducerQuirks::on_attach(shard, applicant, &identity, cx)?;

    // Nothing refuses it from here on.
    take_access(shard, applicant, grant, cx);
    let name = take_name(shard, applicant, identity, cx);
    let producer = quirks.on_admitted(shard, applicant, name, cx.shared);
    if let Some(name) = request.initial_subscription.as_deref()
        && shard.table[ledger].subscriptions.named(name).is_none()
    {
        let start = shard.table[ledger].entries.chain.start();
        create::create_subscription(shard, ledger, name, true, start, cx);
    }
    Ok((ledger, producer))
}

/// Refuses the producer if its topic takes none, or is at a limit.
fn check_topic(
    shard: &mut Shard,
    applicant: Applicant,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Obstacle> {
    let Applicant { ledger, request, .. } = applicant;
    let topic = &mut shard.table[ledger];
    if let Some(name) = request.initial_subscription.as_deref() {
        topic.check_room_for_subscription(name, Demand::New, cx.shared)?;
    }
    topic.producers.check_intake(request)?;
    if applicant.passes_limits() {
        return Ok(());
    }
    topic.review_policies(&cx.shared.policies);
    let feed = topic.source.as_ref().map(|source| source.feed);
    for topic in [ledger].into_iter().chain(feed).map(|ledger| &shard.table[ledger]) {
        topic.check_backlog(cx.shared.policies.retention_of(&topic.name).unwrap_or_default(), cx.now.wall)?;
    }
    Ok(())
}

/// The text and the subject of the name that it will hold. A request without one keeps that of its `previous` attachment.
fn choose_name(
    shard: &mut Shard,
    Applicant { address, ledger, request }: Applicant,
    previous: Option<SmolStr>,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(SmolStr, SmolStr), Obstacle> {
    let subject = cx.shared.connections.subject(address.client);
    if let Some(text) = request.name.as_deref() {
        free_name(shard, ledger, text, &subject, request, cx)?;
        return Ok((text.into(), subject));
    }
    let restamps = cx.shared.connections.client(address.client).restamps_resends();
    Ok((previous.unwrap_or_else(|| Naming::generate(restamps, &mut cx.shared.secrets)), subject))
}

/// What it takes for the producer to get the access that it asks for, if it can.
fn check_access(
    shard: &mut Shard,
    applicant: Applicant,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<AccessGrant, Obstacle> {
    let Applicant { address, ledger, request } = applicant;
    let topic = &mut shard.table[ledger];
    let grant = match topic.producers.check_kept_place(request, cx.now.time) {
        Ok(AccessGrant::Free) => topic.producers.check_access(request.access)?,
        Ok(AccessGrant::ByForce) => AccessGrant::ByForce,
        Err(obstacle) => {
            shard.agenda.retry_standbys_by(cx.now.time + CLIENT_POLL);
            return Err(obstacle);
        }
    };
    if matches!(grant, AccessGrant::Free) && !applicant.passes_limits() {
        topic.check_producer_cap(address.client, &cx.shared.policies)?;
    }
    Ok(grant)
}

fn take_access(
    shard: &mut Shard,
    Applicant { address, ledger, request }: Applicant,
    grant: AccessGrant,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let AccessGrant::ByForce = grant {
        detach::evict_producers(shard, ledger, cx);
        blocked_attach::fence_queued(shard, ledger, cx);
    }
    super::rule::review(shard, ledger, cx);
    let topic = &mut shard.table[ledger];
    if request.access != Access::Shared {
        assert_eq!(topic.producers.count(), 0, "exclusive access goes only to a topic's one producer");
        let epoch = topic.producers.grant_exclusive(address, request.exclusive_epoch);
        shard.writer.record(ledger, &Record::ExclusiveEpoch(epoch), cx.now);
    }
    topic.review_policies(&cx.shared.policies);
    if cx.shared.connections.client(address.client).serves_callers_in_turn() {
        // This caller waits for its own topic's rate, and not for the last caller's.
        cx.shared.rests.forget(address.client);
        if let Some(throttles) = &mut topic.subscriptions.throttles
            && let Some(until) = throttles.next_publish(cx.now.time)
        {
            cx.shared.rests.begin(address.client, until, cx.now.time);
        }
    }
}

fn take_name(
    shard: &mut Shard,
    Applicant { address, ledger, .. }: Applicant,
    identity: (SmolStr, SmolStr),
    cx: &mut Context<impl Log, impl Events>,
) -> NameId {
    let topic = &mut shard.table[ledger];
    topic.producers.names.open(&cx.shared.budgets.fixed.account(topic.name.namespace()));
    let name = topic.producers.names.hold(identity, address, HashKey(cx.shared.secrets.random()));
    shard.writer.touch(ledger, cx.now);
    cx.shared.stats.producers += 1;
    name
}

/// The producer that is attached at this address, and its topic.
pub fn producer_at(
    shard: &Shard,
    address: Address,
    cx: &Context<impl Log, impl Events>,
) -> Option<(LedgerId, Producer)> {
    let attached = &cx.shared.attachments[shard.roster.get(address)?];
    match attached.party {
        Party::Producer(producer) => Some((attached.ledger, producer)),
        Party::Consumer(_) => None,
    }
}

/// Makes sure that no other producer will hold the name that a client brings. Any name is admitted, even a
/// generated one that is forgotten or comes from another cluster: at worst a resend is stored twice.
fn free_name(
    shard: &mut Shard,
    ledger: LedgerId,
    text: &str,
    subject: &str,
    request: &ProducerOptions,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Obstacle> {
    let names = &shard.table[ledger].producers.names;
    let Some(other) = names.find(text, subject).and_then(|id| names.get(id)?.producer()) else {
        return Ok(());
    };
    let (_, rival) = producer_at(shard, other, cx).expect("a name's producer is attached");
    if Naming::of(text).is_generated() && request.reconnections > rival.reconnections {
        // Nobody else has a generated name, so this is the same producer after a reconnection.
        detach::evict(shard, other, cx);
        Ok(())
    } else if is_standby(request) {
        // A standby often has its leader's name, and gets in only once the topic has no other producer.
        Ok(())
    } else {
        let message = format!("a producer named {text} is already attached to this topic");
        Err(Obstacle::Rivals(vec![other.client], RefusalKind::ProducerBusy.because(message)))
    }
}

/// Answers its attach. Every send that the name's earlier producers had accepted is confirmed by now.
pub fn welcome_producer(
    shard: &mut Shard,
    address: Address,
    handle: Handle,
    request_id: u64,
    schema_version: Option<SchemaVersion>,
    cx: &mut Context<impl Log, impl Events>,
) {
    // It has repeated its attach in mid-message, and will write those chunks again, since their receipts must not go ahead.
    // To hang up is a last resort: an attach that loses its connection is repeated on the next one too.
    if let Some(held) = shard.receipts.held_chunks(address)
        && shard.roster.get(address) == Some(handle)
        && !shard.table[held.first().ledger].producers.names.expect_copies(held.first().name, held.offsets())
    {
        return detach::hang_up(shard, address.client, cx);
    }
    let client = cx.shared.connections.client(address.client);
    let Some(Attached { ledger, party: Party::Producer(producer), .. }) =
        cx.shared.attachments.get_mut(handle)
    else {
        cx.events.emit(address, Event::Refused(request_id, Refusal::overtaken()));
        return;
    };
    producer.welcomed = !producer.only_asks;
    let topic = &mut shard.table[*ledger];
    if client.overtakes_sends() && producer.reconnections > 0 {
        topic.producers.names.edit_quirks(producer.name, |quirks| quirks.doubt_pongs());
    }
    let (rule, names) = (topic.producers.rule(), &mut topic.producers.names);
    let mut last_sequence =
        names.welcome(producer.name, client.client_quirks(), producer.reconnections, rule);
    let recounts = client.counting() == Counting::Recounting;
    if recounts && producer.is_returning {
        last_sequence = names.last_for_return(producer.name, last_sequence, rule);
    }
    let name = &topic.producers.names.get(producer.name).expect("a name in use is not forgotten").text;
    // Its count of reconnections also rises when a first attach is repeated. Only an epoch shows that it has been answered.
    let exclusive_epoch = topic.producers.epoch_of(address).or(recounts.then_some(0));
    // Under a generated name, the name itself tells one run from another.
    let needs_token = client.restamps_resends() && !Naming::of(name).is_generated();
    let token = needs_token.then(|| cx.shared.secrets.random());
    let attached = ProducerAttached { name, last_sequence, schema_version, token, exclusive_epoch };
    cx.events.emit(address, Event::ProducerAttached(request_id, attached));
}

/// Whether it comes to succeed whoever has the topic, and not to return to a place that it had.
fn is_standby(request: &ProducerOptions) -> bool {
    matches!(request.access, Access::WaitForExclusive | Access::ExclusiveWithFencing)
        && request.exclusive_epoch.is_none()
}
