//! Running one step for many topics at once, trying again while a server is away, and showing the progress.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::bail;
use migration::{Copied, Error, Result};

const REPORT_EVERY: Duration = Duration::from_secs(2);
const BACKOFF_FIRST: Duration = Duration::from_millis(20);
const BACKOFF_MAX: Duration = Duration::from_secs(1);
const FAILURES_SHOWN: usize = 20;

pub struct Crew {
    workers: usize,
    patience: Duration,
    messages: AtomicU64,
    bytes: AtomicU64,
    headless: AtomicU64,
    /// The latest reason for trying again, until it has been shown.
    trouble: Mutex<Option<String>>,
}

/// What a step tells of each window that it has copied.
pub type Report<'a> = &'a mut dyn FnMut(Copied);

impl Crew {
    pub fn new(workers: usize, patience: Duration) -> Self {
        let [messages, bytes, headless] = Default::default();
        Self { workers, patience, messages, bytes, headless, trouble: Mutex::default() }
    }

    /// Repeats a step that concerns the whole namespace.
    pub fn insist<T>(&self, mut step: impl FnMut() -> Result<T>) -> anyhow::Result<T> {
        let mut shown = Instant::now();
        let outcome = self.repeat(
            &AtomicBool::new(false),
            |_| step(),
            |trouble| {
                if shown.elapsed() >= REPORT_EVERY {
                    shown = Instant::now();
                    eprintln!("Waiting, because {trouble}");
                }
            },
        );
        Ok(outcome?)
    }

    /// Repeats a step until it succeeds, is refused, or has copied nothing for as long as the patience lasts.
    fn repeat<T>(
        &self,
        is_over: &AtomicBool,
        mut step: impl FnMut(Report) -> Result<T>,
        mut tell: impl FnMut(&str),
    ) -> Result<T> {
        let (mut failing_since, mut backoff) = (None, BACKOFF_FIRST);
        loop {
            let outcome = step(&mut |copied| {
                self.messages.fetch_add(copied.messages, Relaxed);
                self.bytes.fetch_add(copied.bytes, Relaxed);
                self.headless.fetch_add(copied.headless, Relaxed);
                failing_since.take_if(|_| copied.messages > 0);
            });
            let Err(Error::Transient(trouble)) = &outcome else { return outcome };
            if failing_since.get_or_insert_with(Instant::now).elapsed() >= self.patience
                || is_over.load(Relaxed)
            {
                return outcome;
            }
            tell(trouble);
            thread::sleep(backoff);
            backoff = (backoff * 2).min(BACKOFF_MAX);
        }
    }

    /// Runs a step for each topic, and returns the outcomes in their order. A refusal of one topic does not stop the others.
    pub fn each<T: Send>(
        &self,
        doing: &str,
        topics: &[String],
        step: impl Fn(&str, Report) -> Result<T> + Sync,
    ) -> anyhow::Result<Vec<T>> {
        let (next, done, is_over) = (AtomicUsize::new(0), AtomicUsize::new(0), AtomicBool::new(false));
        let outcomes = Mutex::new(Vec::new());
        let work = || {
            while !is_over.load(Relaxed) {
                let index = next.fetch_add(1, Relaxed);
                let Some(topic) = topics.get(index) else { break };
                let tell = |trouble: &str| {
                    *self.trouble.lock().expect("a panic ends the process") =
                        Some(format!("{topic}: {trouble}"))
                };
                let outcome = self.repeat(&is_over, |report| step(topic, report), tell);
                // With a server away, each further topic would take the whole patience again.
                is_over.fetch_or(matches!(outcome, Err(Error::Transient(_))), Relaxed);
                outcomes.lock().expect("a panic ends the process").push((index, outcome));
                done.fetch_add(1, Relaxed);
            }
        };
        thread::scope(|scope| {
            let (at_work, ended) = channel::<()>();
            for _ in 0..self.workers.min(topics.len()) {
                let (at_work, work) = (at_work.clone(), &work);
                scope.spawn(move || (work(), drop(at_work)));
            }
            drop(at_work);
            let mut bytes = self.bytes.load(Relaxed);
            while ended.recv_timeout(REPORT_EVERY) == Err(RecvTimeoutError::Timeout) {
                let before = std::mem::replace(&mut bytes, self.bytes.load(Relaxed));
                self.show(doing, done.load(Relaxed), topics.len(), bytes - before);
            }
        });
        let mut outcomes = outcomes.into_inner().expect("a panic ends the process");
        outcomes.sort_by_key(|(index, _)| *index);
        let failures: Vec<_> = outcomes
            .iter()
            .filter_map(|(index, outcome)| {
                Some(format!("\n  {}: {}", topics[*index], outcome.as_ref().err()?))
            })
            .collect();
        if !failures.is_empty() {
            let more = if failures.len() > FAILURES_SHOWN { "\n  …" } else { "" };
            let shown = failures[..failures.len().min(FAILURES_SHOWN)].concat();
            bail!(
                "{} of {} topics failed, and the command can be repeated:{shown}{more}",
                failures.len(),
                topics.len()
            );
        }
        Ok(outcomes.into_iter().flat_map(|(_, outcome)| outcome).collect())
    }

    fn show(&self, doing: &str, done: usize, all: usize, recent_bytes: u64) {
        let mut line = format!("{doing}: {done} of {all} topics");
        if recent_bytes > 0 {
            let rate = recent_bytes as f64 / 1e6 / REPORT_EVERY.as_secs_f64();
            line += &format!(", {} so far, at {rate:.1} MB/s", self.totals());
        }
        if let Some(trouble) = self.trouble.lock().expect("a panic ends the process").take() {
            line += &format!(". Trying again: {trouble}");
        }
        eprintln!("{line}");
    }

    /// What has been copied.
    pub fn totals(&self) -> String {
        let totals = format!(
            "{} messages ({:.1} MB)",
            self.messages.load(Relaxed),
            self.bytes.load(Relaxed) as f64 / 1e6
        );
        match self.headless.load(Relaxed) {
            0 => totals,
            count => format!("{totals}, leaving out {count} whose first chunks the source no longer has"),
        }
    }
}
