//! Carrying the lanes' relayed requests to other brokers, on the admin API's thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use lane::Input;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use topics::admin::{Request, RequestId};

use crate::handle::LaneHandle;

/// How many calls a broker makes at a time.
const SOCKETS: usize = 32;

/// Each lane bounds its relayed requests, and so the tasks here.
#[derive(Clone)]
pub struct Relays {
    thread: Handle,
    broker: Arc<dyn admin_api::Broker>,
    sockets: Arc<Semaphore>,
    under_way: Arc<AtomicUsize>,
}

impl Relays {
    pub fn new(thread: Handle, broker: Arc<dyn admin_api::Broker>) -> Self {
        Self { thread, broker, sockets: Arc::new(Semaphore::new(SOCKETS)), under_way: Arc::default() }
    }

    /// Asks the topic's owner, and gives the lane its answer.
    pub fn send(&self, id: RequestId, request: Request, lane: LaneHandle) {
        let Self { broker, sockets, under_way, .. } = self.clone();
        under_way.fetch_add(1, Ordering::Relaxed);
        self.thread.spawn(async move {
            let outcome = admin_api::relay(&*broker, &sockets, request).await;
            lane.send_answer(Input::Relayed(id, outcome), Default::default());
            under_way.fetch_sub(1, Ordering::Relaxed);
        });
    }

    pub fn is_idle(&self) -> bool {
        self.under_way.load(Ordering::Relaxed) == 0
    }
}
