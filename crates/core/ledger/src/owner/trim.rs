//! Taking trimmed ledgers out of the closed generations' records.
//!
//! Each request is conditional on the owner's epoch, so a deposed owner can delete nothing. None is made before the
//! generation's [contents](crate::contents) have it, nor, if there is a [bucket](crate::archive), before that has the
//! generation. The one exception is a generation that no restore point can need: see [`ShardLog::cut`](super::ShardLog::cut).

use std::time::Duration;

use super::Env;
use super::writer::Writer;
use crate::contents::{self, Trims};
use crate::log::Ticket;
use crate::meta::{MetaId, MetaReply, MetaRequest, Trim};
use crate::{ClosedGeneration, Epoch, GenerationId, LedgerId, Time, volume};

const IN_FLIGHT_MAX: usize = 32;
/// All of a lane's shards trim at the same moments, and so share their transactions.
const PERIOD_MICROS: u64 = 1_000_000;
/// The contents of the generation that has just closed wait this long to go with another trim, such as that of its state.
/// Each trim rewrites a record, which all its holders then read twice.
const CONTENTS_WAIT: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(super) struct Trimmer {
    /// Each trim goes from here to `noting`, and once that entry is confirmed, to `noted`.
    requested: Trims,
    noting: Option<(Ticket, Trims)>,
    noted: Trims,
    in_flight: Vec<(MetaId, Trim)>,
    period: u64,
    /// The last requests were as many as may be under way, so the next need not wait for another period.
    has_more: bool,
    /// The last generation whose contents were seen to be confirmed.
    described: GenerationId,
    /// Until when the earlier ones' may wait for another trim.
    contents_due: Option<Time>,
    /// Records that are no part of the history, and go whole: drafts that were given up, and the sources of volumes.
    pub leftovers: Vec<ClosedGeneration>,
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
    pub fn note(&mut self, writer: &mut Writer, closed: &[ClosedGeneration], now: Time) -> bool {
        let is_confirmed = |ticket| writer.oldest_pending().is_none_or(|oldest| ticket < oldest);
        if let Some((_, trims)) = self.noting.take_if(|(ticket, _)| is_confirmed(*ticket)) {
            self.noted.merge(&trims);
        }
        let open = writer.generation().id;
        if writer.is_described() && std::mem::replace(&mut self.described, open) != open && !closed.is_empty()
        {
            // Contents must not pile up in a row of takeovers, nor keep a record that has nothing else.
            let mut described = closed.iter().filter(|it| it.ledgers.contains(LedgerId::CONTENTS));
            let may_wait =
                described.next().is_some_and(|it| it.ledgers.len() > 1) && described.next().is_none();
            self.contents_due = Some(if may_wait { now + CONTENTS_WAIT } else { now });
        }
        if self.contents_due.take_if(|due| *due <= now || !self.requested.is_empty()).is_some() {
            self.request(LedgerId::CONTENTS, self.described);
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
        self.requested.is_empty()
            && self.noting.is_none()
            && self.noted.is_empty()
            && self.leftovers.is_empty()
    }

    /// Whether some of the record's ledgers are about to go.
    pub fn is_at(&self, record: &ClosedGeneration) -> bool {
        let all =
            [&self.requested, &self.noted].into_iter().chain(self.noting.iter().map(|(_, trims)| trims));
        all.filter(|trims| !trims.is_empty()).any(|trims| !trims.ledgers_in(record).is_empty())
            || (self.contents_due.is_some() && record.ledgers.contains(LedgerId::CONTENTS))
    }

    /// Asks the store for what may go, but spares the sources of the `draft`. The generations from `uncut_from` on wait for
    /// no upload.
    pub fn tick(
        &mut self,
        writer: &Writer,
        epoch: Epoch,
        closed: &[ClosedGeneration],
        draft: Option<&ClosedGeneration>,
        uncut_from: Option<GenerationId>,
        env: &mut Env,
    ) {
        let period = env.now.time.0 / PERIOD_MICROS;
        let is_due = std::mem::replace(&mut self.period, period) != period || self.has_more;
        if !is_due || !self.in_flight.is_empty() {
            return;
        }
        let (open, has_bucket) = (writer.key(), env.tuning.archive.is_some());
        let mut ask = |generation, ledgers| {
            if self.in_flight.len() < IN_FLIGHT_MAX {
                let trim = Trim { shard: open.shard, epoch, open, generation, ledgers, has_bucket };
                self.in_flight.push((env.ask_meta(Some(open.shard), MetaRequest::Trim(trim.clone())), trim));
            }
        };
        if volume::may_delete_leftovers(writer.is_described()) {
            for leftover in &self.leftovers {
                ask(leftover.id, leftover.ledgers.ids().collect());
            }
        }
        let mut is_done = true;
        for record in closed.iter().take_while(|_| !self.noted.is_empty()) {
            let ledgers = self.noted.ledgers_in(record);
            is_done &= ledgers.is_empty();
            let is_uncut = uncut_from.is_some_and(|first| first <= *record.stands_for().start());
            let awaits_upload = has_bucket && record.awaits_upload() && !is_uncut;
            if !ledgers.is_empty()
                && !awaits_upload
                && !volume::must_keep(record, draft, !self.leftovers.is_empty())
            {
                ask(record.id, ledgers);
            }
        }
        self.has_more = self.in_flight.len() == IN_FLIGHT_MAX;
        if is_done {
            self.noted = Trims::default();
        }
    }

    pub fn on_reply(&mut self, id: MetaId, reply: &MetaReply, closed: &mut Vec<ClosedGeneration>) {
        let Some(index) = self.in_flight.iter().position(|(awaited, _)| *awaited == id) else { return };
        let (_, trim) = self.in_flight.swap_remove(index);
        if *reply != MetaReply::Done {
            self.has_more = false;
            return;
        }
        self.leftovers.retain(|leftover| leftover.id != trim.generation);
        self.leftovers.shrink_to(2 * self.leftovers.len());
        if let Some(index) = volume::place_in(closed, trim.generation) {
            closed[index].ledgers.remove(&trim.ledgers);
            if closed[index].ledgers.is_empty() {
                closed.remove(index);
            }
        }
    }
}
