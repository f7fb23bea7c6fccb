//! The calls by which the keeper leads each broker through a [beat](lane::beat).

use std::sync::Arc;
use std::time::{Duration, Instant};

use lane::beat::{Cuts, Step};
use ledger::{BrokerRecord, GenerationId, Key, Revision, ShardId, WallTime};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use transport::call::{self, Connection, Request, StatusCode};
use transport::status::Router;
use transport::status::axum::body::Bytes;
use transport::status::axum::routing::post;

use super::station::Station;

const BEAT_PATH: &str = "/beat";
const FAR_PATH: &str = "/beat/far";
/// The lanes have given a beat up long before this.
const STEP_PATIENCE: Duration = Duration::from_secs(2);
const FETCH_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// With the time of the newest restore point.
    Prepare(Option<WallTime>),
    Hold(u64),
    Cut(u64),
    /// Asks for that beat's cuts, without the contents of these generations, which are in order.
    Fetch(u64, Vec<Key>),
    /// See [`lane::Input::Enclosed`].
    Enclosed(Vec<(Key, u64)>),
}

/// A call about far points.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum FarCall {
    /// See [`Step::Far`].
    Lacking(u64),
    /// The newest was cut at this time.
    Written(WallTime),
}

type FarAnswer = Vec<(ShardId, GenerationId)>;

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The revision at which a hand-over began, if this broker had stopped serving for it before the call.
    pub sealed_by: Option<Revision>,
    /// Empty but for a fetch.
    pub cuts: Cuts,
}

pub fn router(station: Arc<Station>) -> Router {
    let far_station = station.clone();
    let serve_far = async move |body: Bytes| {
        let call = transport::json::decode(body).map_err(|_| StatusCode::BAD_REQUEST)?;
        let answer = answer_far(&far_station, call).await.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        Ok::<_, StatusCode>(transport::json::encode(&answer))
    };
    let serve = async move |body: Bytes| {
        let call = transport::json::decode(body).map_err(|_| StatusCode::BAD_REQUEST)?;
        let answer = answer(&station, call).await.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        Ok::<_, StatusCode>(ledger::contents::encode(&answer).bytes)
    };
    Router::new().route(BEAT_PATH, post(serve)).route(FAR_PATH, post(serve_far))
}

async fn answer_far(station: &Station, call: FarCall) -> Option<FarAnswer> {
    match call {
        FarCall::Lacking(beat) => Some(station.step(Step::Far(beat)).await?.first_not_far),
        FarCall::Written(time) => {
            station.note_far_point(time);
            Some(Vec::new())
        }
    }
}

async fn answer(station: &Station, call: Call) -> Option<Answer> {
    let seal = station.state().seal.filter(|&(_, settled)| settled <= Instant::now());
    let mut answer = Answer { sealed_by: seal.map(|(revision, _)| revision), cuts: Cuts::default() };
    match call {
        Call::Prepare(newest) => {
            if let Some(time) = newest {
                station.note_backed_up(time);
            }
            station.step(Step::Prepare).await?;
        }
        Call::Enclosed(counts) => station.tell_enclosed(counts.into_iter().collect())?,
        Call::Hold(beat) => drop(station.step(Step::Hold(beat)).await?),
        Call::Cut(beat) => {
            let cuts = station.step(Step::Cut(beat)).await?;
            station.state().cuts = Some((beat, cuts));
        }
        Call::Fetch(beat, known) => {
            (_, answer.cuts) = station.state().cuts.take_if(|(last, _)| *last == beat)?;
            for cut in answer.cuts.shards.iter_mut().filter(|cut| known.binary_search(&cut.key).is_ok()) {
                cut.contents.clear();
            }
        }
    }
    Some(answer)
}

/// The keeper's connection to one broker. It is opened before any lane holds.
pub struct Line(Connection);

impl Line {
    pub async fn open(broker: &BrokerRecord) -> Option<Self> {
        let address = format!("{}:{}", broker.host, broker.http_port);
        timeout(STEP_PATIENCE, Connection::open(&address)).await.ok()?.ok().map(Self)
    }

    pub async fn ask(&mut self, call: &Call) -> Option<Answer> {
        let patience = if matches!(call, Call::Fetch(..)) { FETCH_PATIENCE } else { STEP_PATIENCE };
        ledger::contents::decode(&self.post(BEAT_PATH, transport::json::encode(call), patience).await?).ok()
    }

    pub async fn ask_far(&mut self, call: FarCall) -> Option<FarAnswer> {
        transport::json::decode(self.post(FAR_PATH, transport::json::encode(&call), STEP_PATIENCE).await?)
            .ok()
    }

    async fn post(&mut self, path: &str, body: String, patience: Duration) -> Option<Bytes> {
        let sent = self.0.send(Request::post(path), body, usize::MAX);
        timeout(patience, sent).await.ok()?.and_then(call::success).ok()
    }
}

/// Whether a broker answers, and has a bucket.
pub async fn backs_up(broker: &BrokerRecord) -> bool {
    async { Line::open(broker).await?.ask(&Call::Prepare(None)).await }.await.is_some()
}
