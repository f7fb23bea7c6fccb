//! Taking the questions and seeks of consumers that are between two attachments to their topics' owners.

use std::time::Duration;

use topics::admin::{Outcome, Request, RequestId};
use topics::{Errands, Events};

use crate::cluster::Cluster;
use crate::shards::Shards;

/// Clients give up after 30 s.
const PATIENCE: Duration = Duration::from_secs(25);
/// A seek waits this long for a move that has been announced.
const MOVE_PATIENCE: Duration = Duration::from_secs(5);

/// Sends the errands on that can go. Those for other brokers are added to `relays`.
pub fn run(
    shards: &mut Shards,
    cluster: &Cluster,
    relays: &mut Vec<(RequestId, Request)>,
    out: &mut impl Events,
) {
    let now = cluster.env.now;
    collect(shards, out);
    shards.shared.errands.refuse_unattached(out);
    for id in shards.shared.errands.ids() {
        let Some(errand) = shards.shared.errands.get_mut(id) else { continue };
        let (address, waited) = (errand.address, now.time - errand.since);
        let age = errand.read_at.map_or(0, |read_at| now.wall.0.saturating_sub(read_at.0));
        if waited > PATIENCE || (!errand.is_under_way && Duration::from_millis(age) > PATIENCE) {
            shards.shared.errands.finish(id, Outcome::NotNow, out);
            continue;
        }
        if errand.is_under_way {
            continue;
        }
        let shard = cluster.shard_of(errand.topic());
        let route = shards.routes.get(address).filter(|route| route.shard == shard);
        let Some(owned) = shards.table.get(shard) else {
            // The answer to a seek must not come after its consumer has attached elsewhere.
            let stays = errand.withholds_eviction
                || shards.shared.connections.client(address.client).waits_for_its_seek();
            if errand.is_seek() && !stays {
                shards.shared.errands.finish(id, Outcome::NotNow, out);
            } else {
                errand.is_under_way = true;
                relays.push((id, errand.to_request()));
            }
            continue;
        };
        let Some(open) = owned.open().filter(|_| owned.is_ready()) else { continue };
        if errand.is_seek() && open.topics.is_moving() && waited < MOVE_PATIENCE && route.is_some() {
            continue;
        }
        if let Some(route) = route.filter(|_| !errand.is_close()) {
            // Otherwise its attach is still waiting.
            if !shards.shared.is_attached(address, route.handle) {
                continue;
            }
            let request = shards.shared.errands.take(id).expect("it was just found").request;
            shards
                .with_topics(shard, now, out, |topics, cx| topics.resume(address, route.handle, request, cx));
        } else {
            errand.is_under_way = true;
            let request = errand.to_request();
            shards.with_topics(shard, now, out, |topics, cx| topics.administer(id, request, cx));
        }
    }
}

/// Takes this lane's own answers to errands out of those for operators.
fn collect(shards: &mut Shards, out: &mut impl Events) {
    let topics::Shared { outcomes, errands, .. } = &mut shards.shared;
    for (id, outcome) in outcomes.extract_if(.., |(id, _)| Errands::is_errand(*id)) {
        match errands.get_mut(id) {
            Some(errand) if outcome == Outcome::NotNow => {
                errand.is_under_way = false;
            }
            Some(_) | None => errands.finish(id, outcome, out),
        }
    }
}
