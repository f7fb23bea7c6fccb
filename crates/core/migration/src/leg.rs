//! Which way a namespace is moving, and how far it has got. The target's namespace keeps that as a property.
//!
//! Once a move is over, applications use the target, and to copy or to move acks again could repeat what they have consumed.
//! The way back is a new leg with the next number, which tells it from a repeat of the old one.

use std::fmt;
use std::str::FromStr;

use crate::error::{Error, Result, refuse};

/// One move of a namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leg {
    /// The source is the one that applications use.
    Copying(u32),
    /// The target is, and the bookmarks are being removed.
    Tidying(u32),
    /// Nothing is left to do.
    Finished(u32),
}

/// What a command may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// Begin the leg with this number.
    Begin(u32),
    /// Go on with what the target has.
    Resume(Leg),
}

impl Leg {
    /// The name of the namespace's property.
    pub const PROPERTY: &str = "ledgerline-migration";

    fn number(self) -> u32 {
        let (Self::Copying(number) | Self::Tidying(number) | Self::Finished(number)) = self;
        number
    }

    /// Decides from what the two namespaces have.
    pub fn start(source: Option<Self>, target: Option<Self>) -> Result<Start> {
        let next = source.map_or(0, Self::number).saturating_add(1);
        match (source, target) {
            (Some(Self::Copying(_)), _) => refuse(
                "the source is itself the target of a migration that has not finished, so it lacks messages or acks. \
                 Are the two sides swapped?",
            ),
            (Some(Self::Tidying(_)), _) => {
                refuse("the migration to the source was interrupted at its very end; finish it again")
            }
            (_, Some(leg)) if leg.number() >= next => Ok(Start::Resume(leg)),
            (_, Some(Self::Finished(_)) | None) => Ok(Start::Begin(next)),
            (_, Some(_)) => refuse("the target is in the middle of a migration from another source"),
        }
    }
}

impl fmt::Display for Leg {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let phase = match self {
            Self::Copying(_) => "copying",
            Self::Tidying(_) => "tidying",
            Self::Finished(_) => "finished",
        };
        write!(formatter, "{phase} {}", self.number())
    }
}

impl FromStr for Leg {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split_once(' ').map(|(phase, number)| (phase, number.parse())) {
            Some(("copying", Ok(number))) => Ok(Self::Copying(number)),
            Some(("tidying", Ok(number))) => Ok(Self::Tidying(number)),
            Some(("finished", Ok(number))) => Ok(Self::Finished(number)),
            _ => refuse(format!(
                "the namespace's property {} is {text:?}, which this build does not know",
                Self::PROPERTY
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Leg::*;
    use super::*;

    #[test]
    fn a_repeat_is_told_from_the_way_back() {
        assert_eq!(Leg::start(None, None), Ok(Start::Begin(1)));
        assert_eq!(Leg::start(None, Some(Copying(1))), Ok(Start::Resume(Copying(1))));
        assert_eq!(Leg::start(None, Some(Finished(1))), Ok(Start::Resume(Finished(1))));
        assert_eq!(Leg::start(Some(Finished(1)), None), Ok(Start::Begin(2)));
        assert_eq!(Leg::start(Some(Finished(1)), Some(Finished(2))), Ok(Start::Resume(Finished(2))));
        assert_eq!(Leg::start(Some(Finished(2)), Some(Finished(1))), Ok(Start::Begin(3)));
    }

    #[test]
    fn a_namespace_that_has_not_arrived_cannot_leave() {
        for leg in [Copying(1), Tidying(1)] {
            assert!(Leg::start(Some(leg), None).is_err());
            assert!(Leg::start(Some(Finished(2)), Some(leg)).is_err());
            assert_eq!(leg.to_string().parse(), Ok(leg));
        }
        assert!("finished".parse::<Leg>().is_err());
    }
}
