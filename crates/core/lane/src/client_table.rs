//! What is kept for each connection, in a table that is indexed without a search.

use topics::ClientId;

/// A driver gives each open connection its own number in these low bits of its id, and keeps the numbers small.
const SLOT_BITS: u32 = 24;

/// One value for each open connection.
#[derive(Debug)]
pub struct ClientTable<T> {
    slots: Vec<Option<(ClientId, T)>>,
}

impl<T> Default for ClientTable<T> {
    fn default() -> Self {
        Self { slots: Vec::new() }
    }
}

impl<T> ClientTable<T> {
    /// The connection that still has the slot of this new one. The driver has closed it, and has yet to say so.
    pub fn predecessor(&self, client: ClientId) -> Option<ClientId> {
        self.slots.get(slot(client))?.as_ref().map(|&(earlier, _)| earlier)
    }

    /// Adds a new connection. Its [predecessor](Self::predecessor) must have been removed.
    pub fn insert(&mut self, client: ClientId, value: T) {
        if self.slots.len() <= slot(client) {
            self.slots.resize_with(slot(client) + 1, || None);
        }
        let earlier = self.slots[slot(client)].replace((client, value));
        assert!(earlier.is_none(), "open connections have slots of their own");
    }

    /// `None` once the connection has been removed.
    #[inline]
    pub fn get(&self, client: ClientId) -> Option<&T> {
        let (occupant, value) = self.slots.get(slot(client))?.as_ref()?;
        (*occupant == client).then_some(value)
    }

    /// `None` once the connection has been removed.
    #[inline]
    pub fn get_mut(&mut self, client: ClientId) -> Option<&mut T> {
        let (occupant, value) = self.slots.get_mut(slot(client))?.as_mut()?;
        (*occupant == client).then_some(value)
    }

    /// Asks for a connection's memory before it is needed.
    #[inline]
    pub fn prefetch(&self, client: ClientId) {
        ledger::prefetch::prefetch(self.slots.as_ptr().wrapping_add(slot(client)));
    }

    /// Takes a connection out, if it is still there.
    pub fn remove(&mut self, client: ClientId) -> Option<T> {
        let (_, value) = self.slots.get_mut(slot(client))?.take_if(|(occupant, _)| *occupant == client)?;
        Some(value)
    }

    /// Every connection, in the order of the slots.
    pub fn iter(&self) -> impl Iterator<Item = (ClientId, &T)> {
        self.slots.iter().flatten().map(|(client, value)| (*client, value))
    }

    /// Every connection, in the order of the slots.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ClientId, &mut T)> {
        self.slots.iter_mut().flatten().map(|(client, value)| (*client, value))
    }
}

fn slot(client: ClientId) -> usize {
    (client.0 & ((1 << SLOT_BITS) - 1)) as usize
}
