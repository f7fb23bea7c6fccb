//! One stream, what goes into it, and what comes of that.

use std::ops::Range;

use smallvec::SmallVec;

use crate::log::Ticket;
use crate::protocol::Refusal;
use crate::{EntryRef, Extent, Key, LedgerId, NodeName, RollCallId, Seat};

/// What the streams have learnt about one generation. It goes to [that shard's log](crate::owner::ShardLog::on_notice).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// An ack quorum of their write set has synced these tickets' entries, and none of those seats was fenced.
    Stored(Range<Ticket>),
    /// This node may lack so many entries, and will not be sent them again.
    Missed(NodeName, u64),
    /// This node did not take an append.
    Refused(NodeName, Refusal),
}

/// A stream's place in its lane. It stays the same while any generation uses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamId(pub(super) u32);

#[derive(Debug)]
pub(super) struct Stream {
    /// Sorted by node, without the empty ones.
    pub seats: SmallVec<[Seat; 3]>,
    /// For each seat, the connection that has been sent the frames, if it is open.
    pub connections: SmallVec<[Option<u64>; 3]>,
    /// The one under which its generations were opened.
    pub roll_call: RollCallId,
    /// How many open generations use it.
    pub generations: usize,
    /// How many of its frames have not been retired.
    pub frames: usize,
    /// Where its unfinished frames are among the drafts, by [`Pace`].
    pub drafts: [Option<usize>; 2],
    /// The bytes and runs of its last frame. The next is likely to need as much.
    pub last_size: (usize, usize),
}

/// A frame is answered when its slowest append is, so those that may take long travel apart.
#[derive(Clone, Copy, Debug)]
pub enum Pace {
    Usual,
    /// It may be a seat's first news of its generation, which the seat must save before it answers.
    FirstNews,
}

/// One append, as its writer hands it over.
pub struct Parcel<'a> {
    pub key: Key,
    /// They are all of one write set. With none, the append is sent once, and no quorum is awaited.
    pub tickets: Range<Ticket>,
    pub entries: &'a [EntryRef<'a>],
    pub confirmed_ends: &'a [(LedgerId, Extent)],
    pub pace: Pace,
}
