//! Running maintenance tasks on this node from other threads.
//!
//! No thread waits for a task. A pool of those would grow on a busy machine, and each keeps a heap of its own.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use storage_engine::{Key, Maintenance, MaintenanceId, MaintenanceResult};
use tokio::sync::{Notify, oneshot};

use crate::hub::Hub;

/// Lets any thread run a [`Maintenance`] task and wait for its result.
#[derive(Clone)]
pub struct MaintenanceHandle {
    hub: Arc<Hub>,
    next_id: Arc<AtomicU64>,
    busy: Arc<(Mutex<BTreeSet<Option<Key>>>, Notify)>,
}

impl MaintenanceHandle {
    pub(crate) fn new(hub: Arc<Hub>) -> Self {
        Self { hub, next_id: Arc::default(), busy: Arc::default() }
    }

    /// Waits until the task is done, which takes longer while the journal is slow. Tasks on the same generation
    /// run one after another, so each goes on even if its caller stops waiting.
    pub async fn run(&self, task: Maintenance) -> MaintenanceResult {
        match tokio::spawn(self.clone().run_in_turn(task)).await {
            Ok(result) => result,
            // The runtime is shutting down, and the process with it.
            Err(_) => std::future::pending().await,
        }
    }

    async fn run_in_turn(self, task: Maintenance) -> MaintenanceResult {
        let key = task.key();
        let (busy, freed) = &*self.busy;
        let lock = || busy.lock().expect("a panic ends the process");
        loop {
            let next_end = freed.notified();
            if lock().insert(key) {
                break;
            }
            next_end.await;
        }
        let result = self.run_alone(task).await;
        lock().remove(&key);
        freed.notify_waiters();
        result
    }

    async fn run_alone(&self, task: Maintenance) -> MaintenanceResult {
        let id = MaintenanceId(self.next_id.fetch_add(1, Ordering::Relaxed));
        let (sender, result) = oneshot::channel();
        self.hub.call(|core, _| {
            core.tasks.insert(id, sender);
            core.node.maintain(id, task);
        });
        result.await.expect("the hub keeps the sender until it has sent")
    }
}
