//! Pulsar's calls that show transactions, and abort one.

use axum::Json;
use futures_util::future::try_join_all;
use records::{COORDINATORS, TopicName};
use serde_json::{Map, Value, json};
use topics::admin::{Outcome, Verb};
use topics::transactions::{Ending, Inquiry, Report, TransactionReport};

use crate::api::{Answer, Api, DONE, Done};
use crate::failure::Failure;
use crate::input::Query;
use crate::path::Names;
use crate::route::{Routes, get, post};

const ROOT: &str = "/admin/v3/transactions";

pub fn routes() -> Routes {
    Routes::new()
        .route(&format!("{ROOT}/coordinators"), get(coordinators))
        .route(&format!("{ROOT}/coordinatorStats"), get(coordinator_stats))
        .route(&format!("{ROOT}/slowTransactions/{{timeout}}"), get(slow))
        .route(&format!("{ROOT}/transactionMetadata/{{coordinator}}/{{number}}"), get(one))
        .route(&format!("{ROOT}/abortTransaction/{{coordinator}}/{{number}}"), post(abort))
        .route(&format!("{ROOT}/transactionBufferStats/{{tenant}}/{{namespace}}/{{topic}}"), get(undecided))
}

/// One coordinator, or else all.
#[derive(serde::Deserialize)]
#[serde(rename_all = "camelCase")]
struct Choice {
    coordinator_id: Option<u64>,
}

fn topic_of(coordinator: u64) -> Result<TopicName, Failure> {
    TopicName::of_coordinator(coordinator)
        .ok_or_else(|| Failure::missing(format!("the coordinators have the numbers below {COORDINATORS}")))
}

async fn inquire(api: &Api, topic: &TopicName, inquiry: Inquiry) -> Result<Report, Failure> {
    match api.ask(topic, Verb::Transactions(inquiry)).await? {
        Outcome::Transactions(report) => Ok(*report),
        _ => Ok(Report::default()),
    }
}

async fn open(api: &Api, Choice { coordinator_id }: &Choice) -> Result<Vec<(u64, Report)>, Failure> {
    let ask = async |index| Ok((index, inquire(api, &topic_of(index)?, Inquiry::Open).await?));
    try_join_all(coordinator_id.map_or(0..=COORDINATORS - 1, |only| only..=only).map(ask)).await
}

async fn coordinators(api: Api) -> Answer {
    let mut all = Vec::new();
    for index in 0..COORDINATORS {
        if let Outcome::At(owner) = api.ask(&topic_of(index)?, Verb::Locate).await? {
            all.push(json!({ "id": index, "brokerServiceUrl": owner.broker_url }));
        }
    }
    Ok(Json(all.into()))
}

async fn coordinator_stats(api: Api, Query(choice): Query<Choice>) -> Answer {
    let reports = open(&api, &choice).await?;
    let stats = |report: &Report| json!({ "state": "Ready", "ongoingTxnSize": report.open });
    Ok(Json(match (choice.coordinator_id, &reports[..]) {
        (Some(_), [(_, only)]) => stats(only),
        _ => reports.iter().map(|(index, report)| (index.to_string(), stats(report))).collect(),
    }))
}

/// Each coordinator's oldest hundred of those that have been open for more than so many milliseconds.
async fn slow(api: Api, names: Names, Query(choice): Query<Choice>) -> Answer {
    let began_by = crate::time::now()?.0.saturating_sub(names.get("timeout")?);
    let reports = open(&api, &choice).await?;
    let slow =
        reports.iter().flat_map(|(_, report)| &report.transactions).filter(|each| each.began.0 <= began_by);
    Ok(Json(slow.map(|each| (each.id.to_string(), describe(each))).collect()))
}

async fn one(api: Api, names: Names) -> Answer {
    let report =
        inquire(&api, &topic_of(names.get("coordinator")?)?, Inquiry::One(names.get("number")?)).await?;
    report.transactions.first().map(|found| Json(describe(found))).ok_or_else(no_such_transaction)
}

async fn abort(api: Api, names: Names) -> Done {
    let verb = Verb::Transactions(Inquiry::Abort(names.get("number")?));
    match api.ask(&topic_of(names.get("coordinator")?)?, verb).await? {
        Outcome::Done => DONE,
        _ => Err(no_such_transaction()),
    }
}

/// `oldestOngoingTxns` is not Pulsar's. Its first is the transaction at which consumers have stopped.
async fn undecided(api: Api, names: Names) -> Answer {
    api.check_single(&names.topic).await?;
    let report = inquire(&api, &names.topic, Inquiry::Undecided).await?;
    Ok(Json(json!({
        "state": "Ready",
        "maxReadPosition": report.readable_through.unwrap_or(topics::MessageId::EARLIEST).to_string(),
        "ongoingTxnSize": report.open,
        "oldestOngoingTxns": report.transactions.iter().map(|each| each.id.to_string()).collect::<Value>(),
    })))
}

fn no_such_transaction() -> Failure {
    Failure::missing("there is no such transaction, or it ended hours ago")
}

fn describe(transaction: &TransactionReport) -> Value {
    let (mut produced, mut acked) = (Map::new(), Map::new());
    for (topic, subscription) in &transaction.places {
        match subscription {
            None => _ = produced.insert(topic.to_string(), json!({})),
            Some(name) => acked.entry(topic.as_str()).or_insert(json!({}))[name.as_str()] = json!({}),
        }
    }
    json!({
        "txnId": transaction.id.to_string(),
        "status": match transaction.ending {
            None => "OPEN",
            Some(Ending::Commit) => "COMMITTED",
            Some(Ending::Abort) => "ABORTED",
        },
        "openTimestamp": transaction.began.0,
        // Despite its name, Pulsar gives the length of the timeout here.
        "timeoutAt": transaction.timeout_millis,
        "producedPartitions": produced,
        "ackedPartitions": acked,
    })
}
