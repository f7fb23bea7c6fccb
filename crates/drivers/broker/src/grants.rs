//! Keeps a secured broker's copy of the grants up to date. A broker that cannot reach etcd goes by the last that it read.

use std::collections::BTreeMap;
use std::sync::Arc;

use admin_api::GRANTS_POLL;
use metadata::Client;
use metadata::catalogue::grants::{self, Granted};
use records::{Action, TopicName};
use security::{Grant, Right, Rights};
use tokio::time::sleep;
use transport::credentials;

/// Has callers of the HTTP port told to try again, until the grants are [followed](follow).
pub fn expect() {
    if let Some(credentials) = credentials::installed() {
        credentials.change_token_keys(|keys| keys.awaits_grants = true);
    }
}

/// Returns once the grants have been read, so that no client is refused for want of them.
pub async fn follow(client: Client) {
    let Some(credentials) = credentials::installed() else { return };
    let mut known = None;
    let mut look = async move || {
        let Ok(version) = grants::version(&client).await else { return false };
        if known != Some(version) {
            let Ok(granted) = grants::read_all(&client).await else { return false };
            let (mut by_role, before) = (by_role(&granted), credentials.token_keys().grants.clone());
            // A connection then sees at a glance that its own have not changed.
            for (role, rights) in &mut by_role {
                if let Some(same) = before.get(role).filter(|&old| old == rights) {
                    *rights = Arc::clone(same);
                }
            }
            credentials.change_token_keys(|keys| {
                keys.grants = Arc::new(by_role);
                keys.awaits_grants = false;
            });
            known = Some(version);
        }
        true
    };
    while !look().await {
        sleep(GRANTS_POLL).await;
    }
    tokio::spawn(async move {
        loop {
            sleep(GRANTS_POLL).await;
            look().await;
        }
    });
}

fn by_role(granted: &Granted) -> BTreeMap<String, Arc<Rights>> {
    let right = |action: &Action| match action {
        Action::Produce => Some(Right::Produce),
        Action::Consume => Some(Right::Consume),
        Action::Functions | Action::Sources | Action::Sinks | Action::Packages => None,
    };
    let mut all: BTreeMap<&String, Vec<Grant>> = BTreeMap::new();
    for (namespace, grants) in &granted.namespaces {
        let on_topics = grants.topics.iter().filter_map(|(topic, roles)| {
            let topic = TopicName::parse(topic).ok().filter(|topic| topic.namespace() == namespace)?;
            Some((topic.path().into_owned(), roles))
        });
        // A name that ends so would be taken for a prefix.
        for (scope, roles) in
            on_topics.chain([(namespace.clone(), &grants.namespace)]).filter(|it| !it.0.ends_with('*'))
        {
            for (role, actions) in roles {
                all.entry(role)
                    .or_default()
                    .push(Grant(scope.clone(), actions.iter().filter_map(right).collect()));
            }
        }
    }
    for (tenant, roles) in &granted.tenants {
        for role in roles {
            let everything = vec![Right::Produce, Right::Consume, Right::Admin];
            all.entry(role).or_default().push(Grant(format!("{tenant}/*"), everything));
        }
    }
    all.into_iter().map(|(role, grants)| (role.clone(), Arc::new(grants.into_iter().collect()))).collect()
}
