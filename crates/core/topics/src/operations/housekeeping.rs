//! Looking over a shard's topics every few seconds, to let go of old ledgers, producer names and lost readers.
//!
//! A *look* visits a slice of the topics at a time, since all of a large shard's would hold up the lane's messages.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ledger::archive::Order;
use ledger::log::Log;
use ledger::{GenerationId, LedgerId, ShardId, Time};
use records::{LimitKinds, Retention};

use super::census::Count;
use super::{create, devices, merges, pages, readers, retention, watches};
use crate::api::Events;
use crate::deduplication::Elapsed;
use crate::deduplication::Memory;
use crate::settings::{TIMER_RESOLUTION, TopicTuning};
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{EntriesRecord, Record};
use crate::topic::{Life, ROLL_BYTES_MIN, overdue};

/// A shard may roll this many times in a row for less than [`ROLL_BYTES_MIN`].
const SMALL_ROLLS_BURST: u32 = 4;
/// So many ledger ids of deleted topics may wait for a roll and a snapshot at nobody's cost. Beyond that the shard brings
/// those about, and meanwhile the namespaces go on paying.
const HELD_LEDGERS_MAX: usize = 128;
/// What it costs to review a name, if that has it forgotten.
const STEPS_PER_NAME: usize = 4;
/// A slice has one topic for so many of a turn's steps. Loading is urgent, but a look must not be noticed at all.
const STEPS_PER_TOPIC: usize = 800;
/// A look's slices are spread over one part in so many of its interval.
const INTERVAL_PARTS: u32 = 4;

/// Spaces out the rolls that would free next to nothing. Each leaves a record in etcd and a ledger in every busy topic
/// of the shard, for as long as any of those is retained. One byte every few seconds must not buy that.
#[derive(Debug, Default)]
struct SmallRolls {
    /// When those so far would have been made, had they been evenly spaced.
    paid_at: Time,
    /// The generation whose roll was last counted. Housekeeping asks again at each look until that roll has come.
    paid_for: GenerationId,
}

impl SmallRolls {
    /// Whether the `open` generation may roll `now`. If so, that is counted once.
    fn admit(&mut self, open: GenerationId, now: Time, interval: Duration) -> bool {
        let paid_at = self.paid_at.max(now) + interval;
        if self.paid_for != open && paid_at <= now + interval * SMALL_ROLLS_BURST {
            *self = Self { paid_at, paid_for: open };
        }
        self.paid_for == open
    }
}

/// Knows when the next look is due, and for how long the shard's generation has been open.
#[derive(Debug)]
pub struct Housekeeper {
    due_at: Time,
    last_at: Time,
    /// The open generation, and when housekeeping first saw it.
    opened: (GenerationId, Time),
    small_rolls: SmallRolls,
    look: Option<Box<Look>>,
    /// The topics whose names the last look has yet to finish with, and when it last worked at them.
    unreviewed: VecDeque<LedgerId>,
    reviewed_at: Time,
}

/// A look that has topics left to visit.
#[derive(Debug)]
struct Look {
    /// How many it has visited, and when it goes on.
    visited: usize,
    resume_at: Time,
    between: Elapsed,
    count: Count,
    /// What only a roll of the open generation can free, and what waits too long for one.
    expired_bytes: u64,
    overdue_bytes: u64,
    /// The topics that may have pages to forget.
    paged: Vec<LedgerId>,
    /// The deleted topics without entries, each with the last generation whose state may name it.
    emptied: Vec<(LedgerId, GenerationId)>,
}

impl Housekeeper {
    pub fn new(now: Time) -> Self {
        Self {
            due_at: now,
            last_at: now,
            opened: Default::default(),
            small_rolls: SmallRolls::default(),
            look: None,
            unreviewed: VecDeque::new(),
            reviewed_at: now,
        }
    }

    pub fn deadline(&self) -> Time {
        match &self.look {
            _ if !self.unreviewed.is_empty() => self.reviewed_at + TIMER_RESOLUTION,
            Some(look) => look.resume_at,
            None => self.due_at,
        }
    }

    /// Begins a look, or goes on with its topics or their names. Call it at the deadline.
    pub fn run(&mut self, shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
        let since_end = cx.now.time - std::mem::replace(&mut self.reviewed_at, cx.now.time);
        let granted = cx.shared.steps_left(cx.now.time).div_ceil(STEPS_PER_NAME);
        let mut quota = granted;
        if self.look.is_none() && self.unreviewed.is_empty() {
            self.begin_look(shard, since_end, cx);
        }
        while self.unreviewed.front().is_some_and(|&ledger| review_names(shard, ledger, &mut quota, cx)) {
            self.unreviewed.pop_front();
        }
        if let Some(look) = self.look.take_if(|look| look.resume_at <= cx.now.time) {
            self.visit_slice(look, shard, &mut quota, cx);
        }
        cx.shared.spend((granted - quota) * STEPS_PER_NAME);
    }

    fn begin_look(
        &mut self,
        shard: &mut Shard,
        since_end: Duration,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        self.due_at = cx.now.time + interval_of(shard.id, &cx.shared.tuning);
        let since_start = cx.now.time - std::mem::replace(&mut self.last_at, cx.now.time);
        shard.shrink();
        cx.log.expect_reads(if shard.table.feeds().next().is_some() { Order::Time } else { Order::Ledgers });
        self.look = Some(Box::new(Look {
            visited: 0,
            resume_at: cx.now.time,
            between: Elapsed { since_start, since_end },
            count: Count::begin(shard.id, since_start, cx.shared),
            expired_bytes: 0,
            overdue_bytes: 0,
            emptied: Vec::new(),
            paged: Vec::new(),
        }));
    }

    /// A slice that is late is larger, so that long turns do not make a look last longer.
    fn visit_slice(
        &mut self,
        mut look: Box<Look>,
        shard: &mut Shard,
        quota: &mut usize,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        if self.opened.0 != cx.log.open_generation() {
            look.expired_bytes = 0;
            look.overdue_bytes = 0;
        }
        let open_for = self.open_for(shard.id, cx);
        let (topics, length) = (shard.table.len(), (self.due_at - self.last_at) / INTERVAL_PARTS);
        let due = (topics as f64 * (cx.now.time - self.last_at).div_duration_f64(length).min(1.0)) as usize;
        let slice = cx.shared.tuning.load_steps_per_turn.div_ceil(STEPS_PER_TOPIC);
        let end = topics.min(due.max(look.visited) + slice.max(1));
        while look.visited < end {
            look.visited += 1;
            self.visit(LedgerId(look.visited as u32), &mut look, open_for, shard, quota, cx);
        }
        if end == topics {
            return self.finish_look(*look, shard, cx);
        }
        probe::reached("housekeeping: a look takes another turn");
        look.resume_at =
            (self.last_at + length * end as u32 / topics as u32).max(cx.now.time + TIMER_RESOLUTION);
        self.look = Some(look);
    }

    fn visit(
        &mut self,
        ledger: LedgerId,
        look: &mut Look,
        open_for: Duration,
        shard: &mut Shard,
        quota: &mut usize,
        cx: &mut Context<impl Log, impl Events>,
    ) {
        shard.table.prefetch_for_walk(ledger);
        let topic = &mut shard.table[ledger];
        topic.entries.shrink(cx.now.wall);
        topic.tidy_withheld();
        if let Some(indices) = &mut topic.entries.indices {
            // Kafka's producers go in steps, so room must be left for one more.
            let memory = Memory::of(indices.account(), &cx.shared.tuning).of_leftovers;
            indices.age(look.between.since_start, memory);
            indices.settle(|| cx.shared.budgets.fixed.account(topic.name.namespace()).charge(0));
        }
        look.paged.extend(topic.entries.chain.has_spare_pages().then_some(ledger));
        topic.subscriptions.shrink(topic.entries.tail.first().unwrap_or(topic.entries.chain.stored_end()));
        let policy = cx.shared.policies.retention_of(&topic.name);
        if topic.tidy_sizes(policy) {
            shard.writer.touch(ledger, cx.now);
        }
        if topic.life == Life::Deleted {
            let named_until = *topic.named_until.get_or_insert_with(|| {
                let last = shard.writer.last_generation();
                shard.writer.record(ledger, &Record::Entries(EntriesRecord::NamedUntil(last)), cx.now);
                last
            });
            look.emptied.extend(topic.entries.chain.links().is_empty().then_some((ledger, named_until)));
        }
        if topic.life == Life::Shelf {
            return;
        } else if topic.life != Life::Live {
            look.expired_bytes += clear_away(shard, ledger, cx);
            return;
        }
        topic.review_policies(&cx.shared.policies);
        if topic.all_expected_clients().map(|each| each.expire(cx.now.time)).filter(|&did| did).count() > 0 {
            shard.writer.touch(ledger, cx.now);
        }
        drop_lost_readers(shard, ledger, cx);
        readers::review(shard, ledger, look.between.since_start, cx);
        watches::review(shard, ledger, cx);
        devices::review(shard, ledger, cx);
        super::groups::review(shard, ledger, cx);
        super::held_digests::seek(shard, ledger, None, cx);
        save_postponed(shard, ledger, cx);
        look.expired_bytes += super::compaction::review(shard, ledger, policy, cx);
        let topic = &mut shard.table[ledger];
        topic.producers.names.begin_review(look.between, topic.entries.chain.stored_end(), &cx.shared.tuning);
        if !review_names(shard, ledger, quota, cx) {
            self.unreviewed.push_back(ledger);
        }
        if let Some(policy) = policy.filter(|_| !retention::may_drop(shard, ledger, cx)) {
            retention::limit_backlog(shard, ledger, policy.without(LimitKinds::ALL).in_force(), cx);
        } else if let Some(policy) = policy {
            retention::apply_ttl(shard, ledger, cx);
            retention::limit_backlog(shard, ledger, policy, cx);
            look.expired_bytes += retention::apply_retention(shard, ledger, policy, cx);
            look.overdue_bytes += overdue(&shard.table[ledger], policy, cx.log, open_for, cx.now.wall);
        } else if retention::has_deleted_records(&shard.table[ledger]) {
            look.expired_bytes += retention::apply_retention(shard, ledger, Default::default(), cx);
        }
        look.count.visit(&mut shard.table[ledger], cx.now.wall, cx.shared);
    }

    fn finish_look(&mut self, look: Look, shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
        let Look { count, emptied, paged, expired_bytes, overdue_bytes, .. } = look;
        count.finish(shard, cx.shared);
        free_ledgers(shard, emptied, cx);
        pages::tidy(shard, paged, cx);
        merges::make_way(shard, cx);
        let is_worth_it = expired_bytes.max(overdue_bytes) >= ROLL_BYTES_MIN;
        let interval = Duration::from_secs(cx.shared.tuning.small_roll_seconds);
        if is_worth_it || (expired_bytes > 0 && self.small_rolls.admit(self.opened.0, cx.now.time, interval))
        {
            probe::reached("retention: asks for a roll");
            cx.log.request_roll();
        }
    }

    /// Overstated by up to a half, differently for each shard, so that shards do not roll in step.
    fn open_for(&mut self, shard: ShardId, cx: &Context<impl Log, impl Events>) -> Duration {
        if self.opened.0 != cx.log.open_generation() {
            self.opened = (cx.log.open_generation(), cx.now.time);
        }
        (cx.now.time - self.opened.1) * (64 + shard.0 % 32) / 64
    }
}

/// Up to a sixteenth shorter than is set, differently for each shard. Shards that were opened together would otherwise
/// always be looked over in the same few turns, and hold up their lane's messages.
fn interval_of(shard: ShardId, tuning: &TopicTuning) -> Duration {
    let interval = Duration::from_millis(tuning.retention_interval_millis.max(1));
    let scattered = shard.0.wrapping_mul(0x9e37_79b9) >> 24;
    interval - interval * scattered / (16 << 8)
}

/// Lets fingerprints and producer names go, as far as the `quota` of names lasts. Returns whether the topic is done.
fn review_names(
    shard: &mut Shard,
    ledger: LedgerId,
    quota: &mut usize,
    cx: &mut Context<impl Log, impl Events>,
) -> bool {
    if shard.table[ledger].life != Life::Live {
        return true;
    }
    super::rule::tidy(shard, ledger, cx);
    let (topic, shared) = (&mut shard.table[ledger], &mut *cx.shared);
    let (rule, attached) = (topic.producers.rule(), topic.producers.count());
    let names = &mut topic.producers.names;
    let expired = names.review(quota, rule, &shared.tuning, &mut shared.connections, cx.events);
    shared.stats.fingerprints_expired += expired.all;
    shared.stats.fingerprints_expired_early += expired.early;
    if names.len() > attached {
        shard.writer.note_ageing(cx.now.time);
    }
    if names.has_changes() {
        shard.writer.touch(ledger, cx.now);
    }
    !names.is_under_review()
}

/// Trims a deleted topic's chain until nothing is left. Returns how many of its bytes only a roll can free.
fn clear_away(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) -> u64 {
    retention::apply_retention(shard, ledger, Retention { age_seconds: Some(0), ..Retention::default() }, cx)
}

/// Frees the ledger ids of these deleted topics, whose chains are empty, once nothing that is stored speaks of them. A
/// salvage might otherwise put the old name over a new topic's messages, or the new name over the old ones.
fn free_ledgers(
    shard: &mut Shard,
    emptied: Vec<(LedgerId, GenerationId)>,
    cx: &mut Context<impl Log, impl Events>,
) {
    if emptied.is_empty() {
        return;
    }
    let (closed, open) = (cx.log.closed(), cx.log.open_generation());
    let state_from = closed.iter().find(|it| it.ledgers.contains(LedgerId::STATE)).map_or(open, |it| it.id);
    let (mut unnamed, mut held, mut held_by_open) = (BTreeSet::new(), Vec::new(), 0);
    for (ledger, named_until) in emptied {
        if named_until < state_from {
            unnamed.insert(ledger);
        } else {
            held.push(ledger);
            held_by_open += usize::from(named_until >= open);
        }
    }
    if !unnamed.is_empty() {
        // A trim reaches the metadata store some time after it has emptied the chain.
        closed.iter().flat_map(|it| it.ledgers.ids()).for_each(|ledger| _ = unnamed.remove(&ledger));
        unnamed.into_iter().for_each(|ledger| shard.table.free(ledger));
    }
    if held.len() <= HELD_LEDGERS_MAX {
        held.into_iter().for_each(|ledger| shard.table[ledger].charge = None);
    } else if held_by_open > HELD_LEDGERS_MAX {
        cx.log.request_roll();
    } else {
        // Any record will do to bring the snapshot about.
        shard.writer.record(held[0], &Record::trimmed(shard.table[held[0]].entries.chain.base()), cx.now);
        shard.writer.release_closed(cx.log);
    }
}

/// Tells the next owner where the subscriptions' delayed entries are.
fn save_postponed(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let topic = &mut shard.table[ledger];
    let mut has_changed = false;
    for subscription in topic.subscriptions.iter_mut().filter(|each| each.durable) {
        subscription.dispatcher.note_postponed(&subscription.cursor, &cx.shared.tuning);
        has_changed |= subscription.dispatcher.postponed().is_unsaved();
    }
    if has_changed {
        shard.writer.touch(topic.ledger, cx.now);
    }
}

fn drop_lost_readers(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let subscriptions = shard.table[ledger].subscriptions.iter();
    let lost = subscriptions
        .filter(|each| !each.durable && each.consumers.is_empty() && each.kept_until <= cx.now.time);
    for id in lost.map(|subscription| subscription.id).collect::<Vec<_>>() {
        create::remove_subscription(shard, SubscriptionKey { ledger, id }, cx);
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn a_lane_s_shards_are_looked_over_at_different_times_and_never_late() {
        for lanes in [1, 6, 16] {
            let shards = (0..1024).step_by(lanes);
            let millis = shards.map(|shard| interval_of(ShardId(shard), &TopicTuning::default()).as_millis());
            let together = millis
                .inspect(|millis| assert!((4_680..=5_000).contains(millis)))
                .sorted()
                .dedup_with_count();
            assert!(together.map(|(count, _)| count).max() <= Some(6), "{lanes} lanes");
        }
    }
}
