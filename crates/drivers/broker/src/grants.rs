//! Keeps a secured broker's copy of the grants up to date.
//!
//! A broker that cannot reach etcd goes by the last that it read while it serves a shard, since a revocation waits for such brokers.
//! One that serves none would go by them for ever. So it needs the word of one that does, or else turns their subjects away.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use admin_api::{GRANTS_LEASE, GRANTS_POLL};
use ledger::Level;
use metadata::Client;
use metadata::catalogue::grants::{self, Granted};
use records::{Action, TopicName};
use security::{Grant, Right, Rights};
use tokio::task::JoinSet;
use tokio::time::sleep;
use transport::call::StatusCode;
use transport::credentials::{self, Credentials};
use transport::status::Router;
use transport::status::axum::routing::get;

use crate::status::Overview;

const PATH: &str = "/grants";

/// Has callers of the HTTP port told to try again, until the grants are [followed](follow).
pub fn expect() {
    if let Some(credentials) = credentials::installed() {
        credentials.change_token_keys(|keys| keys.awaits_grants = true);
    }
}

/// Returns once the grants have been read, so that no client is refused for want of them.
pub async fn follow(client: Client, overview: Arc<Overview>) {
    let Some(credentials) = credentials::installed() else { return };
    let mut known = None;
    let read_at = Arc::new(Mutex::new(Instant::now()));
    tokio::spawn(doubt_when_cut_off(credentials, Arc::clone(&read_at), overview));
    let mut look = async move || {
        let asked_at = Instant::now();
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
                (keys.awaits_grants, keys.grants_version) = (false, version.0);
            });
            known = Some(version);
        }
        *read_at.lock().expect("a panic ends the process") = asked_at;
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

/// The route at which a broker that serves shards tells another how far it has read the grants.
pub fn router(overview: Arc<Overview>) -> Router {
    let answer = async move || {
        let credentials = credentials::installed().filter(|_| serves_shards(&overview));
        credentials
            .map(|it| it.token_keys().grants_version.to_string())
            .ok_or(StatusCode::SERVICE_UNAVAILABLE)
    };
    Router::new().route(PATH, get(answer))
}

fn serves_shards(overview: &Overview) -> bool {
    overview.owned_shards() > 0 && !overview.is_isolated()
}

/// Whether some broker that serves shards has read no further than `version`. No later revocation can then have succeeded.
async fn is_vouched_for(version: u64, overview: &Overview) -> bool {
    let ask = async |address| {
        let answer = transport::call::get(&format!("http://{address}{PATH}"), GRANTS_LEASE / 4).await.ok()?;
        str::from_utf8(&answer).ok()?.parse::<u64>().ok()
    };
    let mut answers: JoinSet<_> = overview.brokers().into_iter().map(ask).collect();
    while let Some(answer) = answers.join_next().await {
        if answer.is_ok_and(|theirs| theirs.is_some_and(|theirs| theirs <= version)) {
            return true;
        }
    }
    false
}

/// `read_at` says when etcd last showed the grants to be current.
async fn doubt_when_cut_off(
    credentials: &Credentials,
    read_at: Arc<Mutex<Instant>>,
    overview: Arc<Overview>,
) {
    let mut current_at = Instant::now();
    loop {
        sleep(GRANTS_POLL).await;
        let (now, keys) = (Instant::now(), credentials.token_keys());
        current_at = current_at.max(*read_at.lock().expect("a panic ends the process"));
        let is_due = now.duration_since(current_at) > GRANTS_LEASE / 4;
        if serves_shards(&overview) || (is_due && is_vouched_for(keys.grants_version, &overview).await) {
            current_at = now;
        }
        // A broker of the first release vouches for nothing, and no revocation waits while there may be one.
        let are_in_doubt = current_at.elapsed() > GRANTS_LEASE && overview.level() >= Level::TWO;
        if are_in_doubt != keys.are_grants_in_doubt {
            credentials.change_token_keys(|keys| keys.are_grants_in_doubt = are_in_doubt);
        }
    }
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
