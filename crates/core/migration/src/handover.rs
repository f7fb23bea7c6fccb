//! What is remembered of a topic once applications use the target: the last message that was copied.
//!
//! The target's retention may drop that message. The way back must still know that the old source has received nothing since,
//! or it would ack there what nobody has consumed. The same note shows whether a producer has stayed behind.

use std::collections::BTreeMap;

use crate::chunks::{Assembled, Assembly};
use crate::entry::Id;
use crate::error::Result;
use crate::reading::{Reading, last_of};
use crate::server::{Consumer, Cursor, Server};
use crate::stamp::{Identity, Stamp};
use crate::tip::BOOKMARK;

/// The last copy that one side was given, and in which leg.
pub(crate) struct Note {
    pub copy: Identity,
    leg: i64,
}

pub(crate) fn noted(server: &impl Server) -> Result<Option<Note>> {
    let parse = |note: String| {
        let numbers: Vec<i64> =
            note.split([' ', ':']).map(|word| word.parse().ok()).collect::<Option<_>>()?;
        let [ledger, entry, origin_ledger, origin_entry, digest, leg] = numbers[..] else { return None };
        let origin = Some(Id { ledger: origin_ledger, entry: origin_entry });
        Some(Note {
            copy: Identity { id: Id { ledger, entry }, origin, digest: digest.cast_unsigned() },
            leg,
        })
    };
    Ok(server.note()?.and_then(parse))
}

/// Replaces the bookmark by a note. Applications may be using the target already.
pub fn tidy(target: &impl Server) -> Result<()> {
    if !target.stats()?.subscriptions.contains_key(BOOKMARK) {
        return Ok(());
    }
    let ends = target
        .attach(Cursor::Durable { name: BOOKMARK, starts_at_end: true, properties: &BTreeMap::new() })?
        .ends()?;
    let mut last_copy = None;
    if let Some(last) = ends.last {
        let mut reading = Reading::from(target, ends.acked_through.min(ends.last))?;
        while let Some(entry) = reading.next_final_until(last)? {
            match Stamp::of(&entry)? {
                Some(stamp) => last_copy = Some((Identity::of(&entry)?, stamp)),
                None if last_copy.is_some() => break,
                None => {}
            }
        }
    }
    if let Some((Identity { id, digest, .. }, Stamp { origin, source, .. })) = last_copy {
        target.set_note(&format!("{id} {origin} {} {}", digest.cast_signed(), source.leg))?;
    }
    target.delete_bookmark()
}

/// Whether the source has received a message since the topic was handed over.
pub fn has_stragglers(source: &impl Server, target: &impl Server) -> Result<bool> {
    let Some(last) = last_of(source)? else { return Ok(false) };
    // The later note says how far the two sides are alike. The other may name an ID of a topic that is gone.
    let copied = match (noted(source)?, noted(target)?) {
        (Some(own), other) if other.as_ref().is_none_or(|other| other.leg < own.leg) => Some(own.copy.id),
        (_, other) => other.and_then(|other| other.copy.origin),
    };
    if copied >= Some(last) {
        return Ok(false);
    }
    let end = Reading::from(source, Some(last))?.next_final_until(last)?;
    if end.as_ref().map(Identity::of).transpose()?.is_some_and(|end| end.origin.is_some()) {
        return Ok(false);
    }
    let (mut reading, mut assembly) = (Reading::from(source, copied)?, Assembly::new(u64::MAX));
    let mut has_one = false;
    while let Some(entry) = reading.next_until(last)? {
        let is_own = Some(entry.id) > copied && Stamp::of(&entry)?.is_none();
        // What precedes a copy that the source was once given has been carried in an earlier leg.
        if let Assembled::Whole(_) = assembly.take(entry)? {
            has_one = is_own;
        }
    }
    Ok(has_one)
}
