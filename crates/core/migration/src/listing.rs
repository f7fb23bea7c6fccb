//! Asking a server what a subscription would be sent. That is the only way to learn of the acks inside a batch.
//!
//! Whatever is missing from a listing will be acked on the target, so a listing that ended early would lose messages. It
//! ends only when it has as many entries as the server counts. Every listed entry is among those counted, so the sets are equal.

use std::collections::BTreeMap;

use probe::{Bug, planted};

use crate::entry::{Bits, Entry, Id};
use crate::error::{Result, retry};
use crate::server::{Consumer, Kind, Server};
use crate::stamp::Identity;

/// An entry that is not wholly acked.
pub struct Listed {
    pub identity: Identity,
    pub unacked: Bits,
    pub chunk: Option<Box<Piece>>,
    /// False for a chunk that has only come along with its last.
    pub is_counted: bool,
}

pub struct Piece {
    pub uuid: Vec<u8>,
    pub index: u32,
    pub count: u32,
}

pub type Listing = BTreeMap<Id, Listed>;

impl Listed {
    fn of(entry: Entry, kind: Kind) -> Result<Self> {
        let chunk = entry.metadata()?.chunk;
        let chunk =
            chunk.map(|it| Box::new(Piece { uuid: it.uuid.to_vec(), index: it.index, count: it.count }));
        let is_counted =
            kind == Kind::Pulsar || entry.is_final()? || planted(Bug::MigrationCountsEarlyChunks);
        Ok(Self { identity: Identity::of(&entry)?, unacked: entry.unacked, chunk, is_counted })
    }

    /// Whether it stands for a message, of which something is left.
    pub fn is_owed(&self) -> bool {
        !self.unacked.is_empty() && self.chunk.as_ref().is_none_or(|chunk| chunk.index + 1 >= chunk.count)
    }
}

/// Lists the subscription `name`, to which `consumer` is attached. It acks nothing.
pub fn list(server: &impl Server, name: &str, consumer: &mut impl Consumer) -> Result<Listing> {
    let (mut listing, kind) = (Listing::new(), server.kind()?);
    loop {
        // The count falls while the server passes over aborted entries and markers, and when entries expire.
        let Some(backlog) = server.stats()?.subscriptions.get(name).map(|it| it.backlog as usize) else {
            return retry(format!("the subscription {name} has been deleted meanwhile"));
        };
        if !listing.is_empty()
            && !planted(Bug::MigrationCountsExpiredEntries)
            && let Some(floor) = consumer.ends()?.acked_through
        {
            // One that has expired since it came would make up for one that has yet to come.
            listing.retain(|&id, listed| id > floor || !listed.is_counted);
        }
        let mut count = listing.values().filter(|listed| listed.is_counted).count();
        if count == backlog {
            return Ok(listing);
        }
        if count > backlog {
            return retry(format!("the subscription {name} was sent {count} entries, but counts {backlog}"));
        }
        while count < backlog {
            match consumer.poll()? {
                Some(entry) => {
                    let (id, listed) = (entry.id, Listed::of(entry, kind)?);
                    count += usize::from(listed.is_counted && !listing.contains_key(&id));
                    listing.insert(id, listed);
                }
                None if planted(Bug::MigrationListsUntilSilence) => return Ok(listing),
                None => break,
            }
        }
    }
}
