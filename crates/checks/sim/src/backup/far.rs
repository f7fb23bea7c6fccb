//! The seeds in which the last of three racks is far away, and the keeper writes far points.
//!
//! From the moment that a point is written as far until the next replaces it, a promotion must succeed with nothing but the
//! bucket and what the far rack's disks would hold after a power cut. One such cluster is run at the end, like any that is
//! restored, which shows that its transactions are whole.
//!
//! The far rack is one copy. If a disk there has gone bad, and had not recovered before the point's beat, the promotion may
//! refuse for want of an entry that this node had synced. It must never give a wrong one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use backup::{FarPoints, FarRack, Order, Point, Restore};
use lane::beat;
use ledger::protocol::Gather;
use ledger::{ClusterId, ClusterSettings, EntryId, Key, LedgerId, NodeName, Payload, Replication};
use metadata_core::{MemoryStore, without_waiting};

use super::state::{Backup, LastBeat, Restored};
use crate::check::violated;
use crate::fault::Fault;
use crate::layout::{Layout, rack_name};
use crate::scenario::Scenario;
use crate::storage::Inspection;
use crate::world::World;

const FAR_RACK: usize = 2;
const ONE_WAY: Duration = Duration::from_millis(35);

struct Disks(RefCell<BTreeMap<NodeName, Inspection>>);

impl FarRack for Disks {
    fn nodes(&self) -> Vec<NodeName> {
        self.0.borrow().keys().cloned().collect()
    }

    async fn gather(&self, node: &NodeName, gather: Gather) -> Result<Vec<Payload>, backup::Error> {
        Ok(self.0.borrow_mut().get_mut(node).expect("it is one of the nodes").gather(gather))
    }
}

impl Scenario {
    /// The far rack is one copy, so only the plots take from a disk what it has synced.
    pub(crate) fn set_up_far_rack(&mut self) {
        use Fault::*;
        self.layout = Layout { racks: FAR_RACK + 1, ..Layout::default() };
        self.settings.replication = Replication::default();
        self.storage_nodes = self.storage_nodes.max(FAR_RACK + 1);
        self.faults.retain(|fault| {
            !matches!(
                fault,
                CorruptDisk
                    | EmptyDisk
                    | RollBackDisk
                    | LoseStorage
                    | MisjudgeStorage
                    | RelabelStorage
                    | LoseMetadata
            )
        });
        self.faults.extend([PauseStorage, KillStorage, ResetConnection, CutLink, PowerOffBroker]);
        self.tuning.far_rack = Some(rack_name(FAR_RACK));
        self.tuning.home = lane::Home::default().without(self.tuning.far_rack.clone());
    }
}

impl World {
    fn far_nodes(&self) -> Vec<usize> {
        let has_far_rack = self.scenario.tuning.far_rack.is_some();
        self.storage
            .iter()
            .filter(|it| has_far_rack && it.rack == Some(FAR_RACK))
            .map(|it| it.number)
            .collect()
    }

    pub(crate) fn move_far_rack_away(&mut self) {
        for node in self.far_nodes() {
            self.env.network.set_distance(self.storage[node].host(), ONE_WAY);
        }
    }

    /// The place among all disks that have gone bad, or will, of the first that has yet to recover.
    pub(super) fn first_unrecovered_spoil(&self) -> usize {
        let spoiled = &self.nemesis.spoiled;
        spoiled.len() - usize::from(spoiled.last().is_some_and(|&last| self.nemesis.bad_disk == Some(last)))
    }

    /// Whether a disk of the far rack had synced the entry, and has been bad since the beat of the newest far point began.
    fn has_far_disk_lost(&self, backup: &Backup, key: Key, ledger: LedgerId, entry: EntryId) -> bool {
        let (far, spoiled) = (self.far_nodes(), &self.nemesis.spoiled[backup.spoils_at_far_point..]);
        spoiled
            .iter()
            .any(|&node| far.contains(&node) && self.env.checker.was_synced_by(node, key, ledger, entry))
    }

    /// A prompt upload would make up for whatever the far rack lacks.
    pub(super) fn perhaps_hold_uploads_up(&self, backup: &mut Backup) {
        let is_raging = self.scenario.tuning.far_rack.is_some() && self.env.now() < self.nemesis.calm_at;
        if let Some(bucket) = self.env.bucket.as_ref().filter(|_| is_raging && backup.has_far_point) {
            bucket.go_down_until(self.env.now() + backup.dice.millis(0..=3_000));
        }
    }

    /// Asks the lanes of a beat about its point, and writes that as far if they say so.
    pub(super) fn ask_whether_far(
        &mut self,
        backup: &mut Backup,
        LastBeat { number: beat, lanes, spoils }: LastBeat,
        point: &Point,
    ) {
        let mut first_not_far = Vec::new();
        for lane in lanes.into_iter().filter(|lane| !self.paused.contains_key(&lane.address.host)) {
            let broker = &mut self.brokers[lane.address.host.number()];
            broker.on_answer(&mut self.env, lane, lane::Input::Beat(beat::Step::Far(beat)));
            first_not_far.extend(broker.beat_answers().flat_map(|cuts| cuts.first_not_far));
        }
        let has_published = backup.keeper.as_ref().is_some_and(|keeper| keeper.publisher.newest().is_some());
        if !has_published || !point.is_far(&first_not_far) {
            return probe::reached("far rack: a point is not far");
        }
        let bucket = &self.env.checker.bucket;
        let write = async {
            let mut points = FarPoints::resume(bucket, point.settings.id).await?;
            points.write(bucket, point, &[]).await?;
            points.prune(bucket).await
        };
        without_waiting(write).expect("memory answers");
        (backup.has_far_point, backup.spoils_at_far_point) = (true, spoils);
        self.try_promotion(backup);
    }

    /// It is a rehearsal, so the original goes on.
    pub(super) fn try_promotion(&mut self, backup: &mut Backup) {
        if !backup.has_far_point {
            return;
        }
        let disks =
            self.far_nodes().into_iter().map(|node| (self.storage[node].host().name(), self.inspect(node)));
        let disks = Disks(RefCell::new(disks.collect()));
        let (bucket, own) = (&self.env.checker.bucket, ClusterId(backup.dice.any()));
        let promote = async {
            let (restore, _) = Restore::plan_far(bucket, Order::default(), self.wall()).await?;
            for &key in &restore.in_far_rack {
                probe::reached("far rack: a promotion copies a generation from it");
                restore.copy_from(&disks, key, bucket, own).await?;
            }
            Ok::<_, backup::Error>(restore)
        };
        let discard = || bucket.objects().retain(|name, _| !name.starts_with(&own.to_string()));
        let restore = match without_waiting(promote) {
            Ok(restore) => restore,
            Err(backup::Error::NotInFarRack { key, ledger, entry })
                if self.has_far_disk_lost(backup, key, ledger, entry) =>
            {
                probe::reached("far rack: a promotion refuses after a disk there has gone bad");
                return discard();
            }
            Err(error) => violated!(Durable, "the newest far point cannot be promoted: {error}"),
        };
        let mut shards = restore.records_in(own);
        for (&shard, records) in &mut shards {
            records.retain(|record| !restore.enclosed.contains_key(&record.key(shard)));
        }
        self.env.checker.check_restorable(&shards);

        let has_scans = backup.told.get(&restore.point.time).is_some_and(|told| told[0].scans > 0);
        if backup.has_promoted || !has_scans || restore.in_far_rack.is_empty() {
            return discard();
        }
        probe::reached("far rack: a promoted cluster is to run");
        let settings = ClusterSettings { id: own, ..self.scenario.settings };
        let store = MemoryStore::new(settings);
        without_waiting(restore.carry_out(bucket, &store))
            .unwrap_or_else(|error| violated!(Progress, "the promotion fails: {error}"));
        let told = backup.told.remove(&restore.point.time).expect("it has scans");
        backup.restored.push(Restored { settings, store, shards: restore.records_in(own), told });
        backup.has_promoted = true;
    }
}
