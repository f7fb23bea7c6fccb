//! The two ways in which a step can end early.

/// Why a step has stopped. Either way it may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A server is away, slow or busy, so the same step may succeed later.
    #[error("{0}")]
    Transient(String),
    /// Somebody has to act first.
    #[error("{0}")]
    Refused(String),
}

/// The outcome of a step, or of a call to a server.
pub type Result<T> = std::result::Result<T, Error>;

pub(crate) fn refuse<T>(reason: impl Into<String>) -> Result<T> {
    Err(Error::Refused(reason.into()))
}

pub(crate) fn retry<T>(reason: impl Into<String>) -> Result<T> {
    Err(Error::Transient(reason.into()))
}
