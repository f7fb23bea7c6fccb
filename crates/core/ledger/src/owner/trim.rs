//! Taking trimmed ledgers out of the closed generations' records.
//!
//! Each request is conditional on the owner's epoch, so a deposed owner can delete nothing.

use std::collections::BTreeMap;

use super::Env;
use crate::meta::{MetaId, MetaReply, MetaRequest, Trim};
use crate::{ClosedGeneration, Epoch, GenerationId, Key, LedgerId};

const IN_FLIGHT_MAX: usize = 32;
/// All of a lane's shards trim at the same moments, and so share their transactions.
const PERIOD_MICROS: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct Trimmer {
    /// For each chain with ledgers still to go, its first generation that stays.
    keep_from: BTreeMap<LedgerId, GenerationId>,
    in_flight: Vec<(MetaId, Trim)>,
    period: u64,
}

impl Trimmer {
    pub fn request(&mut self, ledger: LedgerId, keep_from: GenerationId) {
        let wanted = self.keep_from.entry(ledger).or_default();
        *wanted = keep_from.max(*wanted);
    }

    pub fn is_quiet(&self) -> bool {
        self.keep_from.is_empty()
    }

    pub fn tick(&mut self, open: Key, epoch: Epoch, closed: &[ClosedGeneration], env: &mut Env) {
        let period = env.now.time.0 / PERIOD_MICROS;
        if std::mem::replace(&mut self.period, period) == period
            || self.keep_from.is_empty()
            || !self.in_flight.is_empty()
        {
            return;
        }
        for generation in closed {
            let is_trimmed =
                |ledger: &LedgerId| self.keep_from.get(ledger).is_some_and(|&keep| generation.id < keep);
            let ledgers: Vec<_> = generation.ledgers.keys().copied().filter(is_trimmed).collect();
            if !ledgers.is_empty() && self.in_flight.len() < IN_FLIGHT_MAX {
                let trim = Trim { shard: open.shard, epoch, open, generation: generation.id, ledgers };
                self.in_flight.push((env.ask_meta(Some(open.shard), MetaRequest::Trim(trim.clone())), trim));
            }
        }
        if self.in_flight.is_empty() {
            self.keep_from.clear();
        }
    }

    pub fn on_reply(&mut self, id: MetaId, reply: &MetaReply, closed: &mut Vec<ClosedGeneration>) {
        let Some(index) = self.in_flight.iter().position(|(awaited, _)| *awaited == id) else { return };
        let (_, trim) = self.in_flight.swap_remove(index);
        if *reply == MetaReply::Done
            && let Ok(index) = closed.binary_search_by_key(&trim.generation, |closed| closed.id)
        {
            closed[index].ledgers.retain(|ledger, _| !trim.ledgers.contains(ledger));
            if closed[index].ledgers.is_empty() {
                closed.remove(index);
            }
        }
    }
}
