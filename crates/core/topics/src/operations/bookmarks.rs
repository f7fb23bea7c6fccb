//! Where a subscription starts on a partition that its client did not know of when it subscribed.
//!
//! A client counts a topic's partitions and then subscribes to each, and the topic may grow in between. The client finds
//! the others at its next poll, and would miss what they had taken by then. So before a subscription is made at the end of
//! the first partition, each one that a growth has added keeps a *bookmark* of its own end. If the subscription is later
//! made there too, that is what "the latest" means. A bookmark is kept like the place of a reader that is away, so one
//! that nobody comes for costs nothing for long. A subscription at the earliest gets them too, since they hold retention back.
//!
//! A consumer that unsubscribes from the first partition tells the others nothing. So the first remembers when that was, and
//! a request for a bookmark that names a later time replaces the bookmark of the subscription that has gone.

use std::ops::Range;

use ledger::log::Log;
use ledger::{LedgerId, Now};
use serde::Serialize;
use siphasher::sip::SipHasher13;

use crate::api::admin::Bookmark;
use crate::api::{Attach, Events, Refusal, RefusalKind, Role, StartAt};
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

/// The bookmarks that must be set before this attach makes its subscription.
pub fn needed_by(shard: &Shard, attach: &Attach) -> Option<Bookmark> {
    let Role::Consumer(options) = &attach.role else { return None };
    let topic = &shard.table[shard.table.find(&attach.topic)?];
    let is_needed = !topic.grown.is_empty()
        && options.durable
        && matches!(options.start, StartAt::Latest | StartAt::Earliest)
        && topic.name.is_persistent()
        && topic.subscriptions.named(&options.subscription).is_none();
    is_needed.then(|| Bookmark {
        name: options.subscription.as_str().into(),
        partitions: topic.grown.clone(),
        unsubscribed_at: topic.places.get(key_of((&options.subscription, 0))).map_or(0, |it| it.request_id),
    })
}

/// A consumer has deleted its subscription. If this is a first partition that has grown, the time is kept like a bookmark.
pub fn note_unsubscribe(
    shard: &mut Shard,
    ledger: LedgerId,
    name: &str,
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &mut shard.table[ledger];
    let namespace = topic.name.namespace();
    if !topic.grown.is_empty()
        && cx.shared.budgets.admit_place(namespace, PLACE_BYTES, Demand::Claimed).is_ok()
    {
        let charge = cx.shared.budgets.charge_place(namespace, PLACE_BYTES);
        let place = Place::at(topic.entries.chain.stored_end(), StartReason::Chosen, Some(charge));
        topic.places.insert(key_of((name, 0)), Place { request_id: cx.now.wall.0, ..place }, true);
        shard.writer.touch(ledger, cx.now);
    }
}

/// A bookmark that is there already stays where it is, since this request may be a late repeat, unless its subscription
/// has been deleted since.
pub fn set(
    shard: &mut Shard,
    ledger: LedgerId,
    Bookmark { name, unsubscribed_at, .. }: &Bookmark,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    let topic = &mut shard.table[ledger];
    if topic.subscriptions.named(name).is_some() {
        return Ok(());
    }
    let key = key_of(name);
    let kept = topic.places.get(key).map(|it| it.request_id).filter(|since| since >= unsubscribed_at);
    let floor = if kept.is_some() { latest(topic, name) } else { topic.entries.chain.readable_end() };
    if topic.places.get(key).is_none() {
        cx.shared.budgets.admit(topic.name.namespace(), PLACE_BYTES, Demand::Claimed)?;
        cx.shared.budgets.admit_place(topic.name.namespace(), PLACE_BYTES, Demand::Claimed)?;
    }
    let gaps = if kept.is_some() { gaps(topic, name) } else { super::latest::gaps(topic) };
    let of_view =
        if kept.is_some() { gaps_of_view(topic, name) } else { super::latest::gaps_of_new_view(topic) };
    // The owner forgets the keys once their transactions have ended, so a view's gaps need a bookmark of their own.
    let of_view = of_view.ok().filter(|_| !gaps.is_empty());
    for (key, gaps) in [(key, Some(gaps)), (key_of_view(name), of_view)] {
        if let Some(gaps) = gaps {
            let charge = cx.shared.budgets.charge_place(topic.name.namespace(), PLACE_BYTES);
            let mut place = Place::at(floor, StartReason::Chosen, Some(charge));
            place.set_gaps(gaps);
            topic.places.insert(key, Place { request_id: kept.unwrap_or(*unsubscribed_at), ..place }, true);
        } else if topic.places.get(key).is_some() {
            topic.places.forget(key);
        }
    }
    shard.writer.touch(ledger, cx.now);
    Ok(())
}

/// Where a durable subscription of this name starts, if it is made now and asks for the latest. That is before the
/// messages of open transactions, so that it gets all of their commits.
pub fn latest(topic: &Topic, name: &str) -> Offset {
    let chain = &topic.entries.chain;
    topic
        .places
        .get(key_of(name))
        .map_or(chain.readable_end(), |it| it.floor.clamp(chain.start(), chain.stored_end()))
}

/// What it then leaves out.
pub fn gaps(topic: &Topic, name: &str) -> Vec<Range<Offset>> {
    topic.places.get(key_of(name)).map_or_else(|| super::latest::gaps(topic), |place| place.gaps().to_vec())
}

/// What it leaves out if it reads compacted.
pub fn gaps_of_view(topic: &Topic, name: &str) -> Result<Vec<Range<Offset>>, Refusal> {
    let Some(bookmark) = topic.places.get(key_of(name)) else {
        return super::latest::gaps_of_new_view(topic);
    };
    let saved = topic.places.get(key_of_view(name)).map(|place| place.gaps().to_vec());
    saved.or_else(|| super::latest::gaps_of_view(topic, latest(topic, name), bookmark.gaps().to_vec())).ok_or_else(|| {
        RefusalKind::NotAllowed.because(
            "this subscription began at the latest behind transactions whose keys the broker did not know, so its view \
             could be wrong; subscribe at the earliest message",
        )
    })
}

/// Forgets the bookmark of a subscription that is being made or deleted.
pub fn forget(shard: &mut Shard, ledger: LedgerId, name: &str, now: Now) {
    let places = &mut shard.table[ledger].places;
    for key in [key_of(name), key_of_view(name)] {
        if places.get(key).is_some() {
            places.forget(key);
            shard.writer.touch(ledger, now);
        }
    }
}

fn key_of_view(name: &str) -> ReaderKey {
    key_of((name, 1))
}

fn key_of(name: impl Serialize) -> ReaderKey {
    let name = postcard::to_stdvec(&name).expect("writing to memory cannot fail");
    ReaderKey(SipHasher13::new().hash(&name))
}
