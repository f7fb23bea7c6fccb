//! Pulsar's permissions. Without security everyone has every right, so a grant is true already, and is kept to be
//! read back. With security, rights are in the tokens, and a grant would give none.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use metadata::catalogue::settings;
use records::Settings;
use serde::{Deserialize, Serialize};
use serde_json::json;
use transport::credentials;

use super::policy::{Policy, change, note, noted};
use crate::api::{Answer, Api, Done};
use crate::failure::Failure;
use crate::input::{Body, from_json};
use crate::path::{NAMESPACE, Names};
use crate::route::{Routes, get, post};

const FIELD: &str = "auth_policies";

pub const GRANTS: Policy = Policy {
    field: FIELD,
    path: None,
    get: |settings| json!(Grants::of(settings)),
    set: |value, settings, _| {
        let mut given = value.clone();
        // Go writes an empty map as `null`.
        given.as_object_mut().into_iter().for_each(|maps| maps.retain(|_, map| !map.is_null()));
        from_json::<Grants>(&given)?.keep(settings)
    },
};

type ByName<T> = BTreeMap<String, T>;

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Grants {
    namespace_auth: ByName<BTreeSet<Action>>,
    destination_auth: ByName<ByName<BTreeSet<Action>>>,
    subscription_auth_roles: ByName<BTreeSet<String>>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Action {
    Produce,
    Consume,
    Functions,
    Sources,
    Sinks,
    Packages,
}

impl Grants {
    /// Those that were made before the cluster was secured are no longer true.
    fn of(settings: &Settings) -> Self {
        let kept = noted(settings, FIELD).filter(|_| credentials::installed().is_none());
        kept.and_then(|grants| serde_json::from_value(grants).ok()).unwrap_or_default()
    }

    fn keep(self, settings: &mut Settings) -> Result<(), Failure> {
        let grants = (self != Self::default()).then(|| json!(self));
        if grants.is_some() && credentials::installed().is_some() {
            return Err(Failure::refused(
                "`permissions` would grant nothing, because rights are in the tokens; issue one with \
                 `ledgerline security token`",
            ));
        }
        note(settings, FIELD, grants);
        Ok(())
    }
}

pub fn routes() -> Routes {
    Routes::new()
        .route(&format!("{NAMESPACE}/permissions"), get(list))
        .route(&format!("{NAMESPACE}/permissions/{{role}}"), post(grant).delete(revoke))
}

async fn list(api: Api, names: Names) -> Answer {
    Ok(Json(json!(Grants::of(&settings::read(&api.store, names.namespace()).await?).namespace_auth)))
}

async fn grant(api: Api, names: Names, Body(actions): Body<BTreeSet<Action>>) -> Done {
    let role: String = names.get("role")?;
    change(&api, &names, |settings| {
        let mut grants = Grants::of(settings);
        grants.namespace_auth.insert(role.clone(), actions.clone());
        grants.keep(settings)
    })
    .await
}

/// Without security the role keeps its rights, as on a Pulsar without authorization. With it, success would be a lie.
async fn revoke(api: Api, names: Names) -> Done {
    let role: String = names.get("role")?;
    change(&api, &names, |settings| {
        if credentials::installed().is_some() {
            return Err(Failure::refused("rights are in the tokens, so none can be revoked here"));
        }
        let mut grants = Grants::of(settings);
        grants.namespace_auth.remove(&role);
        grants.keep(settings)
    })
    .await
}
