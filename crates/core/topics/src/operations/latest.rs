//! Starting at the latest while transactions are open.
//!
//! The stable end can lie inside a finished transaction, and the log's end inside an open one. So whoever starts there
//! begins at the stable end, and has *gaps* for all that was decided beyond it. It then gets all of each later commit, and
//! nothing of an earlier one. A durable subscription acks its gaps, and a reader's place or a bookmark keeps them.

use std::ops::Range;

use ledger::Now;

use crate::entries::Offset;
use crate::shard::Shard;
use crate::shared::SubscriptionKey;
use crate::stored::Record;
use crate::topic::Topic;

/// Those of one who starts now, in order.
pub fn gaps(topic: &Topic) -> Vec<Range<Offset>> {
    let open = topic.withheld.as_ref().map(|withheld| withheld.undecided()).unwrap_or_default();
    let ends = open.iter().skip(1).map(|next| next.start).chain([topic.entries.chain.stored_end()]);
    open.iter().zip(ends).map(|(range, end)| range.end..end).filter(|gap| !gap.is_empty()).collect()
}

/// The same for a reader. A table has the rows of all commits alike, so one who may get that has none.
pub fn gaps_of_reader(topic: &Topic, reads_compacted: bool) -> Vec<Range<Offset>> {
    if reads_compacted && topic.compaction.is_some() { Vec::new() } else { gaps(topic) }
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
