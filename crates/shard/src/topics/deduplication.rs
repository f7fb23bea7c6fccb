//! Which of a producer's messages a topic already holds.
//!
//! A few numbers for each producer are enough only because what is stored is a gap-free prefix of what
//! it sent; `publish.rs` sees to that. Each producer has two marks. Sends are judged by the
//! *accepted* one, which includes appends in flight. Only the *stored* one, of confirmed entries, is
//! ever written down or reported, since a takeover may drop what was merely accepted.

use std::ops::Range;

use ledger::Time;
use pulsar_wire::{Body, Metadata};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::Route;
use super::topic::reserve_sparingly;

/// An entry's place among its producer's messages. It is taken from the stored metadata rather than
/// from the command, so that a replay comes to the same marks.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    sequence: u64,
    highest: u64,
    /// Chunks share one sequence number: only the first opens their message and only the last closes it.
    opens: bool,
    closes: bool,
}

impl Stamp {
    pub fn of(metadata: &Metadata) -> Self {
        let declared = metadata.highest_sequence_id.cast_signed().max(0).cast_unsigned();
        Self {
            sequence: metadata.sequence_id,
            highest: declared.max(metadata.sequence_id),
            opens: metadata.chunk.is_none_or(|chunk| chunk.index == 0),
            closes: metadata.chunk.is_none_or(|chunk| chunk.is_last()),
        }
    }
}

/// What a producer's sequence numbers can be trusted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Numbering {
    /// They rise from message to message.
    Rising,
    /// They come in any order, but only a repeat of a message has its number.
    Unique,
    /// Nothing: on reconnecting, the C++ client may give new messages numbers that it has just used. And
    /// any producer may find that a namesake has used its numbers meanwhile.
    Reused,
}

/// What a mark can say of a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    New,
    Duplicate,
    /// A higher number is stored. This one may be stored too, or may have been overtaken.
    Doubtful,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The lowest sequence number that is new, if the producer's numbers rise.
    next: u64,
    /// The sequence number that the producer began with, and the checksum of that payload.
    origin: Option<(u64, u32)>,
    /// No entry has ever been stored with this number or a higher one.
    top: u64,
    /// The numbers of the last whole messages, as far back as they were consecutive.
    run: Range<u64>,
    /// The checksum of the last entry.
    last: u32,
}

impl Mark {
    /// As clients count: -1 for none. The C++ consumer drops a message that has the number of an unfinished
    /// one, so its producers are told to count on from beyond that.
    pub fn last_sequence(&self, numbering: Numbering) -> i64 {
        (if numbering == Numbering::Rising { self.next } else { self.top }).cast_signed().wrapping_sub(1)
    }

    /// A batch is judged by its highest number, so one with anything new in it is stored whole. Even a
    /// client that counts in order lets other messages pass between the chunks of one.
    pub fn judge(&self, stamp: Stamp, body: &Body, numbering: Numbering) -> Verdict {
        if numbering == Numbering::Rising && stamp.opens && stamp.closes {
            if stamp.highest < self.next { Verdict::Duplicate } else { Verdict::New }
        } else if stamp.highest >= self.top {
            Verdict::New
        } else if self.ends_with(body)
            || (numbering != Numbering::Reused && self.run.contains(&stamp.highest))
        {
            Verdict::Duplicate
        } else {
            Verdict::Doubtful
        }
    }

    pub fn ends_with(&self, body: &Body) -> bool {
        self.last == body.crc
    }

    /// Whether the producer has begun counting again with new messages. A resend of its first
    /// message has that message's payload, and no resend can come before it.
    pub fn is_restart(&self, stamp: Stamp, body: &Body) -> bool {
        stamp.opens
            && self.origin.is_some_and(|(sequence, checksum)| {
                stamp.sequence < sequence || stamp.sequence == sequence && payload_checksum(body) != checksum
            })
    }

    /// Moves the mark over an entry that is stored.
    pub fn advance(&mut self, stamp: Stamp, body: &Body) {
        if stamp.opens && self.origin.is_none_or(|(sequence, _)| stamp.sequence <= sequence) {
            (self.next, self.origin) = (stamp.sequence, Some((stamp.sequence, payload_checksum(body))));
            if self.run.contains(&stamp.sequence) {
                self.run = Range::default();
            }
        }
        let end = stamp.highest.saturating_add(1);
        (self.top, self.last) = (self.top.max(end), body.crc);
        if stamp.closes {
            self.next = self.next.max(end);
            self.run = if stamp.highest == self.run.end { self.run.start } else { stamp.highest }..end;
        }
    }
}

fn payload_checksum(body: &Body) -> u32 {
    crc32c::crc32c(body.payload().unwrap_or_default())
}

/// Stands for a producer's name within its topic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameId(u64);

impl NameId {
    /// Ids count up from zero and never get this far, so they never run out.
    pub const LIMIT: Self = Self(1 << 63);
}

/// A producer name that has attached to the topic at some time.
#[derive(Debug)]
pub struct Name {
    pub id: NameId,
    pub text: SmolStr,
    pub accepted: Mark,
    pub stored: Mark,
    pub holder: Option<Route>,
    /// More than one producer has asked for it.
    pub has_namesakes: bool,
    /// When it last had a holder, or when this broker first heard of it.
    pub seen: Time,
    changed: bool,
}

#[derive(Debug, Default)]
pub struct Names {
    /// Ordered by id.
    all: Vec<Name>,
    /// Ordered by their text. Most topics have a few names, for which a map would be mostly air.
    by_text: Vec<NameId>,
    /// Those whose stored mark is ahead of the state ledger.
    changed: Vec<NameId>,
    next: NameId,
}

impl Names {
    pub fn all(&self) -> &[Name] {
        &self.all
    }

    pub fn next_id(&self) -> NameId {
        self.next
    }

    pub fn find(&self, text: &str) -> Option<&Name> {
        self.get(self.by_text[self.rank_of(text).ok()?])
    }

    pub fn get(&self, id: NameId) -> Option<&Name> {
        self.index_of(id).map(|index| &self.all[index])
    }

    pub fn get_mut(&mut self, id: NameId) -> Option<&mut Name> {
        self.index_of(id).map(|index| &mut self.all[index])
    }

    /// Adds a name that is not there yet. Its id must be at least [`Self::next_id`].
    pub fn add(&mut self, id: NameId, text: SmolStr, seen: Time) {
        let (accepted, stored) = Default::default();
        self.next = NameId(id.0.saturating_add(1));
        self.by_text.insert(self.rank_of(&text).expect_err("names are unique"), id);
        reserve_sparingly(&mut self.all);
        self.all.push(Name {
            id,
            text,
            accepted,
            stored,
            holder: None,
            has_namesakes: false,
            seen,
            changed: false,
        });
    }

    pub fn remove(&mut self, id: NameId) -> Option<Name> {
        let index = self.index_of(id)?;
        self.by_text.remove(self.rank_of(&self.all[index].text).ok()?);
        Some(self.all.remove(index))
    }

    /// Counts a confirmed entry.
    pub fn store(&mut self, id: NameId, stamp: Stamp, body: &Body) {
        let Some(index) = self.index_of(id) else { return };
        let name = &mut self.all[index];
        name.stored.advance(stamp, body);
        if !std::mem::replace(&mut name.changed, true) {
            self.changed.push(id);
        }
    }

    /// Begins to accept sends from where the stored marks are.
    pub fn resume(&mut self) {
        for name in &mut self.all {
            if probe::planted(probe::Bug::ForgetDeduplication) {
                name.stored = Mark::default();
            }
            name.accepted = name.stored.clone();
        }
    }

    /// The stored marks that have changed since the last call.
    pub fn take_changes<M: Default + Extend<(NameId, Mark)>>(&mut self) -> M {
        let mut marks = M::default();
        while let Some(id) = self.changed.pop() {
            marks.extend(self.get_mut(id).map(|name| {
                name.changed = false;
                (id, name.stored.clone())
            }));
        }
        marks
    }

    fn rank_of(&self, text: &str) -> Result<usize, usize> {
        self.by_text.binary_search_by_key(&Some(text), |&id| self.get(id).map(|name| name.text.as_str()))
    }

    fn index_of(&self, id: NameId) -> Option<usize> {
        // Until a name is forgotten, its id is its place. A search would miss the processor's cache at each step.
        let is_in_place = self.all.get(id.0 as usize).is_some_and(|name| name.id == id);
        if is_in_place {
            Some(id.0 as usize)
        } else {
            self.all.binary_search_by_key(&id, |name| name.id).ok()
        }
    }
}
