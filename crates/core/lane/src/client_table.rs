//! What is kept for each connection, in a table that is indexed without a search.

use std::time::Duration;

use ledger::Time;
use topics::ClientId;

/// A driver gives each open connection its own number in these low bits of its id, and keeps the numbers small.
const SLOT_BITS: u32 = 24;

/// A sweep visits so many slots at its very beginning, which for most lanes is all of them.
const FIRST_SLICE: usize = 512;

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

/// One visit to every connection, spread over some time. All of a fleet's at once would hold up the lane's messages.
#[derive(Debug, Default)]
pub struct Sweep {
    began: Time,
    length: Duration,
    /// The first slot that it has not visited, until it is over.
    next: Option<usize>,
}

impl Sweep {
    /// A sweep that ends within `length`.
    pub fn begin(now: Time, length: Duration) -> Self {
        Self { began: now, length, next: Some(0) }
    }

    /// Whether it has visited every connection that was open throughout.
    pub fn is_over(&self) -> bool {
        self.next.is_none()
    }

    /// The connections whose visit has fallen due.
    pub fn next_slice<'a, T>(
        &mut self,
        table: &'a mut ClientTable<T>,
        now: Time,
    ) -> impl Iterator<Item = (ClientId, &'a mut T)> + use<'a, T> {
        let mut slice = 0..0;
        if let Some(next) = self.next {
            let (slots, part) = (table.slots.len(), (now - self.began).div_duration_f64(self.length));
            slice = next..slots.min(FIRST_SLICE + (slots as f64 * part) as usize).max(next);
            self.next = (slice.end < slots).then_some(slice.end);
        }
        table.slots[slice].iter_mut().flatten().map(|(client, value)| (*client, value))
    }
}

fn slot(client: ClientId) -> usize {
    (client.0 & ((1 << SLOT_BITS) - 1)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_visits_every_connection_once_and_few_at_a_time() {
        let mut table = ClientTable::default();
        (0..25_000).for_each(|client| table.insert(ClientId(client), 0));
        let mut sweep = Sweep::begin(Time(0), Duration::from_secs(1));
        for millis in (0..=1000).step_by(10) {
            let slice = sweep.next_slice(&mut table, Time(0) + Duration::from_millis(millis));
            assert!(slice.map(|(_, visits)| *visits += 1).count() <= FIRST_SLICE);
        }
        assert!(sweep.is_over() && table.iter().all(|(_, &visits)| visits == 1));
    }
}
