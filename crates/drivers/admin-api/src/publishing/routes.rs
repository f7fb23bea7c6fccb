//! Which partition each message of a request goes to, and under which name.
//!
//! A repeated message must meet its first attempt, or deduplication would not know it. Nor may it meet other messages of
//! that attempt, whose higher numbers would have it dropped. But a growth gives keys other partitions. So numbered messages
//! have a name of their own for each number of partitions, and one that an earlier number's name has stored goes there again.

use message::java_hash;
use std::collections::{BTreeMap, BTreeSet};

use metadata::catalogue::topics;
use records::TopicName;
use tokio::time::Instant;

use super::messages::Message;
use super::producer::Producer;
use crate::api::Api;
use crate::failure::Failure;
use crate::owner::for_each;

/// Comes between a caller's name and the number of partitions.
const COUNT_MARK: &str = "#partitions=";

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    partition: Option<u32>,
    name: Option<String>,
}

/// What all of a request's messages share.
pub struct Router<'a> {
    pub api: &'a Api,
    pub topic: &'a TopicName,
    pub partitions: u32,
    /// The partition that the caller has named.
    pub chosen: Option<u32>,
    pub name: Option<&'a str>,
    pub schema: Option<pulsar_wire::Schema>,
}

impl<'a> Router<'a> {
    pub fn producer(&self, route: &Route, messages: Vec<&'a Message>) -> Result<Producer<'a>, Failure> {
        let member = route.partition.map_or(Ok(self.topic.clone()), |index| self.topic.partition(index));
        Ok(Producer::new(
            self.api,
            member.map_err(Failure::refused)?,
            route.name.as_deref(),
            self.schema.clone(),
            messages,
        ))
    }

    /// The places in the request of each route's messages.
    pub async fn sort(
        &self,
        messages: &[Message],
        deadline: Instant,
    ) -> Result<BTreeMap<Route, Vec<usize>>, Failure> {
        if self.name.is_some_and(|name| name.contains(COUNT_MARK)) {
            return Err(Failure::refused(format!("a producerName may not contain {COUNT_MARK}")));
        }
        let is_numbered =
            self.name.is_some() && messages.iter().any(|message| message.sequence_id().is_some());
        let mut counts = Vec::new();
        if is_numbered && self.chosen.is_none() && self.partitions > 1 {
            counts = topics::earlier_partitions(&self.api.store, &self.topic.path()).await?;
            // The topic may have grown again since its number was read.
            counts.retain(|&count| count < self.partitions);
        }
        if !counts.is_empty() && !topics::is_deduplicated(&self.api.store, &self.topic.path()).await? {
            counts.clear();
        }
        counts.push(self.partitions);
        let keyless = self.name.map_or_else(rand::random, java_hash);
        let route_of = |message: &Message, growths: usize| {
            let (hash, count) = (message.key.as_deref().map_or(keyless, java_hash), counts[growths]);
            let name = self
                .name
                .map(|name| if growths == 0 { name.into() } else { format!("{name}{COUNT_MARK}{count}") });
            Route { partition: self.chosen.or(hash.checked_rem(count)), name }
        };
        let growths = counts.len() - 1;
        let earlier_routes = |message| (0..growths).map(move |earlier| route_of(message, earlier));
        let highest = self.highest_ids(messages.iter().flat_map(earlier_routes).collect(), deadline).await?;

        let mut places = BTreeMap::<Route, Vec<usize>>::new();
        for (place, message) in messages.iter().enumerate() {
            let stored = earlier_routes(message).find(|route| highest[route] >= message.sequence_id());
            places.entry(stored.unwrap_or_else(|| route_of(message, growths))).or_default().push(place);
        }
        Ok(places)
    }

    async fn highest_ids(
        &self,
        routes: BTreeSet<Route>,
        deadline: Instant,
    ) -> Result<BTreeMap<Route, Option<u64>>, Failure> {
        let answers = for_each(routes, |route| async move {
            let mut producer = self.producer(&route, Vec::new())?;
            producer.publish(deadline).await?;
            Ok((route, producer.highest_id))
        });
        Ok(answers.await?.into_iter().collect())
    }
}
