//! Looking whether this cluster is still the one that serves.
//!
//! The marker of a promotion or a hand-over is in the bucket. Whoever sees it notes that in etcd, so the site stays stopped
//! even if the bucket is later out of reach.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use backup::succession;
use bucket::Bucket;
use futures_util::{StreamExt, stream};
use ledger::{Revision, Time, Versioned, WallTime};
use metadata::backup::site::{self, Site};
use metadata::{Client, place};
use tokio::time::{sleep, timeout};
use transport::call::{Method, StatusCode};
use transport::status::Router;
use transport::status::axum::Json;
use transport::status::axum::extract::Request;
use transport::status::axum::middleware::{self, Next};
use transport::status::axum::response::IntoResponse;

use super::station::Station;
use crate::Error;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Each look costs two requests.
const BUCKET_LOOK_EVERY: Duration = Duration::from_secs(2);
/// One whose connection has silently died must not hold up the next.
const LOOKS_AT_ONCE: usize = 8;
/// A broker starts although its bucket is down, unless the disks are copies.
const BUCKET_PATIENCE: Duration = Duration::from_secs(3);
/// Beyond the delay of acks, this is for those that were on their way.
const SETTLING: Duration = Duration::from_secs(1);

pub struct Lookout {
    pub etcd: Client,
    pub bucket: Option<Bucket>,
    pub station: Arc<Station>,
    pub ack_delay: Duration,
    /// The bucket's identity, once etcd has told it. A mandate must outlast etcd.
    pub identity: OnceLock<u64>,
}

impl Lookout {
    /// Fails if the broker must not serve.
    pub async fn look_first(&self) -> Result<(), Error> {
        loop {
            // A roll call can keep etcd from answering for any time, so the look that counts comes after that.
            let (site, is_put_back) = tokio::select! {
                found = self.read_site() => found?,
                ended = self.until_marked() => return Err(ended),
            };
            if !is_put_back {
                return match timeout(BUCKET_PATIENCE, self.find_any_marker()).await {
                    Ok(Ok(Some(ended))) => Err(self.note(ended).await),
                    Ok(_) | Err(_) => self.obey(site).await,
                };
            }
            match self.judge_put_back().await {
                Ok(Some(ended)) => return Err(self.note(ended).await),
                Ok(None) => {}
                Err(cause) => {
                    tracing::error!(
                        %cause,
                        "the storage disks are copies, so nobody is served until the bucket says that no other site has taken over"
                    );
                    sleep(BUCKET_LOOK_EVERY).await;
                }
            }
        }
    }

    /// Returns the marker, or else has the store forget that it may have been put back. An empty mount point has no marker
    /// either, so only the cluster's own bucket is believed.
    async fn judge_put_back(&self) -> Result<Option<Site>, backup::Error> {
        if let Some((bucket, recorded)) =
            self.bucket.as_ref().zip(metadata::bucket::identity(&self.etcd).await?)
        {
            pack::identity::confirm(bucket, self.etcd.settings().id, recorded).await?;
        }
        let marker = self.find_any_marker().await?;
        if marker.is_none() {
            place::clear_put_back(&self.etcd).await?;
        }
        Ok(marker)
    }

    /// Otherwise a disk that was moved beside running brokers would keep them from starting in some later outage of the bucket.
    async fn clear_put_back_for_ever(&self) -> Infallible {
        loop {
            sleep(BUCKET_LOOK_EVERY).await;
            if place::is_put_back(&self.etcd).await == Ok(true) {
                self.judge_put_back().await.ok();
            }
        }
    }

    async fn until_marked(&self) -> Error {
        let turns = stream::repeat(()).then(|()| sleep(BUCKET_LOOK_EVERY));
        let mut looks = pin!(turns.map(|()| self.find_any_marker()).buffer_unordered(LOOKS_AT_ONCE));
        loop {
            if let Some(Ok(Some(ended))) = looks.next().await {
                return self.note(ended).await;
            }
        }
    }

    /// Also returns whether the cluster [may have been put back](place::is_put_back).
    async fn read_site(&self) -> Result<(Option<Versioned<Site>>, bool), Error> {
        loop {
            let read = async { Ok((site::read(&self.etcd).await?, place::is_put_back(&self.etcd).await?)) };
            match read.await {
                Ok(found) => return Ok(found),
                Err(metadata::Error::Fatal(fatal)) => return Err(fatal.into()),
                Err(_) => sleep(LOOK_EVERY / 10).await,
            }
        }
    }

    /// Returns why the broker must stop.
    pub async fn until_ended(&self) -> Error {
        let in_etcd = async {
            loop {
                sleep(LOOK_EVERY).await;
                if let Ok(site) = site::read(&self.etcd).await
                    && let Err(ended) = self.obey(site).await
                {
                    return ended;
                }
            }
        };
        tokio::select! {
            ended = in_etcd => ended,
            never = self.clear_put_back_for_ever() => match never {},
            never = self.petition_for_ever() => match never {},
            ended = self.until_marked() => ended,
        }
    }

    async fn petition_for_ever(&self) -> Infallible {
        let Some(far) = &self.station.far else { return std::future::pending().await };
        far.petition_for_ever(self.etcd.settings().id, self.station.lanes()).await
    }

    /// Renews the mandate after a look that has found no marker, unless the bucket is another than the cluster's.
    async fn renew_mandate(&self, bucket: &Bucket, asked: Time) -> Result<(), backup::Error> {
        let Some(far) = &self.station.far else { return Ok(()) };
        let recorded = match self.identity.get() {
            Some(&known) => Some(known),
            None => metadata::bucket::identity(&self.etcd).await?,
        };
        if let Some(recorded) = recorded {
            pack::identity::confirm(bucket, self.etcd.settings().id, *self.identity.get_or_init(|| recorded))
                .await?;
        }
        far.on_unmarked_bucket(asked, self.station.lanes());
        Ok(())
    }

    /// etcd may know of neither, if the whole cluster has been put back.
    async fn find_any_marker(&self) -> Result<Option<Site>, backup::Error> {
        let Some(bucket) = &self.bucket else { return Ok(None) };
        let (cluster, asked) = (self.etcd.settings().id, super::mandate::now());
        let found =
            tokio::join!(succession::promotion(bucket, cluster), succession::hand_over(bucket, cluster));
        match found {
            (Ok(Some(promotion)), _) => Ok(Some(Site::Superseded(promotion.successor))),
            (_, Ok(Some(last))) => Ok(Some(Site::HandedOver(last))),
            (Ok(None), Ok(None)) => {
                self.renew_mandate(bucket, asked).await?;
                self.station.state().bucket_seen_at = Some(Instant::now());
                Ok(None)
            }
            (Err(cause), _) => {
                tracing::warn!(%cause, "a promotion of another site would go unnoticed");
                Err(cause)
            }
            (_, Err(cause)) => Err(cause),
        }
    }

    async fn note(&self, ended: Site) -> Error {
        self.seal(Some(Revision::ABSENT));
        timeout(LOOK_EVERY, site::end(&self.etcd, ended)).await.ok();
        ended.into()
    }

    async fn obey(&self, site: Option<Versioned<Site>>) -> Result<(), Error> {
        self.seal(site.as_ref().map(|site| site.revision));
        let Some(site) = site else { return Ok(()) };
        match (site.value, &self.bucket) {
            (Site::HandingOver, Some(_)) => Ok(()),
            (Site::Marking(last) | Site::HandedOver(last), Some(bucket)) => {
                while let Err(cause) = self.end_hand_over(bucket, site.revision, last).await {
                    tracing::warn!(%cause, "cannot mark the hand-over as ended");
                    sleep(BUCKET_LOOK_EVERY).await;
                }
                Err(Site::HandedOver(last).into())
            }
            (ended, _) => Err(ended.into()),
        }
    }

    /// The command reports success by etcd's record, so the bucket's marker comes first.
    async fn end_hand_over(
        &self,
        bucket: &Bucket,
        seen: Revision,
        last: WallTime,
    ) -> Result<(), backup::Error> {
        succession::mark_hand_over(bucket, self.etcd.settings().id, last).await?;
        site::replace(&self.etcd, seen, Some(Site::HandedOver(last))).await?;
        Ok(())
    }

    fn seal(&self, by: Option<Revision>) {
        seal(&self.station, by, self.ack_delay);
    }
}

/// Has the broker serve nobody until it has looked whether it may.
pub fn keep_clients_out(station: &Station) {
    seal(station, Some(Revision::ABSENT), Duration::ZERO);
}

/// A seal that rests on no record of the site has the revision [`Revision::ABSENT`].
fn seal(station: &Station, by: Option<Revision>, ack_delay: Duration) {
    let mut state = station.state();
    if state.seal.map(|(revision, _)| revision) != by {
        tracing::info!(serves_clients = by.is_none(), "the site's state has changed");
        for lane in station.lanes.get().into_iter().flatten() {
            lane.send(vec![lane::Input::Seal(by.is_some())]);
        }
        state.seal = by.map(|revision| (revision, Instant::now() + ack_delay + SETTLING));
    }
}

/// A change that ends after the seal may be missing from the last restore point, so it is not reported as done either.
pub fn refuse_changes_while_sealed(routes: Router, station: Arc<Station>) -> Router {
    routes.layer(middleware::from_fn(move |request: Request, next: Next| {
        let (station, may_change) = (station.clone(), request.method() != Method::GET);
        async move {
            // Without a mandate even a reading may be of a history that has been replaced.
            let lacks_mandate = || station.far.as_ref().is_some_and(|far| far.lacks_mandate());
            let is_refused = || lacks_mandate() || (may_change && station.state().seal.is_some());
            let answer = if is_refused() { None } else { Some(next.run(request).await) };
            answer.filter(|_| !is_refused()).unwrap_or_else(|| {
                let reason = match station.state().seal {
                    Some((Revision::ABSENT, _)) | None => {
                        "this broker serves nobody now; see `ledgerline cluster status`".into()
                    }
                    Some(_) => Site::HandingOver.to_string(),
                };
                let reason = serde_json::json!({ "reason": reason });
                (StatusCode::SERVICE_UNAVAILABLE, Json(reason)).into_response()
            })
        }
    }))
}
