//! One request's state machine, and the surroundings through which it leaves its calls for the world.

use std::future::{self, poll_fn};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use control::changes::{Author, Failure, Pending, QUESTION_PATIENCE, Surroundings};
use ledger::{Incarnation, Time};
use records::TopicName;
use records::intents::{Call, IntentId, Reply};
use topics::admin::{Outcome, Verb};

use super::Change;
use super::verdict::Audit;

pub const PATIENCE: Duration = Duration::from_secs(6);

pub struct Task {
    pub broker: usize,
    pub incarnation: Incarnation,
    /// Whether it may ask only its own broker's lanes.
    pub is_alone: bool,
    desk: Arc<Desk>,
    machine: Pending<'static, Result<(), Failure>>,
}

/// A call, with the place for its answer.
pub enum Wish {
    Catalogue(String, Call, Slot<Result<Reply, Failure>>),
    Owner(TopicName, Verb, Slot<Result<Outcome, Failure>>),
    Sleep(Duration, Slot<()>),
    /// To hear when the catalogue's present state is saved, as the admin API does before it answers.
    Saved(Slot<()>),
}

pub struct Slot<T>(Arc<Mutex<(Option<T>, Waker)>>);

#[derive(Default)]
struct Desk {
    wishes: Mutex<Vec<Wish>>,
    micros: AtomicU64,
    next_id: AtomicU64,
    is_woken: AtomicBool,
    is_alone: bool,
}

impl Task {
    pub(super) fn new(
        number: usize,
        broker: usize,
        incarnation: Incarnation,
        change: Change,
        audit: Audit,
        awaits_copies: bool,
    ) -> Self {
        let is_alone = change == Change::Janitor;
        let desk = Arc::new(Desk { is_alone, next_id: ((number as u64) << 32).into(), ..Desk::default() });
        let own = desk.clone();
        let machine = Box::pin(async move {
            change.make(Author(&*own), audit).await?;
            if awaits_copies {
                own.wish(Wish::Saved).await;
            }
            Ok(())
        });
        Self { broker, incarnation, is_alone, desk, machine }
    }

    /// Runs it until it waits. Returns its new calls, and its outcome if it has ended.
    pub fn advance(&mut self, now: Time) -> (Vec<Wish>, Poll<Result<(), Failure>>) {
        self.desk.micros.store(now.0, Ordering::Relaxed);
        let waker = Waker::from(self.desk.clone());
        loop {
            let outcome = self.machine.as_mut().poll(&mut Context::from_waker(&waker));
            if outcome.is_ready() || !self.desk.is_woken.swap(false, Ordering::Relaxed) {
                return (std::mem::take(&mut self.desk.wishes.lock().unwrap()), outcome);
            }
        }
    }
}

impl<T> Slot<T> {
    pub fn fill(&self, answer: T) {
        let (slot, waker) = &mut *self.0.lock().unwrap();
        *slot = Some(answer);
        waker.wake_by_ref();
    }
}

impl Wake for Desk {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Ordering::Relaxed);
    }
}

impl Desk {
    fn wish<T: Send + 'static>(&self, wish: impl FnOnce(Slot<T>) -> Wish) -> Pending<'static, T> {
        let slot = Arc::new(Mutex::new((None, Waker::noop().clone())));
        self.wishes.lock().unwrap().push(wish(Slot(slot.clone())));
        Box::pin(poll_fn(move |cx| {
            let (answer, waker) = &mut *slot.lock().unwrap();
            waker.clone_from(cx.waker());
            answer.take().map_or(Poll::Pending, Poll::Ready)
        }))
    }
}

impl Surroundings for Desk {
    fn catalogue<'a>(&'a self, topic: &'a str, call: Call) -> Pending<'a, Result<Reply, Failure>> {
        self.wish(|slot| Wish::Catalogue(topic.into(), call, slot))
    }

    fn ask<'a>(&'a self, topic: &'a TopicName, verb: Verb) -> Pending<'a, Result<Outcome, Failure>> {
        self.wish(|slot| Wish::Owner(topic.clone(), verb, slot))
    }

    /// No client asks how many partitions the topic has, so only the time that this takes matters.
    fn await_heard<'a>(&'a self, _: &'a str) -> Pending<'a, Result<(), Failure>> {
        Box::pin(async move {
            self.sleep(Duration::from_millis(20)).await;
            Ok(())
        })
    }

    /// The operator waits for every answer, and repeats nothing.
    fn check_caller(&self) -> Pending<'_, Result<(), Failure>> {
        Box::pin(future::ready(Ok(())))
    }

    fn sleep(&self, duration: Duration) -> Pending<'_, ()> {
        self.wish(|slot| Wish::Sleep(duration, slot))
    }

    fn time(&self) -> Time {
        Time(self.micros.load(Ordering::Relaxed))
    }

    fn patience(&self) -> Duration {
        if self.is_alone { QUESTION_PATIENCE } else { PATIENCE }
    }

    fn fresh_id(&self) -> IntentId {
        IntentId(self.next_id.fetch_add(1, Ordering::Relaxed))
    }
}
