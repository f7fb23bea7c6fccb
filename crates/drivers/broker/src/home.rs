//! What a broker does, besides its lanes, in a cluster that has a [`Home`].
//!
//! When the line between home and one other region is cut, no shard moves, and that region's doors would relay their clients
//! into silence. So a broker that is away calls home all the time. If it gets no answer while a broker in a third region
//! does, it says that it is not ready, and its proxy takes the way round. When home itself is lost, nobody gets an answer.
//!
//! A door's connections are otherwise given up when its broker loses its last shard, and one that is away has none. So home
//! calls those brokers too, and hangs up on the clients of one that is silent. They would be in their own way when they return.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io::ErrorKind::ConnectionRefused;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use lane::Home;
use ledger::{BrokerRecord, Incarnation, NodeName};
use metadata::Client;
use rand::seq::IteratorRandom;
use records::Change;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use transport::call::{self, StatusCode};
use transport::status::Router;
use transport::status::axum::routing::get;

use crate::Config;
use crate::handle::LaneHandle;

const REACHES_HOME_PATH: &str = "/reaches-home";
const CALL_EVERY: Duration = Duration::from_millis(250);
/// Among very many brokers that are away, each is called less often.
const CALLS_APART: Duration = Duration::from_millis(10);
/// Longer than any round trip on earth.
const CALL_PATIENCE: Duration = Duration::from_millis(400);
/// So many brokers are called at once, since any one may be dead.
const CALLED: usize = 3;

/// A broker's way home.
pub struct Way {
    home: Home,
    rack: Option<NodeName>,
    brokers: Mutex<BTreeMap<NodeName, BrokerRecord>>,
    is_cut: AtomicBool,
}

impl Way {
    pub fn new(config: &Config) -> Self {
        let (home, rack) = (config.home(), ledger::racks::named(config.rack.as_deref()));
        Self { home, rack, brokers: Mutex::default(), is_cut: false.into() }
    }

    fn is_away(&self) -> bool {
        self.home.excludes(self.rack.as_ref())
    }

    /// Whether this broker cannot reach home, although another can.
    pub fn is_cut(&self) -> bool {
        self.is_cut.load(Relaxed)
    }

    /// Starts the tasks, none of which a cluster without a home has.
    pub fn start(self: &Arc<Self>, control: &Client, catalogue: &Client, lanes: &[LaneHandle]) {
        if self.home.is_everywhere() {
            return;
        }
        for (client, places_leader) in [(control.clone(), !self.is_away()), (catalogue.clone(), false)] {
            tokio::spawn(async move { client.stay_near(places_leader).await });
        }
        if self.is_away() {
            tokio::spawn(self.clone().call_for_ever());
        } else {
            tokio::spawn(self.clone().watch_doors(lanes.to_vec()));
        }
    }

    pub fn observe(&self, changes: &[Change]) {
        for change in changes.iter().filter(|_| !self.home.is_everywhere()) {
            let Change::Broker(name, record) = change else { continue };
            let mut brokers = self.brokers.lock().expect("a panic ends the process");
            match record {
                Some(record) => brokers.insert(name.clone(), record.clone()),
                None => brokers.remove(name),
            };
        }
    }

    pub fn router(self: &Arc<Self>) -> Router {
        let way = self.clone();
        let answer = async move || match way.reaches_home().await {
            true => StatusCode::OK,
            false => StatusCode::SERVICE_UNAVAILABLE,
        };
        Router::new().route(REACHES_HOME_PATH, get(answer))
    }

    async fn call_for_ever(self: Arc<Self>) -> Infallible {
        loop {
            sleep(CALL_EVERY).await;
            // One lost packet is no cut, so home is called again while the others are asked.
            let is_cut = !self.reaches_home().await
                && tokio::join!(self.another_reaches_home(), self.reaches_home()) == (true, false);
            match (self.is_cut.swap(is_cut, Relaxed), is_cut) {
                (false, true) => tracing::warn!("this region is cut off from home, which others still reach"),
                (true, false) => tracing::info!("clients may come through this broker again"),
                _ => {}
            }
        }
    }

    async fn watch_doors(self: Arc<Self>, lanes: Vec<LaneHandle>) -> Infallible {
        let mut lost = BTreeSet::new();
        loop {
            let away = self.brokers_in(|rack| self.home.excludes(rack));
            let pause = sleep(CALL_EVERY.max(CALLS_APART * away.len() as u32));
            let is_silent = async |(door, address): (_, String)| {
                (!dial(address.clone()).await && !dial(address).await).then_some(door)
            };
            let silent =
                BTreeSet::from_iter(join_all(away.into_iter().map(is_silent)).await.into_iter().flatten());
            for &door in silent.difference(&lost) {
                lanes.iter().for_each(|lane| lane.send(vec![lane::Input::DoorLost(door)]));
            }
            lost = silent;
            pause.await;
        }
    }

    async fn reaches_home(&self) -> bool {
        self.call_some(|rack| !self.home.excludes(rack), dial).await
    }

    async fn another_reaches_home(&self) -> bool {
        let ask = async |address| {
            call::get(&format!("http://{address}{REACHES_HOME_PATH}"), 4 * CALL_PATIENCE).await.is_ok()
        };
        self.call_some(|rack| self.home.excludes(rack) && rack != self.rack.as_ref(), ask).await
    }

    /// Whether a call to the HTTP port succeeds for any of a few brokers in these racks.
    async fn call_some<F: Future<Output = bool>>(
        &self,
        is_wanted: impl Fn(Option<&NodeName>) -> bool,
        call: impl Fn(String) -> F,
    ) -> bool {
        let brokers = self.brokers_in(is_wanted).into_iter().sample(&mut rand::rng(), CALLED);
        FuturesUnordered::from_iter(brokers.into_iter().map(|(_, address)| call(address)))
            .any(std::future::ready)
            .await
    }

    /// Each with the address of its HTTP port.
    fn brokers_in(&self, is_wanted: impl Fn(Option<&NodeName>) -> bool) -> Vec<(Incarnation, String)> {
        let brokers = self.brokers.lock().expect("a panic ends the process");
        let wanted = brokers.values().filter(|broker| is_wanted(broker.rack.as_ref()));
        wanted.map(|broker| (broker.incarnation, format!("{}:{}", broker.host, broker.http_port))).collect()
    }
}

/// Whether the machine can be reached. One that refuses the call can.
async fn dial(address: String) -> bool {
    match timeout(CALL_PATIENCE, TcpStream::connect(address)).await {
        Ok(Err(error)) => error.kind() == ConnectionRefused,
        answer => answer.is_ok(),
    }
}
