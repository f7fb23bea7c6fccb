//! Declaring, listing and deleting feeds. All else is asked of them as of any partitioned topic.

use axum::Json;
use control::changes::{Author, feed};
use metadata::catalogue::{feeds, namespaces};
use serde_json::json;

use crate::api::{Answer, Api, DONE, Done};
use crate::failure::Failure;
use crate::input::Query;
use crate::path::Names;
use crate::route::{Routes, get, put};
use crate::topics;

pub fn routes() -> Routes {
    Routes::new()
        .route("/admin/v2/feeds/{tenant}/{namespace}", get(list))
        .route("/admin/v2/feeds/{tenant}/{namespace}/{topic}", put(declare).delete(remove))
}

async fn list(api: Api, names: Names) -> Answer {
    let paths = feeds::all(&api.store, names.namespace()).await?;
    Ok(Json(json!(paths.iter().map(|path| format!("persistent://{path}")).collect::<Vec<_>>())))
}

async fn declare(api: Api, names: Names) -> Done {
    namespaces::policies(&api.store, names.namespace()).await?;
    feed::declare(Author(&api), &names.topic, api.store.settings().shards).await?;
    DONE
}

async fn remove(api: Api, names: Names, deletion: Query<topics::Deletion>) -> Done {
    records::feed::check_name(&names.topic).map_err(Failure::refused)?;
    if !Author(&api).is_feed(&names.topic).await? {
        return Err(Failure::missing(format!("there is no feed {}", names.topic)));
    }
    topics::remove_partitioned(api, names, deletion).await
}
