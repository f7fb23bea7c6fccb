//! Connections by id. An id is never used twice, so whatever is sent to a closed connection is
//! dropped, and cannot reach the connection that took its slot.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// An id is a slot in its low bits, and above them a count of the slot's earlier connections.
const SLOT_BITS: u32 = 24;

impl ConnectionId {
    fn slot(self) -> usize {
        (self.0 & ((1 << SLOT_BITS) - 1)) as usize
    }
}

pub(crate) struct Table<T> {
    slots: Vec<Option<(ConnectionId, T)>>,
    /// The next id of each empty slot.
    vacant: Vec<ConnectionId>,
}

impl<T> Table<T> {
    pub fn new() -> Self {
        // A lane keeps the first slot for a client of its own.
        Self { slots: vec![None], vacant: Vec::new() }
    }

    pub fn insert(&mut self, value: T) -> ConnectionId {
        let id = self.vacant.pop().unwrap_or_else(|| {
            assert!(self.slots.len() < 1 << SLOT_BITS, "a thread has fewer sockets than slots");
            self.slots.push(None);
            ConnectionId(self.slots.len() as u64 - 1)
        });
        self.slots[id.slot()] = Some((id, value));
        id
    }

    pub fn get(&self, id: ConnectionId) -> Option<&T> {
        let (tenant, value) = self.slots.get(id.slot())?.as_ref()?;
        (*tenant == id).then_some(value)
    }

    pub fn prefetch(&self, id: ConnectionId) {
        ledger::prefetch::prefetch(self.slots.as_ptr().wrapping_add(id.slot()));
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut T> {
        let (tenant, value) = self.slots.get_mut(id.slot())?.as_mut()?;
        (*tenant == id).then_some(value)
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<T> {
        let (_, value) = self.slots.get_mut(id.slot())?.take_if(|(tenant, _)| *tenant == id)?;
        self.vacant.push(ConnectionId(id.0 + (1 << SLOT_BITS)));
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_closed_id_does_not_reach_the_next_tenant_of_its_slot() {
        let mut table = Table::new();
        let old = table.insert("old");
        table.remove(old);
        let new = table.insert("new");
        assert_eq!(old.slot(), new.slot());
        assert_eq!((table.get(old).copied(), table.remove(old)), (None, None));
        assert_eq!(table.get(new), Some(&"new"));
    }
}
