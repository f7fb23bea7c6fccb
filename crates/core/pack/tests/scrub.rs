//! A scrub over a bucket that hides an object for one request.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use ledger::archive::{ArchiveReply, ArchiveRequest, Archived, Name};
use ledger::scrub::{Progress, Step};
use ledger::{
    ClosedGeneration, ClusterId, Entry, Extent, GenerationId, LedgerId, OpenGeneration, Payload, ShardId,
    WallTime, volume,
};
use pack::{Archive, Bucket, Error, MemoryBucket, names};

const HOME: ClusterId = ClusterId(1);
const SHARD: ShardId = ShardId(0);

#[derive(Clone, Default)]
struct Flickering {
    objects: MemoryBucket,
    hidden: Arc<Mutex<Option<String>>>,
}

impl Bucket for Flickering {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Error> {
        let is_hidden = self.hidden.lock().unwrap().take_if(|hidden| hidden == name).is_some();
        Ok(self.objects.get(name).await?.filter(|_| !is_hidden))
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, Error> {
        self.objects.get_range(name, range).await
    }

    async fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        self.objects.size(name).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.objects.put(name, bytes).await
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Error> {
        self.objects.create(name, bytes).await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.objects.delete(name).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, Error> {
        self.objects.list(folder).await
    }

    async fn folders(&self, folder: &str) -> Result<Vec<String>, Error> {
        self.objects.folders(folder).await
    }
}

fn ask(bucket: &Flickering, request: ArchiveRequest) -> ArchiveReply {
    let mut answer = None;
    let archive = Archive::new(bucket.clone(), Default::default());
    archive.serve(request, |reply| answer = Some(reply)).now_or_never().unwrap();
    answer.unwrap()
}

/// A volume of three generations.
fn merged(bucket: &Flickering) -> ClosedGeneration {
    let archive = Archive::new(bucket.clone(), Default::default());
    let records = [1, 2, 3].map(|id| {
        let open = OpenGeneration { id: GenerationId(id), ..OpenGeneration::default() };
        let record = open
            .close([(LedgerId(1), Extent { entries: 1, bytes: 1 })].into(), Vec::new(), WallTime(0))
            .unwrap();
        let entries = vec![Entry { ledger: LedgerId(1), id: 0, payload: Payload::new("x") }];
        archive
            .write_whole(Name::of(HOME, record.key(SHARD)), &record, entries)
            .now_or_never()
            .unwrap()
            .unwrap();
        record
    });
    let draft = ClosedGeneration { id: GenerationId(4), ..volume::draft(&records, 0..3, Vec::new()) };
    let sources = records.iter().map(|record| Name::of(HOME, record.key(SHARD))).collect();
    let merge =
        ArchiveRequest::Merge(Archived::index(HOME).name(SHARD, &draft), draft.clone().into(), sources);
    assert_eq!(ask(bucket, merge), ArchiveReply::Whole);
    ClosedGeneration { archived: Some(Archived::index(HOME)), ..draft.completed().unwrap() }
}

fn step(bucket: &Flickering, record: &ClosedGeneration, earlier: Option<Progress>) -> Progress {
    let (open, records, round) = (GenerationId(5), vec![record.clone()], Duration::ZERO);
    let (now, owned_ago) = (WallTime(10), Duration::from_millis(3));
    let step = Step { home: HOME, shard: SHARD, open, records, now, owned_ago, round, earlier };
    let ArchiveReply::Scrubbed(progress) = ask(bucket, ArchiveRequest::Scrub(step.into())) else { panic!() };
    *progress
}

#[test]
fn a_volume_whose_head_is_missing_for_a_moment_is_not_passed_over() {
    let bucket = Flickering::default();
    let record = merged(&bucket);
    *bucket.hidden.lock().unwrap() = Some(names::head(record.archive_name(SHARD).unwrap()));
    let first = step(&bucket, &record, None);
    assert_eq!((first.state.rounds.len(), first.state.damaged), (0, Some(record.id)));
    let last = (0..2).fold(first, |earlier, _| step(&bucket, &record, Some(earlier)));
    assert_eq!((last.state.rounds.len(), last.state.damaged), (1, None));
    assert_eq!(last.state.read_since(WallTime(10)), Some(WallTime(7)), "its owner may be deposed since");
}

#[test]
fn a_finding_that_a_deposed_owner_has_written_over_is_saved_again() {
    let bucket = Flickering::default();
    let record = merged(&bucket);
    bucket.objects.objects().remove(&names::head(record.archive_name(SHARD).unwrap()));
    let first = step(&bucket, &record, None);
    bucket.objects.objects().retain(|name, _| !name.contains("/scrubs/"));
    step(&bucket, &record, Some(first));
    let saved = pack::scrub::state(&bucket, HOME, SHARD, GenerationId(5)).now_or_never().unwrap().unwrap();
    assert_eq!(saved.damaged, Some(record.id));
}

#[test]
fn a_volume_that_has_been_given_up_holds_up_no_round() {
    let bucket = Flickering::default();
    let mut record = merged(&bucket);
    bucket.objects.objects().remove(&names::head(record.archive_name(SHARD).unwrap()));
    assert_eq!(step(&bucket, &record, None).state.damaged, Some(record.id));
    let whole = |(ledger, extent): (LedgerId, Extent)| (ledger, Vec::from_iter(Some(0..extent.entries)));
    record.lost = record.ledgers.iter().map(whole).collect();
    assert_eq!(step(&bucket, &record, None).state.rounds.len(), 1);
}
