//! Planted bugs and coverage marks, which compile to nothing in a release build.
//!
//! A check that cannot fail proves nothing. So the shipping code carries known bugs behind [`planted`],
//! and the simulator shows that it catches each one. [`reached`] shows that it visits the rare branches.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use strum::{Display, EnumIter, EnumString};

/// A mistake that the checks must be able to catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, EnumIter, EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Bug {
    /// A storage node answers an append before the journal is synced.
    AckBeforeFsync,
    /// Recovery decides on the first fence reply.
    OneFenceReplySuffices,
    /// Recovery takes a seat's silence for a denial.
    TimeoutIsAbsent,
    /// Recovery trusts the denial of a node that has restarted.
    DoubtfulIsSure,
    /// A restarted node takes appends that were meant for its earlier incarnation.
    RestartDoesNotFence,
    /// Recovery closes a generation without copying what it found to an ack quorum.
    NoCopy,
    /// The owner goes on confirming while its roll is in flight.
    ConfirmDuringRoll,
    /// The owner gives up a roll whose outcome it does not know.
    AbandonRoll,
    /// An entry is delivered before it is confirmed.
    DeliverBeforeConfirmed,
    /// A barrier passes without asking the seats.
    NoBarrier,
    /// A new owner forgets the producers' sequence numbers.
    ForgetDeduplication,
    /// An ack's receipt is sent before the ack is confirmed.
    ReceiptBeforeDurable,
    /// A damaged copy is reported as if the entry had never arrived.
    DamageIsAbsence,
    /// A producer's send is stored although an earlier one failed.
    StoreAfterFailedSend,
    /// A repair's target takes the seat before it has all of its entries.
    MoveSeatEarly,
    /// A node calls itself caught up before it has fetched what it lacks.
    CaughtUpEarly,
    /// A node drops a generation that has no record yet because it is still open.
    DropOpenGeneration,
    /// Retention deletes messages that a subscription has not acked.
    TrimUnacked,
}

thread_local! {
    static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
    static REACHED: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
}

/// Whether this thread runs with `bug`. Always false in a release build.
#[inline]
pub fn planted(bug: Bug) -> bool {
    cfg!(debug_assertions) && PLANTED.get() == Some(bug)
}

/// Makes this thread run with `bug`, or with none.
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

/// Counts a visit to a rare branch.
#[inline]
pub fn reached(branch: &'static str) {
    if cfg!(debug_assertions) {
        REACHED.with_borrow_mut(|counts| *counts.entry(branch).or_default() += 1);
    }
}

/// This thread's visits since the last call.
pub fn take_reached() -> BTreeMap<&'static str, u64> {
    REACHED.take()
}
