//! Judging the tables and the subscriptions that were made before level 2, once, as it is loaded.
//!
//! Builds before release 0.1.0 saved neither the deletions that a table leaves out, nor where a prepared subscription's view
//! begins. Their state looks like that of a topic which has had neither. So the worst is assumed of all such state: a view
//! may then be refused needlessly, but never misses a deletion or its table.

use ledger::log::Log;
use ledger::{LedgerId, Level};
use smallvec::SmallVec;

use super::prepared;
use crate::api::{Events, MessageId};
use crate::entries::Chain;
use crate::shard::Shard;
use crate::shared::{Context, SubscriptionKey};
use crate::stored::{CompactionRecord, Deletion, Deletions, Record, SavedTable, ViewDoubt};

/// Marks a compacted topic's deletions as complete. Level 1 cannot store that, so there the next owner judges it again.
pub fn vouch(shard: &mut Shard, ledger: LedgerId, cx: &Context<impl Log, impl Events>) {
    if cx.shared.level >= Level::TWO {
        shard.table[ledger].compaction.as_mut().expect("it is compacted").is_vouched = true;
        shard.writer.record(ledger, &Record::Compaction(CompactionRecord::Vouched), cx.now);
    }
}

/// Assumes the worst of a topic that has just been loaded, if it is compacted and nobody has vouched for it.
pub fn judge(shard: &mut Shard, ledger: LedgerId, cx: &Context<impl Log, impl Events>) {
    let topic = &mut shard.table[ledger];
    let Some(compaction) = topic.compaction.as_mut().filter(|it| !it.is_vouched) else { return };
    if let Some(table) = compaction.tables.last() {
        // A deletion that is known comes from a later pass than any that is not.
        let last = compaction.deletions.last.or_else(|| last_possible_deletion(table, &topic.entries.chain));
        let all = Deletions { first_value: Some(0), last };
        if std::mem::replace(&mut compaction.deletions, all) != all {
            shard.writer.record(ledger, &Record::Compaction(CompactionRecord::Deletions(all)), cx.now);
        }
    }
    vouch(shard, ledger, cx);
}

/// Doubts every subscription that has neither a view nor a start for one, unless an owner has vouched for them. Any topic
/// may yet be compacted, and any cursor may yet be moved by a limit. Call it once a shard has loaded, or has got its first
/// topic.
pub fn judge_starts(shard: &mut Shard, cx: &Context<impl Log, impl Events>) {
    let Some(first) = shard.table.ledgers().next().filter(|&first| !shard.table[first].has_vouched_starts)
    else {
        return;
    };
    for ledger in shard.table.ledgers() {
        let doubted = shard.table[ledger].subscriptions.iter().filter(|each| !each.awaits_view());
        for id in doubted.map(|each| each.id).collect::<SmallVec<[_; 4]>>() {
            prepared::set_doubt(shard, SubscriptionKey { ledger, id }, Some(ViewDoubt::Start), cx);
        }
    }
    if cx.shared.level >= Level::TWO {
        shard.table[first].has_vouched_starts = true;
        shard.writer.record(first, &Record::Compaction(CompactionRecord::StartsVouched), cx.now);
    }
}

fn last_possible_deletion(table: &SavedTable, chain: &Chain) -> Option<Deletion> {
    let offset = table.horizon.checked_sub(1)?;
    // An ID that is too high only has more readers judged by their offsets.
    let in_log =
        || chain.known_id_before(table.horizon.max(chain.start())).filter(|&id| id != MessageId::EARLIEST);
    let id = chain.tabled_id(offset).or_else(in_log).unwrap_or(MessageId::LATEST);
    let is_single = table.blocks.last().is_some_and(|it| it.last == offset && it.last_batch_size.is_none());
    Some(Deletion { offset, id: (id.ledger, id.entry), index: if is_single { 0 } else { u32::MAX } })
}
