//! Writing one generation: put each entry into its write set's [stream](super::streams), and confirm in order.
//!
//! An entry is confirmed when Qa seats have synced it and every earlier ticket is confirmed. A barrier
//! is a ticket without an entry, so "stored" and "still the owner" are one mechanism.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use probe::Bug;
use smallvec::SmallVec;

use super::streams::{Pace, Parcel, StreamId};
use super::{Env, Health};
use crate::log::{LogEvent, Ticket};
use crate::prefetch::{prefetch, prefetch_back, prefetch_end, rewind_if_empty};
use crate::protocol::Hold;
use crate::{
    AppendTime, Entry, EntryId, EntryRef, Epoch, Extent, Key, LedgerId, OpenGeneration, Payload, Position,
    Replication, RollCallId, Seat, SeatSet, ShardId, Time,
};

/// Confirmed ends that have waited this long leave with the shard's next entry, and after twice as long they go alone.
const ANNOUNCE_AFTER: Duration = Duration::from_millis(200);

/// Even an hour is years once it has been doubled so often.
const DOUBLINGS_MAX: usize = 16;

/// What an entry of this size counts for among the unconfirmed bytes. Keeping any entry takes some hundreds of
/// bytes, so without a least weight a flood of empty messages would take fifty times the lane's bound.
pub fn unconfirmed_weight(bytes: usize) -> usize {
    bytes.max(64)
}

#[derive(Debug)]
struct Pending {
    /// `None` for a barrier.
    entry: Option<Entry>,
    /// It has an ack quorum, and waits only for earlier tickets or for a roll.
    is_stored: bool,
}

#[derive(Debug, Default)]
struct Ledger {
    next_entry: EntryId,
    confirmed_end: Extent,
    is_unannounced: bool,
}

#[derive(Debug, Default)]
pub(super) struct Writer {
    key: Key,
    epoch: Epoch,
    generation: OpenGeneration,
    replication: Replication,
    /// One for each write set.
    streams: SmallVec<[StreamId; 2]>,
    /// For each seat, the connection that has been told of the generation, and holds the shard.
    greeted: Vec<Option<u64>>,
    /// [`Nodes::link_changes`](super::Nodes::link_changes) when that was last brought up to date.
    link_changes: Option<u64>,
    /// The seats that may lack confirmed entries. Only closing the generation lets them fetch those.
    with_holes: SeatSet,
    /// The seats that have signed another roll call, so that only a new generation can use them.
    barred: SeatSet,
    /// Some ticket has had an ack quorum in this generation.
    has_begun: bool,
    /// Unconfirmed tickets, from `first_pending` on. The lane bounds their bytes.
    pending: VecDeque<Pending>,
    first_pending: Ticket,
    pending_bytes: usize,
    /// No ticket from here on has been sent in this generation.
    unsent: Ticket,
    /// No ticket from here on has left this process.
    never_sent: Ticket,
    /// What the entries that leave now are dated. It stands still while the clock is behind it.
    time: AppendTime,
    /// By ID, up to the highest that has been written. A shard gives its IDs out from 0, and uses them again.
    ledgers: Vec<Ledger>,
    unannounced: Vec<LedgerId>,
    confirmed: Extent,
    /// The part of that which is the generation's own [contents](crate::contents). The topics hear nothing of it.
    contents: Extent,
    /// The confirmed notes of trims among them.
    trims: Vec<Bytes>,
    /// The contents without those, confirmed or not, and how many entries they are.
    whole_contents: Bytes,
    contents_parts: u64,
    announced_bytes: u64,
    /// When a tick first found confirmed ends that are still unannounced.
    unannounced_since: Option<Time>,
}

impl Writer {
    pub fn new(
        shard: ShardId,
        epoch: Epoch,
        generation: OpenGeneration,
        roll_call: RollCallId,
        env: &mut Env,
    ) -> Self {
        let replication = env.replication.for_seats(generation.seats.len());
        let key = generation.key(shard);
        let join = |write_set: SeatSet| {
            let seats = write_set.iter().filter_map(|seat| generation.seats[seat].clone()).collect();
            env.streams.join(key, seats, roll_call, &env.nodes)
        };
        let streams = replication.write_sets().map(join).collect();
        let greeted = vec![None; generation.seats.len()];
        Self { key, epoch, generation, replication, streams, greeted, ..Self::default() }
    }

    /// Must come before any other append of a new writer.
    pub fn describe(&mut self, contents: Payload, env: &Env) {
        for part in self.take_contents(contents, u64::MAX, env) {
            self.append(LedgerId::CONTENTS, part);
        }
    }

    /// Returns the entries that the contents become.
    fn take_contents(&mut self, contents: Payload, parts_max: u64, env: &Env) -> Vec<Payload> {
        let wanted = contents.bytes.len().div_ceil(env.tuning.long_history_bytes) as u64;
        self.whole_contents = contents.bytes.clone();
        let parts = crate::contents::split(contents, wanted.min(parts_max) as usize);
        self.contents_parts = parts.len() as u64;
        parts
    }

    /// Moves to the next generation, where what is unconfirmed keeps its tickets but is written afresh.
    pub fn roll_to(
        &mut self,
        generation: OpenGeneration,
        roll_call: RollCallId,
        contents: Payload,
        env: &mut Env,
    ) {
        assert!(generation.id > self.generation.id, "a roll opens a later generation");
        self.leave(env);
        let mut old =
            std::mem::replace(self, Self::new(self.key.shard, self.epoch, generation, roll_call, env));
        // The new contents go first. They take the tickets of the old ones, or else the last that were confirmed.
        let unconfirmed = old.contents_parts.saturating_sub(old.contents.entries);
        old.pending.drain(..unconfirmed as usize);
        let tickets = old.first_pending.0 + unconfirmed;
        let parts = self.take_contents(contents, tickets, env);
        old.first_pending = Ticket(tickets - self.contents_parts);
        self.first_pending = old.first_pending;
        self.unsent = old.first_pending;
        self.never_sent = old.never_sent;
        self.time = old.time;
        for part in parts {
            self.append(LedgerId::CONTENTS, part);
        }
        for pending in old.pending {
            probe::reached("roll: rewrote an unconfirmed ticket");
            match pending.entry {
                Some(entry) => self.append(entry.ledger, entry.payload),
                None => self.push(None),
            };
        }
    }

    /// Nothing more of this generation is to be sent.
    pub fn leave(&mut self, env: &mut Env) {
        self.let_go(env);
        env.streams.leave(self.key, &std::mem::take(&mut self.streams));
    }

    #[inline]
    pub fn append(&mut self, ledger: LedgerId, payload: Payload) -> Ticket {
        if self.ledgers.len() <= slot(ledger) {
            self.ledgers.resize_with(slot(ledger) + 1, Ledger::default);
        }
        let next_entry = &mut self.ledgers[slot(ledger)].next_entry;
        let id = std::mem::replace(next_entry, *next_entry + 1);
        self.pending_bytes += unconfirmed_weight(payload.bytes.len());
        self.push(Some(Entry { ledger, id, payload }))
    }

    pub fn barrier(&mut self) -> Ticket {
        let end = self.end();
        let is_reported =
            |last: &Pending| last.entry.as_ref().is_none_or(|entry| entry.ledger != LedgerId::CONTENTS);
        if self.never_sent < end && self.pending.back().is_some_and(is_reported) {
            return Ticket(end.0 - 1);
        }
        self.push(None)
    }

    #[inline]
    fn push(&mut self, entry: Option<Entry>) -> Ticket {
        let ticket = self.end();
        let is_stored = entry.is_none() && probe::planted(Bug::NoBarrier);
        self.pending.push_back(Pending { entry, is_stored });
        ticket
    }

    /// Hands the new tickets to their streams. Now and then it also *announces* the new confirmed ends, so that a
    /// recovery need look only at the entries above them.
    #[inline]
    pub fn flush(&mut self, env: &mut Env) {
        if self.link_changes != Some(env.nodes.link_changes()) {
            self.greet(env);
        }
        if self.unsent < self.end() {
            self.send_unsent(env);
        }
        if self.must_announce(2 * ANNOUNCE_AFTER, env) {
            let confirmed_ends = self.take_unannounced();
            self.send_to_all(Ticket::default()..Ticket::default(), &confirmed_ends, Pace::Usual, env);
        }
    }

    /// Tells each new connection to a seat of the generation and of its owner. A seat that is fenced will say so.
    fn greet(&mut self, env: &mut Env) {
        self.link_changes = Some(env.nodes.link_changes());
        let mut has_news = false;
        for seat in 0..self.greeted.len() {
            let connection =
                self.generation.seats[seat].as_ref().and_then(|seat| env.nodes.connection_to(seat));
            if std::mem::replace(&mut self.greeted[seat], connection) != connection && connection.is_some() {
                self.send_hold(seat, true, env);
                has_news = true;
            }
        }
        if has_news {
            self.send_to_all(Ticket::default()..Ticket::default(), &[], Pace::FirstNews, env);
        }
    }

    /// Has the seats no longer take the lane's heartbeats for this shard's, until the next flush.
    pub fn let_go(&mut self, env: &mut Env) {
        self.link_changes = None;
        for seat in 0..self.greeted.len() {
            if self.greeted[seat].take().is_some() && !probe::planted(Bug::HoldNeverEnds) {
                self.send_hold(seat, false, env);
            }
        }
    }

    fn send_hold(&self, seat: usize, is_held: bool, env: &mut Env) {
        let Some(place) = &self.generation.seats[seat] else { return };
        if let Some(node) = env.nodes.address(&place.node).filter(|node| node.occupies(place)) {
            node.outgoing.holds.push(Hold { key: self.key, epoch: self.epoch, is_held });
        }
    }

    fn send_unsent(&mut self, env: &mut Env) {
        self.time = self.time.max(AppendTime(env.now.latest().0));
        self.unsent = self.unsent.max(self.first_pending);
        self.never_sent = self.end();
        while self.unsent < self.never_sent {
            let start = self.unsent;
            if let Some(entry) = &self.pending[self.index_of(start)].entry {
                self.send_run(self.replication.write_set_number(entry.ledger, entry.id), env);
            } else {
                // An ack quorum within any one write set passes a barrier.
                self.unsent.0 += 1;
                let pace = if self.has_begun { Pace::Usual } else { Pace::FirstNews };
                self.send_to_all(start..self.unsent, &[], pace, env);
            }
        }
    }

    /// Sends the next entries, for as long as they are of this write set.
    fn send_run(&mut self, write_set: usize, env: &mut Env) {
        let has_ride = self.streams.len() == 1 && self.must_announce(ANNOUNCE_AFTER, env);
        let confirmed_ends = &if has_ride { self.take_unannounced() } else { Vec::new() };
        let start = self.unsent;
        let mut entries = SmallVec::<[EntryRef; 4]>::new();
        let mut bytes = 0;
        let bytes_max = env.tuning.append_bytes.min(env.streams.frame_bytes);
        let first = self.index_of(start);
        for entry in self.pending.range_mut(first..).map_while(|pending| pending.entry.as_mut()) {
            let is_elsewhere = self.replication.write_set_number(entry.ledger, entry.id) != write_set;
            if is_elsewhere || (bytes >= bytes_max && !entries.is_empty()) {
                break;
            }
            entry.payload.time = self.time;
            bytes += entry.payload.bytes.len();
            entries.push(entry.to_ref());
        }
        self.unsent.0 += entries.len() as u64;
        let tickets = start..self.unsent;
        let parcel = Parcel { key: self.key, tickets, entries: &entries, confirmed_ends, pace: Pace::Usual };
        env.streams.push(self.streams[write_set], parcel, env.tuning.frame_bytes);
    }

    /// Sends an append without entries to as few write sets as reach every seat.
    fn send_to_all(
        &self,
        tickets: Range<Ticket>,
        confirmed_ends: &[(LedgerId, Extent)],
        pace: Pace,
        env: &mut Env,
    ) {
        for &stream in self.streams.iter().step_by(self.replication.write_quorum()) {
            let parcel =
                Parcel { key: self.key, tickets: tickets.clone(), entries: &[], confirmed_ends, pace };
            env.streams.push(stream, parcel, env.tuning.frame_bytes);
        }
    }

    #[inline]
    fn must_announce(&self, patience: Duration, env: &Env) -> bool {
        self.unannounced_since.is_some_and(|since| since + patience <= env.now.time)
            || self.confirmed.bytes - self.announced_bytes >= env.tuning.announce_bytes
    }

    fn take_unannounced(&mut self) -> Vec<(LedgerId, Extent)> {
        self.unannounced_since = None;
        self.announced_bytes = self.confirmed.bytes;
        let end_of = |id: LedgerId| {
            let ledger = &mut self.ledgers[slot(id)];
            ledger.is_unannounced = false;
            (id, ledger.confirmed_end)
        };
        self.unannounced.drain(..).map(end_of).collect()
    }

    fn seat_of(&self, node: &str) -> SeatSet {
        let is_there = |seat: &Option<Seat>| seat.as_ref().is_some_and(|seat| seat.node == node);
        self.generation.seats.iter().position(is_there).into_iter().collect()
    }

    /// An ack quorum has synced these tickets.
    #[inline]
    pub fn on_stored(&mut self, tickets: Range<Ticket>) {
        self.has_begun = true;
        for index in self.index_of(tickets.start)..self.index_of(tickets.end) {
            self.pending[index].is_stored = true;
        }
    }

    pub fn on_missed(&mut self, node: &str) {
        self.with_holes = self.with_holes.or(self.seat_of(node));
    }

    pub fn has_holes(&self) -> bool {
        !self.with_holes.is_empty() || self.generation.seats.contains(&None)
    }

    pub fn on_barred(&mut self, node: &str) {
        self.barred = self.barred.or(self.seat_of(node));
    }

    /// Reports every ticket that has become confirmed.
    pub fn confirm(&mut self, events: &mut Vec<LogEvent>) {
        while self.pending.front().is_some_and(|pending| pending.is_stored) {
            let ticket = self.first_pending;
            self.first_pending.0 += 1;
            let Some(Entry { ledger, id, payload }) =
                self.pending.pop_front().and_then(|pending| pending.entry)
            else {
                events.push(LogEvent::Passed(ticket));
                continue;
            };
            let state = &mut self.ledgers[slot(ledger)];
            assert_eq!(state.confirmed_end.entries, id, "entries are confirmed in order");
            state.confirmed_end.push(&payload);
            if !std::mem::replace(&mut state.is_unannounced, true) {
                self.unannounced.push(ledger);
            }
            self.confirmed.push(&payload);
            self.pending_bytes -= unconfirmed_weight(payload.bytes.len());
            let position = Position { generation: self.generation.id, entry: id };
            if ledger == LedgerId::CONTENTS {
                self.contents.push(&payload);
                self.trims.extend((id >= self.contents_parts).then_some(payload.bytes));
            } else {
                events.push(LogEvent::Confirmed { ticket, ledger, position, payload });
            }
        }
        rewind_if_empty(&mut self.pending);
    }

    fn is_quorum(&self, write_set: SeatSet, seats: SeatSet) -> bool {
        write_set.and(seats).len() >= self.replication.ack_quorum()
    }

    /// Starts the wait of new confirmed ends. Returns whether a flush would announce some, or send new tickets.
    pub fn tick(&mut self, env: &Env) -> bool {
        if !self.unannounced.is_empty() {
            self.unannounced_since.get_or_insert(env.now.time);
        }
        self.must_announce(2 * ANNOUNCE_AFTER, env) || self.never_sent < self.end()
    }

    /// Whether everything is confirmed and announced.
    pub fn is_quiet(&self) -> bool {
        self.pending.is_empty() && self.unannounced.is_empty()
    }

    fn seat_health(&self, seat: usize, env: &Env) -> Health {
        let occupied = |place: &Seat| env.nodes.get(&place.node).filter(|node| node.occupies(place));
        let node =
            self.generation.seats[seat].as_ref().and_then(occupied).filter(|_| !self.barred.contains(seat));
        node.map_or(Health::Down, |node| node.health(env.now.time))
    }

    /// The sum of the seats' healths in the worst write set, by which a roll is judged. A seat that has missed
    /// entries scores one less, so that a new generation on the same nodes counts as better.
    pub fn health(&self, env: &Env) -> usize {
        let of = |seat| {
            (self.seat_health(seat, env) as usize).saturating_sub(self.can_be_mended(seat, env).into())
        };
        self.replication.write_sets().map(|set| set.iter().map(of).sum()).min().unwrap_or(0)
    }

    /// Whether a seat has missed entries, and would not go on missing them in a new generation.
    fn can_be_mended(&self, seat: usize, env: &Env) -> bool {
        let node = || env.nodes.get(&self.generation.seats[seat].as_ref()?.node);
        self.with_holes.contains(seat)
            && !node().is_some_and(|node| node.is_left_out(env.now.time))
            && (self.seat_health(seat, env) != Health::Full || env.is_out_of_room())
    }

    /// Whether the process that got some seat is silent, out of reach or gone, so that a recovery might have to wait.
    pub fn has_absent_seat(&self, env: &Env) -> bool {
        let is_absent = |seat: &Seat| {
            env.nodes.get(&seat.node).is_none_or(|node| !node.occupies(seat) || node.is_silent())
        };
        self.generation.seats.iter().flatten().any(is_absent)
    }

    /// Whether it spends the reserve of a node that a new generation would do without.
    pub fn spends_a_reserve(&self, env: &Env) -> bool {
        (0..self.replication.seats()).any(|seat| self.seat_health(seat, env) == Health::Full)
            && !env.seats_full_nodes()
    }

    /// Whether every write set has an ack quorum of seats at least this healthy.
    pub fn has_quorums_of(&self, health: Health, env: &Env) -> bool {
        let seats =
            (0..self.replication.seats()).filter(|&seat| self.seat_health(seat, env) >= health).collect();
        self.replication.write_sets().all(|set| self.is_quorum(set, seats))
    }

    /// Where each ledger ends if the generation is closed now.
    pub fn confirmed_ends(&self) -> BTreeMap<LedgerId, Extent> {
        let written = (0..).zip(&self.ledgers).filter(|(_, ledger)| ledger.confirmed_end.entries > 0);
        written.map(|(slot, ledger)| (LedgerId(u32::wrapping_sub(slot, 1)), ledger.confirmed_end)).collect()
    }

    #[inline]
    pub fn prefetch_queues(&self) {
        prefetch(self.pending.as_slices().0.as_ptr());
        prefetch_back(&self.pending);
        prefetch_end(&self.unannounced);
        // The state ledger, and all the topics of a small shard.
        prefetch(self.ledgers.as_ptr().cast::<[Ledger; 6]>());
    }

    #[inline]
    pub fn prefetch_ledger(&self, ledger: Option<LedgerId>) {
        const ENTRIES_PREFETCHED: usize = 16;
        let prefetch_ledger = |ledger: LedgerId| prefetch(self.ledgers.as_ptr().wrapping_add(slot(ledger)));
        if let Some(ledger) = ledger {
            return prefetch_ledger(ledger);
        }
        for entry in self.pending.iter().take(ENTRIES_PREFETCHED).filter_map(|pending| pending.entry.as_ref())
        {
            prefetch_ledger(entry.ledger);
            crate::prefetch::prefetch_message(&entry.payload.bytes);
        }
    }

    pub fn key(&self) -> Key {
        self.key
    }

    pub fn generation(&self) -> &OpenGeneration {
        &self.generation
    }

    /// All the ledgers together, but for the contents, which alone are no reason to roll.
    pub fn confirmed(&self) -> Extent {
        Extent {
            entries: self.confirmed.entries - self.contents.entries,
            bytes: self.confirmed.bytes - self.contents.bytes,
        }
    }

    /// Whether the generation's first tickets, which are its contents, are confirmed.
    pub fn is_described(&self) -> bool {
        self.contents.entries >= self.contents_parts
    }

    /// The generation's contents, confirmed or not, and the notes of trims that are confirmed.
    pub fn contents(&self) -> (&Bytes, &[Bytes]) {
        (&self.whole_contents, &self.trims)
    }

    /// How many times as large and as old as usual the generation may grow, because of the history before it.
    pub fn stretch(&self, env: &Env) -> u32 {
        1 << (self.contents().0.len() / env.tuning.long_history_bytes).min(DOUBLINGS_MAX)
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
        for ledger in &self.ledgers {
            confirmed.entries += ledger.confirmed_end.entries;
            confirmed.bytes += ledger.confirmed_end.bytes;
            unconfirmed += ledger.next_entry - ledger.confirmed_end.entries;
            news += usize::from(ledger.is_unannounced);
        }
        assert_eq!(self.confirmed, confirmed, "the generation's extent is the sum of its confirmed ends");
        assert_eq!(unconfirmed, entries().count() as u64, "every entry above a confirmed end is pending");
        assert_eq!(self.unannounced.len(), news, "every new confirmed end is listed once");
        assert!(self.unsent <= self.end());
    }

    fn end(&self) -> Ticket {
        Ticket(self.first_pending.0 + self.pending.len() as u64)
    }

    fn index_of(&self, ticket: Ticket) -> usize {
        ticket.0.saturating_sub(self.first_pending.0).min(self.pending.len() as u64) as usize
    }
}

/// A ledger's place in [`Writer::ledgers`]. The contents, which have the highest ID, go first.
#[inline]
fn slot(ledger: LedgerId) -> usize {
    ledger.0.wrapping_add(1) as usize
}
