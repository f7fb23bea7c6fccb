//! Telling a client which broker serves a topic.
//!
//! A client that is sent to a frozen broker waits there for half a minute, and one that is refused backs off. So
//! while a shard is between owners, a lookup waits until there is a good answer.
//!
//! A lane that is cut off from the metadata store can only name a better place to ask, and such redirects must never
//! form a circle. The client first follows the records, each of which is newer than the last. If that leads to an owner
//! that does not serve, it searches down the order of succession, which all brokers agree on. The last one holds it.

mod after_a_crash;
mod busy_first;
mod through_a_door;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use budget::Charge;
use ledger::{NodeName, ShardId, Time};
use records::TopicName;
use topics::ClientId;

pub use self::after_a_crash::{Caution, caution};
use self::busy_first::BusyFirst;
pub use self::through_a_door::{Doors, Passage};
use crate::cluster::Cluster;
use crate::directory::Member;
use crate::port::{Destination, Protocol, Referral, Response};
use crate::shards::Shards;

/// Far more than a waiting lookup takes, because each also costs time whenever a shard's record changes.
const LOOKUP_BYTES: usize = 512;

/// So many lookups that were put off are answered in one turn.
const RELEASED_PER_TURN: usize = 512;

/// For how long a lane reports that it has sent a client to a broker.
pub const REFERRAL_LASTS: Duration = Duration::from_secs(3);

/// A lookup, by the client that made it.
#[derive(Clone, Copy, Debug)]
pub struct Lookup {
    pub client: ClientId,
    pub request_id: u64,
    /// Whether it follows a [`Referral::Search`].
    pub is_search: bool,
    /// When the lane gives up on it.
    pub until: Time,
}

/// A lookup that waits, with what its namespace pays meanwhile.
type Waiting = (Lookup, TopicName, ShardId, Charge);

#[derive(Debug, Default)]
pub struct Lookups {
    /// Those without a good answer.
    waiting: Vec<Waiting>,
    /// Those that let busy topics go first, in order, each with until when.
    put_off: VecDeque<(Time, Waiting)>,
    pub busy_first: BusyFirst,
    /// The client that was last told to attach at each broker, and when.
    referred: BTreeMap<NodeName, (ClientId, Time)>,
    pub doors: Doors,
}

impl Lookups {
    pub fn begin(
        &mut self,
        lookup: Lookup,
        topic: &TopicName,
        shards: &mut Shards,
        cluster: &Cluster,
        out: &mut impl Protocol,
    ) {
        let shard = cluster.shard_of(topic);
        let put_off_until = self.busy_first.put_off_until(topic, shard, cluster);
        if put_off_until.is_none()
            && let Some(found) = destination(lookup, topic, shard, &mut self.doors, shards, cluster)
        {
            self.refer(lookup, shard, found, cluster, out);
            return;
        }
        match shards.shared.budgets.charge_waiting(topic.namespace(), LOOKUP_BYTES) {
            Ok(charge) => match put_off_until {
                Some(until) => self.put_off.push_back((until, (lookup, topic.clone(), shard, charge))),
                None => self.waiting.push((lookup, topic.clone(), shard, charge)),
            },
            Err(refusal) => lookup.answer(Err(refusal.to_string()), out),
        }
    }

    pub fn retry(&mut self, shards: &Shards, cluster: &Cluster, out: &mut impl Protocol) {
        self.referred.retain(|_, (_, at)| cluster.env.now.time - *at < REFERRAL_LASTS);
        for waiting in std::mem::take(&mut self.waiting) {
            let (lookup, topic, shard, _) = &waiting;
            match self.busy_first.put_off_until(topic, *shard, cluster).filter(|&until| until < lookup.until)
            {
                Some(until) => self.put_off.push_back((until, waiting)),
                None => self.try_again(waiting, shards, cluster, out),
            }
        }
        self.doors.forget_old_cases(cluster.env.now.time);
    }

    /// When [`Self::release`] must next be called.
    pub fn deadline(&self) -> Time {
        self.put_off.front().map_or(Time::NEVER, |&(until, _)| until)
    }

    /// Goes on with some of those that have been put off for long enough.
    pub fn release(&mut self, shards: &Shards, cluster: &Cluster, out: &mut impl Protocol) {
        for _ in 0..RELEASED_PER_TURN {
            let due = self.put_off.pop_front_if(|(until, _)| *until <= cluster.env.now.time);
            let Some((_, waiting)) = due else { return };
            probe::reached("lookups: one has let busy topics go first");
            self.try_again(waiting, shards, cluster, out);
        }
    }

    fn try_again(&mut self, waiting: Waiting, shards: &Shards, cluster: &Cluster, out: &mut impl Protocol) {
        let (lookup, ref topic, shard, _) = waiting;
        match destination(lookup, topic, shard, &mut self.doors, shards, cluster) {
            Some(found) => self.refer(lookup, shard, found, cluster, out),
            None if lookup.until <= cluster.env.now.time => {
                lookup.answer(Err("the topic has no owner yet; try again".into()), out);
            }
            None => self.waiting.push(waiting),
        }
    }

    /// The brokers to which clients have just been sent. A caller that has hung up only wanted to know.
    pub fn referred_to(&self, shards: &Shards) -> Vec<NodeName> {
        let awaited = self.referred.iter().filter(|(_, (client, _))| shards.routes.is_open(*client));
        awaited.map(|(name, _)| name.clone()).collect()
    }

    fn refer(
        &mut self,
        lookup: Lookup,
        shard: ShardId,
        (broker, referral): (&Member, Referral),
        cluster: &Cluster,
        out: &mut impl Protocol,
    ) {
        if referral == Referral::Final {
            self.referred.insert(broker.name.clone(), (lookup.client, cluster.env.now.time));
        }
        let is_through_door = self.doors.is_through_door(lookup.client);
        let referral = if is_through_door { Referral::Final } else { referral };
        lookup.answer(
            Ok(Destination { address: broker.record.address_for(shard), referral, is_through_door }),
            out,
        );
    }
}

impl Lookup {
    fn answer(self, answer: Result<Destination, String>, out: &mut impl Protocol) {
        out.respond(self.client, Response::Lookup(self.request_id, answer));
    }
}

fn destination<'a>(
    lookup: Lookup,
    topic: &TopicName,
    shard: ShardId,
    doors: &mut Doors,
    shards: &Shards,
    cluster: &'a Cluster,
) -> Option<(&'a Member, Referral)> {
    let directory = &cluster.directory;
    let known = directory.shard(shard);
    let (broker, referral) = if serves(shard, shards) || directory.is_following() {
        (broker_for(shard, shards, cluster), Referral::Final)
    } else if lookup.is_search {
        (directory.next_to_ask(shard), Referral::Search)
    } else if known.is_none() {
        // The shard may have got its first owner since.
        let first = directory.first_successor(shard).filter(|first| first.name != directory.me().name);
        (first.or_else(|| directory.next_to_ask(shard)), Referral::Search)
    } else if is_recorded_here(shard, cluster) || known.is_some_and(|known| known.is_claimed) {
        // Other brokers' records may lead here.
        (broker_for(shard, shards, cluster), Referral::Search)
    } else {
        (broker_for(shard, shards, cluster), Referral::Recorded)
    };
    let host = shards
        .shared
        .connections
        .client(lookup.client)
        .host_that_sorts()
        .filter(|_| referral == Referral::Final || doors.has(lookup.client));
    let is_elsewhere = shards.table.get(shard).is_none() && shards.shared.policies.has_skip_protection(topic);
    if let (Some(host), Some(known), true) = (host, known, is_elsewhere && doors.has(lookup.client)) {
        let (broker, case) = (broker?, (lookup.client, lookup.request_id, known.epoch_since));
        return doors.is_let_go(case, topic, host, cluster.env.now.time).then_some((broker, referral));
    }
    match host.map_or(Caution::None, |host| caution(topic, host, shard, shards, cluster)) {
        Caution::None => Some((broker?, referral)),
        Caution::AskOwner => Some((broker?, Referral::Recorded)),
        // A lookup is a search only after a redirect, which has given the client this lane's own address.
        Caution::AskDirectly if lookup.is_search => Some((broker?, referral)),
        Caution::AskDirectly => Some((broker?, Referral::Search)),
        Caution::Hold => None,
    }
}

/// Whether the newest record that this lane has seen makes it the shard's owner.
fn is_recorded_here(shard: ShardId, cluster: &Cluster) -> bool {
    let directory = &cluster.directory;
    directory.shard(shard).is_some_and(|known| known.record.value.owner == *directory.me())
        && directory.member(directory.me()).is_some_and(|me| shard.lane(me.record.lanes) == cluster.lane)
}

fn serves(shard: ShardId, shards: &Shards) -> bool {
    shards.table.get(shard).is_some_and(|owned| owned.epoch().is_some() && !owned.is_isolated)
}

/// The broker that serves the shard, or would. `None` while there is no good answer.
pub fn broker_for<'a>(shard: ShardId, shards: &Shards, cluster: &'a Cluster) -> Option<&'a Member> {
    let Cluster { env, directory, .. } = cluster;
    if serves(shard, shards) {
        return directory.member(directory.me());
    }
    let Some(known) = directory.shard(shard) else {
        return directory.first_successor(shard).filter(|_| directory.is_following());
    };
    if is_recorded_here(shard, cluster) {
        // A lane that is cut off from the metadata store may have been deposed, and cannot learn by whom.
        return directory.first_successor(shard).filter(|_| !directory.is_following());
    }
    let is_suspected =
        |member: &Member| member.suspected_at.is_some_and(|at| env.now.time - at < env.timeouts.suspicion());
    directory.member(&known.record.value.owner).filter(|member| !is_suspected(member))
}
