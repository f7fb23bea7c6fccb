//! Finding the target's last message among the source's, since only what follows it is new.

use crate::entry::{Entry, Id};
use crate::error::{Result, refuse};
use crate::stamp::Identity;

/// It is shown the source's entries in order.
pub struct Search {
    /// The target's last message, until the reading has passed it.
    awaited: Option<Identity>,
    /// Whether copies have been passed over that would be new unless they came from the target.
    is_in_doubt: bool,
}

impl Search {
    pub fn new(awaited: Option<Identity>) -> Self {
        Self { awaited, is_in_doubt: false }
    }

    /// Whether the target lacks the message that this entry ends, if it ends one.
    pub fn is_new(&mut self, entry: &Entry) -> Result<bool> {
        let Some(tip) = self.awaited else { return Ok(true) };
        if !entry.is_final()? || tip.origin > Some(entry.id) {
            return Ok(false);
        }
        let found = Identity::of(entry)?;
        match tip.origin {
            _ if found.is_twin_of(&tip) => self.awaited = None,
            None => {}
            Some(origin) if origin == found.id => {
                return refuse(format!(
                    "entry {origin} of the source is not the message that was copied under that ID, so the target was \
                     filled from another topic"
                ));
            }
            // The source has dropped the original, as its retention may. It may since have been given it back.
            Some(_) if found.origin.is_some() => self.is_in_doubt = true,
            Some(_) if self.is_in_doubt => {}
            Some(_) => {
                self.awaited = None;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if the source has been seen in vain up to its `last` entry.
    pub fn end(self, last: Option<Id>) -> Result<()> {
        // All that the source has kept may be nothing, or the chunks of a later message, which is not complete yet.
        let is_dropped = |tip: &Identity| {
            tip.origin.is_some_and(|origin| last.is_none_or(|last| origin < last)) && !self.is_in_doubt
        };
        let Some(tip) = self.awaited.filter(|tip| !is_dropped(tip)) else { return Ok(()) };
        refuse(format!(
            "the target's last message, {}, is not on the source. Either something else has published to the target, or the \
             source has dropped that message by its retention or with the whole topic. To go on without what the target has, delete the topic there",
            tip.id
        ))
    }
}
