//! The checks of a send. Each that fails it has also told its producer, or sent that away.

use ledger::log::Log;
use message::{Body, Metadata};
use records::TopicName;

use super::chunks;
use super::incoming::Incoming;
use super::refusals::{self, fail_send, refuse_resumably, refuse_send};
use crate::api::{ClientId, Event, Events, RefusalKind, Request};
use crate::entries::Summary;
use crate::log::Action;
use crate::operations::transactions::sends::{self, Rejection};
use crate::operations::{blocked_attach, detach};
use crate::participant::Membership;
use crate::quirks::{Presence, SendDigest};
use crate::settings::RETURN_AFTER_EVICTION;
use crate::shard::Shard;
use crate::shared::{Context, Policies, Shared};

/// Whether the send's producer may send now.
#[inline]
pub fn may_send(
    shard: &mut Shard,
    incoming: Incoming,
    body: &Body,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    incoming.producer.is_steady() || steady(shard, incoming, body, cx)
}

/// What to publish in the send's place, if it has a field that must not be stored as it came. Each call removes one.
#[inline(always)]
pub fn normalise(
    shard: &Shard,
    incoming: Incoming,
    metadata: &Metadata,
    body: &Body,
    shared: &Shared,
) -> Option<Body> {
    if let Some(body) = body.with_token_moved(metadata) {
        return Some(body);
    }
    if metadata.index_bytes.is_some() {
        // A takeover would take it for the broker's, and would not know the send when it is repeated.
        return Some(body.without_index());
    }
    if metadata.series_bytes.is_some() && !shared.connections.client(incoming.address.client).goes_by_index()
    {
        // It could have the batch of one of Kafka's producers taken for a resend.
        return Some(body.without_series());
    }
    if metadata.has_device_stamp && incoming.address.client != ClientId::DEVICES {
        // A takeover would credit it to a device.
        return Some(body.without_device_stamp());
    }
    let member = Membership::of(metadata)?;
    let is_known = incoming.has_waited || !sends::must_wait(shard, member);
    (is_known && sends::is_mislabelled(shard, member)).then(|| body.without_transaction())
}

/// Whether the send may be judged now. These checks hold for a resend too.
#[inline(always)]
pub fn admit(
    shard: &mut Shard,
    incoming: Incoming,
    metadata: &Metadata,
    body: &Body,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let Incoming { address, ledger, producer, send, .. } = incoming;
    debug_assert!(producer.welcomed, "a producer sends only once its name is durable");
    if metadata.transaction.is_some() && !admit_to_transaction(shard, incoming, metadata, body, cx) {
        return false;
    }
    if metadata.chunk.is_some() && metadata.is_replicated {
        chunks::refuse_replicated(shard, incoming, cx);
        return false;
    }
    if metadata.chunk.is_some() && chunks::lacks_room(shard, incoming, metadata, cx.shared) {
        refuse_send(shard, address, cx);
        return false;
    }
    if shard.table[ledger].producers.is_rule_stale(&cx.shared.policies) {
        crate::operations::rule::review(shard, ledger, cx);
    }
    let topic = &mut shard.table[ledger];
    if topic.source.is_some() && !metadata.schema_version.is_empty() && !topic.translation.require() {
        topic.producers.keep_place(address, cx.now.time + RETURN_AFTER_EVICTION);
        refuse_resumably(shard, address, SendDigest::of(send, body), cx);
        return false;
    }
    true
}

/// Whether a send that has been judged new may be stored. A resend is spared these checks, since it is owed its receipt.
#[inline(always)]
pub fn admit_new(
    shard: &mut Shard,
    incoming: Incoming,
    metadata: &Metadata,
    body: &Body,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let Incoming { address, ledger, producer, .. } = incoming;
    let topic = &mut shard.table[ledger];
    if topic.announcers.is_some()
        && sends::may_hide_a_member(topic, (address, producer), Summary::of(metadata).messages(), cx.shared)
    {
        topic.producers.names.retract(producer.name);
        refusals::refuse_ambiguous_batch(shard, incoming, cx);
        return false;
    }
    metadata.chunk.is_none() || chunks::admit(shard, incoming, metadata, body.bytes.len(), cx)
}

/// Returns whether a producer may send although its attach is unanswered, or its application was in doubt.
#[cold]
fn steady(
    shard: &mut Shard,
    incoming: Incoming,
    body: &Body,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let Incoming { address, producer, send, .. } = incoming;
    match producer.presence {
        // Its topic and its name may not be durable yet.
        _ if !producer.welcomed => detach::evict(shard, address, cx),
        // It has been told to attach again, and ignores receipts until it has. It will resend this.
        Presence::AskedAt(_) => _ = detach::detach(shard, address, cx),
        Presence::Certain | Presence::Doubtful => {
            blocked_attach::set_presence(shard, address, Presence::Certain, cx);
            return !producer.must_resume
                || refusals::check_resumption(shard, address, SendDigest::of(send, body), cx);
        }
    }
    false
}

/// Returns whether a send in a transaction may be judged now. If not, it waits or has been refused.
#[inline(never)]
fn admit_to_transaction(
    shard: &mut Shard,
    incoming: Incoming,
    metadata: &Metadata,
    body: &Body,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let Incoming { address, ledger, producer, send, has_waited } = incoming;
    let Some(member) = Membership::of(metadata) else { return true };
    if !has_waited && sends::must_wait(shard, member) {
        sends::enqueue(shard, address, Request::Send(send, Ok(body.clone())), cx);
    } else if let Err(rejection) =
        sends::check(shard, (address, ledger, producer), member, metadata, cx.shared)
    {
        match rejection {
            // A detach costs the client a backoff, in which more of its sends would become late.
            Rejection::Late(reason) => {
                _ = refusals::report(shard, address, send, RefusalKind::NotAllowed.because(reason), cx)
            }
            Rejection::Ambiguous => refusals::refuse_ambiguous_batch(shard, incoming, cx),
            Rejection::Other(reason) => turn_down(shard, incoming, Unfit::Refused(reason), cx),
        }
    } else {
        return true;
    }
    false
}

/// Why a send is not stored, whatever else its producer has sent.
pub enum Unfit {
    /// One of Pulsar's brokers has written it for another, and no consumer may see it.
    Marker,
    Refused(String),
}

/// Parses the message's metadata, and checks that it asks for nothing that the topic refuses.
#[inline]
pub fn inspect<'a>(body: &'a Body, topic: &TopicName, policies: &Policies) -> Result<Metadata<'a>, Unfit> {
    let metadata = body.metadata().map_err(|error| Unfit::Refused(error.to_string()))?;
    let payload = body.payload().map_err(|error| Unfit::Refused(error.to_string()))?;
    if metadata.in_transaction && metadata.transaction.is_none() {
        return Err(Unfit::Refused(
            "txnid is set in the message, but not in the command that sends it".into(),
        ));
    }
    if metadata.marker_type.is_some() {
        return Err(Unfit::Marker);
    }
    metadata.check_claims(payload).map_err(|claim| Unfit::Refused(claim.to_string()))?;
    policies.check_encryption(topic, metadata.is_encrypted).map_err(Unfit::Refused)?;
    Ok(metadata)
}

/// Answers for a send that is unfit.
#[cold]
pub fn turn_down(
    shard: &mut Shard,
    incoming: Incoming,
    unfit: Unfit,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Incoming { address, ledger, producer, send, .. } = incoming;
    match unfit {
        // Its receipt must not overtake those of the sends that were ignored.
        Unfit::Marker if shard.table[ledger].producers.names.is_paused(producer.name) => {}
        // Without a receipt the replicator would resend it for ever, and its backlog would never empty.
        Unfit::Marker => {
            shard.pending.after_barrier(cx.log, Action::Emit(address, Event::Stored(send, None)))
        }
        Unfit::Refused(message) => {
            fail_send(shard, address, send, RefusalKind::NotAllowed.because(message), cx)
        }
    }
}
