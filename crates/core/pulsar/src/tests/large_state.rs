//! Neither what a shard leaves unconfirmed nor what it does in one turn may grow with its state.

use ledger::log::LogEvent;
use ledger::{LedgerId, Payload};
use pulsar_wire::{SubType, Subscribe};
use records::Retention;
use topics::ClientId;

use super::rig::*;

const NAMES: u64 = 3_000;
const WINDOW_BYTES: usize = 8 << 10;

/// One topic with many names, each of which has sent a message and not read its receipt.
fn large() -> Rig {
    let mut rig = Rig::tuned(|tuning| {
        tuning.state_entry_bytes = 1 << 10;
        tuning.state_window_bytes = WINDOW_BYTES;
        tuning.load_steps_per_turn = 100;
    });
    rig.consume(B, subscribe(SubType::Shared), 0);
    (0..NAMES).for_each(|number| visit(&mut rig, number));
    rig.wait(100);
    rig
}

fn visit(rig: &mut Rig, number: u64) {
    let name = format!("program-{number}");
    rig.produce(A, producer(&name));
    rig.ask(A, send_with(&metadata(&name, 0), number));
    rig.disconnect(A);
}

fn unconfirmed_state_bytes(rig: &Rig) -> usize {
    let entries = rig.log.unconfirmed.iter().filter_map(|(_, entry)| entry.as_ref());
    entries.filter(|(ledger, _)| *ledger == LedgerId::STATE).map(|(_, payload)| payload.bytes.len()).sum()
}

/// Adds subscriptions until one of them, whose client is returned, begins a snapshot.
fn begin_snapshot(rig: &mut Rig) -> ClientId {
    let before = rig.shared.stats().snapshots;
    let begins = |&client: &ClientId| {
        rig.settle();
        let subscription = format!("{:200}", client.0);
        rig.tell(client, Subscribe { subscription, ..subscribe(SubType::Exclusive) });
        rig.shared.stats().snapshots > before
    };
    (100..).map(ClientId).find(begins).unwrap()
}

/// A new owner must recognise the resend of every name's message.
fn assert_nothing_is_forgotten(rig: &mut Rig) {
    rig.crash();
    let stored = rig.stored();
    (0..NAMES).for_each(|number| visit(rig, number));
    assert_eq!(rig.stored(), stored);
}

#[test]
fn a_snapshot_is_written_within_the_window_and_answers_only_when_it_is_whole() {
    let mut rig = large();
    let client = begin_snapshot(&mut rig);
    let before = rig.shared.stats().state_bytes;
    while unconfirmed_state_bytes(&rig) > 0 {
        assert!(unconfirmed_state_bytes(&rig) <= WINDOW_BYTES, "{}", unconfirmed_state_bytes(&rig));
        assert_eq!(rig.heard(client), []);
        rig.confirm_one();
    }
    assert!(rig.shared.stats().state_bytes - before > 10 * WINDOW_BYTES as u64);
    rig.settle();
    assert_eq!(rig.heard(client).len(), 1);
    assert_nothing_is_forgotten(&mut rig);
}

#[test]
fn what_changes_while_a_snapshot_is_written_is_kept_whether_or_not_it_had_been_copied() {
    let mut rig = large();
    let (first, last) = ("program-0".to_owned(), format!("program-{}", NAMES - 1));
    let producers = [(A, &first), (C, &last)];
    producers.iter().for_each(|(client, name)| _ = rig.produce(*client, producer(name)));
    begin_snapshot(&mut rig);
    let mut sent = Vec::new();
    for sequence_id in 1..20 {
        for (client, name) in producers {
            sent.push((client, send_with(&metadata(name, sequence_id), NAMES + sent.len() as u64)));
            rig.tell(client, sent.last().unwrap().1.clone());
            (0..2).for_each(|_| assert!(rig.confirm_one()));
        }
    }
    assert!(!rig.receipts(C).is_empty() && unconfirmed_state_bytes(&rig) > 0, "publishes do not wait for it");
    rig.wait(100);
    rig.wait(100);

    rig.crash();
    let stored = rig.stored();
    producers.iter().for_each(|(client, name)| _ = rig.produce(*client, producer(name)));
    sent.into_iter().for_each(|(client, frame)| _ = rig.ask(client, frame));
    assert_eq!(rig.stored(), stored);
    assert_nothing_is_forgotten(&mut rig);
}

/// The receipt waits until its entry's time is saved, and no commit can pass the snapshot.
#[test]
fn a_publish_under_a_time_to_live_waits_for_no_snapshot() {
    let mut rig = large();
    let retention = Retention { ttl_seconds: Some(3_600), ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig.produce(A, producer("steady"));
    begin_snapshot(&mut rig);
    rig.tell(A, send("steady", 0));
    while rig.receipts(A).is_empty() {
        assert!(rig.confirm_one());
    }
    assert!(unconfirmed_state_bytes(&rig) > 0, "the receipt waits for the whole snapshot");
}

/// Sends twice as much as the disks confirm, which is an entry every 100 ms, for two minutes. Returns the longest time
/// without a receipt.
fn longest_silence_millis_under_overload(ttl_seconds: Option<u64>) -> u64 {
    let mut rig = Rig::tuned(|tuning| tuning.snapshot_gap_bytes = 1 << 30);
    let retention = Retention { ttl_seconds, ..Retention::default() };
    rig.shared.policies.set_retention("public/default".into(), Some(retention));
    rig.produce(A, producer("steady"));
    let snapshots = rig.shared.stats().snapshots;
    let (mut silence, mut longest) = (0, 0);
    for step in 0..1_200 {
        rig.tell(A, send("steady", 2 * step));
        rig.tell(A, send("steady", 2 * step + 1));
        rig.tick(100);
        assert!(rig.confirm_one());
        silence = if rig.receipts(A).is_empty() { silence + 100 } else { 0 };
        longest = longest.max(silence);
    }
    assert_eq!(rig.shared.stats().snapshots, snapshots, "no snapshot has a part in it");
    longest
}

#[test]
fn receipts_keep_coming_while_the_disks_fall_behind() {
    assert!(longest_silence_millis_under_overload(None) < 1_000);
}

/// Each commit is confirmed only after the shard's whole queue, and the next begins only then.
#[test]
fn receipts_under_a_time_to_live_keep_coming_while_the_disks_fall_behind() {
    let longest = longest_silence_millis_under_overload(Some(3_600));
    assert!(longest < 10_000, "no receipt came for {longest} ms");
}

/// Otherwise every repeat of an attach that timed out behind a slow snapshot could begin the next one.
#[test]
fn a_slow_snapshot_is_not_followed_at_once_by_another() {
    let mut rig = large();
    let client = begin_snapshot(&mut rig);
    while rig.confirm_one() {
        rig.tick(100);
    }
    rig.disconnect(client);
    // So many generations cost a successor more than another snapshot would.
    let snapshots = rig.shared.stats().snapshots;
    for number in NAMES..NAMES + 200 {
        rig.roll();
        visit(&mut rig, number);
    }
    assert_eq!(rig.shared.stats().snapshots, snapshots);
    rig.wait(180_000);
    visit(&mut rig, NAMES + 200);
    assert_eq!(rig.shared.stats().snapshots, snapshots + 1, "it was only put off");
}

/// How many entries are confirmed before the attach that began a snapshot is answered, if so many more attaches come
/// with each. `None` if that is more than `entries_max`.
fn entries_until_answered(attaches_per_entry: u64, entries_max: u64) -> Option<u64> {
    let mut rig = large();
    let client = begin_snapshot(&mut rig);
    for entry in 1..=entries_max {
        for index in 0..attaches_per_entry {
            let other = ClientId(100_000 + entry * attaches_per_entry + index);
            let subscription = format!("{:200}", other.0);
            rig.tell(other, Subscribe { subscription, ..subscribe(SubType::Exclusive) });
        }
        rig.confirm_one();
        if !rig.heard(client).is_empty() {
            return Some(entry);
        }
    }
    None
}

/// All new changes are written before each slice of a snapshot, and nobody is answered until its last.
#[test]
fn an_attach_is_answered_although_later_changes_outrun_the_disks() {
    let quiet = entries_until_answered(0, 1_000).expect("a snapshot ends if nothing changes");
    assert!(entries_until_answered(6, 4 * quiet).is_some(), "later changes keep the attach waiting");
}

/// Otherwise it takes two trips to storage, which on slow disks can outlast a short operation timeout every time.
#[test]
fn an_attach_waits_for_no_earlier_commit() {
    let mut rig = Rig::new();
    rig.produce(A, producer("first"));
    rig.tell(B, producer("second"));
    rig.tell(C, producer("third"));
    (0..rig.log.unconfirmed.len()).for_each(|_| assert!(rig.confirm_one()));
    assert_eq!(rig.heard(B).len(), 1);
    assert!(!rig.heard(C).is_empty(), "it is not answered yet");
}

#[test]
fn commits_that_follow_each_other_are_bounded_and_any_prefix_of_them_loads() {
    let named = |number: u64| Subscribe { subscription: format!("s{number}"), ..subscribe(SubType::Shared) };
    for survivors in 0..=16 {
        let mut rig = Rig::new();
        rig.fill(1);
        rig.wait(100);
        (0..40).for_each(|number| rig.tell(topics::ClientId(100 + number), named(number)));
        assert_eq!(rig.log.unconfirmed.iter().filter(|(_, entry)| entry.is_some()).count(), 16);
        let mut left = 0..survivors;
        rig.take_over(|_| left.next().is_some());
        assert_eq!(rig.inspect().subscriptions.len(), survivors);
    }
}

#[test]
fn a_snapshot_that_its_owner_did_not_finish_counts_for_nothing() {
    let mut rig = large();
    begin_snapshot(&mut rig);
    (0..20).for_each(|_| assert!(rig.confirm_one()));
    rig.take_over(|_| true);
    visit(&mut rig, NAMES);
    assert_nothing_is_forgotten(&mut rig);
}

#[test]
fn a_large_state_is_loaded_over_many_turns_with_few_reads_at_a_time() {
    let mut rig = large();
    rig.claim(|_| true);
    while rig.answer_one() {
        assert!(rig.log.reads.len() <= 32);
    }
    let turns = std::iter::from_fn(|| rig.load_some().then_some(())).count();
    assert!(turns as u64 >= NAMES / 200, "{turns}");
    rig.settle();
    assert!(rig.topics.is_ready());
}

#[test]
fn names_that_expire_together_go_over_many_turns() {
    let mut rig = large();
    // The first look finds them absent.
    rig.wait(5_000);
    (0..1_000).for_each(|_| rig.wait(1));
    let mut before = rig.shared.stats().fingerprints_expired;
    for millis in [7 * 3_600_000].into_iter().chain([1; 1_000]) {
        rig.wait(millis);
        let expired = rig.shared.stats().fingerprints_expired;
        assert!(expired - std::mem::replace(&mut before, expired) <= 100);
    }
    assert_eq!((before, rig.name_bytes()), (2 * NAMES, 0));
    rig.crash();
    assert_eq!(rig.name_bytes(), 0);
}

#[test]
fn the_names_of_a_lost_shard_are_freed_over_many_turns() {
    let mut rig = large();
    let lost = rig.claim(|_| true);
    let freed_by = |work: &mut dyn FnMut()| -allocation_counter::measure(work).count_current;
    let (mut lost, Rig { shared, outbox, now, .. }) = (Some(lost), &mut rig);
    let at_once = freed_by(&mut || {
        lost.take().unwrap().abandon(None, &mut Wire(outbox, &mut Default::default()), shared)
    });
    let later: Vec<_> = (0..100).map(|_| freed_by(&mut || shared.tick(now.time))).collect();
    assert!(later.iter().all(|&freed| freed.max(at_once) < 1_000), "{at_once}, and then {later:?}");
    assert!(later.iter().sum::<i64>() >= NAMES as i64 && later[99] == 0);
}

#[test]
fn a_salvage_takes_many_turns() {
    let mut rig = large();
    super::loss::entries(&mut rig, LedgerId::STATE).push(Payload::lost());
    rig.claim(|_| true);
    rig.settle();
    rig.log.skip_ahead();
    rig.report(Some(LogEvent::LossAccepted));
    while rig.answer_one() {}
    let turns = std::iter::from_fn(|| rig.load_some().then_some(())).count();
    assert!(turns as u64 >= NAMES / 200, "{turns}");
    rig.settle();
    assert_eq!(rig.inspect().subscriptions.len(), 1);
}
