//! The handle through which reconciling works on its own node's disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use store::{Chore, ChoreId, ChoreResult};

use crate::hub::Hub;

#[derive(Clone)]
pub struct Chores {
    hub: Arc<Hub>,
    next_id: Arc<AtomicU64>,
}

impl Chores {
    pub(crate) fn new(hub: Arc<Hub>) -> Self {
        Self { hub, next_id: Arc::default() }
    }

    /// Blocks until the chore is done, which takes longer while the journal is slow.
    pub fn run(&self, chore: Chore) -> ChoreResult {
        let id = ChoreId(self.next_id.fetch_add(1, Ordering::Relaxed));
        let (sender, result) = crossbeam_channel::bounded(1);
        self.hub.call(|core, _| {
            core.chores.insert(id, sender);
            core.node.chore(id, chore);
        });
        result.recv().expect("the hub keeps the sender until it has sent")
    }
}
