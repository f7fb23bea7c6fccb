//! The two threads that serve the write connections and the journal.
//!
//! One thread reads the sockets, syncs the journal and sends the replies. So a batch never passes between threads,
//! and frames that arrive during a sync wake nobody, since they could not be synced any sooner. But barriers,
//! fences and failure detection must not hang with a slow disk. So the leading thread unlocks the port for each
//! sync, and if the sync is slow, the standby locks it and the two change roles.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::hub::Hub;
use crate::latency::SLOW_SYNC;
use crate::port::Port;
use crate::{Directory, Error};

pub struct Relay {
    port: Mutex<Port>,
    hub: Arc<Hub>,
    directory: Arc<Directory>,
    sync_interval: Duration,
    commits: AtomicU64,
    /// An idle node's standby sleeps until the next commit.
    is_dozing: Mutex<bool>,
    alarm: Condvar,
}

impl Relay {
    pub fn new(port: Port, hub: Arc<Hub>, directory: Arc<Directory>, sync_interval: Duration) -> Self {
        let port = Mutex::new(port);
        Self {
            port,
            hub,
            directory,
            sync_interval,
            commits: 0.into(),
            is_dozing: false.into(),
            alarm: Condvar::new(),
        }
    }

    /// Each of the two threads runs this.
    pub fn run(&self) -> Result<(), Error> {
        loop {
            self.lead(self.stand_by())?;
        }
    }

    /// Serves until the other thread has taken the port.
    fn lead<'a>(&'a self, mut port: MutexGuard<'a, Port>) -> Result<(), Error> {
        let mut next = None;
        let mut slice = 0;
        loop {
            let Some(commit) = next.take() else {
                next = port.turn()?;
                continue;
            };
            self.announce_commit();
            drop(port);
            let started = Instant::now();
            let done = commit.job.run(&*self.directory)?;
            let Ok(regained) = self.port.try_lock() else {
                self.hub.call(|core, now| core.node.complete(now, done));
                return Ok(());
            };
            port = regained;
            next = port.committed(done);
            if probe::knob(7) != slice { slice = probe::knob(7); transport::scheduling::wake_promptly(Duration::from_micros(slice)); }
            if probe::knob(2) == 0 && commit.is_paced && next.is_none() {
                // Asleep, not polling: no frame wakes the thread, and all of them share the next sync.
                std::thread::sleep(self.sync_interval.saturating_sub(started.elapsed()));
            }
        }
    }

    fn announce_commit(&self) {
        self.commits.fetch_add(1, Relaxed);
        if std::mem::take(&mut *self.is_dozing.lock().expect("a panic ends the process")) {
            self.alarm.notify_one();
        }
    }

    /// Returns with the port once one sync has been running for as long as a slow one does.
    fn stand_by(&self) -> MutexGuard<'_, Port> {
        loop {
            let commits = self.commits.load(Relaxed);
            std::thread::sleep(SLOW_SYNC);
            let mut is_dozing = self.is_dozing.lock().expect("a panic ends the process");
            if self.commits.load(Relaxed) != commits {
                continue;
            }
            if let Ok(port) = self.port.try_lock() {
                return port;
            }
            *is_dozing = true;
            // The wait is bounded in case the leader announced its commit and has yet to unlock the port.
            let _ = self.alarm.wait_timeout(is_dozing, 20 * SLOW_SYNC);
        }
    }
}
