//! A broker that is much slower than the others, by [the gauge](ledger::gauge), leaves its shards to them.
//!
//! One that is slow because it has more to do keeps them: its load would only follow its shards, and evening that out is
//! the balancer's job. A sick one is slow although it gets no more work done than the others.

use std::time::Duration;

use lane::Promptness;
use ledger::Time;
use ledger::gauge::{Gauge, Reference};
use probe::Bug;

use super::vantage::{LOOK_EVERY, Own, Strain, Vantage};

/// A broker is sick after it has been behind at this many looks.
const PATIENCE_LOOKS: u32 = 4;
/// It takes shards again, however sick it is, once the others have been loaded at this many looks in a row.
const NEEDED_LOOKS: u32 = 5;
/// A pause is taken to have cost a broker its shards if they are gone within this many looks.
const DEPOSED_LOOKS: u32 = 3;
/// A lane that uses this much of a core is loaded, whatever the others do.
const SATURATED: f64 = 0.85;
/// So is one that uses this many times as much as the others, and a little more.
const BUSIER: f64 = 1.5;
const BUSIER_MARGIN: f64 = 0.05;

#[derive(Debug)]
pub struct Slow {
    /// How this broker fared between the last two looks.
    pub strain: Strain,
    pub is_aside: bool,
    gauge: Gauge,
    /// Each lane's totals at the last look, with its CPU time.
    totals: Vec<(Promptness, Duration)>,
    looked_at: Time,
    looks_since_pause: u32,
    /// Whether it had shards at the last look, or just before a recent pause.
    had_shards: bool,
    looks_needed: u32,
}

impl Default for Slow {
    fn default() -> Self {
        let (strain, is_aside, totals, looked_at, had_shards, looks_needed) = Default::default();
        let gauge = Gauge::new(PATIENCE_LOOKS * LOOK_EVERY);
        Self {
            strain,
            is_aside,
            gauge,
            totals,
            looked_at,
            looks_since_pause: u32::MAX,
            had_shards,
            looks_needed,
        }
    }
}

impl Slow {
    pub fn has_questions(&self) -> bool {
        self.gauge.is_sick(self.looked_at)
            || self.looks_since_pause < DEPOSED_LOOKS
            || self.strain.delay > Reference::default().tolerance()
    }

    /// Whether it stands aside, and is still slow without its shards.
    pub fn is_lagging(&self) -> bool {
        self.is_aside && self.gauge.is_lagging()
    }

    /// Ends a look. Returns the promptest heir while the broker stands aside.
    pub fn judge<'a>(
        &mut self,
        own: &Own,
        heirs: &'a [Vantage],
        can_be_spared: bool,
        now: Time,
    ) -> Option<&'a Vantage> {
        self.measure(own, now);
        let peers =
            Reference::of(heirs.iter().map(|heir| heir.strain.delay)).filter(|peers| !peers.is_loaded());
        let is_behind =
            peers.is_some_and(|peers| self.strain.delay > peers.tolerance()) && !self.is_loaded(heirs);
        self.gauge.judge(is_behind, LOOK_EVERY, now);
        // Its clients have had their stall. They must not be brought back for another.
        let has_shards = own.lanes.iter().any(|lane| lane.owned_shards > 0);
        let has_paused = self.looks_since_pause < DEPOSED_LOOKS && !probe::planted(Bug::ForgetPauses);
        let is_deposed = has_paused && self.had_shards && !has_shards;
        self.had_shards = has_shards || (has_paused && self.had_shards);
        if is_deposed || (has_paused && self.is_aside) {
            self.gauge.condemn(now);
        }
        self.looks_needed = if peers.is_some() { 0 } else { self.looks_needed.saturating_add(1) };
        let has_cause = match self.is_aside {
            true => self.gauge.is_sick(now) && self.looks_needed < NEEDED_LOOKS,
            false => (is_deposed || self.gauge.is_lagging()) && peers.is_some(),
        };
        let heir = heirs.iter().min_by_key(|heir| heir.strain.delay).filter(|_| has_cause && can_be_spared);
        if heir.is_some() && !self.is_aside {
            probe::reached("aside: much slower than the others");
        }
        self.is_aside = heir.is_some();
        heir
    }

    fn measure(&mut self, own: &Own, now: Time) {
        let elapsed = (now - std::mem::replace(&mut self.looked_at, now)).max(LOOK_EVERY);
        let totals = own.lanes.iter().map(|lane| lane.promptness).zip(own.cpu_times.iter().copied());
        let earlier = std::mem::replace(&mut self.totals, totals.collect());
        self.strain = Strain::default();
        self.looks_since_pause = self.looks_since_pause.saturating_add(1);
        for (&(lane, cpu_time), (before, cpu_time_before)) in self.totals.iter().zip(earlier) {
            let samples = (lane.samples - before.samples).max(1) as u32;
            self.strain.delay = self.strain.delay.max((lane.delays - before.delays) / samples);
            self.strain.effort =
                self.strain.effort.max((cpu_time - cpu_time_before).div_duration_f64(elapsed));
            if lane.pauses > before.pauses {
                self.looks_since_pause = 0;
            }
        }
    }

    fn is_loaded(&self, heirs: &[Vantage]) -> bool {
        let usual = heirs.iter().map(|heir| heir.strain.effort).sum::<f64>() / heirs.len() as f64;
        self.strain.effort > SATURATED.min(BUSIER * usual + BUSIER_MARGIN)
            && !probe::planted(Bug::LoadIsSickness)
    }
}
