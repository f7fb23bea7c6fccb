//! Deciding which of a topic's entries may go, and whether its backlog is over its limit.
//!
//! A subscription that lags by more than its namespace allows either skips its oldest messages, or the topic takes no
//! new ones. Neither deletes anything. An entry goes only when no subscription needs it and the retention does not.
//! An age limit moves the topic's start entry by entry, and the bytes follow when a whole ledger is behind it.

use std::time::Duration;

use ledger::WallTime;
use ledger::log::Log;
use records::{BacklogPolicy, Retention};

use super::{Life, Topic};
use crate::api::{Refusal, RefusalKind};
use crate::cursor::Cursor;
use crate::entries::{Link, Offset};
use crate::settings::OPEN_FOR_MIN;
use crate::subscription::Subscription;

/// A shard rolls for the sake of retention only if that frees this much. Otherwise a tiny limit would cause a write to
/// etcd every few seconds.
pub const ROLL_BYTES_MIN: u64 = 1 << 20;

/// The limit, if it is the kind that makes a subscription skip.
pub fn skipping_limit(retention: Retention) -> Option<u64> {
    retention.backlog_bytes.filter(|_| retention.backlog_policy == BacklogPolicy::Skip)
}

impl Topic {
    /// The end of the oldest ledgers that could go and still leave at least `limit` bytes.
    fn beyond_backlog(&self, limit: u64) -> Offset {
        self.excess_end(&unacked_from(self.entries.chain.start()), limit, Offset::MAX)
    }

    /// The bytes that are unacked from `start` on, less any guess. A limit refuses nothing on a guess.
    fn surely_unacked(&self, cursor: &Cursor, start: Offset) -> u64 {
        let unreached = start.max(cursor.acked_end())..self.sizes.end();
        let guessed = self.sizes.guessed_bytes(cursor, &unreached, &self.entries.chain);
        self.sizes.bounds(cursor, &(start..unreached.start)).unacked_min
            + self.sizes.unacked_in(cursor, &unreached).bytes.saturating_sub(guessed)
    }

    /// Whether the backlog limit lets producers attach. A reader's backlog does not count, nor what has expired of a view's.
    pub fn check_backlog(&self, retention: Retention, now: WallTime) -> Result<(), Refusal> {
        let (error, limit) = match (retention.backlog_policy, retention.backlog_bytes) {
            (BacklogPolicy::Hold, Some(limit)) => (RefusalKind::BacklogHoldsProducers, limit),
            (BacklogPolicy::Fail, Some(limit)) => (RefusalKind::BacklogFailsProducers, limit),
            (BacklogPolicy::Skip, _) | (_, None) => return Ok(()),
        };
        let mut durable = self.subscriptions.iter().filter(|subscription| subscription.durable);
        let backlog = |subscription: &Subscription| {
            let expired_end = if subscription.view().is_some() { self.expired_end(now) } else { 0 };
            let start = subscription.cursor.floor().max(expired_end);
            self.surely_unacked(&subscription.cursor, start)
        };
        // A group that has no offset here may begin at the end, and would then never commit what stops the producers.
        let is_owed =
            |subscription: &Subscription| subscription.standing().is_none_or(|it| it.held.is_some());
        match durable.find(|subscription| backlog(subscription) > limit && is_owed(subscription)) {
            Some(slow) => {
                Err(error
                    .because(format!("{} has a backlog of over {limit} bytes; let it catch up", slow.name)))
            }
            None => Ok(()),
        }
    }

    /// The end of the oldest ledgers up to `closed_end` that a subscription could skip, and still have `limit` bytes unacked.
    pub fn excess_end(&self, cursor: &Cursor, limit: u64, closed_end: Offset) -> Offset {
        let forgetful = probe::planted(probe::Bug::LimitCountsAcked).then(|| unacked_from(cursor.floor()));
        let cursor = forgetful.as_ref().unwrap_or(cursor);
        if self.feed.is_some() {
            return self.end_leaving(cursor, limit);
        }
        let links = self.entries.chain.links();
        let links = Vec::from_iter(
            links.within(links.partition_point(|link| link.end <= cursor.floor())..links.len()),
        );
        // A ledger's bytes include the chunks of messages that were never finished, and a chunked message's size is only
        // its producer's word. So where there are chunks, the ledgers and the sizes must both reach the limit.
        let has_chunks = self.producers.uploads.is_some();
        let mut left = 0;
        for (before, link) in links.iter().zip(links.iter().skip(1)).rev() {
            let bounds = self.sizes.bounds(cursor, &(before.end..link.end));
            let stored = link.bytes.saturating_sub(bounds.acked_max);
            left += if has_chunks { stored } else { stored.max(bounds.unacked_min) };
            if left >= limit {
                let by_sizes = if has_chunks { self.end_leaving(cursor, limit) } else { Offset::MAX };
                let latest = before.end.min(by_sizes).min(closed_end);
                return links.iter().rfind(|link| link.end <= latest).map_or(cursor.floor(), |link| link.end);
            }
        }
        cursor.floor()
    }

    /// The latest offset from which on `limit` bytes are unacked, by the sizes alone. A feed's ledgers say nothing of those.
    fn end_leaving(&self, cursor: &Cursor, limit: u64) -> Offset {
        let (mut enough, mut too_late) = (cursor.floor(), self.entries.chain.readable_end());
        while enough + 1 < too_late {
            let middle = enough.midpoint(too_late);
            if self.sizes.least_from(cursor, middle) >= limit {
                enough = middle;
            } else {
                too_late = middle;
            }
        }
        enough
    }

    /// Refuses to move a subscription back to `offset`, if its limits would at once drop what is there.
    pub fn check_rewind(
        &self,
        subscription: &Subscription,
        offset: Offset,
        retention: Retention,
        now: WallTime,
    ) -> Result<(), Refusal> {
        let offset = offset.max(self.entries.chain.start());
        let is_spared =
            !subscription.durable || (subscription.view().is_some() && self.keeps_keys(retention));
        let why = if is_spared || offset >= subscription.cursor.acked_end() {
            return Ok(());
        } else if let Some(ttl) = self.ttl_seconds.filter(|_| offset < self.expired_end(now)) {
            format!("have outlived the time to live of {ttl} s")
        } else if let Some(limit) = skipping_limit(retention).filter(|&it| offset < self.beyond_backlog(it)) {
            format!("lie beyond the backlog quota of {limit} bytes")
        } else {
            return Ok(());
        };
        Err(RefusalKind::NotAllowed.because(format!(
            "the messages there {why}, and would be dropped at once; go back less far, raise that, or use a reader"
        )))
    }
}

fn unacked_from(floor: Offset) -> Cursor {
    let mut cursor = Cursor::default();
    cursor.ack_before(floor);
    cursor
}

/// The size of a topic's open ledger, if it has been open too long for the age limit. One that a
/// subscription has not even reached would stay anyway.
pub fn overdue(
    topic: &Topic,
    retention: Retention,
    log: &impl Log,
    open_for: Duration,
    now: WallTime,
) -> u64 {
    let is_late = |age| open_for >= OPEN_FOR_MIN.max(Duration::from_secs(age) / 4);
    let is_reached = || released(topic, retention, now) > topic.entries.chain.closed_end(log);
    match topic.entries.chain.links().last() {
        Some(link) if link.is_open(log) && retention.age_seconds.is_some_and(is_late) && is_reached() => {
            link.bytes
        }
        Some(_) | None => 0,
    }
}

/// Where the topic may begin, if that is beyond its start.
pub fn expired_start(topic: &Topic, retention: Retention, now: WallTime) -> Offset {
    let limit = retention.age_seconds.map(|age| WallTime(now.0.saturating_sub(age.saturating_mul(1000))));
    let aged = limit.map_or(0, |limit| topic.entries.stored_before(limit, now));
    let chain = &topic.entries.chain;
    let aged = if aged > chain.start() { aged.min(released(topic, retention, now)) } else { 0 };
    let start_by = |wanted| topic.producers.uploads.as_ref().map_or(wanted, |it| it.start_by(wanted, chain));
    // A ledger that has expired as a whole goes whole or not at all, since a size limit says nothing of its parts.
    let whole = unwanted_end(topic, retention, now);
    start_by(aged).max(if start_by(whole) == whole { whole } else { 0 })
}

/// How many of a topic's oldest ledgers may go. A size limit never leaves less than the limit.
pub fn expired_links(topic: &Topic, retention: Retention, now: WallTime) -> usize {
    let chain = &topic.entries.chain;
    let released = released(topic, retention, now);
    let needed = topic
        .producers
        .uploads
        .as_ref()
        .map_or(released, |uploads| uploads.needed_from(released, topic.whole_end(), chain));
    let behind_start = chain.links().partition_point(|link| link.end <= chain.start());
    unwanted_links(topic, retention, needed, now).max(behind_start)
}

impl Topic {
    /// What must stay on the disks if all before `end` is let go. A message whose last chunk is left behind another
    /// needs its others, or readers would find a gap in its place.
    pub fn chunks_kept_from(&self, end: Offset) -> Offset {
        let start = end.max(self.entries.chain.start());
        let uploads = self.producers.uploads.as_ref();
        uploads.and_then(|uploads| uploads.first_straddling(start)).unwrap_or(end)
    }
}

/// The end of the ledgers that could go, but for the chunks in them of messages that end later.
pub fn unwanted_end(topic: &Topic, retention: Retention, now: WallTime) -> Offset {
    let unwanted = unwanted_links(topic, retention, released(topic, retention, now), now);
    unwanted.checked_sub(1).map_or(0, |last| topic.entries.chain.links().at(last).end)
}

fn unwanted_links(topic: &Topic, retention: Retention, released: Offset, now: WallTime) -> usize {
    let mut left = topic.entries.chain.bytes_from(0);
    let may_go = |link: &Link| {
        left -= link.bytes;
        let age = now.0.saturating_sub(link.newest.0) / 1000;
        let unwanted = retention.age_seconds.is_some_and(|limit| age >= limit)
            || retention.bytes.is_some_and(|limit| left >= limit);
        unwanted && (link.end <= released || probe::planted(probe::Bug::TrimUnacked))
    };
    topic.entries.chain.links().iter().take_while(may_go).count()
}

/// Whether one ledger alone is over a size limit, so that only a roll lets any of it go.
pub fn is_outgrown(open: &Link, retention: Retention) -> bool {
    [retention.bytes, skipping_limit(retention)]
        .into_iter()
        .flatten()
        .any(|limit| open.bytes > limit.max(ROLL_BYTES_MIN))
}

/// No subscription holds on to anything before this. A reader holds on to no more than a durable one could.
pub fn released(topic: &Topic, retention: Retention, now: WallTime) -> Offset {
    let beyond_backlog = skipping_limit(retention).map_or(0, |limit| topic.beyond_backlog(limit));
    let expired_end = topic.expired_end(now);
    let floors = topic.subscriptions.iter().map(|each| held_from(topic, each, retention, expired_end));
    let awaited = topic.places.awaited().map(|place| {
        let is_owed = place.view.as_deref().is_some_and(|&view| topic.owes_deletion(view, place.floor));
        let may_expire = !is_owed && may_be_outlived(topic, place.view.is_some(), retention);
        place.floor.max(beyond_backlog).max(if may_expire { expired_end } else { 0 })
    });
    let keeps_keys = topic.keeps_keys(retention) && !probe::planted(probe::Bug::RetentionPassesHorizon);
    floors
        .chain(awaited)
        .chain(keeps_keys.then(|| topic.uncompacted_from()))
        .chain(released_by_feed(topic))
        .fold(topic.entries.chain.readable_end(), Offset::min)
}

/// The first entry that a subscription holds on to. No limit moves the cursor of a reader or a view, so here they apply.
fn held_from(
    topic: &Topic,
    subscription: &Subscription,
    retention: Retention,
    expired_end: Offset,
) -> Offset {
    let (floor, cursor) = (topic.log_floor_of(subscription), &subscription.cursor);
    if subscription.durable && !(subscription.view().is_some() && topic.keeps_keys(retention)) {
        return floor;
    }
    // A running client only logs that it is refused, so its view is not ended for being slow.
    let is_in_use = !subscription.consumers.is_empty() || subscription.expected_clients.awaits_any();
    let is_owed = || {
        !may_be_outlived(topic, subscription.view().is_some(), retention)
            || topic.owes_deletion_to(subscription)
    };
    let expired_end = if is_in_use && is_owed() { 0 } else { expired_end };
    let excess_end =
        skipping_limit(retention).map_or(0, |limit| topic.excess_end(cursor, limit, Offset::MAX));
    let beyond_limits = excess_end.max(expired_end);
    if beyond_limits > cursor.next_unacked(floor) { beyond_limits } else { floor }
}

/// Whether a time to live lets retention pass a reader. A view is then given a newer table, but another would miss messages.
fn may_be_outlived(topic: &Topic, is_view: bool, retention: Retention) -> bool {
    !topic.is_persistent || (is_view && topic.keeps_keys(retention))
}

/// A deleted topic no longer knows which of its chunks belong together, so it keeps all its entries or none.
fn released_by_feed(topic: &Topic) -> Option<Offset> {
    let released = topic.source.as_ref()?.released();
    match topic.life {
        Life::Live => Some(released).filter(|_| !probe::planted(probe::Bug::SourceIgnoresFeed)),
        _ if released >= topic.entries.chain.stored_end() => None,
        _ => Some(0).filter(|_| !probe::planted(probe::Bug::DeletedSourceIgnoresFeed)),
    }
}
