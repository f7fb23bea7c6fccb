//! Giving the topics that are awake a round of dispatch, and taking cached entries back from stalled consumers.

use std::time::Duration;

use ledger::log::Log;
use ledger::{LedgerId, Time};

use super::{quiet_eviction, retention, seek};
use crate::api::Events;
use crate::compaction::FirstChunks;
use crate::cursor::Cursor;
use crate::settings::{READ_BUDGET_POLL, SWEEP_INTERVAL};
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::subscription::Round;
use crate::topic::{Intake, Topic};

/// A topic gets this many steps even when its namespace has had its share, so that its neighbours cannot starve it.
const STEPS_MIN: usize = 64;
/// If more topics have been woken together, the first have left the core's cache by the time that they are served.
const TOPICS_CACHED: usize = 48;

/// Serves every topic that is awake. A search that finishes wakes its topic again.
pub fn deliver(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    let has_left_cache = shard.agenda.awake().len() > TOPICS_CACHED;
    let mut prefetched = 0;
    while shard.agenda.is_any_awake() {
        if has_left_cache && prefetched == 0 {
            prefetched = shard.table.prefetch_deliveries(shard.agenda.awake());
        }
        prefetched = prefetched.saturating_sub(1);
        let Some(ledger) = shard.agenda.next_awake() else { break };
        quiet_eviction::finish_if_due(shard, ledger, cx);
        serve_topic(shard, ledger, cx);
    }
}

fn serve_topic(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    shard.table[ledger].review_policies(&cx.shared.policies);
    let may_expire = shard.table[ledger].ttl_seconds.is_some() && retention::may_drop(shard, ledger, cx);
    if may_expire {
        retention::apply_ttl(shard, ledger, cx);
    }
    let (topic, others) = shard.table.with_others(ledger);
    let expired_end = topic.expired_end(cx.now.wall);
    let (shelves, mut work) = topic.compaction.as_deref_mut().map(|own| own.split(&others)).unzip();
    let steps_min = STEPS_MIN.min(cx.shared.tuning.budgets.steps_per_turn).max(1);
    let messages_before = cx.shared.stats.delivered_messages;
    let bytes_before = cx.shared.stats.delivered_bytes;
    let mut round = Round {
        shard: shard.id,
        ledger,
        name: &topic.name,
        chain: &topic.entries.chain,
        tail: &topic.entries.tail,
        void: topic.withheld.as_ref().map(|withheld| withheld.void()),
        timeline: &topic.entries.timeline,
        feed: topic.feed.as_deref(),
        shelves,
        ttl: topic.ttl_seconds.map(Duration::from_secs),
        expired_end,
        may_expire,
        is_persistent: topic.is_persistent,
        is_moving: shard.is_moving,
        steps_max: cx.shared.budgets.effort.left(|| topic.name.namespace(), cx.now.time).max(steps_min),
        pending: &mut shard.pending,
        reads: &mut shard.reads,
        cx,
        alarm: Time::NEVER,
        deliveries: 0,
        is_unsaved: false,
        passed_chunk: None,
        chunks_from: topic
            .producers
            .uploads
            .as_ref()
            .map_or(0, |uploads| uploads.chunks_from(&topic.entries.chain)),
        has_full_window: false,
        backlog: 0,
        steps: 0,
        delivered_messages_max: u64::MAX,
        delivered_bytes_max: u64::MAX,
    };
    let mut found = Vec::new();
    let oldest_wanted = topic.subscriptions.dispatch(&mut round, &mut found);
    let plan = |start| {
        let first_upload = topic.producers.uploads.as_ref().and_then(|uploads| uploads.first_unfinished());
        let messages = topic.sizes.unacked_in(&Cursor::default(), &(start..topic.sizes.end())).messages;
        let straddling = topic.producers.uploads.as_ref().and_then(|uploads| uploads.first_straddling(start));
        let straddling = straddling.map_or(start, |first| first.min(start));
        (messages, FirstChunks { straddling, unfinished: first_upload.unwrap_or(u64::MAX) })
    };
    let new_table = work.as_mut().and_then(|work| work.advance(plan, &mut round));
    let lacks_shelf = work.is_some_and(|work| work.lacks_shelf());
    let Round { alarm, deliveries, is_unsaved, passed_chunk, steps, steps_max, .. } = round;
    if let Some(offset) = passed_chunk {
        topic.producers.uploads.get_or_insert_default().note_passed(offset, &topic.entries.chain);
    }
    cx.shared.budgets.effort.spend(|| topic.name.namespace(), steps);
    if topic.producers.intake == Intake::Closed {
        topic.subscriptions.announce_end(topic.entries.chain.stored_end(), cx.events);
    }
    if is_unsaved {
        shard.writer.touch(ledger, cx.now);
    }
    shard.load.deliveries += deliveries;
    topic.meter.totals.messages_out += cx.shared.stats.delivered_messages - messages_before;
    topic.meter.totals.bytes_out += cx.shared.stats.delivered_bytes - bytes_before;
    shard.agenda.set_alarm(ledger, alarm);
    if cx.shared.do_windows_block_reads() {
        shard.agenda.set_alarm(ledger, yield_windows(topic, steps < steps_max, cx));
    }

    let cached = &mut cx.shared.stats.tail_cache_bytes;
    let first_cached = topic.entries.tail.first();
    topic.entries.trim_tail(oldest_wanted, cached, cx.shared.tuning.tail_cache_bytes);
    if topic.has_cached_entries() {
        shard.agenda.sweep_by(ledger, cx.now.time + SWEEP_INTERVAL);
        if deliveries > 0 {
            topic.entries.tail.note_progress(first_cached);
        }
    }
    if let Some((table, deletions)) = new_table {
        super::compaction::put_in_force(shard, ledger, table, deletions, cx);
    } else if lacks_shelf {
        super::compaction::find_shelf(shard, ledger, cx);
    }
    for (id, offset) in found {
        // A search's reads teach the topic no sizes, which acks need. So what is delivered is read again.
        if let Some(subscription) = shard.table[ledger].subscriptions.with_id(id).filter(|it| it.durable) {
            subscription.dispatcher.fetcher().drop_entries(&mut cx.shared.stats.read_bytes);
        }
        seek::finish_search(shard, SubscriptionKey { ledger, id }, offset, cx);
    }
}

/// Gives up what a topic has read and cannot send yet, if another read waits for that room. Returns when to look again.
///
/// The windows of the topics that do not look hold too little to block a read, or their last rounds would have come here.
#[cold]
fn yield_windows(
    topic: &mut Topic,
    has_sent_all_it_can: bool,
    cx: &mut Context<impl Log, impl Events>,
) -> Time {
    if !topic.fetchers().any(|fetcher| fetcher.holds_entries()) {
        return Time::NEVER;
    }
    if !has_sent_all_it_can || cx.shared.read_wait(cx.now.time).is_none() {
        return cx.now.time + READ_BUDGET_POLL;
    }
    probe::reached("dispatch: an idle window makes room for a read");
    for fetcher in topic.fetchers_mut() {
        fetcher.drop_entries(&mut cx.shared.stats.read_bytes);
        fetcher.window.shrink();
    }
    Time::NEVER
}

/// Takes memory back from consumers that have stalled, so that they cannot starve the others.
pub fn sweep(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    let budget_is_tight = cx.shared.are_reads_tight();
    let stats = &mut cx.shared.stats;
    for ledger in shard.agenda.take_sweep() {
        let topic = &mut shard.table[ledger];
        let has_room = stats.tail_cache_bytes <= cx.shared.tuning.tail_cache_bytes / 2;
        topic.entries.tail.sweep_tail(has_room, &mut stats.tail_cache_bytes);
        for fetcher in topic.fetchers_mut() {
            fetcher.sweep(budget_is_tight, &mut stats.read_bytes);
        }
        if topic.has_cached_entries() {
            shard.agenda.sweep_by(ledger, cx.now.time + SWEEP_INTERVAL);
        }
    }
}
