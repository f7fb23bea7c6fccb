//! The checks on repair, and the budget of bad disks. They read the disks themselves, and believe
//! no node's account of what it holds.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{ClosedGeneration, EntryId, Holder, Key, LedgerId, SeatSet, ShardId, StorageState};
use storage_engine::Disk;

use crate::check::ensure;
use crate::host::Host;
use crate::storage::Inspection;
use crate::world::World;

impl World {
    pub fn closed_generations(&self) -> impl Iterator<Item = (Key, &ClosedGeneration)> {
        self.env
            .checker
            .closed()
            .iter()
            .map(|(&key, closed)| (key, closed))
            .filter(|&(key, _)| self.env.checker.counts(key))
    }

    pub(crate) fn inspect(&mut self, node: usize) -> Inspection {
        self.storage[node].inspect(self.scenario.settings.id)
    }

    /// The first entry of these seats that the disk cannot give.
    fn lack(
        &self,
        disk: &mut Inspection,
        key: Key,
        closed: &ClosedGeneration,
        seats: SeatSet,
    ) -> Option<String> {
        if !closed.is_on_disks() {
            return None;
        }
        let replication = self.scenario.settings.replication.for_seats(closed.seats.len());
        for (ledger, extent) in closed.ledgers.iter() {
            let mut read = (0, Vec::new());
            for entry in (0..extent.entries)
                .filter(|&entry| !replication.write_set(ledger, entry).and(seats).is_empty())
            {
                if is_given_up(closed, ledger, entry) {
                    continue;
                }
                if entry - read.0 >= read.1.len() as u64 {
                    read = (entry, disk.read(key, ledger, entry));
                }
                let written = self.env.checker.written(key, ledger, entry);
                if read.1.get((entry - read.0) as usize) != written {
                    return Some(format!("lacks entry {entry} of ledger {ledger} of {key}"));
                }
            }
        }
        None
    }

    /// The first entry that a node should have as a holder of these generations, and has not.
    fn lack_of(&mut self, node: usize, matters: impl Fn(&Self, Key) -> bool) -> Option<String> {
        let mut disk = self.inspect(node);
        let me = Holder { node: Host::Storage(node).name(), disk: disk.disk_id() };
        let mut generations = self
            .closed_generations()
            .filter(|&(key, closed)| closed.archived.is_none() && matters(self, key));
        let lack =
            generations.find_map(|(key, closed)| self.lack(&mut disk, key, closed, seats_of(closed, &me)));
        Some(format!("{} {}", me.node, lack?))
    }

    /// Repair has changed a record. Whoever it took out was released on the word of these seats.
    pub fn check_release(&mut self, key: Key, before: &ClosedGeneration, after: &ClosedGeneration) {
        if !(self.env.checker.counts(key) || after.is_draft()) {
            return;
        }
        self.check_copies(key, before, after);
        let releases_extras = after.extra_holders.len() < before.extra_holders.len();
        for (seat, holder) in after.seats.iter().enumerate() {
            let has_moved = *holder != before.seats[seat]
                || (after.is_draft() && after.vouched.without(before.vouched).contains(seat));
            if has_moved || releases_extras {
                probe::reached(if has_moved {
                    "repair: a seat moves"
                } else {
                    "repair: extra holders are released"
                });
                let Some(holder) = holder else {
                    crate::check::violated!(Durable, "repair leaves {key} an empty seat")
                };
                let node = Host::named(&holder.node).number();
                // It may have been true when it was said.
                if !self.nemesis.has_spoiled(node) {
                    let mut disk = self.inspect(node);
                    let vouched_for = self.env.checker.vouched_for(key, after, seat);
                    let lack = self.lack(&mut disk, key, &vouched_for, SeatSet::from_iter([seat]));
                    ensure!(
                        lack.is_none(),
                        Durable,
                        "a holder is released, but {} {}",
                        holder.node,
                        lack.unwrap_or_default()
                    );
                }
            }
        }
    }

    /// No change of a record that has extra holders may leave an entry on fewer disks than an ack quorum.
    fn check_copies(&mut self, key: Key, before: &ClosedGeneration, after: &ClosedGeneration) {
        let nodes_of = |closed: &ClosedGeneration| -> BTreeSet<_> {
            closed.holders().map(|holder| Host::named(&holder.node).number()).collect()
        };
        let (old, new) = (nodes_of(before), nodes_of(after));
        if before.extra_holders.is_empty()
            || old.is_subset(&new)
            || old.union(&new).any(|&node| self.nemesis.has_spoiled(node))
        {
            return;
        }
        let needed = self.scenario.settings.replication.ack_quorum();
        // After a restore, a holder that has lost its place without being released, or on stale vouching, still counts.
        // It must keep its copy, which `on_task` checks.
        let keeps_its_copy = |node: &usize| {
            let name = Host::Storage(*node).name();
            let is_released = after.released.get(&name) != before.released.get(&name);
            let is_extra = before.extra_holders.iter().any(|extra| extra.node == name);
            self.env.checker.has_restored()
                && (!is_released || (is_extra && self.env.checker.has_stale_vouches(key)))
        };
        // So do the holders that the store has forgotten altogether.
        let is_forgotten =
            |node: &usize| self.env.checker.has_forgotten_holder(key, Host::Storage(*node).name());
        let forgotten: Vec<_> = (0..self.storage.len()).filter(is_forgotten).collect();
        let holders: BTreeSet<_> =
            old.iter().copied().filter(keeps_its_copy).chain(new).chain(forgotten.iter().copied()).collect();
        let old: BTreeSet<_> = old.into_iter().chain(forgotten).collect();
        let mut disks: Vec<_> = holders.into_iter().map(|node| self.inspect(node)).collect();
        // A restored record may name holders that have since been released, and a rebuilt one omits the bad disk that had copies.
        let is_rebuilt = self.nemesis.rebuilding.follows_bad_disk
            && self
                .records()
                .into_iter()
                .any(|(shard, it)| shard == key.shard && key.generation < it.given_up_below);
        let may_be_short = self.env.checker.has_restored() || is_rebuilt;
        let mut disks_before: Vec<_> =
            old.iter().filter(|_| may_be_short).map(|&node| self.inspect(node)).collect();
        for (ledger, extent) in
            after.ledgers.iter().filter(|(ledger, _)| !self.env.checker.was_trimmed(key, *ledger))
        {
            for entry in (0..extent.entries).filter(|&entry| !is_given_up(after, ledger, entry)) {
                let count = |disks: &mut [Inspection]| {
                    disks.iter_mut().filter_map(|disk| disk.read(key, ledger, entry).pop()).count()
                };
                let copies = count(&mut disks);
                // One bad disk had one copy at most, so no more may be missing.
                let least = if self.env.checker.has_restored() { 0 } else { needed - 1 };
                let needed =
                    if may_be_short { count(&mut disks_before).clamp(least, needed) } else { needed };
                ensure!(
                    copies >= needed,
                    Durable,
                    "repair leaves entry {entry} of ledger {ledger} of {key} with {copies} copies"
                );
            }
        }
    }

    /// Whether each generation from before the last rebuild is closed, and has Qa copies of every entry with its holders.
    /// A repair's target does not count: it will replace a copy, and add none.
    pub fn has_ack_quorums_on_disk(&mut self) -> bool {
        let records: BTreeMap<_, _> = self.records().into_iter().collect();
        let is_old = |key: Key| key.generation < records[&key.shard].given_up_below;
        if records.iter().any(|(&shard, record)| record.open.iter().any(|open| is_old(open.key(shard)))) {
            return false;
        }
        let kept: Vec<_> = (0..self.storage.len()).filter(|&node| self.nemesis.lost != Some(node)).collect();
        let mut disks: Vec<_> =
            kept.into_iter().map(|node| (Host::Storage(node).name(), self.inspect(node))).collect();
        for (key, closed) in
            self.closed_generations().filter(|&(key, closed)| is_old(key) && closed.is_on_disks())
        {
            for (ledger, extent) in closed.ledgers.iter() {
                for entry in (0..extent.entries).filter(|&entry| !is_given_up(closed, ledger, entry)) {
                    let holders = disks
                        .iter_mut()
                        .filter(|(name, _)| closed.holders().any(|holder| holder.node == *name));
                    let copies = holders.filter_map(|(_, disk)| disk.read(key, ledger, entry).pop());
                    if copies.count() < self.scenario.settings.replication.ack_quorum() {
                        return false;
                    }
                }
            }
        }
        true
    }

    /// What the cluster has still to do before every closed generation has all its copies, and no more.
    pub fn unrepaired(&mut self) -> Option<String> {
        let running: Vec<_> =
            (0..self.storage.len()).filter(|&node| self.nemesis.lost != Some(node)).collect();
        for &node in &running {
            let progress = self.storage[node].progress();
            if !progress.is_some_and(|progress| {
                progress.caught_up && progress.behind == 0 && progress.scrub_passes > 0
            }) {
                return Some(format!("{} has not caught up: {progress:?}", Host::Storage(node)));
            }
        }
        if let Some(key) = self.env.checker.first_leftover() {
            return Some(format!("{key} is left over from a merge"));
        }
        let disks: Vec<_> =
            running.iter().filter_map(|&node| Some(self.storage[node].seat()?.holder())).collect();
        // Beside three racks, a node that names none gets no seats.
        let is_idle = |&&node: &&usize| self.storage[node].rack.is_none() && self.has_enough_racks();
        let takers = disks.len() - running.iter().filter(is_idle).count();
        for (key, closed) in self.closed_generations() {
            let held = closed.seats.iter().flatten().filter(|holder| disks.contains(holder)).count();
            if held < closed.seats.len().min(takers)
                || (held == closed.seats.len() && !closed.extra_holders.is_empty())
            {
                return Some(format!("{key} is not repaired: {closed:?}"));
            }
        }
        running
            .iter()
            .find_map(|&node| self.stray_on(node))
            .or_else(|| running.iter().find_map(|&node| self.lack_of(node, |_, _| true)))
    }

    /// A generation that should be in the bucket by now, or only there.
    pub fn unarchived(&mut self) -> Option<String> {
        let recent = self.scenario.tuning.log.archive?.generations_on_disk.max(2);
        for (key, closed) in self.closed_generations() {
            let is_later = |(other, it): &(Key, &ClosedGeneration)| {
                other.shard == key.shard && it.last() > closed.last()
            };
            if closed.awaits_upload()
                || (closed.is_on_disks()
                    && closed.ledgers.ids().any(|ledger| ledger.is_topic())
                    && self.closed_generations().filter(is_later).count() >= recent)
            {
                return Some(format!("{key} has not gone to the bucket: {closed:?}"));
            }
        }
        None
    }

    fn stray_on(&self, node: usize) -> Option<String> {
        let name = Host::Storage(node).name();
        let named = self
            .env
            .checker
            .closed()
            .iter()
            .filter(|(_, closed)| closed.named().any(|holder| holder.node == name));
        let open =
            (0..self.scenario.settings.shards).map(|shard| self.env.checker.open_generation(ShardId(shard)));
        let wanted: Vec<_> = named.map(|(&key, _)| key).chain(open).collect();
        // What the store has forgotten must stay.
        let is_own = |key| self.env.checker.has_opened(key) && !self.env.checker.is_cut_short(key);
        let engine = self.storage[node].node()?;
        if let Some(key) = engine.generations().into_iter().find(|&key| is_own(key) && !wanted.contains(&key))
        {
            return Some(format!("{name} still keeps {key}"));
        }
        // Generations share their files, so the disk can only show how much has come back.
        let files = self.storage[node].disk.list().ok()?;
        let chunks = files.iter().filter(|(file, _)| file.starts_with("chunk-"));
        let on_disk: u64 = chunks.map(|(_, length)| length).sum();
        let stats = engine.stats();
        let is_wasteful = 4 * stats.dead_bytes > on_disk || (stats.generations == 0 && on_disk > 0);
        is_wasteful.then(|| format!("{name} has {on_disk} bytes of chunks, with {stats:?}"))
    }

    /// Whether another disk may go bad now. After an old or an empty disk an operator would go by the
    /// node's own word, so that is what counts. Silent damage and a lost node have no such word.
    pub fn has_recovered(&mut self, node: usize) -> bool {
        let name = Host::Storage(node).name();
        let open =
            (0..self.scenario.settings.shards).filter_map(|shard| self.metadata.shard(ShardId(shard))?.open);
        let mut open_seats = open.flat_map(|open| open.seats).flatten();
        if self.nemesis.lost == Some(node) {
            let is_declared =
                self.metadata.storage(&name).is_some_and(|record| record.state == StorageState::Lost);
            let is_named =
                self.closed_generations().any(|(_, closed)| closed.named().any(|holder| holder.node == name));
            return is_declared && !is_named && !open_seats.any(|seat| seat.node == name);
        }
        let Some(progress) = self.storage[node].progress().filter(|progress| progress.caught_up) else {
            return false;
        };
        match self.nemesis.damaged {
            None => {
                let is_old = |world: &Self, key: Key| {
                    key.generation <= world.nemesis.open_when_spoiled[key.shard.0 as usize]
                };
                let me = self.storage[node].seat().expect("it runs").holder();
                let names_earlier_disk = |closed: &ClosedGeneration| {
                    closed.seats.iter().flatten().any(|holder| holder.node == name && *holder != me)
                };
                let stale = self
                    .closed_generations()
                    .find(|&(key, closed)| is_old(self, key) && names_earlier_disk(closed));
                let lack = stale
                    .map(|(key, _)| format!("{key} names its earlier disk"))
                    .or_else(|| self.lack_of(node, is_old));
                ensure!(
                    lack.is_none(),
                    RightAnswer,
                    "it says that it has caught up, but {}",
                    lack.unwrap_or_default()
                );
                true
            }
            Some(incarnation) => {
                let has_restarted =
                    self.storage[node].seat().is_some_and(|seat| seat.incarnation != incarnation);
                has_restarted && progress.scrub_passes > 0 && progress.behind == 0
            }
        }
    }
}

fn is_given_up(closed: &ClosedGeneration, ledger: LedgerId, entry: EntryId) -> bool {
    closed.lost.get(&ledger).into_iter().flatten().any(|range| range.contains(&entry))
}

fn seats_of(closed: &ClosedGeneration, holder: &Holder) -> SeatSet {
    (0..closed.seats.len()).filter(|&seat| closed.seats[seat].as_ref() == Some(holder)).collect()
}
