//! What a witness makes of the time before a shard was watched.

use std::time::Duration;

use ledger::witness::{ConnectionId, Witness};
use ledger::{Epoch, ShardId, Time};

const OWNER: ConnectionId = ConnectionId(1);
const WATCHER: ConnectionId = ConnectionId(2);
const SHARD: ShardId = ShardId(9);

/// A witness with a clock.
#[derive(Default)]
struct Rig {
    witness: Witness,
    now: Time,
}

impl Rig {
    /// Lets time pass in steps of 100 ms, and returns how many reports accuse somebody meanwhile.
    fn accusations_in(&mut self, millis: u64) -> usize {
        let mut count = 0;
        for _ in 0..millis / 100 {
            self.now = self.now + Duration::from_millis(100);
            self.witness.advance(self.now, true);
            self.witness.report(|_, suspicions| count += suspicions.len());
        }
        count
    }
}

#[test]
fn an_owner_that_died_just_before_the_watch_began_is_reported_and_one_that_left_long_ago_is_not() {
    for (millis_ago, accusations) in [(400, 1), (500, 0)] {
        let mut rig = Rig::default();
        rig.witness.heard(OWNER, SHARD, Epoch(1));
        rig.witness.closed(OWNER);
        rig.accusations_in(millis_ago);
        rig.witness.watch(WATCHER, vec![SHARD]);
        assert_eq!(rig.accusations_in(100), accusations, "{millis_ago} ms ago");
    }
}

#[test]
fn a_second_watcher_does_not_start_the_silence_afresh() {
    let mut rig = Rig::default();
    rig.witness.watch(WATCHER, vec![SHARD]);
    assert_eq!(rig.accusations_in(300), 0);
    rig.witness.watch(ConnectionId(3), vec![SHARD]);
    assert_eq!(rig.accusations_in(100), 2);
}

#[test]
fn a_witness_asks_to_be_woken_only_for_its_next_report() {
    let mut rig = Rig::default();
    assert_eq!(rig.witness.deadline(), Time::NEVER);
    rig.witness.watch(WATCHER, vec![SHARD]);
    rig.accusations_in(100);
    let next_report = rig.now + Duration::from_millis(50);
    rig.witness.watch(ConnectionId(3), vec![SHARD]);
    assert_eq!(rig.witness.deadline(), next_report);
}
