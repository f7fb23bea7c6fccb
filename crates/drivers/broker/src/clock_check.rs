//! Asking the other nodes for their clocks, and setting this process's time by the rule in [`control::clocks`].

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use control::clocks::{Machine, Reading, Readings, SAMPLE, Setting, is_confirmed_by};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use ledger::{NodeName, StorageState};
use rand::seq::IteratorRandom;
use records::Change;
use tokio::sync::{Notify, watch};
use transport::{Clock, Host};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A machine that was frozen finds that out only by a comparison, so a broker asks as often as this cost allows.
const PAUSE_FOR_EACH_NODE: Duration = Duration::from_millis(200);
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// Between complaints, and before the first.
const QUIET: Duration = Duration::from_secs(10);
/// Between comparisons that have long had no majority.
const RETRY: Duration = Duration::from_secs(1);
/// An answer is off by half of this at most.
const PATIENCE: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 64;
/// The machine's clock has been set if it has moved by more microseconds than this against the steady one.
const STEP_MIN: u64 = 100_000;
/// A smaller move than that is followed at the next comparison, for which no sample will then do.
const DRIFT_MAX: u64 = 500;

/// A node's HTTP address, and its rack.
type Peer = (String, Option<NodeName>);

pub struct ClockCheck {
    me: NodeName,
    machine: Machine,
    ack_quorum: usize,
    /// The other nodes' HTTP addresses, by whether they are storage nodes and by name. `None` until the watch has begun.
    addresses: Mutex<Option<BTreeMap<(bool, NodeName), Peer>>>,
    has_news: Notify,
    setting: watch::Sender<Option<Setting>>,
}

impl ClockCheck {
    /// `address` is that of this broker's own HTTP port.
    pub fn start(me: NodeName, address: &str, ack_quorum: usize) -> Arc<Self> {
        let check = Arc::new(Self {
            me,
            machine: machine_of(address),
            ack_quorum,
            addresses: Mutex::default(),
            has_news: Notify::new(),
            setting: watch::Sender::new(None),
        });
        tokio::spawn(Arc::clone(&check).compare_for_ever());
        check
    }

    /// Takes what the watch on etcd has seen.
    pub fn observe(&self, changes: &[Change]) {
        let mut addresses = self.addresses();
        for change in changes {
            let (node, address) = match change {
                Change::Broker(name, record) if *name != self.me => {
                    let address = record
                        .as_ref()
                        .map(|broker| (format!("{}:{}", broker.host, broker.http_port), broker.rack.clone()));
                    ((false, name.clone()), address)
                }
                Change::Storage(name, Some(node)) => {
                    // One that is drained may have been switched off.
                    (
                        (true, name.clone()),
                        (node.state == StorageState::Active)
                            .then(|| (node.http_address(), node.rack.clone())),
                    )
                }
                _ => continue,
            };
            match address {
                Some(address) => addresses.get_or_insert_default().insert(node, address),
                None => addresses.get_or_insert_default().remove(&node),
            };
            self.has_news.notify_one();
        }
    }

    /// Returns once the process has its time. Before that it must date nothing.
    pub async fn until_set(&self) {
        self.setting.subscribe().wait_for(Option::is_some).await.expect("the sender lives in `self`");
    }

    /// Whether most of all clocks have borne that time out, and none that may be right is behind it.
    pub fn is_trusted(&self) -> bool {
        self.setting.borrow().is_some_and(Setting::is_trusted)
    }

    async fn compare_for_ever(self: Arc<Self>) -> Infallible {
        let (mut quiet_until, mut next_warning) = (Instant::now() + QUIET, Instant::now());
        loop {
            let compared = Clock::offset_of_machine();
            self.compare(compared).await;
            if next_warning <= Instant::now() && self.warn(compared) {
                next_warning = Instant::now() + QUIET;
            }
            if self.is_trusted() {
                self.until_in_doubt(compared).await;
                quiet_until = Instant::now() + QUIET;
                continue;
            }
            let is_overdue = quiet_until <= Instant::now();
            if is_overdue {
                let cost = if self.setting.borrow().is_some() {
                    "limits drop nothing here"
                } else {
                    "this broker takes no shard"
                };
                tracing::error!("{cost}: the nodes' clocks disagree, or too few answer on their HTTP ports");
            }
            _ = tokio::time::timeout(if is_overdue { RETRY } else { LOOK_EVERY }, self.has_news.notified())
                .await;
        }
    }

    /// Returns when all must be asked again. If every broker asked every node each time, that would grow with their square.
    async fn until_in_doubt(&self, compared: i64) {
        let moved = || Clock::offset_of_machine().abs_diff(compared);
        loop {
            let nodes = self.addresses().as_ref().map_or(0, BTreeMap::len).max(1);
            let due = Instant::now() + PAUSE_MAX.min(PAUSE_FOR_EACH_NODE * nodes as u32);
            while Instant::now() < due && moved() <= STEP_MIN {
                tokio::time::sleep(LOOK_EVERY).await;
            }
            if moved() > DRIFT_MAX || !self.is_confirmed_by_a_sample().await {
                return;
            }
        }
    }

    async fn is_confirmed_by_a_sample(&self) -> bool {
        let machines: BTreeMap<_, _> = (self.addresses().iter().flatten())
            .map(|(_, (address, _))| (machine_of(address), address.clone()))
            .filter(|(machine, _)| *machine != self.machine)
            .collect();
        let Some(setting) =
            self.setting.borrow().filter(|it| machines.len() > 2 * SAMPLE && !it.is_in_doubt())
        else {
            return false;
        };
        let sample = machines.values().sample(&mut rand::rng(), SAMPLE);
        let answers = join_all(sample.into_iter().map(|address| clock_of(address))).await;
        is_confirmed_by(setting.in_force(), &Vec::from_iter(answers.into_iter().flatten()))
    }

    async fn compare(&self, own: i64) {
        // All are asked, since a fast minority would sooner or later be most of some sample.
        let Some(addresses) = self.addresses().clone() else { return };
        let machines = addresses.values().map(|(address, _)| machine_of(address));
        let mut readings = Readings::new(own, machines.filter(|machine| *machine != self.machine));
        for (address, rack) in addresses.values() {
            rack.iter().for_each(|rack| readings.set_rack(machine_of(address), rack.clone()));
        }
        let ask = async |((is_storage, _), (address, _)): (_, Peer)| {
            (machine_of(&address), is_storage, clock_of(&address).await)
        };
        let mut answers = stream::iter(addresses).map(ask).buffer_unordered(ASKED_AT_ONCE);
        while let Some((machine, is_storage, clock)) = answers.next().await {
            let Some(clock) = clock else { continue };
            readings.add(&machine, is_storage, clock);
            // A broker that has just started need not wait for nodes that are silent.
            if self.setting.borrow().is_none() {
                self.go_by(readings.by_majority(None));
            }
        }
        let present = *self.setting.borrow();
        self.go_by(readings.conclude(present, self.ack_quorum));
    }

    fn go_by(&self, setting: Option<Setting>) {
        let Some(setting) = setting else { return };
        Clock::set_offset(setting.in_force(), setting.earliest..=setting.latest);
        self.setting.send_replace(Some(setting));
    }

    /// Returns whether there was anything to warn of.
    fn warn(&self, own: i64) -> bool {
        let Some(setting) = *self.setting.borrow() else { return false };
        let is_own_wrong = setting.offset.abs_diff(own) > PATIENCE.as_micros() as u64;
        if setting.is_in_doubt() {
            let seconds = (setting.latest - setting.earliest) / 1_000_000;
            tracing::warn!(
                "the clocks differ by {seconds} s, and too few nodes answer to tell which is wrong, so messages may expire \
                 or end their delays late by that"
            );
        } else if is_own_wrong {
            let seconds = (own - setting.offset) / 1_000_000;
            tracing::warn!(
                "this machine's clock differs by {seconds:+} s from most nodes', so the broker does not go by it"
            );
        }
        setting.is_in_doubt() || is_own_wrong
    }

    fn addresses(&self) -> MutexGuard<'_, Option<BTreeMap<(bool, NodeName), Peer>>> {
        self.addresses.lock().expect("a panic ends the process")
    }
}

/// The host of an address. On loopback, where clusters are only tried out, each node stands for a machine.
fn machine_of(address: &str) -> Machine {
    match Host::with_port(address) {
        Ok((host, _)) if !host.is_loopback() => host.as_str().to_owned(),
        _ => address.to_owned(),
    }
}

/// The offset that would make this process's time equal to that node's clock. No wall clock of this machine enters into it.
async fn clock_of(address: &str) -> Option<Reading> {
    let (url, began) = (format!("http://{address}{}", transport::status::CLOCK_PATH), Clock::since_boot());
    let theirs: u64 = transport::json::decode(transport::call::get(&url, PATIENCE).await.ok()?).ok()?;
    let took = Some(Clock::since_boot() - began).filter(|&took| took <= PATIENCE)?;
    // No sum overflows with a clock that is within thousands of years.
    let clock = theirs.min(1 << 50) as i64 * 1000 - (began + took / 2).as_micros() as i64;
    Some(Reading { clock, error_max: took.as_micros().div_ceil(2) as i64 })
}
