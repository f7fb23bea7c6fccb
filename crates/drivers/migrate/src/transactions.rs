//! Making sure that no open transaction has a part in the namespace.
//!
//! One that has sent hides every message behind its first. One that has acked hides those messages from a listing, and if it
//! is then aborted, they are owed again.

use migration::{Error, Result};

use crate::remote::Cluster;

const ROOT: &str = "/admin/v3/transactions";

pub fn check_none_is_open(source: &Cluster) -> Result<()> {
    let answer = source.admin.get(&format!("{ROOT}/coordinatorStats"))?;
    if answer.status == 503 && answer.body.to_string().contains("transactionCoordinatorEnabled") {
        return Ok(());
    }
    if answer.status == 500 && !source.is_ledgerline()? {
        source.wake_coordinators()?;
    }
    let coordinators = answer.success()?;
    let counts =
        coordinators.as_object().into_iter().flatten().map(|(_, each)| each["ongoingTxnSize"].as_u64());
    if counts.sum::<Option<u64>>() == Some(0) {
        return Ok(());
    }
    let prefix = format!("persistent://{}/", source.namespace);
    for (index, _) in coordinators.as_object().into_iter().flatten() {
        let open =
            source.admin.get(&format!("{ROOT}/slowTransactions/0?coordinatorId={index}"))?.success()?;
        let open = open
            .as_object()
            .ok_or_else(|| Error::Transient("the source does not list its transactions".into()))?;
        // Ledgerline lists only a coordinator's oldest hundred.
        if source.is_ledgerline()? && open.len() >= 100 {
            return Err(Error::Transient(
                "the source has too many open transactions to tell whether any is in this namespace".into(),
            ));
        }
        for (id, transaction) in open {
            let places = ["producedPartitions", "ackedPartitions"]
                .into_iter()
                .filter_map(|kind| transaction[kind].as_object());
            if let Some((topic, _)) = places.flatten().find(|(topic, _)| topic.starts_with(&prefix)) {
                return Err(Error::Transient(format!("the transaction {id} is open on {topic}")));
            }
        }
    }
    Ok(())
}
