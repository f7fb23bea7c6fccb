//! Turning the topics' flat path off, so that a test can show that it changes nothing but the time taken.

use std::cell::Cell;

/// When a thread takes the short cuts for ordinary messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlatPath {
    /// Wherever they apply, as in production.
    On,
    /// Never.
    Off,
    /// About every other time, as drawn from this seed.
    AtRandom(u64),
}

thread_local! {
    static FLAT_PATH: Cell<FlatPath> = const { Cell::new(FlatPath::On) };
}

/// Sets that for this thread.
#[cfg(feature = "planted-bugs")]
pub fn set_flat_path(flat_path: FlatPath) {
    FLAT_PATH.set(flat_path);
}

#[inline]
pub fn draw() -> bool {
    match FLAT_PATH.get() {
        FlatPath::On => true,
        FlatPath::Off => false,
        FlatPath::AtRandom(state) => {
            // Knuth's linear congruential generator, of which the highest bit is the best.
            let state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            FLAT_PATH.set(FlatPath::AtRandom(state));
            state >> 63 == 0
        }
    }
}
