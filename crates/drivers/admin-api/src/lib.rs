//! Pulsar's admin REST API, as far as its tools and the OpenMessaging benchmark use it.
//!
//! Any broker answers any request. Names and policies are in the catalogue; what concerns a topic's
//! messages or subscriptions is passed to the topic's owner. A request is refused only for what we know that we
//! would fail to honour. What is true anyway, or only a hint, is accepted, and an unknown name is passed over (`input.rs`).

mod api;
mod caller;
mod change;
mod cluster;
mod compaction;
mod decoded;
mod deduplication;
mod failure;
mod feeds;
mod handshake;
mod input;
mod limits;
mod listing;
mod namespaces;
mod openapi;
mod owner;
mod owners;
mod path;
mod peek;
mod policies;
mod positions;
mod publishing;
mod quota;
mod relay;
mod retention;
mod route;
mod schemas;
mod skip;
mod stats;
mod subscriptions;
pub mod summary;
mod surroundings;
mod time;
mod topics;
mod transactions;
mod truncation;
mod turn;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, Uri};
use axum::routing::any;

pub use self::api::{Api, Broker};
pub use self::caller::{Caller, Pauses, watch_caller};
pub use self::failure::Failure;
pub use self::handshake::OWN_AGENT;
pub use self::limits::{LimitChange, Limits};
pub use self::path::{cluster_name, escape, escape_subscription, name_cluster};
pub use self::policies::grants::{GRANTS_LEASE, GRANTS_POLL};
pub use self::relay::relay;
use self::route::Routes;

fn routes() -> Routes {
    let parts = [
        cluster::routes(),
        namespaces::routes(),
        policies::routes(),
        deduplication::routes(),
        limits::routes(),
        quota::routes(),
        retention::routes(),
        topics::routes(),
        feeds::routes(),
        subscriptions::routes(),
        owners::routes(),
        peek::routes(),
        positions::routes(),
        decoded::routes(),
        schemas::routes(),
        transactions::routes(),
        truncation::routes(),
        publishing::routes(),
    ];
    parts.into_iter().fold(Routes::new(), Routes::merge)
}

/// The routes under `/admin`, `/lookup` and `/topics`. They must be served behind [`watch_caller`].
pub fn router(broker: Arc<dyn Broker>) -> Router {
    openapi::described(routes())
        .into_router()
        // These would otherwise be taken for the names of clusters.
        .route("/admin/v2/brokers/leaderBroker", any(unsupported))
        .route("/admin/v2/brokers/configuration", any(unsupported))
        .route("/admin/v2/brokers/internal-configuration", any(unsupported))
        .route("/admin/{*rest}", any(unsupported))
        .method_not_allowed_fallback(unsupported)
        .with_state(broker)
}

/// What the API does between requests. It must run on the same thread as the routes, and never ends.
pub async fn attend(broker: Arc<dyn Broker>) {
    tokio::join!(
        broker.pauses().watch(),
        publishing::close_idle_links(),
        publishing::close_idle_producers(),
        surroundings::end_abandoned_deletions(&*broker),
        skip::forget_old_notes(&*broker),
        schemas::forget_those_of_deleted_topics(&*broker)
    );
}

async fn unsupported(method: Method, uri: Uri) -> Failure {
    Failure::unsupported(&method, &uri)
}

#[cfg(test)]
mod tests {
    /// Whether `route` takes a request that `other` would take, because it has a word where that has a user's name.
    fn shadows(route: &str, other: &str) -> bool {
        let is_parameter = |segment: &str| segment.starts_with('{');
        let pairs = || route.split('/').zip(other.split('/'));
        let overlaps = route.split('/').count() == other.split('/').count()
            && pairs().all(|(own, its)| match (own, its) {
                ("{domain}", word) | (word, "{domain}") => word == "{domain}" || word.ends_with("persistent"),
                _ => own == its || is_parameter(own) || is_parameter(its),
            });
        let is_name =
            |segment| ["{tenant}", "{namespace}", "{topic}", "{subscription}", "{role}"].contains(&segment);
        overlaps && pairs().any(|(own, its)| !is_parameter(own) && is_name(its))
    }

    #[test]
    fn no_route_hides_a_name() {
        assert!(shadows("/{domain}/{tenant}/partitioned", "/{domain}/{tenant}/{topic}"));
        let routes = super::routes();
        for route in routes.paths() {
            assert_eq!(routes.paths().find(|other| shadows(route, other)), None, "{route} hides it");
        }
    }
}
