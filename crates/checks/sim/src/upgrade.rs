//! A cluster that begins at the first level, and is finalized while the faults go on.
//!
//! Until then a node of release 0.1.0 could be put in any other's place. So the run fails as soon as anything is
//! encoded, or any key is written, that the frozen golden files do not have.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use formats::watch::{self, Vocabulary};
use formats::{Format, Level};
use golden::Frozen;
use metadata_core::kv::Store;
use metadata_core::{MemoryStore, at_once, copy, in_force, key, level};

use crate::check::{ensure, violated};
use crate::dice::Dice;
use crate::env::Event;
use crate::fault::Act;
use crate::trace::note;
use crate::world::World;

struct FirstLevel(BTreeMap<&'static str, Frozen>);

static FIRST_LEVEL: LazyLock<FirstLevel> =
    LazyLock::new(|| FirstLevel(formats::ALL.map(|format| (format.name, Frozen::of_format(format))).into()));

impl Vocabulary for FirstLevel {
    fn has_variant(&self, format: Format, name: &str, variant: &str) -> bool {
        self.0[format.name].has_variant(name, variant)
    }

    fn lacks_field(&self, format: Format, name: &str, field: &str) -> bool {
        self.0[format.name].lacks_field(name, field)
    }

    fn on_too_new(&self, format: Format, part: &str) {
        violated!(
            RightAnswer,
            "{part} of the {} format is written before the cluster has reached its level",
            format.name
        )
    }
}

impl World {
    /// Call it before any node starts. One such cluster in four stays at the first level to the end.
    pub fn begin_at_first_level(&mut self, dice: &mut Dice) {
        probe::reached("upgrade: the cluster begins at the first level");
        watch::allow_only(Some(&*FIRST_LEVEL));
        if dice.chance(0.75) {
            let delay = self.scenario.duration.mul_f64(dice.within(0.1..=1.0));
            self.env.agenda.after(delay, Event::Act(Act::Finalize));
        }
    }

    /// Takes the command's next step, if the store would let it.
    pub fn finalize(&mut self) {
        let store = &self.metadata.store;
        let is_open = self.nemesis.rebuilding.saved.is_none()
            && self.metadata.roll().is_some_and(|roll| roll.call.is_over);
        let floor = at_once(store.list(key::FLOOR.into())).pop();
        // Simulated nodes copy the catalogue only where the store may be lost.
        let is_saved = |revision| {
            !self.scenario.loses_metadata()
                || at_once(copy::saved(store, self.scenario.settings.replication)) >= revision
        };
        match floor {
            _ if !is_open => {}
            None => {
                check_keys(store);
                note!(self.env, "EARLIER BUILDS ARE BARRED");
                watch::allow_only(None);
                at_once(level::bar_earlier_builds(store));
            }
            Some(floor) if is_saved(floor.revision) => {
                note!(self.env, "THE LEVEL RISES");
                probe::reached("upgrade: the level rises");
                at_once(level::raise(store));
                return self.metadata.notify(&mut self.env);
            }
            Some(_) => {}
        }
        self.metadata.notify(&mut self.env);
        let pause = self.metadata.retry_after();
        self.env.agenda.after(pause, Event::Act(Act::Finalize));
    }

    /// Fails if a store that is still at the first level has a key of a later one.
    pub fn check_level(&self) {
        if at_once(self.metadata.store.list(key::FLOOR.into())).is_empty() {
            check_keys(&self.metadata.store);
        }
    }
}

/// Fails unless the store that takes another's place lets no build in that the other had barred for good.
pub fn check_level_is_kept(lost: &MemoryStore, rebuilt: &MemoryStore) {
    let [before, after] = [lost, rebuilt].map(|store| at_once(in_force::level(store)));
    let was_barred = !at_once(lost.list(key::FLOOR.into())).is_empty();
    ensure!(after >= before, RightAnswer, "the rebuild lowers the level from {before} to {after}");
    ensure!(was_barred || after == Level::ONE, RightAnswer, "the rebuild finalizes the cluster");
}

fn check_keys(store: &MemoryStore) {
    let only_prefixes = [key::ROOT, key::LIVE, key::NODES];
    let frozen = FIRST_LEVEL.0[formats::METADATA.name].strings();
    let known =
        Vec::from_iter(frozen.filter(|known| known.starts_with(key::ROOT) && !only_prefixes.contains(known)));
    for item in at_once(store.list(key::ROOT.into())) {
        let is_known =
            |known: &&str| item.key == *known || (known.ends_with('/') && item.key.starts_with(known));
        ensure!(
            known.iter().any(is_known),
            RightAnswer,
            "{} is written before the cluster has reached its level",
            item.key
        );
    }
}
