//! One frame, from when it leaves until every seat has answered or been given up on.
//!
//! A frame that is sent again keeps its ID but may lose appends, and an answer does not say which copy it is for. So
//! **every copy holds each run that still lacks a quorum and that its seat has not taken.** Otherwise a seat would be
//! counted for entries that it never saw.

use std::ops::Range;

use probe::Bug;
use rustc_hash::FxHashSet;

use super::{Notice, Parcel, Stream, StreamId};
use crate::log::Ticket;
use crate::owner::Nodes;
use crate::protocol::{Appends, Frame, FrameId, Refusal, Room};
use crate::{Key, SeatSet, Time};

/// Consecutive tickets of one shard, which travel as one append.
#[derive(Debug)]
pub(super) struct Run {
    key: Key,
    tickets: Range<Ticket>,
    /// Where the append lies in its frame.
    bytes: Range<u32>,
    /// The size of its entries, if it has any.
    payload_bytes: Option<u32>,
    taken_by: SeatSet,
    /// It lacks a quorum, and its generation may still be open.
    is_needed: bool,
}

impl Run {
    #[inline]
    pub fn new(Parcel { key, tickets, entries, .. }: Parcel, bytes: Range<usize>) -> Self {
        let payload_bytes =
            entries.iter().map(|entry| entry.bytes.len() as u32).reduce(|sum, more| sum + more);
        let bytes = bytes.start as u32..bytes.end as u32;
        Self { key, tickets, bytes, payload_bytes, taken_by: SeatSet::EMPTY, is_needed: true }
    }
}

#[derive(Debug)]
pub(super) struct Sent {
    pub id: FrameId,
    pub stream: StreamId,
    /// What each copy of it counts for in a window.
    pub bytes: u64,
    /// When any seat was last sent it.
    pub sent_at: Time,
    /// The seats that have it on an open connection, and have not answered.
    pub awaited: SeatSet,
    /// The seats that have refused some of it or were left out, and are not asked before the next tick.
    pub resting: SeatSet,
    /// Dropped once no run is needed.
    appends: Appends,
    runs: Vec<Run>,
    needed: usize,
}

impl Sent {
    pub fn new(id: FrameId, stream: StreamId, appends: Appends, runs: Vec<Run>) -> Self {
        let (sent_at, awaited, resting) = Default::default();
        Self {
            id,
            stream,
            bytes: appends.bytes() as u64,
            sent_at,
            awaited,
            resting,
            appends,
            needed: runs.len(),
            runs,
        }
    }

    /// Queues the whole frame for every seat that is connected, and is not being left out.
    pub fn send(&mut self, stream: &Stream, nodes: &mut Nodes, now: Time) {
        let payload_bytes = self.runs.iter().filter_map(|run| run.payload_bytes).sum();
        self.sent_at = now;
        for seat in (0..stream.seats.len()).filter(|&seat| stream.connections[seat].is_some()) {
            let name = &stream.seats[seat].node;
            if !self.resting.contains(seat) {
                self.queue(seat, self.appends.clone(), payload_bytes, stream, nodes);
            } else if let Some(node) = nodes.get_mut(name).filter(|node| node.status().room == Room::Ample) {
                probe::reached("stream: left a lagging seat out");
                if !node.is_left_out(now) {
                    tracing::warn!(node = %name, "a storage node cannot keep up, so new entries lack its copy until it can");
                }
                node.left_out_at = Some(now);
            }
        }
    }

    /// Queues what is still needed for each seat that neither has it nor is resting.
    pub fn send_again(
        &mut self,
        stream: &Stream,
        nodes: &mut Nodes,
        now: Time,
        notices: &mut Vec<(Key, Notice)>,
    ) {
        for seat in 0..stream.seats.len() {
            let is_wanted = |run: &Run| run.is_needed && !run.taken_by.contains(seat);
            let is_free = stream.connections[seat].is_some() && !self.awaited.or(self.resting).contains(seat);
            if !is_free || !self.runs.iter().any(is_wanted) {
                continue;
            }
            probe::reached("stream: sent a frame again");
            let (mut bytes, mut payload_bytes) = (Vec::new(), 0);
            let most = if probe::planted(Bug::RepeatLeavesOut) { 1 } else { usize::MAX };
            for run in self.runs.iter().filter(|run| is_wanted(run)).take(most) {
                bytes.extend_from_slice(
                    &self.appends.as_bytes()[run.bytes.start as usize..run.bytes.end as usize],
                );
                payload_bytes += run.payload_bytes.unwrap_or(0);
            }
            self.report_missed(seat, stream, notices);
            self.sent_at = now;
            self.queue(seat, bytes.into(), payload_bytes, stream, nodes);
        }
    }

    fn queue(
        &mut self,
        seat: usize,
        appends: Appends,
        payload_bytes: u32,
        stream: &Stream,
        nodes: &mut Nodes,
    ) {
        let place = &stream.seats[seat];
        if let Some(node) = nodes.address(&place.node).filter(|node| node.occupies(place)) {
            node.send_frame(
                Frame { id: self.id, roll_call: stream.roll_call, appends },
                payload_bytes.into(),
            );
            node.window.on_sent(self.bytes, self.sent_at);
            self.awaited.insert(seat);
        }
    }

    /// Counts the seat for every run but those of the `refused` generations.
    pub fn on_answer(
        &mut self,
        seat: usize,
        mut refused: Vec<(Key, Refusal)>,
        ack_quorum: usize,
        notices: &mut Vec<(Key, Notice)>,
    ) {
        self.awaited = self.awaited.without(SeatSet::from_iter([seat]));
        if !refused.is_empty() {
            self.resting.insert(seat);
            refused.sort_unstable_by_key(|&(key, _)| key);
        }
        for run in &mut self.runs {
            let is_refused = refused.binary_search_by_key(&run.key, |&(key, _)| key).is_ok();
            if is_refused && !probe::planted(Bug::RefusalsCount) {
                continue;
            }
            run.taken_by.insert(seat);
            if run.is_needed && run.taken_by.len() >= ack_quorum {
                run.is_needed = false;
                self.needed -= 1;
                notices.push((run.key, Notice::Stored(run.tickets.clone())));
            }
        }
    }

    /// Whether some entry has been taken by none of these seats.
    pub fn has_entry_without(&self, seats: SeatSet) -> bool {
        self.runs.iter().any(|run| run.payload_bytes.is_some() && run.taken_by.and(seats).is_empty())
    }

    pub fn give_up_all_but(&mut self, open: &FxHashSet<Key>) {
        for run in self.runs.iter_mut().filter(|run| run.is_needed && !open.contains(&run.key)) {
            run.is_needed = false;
            self.needed -= 1;
        }
    }

    /// Lets go of what is no longer needed. Returns whether that is all of the frame.
    pub fn retire(&mut self, stream: &mut Stream, notices: &mut Vec<(Key, Notice)>) -> bool {
        if self.needed > 0 {
            return false;
        }
        self.appends = Appends::default();
        if !self.awaited.is_empty() {
            return false;
        }
        for seat in 0..stream.seats.len() {
            self.report_missed(seat, stream, notices);
        }
        stream.frames -= 1;
        true
    }

    fn report_missed(&self, seat: usize, stream: &Stream, notices: &mut Vec<(Key, Notice)>) {
        for run in &self.runs {
            if !run.taken_by.contains(seat) && !run.is_needed && run.payload_bytes.is_some() {
                let entries = run.tickets.end.0 - run.tickets.start.0;
                notices.push((run.key, Notice::Missed(stream.seats[seat].node.clone(), entries)));
            }
        }
    }
}
