//! What a check reports. A run ends at its first violation, by unwinding.

use std::fmt;

use strum::Display;

/// The promises of `docs/concepts/promises.md`, and the ways to fail without a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Display)]
pub enum Promise {
    #[strum(to_string = "promise 1, acknowledged means synced on an ack quorum")]
    Durable,
    #[strum(to_string = "promise 2, one order without gaps")]
    Order,
    #[strum(to_string = "promise 3, one writer")]
    OneWriter,
    #[strum(to_string = "promise 4, unacked messages are redelivered and durably acked ones are not")]
    Redelivery,
    #[strum(to_string = "promise 5, never acknowledged or seen and then lost")]
    NeverLost,
    #[strum(to_string = "promise 6, a resent publish is stored once")]
    StoredOnce,
    #[strum(to_string = "promise 7, a fault never costs a right answer")]
    RightAnswer,
    #[strum(to_string = "promise 8, the cluster outlives any one rack")]
    Racks,
    #[strum(to_string = "promise 9, a transaction takes effect whole or not at all")]
    Transactions,
    #[strum(to_string = "promise 10, a view of a compacted topic is exact")]
    Compaction,
    #[strum(to_string = "progress after healing")]
    Progress,
    #[strum(to_string = "no node panics or stops unasked")]
    NoCrash,
    #[strum(to_string = "the flat path changes nothing that a client sees")]
    SamePaths,
    #[strum(to_string = "a failure is noticed in time, and none is imagined")]
    Detection,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

impl Violation {
    /// Ends the run.
    pub(crate) fn raise(self) -> ! {
        std::panic::resume_unwind(Box::new(self))
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}] {}", self.promise, self.evidence)
    }
}

/// Ends the run with a [`Violation`].
macro_rules! violated {
    ($promise:ident, $($evidence:tt)*) => {
        $crate::check::Violation {
            promise: $crate::check::Promise::$promise,
            evidence: format!($($evidence)*),
        }
        .raise()
    };
}

macro_rules! ensure {
    ($condition:expr, $promise:ident, $($evidence:tt)*) => {
        let holds: bool = $condition;
        if !holds {
            $crate::check::violated!($promise, $($evidence)*)
        }
    };
}

pub(crate) use {ensure, violated};
