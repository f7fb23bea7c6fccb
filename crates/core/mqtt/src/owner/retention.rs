//! How much a topic may retain. Every snapshot of its shard copies that, in one turn.

use message::Body;
use topics::stored::DeviceRecord;
use topics::{DeviceStore, Retained};

use crate::entries::has_expired;

/// A topic may always retain this much.
const BASE_BYTES: usize = 1 << 20;
/// Each name adds room for a device's status, up to this bound and while the namespace has the memory.
const BYTES_PER_NAME: usize = 512;
const BYTES_MAX: usize = 16 << 20;

/// A message that is to be retained.
pub struct Candidate<'a> {
    pub body: &'a Body,
    pub namespace: &'a str,
    pub is_will: bool,
    /// The most by which unconfirmed messages will make the retained ones grow.
    pub earlier_growth: usize,
}

impl Candidate<'_> {
    /// By how much it makes the retained messages grow, if it fits. Expired ones make room if the clock `is_trusted`.
    pub fn fit(&self, is_trusted: bool, store: &mut DeviceStore) -> Option<usize> {
        self.growth_if_room(store).or_else(|| {
            if is_trusted {
                clear_expired(store);
            }
            self.growth_if_room(store)
        })
    }

    fn growth_if_room(&self, store: &mut DeviceStore) -> Option<usize> {
        let retained = store.retained();
        let name =
            self.body.metadata().ok().and_then(|metadata| str::from_utf8(metadata.partition_key?).ok());
        let replaced = name.and_then(|name| retained.named(name)).map(|entry| Retained::cost_of(entry));
        let has_payload = self.body.payload().is_ok_and(|payload| !payload.is_empty());
        let growth = if has_payload {
            Retained::cost_of(&self.body.bytes).saturating_sub(replaced.unwrap_or(0))
        } else {
            0
        };
        let total = retained.bytes() + self.earlier_growth + growth;
        let limit = (BASE_BYTES + BYTES_PER_NAME * retained.count()).min(BYTES_MAX);
        // Nobody could be told of a will's refusal, and a device whose status has grown would be refused at every connection.
        let fits = if self.is_will || replaced.is_some() {
            total <= 2 * limit
        } else {
            total <= BASE_BYTES || (total <= limit && store.admit(self.namespace, growth).is_ok())
        };
        (growth == 0 || fits).then_some(growth)
    }
}

/// Expired messages are shown to nobody, so nobody could tell which names to clear.
fn clear_expired(store: &mut DeviceStore) {
    let (retained, now) = (store.retained(), store.now().wall);
    let is_expired =
        |&(_, offset): &(_, u64)| retained.at(offset).is_some_and(|entry| has_expired(entry, now));
    let names: Vec<_> =
        retained.beginning_with("").filter(is_expired).map(|(name, _)| name.clone()).collect();
    for name in names {
        store.change(DeviceRecord::Retained(name, None));
    }
}
