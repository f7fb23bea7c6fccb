//! Taking the questions and seeks of consumers that are between two attachments to their topics' owners.

use std::time::Duration;

use ledger::log::Log;
use topics::admin::{Outcome, Request, RequestId};
use topics::{Events, RelayedRequests};

use crate::cluster::Cluster;
use crate::shards::Shards;

/// Clients give up after 30 s.
const PATIENCE: Duration = Duration::from_secs(25);
/// A seek waits this long for a move that has been announced.
const MOVE_PATIENCE: Duration = Duration::from_secs(5);

/// Sends the relayed requests on that can go. Those for other brokers are added to `relays`.
pub fn run(
    shards: &mut Shards,
    cluster: &Cluster,
    awake_for: Duration,
    relays: &mut Vec<(RequestId, Request)>,
    out: &mut impl Events,
) {
    let now = cluster.env.now;
    let level = shards.shared.level;
    collect(shards, out);
    shards.shared.relayed_requests.refuse_unattached(out);
    for id in shards.shared.relayed_requests.ids() {
        let Some(relayed) = shards.shared.relayed_requests.get_mut(id) else { continue };
        let (address, waited) = (relayed.address, now.time - relayed.since);
        let age = relayed.read_at.map_or(0, |read_at| now.wall.0.saturating_sub(read_at.0));
        if waited > PATIENCE || (!relayed.is_under_way && Duration::from_millis(age) > PATIENCE) {
            shards.shared.relayed_requests.finish(id, Outcome::NotNow, out);
            continue;
        }
        if relayed.is_under_way {
            continue;
        }
        let shard = cluster.shard_of(relayed.topic());
        let route = shards.routes.get(address).filter(|route| route.shard == shard);
        let Some(owned) = shards.table.get(shard) else {
            // The answer to a seek must not come after its consumer has attached elsewhere.
            let stays = relayed.withholds_eviction
                || shards.shared.connections.client(address.client).waits_for_its_seek();
            // One that was read after a pause may have lain in its socket since that began.
            if relayed.is_seek() && (!stays || awake_for <= PATIENCE || relayed.attached_under().is_none()) {
                shards.shared.relayed_requests.finish(id, Outcome::NotNow, out);
            } else if !relayed.is_seek() || relayed.is_client_present(&mut shards.shared.connections, out) {
                relayed.is_under_way = true;
                relays.push((id, relayed.to_request(level)));
            }
            continue;
        };
        let Some(open) = owned.open().filter(|_| owned.is_ready()) else { continue };
        // This lane may have had the shard back from another owner, which the consumer has gone on with.
        let is_in_time = match relayed.attached_under() {
            Some(epoch) => RelayedRequests::may_seek(epoch, open.log.epoch()),
            None => owned.claimed_at <= relayed.since,
        };
        if relayed.is_seek() && !is_in_time {
            shards.shared.relayed_requests.finish(id, Outcome::NotNow, out);
            continue;
        }
        if relayed.is_seek() && open.topics.is_moving() && waited < MOVE_PATIENCE && route.is_some() {
            continue;
        }
        if let Some(route) = route.filter(|_| !relayed.is_close()) {
            // Otherwise its attach is still waiting.
            if !shards.shared.is_attached(address, route.handle) {
                continue;
            }
            let request = shards.shared.relayed_requests.take(id).expect("it was just found").request;
            shards
                .with_topics(shard, now, out, |topics, cx| topics.resume(address, route.handle, request, cx));
        } else {
            relayed.is_under_way = true;
            let request = relayed.to_request(level);
            shards.with_topics(shard, now, out, |topics, cx| topics.administer(id, request, cx));
        }
    }
}

/// Takes this lane's own answers to relayed requests out of those for operators.
fn collect(shards: &mut Shards, out: &mut impl Events) {
    let topics::Shared { outcomes, relayed_requests, .. } = &mut shards.shared;
    for (id, outcome) in outcomes.extract_if(.., |(id, _)| RelayedRequests::is_own(*id)) {
        match relayed_requests.get_mut(id) {
            Some(relayed) if outcome == Outcome::NotNow => {
                relayed.is_under_way = false;
            }
            Some(_) | None => relayed_requests.finish(id, outcome, out),
        }
    }
}
