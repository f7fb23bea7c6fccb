//! What the store remembers of its own starts, and how it notes that one of them was a restore.

use std::collections::BTreeMap;

use ledger::meta::LimitsVersion;
use ledger::{Revision, RollCallId, Versioned};
use serde::{Deserialize, Serialize};

use crate::key;
use crate::kv::Op;

/// A shard that sleeps through more roll calls than this is believed.
const KEPT_MAX: usize = 1024;

/// Written when a roll call begins.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Starts {
    /// For each earlier roll call, when a limit had last been written as the next one began.
    limits: BTreeMap<RollCallId, Revision>,
}

impl Starts {
    /// Notes the `last` version of the limits under a roll call that gives way to another.
    pub fn leave(&mut self, last: LimitsVersion) {
        self.limits.insert(last.roll_call, last.changed);
        if self.limits.len() > KEPT_MAX {
            self.limits.pop_first();
        }
    }

    /// Whether a store whose limits are at `now` has had the version that a shard has `seen`.
    pub fn has_had(&self, seen: LimitsVersion, now: LimitsVersion) -> bool {
        match self.limits.get(&seen.roll_call) {
            _ if seen.roll_call == now.roll_call => seen.changed <= now.changed,
            Some(&last) => seen.changed <= last,
            None => self.limits.len() == KEPT_MAX && self.limits.range(..seen.roll_call).next().is_none(),
        }
    }
}

/// Must be the last write of a transaction that changes what the limits are.
pub(crate) fn limits_changed() -> Op {
    Op::put(key::LIMITS_CHANGED.into(), &())
}

/// Says that the retentions of revision `up_to` and before may be old copies. `None` means all so far.
pub(crate) fn restored(up_to: Option<Revision>) -> [Op; 2] {
    [Op::put(key::RESTORED.into(), &up_to), limits_changed()]
}

/// Reads what [`restored`] has written.
pub(crate) fn restored_at(record: Option<Versioned<Option<Revision>>>) -> Revision {
    record.map_or(Revision::ABSENT, |record| record.value.unwrap_or(record.revision))
}
