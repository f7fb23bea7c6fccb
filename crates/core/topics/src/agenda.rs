//! Which topics need attention, and when. An idle topic is on none of these lists.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{LedgerId, Time};

use crate::ledger_list::LedgerList;

/// One shard's work that no input will bring about.
#[derive(Debug)]
pub struct Agenda {
    /// Topics that may have something to deliver.
    awake: LedgerList,
    /// Each topic's earliest alarm, by time and by topic.
    alarms: BTreeSet<(Time, LedgerId)>,
    alarm_of: BTreeMap<LedgerId, Time>,
    /// Topics that hold entries in memory.
    to_sweep: LedgerList,
    sweep_at: Time,
    retry_standbys_at: Time,
}

impl Default for Agenda {
    fn default() -> Self {
        Self {
            awake: LedgerList::default(),
            alarms: BTreeSet::new(),
            alarm_of: BTreeMap::new(),
            to_sweep: LedgerList::default(),
            sweep_at: Time::NEVER,
            retry_standbys_at: Time::NEVER,
        }
    }
}

impl Agenda {
    /// When something on it is next due.
    #[inline]
    pub fn deadline(&self) -> Time {
        let alarm = self.alarms.first().map_or(Time::NEVER, |&(time, _)| time);
        alarm.min(self.sweep_at).min(self.retry_standbys_at)
    }

    /// Gives the topic a round of dispatch at the next flush.
    #[inline]
    pub fn wake(&mut self, ledger: LedgerId) {
        self.awake.add(ledger);
    }

    /// The topics that are awake, in the order in which they will be served.
    #[inline]
    pub fn awake(&self) -> &[LedgerId] {
        self.awake.as_slice()
    }

    #[inline]
    pub fn is_any_awake(&self) -> bool {
        !self.awake.as_slice().is_empty()
    }

    #[inline]
    pub fn next_awake(&mut self) -> Option<LedgerId> {
        self.awake.pop()
    }

    /// Wakes the topic at `time` or earlier.
    #[inline]
    pub fn set_alarm(&mut self, ledger: LedgerId, time: Time) {
        if time != Time::NEVER {
            let alarm = self.alarm_of.entry(ledger).or_insert(time);
            self.alarms.remove(&(*alarm, ledger));
            *alarm = time.min(*alarm);
            self.alarms.insert((*alarm, ledger));
        }
    }

    /// Wakes the topics whose alarms are due.
    #[inline]
    pub fn ring_alarms(&mut self, now: Time) {
        while let Some(&(_, ledger)) = self.alarms.first().filter(|(time, _)| *time <= now) {
            self.alarms.pop_first();
            self.alarm_of.remove(&ledger);
            self.wake(ledger);
        }
    }

    /// Includes the topic in the next sweep, which then comes at `time` or earlier.
    pub fn sweep_by(&mut self, ledger: LedgerId, time: Time) {
        self.to_sweep.add(ledger);
        self.sweep_at = self.sweep_at.min(time);
    }

    pub fn is_sweep_due(&self, now: Time) -> bool {
        now >= self.sweep_at
    }

    /// The topics to sweep now.
    pub fn take_sweep(&mut self) -> Vec<LedgerId> {
        self.sweep_at = Time::NEVER;
        std::iter::from_fn(|| self.to_sweep.pop()).collect()
    }

    /// Has the attaches that wait for rivals tried again at `time` or earlier.
    pub fn retry_standbys_by(&mut self, time: Time) {
        self.retry_standbys_at = self.retry_standbys_at.min(time);
    }

    /// Whether it is time for that.
    pub fn take_due_retry(&mut self, now: Time) -> bool {
        let is_due = now >= self.retry_standbys_at;
        if is_due {
            self.retry_standbys_at = Time::NEVER;
        }
        is_due
    }
}
