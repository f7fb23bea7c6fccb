//! Asking the owners of many topics at once: each lane without waiting between topics, and each other broker in one call.
//!
//! This is only a faster first attempt. Whatever it leaves open goes the way of a single request, in `owner.rs`.

use std::collections::BTreeMap;

use ::topics::admin::{Location, Outcome, Verb};
use axum::routing::MethodFilter;
use control::changes::AT_ONCE;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use metadata::catalogue::Work;
use records::TopicName;
use serde_json::Value;
use tokio::sync::Semaphore;

use crate::api::{Api, Broker};
use crate::failure::Failure;
use crate::input::Body;
use crate::owner::{ask_lane, call_owner, for_each, is_harmless_twice};
use crate::path::Names;
use crate::route::{Methods, Routes};

/// With the longest names, so many requests still fit into one body.
const BATCH: usize = 512;

/// Batches take only half of what a lane's queue holds, so there is always room for single requests.
static ROOM: Semaphore = Semaphore::const_new(2048);

type Asked = (TopicName, Verb);

pub fn routes() -> Routes {
    let methods = Methods::default().on(MethodFilter::POST, Work::Forwarded, serve);
    Routes::new().route("/admin/v2/owners/{tenant}/{namespace}", methods)
}

impl Api {
    /// For topics of one namespace, and a verb whose answer is short.
    pub(crate) async fn ask_all(&self, topics: &[TopicName], verb: &Verb) -> Result<Vec<Outcome>, Failure> {
        self.ask_each(topics.iter().map(|topic| (topic.clone(), verb.clone())).collect()).await
    }

    /// The same with a verb for each. The outcomes are in the order of the requests.
    pub(crate) async fn ask_each(&self, requests: Vec<Asked>) -> Result<Vec<Outcome>, Failure> {
        let (mut requests, mut outcomes) = (requests.into_iter(), Vec::new());
        loop {
            let batch: Vec<_> = requests.by_ref().take(BATCH).collect();
            if batch.len() <= AT_ONCE {
                outcomes.extend(
                    for_each(batch, |(topic, verb)| async move { self.ask(&topic, verb).await }).await?,
                );
                return Ok(outcomes);
            }
            let first = self.attempt(&batch).await;
            let settle = |((topic, verb), first): (Asked, _)| async move {
                self.settle(&topic, verb, Some(first)).await
            };
            outcomes.extend(for_each(batch.into_iter().zip(first), settle).await?);
        }
    }

    async fn attempt(&self, batch: &[Asked]) -> Vec<Outcome> {
        let mut outcomes = ask_lanes(&*self.broker, batch).await;
        let mut by_owner = BTreeMap::<_, (Location, Vec<usize>)>::new();
        for (index, outcome) in outcomes.iter().enumerate() {
            if let Outcome::At(owner) = outcome {
                let key = (owner.host.clone(), owner.http_port);
                by_owner.entry(key).or_insert_with(|| (owner.clone(), Vec::new())).1.push(index);
            }
        }
        let calls = by_owner.values().map(|(owner, places)| self.pass_on(owner, batch, places));
        for (answers, (_, places)) in join_all(calls).await.into_iter().zip(by_owner.values()) {
            places.iter().zip(answers).for_each(|(&place, answer)| outcomes[place] = answer);
        }
        outcomes
    }

    async fn pass_on(&self, owner: &Location, batch: &[Asked], places: &[usize]) -> Vec<Outcome> {
        let requests: Vec<_> =
            places.iter().map(|&place| (batch[place].0.as_str(), &batch[place].1)).collect();
        let is_question = requests.iter().all(|(_, verb)| is_harmless_twice(verb));
        let path = format!("owners/{}", batch[0].0.namespace());
        let (body, credentials) = (transport::json::encode(&requests), self.authorization.as_ref());
        let answers =
            call_owner(&*self.broker, &self.sockets, credentials, owner, &path, body, is_question).await;
        answers.unwrap_or_else(|outcome| vec![outcome; places.len()])
    }
}

/// Asks this broker's own lanes, once.
async fn ask_lanes(broker: &dyn Broker, batch: &[Asked]) -> Vec<Outcome> {
    // To wait for room would let one stuck shard hold up every namespace.
    let room = ROOM.try_acquire_many(batch.len() as u32);
    let at_once = if room.is_ok() { batch.len().max(1) } else { AT_ONCE };
    let ask = |index: usize| ask_lane(broker, &batch[index].0, batch[index].1.clone());
    stream::iter(0..batch.len()).map(ask).buffered(at_once).collect().await
}

/// The other end of [`Api::pass_on`]. It passes nothing on, so stale views cannot make a loop.
async fn serve(api: Api, _: Names, Body(json): Body<Value, true>) -> Result<String, Failure> {
    let requests: Vec<(String, Verb)> =
        transport::json::decode(json.to_string()).map_err(Failure::malformed)?;
    let parse = |(topic, verb): (String, _)| Ok((TopicName::parse(&topic).map_err(Failure::refused)?, verb));
    let batch = requests.into_iter().map(parse).collect::<Result<Vec<_>, Failure>>()?;
    Ok(transport::json::encode(&ask_lanes(&*api.broker, &batch).await))
}
