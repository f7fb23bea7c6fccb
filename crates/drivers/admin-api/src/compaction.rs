//! Beginning a topic's compaction, and saying how it stands. The threshold is among the caps in `policies/`.

use axum::Json;
use serde_json::json;
use topics::admin::{TopicReport, Verb};

use crate::api::{Answer, Api, DONE, Done};
use crate::failure::Failure;
use crate::owner::for_each;
use crate::path::Names;

/// It is answered once the wish is saved. One that is under way is extended.
pub async fn begin(api: Api, names: Names) -> Done {
    if !names.topic.is_persistent() {
        return Err(Failure::refused("a non-persistent topic has no past to compact"));
    }
    api.change(&names.topic, &Verb::Compact).await.and(DONE)
}

/// Pulsar's answer, and the sizes summed over the topic's partitions.
pub async fn status(api: Api, names: Names) -> Answer {
    let members = api.members(&names.topic).await?;
    let reports = for_each(&members, |member| api.inspect(member, true)).await?;
    let begun: Vec<_> = reports.iter().filter_map(|report| report.compaction).collect();
    let status = if begun.iter().any(|each| each.is_running) {
        "RUNNING"
    } else if begun.is_empty() {
        "NOT_RUN"
    } else {
        "SUCCESS"
    };
    let uncompacted = |report: &TopicReport| {
        report
            .compaction
            .map_or_else(|| report.ledgers.iter().map(|it| it.bytes).sum(), |it| it.uncompacted_bytes)
    };
    Ok(Json(json!({
        "status": status,
        "lastError": "",
        "tableMessages": begun.iter().map(|each| each.messages).sum::<u64>(),
        "tableSize": begun.iter().map(|each| each.bytes).sum::<u64>(),
        "uncompactedSize": reports.iter().map(uncompacted).sum::<u64>(),
    })))
}
