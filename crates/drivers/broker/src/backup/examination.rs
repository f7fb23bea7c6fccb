//! The look at the bucket that comes before a hand-over, while clients are still served.
//!
//! Only brokers know their bucket, so the command asks one. That may take a minute, so it asks again and again.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bucket::Bucket;
use ledger::BrokerRecord;
use metadata::Client;
use transport::Clock;
use transport::call::{self, Request, StatusCode};
use transport::status::Router;
use transport::status::axum::routing::post;

use super::station::Station;

const PATH: &str = "/beat/examination";
const POLL: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(30);

/// The request's body is the number that the caller has chosen for its examination.
pub fn router(station: Arc<Station>) -> Router {
    let serve = async move |number: String| {
        let Ok(number) = number.parse() else { return (StatusCode::BAD_REQUEST, String::new()) };
        let mut state = station.state();
        match &state.examined {
            Some((done, Ok(findings))) if *done == number => (StatusCode::OK, findings.to_string()),
            Some((done, Err(finding))) if *done == number => (StatusCode::CONFLICT, finding.clone()),
            _ => {
                state.examining.get_or_insert(number);
                station.examination_wanted.notify_one();
                (StatusCode::ACCEPTED, String::new())
            }
        }
    };
    Router::new().route(PATH, post(serve))
}

pub async fn serve(station: &Station, etcd: &Client, bucket: &Bucket) -> Infallible {
    loop {
        station.examination_wanted.notified().await;
        let Some(number) = station.state().examining else { continue };
        let outcome = backup::examine_history(bucket, etcd, etcd.settings(), Clock::start().now().wall).await;
        let mut state = station.state();
        state.examining = None;
        state.examined = Some((number, outcome.map_err(|error| error.to_string())));
    }
}

/// Has a broker examine the generations that have left the disks. Returns what it says of them, as does the error.
/// Release 0.1.0 reads them all, and says nothing.
pub async fn examine_bucket(broker: &BrokerRecord) -> Result<String, String> {
    let (url, number) = (format!("http://{}:{}{PATH}", broker.host, broker.http_port), rand::random::<u64>());
    loop {
        let answer = call::send(Request::post(&url), number.to_string(), PATIENCE, usize::MAX).await;
        let answer = answer.map_err(|error| format!("the broker that was looking has failed: {error}"))?;
        match answer.status() {
            StatusCode::OK => return Ok(String::from_utf8_lossy(answer.body()).into()),
            StatusCode::ACCEPTED => tokio::time::sleep(POLL).await,
            StatusCode::CONFLICT => return Err(String::from_utf8_lossy(answer.body()).into()),
            other => return Err(format!("the broker has answered {other}")),
        }
    }
}
