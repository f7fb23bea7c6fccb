//! Writing restore points.
//!
//! A *series* begins with the whole catalogue. Each of its points adds only the catalogue's changes, the contents of
//! the generations that have opened since the last, and quiet shards' new entries. So a beat takes two requests, however many topics there are.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use lane::beat::Cuts;
use ledger::cut::{self, Cut};
use ledger::{ClusterSettings, Key, Revision, RollCallId, ShardId, WallTime};
use metadata::backup::{Owners, spoils_a_beat};
use metadata::copy::Snapshot;
use metadata::kv::Store;
use pack::{Bucket, backups, object};
use serde::Serialize;

use crate::enclosed::Collection;
use crate::error::Error;
use crate::piece::Piece;
use crate::point::{Point, Writes};

/// No point needs a piece that is older than itself by more than this.
pub(crate) const SERIES_MAX: Duration = Duration::from_secs(6 * 3600);
const OBJECT_BYTES: usize = 16 << 20;
/// One check reads this many objects, or fewer if they are large.
const READS_MAX: usize = 8;
/// An object that is listed, and cannot be read in this many checks in a row, is as good as damaged.
const FAILED_READS_MAX: u32 = 3;

/// One keeper's restore points, for some hours.
pub struct Series {
    settings: ClusterSettings,
    began: WallTime,
    folder: String,
    roll_call: RollCallId,
    catalogue: Vec<Piece>,
    /// The catalogue's changes that are in no piece yet, in order.
    changes: Writes,
    contents: BTreeMap<ShardId, (Key, Piece)>,
    enclosed: Collection,
    /// The pieces of the next object, and that object's number.
    gathered: Vec<u8>,
    number: u64,
    /// A write that has failed may yet apply, so an object's bytes never change once it has been tried.
    unwritten: VecDeque<(String, Bytes)>,
    /// The other objects with their checksums, in the order in which they are to be read back.
    written: VecDeque<(String, u32)>,
    failed_reads: u32,
}

/// What the keeper has learnt in one beat.
pub struct Beat {
    /// Its clock, before any lane held.
    pub time: WallTime,
    /// The store's revision then.
    pub before: Revision,
    /// What all the lanes have answered.
    pub cuts: Cuts,
    /// It was read after every cut.
    pub after: Owners,
    /// The revision at which a hand-over began, if every broker had stopped serving for it.
    pub sealed_by: Option<Revision>,
}

/// Why a beat gives no restore point. The next may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Spoilt {
    #[error("shard {0} is stopped, slow or changing hands, or its disks are full and its uploads stuck")]
    Uncut(ShardId),
    #[error("a topic was being deleted or grown, or a feed was being made")]
    Change,
    #[error("a new series must begin")]
    SeriesOver,
}

impl Series {
    /// Copies the catalogue. The caller must be following its changes already, and [pass them on](Self::note).
    pub async fn begin(
        bucket: &impl Bucket,
        store: &impl Store,
        settings: ClusterSettings,
        (began, random): (WallTime, u64),
    ) -> Result<Self, Error> {
        let mut series = Self {
            settings,
            began,
            folder: backups::series(settings.id, began, random),
            roll_call: Owners::read(store).await?.roll_call,
            catalogue: Vec::new(),
            changes: Writes::new(),
            contents: BTreeMap::new(),
            enclosed: Collection::default(),
            gathered: Vec::new(),
            number: 0,
            unwritten: VecDeque::new(),
            written: VecDeque::new(),
            failed_reads: 0,
        };
        let mut snapshot = Snapshot::default();
        while let Some(page) = snapshot.next(store).await? {
            series.add_to_catalogue(&page);
            series.write_pieces(bucket).await?;
        }
        series.finish_pieces(bucket).await?;
        Ok(series)
    }

    /// Takes the catalogue's next changes. Returns how many now wait for a point.
    pub fn note(&mut self, changes: Vec<(String, ledger::catalogue_copy::Write)>) -> usize {
        self.changes.extend(changes);
        self.changes.len()
    }

    /// The generations whose contents a cut may leave out.
    pub fn known(&self) -> impl Iterator<Item = Key> {
        self.contents.values().map(|(key, _)| *key)
    }

    /// How many entries it has of each generation that it encloses. The owners must be told before each beat, unless this is
    /// `None`.
    pub fn enclosed(&self) -> Option<BTreeMap<Key, u64>> {
        self.enclosed.counts()
    }

    /// Makes a point. Every change up to the beat's end must have been noted.
    pub fn point_of(&mut self, beat: Beat) -> Result<Point, Spoilt> {
        // A store that has restarted may be an older one.
        let age = beat.time.0.checked_sub(self.began.0).map(Duration::from_millis);
        if beat.after.roll_call != self.roll_call || age.is_none_or(|age| age > SERIES_MAX) {
            return Err(Spoilt::SeriesOver);
        }
        let cuts = cut::of_every_shard(beat.cuts.shards, &beat.after.shards).map_err(Spoilt::Uncut)?;
        let [start, end] = [beat.before, beat.after.revision]
            .map(|revision| self.changes.partition_point(|(_, write)| write.revision <= revision));
        if self.changes[start..end].iter().any(|(key, _)| spoils_a_beat(key)) {
            return Err(Spoilt::Change);
        }
        let changes = self.changes.drain(..end).collect();
        self.add_to_catalogue(&changes);
        let mut collection = mem::take(&mut self.enclosed);
        let enclosed = collection.add(&cuts, beat.cuts.enclosures, |entries| self.add_piece(entries));
        self.enclosed = collection;
        Ok(Point {
            settings: self.settings,
            time: beat.time,
            cuts: cuts.into_iter().map(|cut| self.take_contents(cut)).collect(),
            catalogue: self.catalogue.clone(),
            transactions_below: beat.cuts.transactions_below,
            sealed_by: beat.sealed_by,
            enclosed,
        })
    }

    /// Writes a point after its pieces. Returns false if a rival keeper's has the same time.
    pub async fn write(&mut self, bucket: &impl Bucket, point: &Point) -> Result<bool, Error> {
        self.finish_pieces(bucket).await?;
        let name = backups::cuts(self.settings.id, point.time);
        Ok(bucket.create(&name, object::encode(&name, point)).await?)
    }

    /// Writes all the pieces that the last point needs.
    pub async fn finish_pieces(&mut self, bucket: &impl Bucket) -> Result<(), Error> {
        self.close_object();
        self.write_pieces(bucket).await
    }

    /// Call it before each beat, so that pieces do not pile up while the bucket is down.
    pub async fn write_pieces(&mut self, bucket: &impl Bucket) -> Result<(), Error> {
        while let Some((name, bytes)) = self.unwritten.front() {
            bucket.put(name, bytes.clone()).await?;
            self.written.push_front((name.clone(), crc32c::crc32c(bytes)));
            self.unwritten.pop_front();
        }
        Ok(())
    }

    /// Looks for every object of the series, and reads some back: the new ones, and the others in turn. If one is missing
    /// or damaged, a new series must begin, since all later points would need it.
    pub async fn check(&mut self, bucket: &impl Bucket) -> Result<(), pack::Error> {
        let listed = bucket.list(&self.folder).await?;
        if let Some((name, _)) = self.written.iter().find(|(name, _)| listed.binary_search(name).is_err()) {
            return Err(pack::Error::Missing(name.clone()));
        }
        let mut bytes_read = 0;
        for _ in 0..self.written.len().min(READS_MAX) {
            let (name, checksum) = &self.written[0];
            let read = bucket.get(name).await;
            self.failed_reads = if read.is_ok() { 0 } else { self.failed_reads + 1 };
            let found = if self.failed_reads < FAILED_READS_MAX { read? } else { None };
            let intact = found.filter(|bytes| crc32c::crc32c(bytes) == *checksum);
            bytes_read += intact.ok_or_else(|| pack::Error::Damaged(name.clone()))?.len();
            self.written.rotate_left(1);
            if bytes_read >= 2 * OBJECT_BYTES {
                break;
            }
        }
        Ok(())
    }

    fn add_to_catalogue(&mut self, writes: &Writes) {
        if !writes.is_empty() {
            let piece = self.add_piece(writes);
            self.catalogue.push(piece);
        }
    }

    fn take_contents(&mut self, mut cut: Cut) -> (Cut, Piece) {
        let (key, contents) = (cut.key, mem::take(&mut cut.contents));
        if self.contents.get(&key.shard).is_none_or(|(known, _)| *known != key) {
            assert!(!contents.is_empty(), "a cut leaves out only contents that are known");
            let piece = self.add_piece(&contents);
            self.contents.insert(key.shard, (key, piece));
        }
        (cut, self.contents[&key.shard].1.clone())
    }

    fn add_piece(&mut self, fields: &impl Serialize) -> Piece {
        let (object, start) = (self.object_name(), self.gathered.len() as u64);
        self.gathered.extend_from_slice(&object::encode(&object, fields));
        let place = start..self.gathered.len() as u64;
        if self.gathered.len() >= OBJECT_BYTES {
            self.close_object();
        }
        Piece { object, place }
    }

    fn close_object(&mut self) {
        if !self.gathered.is_empty() {
            self.unwritten.push_back((self.object_name(), mem::take(&mut self.gathered).into()));
            self.number += 1;
        }
    }

    fn object_name(&self) -> String {
        format!("{}/{}", self.folder, self.number)
    }
}
