//! The bytes that connections hold in one direction: frames that have not fully arrived, or output that the
//! client has not read.
//!
//! These can wait. While half of the budget is free, a connection is charged only for the bytes that it has. After
//! that it must reserve a whole frame before it goes on, and waits in line if its holder has no room. So unfinished
//! frames that have reserved nothing never fill more than half, and one of them can always be finished.
//!
//! A holder's large frames have an account of their own. The rule that protects one holder from another then also
//! protects its small frames from its large ones, and the other way round.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledger::Time;
use rustc_hash::FxHashMap;

use crate::{Account, Budget, Charge};

/// A frame of this size never waits for room.
pub const SMALL_BYTES: usize = 8 << 10;
/// What each connection may hold free of charge: a small frame, behind a queue that is no longer than one.
const FREE_BYTES: usize = 2 * SMALL_BYTES;
/// A frame or a queue of more than this is large. Stock clients' batches are smaller.
const LARGE_BYTES: usize = 512 << 10;

/// A holder, and whether the account is that of its large frames.
type Payer = (Arc<str>, bool);

#[derive(Debug)]
struct Connection {
    holder: Arc<str>,
    /// For ordinary frames, and for large ones.
    accounts: [Account; 2],
    charge: Charge,
    /// Which of them it is charged to.
    is_large: bool,
    /// When it began to be charged.
    since: Time,
    /// When it last moved any bytes, or was given room.
    moved_at: Time,
    is_waiting: bool,
}

impl Connection {
    fn account_for(&self, frame_bytes: usize) -> &Account {
        &self.accounts[usize::from(frame_bytes > LARGE_BYTES)]
    }

    fn fits(&self, bytes: usize) -> bool {
        let paid = if self.is_large == (bytes > LARGE_BYTES) { self.charge.amount() } else { 0 };
        bytes <= FREE_BYTES + paid + self.account_for(bytes).room()
    }
}

/// A connection's place in a line.
#[derive(Clone, Copy, Debug)]
struct Place {
    id: u64,
    bytes: usize,
    since: Time,
}

/// One budget of buffers. Connections are named by the driver's numbers, and unknown ones are ignored.
#[derive(Debug)]
pub struct Buffers {
    budget: Budget<Payer>,
    /// Half of the budget or more is free. Every delivery asks.
    is_quiet: bool,
    connections: FxHashMap<u64, Connection>,
    charged: BTreeSet<u64>,
    lines: BTreeMap<Payer, VecDeque<Place>>,
}

impl Buffers {
    /// The budget is raised to five of the largest frames if it is less. A holder that has filled half of it still has
    /// room for a quarter, which must be enough to finish a frame.
    pub fn new(limit: usize, frame_bytes_max: usize) -> Self {
        Self {
            budget: Budget::new(limit.max(5 * frame_bytes_max.max(2 * LARGE_BYTES))),
            is_quiet: true,
            connections: FxHashMap::default(),
            charged: BTreeSet::new(),
            lines: BTreeMap::new(),
        }
    }

    /// What all connections are charged.
    pub fn used(&self) -> usize {
        self.budget.used()
    }

    /// Whether so much is free that nobody needs to reserve anything.
    #[inline]
    pub fn is_quiet(&self) -> bool {
        self.is_quiet
    }

    /// Begins to account for a connection, or starts it afresh under another holder.
    pub fn open(&mut self, id: u64, holder: &Arc<str>) {
        self.close(id);
        let accounts = [false, true].map(|is_large| self.budget.account(&(Arc::clone(holder), is_large)));
        let (holder, charge, since) = (Arc::clone(holder), accounts[0].charge(0), Time::default());
        let connection = Connection {
            holder,
            accounts,
            charge,
            since,
            moved_at: since,
            is_large: false,
            is_waiting: false,
        };
        self.connections.insert(id, connection);
    }

    /// Refunds what a connection holds. Its place in line is dropped when that comes up.
    pub fn close(&mut self, id: u64) {
        self.hold(id, 0, 0, Time::default());
        self.connections.remove(&id);
    }

    /// How much a connection may hold without being charged more.
    #[inline]
    pub fn covered(&self, id: u64) -> usize {
        if self.charged.is_empty() {
            return FREE_BYTES;
        }
        FREE_BYTES + self.connections.get(&id).map_or(0, |connection| connection.charge.amount())
    }

    /// The account that a connection is charged to, if it is charged anything.
    pub fn account(&self, id: u64) -> Option<&Account> {
        let charge = &self.connections.get(&id)?.charge;
        (charge.amount() > 0).then(|| charge.account())
    }

    /// Charges a connection for exactly `bytes` of a frame or a queue of `whole`, whether or not there is room.
    #[inline]
    pub fn hold(&mut self, id: u64, bytes: usize, whole: usize, now: Time) {
        if bytes > FREE_BYTES || !self.charged.is_empty() {
            self.set_charge(id, bytes.saturating_sub(FREE_BYTES), whole, now);
        }
    }

    fn set_charge(&mut self, id: u64, amount: usize, whole: usize, now: Time) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        match (connection.charge.amount(), amount) {
            (0, 0) => return,
            (0, _) => {
                (connection.since, connection.moved_at) = (now, now);
                self.charged.insert(id);
            }
            (_, 0) => drop(self.charged.remove(&id)),
            _ => {}
        }
        connection.is_large = whole > LARGE_BYTES;
        connection.charge = connection.account_for(whole).charge(amount);
        self.is_quiet = self.budget.used() <= self.budget.limit() / 2;
    }

    /// Notes that a connection has sent or received some of what it holds.
    #[inline]
    pub fn moved(&mut self, id: u64, now: Time) {
        if self.charged.contains(&id) {
            self.connections.get_mut(&id).expect("closing it ends its charge").moved_at = now;
        }
    }

    /// Whether a connection could hold `bytes` in all, without overtaking any that waits for the same account.
    pub fn has_room(&self, id: u64, bytes: usize) -> bool {
        let Some(connection) = self.connections.get(&id) else { return true };
        let has_line = || self.lines.contains_key(&(Arc::clone(&connection.holder), bytes > LARGE_BYTES));
        bytes <= self.covered(id) || (connection.fits(bytes) && !has_line())
    }

    /// Sees to it that a connection may hold `bytes` in all. If it may not yet, it joins a line and this returns false.
    pub fn reserve(&mut self, id: u64, bytes: usize, now: Time) -> bool {
        if self.is_quiet || bytes <= self.covered(id) {
            return true;
        }
        if self.has_room(id, bytes) {
            self.hold(id, bytes, bytes, now);
            return true;
        }
        let connection = self.connections.get_mut(&id).expect("an unknown connection has room");
        if !std::mem::replace(&mut connection.is_waiting, true) {
            let line = self.lines.entry((Arc::clone(&connection.holder), bytes > LARGE_BYTES)).or_default();
            line.push_back(Place { id, bytes, since: now });
        }
        false
    }

    /// Every connection that is in a line.
    pub fn waiting(&self) -> impl Iterator<Item = u64> {
        self.lines.values().flatten().map(|place| place.id).filter(|id| self.connections.contains_key(id))
    }

    /// Takes out of the lines those that now have room, oldest line first, and reserves what they waited for.
    pub fn admit(&mut self, now: Time) -> Vec<u64> {
        let mut admitted = Vec::new();
        let mut lines: Vec<_> = std::mem::take(&mut self.lines).into_iter().collect();
        lines.sort_by_key(|(_, line)| line[0].since);
        for (payer, mut line) in lines {
            while let Some(&Place { id, bytes, .. }) = line.front() {
                if let Some(connection) = self.connections.get_mut(&id) {
                    if !connection.fits(bytes) {
                        self.lines.insert(payer, line);
                        break;
                    }
                    (connection.is_waiting, connection.moved_at) = (false, now);
                    if bytes > self.covered(id) {
                        self.hold(id, bytes, bytes, now);
                    }
                    admitted.push(id);
                }
                line.pop_front();
            }
        }
        admitted
    }

    /// Each connection that is charged, for how long it has been, and how long ago it last moved.
    pub fn ages(&self, now: Time) -> impl Iterator<Item = (u64, Duration, Duration)> {
        let connections = self.charged.iter().map(|id| (*id, &self.connections[id]));
        connections.map(move |(id, connection)| (id, now - connection.since, now - connection.moved_at))
    }

    /// The connections to close because they have moved nothing for `patience` while others wait. A line counts only
    /// against its own account and those that hold more, so a large holder cannot cost a small one anything.
    pub fn stalled(&self, now: Time, patience: Duration) -> Vec<u64> {
        let held_by = |line: &VecDeque<Place>| {
            line.iter()
                .find_map(|place| Some(self.connections.get(&place.id)?.account_for(place.bytes).held()))
        };
        let Some(neediest) = self.lines.values().filter_map(held_by).min() else { return Vec::new() };
        let still = self.ages(now).filter(|&(_, _, still_for)| still_for >= patience).map(|(id, ..)| id);
        still.filter(|id| self.connections[id].charge.account().held() >= neediest).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1_000_000;
    const STALL: Duration = Duration::from_secs(10);
    const START: Time = Time(0);

    /// Connections 0 to 99 are one holder's, and connection 100 is another's.
    fn buffers() -> Buffers {
        let mut buffers = Buffers::new(100 * MB, 10 * MB);
        (0..100).for_each(|id| buffers.open(id, &"large".into()));
        buffers.open(100, &"small".into());
        buffers
    }

    /// What a driver does when a whole frame arrives at once. Returns whether the connection need not wait.
    fn take(buffers: &mut Buffers, id: u64, bytes: usize) -> bool {
        buffers.reserve(id, bytes, START) && {
            buffers.hold(id, bytes, bytes, START);
            true
        }
    }

    #[test]
    fn a_holder_waits_in_order_for_its_own_share_and_another_does_not_wait() {
        let mut buffers = buffers();
        assert_eq!((0..99).filter(|&id| take(&mut buffers, id, 10 * MB)).count(), 7);
        assert!(take(&mut buffers, 100, 10 * MB));
        buffers.close(100);
        assert_eq!(buffers.admit(START), []);
        buffers.hold(0, 0, 0, START);
        buffers.close(8);
        assert!(!take(&mut buffers, 99, MB), "nobody overtakes a line");
        buffers.close(1);
        assert_eq!(buffers.admit(START), [7, 9]);
    }

    #[test]
    fn neither_size_of_frame_waits_for_the_other() {
        for (many, one) in [(2 * MB, LARGE_BYTES), (LARGE_BYTES, 2 * MB)] {
            let mut buffers = Buffers::new(40 * MB, 2 * MB);
            (0..=100).for_each(|id| buffers.open(id, &"only".into()));
            assert!((0..100).filter(|&id| !take(&mut buffers, id, many)).count() > 0);
            assert!(take(&mut buffers, 100, one));
        }
    }

    #[test]
    fn a_small_frame_passes_whatever_is_held() {
        let mut buffers = buffers();
        (0..50).for_each(|id| buffers.hold(id, 10 * MB, id as usize % 2 * MB, START));
        assert!(!take(&mut buffers, 98, LARGE_BYTES));
        assert!(take(&mut buffers, 99, SMALL_BYTES));
    }

    #[test]
    fn only_the_stalled_connections_of_the_holder_that_holds_most_are_closed() {
        let mut buffers = buffers();
        buffers.hold(100, 5 * MB, 5 * MB, START);
        (0..3).for_each(|id| buffers.hold(id, 23 * MB, 23 * MB, START));
        assert_eq!(buffers.stalled(START + STALL, STALL), [], "nobody needs the room");
        assert!(!take(&mut buffers, 3, 10 * MB));
        buffers.moved(1, START + STALL / 2);
        assert_eq!(buffers.stalled(START + STALL / 2, STALL), []);
        assert_eq!(buffers.stalled(START + STALL, STALL), [0, 2]);
    }

    #[test]
    fn frames_that_arrive_together_never_keep_one_another_from_finishing() {
        const FRAME: usize = 5 * MB;
        for (limit, holders, step) in
            [(0, 1, 256 << 10), (0, 2, 99_000), (0, 300, 256 << 10), (64 * MB, 7, 99_000)]
        {
            let mut buffers = Buffers::new(limit, FRAME);
            (0..300).for_each(|id| buffers.open(id, &(id % holders).to_string().into()));
            let mut received: BTreeMap<u64, usize> = (0..300).map(|id| (id, 0)).collect();
            while !received.is_empty() {
                let waiting: BTreeSet<_> = buffers.waiting().collect();
                assert!(waiting.len() < received.len(), "all wait, with {holders} holders");
                received.retain(|&id, bytes| {
                    if waiting.contains(&id) {
                        return true;
                    }
                    let most = if buffers.is_quiet() { FRAME } else { buffers.covered(id) };
                    *bytes = most.min(*bytes + step);
                    if buffers.covered(id) < FRAME || *bytes == FRAME {
                        buffers.hold(id, *bytes % FRAME, FRAME, START);
                    }
                    if *bytes < FRAME {
                        buffers.reserve(id, FRAME, START);
                    }
                    *bytes < FRAME
                });
                assert!(buffers.used() <= buffers.budget.limit());
                buffers.admit(START);
            }
        }
    }
}
