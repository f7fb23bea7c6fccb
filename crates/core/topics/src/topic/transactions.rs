//! What transactions do to one topic. The same calls serve its owner, and a successor that loads their records.

use budget::{Budget, Charge};
use message::TransactionId;

use super::Topic;
use crate::api::transactions::Ending;
use crate::entries::Offset;
use crate::stored::{ReaderKey, SavedSet, TransactionRecord};

impl Topic {
    /// Withholds a new entry until its transaction is decided. Returns the records that say so. `batch_size_before` is
    /// that of the topic's last message before this one.
    pub fn withhold(
        &mut self,
        id: TransactionId,
        offset: Offset,
        batch_size_before: Option<u32>,
    ) -> impl Iterator<Item = TransactionRecord> + use<> {
        let withheld = self.withheld.get_or_insert_default();
        let begins_range = withheld.add(id, offset..offset + 1);
        self.entries.chain.set_stable_end(withheld.stable_end());
        let edge = begins_range.then(|| self.add_edge(offset, batch_size_before));
        [TransactionRecord::Sent(id, offset..offset + 1)].into_iter().chain(edge.into_iter().flatten())
    }

    /// Notes what the last message id must know of the entries before some that are withheld. Returns the records for that.
    pub fn add_edge(
        &mut self,
        offset: Offset,
        batch_size_before: Option<u32>,
    ) -> impl Iterator<Item = TransactionRecord> + use<> {
        let row = self.before_early_chunks(offset)..offset;
        let withheld = self.withheld.get_or_insert_default();
        withheld.add_edge(offset, batch_size_before);
        let row = Some(row).filter(|row| !row.is_empty()).inspect(|row| withheld.add_early_row(row));
        [TransactionRecord::Edge(offset, batch_size_before)]
            .into_iter()
            .chain(row.map(TransactionRecord::EarlyRow))
    }

    /// `end`, less the chunks just before it that others follow.
    fn before_early_chunks(&self, end: Offset) -> Offset {
        let at_edge = self.withheld.as_ref().and_then(|withheld| withheld.early_row_before(end));
        at_edge.or_else(|| Some(self.producers.uploads.as_ref()?.whole_end(end))).unwrap_or(end)
    }

    /// Carries out a transaction's ending.
    pub fn end_transaction(&mut self, id: TransactionId, ending: Ending) {
        self.decide_entries(id, ending);
        for subscription in self.subscriptions.iter_mut() {
            subscription.end_holds(id, ending);
        }
        self.tidy_withheld();
    }

    fn decide_entries(&mut self, id: TransactionId, ending: Ending) {
        if let Some(withheld) = &mut self.withheld {
            withheld.end(id, ending);
            self.entries.chain.set_stable_end(withheld.stable_end());
        }
    }

    /// Forgets what no longer matters of the entries that are withheld.
    pub fn tidy_withheld(&mut self) {
        if self.withheld.is_none() {
            return;
        }
        let shown = self.entries.chain.start()..self.whole_end();
        self.withheld.take_if(|withheld| {
            withheld.tidy(shown);
            withheld.update_charge();
            withheld.is_empty()
        });
    }

    /// Withholds nothing any more, because its entries or their offsets are gone.
    pub fn forget_withheld(&mut self) {
        self.withheld = None;
        self.entries.chain.set_stable_end(None);
    }

    /// Whether consumers may see this entry.
    pub fn shows(&self, offset: Offset) -> bool {
        offset < self.entries.chain.readable_end()
            && self.withheld.as_ref().is_none_or(|withheld| !withheld.void().contains(offset))
    }

    /// Whether this entry is confirmed, and is neither undecided nor void. It may yet be behind one that is undecided.
    pub fn has_settled(&self, offset: Offset) -> bool {
        offset < self.entries.chain.stored_end()
            && self.withheld.as_ref().is_none_or(|withheld| !withheld.contains(offset))
    }

    /// Where its last whole message that is shown ends, and that one's batch size. Void entries and early chunks may
    /// follow it in any order.
    pub fn last_shown(&self) -> (Offset, Option<u32>) {
        let chain = &self.entries.chain;
        let mut last = (chain.readable_end(), self.entries.last_batch_size);
        loop {
            let (end, batch_size) =
                self.withheld.as_ref().and_then(|it| it.last_shown(last.0)).unwrap_or(last);
            last = (self.before_early_chunks(end), batch_size);
            if last.0 == end {
                return (end.max(chain.start()), batch_size);
            }
        }
    }

    /// The transactions that have entries or acks here. One may come several times.
    pub fn transactions(&self) -> impl Iterator<Item = TransactionId> {
        let senders = self.withheld.iter().flat_map(|withheld| withheld.transactions()).map(|(id, _)| id);
        senders.chain(self.subscriptions.iter().flat_map(|each| each.dispatcher.holds().transactions()))
    }

    /// Charges its namespace for what transactions keep here, whether or not there is room.
    pub fn charge_transactions(&mut self, budget: &mut Budget) {
        if let Some(announcers) = &mut self.announcers {
            announcers.charge(|| budget.account(self.name.namespace()));
        }
        let mut set = |charge: &mut Option<Charge>, bytes| {
            charge.get_or_insert_with(|| budget.account(self.name.namespace()).charge(0)).set(bytes)
        };
        if let Some(withheld) = &mut self.withheld {
            let bytes = withheld.bytes();
            set(&mut withheld.charge, bytes);
        }
        for subscription in self.subscriptions.iter_mut().filter(|each| !each.dispatcher.holds().is_empty()) {
            let holds = subscription.dispatcher.holds_mut();
            let bytes = holds.bytes();
            set(&mut holds.charge, bytes);
        }
    }

    /// All that it knows of transactions, for a snapshot. Its subscriptions must have been written.
    pub fn save_transactions(&self) -> impl Iterator<Item = TransactionRecord> {
        let holds = self.subscriptions.iter().flat_map(|subscription| {
            let holds = subscription.dispatcher.holds().iter();
            holds.map(|(id, hold)| TransactionRecord::Holds(*id, subscription.id, hold.clone()))
        });
        let coordinator =
            self.coordinator.iter().flat_map(|it| it.save()).map(TransactionRecord::Coordinator);
        let announcers = self.announcers.iter().flat_map(|all| all.save());
        self.withheld
            .iter()
            .flat_map(|withheld| withheld.save())
            .chain(holds)
            .chain(coordinator)
            .chain(announcers)
    }

    /// `None` if the record contradicts those before it.
    pub fn load_transactions(&mut self, record: TransactionRecord) -> Option<()> {
        match record {
            TransactionRecord::Sent(id, offsets) => {
                let withheld = self.withheld.get_or_insert_default();
                withheld.add(id, offsets);
                self.entries.chain.set_stable_end(withheld.stable_end());
            }
            TransactionRecord::Edge(offset, batch_size) => {
                self.withheld.get_or_insert_default().add_edge(offset, batch_size)
            }
            TransactionRecord::EarlyRow(row) => self.withheld.get_or_insert_default().add_early_row(&row),
            TransactionRecord::Holds(..) if probe::planted(probe::Bug::TakeoverLosesHolds) => {}
            TransactionRecord::Holds(id, subscription, hold) => {
                self.subscriptions.with_id(subscription)?.dispatcher.holds_mut().add(id, hold)
            }
            TransactionRecord::Ended(id, ending) => {
                self.decide_entries(id, ending);
                for subscription in self.subscriptions.iter_mut() {
                    subscription.dispatcher.drop_holds(id);
                }
            }
            TransactionRecord::Announced(_, Some((by, _))) => {
                _ = self.announcers.get_or_insert_default().add(by.subject)
            }
            // Release 0.1.0 wrote this when a timer ran out, which shows nothing about the client.
            TransactionRecord::Announced(_, None) => {}
            TransactionRecord::AnnouncersForgotten => self.announcers = None,
            TransactionRecord::Salvaged(id) => self.withheld.as_mut()?.note_salvaged(id),
            TransactionRecord::Gaps(key, gaps) => self.places.get_mut(ReaderKey(key))?.set_gaps(gaps),
            TransactionRecord::KeysFrom(start) => self.withheld.get_or_insert_default().begin_keys(start),
            TransactionRecord::Keys(offset, keys) => {
                self.withheld.get_or_insert_default().load_keys(offset, &keys)
            }
            TransactionRecord::Void(offsets) => self.load_void(&offsets),
            TransactionRecord::Coordinator(record) => {
                self.coordinator.get_or_insert_default().apply(&record)?
            }
        }
        Some(())
    }

    fn load_void(&mut self, offsets: &SavedSet) {
        self.withheld.get_or_insert_default().void_mut().load(offsets);
    }
}
