//! Applying a topic's time to live, backlog limit and retention.
//!
//! A trim is recorded in the same commit as the cursors and the checkpoint that allow it, and the
//! ledgers are deleted only once that is confirmed. So no successor can need what is gone.

use ledger::LedgerId;
use ledger::log::Log;
use records::{LimitKinds, Retention};

use super::{detach, feed, feed_life, held_digests, pages, peek, read_entries};
use crate::api::{DropReason, Events, Refusal, RefusalKind};
use crate::entries::{LedgerStart, Offset};
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{EntriesRecord, Record};
use crate::subscription::Subscription;
use crate::topic::{
    Topic, expired_links, expired_start, is_outgrown, released, skipping_limit, unwanted_end,
};

/// Lets the shard remember the lane's limits, so that it would know a store that has gone back to older ones.
#[inline]
pub fn note_limits(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    let lease = &mut cx.shared.policies.lease;
    if shard.limits_noted.is_some_and(|seen| lease.advance(seen).is_none()) {
        return;
    }
    let Some(first) = shard.table.iter_mut().next() else { return };
    if let Some(version) = lease.advance(first.limits_seen) {
        first.limits_seen = Some(version);
        shard.writer.record(first.ledger, &Record::LimitsSeen(version), cx.now);
    }
    shard.limits_noted = Some(first.limits_seen);
}

/// Whether the topic's limits are known to hold now. Nobody can change those of a non-persistent one.
pub fn may_drop(shard: &Shard, ledger: LedgerId, cx: &Context<impl Log, impl Events>) -> bool {
    cx.shared.policies.lease.allows(shard.table.limits_seen(), cx.now)
        || !shard.table[ledger].name.is_persistent()
}

/// Acks what has expired, also where no consumer is attached.
pub fn apply_ttl(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let end = shard.table[ledger].expired_end(cx.now.wall);
    drop_unacked(shard, ledger, DropReason::Expired, |_, each| if each.obeys_ttl() { end } else { 0 }, cx);
}

/// Has each subscription ack everything before the offset that `end_of` gives it, and counts what that drops.
/// No unacked message may go in any other way.
pub fn drop_unacked(
    shard: &mut Shard,
    ledger: LedgerId,
    reason: DropReason,
    end_of: impl Fn(&Topic, &Subscription) -> Offset,
    cx: &mut Context<impl Log, impl Events>,
) {
    let is_a_limits = matches!(reason, DropReason::Expired | DropReason::BacklogLimit);
    assert!(!is_a_limits || may_drop(shard, ledger, cx), "only a limit that holds now drops anything");
    for index in 0..shard.table[ledger].subscriptions.len() {
        let topic = &mut shard.table[ledger];
        let end = end_of(topic, &topic.subscriptions[index]).min(topic.entries.chain.readable_end());
        // A view that lacked one message would be wrong for good. Only retention overtakes it.
        let is_spared = reason != DropReason::Skipped
            && topic.subscriptions[index].view().is_some()
            && topic.keeps_keys_under(&cx.shared.policies);
        let subscription = &topic.subscriptions[index];
        if subscription.cursor.floor() < end && !is_spared {
            if reason == DropReason::BacklogLimit {
                probe::reached("retention: the backlog limit drops unacked entries");
            }
            let loss = topic.loss_in(subscription, &(subscription.cursor.floor()..end));
            let subscription = &mut topic.subscriptions[index];
            subscription.drop_before(end, (reason, loss), &topic.name, cx.shared, cx.now.time);
            shard.writer.touch(ledger, cx.now);
            shard.agenda.wake(ledger);
        }
        if reason == DropReason::Skipped {
            let id = shard.table[ledger].subscriptions[index].id;
            super::prepared::on_skip(shard, SubscriptionKey { ledger, id }, end, cx.now);
        }
    }
}

/// Makes lagging subscriptions skip entries, or evicts the producers, as the policy says.
pub fn limit_backlog(
    shard: &mut Shard,
    ledger: LedgerId,
    retention: Retention,
    cx: &mut Context<impl Log, impl Events>,
) {
    if let Some(limit) = skipping_limit(retention) {
        skip_backlog(shard, ledger, limit, cx);
    } else if shard.table[ledger].check_backlog(retention, cx.now.wall).is_err() {
        for ledger in shard.table.sources_of(ledger).into_iter().chain([ledger]) {
            detach::evict_producers(shard, ledger, cx);
        }
    }
}

/// Acks whole closed ledgers. Readers are spared: they may see whatever the retention keeps.
fn skip_backlog(shard: &mut Shard, ledger: LedgerId, limit: u64, cx: &mut Context<impl Log, impl Events>) {
    let closed_end = shard.table[ledger].entries.chain.closed_end(cx.log);
    let end_of = |topic: &Topic, each: &Subscription| {
        if each.durable { topic.excess_end(&each.cursor, limit, closed_end) } else { 0 }
    };
    drop_unacked(shard, ledger, DropReason::BacklogLimit, end_of, cx);
}

/// Moves the topic's start past what may go, and trims the closed ledgers before it. Returns the size of the open one if
/// that would go too, once closed.
pub fn apply_retention(
    shard: &mut Shard,
    ledger: LedgerId,
    retention: Retention,
    cx: &mut Context<impl Log, impl Events>,
) -> u64 {
    feed_life::review(shard, ledger, cx);
    let start_before = shard.table[ledger].entries.chain.start();
    tidy_uploads(shard, ledger, retention, cx);
    let start = expired_start(&shard.table[ledger], retention, cx.now.wall);
    move_start(shard, ledger, start, cx);
    let topic = &shard.table[ledger];
    let links = topic.entries.chain.links();
    let expired = expired_links(topic, retention, cx.now.wall);
    let closed = links.partition_point(|link| !link.is_open(cx.log)).min(expired);
    let open = links.last().filter(|link| link.is_open(cx.log));
    let wants_roll = closed < expired || open.is_some_and(|open| is_outgrown(&open, retention));
    let expired_bytes = open.filter(|_| wants_roll).map_or(0, |open| open.bytes.max(1));
    if let Some(unwanted) = topic.entries.chain.base_without(closed, cx.log) {
        let kept_from = topic.chunks_kept_from(unwanted.offset);
        let deleted = links.partition_point(|link| link.end <= kept_from).min(closed);
        if let Some(base) = topic.entries.chain.base_without(deleted, cx.log) {
            trim(shard, ledger, base, cx);
        }
        move_start(shard, ledger, unwanted.offset, cx);
    }
    let topic = &shard.table[ledger];
    if let Some(source) = topic.source.as_ref().filter(|_| topic.entries.chain.start() > start_before) {
        feed::end::review(shard, source.feed, cx);
    }
    expired_bytes
}

/// Has a topic begin at `wanted`, whatever its retention. What anybody has yet to read stays, and then this fails.
pub fn delete_before(
    shard: &mut Shard,
    ledger: LedgerId,
    wanted: Offset,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Refusal> {
    let topic = &shard.table[ledger];
    // A time to live ends some readers' holds, and no other limit is asked.
    if topic.ttl_seconds.is_some() && !may_drop(shard, ledger, cx) {
        return Err(RefusalKind::TryAgain.because("the topic's limits are not confirmed"));
    }
    let retention = cx.shared.policies.retention_of(&topic.name).unwrap_or_default();
    let retention = retention.without(LimitKinds::ALL).in_force();
    let released = if probe::planted(probe::Bug::DeletionPassesHolds) {
        wanted
    } else {
        released(topic, retention, cx.now.wall)
    };
    let (chain, free) = (&topic.entries.chain, wanted.min(released));
    let start = topic.producers.uploads.as_ref().map_or(free, |uploads| uploads.start_by(free, chain));
    let (start_before, feed) = (chain.start(), topic.source.as_ref().map(|source| source.feed));
    move_start(shard, ledger, start, cx);
    if let Some(feed) = feed.filter(|_| start > start_before) {
        feed::end::review(shard, feed, cx);
    }
    let reason = "a group, a subscription or a consumer has yet to read some of those records";
    if start.max(start_before) >= wanted { Ok(()) } else { Err(RefusalKind::NotAllowed.because(reason)) }
}

/// Whether [`delete_before`] may have left ledgers to trim, which must go even if the topic has no limits.
pub fn has_deleted_records(topic: &Topic) -> bool {
    let chain = &topic.entries.chain;
    topic.entries.indices.is_some() && topic.feed.is_none() && chain.start() > chain.base().offset
}

fn move_start(shard: &mut Shard, ledger: LedgerId, start: Offset, cx: &mut Context<impl Log, impl Events>) {
    if start > shard.table[ledger].entries.chain.start() {
        probe::reached("retention: a topic's start moves");
        let_go_before(shard, ledger, start, cx);
        shard.table[ledger].entries.chain.start_at(start);
        shard.writer.record(ledger, &Record::Entries(EntriesRecord::StartsAt(start)), cx.now);
    }
}

/// Trims a shelf's closed ledgers before `start`. Returns about how many bytes of its open one lie before that.
pub fn trim_before(
    shard: &mut Shard,
    shelf: LedgerId,
    start: Offset,
    cx: &mut Context<impl Log, impl Events>,
) -> u64 {
    let chain = &shard.table[shelf].entries.chain;
    let open_bytes = chain.bytes_from(chain.closed_end(cx.log)).saturating_sub(chain.bytes_from(start));
    let unwanted = chain.links().partition_point(|link| link.end <= start && !link.is_open(cx.log));
    if let Some(base) = chain.base_without(unwanted, cx.log) {
        trim(shard, shelf, base, cx);
    }
    open_bytes
}

/// A chunked message whose last chunk never comes must not hold up the retention for good.
fn tidy_uploads(
    shard: &mut Shard,
    ledger: LedgerId,
    retention: Retention,
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &mut shard.table[ledger];
    if topic.producers.uploads.is_none() {
        return;
    }
    if topic.feed.is_some() && !probe::planted(probe::Bug::FeedGivesUpChunksFirst) {
        return follow_uploads(shard, ledger, cx);
    }
    let unwanted_end = unwanted_end(topic, retention, cx.now.wall);
    let uploads = topic.producers.uploads.get_or_insert_default();
    if uploads.tidy(&topic.entries.chain, unwanted_end, &cx.shared.tuning, cx.now.time) {
        shard.writer.touch(ledger, cx.now);
    }
    topic.settle_uploads(&mut cx.shared.budgets);
}

fn follow_uploads(shard: &mut Shard, feed: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let Some(mut uploads) = shard.table[feed].producers.uploads.take() else { return };
    let sources = || shard.table.sources_of(feed).into_iter().map(|ledger| &shard.table[ledger]);
    // What awaits its pointer may be a last chunk, whose upload only the feed still has.
    let is_fed =
        |it: &Topic| it.source.as_ref().is_some_and(|source| source.fed_end >= it.entries.chain.stored_end());
    let theirs: Vec<_> = sources()
        .filter_map(|source| Some((source.producers.uploads.as_deref()?, &source.entries.chain)))
        .collect();
    if sources().all(is_fed) && uploads.follow(&shard.table[feed].entries.chain, &theirs) {
        shard.writer.touch(feed, cx.now);
    }
    shard.table[feed].producers.uploads = Some(uploads);
    shard.table[feed].settle_uploads(&mut cx.shared.budgets);
}

/// Sees to it that no subscription needs an entry before `start`, and that the next commit says so.
fn let_go_before(
    shard: &mut Shard,
    ledger: LedgerId,
    start: Offset,
    cx: &mut Context<impl Log, impl Events>,
) {
    for key in super::views::on_log_trimmed(shard, ledger, start, cx.now) {
        detach::evict_consumers(shard, key, cx);
    }
    // A reader may be behind, if it is beyond the time to live or the backlog limit.
    drop_unacked(shard, ledger, DropReason::Retention, |_, _| start, cx);
    for fetcher in shard.table[ledger].fetchers_mut() {
        fetcher.cancel_before(ledger, start, &mut shard.reads, cx);
    }
    shard.agenda.wake(ledger);
    shard.writer.touch(ledger, cx.now);
}

fn trim(shard: &mut Shard, ledger: LedgerId, start: LedgerStart, cx: &mut Context<impl Log, impl Events>) {
    probe::reached("retention: a chain is trimmed");
    let_go_before(shard, ledger, start.offset, cx);
    let topic = &mut shard.table[ledger];
    let owes_receipts = !shard.receipts.is_empty();
    let first_owed = || {
        let actions = shard.pending.actions().chain(shard.receipts.postponed()).take_while(|_| owes_receipts);
        actions.filter_map(|action| action.receipt_in(ledger)).min()
    };
    topic.producers.names.keep_ids(&topic.entries.chain, start.offset, owes_receipts, first_owed);
    if let Some(record) = topic.producers.names.bygone.save() {
        shard.writer.record(ledger, &record, cx.now);
    }
    topic.entries.chain.trim(start);
    shard.writer.record(ledger, &Record::trimmed(start), cx.now);
    shard.writer.release_closed(cx.log);
    peek::cancel_peeks(shard, ledger, cx);
    held_digests::on_trimmed(shard, ledger, cx);
    pages::start_over(shard, ledger, cx.log);
    feed::end::on_trimmed(shard, ledger, cx);
    for gather in feed::resolve::cancel_gathers(shard, ledger, cx.log) {
        if let Some((id, read, fetched)) = feed::resolve::on_gathered(shard, gather, Vec::new(), cx.log) {
            read_entries::hand_over(shard, id, &read, fetched, cx);
        }
    }
    shard.writer.when_durable(Action::Trim { ledger, keep_from: start });
}
