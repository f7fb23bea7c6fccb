//! The level of a cluster, which says how new the things are that its nodes may write.
//!
//! A build stops at a field, a variant or a layout that it does not know. So nothing is written or sent before the
//! cluster has reached the level that introduced it, and until then any node can go back to the earlier release. Only
//! `cluster finalize` raises the level, and nothing lowers it, so a node that hears of it late is merely cautious.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One step in the growth of the formats. Readers never ask for it: a build reads all of its levels at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Level(
    // One less than its number, so that a record which lacks this field, and so reads as zero, is at the first level.
    u8,
);

impl Level {
    /// The formats of release 0.1.0, which knows no levels. A cluster without a record of its level is at this one.
    pub const ONE: Self = Self(0);
    /// All that has been added since release 0.1.0.
    pub const TWO: Self = Self(1);
    /// The highest level that this build knows. A new cluster starts there.
    pub const NEWEST: Self = Self::TWO;

    /// The level with this number, which may be above [`Self::NEWEST`]. Levels are counted from 1.
    pub fn numbered(number: u32) -> Option<Self> {
        u8::try_from(number.checked_sub(1)?).ok().map(Self)
    }

    /// The number that operators see.
    pub fn number(self) -> u32 {
        u32::from(self.0) + 1
    }

    /// Takes in news of the cluster's level. News may come in any order, so it never lowers what is known.
    pub fn raise_to(&mut self, heard: Self) {
        *self = heard.max(*self);
    }

    /// Refuses a feature that `needs` a higher level than this one.
    pub fn require(self, needs: Self) -> Result<(), NotFinalized> {
        if self >= needs { Ok(()) } else { Err(NotFinalized { needs }) }
    }
}

impl fmt::Display for Level {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number().fmt(out)
    }
}

/// The refusal of a feature whose records an earlier build could not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this needs the cluster at level {needs}; finalize the upgrade first, with `ledgerline cluster finalize`"
)]
pub struct NotFinalized {
    /// The level that introduced the feature.
    pub needs: Level,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_level_never_falls() {
        let mut level = Level::default();
        assert_eq!(level.require(Level::TWO), Err(NotFinalized { needs: Level::TWO }));
        level.raise_to(Level::TWO);
        level.raise_to(Level::ONE);
        assert_eq!((level.number(), level.require(Level::TWO)), (2, Ok(())));
    }

    #[test]
    fn levels_are_counted_from_one() {
        assert_eq!([0, 1, 2, 257].map(Level::numbered), [None, Some(Level::ONE), Some(Level::TWO), None]);
    }
}
