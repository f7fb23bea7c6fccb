//! Answering the gateways' checks, and letting go of the clients of one that has died.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock, RwLock, RwLockReadGuard, RwLockWriteGuard};

use control::gateway::{CHECK_EVERY, Health, Introduction, KnownGateways, Welcome};
use ledger::Incarnation;
use records::{Change, Role};
use transport::status::axum::extract::{ConnectInfo, DefaultBodyLimit};
use transport::status::axum::http::StatusCode;
use transport::status::axum::routing::post;
use transport::status::{Router, Status};

use crate::Config;
use crate::handle::LaneHandle;

/// Enough for a few thousand lanes.
const INTRODUCTION_BYTES_MAX: usize = 256 << 10;

/// The gateways that this broker knows. The lanes read them at each new connection, lookup and eviction.
#[derive(Default)]
pub struct Gateways {
    known: RwLock<KnownGateways>,
    /// Empty until the broker has joined.
    me: OnceLock<Incarnation>,
}

impl Gateways {
    pub fn known(&self) -> RwLockReadGuard<'_, KnownGateways> {
        self.known.read().expect("a panic ends the process")
    }

    fn known_mut(&self) -> RwLockWriteGuard<'_, KnownGateways> {
        self.known.write().expect("a panic ends the process")
    }

    /// Takes what the watch on etcd has seen. Call it before the lanes hear of that, and so can answer a lookup.
    pub fn observe(self: &Arc<Self>, changes: &[Change]) {
        for change in changes {
            let Change::Roster(Role::Gateway, _, Some(address)) = change else { continue };
            if let Ok(address) = address.parse::<SocketAddr>() {
                self.known_mut().expect(address.ip());
                continue;
            }
            let (gateways, address) = (Arc::clone(self), address.to_string());
            tokio::spawn(async move {
                let found = tokio::net::lookup_host(address).await.into_iter().flatten();
                found.for_each(|address| gateways.known_mut().expect(address.ip()));
            });
        }
    }

    /// The route at which gateways introduce themselves.
    pub fn router(self: &Arc<Self>, status: Arc<dyn Status>, config: &Config) -> Router {
        let (mqtt_port, proxies) = (config.mqtt.map(|address| address.port()), config.proxies.clone());
        let gateways = Arc::clone(self);
        let answer = async move |ConnectInfo(from): ConnectInfo<SocketAddr>, body: String| {
            let introduction = transport::json::decode(body).map_err(|_| StatusCode::BAD_REQUEST)?;
            let broker = *gateways.me.get().ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
            gateways.known_mut().on_introduction(from.ip(), introduction);
            let health = match (status.ready(), status.serving()) {
                (Ok(()), _) => Health::Ready,
                (_, Ok(())) => Health::Serving,
                _ => Health::Unwell,
            };
            let takes_header = proxies.include(from.ip());
            Ok::<_, StatusCode>(transport::json::encode(&Welcome { broker, health, mqtt_port, takes_header }))
        };
        Router::new()
            .route(Introduction::PATH, post(answer).layer(DefaultBodyLimit::max(INTRODUCTION_BYTES_MAX)))
    }

    /// Runs for as long as the broker does.
    pub async fn watch(self: Arc<Self>, me: Incarnation, lanes: Vec<LaneHandle>) {
        self.me.get_or_init(|| me);
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let lost = self.known_mut().tick();
            for gateway in lost {
                tracing::warn!(%gateway, "a gateway has fallen silent; closing its clients' connections");
                lanes.iter().for_each(|lane| lane.send(vec![lane::Input::GatewayLost(octets(gateway))]));
            }
        }
    }
}

/// An IP address as the lanes know it.
pub fn octets(address: IpAddr) -> [u8; 16] {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
        IpAddr::V6(address) => address.octets(),
    }
}
