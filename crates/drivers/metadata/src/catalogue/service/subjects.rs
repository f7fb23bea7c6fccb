//! How many requests one subject has under way. Subjects share nothing here, so none can slow another.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex, Weak};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::by_namespace::lock;

pub struct Subjects<Key>(Mutex<HashMap<Key, Weak<Semaphore>>>);

impl<Key> Default for Subjects<Key> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Key: Hash + Eq> Subjects<Key> {
    /// Waits for one of the `turns` that this key has.
    pub async fn enter(&self, key: Key, turns: usize) -> OwnedSemaphorePermit {
        self.turns_of(key, turns).acquire_owned().await.expect("it is never closed")
    }

    fn turns_of(&self, key: Key, turns: usize) -> Arc<Semaphore> {
        let mut all = lock(&self.0);
        if let Some(own) = all.get(&key).and_then(Weak::upgrade) {
            return own;
        }
        if all.len() == all.capacity() {
            all.retain(|_, own| own.strong_count() > 0);
            let kept = all.len();
            all.reserve(kept);
        }
        let own = Arc::new(Semaphore::new(turns));
        all.insert(key, Arc::downgrade(&own));
        own
    }
}
