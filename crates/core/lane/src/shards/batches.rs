//! Working in batches, so that the lane waits for memory once for many messages.
//!
//! A message's shard, topic and subscription are seldom in a cache, and each is found only through the last. So the memory
//! for a whole batch is [asked for in passes](Pass), before any of it is worked on. See `journal/flat-path.md`.

use ledger::ShardId;
use ledger::owner::Env;
use topics::{Address, ClientId, Errand, Events, Pass, Request, Topics, prefetch};

use super::Shards;
use super::gathered::BATCH_MAX;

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
        let routes = requests.iter().filter_map(|&(address, _)| self.routes.get(address));
        self.prefetch(routes.map(|route| (route.shard, Errand::Request(route.handle))));
        for (address, request) in requests.drain(..) {
            self.on_request(address, request, env, out);
        }
        self.gathered.reuse(requests);
    }

    /// Asks for the memory that the first [`BATCH_MAX`] of these errands will need. It changes nothing.
    pub fn prefetch(&self, errands: impl Iterator<Item = (ShardId, Errand)>) {
        let mut owners = [None; BATCH_MAX];
        let mut count = 0;
        for (shard, errand) in errands.take(BATCH_MAX) {
            owners[count] =
                self.table.get(shard).inspect(|&owned| prefetch(owned)).map(|owned| (owned, errand));
            count += 1;
        }
        let mut batch: [Option<(&Topics, Errand)>; BATCH_MAX] = [None; BATCH_MAX];
        for (place, (owned, errand)) in batch.iter_mut().zip(owners[..count].iter().flatten()) {
            *place = owned
                .open()
                .inspect(|open| prefetch(&raw const *open.log))
                .map(|open| (&*open.topics, *errand));
        }
        for pass in Pass::ALL {
            for &(topics, errand) in batch[..count].iter().flatten() {
                topics.prefetch(pass, errand, &self.shared);
            }
        }
    }
}
