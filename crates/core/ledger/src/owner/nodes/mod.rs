//! The storage nodes as one thread sees them: who answers, how well, and what is queued for each.
//!
//! Health only steers placement and reads. No decision about what is stored depends on it.

mod jitter;
mod review;
mod shortage;
mod vitals;

use std::collections::VecDeque;
use std::time::Duration;

use indexmap::IndexMap;
use probe::Bug;
use rustc_hash::FxBuildHasher;

use self::jitter::Jitter;
use self::shortage::Shortage;
use self::vitals::Vitals;
use super::window::Window;
use crate::protocol::{Class, Copy, Frame, Gather, Hold, Load, Room, Status, TailRead, Welcome};
use crate::racks::{Rack, Racks};
use crate::read_time::ReadTime;
use crate::{NodeName, Seat, ShardId, StorageRecord, StorageState, Time};

/// A node that is far behind stops reading for seconds, and goes on saying so. A silent one gets half of this.
const STOPPED_AFTER: Duration = crate::LEASE;

/// How well a storage node can take new entries. Placement adds the numbers up to compare sets of seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// It cannot take entries.
    Down = 0,
    /// Only its reserve of space is left, which is kept for acks and takeovers.
    Full = 1,
    /// Sick, but fit to make up a quorum. A draining node counts as that for the seats that it still has.
    Poor = 2,
    /// It is connected, prompt and has room.
    Good = 3,
}

/// Requests that leave with the next frames.
#[derive(Debug, Default)]
pub struct Outgoing {
    /// They are dropped if the connection closes first.
    pub frames: Vec<Frame>,
    /// The size of their entries.
    appended_bytes: u64,
    /// They are dropped with the connection too.
    pub holds: Vec<Hold>,
    /// From the takeovers that are recovering a generation with a seat here.
    pub fences: Vec<TailRead>,
    /// Recovered entries that need another copy, each lot with its number among the parts of that copy.
    pub copies: Vec<(u64, Copy)>,
    /// For the [`Class::Tail`] connection.
    pub tail_reads: Vec<Gather>,
    /// For the [`Class::Backlog`] connection.
    pub backlog_reads: Vec<Gather>,
}

/// One storage node, as one lane knows it.
#[derive(Debug)]
pub struct Node {
    /// As the watch on the metadata store last showed it.
    pub record: StorageRecord,
    /// Add to it only after `Nodes::address`, or the next flush will not send it.
    pub outgoing: Outgoing,
    is_addressed: bool,
    /// How many of this thread's open seats are here.
    pub seats: u32,
    /// The disk and the run that answer on the write connection, while there is one.
    occupant: Option<Seat>,
    /// Numbers write connections. What was sent on an earlier one may never have arrived.
    connection: u64,
    status: Status,
    vitals: Vitals,
    is_ping_due: bool,
    /// It is not in the lane's [circle](super::circle).
    pub(super) is_outside: bool,
    /// What it has last been told on this connection.
    pub(super) told_load: Load,
    /// About when it became an active member, as this lane heard it.
    pub(super) joined_at: Time,
    pub(super) window: Window,
    /// When it was last not sent a frame, because it could not keep up.
    pub(super) left_out_at: Option<Time>,
    /// When it last said itself that its disk is behind.
    behind_at: Option<Time>,
    /// By class: when each read that it has not answered was asked, oldest first.
    reads_out: [VecDeque<Time>; 3],
    /// By class: when a read last ended.
    read_ended_at: [Option<Time>; 3],
    read_times: [ReadTime; 3],
    /// The size of the part of a copy that each shard has on its way here, and when that stops counting.
    copies_out: Vec<(ShardId, usize, Time)>,
}

/// How often a node has become an active member, or the lane has taken other shared nodes, and about when that last was.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Joins {
    pub count: u64,
    pub last_at: Time,
}

/// Every storage node that has a record, connected or not.
#[derive(Debug, Default)]
pub struct Nodes {
    /// Sorted, so that walks do not depend on the order of the news.
    by_name: IndexMap<NodeName, Node, FxBuildHasher>,
    /// Those that may have outgoing requests. A flush visits these few, however many nodes there are.
    addressed: Vec<NodeName>,
    racks: Racks,
    connected: usize,
    link_changes: u64,
    record_changes: u64,
    joins: Joins,
    changed: bool,
    shortage: Shortage,
    jitter: Jitter,
    reviewed_at: Option<Time>,
    /// Counts the reviews, and so picks the idle node that is pinged.
    reviews: usize,
    /// Whether any node may have a ping due.
    has_pings_due: bool,
}

impl Outgoing {
    /// The size of the entries in it.
    pub fn payload_bytes(&self) -> u64 {
        self.appended_bytes
            + self.copies.iter().map(|(_, copy)| crate::payload_bytes(&copy.entries)).sum::<u64>()
    }

    /// Whether there is nothing to send to the node.
    pub fn is_empty(&self) -> bool {
        let no_reads = self.tail_reads.is_empty() && self.backlog_reads.is_empty();
        let no_recovery = self.fences.is_empty() && self.copies.is_empty();
        self.frames.is_empty() && self.holds.is_empty() && no_recovery && no_reads
    }
}

impl Node {
    /// The disk and the run that answer on the write connection, or `None` while there is no connection.
    pub fn occupant(&self) -> Option<&Seat> {
        self.occupant.as_ref()
    }

    /// A number that rises with each write connection. When it changes, what was unanswered must be sent again.
    pub fn connection(&self) -> u64 {
        self.connection
    }

    /// Its space as it last reported it, which may be some seconds ago.
    pub fn status(&self) -> Status {
        self.status
    }

    /// How long a sync of its journal takes, as it last reported it.
    pub fn sync_time(&self) -> Duration {
        self.vitals.sync
    }

    /// The time that its disk and its link add to a write beyond its distance, as far as this lane can tell.
    pub fn wait(&self, now: Time) -> Duration {
        self.vitals.wait(now).total()
    }

    /// The least round trip to its rack.
    pub(super) fn distance(&self) -> Duration {
        self.vitals.distance
    }

    /// Whether it has a connection, but has stopped answering pings, or most likely has.
    pub fn is_silent(&self) -> bool {
        self.vitals.is_silent()
    }

    /// Whether it is silent itself, and not only suspected for its rack's sake.
    pub(super) fn ignores_pings(&self, now: Time) -> bool {
        self.vitals.ignores_pings(now)
    }

    /// Whether its wait is longer than its syncs explain.
    pub(super) fn has_queue(&self, now: Time) -> bool {
        self.vitals.has_queue(now)
    }

    /// Whether its queue, however long, is the fault of a shortage.
    pub(super) fn is_excused(&self) -> bool {
        self.vitals.is_excused
    }

    /// Whether it has said anything so recently that it cannot be silent.
    pub(super) fn has_just_spoken(&self, now: Time) -> bool {
        self.vitals.has_just_spoken(now)
    }

    /// Whether it has been [much slower than its peers](crate::gauge) of late.
    pub fn is_sick(&self, now: Time) -> bool {
        self.vitals.gauge.is_sick(now)
    }

    /// It has answered its oldest ping, and said how long its syncs take.
    pub fn ponged(&mut self, sync: Duration, now: Time) {
        self.vitals.on_pong(sync, now);
    }

    /// Something has come from it.
    pub fn heard(&mut self, now: Time) {
        self.vitals.on_heard(now);
    }

    /// An append has waited this long for its answer, so far.
    pub(super) fn note_wait(&mut self, waited: Duration) {
        self.vitals.waited = self.vitals.waited.max(waited);
    }

    /// For how long its oldest unanswered append had waited at the last tick.
    pub(super) fn waited(&self) -> Duration {
        self.vitals.waited
    }

    fn is_linked(&self) -> bool {
        self.occupant.is_some()
    }

    fn is_in_use(&self) -> bool {
        self.seats > 0 || self.has_reads_out()
    }

    pub(super) fn is_draining(&self) -> bool {
        self.record.state == StorageState::Draining
    }

    /// How well it takes new entries.
    pub fn health(&self, now: Time) -> Health {
        let Some(occupant) = &self.occupant else { return Health::Down };
        let lost = self.record.state == StorageState::Lost && self.record.disk == occupant.disk;
        if lost || self.status.room == Room::None {
            Health::Down
        } else if self.status.room == Room::Reserve {
            Health::Full
        } else if self.is_draining() || self.is_sick(now) {
            Health::Poor
        } else {
            Health::Good
        }
    }

    /// How promptly it is likely to answer a read.
    pub(super) fn read_health(&self, now: Time) -> Health {
        match self.occupant {
            None => Health::Down,
            Some(_) if self.is_sick(now) => Health::Poor,
            Some(_) => Health::Good,
        }
    }

    /// Whether it has answered no frame for so long that nobody should wait for it.
    pub(super) fn has_stopped(&self, now: Time) -> bool {
        self.window.stalled_for(now) >= if self.is_silent() { STOPPED_AFTER / 2 } else { STOPPED_AFTER }
    }

    /// Whether it has lately been left out of frames, and so would most likely miss entries of a new generation too.
    pub fn is_left_out(&self, now: Time) -> bool {
        self.left_out_at.is_some_and(|at| now - at < crate::LEASE)
    }

    pub(super) fn send_frame(&mut self, frame: Frame, payload_bytes: u64) {
        self.outgoing.appended_bytes += payload_bytes;
        self.outgoing.frames.push(frame);
    }

    pub(super) fn ask(&mut self, read: Gather, class: Class, now: Time) {
        self.reads_out[class as usize].push_back(now);
        match class {
            Class::Backlog => self.outgoing.backlog_reads.push(read),
            Class::Tail | Class::Write => self.outgoing.tail_reads.push(read),
        }
    }

    /// This many reads of the class were answered, or were lost with their connection.
    pub fn reads_ended(&mut self, class: Class, count: usize, now: Time) {
        self.read_ended_at[class as usize] = Some(now);
        let out = &mut self.reads_out[class as usize];
        for asked in out.drain(..count.min(out.len())) {
            self.read_times[class as usize].note(now - asked, now);
        }
    }

    /// Whether any read of any class awaits its answer.
    pub fn has_reads_out(&self) -> bool {
        self.reads_out.iter().any(|out| !out.is_empty())
    }

    /// For how long its oldest unanswered read of the class has waited.
    pub(super) fn read_delay(&self, class: Class, now: Time) -> Duration {
        self.reads_out[class as usize].front().map_or(Duration::ZERO, |&asked| now - asked)
    }

    /// How long a read of the class is likely to take.
    pub(super) fn read_time(&self, class: Class, now: Time) -> Duration {
        self.read_times[class as usize].expected(now).max(self.read_delay(class, now) / 4)
    }

    /// Whether it has answered a read of the class `within` this time.
    pub(super) fn is_answering(&self, class: Class, within: Duration, now: Time) -> bool {
        self.read_ended_at[class as usize].is_some_and(|at| now - at < within)
    }

    pub(super) fn send_copy(&mut self, part: u64, copy: Copy, bytes: usize, lapses_at: Time) {
        self.copies_out.push((copy.fence.shard, bytes, lapses_at));
        self.outgoing.copies.push((part, copy));
    }

    /// It has synced a part of this shard's copy.
    pub fn copy_ended(&mut self, shard: ShardId) {
        self.copies_out.retain(|&(of, ..)| of != shard);
    }

    /// What other shards' copies have on their way here. This shard's own part, if it has one, is given up.
    pub(super) fn copy_bytes_beside(&mut self, shard: ShardId, now: Time) -> usize {
        self.copies_out.retain(|&(of, _, lapses_at)| of != shard && now < lapses_at);
        self.copies_out.iter().map(|&(_, bytes, _)| bytes).sum()
    }

    /// Whether the very process that got `seat` is the one connected.
    pub(super) fn occupies(&self, seat: &Seat) -> bool {
        self.occupant.as_ref().is_some_and(|occupant| {
            occupant.disk == seat.disk
                && (occupant.incarnation == seat.incarnation || probe::planted(Bug::RestartDoesNotFence))
        })
    }
}

impl Nodes {
    /// `None` if the node has no record.
    pub fn get(&self, name: &str) -> Option<&Node> {
        self.by_name.get(name)
    }

    /// `None` if the node has no record.
    pub fn get_mut(&mut self, name: &str) -> Option<&mut Node> {
        self.by_name.get_mut(name)
    }

    /// Returns the node, and notes that the next flush must send whatever is queued for it.
    pub(super) fn address(&mut self, name: &NodeName) -> Option<&mut Node> {
        let node = self.by_name.get_mut(name)?;
        if !std::mem::replace(&mut node.is_addressed, true) {
            self.addressed.push(name.clone());
        }
        Some(node)
    }

    /// Takes what is queued for each node.
    pub fn send_outgoing(&mut self, mut send: impl FnMut(&NodeName, &Node, Outgoing)) {
        for name in self.addressed.drain(..) {
            let Some(node) = self.by_name.get_mut(&name) else { continue };
            node.is_addressed = false;
            if !node.outgoing.is_empty() {
                let outgoing = std::mem::take(&mut node.outgoing);
                send(&name, node, outgoing);
            }
        }
    }

    /// All the nodes, sorted by name.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&NodeName, &Node)> {
        self.by_name.iter()
    }

    /// All the nodes, sorted by name.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&NodeName, &mut Node)> {
        self.by_name.iter_mut()
    }

    /// The racks that their records name.
    pub fn racks(&self) -> &Racks {
        &self.racks
    }

    pub(super) fn rack_of(&self, name: &str) -> Rack<'_> {
        self.get(name)?.record.rack.as_ref()
    }

    /// How many have a write connection that has been welcomed.
    pub fn connected(&self) -> usize {
        self.connected
    }

    /// Rises whenever a write connection is welcomed or closes. Until then, no seat needs anything sent again.
    pub(super) fn link_changes(&self) -> u64 {
        self.link_changes
    }

    /// Rises with each of those, and whenever a node's record changes.
    pub(super) fn comings_and_goings(&self) -> u64 {
        self.link_changes + self.record_changes
    }

    pub(super) fn joins(&self) -> Joins {
        self.joins
    }

    /// Has each shard roll once, a while after the last such call.
    pub(super) fn note_join(&mut self) {
        self.joins = Joins { count: self.joins.count + 1, last_at: self.reviewed_at.unwrap_or_default() };
    }

    /// The [connection](Node::connection) to the very process that got `seat`, if there is one.
    pub(super) fn connection_to(&self, seat: &Seat) -> Option<u64> {
        self.get(&seat.node).filter(|node| node.occupies(seat)).map(Node::connection)
    }

    /// Whether anything has changed that a shard might act on, since the last call.
    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    /// Takes a node's record from the watch. `None` forgets the node.
    pub fn set_record(&mut self, name: NodeName, record: Option<StorageRecord>) {
        self.changed = true;
        self.record_changes += 1;
        let takes_seats = |it: &StorageRecord| it.state == StorageState::Active && it.standing.is_member;
        let mut joined_at = self.get(&name).map(|it| it.joined_at).unwrap_or_default();
        if record.as_ref().is_some_and(takes_seats)
            && !self.get(&name).is_some_and(|it| takes_seats(&it.record))
        {
            self.note_join();
            joined_at = self.joins.last_at;
        }
        match (record, self.by_name.get_mut(&name)) {
            (Some(record), Some(node)) => {
                if node.record.incarnation != record.incarnation {
                    node.vitals.gauge = Vitals::default().gauge;
                }
                (node.record, node.joined_at) = (record, joined_at);
            }
            (Some(record), None) => {
                let node = Node {
                    record,
                    outgoing: Outgoing::default(),
                    is_addressed: false,
                    seats: 0,
                    occupant: None,
                    connection: 0,
                    status: Status::default(),
                    vitals: Vitals::default(),
                    is_ping_due: false,
                    is_outside: false,
                    told_load: Load::default(),
                    joined_at,
                    window: Window::default(),
                    left_out_at: None,
                    behind_at: None,
                    reads_out: Default::default(),
                    read_ended_at: Default::default(),
                    read_times: Default::default(),
                    copies_out: Vec::new(),
                };
                self.by_name.insert_sorted(name, node);
            }
            (None, _) => {
                self.disconnected(&name);
                self.by_name.shift_remove(&name);
            }
        }
        self.racks = Racks::of(self.by_name.values().map(|node| &node.record));
    }

    /// The node has accepted a new write connection.
    pub fn welcomed(&mut self, welcome: Welcome) {
        let connection = self.link_changes + 1;
        self.change(&welcome.seat.node.clone(), |node| {
            node.connection = connection;
            node.status = welcome.status;
            node.occupant = Some(welcome.seat);
        });
    }

    /// The node's write connection has closed. It is [`Health::Down`] until it is welcomed again.
    pub fn disconnected(&mut self, name: &str) {
        self.change(name, |node| {
            node.occupant = None;
            node.vitals.on_disconnected();
            node.window = Window::default();
            node.told_load = Load::default();
            // They were addressed to that incarnation, and must not reach the next one.
            node.outgoing.frames.clear();
            node.outgoing.holds.clear();
            node.outgoing.appended_bytes = 0;
            node.reads_out = Default::default();
            node.copies_out.clear();
        });
    }

    /// Takes a node's report of its space.
    pub fn set_status(&mut self, name: &str, status: Status) {
        if let Some(node) = self.by_name.get_mut(name) {
            self.changed |= node.status.room != status.room;
            node.status = status;
        }
    }

    /// Has placement and reads avoid the node until it has kept up for a while.
    pub fn mark_slow(&mut self, name: &str, now: Time) {
        if let Some(node) = self.by_name.get_mut(name) {
            self.changed |= !node.is_sick(now);
            node.vitals.gauge.condemn(now);
        }
    }

    /// The round trip to the nearest node that answers. If even that is long, the fault is the lane's own.
    ///
    /// Every rack counts as if it were the nearest, or a lane whose own region has lost its storage would pass for slow.
    pub fn shortest_trip(&self, now: Time) -> Duration {
        // A node that this lane has never reached, such as a forgotten one, has no distance, and is not near for that.
        let measured = self.by_name.values().filter(|node| !node.vitals.distance.is_zero());
        let nearest = measured.min_by_key(|node| node.vitals.distance);
        let trip = |(_, node): (_, &Node)| {
            let is_apart = |it: &&Node| it.record.rack != node.record.rack;
            let nearest =
                nearest.filter(is_apart).filter(|_| !probe::planted(probe::Bug::DistanceIsSlowness));
            let further =
                nearest.map_or(Duration::ZERO, |it| node.vitals.distance.saturating_sub(it.vitals.distance));
            Some(node.vitals.fresh_trip(now)?.saturating_sub(further))
        };
        self.linked().filter_map(trip).min().unwrap_or_default()
    }

    /// Begins a new round of [`Node::note_wait`].
    pub(super) fn forget_waits(&mut self) {
        self.by_name.values_mut().for_each(|node| node.vitals.waited = Duration::ZERO);
    }

    fn linked(&self) -> impl Iterator<Item = (&NodeName, &Node)> {
        self.by_name.iter().filter(|(_, node)| node.is_linked())
    }

    /// The node says that it has stopped reading, because its disk is behind.
    pub fn mark_behind(&mut self, name: &str, now: Time) {
        if let Some(node) = self.by_name.get_mut(name) {
            node.behind_at = Some(now);
        }
    }

    /// How many have said so `within` this time. Unlike slowness, that cannot be the fault of this lane.
    pub fn behind(&self, within: Duration, now: Time) -> usize {
        self.by_name.values().filter(|node| node.behind_at.is_some_and(|at| now - at < within)).count()
    }

    fn change(&mut self, name: &str, change: impl FnOnce(&mut Node)) {
        if let Some(node) = self.by_name.get_mut(name) {
            self.connected -= usize::from(node.occupant.is_some());
            change(node);
            self.link_changes += 1;
            self.connected += usize::from(node.occupant.is_some());
            self.changed = true;
        }
    }
}
