//! Stopping politely. It only saves clients time: a broker that is killed instead loses nothing.

use std::io;
use std::time::Duration;

use metadata::Membership;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::relays::Relays;
use crate::status::Overview;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Lets the commands that send clients on arrive before the sockets are reset.
const LINGER: Duration = Duration::from_millis(200);

/// How long a reader of pulsar-rs may take to answer its eviction. Only that answer keeps it from getting its queue again.
const QUEUE_PATIENCE: Duration = Duration::from_secs(10);

/// How long the questions that have crossed a move may wait for the next owner.
const RELAY_PATIENCE: Duration = Duration::from_secs(3);

/// The lease runs out by itself, so an etcd that does not answer is not worth a longer wait.
const REVOKE_PATIENCE: Duration = Duration::from_secs(1);

pub struct Signals {
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    pub fn new() -> io::Result<Self> {
        Ok(Self { terminate: signal(SignalKind::terminate())?, interrupt: signal(SignalKind::interrupt())? })
    }

    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

/// Asks the other brokers to claim this one's shards, and serves them until they have.
pub async fn hand_over(membership: &Membership, overview: &Overview, relays: &Relays, patience: Duration) {
    tracing::info!(shards = overview.owned_shards(), "stopping: handing shards over");
    overview.set_leaving();
    membership.set_leaving();
    let handed_over = async {
        while overview.owned_shards() > 0 && overview.has_heir() {
            sleep(POLL_INTERVAL).await;
        }
    };
    if timeout(patience, handed_over).await.is_err() {
        tracing::warn!(
            shards = overview.owned_shards(),
            "not all shards were taken; leaving them to failover"
        );
    }
    let reported = async {
        while overview.has_unreported_queues() && overview.has_heir() {
            sleep(POLL_INTERVAL).await;
        }
    };
    if timeout(QUEUE_PATIENCE, reported).await.is_err() {
        tracing::warn!("a reader has not answered its eviction, and may get what it had queued again");
    }
    sleep(LINGER).await;
    if !relays.is_idle() {
        let answered = async {
            while !relays.is_idle() {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(RELAY_PATIENCE, answered).await.ok();
        sleep(LINGER).await;
    }
}

pub async fn leave(membership: Membership) {
    if timeout(REVOKE_PATIENCE, membership.exit()).await.is_err() {
        tracing::warn!("etcd did not answer; this broker's record will last until its lease runs out");
    }
    tracing::info!("the broker has stopped");
}
