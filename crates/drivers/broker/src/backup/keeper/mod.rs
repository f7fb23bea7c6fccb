//! The keeper of the backup, which is the first broker by name, at home if any is, [unless that has been relieved](keeper).
//! It leads the beats, and writes their restore points.

mod far;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use backup::{Beat, FarPoints, Order, Point, Published, Publisher, Restore, Series, Spoilt};
use bucket::Bucket;
use futures_util::future::join_all;
use lane::beat::Cuts;
use ledger::catalogue_copy::Write;
use ledger::{Key, NodeName, Revision, WallTime};
use metadata::Client;
use metadata::backup::Owners;
use metadata::backup::keeper::{self, Candidate};
use metadata::backup::site::{self, Site};
use tokio::sync::watch;
use tokio::time::sleep;
use transport::Clock;

use crate::Config;
use crate::backup::calls::{Answer, Call, Line};
use crate::backup::station::Station;
use crate::clock_check::ClockCheck;

/// The loss is a period, an upload and two beats at most. With the defaults that leaves a minute of five for the upload.
const BEATS_PER_PERIOD: u32 = 6;
const RETRY: Duration = Duration::from_secs(1);
/// A keeper that the bucket has not answered for this long lets another take over.
const BUCKET_SILENCE_MAX: Duration = Duration::from_secs(8);
/// With more of the catalogue's changes waiting for a point, it is cheaper to begin a new series.
const CHANGES_MAX: usize = 1 << 20;

struct Keeper {
    name: NodeName,
    home: lane::Home,
    is_at_home: bool,
    etcd: Client,
    bucket: Bucket,
    station: Arc<Station>,
    interval: Duration,
    keep_millis: u64,
}

/// The catalogue's changes that the series has yet to be given, and the revision up to which there are no others.
type Followed = (Vec<(String, Write)>, Revision);

/// What the keeper has written during one series.
struct Books<'a> {
    series: Series,
    publisher: &'a mut Publisher,
    far: FarPoints,
    followed: &'a watch::Sender<Followed>,
}

/// The connections over which one beat was led.
struct Lines {
    beat: u64,
    open: BTreeMap<NodeName, Line>,
}

/// Which brokers a beat includes. One without shards matters only to a hand-over, and may be far away.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reach {
    All,
    Owners,
}

/// Why a beat has given no restore point.
#[derive(Debug, thiserror::Error)]
enum Miss {
    #[error(transparent)]
    Spoilt(#[from] Spoilt),
    #[error("the broker {0} does not answer on its HTTP port")]
    Unanswered(NodeName),
    #[error("no broker has reached the bucket yet")]
    NoBucketYet,
    #[error(transparent)]
    Failed(#[from] backup::Error),
    #[error(transparent)]
    Store(#[from] metadata::Error),
    #[error(transparent)]
    Bucket(#[from] pack::Error),
}

pub async fn keep_for_ever(
    config: &Config,
    etcd: Client,
    bucket: Bucket,
    station: Arc<Station>,
) -> Infallible {
    let interval = Duration::from_secs(config.bucket_seconds.get().into()) / BEATS_PER_PERIOD;
    let keep_millis = u64::from(config.bucket_keep_seconds) * 1000;
    while station.state().backed_up.is_none() {
        match metadata::bucket::backed_up_at(&etcd, now()).await {
            Ok(time) => _ = station.state().backed_up.get_or_insert((time, Instant::now())),
            Err(_) => sleep(RETRY).await,
        }
    }
    let keeper = Keeper {
        name: config.name.clone(),
        home: config.home(),
        is_at_home: !config.home().excludes(ledger::racks::named(config.rack.as_deref()).as_ref()),
        etcd,
        bucket,
        station,
        interval,
        keep_millis,
    };
    let mut quiet_until = Instant::now() + RETRY;
    loop {
        keeper.until_keeping_is(true).await;
        tokio::select! {
            Err(cause) = keeper.keep() => {
                if quiet_until <= Instant::now() {
                    tracing::warn!(%cause, "no restore point can be made");
                    quiet_until = Instant::now() + interval.max(5 * RETRY);
                }
            }
            () = keeper.until_keeping_is(false) => {}
        }
        sleep(interval.min(5 * RETRY)).await;
    }
}

impl Keeper {
    fn clock_check(&self) -> &ClockCheck {
        self.station.clock_check.get().expect("the broker has joined")
    }

    /// The present, once the broker has its time. A point that is dated too early would be restored for a time at which
    /// its last changes had not been made.
    async fn date(&self) -> WallTime {
        self.clock_check().until_set().await;
        now()
    }

    async fn first_broker(&self) -> Result<Option<NodeName>, metadata::Error> {
        if self.home.is_everywhere() {
            return metadata::cluster::first_broker(&self.etcd).await;
        }
        let brokers = metadata::cluster::brokers(&self.etcd).await?.into_iter();
        Ok(brokers.min_by_key(|(_, broker)| self.home.excludes(broker.rack.as_ref())).map(|(name, _)| name))
    }

    async fn is_keeping(&self) -> Result<bool, metadata::Error> {
        let is_first = self.first_broker().await?.as_ref() == Some(&self.name);
        let reaches_bucket =
            self.station.state().bucket_seen_at.is_some_and(|at| at.elapsed() < BUCKET_SILENCE_MAX);
        let me = Candidate { name: &self.name, is_first, is_at_home: self.is_at_home, reaches_bucket };
        keeper::take_turn(&self.etcd, me).await
    }

    async fn until_keeping_is(&self, wanted: bool) {
        while self.is_keeping().await != Ok(wanted) {
            sleep(self.interval.min(5 * RETRY)).await;
        }
    }

    async fn keep(&self) -> Result<Infallible, Miss> {
        loop {
            self.confirm_bucket().await?;
            // The newest point is the evidence of another history, so no point is written before that has been judged.
            backup::sign(&self.bucket, &self.etcd, self.etcd.settings().id).await?;
            let mut publisher = Publisher::resume(&self.bucket, self.etcd.settings().id).await?;
            let followed = watch::Sender::new(Followed::default());
            let deliver = |writes, revision| {
                followed.send_modify(|(waiting, reached)| {
                    waiting.extend(writes);
                    *reached = revision;
                });
                Ok(())
            };
            let following = self.etcd.follow_copied_from_now(deliver).await?;
            tokio::select! {
                Err(error) = following => return Err(error.into()),
                ended = self.keep_series(&mut publisher, &followed) => ended?,
            }
        }
    }

    /// A point in any other bucket than the archive's would be of no use.
    async fn confirm_bucket(&self) -> Result<(), Miss> {
        let recorded = metadata::bucket::identity(&self.etcd).await?.ok_or(Miss::NoBucketYet)?;
        Ok(pack::identity::confirm(&self.bucket, self.etcd.settings().id, recorded).await?)
    }

    async fn keep_series(
        &self,
        publisher: &mut Publisher,
        followed: &watch::Sender<Followed>,
    ) -> Result<(), Miss> {
        let far = FarPoints::resume(&self.bucket, self.etcd.settings().id).await?;
        let beginning = (far.next_time(publisher.next_time(self.date().await)), rand::random());
        let series = Series::begin(&self.bucket, &self.etcd, self.etcd.settings(), beginning).await?;
        let books = &mut Books { series, publisher, far, followed };
        let mut quiet_until = Instant::now() + 2 * self.interval;
        while pass_on(followed, &mut books.series) <= CHANGES_MAX {
            let (began, is_far) = (Instant::now(), self.writes_far_points(books).await);
            let next = began + self.interval;
            match self.make_point(books, is_far).await {
                Ok(()) => {
                    quiet_until = next + self.interval.max(5 * RETRY);
                    self.pass_time(books, began..next, is_far).await;
                }
                Err(Miss::Spoilt(Spoilt::SeriesOver)) => break,
                Err(Miss::Bucket(cause) | Miss::Failed(backup::Error::Bucket(cause)))
                    if cause.is_damage() =>
                {
                    tracing::error!(%cause, "the latest restore points cannot be used, so a new series of them begins");
                    sleep(self.interval.min(RETRY)).await;
                    break;
                }
                Err(cause) => {
                    if quiet_until <= Instant::now() {
                        tracing::warn!(%cause, "no restore point can be made");
                        quiet_until = next + 5 * RETRY;
                    }
                    sleep(self.interval.min(RETRY)).await;
                }
            }
        }
        Ok(())
    }

    /// Leads a beat. Returns its point, the clock's time then, and its lines.
    async fn cut_point(&self, books: &mut Books<'_>, reach: Reach) -> Result<(Point, WallTime, Lines), Miss> {
        let (beat, cut_at, lines) = self.lead_beat(books, reach).await?;
        let Books { series, followed, .. } = books;
        let mut progress = followed.subscribe();
        drop(progress.wait_for(|(_, reached)| *reached >= beat.after.revision).await);
        pass_on(followed, series);
        if series.known().next().is_none() {
            backup::notice_lost_ends(&self.bucket, self.etcd.settings().id, &beat.cuts.shards).await?;
        }
        Ok((series.point_of(beat)?, cut_at, lines))
    }

    async fn make_point(&self, books: &mut Books<'_>, may_be_far: bool) -> Result<(), Miss> {
        self.confirm_bucket().await?;
        books.series.write_pieces(&self.bucket).await?;
        let (point, cut_at, mut lines) = self.cut_point(books, Reach::All).await?;
        if may_be_far && let Err(cause) = self.write_if_far(books, &point, cut_at, &mut lines).await {
            tracing::warn!(%cause, "no far point can be written");
        }
        let Books { series, publisher, .. } = books;
        if !series.write(&self.bucket, &point).await? {
            return Ok(());
        }
        series.check(&self.bucket).await?;
        let published = publisher.advance(&self.bucket, &point, cut_at).await?;
        if let Some(time) = published.and(publisher.backed_up_at()) {
            metadata::bucket::note_backed_up(&self.etcd, time).await?;
        }
        if let Some(Published { time, sealed_by: Some(revision) }) = published {
            let order = Order { cluster: Some(point.settings.id), at: Some(time), ..Order::default() };
            Restore::plan(&self.bucket, order, time).await?;
            site::replace(&self.etcd, revision, Some(Site::Marking(time))).await?;
        }
        self.call_all(&Owners::read(&self.etcd).await?, series, publisher).await;
        let keep_from = WallTime(now().0.saturating_sub(self.keep_millis));
        if self.clock_check().is_trusted()
            && let Err(cause) = publisher.prune(&self.bucket, keep_from).await
        {
            tracing::warn!(%cause, "old restore points cannot be deleted");
        }
        Ok(())
    }

    /// Tells the brokers of the newest point, and of what the series encloses. Returns a line to each of those whose lanes answer.
    async fn call_all(
        &self,
        owners: &Owners,
        series: &Series,
        publisher: &Publisher,
    ) -> BTreeMap<NodeName, Line> {
        let enclosed = series.enclosed();
        let calls = owners.brokers.iter().map(async |(name, record)| {
            let mut line = Line::open(record).await?;
            line.ask(&Call::Prepare(publisher.backed_up_at())).await?;
            // Only lanes that have just answered are told, so nothing piles up for one that hangs.
            if let Some(counts) = &enclosed {
                let is_its =
                    |key: &Key| owners.shards.get(&key.shard).is_some_and(|it| it.owner.name == *name);
                let own = counts.iter().filter(|(key, _)| is_its(key)).map(|(&key, &count)| (key, count));
                line.ask(&Call::Enclosed(own.collect())).await?;
            }
            Some((name.clone(), line))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Returns the clock's time too, which the beat's is ahead of if an earlier keeper's clock was fast.
    async fn lead_beat(&self, books: &Books<'_>, reach: Reach) -> Result<(Beat, WallTime, Lines), Miss> {
        let Books { series, publisher, far, .. } = books;
        let mut owners = Owners::read(&self.etcd).await?;
        let owning = BTreeSet::from_iter(owners.shards.values().map(|record| &record.owner.name));
        owners.brokers.retain(|name, _| reach == Reach::All || owning.contains(name));
        let mut lines = self.call_all(&owners, series, publisher).await;
        if let Some((&shard, record)) =
            owners.shards.iter().find(|(_, it)| !lines.contains_key(&it.owner.name))
        {
            let owner = owners.brokers.contains_key(&record.owner.name).then(|| record.owner.name.clone());
            return Err(owner.map_or(Spoilt::Uncut(shard).into(), Miss::Unanswered));
        }
        let (beat, cut_at, before) = (rand::random(), self.date().await, self.etcd.revision().await?);
        let held = ask_all(&mut lines, |_| Call::Hold(beat)).await;
        // Even if some do not hold, this lets the others go on.
        let cut = ask_all(&mut lines, |_| Call::Cut(beat)).await;
        let (held, _) = (held?, cut?);
        let after = Owners::read(&self.etcd).await?;

        let fetch = |name: &NodeName| {
            let is_its = |key: &Key| after.shards.get(&key.shard).is_some_and(|it| it.owner.name == *name);
            Call::Fetch(beat, series.known().filter(is_its).collect())
        };
        let mut cuts = Cuts::default();
        for answer in ask_all(&mut lines, fetch).await?.into_values() {
            cuts.add(answer.cuts);
        }
        let mut seals = after.brokers.keys().chain(held.keys()).map(|name| held.get(name)?.sealed_by);
        let sealed_by = seals.next().flatten().filter(|&first| seals.all(|seal| seal == Some(first)));
        let time = far.next_time(publisher.next_time(cut_at));
        Ok((Beat { time, before, cuts, sealed_by, after }, cut_at, Lines { beat, open: lines }))
    }
}

async fn ask_all(
    lines: &mut BTreeMap<NodeName, Line>,
    call_for: impl Fn(&NodeName) -> Call,
) -> Result<BTreeMap<NodeName, Answer>, Miss> {
    let calls = lines.iter_mut().map(async |(name, line)| match line.ask(&call_for(name)).await {
        Some(answer) => Ok((name.clone(), answer)),
        None => Err(Miss::Unanswered(name.clone())),
    });
    join_all(calls).await.into_iter().collect()
}

/// Returns how many changes wait for a point.
fn pass_on(followed: &watch::Sender<Followed>, series: &mut Series) -> usize {
    let mut waiting = 0;
    followed.send_modify(|(writes, _)| waiting = series.note(std::mem::take(writes)));
    waiting
}

fn now() -> WallTime {
    Clock::start().now().wall
}
