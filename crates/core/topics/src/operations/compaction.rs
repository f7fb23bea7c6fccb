//! Beginning a topic's compaction, putting its new tables in force, and clearing the old ones away.
//!
//! A table is recorded only once its blocks are confirmed. Whatever relies on it comes later in the state ledger: a view, a
//! new start of the log, or a trim of a shelf. So no successor finds one of those without the table.

use std::collections::BTreeSet;

use ledger::log::Log;
use ledger::{LedgerId, Now, Payload, Position};
use records::Retention;

use super::earlier_tables;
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
    let is_first = shard.table[ledger].compaction.is_none();
    let mut compaction = shard.table[ledger].compaction.take().unwrap_or_else(|| {
        let mut compaction = Box::new(Compaction::new(add_shelf(shard, ledger, cx)));
        compaction.work.awaits_shelf = true;
        compaction
    });
    let end = shard.table[ledger].entries.chain.readable_end();
    compaction.work.wanted_end = end;
    compaction.work.lacked_bytes = 0;
    record(shard, ledger, compaction.wanted(), cx.now);
    shard.table[ledger].compaction = Some(compaction);
    if is_first {
        earlier_tables::vouch(shard, ledger, cx);
    }
    shard.agenda.wake(ledger);
}

/// A pass needs a shelf that has no table. The topic gets one more, unless a table can be retired.
#[cold]
pub fn find_shelf(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    if retire_unread(shard, ledger, cx.now) {
        return shard.agenda.wake(ledger);
    }
    probe::reached("compaction: a topic gets a further shelf");
    let shelf = add_shelf(shard, ledger, cx);
    record(shard, ledger, CompactionRecord::FurtherShelf(shelf), cx.now);
    let compaction = shard.table[ledger].compaction.as_mut().expect("it has a pass");
    compaction.shelves.push(shelf);
    compaction.work.awaits_shelf = true;
}

fn add_shelf(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) -> LedgerId {
    let places = shard.table.len();
    let shelf = shard.table.create_shelf(ledger);
    shard.table[shelf].charge =
        Some(shard.topic_budget.take(&shard.table[ledger].name, &mut cx.shared.budgets));
    if shard.table.len() > places {
        shard.writer.record(shelf, &Record::Vacant, cx.now);
    }
    record(shard, shelf, CompactionRecord::Shelf, cx.now);
    shard.writer.when_durable(Action::ShelfAdded(ledger));
    shelf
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
    let saved = shard.table[ledger].compaction.as_ref().expect("it has had a pass").record_of(&table);
    record(shard, ledger, saved, cx.now);
    if let Some(replaced) = shard.table[ledger].tables().last()
        && probe::planted(probe::Bug::EarlyTableTrim)
    {
        cx.log.trim(replaced.shelf, cx.log.open_generation());
    }
    shard.table[ledger].add_table(table);
    shard.writer.touch(ledger, cx.now);
    shard.agenda.wake(ledger);
}

/// A takeover does not read a shelf. It only learns whose that is.
pub fn take_over(shard: &mut Shard, cx: &Context<impl Log, impl Events>) {
    let now = cx.now;
    for ledger in shard.table.ledgers() {
        for subscription in shard.table[ledger].subscriptions.iter_mut() {
            if subscription.convert_prepared() {
                let record = CompactionRecord::ViewStart(subscription.id, subscription.view_start());
                shard.writer.record(ledger, &Record::Compaction(record), now);
            }
        }
        earlier_tables::judge(shard, ledger, cx);
        for shelf in shelves_of(shard, ledger) {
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
    earlier_tables::judge_starts(shard, cx);
}

fn shelves_of(shard: &Shard, ledger: LedgerId) -> Vec<LedgerId> {
    shard.table[ledger].compaction.as_ref().map(|compaction| compaction.shelves.clone()).unwrap_or_default()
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
    if shard.table[ledger].compaction.is_none() {
        return 0;
    }
    if shard.table[ledger].is_compacting() {
        shard.agenda.wake(ledger);
    }
    retire_unread(shard, ledger, cx.now);
    let mut retired_bytes = 0;
    for shelf in shelves_of(shard, ledger) {
        // One without a table may still have a retired one, or the blocks of a pass that was cut short.
        let in_use = shard.table[ledger].compaction.as_ref().and_then(|it| it.first_block_on(shelf));
        let start = in_use.unwrap_or(shard.table[shelf].entries.chain.stored_end());
        for fetcher in shard.table[ledger].fetchers_mut() {
            fetcher.cancel_before(shelf, start, &mut shard.reads, cx);
        }
        retired_bytes += retention::trim_before(shard, shelf, start, cx);
    }
    if retired_bytes > RETIRED_BYTES_MAX || cx.shared.disk_room.is_full() { retired_bytes } else { 0 }
}

/// Returns whether it has retired any.
fn retire_unread(shard: &mut Shard, ledger: LedgerId, now: Now) -> bool {
    super::views::review(shard, ledger, now);
    let topic = &shard.table[ledger];
    let [older @ .., _] = topic.tables() else { return false };
    let mut unread: BTreeSet<_> = older.iter().map(|table| table.horizon).collect();
    if unread.is_empty() {
        return false;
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
    for &horizon in &unread {
        record(shard, ledger, CompactionRecord::Retired(horizon), now);
    }
    !unread.is_empty()
}

/// Call it before a topic is deleted. Its shelves go the way of a deleted topic.
pub fn on_deleted(shard: &mut Shard, ledger: LedgerId, cx: &mut Context<impl Log, impl Events>) {
    let Some(compaction) = &mut shard.table[ledger].compaction else { return };
    compaction.work.stop(&mut shard.reads, cx);
    for shelf in shelves_of(shard, ledger) {
        shard.table[shelf].life = Life::Dying;
        record(shard, shelf, CompactionRecord::NoShelf, cx.now);
        shard.writer.when_durable(Action::Deleted(shelf));
    }
}
