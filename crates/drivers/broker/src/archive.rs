//! The threads that speak to the bucket. They also compress and decompress, which would hold up a lane for milliseconds.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bucket::Bucket;
use ledger::RollCallId;
use ledger::archive::{ArchiveReply, ArchiveRequest};
use metadata::Client;
use pack::{Archive, copies, identity};
use tokio::runtime::Handle;
use tokio::sync::Mutex;

use crate::{Config, Error, threads};

/// A bucket can be emptied, and a directory can lose its mount.
const VERDICT_LASTS: Duration = Duration::from_secs(2);
/// A copy of the cluster is looked for this often, or once for each upload's period if that is shorter.
const LOOK_INTERVAL: Duration = Duration::from_secs(60);

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// One lane's way to the bucket.
#[derive(Clone)]
pub struct BucketThread {
    /// All the lanes share it.
    pub archive: Arc<Archive<Bucket>>,
    pub thread: Handle,
    identity: Arc<Identity>,
}

/// Whether the bucket is [the cluster's](pack::identity).
struct Identity {
    etcd: Client,
    recorded: OnceLock<u64>,
    verdict: Mutex<Option<(Instant, Result<(), String>)>>,
    /// The last roll call under which this broker has [signed](backup::sign).
    signed: Mutex<Option<RollCallId>>,
    is_labelled: AtomicBool,
}

impl BucketThread {
    /// One for each lane. No request is sent yet, so a broker starts although its bucket is down.
    pub fn start(bucket: Bucket, etcd: &Client, config: &Config) -> Result<Vec<Self>, Error> {
        // Feeds take turns by this size.
        let cache_bytes = config.lane().0.topics.read_budget_bytes as u64 * u64::from(config.threads());
        let archive = Arc::new(Archive::new(bucket, pack::Settings { cache_bytes, ..Default::default() }));
        let identity = Arc::new(Identity {
            etcd: etcd.clone(),
            recorded: OnceLock::new(),
            verdict: Mutex::default(),
            signed: Mutex::default(),
            is_labelled: false.into(),
        });
        let start = |lane| {
            let thread = threads::spawn(&format!("bucket-{lane}"))?;
            Ok(Self { archive: archive.clone(), thread, identity: identity.clone() })
        };
        let threads = (0..config.threads()).map(start).collect::<Result<Vec<_>, Error>>()?;
        let interval = LOOK_INTERVAL.min(Duration::from_secs(config.bucket_seconds.get().into()));
        threads[0].thread.spawn(threads[0].clone().look_for_copies(interval));
        Ok(threads)
    }

    async fn look_for_copies(self, interval: Duration) {
        loop {
            // The uploads tell of a bucket that fails.
            if matches!(self.sign().await, Ok(true)) {
                tracing::error!(
                    "a copy of this cluster has used its bucket, or the cluster has moved or gone back to old disks. So nothing there is deleted, and restore points may be of either history; once only one is needed, remove the folder {}",
                    copies::folder(self.identity.etcd.settings().id)
                );
            }
            tokio::time::sleep(interval).await;
        }
    }

    async fn sign(&self) -> Result<bool, Failure> {
        let (bucket, etcd) = (&self.archive.bucket, &self.identity.etcd);
        self.identity.confirm(bucket).await?;
        let signature = backup::sign(bucket, etcd, etcd.settings().id).await?;
        *self.identity.signed.lock().await = Some(signature.roll_call);
        Ok(signature.has_noticed_copy)
    }

    async fn admit(&self, request: &ArchiveRequest) -> Result<(), Failure> {
        // Another bucket can give a reader nothing wrong.
        if !matches!(request, ArchiveRequest::Read(_)) {
            self.identity.confirm(&self.archive.bucket).await?;
        }
        if matches!(request, ArchiveRequest::Sweep(_)) {
            let current = metadata::roll_call::present(&self.identity.etcd).await?.id;
            if *self.identity.signed.lock().await != Some(current) {
                return Err("it is not known yet whether a copy of the cluster has used the bucket".into());
            }
        }
        Ok(())
    }

    pub fn ask(&self, request: ArchiveRequest, reply: impl FnOnce(ArchiveReply) + Send + 'static) {
        let this = self.clone();
        self.thread.spawn(async move {
            if let Err(reason) = this.admit(&request).await {
                return reply(ArchiveReply::Failed(reason.to_string()));
            }
            let is_sweep = matches!(request, ArchiveRequest::Sweep(_));
            let reply = |answer| {
                // Uploads and reads have their alerts.
                if let (true, ArchiveReply::Failed(cause)) = (is_sweep, &answer) {
                    tracing::warn!(%cause, "what has expired cannot be deleted from the bucket");
                }
                if let ArchiveReply::Scrubbed(progress) = &answer
                    && let Some(cause) = &progress.finding
                {
                    tracing::error!(%cause, "the bucket has lost archived messages; put the object back, or see `ledgerline cluster accept-loss --bucket URL`");
                }
                reply(answer)
            };
            this.archive.serve(request, reply).await;
        });
    }
}

impl Identity {
    async fn confirm(&self, bucket: &Bucket) -> Result<(), String> {
        let mut last = self.verdict.lock().await;
        if let Some((_, verdict)) = last.as_ref().filter(|(at, _)| at.elapsed() < VERDICT_LASTS) {
            return verdict.clone();
        }
        let verdict = self.compare(bucket).await.map_err(|error| error.to_string());
        *last = Some((Instant::now(), verdict.clone()));
        verdict
    }

    async fn compare(&self, bucket: &Bucket) -> Result<(), Failure> {
        let cluster = self.etcd.settings().id;
        let recorded = match self.recorded.get() {
            Some(&known) => known,
            None => match metadata::bucket::identity(&self.etcd).await? {
                Some(recorded) => recorded,
                None => {
                    let own = identity::establish(bucket, cluster, rand::random()).await?;
                    metadata::bucket::record_identity(&self.etcd, own).await?
                }
            },
        };
        identity::confirm(bucket, cluster, *self.recorded.get_or_init(|| recorded)).await?;
        if !self.is_labelled.load(Ordering::Relaxed) {
            if !identity::label(bucket, cluster, recorded).await? {
                tracing::error!(
                    "the bucket's store ignores conditional writes, so two promotions could both succeed"
                );
            }
            self.is_labelled.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}
