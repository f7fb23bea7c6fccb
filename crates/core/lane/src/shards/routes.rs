//! Where the requests of each producer and consumer go.
//!
//! A request names its connection and an id that its client chose. The connection is an index into a table, and
//! the id leads to a place in that connection's [`ByAttachment`]. What it finds there leads
//! to the shard and to the topic by index. In another shard that index names a stranger's topic, so an id leads to one
//! shard for as long as anything is attached or waits under it, and a route takes only its own shard's handles.

use ledger::ShardId;
use topics::{Address, ClientId, Handle, Shared};

use super::by_attachment::ByAttachment;
use crate::client_table::ClientTable;

/// Where one producer's or consumer's requests go.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub shard: ShardId,
    /// It leads to nothing while the attach waits.
    pub handle: Handle,
}

/// The route of every producer and consumer, from the moment that it asks to attach.
#[derive(Debug, Default)]
pub struct Routes(ClientTable<ByAttachment<Route>>);

impl Routes {
    pub fn open(&mut self, client: ClientId) {
        self.0.insert(client, ByAttachment::default());
    }

    pub fn is_open(&self, client: ClientId) -> bool {
        self.0.get(client).is_some()
    }

    pub fn close(&mut self, client: ClientId) {
        self.0.remove(client);
    }

    pub fn clients(&self) -> usize {
        self.0.iter().count()
    }

    #[inline]
    pub fn get(&self, address: Address) -> Option<Route> {
        self.0.get(address.client)?.get(address.attachment).copied()
    }

    #[inline]
    pub fn prefetch(&self, client: ClientId) {
        self.0.prefetch(client);
    }

    /// Asks for the route of a request whose batch is about to be carried out.
    #[inline]
    pub fn prefetch_route(&self, address: Address) {
        if let Some(routes) = self.0.get(address.client) {
            routes.prefetch(address.attachment);
        }
    }

    /// The route of an attach, which is added if it is new. `None` if the client has gone, or its id leads to
    /// another shard.
    pub fn add(&mut self, address: Address, shard: ShardId) -> Option<&mut Route> {
        let routes = self.0.get_mut(address.client)?;
        let route = routes.get_or_insert(address.attachment, Route { shard, handle: Handle::default() });
        (route.shard == shard).then_some(route)
    }

    /// Drops a route, unless its id has meanwhile been used for another shard.
    pub fn remove(&mut self, address: Address, shard: ShardId) {
        if let Some(routes) = self.0.get_mut(address.client)
            && routes.get(address.attachment).is_some_and(|route| route.shard == shard)
        {
            routes.remove(address.attachment);
        }
    }

    /// Follows what a call on the shard's topics has attached and detached.
    #[inline]
    pub fn update(&mut self, shard: ShardId, shared: &mut Shared) {
        for (address, handle) in shared.take_route_changes() {
            if let Some(handle) = handle
                && let Some(route) = self.add(address, shard)
            {
                route.handle = handle;
            } else {
                self.remove(address, shard);
            }
        }
    }

    /// Whether the client has a producer or a consumer.
    pub fn is_attached(&self, client: ClientId) -> bool {
        self.0.get(client).is_some_and(|routes| !routes.is_empty())
    }

    pub fn open_clients(&self) -> impl Iterator<Item = ClientId> {
        self.0.iter().map(|(client, _)| client)
    }

    pub fn attached_clients(&self) -> Vec<ClientId> {
        self.open_clients().filter(|&client| self.is_attached(client)).collect()
    }

    /// The clients with a producer or consumer on any of these shards, which are in order.
    pub fn clients_of(&self, shards: &[ShardId]) -> Vec<ClientId> {
        let is_chosen = |route: &Route| shards.binary_search(&route.shard).is_ok();
        self.0.iter().filter(|(_, routes)| routes.values().any(is_chosen)).map(|(client, _)| client).collect()
    }

    /// The shards on which a client has a producer or consumer, in order.
    pub fn shards_of(&self, client: ClientId) -> Vec<ShardId> {
        let routes = self.0.get(client).into_iter().flat_map(ByAttachment::values);
        let mut shards: Vec<_> = routes.map(|route| route.shard).collect();
        shards.sort_unstable();
        shards.dedup();
        shards
    }
}
