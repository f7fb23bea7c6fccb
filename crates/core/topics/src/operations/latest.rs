//! Starting at the latest while transactions are open.
//!
//! The stable end can lie inside a finished transaction, and the log's end inside an open one. So whoever starts there
//! begins at the stable end, and has *gaps* for all that was decided beyond it. It then gets all of each later commit, and
//! nothing of an earlier one. A durable subscription acks its gaps, and a reader's place or a bookmark keeps them.

use std::ops::Range;

use ledger::{LedgerId, Now};

use crate::entries::Offset;
use crate::shard::Shard;
use crate::shared::{Policies, SubscriptionKey};
use crate::stored::Record;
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
pub fn on_entry(topic: &mut Topic, offset: Offset, policies: &Policies) {
    if offset >= topic.entries.chain.readable_end()
        && topic.keeps_keys_under(policies)
        && let Some((withheld, entry)) = topic.withheld.as_mut().zip(topic.entries.tail.get(offset))
    {
        withheld.note_keys(offset, entry);
    }
}

/// What a view from `start` on has of these gaps. It must get all that [overwrites](crate::overwrites) a key that it gets,
/// so it has none if that is not known.
pub fn gaps_of_view(
    topic: &Topic,
    start: Offset,
    gaps: Vec<Range<Offset>>,
    policies: &Policies,
) -> Vec<Range<Offset>> {
    if gaps.is_empty() || !topic.keeps_keys_under(policies) {
        return gaps;
    }
    let Some(withheld) = &topic.withheld else { return Vec::new() };
    let Some(overwriting) = withheld.overwrites().and_then(|all| all.among(start, &gaps)) else {
        return Vec::new();
    };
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
    left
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
            subscription.cursor.pass(ahead);
        }
    }
    subscription.dispatcher.update_charges(&subscription.cursor);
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
