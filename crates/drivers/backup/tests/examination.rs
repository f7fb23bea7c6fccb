//! What a restore reads of a long history, and what it says of the rest.

use std::time::Duration;

use backup::{Beat, Error, Findings, Order, Publisher, Restore, Series};
use lane::beat::Cuts;
use ledger::archive::{ArchiveReply, ArchiveRequest, Archived};
use ledger::contents::{self, Contents};
use ledger::cut::Cut;
use ledger::scrub::{Progress, Step};
use ledger::{
    ClosedGeneration, ClusterId, ClusterSettings, Entry, Extent, GenerationId, LedgerId, OpenGeneration,
    Owner, Payload, Replication, ShardId, ShardRecord, WallTime,
};
use metadata::backup::Owners;
use metadata::{MemoryStore, at_once, without_waiting};
use pack::{Archive, MemoryBucket};
use probe::Bug;

const HOME: ClusterId = ClusterId(1);
const SHARD: ShardId = ShardId(0);
const ENTRY_BYTES: u64 = 1 << 20;
/// The newest two are still on the disks, and the state is in the last.
const GENERATIONS: u64 = 12;
/// It pays for no generation.
const NOTHING: u64 = 1;

fn done<T, E: std::fmt::Debug>(work: impl Future<Output = Result<T, E>>) -> T {
    without_waiting(work).unwrap()
}

struct History {
    archive: Archive<MemoryBucket>,
    records: Vec<ClosedGeneration>,
    progress: Option<Progress>,
}

impl History {
    fn new() -> Self {
        let archive = Archive::new(MemoryBucket::default(), Default::default());
        let write = |id| {
            let ledger = if id == GENERATIONS { LedgerId::STATE } else { LedgerId(1) };
            let seats = if id + 2 > GENERATIONS { vec![None] } else { Vec::new() };
            let open = OpenGeneration { id: GenerationId(id), seats, ..OpenGeneration::default() };
            let ledgers = [(ledger, Extent { entries: 1, bytes: ENTRY_BYTES })].into();
            let closed = open.close(ledgers, Vec::new(), WallTime(0)).unwrap();
            let record = ClosedGeneration { archived: Some(Archived::whole(HOME)), ..closed };
            let entry = Entry { ledger, id: 0, payload: Payload::new(vec![7; ENTRY_BYTES as usize]) };
            done(archive.write_whole(record.archive_name(SHARD).unwrap(), &record, vec![entry]));
            record
        };
        Self { records: (1..=GENERATIONS).map(write).collect(), archive, progress: None }
    }

    fn open() -> OpenGeneration {
        OpenGeneration { id: GenerationId(GENERATIONS + 1), ..OpenGeneration::default() }
    }

    fn record(open: OpenGeneration) -> ShardRecord {
        let owner = Owner { name: "broker".into(), incarnation: Default::default() };
        ShardRecord { open: Some(open), ..ShardRecord::unused(owner) }
    }

    fn cut(open: OpenGeneration, closed: Vec<ClosedGeneration>) -> Cut {
        let (roll_call, first_free_number, trims) = Default::default();
        let (key, record) = (open.key(SHARD), Self::record(open));
        let (epoch, contents) =
            (record.epoch, Contents { roll_call, first_free_number, record, closed, trims });
        let contents = contents::encode(&contents).bytes;
        Cut {
            key,
            epoch,
            ends: Default::default(),
            contents,
            trims: Vec::new(),
            archived_below: key.generation,
        }
    }

    fn back_up(&self, time: u64) -> Restore {
        self.write_point(time, Self::cut(Self::open(), self.records.clone()));
        done(Restore::plan(&self.archive.bucket, Order::default(), WallTime(time)))
    }

    fn write_point(&self, time: u64, cut: Cut) {
        let settings = ClusterSettings { id: HOME, shards: 1, replication: Replication::default() };
        let (bucket, store, time) = (&self.archive.bucket, MemoryStore::new(settings), WallTime(time));
        let mut after = at_once(Owners::read(&store));
        after.shards.insert(SHARD, Self::record(Self::open()));
        let cuts = Cuts { shards: vec![cut], ..Cuts::default() };
        let mut series = done(Series::begin(bucket, &store, settings, (time, 0)));
        let point =
            series.point_of(Beat { time, before: after.revision, cuts, after, sealed_by: None }).unwrap();
        done(series.write(bucket, &point));
        done(done(Publisher::resume(bucket, HOME)).advance(bucket, &point, time));
    }

    /// Takes a step in each millisecond of these.
    fn scrub(&mut self, times: std::ops::Range<u64>) {
        for now in times.map(WallTime) {
            let records = Vec::from_iter(self.records.iter().filter(|record| !record.is_on_disks()).cloned());
            let (open, round, earlier) = (Self::open().id, Duration::from_millis(100), self.progress.take());
            let step = Step {
                home: HOME,
                shard: SHARD,
                open,
                records,
                now,
                owned_ago: Duration::ZERO,
                round,
                earlier,
            };
            without_waiting(self.archive.serve(ArchiveRequest::Scrub(step.into()), |reply| {
                let ArchiveReply::Scrubbed(progress) = reply else { panic!("{reply:?}") };
                self.progress = Some(*progress);
            }));
        }
    }

    fn examine(&self, restore: &Restore, bytes_max: u64) -> Result<Findings, Error> {
        without_waiting(restore.examine(&self.archive.bucket, bytes_max))
    }

    /// Flips a bit of the generation's pack, or flips it back.
    fn flip(&self, generation: u64) {
        let mut objects = self.archive.bucket.objects();
        let is_it =
            |name: &str| name.contains(&format!("/{generation}.{generation}.")) && name.contains(".pack-");
        let (_, pack) = objects.iter_mut().find(|(name, _)| is_it(name)).unwrap();
        *pack = [&[pack[0] ^ 1], &pack[1..]].concat().into();
    }
}

#[test]
fn a_restore_says_what_was_read_now_and_what_the_scrub_vouches_for() {
    let mut history = History::new();
    history.scrub(1000..1050);
    let early = history.back_up(1050);
    history.scrub(1050..1100);
    let late = history.back_up(1100);
    let findings = history.examine(&late, 3 * ENTRY_BYTES / 2).unwrap();
    let [read_bytes, present_bytes, older_bytes] = [1, 1, 10].map(|count| count * ENTRY_BYTES);
    let scrubbed_since = Some(WallTime(1000));
    assert_eq!(
        findings,
        Findings { read_bytes, present_bytes, older_bytes, scrubbed_since, unscrubbed_shards: 0 }
    );
    assert!(
        findings.to_string().starts_with("Only 1 MB")
            && findings.to_string().ends_with("1970-01-01T00:00:01Z.")
    );
    assert!(history.examine(&late, u64::MAX).unwrap().has_read_all());

    let date_of_early = || history.examine(&early, NOTHING).unwrap().scrubbed_since;
    assert_eq!(date_of_early(), None);
    probe::plant(Some(Bug::ScrubVouchesForThePast));
    assert_eq!(date_of_early(), scrubbed_since);
}

#[test]
fn a_restore_is_refused_while_the_scrub_stands_at_damage() {
    let mut history = History::new();
    let restore = history.back_up(1000);
    history.flip(5);
    assert_eq!(history.examine(&restore, NOTHING).unwrap().unscrubbed_shards, 1);
    history.scrub(1000..1200);
    assert_eq!(history.progress.as_ref().unwrap().state.rounds, []);
    assert!(matches!(history.examine(&restore, NOTHING), Err(Error::Bucket(pack::Error::Damaged(_)))));
    history.flip(5);
    assert!(history.examine(&restore, NOTHING).is_ok());
    // A new owner goes on where the last one has stopped.
    history.progress = None;
    history.scrub(1200..1210);
    assert_eq!(history.progress.unwrap().state.rounds[0].began_at, WallTime(1000));
}

#[test]
fn the_state_is_always_read_and_recent_objects_are_always_looked_for() {
    let history = History::new();
    let restore = history.back_up(1000);
    history.flip(GENERATIONS);
    assert!(matches!(history.examine(&restore, NOTHING), Err(Error::Bucket(pack::Error::Damaged(_)))));
    history.flip(GENERATIONS);
    history.archive.bucket.objects().retain(|name, _| !(name.contains("/11.11.") && name.contains(".pack-")));
    assert!(matches!(history.examine(&restore, NOTHING), Err(Error::Bucket(pack::Error::Missing(_)))));
}

#[test]
fn a_cluster_that_has_gone_back_within_a_generation_deletes_nothing_more() {
    let history = History::new();
    let ends = |entries| [(LedgerId(1), Extent { entries, bytes: entries })].into();
    history.write_point(1000, Cut { ends: ends(5), ..History::cut(History::open(), Vec::new()) });
    let is_noticed = |entries, id| {
        let closed = Vec::from_iter(History::open().close(ends(entries), Vec::new(), WallTime(0)));
        let cut = History::cut(OpenGeneration { id, ..History::open() }, closed);
        done(backup::notice_lost_ends(&history.archive.bucket, HOME, &[cut]));
        done(pack::copies::is_noticed(&history.archive.bucket, HOME))
    };
    let last = History::open().id;
    assert!(!is_noticed(5, last.next()) && !is_noticed(4, last.after_loss()));
    assert!(is_noticed(4, last.next()));
}
