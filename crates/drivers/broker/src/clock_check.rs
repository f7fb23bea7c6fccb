//! Comparing the machine's wall clock with the other nodes', by the rule in [`control::clocks`].
//!
//! A jump of the clock ends each lane's lease on the limits, and none is renewed until the clock has been compared again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use control::clocks::{self, AGREEMENT_MILLIS};
use futures_util::future::join_all;
use ledger::{NodeName, StorageState};
use rand::seq::SliceRandom;
use records::Change;
use transport::Clock;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const COMPARE_EVERY: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(500);
/// An answer is off by half of this at most.
const PATIENCE: Duration = Duration::from_millis(AGREEMENT_MILLIS);
const ASKED_MAX: usize = 8;

pub struct ClockCheck {
    me: NodeName,
    clock: Clock,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The other nodes' HTTP addresses, by role and name.
    addresses: BTreeMap<(&'static str, NodeName), String>,
    /// How the machine's clock was set when it was last compared.
    compared: Option<Duration>,
}

impl ClockCheck {
    pub fn start(me: NodeName) -> Arc<Self> {
        let check = Arc::new(Self { me, clock: Clock::start(), state: Mutex::default() });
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
                    (node.state != StorageState::Lost).then(|| node.http_address()),
                ),
                _ => continue,
            };
            match address {
                Some(address) => addresses.insert(node, address),
                None => addresses.remove(&node),
            };
        }
    }

    /// Whether the others have been asked since the machine's clock last jumped. Nothing waits for them to answer.
    pub fn is_compared(&self) -> bool {
        let setting = self.clock.started_since_1970();
        self.state().compared.is_some_and(|compared| compared.abs_diff(setting) <= PATIENCE)
    }

    async fn compare_for_ever(self: Arc<Self>) -> Infallible {
        let (mut due, mut applied) = (Instant::now(), 0);
        loop {
            if due <= Instant::now() || !self.is_compared() {
                let setting = self.clock.started_since_1970();
                let mut asked: Vec<_> = self.state().addresses.values().cloned().collect();
                asked.shuffle(&mut rand::rng());
                let answers = join_all(asked.iter().take(ASKED_MAX).map(|address| ahead_by(address))).await;
                let correction = clocks::correction(&Vec::from_iter(answers.into_iter().flatten()));
                // Small differences are the measurement's, and would only shake the clock.
                if let Some(millis) = correction
                    && (millis == 0 || millis.abs_diff(applied) > AGREEMENT_MILLIS / 2)
                {
                    applied = millis;
                    Clock::correct_by(millis);
                }
                if let Some(millis) = correction.filter(|&millis| millis != 0) {
                    tracing::error!(
                        "most nodes' clocks differ from this machine's by {millis} ms, so it goes by theirs"
                    );
                }
                self.state().compared = Some(setting).filter(|_| !asked.is_empty());
                due = Instant::now() + if correction.is_some() { COMPARE_EVERY } else { RETRY };
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

/// How many milliseconds that node's clock is ahead of this machine's.
async fn ahead_by(address: &str) -> Option<i64> {
    let (began, own) = (Instant::now(), Clock::of_machine());
    let url = format!("http://{address}{}", transport::status::CLOCK_PATH);
    let answer = transport::call::get(&url, PATIENCE).await.ok()?;
    let theirs: i64 = transport::json::decode(answer).ok()?;
    let took = Some(began.elapsed()).filter(|&took| took <= PATIENCE)?;
    Some(theirs.saturating_sub((own + took / 2).as_millis() as i64))
}
