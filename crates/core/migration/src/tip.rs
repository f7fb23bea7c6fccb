//! Finding the target's last message, and checking the copies that lead up to it.
//!
//! Copying goes on from that message, so a hole before it would be a silent loss. A hole can arise if a server refuses one
//! send and stores the next. Every copy is therefore read back, and a subscription on the target marks how far that has got.

use std::collections::BTreeMap;

use probe::{Bug, planted};

use crate::chunks::{Assembled, Assembly};
use crate::entry::{Entry, Id};
use crate::error::{Result, refuse};
use crate::reading::Reading;
use crate::server::{Consumer, Cursor, Server};
use crate::stamp::{Identity, Stamp};

/// The subscription that has acked the copies which are checked, but for the last, which it thereby keeps stored.
pub const BOOKMARK: &str = "ledgerline-migrate";

/// The chunks of a copy lie in a row, so any bound will do.
const GAP_MAX: u64 = 1000;

/// The target's last whole message.
#[derive(Clone, Copy, Debug)]
pub struct Tip {
    pub identity: Identity,
    pub stamp: Option<Stamp>,
    /// False if only its last chunk has been read.
    is_whole: bool,
}

impl Tip {
    fn of(entry: &Entry, is_whole: bool) -> Result<Self> {
        Ok(Self { identity: Identity::of(entry)?, stamp: Stamp::of(entry)?, is_whole })
    }
}

/// The target, as far as it has been read and found sound.
pub struct Chain {
    pub tip: Option<Tip>,
    /// The message before the tip.
    checked: Option<Id>,
    /// What lies before this is from earlier legs, or has been checked.
    trusted: Option<Id>,
    /// The target's last entry, which may be a chunk of a message that was never completed.
    pub last: Option<Id>,
    assembly: Assembly,
}

fn bookmark<S: Server>(target: &S) -> Result<S::Consumer> {
    target.attach(Cursor::Durable { name: BOOKMARK, starts_at_end: true, properties: &BTreeMap::new() })
}

impl Chain {
    /// Reads the target from the bookmark to its end.
    pub fn read(target: &impl Server) -> Result<Self> {
        let ends = bookmark(target)?.ends()?;
        let start =
            if planted(Bug::MigrationTrustsLastCopy) { ends.last } else { ends.acked_through.min(ends.last) };
        let chain = Self::read_from(target, start, start, ends.last)?;
        if chain.tip.is_none() && start.is_some() {
            // Only the chunks of an incomplete message follow the bookmark.
            return Self::read_from(target, None, start, ends.last);
        }
        Ok(chain)
    }

    fn read_from(
        target: &impl Server,
        start: Option<Id>,
        trusted: Option<Id>,
        last: Option<Id>,
    ) -> Result<Self> {
        let mut chain = Self { tip: None, checked: None, trusted, last, assembly: Assembly::new(GAP_MAX) };
        if let Some(last) = last {
            let mut reading = Reading::from(target, start)?;
            while let Some(entry) = reading.next_until(last)? {
                chain.extend(entry)?;
            }
        }
        Ok(chain)
    }

    /// The same, but if the last message is an original of which retention took a chunk before it could be copied, the tip is
    /// the one before it. Only a reading from the start can tell.
    pub fn read_thoroughly(
        target: &impl Server,
        is_copied: impl FnOnce(&Identity) -> Result<bool>,
    ) -> Result<Self> {
        let mut chain = Self::read(target)?;
        let Some((tip, last)) = chain.tip.zip(chain.last) else { return Ok(chain) };
        if tip.is_whole || tip.stamp.is_some() || is_copied(&tip.identity)? {
            return Ok(chain);
        }
        let (mut reading, mut assembly) = (Reading::from(target, None)?, Assembly::new(u64::MAX));
        chain.tip = None;
        while let Some(entry) = reading.next_until(last)? {
            if let Assembled::Whole(entries) = assembly.take(entry)? {
                chain.tip = Some(Tip::of(entries.last().expect("a message has an entry"), true)?);
            }
        }
        Ok(chain)
    }

    /// Takes the target's next entry.
    pub fn extend(&mut self, entry: Entry) -> Result<()> {
        self.last = self.last.max(Some(entry.id));
        let (entry, is_whole) = match self.assembly.take(entry)? {
            Assembled::Pending => return Ok(()),
            Assembled::Headless(entry) => (entry, false),
            Assembled::Whole(mut entries) => (entries.pop().expect("a message has an entry"), true),
        };
        let next = Tip::of(&entry, is_whole)?;
        if Some(entry.id) > self.trusted {
            self.check(next)?;
        }
        self.checked = self.tip.replace(next).map(|tip| tip.identity.id);
        Ok(())
    }

    fn check(&self, next: Tip) -> Result<()> {
        let id = next.identity.id;
        let fault = match (
            self.tip.filter(|tip| tip.is_whole || tip.stamp.is_some()).map(|tip| tip.stamp),
            next.stamp,
        ) {
            (Some(Some(_)), None) => {
                format!("something else has published entry {id} to the target, among the copies")
            }
            (_, Some(_)) if !next.is_whole => {
                format!("the copy that ends at {id} on the target lacks a chunk")
            }
            (Some(before), Some(stamp)) if stamp.ordinal != before.map_or(1, |before| before.ordinal + 1) => {
                format!(
                    "entry {id} on the target is copy {}, which does not follow the one before it",
                    stamp.ordinal
                )
            }
            _ => return Ok(()),
        };
        refuse(format!("{fault}. Delete the topic on the target, and copy again"))
    }

    /// Moves the bookmark. If that is lost, more is checked again.
    pub fn mark(&self, target: &impl Server) -> Result<()> {
        self.checked
            .filter(|&id| Some(id) > self.trusted)
            .map_or(Ok(()), |id| bookmark(target)?.ack_through(id))
    }
}
