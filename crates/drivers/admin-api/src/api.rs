//! What a handler has to work with.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use control::changes::AT_ONCE;
use ledger::BrokerRecord;
use metadata::catalogue::{Service, Share, Work};
use serde_json::Value;
use tokio::sync::{Semaphore, oneshot};
use topics::admin::{Outcome, Request};

use crate::caller::{Caller, Pauses};
use crate::failure::Failure;
use crate::path::{self, Names};
use crate::turn::{Turn, Upload};

/// The broker that serves the API.
pub trait Broker: Send + Sync + 'static {
    /// `None` until it has reached the metadata store.
    fn catalogue(&self) -> Option<Service>;

    /// Asks the lane that would serve the topic's shard.
    fn ask(&self, request: Request) -> oneshot::Receiver<Outcome>;

    /// The error says what it is waiting for.
    fn health(&self) -> Result<(), String>;

    /// Whether the record is this broker's own. It may be unable to reach itself by the name that clients use.
    fn is_me(&self, record: &BrokerRecord) -> bool;

    /// Where one of its own lanes listens, if that is the one which others reach at this `host:port`.
    fn own_lane(&self, advertised: &str) -> Option<SocketAddr>;

    /// The `host:port` at which a caller reaches the lane whose own is `lane`, unless its gateway has no port for that yet.
    fn address_for(&self, _caller: std::net::IpAddr, lane: &str) -> Option<String> {
        Some(lane.into())
    }

    /// How long a request waits for its turn, for its body, or for a topic's owner.
    fn patience(&self) -> Duration;

    /// Whether its lanes have been told that the namespace requires encryption.
    fn requires_encryption(&self, namespace: &str) -> bool;

    /// The revision of the newest change of limits that its lanes have been told of.
    fn limits_heard(&self) -> u64;

    /// The same if it heard of that so long ago that every lease on older limits has ended, and otherwise zero.
    fn limits_aged(&self) -> u64;

    /// How many entries a consumer may hold on a topic without a limit of its own.
    fn unacked_entries_max(&self) -> u32;

    /// Always the same, which [`attend`](crate::attend) keeps up to date.
    fn pauses(&self) -> &Pauses;
}

pub type Answer = Result<Json<Value>, Failure>;
/// A policy's value, or no content if it is not set.
pub type Reading = Result<Response, Failure>;
pub type Done = Result<StatusCode, Failure>;
pub const DONE: Done = Ok(StatusCode::NO_CONTENT);

#[derive(Clone)]
pub struct Api {
    /// The store, as the namespace that the request names may use it. It takes no write once the caller may have given up.
    pub store: Share,
    pub broker: Arc<dyn Broker>,
    /// The request's turn among those of its namespace.
    pub(crate) pass: Arc<Turn>,
    /// Keeps its calls to other brokers to [`AT_ONCE`], even when it goes through many topics and their partitions.
    pub(crate) sockets: Arc<Semaphore>,
    /// The caller's credentials, with which other brokers are asked on its behalf.
    pub authorization: Option<HeaderValue>,
    /// What its token allows, if it needs one.
    pub(crate) rights: Option<Arc<security::Holding>>,
    /// Whether the caller is a web browser, which any page can make send a `GET`.
    pub is_browser: bool,
    /// Whether the caller is Java's admin library.
    pub(crate) is_java: bool,
    pub(crate) caller: Arc<Caller>,
    /// Where the request comes from.
    pub(crate) peer: Option<SocketAddr>,
}

impl Api {
    /// Waits for the request's turn.
    pub(crate) async fn enter(
        (parts, upload): (&mut Parts, Option<Upload<'_>>),
        broker: &Arc<dyn Broker>,
        work: Work,
    ) -> Result<Self, Failure> {
        let caller: Arc<Caller> = parts.extensions.remove().expect("`watch_caller` has seen the request");
        let catalogue =
            broker.catalogue().ok_or_else(|| Failure::unavailable("this broker is waiting for etcd"))?;
        // Requests about the whole cluster share a placeholder for a namespace.
        let names = Names::from_request_parts(parts, broker).await?;
        let store = catalogue.share(names.namespace());
        let pass =
            Turn::take((&store, names.namespace()), (&parts.extensions, upload), work, broker.patience())
                .await?;
        let (its_caller, its_broker) = (Arc::clone(&caller), Arc::clone(broker));
        Ok(Self {
            store: store.until(move || its_caller.may_have_given_up(its_broker.pauses())),
            broker: broker.clone(),
            peer: parts.extensions.get::<axum::extract::ConnectInfo<SocketAddr>>().map(|info| info.0),
            pass: Arc::new(pass),
            sockets: Arc::new(Semaphore::new(AT_ONCE)),
            authorization: parts.headers.get(header::AUTHORIZATION).cloned(),
            rights: parts.extensions.remove().map(Arc::new),
            is_browser: transport::browser::is_browser(&parts.headers),
            is_java: path::is_java(path::agent_of(parts)),
            caller,
        })
    }

    /// Fails if the caller may have given up, and repeated the request elsewhere.
    pub(crate) async fn check_caller(&self) -> Result<(), Failure> {
        self.caller.check(self.broker.pauses()).await
    }

    /// For work that goes on without its caller, because it touches only what it has noted while that waited.
    pub(crate) fn to_the_end(&self) -> Self {
        Self { store: self.store.until(|| false), ..self.clone() }
    }
}

impl FromRequestParts<Arc<dyn Broker>> for Api {
    type Rejection = Failure;

    /// This crate's routes have waited for their turn already. The console's wait here.
    async fn from_request_parts(parts: &mut Parts, broker: &Arc<dyn Broker>) -> Result<Self, Failure> {
        match parts.extensions.remove() {
            Some(api) => Ok(api),
            None => Self::enter((parts, None), broker, Work::Request).await,
        }
    }
}

/// Pulsar answers with no content for a policy that is not set, and its tools rely on that.
pub fn if_set(policy: Value) -> Response {
    if policy.is_null() { StatusCode::NO_CONTENT.into_response() } else { Json(policy).into_response() }
}
