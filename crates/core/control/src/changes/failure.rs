//! Why a change was not made, or may not have been.

use std::fmt::Display;

use records::catalogue::Refusal;

/// What the caller is told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// What it can do about it.
    pub kind: Kind,
    /// One sentence.
    pub reason: String,
}

/// The kinds of [`Failure`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// What the request names does not exist.
    Missing,
    /// It contradicts what exists, or what another request has done meanwhile.
    Conflict,
    /// It was understood, and cannot be done as things are.
    Refused,
    /// A number in it is out of range.
    OutOfRange,
    /// A deletion is in its way, and nothing was done.
    Postponed,
    /// Somebody did not answer, so the change may have been made in part.
    Unavailable,
}

impl Kind {
    /// A failure of this kind.
    pub fn because(self, reason: impl Display) -> Failure {
        Failure { kind: self, reason: reason.to_string() }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let kind = match refusal {
            Refusal::NotFound(_) => Kind::Missing,
            Refusal::OverLimit(_) => Kind::Refused,
            Refusal::NotNow(_) => Kind::Postponed,
            Refusal::Conflict(_) | Refusal::IncompatibleSchema(_) => Kind::Conflict,
        };
        kind.because(refusal)
    }
}
