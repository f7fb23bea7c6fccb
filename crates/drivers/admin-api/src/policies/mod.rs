//! A namespace's policies, under Pulsar's names and in its units.
//!
//! A policy is one [`Policy`] in [`ENFORCED`]. That gives it its route, its field in a new namespace's body and
//! its field in the namespace's description, so the three cannot disagree. To enforce another of Pulsar's,
//! write its constant, list it here, and delete its row in `unenforced.rs`.

mod backlog;
mod caps;
mod encryption;
pub(crate) mod grants;
mod of_topic;
mod placement;
mod policy;
mod rules;
mod unenforced;

use axum::Json;
use metadata::catalogue::settings::{self, Expect};
use records::Settings;
use serde::Deserialize;
use serde_json::{Map, Value};

use self::policy::Policy;
use crate::api::{Answer, Api, DONE, Done};
use crate::failure::Failure;
use crate::input::{Given, is_empty, misspelt, refuse_if_misspelt};
use crate::path::{NAMESPACE, Names};
use crate::route::{Routes, get};

const ENFORCED: &[Policy] = &[
    backlog::QUOTAS,
    encryption::REQUIRED,
    grants::GRANTS,
    placement::PERSISTENCE,
    placement::REPLICATION,
    rules::AUTO_CREATION,
    rules::COMPATIBILITY,
    rules::DEDUPLICATION,
    rules::RETENTION,
    rules::SKIP_PROTECTION,
    rules::MQTT_LEVELS,
    rules::UNMIXED_BATCHES,
    rules::SCHEMA_UPDATES,
    rules::TIME_TO_LIVE,
];

fn enforced() -> impl Iterator<Item = &'static Policy> {
    ENFORCED.iter().chain(caps::POLICIES)
}

pub fn routes() -> Routes {
    let mut routes = backlog::routes()
        .merge(encryption::routes())
        .merge(grants::routes())
        .merge(unenforced::routes())
        .merge(caps::routes())
        .merge(of_topic::routes());
    for policy in ENFORCED {
        let Some(path) = policy.path else { continue };
        let set = async move |api, names, Given(value): Given| policy.write(api, names, value).await;
        let unset = async move |api, names| policy.write(api, names, Value::Null).await;
        let methods = get(async move |api, names| policy.read(api, names).await);
        routes = routes.route(&format!("{NAMESPACE}/{path}"), methods.post(set).put(set).delete(unset));
    }
    routes
}

/// Leaves out what is not set, as Pulsar does.
pub async fn describe(api: Api, names: Names) -> Answer {
    let settings = policy::in_force(&api, &names).await?;
    let enforced = enforced().map(|policy| (policy.field, (policy.get)(&settings)));
    let set = enforced.chain(unenforced::fields(&settings)).filter(|(_, value)| !value.is_null());
    Ok(Json(set.map(|(field, value)| (field.to_owned(), value)).collect::<Map<_, _>>().into()))
}

/// Creates a namespace with all of its policies, or not at all.
pub async fn create_namespace(api: &Api, names: &Names, body: Value) -> Done {
    let fields = Option::<Map<String, Value>>::deserialize(body).map_err(Failure::malformed)?;
    let cluster = api.store.settings();
    let known: Vec<_> = enforced().map(|policy| policy.field).chain(unenforced::names()).collect();
    for (field, value) in fields.iter().flatten() {
        // The name of a policy's route is a slip too.
        match enforced().find(|policy| policy.path == Some(field) && policy.field != field) {
            Some(policy) if !is_empty(value) => return Err(misspelt(field, policy.field)),
            Some(_) | None => refuse_if_misspelt(field, value, &known)?,
        }
    }
    let set_all = |settings: &mut Settings| {
        // Pulsar's tools send every policy along, most of them unset.
        for (field, value) in fields.iter().flatten().filter(|(_, value)| !value.is_null()) {
            match enforced().find(|policy| policy.field == field) {
                Some(policy) => {
                    (policy.set)(value, settings, cluster).map_err(|failure| failure.within(field))?
                }
                None => unenforced::set_in_new(field, value, settings)?,
            }
        }
        Ok::<_, Failure>(())
    };
    if settings::change(&api.store, names.namespace(), Expect::New, set_all)
        .await?
        .policies
        .encryption_required
    {
        encryption::await_enforcement(api, names).await?;
    }
    DONE
}
