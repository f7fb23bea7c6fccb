//! Virtual time. It moves only when the next event is taken, and events at one instant keep the
//! order in which they were scheduled.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use ledger::Time;

pub struct Agenda<E> {
    now: Time,
    scheduled: u64,
    /// The events themselves lie in `slots`, so that the heap moves only small keys.
    queue: BinaryHeap<Reverse<(Time, u64, usize)>>,
    slots: Vec<Option<E>>,
    free_slots: Vec<usize>,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Self {
            now: Time(0),
            scheduled: 0,
            queue: BinaryHeap::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
        }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn at(&mut self, time: Time, event: E) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.scheduled += 1;
        self.queue.push(Reverse((time.max(self.now), self.scheduled, slot)));
    }

    pub fn after(&mut self, delay: Duration, event: E) {
        self.at(self.now + delay, event);
    }

    /// Brings the chosen events forward to now, in the order in which they were due.
    pub fn hasten(&mut self, is_chosen: impl Fn(&E) -> bool) {
        for Reverse((time, scheduled, slot)) in
            std::mem::take(&mut self.queue).into_sorted_vec().into_iter().rev()
        {
            let is_hastened = time > self.now && self.slots[slot].as_ref().is_some_and(&is_chosen);
            self.scheduled += u64::from(is_hastened);
            self.queue.push(Reverse(if is_hastened {
                (self.now, self.scheduled, slot)
            } else {
                (time, scheduled, slot)
            }));
        }
    }

    /// The next event that is due by `limit`. If there is none, time moves to `limit`.
    pub fn next_by(&mut self, limit: Time) -> Option<E> {
        let Some(&Reverse((time, _, slot))) = self.queue.peek().filter(|next| next.0.0 <= limit) else {
            self.now = limit;
            return None;
        };
        self.queue.pop();
        self.now = time;
        self.free_slots.push(slot);
        self.slots[slot].take()
    }
}

/// A process's one timer. Setting it later than it stands does nothing, so it may ring early.
#[derive(Default)]
pub struct Alarm(Option<Time>);

impl Alarm {
    pub fn set<E>(&mut self, agenda: &mut Agenda<E>, time: Time, event: E) {
        if time != Time::NEVER && self.0.is_none_or(|set| time < set) {
            self.0 = Some(time);
            agenda.at(time, event);
        }
    }

    /// False for the event of a setting that an earlier one has replaced.
    pub fn rings(&mut self, now: Time) -> bool {
        self.0.take_if(|set| *set <= now).is_some()
    }
}
