//! The topics' part in a [merge](ledger::volume). Offsets do not change, so only the chains notice it.

use ledger::log::Log;
use ledger::{GenerationId, volume};

use super::{feed, pages, read_entries};
use crate::api::Events;
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::Record;

/// Calls off a merge that has just begun, if a chain has let go of a part of it. The log hears of a trim only once that is
/// durable, and cannot know. Nor can a shard that is not ready.
pub fn check_draft(shard: &mut Shard, is_ready: bool, log: &mut impl Log) {
    let Some(draft) = log.merging() else { return };
    let may_fold =
        |ledger| shard.table.get_mut(ledger).is_some_and(|it| it.entries.chain.may_fold(draft, ledger));
    if !(is_ready && draft.ledgers.ids().filter(|ledger| ledger.is_topic()).all(may_fold)) {
        probe::reached("merge: the topics call it off");
        log.call_off_merge();
    }
}

/// Has each chain follow a merge.
pub fn on_merged(shard: &mut Shard, volume: GenerationId, cx: &mut Context<impl Log, impl Events>) {
    cx.shared.stats.merges += 1;
    let log = &mut *cx.log;
    let index = volume::place_in(log.closed(), volume).expect("it has just been put in force");
    shard.page_waiters.has_volumes = true;
    for ledger in shard.table.ledgers() {
        shard.table[ledger].entries.chain.fold(&log.closed()[index]);
        pages::start_over(shard, ledger, log);
    }
    // A gather's answer names its entries by their places, which have changed.
    for gather in Vec::from_iter(shard.reads.resolutions().filter_map(|resolution| resolution.gather)) {
        probe::reached("merge: overtakes a gather");
        cx.log.cancel_read(gather);
        if let Some((id, read, fetched)) = feed::resolve::on_gathered(shard, gather, Vec::new(), cx.log) {
            read_entries::hand_over(shard, id, &read, fetched, cx);
        }
    }
}

/// Brings a snapshot about, if only the state ledger keeps old generations from being merged, or on the disks.
pub fn make_way(shard: &mut Shard, cx: &mut Context<impl Log, impl Events>) {
    if ((cx.log.is_merge_held_up() && shard.writer.is_worth_a_snapshot())
        || (cx.log.is_archive_held_up() && shard.writer.could_leave_closed(cx.log)))
        && let Some(topic) = shard.table.iter_mut().next()
    {
        // Any record will do.
        shard.writer.record(topic.ledger, &Record::trimmed(topic.entries.chain.base()), cx.now);
        shard.writer.release_closed(cx.log);
    }
}
