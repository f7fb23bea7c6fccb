//! A subscription's part in its topic's round.

use ledger::log::Log;

use super::Subscription;
use super::round::Round;
use crate::api::Events;
use crate::entries::Offset;

/// A subscription further behind than this will not reach the tail cache before its entries expire.
const CACHE_REACH_ENTRIES: u64 = 100_000;
use crate::stored::View;

impl Subscription {
    /// Carries its seek on, or else sends what its consumers can take. Returns the offset that the seek has found.
    #[inline]
    pub fn serve(&mut self, round: &mut Round<impl Log, impl Events>) -> Option<Offset> {
        round.backlog = self.cursor.backlog(round.chain.stored_end());
        if let Some(search) = self.seek.search() {
            if let Some(rows) = &mut search.rows {
                let view = self.dispatcher.reading.as_ref().map(|reading| reading.view);
                let table = round.shelves.zip(view).and_then(|(shelves, view)| match view {
                    View::Undecided => shelves.tables.last(),
                    View::Log | View::Table { .. } => shelves.table_of(view),
                });
                let walk = self.dispatcher.seek_walk.get_or_insert_default();
                if let Some(table) = table {
                    rows.advance(table, (self.id, &self.cursor), walk, round)?;
                }
                walk.fetcher.cancel(round.reads, round.cx);
                self.dispatcher.seek_walk = None;
                return Some(rows.end);
            }
            let in_log = search.advance(self.id, self.dispatcher.fetcher(), round)?;
            // A seek leads to the newest table. A reader that starts in the past has its view already.
            let table = round.shelves.and_then(|shelves| match search.asker {
                Some(_) => shelves.tables.last(),
                None => shelves.table_of(self.dispatcher.reading.as_ref()?.view),
            });
            return match (search.time_sought(), table, &mut self.dispatcher.reading) {
                (Some(time), Some(table), Some(reading)) if in_log == round.chain.start() => {
                    Some(reading.walk.find_published(table, time, self.id, round)?.min(in_log))
                }
                // Its next consumer may read compacted.
                (Some(time), Some(table), None)
                    if self.durable
                        && in_log == round.chain.start()
                        && round.chain.start_for(true) < in_log =>
                {
                    let walk = self.dispatcher.seek_walk.get_or_insert_default();
                    let row = walk.find_published(table, time, self.id, round)?;
                    walk.fetcher.cancel(round.reads, round.cx);
                    self.dispatcher.seek_walk = None;
                    Some(row.min(in_log))
                }
                _ => Some(in_log),
            };
        }
        if round.void.is_some() {
            let (dispatcher, mut parts) = self.split();
            dispatcher.pass_void(&mut parts, round);
        }
        if !self.consumers.is_empty() {
            let (dispatcher, mut parts) = self.split();
            dispatcher.dispatch(&mut parts, round);
        }
        if self.cursor.dropped().is_some() {
            self.report_drops(round.name, round.cx.shared, round.cx.now.time);
        }
        None
    }

    /// Whether a consumer has been sent some of a message's chunks, and awaits the others.
    pub fn is_inside_message(&self) -> bool {
        let mut parcels = self.consumers.iter().filter_map(|consumer| consumer.parcel.as_ref());
        parcels.any(|parcel| parcel.pace.has_begun())
            || self.dispatcher.reading.as_ref().is_some_and(|reading| reading.under_way.is_some())
    }

    /// Whether nothing before `end` is still to be sent.
    pub fn has_sent_all_before(&self, end: Offset) -> bool {
        !self.seek.is_under_way()
            && self.oldest_unsent() >= end
            && self.consumers.iter().all(|consumer| consumer.parcel.is_none())
    }

    /// The oldest entry that the tail cache should keep for it, in a topic that ends at `end`.
    #[inline]
    pub fn oldest_to_cache(&self, end: Offset) -> Option<Offset> {
        let unsent =
            (!self.seek.is_under_way() && !self.consumers.is_empty()).then(|| self.oldest_unsent())?;
        (unsent + CACHE_REACH_ENTRIES > end).then(|| self.dispatcher.oldest_wanted(&self.consumers, unsent))
    }
}
