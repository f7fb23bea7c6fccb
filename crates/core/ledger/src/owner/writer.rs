//! Writing one generation: send each entry to its write set, and confirm in order.
//!
//! An entry is confirmed when Qa seats have synced it and every earlier ticket is confirmed. A barrier
//! is a ticket without an entry, so "stored" and "still the owner" are one mechanism.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use probe::Bug;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Env, Health, Node};
use crate::log::{LogEvent, Ticket};
use crate::protocol::{Heading, Refusal};
use crate::{
    AppendTime, Entry, EntryId, EntryRef, Epoch, Extent, LedgerId, OpenGeneration, Payload, Position,
    Replication, RollCallId, Seat, SeatSet, ShardId, Time,
};

/// What an entry of this size counts for among the unconfirmed bytes. Keeping any entry takes some hundreds of
/// bytes, so without a least weight a flood of empty messages would take fifty times the lane's bound.
pub fn unconfirmed_weight(bytes: usize) -> usize {
    bytes.max(64)
}

#[derive(Debug)]
struct Pending {
    /// `None` for a barrier.
    entry: Option<Entry>,
    write_set: SeatSet,
    taken_by: SeatSet,
}

#[derive(Debug, Default)]
struct Ledger {
    next_entry: EntryId,
    confirmed_end: Extent,
    is_unannounced: bool,
}

#[derive(Debug, Default)]
struct SeatProgress {
    /// The node's connection on which everything before `unsent` went out.
    connection: u64,
    unsent: Ticket,
    /// Each append that awaits its reply, and when it left. Inline, since each pointer here is a miss of the cache.
    unanswered: SmallVec<[(Range<Ticket>, Time); 2]>,
    /// It may lack confirmed entries. Only closing the generation lets it fetch them.
    has_holes: bool,
    /// It refused entries, and gets no more before the next heartbeat.
    resting: bool,
    /// It has taken an append, and so needs no more proof that it may.
    has_begun: bool,
    /// It has signed another roll call, so only a new generation can use it.
    is_barred: bool,
}

#[derive(Debug, Default)]
pub(super) struct Writer {
    shard: ShardId,
    epoch: Epoch,
    generation: OpenGeneration,
    /// The one under which the generation was opened.
    roll_call: RollCallId,
    replication: Replication,
    progress: SmallVec<[SeatProgress; 3]>,
    /// [`Nodes::welcomes`](super::Nodes::welcomes) at the last flush.
    welcomes: u64,
    /// Unconfirmed tickets, from `first_pending` on. The lane bounds their bytes.
    pending: VecDeque<Pending>,
    first_pending: Ticket,
    pending_bytes: usize,
    /// No ticket from here on has left this process.
    never_sent: Ticket,
    /// What the entries that leave now are dated. It stands still while the clock is behind it.
    time: AppendTime,
    ledgers: FxHashMap<LedgerId, Ledger>,
    unannounced: Vec<LedgerId>,
    confirmed: Extent,
    announced_bytes: u64,
    heartbeat_due: bool,
}

impl Writer {
    pub fn new(
        shard: ShardId,
        epoch: Epoch,
        generation: OpenGeneration,
        roll_call: RollCallId,
        replication: Replication,
    ) -> Self {
        let replication = replication.for_seats(generation.seats.len());
        let progress = generation.seats.iter().map(|_| SeatProgress::default()).collect();
        Self {
            shard,
            epoch,
            generation,
            roll_call,
            replication,
            progress,
            heartbeat_due: true,
            ..Self::default()
        }
    }

    /// Moves to the next generation, where what is unconfirmed keeps its tickets but is written afresh.
    pub fn roll_to(&mut self, generation: OpenGeneration, roll_call: RollCallId) {
        assert!(generation.id > self.generation.id, "a roll opens a later generation");
        let old = std::mem::replace(
            self,
            Self::new(self.shard, self.epoch, generation, roll_call, self.replication),
        );
        self.first_pending = old.first_pending;
        self.never_sent = old.never_sent;
        self.time = old.time;
        for progress in &mut self.progress {
            progress.unsent = old.first_pending;
        }
        for pending in old.pending {
            probe::reached("roll: rewrote an unconfirmed ticket");
            match pending.entry {
                Some(entry) => self.append(entry.ledger, Payload { time: AppendTime::NONE, ..entry.payload }),
                None => self.push(None, self.replication.all_seats()),
            };
        }
    }

    pub fn append(&mut self, ledger: LedgerId, payload: Payload) -> Ticket {
        let next_entry = &mut self.ledgers.entry(ledger).or_default().next_entry;
        let id = std::mem::replace(next_entry, *next_entry + 1);
        self.pending_bytes += unconfirmed_weight(payload.bytes.len());
        self.push(Some(Entry { ledger, id, payload }), self.replication.write_set(ledger, id))
    }

    pub fn barrier(&mut self) -> Ticket {
        let end = self.end();
        if self.never_sent < end && !self.pending.is_empty() {
            return Ticket(end.0 - 1);
        }
        self.push(None, self.replication.all_seats())
    }

    fn push(&mut self, entry: Option<Entry>, write_set: SeatSet) -> Ticket {
        assert!(write_set.len() >= self.replication.ack_quorum(), "a ticket can be confirmed");
        let ticket = self.end();
        let taken_by =
            if entry.is_none() && probe::planted(Bug::NoBarrier) { write_set } else { SeatSet::EMPTY };
        self.pending.push_back(Pending { entry, write_set, taken_by });
        ticket
    }

    /// Queues what each connected seat has not been sent. With each heartbeat, and after every so many bytes, it
    /// also *announces* the new confirmed ends, so that a recovery need look only at the entries above them.
    pub fn flush(&mut self, env: &mut Env) {
        self.time = self.time.max(AppendTime(env.now.wall.0));
        let announce =
            self.heartbeat_due || self.confirmed.bytes - self.announced_bytes >= env.tuning.announce_bytes;
        let has_new_link = std::mem::replace(&mut self.welcomes, env.nodes.welcomes()) != self.welcomes;
        // Most flushes follow an ack or a reply. A seat that is resting is woken by a heartbeat.
        if !announce && !has_new_link && self.never_sent == self.end() {
            return;
        }
        let confirmed_ends = if announce { self.take_unannounced() } else { Vec::new() };
        for seat in 0..self.progress.len() {
            let Some(place) = &self.generation.seats[seat] else { continue };
            let Some(node) = env.nodes.address(&place.node).filter(|node| node.occupies(place)) else {
                continue;
            };
            if self.progress[seat].connection != node.connection() {
                self.progress[seat].connection = node.connection();
                self.send_again(seat);
            }
            self.send_unsent(seat, node, env.tuning.append_bytes, env.now.time);
            if announce {
                let heading = self.heading(seat, Ticket::default()..Ticket::default());
                node.append(&heading, self.generation.key(self.shard), &[], &confirmed_ends);
            }
        }
        self.never_sent = self.end();
    }

    fn send_unsent(&mut self, seat: usize, node: &mut Node, bytes_max: usize, now: Time) {
        let end = self.end();
        if self.progress[seat].resting {
            return;
        }
        if self.progress[seat].unsent < self.first_pending {
            self.progress[seat].unsent = self.first_pending;
            self.progress[seat].has_holes = true;
        }
        while self.progress[seat].unsent < end {
            let start = self.progress[seat].unsent;
            let mut heading = self.heading(seat, start..start);
            let mut entries = SmallVec::<[EntryRef; 4]>::new();
            let mut bytes = 0;
            let mut wanted = false;
            let first = self.index_of(start);
            for pending in self.pending.range_mut(first..) {
                heading.tickets.end.0 += 1;
                if let Some(entry) = &mut pending.entry
                    && entry.payload.time == AppendTime::NONE
                {
                    entry.payload.time = self.time;
                }
                if pending.write_set.without(pending.taken_by).contains(seat) {
                    wanted = true;
                    bytes += pending.entry.as_ref().map_or(0, |entry| entry.payload.bytes.len());
                    entries.extend(pending.entry.as_ref().map(Entry::to_ref));
                }
                if bytes >= bytes_max {
                    break;
                }
            }
            self.progress[seat].unsent = heading.tickets.end;
            if wanted {
                self.progress[seat].unanswered.push((heading.tickets.clone(), now));
                node.append(&heading, self.generation.key(self.shard), &entries, &[]);
            }
        }
    }

    /// Forgets what is on its way to the seat.
    fn send_again(&mut self, seat: usize) {
        let progress = &mut self.progress[seat];
        progress.has_holes |=
            progress.unanswered.drain(..).any(|(tickets, _)| tickets.start < self.first_pending);
        progress.unsent = progress.unsent.min(self.first_pending);
    }

    fn heading(&self, seat: usize, tickets: Range<Ticket>) -> Heading {
        let roll_call = (!self.progress[seat].has_begun).then_some(self.roll_call);
        Heading { epoch: self.epoch, roll_call, tickets }
    }

    fn take_unannounced(&mut self) -> Vec<(LedgerId, Extent)> {
        self.heartbeat_due = false;
        self.announced_bytes = self.confirmed.bytes;
        let end_of = |id| {
            let ledger = self.ledgers.get_mut(&id).expect("a ledger with a confirmed end exists");
            ledger.is_unannounced = false;
            (id, ledger.confirmed_end)
        };
        self.unannounced.drain(..).map(end_of).collect()
    }

    pub fn seat_of(&self, node: &str) -> Option<usize> {
        self.generation.seats.iter().position(|seat| seat.as_ref().is_some_and(|seat| seat.node == node))
    }

    /// The seat has synced its share of these tickets.
    pub fn on_taken(&mut self, seat: usize, tickets: Range<Ticket>) {
        let SeatProgress { unanswered, has_begun, is_barred, .. } = &mut self.progress[seat];
        *has_begun = true;
        *is_barred = false;
        if let Some(index) = unanswered.iter().position(|(sent, _)| *sent == tickets) {
            unanswered.remove(index);
        }
        let end = self.index_of(tickets.end);
        let start = self.index_of(tickets.start).min(end);
        for pending in self.pending.range_mut(start..end) {
            if pending.write_set.contains(seat) {
                pending.taken_by.insert(seat);
            }
        }
    }

    pub fn on_refused(&mut self, seat: usize, refusal: Refusal) {
        self.send_again(seat);
        self.progress[seat].resting = true;
        self.progress[seat].is_barred = refusal == Refusal::OtherRollCall;
    }

    /// Reports every ticket that has become confirmed.
    pub fn confirm(&mut self, events: &mut Vec<LogEvent>) {
        while self.pending.front().is_some_and(|pending| self.has_quorum(pending)) {
            let ticket = self.first_pending;
            self.first_pending.0 += 1;
            let Some(Entry { ledger, id, payload }) =
                self.pending.pop_front().and_then(|pending| pending.entry)
            else {
                events.push(LogEvent::Passed(ticket));
                continue;
            };
            let state = self.ledgers.get_mut(&ledger).expect("an entry's ledger exists");
            assert_eq!(state.confirmed_end.entries, id, "entries are confirmed in order");
            state.confirmed_end.push(&payload);
            if !std::mem::replace(&mut state.is_unannounced, true) {
                self.unannounced.push(ledger);
            }
            self.confirmed.push(&payload);
            self.pending_bytes -= unconfirmed_weight(payload.bytes.len());
            let position = Position { generation: self.generation.id, entry: id };
            events.push(LogEvent::Confirmed { ticket, ledger, position, payload });
        }
    }

    fn has_quorum(&self, pending: &Pending) -> bool {
        match pending.entry {
            Some(_) => pending.taken_by.len() >= self.replication.ack_quorum(),
            None => self.replication.passes_barrier(pending.taken_by),
        }
    }

    fn is_quorum(&self, write_set: SeatSet, seats: SeatSet) -> bool {
        write_set.and(seats).len() >= self.replication.ack_quorum()
    }

    /// Asks for a heartbeat, and notices the seats that keep appends waiting. Those are not sent again: a connection
    /// loses nothing without closing, and a repeat would only lengthen the queue of a disk that is behind.
    pub fn tick(&mut self, env: &mut Env) {
        self.heartbeat_due = true;
        for seat in 0..self.progress.len() {
            self.progress[seat].resting = false;
            let Some(&(_, sent)) = self.progress[seat].unanswered.first() else { continue };
            let Some(place) = &self.generation.seats[seat] else { continue };
            if env.now.time - sent >= env.timeouts.slow() && self.seat_health(seat, env) != Health::Down {
                env.nodes.mark_slow(&place.node, env.now.time);
            }
        }
    }

    fn seat_health(&self, seat: usize, env: &Env) -> Health {
        let occupied = |place: &Seat| env.nodes.get(&place.node).filter(|node| node.occupies(place));
        let node = self.generation.seats[seat]
            .as_ref()
            .and_then(occupied)
            .filter(|_| !self.progress[seat].is_barred);
        node.map_or(Health::Down, |node| node.health(env.now.time))
    }

    /// The sum of the seats' healths in the worst write set, by which a roll is judged. A seat that has missed
    /// entries scores one less, so that a new generation on the same nodes counts as better.
    pub fn health(&self, env: &Env) -> usize {
        let of = |seat| {
            (self.seat_health(seat, env) as usize).saturating_sub(self.progress[seat].has_holes.into())
        };
        self.replication.write_sets().map(|set| set.iter().map(of).sum()).min().unwrap_or(0)
    }

    /// Whether the process that got some seat is out of reach or gone, so that a recovery might have to wait.
    pub fn has_absent_seat(&self, env: &Env) -> bool {
        let is_absent = |seat: &Seat| !env.nodes.get(&seat.node).is_some_and(|node| node.occupies(seat));
        self.generation.seats.iter().flatten().any(is_absent)
    }

    /// Whether every write set has an ack quorum of seats at least this healthy.
    pub fn has_quorums_of(&self, health: Health, env: &Env) -> bool {
        let seats = (0..self.progress.len()).filter(|&seat| self.seat_health(seat, env) >= health).collect();
        self.replication.write_sets().all(|set| self.is_quorum(set, seats))
    }

    /// Where each ledger ends if the generation is closed now.
    pub fn confirmed_ends(&self) -> BTreeMap<LedgerId, Extent> {
        let written = self.ledgers.iter().filter(|(_, ledger)| ledger.confirmed_end.entries > 0);
        written.map(|(&id, ledger)| (id, ledger.confirmed_end)).collect()
    }

    pub fn generation(&self) -> &OpenGeneration {
        &self.generation
    }

    /// All the ledgers together.
    pub fn confirmed(&self) -> Extent {
        self.confirmed
    }

    pub fn pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    pub fn oldest_pending(&self) -> Option<Ticket> {
        (!self.pending.is_empty()).then_some(self.first_pending)
    }

    /// Panics if a total that is kept by hand differs from what it counts.
    pub fn check_invariants(&self) {
        let entries = || self.pending.iter().filter_map(|pending| pending.entry.as_ref());
        assert_eq!(
            self.pending_bytes,
            entries().map(|entry| unconfirmed_weight(entry.payload.bytes.len())).sum::<usize>()
        );
        let mut confirmed = Extent::default();
        let mut unconfirmed = 0;
        let mut news = 0;
        for ledger in self.ledgers.values() {
            confirmed.entries += ledger.confirmed_end.entries;
            confirmed.bytes += ledger.confirmed_end.bytes;
            unconfirmed += ledger.next_entry - ledger.confirmed_end.entries;
            news += usize::from(ledger.is_unannounced);
        }
        assert_eq!(self.confirmed, confirmed, "the generation's extent is the sum of its confirmed ends");
        assert_eq!(unconfirmed, entries().count() as u64, "every entry above a confirmed end is pending");
        assert_eq!(self.unannounced.len(), news, "every new confirmed end is listed once");
        assert!(self.progress.iter().all(|progress| progress.unsent <= self.end()));
    }

    fn end(&self) -> Ticket {
        Ticket(self.first_pending.0 + self.pending.len() as u64)
    }

    fn index_of(&self, ticket: Ticket) -> usize {
        ticket.0.saturating_sub(self.first_pending.0).min(self.pending.len() as u64) as usize
    }
}
