//! What it costs to read a fleet's history, in bytes and requests. `--nocapture` shows the figures.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures_util::FutureExt;
use ledger::archive::{ArchiveRead, ArchiveReply, ArchiveRequest, Archived, Name, Order};
use ledger::protocol::{MoreEntries, Span};
use ledger::{
    AppendTime, ClosedGeneration, ClusterId, Entry, EntryId, Extent, GenerationId, LedgerId, OpenGeneration,
    Payload, ShardId, WallTime, volume,
};
use pack::{Archive, Bucket, Error, MemoryBucket, Settings};
use probe::Bug;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const HOME: ClusterId = ClusterId(1);
const ENTRY_BYTES: u64 = 256;
const READ_BYTES: u64 = 256 << 10;
const PACK_BYTES: u64 = 16 << 20;

#[derive(Clone, Default)]
struct Metered {
    objects: MemoryBucket,
    requests: Arc<AtomicU64>,
    bytes: Arc<AtomicU64>,
}

impl Bucket for Metered {
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Error> {
        self.get_range(name, 0..u64::MAX).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, Error> {
        let bytes = self.objects.get_range(name, range).await?;
        self.requests.fetch_add(1, Ordering::Relaxed);
        self.bytes.fetch_add(bytes.as_ref().map_or(0, Bytes::len) as u64, Ordering::Relaxed);
        Ok(bytes)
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

#[derive(Clone, Copy, Debug)]
enum Layout {
    Shipped(Order),
    /// The rival: each pack is 4 MiB of the generation's time, and sorted by ledger.
    Slices,
}

/// One shard's history, as one record.
struct History {
    name: Name,
    /// Each entry with its checksum, in the order of time.
    feed: Vec<(LedgerId, EntryId, u32)>,
}

struct Lane {
    archive: Archive<Metered>,
}

impl Lane {
    fn new(cache_bytes: u64) -> Self {
        Self { archive: Archive::new(Metered::default(), Settings { cache_bytes, ..Settings::default() }) }
    }

    fn ask(&self, request: ArchiveRequest) -> ArchiveReply {
        let mut answer = None;
        let mut serving = self.archive.serve(request, |reply| answer = Some(reply)).boxed_local();
        // It yields now and then, although nothing waits.
        while (&mut serving).now_or_never().is_none() {}
        drop(serving);
        answer.unwrap()
    }

    /// The first vehicles are up to thirty times as busy as the last.
    fn write(&self, shard: u32, generations: u64, megabytes: u64, vehicles: u32, layout: Layout) -> History {
        let (shard, mut rng) = (ShardId(shard), SmallRng::seed_from_u64(shard.into()));
        let (mut records, mut feed) = (Vec::new(), Vec::new());
        let mut ends = vec![0; vehicles as usize + 1];
        for id in 1..=generations {
            let mut ledgers = std::collections::BTreeMap::<LedgerId, Extent>::new();
            let mut entries = Vec::new();
            for _ in 0..(megabytes << 20) / ENTRY_BYTES {
                let ledger = LedgerId(1 + (rng.random::<f64>().powf(1.5) * f64::from(vehicles)) as u32);
                let mut bytes = vec![0; ENTRY_BYTES as usize];
                rng.fill(&mut bytes[..]);
                let payload = Payload { time: AppendTime(1 + feed.len() as u64 / 3), ..Payload::new(bytes) };
                feed.push((ledger, ends[ledger.0 as usize], payload.crc));
                ends[ledger.0 as usize] += 1;
                let extent = ledgers.entry(ledger).or_default();
                entries.push(Entry { ledger, id: extent.entries, payload: payload.clone() });
                extent.push(&payload);
            }
            let open = OpenGeneration { id: GenerationId(id), ..OpenGeneration::default() };
            let record = open.close(ledgers, Vec::new(), WallTime(0)).unwrap();
            self.upload(Name::of(HOME, record.key(shard)), &record, entries, layout);
            records.push(record);
        }
        let names = Vec::from_iter(records.iter().map(|record| Name::of(HOME, record.key(shard))));
        if let [name] = names[..] {
            return History { name, feed };
        }
        let draft = volume::draft(&records, 0..records.len(), Vec::new());
        let draft = ClosedGeneration { id: GenerationId(generations + 1), ..draft };
        let name = Archived::index(HOME).name(shard, &draft);
        assert_eq!(self.ask(ArchiveRequest::Merge(name, draft.into(), names)), ArchiveReply::Whole);
        History { name, feed }
    }

    fn upload(&self, name: Name, record: &ClosedGeneration, mut entries: Vec<Entry>, layout: Layout) {
        let (order, pack_bytes) = match layout {
            Layout::Shipped(order) => {
                entries.sort_by_key(|entry| entry.ledger);
                (order, PACK_BYTES)
            }
            Layout::Slices => (Order::Ledgers, 4 << 20),
        };
        let write =
            |entries: &[Entry]| match self.ask(ArchiveRequest::Pack(name, order, vec![entries.to_vec()])) {
                ArchiveReply::Packed(pack) => pack,
                other => panic!("{other:?}"),
            };
        let packs = entries.chunks((pack_bytes / ENTRY_BYTES) as usize).map(write).collect();
        assert_eq!(self.ask(ArchiveRequest::Seal(name, record.clone().into(), packs)), ArchiveReply::Whole);
    }

    fn read(
        &self,
        name: Name,
        wanted: (LedgerId, Range<EntryId>),
        more: Option<MoreEntries>,
    ) -> Vec<Payload> {
        let (ledger, entries) = wanted;
        let span = Span { generation: name.key.generation, ledger, entries, bytes_max: READ_BYTES as u32 };
        match self.ask(ArchiveRequest::Read(ArchiveRead { name, span, more, ahead: Some(Vec::new()) })) {
            ArchiveReply::Read(payloads) => payloads,
            other => panic!("{other:?}"),
        }
    }

    /// Reads the shards' feeds by turns. Returns the bytes fetched for each that is delivered, and the requests for a MiB.
    fn read_feeds(&self, histories: &[History]) -> (f64, f64) {
        self.take_meter();
        let step = (READ_BYTES / ENTRY_BYTES) as usize;
        for start in (0..histories[0].feed.len()).step_by(step) {
            for History { name, feed } in histories {
                let mut wanted = feed[start..feed.len().min(start + step)].to_vec();
                wanted.sort_unstable();
                while let Some(((first, id, _), others)) = wanted.split_first() {
                    let more = others.iter().map(|&(ledger, id, _)| (ledger, id..id + 1)).collect();
                    let mut payloads = self.read(*name, (*first, *id..id + 1), Some(more)).into_iter();
                    wanted.retain(|(.., crc)| {
                        let found = payloads.next().filter(|payload| !payload.is_lost());
                        found.inspect(|payload| assert_eq!(payload.crc, *crc)).is_none()
                    });
                }
            }
        }
        let (delivered, (bytes, requests)) = (histories.len() * histories[0].feed.len(), self.take_meter());
        let delivered = delivered as f64 * ENTRY_BYTES as f64;
        (bytes as f64 / delivered, requests as f64 / delivered * f64::from(1 << 20))
    }

    /// Reads one vehicle's entries with a cold cache. Returns the bytes and the requests that it takes.
    fn read_vehicle(&self, history: &History, ledger: LedgerId) -> (u64, u64) {
        let cold = Self { archive: Archive::new(self.archive.bucket.clone(), Settings::default()) };
        let own = Vec::from_iter(history.feed.iter().filter(|entry| entry.0 == ledger).map(|entry| entry.2));
        let mut read = Vec::new();
        self.take_meter();
        while read.len() < own.len() {
            let payloads = cold.read(history.name, (ledger, read.len() as u64..own.len() as u64), None);
            read.extend(payloads.iter().map(|payload| payload.crc));
        }
        assert_eq!(read, own);
        self.take_meter()
    }

    fn take_meter(&self) -> (u64, u64) {
        let Metered { bytes, requests, .. } = &self.archive.bucket;
        (bytes.swap(0, Ordering::Relaxed), requests.swap(0, Ordering::Relaxed))
    }
}

fn measure(
    shards: u32,
    generations: u64,
    megabytes: u64,
    cache_bytes: u64,
    layout: Layout,
) -> (f64, (u64, u64)) {
    let lane = Lane::new(cache_bytes);
    let histories =
        Vec::from_iter((0..shards).map(|shard| lane.write(shard, generations, megabytes, 1950, layout)));
    let (times, requests) = lane.read_feeds(&histories);
    let vehicle = lane.read_vehicle(&histories[0], LedgerId(700));
    println!(
        "{layout:?}, {shards} shards with {generations} of {megabytes} MiB: a feed fetches {times:.2} times its size, \
         in {requests:.1} requests a MiB; a vehicle fetches {} KiB in {} requests",
        vehicle.0 >> 10,
        vehicle.1
    );
    (times, vehicle)
}

#[test]
fn a_feed_fetches_each_byte_once_and_a_vehicle_one_column() {
    let (times, (bytes, requests)) = measure(2, 1, 12, 8 << 20, Layout::Shipped(Order::Time));
    assert!(times < 1.15 && bytes < 1500 << 10 && requests == 2);
    let (times, _) = measure(2, 1, 12, 8 << 20, Layout::Shipped(Order::Ledgers));
    assert!(times > 10.0, "the cache is too small for the other layout");
}

#[test]
fn a_feed_fetches_each_byte_of_a_volume_once() {
    assert!(measure(1, 5, 8, 16 << 20, Layout::Shipped(Order::Time)).0 < 1.15);
}

#[test]
#[should_panic(expected = "assertion `left == right` failed")]
fn a_feed_in_a_volume_is_given_the_entries_that_it_names() {
    let lane = Lane::new(16 << 20);
    let history = lane.write(0, 3, 1, 10, Layout::Shipped(Order::Time));
    probe::plant(Some(Bug::SectionOfAnotherLedger));
    lane.read_feeds(&[history]);
}

#[test]
#[ignore = "it takes a minute and 2 GB, and only reports"]
fn the_fleet() {
    for (shards, megabytes) in [(1, 135), (8, 58), (8, 135), (100, 4)] {
        for layout in [Layout::Slices, Layout::Shipped(Order::Time)] {
            measure(shards, 1, megabytes, 128 << 20, layout);
        }
    }
}
