//! Starting at the latest while transactions are open.
//!
//! The stable end can lie inside a finished transaction, and the log's end inside an open one. So whoever starts there
//! begins at the stable end, and has *gaps* for all that was decided beyond it. It then gets all of each later commit, and
//! nothing of an earlier one. A durable subscription acks its gaps, and a reader's place or a bookmark keeps them.

use std::ops::Range;

use ledger::log::Log;
use ledger::{LedgerId, Now};
use message::Body;

use crate::api::{Events, Refusal, RefusalKind};
use crate::entries::{Offset, metadata_of};
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{Record, TransactionRecord};
use crate::subscription::{Cause, Span};
use crate::topic::Topic;

/// Those of one who starts now, in order.
pub fn gaps(topic: &Topic) -> Vec<Range<Offset>> {
    gaps_between(&undecided(topic), topic.entries.chain.stored_end())
}

/// An operator has been told where a topic ends, and may go on to reset a subscription to that.
pub fn on_mark(shard: &mut Shard, ledger: LedgerId) {
    let topic = &shard.table[ledger];
    shard.changes.marked_ends.note(ledger, topic.entries.chain.stored_end(), undecided(topic));
}

/// The start and the gaps of one who had begun when the topic was marked at `end`, unless that is forgotten.
pub fn as_of_mark(shard: &Shard, ledger: LedgerId, end: Offset) -> Option<(Offset, Vec<Range<Offset>>)> {
    let open = shard.changes.marked_ends.undecided_at(ledger, end)?;
    let start = open.first().map_or(end, |first| first.start);
    Some((start.max(shard.table[ledger].entries.chain.start()), gaps_between(&open, end)))
}

fn undecided(topic: &Topic) -> Vec<Range<Offset>> {
    topic.withheld.as_ref().map(|withheld| withheld.undecided()).unwrap_or_default()
}

fn gaps_between(open: &[Range<Offset>], end: Offset) -> Vec<Range<Offset>> {
    let ends = open.iter().skip(1).map(|next| next.start).chain([end]);
    open.iter().zip(ends).map(|(range, end)| range.end..end).filter(|gap| !gap.is_empty()).collect()
}

/// An entry has just been confirmed.
#[inline]
pub fn on_confirmed(
    shard: &mut Shard,
    ledger: LedgerId,
    offset: Offset,
    cx: &Context<impl Log, impl Events>,
) {
    let entries = &shard.table[ledger].entries;
    if offset >= entries.chain.readable_end() {
        let body = entries.tail.get(offset).expect("it has just been added").body.clone();
        note_keys(shard, (ledger, offset), &body, cx);
    }
}

/// The same, or a takeover has found it beyond the checkpoint. It must have been withheld, if it is a transaction's.
#[inline(never)]
pub fn note_keys(
    shard: &mut Shard,
    (ledger, offset): (LedgerId, Offset),
    body: &Body,
    cx: &Context<impl Log, impl Events>,
) {
    let topic = &mut shard.table[ledger];
    let Some(stable_end) = topic.withheld.as_ref().and_then(|withheld| withheld.stable_end()) else { return };
    let has_begun = topic.withheld.as_ref().is_some_and(|withheld| withheld.overwrites().is_some());
    if offset < stable_end || !topic.can_be_compacted() {
        return;
    }
    // Any topic may yet be compacted, but only those that are pay for decompressing their batches.
    let opens_batches = || topic.keeps_keys_under(&cx.shared.policies);
    let metadata = metadata_of(body);
    let is_closed = metadata.batch_size.is_some() && metadata.compression != 0 && !opens_batches();
    let withheld = topic.withheld.get_or_insert_default();
    if !has_begun {
        withheld.begin_keys(offset);
        shard.writer.record(ledger, &Record::Transaction(TransactionRecord::KeysFrom(offset)), cx.now);
    }
    if let Some(record) = withheld.note_keys(offset, body, is_closed) {
        shard.writer.record(ledger, &Record::Transaction(record), cx.now);
    }
}

/// Why a view cannot start at the latest for now.
pub const KEYS_UNKNOWN: &str = "a view cannot start at the latest until the topic's open transactions have ended, since \
     the broker does not know all the keys behind them; try again, or start at the earliest message";

/// What a view from `start` on has of these gaps. It must get all that [overwrites](crate::overwrites) a key that it gets.
/// `None` if that is not known.
pub fn gaps_of_view(topic: &Topic, start: Offset, gaps: Vec<Range<Offset>>) -> Option<Vec<Range<Offset>>> {
    if gaps.is_empty() || !topic.can_be_compacted() {
        return Some(gaps);
    }
    let withheld = topic.withheld.as_ref()?;
    let overwriting = withheld.overwrites()?.among(start, &gaps)?;
    let mut overwriting =
        overwriting.into_iter().filter(|&offset| !withheld.void().contains(offset)).peekable();
    let mut left = Vec::new();
    for mut gap in gaps {
        while let Some(offset) = overwriting.next_if(|&offset| offset < gap.end) {
            left.push(gap.start..offset);
            gap.start = offset + 1;
        }
        left.push(gap);
    }
    left.retain(|gap| !gap.is_empty());
    Some(left)
}

/// The gaps of a view that starts at the latest now, or the refusal that has it wait.
pub fn gaps_of_new_view(topic: &Topic) -> Result<Vec<Range<Offset>>, Refusal> {
    let gaps = gaps_of_view(topic, topic.entries.chain.readable_end(), gaps(topic));
    gaps.ok_or_else(|| RefusalKind::TryAgain.because(KEYS_UNKNOWN))
}

/// Keeps these entries from a subscription that has just been made or moved.
pub fn pass(shard: &mut Shard, key: SubscriptionKey, gaps: &[Range<Offset>], now: Now) {
    if gaps.is_empty() {
        return;
    }
    let (subscription, chain) = shard.table.subscription(key);
    for gap in gaps {
        let ahead = gap.start.max(subscription.cursor.floor())..gap.end.min(chain.stored_end());
        if !ahead.is_empty() {
            subscription.settle(Span::Unsent(ahead), Cause::BeforeStart);
        }
    }
    if subscription.durable {
        shard.writer.record(key.ledger, &Record::Acked(key.id, subscription.cursor.acks()), now);
    }
}

/// Where the last message before `end` ends that a reader with these gaps gets. It would wait for any other for ever.
pub fn end_before_gaps(topic: &Topic, gaps: &[Range<Offset>], mut end: Offset) -> Offset {
    for gap in gaps.iter().rev() {
        if gap.start < end && end <= gap.end {
            end = topic.withheld.as_ref().map_or(gap.start, |withheld| withheld.before_void(gap.start));
        }
    }
    end.max(topic.entries.chain.start())
}
