//! An owner's requests, over a bucket in memory.

use std::ops::Range;
use std::time::Duration;

use futures_util::FutureExt;
use ledger::archive::{ArchiveRead, ArchiveReply, ArchiveRequest, Archived, Name, Order, Pack, Sweep};
use ledger::protocol::{MoreEntries, Span};
use ledger::{
    AppendTime, ClosedGeneration, ClusterId, Entry, Extent, GenerationId, LedgerId, OpenGeneration, Payload,
    ShardId, WallTime, volume,
};
use pack::{Archive, MemoryBucket, Settings, copies, names};
use probe::Bug;

const HOME: ClusterId = ClusterId(1);
const SHARD: ShardId = ShardId(2);
const ENTRIES: u64 = 20;

fn ask(bucket: &MemoryBucket, request: ArchiveRequest) -> ArchiveReply {
    let archive = Archive::new(bucket.clone(), Settings { block_bytes: 150, cache_bytes: 1 << 20 });
    let mut answer = None;
    archive.serve(request, |reply| answer = Some(reply)).now_or_never().unwrap();
    answer.unwrap()
}

fn payload(generation: u64, ledger: u32, id: u64) -> Payload {
    Payload { time: AppendTime(id + 1), ..Payload::new(format!("{generation}:{ledger}:{id}")) }
}

fn record(generation: u64) -> ClosedGeneration {
    let ledgers = [1, 3].map(|ledger| (LedgerId(ledger), Extent { entries: ENTRIES, bytes: 1 }));
    let open = OpenGeneration { id: GenerationId(generation), ..OpenGeneration::default() };
    open.close(ledgers.into(), Vec::new(), WallTime(0)).unwrap()
}

fn name(generation: u64) -> Name {
    Name::of(HOME, record(generation).key(SHARD))
}

fn write_pack(bucket: &MemoryBucket, generation: u64, ids: Range<u64>) -> Pack {
    let entry = |ledger, id| Entry { ledger: LedgerId(ledger), id, payload: payload(generation, ledger, id) };
    let entries = ids.rev().map(|id| vec![entry(3, id), entry(1, id)]).collect();
    let ArchiveReply::Packed(pack) =
        ask(bucket, ArchiveRequest::Pack(name(generation), Order::Time, entries))
    else {
        panic!()
    };
    pack
}

fn seal(bucket: &MemoryBucket, generation: u64, packs: &[Pack]) -> ArchiveReply {
    ask(bucket, ArchiveRequest::Seal(name(generation), record(generation).into(), packs.into()))
}

fn upload(bucket: &MemoryBucket, generation: u64) {
    let packs = [7..ENTRIES, 0..7].map(|ids| write_pack(bucket, generation, ids));
    assert_eq!(seal(bucket, generation, &packs), ArchiveReply::Whole);
}

fn read(bucket: &MemoryBucket, name: Name, entries: Range<u64>, more: Option<MoreEntries>) -> ArchiveReply {
    let span = Span { generation: name.key.generation, ledger: LedgerId(1), entries, bytes_max: 40 };
    ask(bucket, ArchiveRequest::Read(ArchiveRead { name, span, more, ahead: Some(Vec::new()) }))
}

/// Ledger 1, as far as it can be read.
fn read_all(bucket: &MemoryBucket, name: Name, end: u64) -> Vec<Payload> {
    let mut all = Vec::new();
    while (all.len() as u64) < end
        && let ArchiveReply::Read(payloads) = read(bucket, name, all.len() as u64..end, None)
    {
        all.extend(payloads);
    }
    all
}

fn written(generations: Range<u64>) -> Vec<Payload> {
    generations.flat_map(|generation| (0..ENTRIES).map(move |id| payload(generation, 1, id))).collect()
}

fn merge(bucket: &MemoryBucket, id: u64, sources: &[(ClosedGeneration, Name)]) -> (ClosedGeneration, Name) {
    let (records, names): (Vec<_>, Vec<_>) = sources.iter().cloned().unzip();
    let draft =
        ClosedGeneration { id: GenerationId(id), ..volume::draft(&records, 0..records.len(), Vec::new()) };
    let name = Archived::index(HOME).name(SHARD, &draft);
    assert_eq!(ask(bucket, ArchiveRequest::Merge(name, draft.clone().into(), names)), ArchiveReply::Whole);
    (draft.completed().unwrap(), name)
}

#[test]
fn no_damage_to_any_object_gives_a_wrong_entry() {
    let bucket = MemoryBucket::default();
    upload(&bucket, 1);
    assert_eq!(read_all(&bucket, name(1), ENTRIES), written(1..2));
    let objects = bucket.objects().clone();
    upload(&bucket, 2);
    let others: Vec<_> = bucket.objects().values().cloned().collect();
    for (object, bytes) in objects {
        let flipped =
            (0..bytes.len()).map(|at| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat().into());
        let cut = (0..bytes.len()).map(|at| bytes.slice(..at));
        let mut failures = 0;
        for damaged in flipped.chain(cut).chain(others.clone()) {
            bucket.objects().insert(object.clone(), damaged);
            let found = read_all(&bucket, name(1), ENTRIES);
            assert!(written(1..2).starts_with(&found), "{object}");
            failures += usize::from(found != written(1..2));
        }
        assert!(failures > bytes.len() / 2, "{object}");
        bucket.objects().insert(object, bytes);
    }
}

#[test]
fn a_head_counts_only_with_every_entry_and_every_pack() {
    let bucket = MemoryBucket::default();
    let packs = [0..7, 7..ENTRIES].map(|ids| write_pack(&bucket, 1, ids));
    assert_eq!(seal(&bucket, 1, &packs[..1]), ArchiveReply::Incomplete);
    assert_eq!(seal(&bucket, 1, &packs), ArchiveReply::Whole);
    assert_eq!(seal(&bucket, 1, &packs[..1]), ArchiveReply::Whole, "a rival leaves a whole head alone");
    bucket.objects().remove(&names::pack(name(1), &packs[1]));
    assert_eq!(ask(&bucket, ArchiveRequest::Check(name(1), record(1).into())), ArchiveReply::Incomplete);
}

#[test]
fn an_index_of_indexes_leads_to_every_entry() {
    let bucket = MemoryBucket::default();
    (1..5).for_each(|generation| upload(&bucket, generation));
    let [first, second, third, fourth] =
        [1, 2, 3, 4].map(|generation| (record(generation), name(generation)));
    let inner = merge(&bucket, 10, &[second, third]);
    let (_, outer) = merge(&bucket, 12, &[first, inner.clone(), fourth]);
    bucket.objects().retain(|object, _| names::parse(HOME, SHARD, object).unwrap().0 != inner.1);
    assert_eq!(read_all(&bucket, outer, 4 * ENTRIES), written(1..5));
    let gathered = vec![payload(1, 1, 19), Payload::lost(), payload(4, 3, 1)];
    assert_eq!(read(&bucket, outer, 19..21, Some(vec![(LedgerId(3), 61..62)])), ArchiveReply::Read(gathered));
}

#[test]
fn a_sweep_deletes_only_what_has_had_no_record_for_long() {
    let survivors = |bug| {
        probe::plant(bug);
        let bucket = MemoryBucket::default();
        (1..=5).chain([20]).for_each(|generation| upload(&bucket, generation));
        let sources = [2, 3].map(|generation| (record(generation), name(generation)));
        let (_abandoned, (volume, _)) = (merge(&bucket, 8, &sources), merge(&bucket, 10, &sources));
        [5_000, 6_000, 6_001].map(|now| {
            let sweep = Sweep {
                home: HOME,
                shard: SHARD,
                open: GenerationId(20),
                records: [5, 10].map(GenerationId).into(),
                merged: vec![volume.stands_for()],
                now: WallTime(now),
                keep: Duration::from_secs(1),
            };
            assert_eq!(
                ask(&bucket, ArchiveRequest::Sweep(sweep)),
                ArchiveReply::Swept { has_more: now <= 6_000 }
            );
            let objects = bucket.objects();
            let numbers =
                objects.keys().map(|object| names::parse(HOME, SHARD, object).unwrap().0.key.generation.0);
            Vec::from_iter(numbers.collect::<std::collections::BTreeSet<_>>())
        })
    };
    let all = vec![1, 2, 3, 4, 5, 8, 10, 20];
    let right = [all.clone(), all, vec![2, 3, 5, 10, 20]];
    assert_eq!(survivors(None), right);
    assert_ne!(survivors(Some(Bug::SweepBeyondOpen)), right);
    assert_ne!(survivors(Some(Bug::SweepMergedOriginals)), right);
}

#[test]
fn a_mark_from_before_a_restore_deletes_nothing() {
    let bucket = MemoryBucket::default();
    upload(&bucket, 1);
    let is_kept = |open, now| {
        let (records, merged, keep) = (Vec::new(), Vec::new(), Duration::from_secs(1));
        let sweep = Sweep { home: HOME, shard: SHARD, open, records, merged, now: WallTime(now), keep };
        ask(&bucket, ArchiveRequest::Sweep(sweep));
        bucket.objects().contains_key(&names::head(name(1)))
    };
    let (original, restored) = (GenerationId(2), GenerationId(2).after_restore());
    assert!(is_kept(original, 5_000));
    assert!(is_kept(restored, 99_000) && is_kept(restored, 100_000));
    assert!(!is_kept(restored.next(), 100_001));
    assert!(bucket.objects().is_empty(), "both marks have gone too");
}

#[test]
fn a_later_roll_call_is_no_copy_until_the_earlier_one_is_seen_to_go_on() {
    let are_noticed = |signers: [u64; 3]| {
        let bucket = MemoryBucket::default();
        signers.map(|own| {
            let found = copies::roll_calls(&bucket, HOME).now_or_never().unwrap().unwrap();
            copies::sign(&bucket, HOME, ledger::RollCallId(own), &found).now_or_never().unwrap().unwrap()
        })
    };
    let [first, second, its_twin] = [1 << 32 | 9, 2 << 32 | 5, 2 << 32 | 6];
    assert_eq!(are_noticed([first, second, second]), [false; 3]);
    assert_eq!(are_noticed([first, second, first]), [false, false, true]);
    assert_eq!(are_noticed([first, second, its_twin]), [false, false, true]);
}

#[test]
fn the_last_look_reads_every_byte_and_a_new_upload_replaces_what_is_damaged() {
    let bucket = MemoryBucket::default();
    upload(&bucket, 1);
    let archived = Box::new(ClosedGeneration { archived: Some(Archived::whole(HOME)), ..record(1) });
    let (pack, bytes) = bucket.objects().pop_last().unwrap();
    bucket.objects().insert(pack, [&[!bytes[0]], &bytes[1..]].concat().into());
    assert_eq!(ask(&bucket, ArchiveRequest::Check(name(1), archived.clone())), ArchiveReply::Incomplete);
    let other_packs = vec![write_pack(&bucket, 1, 0..ENTRIES)];
    assert_eq!(ask(&bucket, ArchiveRequest::Seal(name(1), archived, other_packs)), ArchiveReply::Whole);
    assert_eq!(read_all(&bucket, name(1), ENTRIES), written(1..2));
}

#[test]
fn a_restore_point_keeps_its_generations_whatever_its_keepers_clock_said() {
    let (bucket, point) = (MemoryBucket::default(), pack::backups::cuts(HOME, WallTime(50_000)));
    upload(&bucket, 1);
    let is_kept_at = |now| {
        let (records, merged, keep) = (Vec::new(), Vec::new(), Duration::from_secs(1));
        let sweep = Sweep {
            home: HOME,
            shard: SHARD,
            open: GenerationId(2),
            records,
            merged,
            now: WallTime(now),
            keep,
        };
        ask(&bucket, ArchiveRequest::Sweep(sweep));
        bucket.objects().contains_key(&names::head(name(1)))
    };
    bucket.objects().insert(point.clone(), Default::default());
    assert!(is_kept_at(5_000) && is_kept_at(99_000));
    bucket.objects().remove(&point);
    assert!(!is_kept_at(99_000));
}

#[test]
fn a_second_upload_keeps_the_ledgers_that_have_been_trimmed_since_the_first() {
    let bucket = MemoryBucket::default();
    upload(&bucket, 1);
    let (mislaid, bytes) = bucket.objects().pop_last().unwrap();
    let mut trimmed = Box::new(record(1));
    trimmed.ledgers.remove(&[LedgerId(1)]);
    let rest = (0..ENTRIES).map(|id| Entry { ledger: LedgerId(3), id, payload: payload(1, 3, id) }).collect();
    let ArchiveReply::Packed(pack) = ask(&bucket, ArchiveRequest::Pack(name(1), Order::Time, vec![rest]))
    else {
        panic!()
    };
    assert_eq!(ask(&bucket, ArchiveRequest::Seal(name(1), trimmed, vec![pack])), ArchiveReply::Whole);
    bucket.objects().insert(mislaid, bytes);
    assert_eq!(read_all(&bucket, name(1), ENTRIES), written(1..2));
}

#[test]
fn a_head_that_was_written_anew_is_not_taken_to_have_what_was_trimmed_by_then() {
    let bucket = MemoryBucket::default();
    let mut trimmed = Box::new(record(1));
    trimmed.ledgers.remove(&[LedgerId(1)]);
    let rest = (0..ENTRIES).map(|id| Entry { ledger: LedgerId(3), id, payload: payload(1, 3, id) }).collect();
    let ArchiveReply::Packed(pack) = ask(&bucket, ArchiveRequest::Pack(name(1), Order::Time, vec![rest]))
    else {
        panic!()
    };
    assert_eq!(ask(&bucket, ArchiveRequest::Seal(name(1), trimmed.clone(), vec![pack])), ArchiveReply::Whole);
    let archive = Archive::new(bucket, Settings::default());
    let verify = |record| archive.verify(name(1), &record).now_or_never().unwrap().unwrap();
    assert_eq!(verify(*trimmed), None);
    let damage = verify(record(1)).expect("the hole is found");
    let lacking: Vec<_> = record(1).lacking(&damage.intact).map(|gap| (gap.ledger, gap.entries)).collect();
    assert_eq!(lacking, [(LedgerId(1), 0..ENTRIES)]);
}
