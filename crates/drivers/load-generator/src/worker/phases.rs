//! A run from beginning to end: attach, fill the backlog, run, drain, read back, judge.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use pulsar_client::clock::{Nanos, SECOND, seconds};

use super::{TICK, Worker};
use crate::fleet::Fleet;
use crate::report::Report;

/// How much of the backlog one thread keeps in flight.
const BACKLOG_WINDOW_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Reconnect,
    Leave { subscription: usize },
    Return { subscription: usize },
    Hang { subscription: usize, hanging: bool },
    End,
}

impl Worker<'_> {
    pub fn run(mut self) -> Result<Report> {
        self.attach_all()?;
        self.fill_backlog()?;
        let start = self.await_start()?;
        self.follow_script(start)?;
        let finished =
            self.wait_until(Self::is_drained)? && (!self.shared.workload.read_back || self.read_back()?);
        self.fleet.iter_mut().for_each(Fleet::leave);
        Ok(self.judge(finished))
    }

    fn attach_all(&mut self) -> Result<()> {
        let attached = self.wait_until(|worker| worker.unattached() == 0)?;
        ensure!(attached, "cannot attach to {}: {}", self.shared.service_url, self.trouble());
        let report = &mut self.recorder.report;
        report.setup_seconds = seconds(self.now);
        report.counts.threads = 1;
        report.counts.topics = self.producers.last().map_or(0, |last| last.topic as u64 + 1);
        report.counts.producers = self.producers.len() as u64;
        report.counts.consumers = self.consumers.len() as u64;
        report.counts.sockets = (self.client.sockets() + self.fleet.as_ref().map_or(0, Fleet::online)) as u64;
        Ok(())
    }

    fn fill_backlog(&mut self) -> Result<()> {
        let workload = self.shared.workload;
        let bytes = workload.backlog_message_bytes.unwrap_or(workload.message_bytes);
        let window = BACKLOG_WINDOW_BYTES.div_ceil(bytes as usize);
        let mut left = (workload.backlog_mb as f64 * 1e6 * self.share / f64::from(bytes)).round() as usize;
        self.last_progress = self.now;
        while left + self.pending > 0 {
            let count = left.min(window - self.pending);
            for _ in 0..count {
                let producer = self.schedule.any_producer();
                self.publish(producer, self.now, bytes);
            }
            left -= count;
            self.shared.backlog_bytes.fetch_add(count as u64 * u64::from(bytes), Relaxed);
            self.turn()?;
            ensure!(!self.is_out_of_patience(), "cannot write the backlog: {}", self.trouble());
        }
        Ok(())
    }

    fn await_start(&mut self) -> Result<Nanos> {
        self.shared.ready.fetch_add(1, Relaxed);
        loop {
            self.turn()?;
            // The sockets need their pings until the last moment.
            if let Some(&start) = self.shared.start.get().filter(|&&start| start <= self.now + 2 * TICK) {
                self.start = Some(start);
                self.recorder.start_at(start);
                self.recorder.report.started_unix_ms = self.shared.clock.unix_ms(start);
                return Ok(start);
            }
        }
    }

    fn follow_script(&mut self, start: Nanos) -> Result<()> {
        for (second, event) in self.script() {
            while self.now < start + second * SECOND {
                self.turn()?;
            }
            match event {
                Event::Reconnect => {
                    self.client.drop_all_sockets();
                    self.drop_devices()?;
                }
                Event::Leave { subscription } => self.set_reading(subscription, false),
                Event::Hang { subscription, hanging } => self.set_hanging(subscription, hanging),
                Event::Return { subscription } => self.set_reading(subscription, true),
                Event::End => {}
            }
        }
        Ok(())
    }

    fn script(&self) -> Vec<(u64, Event)> {
        let workload = self.shared.workload;
        let mut script = vec![(workload.end(), Event::End)];
        script.extend(workload.reconnect_at.iter().map(|&second| (second, Event::Reconnect)));
        for (subscription, spec) in self.shared.plan.subscriptions.iter().enumerate() {
            if let Some(hang) = &spec.hang {
                script.push((hang.start, Event::Hang { subscription, hanging: true }));
                script.push((hang.end, Event::Hang { subscription, hanging: false }));
            }
            let Some(absence) = spec.absence else { continue };
            script.extend(absence.from.map(|second| (second, Event::Leave { subscription })));
            script.push((absence.until, Event::Return { subscription }));
        }
        script.sort_unstable();
        script
    }

    /// Attaching afresh also gives the broker a chance to deliver again what it said was durably acked.
    fn read_back(&mut self) -> Result<bool> {
        let detachments = self.recorder.report.counts.detachments;
        self.client.drop_all_sockets();
        self.turn()?;
        // These say nothing about the cluster.
        self.recorder.report.counts.detachments = detachments;
        if !self.wait_until(|worker| worker.unattached() == 0)? {
            return Ok(false);
        }
        self.add_next_subscription();
        self.wait_until(|worker| worker.unattached() == 0 && worker.is_drained())
    }

    fn is_drained(&self) -> bool {
        self.schedule.peek().is_none()
            && self.pending == 0
            && self.missing() == 0
            && self.unanswered_acks() == 0
    }

    fn missing(&self) -> u64 {
        let subscriptions = 0..self.groups.len();
        self.topics[self.consumed.clone()]
            .iter()
            .flat_map(|topic| subscriptions.clone().map(|index| topic.check.missing(index)))
            .sum()
    }

    /// Says whether `done` came true before patience ran out.
    fn wait_until(&mut self, done: impl Fn(&Self) -> bool) -> Result<bool> {
        self.last_progress = self.now;
        while !done(self) {
            if self.is_out_of_patience() {
                return Ok(false);
            }
            let next_look = self.now + TICK;
            while self.now < next_look {
                self.turn()?;
            }
        }
        Ok(true)
    }

    fn is_out_of_patience(&self) -> bool {
        self.now - self.last_progress > self.shared.workload.patience * SECOND
    }

    fn judge(mut self, finished: bool) -> Report {
        if !finished {
            self.recorder.report.gave_up = Some(format!(
                "one thread had {} publishes and {} acks unanswered, {} deliveries missing and {} clients detached; \
                 the last failure was: {}",
                self.pending,
                self.unanswered_acks(),
                self.missing(),
                self.unattached(),
                self.trouble()
            ));
        }
        for topic in &self.topics[self.consumed.clone()] {
            for subscriber in self.shared.plan.subscriptions[..self.groups.len()].iter().enumerate() {
                topic.check.finish(subscriber, &mut self.recorder.report.violations);
            }
        }
        self.recorder.finish(self.pending)
    }
}
