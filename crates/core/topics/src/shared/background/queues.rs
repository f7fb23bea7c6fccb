//! Whose backlog is read next.
//!
//! A namespace has a queue for each order of lag, and the queues share the window equally. So a subscription is held up
//! for long neither by another namespace's backlogs, nor by those of its own that are much further behind.
//!
//! Within a queue, a reader's share mostly follows its backlog. With equal shares, the reader of a busy topic would fall
//! further behind until thousands of quiet ones had finished.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledger::{LedgerId, ShardId};
use smol_str::SmolStr;

/// Where a namespace's queues divide. Each is a share of the window that a greedy namespace can take, so they are few.
const LAGS: [Duration; 3] = [Duration::from_secs(16), Duration::from_secs(64), Duration::from_secs(256)];
/// The share that a reader has besides that of its backlog, which is 1 for its queue's mean.
const SHARE_MIN: f64 = 0.25;

type QueueKey = (SmolStr, usize);

/// A read that asks to enter the window.
pub struct BacklogRead<'a> {
    pub topic: (ShardId, LedgerId),
    pub namespace: &'a str,
    /// How far its subscription is behind, in time and in entries.
    pub lag: Duration,
    pub backlog: u64,
    pub weight: u64,
}

/// Where a read waits.
#[derive(Debug)]
pub struct Place {
    queue: QueueKey,
    turn: u64,
    /// No other read has it.
    pub(super) number: u64,
}

#[derive(Debug)]
pub struct Waiter {
    pub topic: (ShardId, LedgerId),
    pub weight: u64,
    backlog: u64,
}

/// At both levels, a *turn* is the weight that each rival with an equal share gets first.
#[derive(Debug, Default)]
pub struct Queues {
    waiters: BTreeMap<u64, Waiter>,
    numbered: u64,
    /// An empty queue stays until its next turn, so that a lone reader cannot always come first.
    by_key: BTreeMap<QueueKey, Queue>,
    by_turn: BTreeSet<(u64, QueueKey)>,
    turn: u64,
}

#[derive(Debug, Default)]
struct Queue {
    /// Its waiters' turns and numbers.
    by_turn: BTreeSet<(u64, u64)>,
    turn: u64,
    /// Of all its waiters.
    backlog: u64,
}

impl Queues {
    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub fn contains(&self, place: &Place) -> bool {
        self.waiters.contains_key(&place.number)
    }

    pub fn push(&mut self, read: &BacklogRead) -> Place {
        let key: QueueKey = (read.namespace.into(), LAGS.partition_point(|&bound| bound <= read.lag));
        let queue = self.by_key.entry(key.clone()).or_insert_with(|| {
            self.by_turn.insert((self.turn, key.clone()));
            Queue::default()
        });
        let backlog = read.backlog.max(1);
        queue.backlog += backlog;
        let mean_backlog = queue.backlog as f64 / (queue.by_turn.len() + 1) as f64;
        let turn = queue.turn + (read.weight as f64 / (SHARE_MIN + backlog as f64 / mean_backlog)) as u64;
        self.numbered += 1;
        queue.by_turn.insert((turn, self.numbered));
        self.waiters.insert(self.numbered, Waiter { topic: read.topic, weight: read.weight, backlog });
        Place { queue: key, turn, number: self.numbered }
    }

    /// The waiter whose turn it is, and its number.
    pub fn pop(&mut self) -> Option<(u64, Waiter)> {
        loop {
            let (turn, key) = self.by_turn.pop_first()?;
            self.turn = turn;
            let queue = self.by_key.get_mut(&key).expect("a queue with a turn is listed");
            let Some((turn, number)) = queue.by_turn.pop_first() else {
                self.by_key.remove(&key);
                continue;
            };
            let waiter = self.waiters.remove(&number).expect("a waiter with a turn is listed");
            queue.turn = turn;
            queue.backlog -= waiter.backlog;
            self.by_turn.insert((self.turn + waiter.weight, key));
            return Some((number, waiter));
        }
    }

    pub fn remove(&mut self, place: &Place) {
        if let Some(waiter) = self.waiters.remove(&place.number) {
            let queue = self.by_key.get_mut(&place.queue).expect("a waiter's queue is listed");
            queue.by_turn.remove(&(place.turn, place.number));
            queue.backlog -= waiter.backlog;
        }
    }

    pub fn check_invariants(&self) {
        for queue in self.by_key.values() {
            let backlogs = queue.by_turn.iter().map(|(_, number)| self.waiters[number].backlog);
            assert_eq!(queue.backlog, backlogs.sum::<u64>());
        }
        assert_eq!(self.waiters.len(), self.by_key.values().map(|queue| queue.by_turn.len()).sum::<usize>());
    }
}
