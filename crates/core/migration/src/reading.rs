//! Reading a topic up to an entry that its server has named.

use probe::{Bug, planted};

use crate::entry::{Entry, Id};
use crate::error::Result;
use crate::server::{Consumer, Cursor, Server};

pub struct Reading<C> {
    consumer: C,
    /// The highest ID that has come.
    reached: Option<Id>,
}

impl<C: Consumer> Reading<C> {
    /// Starts at this entry, or at the earliest.
    pub fn from(server: &impl Server<Consumer = C>, start: Option<Id>) -> Result<Self> {
        Ok(Self { consumer: server.attach(Cursor::Reader(start))?, reached: None })
    }

    /// The next entry, or `None` once `last` or a later one has come.
    pub fn next_until(&mut self, last: Id) -> Result<Option<Entry>> {
        while self.reached < Some(last) {
            match self.consumer.poll()? {
                Some(entry) => {
                    self.reached = self.reached.max(Some(entry.id));
                    return Ok(Some(entry));
                }
                None if planted(Bug::MigrationReadsUntilSilence) => break,
                None => {}
            }
        }
        Ok(None)
    }

    /// The same, passing over chunks that do not end their message.
    pub fn next_final_until(&mut self, last: Id) -> Result<Option<Entry>> {
        while let Some(entry) = self.next_until(last)? {
            if entry.is_final()? {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }
}

/// The last entry that a consumer of this topic can be sent.
pub fn last_of(server: &impl Server) -> Result<Option<Id>> {
    Ok(server.attach(Cursor::End)?.ends()?.last)
}
