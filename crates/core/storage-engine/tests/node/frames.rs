//! One frame holds the appends of many shards, and each of them is judged alone.

use ledger::Entry;
use ledger::protocol::{Append, Frame, Refusal, Reply, Request};
use storage_engine::{Key, Queue};

use crate::rig::{Rig, entries, key};

fn append(Key { shard, generation, tenure }: Key, entries: Vec<Entry>) -> Append {
    Append { shard, generation, tenure, entries, confirmed_ends: vec![] }
}

fn frame(appends: impl IntoIterator<Item = Append>) -> Frame {
    Frame { appends: appends.into_iter().collect(), ..Frame::default() }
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
    rig.send(Request::Append { incarnation: rig.incarnation, frame: frame(appends) });
    rig.settle();
    let [Reply::Appended(answer)] = &rig.replies[..] else { panic!("{:?}", rig.replies) };
    assert_eq!(answer.refused, [(fenced, Refusal::Fenced), (damaged, Refusal::Damaged)]);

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
    let frame = Frame { appends: bytes.into(), ..Frame::default() };
    let mut rig = Rig::new();
    rig.send(Request::Append { incarnation: rig.incarnation, frame });
    rig.settle();
    assert!(matches!(rig.replies.drain(..).as_slice(), [Reply::Unwelcome(_)]));
    assert_eq!(rig.fence(whole).entries, []);
}

#[test]
fn a_frame_with_entries_and_a_first_barrier_waits_for_the_journal_and_for_the_watermark() {
    for stuck in [Queue::Journal, Queue::Prompt] {
        let mut rig = Rig::new();
        let appends = [append(key(1, 1), entries(key(1, 1), 1, 0..1)), append(key(2, 1), vec![])];
        rig.send(Request::Append { incarnation: rig.incarnation, frame: frame(appends) });
        rig.settle_but(&[stuck]);
        assert_eq!(rig.replies, []);
        rig.settle();
        assert!(matches!(&rig.replies[..], [Reply::Appended(answer)] if answer.refused.is_empty()));
    }
}
