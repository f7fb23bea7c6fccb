//! One frame holds the appends of many shards, and each of them is judged alone.

use ledger::log::Ticket;
use ledger::protocol::{Append, Appends, Refusal, Reply, Request};
use ledger::{Entry, Epoch, RollCallId};
use storage_engine::Key;

use crate::rig::{Rig, entries, key};

fn append(Key { shard, generation, tenure }: Key, entries: Vec<Entry>) -> Append {
    let (epoch, roll_call, tickets) = (Epoch(1), Some(RollCallId::NONE), Ticket(0)..Ticket(1));
    Append { epoch, roll_call, tickets, shard, generation, tenure, entries, confirmed_ends: vec![] }
}

#[test]
fn what_is_refused_of_a_frame_is_not_replayed_and_the_rest_is() {
    let [first, fenced, damaged, long] = [1, 2, 3, 4].map(|shard| key(shard, 1));
    let mut rig = Rig::new();
    rig.fence(fenced);
    let mut rotten = entries(damaged, 1, 0..2);
    rotten[1].payload.crc ^= 1;
    // The last is more than a batch of the journal holds.
    let appends = [
        append(first, entries(first, 1, 0..2)),
        append(fenced, entries(fenced, 1, 0..2)),
        append(damaged, rotten),
        append(long, entries(long, 1, 0..20)),
    ];
    rig.send(Request::Append { incarnation: rig.incarnation, appends: appends.into_iter().collect() });
    rig.settle();
    let mut outcomes = Vec::new();
    for reply in &rig.replies {
        let Reply::Appended(answers) = reply else { panic!("{reply:?}") };
        outcomes.extend(answers.iter().map(|answer| (answer.shard.0, answer.outcome)));
    }
    outcomes.sort_by_key(|&(shard, _)| shard);
    assert_eq!(outcomes, [(1, Ok(())), (2, Err(Refusal::Fenced)), (3, Err(Refusal::Damaged)), (4, Ok(()))]);

    let mut rig = rig.after_power_cut(1);
    let held = [first, fenced, damaged, long].map(|key| rig.fence(key).entries);
    assert_eq!(held, [entries(first, 1, 0..2), vec![], vec![], entries(long, 1, 0..20)]);
}

#[test]
fn nothing_is_taken_of_a_frame_that_ends_inside_an_append() {
    let (whole, cut) = (key(1, 1), key(2, 1));
    let mut bytes = Vec::new();
    for key in [whole, cut] {
        ledger::protocol::put(&append(key, entries(key, 1, 0..1)), &mut bytes);
    }
    bytes.pop();
    let appends: Appends = postcard::from_bytes(&postcard::to_stdvec(&bytes).unwrap()).unwrap();
    let mut rig = Rig::new();
    rig.send(Request::Append { incarnation: rig.incarnation, appends });
    rig.settle();
    assert!(matches!(rig.replies.drain(..).as_slice(), [Reply::Unwelcome(_)]));
    assert_eq!(rig.fence(whole).entries, []);
}
