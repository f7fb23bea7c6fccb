//! Backlog quotas. Pulsar has one by size and one by age, and Ledgerline enforces the first.

use records::{BacklogPolicy, Retention};
use serde::Deserialize;
use serde_json::{Value, json};

use super::policy::{Policy, change};
use crate::api::{Api, Done};
use crate::failure::Failure;
use crate::input::{Body, Lenient, Query, from_json};
use crate::path::{NAMESPACE, Names};
use crate::retention::{as_pulsar_writes, in_units};
use crate::route::{Routes, get, post};

pub const QUOTAS: Policy = Policy {
    field: "backlog_quota_map",
    path: None,
    get: |settings| {
        let Retention { backlog_bytes, backlog_policy, .. } = settings.retention;
        let size = as_pulsar_writes(backlog_bytes, 1);
        let quota = json!({ "limitSize": size, "limitTime": -1, "policy": backlog_policy });
        if backlog_bytes.is_some() { json!({ "destination_storage": quota }) } else { json!({}) }
    },
    set: |value, settings, _| {
        let Quotas { destination_storage, message_age } = from_json(value)?;
        for (kind, quota) in
            [(Kind::DestinationStorage, destination_storage), (Kind::MessageAge, message_age)]
        {
            quota.map_or(Ok(()), |quota| from_json::<Quota>(&quota)?.apply(kind, &mut settings.retention))?;
        }
        Ok(())
    },
};

pub fn routes() -> Routes {
    Routes::new()
        .route(&format!("{NAMESPACE}/backlogQuotaMap"), get(async |api, names| QUOTAS.read(api, names).await))
        .route(&format!("{NAMESPACE}/backlogQuota"), post(set).delete(unset))
}

#[derive(Deserialize)]
struct Quotas {
    destination_storage: Option<Value>,
    message_age: Option<Value>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Quota {
    /// The older name of `limit_size`. Java sends both.
    limit: Option<Lenient<i64>>,
    limit_size: Option<Lenient<i64>>,
    limit_time: Option<Lenient<i64>>,
    policy: BacklogPolicy,
}

impl Quota {
    /// Tools send both limits with either kind, and write 0 or -1 for the one that does not belong to it.
    fn apply(&self, kind: Kind, retention: &mut Retention) -> Result<(), Failure> {
        let number = |limit: Option<Lenient<i64>>| limit.map_or(-1, |Lenient(number)| number);
        let size = number(self.limit_size.or(self.limit));
        let seconds = number(self.limit_time);
        if seconds > 0 || (seconds == 0 && kind == Kind::MessageAge) {
            return Err(Failure::refused("a backlog has no limit by age (`limitTime`); set a message TTL"));
        }
        if number(self.limit) > 0 && number(self.limit) != size {
            return Err(Failure::refused("`limit` and `limitSize` differ; give one of them"));
        }
        match kind {
            Kind::DestinationStorage => {
                retention.backlog_bytes = in_units(size, 1);
                retention.backlog_policy = self.policy;
                Ok(())
            }
            Kind::MessageAge if size > 0 => {
                Err(Failure::refused("`limitSize` needs the `backlogQuotaType` destination_storage"))
            }
            Kind::MessageAge => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    #[default]
    #[serde(alias = "")]
    DestinationStorage,
    MessageAge,
}

#[derive(Deserialize)]
struct Choice {
    #[serde(default, rename = "backlogQuotaType")]
    kind: Kind,
}

async fn set(
    api: Api,
    names: Names,
    Query(Choice { kind }): Query<Choice>,
    Body(quota): Body<Quota>,
) -> Done {
    change(&api, &names, |settings| quota.apply(kind, &mut settings.retention)).await
}

async fn unset(api: Api, names: Names, Query(Choice { kind }): Query<Choice>) -> Done {
    change(&api, &names, |settings| {
        match kind {
            Kind::DestinationStorage => settings.retention.backlog_bytes = None,
            Kind::MessageAge => {}
        }
        Ok(())
    })
    .await
}
