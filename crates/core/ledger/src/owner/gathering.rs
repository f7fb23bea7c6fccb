//! Fetching a seat's answer to a fence in parts, when it is too large to come at once.
//!
//! Only the whole answer is a testimony: a seat that has listed half of its entries has denied none of the rest. The
//! parts must follow one another without a gap, and come from one run of the node. That run took no append after its
//! first part, so together they list all that it had taken.

use std::collections::BTreeMap;

use probe::Bug;

use super::Env;
use crate::protocol::{EntryKey, FIRST_ENTRY, Fence, Fenced, TailPart, TailRead};
use crate::{Entry, Extent, LedgerId, Seat, Time};

/// Each part costs a round trip behind the lane's appends. So parts that begin smaller than this double until they reach it.
const PART_BYTES_ENOUGH: usize = 1 << 20;

/// The beginning of one seat's answer.
#[derive(Debug)]
pub(super) struct Gathering {
    pub responder: Seat,
    next: EntryKey,
    confirmed_ends: BTreeMap<LedgerId, Extent>,
    entries: Vec<Entry>,
    entry_bytes: usize,
    damaged: bool,
    /// The connection on which the next part has been asked for, and when to ask again.
    asked: Option<(u64, Time)>,
}

impl Gathering {
    pub fn new(responder: Seat) -> Self {
        let (confirmed_ends, entries) = Default::default();
        Self {
            responder,
            next: FIRST_ENTRY,
            confirmed_ends,
            entries,
            entry_bytes: 0,
            damaged: false,
            asked: None,
        }
    }

    /// Whether its node was connected at the last flush.
    pub fn is_under_way(&self) -> bool {
        self.asked.is_some()
    }

    /// Asks for the next part, unless that is on its way.
    pub fn flush(&mut self, fence: Fence, env: &mut Env) {
        let node = env.nodes.address(&self.responder.node);
        let Some(node) = node.filter(|node| node.occupant() == Some(&self.responder)) else {
            self.asked = None;
            return;
        };
        if self.asked.is_none_or(|(connection, due)| connection != node.connection() || due <= env.now.time) {
            let bytes = env.tuning.append_bytes.max(self.entry_bytes.min(PART_BYTES_ENOUGH));
            self.asked = Some((node.connection(), env.now.time + env.timeouts.repeat_transfer(bytes)));
            node.outgoing.fences.push(TailRead { fence, from: Some(self.next), bytes_max: bytes as u64 });
        }
    }

    /// Takes a part if it is the next, and returns the whole answer if it was the last.
    pub fn take(&mut self, TailPart { mut fenced, from, next }: TailPart) -> Option<Fenced> {
        if from != self.next || next.is_some_and(|next| next <= from) {
            return None;
        }
        for &(ledger, confirmed_end) in &fenced.confirmed_ends {
            let end = self.confirmed_ends.entry(ledger).or_default();
            *end = confirmed_end.max(*end);
        }
        self.entry_bytes += crate::payload_bytes(&fenced.entries) as usize;
        self.entries.append(&mut fenced.entries);
        self.damaged |= fenced.damaged;
        if let Some(next) = next.filter(|_| !probe::planted(Bug::FirstPartIsAll)) {
            probe::reached("recovery: a seat answers in several parts");
            (self.next, self.asked) = (next, None);
            return None;
        }
        Some(Fenced {
            confirmed_ends: std::mem::take(&mut self.confirmed_ends).into_iter().collect(),
            entries: std::mem::take(&mut self.entries),
            damaged: self.damaged,
            ..fenced
        })
    }
}
