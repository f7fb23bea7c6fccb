//! Finding out whether the producer or consumer that is in the way of an attach is still alive.
//!
//! The rival is often the newcomer itself, on an earlier connection that died without this broker noticing.
//! Some clients give up for good on "busy", so the rival's connection is pinged first. If it answers,
//! the newcomer is refused; if it closes or stays silent, the newcomer takes its place.

use std::time::Duration;

use ledger::LedgerId;
use ledger::log::Log;

use super::detach;
use crate::api::{Access, Address, Attach, ClientId, Event, Events, Refusal, RefusalKind, Role};
use crate::log::Action;
use crate::quirks::{Presence, RETURN_WHEN_ASKED};
use crate::shard::Shard;
use crate::shared::{Context, Party, WaitingAttach};

/// A producer that takes a topic by force also ends the wait of those that were queued for it.
pub fn fence_queued(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let name = &shard.table[ledger].name;
    let is_queued = |attach: &Attach| {
        matches!(&attach.role, Role::Producer(options) if options.access == Access::WaitForExclusive)
            && attach.topic == *name
    };
    for queued in cx.waitlist.take_standbys(|it| is_queued(&it.attach)) {
        refuse_attach(
            shard,
            queued,
            RefusalKind::Fenced.because("another producer has taken the topic by force"),
            cx,
        );
    }
}

/// Refuses an attach once a barrier has passed.
pub fn refuse_attach(
    shard: &mut Shard,
    waiting: WaitingAttach,
    refusal: Refusal,
    cx: &mut Context<impl Log, impl Events>,
) {
    let Attach { address, request_id, .. } = waiting.attach;
    // A deposed owner's refusal could be as wrong as its consent, and some refusals are final.
    shard.pending.after_barrier(cx.log, Action::Emit(address, Event::Refused(request_id, refusal)));
    cx.shared.attachments.vacate(address);
    shard.keep_until_answered(waiting.charge);
}

/// Whether a rival has shown that it is alive. Pings them the first time, and drops the silent.
pub fn is_any_alive(
    shard: &mut Shard,
    rivals: &[ClientId],
    waiting: &mut WaitingAttach,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    let patience = Duration::from_millis(cx.shared.tuning.probe_millis);
    let since = *waiting.probes_answered.get_or_insert(cx.shared.connections.probes_answered());
    for &rival in rivals {
        match cx.shared.connections.probed_at(rival) {
            _ if rival == waiting.attach.address.client => return true,
            None if cx.shared.connections.has_answered_since(rival, since) => return true,
            None => cx.shared.connections.probe(rival, cx.now.time, cx.events),
            Some(sent) if cx.now.time >= sent + patience => {
                probe::reached("attach: a silent rival is dropped");
                detach::hang_up(shard, rival, cx);
            }
            Some(_) => {}
        }
    }
    false
}

/// Whether every one of them has shown that it is alive. Pings them the first time, and drops the silent.
pub fn are_all_alive(
    shard: &mut Shard,
    rivals: &[ClientId],
    waiting: &mut WaitingAttach,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    rivals.iter().filter(|&&rival| is_any_alive(shard, &[rival], waiting, cx)).count() == rivals.len()
}

/// Whether a producer in the way of this attach may yet turn out to have been closed. Each that is in doubt is told to
/// attach again, which only a live one does, and is dropped if it has not in time.
pub fn is_any_in_doubt(shard: &mut Shard, attach: &Attach, cx: &mut Context<impl Log, impl Events>) -> bool {
    let (Role::Producer(options), Some(ledger)) = (&attach.role, shard.table.find(&attach.topic)) else {
        return false;
    };
    let subject = cx.shared.connections.subject(attach.address.client);
    let mut is_in_doubt = false;
    for rival in shard.table[ledger].producers.in_the_way_of(options, &subject) {
        let handle = shard.roster.get(rival).expect("it is attached");
        let Party::Producer(producer) = cx.shared.attachments[handle].party else { continue };
        match producer.presence {
            Presence::Certain => continue,
            Presence::Doubtful if producer.welcomed => {
                set_presence(shard, rival, Presence::AskedAt(cx.now.time), cx);
                cx.shared.announce_eviction(rival, None, cx.events);
            }
            Presence::AskedAt(asked) if cx.now.time >= asked + RETURN_WHEN_ASKED => {
                _ = detach::detach(shard, rival, cx)
            }
            Presence::Doubtful | Presence::AskedAt(_) => {}
        }
        is_in_doubt = true;
    }
    is_in_doubt
}

/// Notes what is now known of the producer at this address.
pub fn set_presence(
    shard: &Shard,
    address: Address,
    presence: Presence,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Some(handle) = shard.roster.get(address)
        && let Party::Producer(producer) = &mut cx.shared.attachments[handle].party
    {
        producer.presence = presence;
    }
}
