//! Which table a subscription reads, if it reads compacted.

use super::Subscription;
use super::reading::Reading;
use crate::entries::{Chain, Offset};
use crate::stored::View;

impl Subscription {
    /// `None` unless it reads compacted. Only with a view may its cursor lie before the chain's start.
    #[inline]
    pub fn view(&self) -> Option<View> {
        self.dispatcher.reading.as_ref().map(|reading| reading.view)
    }

    /// Where an operator has put it for one who reads compacted, unless a plain consumer has acked anything since.
    pub fn prepared_start(&self, chain: &Chain) -> Option<Offset> {
        let prepared = self.prepared.as_ref()?;
        let is_unused = prepared.plain_floor.is_none_or(|floor| self.cursor.acked_end() == floor);
        is_unused.then(|| prepared.start.max(chain.start_for(true)))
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
            self.ack_before(offset.min(horizon).min(self.dispatcher.next()));
            if self.cursor.floor() >= rows_end {
                self.ack_before(horizon);
            }
        }
    }
}
