//! How a request to the catalogue can fail.

use records::catalogue::Refusal;

use crate::{Error, Fatal};

/// The request was refused, or the store could not be asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Store(#[from] Error),
}

impl From<Fatal> for Failure {
    fn from(fatal: Fatal) -> Self {
        Self::Store(fatal.into())
    }
}
