//! The one place where control work waits: a [`Budget`] with a queue for each holder.
//!
//! Work is charged what it may need before it begins, and waits in order while its holder has its share. A holder
//! that holds nothing needs no room, so no flood can stop another holder, and two brokers cannot wait for each other.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use budget::{Account, Budget, Charge};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::by_namespace::lock;

/// A holder is woken when its own work ends. This is how soon it sees the room that others have left.
const LOOK_AGAIN: Duration = Duration::from_millis(50);

pub struct Gate<Holder> {
    budget: Mutex<Budget<Holder>>,
    queues: Mutex<HashMap<Holder, Weak<Queue>>>,
    /// Bounds the work of very many holders, each of which may do one thing.
    places: Arc<Semaphore>,
}

struct Queue {
    account: Account,
    /// Only the first in the queue looks for room.
    first: tokio::sync::Mutex<()>,
    refunded: Notify,
}

/// Leave to work, until this is dropped.
pub struct Pass {
    charge: Mutex<Charge>,
    queue: Arc<Queue>,
    _place: OwnedSemaphorePermit,
}

impl<Holder: Clone + Hash + Ord> Gate<Holder> {
    pub fn new(bytes: usize, places: usize) -> Self {
        let places = Arc::new(Semaphore::new(places));
        Self { budget: Mutex::new(Budget::new(bytes)), queues: Mutex::default(), places }
    }

    pub async fn enter(&self, holder: Holder, bytes: usize) -> Pass {
        let queue = self.queue_of(holder);
        let _first = queue.first.lock().await;
        while queue.account.held() > 0 && !queue.account.admits(bytes) {
            timeout(LOOK_AGAIN, queue.refunded.notified()).await.ok();
        }
        let place = Arc::clone(&self.places).acquire_owned().await.expect("it is never closed");
        Pass { charge: Mutex::new(queue.account.charge(bytes)), queue: Arc::clone(&queue), _place: place }
    }

    fn queue_of(&self, holder: Holder) -> Arc<Queue> {
        let mut queues = lock(&self.queues);
        if let Some(queue) = queues.get(&holder).and_then(Weak::upgrade) {
            return queue;
        }
        if queues.len() == queues.capacity() {
            queues.retain(|_, queue| queue.strong_count() > 0);
            let kept = queues.len();
            queues.reserve(kept);
        }
        let account = lock(&self.budget).account(&holder);
        let queue = Arc::new(Queue { account, first: Default::default(), refunded: Notify::new() });
        queues.insert(holder, Arc::downgrade(&queue));
        queue
    }
}

impl Pass {
    /// Says how much the work has turned out to hold. Returns false if that is more than it was charged, and
    /// its holder is overdrawn without it; the work must then be given up.
    pub fn hold(&self, bytes: usize) -> bool {
        let mut charge = lock(&self.charge);
        let is_allowed = bytes <= charge.amount() || !charge.account().is_overdrawn();
        if is_allowed && bytes > charge.amount() {
            charge.set(bytes);
        }
        is_allowed
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        // The refund must come first, or the next in the queue could wake and find no room.
        lock(&self.charge).set(0);
        self.queue.refunded.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::{Pin, pin};
    use std::task::{Context, Poll, Waker};

    use super::*;

    fn try_now(entry: Pin<&mut impl Future<Output = Pass>>) -> Option<Pass> {
        match entry.poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(pass) => Some(pass),
            Poll::Pending => None,
        }
    }

    fn fill(gate: &Gate<u32>, holder: u32) -> Vec<Pass> {
        std::iter::from_fn(|| try_now(pin!(tokio::task::unconstrained(gate.enter(holder, 100))))).collect()
    }

    #[tokio::test]
    async fn each_flood_gets_three_quarters_of_what_is_left_and_nobody_is_shut_out() {
        let gate = Gate::new(6400, 100);
        let floods = [0, 1, 2, 3, 4].map(|holder| fill(&gate, holder));
        assert_eq!(floods.each_ref().map(Vec::len), [48, 12, 3, 1, 1]);
    }

    #[tokio::test]
    async fn small_work_does_not_overtake_large_work_of_its_holder() {
        let gate = Gate::new(400, 100);
        let held = gate.enter(0, 100).await;
        let mut large = pin!(gate.enter(0, 1000));
        assert!(try_now(large.as_mut()).is_none() && try_now(pin!(gate.enter(0, 1))).is_none());
        drop(held);
        assert!(try_now(large).is_some());
    }

    #[tokio::test]
    async fn the_room_that_another_holder_leaves_is_noticed() {
        let gate = Gate::new(400, 100);
        let (others, _own) = (fill(&gate, 0), fill(&gate, 1));
        let mut next = pin!(gate.enter(1, 100));
        assert!(try_now(next.as_mut()).is_none());
        drop(others);
        next.await;
    }

    #[tokio::test]
    async fn only_one_piece_of_work_can_overdraw_the_budget() {
        let gate = Gate::new(400, 100);
        let passes = fill(&gate, 0);
        assert!(passes[0].hold(1000) && !passes[1].hold(101) && passes[1].hold(100));
    }

    #[tokio::test]
    async fn holders_that_have_gone_are_forgotten() {
        let gate = Gate::new(400, 100);
        for holder in 0..1000 {
            gate.enter(holder, 1).await;
        }
        assert!(lock(&gate.queues).len() < 10);
    }
}
