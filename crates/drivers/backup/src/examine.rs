//! Looking at the bucket before anybody relies on it alone, in a time that does not grow with the archive.
//!
//! Generations are read up to a bound, each shard's newest first. Of the others that were still on the disks, the state ledger is read and
//! every object is looked for. For the rest there is the [scrub](ledger::scrub), and where that has stopped at damage, the
//! place is read again. The [`Findings`] say which was which.

use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{ClosedGeneration, ClusterId, ClusterSettings, GenerationId, Key, LedgerId, ShardId, WallTime};
use metadata::backup::Owners;
use metadata::kv::Store;
use pack::{Archive, Bucket, Depth, scrub};
use tokio::sync::Semaphore;

use crate::error::Error;

/// How much an examination reads, unless it is told to read everything.
pub const EXAMINED_BYTES: u64 = 2 << 30;
/// A generation takes two requests however small it is, and so counts for this much more.
const GENERATION_BYTES: u64 = 128 << 10;
const GENERATIONS_AT_ONCE: usize = 8;
const SHARDS_AT_ONCE: usize = 16;
/// A generation is read one pack at a time, and a pack is about this large at most.
const PACK_BYTES: u32 = 16 << 20;
const BYTES_AT_ONCE: usize = 8 * PACK_BYTES as usize;

/// What an examination that has found nothing wrong has looked at. The sizes are those of the entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// It has read these.
    pub read_bytes: u64,
    /// Of these it has seen that every object is there in its full size.
    pub present_bytes: u64,
    /// It has left these to the scrub.
    pub older_bytes: u64,
    /// Of the shards that have left the disks in part, the earliest date [since which](ledger::scrub::State::read_since)
    /// one has been read by the scrub,
    pub scrubbed_since: Option<WallTime>,
    /// and how many have no such date.
    pub unscrubbed_shards: usize,
}

/// One shard's part of an examination.
pub(crate) struct Subject<'a> {
    pub open: Key,
    pub records: &'a [ClosedGeneration],
    /// Those of them that the scrub does not cover.
    pub recent: &'a [GenerationId],
}

/// Fails if the bucket is found to lack anything of which a running cluster has no other copy.
pub async fn examine_history(
    bucket: &impl Bucket,
    store: &impl Store,
    settings: ClusterSettings,
    now: WallTime,
) -> Result<Findings, Error> {
    let owners = Owners::read(store).await?;
    let open = |shard| owners.shards.get(&shard).and_then(|it| Some(it.open.as_ref()?.key(shard)));
    let all =
        (0..settings.shards).map(ShardId).map(|shard| open(shard).unwrap_or(Key { shard, ..Key::default() }));
    let (all, examiner) = (Vec::from_iter(all), &Examiner::new(bucket, settings.id, now, EXAMINED_BYTES));
    let examine = |open: Key| async move {
        let mut records = metadata::seats::history(store, open.shard).await?;
        records.retain(|record| !record.is_on_disks());
        examiner.examine_shard(Subject { open, records: &records, recent: &[] }).await
    };
    let each: Vec<_> = stream::iter(all).map(examine).buffer_unordered(SHARDS_AT_ONCE).try_collect().await?;
    Ok(each.into_iter().fold(Findings::default(), Findings::plus))
}

/// Reads many small generations at once, but few large ones.
pub(crate) struct Examiner<'a, B> {
    bucket: &'a B,
    /// Whose scrub vouches for the records, and the time that those are of.
    cluster: ClusterId,
    at: WallTime,
    /// How much may still be read.
    unspent: AtomicU64,
    room: Semaphore,
}

impl<'a, B: Bucket> Examiner<'a, B> {
    pub fn new(bucket: &'a B, cluster: ClusterId, at: WallTime, bytes_max: u64) -> Self {
        Self { bucket, cluster, at, unspent: bytes_max.into(), room: Semaphore::new(BYTES_AT_ONCE) }
    }

    pub async fn examine(&self, subjects: Vec<Subject<'_>>) -> Result<Findings, Error> {
        let each = stream::iter(subjects).map(|subject| self.examine_shard(subject));
        let all: Vec<_> = each.buffer_unordered(SHARDS_AT_ONCE).try_collect().await?;
        Ok(all.into_iter().fold(Findings::default(), Findings::plus))
    }

    async fn examine_shard(&self, Subject { open, records, recent }: Subject<'_>) -> Result<Findings, Error> {
        let (archive, mut findings) =
            (&Archive::new(self.bucket.clone(), Default::default()), Findings::default());
        let mut wanted = Vec::new();
        for (index, record) in records.iter().enumerate().rev() {
            let (bytes, cost) = (record.bytes(), record.bytes() + record.originals() * GENERATION_BYTES);
            // A point that encloses a generation has been read already.
            if record.archived.is_none()
                || self.unspent.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(cost)).is_ok()
            {
                findings.read_bytes += bytes;
                wanted.push((index, Depth::Bytes));
            } else if recent.contains(&record.id) || record.ledgers.contains(LedgerId::STATE) {
                findings.present_bytes += bytes;
                wanted.push((index, Depth::State));
            } else {
                findings.older_bytes += bytes;
            }
        }
        let examine = |(index, depth): (usize, Depth)| async move {
            let record = &records[index];
            let Some(name) = record.archive_name(open.shard) else { return Ok(()) };
            let state_bytes = record.ledgers.get(LedgerId::STATE).map_or(0, |extent| extent.bytes);
            let bytes = if depth == Depth::Bytes { record.bytes() } else { state_bytes };
            let _room = self.room.acquire_many(bytes.min(PACK_BYTES.into()) as u32).await;
            archive.check(name, record, depth).await
        };
        stream::iter(wanted).map(examine).buffer_unordered(GENERATIONS_AT_ONCE).try_collect::<()>().await?;
        if records.iter().any(|record| !recent.contains(&record.id)) {
            let scrub = scrub::state(self.bucket, self.cluster, open.shard, open.generation).await?;
            if let Some(damaged) = scrub.damaged {
                archive.check_again(open.shard, records, damaged).await?;
            }
            findings.scrubbed_since = scrub.read_since(self.at);
            findings.unscrubbed_shards = findings.scrubbed_since.is_none().into();
        }
        Ok(findings)
    }
}

impl Findings {
    /// Whether every byte has been read.
    pub fn has_read_all(&self) -> bool {
        self.present_bytes + self.older_bytes == 0
    }

    fn plus(self, other: Self) -> Self {
        Self {
            read_bytes: self.read_bytes + other.read_bytes,
            present_bytes: self.present_bytes + other.present_bytes,
            older_bytes: self.older_bytes + other.older_bytes,
            scrubbed_since: self.scrubbed_since.into_iter().chain(other.scrubbed_since).min(),
            unscrubbed_shards: self.unscrubbed_shards + other.unscrubbed_shards,
        }
    }
}

/// A few lines for the operator.
impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let megabytes = |bytes: u64| bytes.div_ceil(1_000_000);
        if self.has_read_all() {
            write!(f, "All its objects are there, and have been read.")?;
        } else {
            write!(
                f,
                "Only {} MB of its messages have been read now, and those are intact.",
                self.read_bytes / 1_000_000
            )?;
        }
        if self.present_bytes > 0 {
            write!(
                f,
                "\nOf another {} MB, which are recent, every object is there in its full size.",
                megabytes(self.present_bytes)
            )?;
        }
        if self.older_bytes > 0 {
            write!(
                f,
                "\nThe other {} MB, which are older, have not been looked at now.",
                megabytes(self.older_bytes)
            )?;
        }
        let date = self
            .scrubbed_since
            .map(|since| humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(since.0)));
        match (self.unscrubbed_shards, date) {
            (0, None) => Ok(()),
            (0, Some(date)) => write!(
                f,
                "\nThe brokers have read back all older messages, and found them intact, since their scrub's round of {date}."
            ),
            (shards, None) => {
                write!(f, "\nThe brokers' scrub has not been through the older messages of {shards} shards.")
            }
            (shards, Some(date)) => write!(
                f,
                "\nThe brokers' scrub has not been through the older messages of {shards} shards. The others' have been read since {date}."
            ),
        }
    }
}
