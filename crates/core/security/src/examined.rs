//! A token whose signature one thread has checked for another.
//!
//! The verdict counts only for the very same bytes, and only while the token's key, time and rights still stand. So it
//! saves work, and admits nobody who would have been refused without it.

use ledger::WallTime;

use crate::{Pass, TokenError, TokenKeys};

/// A token, and what [`TokenKeys::verify`] has said of it.
pub struct Examined {
    token: Box<[u8]>,
    verdict: Result<Pass, TokenError>,
}

impl Examined {
    /// Whose the token is, if it was valid.
    pub fn subject(&self) -> Result<&str, TokenError> {
        self.verdict.as_ref().map(|pass| pass.subject.as_str()).map_err(|&error| error)
    }
}

/// Leaves the token out.
impl std::fmt::Debug for Examined {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.verdict.fmt(formatter)
    }
}

impl TokenKeys {
    /// Does the slow part of [`Self::verify_again`].
    pub fn examine(&self, token: &[u8], now: WallTime) -> Examined {
        Examined { token: token.into(), verdict: self.verify(token, now) }
    }

    /// As [`Self::verify`], but quick if this is the token that has just been `examined`.
    pub fn verify_again(
        &self,
        token: &[u8],
        examined: Option<Examined>,
        now: WallTime,
    ) -> Result<Pass, TokenError> {
        let Some(examined) = examined.filter(|examined| *examined.token == *token) else {
            return self.verify(token, now);
        };
        let mut pass = examined.verdict?;
        // A right that it has lost since would end a connection, but keeps no new one out.
        self.recheck(&mut pass, now).map(|()| pass).or_else(|_| self.verify(token, now))
    }
}
