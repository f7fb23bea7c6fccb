//! Checking one broker, which also introduces the gateway to it.

use std::time::Duration;

use control::gateway::{Answer, CHECK_EVERY, Introduction};
use ledger::{BrokerRecord, Incarnation};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};
use transport::call::{self, Connection, Request};

/// A check is given up after this long, and the next opens a new connection. Until then a late answer counts, or a
/// broker whose handshakes are slow would never be heard.
const PATIENCE: Duration = Duration::from_secs(2);

const ANSWER_BYTES_MAX: usize = 4096;

/// What has come of a check.
pub struct Outcome {
    pub broker: Incarnation,
    pub answer: Option<Answer>,
    /// Whether the broker runs on the gateway's own machine.
    pub is_local: bool,
}

/// Checks a broker until the future is dropped. It does so at once when the introduction changes.
pub async fn check_for_ever(
    broker: BrokerRecord,
    mut introduction: watch::Receiver<String>,
    outcomes: mpsc::Sender<Outcome>,
) {
    let address = format!("{}:{}", broker.host, broker.http_port);
    let report = async |answer: Option<(Answer, bool)>| {
        let (answer, is_local) = answer.unzip();
        let outcome = Outcome { broker: broker.incarnation, answer, is_local: is_local.unwrap_or(false) };
        outcomes.send(outcome).await.ok();
    };
    let mut connection = None;
    loop {
        let next_at = Instant::now() + CHECK_EVERY;
        let body = introduction.borrow_and_update().clone();
        let mut check = Box::pin(timeout(PATIENCE, ask(connection.take(), &address, body)));
        let outcome = loop {
            match timeout(CHECK_EVERY, &mut check).await {
                Ok(outcome) => break outcome.ok().flatten(),
                Err(_) => report(None).await,
            }
        };
        let answer;
        (connection, answer) = outcome.unzip();
        report(answer).await;
        tokio::select! {
            () = sleep_until(next_at) => {}
            Ok(()) = introduction.changed() => {}
        }
    }
}

async fn ask(kept: Option<Connection>, address: &str, body: String) -> Option<(Connection, (Answer, bool))> {
    let exchange = async {
        let mut connection = match kept.filter(|connection| !connection.is_closed()) {
            Some(connection) => connection,
            None => Connection::open(address).await?,
        };
        let answer = connection.send(Request::post(Introduction::PATH), body, ANSWER_BYTES_MAX).await?;
        Ok::<_, call::Error>((connection, call::success(answer)?))
    };
    let outcome = exchange.await;
    let (connection, body) =
        outcome.inspect_err(|error| tracing::debug!(address, %error, "a check has failed")).ok()?;
    let (own, peer) = connection.ends();
    let answer = Answer { address: peer.ip(), welcome: transport::json::decode(body).ok()? };
    Some((connection, (answer, own.ip() == peer.ip() || peer.ip().is_loopback())))
}

#[cfg(test)]
mod tests {
    use control::gateway::Welcome;

    use super::*;

    #[test]
    fn golden() {
        let mut golden = golden::Golden::new(formats::NODE_API, "gateway");
        golden.heading("What a gateway tells a broker");
        golden.json::<Introduction>(transport::json::encode, |json| transport::json::decode(json).unwrap());
        golden.heading("What the broker answers");
        golden.json::<Welcome>(transport::json::encode, |json| transport::json::decode(json).unwrap());
        golden.check();
    }
}
