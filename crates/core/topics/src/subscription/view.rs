//! Which table a subscription reads, if it reads compacted.

use super::reading::Reading;
use super::{Cause, Doubt, Preparation, Span, Subscription};
use crate::api::DropReason;
use crate::entries::{Chain, Offset};
use crate::stored::{Acks, Prepared, View, ViewDoubt, ViewStart};

impl Subscription {
    /// `None` unless it reads compacted. Only with a view may its cursor lie before the chain's start.
    #[inline]
    pub fn view(&self) -> Option<View> {
        self.dispatcher.reading.as_ref().map(|reading| reading.view)
    }

    /// Where a view would begin, if not at the cursor.
    #[inline]
    pub fn view_start(&self) -> Option<ViewStart> {
        self.prepared.as_ref().map(|prepared| prepared.start)
    }

    /// The same, among the entries that are left.
    pub fn prepared_start(&self, chain: &Chain) -> Option<Offset> {
        Some(self.view_start()?.offset().max(chain.start_for(true)))
    }

    /// A start that only moves keeps its acks.
    pub fn prepare(&mut self, start: Option<ViewStart>) {
        let acks = self.prepared.take().and_then(|prepared| prepared.acks);
        self.prepared = start.map(|start| Box::new(Preparation { start, acks, plain_floor: None }));
    }

    /// What a view would leave out beyond that start. `None` if the cursor had no acks there.
    pub fn view_acks(&self) -> Option<&Acks> {
        self.prepared.as_ref()?.acks.as_ref()
    }

    pub fn set_view_acks(&mut self, acks: Option<Acks>) {
        if let Some(prepared) = &mut self.prepared {
            prepared.acks = acks;
        }
    }

    /// Whether it has a start or a doubt for a view, which a plain consumer's ack may end.
    #[inline]
    pub fn awaits_view(&self) -> bool {
        self.prepared.is_some() || self.view_doubt.is_some()
    }

    pub fn view_doubt(&self) -> Option<ViewDoubt> {
        self.view_doubt.as_ref().map(|doubt| doubt.reason)
    }

    /// The doubt, if the state ledger has it.
    pub fn saved_view_doubt(&self) -> Option<ViewDoubt> {
        self.view_doubt.as_ref().filter(|doubt| doubt.is_saved).map(|doubt| doubt.reason)
    }

    pub fn set_view_doubt(&mut self, reason: Option<ViewDoubt>, is_saved: bool) {
        self.view_doubt = reason.map(|reason| Box::new(Doubt { reason, is_saved }));
    }

    /// Whether a view that began now might not be exact. What limits have dropped is owed only if its topic `keeps_keys`.
    pub fn is_view_in_doubt(&self, keeps_keys: bool) -> bool {
        let drops = self.drops();
        let has_met_a_limit = drops[DropReason::Expired] + drops[DropReason::BacklogLimit] > 0;
        let start = self.view_start().map(ViewStart::offset);
        self.view_doubt().is_some_and(|doubt| match doubt {
            ViewDoubt::Start => start.is_none() && keeps_keys && has_met_a_limit,
            ViewDoubt::UnknownKeys(end) => start.unwrap_or(self.cursor.floor()) < end,
            ViewDoubt::Overwrites(end) => start.is_none() && self.cursor.floor() < end,
        })
    }

    pub fn load_prepared(&mut self, saved: Option<Prepared>) {
        self.prepared = saved.map(|Prepared { start, plain_floor }| {
            let start = if start == 0 { ViewStart::Earliest } else { ViewStart::At(start) };
            Box::new(Preparation { start, acks: None, plain_floor })
        });
    }

    /// Judges an earlier build's record by the acks that have been loaded. Returns whether the result must be saved.
    pub fn convert_prepared(&mut self) -> bool {
        let floor = self.prepared.as_mut().and_then(|prepared| prepared.plain_floor.take());
        self.prepared.take_if(|_| floor.is_some_and(|floor| floor != self.cursor.acked_end()));
        floor.is_some()
    }

    /// Gives it a view. What it has been sent is not sent again.
    pub fn set_view(&mut self, view: View) -> &mut Reading {
        let (dispatcher, mut parts) = self.split();
        dispatcher.take_back_parcels_before(&mut parts, view.horizon());
        let reading = self.dispatcher.reading.get_or_insert_with(|| Box::new(Reading::new(view)));
        if reading.view != view {
            reading.view = view;
            reading.restart();
        }
        reading
    }

    /// A consumer has acked the entry at `offset`, or a part of it. A reader has then taken the rows before that.
    pub fn ack_rows_before(&mut self, offset: Offset) {
        let reading = self.dispatcher.reading.as_ref().filter(|reading| reading.is_in_order);
        if let Some(View::Table { horizon, rows_end }) = reading.map(|reading| reading.view)
            && (self.cursor.is_acked(offset) || self.cursor.ack_set(offset).is_some())
        {
            self.settle(Span::Before(offset.min(horizon).min(self.dispatcher.next())), Cause::Acked);
            if self.cursor.floor() >= rows_end {
                self.settle(Span::Before(horizon), Cause::Compacted);
            }
        }
    }
}
