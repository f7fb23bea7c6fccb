//! The hook for a consumer's first grant of permits, and for any that a workaround watches.

use ledger::Time;
use ledger::log::Log;

use crate::api::{Address, Event, Events, Handle};
use crate::log::Pending;
use crate::quirks::{Departure, Grant};
use crate::shared::Context;
use crate::subscription::Subscription;

/// What is left to do for a grant.
pub enum AfterGrant {
    Nothing,
    /// Its permits count. If its consumer has shown that it knows its start from its mark, that one's place can go.
    Counted {
        has_heard_its_mark: bool,
        /// Whether Failover has chosen again, and the state ledger has yet to hear what that has changed.
        is_unsaved: bool,
    },
    /// It may have ended a hold, so the topic must be woken.
    Wake,
    Evict(Address),
}

impl Subscription {
    /// Counts the permits that the client means. Returns what is left to do, and whether a departure must be reviewed first.
    pub fn on_grant(
        &mut self,
        handle: Handle,
        permits: u32,
        pending: &Pending,
        cx: &mut Context<impl Log, impl Events>,
    ) -> (AfterGrant, bool) {
        let is_departing = self.departs_after_late_seek(handle, permits, cx.now.time);
        let consumer = self.consumers.with_handle(handle);
        let address = consumer.address;
        match consumer.quirks.judge_grant(permits, consumer.welcomed, cx.now.time) {
            Grant::Count => {}
            Grant::CountAndPause => {
                consumer.quirks.pause(cx.shared.connections.pause(address, cx.events), true)
            }
            Grant::Ignore => return (AfterGrant::Nothing, is_departing),
            Grant::Repeat => return (AfterGrant::Wake, is_departing),
            Grant::EndOfSeeks => return (AfterGrant::Nothing, true),
            Grant::Evict => return (AfterGrant::Evict(address), is_departing),
        }
        let counted = consumer.quirks.count_grant(permits, consumer.welcomed);
        if let Some(padding) = counted.padding {
            cx.events.emit(address, Event::LatePadding(padding));
        }
        consumer.permits.grant(counted.permits, pending);
        if counted.was_passed_over {
            self.choose_again(cx.events);
        }
        if counted.may_be_ready {
            self.dispatcher.note_ready();
        }
        let is_unsaved = counted.was_passed_over && self.quirks.is_unsaved();
        (AfterGrant::Counted { has_heard_its_mark: counted.has_heard_its_mark, is_unsaved }, is_departing)
    }

    /// Has a durable consumer attach again if this grant shows that its seek of several topics has only now ended. It has
    /// dropped the first that it was sent meanwhile, which then comes again. One that resumes after a pause may grant as much,
    /// and is spared if it acks that entry before its quiet ends.
    fn departs_after_late_seek(&mut self, handle: Handle, permits: u32, now: Time) -> bool {
        // One that returns from this eviction with entries unacked is not watched again.
        let is_at_its_seek = self.quirks.stale_acks_from() <= self.cursor.floor();
        let consumer = self.consumers.with_handle(handle);
        let (address, dropped) = (consumer.address, consumer.quirks.shows_late_seek(permits, is_at_its_seek));
        let is_missed =
            |&dropped: &_| !self.cursor.is_acked(dropped) && self.unsorted_since(handle).is_some();
        let Some(dropped) = dropped.filter(is_missed) else { return false };
        self.begin_departures(|other| other == address, now);
        self.consumers.with_handle(handle).quirks.depart(Departure::UnlessAcked(dropped));
        true
    }
}
