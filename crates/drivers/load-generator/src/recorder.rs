//! One thread's measurements. A step counts the messages that were *due* in it, so that it answers
//! for those that it delayed; the timeline counts what was *completed* in each second.

use std::sync::{Mutex, MutexGuard};

use pulsar_client::clock::{Nanos, SECOND, seconds};
use records::TopicName;
use rustix::time::{ClockId, clock_gettime};

use crate::measure::{CatchUp, Latencies, Second, Stall, Tally};
use crate::report::{Report, StepReport};
use crate::schedule::Step;
use crate::subscription::Subscription;

/// The seconds of the run, which each thread adds to as they end.
#[derive(Default)]
pub struct Timeline(Mutex<Vec<Second>>);

impl Timeline {
    pub fn add(&self, index: usize, second: Second) {
        let mut seconds = self.lock();
        let length = seconds.len().max(index + 1);
        seconds.resize_with(length, Second::default);
        seconds[index].merge(second);
    }

    pub fn get(&self, index: usize) -> Option<Second> {
        self.lock().get(index).cloned()
    }

    pub fn take(&self) -> Vec<Second> {
        std::mem::take(&mut self.lock())
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Second>> {
        self.0.lock().expect("no thread panics while it holds the timeline")
    }
}

pub struct Recorder<'a> {
    pub report: Report,
    timeline: &'a Timeline,
    /// When the run starts. Until that is known, never.
    start: Nanos,
    second: Second,
    second_index: u64,
    cpu_us_before: u64,
}

impl<'a> Recorder<'a> {
    pub fn new(steps: &[Step], timeline: &'a Timeline) -> Self {
        let steps =
            steps.iter().filter(|step| step.timed).map(|&step| StepReport { step, tally: Tally::default() });
        let report = Report { steps: steps.collect(), ..Report::default() };
        Self {
            report,
            timeline,
            start: Nanos::MAX,
            second: Second::default(),
            second_index: 0,
            cpu_us_before: 0,
        }
    }

    pub fn start_at(&mut self, start: Nanos) {
        self.start = start;
        self.cpu_us_before = thread_cpu_us();
    }

    pub fn sent(&mut self, due: Nanos, now: Nanos) {
        self.record(due, now, |tally| &mut tally.send_lag);
    }

    /// `previous` is when the topic last had a receipt.
    pub fn published(&mut self, topic: &TopicName, previous: Nanos, due: Nanos, now: Nanos) {
        self.record(due, now, |tally| &mut tally.publish);
        self.note_stall(topic, previous.max(due), now, |report| &mut report.publish_stall);
    }

    /// The same message again, with when its producer last attached.
    pub fn published_through(&mut self, attached: Nanos, due: Nanos, now: Nanos) {
        if attached < self.timed_from() {
            self.record(due, now, |tally| &mut tally.undisturbed_publish);
        }
    }

    /// `previous` is when this subscription last had a first delivery on the topic.
    pub fn delivered(&mut self, topic: &TopicName, previous: Nanos, due: Nanos, now: Nanos) {
        self.record(due, now, |tally| &mut tally.delivery);
        self.note_stall(topic, previous.max(due), now, |report| &mut report.delivery_stall);
    }

    /// A producer or a consumer has been without a broker `since` then. Those of the read-back do not count.
    pub fn returned(&mut self, topic: &TopicName, is_busy: bool, since: Nanos, now: Nanos) {
        if self
            .report
            .steps
            .last()
            .is_some_and(|last| since < self.start.saturating_add(last.step.until * SECOND))
        {
            self.note_stall(topic, since, now, |report| &mut report.slowest_return);
            if is_busy {
                self.note_stall(topic, since, now, |report| &mut report.slowest_busy_return);
            }
        }
    }

    pub fn ack_confirmed(&mut self, sent: Nanos, now: Nanos) {
        self.record(sent, now, |tally| &mut tally.ack);
    }

    pub fn caught_up_on(&mut self, subscription: &Subscription, bytes: u64, dues: &[Nanos], now: Nanos) {
        let Some(absence) = subscription.absence else { return };
        let back = self.start.saturating_add(absence.until * SECOND);
        if !(dues[0] < back && back <= now) {
            return;
        }
        self.second.catch_up_bytes += bytes;
        let progress = CatchUp {
            from: absence.until,
            seconds: seconds(now - back),
            messages: dues.len() as u64,
            payload_bytes: bytes,
        };
        match self.report.catch_ups.get_mut(&subscription.name) {
            Some(catch_up) => catch_up.merge(&progress),
            None => drop(self.report.catch_ups.insert(subscription.name.clone(), progress)),
        }
    }

    /// Hands over the present second if it has ended.
    pub fn tick(&mut self, now: Nanos, pending: usize) {
        let index = now.saturating_sub(self.start) / SECOND;
        if index > self.second_index {
            self.end_second(pending);
            self.second_index = index;
        }
    }

    pub fn finish(mut self, pending: usize) -> Report {
        self.end_second(pending);
        self.report
    }

    fn timed_from(&self) -> Nanos {
        self.start.saturating_add(self.report.steps[0].step.from * SECOND)
    }

    fn end_second(&mut self, pending: usize) {
        let cpu_us_now = thread_cpu_us();
        let cpu_us = cpu_us_now - std::mem::replace(&mut self.cpu_us_before, cpu_us_now);
        let second = Second {
            pending: pending as u64,
            violations: self.report.violations.count(),
            own_cpu_us: cpu_us,
            busiest_thread_cpu_us: cpu_us,
            ..std::mem::take(&mut self.second)
        };
        self.timeline.add(self.second_index as usize, second);
    }

    fn record(&mut self, due: Nanos, now: Nanos, which: impl Fn(&mut Tally) -> &mut Latencies) {
        let Some(second) = due.checked_sub(self.start).map(|since| since / SECOND) else { return };
        let latency = now.saturating_sub(due);
        which(&mut self.second.tally).record(latency);
        let mut steps = self.report.steps.iter_mut();
        if let Some(step) = steps.find(|StepReport { step, .. }| (step.from..step.until).contains(&second)) {
            which(&mut step.tally).record(latency);
        }
    }

    fn note_stall(
        &mut self,
        topic: &TopicName,
        from: Nanos,
        now: Nanos,
        which: impl Fn(&mut Report) -> &mut Stall,
    ) {
        let timed_from = self.timed_from();
        let (worst, length) = (which(&mut self.report), seconds(now.saturating_sub(from)));
        if now >= timed_from && length > worst.seconds {
            let from = seconds(from.saturating_sub(self.start));
            *worst = Stall { seconds: length, from, topic: topic.to_string() };
        }
    }
}

fn thread_cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_runs_from_the_later_of_the_due_time_and_the_last_receipt() {
        let step = |from, until, timed| Step { from, until, rate: 1, timed };
        let (timeline, topic) = (Timeline::default(), "t".parse().unwrap());
        let mut recorder = Recorder::new(&[step(0, 10, false), step(10, 20, true)], &timeline);
        recorder.start_at(0);
        // The warm-up, a quiet topic, a stall of 3 s, and a slow message that follows closely on it.
        for (previous, due, now) in [(0, 1, 9), (9, 15, 16), (16, 18, 21), (21, 19, 23)] {
            recorder.published(&topic, previous * SECOND, due * SECOND, now * SECOND);
        }
        let report = recorder.finish(0);
        assert_eq!((report.publish_stall.seconds, report.publish_stall.from), (3.0, 18.0));
        let publish = &report.steps[0].tally.publish;
        assert_eq!((publish.count(), (publish.percentile_ms(100.0) / 1000.0).round()), (3, 4.0));
    }
}
