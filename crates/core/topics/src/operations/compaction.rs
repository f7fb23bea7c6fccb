//! Beginning a topic's compaction, putting its new tables in force, and clearing the old ones away.
//!
//! A table is recorded only once its blocks are confirmed. Whatever relies on it comes later in the state ledger: a view, a
//! new start of the log, or a trim of the shelf. So no successor finds one of those without the table.

use std::collections::BTreeSet;

use ledger::log::Log;
use ledger::{LedgerId, Now, Payload, Position};
use records::Retention;

use super::retention;
use crate::api::Events;
use crate::api::admin::Outcome;
use crate::backlog::Size;
use crate::compaction::Compaction;
use crate::log::Action;
use crate::shard::Shard;
use crate::shared::Context;
use crate::stored::{CompactionRecord, Deletions, Record, SavedTable};
use crate::topic::Life;

/// A shard rolls for the sake of retired tables once they take this much of its open generation.
const RETIRED_BYTES_MAX: u64 = 64 << 20;

fn record(shard: &mut Shard, ledger: LedgerId, record: CompactionRecord, now: Now) {
    shard.writer.record(ledger, &Record::Compaction(record), now);
}

/// An operator asks for a topic to be compacted.
pub fn request(
    shard: &mut Shard,
    ledger: LedgerId,
    cx: &mut Context<impl Log, impl Events>,
) -> Result<(), Outcome> {
    if !shard.table[ledger].can_be_compacted() {
        return Err(Outcome::Refused(
            "only a persistent topic can be compacted, and no feed; compact its topics".into(),
        ));
    }
    begin(shard, ledger, cx);
    Ok(())
}

/// Has passes made until all that can be read now is compacted, if need be by the next owner.
fn begin(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let mut compaction =
        shard.table[ledger].compaction.take().unwrap_or_else(|| add_shelf(shard, ledger, cx));
    let end = shard.table[ledger].entries.chain.readable_end();
    compaction.work.wanted_end = end;
    compaction.work.lacked_bytes = 0;
    record(shard, ledger, CompactionRecord::Wanted { shelf: compaction.shelf, end }, cx.now);
    shard.table[ledger].compaction = Some(compaction);
    shard.agenda.wake(ledger);
}

fn add_shelf(
    shard: &mut Shard,
    ledger: LedgerId,
    cx: &mut Context<impl Log, impl Events>,
) -> Box<Compaction> {
    let places = shard.table.len();
    let shelf = shard.table.create_shelf(ledger);
    shard.table[shelf].charge =
        Some(shard.topic_budget.take(&shard.table[ledger].name, &mut cx.shared.budgets));
    if shard.table.len() > places {
        shard.writer.record(shelf, &Record::Vacant, cx.now);
    }
    record(shard, shelf, CompactionRecord::Shelf, cx.now);
    shard.writer.when_durable(Action::ShelfAdded(ledger));
    let mut compaction = Box::new(Compaction::new(shelf));
    compaction.work.awaits_shelf = true;
    compaction
}

/// The state ledger has confirmed that a topic has its shelf.
pub fn on_shelf_added(shard: &mut Shard, ledger: LedgerId) {
    if let Some(compaction) = &mut shard.table[ledger].compaction {
        compaction.work.awaits_shelf = false;
        shard.agenda.wake(ledger);
    }
}

/// A block is confirmed. Its topic may have been deleted meanwhile.
pub fn on_shelved(shard: &mut Shard, shelf: LedgerId, topic: LedgerId, block: (Position, Payload), now: Now) {
    let (position, bytes) = (block.0, block.1.bytes.len());
    let place = &mut shard.table[shelf];
    let offset = place.entries.chain.push(position, bytes, now.wall);
    place.entries.timeline.record(offset + 1, now.wall, now.wall);
    place.sizes.push(Size { messages: 1, bytes: bytes as u32 });
    shard.writer.touch(shelf, now);
    shard.agenda.wake(topic);
}

/// Makes the table that a pass has finished the newest.
pub fn put_in_force(
    shard: &mut Shard,
    ledger: LedgerId,
    table: SavedTable,
    deletions: Deletions,
    cx: &mut Context<impl Log, impl Events>,
) {
    probe::reached("compaction: a table is made");
    cx.shared.stats.compactions += 1;
    cx.shared.stats.compaction_bytes += table.bytes;
    if let Some(compaction) = &mut shard.table[ledger].compaction
        && deletions != Deletions::default()
    {
        let all = compaction.deletions.and(deletions);
        compaction.deletions = all;
        record(shard, ledger, CompactionRecord::Deletions(all), cx.now);
    }
    record(shard, ledger, CompactionRecord::Table(table.clone()), cx.now);
    if let (topic, Some(chain)) = shard.table.with_shelf(ledger)
        && let Some(compaction) = &topic.compaction
        && probe::planted(probe::Bug::EarlyTableTrim)
        && !table.blocks.is_empty()
    {
        cx.log.trim(compaction.shelf, chain.position(table.first_block).generation);
    }
    shard.table[ledger].add_table(table);
    shard.writer.touch(ledger, cx.now);
    shard.agenda.wake(ledger);
}

/// A takeover does not read a shelf. It only learns whose that is.
pub fn take_over(shard: &mut Shard, now: Now) {
    for ledger in shard.table.ledgers() {
        for subscription in shard.table[ledger].subscriptions.iter_mut() {
            if subscription.convert_prepared() {
                let record = CompactionRecord::ViewStart(subscription.id, subscription.view_start());
                shard.writer.record(ledger, &Record::Compaction(record), now);
            }
        }
        let Some(shelf) = shard.table[ledger].compaction.as_ref().map(|compaction| compaction.shelf) else {
            continue;
        };
        shard.table[shelf].name = shard.table[ledger].name.clone();
        let place = &mut shard.table[shelf];
        place.sizes.fit_to(&place.entries.chain, place.entries.checkpoint);
        for offset in place.entries.checkpoint..place.entries.chain.stored_end() {
            let closed = place.entries.chain.link_of(offset).newest;
            place.entries.timeline.record(offset + 1, closed, closed);
            place.sizes.push(Size { messages: 1, bytes: place.entries.chain.mean_bytes(offset) as u32 });
            shard.writer.touch(shelf, now);
        }
    }
}

/// Housekeeping's part: begins a pass that is due, and lets go of the tables that nobody reads. Returns how many bytes only a
/// roll can free, if that is worth one.
pub fn review(
    shard: &mut Shard,
    ledger: LedgerId,
    policy: Option<Retention>,
    cx: &mut Context<impl Log, impl Events>,
) -> u64 {
    if policy.is_some_and(|policy| shard.table[ledger].is_compaction_due(policy))
        && cx.shared.passes.has_room()
    {
        begin(shard, ledger, cx);
    }
    let Some(shelf) = shard.table[ledger].compaction.as_ref().map(|compaction| compaction.shelf) else {
        return 0;
    };
    if shard.table[ledger].is_compacting() {
        shard.agenda.wake(ledger);
    }
    super::views::review(shard, ledger, cx.now);
    retire_unread(shard, ledger, cx.now);
    let topic = &shard.table[ledger];
    // Without a table, the shelf may still have the blocks of a pass that a takeover cut short.
    let start = (topic.tables().first().map(|oldest| oldest.first_block))
        .or_else(|| topic.compaction.as_ref()?.work.first_block())
        .unwrap_or(shard.table[shelf].entries.chain.stored_end());
    for fetcher in shard.table[ledger].fetchers_mut() {
        fetcher.cancel_before(shelf, start, &mut shard.reads, cx);
    }
    let retired_bytes = retention::trim_before(shard, shelf, start, cx);
    if retired_bytes > RETIRED_BYTES_MAX || cx.shared.disk_room.is_full() { retired_bytes } else { 0 }
}

fn retire_unread(shard: &mut Shard, ledger: LedgerId, now: Now) {
    let topic = &shard.table[ledger];
    let [older @ .., _] = topic.tables() else { return };
    let mut unread: BTreeSet<_> = older.iter().map(|table| table.horizon).collect();
    if unread.is_empty() {
        return;
    }
    let subscribed = topic.subscriptions.iter().filter_map(|each| Some((each.view()?, each.cursor.floor())));
    for (view, floor) in subscribed.chain(topic.places.views()) {
        if floor < view.horizon() && view.horizon() >= topic.entries.chain.start() {
            unread.remove(&view.horizon());
        }
    }
    if !unread.is_empty() {
        shard.table[ledger].retire_tables(|horizon| unread.contains(&horizon));
        shard.writer.touch(ledger, now);
    }
    for horizon in unread {
        record(shard, ledger, CompactionRecord::Retired(horizon), now);
    }
}

/// Call it before a topic is deleted. Its shelf goes the way of a deleted topic.
pub fn on_deleted(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let Some(compaction) = &mut shard.table[ledger].compaction else { return };
    compaction.work.stop(&mut shard.reads, cx);
    let shelf = compaction.shelf;
    shard.table[shelf].life = Life::Dying;
    record(shard, shelf, CompactionRecord::NoShelf, cx.now);
    shard.writer.when_durable(Action::Deleted(shelf));
}
