//! Getting an operator's request to its topic, or saying where the topic is. Nothing waits here, because the
//! driver asks again.

use topics::Events;
use topics::admin::{Location, Outcome, Request, RequestId, Verb};

use crate::cluster::Cluster;
use crate::lookups::{Caution, broker_for, caution};
use crate::shards::Shards;

pub fn administer(
    id: RequestId,
    request: Request,
    shards: &mut Shards,
    cluster: &mut Cluster,
    out: &mut impl Events,
) {
    let shard = cluster.shard_of(&request.topic);
    if let (Verb::HoldsLookup(host), true) = (&request.verb, shards.table.is_ready(shard)) {
        let is_held = caution(&request.topic, *host, shard, shards, cluster) == Caution::Hold;
        return shards
            .shared
            .outcomes
            .push((id, if is_held { Outcome::ClientsAwaited } else { Outcome::Done }));
    }
    if shards.table.is_ready(shard) && request.verb != Verb::Locate {
        shards.with_topics(shard, cluster.env.now, out, |topics, cx| topics.administer(id, request, cx));
        return;
    }
    let is_unused = cluster.directory.shard(shard).is_none() && shards.table.get(shard).is_none();
    // This lane may not have heard yet that another has claimed the shard, and only statistics may be stale.
    let needs_owner = request.verb != Verb::Inspect { barrier: false };
    let me = cluster.directory.me().incarnation;
    let outcome = match broker_for(shard, shards, cluster).map(|broker| &broker.record) {
        Some(broker) if request.verb == Verb::Locate || broker.incarnation != me => Outcome::At(Location {
            broker_url: broker.address_for(shard),
            host: broker.host.clone(),
            http_port: broker.http_port,
        }),
        Some(_) if needs_owner => {
            shards.claim_if_unused(shard, cluster);
            Outcome::NotNow
        }
        Some(_) if is_unused => Outcome::UnusedTopic,
        Some(_) | None => Outcome::NotNow,
    };
    shards.shared.outcomes.push((id, outcome));
}
