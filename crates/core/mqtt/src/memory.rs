//! A device is idle nearly all the time, so its queues keep no memory between its messages.
//!
//! That is also faster. Memory that was freed a moment ago is in the cache, and a device's own would not be.

use std::collections::VecDeque;

#[inline]
pub fn free_if_empty<T>(queue: &mut VecDeque<T>) {
    if queue.is_empty() {
        *queue = VecDeque::new();
    }
}
