//! Planted bugs and coverage marks. They compile to nothing unless a test asks for them.
//!
//! A check that cannot fail proves nothing. So the shipping code carries known bugs behind [`planted`],
//! and the tests show that each one is caught. [`reached`] shows that the simulator visits the rare branches.
//!
//! Both need the feature `planted-bugs` and debug assertions. Cargo turns a feature on for every package
//! that it builds in one command, so the feature alone would not keep a bug out of `ledgerline`. What does
//! is that only test code calls [`plant`] or [`plant_in_process`].

#![warn(missing_docs)]

mod bug;
mod flat_path;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::OnceLock;

pub use self::bug::Bug;
pub use self::flat_path::FlatPath;
#[cfg(feature = "planted-bugs")]
pub use self::flat_path::set_flat_path;

/// Whether this build has planted bugs and coverage marks at all.
pub const ENABLED: bool = cfg!(all(feature = "planted-bugs", debug_assertions));

static PLANTED_IN_PROCESS: OnceLock<Bug> = OnceLock::new();
static MARK_IS_STILL: OnceLock<()> = OnceLock::new();

thread_local! {
    static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
    static AUDITS_STATE: Cell<bool> = const { Cell::new(false) };
    static REACHED: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
}

/// Whether this thread runs with `bug`. Always false unless [`ENABLED`].
#[inline]
pub fn planted(bug: Bug) -> bool {
    ENABLED && (PLANTED.get() == Some(bug) || PLANTED_IN_PROCESS.get() == Some(&bug))
}

/// Makes this thread run with `bug`, or with none.
#[cfg(feature = "planted-bugs")]
pub fn plant(bug: Option<Bug>) {
    assert!(ENABLED || bug.is_none(), "a build without debug assertions has no planted bugs");
    PLANTED.set(bug);
}

/// Makes every thread of this process run with `bug`, from now on.
#[cfg(feature = "planted-bugs")]
pub fn plant_in_process(bug: Bug) {
    plant(Some(bug));
    PLANTED_IN_PROCESS.set(bug).expect("a process runs with one planted bug at most");
}

/// Whether a storage node raises its disk's mark only when it starts. Always false unless [`ENABLED`].
pub fn is_mark_still() -> bool {
    ENABLED && MARK_IS_STILL.get().is_some()
}

/// Makes that so in this process, for a test that counts system calls and so must have none that follow the clock.
#[cfg(feature = "planted-bugs")]
pub fn keep_mark_still() {
    MARK_IS_STILL.get_or_init(|| ());
}

/// Whether a short cut of the flat path may be taken this time. Always true unless [`ENABLED`].
#[inline]
pub fn takes_flat_path() -> bool {
    !ENABLED || flat_path::draw()
}

/// Whether this thread's topics check what they save, which is slow. Always false unless [`ENABLED`].
#[inline]
pub fn audits_state() -> bool {
    ENABLED && AUDITS_STATE.get()
}

/// Makes that so for this thread.
#[cfg(feature = "planted-bugs")]
pub fn audit_state() {
    AUDITS_STATE.set(true);
}

/// Counts a visit to a rare branch.
#[inline]
pub fn reached(branch: &'static str) {
    if ENABLED {
        REACHED.with_borrow_mut(|counts| *counts.entry(branch).or_default() += 1);
    }
}

/// This thread's visits since the last call.
pub fn take_reached() -> BTreeMap<&'static str, u64> {
    REACHED.take()
}
