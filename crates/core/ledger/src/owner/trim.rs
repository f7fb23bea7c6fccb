//! Taking trimmed ledgers out of the closed generations' records.
//!
//! Each request is conditional on the owner's epoch, so a deposed owner can delete nothing. None is made before the
//! generation's [contents](crate::contents) have it.

use super::Env;
use super::writer::Writer;
use crate::contents::{self, Trims};
use crate::log::Ticket;
use crate::meta::{MetaId, MetaReply, MetaRequest, Trim};
use crate::{ClosedGeneration, Epoch, GenerationId, Key, LedgerId};

const IN_FLIGHT_MAX: usize = 32;
/// All of a lane's shards trim at the same moments, and so share their transactions.
const PERIOD_MICROS: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct Trimmer {
    /// Each trim goes from here to `noting`, and once that entry is confirmed, to `noted`.
    requested: Trims,
    noting: Option<(Ticket, Trims)>,
    noted: Trims,
    in_flight: Vec<(MetaId, Trim)>,
    period: u64,
    /// The last generation whose contents were seen to be confirmed.
    described: GenerationId,
}

impl Trimmer {
    pub fn request(&mut self, ledger: LedgerId, keep_from: GenerationId) {
        self.requested.add(ledger, keep_from);
    }

    /// The trims that the store may be asked for without another note.
    pub fn noted(&self) -> Trims {
        let mut all = self.noted.clone();
        if let Some((_, noting)) = &self.noting {
            all.merge(noting);
        }
        all
    }

    /// Writes the requested trims into the contents. Earlier generations' contents go once the open one's are confirmed.
    /// Returns whether it has written any.
    pub fn note(&mut self, writer: &mut Writer, closed: &[ClosedGeneration]) -> bool {
        let is_confirmed = |ticket| writer.oldest_pending().is_none_or(|oldest| ticket < oldest);
        if let Some((_, trims)) = self.noting.take_if(|(ticket, _)| is_confirmed(*ticket)) {
            self.noted.merge(&trims);
        }
        let open = writer.generation().id;
        if writer.is_described() && std::mem::replace(&mut self.described, open) != open && !closed.is_empty()
        {
            self.request(LedgerId::CONTENTS, open);
        }
        if probe::planted(probe::Bug::TrimWithoutNote) {
            self.noted.merge(&std::mem::take(&mut self.requested));
        }
        let is_due = self.noting.is_none() && !self.requested.is_empty();
        if is_due {
            let trims = std::mem::take(&mut self.requested);
            self.noting = Some((writer.append(LedgerId::CONTENTS, contents::encode(&trims)), trims));
        }
        is_due
    }

    pub fn is_quiet(&self) -> bool {
        self.requested.is_empty() && self.noting.is_none() && self.noted.is_empty()
    }

    pub fn tick(&mut self, open: Key, epoch: Epoch, closed: &[ClosedGeneration], env: &mut Env) {
        let period = env.now.time.0 / PERIOD_MICROS;
        if std::mem::replace(&mut self.period, period) == period
            || self.noted.is_empty()
            || !self.in_flight.is_empty()
        {
            return;
        }
        for generation in closed {
            let is_trimmed = |&ledger: &LedgerId| self.noted.covers(ledger, generation.id);
            let ledgers: Vec<_> = generation.ledgers.keys().copied().filter(is_trimmed).collect();
            if !ledgers.is_empty() && self.in_flight.len() < IN_FLIGHT_MAX {
                let trim = Trim { shard: open.shard, epoch, open, generation: generation.id, ledgers };
                self.in_flight.push((env.ask_meta(Some(open.shard), MetaRequest::Trim(trim.clone())), trim));
            }
        }
        if self.in_flight.is_empty() {
            self.noted = Trims::default();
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
