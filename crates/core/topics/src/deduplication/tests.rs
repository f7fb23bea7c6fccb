//! The parts, each on its own. The whole is tested with Pulsar's commands, beside the code that parses those.

use budget::Budget;
use message::{Body, Chunk, Metadata};
use rand::SeedableRng;

use super::Rule;
use super::fingerprint::{Fingerprint, HashKey};
use super::history::{Entry, History, first_match};
use super::name::NameId;
use super::names::Names;
use super::naming::Naming;
use super::numbers::{Numbers, Sequence};
use super::verdict::Verdict;
use crate::api::{Address, Attachment, ClientId, ClientQuirks, Event, Events};
use crate::connections::Connections;
use crate::settings::TopicTuning;

fn history_of(offsets: &[u64]) -> History {
    let mut history = History::default();
    for &offset in offsets {
        history.push(Entry { offset, fingerprint: Fingerprint(offset % 10) });
    }
    history
}

fn offsets_in(history: &History) -> Vec<u64> {
    history.since(0).map(|entry| entry.offset).collect()
}

/// State ledgers hold fingerprints, so a change here would have resends stored twice after an upgrade.
#[test]
fn the_hash_is_siphash_1_3_however_its_input_is_cut() {
    let key = HashKey(std::array::from_fn(|index| index as u8));
    // The first vector of the reference implementation.
    assert_eq!(key.fingerprint(&[]).0.to_le_bytes(), [0xdc, 0xc4, 0x0f, 0x05, 0x58, 0x01, 0xac, 0xab]);
    assert_eq!(key.fingerprint(&[b"forty con", b"tainers"]), key.fingerprint(&[b"forty containers"]));
    assert_ne!(key.fingerprint(&[b"a", b"b"]), key.fingerprint(&[b"a"]));
    assert_ne!(key.fingerprint(&[]), HashKey([0; 16]).fingerprint(&[]));
    assert_eq!(format!("{key:?}"), "HashKey", "the key must not reach a log");
}

#[test]
fn a_name_says_where_it_comes_from() {
    let random = &mut rand::rngs::StdRng::from_seed([0; 32]);
    assert_eq!(Naming::of(&Naming::generate(false, random)), Naming::Generated);
    assert_eq!(Naming::of(&Naming::generate(true, random)), Naming::Restamping);
    for chosen in ["", "dock-7", "ll:", "ll:0123456789abcde", "ll-rs:0123456789abcde-", "xx:0123456789abcdef"]
    {
        assert_eq!(Naming::of(chosen), Naming::Chosen, "{chosen}");
    }
}

#[test]
fn a_history_knows_what_lies_in_any_stretch() {
    let offsets = [2, 3, 5, 8, 9];
    for (start, end) in (0..12).flat_map(|start| (0..12).map(move |end| (start, end))) {
        let mut history = history_of(&offsets);
        let (inside, outside): (Vec<u64>, Vec<u64>) =
            offsets.iter().partition(|&it| (start..end).contains(it));
        assert_eq!(history.has_any(start..end), !inside.is_empty(), "{start}..{end}");
        assert_eq!(history.remove(start..end), inside.len());
        assert_eq!((offsets_in(&history), history.has_removed()), (outside, !inside.is_empty()));
    }
}

#[test]
fn removals_with_nothing_between_them_are_reported_as_one() {
    let mut history = history_of(&[1, 2, 3, 4, 5, 6]);
    assert_eq!([1, 2, 4].map(|end| history.remove(0..end)), [0, 1, 2]);
    history.remove(5..6);
    assert_eq!(history.take_removed().as_slice(), [0..4, 5..6]);
    assert_eq!((offsets_in(&history), history.has_removed()), (vec![4, 6], false));
    history.remove(6..7);
    history.remove(4..5);
    assert_eq!(history.take_removed().as_slice(), [6..7, 4..5]);
}

#[test]
fn a_search_takes_the_earliest_match_of_two_lists_and_looks_no_further() {
    let (own, strays) = (history_of(&[1, 12, 23, 34]), history_of(&[3, 22]));
    let find = |fingerprint, from| first_match(Fingerprint(fingerprint), own.since(from), strays.since(from));
    assert_eq!([find(2, 0), find(3, 0), find(2, 13), find(2, 23)], [Some(12), Some(3), Some(22), None]);

    let long = history_of(&Vec::from_iter(0..1_000));
    let mut looked_at = 0;
    for from in 0..1_000 {
        let entries = long.since(from).inspect(|_| looked_at += 1);
        assert_eq!(first_match(Fingerprint(from % 10), entries, std::iter::empty()), Some(from));
    }
    assert_eq!(looked_at, 1_000);
}

#[test]
fn an_unfinished_message_counts_only_towards_what_is_begun() {
    let sequence = |sequence_id, highest_sequence_id, index: Option<u32>| {
        let chunk = index.map(|index| Chunk { uuid: b"", index, count: 2 });
        Sequence::of(&Metadata { sequence_id, highest_sequence_id, chunk, ..Metadata::default() })
    };
    let mut numbers = Numbers::default();
    let mut after = |sequence| {
        numbers.advance(sequence);
        (numbers.last(Rule::BytesOrNumber), numbers.last(Rule::Bytes))
    };
    assert_eq!(after(sequence(0, 0, Some(0))), (-1, 0));
    assert_eq!(after(sequence(0, 0, Some(1))), (0, 0));
    assert_eq!(after(sequence(1, 4, None)), (4, 4));
    assert_eq!(after(sequence(2, u64::MAX, None)), (4, 4));
    let sends = [sequence(4, 0, None), sequence(5, 0, None), sequence(3, 5, None), sequence(4, 0, Some(1))];
    assert_eq!(sends.map(|send| numbers.covers(send)), [true, false, false, false]);
}

struct Deaf;

impl Events for Deaf {
    fn emit(&mut self, _: Address, _: Event) {}

    fn is_congested(&mut self, _: ClientId) -> bool {
        false
    }

    fn ping(&mut self, _: ClientId) {}
}

const CLIENT: ClientId = ClientId(1);

/// One producer that is welcomed, and what its sends need.
struct Publisher {
    names: Names,
    id: NameId,
    connections: Connections,
    tuning: TopicTuning,
}

impl Publisher {
    fn new() -> Self {
        let mut names = Names::default();
        names.open(&Budget::<String>::new(1 << 20).account("a/b"));
        let route = Address { client: CLIENT, attachment: Attachment::Producer(0) };
        let id = names.hold(("p".into(), "".into()), route, HashKey([7; 16]));
        names.welcome(
            id,
            ClientQuirks { counts_reconnections: true, closes_for_good: true, ..ClientQuirks::default() },
            0,
            Rule::Bytes,
        );
        Self { names, id, connections: Connections::new(0), tuning: TopicTuning::default() }
    }

    fn publish(&mut self, offset: u64, body: &Body) {
        let verdict = self.names.judge(self.id, &body.metadata().unwrap(), body, Rule::Bytes, &self.tuning);
        let Verdict::New(stamp) = verdict else { panic!("{verdict:?}") };
        self.names.store(self.id, offset, stamp, body, 1, Rule::Bytes);
        self.names.receipt_sent(self.id, offset, &self.tuning, &mut self.connections, &mut Deaf);
    }
}

#[test]
fn publishing_allocates_nothing_once_it_is_under_way() {
    for producer_name in ["p", "a forwarded name that is too long to be kept inline"] {
        let body = Body::compose(&Metadata { producer_name, ..Metadata::default() }, b"freight");
        let mut publisher = Publisher::new();
        let mut run = |offsets: std::ops::Range<u64>| {
            for offset in offsets {
                publisher.publish(offset, &body);
                publisher.connections.on_pong(CLIENT, 0);
            }
        };
        run(0..100);
        assert_eq!(allocation_counter::measure(|| run(100..10_000)).count_total, 0);
        assert!(publisher.names.recount_bytes() <= 393 + 33 * 16);
    }
}

#[test]
fn the_memory_of_a_burst_is_given_back() {
    let body = Body::compose(&Metadata { producer_name: "p", ..Metadata::default() }, b"freight");
    let mut publisher = Publisher::new();
    (0..10_000).for_each(|offset| publisher.publish(offset, &body));
    let Publisher { names, connections, tuning, .. } = &mut publisher;
    let memory = allocation_counter::measure(|| {
        for _ in 0..4 {
            connections.on_pong(CLIENT, 0);
            names.ask_quiet_producers(NameId(0)..NameId::LIMIT, tuning, connections, &mut Deaf);
        }
    });
    assert!(memory.bytes_current < -160_000, "{memory:?}");
}

#[test]
fn a_name_without_a_producer_takes_no_more_than_it_is_charged() {
    const NAMES: usize = 10_000;
    let Publisher { mut names, connections, tuning, .. } = Publisher::new();
    let producer = Address { client: CLIENT, attachment: Attachment::Producer(1) };
    let taken = allocation_counter::measure(|| {
        for number in 0..NAMES as u64 {
            let text = format!("truck-{number:06}");
            let body = Body::compose(&Metadata { producer_name: &text, ..Metadata::default() }, b"");
            let id = names.hold((text.as_str().into(), "".into()), producer, HashKey([7; 16]));
            names.welcome(id, ClientQuirks::default(), 0, Rule::Bytes);
            let verdict = names.judge(id, &body.metadata().unwrap(), &body, Rule::Bytes, &tuning);
            let Verdict::New(stamp) = verdict else { panic!("{verdict:?}") };
            names.store(id, number, stamp, &body, 1, Rule::Bytes);
            names.release(id, Rule::Bytes, &connections);
            names.save_changes(number, number + 1);
        }
    });
    let (taken, charged) = (taken.bytes_current as usize / NAMES, names.recount_bytes() / NAMES);
    println!("a name with one fingerprint takes {taken} bytes, and is charged {charged}");
    assert!(taken <= charged && charged <= 260);
}

#[test]
fn saved_names_that_contradict_each_other_are_refused() {
    let body = Body::compose(&Metadata { producer_name: "p", ..Metadata::default() }, b"freight");
    let mut publisher = Publisher::new();
    publisher.publish(5, &body);
    let names = &mut publisher.names;
    let loaded = |saved: Vec<(crate::stored::SavedNames, u64)>| {
        let mut names = Names::default();
        saved.into_iter().try_for_each(|(saved, end)| names.load(saved, end)).is_some()
    };
    assert!(loaded(vec![(names.save_all(6), 6)]));
    assert!(!loaded(vec![(names.save_all(6), 6), (names.save_all(6), 7)]), "a name is new twice");
    assert!(!loaded(vec![(names.save_all(9), 3)]), "an entry lies before the topic's start");
    assert!(!loaded(vec![(names.save_all(5), 5)]), "an entry lies beyond the checkpoint");

    let first = names.save_changes(0, 6);
    publisher.publish(6, &body);
    let second = publisher.names.save_changes(6, 7);
    publisher.publish(7, &body);
    assert!(!loaded(vec![(publisher.names.save_changes(7, 8), 8)]), "a name was never introduced");
    assert!(!loaded(vec![(first, 6), (second, 6)]), "two entries have one offset");
}
