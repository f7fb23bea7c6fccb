//! The console's HTTP routes.

use std::sync::Arc;

use admin_api::Failure;
use axum::extract::{Path, Query};
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Router};
use ledger::{Epoch, ShardId};
use serde::Deserialize;
use serde_json::json;
use topics::TopTen;
use topics::census::{Bounds, Census};

use crate::bulletin::Bulletin;
use crate::lock::lock;
use crate::takeovers::{Group, summarize};
use crate::{Console, page, surveyor, topic, topic_list};

impl Console {
    /// The page, and the routes from which it reads the survey.
    pub fn router(self: &Arc<Self>) -> Router {
        Router::new()
            .route("/console/overview", get(surveyor::latest))
            .route("/console/bulletin", get(bulletin))
            .route("/console/takeovers/{shard}/{epoch}", get(takeovers))
            .layer(Extension(self.clone()))
            .merge(page::routes())
    }

    /// The routes that ask the catalogue and the topics' owners. They belong on the admin API's thread.
    pub fn topics_router(self: &Arc<Self>, broker: Arc<dyn admin_api::Broker>) -> Router {
        Router::new()
            .route("/console/topic", get(topic::serve))
            .route("/console/topics", get(topic_list::serve))
            .layer(Extension(self.clone()))
            .with_state(broker)
    }
}

#[derive(Deserialize)]
struct Seen {
    #[serde(default)]
    seen: usize,
}

async fn bulletin(console: Extension<Arc<Console>>, Query(Seen { seen }): Query<Seen>) -> String {
    let (lanes, (timelines, seen)) = (console.lanes.stats(), console.timelines.after(seen));
    let leaders = lanes.iter().map(|lane| &lane.leaders).fold(TopTen::default(), TopTen::merged);
    // Summing a thousand shards is too much for the control thread.
    let json = tokio::task::spawn_blocking(move || {
        let bounds = Bounds { topics_and_subscriptions: 0, ..Bounds::OF_BROKER };
        let census = Census::of_all(lanes.iter().flat_map(|lane| lane.censuses.iter()), bounds);
        let services =
            census.services().map(|(namespace, name, lag)| (namespace.clone(), name.clone(), lag.clone()));
        let (services, alerts) = (
            services.collect(),
            lanes.into_iter().flat_map(|lane| lane.alerts.into_iter().chain(lane.upload_obstacle)).collect(),
        );
        transport::json::encode(&Bulletin { alerts, leaders, services, timelines, seen })
    });
    json.await.expect("a panic ends the process")
}

/// The group of takeovers in which a shard came to this epoch.
async fn takeovers(
    Extension(console): Extension<Arc<Console>>,
    Path(wanted): Path<(ShardId, Epoch)>,
) -> Result<impl IntoResponse, Failure> {
    // A megabyte of JSON is too much for the control thread.
    let json = tokio::task::spawn_blocking(move || {
        let groups = lock(&console.takeovers).grouped();
        let has_it = |group: &&Group| group.iter().any(|each| (each.shard, each.epoch) == wanted);
        let group = groups.iter().find(has_it)?;
        Some(json!({ "summary": summarize(group), "timelines": group }).to_string())
    });
    let forgotten = || Failure::missing("no running broker remembers this takeover");
    Ok(([(header::CONTENT_TYPE, "application/json")], json.await.ok().flatten().ok_or_else(forgotten)?))
}
