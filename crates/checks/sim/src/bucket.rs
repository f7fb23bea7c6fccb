//! The object store, and each broker's threads that speak to it, which run the real [`pack::Archive`].
//!
//! It delays requests, fails them, loses their replies, applies failed writes much later, goes down, and for a while shows
//! some objects as missing, cut short or damaged.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use ledger::archive::{ArchiveReply, ArchiveRequest};
use ledger::meta::MetaId;
use ledger::owner::ArchiveTuning;
use ledger::{ShardId, Time};
use pack::{Archive, Bucket, Error, MemoryBucket};

use crate::dice::Dice;
use crate::env::{Env, Event};
use crate::metadata::Caller;
use crate::scenario::Scenario;
use crate::scrubs::Scrubs;

type Result<T> = std::result::Result<T, Error>;
type Write = Box<dyn FnOnce(&MemoryBucket) + Send>;

/// Clones are one bucket.
#[derive(Clone)]
pub struct FaultyBucket {
    /// What it really has.
    pub objects: MemoryBucket,
    weather: Arc<Mutex<Weather>>,
    timers: Arc<Mutex<Timers>>,
    scrubs: Arc<Mutex<Scrubs>>,
}

struct Weather {
    dice: Dice,
    latency_micros_max: u64,
    flakiness: f64,
    down_until: Time,
    spoiled_until: Time,
    /// Writes that have failed, and will apply all the same.
    late: Vec<(Time, Write)>,
}

/// One client's.
#[derive(Default)]
struct Timers {
    now: Time,
    wakers: BTreeMap<Time, Vec<Waker>>,
    unannounced: Vec<Time>,
}

/// One broker's jobs in the bucket. They end with its process, wherever they are.
pub struct BucketThread {
    pub archive: Arc<Archive<FaultyBucket>>,
    pub jobs: FuturesUnordered<BoxFuture<'static, ()>>,
    replies: Arc<Mutex<Vec<(Caller, lane::Input)>>>,
}

#[derive(Default)]
struct Woken(AtomicBool);

impl FaultyBucket {
    /// Gives the scenario a bucket.
    pub fn draw(scenario: &mut Scenario, mut dice: Dice) -> Self {
        // Going on from an old backup of the metadata needs what has expired since.
        let keep =
            if scenario.restores_metadata() { ArchiveTuning::default().keep } else { dice.millis(1..=4_000) };
        scenario.tuning.log.archive = Some(ArchiveTuning {
            period: dice.millis(500..=8_000),
            generations_on_disk: dice.pick(&[0, 0, 1, 2, 8]),
            absence: dice.millis(100..=8_000),
            keep,
            scrub_round: dice.millis(1_000..=30_000),
            pack_bytes: dice.scale(2_000..=1 << 20),
            enclosed_bytes: dice.pick(&[0, 8 << 10, 64 << 10, 1 << 20]),
        });
        let weather = Weather {
            latency_micros_max: dice.scale(200..=100_000),
            flakiness: dice.rate(0.3),
            down_until: Time(0),
            spoiled_until: Time(0),
            late: Vec::new(),
            dice,
        };
        Self {
            objects: MemoryBucket::default(),
            weather: Arc::new(weather.into()),
            timers: Arc::default(),
            scrubs: Arc::default(),
        }
    }

    pub fn go_down_until(&self, until: Time) {
        lock(&self.weather).down_until = until;
    }

    pub fn heal(&self) {
        lock(&self.weather).flakiness = 0.0;
    }

    /// For a broker that starts.
    pub fn thread(&self) -> BucketThread {
        let dice = &mut lock(&self.weather).dice;
        let settings = pack::Settings {
            block_bytes: dice.scale(100..=20_000) as usize,
            cache_bytes: dice.scale(4_000..=1 << 22),
        };
        let archive = Archive::new(Self { timers: Arc::default(), ..self.clone() }, settings).into();
        BucketThread { archive, jobs: FuturesUnordered::new(), replies: Arc::default() }
    }

    /// A request or a reply is on its way. Returns when it has arrived.
    async fn travel(&self) -> Time {
        let latency = {
            let weather = &mut *lock(&self.weather);
            weather.dice.micros(100..=weather.latency_micros_max)
        };
        let due = lock(&self.timers).now + latency;
        lock(&self.timers).unannounced.push(due);
        poll_fn(|cx| {
            let mut timers = lock(&self.timers);
            if due <= timers.now {
                return Poll::Ready(timers.now);
            }
            timers.wakers.entry(due).or_default().push(cx.waker().clone());
            Poll::Pending
        })
        .await
    }

    async fn request<T>(&self, apply: impl FnOnce(&MemoryBucket) -> T + Send + 'static) -> Result<T> {
        let now = self.travel().await;
        let outcome = lock(&self.weather).meet(now, &self.objects, apply);
        self.travel().await;
        outcome.ok_or_else(|| Error::Bucket("the bucket did not answer".into()))
    }

    async fn read(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let own = name.to_owned();
        let Some(bytes) = self.request(move |objects| at_once(objects.get_range(&own, range))).await? else {
            return Ok(None);
        };
        let weather = &mut *lock(&self.weather);
        if weather.spoiled_until <= lock(&self.timers).now || bytes.is_empty() {
            return Ok(Some(bytes));
        }
        probe::reached("fault: an object may be missing or damaged");
        let place = weather.dice.index(bytes.len());
        Ok(match name.bytes().map(usize::from).sum::<usize>() % 5 {
            0 => None,
            // An uploader may replace a damaged head, which would then not come back.
            _ if name.ends_with(".head") => Some(bytes),
            1 => Some(bytes.slice(..place)),
            2 => Some([&bytes[..place], &[!bytes[place]], &bytes[place + 1..]].concat().into()),
            _ => Some(bytes),
        })
    }
}

impl Weather {
    fn meet<T>(
        &mut self,
        now: Time,
        objects: &MemoryBucket,
        apply: impl FnOnce(&MemoryBucket) -> T + Send + 'static,
    ) -> Option<T> {
        for (_, write) in self.late.extract_if(.., |(due, _)| *due <= now) {
            write(objects);
        }
        if self.dice.chance(self.flakiness / 20.0) {
            probe::reached("fault: the bucket goes down");
            self.down_until = now + self.dice.millis(100..=5_000);
        }
        if self.dice.chance(self.flakiness / 10.0) {
            self.spoiled_until = now + self.dice.millis(100..=3_000);
        }
        if now < self.down_until {
            return None;
        }
        if !self.dice.chance(self.flakiness) {
            return Some(apply(objects));
        }
        match self.dice.index(3) {
            0 => drop(apply(objects)),
            1 => {
                self.late.push((now + self.dice.millis(1..=5_000), Box::new(|objects| drop(apply(objects)))))
            }
            _ => {}
        }
        None
    }
}

impl Bucket for FaultyBucket {
    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let bytes = self.read(name, 0..u64::MAX).await?;
        lock(&self.scrubs).note_read(name, lock(&self.timers).now);
        Ok(bytes)
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        self.read(name, range).await
    }

    async fn size(&self, name: &str) -> Result<Option<u64>> {
        let name = name.to_owned();
        self.request(move |objects| at_once(objects.size(&name))).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let name = name.to_owned();
        self.request(move |objects| at_once(objects.put(&name, bytes))).await
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        let name = name.to_owned();
        self.request(move |objects| at_once(objects.create(&name, bytes))).await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        let name = name.to_owned();
        self.request(move |objects| at_once(objects.delete(&name))).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let folder = folder.to_owned();
        self.request(move |objects| at_once(objects.list(&folder))).await
    }

    async fn folders(&self, folder: &str) -> Result<Vec<String>> {
        let folder = folder.to_owned();
        self.request(move |objects| at_once(objects.folders(&folder))).await
    }
}

impl BucketThread {
    pub fn ask(
        &mut self,
        env: &mut Env,
        caller: Caller,
        shard: ShardId,
        id: MetaId,
        request: ArchiveRequest,
    ) {
        let (archive, replies) = (self.archive.clone(), self.replies.clone());
        let (bucket, step) = match &request {
            ArchiveRequest::Scrub(step) => (archive.bucket.clone(), Some(step.clone())),
            _ => (archive.bucket.clone(), None),
        };
        step.iter().for_each(|step| lock(&bucket.scrubs).note_step(step, env.now()));
        let reply = move |reply: ArchiveReply| {
            if let (Some(step), ArchiveReply::Scrubbed(progress)) = (step, &reply) {
                lock(&bucket.scrubs).note_progress(*step, progress);
            }
            lock(&replies).push((caller, lane::Input::Archive(shard, id, reply)))
        };
        self.jobs.push(Box::pin(async move { archive.serve(request, reply).await }));
        env.agenda.after(Duration::ZERO, Event::Bucket(caller.address.host.number()));
    }

    /// Runs the jobs until they all wait, and returns their replies.
    pub fn run(&mut self, env: &mut Env, broker: usize) -> Vec<(Caller, lane::Input)> {
        let timers = &self.archive.bucket.timers;
        lock(timers).now = env.now();
        let due: Vec<_> =
            lock(timers).wakers.extract_if(..=env.now(), |_, _| true).flat_map(|(_, all)| all).collect();
        due.into_iter().for_each(Waker::wake);
        let woken = Arc::new(Woken(true.into()));
        let waker = Waker::from(woken.clone());
        while woken.0.swap(false, Ordering::Relaxed) {
            while self.jobs.poll_next_unpin(&mut Context::from_waker(&waker)) == Poll::Ready(Some(())) {}
        }
        lock(&self.archive.bucket.scrubs).check(&env.checker);
        for due in lock(timers).unannounced.drain(..) {
            env.agenda.at(due, Event::Bucket(broker));
        }
        std::mem::take(&mut lock(&self.replies))
    }
}

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn at_once<T>(request: impl Future<Output = Result<T>>) -> T {
    request.now_or_never().and_then(Result::ok).expect("memory answers")
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the run")
}
