//! Pulsar's admin REST API, as far as its tools and the OpenMessaging benchmark use it.
//!
//! Any broker answers any request. Names and policies are in the catalogue; what concerns a topic's
//! messages or subscriptions is passed to the topic's owner. A setting that Ledgerline would not
//! honour is refused, never stored and ignored.

mod api;
mod cluster;
mod failure;
mod namespaces;
mod owner;
mod path;
mod peek;
mod policies;
mod retention;
mod schemas;
mod stats;
mod subscriptions;
mod topics;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, Uri};
use axum::routing::any;

pub use self::api::{Api, Broker};
pub use self::failure::Failure;
pub use self::path::escape;

/// The routes under `/admin` and `/lookup`.
pub fn router(broker: Arc<dyn Broker>) -> Router {
    let parts = [
        cluster::routes(),
        namespaces::routes(),
        policies::routes(),
        retention::routes(),
        topics::routes(),
        subscriptions::routes(),
        peek::routes(),
        schemas::routes(),
    ];
    let routes = parts.into_iter().fold(Router::new(), Router::merge);
    routes
        .route("/admin/{*rest}", any(unsupported))
        .method_not_allowed_fallback(unsupported)
        .with_state(broker)
}

async fn unsupported(method: Method, uri: Uri) -> Failure {
    Failure::unsupported(&method, &uri)
}
