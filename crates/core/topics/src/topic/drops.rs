//! What a subscription loses when some entries are acked on its behalf. Every limit and every operator's request counts here.
//!
//! The entries follow from the cursor and the aborts, and so are exact. Their messages follow from sizes that may have
//! been summed, and so are an estimate. See `journal/counting-drops.md`.

use std::ops::Range;

use super::Topic;
use crate::api::Loss;
use crate::cursor::{Acked, Cursor};
use crate::entries::Offset;
use crate::subscription::Subscription;

impl Topic {
    /// What `subscription` would lose if it passed the entries at `offsets` now.
    pub fn loss_in(&self, subscription: &Subscription, offsets: &Range<Offset>) -> Loss {
        let cursor = &subscription.cursor;
        let unacked = cursor.unacked_in(offsets);
        let void =
            self.withheld.as_ref().map_or(0, |withheld| unacked_among(withheld.void(), cursor, offsets));
        let entries = unacked - void;
        if entries == 0 {
            return Loss::default();
        }
        let messages = u128::from(self.messages_in(subscription, offsets)) * u128::from(entries);
        let messages = messages.div_ceil(unacked.into()) as u64;
        if probe::planted(probe::Bug::AckedCountsAsDropped) {
            return Loss { entries: offsets.end - offsets.start.max(cursor.floor()), messages };
        }
        Loss { entries, messages }
    }

    /// About how many unacked messages lie at `offsets`, aborted ones included. An alert relies on its never rounding to none.
    fn messages_in(&self, subscription: &Subscription, offsets: &Range<Offset>) -> u64 {
        let cursor = &subscription.cursor;
        let estimate = if offsets.start <= cursor.floor() {
            let in_log = |end| self.sizes.unacked_before(cursor, end).messages;
            let compacted = in_log(self.log_floor_of(subscription).min(offsets.end));
            in_log(offsets.end).saturating_sub(compacted) + self.unacked_rows(subscription, offsets.end)
        } else {
            self.sizes.unacked_in(cursor, offsets).messages
        };
        if estimate == 0 { self.sizes.may_have_messages(cursor, offsets).into() } else { estimate }
    }
}

/// How many entries of `set` lie at `offsets` and are not wholly acked. It halves only a stretch in which both are mixed.
fn unacked_among(set: &Acked, cursor: &Cursor, offsets: &Range<Offset>) -> u64 {
    let unacked = cursor.unacked_in(offsets);
    if unacked == 0 {
        return 0;
    }
    let (all, members) = (offsets.end - offsets.start, set.count_in(offsets));
    if members == 0 || members == all || unacked == all {
        return members.min(unacked);
    }
    let middle = offsets.start.midpoint(offsets.end);
    unacked_among(set, cursor, &(offsets.start..middle)) + unacked_among(set, cursor, &(middle..offsets.end))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_that_is_both_acked_and_void_is_left_out_once() {
        let (mut void, mut cursor) = (Acked::default(), Cursor::default());
        let (is_void, is_acked) = (|at| at % 3 == 0 || (200..400).contains(&at), |at| at < 7 || at % 5 == 0);
        for offset in 0..1_000 {
            if is_void(offset) {
                void.insert(&(offset..offset + 1));
            }
            if is_acked(offset) {
                cursor.ack(offset, &[]);
            }
        }
        for offsets in [0..0, 0..7, 0..1_000, 63..129, 201..204, 399..640] {
            let truth = offsets.clone().filter(|&at| is_void(at) && !is_acked(at)).count();
            assert_eq!(unacked_among(&void, &cursor, &offsets), truth as u64, "{offsets:?}");
        }
    }
}
