//! The process's way to standard error.
//!
//! A log that cannot be written must neither end a node nor hold up its threads: machines share a collector, and
//! fill their disks alike, so all nodes would fail together. One thread writes, and the others leave their lines in a
//! queue. A line that finds the queue full, or whose write fails, is dropped.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard, PoisonError};
use std::thread::{self, ThreadId};
use std::time::Duration;

const QUEUE_BYTES_MAX: usize = 4 << 20;
/// A line that finds the log idle is waited for this long, so that it is rarely lost if the process is killed.
const LINE_PATIENCE: Duration = Duration::from_millis(2);
/// A process that ends waits this long for its last lines.
const EXIT_PATIENCE: Duration = Duration::from_secs(2);

static STANDARD_ERROR: LazyLock<Arc<Queue>> = LazyLock::new(|| Queue::start(io::stderr()));

/// Takes one line with each write. It never fails, and never waits for long.
pub struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        STANDARD_ERROR.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Drops the lines of all other threads from now on, so that this one's reason for ending the process comes last.
pub fn take_last_word() {
    STANDARD_ERROR.lock().last_speaker.get_or_insert(thread::current().id());
}

/// Gives the lines that are queued some time to be written. Call it before the process ends.
pub fn finish() {
    STANDARD_ERROR.await_written(STANDARD_ERROR.lock(), EXIT_PATIENCE);
}

/// Logs the lines of a child process until it ends, so that a log that cannot be written does not harm it either.
/// Each is shown to `inspect`, which is dropped after the last.
pub fn relay(child: impl Read + Send + 'static, inspect: impl Fn(&[u8]) + Send + 'static) -> io::Result<()> {
    let copy = move || {
        for line in BufReader::new(child).split(b'\n').map_while(Result::ok) {
            STANDARD_ERROR.push(&[&line[..], b"\n"].concat());
            inspect(&line);
        }
    };
    thread::Builder::new().name("log-relay".into()).spawn(copy).map(drop)
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    lines: VecDeque<Vec<u8>>,
    /// Of those lines, and of the one that is being written.
    bytes: usize,
    last_speaker: Option<ThreadId>,
}

impl Queue {
    fn start(mut out: impl Write + Send + 'static) -> Arc<Self> {
        let queue = Arc::new(Self::default());
        let shared = Arc::clone(&queue);
        let write = move || {
            loop {
                let line = shared.pop();
                _ = out.write_all(&line);
                shared.lock().bytes -= line.len();
                shared.changed.notify_all();
            }
        };
        // Without the thread every line is dropped, and there is nowhere to say so.
        _ = thread::Builder::new().name("log".into()).spawn(write);
        queue
    }

    fn push(&self, line: &[u8]) {
        let mut state = self.lock();
        let has_the_word = state.last_speaker.is_none_or(|speaker| speaker == thread::current().id());
        if has_the_word && state.bytes < QUEUE_BYTES_MAX {
            let was_idle = state.bytes == 0;
            state.bytes += line.len();
            state.lines.push_back(line.to_vec());
            self.changed.notify_all();
            if was_idle {
                self.await_written(state, LINE_PATIENCE);
            }
        }
    }

    fn pop(&self) -> Vec<u8> {
        let waited = self.changed.wait_while(self.lock(), |state| state.lines.is_empty());
        waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front().unwrap_or_default()
    }

    fn await_written(&self, state: MutexGuard<State>, patience: Duration) {
        drop(self.changed.wait_timeout_while(state, patience, |state| state.bytes > 0));
    }

    /// A panic is reported through this very queue, so nothing here may panic.
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_nobody_reads_holds_nobody_up_and_goes_on_once_it_is_read() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer);
        let line = |number: usize| format!("{number:1023}\n");
        for number in 0..QUEUE_BYTES_MAX / 256 {
            queue.push(line(number).as_bytes());
        }
        assert!(queue.lock().bytes <= QUEUE_BYTES_MAX);

        let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
        for number in 0..QUEUE_BYTES_MAX / 1024 {
            assert_eq!(lines.next().unwrap().trim(), number.to_string());
        }
        queue.push(b"later\n");
        assert!(lines.any(|line| line == "later"));
    }
}
