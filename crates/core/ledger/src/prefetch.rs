//! Asking the processor for memory before it is needed.
//!
//! A lane visits each of its topics only every few dozen milliseconds, and by then none of it is in a cache. Following a
//! chain of pointers takes a trip to memory for each link, while lines that are asked for together arrive together. Nothing
//! here reads or changes a value, so a wrong address costs only time. See `journal/flat-path.md`.

use std::collections::VecDeque;

const LINE_BYTES: usize = 64;
/// The cache into which lines are fetched. The first level can await only two dozen lines, and AMD's processors drop the
/// requests beyond those, which is most of a batch. See `journal/prefetches-that-arrive.md`.
const SECOND_LEVEL: i32 = 1;

/// Asks for all of a value, but for nothing that it points to.
#[inline]
pub fn prefetch<T>(value: *const T) {
    prefetch_first(value, size_of::<T>());
}

/// Asks for the first `bytes` of a value.
#[inline(always)]
pub fn prefetch_first<T>(value: *const T, bytes: usize) {
    let line_at =
        |offset| branches::prefetch_read_data::<u8, SECOND_LEVEL>(value.cast::<u8>().wrapping_add(offset));
    for line in 0..bytes.div_ceil(LINE_BYTES) {
        line_at(line * LINE_BYTES);
    }
    line_at(bytes.saturating_sub(1));
}

/// Asks for what is in a box, if there is one.
#[inline]
pub fn prefetch_boxed<T>(boxed: &Option<Box<T>>) {
    if let Some(value) = boxed.as_deref() {
        prefetch(value);
    }
}

/// Asks for a message that is about to be delivered. The processor follows a longer one by itself.
#[inline]
pub fn prefetch_message(bytes: &[u8]) {
    prefetch_first(bytes.as_ptr(), 5 * LINE_BYTES);
}

/// Asks for a list's last item, and for the room behind it.
#[inline]
pub fn prefetch_end<T>(items: &[T]) {
    prefetch(items.as_ptr().wrapping_add(items.len().saturating_sub(1)).cast::<[T; 2]>());
}

/// The same for a queue.
#[inline]
pub fn prefetch_back<T>(queue: &VecDeque<T>) {
    let (front, back) = queue.as_slices();
    prefetch_end(if back.is_empty() { front } else { back });
}

/// Has a queue that is empty begin again at the start of its memory, so that a short one stays on one line.
#[inline]
pub fn rewind_if_empty<T>(queue: &mut VecDeque<T>) {
    if queue.is_empty() {
        queue.clear();
    }
}
