//! Reading on past the keys of a Key_Shared consumer that hangs, so that the other consumers' keys go on.
//!
//! Only so many entries can be parked. When those have not moved for a while, they are forgotten, and so is every later
//! entry of their slots. All that is kept is those slots, and the first such offset. Once a consumer can take one of the
//! slots, the subscription goes back there, and passes over what is acked, lent or parked. No slot leaves the set before
//! that, so no entry overtakes a forgotten one of its key.
//!
//! A second reading could not tell which delayed entries are held back already. So nothing is forgotten while there are any.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::log::Log;

use super::Dispatcher;
use super::parts::Parts;
use crate::api::{Events, SubscriptionKind};
use crate::entries::Offset;
use crate::shared::VISITS_PER_STEP;
use crate::subscription::round::Round;

/// How long full parking may stand still before it is forgotten, and how often the forgotten slots are then tried. A consumer
/// that is only slow holds the others to its pace instead, which costs no second reading.
const PATIENCE: Duration = Duration::from_secs(1);

impl Dispatcher {
    /// Call it when no more can be parked, and the entry at `offset` is next. Returns whether that has changed.
    #[cold]
    pub(super) fn forget_stalled_keys(
        &mut self,
        parts: &mut Parts,
        offset: Offset,
        round: &mut Round<impl Log, impl Events>,
    ) -> bool {
        let may_forget = parts.consumers.kind() == SubscriptionKind::KeyShared && self.delays.is_none();
        let oldest = self.sharing.next_parked(0).map(|(oldest, _)| oldest);
        let Some(oldest) = oldest.filter(|&it| it >= self.delayed_end && may_forget) else {
            return false;
        };
        let (stall, now) = (self.stall.get_or_insert_default(), round.cx.now.time);
        let since = stall.clogged.filter(|&(at, _)| at == offset).map_or(now, |(_, since)| since);
        stall.clogged = Some((offset, since));
        if now < since + PATIENCE {
            round.wake_after(since + PATIENCE - now);
            return false;
        }
        stall.clogged = Some((offset, now));
        if self.pick_consumer(parts, None, round).is_none() {
            round.wake_after(PATIENCE);
            return false;
        }
        let slots = self.sharing.forget_parked();
        round.steps += slots.len() / VISITS_PER_STEP;
        let stall = self.stall.get_or_insert_default();
        if !slots.is_empty() {
            probe::reached("dispatch: the keys of a stalled consumer are left for later");
            stall.from = if stall.slots.is_empty() { oldest } else { stall.from.min(oldest) };
            stall.slots.extend(slots);
            stall.note_try(parts.consumers, now);
        }
        round.wake_after(PATIENCE);
        !self.is_clogged(round)
    }

    /// Goes back for the forgotten entries, if a consumer can take any. Call it once in each round that has a stall.
    #[cold]
    pub(super) fn review_stall(&mut self, parts: &mut Parts, round: &mut Round<impl Log, impl Events>) {
        let Some(mut stall) = self.stall.take() else { return };
        let (next, now) = (parts.cursor.next_unacked(self.next), round.cx.now.time);
        // The others first get back to where they were, or a slow consumer could keep them from it for good.
        if !stall.slots.is_empty() && next >= stall.read_end && stall.is_due(parts.consumers, PATIENCE, now) {
            stall.note_try(parts.consumers, now);
            round.steps += stall.slots.len() * parts.consumers.len() / VISITS_PER_STEP;
            let mut can_go = |&slot: &u16| self.pick_consumer(parts, Some(slot), round).is_some();
            if stall.slots.iter().any(&mut can_go) {
                stall.slots = BTreeSet::new();
                stall.read_end = std::mem::replace(&mut self.next, stall.from);
            }
        }
        if !stall.slots.is_empty() {
            round.wake_after(PATIENCE);
        }
        let is_reading_again = parts.cursor.next_unacked(self.next) < stall.read_end;
        let is_clogged = stall.clogged.is_some_and(|(at, _)| at == next);
        self.stall = (!stall.slots.is_empty() || is_reading_again || is_clogged).then_some(stall);
    }
}
