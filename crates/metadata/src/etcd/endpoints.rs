//! Which etcd member to talk to: one at a time, until it fails to answer.
//!
//! A dead member refuses at once, a cut-off one refuses as soon as it misses its leader, and a frozen
//! one runs into the timeout. Whoever notices first moves everyone on to the next.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use etcd_client::{Certificate, ConnectOptions, Identity, TlsOptions};
use net::credentials;
use tokio::sync::watch;

use crate::{Error, Fatal};

const TIMEOUT: Duration = Duration::from_millis(750);
/// The timeout doubles this many times while nothing answers: slow members are better than none.
const DOUBLINGS_MAX: u32 = 3;
/// Once every member has failed in a row, failures are slowed so that callers do not spin.
const PAUSE: Duration = Duration::from_millis(25);

pub struct Endpoints {
    members: Vec<etcd_client::Client>,
    /// Counts the moves; the member in use is this modulo their number.
    turn: watch::Sender<usize>,
    failures_in_a_row: AtomicU32,
}

impl Endpoints {
    /// Makes no connection yet.
    pub async fn new(urls: &[String]) -> Result<Self, Fatal> {
        let mut options = ConnectOptions::new()
            .with_require_leader(true)
            .with_connect_timeout(Duration::from_secs(1))
            .with_keep_alive(Duration::from_secs(10), Duration::from_secs(5));
        if let Some(credentials) = credentials::installed() {
            let mut tls = TlsOptions::new().ca_certificate(Certificate::from_pem(&credentials.authority_pem));
            if let Some(node) = &credentials.identity {
                tls = tls.identity(Identity::from_pem(&node.certificate_pem, &node.private_key_pem));
            }
            options = options.with_tls(tls);
        }
        let mut members = Vec::new();
        for url in urls {
            let member =
                etcd_client::Client::connect([credentials::secured(url)], Some(options.clone())).await;
            members.push(member.map_err(|error| Fatal::Endpoints(format!("{url}: {error}")))?);
        }
        if members.is_empty() {
            return Err(Fatal::Endpoints("there are none".into()));
        }
        let turn = watch::Sender::new(rand::random_range(0..members.len()));
        Ok(Self { members, turn, failures_in_a_row: AtomicU32::new(0) })
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn turn(&self) -> usize {
        *self.turn.borrow()
    }

    /// Gives up on the member of this turn, unless someone has already.
    pub fn give_up(&self, turn: usize) {
        self.turn.send_if_modified(|current| {
            let first = *current == turn;
            *current += usize::from(first);
            first
        });
    }

    pub async fn given_up(&self, turn: usize) {
        let _ = self.turn.subscribe().wait_for(|current| *current != turn).await;
    }

    /// Makes one call, once.
    pub async fn call<T, F>(&self, call: impl FnOnce(etcd_client::Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        let turn = self.turn();
        let rounds = self.failures_in_a_row.load(Ordering::Relaxed) / self.len() as u32;
        let timeout = TIMEOUT * (1 << rounds.min(DOUBLINGS_MAX));
        let reason = match tokio::time::timeout(timeout, call(self.members[turn % self.len()].clone())).await
        {
            Ok(Ok(answer)) => {
                self.failures_in_a_row.store(0, Ordering::Relaxed);
                return Ok(answer);
            }
            Ok(Err(etcd_client::Error::GRpcStatus(status))) => status.message().to_owned(),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("timed out after {timeout:?}"),
        };
        tracing::debug!(member = turn % self.len(), reason, "an etcd call failed");
        if self.turn() == turn {
            self.failures_in_a_row.fetch_add(1, Ordering::Relaxed);
        }
        self.give_up(turn);
        if rounds > 0 {
            tokio::time::sleep(PAUSE).await;
        }
        Err(Error::Unknown(reason))
    }
}
