//! Failure detection. A storage node hears from every owner, so it tells the other brokers when one falls silent.
//!
//! A lane says which shards it [holds](Hold), and whatever it sends is then a sign of life for all of those. So a quiet
//! shard needs no heartbeat of its own, and one that a live lane has lost, or cannot write, is still reported.
//!
//! No promise rests on it: a false report costs a needless takeover and nothing more. Still, silence counts only
//! while the node itself was reading its sockets, or one that was frozen for a while would wake up and report every
//! owner.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::protocol::{Hold, Suspicion};
use crate::{Epoch, Key, ShardId, Time, Timeouts};

/// Names one connection to a storage node. Never reused within an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// The part of a storage node that notices failed owners, and reports them to the brokers that watch their shards.
#[derive(Debug, Default)]
pub struct Witness {
    timeouts: Timeouts,
    shards: FxHashMap<ShardId, Liveness>,
    watchers: BTreeMap<ConnectionId, Watcher>,
    /// The open connections that have held a shard.
    holders: FxHashMap<ConnectionId, Holder>,
    holders_ever: u64,
    /// The time that the witness has spent listening.
    listened: Time,
    last_look: Time,
    next_report: Time,
}

/// What has been heard from one shard's owner.
#[derive(Debug, Default)]
struct Liveness {
    epoch: Epoch,
    speaker: Speaker,
    /// When the owner last wrote, or its connection closed, on the clock of [`Witness::listened`].
    since: Time,
    /// The generation for which that connection holds the shard. Then `since` may lag behind the connection's last word.
    held: Option<Key>,
    /// Whether its last word was a fence or a copy, which come less often than heartbeats.
    is_recovering: bool,
    watchers: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Speaker {
    #[default]
    Unknown,
    Connected(ConnectionId),
    Closed,
}

#[derive(Debug)]
struct Holder {
    /// How many connections held a shard before this one did.
    number: u64,
    heard_at: Time,
}

#[derive(Debug, Default)]
struct Watcher {
    /// Sorted.
    shards: Vec<ShardId>,
    has_suspicions: bool,
}

impl Witness {
    /// A witness that has heard nothing yet.
    pub fn new(timeouts: Timeouts) -> Self {
        Self { timeouts, ..Self::default() }
    }

    /// Call it before anything else, whenever time has passed. A node that has stopped reading its sockets is not
    /// `listening`.
    pub fn advance(&mut self, now: Time, listening: bool) {
        if listening {
            // This is called at every report, so a step longer than a heartbeat means that the node was paused.
            self.listened = self.listened + (now - self.last_look).min(self.timeouts.heartbeat());
        }
        self.last_look = self.last_look.max(now);
    }

    /// Notes that anything has arrived on a connection.
    pub fn heard_from(&mut self, connection: ConnectionId) {
        if let Some(holder) = self.holders.get_mut(&connection) {
            holder.heard_at = self.listened;
        }
    }

    /// Notes a fence or a copy from the broker that claimed the shard at `epoch`.
    pub fn heard(&mut self, connection: ConnectionId, shard: ShardId, epoch: Epoch) {
        let liveness = self.shards.entry(shard).or_default();
        // A recovery's last requests may come after its generation has opened.
        if epoch > liveness.epoch || (epoch == liveness.epoch && liveness.held.is_none()) {
            liveness.hear(connection, epoch, None, self.listened);
            liveness.is_recovering = true;
        }
    }

    /// Begins or ends a connection's hold on a shard.
    pub fn hold(&mut self, connection: ConnectionId, Hold { key, epoch, is_held }: Hold) {
        let Holder { number, .. } = *self.holders.entry(connection).or_insert_with(|| {
            self.holders_ever += 1;
            Holder { number: self.holders_ever - 1, heard_at: self.listened }
        });
        let liveness = self.shards.entry(key.shard).or_default();
        // A connection that its lane has given up may still be read after the next one.
        let is_newer = |other| self.holders.get(&other).is_some_and(|other| other.number > number);
        let is_stale = matches!(liveness.speaker, Speaker::Connected(other) if is_newer(other));
        if epoch > liveness.epoch || (epoch == liveness.epoch && !is_stale) {
            liveness.hear(connection, epoch, is_held.then_some(key), self.listened);
        }
    }

    /// The connection that holds a shard, and the generation that it writes.
    pub fn holder(&self, shard: ShardId) -> Option<(ConnectionId, Key)> {
        self.shards.get(&shard)?.holder()
    }

    /// Passes each connection's last sign of life on to the shards that it holds.
    fn credit_holders(&mut self) {
        for liveness in self.shards.values_mut() {
            if let Some((connection, _)) = liveness.holder() {
                liveness.since = self.holders[&connection].heard_at;
            }
        }
    }

    /// Replaces the shards that `connection` watches.
    pub fn watch(&mut self, connection: ConnectionId, mut shards: Vec<ShardId>) {
        self.credit_holders();
        shards.sort_unstable();
        shards.dedup();
        let watched = self.watchers.get(&connection).map_or(&[][..], |watcher| &watcher.shards);
        let is_new = |shard: &ShardId| watched.binary_search(shard).is_err();
        for &shard in &shards {
            let liveness = self.shards.entry(shard).or_default();
            // A shard that nobody watched had no seat here, so its owner's silence until now means nothing.
            if liveness.watchers == 0
                && liveness.held.is_none()
                && !liveness.is_fresh(self.listened, self.timeouts)
            {
                liveness.speaker = Speaker::Unknown;
                liveness.is_recovering = false;
                liveness.since = self.listened;
            }
            liveness.watchers += 1;
            if liveness.speaker == Speaker::Closed && is_new(&shard) {
                self.next_report = self.last_look;
            }
        }
        let watcher = self.watchers.entry(connection).or_default();
        let earlier = std::mem::replace(&mut watcher.shards, shards);
        self.release(&earlier);
    }

    /// Ends the connection's watch, and has any owner that last wrote on it reported at once.
    pub fn closed(&mut self, connection: ConnectionId) {
        self.holders.remove(&connection);
        if let Some(watcher) = self.watchers.remove(&connection) {
            self.release(&watcher.shards);
        }
        for liveness in self.shards.values_mut() {
            if liveness.speaker == Speaker::Connected(connection) {
                liveness.speaker = Speaker::Closed;
                liveness.held = None;
                liveness.since = self.listened;
                self.next_report = self.last_look;
            }
        }
    }

    /// When [`Witness::report`] next has something to do.
    pub fn deadline(&self) -> Time {
        if self.watchers.is_empty() { Time::NEVER } else { self.next_report }
    }

    /// If a report is due, tells each watcher which of its shards' owners seem to have failed.
    pub fn report(&mut self, mut send: impl FnMut(ConnectionId, Vec<Suspicion>)) {
        if self.last_look < self.deadline() {
            return;
        }
        self.next_report = self.last_look + self.timeouts.report_interval();
        self.credit_holders();
        let suspect = |(&shard, owner): (_, &Liveness)| owner.suspicion(shard, self.listened, self.timeouts);
        let mut all: Vec<_> = self.shards.iter().filter_map(suspect).collect();
        all.sort_unstable_by_key(|suspicion| suspicion.shard);
        for (&connection, watcher) in &mut self.watchers {
            let is_watched = |suspicion: &&Suspicion| watcher.shards.binary_search(&suspicion.shard).is_ok();
            let suspicions: Vec<_> = all.iter().filter(is_watched).copied().collect();
            let had_suspicions = std::mem::replace(&mut watcher.has_suspicions, !suspicions.is_empty());
            if had_suspicions || watcher.has_suspicions {
                send(connection, suspicions);
            }
        }
    }

    fn release(&mut self, shards: &[ShardId]) {
        for shard in shards {
            self.shards.get_mut(shard).expect("a watched shard is known").watchers -= 1;
        }
    }
}

impl Liveness {
    fn hear(&mut self, connection: ConnectionId, epoch: Epoch, held: Option<Key>, since: Time) {
        *self = Self {
            epoch,
            speaker: Speaker::Connected(connection),
            since,
            held,
            is_recovering: false,
            ..*self
        };
    }

    fn holder(&self) -> Option<(ConnectionId, Key)> {
        let Speaker::Connected(connection) = self.speaker else { return None };
        Some((connection, self.held?))
    }

    fn is_fresh(&self, listened: Time, timeouts: Timeouts) -> bool {
        self.speaker != Speaker::Unknown && listened - self.since < timeouts.report_lifetime()
    }

    fn suspicion(&self, shard: ShardId, listened: Time, timeouts: Timeouts) -> Option<Suspicion> {
        let closed = self.speaker == Speaker::Closed;
        let elapsed = listened - self.since;
        let millis = u32::try_from(elapsed.as_millis()).unwrap_or(u32::MAX);
        let suspicion = Suspicion { shard, epoch: self.epoch, closed, millis };
        // A watcher that started after the claim cannot tell a recovery from an open generation.
        let limit = if self.is_recovering { 2 * timeouts.fence_interval() } else { timeouts.suspicion() };
        (self.watchers > 0 && (closed || elapsed >= limit)).then_some(suspicion)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const OWNER: ConnectionId = ConnectionId(1);
    const WATCHER: ConnectionId = ConnectionId(2);
    const SHARD: ShardId = ShardId(9);

    fn watching() -> Witness {
        let mut witness = Witness::default();
        witness.watch(WATCHER, vec![SHARD]);
        witness.hold(OWNER, hold(false));
        witness
    }

    /// The last report made while `steps` steps of `millis` each go by.
    fn pass(witness: &mut Witness, steps: u32, millis: u64, listening: bool) -> Option<Vec<Suspicion>> {
        let mut last = None;
        for _ in 0..steps {
            witness.advance(witness.last_look + Duration::from_millis(millis), listening);
            witness.report(|_, suspicions| last = Some(suspicions));
        }
        last
    }

    #[test]
    fn silence_is_reported_after_half_of_the_limit_and_withdrawn_once() {
        let mut witness = watching();
        assert_eq!(pass(&mut witness, 3, 100, true), None);
        let suspicion = Suspicion { shard: SHARD, epoch: Epoch(3), closed: false, millis: 400 };
        assert_eq!(pass(&mut witness, 1, 100, true), Some(vec![suspicion]));
        witness.heard(OWNER, SHARD, Epoch(3));
        assert_eq!(pass(&mut witness, 1, 100, true), Some(vec![]));
        assert_eq!(pass(&mut witness, 1, 100, true), None);
    }

    #[test]
    fn an_owner_that_recovers_is_reported_only_once_a_fence_is_missing() {
        let mut witness = watching();
        for _ in 0..3 {
            witness.heard(OWNER, SHARD, Epoch(3));
            assert_eq!(pass(&mut witness, 6, 100, true), None);
        }
        let suspicion = Suspicion { shard: SHARD, epoch: Epoch(3), closed: false, millis: 1000 };
        assert_eq!(pass(&mut witness, 4, 100, true), Some(vec![suspicion]));
    }

    fn hold(is_held: bool) -> Hold {
        Hold { key: Key { shard: SHARD, ..Key::default() }, epoch: Epoch(3), is_held }
    }

    /// Whether the owner is suspected after three seconds in which only this connection speaks.
    fn is_suspected_beside(witness: &mut Witness, speaker: ConnectionId) -> bool {
        let step = |_| {
            witness.heard_from(speaker);
            pass(witness, 1, 50, true)
        };
        (0..60).filter_map(step).collect::<Vec<_>>().pop().is_some_and(|last| !last.is_empty())
    }

    #[test]
    fn any_request_speaks_for_a_shard_for_as_long_as_its_connection_holds_it() {
        let mut witness = watching();
        assert!(is_suspected_beside(&mut witness, OWNER));
        witness.hold(OWNER, hold(true));
        assert!(!is_suspected_beside(&mut witness, OWNER));
        assert!(is_suspected_beside(&mut witness, WATCHER));
        witness.heard(OWNER, SHARD, Epoch(3));
        assert!(!is_suspected_beside(&mut witness, OWNER));
        witness.hold(OWNER, hold(false));
        assert!(is_suspected_beside(&mut witness, OWNER));
    }

    #[test]
    fn what_is_left_on_an_owners_old_connection_does_not_undo_its_new_hold() {
        let (mut witness, newer) = (watching(), ConnectionId(3));
        witness.hold(OWNER, hold(true));
        witness.hold(newer, hold(true));
        witness.hold(OWNER, hold(false));
        witness.closed(OWNER);
        assert!(!is_suspected_beside(&mut witness, newer));
    }

    #[test]
    fn a_close_is_reported_at_once() {
        let mut witness = watching();
        pass(&mut witness, 1, 100, true);
        witness.closed(OWNER);
        let suspicion = Suspicion { shard: SHARD, epoch: Epoch(3), closed: true, millis: 0 };
        assert_eq!(pass(&mut witness, 1, 0, true), Some(vec![suspicion]));
    }

    #[test]
    fn a_close_is_reported_at_once_to_a_watcher_that_comes_after_it() {
        let mut witness = watching();
        witness.closed(OWNER);
        pass(&mut witness, 1, 0, true);
        witness.watch(ConnectionId(3), vec![SHARD]);
        assert!(pass(&mut witness, 1, 0, true).is_some());
    }

    #[test]
    fn a_deposed_owner_does_not_vouch_for_its_successor() {
        let mut witness = watching();
        pass(&mut witness, 3, 100, true);
        witness.heard(ConnectionId(3), SHARD, Epoch(2));
        assert!(pass(&mut witness, 1, 100, true).is_some());
    }

    #[test]
    fn a_witness_that_was_frozen_or_deaf_accuses_nobody() {
        assert_eq!(pass(&mut watching(), 1, 20_000, true), None);
        assert_eq!(pass(&mut watching(), 200, 100, false), None);
    }

    #[test]
    fn silence_from_before_the_watch_does_not_count() {
        let mut witness = watching();
        witness.watch(WATCHER, vec![]);
        witness.closed(OWNER);
        pass(&mut witness, 50, 100, true);
        witness.watch(WATCHER, vec![SHARD]);
        assert_eq!(pass(&mut witness, 3, 100, true), None);
        assert!(pass(&mut witness, 1, 100, true).is_some());
    }
}
