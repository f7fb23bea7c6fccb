//! What the reconciler asks about one generation: what is here, whether it is intact, and that some of it go.
//!
//! A survey lists only entries that are durable, because another node may delete its copy on the strength of it.

use std::collections::BTreeMap;

use ledger::{EntryId, Key, LedgerId};
use rangemap::RangeSet;

use super::file::File;
use super::shared::{Archive, lock};
use super::slice::Run;
use crate::{Access, Disk, Result};

pub(crate) type RangeSets = BTreeMap<LedgerId, RangeSet<EntryId>>;

/// The journal's entries were flushed last, so a start looks for them in no more of a generation's parts than this.
const REPLAYED_PARTS: usize = 2;

/// What a survey finds besides the entries.
pub(crate) struct Surveyed {
    /// The size of the generation's runs.
    pub bytes: u64,
    /// The archive is known to have had entries that the survey does not list.
    pub has_lost: bool,
}

impl Archive {
    /// Adds to `ranges` the generation's entries, less those known to be damaged.
    pub fn survey(&self, disk: &dyn Disk, key: Key, ranges: &mut RangeSets) -> Result<Surveyed> {
        self.despite_rewrites(key, |views| {
            let mut bytes = 0;
            let mut is_complete = true;
            let mut harmed = Vec::new();
            for view in views {
                let slice = self.slice(disk, view)?;
                is_complete &= !slice.is_incomplete;
                for run in view.live_runs(&slice) {
                    let chunk = &view.chunks[&run.chunk];
                    let whole = [run.ids()];
                    let intact = match chunk.damaged.get(&run.offset) {
                        Some(intact) => &intact[..],
                        None if chunk.start.saturating_add(run.end()) > chunk.length => &[],
                        None => &whole,
                    };
                    ranges
                        .entry(run.ledger)
                        .or_default()
                        .extend(intact.iter().filter(|ids| !ids.is_empty()).cloned());
                    bytes += u64::from(run.bytes);
                    harmed.extend((intact != whole).then_some(*run));
                }
            }
            let is_lacking = |run: &Run| ranges[&run.ledger].gaps(&run.ids()).next().is_some();
            Ok((Surveyed { bytes, has_lost: !is_complete || harmed.iter().any(is_lacking) }, is_complete))
        })
    }

    /// Reads the newest runs that should have any of the `wanted` entries, and returns all that are intact in those.
    pub fn intact_among(&self, disk: &dyn Disk, key: Key, wanted: &RangeSets) -> Result<RangeSets> {
        let mut intact = RangeSets::new();
        let views = lock(&self.groups).views(key);
        for view in views.iter().rev().take(REPLAYED_PARTS) {
            let slice = self.slice(disk, view)?;
            let is_wanted = |run: &&Run| wanted.get(&run.ledger).is_some_and(|ids| ids.overlaps(&run.ids()));
            self.read_runs(
                disk,
                view,
                view.live_runs(&slice).filter(is_wanted).collect(),
                Access::Background,
                |entry| intact.entry(entry.ledger).or_default().insert(entry.id..entry.id + 1),
            );
        }
        Ok(intact)
    }

    /// Reads every entry, so that the next survey leaves out what is damaged. If what describes them on the disk is
    /// damaged, it is written again from memory.
    pub fn scrub(&self, disk: &dyn Disk, key: Key) -> Result<()> {
        let views = lock(&self.groups).views(key);
        for view in views {
            disk.forget_cached(&File::Index(view.group).name());
            for &place in view.chunks.keys().filter(|&&place| view.part.is_in(place)) {
                disk.forget_cached(&view.file_name(place));
            }
            if !self.is_described(disk, &view)? {
                probe::reached("store: a scrub finds a damaged header or index");
                lock(&self.cache).take((key, view.group));
                lock(&self.groups).close(view.group);
            }
            let slice = self.slice(disk, &view)?;
            self.read_runs(disk, &view, view.live_runs(&slice).collect(), Access::Background, drop);
        }
        Ok(())
    }

    /// Lets the generation's ledgers die, but for those in `keep`, which must be in order. Without that, the
    /// generation itself goes. Nothing is written, so a restart brings back whatever has not been tidied away.
    pub fn forget(&self, disk: &dyn Disk, key: Key, keep: Option<&[LedgerId]>) -> Result<()> {
        // A rewrite may move entries meanwhile, but never to an earlier group.
        let mut next = lock(&self.groups).view_from(key, 0);
        while let Some(view) = next {
            let slice = self.slice(disk, &view)?;
            let mut groups = lock(&self.groups);
            groups.forget(view.group, key, &slice, keep);
            next = groups.view_from(key, view.group + 1);
            drop(groups);
            if keep.is_none() {
                lock(&self.cache).take((key, view.group));
            }
        }
        let blanks = lock(&self.groups).unreviewed.remove(&key).unwrap_or_default();
        for (_, file) in
            blanks.iter().filter(|(ledger, _)| keep.is_some_and(|keep| keep.binary_search(ledger).is_ok()))
        {
            self.report_damage(key, file);
        }
        Ok(())
    }
}
