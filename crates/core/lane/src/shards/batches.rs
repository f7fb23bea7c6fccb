//! Working in batches, so that the lane waits for memory once for many messages.
//!
//! A message's shard, topic and subscription are seldom in a cache, and each is found only through the last. So the memory
//! for a whole batch is [asked for in passes](Pass), before any of it is worked on. See `journal/flat-path.md`.

use ledger::owner::{Env, Notice, ShardLog};
use ledger::{Key, ShardId};
use smallvec::SmallVec;
use topics::{Address, ClientId, Errand, Events, Pass, Request, prefetch};

use super::Shards;
use super::gathered::BATCH_MAX;
use super::owned::{Open, OwnedShard};
use super::routes::Route;

/// A batch of confirmations ends once it has this many tickets. Each may need a hundred lines of memory.
const BATCH_TICKETS: u64 = 24;

impl Shards {
    /// Takes a client's request, and carries it out unless it can wait for others.
    #[inline]
    pub fn gather(&mut self, address: Address, request: Request, env: &Env, out: &mut impl Events) {
        if !self.gathered.add(address, request, &self.room) {
            self.run_gathered(env, out);
        }
    }

    /// Whether a request that waits may turn out to have used up this client's rate.
    #[inline]
    pub fn may_have_to_rest(&self, client: ClientId) -> bool {
        self.shared.policies.has_publish_rates() && self.gathered.has_any_of(client)
    }

    /// Carries out the requests that wait.
    pub fn run_gathered(&mut self, env: &Env, out: &mut impl Events) {
        if self.gathered.is_empty() {
            return;
        }
        let mut requests = self.gathered.take();
        let mut errands = SmallVec::<[(ShardId, Errand); BATCH_MAX]>::new();
        // A load that misses the TLB holds up all that follows it, so each of these steps is a short loop of its own.
        requests.iter().for_each(|&(address, _)| self.routes.prefetch_route(address));
        for (address, request) in &requests {
            if let Some(Route { shard, handle }) = self.routes.get(*address) {
                let is_send = matches!(request, Request::Send(..));
                errands.push((shard, if is_send { Errand::Send(handle) } else { Errand::Ack(handle) }));
            }
        }
        errands.dedup();
        errands.iter().for_each(|&(_, errand)| errand.prefetch_attachment(&self.shared));
        self.prefetch(errands.iter().copied(), out);
        for (address, request) in requests.drain(..) {
            self.on_request(address, request, env, out);
        }
        self.gathered.reuse(requests);
    }

    /// Asks for the memory of as many of the first notices as make a batch, and returns how many that is.
    #[inline]
    pub(super) fn prefetch_notices(&self, notices: &[(Key, Notice)], out: &mut impl Events) -> usize {
        let mut errands = SmallVec::<[(ShardId, Errand); BATCH_MAX]>::new();
        let (mut taken, mut confirmed) = (0, 0);
        while let Some((key, notice)) = notices.get(taken)
            && taken < BATCH_MAX
            && confirmed < BATCH_TICKETS
        {
            taken += 1;
            if let Notice::Stored(tickets) = notice {
                confirmed += tickets.end.0.saturating_sub(tickets.start.0);
                errands.push((key.shard, Errand::Confirmation(tickets.end)));
            }
        }
        self.prefetch(errands.iter().copied(), out);
        taken
    }

    /// Asks for the memory that the first [`BATCH_MAX`] of these errands will need. It changes nothing.
    pub fn prefetch(&self, errands: impl Iterator<Item = (ShardId, Errand)>, out: &mut impl Events) {
        let mut owners = SmallVec::<[(&OwnedShard, Errand); BATCH_MAX]>::new();
        for (shard, errand) in errands.take(BATCH_MAX) {
            if let Some(owned) = self.table.get(shard) {
                prefetch(owned);
                owners.push((owned, errand));
            }
        }
        let batch = || owners.iter().filter_map(|&(owned, errand)| Some((owned.open()?, errand)));
        // Each is spelled out, so that the compiler makes a short loop of it, of which many rounds are under way at once.
        batch().for_each(|(open, errand)| self.prefetch_one(open, Pass::Shard, errand, out));
        batch().for_each(|(open, errand)| self.prefetch_one(open, Pass::Lists, errand, out));
        batch().for_each(|(open, errand)| self.prefetch_one(open, Pass::Topic, errand, out));
        batch().for_each(|(open, errand)| self.prefetch_one(open, Pass::Parties, errand, out));
        batch().for_each(|(open, errand)| self.prefetch_one(open, Pass::Details, errand, out));
        batch().for_each(|(open, errand)| self.prefetch_one(open, Pass::Leaves, errand, out));
    }

    #[inline(always)]
    fn prefetch_one(
        &self,
        Open { log, topics, .. }: &Open,
        pass: Pass,
        errand: Errand,
        out: &mut impl Events,
    ) {
        topics.prefetch(pass, errand, &self.shared, out);
        match (errand, pass) {
            (Errand::Ack(_), _) => {}
            (_, Pass::Shard) => prefetch::<ShardLog>(&**log),
            (_, Pass::Lists) => log.prefetch_queues(),
            (Errand::Send(handle), Pass::Topic) => log.prefetch_ledger(self.shared.ledger_of(handle)),
            (Errand::Confirmation(_), Pass::Topic) => log.prefetch_ledger(None),
            _ => {}
        }
    }
}
