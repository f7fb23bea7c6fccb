//! Requests to the metadata store, run one transaction at a time.
//!
//! A request reads, decides and writes in several transactions. Between any two of them others may write, its author may
//! give it up, or its author may crash. A request that only worked as a whole would pass if it were run as one.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use metadata_core::catalogue::CatalogueStore;
use metadata_core::freeze::CatalogueFreeze;
use metadata_core::kv::{Outcome, Store, Txn};
use metadata_core::{Error, MemoryStore, at_once, copy};

use crate::dice::Dice;
use crate::host::Host;
use crate::metadata::is_under_freeze;

type Slot = Rc<RefCell<Option<Outcome>>>;

/// The store as a request sees it. Its transactions wait here until the simulator runs them.
#[derive(Clone, Default)]
pub struct Queue(Rc<RefCell<VecDeque<(Txn, Slot)>>>);

/// A request that has begun.
pub struct Request<T> {
    queue: Queue,
    machine: Pin<Box<dyn Future<Output = T>>>,
}

/// Where a request has got to.
pub enum Progress<T> {
    Ended(T),
    /// It goes on after this long.
    Paused(Duration),
    /// Its other transactions are never sent.
    Abandoned,
}

/// What comes between two transactions of a request.
pub struct Interruptions {
    dice: Dice,
    /// The chance that anything does.
    rate: f64,
    kills_brokers: bool,
    /// The broker that is to crash now.
    victim: Option<Host>,
}

impl Store for Queue {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        let slot = Slot::default();
        self.0.borrow_mut().push_back((txn, slot.clone()));
        Ok(poll_fn(|_| slot.take().map_or(Poll::Pending, Poll::Ready)).await)
    }
}

impl CatalogueStore for Queue {}

impl<T> Request<T> {
    pub fn new(request: impl AsyncFnOnce(Queue) -> T + 'static) -> Self {
        let queue = Queue::default();
        let own = queue.clone();
        Self { queue, machine: Box::pin(async move { request(own).await }) }
    }

    /// Runs at least one of its transactions, and more until it ends or is interrupted. If it `guards_catalogue`, it
    /// treats that as the real client of etcd does.
    pub fn advance(
        &mut self,
        store: &MemoryStore,
        guards_catalogue: bool,
        author: Host,
        between: &mut Interruptions,
    ) -> Progress<T> {
        let mut has_run_any = false;
        loop {
            if let Poll::Ready(outcome) = self.machine.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                return Progress::Ended(outcome);
            }
            if has_run_any && let Some(interruption) = between.draw(author) {
                return interruption;
            }
            let (mut txn, slot) = self.queue.0.borrow_mut().pop_front().expect("it waits only for the store");
            if guards_catalogue && CatalogueFreeze::covers(&txn) {
                if is_under_freeze(store) {
                    return Progress::Abandoned;
                }
                copy::make_noticeable(&mut txn);
            }
            *slot.borrow_mut() = Some(at_once(store.transact(txn)));
            has_run_any = true;
        }
    }
}

impl Interruptions {
    pub fn none() -> Self {
        Self { dice: Dice::new(0), rate: 0.0, kills_brokers: false, victim: None }
    }

    pub fn new(mut dice: Dice, kills_brokers: bool) -> Self {
        Self { rate: dice.pick(&[0.02, 0.1, 0.4]), dice, kills_brokers, victim: None }
    }

    pub fn take_victim(&mut self) -> Option<Host> {
        self.victim.take()
    }

    fn draw<T>(&mut self, author: Host) -> Option<Progress<T>> {
        (self.rate > 0.0 && self.dice.chance(self.rate)).then_some(())?;
        // A request may have twenty transactions, and most must still come to their end.
        if self.dice.chance(0.01 / self.rate) {
            if self.kills_brokers && matches!(author, Host::Broker(_)) && self.dice.chance(0.2) {
                probe::reached("fault: a broker crashes between two transactions of a request");
                self.victim = Some(author);
            }
            probe::reached("fault: a request is given up between two of its transactions");
            return Some(Progress::Abandoned);
        }
        probe::reached("fault: a request pauses between two of its transactions");
        let is_long = self.dice.chance(0.03);
        Some(Progress::Paused(if is_long {
            self.dice.millis(20..=700)
        } else {
            self.dice.micros(100..=20_000)
        }))
    }
}
