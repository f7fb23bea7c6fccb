//! Pulsar's permissions. With security they add to the rights of the tokens whose subject is the role. Without it everyone
//! has every right, so a grant is true already, and is kept apart, only to be read back. So to secure a cluster brings no
//! forgotten grant to life.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::Json;
use ledger::{BrokerRecord, Level};
use metadata::catalogue::{grants, settings};
use metadata::limits;
use records::{Action, Grants, Roles, Settings, TopicName, is_part_of};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::timeout;
use transport::credentials;

use super::policy::{Policy, change, note, noted};
use crate::api::{Answer, Api, DONE, Done};
use crate::failure::Failure;
use crate::input::{Body, from_json};
use crate::path::{NAMESPACE, Names, TOPIC};
use crate::route::{Routes, get, lookup, post};

/// How often a secured broker asks whether a grant has changed.
pub const GRANTS_POLL: Duration = Duration::from_millis(250);
/// A broker that serves no shard goes by its grants for this long after it last asked.
pub const GRANTS_LEASE: Duration = Duration::from_secs(5);
/// Where a broker shows how far it has read the grants.
const HEARD_PAGE: &str = "/admin/v2/grantsHeard";
const NOT_HEARD: &str = "the change is made, but a broker that has not heard of it still owns topics, and goes by the old \
                         permissions; repeat this once that broker reaches etcd, or its takeover is complete";
const FIELD: &str = "auth_policies";

pub const GRANTS: Policy = Policy {
    field: FIELD,
    path: None,
    get: |settings| json!(AuthPolicies::of(settings)),
    set: |value, settings, _| {
        let mut given = value.clone();
        // Go writes an empty map as `null`.
        given.as_object_mut().into_iter().for_each(|maps| maps.retain(|_, map| !map.is_null()));
        from_json::<AuthPolicies>(&given)?.keep(settings)
    },
};

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct AuthPolicies {
    namespace_auth: Roles,
    destination_auth: BTreeMap<String, Roles>,
    subscription_auth_roles: BTreeMap<String, BTreeSet<String>>,
}

impl AuthPolicies {
    fn of(settings: &Settings) -> Self {
        if credentials::installed().is_none() {
            return noted(settings, FIELD)
                .and_then(|kept| serde_json::from_value(kept).ok())
                .unwrap_or_default();
        }
        let Grants { namespace, topics } = settings.grants.clone();
        Self { namespace_auth: namespace, destination_auth: topics, ..Self::default() }
    }

    fn keep(mut self, settings: &mut Settings) -> Result<(), Failure> {
        self.destination_auth.retain(|_, roles| !roles.is_empty());
        if credentials::installed().is_none() {
            note(settings, FIELD, (self != Self::default()).then(|| json!(self)));
            return Ok(());
        }
        if !self.subscription_auth_roles.is_empty() {
            return Err(Failure::refused(
                "a subscription cannot be reserved for some roles; grant `consume` on its topic",
            ));
        }
        let roles = self.destination_auth.values().chain([&self.namespace_auth]).flat_map(Roles::keys);
        if let Some(role) = roles.into_iter().find(|role| role.starts_with('*') || role.ends_with('*')) {
            return Err(Failure::refused(format!(
                "a role is one token's subject, so {role} would match none"
            )));
        }
        let in_full =
            |(topic, roles): (String, Roles)| match TopicName::parse(&topic).map_err(Failure::refused)? {
                topic if topic.as_str().ends_with('*') => {
                    Err(Failure::refused("only a token can have a right on a prefix"))
                }
                topic => Ok((topic.to_string(), roles)),
            };
        let topics = self.destination_auth.into_iter().map(in_full).collect::<Result<_, _>>()?;
        settings.grants = Grants { namespace: self.namespace_auth, topics };
        Ok(())
    }
}

pub fn routes() -> Routes {
    Routes::new()
        .route(HEARD_PAGE, lookup(async |_: Api| Json(version_heard())))
        .route(&format!("{NAMESPACE}/permissions"), get(list))
        .route(&format!("{NAMESPACE}/permissions/{{role}}"), post(grant).delete(revoke))
        .route(&format!("{TOPIC}/permissions"), get(list_on_topic))
        .route(&format!("{TOPIC}/permissions/{{role}}"), post(grant_on_topic).delete(revoke_on_topic))
}

fn version_heard() -> u64 {
    credentials::installed().map_or(0, |credentials| credentials.token_keys().grants_version)
}

/// Gives every broker that reaches etcd the time to hear of a change, so that the caller's next client meets it.
pub async fn await_brokers() -> Done {
    if credentials::installed().is_some() {
        tokio::time::sleep(2 * GRANTS_POLL).await;
    }
    DONE
}

/// The same for a change that may take a right away. It succeeds only once no broker goes by the old grants.
///
/// One that is cut off from etcd cannot tell that from an outage, through which it must serve its shards. So the caller waits until
/// it has heard or has lost them. Without shards, it stops by itself when its [lease](GRANTS_LEASE) ends.
pub async fn await_revocation(api: &Api) -> Done {
    await_brokers().await?;
    // A broker of the first release has no such page.
    if credentials::installed().is_none() || metadata::in_force::level(&api.store).await? < Level::TWO {
        return DONE;
    }
    let wanted = grants::version(&api.store).await?.0;
    let nearby = |broker: &BrokerRecord| api.broker.is_me(broker).then(version_heard);
    let all = timeout(GRANTS_LEASE, limits::await_all(&api.store, HEARD_PAGE, wanted, nearby));
    let owners =
        timeout(api.broker.patience(), limits::await_owners_on(&api.store, HEARD_PAGE, Some(wanted), nearby));
    tokio::join!(all, owners).1.map_or_else(|_| Err(Failure::unavailable(NOT_HEARD)), |()| DONE)
}

/// Runs a deletion, and waits for the brokers if grants may have gone with it.
pub async fn revoking<T>(api: &Api, deletion: impl Future<Output = T>) -> Result<T, Failure> {
    if credentials::installed().is_none() {
        return Ok(deletion.await);
    }
    let before = grants::version(&api.store).await?;
    let outcome = deletion.await;
    if grants::version(&api.store).await != Ok(before) {
        await_revocation(api).await?;
    }
    Ok(outcome)
}

async fn read(api: &Api, names: &Names) -> Result<AuthPolicies, Failure> {
    Ok(AuthPolicies::of(&settings::read(&api.store, names.namespace()).await?))
}

async fn edit(api: &Api, names: &Names, edit: impl Fn(&mut AuthPolicies, String)) -> Done {
    let role: String = names.get("role")?;
    metadata::late_rights::note_change(&api.store, names.namespace(), &role).await?;
    change(api, names, |settings| {
        let mut policies = AuthPolicies::of(settings);
        edit(&mut policies, role.clone());
        policies.keep(settings)
    })
    .await?;
    // A grant takes the place of the role's earlier one, so it too can take a right away.
    await_revocation(api).await
}

async fn list(api: Api, names: Names) -> Answer {
    Ok(Json(json!(read(&api, &names).await?.namespace_auth)))
}

async fn grant(api: Api, names: Names, Body(actions): Body<BTreeSet<Action>>) -> Done {
    edit(&api, &names, |policies, role| drop(policies.namespace_auth.insert(role, actions.clone()))).await
}

/// The role keeps the rights that its tokens list.
async fn revoke(api: Api, names: Names) -> Done {
    edit(&api, &names, |policies, role| drop(policies.namespace_auth.remove(&role))).await
}

/// As on Pulsar, those of the namespace are included.
async fn list_on_topic(api: Api, names: Names) -> Answer {
    api.members(&names.topic).await?;
    let AuthPolicies { namespace_auth: mut roles, mut destination_auth, .. } = read(&api, &names).await?;
    for topic in names.topic.whole().iter().chain([&names.topic]) {
        for (role, actions) in destination_auth.remove(topic.as_str()).unwrap_or_default() {
            roles.entry(role).or_default().extend(actions);
        }
    }
    Ok(Json(json!(roles)))
}

async fn grant_on_topic(api: Api, names: Names, Body(actions): Body<BTreeSet<Action>>) -> Done {
    api.members(&names.topic).await?;
    if records::feed::of_partition(names.topic.as_str()).is_some() {
        return Err(Failure::refused(
            "a feed's partition takes a right on the feed's prefix, which only a token can have",
        ));
    }
    edit(&api, &names, |policies, role| {
        policies.destination_auth.entry(names.topic.to_string()).or_default().insert(role, actions.clone());
    })
    .await
}

/// The grants on its partitions go too. Success would mislead if the role's only grant is a wider one.
async fn revoke_on_topic(api: Api, names: Names) -> Done {
    let (role, before): (String, _) = (names.get("role")?, read(&api, &names).await?);
    let holds =
        |topic: &str| before.destination_auth.get(topic).is_some_and(|roles| roles.contains_key(&role));
    let is_here = before.destination_auth.keys().any(|topic| is_part_of(topic, &names.topic) && holds(topic));
    let is_wider =
        before.namespace_auth.contains_key(&role) || names.topic.whole().is_some_and(|it| holds(it.as_str()));
    if is_wider && !is_here {
        return Err(Failure::refused(format!(
            "the grant of {role} is on the namespace or on the whole topic; revoke it there"
        )));
    }
    edit(&api, &names, |policies, role| {
        for (_, roles) in
            policies.destination_auth.iter_mut().filter(|(topic, _)| is_part_of(topic, &names.topic))
        {
            roles.remove(&role);
        }
    })
    .await
}
