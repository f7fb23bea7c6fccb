//! Comparing the machine's wall clock with the other nodes', by the rule in [`control::clocks`].
//!
//! A jump of the clock ends each lane's lease on the limits, and none is renewed until the clock is trusted again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use control::clocks;
use futures_util::{StreamExt, stream};
use ledger::{NodeName, StorageState};
use records::Change;
use transport::Clock;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const COMPARE_EVERY: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_secs(2);
/// An answer is off by half of this at most.
const PATIENCE: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 8;

pub struct ClockCheck {
    me: NodeName,
    clock: Clock,
    started: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The other nodes' HTTP addresses, by role and name.
    addresses: BTreeMap<(&'static str, NodeName), String>,
    /// How the machine's clock was set when it was last compared, unless it was then too far ahead.
    trusted: Option<Duration>,
    /// How it would then have had to be set, to agree with most.
    unlagged: Option<Duration>,
}

impl ClockCheck {
    pub fn start(me: NodeName) -> Arc<Self> {
        let check =
            Arc::new(Self { me, clock: Clock::start(), started: Instant::now(), state: Mutex::default() });
        tokio::spawn(Arc::clone(&check).compare_for_ever());
        check
    }

    /// Takes what the watch on etcd has seen.
    pub fn observe(&self, changes: &[Change]) {
        let addresses = &mut self.state().addresses;
        for change in changes {
            let (node, address) = match change {
                Change::Broker(name, record) if *name != self.me => {
                    let address =
                        record.as_ref().map(|broker| format!("{}:{}", broker.host, broker.http_port));
                    (("broker", name.clone()), address)
                }
                Change::Storage(name, Some(node)) => (
                    ("storage", name.clone()),
                    // One that is drained may have been switched off.
                    (node.state == StorageState::Active).then(|| node.http_address()),
                ),
                _ => continue,
            };
            match address {
                Some(address) => addresses.insert(node, address),
                None => addresses.remove(&node),
            };
        }
    }

    /// Whether other nodes have borne the machine's clock out since it last jumped.
    pub fn is_trusted(&self) -> bool {
        let setting = self.clock.started_since_1970();
        self.state().trusted.is_some_and(|trusted| setting <= trusted + PATIENCE)
    }

    /// How far the machine's clock is behind most nodes', if that is beyond doubt. A jump back counts at once.
    pub async fn lag(&self) -> Duration {
        // A broker that has just started gives the others a moment to answer.
        while self.state().unlagged.is_none() && self.started.elapsed() < RETRY {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let lag = self.state().unlagged.unwrap_or_default().saturating_sub(self.clock.started_since_1970());
        if lag > PATIENCE { lag } else { Duration::ZERO }
    }

    async fn compare_for_ever(self: Arc<Self>) -> Infallible {
        let (mut due, mut quiet_until) = (Instant::now(), Instant::now() + COMPARE_EVERY);
        loop {
            let mut pause = LOOK_EVERY;
            if due <= Instant::now() || !self.is_trusted() {
                self.compare().await;
                due = Instant::now() + COMPARE_EVERY;
            }
            if self.is_trusted() {
                quiet_until = Instant::now() + COMPARE_EVERY;
            } else if quiet_until <= Instant::now() {
                tracing::error!(
                    "limits drop nothing here: this machine's clock is ahead of most nodes', or too few answer on their HTTP ports"
                );
                pause = RETRY;
            }
            tokio::time::sleep(pause).await;
        }
    }

    async fn compare(&self) {
        let (setting, own) = (self.clock.started_since_1970(), (Instant::now(), Clock::of_machine()));
        // All are asked, since a fast minority would sooner or later be most of some sample.
        let addresses: Vec<_> = self.state().addresses.values().cloned().collect();
        let answers: Vec<_> = stream::iter(addresses)
            .map(|address| ahead_by(address, own))
            .buffer_unordered(ASKED_AT_ONCE)
            .collect()
            .await;
        let (mut state, millis) = (self.state(), setting.as_millis() as i64);
        if let Some(is_trusted) = clocks::is_trusted(&answers) {
            state.trusted = is_trusted.then_some(setting);
        }
        if answers.iter().any(Option::is_some) {
            let earlier = state.unlagged.map_or(0, |unlagged| unlagged.as_millis() as i64 - millis);
            let unlagged = millis.saturating_add(clocks::lag_millis(&answers, earlier));
            state.unlagged = Some(Duration::from_millis(unlagged.max(0).cast_unsigned()));
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

/// How many milliseconds that node's clock is ahead of one that `showed` a time at an instant, and has run on since. The
/// machine's own may have been set meanwhile. A node that will not say, as in an upgrade, objects to nothing.
async fn ahead_by(address: String, (at, showed): (Instant, Duration)) -> Option<i64> {
    let began = Instant::now();
    let own = showed + (began - at);
    let url = format!("http://{address}{}", transport::status::CLOCK_PATH);
    let answer = match transport::call::get(&url, PATIENCE).await {
        Err(transport::call::Error::Status(_)) => return Some(0),
        answer => answer.ok()?,
    };
    let theirs: i64 = transport::json::decode(answer).ok()?;
    let took = Some(began.elapsed()).filter(|&took| took <= PATIENCE)?;
    Some(theirs.saturating_sub((own + took / 2).as_millis() as i64))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Otherwise answers that come after a correction would bear out the wrong setting.
    #[tokio::test]
    async fn an_answer_is_held_against_the_clock_as_it_was_set_when_the_round_began() {
        const DAY: Duration = Duration::from_secs(86_400);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                let now = transport::json::encode(&(Clock::of_machine().as_millis() as u64));
                let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}", now.len());
                _ = socket.read(&mut [0; 4096]).await;
                _ = socket.write_all(format!("{head}\r\n\r\n{now}").as_bytes()).await;
            }
        });
        let fast = (Instant::now(), Clock::of_machine() + 2 * DAY);
        // An answer that takes over a second counts as none.
        for _ in 0..100 {
            if let Some(millis) = ahead_by(address.clone(), fast).await {
                return assert!(millis < -(DAY.as_millis() as i64), "{millis}");
            }
        }
        panic!("no answer has come");
    }
}
