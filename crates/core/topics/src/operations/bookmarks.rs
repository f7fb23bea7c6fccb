//! Where a subscription starts on a partition that its client did not know of when it subscribed.
//!
//! A client counts a topic's partitions and then subscribes to each, and the topic may grow in between. The client finds
//! the others at its next poll, and would miss what they had taken by then. So before a subscription is made at the end of
//! the first partition, each one that a growth has added keeps a *bookmark* of its own end. If the subscription is later
//! made there too, that is what "the latest" means. A bookmark is kept like the place of a reader that is away, so one
//! that nobody comes for costs nothing for long.

use std::ops::Range;

use ledger::log::Log;
use ledger::{LedgerId, Now};
use siphasher::sip::SipHasher13;

use crate::api::{Attach, Events, Refusal, Role, StartAt};
use crate::entries::Offset;
use crate::places::{PLACE_BYTES, Place};
use crate::shard::Shard;
use crate::shared::{Context, Demand};
use crate::stored::{ReaderKey, Record, StartReason};
use crate::topic::Topic;

/// Adds to the partitions that need bookmarks.
pub fn note_growth(shard: &mut Shard, ledger: LedgerId, added: Range<u32>, now: Now) {
    let grown = &mut shard.table[ledger].grown;
    *grown =
        if Range::is_empty(grown) { added } else { grown.start.min(added.start)..grown.end.max(added.end) };
    let record = Record::Grown(grown.clone());
    shard.writer.record(ledger, &record, now);
}

/// The subscription that this attach would make, and the partitions that must first have a bookmark for it.
pub fn needed_by<'a>(shard: &Shard, attach: &'a Attach) -> Option<(&'a str, Range<u32>)> {
    let Role::Consumer(options) = &attach.role else { return None };
    let topic = &shard.table[shard.table.find(&attach.topic)?];
    let is_needed = !topic.grown.is_empty()
        && options.durable
        && options.start == StartAt::Latest
        && topic.name.is_persistent()
        && topic.subscriptions.named(&options.subscription).is_none();
    is_needed.then(|| (options.subscription.as_str(), topic.grown.clone()))
}

/// A bookmark that is there already stays where it is, since this request may be a late repeat.
pub fn set(
    shard: &mut Shard,
    ledger: LedgerId,
    name: &str,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    let topic = &mut shard.table[ledger];
    if topic.subscriptions.named(name).is_some() {
        return Ok(());
    }
    let (key, floor) = (key_of(name), latest(topic, name));
    if topic.places.get(key).is_none() {
        cx.shared.budgets.admit(topic.name.namespace(), PLACE_BYTES, Demand::Claimed)?;
        cx.shared.budgets.admit_place(topic.name.namespace(), PLACE_BYTES, Demand::Claimed)?;
    }
    let charge = cx.shared.budgets.charge_place(topic.name.namespace(), PLACE_BYTES);
    let place = Place::at(floor, StartReason::Chosen, Some(charge));
    topic.places.insert(key, place, true);
    shard.writer.touch(ledger, cx.now);
    Ok(())
}

/// Where a durable subscription of this name starts, if it is made now and asks for the latest.
pub fn latest(topic: &Topic, name: &str) -> Offset {
    let chain = &topic.entries.chain;
    topic
        .places
        .get(key_of(name))
        .map_or(chain.stored_end(), |it| it.floor.clamp(chain.start(), chain.stored_end()))
}

/// Forgets the bookmark of a subscription that is being made or deleted.
pub fn forget(shard: &mut Shard, ledger: LedgerId, name: &str, now: Now) {
    let (places, key) = (&mut shard.table[ledger].places, key_of(name));
    if places.get(key).is_some() {
        places.forget(key);
        shard.writer.touch(ledger, now);
    }
}

fn key_of(name: &str) -> ReaderKey {
    let name = postcard::to_stdvec(name).expect("writing to memory cannot fail");
    ReaderKey(SipHasher13::new().hash(&name))
}
