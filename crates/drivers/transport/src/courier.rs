//! A second thread that shares a loop's small writes while that loop is short of time.
//!
//! With a socket for each publisher, sending receipts is over a third of a lane's work, and it needs none of the lane's
//! state. Both threads take from one queue until it is empty. So the loop does not wait for a courier that gets no core,
//! but does the work itself. See `journal/courier.md`.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::thread::{self, Thread};
use std::{io, mem};

use crate::own_core::keep_clear_of_lanes;
use crate::stream::Outbox;

type Queue = Mutex<VecDeque<Arc<Outbox>>>;

pub struct Courier {
    queue: Arc<Queue>,
    thread: Thread,
}

impl Courier {
    /// Its thread ends when this is dropped.
    pub fn spawn() -> io::Result<Self> {
        let queue = Arc::new(Queue::default());
        let shared = Arc::downgrade(&queue);
        let serve = move || {
            while shared.upgrade().map(|queue| send_all(&queue)).is_some() {
                // A lane that finds a courier on its core waits for up to a whole slice.
                keep_clear_of_lanes();
                thread::park();
            }
        };
        Ok(Self {
            queue,
            thread: thread::Builder::new().name("courier".into()).spawn(serve)?.thread().clone(),
        })
    }

    /// When this returns, each has been offered to the kernel, but for one that the courier may still be sending.
    pub fn send(&self, outboxes: Vec<Arc<Outbox>>) {
        if !outboxes.is_empty() {
            self.queue.lock().expect("nothing panics with this lock held").extend(outboxes);
            self.thread.unpark();
            send_all(&self.queue);
        }
    }
}

impl Drop for Courier {
    fn drop(&mut self) {
        drop(mem::take(&mut self.queue));
        self.thread.unpark();
    }
}

fn send_all(queue: &Queue) {
    let next = || queue.lock().expect("nothing panics with this lock held").pop_front();
    while let Some(outbox) = next() {
        // The socket's owner hears from the kernel, both of a failure and of new room.
        _ = outbox.send();
    }
}
