//! Bringing a shard's feeds into line with the catalogue's, after the shard has given up part of its history.

use ledger::LedgerId;
use ledger::log::Log;

use super::{create, feed_life, operator};
use crate::api::Events;
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::{FeedRecord, Record};

/// Makes the partitions of the listed feeds, if the numbering has skipped since the state was last written. The shard may
/// then have given up the part of its history that had them, while the catalogue has kept them.
///
/// A feed that overlaps a listed one was deleted in that history, and is deleted again. It stays for good if the whole cluster's
/// numbering has skipped, since the catalogue may then be the one that is behind.
pub fn restore(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    let with_state = cx.log.closed().iter().rfind(|generation| generation.ledgers.contains(LedgerId::STATE));
    let skips = with_state.map_or(0, |generation| generation.last().skips());
    if skips == cx.log.open_generation().skips() {
        return;
    }
    let partitions: Vec<_> = cx.shared.sharding.feeds_in(shard.id).collect();
    for partition in partitions {
        let others = feed_life::overlapping(shard, &partition).into_iter().map(|(ledger, _)| ledger);
        for ledger in others.collect::<Vec<_>>() {
            let other = shard.table[ledger].feed.as_mut().expect("it is a feed's partition");
            if cx.shared.first_free_number.skips() > skips {
                other.is_spared = true;
                shard.writer.record(ledger, &Record::Feed(FeedRecord::Spared), cx.now);
            } else if !other.is_spared {
                operator::delete(shard, ledger, cx);
            }
        }
        if let Err(refusal) = create::topic_for(shard, &partition, cx) {
            tracing::error!(%partition, ?refusal, "a feed has lost this partition; create the feed again");
        }
    }
}
