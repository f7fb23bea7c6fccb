//! Requiring encryption. Brokers learn of policies through their watch, a moment after the write. For this one
//! a moment is too long, so the request succeeds only once every running broker enforces it.

use std::collections::BTreeSet;

use axum::Json;
use ledger::BrokerRecord;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::policy::Policy;
use crate::api::{Api, DONE, Done};
use crate::failure::Failure;
use crate::input::{Body, Lenient, from_json};
use crate::owner::{QUESTION_PATIENCE, RETRY, for_each};
use crate::path::{NAMESPACE, Names};
use crate::route::{Routes, get, lookup};

pub const REQUIRED: Policy = Policy {
    field: "encryption_required",
    path: None,
    get: |settings| json!(settings.policies.encryption_required),
    set: |value, settings, _| {
        settings.policies.encryption_required = from_json(value)?;
        Ok(())
    },
};

pub fn routes() -> Routes {
    let read = async |api, names| REQUIRED.read(api, names).await;
    Routes::new()
        .route(&format!("{NAMESPACE}/encryptionRequired"), get(read).post(set))
        .route(&format!("{NAMESPACE}/encryptionRequired/enforced"), lookup(is_enforced))
}

async fn set(api: Api, names: Names, Body(Lenient(is_required)): Body<Lenient<bool>>) -> Done {
    REQUIRED.write(api.clone(), names.clone(), is_required.into()).await?;
    if is_required {
        await_enforcement(&api, &names).await?;
    }
    DONE
}

/// What one broker asks of another.
async fn is_enforced(api: Api, names: Names) -> Json<bool> {
    Json(api.broker.requires_encryption(names.namespace()))
}

/// A broker that has died is waited for until its lease ends. One that starts later reads the policy first.
pub async fn await_enforcement(api: &Api, names: &Names) -> Result<(), Failure> {
    let deadline = Instant::now() + api.broker.patience();
    let mut confirmed = BTreeSet::new();
    loop {
        let mut brokers = metadata::cluster::brokers(&api.store).await?;
        brokers.retain(|name, _| !confirmed.contains(name));
        if brokers.is_empty() {
            return Ok(());
        }
        if Instant::now() > deadline {
            // One that is frozen can use up the time in which the others would have been asked again.
            let late = brokers.keys().map(ToString::to_string).collect::<Vec<_>>().join(" or ");
            return Err(Failure::unavailable(format!(
                "the policy is stored, but the broker {late} has not confirmed it, and may still take plain \
                 text; set `encryptionRequired` again to find out"
            )));
        }
        let answers = for_each(brokers.values(), |broker| enforces(api, names, broker)).await?;
        if answers.iter().all(|&is_enforced| is_enforced) {
            return Ok(());
        }
        confirmed.extend(brokers.into_keys().zip(answers).filter_map(|(name, yes)| yes.then_some(name)));
        sleep(RETRY).await;
    }
}

async fn enforces(api: &Api, names: &Names, broker: &BrokerRecord) -> Result<bool, Failure> {
    let namespace = names.namespace();
    if api.broker.is_me(broker) {
        return Ok(api.broker.requires_encryption(namespace));
    }
    let BrokerRecord { host, http_port, .. } = broker;
    let url =
        format!("http://{host}:{http_port}/admin/v2/namespaces/{namespace}/encryptionRequired/enforced");
    Ok(transport::call::get(&url, QUESTION_PATIENCE).await.is_ok_and(|answer| answer == "true"))
}
