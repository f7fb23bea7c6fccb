//! What compaction means to one topic: when it is due, what retention must leave, and which table a consumer reads.

use probe::Bug;
use records::Retention;

use super::{Life, Topic};
use crate::api::{Refusal, RefusalKind, Weight};
use crate::compaction::{Compaction, uncompacted_from};
use crate::cursor::Cursor;
use crate::entries::Offset;
use crate::shared::Policies;
use crate::stored::{CompactionRecord, Deletions, ReaderKey, SavedTable, View};
use crate::subscription::Subscription;

/// So much of a table may be rewritten for the sake of any number of new bytes.
const CHEAP_BYTES: u64 = 1 << 20;

impl Topic {
    /// The newest is last.
    pub fn tables(&self) -> &[SavedTable] {
        self.compaction.as_ref().map_or(&[], |compaction| &compaction.tables)
    }

    /// The first entry that no table accounts for.
    pub fn uncompacted_from(&self) -> Offset {
        uncompacted_from(self.tables(), &self.entries.chain)
    }

    /// What a pass would read of the log.
    pub fn uncompacted(&self) -> Weight {
        self.sizes
            .unacked_in(&Cursor::default(), &(self.uncompacted_from()..self.entries.chain.readable_end()))
    }

    /// Whether a pass is under way, or is to come.
    pub fn is_compacting(&self) -> bool {
        self.compaction
            .as_ref()
            .is_some_and(|compaction| compaction.work.wanted_end > self.uncompacted_from())
    }

    /// Whether it has messages of its own, and keeps them.
    pub fn can_be_compacted(&self) -> bool {
        self.life == Life::Live && self.is_persistent && self.feed.is_none() && self.coordinator.is_none()
    }

    /// Whether the latest message of each key must outlive the retention.
    pub fn keeps_keys(&self, retention: Retention) -> bool {
        self.compaction.is_some()
            || (retention.caps.compaction_threshold > Some(0) && self.can_be_compacted())
    }

    /// The same, by the policy that the lane knows for it.
    pub fn keeps_keys_under(&self, policies: &Policies) -> bool {
        self.keeps_keys(policies.retention_of(&self.name).unwrap_or_default())
    }

    /// A pass rewrites the table, so it waits for twice as many new bytes. Without a threshold it is only for the sake of a
    /// retention, which could otherwise never pass the horizon.
    pub fn is_compaction_due(&self, retention: Retention) -> bool {
        let has_limit = retention.age_seconds.or(retention.bytes).is_some();
        let threshold = retention.caps.compaction_threshold.filter(|&bytes| bytes > 0);
        let table_bytes = self.tables().last().map_or(0, |table| table.bytes);
        let is_exceeded =
            |least: u64| self.uncompacted().bytes > least.max(2 * table_bytes.saturating_sub(CHEAP_BYTES));
        self.keeps_keys(retention)
            && !self.is_compacting()
            && threshold.or(has_limit.then_some(CHEAP_BYTES)).is_some_and(is_exceeded)
    }

    /// That of whoever begins to read compacted now.
    pub fn newest_view(&self) -> View {
        self.tables().last().map_or(View::Log, SavedTable::view)
    }

    /// What a view comes to, if its consumer attaches now.
    pub fn decide(&self, view: View) -> View {
        if view == View::Undecided { self.newest_view() } else { view }
    }

    /// The first entry that a subscription may need from the log.
    pub fn log_floor_of(&self, subscription: &Subscription) -> Offset {
        subscription.view().map_or(0, |view| self.decide(view).horizon()).max(subscription.cursor.floor())
    }

    /// How many messages of its table a subscription has not acked before `end`. A table counts only all of them, so a
    /// part is counted in proportion to the offsets that it spans.
    pub fn unacked_rows(&self, subscription: &Subscription, end: Offset) -> u64 {
        let view = subscription.view().map(|view| self.decide(view));
        let Some(table) = self.tables().iter().find(|table| Some(table.view()) == view) else { return 0 };
        let Some((first, last)) = table.ledgers.first().zip(table.blocks.last()) else { return 0 };
        let (rows, cursor) = (first.offsets.start..last.last + 1, &subscription.cursor);
        let wanted = cursor.floor().max(rows.start)..end.min(rows.end);
        if wanted.is_empty() {
            return 0;
        }
        // Among what has been sent, all but the rows is acked.
        let unsent = subscription.dispatcher.next().clamp(wanted.start, wanted.end);
        let share = u128::from(table.messages) * u128::from(wanted.end - unsent);
        let unsent_messages = share.div_ceil((rows.end - rows.start).into()) as u64;
        table.messages.min(cursor.unacked_in(&(wanted.start..unsent)) + unsent_messages)
    }

    /// The tombstones that the newest table lacks.
    pub fn deletions(&self) -> Deletions {
        self.compaction.as_ref().map(|compaction| compaction.deletions).unwrap_or_default()
    }

    /// Whether a view that has come as far as `offset` would miss a deletion, if it went on with the newest table.
    pub fn owes_deletion(&self, view: View, offset: Offset) -> bool {
        self.deletions().last.is_some_and(|last| last.offset >= offset.max(self.decide(view).horizon()))
    }

    /// The same, for a subscription's view.
    pub fn owes_deletion_to(&self, subscription: &Subscription) -> bool {
        let next = || subscription.cursor.next_unacked(self.log_floor_of(subscription));
        subscription.view().is_some_and(|view| self.owes_deletion(view, next()))
    }

    /// Whether all that a view has from `start` on is still there.
    pub fn can_serve(&self, view: View, start: Offset) -> bool {
        let has_rows = match view {
            View::Undecided => false,
            View::Log => true,
            View::Table { horizon, rows_end } => {
                start >= rows_end || self.tables().iter().any(|table| table.horizon == horizon)
            }
        };
        has_rows && start.max(view.horizon()) >= self.entries.chain.start()
    }

    /// The view of one who reads compacted from `start` on. It keeps an `earlier` one for as long as that can be served. One
    /// who `is_owed_deletion` never gets a newer table, since that lacks the tombstone: it gets the log, or is refused.
    pub fn choose_view(
        &self,
        earlier: Option<View>,
        start: Offset,
        is_owed_deletion: bool,
        hides_messages: bool,
    ) -> Result<View, Refusal> {
        let log_start = self.entries.chain.start();
        // A reader that has finished a table comes back at its last row.
        let can_go_on = |&view: &View| {
            let is_at_last_row = matches!(view, View::Table { rows_end, .. } if start + 1 == rows_end);
            self.can_serve(view, start + u64::from(is_at_last_row))
        };
        let kept = earlier.filter(can_go_on);
        let view = match kept {
            _ if probe::planted(Bug::ReaderChangesTable) => self.newest_view(),
            Some(kept) => kept,
            None if !is_owed_deletion => self.newest_view(),
            None if start >= log_start => View::Log,
            None => {
                return Err(RefusalKind::NotAllowed.because(
                    "keys have been deleted since this place, and retention has taken their tombstones; empty the \
                     view and begin again at the earliest message, with a new reader or `subscriptions seek`",
                ));
            }
        };
        if hides_messages || !self.needs_hiding(view, start) {
            Ok(view)
        } else if kept.is_none() && start >= log_start {
            Ok(View::Log)
        } else {
            Err(RefusalKind::NotAllowed.because(
                "this client would hand over the messages that compaction has removed from batches; turn \
                 read_compacted off, or use another client",
            ))
        }
    }

    /// Whether such a reader may be sent batches of which its client must hide a part.
    pub fn needs_hiding(&self, view: View, start: Offset) -> bool {
        start < view.horizon()
            && self.tables().iter().any(|table| table.view() == view && table.hides_messages)
    }

    /// Makes a table the newest. `None` if its shelf is not the topic's.
    pub fn add_table(&mut self, table: SavedTable) -> Option<()> {
        let tables = &mut self.compaction.as_mut().filter(|it| it.shelves.contains(&table.shelf))?.tables;
        tables.push(table);
        self.entries.chain.follow_tables(tables);
        Some(())
    }

    /// Forgets the tables whose horizons `goes` picks.
    pub fn retire_tables(&mut self, goes: impl Fn(Offset) -> bool) {
        if let Some(compaction) = &mut self.compaction {
            compaction.tables.retain(|table| !goes(table.horizon));
            self.entries.chain.follow_tables(&compaction.tables);
        }
    }

    /// Forgets its tables and who reads them, because its offsets are in doubt.
    pub fn forget_tables(&mut self) {
        self.retire_tables(|_| true);
        if let Some(compaction) = &mut self.compaction {
            compaction.work.wanted_end = 0;
            compaction.deletions = Deletions::default();
        }
        for subscription in self.subscriptions.iter_mut() {
            subscription.dispatcher.reading = None;
            subscription.prepare(None);
            subscription.set_view_doubt(None, false);
            subscription.dispatcher.update_charges(&subscription.cursor);
        }
    }

    /// Its records for a snapshot, but for those of its readers. Its subscriptions must have been written.
    pub fn save_compaction(&self) -> impl Iterator<Item = CompactionRecord> {
        let durable = self.subscriptions.iter().filter(|each| each.durable && each.view().is_some());
        let views = durable.map(|each| CompactionRecord::SubscriptionView(each.id, each.view()));
        let own = self.compaction.iter().flat_map(|compaction| compaction.save());
        let prepared = self
            .subscriptions
            .iter()
            .filter_map(|each| Some(CompactionRecord::ViewStart(each.id, Some(each.view_start()?))));
        let acks = self
            .subscriptions
            .iter()
            .filter_map(|each| Some(CompactionRecord::ViewAcks(each.id, Some(each.view_acks()?.clone()))));
        let doubts = self
            .subscriptions
            .iter()
            .filter_map(|each| Some(CompactionRecord::ViewDoubt(each.id, Some(each.saved_view_doubt()?))));
        own.chain(views)
            .chain(prepared)
            .chain(acks)
            .chain(doubts)
            .chain(self.has_vouched_starts.then_some(CompactionRecord::StartsVouched))
            .chain((self.life == Life::Shelf).then_some(CompactionRecord::Shelf))
    }

    /// `None` if the record contradicts those before it.
    pub fn load_compaction(&mut self, record: CompactionRecord) -> Option<()> {
        match record {
            CompactionRecord::Shelf if self.life == Life::Deleted => self.become_shelf(),
            CompactionRecord::NoShelf if self.life == Life::Shelf => self.life = Life::Deleted,
            CompactionRecord::Shelf | CompactionRecord::NoShelf => return None,
            CompactionRecord::Wanted { shelf, end } => {
                self.compaction.get_or_insert_with(|| Box::new(Compaction::new(shelf))).work.wanted_end = end
            }
            CompactionRecord::FurtherShelf(shelf) => self.compaction.as_mut()?.shelves.push(shelf),
            CompactionRecord::Table(table) => {
                self.add_table(SavedTable { shelf: self.compaction.as_ref()?.shelves[0], ..table })?
            }
            CompactionRecord::TableOn(shelf, table) => self.add_table(SavedTable { shelf, ..table })?,
            CompactionRecord::Retired(horizon) => self.retire_tables(|other| other == horizon),
            CompactionRecord::SubscriptionView(id, Some(view)) => {
                _ = self.subscriptions.with_id(id)?.set_view(view)
            }
            CompactionRecord::SubscriptionView(id, None) => {
                self.subscriptions.with_id(id)?.dispatcher.reading = None
            }
            CompactionRecord::Deletions(all) => self.compaction.as_mut()?.deletions = all,
            CompactionRecord::Prepared(id, prepared) => {
                self.subscriptions.with_id(id)?.load_prepared(prepared)
            }
            CompactionRecord::ViewStart(id, start) => self.subscriptions.with_id(id)?.prepare(start),
            CompactionRecord::ViewAcks(id, acks) => self.subscriptions.with_id(id)?.set_view_acks(acks),
            CompactionRecord::Vouched => self.compaction.as_mut()?.is_vouched = true,
            CompactionRecord::StartsVouched => self.has_vouched_starts = true,
            CompactionRecord::ViewDoubt(id, doubt) => {
                self.subscriptions.with_id(id)?.set_view_doubt(doubt, true)
            }
            CompactionRecord::ReaderView(reader, view) => {
                self.places.get_mut(ReaderKey(reader))?.view = Some(view.into())
            }
        }
        Some(())
    }

    /// Makes a shelf of a place that no topic has.
    pub fn become_shelf(&mut self) {
        self.life = Life::Shelf;
        self.named_until = None;
        self.feed = None;
        self.source = None;
    }
}
