//! The calls that keep a broker's [mandate](control::mandate), in a cluster that has a far rack.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use backup::FarNode;
use control::mandate::{self, Mandate, Petition, RENEW_EVERY};
use futures_util::future::join_all;
use ledger::{ClusterId, NodeName, StorageState, Time, WallTime};
use rand::seq::IndexedRandom;
use records::Change;
use tokio::time::sleep;
use transport::Clock;
use transport::call::{self, Request};

use crate::Config;
use crate::handle::LaneHandle;

/// So many nodes are asked at once, since any one may be dead.
const ASKED: usize = 3;

/// What a broker knows of the far rack.
pub struct Far {
    rack: NodeName,
    /// A broker in that rack outlives home, and must not keep a promotion waiting. So only the bucket renews its mandate.
    is_there: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    mandate: Mandate,
    was_held: bool,
    nodes: BTreeMap<NodeName, FarNode>,
    /// The nodes as of the bucket's last answer. A promotion would know of no later one, and so could not silence it.
    sponsors: Vec<FarNode>,
}

/// The time by a clock that goes on while the machine is suspended.
pub fn now() -> Time {
    Time(0) + Clock::since_boot()
}

impl Far {
    pub fn of(config: &Config) -> Option<Self> {
        let rack = config.far_rack()?;
        let is_there = ledger::racks::named(config.rack.as_deref()).as_ref() == Some(&rack);
        Some(Self { rack, is_there, state: Mutex::default() })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    pub fn observe(&self, changes: &[Change]) {
        for change in changes {
            let Change::Storage(name, record) = change else { continue };
            let mut state = self.state();
            state.nodes.remove(name);
            if let Some(node) = record
                .as_ref()
                .filter(|it| it.rack.as_ref() == Some(&self.rack) && it.state != StorageState::Lost)
            {
                let (address, http_address) = (node.address.to_string(), node.http_address());
                state.nodes.insert(name.clone(), FarNode { name: name.clone(), address, http_address });
            }
        }
    }

    pub fn nodes(&self) -> Vec<FarNode> {
        self.state().nodes.values().cloned().collect()
    }

    pub fn lacks_mandate(&self) -> bool {
        self.state().mandate.left(now()).is_zero()
    }

    /// The cluster's own bucket had no marker, in a look that began at this time.
    pub fn on_unmarked_bucket(&self, asked: Time, lanes: &[LaneHandle]) {
        let sponsors = if self.is_there { Vec::new() } else { self.nodes() };
        self.state().sponsors = sponsors;
        self.change(lanes, |mandate| mandate.on_unmarked_bucket(asked));
    }

    pub async fn petition_for_ever(&self, cluster: ClusterId, lanes: &[LaneHandle]) -> Infallible {
        let petition = async |address: String| {
            let (asked, body) = (now(), transport::json::encode(&Petition::Renew(cluster)));
            let request = Request::post(format!("http://{address}{}", mandate::PATH));
            if call::send(request, body, RENEW_EVERY, usize::MAX).await.and_then(call::success).is_ok() {
                self.change(lanes, |mandate| mandate.on_far_word(asked, now()));
            }
        };
        loop {
            let addresses = Vec::from_iter(
                self.state().sponsors.sample(&mut rand::rng(), ASKED).map(|it| it.http_address.clone()),
            );
            tokio::join!(join_all(addresses.into_iter().map(petition)), sleep(RENEW_EVERY));
            // The lanes go by the wall time, which may have been set back.
            self.change(lanes, |_| {});
        }
    }

    fn change(&self, lanes: &[LaneHandle], change: impl FnOnce(&mut Mandate)) {
        let mut state = self.state();
        change(&mut state.mandate);
        // In this order, a pause between the two readings only shortens the mandate.
        let (wall, left) = (Clock::start().now().wall, state.mandate.left(now()));
        let until = WallTime(if left == Duration::ZERO { 0 } else { wall.0 + left.as_millis() as u64 });
        lanes.iter().for_each(|lane| lane.send(vec![lane::Input::Mandate(until)]));
        match (std::mem::replace(&mut state.was_held, !left.is_zero()), left.is_zero()) {
            (true, true) => tracing::error!(
                "neither the bucket nor the far rack answers, so another site may be promoted; nobody is served until the bucket does"
            ),
            (false, false) => tracing::info!("the bucket says that no other site has been promoted"),
            _ => {}
        }
    }
}
