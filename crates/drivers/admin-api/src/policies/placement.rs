//! The policies that say where messages are kept. That is decided for the whole cluster, so each of these
//! succeeds only if the cluster already does at least what it asks.

use ledger::Replication;
use serde::Deserialize;
use serde_json::{Value, json};

use super::policy::{Policy, note, noted};
use crate::failure::Failure;
use crate::input::from_json;
use crate::path::cluster_name;

const CLUSTERS: &str = "replication_clusters";

/// The only cluster answers to any name, so one name is this cluster and is read back, and two ask for replication.
pub const REPLICATION: Policy = Policy {
    field: CLUSTERS,
    path: Some("replication"),
    get: |settings| noted(settings, CLUSTERS).unwrap_or(json!([cluster_name()])),
    set: |value, settings, _| {
        let names = from_json::<Option<Vec<String>>>(value)?.unwrap_or_default();
        if names.len() > 1 {
            return Err(Failure::not_honoured("policy", CLUSTERS, value));
        }
        note(
            settings,
            CLUSTERS,
            names.first().filter(|&name| name != cluster_name()).map(|name| json!([name])),
        );
        Ok(())
    },
};

/// It lets Pulsar save acks less often, at the price of redeliveries. We save them all at once regardless.
const ACK_RATE: &str = "managedLedgerMaxMarkDeleteRate";

pub const PERSISTENCE: Policy = Policy {
    field: "persistence",
    path: Some("persistence"),
    get: |settings| {
        json!(settings.policies.persistence.map(|asked| json!({
            "bookkeeperEnsemble": asked.seats(),
            "bookkeeperWriteQuorum": asked.write_quorum(),
            "bookkeeperAckQuorum": asked.ack_quorum(),
            ACK_RATE: noted(settings, ACK_RATE).unwrap_or(json!(0.0)),
        })))
    },
    set: |value, settings, cluster| {
        let wanted = from_json::<Option<Persistence>>(value)?;
        note(settings, ACK_RATE, wanted.as_ref().and_then(|wanted| wanted.ack_rate).map(Value::from));
        settings.policies.persistence =
            wanted.map(|wanted| wanted.within(cluster.replication)).transpose()?;
        Ok(())
    },
};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Persistence {
    bookkeeper_ensemble: u8,
    bookkeeper_write_quorum: u8,
    bookkeeper_ack_quorum: u8,
    #[serde(rename = "managedLedgerMaxMarkDeleteRate")]
    ack_rate: Option<f64>,
}

impl Persistence {
    fn within(self, cluster: Replication) -> Result<Replication, Failure> {
        for (field, wanted, given) in [
            ("bookkeeperEnsemble", self.bookkeeper_ensemble, cluster.seats()),
            ("bookkeeperWriteQuorum", self.bookkeeper_write_quorum, cluster.write_quorum()),
            ("bookkeeperAckQuorum", self.bookkeeper_ack_quorum, cluster.ack_quorum()),
        ] {
            if usize::from(wanted) > given {
                return Err(Failure::refused(format!(
                    "`{field}` is {given} in every namespace of this cluster, and cannot be raised to {wanted}"
                )));
            }
        }
        Replication::new(self.bookkeeper_ensemble, self.bookkeeper_write_quorum, self.bookkeeper_ack_quorum)
            .map_err(Failure::malformed)
    }
}
