//! The hooks for a consumer's grants of permits.

use ledger::Time;

use super::{ConsumerQuirks, Departure};
use crate::entries::Offset;
use crate::quirks::doubled_permit;
use crate::quirks::empty_queue::PADDED_QUEUE_MAX;
use crate::quirks::left_behind::Appetite;
use crate::quirks::sibling_seeks::STAY_AFTER_SEEKS;

/// What is to become of a grant of permits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grant {
    Count,
    /// It counts, but nothing may be sent until a ping shows that it does not come again.
    CountAndPause,
    /// They would count twice, or bring messages that the client drops while it keeps the later ones.
    Ignore,
    /// It repeats the last, which may end a hold.
    Repeat,
    /// It shows that the consumer's seeks have ended, so that it may be evicted.
    EndOfSeeks,
    /// Only a new attach tells how many the client means.
    Evict,
}

/// A grant that has counted.
#[derive(Clone, Copy, Debug)]
pub struct Counted {
    /// The permits that are not for padding.
    pub permits: u32,
    /// How much more padding must be sent, if its queue is kept empty.
    pub padding: Option<u32>,
    /// Whether it may now take an entry that it could not before, whatever its permits.
    pub may_be_ready: bool,
    /// Whether Failover had passed it over for want of appetite.
    pub was_passed_over: bool,
    /// Whether it has shown that it knows its start from its mark, so that its place can go.
    pub has_heard_its_mark: bool,
}

impl ConsumerQuirks {
    /// Whether a grant is like an earlier one, and no workaround is at work, so that the hooks below can be left out.
    #[inline]
    pub fn is_routine_grant(&self, permits: u32) -> bool {
        !self.is_watched() && self.has_begun && permits <= self.largest_grant
    }

    /// The entry that its client may have dropped, if this grant shows that its seek of several topics has only now ended.
    /// Its subscription `is_at_its_seek` unless it has unacked entries that it has sent since.
    pub fn shows_late_seek(&mut self, permits: u32, is_at_its_seek: bool) -> Option<Offset> {
        let watches = self.watches.as_mut()?;
        let dropped = watches.late_seek.as_mut()?.on_grant(permits, is_at_its_seek && !self.has_begun);
        dropped.filter(|_| watches.departure.is_none())
    }

    pub fn judge_grant(&mut self, permits: u32, is_welcomed: bool, now: Time) -> Grant {
        if let Some(Departure::AfterSeeks(time)) = self.departure() {
            self.watch().departure = Some(Departure::AfterSeeks(time.min(now + STAY_AFTER_SEEKS)));
            return Grant::EndOfSeeks;
        }
        self.has_long_queue |= permits > PADDED_QUEUE_MAX;
        if let Some(watches) = &mut self.watches {
            watches.answers.on_grant();
        }
        if (!is_welcomed && self.client_quirks.starts_afresh_when_attached)
            || self.earlier_answers().was_sent_back
        {
            return Grant::Ignore;
        }
        if let Some(watches) = &mut self.watches {
            let is_repeat = watches.answers.is_repeat(permits, self.has_begun, now);
            self.may_attach_unasked |= watches.answers.is_watched();
            if is_repeat {
                return Grant::Repeat;
            } else if watches.pause.is_some_and(|pause| pause.is_permit_in_doubt) {
                return Grant::Evict;
            }
        }
        let may_come_again = !self.has_begun && doubled_permit::may_be_doubled(self.client_quirks, permits);
        if may_come_again { Grant::CountAndPause } else { Grant::Count }
    }

    /// Takes a grant that counts.
    pub fn count_grant(&mut self, permits: u32, is_welcomed: bool) -> Counted {
        let was_passed_over = std::mem::replace(&mut self.appetite, Appetite::Shown) == Appetite::Lacking;
        let has_heard_its_mark = self.start().is_some() && !self.has_begun;
        self.has_begun = is_welcomed;
        self.largest_grant = self.largest_grant.max(permits);
        let mut counted =
            Counted { permits, padding: None, may_be_ready: false, was_passed_over, has_heard_its_mark };
        let Some(watches) = &mut self.watches else { return counted };
        watches.late_seek.take_if(|late_seek| is_welcomed && !late_seek.awaits_second_grant());
        if let Some(queue) = &mut watches.empty_queue {
            counted.may_be_ready = true;
            match queue.on_grant(permits) {
                Some((real, padding)) => (counted.permits, counted.padding) = (real, Some(padding)),
                None => watches.empty_queue = None,
            }
        }
        counted
    }

    /// Whether it has granted no permit for so long that its client has probably forgotten it.
    pub fn lacks_appetite(&self) -> bool {
        self.appetite == Appetite::Lacking
    }

    pub fn has_begun(&self) -> bool {
        self.has_begun
    }
}
