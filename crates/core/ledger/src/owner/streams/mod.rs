//! Sending what all of a lane's shards have appended, and counting the answers.
//!
//! What is sent together need not be owned together. A *stream* carries the appends of all the generations that have
//! one write set. They are encoded once, into one frame for each turn. Every seat gets the same bytes and answers once,
//! so a shard is visited only to hear that its tickets have an ack quorum.
//!
//! A frame is never confirmed as a whole. A seat may refuse some generations of it, so each [run](Run) has its own count.

mod pacing;
mod sent;
mod stream;

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

pub use self::pacing::Pacing;
use self::sent::{Run, Sent};
use self::stream::Stream;
pub use self::stream::{Notice, Pace, Parcel, StreamId};
use super::{Health, Nodes};
use crate::protocol::{Appended, Appends, FrameId, Room};
use crate::{Key, NodeName, RollCallId, Seat, SeatSet, Time};

#[derive(Debug)]
struct Draft {
    stream: StreamId,
    bytes: Vec<u8>,
    runs: Vec<Run>,
}

/// A lane's streams, and its one queue of what waits for storage.
#[derive(Debug)]
pub(super) struct Streams {
    streams: Vec<Stream>,
    /// The generations that are being written. Nothing of any other is sent again.
    open: FxHashSet<Key>,
    /// The frames of this turn.
    drafts: Vec<Draft>,
    /// The frames that lack a quorum or an answer. The lane bounds the former, and a link's life the latter.
    sent: BTreeMap<FrameId, Sent>,
    next_frame: FrameId,
    /// What the widest window allows a frame.
    pub frame_bytes: usize,
    /// [`Nodes::link_changes`] at the last flush.
    link_changes: u64,
    /// Whether the windows have held the lane back since the last tick.
    has_held_back: bool,
    /// The size of all frames so far, once for each seat.
    pub sent_bytes: u64,
    /// What the shards have yet to be told.
    pub notices: Vec<(Key, Notice)>,
}

impl Streams {
    /// The frames are numbered from a random start, so that an answer to another process counts for none of them.
    pub fn new(random: u64) -> Self {
        let (streams, open, drafts, sent, notices) = Default::default();
        Self {
            streams,
            open,
            drafts,
            sent,
            next_frame: FrameId(random / 2 + 1),
            frame_bytes: usize::MAX,
            link_changes: 0,
            has_held_back: false,
            sent_bytes: 0,
            notices,
        }
    }

    /// The stream for one of a generation's write sets.
    pub fn join(
        &mut self,
        key: Key,
        mut seats: SmallVec<[Seat; 3]>,
        roll_call: RollCallId,
        nodes: &Nodes,
    ) -> StreamId {
        self.open.insert(key);
        seats.sort_unstable_by(|first, second| first.node.cmp(&second.node));
        let is_same = |stream: &Stream| stream.roll_call == roll_call && stream.seats == seats;
        let index = self.streams.iter().position(is_same).unwrap_or_else(|| {
            let connections = seats.iter().map(|seat| nodes.connection_to(seat)).collect();
            let stream = Stream {
                seats,
                connections,
                roll_call,
                generations: 0,
                frames: 0,
                drafts: [None; 2],
                last_size: (0, 0),
            };
            let Some(unused) = self.streams.iter().position(|stream| stream.generations + stream.frames == 0)
            else {
                self.streams.push(stream);
                return self.streams.len() - 1;
            };
            self.streams[unused] = stream;
            unused
        });
        self.streams[index].generations += 1;
        StreamId(index as u32)
    }

    /// The generation is closed, or its shard is lost.
    pub fn leave(&mut self, key: Key, streams: &[StreamId]) {
        self.open.remove(&key);
        for stream in streams {
            self.streams[stream.0 as usize].generations -= 1;
        }
    }

    /// Adds an append to the stream's next frame, which ends with the append that takes it to `frame_bytes`.
    #[inline]
    pub fn push(&mut self, id: StreamId, parcel: Parcel, frame_bytes: usize) {
        let stream = &mut self.streams[id.0 as usize];
        let slot = &mut stream.drafts[parcel.pace as usize];
        let index = *slot.get_or_insert_with(|| {
            let (bytes, runs) = stream.last_size;
            let bytes = Vec::with_capacity(bytes.next_power_of_two());
            self.drafts.push(Draft { stream: id, bytes, runs: Vec::with_capacity(runs.next_power_of_two()) });
            stream.frames += 1;
            self.drafts.len() - 1
        });
        let draft = &mut self.drafts[index];
        let start = draft.bytes.len();
        Appends::put(parcel.key, parcel.entries, parcel.confirmed_ends, &mut draft.bytes);
        if !parcel.tickets.is_empty() {
            draft.runs.push(Run::new(parcel, start..draft.bytes.len()));
        }
        if draft.bytes.len() >= frame_bytes.min(self.frame_bytes) {
            *slot = None;
        }
    }

    /// Gives up waiting for the connections that have closed. What is still needed goes to those that have opened.
    fn follow_links(&mut self, nodes: &Nodes) {
        let mut changed = vec![SeatSet::EMPTY; self.streams.len()];
        for (stream, changed) in self.streams.iter_mut().zip(&mut changed) {
            for (index, seat) in stream.seats.iter().enumerate() {
                let connection = nodes.connection_to(seat);
                if std::mem::replace(&mut stream.connections[index], connection) != connection {
                    changed.insert(index);
                }
            }
        }
        for sent in self.sent.values_mut() {
            sent.awaited = sent.awaited.without(changed[sent.stream.0 as usize]);
        }
    }

    pub fn room(&mut self, nodes: &mut Nodes, pacing: Pacing) -> u64 {
        let in_use = self.streams.iter().filter(|stream| stream.generations > 0);
        let room = in_use.map(|stream| pacing.room(stream, nodes)).min().unwrap_or(u64::MAX);
        self.has_held_back |= room == 0;
        room
    }

    /// Whether most seats of some stream have queues, so that no one node is to blame.
    pub fn has_quorum_queue(&self, nodes: &Nodes, now: Time) -> bool {
        let has_queue = |seat: &&Seat| nodes.get(&seat.node).is_some_and(|node| node.has_queue(now));
        let mut in_use = self.streams.iter().filter(|stream| stream.generations > 0);
        in_use.any(|stream| 2 * stream.seats.iter().filter(has_queue).count() > stream.seats.len())
    }

    pub fn flush(&mut self, nodes: &mut Nodes, pacing: Pacing) {
        let now = pacing.now;
        self.review_links(nodes, now);
        let Self { streams, drafts, sent, next_frame, notices, sent_bytes, .. } = self;
        for Draft { stream: id, bytes, runs } in drafts.drain(..) {
            let stream = &mut streams[id.0 as usize];
            stream.drafts = [None; 2];
            stream.last_size = (bytes.len(), runs.len());
            *sent_bytes += (bytes.len() * stream.seats.len()) as u64;
            let mut frame = Sent::new(*next_frame, id, bytes.into(), runs);
            next_frame.0 += 1;
            frame.resting = pacing.left_out(stream, nodes);
            frame.send(stream, nodes, now);
            if !frame.retire(stream, notices) {
                sent.insert(frame.id, frame);
            }
        }
    }

    pub fn next_frame(&self) -> FrameId {
        self.next_frame
    }

    /// Whether some entry from before that frame has been synced by none of these nodes, and its shard has yet to hear that.
    pub fn awaits(&self, before: FrameId, counts: impl Fn(&str) -> bool) -> bool {
        let lacks = |frame: &Sent| {
            let seats = self.streams[frame.stream.0 as usize].seats.iter().enumerate();
            frame.has_entry_without(seats.filter(|(_, seat)| counts(&seat.node)).map(|(at, _)| at).collect())
        };
        self.sent.range(..before).any(|(_, frame)| lacks(frame))
            || self
                .notices
                .iter()
                .any(|(_, notice)| matches!(notice, Notice::Missed(node, _) if counts(node)))
    }

    pub fn review_links(&mut self, nodes: &mut Nodes, now: Time) {
        let changes = nodes.link_changes();
        if std::mem::replace(&mut self.link_changes, changes) != changes {
            self.follow_links(nodes);
            self.send_again(nodes, now);
        }
    }

    fn send_again(&mut self, nodes: &mut Nodes, now: Time) {
        let Self { streams, open, sent, notices, .. } = self;
        sent.retain(|_, frame| {
            let stream = &mut streams[frame.stream.0 as usize];
            frame.give_up_all_but(open);
            frame.send_again(stream, nodes, now, notices);
            !frame.retire(stream, notices)
        });
    }

    pub fn on_appended(
        &mut self,
        node: &NodeName,
        Appended { frame: id, refused }: Appended,
        ack_quorum: usize,
        nodes: &mut Nodes,
        now: Time,
    ) {
        let Self { streams, sent, notices, .. } = self;
        notices.extend(refused.iter().map(|&(key, refusal)| (key, Notice::Refused(node.clone(), refusal))));
        let Some(frame) = sent.get_mut(&id) else { return };
        let stream = &mut streams[frame.stream.0 as usize];
        let Some(seat) = stream.seats.iter().position(|seat| seat.node == *node) else { return };
        if let Some(node) = nodes.get_mut(node).filter(|_| frame.awaited.contains(seat)) {
            node.window.on_answered(frame.bytes, now);
        }
        frame.on_answer(seat, refused, ack_quorum, notices);
        if frame.retire(stream, notices) {
            sent.remove(&id);
        }
    }

    /// Offers again what was refused, and notices the seats that keep frames waiting.
    /// Those are not sent again: a connection loses nothing without closing, and a repeat would only lengthen the
    /// queue of a disk that is behind.
    pub fn tick(&mut self, nodes: &mut Nodes, now: Time) {
        nodes.forget_waits();
        let has_held_back = std::mem::take(&mut self.has_held_back);
        for (_, node) in nodes.iter_mut() {
            node.window.tick(node.sync_time(), node.distance(), now);
            if has_held_back {
                node.window.allow_no_burst();
            }
        }
        let mut has_idle_frames = false;
        for frame in self.sent.values_mut() {
            let seats = &self.streams[frame.stream.0 as usize].seats;
            let is_full = |&seat: &usize| {
                nodes.get(&seats[seat].node).is_some_and(|node| node.status().room == Room::None)
            };
            has_idle_frames |= frame.awaited.is_empty() || !frame.resting.is_empty();
            frame.resting = frame.resting.iter().filter(is_full).collect();
            for seat in frame.awaited.iter() {
                if let Some(node) =
                    nodes.get_mut(&seats[seat].node).filter(|node| node.health(now) != Health::Down)
                {
                    node.note_wait(now - frame.sent_at);
                }
            }
        }
        if has_idle_frames {
            self.send_again(nodes, now);
        }
    }
}
