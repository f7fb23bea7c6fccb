//! What must be true of a storage node between any two calls.
//!
//! This walks all of the node's state, so a server never calls it. The simulator does, after every step.
//! Whoever adds a total or an index to the node adds its recount here.

use super::Node;

impl Node {
    /// Panics if a total or an index that is kept by hand differs from what it stands for. No job may be
    /// running meanwhile.
    pub fn check_invariants(&self) {
        self.journal.check_invariants();
        self.store.check_invariants();
        assert!(self.awaiting_sync.iter().is_sorted_by_key(|(batch, _)| *batch));
        let awaited = self.awaiting_sync.front().map(|(batch, _)| *batch);
        assert!(awaited.is_none_or(|batch| batch > self.journal.synced()), "a sync releases what it covers");
    }
}
