//! What a lane asks of other topics' owners on behalf of its clients.

use records::partitions::PARTITIONS_MAX;
use tokio::sync::Semaphore;
use topics::admin::{Bookmark, Outcome, Request, Verb};

use crate::api::Broker;
use crate::failure::Failure;
use crate::owner::{UNCERTAIN, for_each, members_of, relay_one};
use crate::surroundings;

/// Asks a topic's owner on behalf of a consumer, with this broker's own credentials.
pub async fn relay(broker: &dyn Broker, sockets: &Semaphore, request: Request) -> Outcome {
    if request.verb == Verb::Inherit {
        return surroundings::inherit_again(broker, sockets, &request.topic).await;
    }
    let (Verb::Bookmark(Bookmark { partitions, .. }), Some(whole)) = (&request.verb, request.topic.parent())
    else {
        return relay_one(broker, sockets, request).await;
    };
    let members = members_of(&whole, partitions.end.min(PARTITIONS_MAX)).unwrap_or_default();
    let verb = &request.verb;
    let all = for_each(members.into_iter().skip(partitions.start as usize), |topic| async move {
        match relay_one(broker, sockets, Request { topic, verb: verb.clone() }).await {
            Outcome::Done | Outcome::UnusedTopic => Ok(()),
            _ => Err(Failure::unavailable(UNCERTAIN)),
        }
    });
    all.await.map_or(Outcome::Interrupted, |_| Outcome::Done)
}
