//! Which etcd member to talk to: one at a time, until it fails to answer.
//!
//! A dead member refuses at once, a cut-off one refuses as soon as it misses its leader, and a frozen
//! one runs into the timeout. Whoever notices first moves everyone on to the next. A member that is slow but
//! still talks is kept, and given more time: to move costs work, which would slow the next one too.

use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use etcd_client::{Channel, ConnectOptions, Identity, TlsOptions};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tonic::transport::Endpoint;
use transport::credentials::{self, Certificates};

use crate::{Error, Fatal};

const TIMEOUT: Duration = Duration::from_millis(750);
/// A member keeps working after its caller has given up. With a short timeout, retries of a long list would pile up
/// and none would finish.
const BULKY_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout doubles this many times while nothing answers: slow members are better than none.
const DOUBLINGS_MAX: u32 = 3;
/// Once every member has failed in a row, failures are slowed so that callers do not spin.
const PAUSE: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Size {
    Small,
    /// The answer grows with the cluster, so it may take long. Only small calls can tell that a member is frozen.
    Bulky,
}

/// Connections to some etcd members. Calls go to one of them until it fails, and then to the next.
pub struct Endpoints {
    pub(super) urls: Vec<String>,
    members: Mutex<Arc<Members>>,
    /// Where the connections' tasks run.
    runtime: Handle,
    /// How long a small call may take, before any doubling.
    timeout: Duration,
    /// How often this client has moved on. The member in use is this number modulo the number of members.
    attempt: watch::Sender<usize>,
    /// The last attempt whose member was given up for its silence. The calls that still wait for that one wait in vain.
    silent_attempt: watch::Sender<Option<usize>>,
    /// The last attempt whose member was left although it answered.
    pub(super) left_by_choice: Mutex<Option<usize>>,
    failures_in_a_row: AtomicU32,
    /// How many times the timeout is doubled, while answers are slow.
    doublings: AtomicU32,
    heard_at: Mutex<Option<Instant>>,
}

/// A client for each member.
struct Members {
    clients: Vec<etcd_client::Client>,
    certificates: Option<Arc<Certificates>>,
}

impl Members {
    async fn new(urls: Vec<String>) -> Result<Self, Fatal> {
        let certificates = credentials::installed().map(|credentials| credentials.certificates());
        let mut clients = Vec::new();
        for url in urls {
            let client = client_of(&url).await;
            clients.push(client.map_err(|error| Fatal::Endpoints(format!("{url}: {error}")))?);
        }
        Ok(Self { clients, certificates })
    }
}

async fn client_of(url: &str) -> Result<etcd_client::Client, etcd_client::Error> {
    let mut endpoint = Endpoint::from_shared(credentials::secured(url))?
        .connect_timeout(Duration::from_secs(1))
        .keep_alive_while_idle(true)
        .http2_keep_alive_interval(Duration::from_secs(10))
        .keep_alive_timeout(Duration::from_secs(5));
    if let Some(credentials) = credentials::installed() {
        let mut tls = TlsOptions::new();
        if let Some(node) = &credentials.certificates().node {
            tls = tls.identity(Identity::from_pem(&node.certificate_pem, &node.private_key_pem));
        }
        endpoint = endpoint.tls_config_with_verifier(tls, credentials.server_verifier())?;
    }
    let channel = Channel::Tonic(tonic::transport::Channel::balance_list([endpoint].into_iter()));
    etcd_client::Client::from_channel(channel, Some(ConnectOptions::new().with_require_leader(true))).await
}

impl Endpoints {
    /// Makes no connection yet.
    pub async fn new(urls: &[String]) -> Result<Self, Fatal> {
        let urls =
            urls.iter().map(|url| transport::node_url(url).map_err(|bad| Fatal::Endpoints(bad.to_string())));
        let urls = urls.collect::<Result<Vec<_>, _>>()?;
        let members = Members::new(urls.clone()).await?;
        if urls.is_empty() {
            return Err(Fatal::Endpoints("there are none".into()));
        }
        let attempt = watch::Sender::new(rand::random_range(0..urls.len()));
        Ok(Self {
            urls,
            members: Mutex::new(Arc::new(members)),
            runtime: Handle::current(),
            timeout: TIMEOUT,
            attempt,
            silent_attempt: watch::Sender::new(None),
            left_by_choice: Mutex::default(),
            failures_in_a_row: 0.into(),
            doublings: 0.into(),
            heard_at: Mutex::default(),
        })
    }

    /// Gives every call the time of a long list. No node does that, since it would be slow to leave a dead member. The upgrade does.
    pub fn patient(self) -> Self {
        Self { timeout: BULKY_TIMEOUT, ..self }
    }

    pub(super) fn len(&self) -> usize {
        self.urls.len()
    }

    /// A client keeps the certificate that it was made with, so it is made anew after a renewal.
    pub(super) async fn member(&self, attempt: usize) -> etcd_client::Client {
        let in_use = || self.members.lock().expect("a panic ends the process");
        let mut members = Arc::clone(&in_use());
        if let Some((made_with, credentials)) = members.certificates.as_ref().zip(credentials::installed())
            && !Arc::ptr_eq(made_with, &credentials.certificates())
            && let Ok(Ok(renewed)) = self.runtime.spawn(Members::new(self.urls.clone())).await
        {
            // The member in use may be the one that has been revoked.
            if renewed.certificates.as_ref().is_some_and(|new| new.revoked.exceed(&made_with.revoked)) {
                self.give_up(attempt);
            }
            members = Arc::new(renewed);
            *in_use() = Arc::clone(&members);
        }
        members.clients[attempt % self.len()].clone()
    }

    pub(super) fn attempt(&self) -> usize {
        *self.attempt.borrow()
    }

    /// Gives up on the member that was in use at this attempt, unless another call already has.
    pub(super) fn give_up(&self, attempt: usize) {
        self.move_on(attempt, 1);
    }

    pub(super) fn move_on(&self, attempt: usize, members: usize) {
        self.attempt.send_if_modified(|current| {
            let first = *current == attempt;
            *current += if first { members } else { 0 };
            first
        });
    }

    /// How many places ahead the promptest other member is. A call also times out if the leader is silent, and the next
    /// member may be that one.
    ///
    /// One that has a leader is worth a short wait. Otherwise a client that is cut off from the leader together with its
    /// nearest member would go back and forth between those two, and never try the third.
    async fn distance_to_a_live_member(&self, attempt: usize) -> usize {
        let ask = async |distance| {
            let status = self.member(attempt + distance).await.status().await;
            (distance, status.is_ok_and(|status| status.leader() != 0))
        };
        let answers = FuturesUnordered::from_iter((1..self.len()).map(ask));
        let (mut answers, mut promptest) = (pin!(answers.take_until(tokio::time::sleep(TIMEOUT / 3))), None);
        while let Some((distance, has_leader)) = answers.next().await {
            if has_leader {
                return distance;
            }
            promptest.get_or_insert(distance);
        }
        promptest.unwrap_or(1)
    }

    pub(super) async fn given_up(&self, attempt: usize) {
        let _ = self.attempt.subscribe().wait_for(|current| *current != attempt).await;
    }

    /// Notes a sign of life, such as a watch's event, from the member that was in use at this attempt.
    pub(super) fn heard(&self, attempt: usize) {
        if self.attempt() == attempt {
            *self.heard_at() = Some(Instant::now());
        }
    }

    fn heard_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.heard_at.lock().expect("a panic ends the process")
    }

    /// Makes one call, once.
    pub async fn call<T, F>(&self, call: impl FnOnce(etcd_client::Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        self.call_of(Size::Small, call).await
    }

    pub(super) async fn call_of<T, F>(
        &self,
        size: Size,
        call: impl FnOnce(etcd_client::Client) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        let (attempt, began) = (self.attempt(), Instant::now());
        let rounds = self.failures_in_a_row.load(Ordering::Relaxed) / self.len() as u32;
        let doublings = rounds.max(self.doublings.load(Ordering::Relaxed)).min(DOUBLINGS_MAX);
        let timeout = if size == Size::Bulky { BULKY_TIMEOUT } else { self.timeout * (1 << doublings) };
        let member = self.member(attempt).await;
        let mut silent_attempt = self.silent_attempt.subscribe();
        let answer = tokio::select! {
            biased;
            answer = tokio::time::timeout(timeout, call(member)) => answer,
            () = self.given_up(attempt), if size == Size::Bulky => {
                return Err(Error::Unknown("its member has stopped answering".into()));
            }
            _ = silent_attempt.wait_for(|silent| *silent == Some(attempt)) => {
                return Err(Error::Unknown("its member has stopped answering".into()));
            }
        };
        let has_timed_out = answer.is_err();
        let reason = match answer {
            Ok(Ok(answer)) => {
                self.heard(attempt);
                self.failures_in_a_row.store(0, Ordering::Relaxed);
                let is_slow = size == Size::Small && began.elapsed() > TIMEOUT / 2;
                self.doublings.store(if is_slow { doublings.max(1) } else { 0 }, Ordering::Relaxed);
                return Ok(answer);
            }
            Ok(Err(etcd_client::Error::GRpcStatus(status))) => status.message().to_owned(),
            Ok(Err(error)) => error.to_string(),
            Err(_)
                if doublings < DOUBLINGS_MAX
                    && self.heard_at().is_some_and(|at| at.elapsed() < TIMEOUT / 2) =>
            {
                self.doublings.store(doublings + 1, Ordering::Relaxed);
                return Err(Error::Unknown(format!("it is busy, and took longer than {timeout:?}")));
            }
            Err(_) => format!("timed out after {timeout:?}"),
        };
        tracing::debug!(member = attempt % self.len(), reason, "an etcd call failed");
        let has_choice =
            (has_timed_out || reason.contains("no leader")) && self.len() > 2 && self.attempt() == attempt;
        let distance = if has_choice { Box::pin(self.distance_to_a_live_member(attempt)).await } else { 1 };
        let is_first = self.attempt() == attempt;
        if is_first {
            self.failures_in_a_row.fetch_add(1, Ordering::Relaxed);
        }
        self.move_on(attempt, distance);
        // With only one member, the calls would come straight back to it.
        if is_first && has_timed_out && self.len() > 1 {
            self.silent_attempt.send_replace(Some(attempt));
        }
        if rounds > 0 {
            tokio::time::sleep(PAUSE).await;
        }
        Err(Error::Unknown(reason))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_call_does_not_wait_for_a_member_that_another_has_found_silent() {
        let endpoints =
            Endpoints::new(&["http://127.0.0.1:1".into(), "http://127.0.0.1:2".into()]).await.unwrap();
        let unanswered = async |after| {
            tokio::time::sleep(after).await;
            endpoints.call(|_| std::future::pending::<Result<(), _>>()).await.unwrap_err().to_string()
        };
        let (first, later) = tokio::join!(unanswered(Duration::ZERO), unanswered(TIMEOUT / 2));
        assert!(first.contains("timed out") && later.contains("stopped answering"), "{first}; {later}");
    }
}
