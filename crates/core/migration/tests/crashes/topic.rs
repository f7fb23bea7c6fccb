//! A topic in memory, which behaves as one of the two servers does.

use std::collections::{BTreeMap, BTreeSet};

use message::Body;
use migration::{Bits, Entry, Id, Kind};
use pulsar_wire::Schema;

/// The entries that are not wholly acked.
pub type Unacked = BTreeMap<Id, Bits>;

#[derive(Clone)]
pub struct Stored {
    pub body: Body,
    /// As an entry of an aborted transaction: it counts towards a backlog until the server passes it, and is never sent.
    pub is_hidden: bool,
}

#[derive(Clone, Default)]
pub struct Cursor {
    pub unacked: Unacked,
    /// What a crash leaves.
    pub saved: Unacked,
}

#[derive(Clone)]
pub struct Topic {
    pub kind: Kind,
    pub log: BTreeMap<Id, Stored>,
    pub subscriptions: BTreeMap<String, Cursor>,
    /// What a producer that has gone had sent, and that may still be stored.
    pub pending: Vec<Body>,
    pub schemas: Vec<Schema>,
    /// The number of the first of those.
    pub first_version: u64,
    pub note: Option<String>,
    /// The numbers of the messages of which retention has taken an entry.
    pub dropped: BTreeSet<u64>,
    pub life: Option<u64>,
    next: Id,
}

/// A message as an application sees it: its number, and its place in its batch.
pub type Seen = (u64, u32);

impl Topic {
    pub fn new(kind: Kind, first_version: u64) -> Self {
        let (log, subscriptions, pending, schemas, note, dropped) = Default::default();
        // Both sides use the same IDs, so that one which is taken for the other's finds an entry.
        Self {
            kind,
            log,
            subscriptions,
            pending,
            schemas,
            first_version,
            note,
            dropped,
            life: Some(0),
            next: Id { ledger: 3, entry: 0 },
        }
    }

    /// The topic that is made after this one's deletion. Its IDs are higher, or those of a new cluster.
    pub fn successor(&self, is_new_cluster: bool) -> Self {
        let new = Self { life: self.life.map(|life| life + 1), ..Self::new(self.kind, self.first_version) };
        if is_new_cluster { new } else { Self { next: Id { ledger: self.next.ledger + 2, entry: 0 }, ..new } }
    }

    pub fn append(&mut self, body: Body, is_hidden: bool) -> Id {
        let id = self.next;
        self.next = if id.entry == 6 {
            Id { ledger: id.ledger + 2, entry: 0 }
        } else {
            Id { entry: id.entry + 1, ..id }
        };
        self.log.insert(id, Stored { body, is_hidden });
        for cursor in self.subscriptions.values_mut() {
            cursor.unacked.insert(id, Bits::All);
            cursor.saved.insert(id, Bits::All);
        }
        id
    }

    pub fn subscribe(&mut self, name: &str, starts_at_end: bool) {
        let unacked: Unacked =
            self.log.keys().filter(|_| !starts_at_end).map(|&id| (id, Bits::All)).collect();
        self.subscriptions.entry(name.into()).or_insert(Cursor { saved: unacked.clone(), unacked });
    }

    pub fn register(&mut self, schema: &Schema) -> u64 {
        if !self.schemas.contains(schema) {
            self.schemas.push(schema.clone());
        }
        self.first_version + self.schemas.iter().position(|known| known == schema).unwrap() as u64
    }

    /// Leaves at most `left` of an entry unacked.
    pub fn ack(&mut self, name: &str, id: Id, left: Option<&Bits>) {
        let cursor = self.subscriptions.get_mut(name).unwrap();
        let left = match (cursor.unacked.remove(&id), left) {
            (Some(Bits::Some(had)), Some(Bits::Some(left))) => {
                Some(Bits::Some(had.iter().zip(left).map(|(a, b)| a & b).collect()))
            }
            (had, left) => had.and(left.cloned()),
        };
        cursor.unacked.extend(left.filter(|left| !left.is_empty()).map(|left| (id, left)));
        if self.kind == Kind::Ledgerline {
            cursor.saved = cursor.unacked.clone();
        }
    }

    pub fn ack_through(&mut self, name: &str, through: Id) {
        let ids: Vec<_> = self.subscriptions[name].unacked.range(..=through).map(|(&id, _)| id).collect();
        ids.into_iter().for_each(|id| self.ack(name, id, None));
    }

    pub fn save(&mut self) {
        self.subscriptions.values_mut().for_each(|cursor| cursor.saved = cursor.unacked.clone());
    }

    pub fn crash(&mut self) {
        self.pending.clear();
        self.subscriptions.values_mut().for_each(|cursor| cursor.unacked = cursor.saved.clone());
    }

    pub fn acked_through(&self, name: &str) -> Option<Id> {
        let first = self.subscriptions[name].unacked.keys().next().copied().unwrap_or(self.next);
        self.log.range(..first).next_back().map(|(&id, _)| id)
    }

    pub fn is_early_chunk(&self, id: Id) -> bool {
        self.log[&id].body.metadata().unwrap().chunk.is_some_and(|chunk| !chunk.is_last())
    }

    pub fn is_sent_alone(&self, id: Id) -> bool {
        !self.log[&id].is_hidden && (self.kind == Kind::Pulsar || !self.is_early_chunk(id))
    }

    pub fn last(&self) -> Option<Id> {
        self.log.keys().rev().copied().find(|&id| self.is_sent_alone(id))
    }

    /// The entries of the message that this one ends, or `None` if a consumer could not put it together.
    pub fn message_at(&self, id: Id) -> Option<Vec<Id>> {
        let stored = self.log.get(&id).filter(|stored| !stored.is_hidden && !self.is_early_chunk(id))?;
        let Some(last) = stored.body.metadata().unwrap().chunk else { return Some(vec![id]) };
        let mut ids = vec![id];
        for index in (0..last.index).rev() {
            let is_it = |stored: &Stored| {
                stored
                    .body
                    .metadata()
                    .unwrap()
                    .chunk
                    .is_some_and(|it| (it.uuid, it.index) == (last.uuid, index))
            };
            ids.insert(0, *self.log.range(..ids[0]).rfind(|(_, stored)| is_it(stored))?.0);
        }
        Some(ids)
    }

    /// What a consumer is sent when its turn comes to this entry.
    pub fn delivery(&self, id: Id, unacked: Bits) -> Vec<Entry> {
        let ids = if self.kind == Kind::Pulsar { vec![id] } else { self.message_at(id).unwrap_or_default() };
        ids.into_iter()
            .map(|id| Entry { id, unacked: unacked.clone(), body: self.log[&id].body.clone() })
            .collect()
    }

    /// What an application would be sent on this subscription.
    pub fn owed(&self, name: &str) -> BTreeSet<Seen> {
        let unacked = &self.subscriptions[name].unacked;
        let mut owed = BTreeSet::new();
        for (&id, bits) in unacked {
            let is_whole =
                |ids: Vec<Id>| self.kind == Kind::Ledgerline || ids.iter().all(|id| unacked.contains_key(id));
            if self.message_at(id).is_some_and(is_whole) {
                let metadata = self.log[&id].body.metadata().unwrap();
                let is_left = |&index: &u32| match bits {
                    Bits::All => true,
                    Bits::Some(words) => words[index as usize / 64] >> (index % 64) & 1 == 1,
                };
                owed.extend(
                    (0..metadata.message_count()).filter(is_left).map(|index| (metadata.sequence_id, index)),
                );
            }
        }
        owed
    }

    /// What a reader would be sent: each message's number, its payload, and its schema.
    pub fn messages(&self) -> Vec<(u64, Vec<u8>, Option<&Schema>)> {
        let message = |ids: Vec<Id>| {
            let metadata = self.log[&ids[0]].body.metadata().unwrap();
            let version = metadata.schema_version.try_into().ok().map(u64::from_be_bytes);
            let schema = version
                .and_then(|version| self.schemas.get(version.checked_sub(self.first_version)? as usize));
            (
                metadata.sequence_id,
                ids.iter().flat_map(|id| self.log[id].body.payload().unwrap()).copied().collect(),
                schema,
            )
        };
        self.log.keys().filter_map(|&id| self.message_at(id)).map(message).collect()
    }

    /// Drops up to so many of the oldest entries, if every subscription has acked them and the messages that they are part of.
    pub fn trim(&mut self, count: usize) {
        let held = self.subscriptions.values().flat_map(|cursor| cursor.saved.keys());
        // A topic's last ID never falls, so on Ledgerline the last message goes whole or not at all.
        let last = self.last().filter(|&id| {
            self.kind == Kind::Ledgerline && self.message_at(id).is_some_and(|ids| ids.len() > 1)
        });
        let first_held = held
            .chain(&last)
            .flat_map(|&id| self.message_at(id).unwrap_or(vec![id]))
            .min()
            .unwrap_or(self.next);
        let doomed: Vec<_> = self.log.range(..first_held).take(count).map(|(&id, _)| id).collect();
        for id in doomed {
            self.dropped.insert(self.log.remove(&id).unwrap().body.metadata().unwrap().sequence_id);
        }
        if self.kind == Kind::Ledgerline {
            let is_headless = |&id: &Id| {
                !self.log[&id].is_hidden && !self.is_early_chunk(id) && self.message_at(id).is_none()
            };
            let headless: Vec<_> = self.log.keys().copied().filter(is_headless).collect();
            headless.iter().for_each(|id| _ = self.log.remove(id));
        }
    }
}
