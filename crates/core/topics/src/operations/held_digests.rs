//! Giving digests to the packet IDs that level 1 has held, once the cluster has reached level 2.
//!
//! Without its message's digest, an ID cannot tell a resend from a new message of a history that has been lost. The owner
//! that took the message still knows the digest, and any other reads the topic. No device is told of its IDs before that, so
//! an ID stays without a digest only if its message has been deleted.

use ledger::log::Log;
use ledger::protocol::Class;
use ledger::{LedgerId, Level};

use super::devices::DeviceStore;
use crate::api::Events;
use crate::api::devices::Proof;
use crate::api::transactions::Letter;
use crate::entries::{Fetched, body_of};
use crate::log::{Action, Reader};
use crate::sessions::{DigestSearch, Held};
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::GuestRecord;

/// Begins the search, if any of the topic's guests needs one. A guest's `greeting` is sent when that is over.
pub fn seek(
    shard: &mut Shard,
    ledger: LedgerId,
    greeting: Option<(u64, Letter)>,
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &mut shard.table[ledger];
    let Some(devices) = topic.devices.as_mut().filter(|_| cx.shared.level >= Level::TWO) else { return };
    if let Some(search) = &mut devices.search {
        return search.greetings.extend(greeting);
    }
    if greeting.is_none() && devices.lacks_no_digest {
        return;
    }
    let search = devices.search.insert(DigestSearch::before(topic.entries.chain.stored_end()).into());
    search.greetings.extend(greeting);
    let known = devices.unproven().filter_map(|(id, held)| Some((id, held.unsaved_digest?))).collect();
    prove(shard, ledger, known, cx);
    go_on(shard, ledger, cx);
}

/// Takes the entries that a read of the search has brought.
pub fn on_read(
    shard: &mut Shard,
    ledger: LedgerId,
    fetched: Fetched,
    cx: &mut Context<impl Log, impl Events>,
) {
    // The topic may have been deleted meanwhile.
    let Some(devices) = &mut shard.table[ledger].devices else { return };
    let Some(mut search) = devices.search.take() else { return };
    for (offset, payload) in fetched {
        let body = (!payload.is_lost()).then(|| body_of(payload));
        let find = body.and_then(|body| {
            let stamp = body.device_stamp()?;
            let held = devices.guest(stamp.guest)?.held.get(&stamp.packet_id)?;
            held.proof.is_none().then(|| ((stamp.guest, stamp.packet_id), body.content_digest()))
        });
        search.note(offset, find);
    }
    devices.search = Some(search);
    go_on(shard, ledger, cx);
}

/// Call it when a chain is trimmed: a read of what is being deleted may never be answered.
pub fn on_trimmed(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    if let Some(read) = shard.reads.digest_search_before(ledger, shard.table[ledger].entries.chain.start()) {
        shard.reads.cancel(read, cx.log);
        go_on(shard, ledger, cx);
    }
}

/// Starts the search's next read, or ends the search. None of its reads may be under way.
fn go_on(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    loop {
        let topic = &mut shard.table[ledger];
        let (chain, Some(devices)) = (&topic.entries.chain, &mut topic.devices) else { return };
        let is_all_found = devices.unproven().next().is_none();
        let Some(search) = &mut devices.search else { return };
        if is_all_found || search.is_exhausted(chain.start()) {
            return finish(shard, ledger, cx);
        }
        let unread = search.unread(chain.start());
        if !unread.is_empty() {
            probe::reached("devices: a topic is read for the digests of held IDs");
            let span = chain.span(ledger, unread.clone(), cx.shared.tuning.read_bytes);
            shard.reads.start(Reader::DigestSearch, unread.start, span, Class::Backlog, cx.log);
            return;
        }
        let found = search.step_back();
        prove(shard, ledger, found.into_iter().collect(), cx);
    }
}

/// Saves these digests with the IDs that still have none. Such an ID has not been used again, or it would have one.
fn prove(
    shard: &mut Shard,
    ledger: LedgerId,
    digests: Vec<((u64, u16), u64)>,
    cx: &mut Context<impl Log, impl Events>,
) {
    let mut store = DeviceStore::new(shard, ledger, cx.shared, cx.now);
    let history = store.history();
    for ((number, id), digest) in digests {
        let Some(&Held { since, proof: None, .. }) =
            store.guest(number).and_then(|guest| guest.held.get(&id))
        else {
            continue;
        };
        // Nothing says whether the ID was taken before the last skip or after it.
        let proof = Proof { digest, needs_mark: history.skips > 0 };
        store.change_guest(number, GuestRecord::HeldWithProof(id, since, proof));
        if store.guest(number).is_some_and(|guest| !guest.awaits_digests()) {
            store.change_guest(number, GuestRecord::Searched(history));
        }
    }
}

/// The messages that have not been found are gone, so no later owner need look for them.
fn finish(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let devices = shard.table[ledger].devices.as_mut().expect("it has a search");
    let search = devices.search.take().expect("only a search is finished");
    devices.lacks_no_digest = true;
    let mut guests: Vec<_> = devices.unproven().map(|((number, _), _)| number).collect();
    guests.dedup();
    let mut store = DeviceStore::new(shard, ledger, cx.shared, cx.now);
    for number in guests {
        probe::reached("devices: a held ID's message is gone");
        store.change_guest(number, GuestRecord::Searched(store.history()));
    }
    for greeting in search.greetings.into_values() {
        shard.writer.when_durable_soon(Action::Post(Box::new(greeting)));
    }
}
