//! The keeper. Its steps reach the lanes at very different times, even those of a broker that is cut off from all else, and
//! now and then it dies. Every point that it has published must be whole in the bucket for as long as it is kept.

use backup::{Beat, Order, Point, Publisher, Restore, Series, Spoilt};
use lane::beat::{self, Cuts};
use ledger::catalogue_copy::Write;
use ledger::{ClusterId, ClusterSettings, ShardId, WallTime};
use metadata_core::backup::Owners;
use metadata_core::{MemoryStore, if_known, without_waiting};

use super::state::{Backup, BeatUnderWay, Keeper, LastBeat, Restored, Step};
use crate::billing::Audit;
use crate::check::{Promise, ensure, violated};
use crate::clock::START;
use crate::env::Event;
use crate::host::Address;
use crate::metadata::{Caller, catalogue_of};
use crate::trace::note;
use crate::world::World;

const RESTORES_MAX: usize = 3;

impl World {
    pub fn on_backup_step(&mut self, step: Step) {
        let Some(mut backup) = self.backup.take_if(|backup| !backup.has_stopped) else { return };
        let goes_on = match step {
            Step::Begin => {
                self.try_promotion(&mut backup);
                self.perhaps_hold_uploads_up(&mut backup);
                self.begin_beat(&mut backup).is_some()
            }
            Step::AskFar(beat, point) => {
                self.ask_whether_far(&mut backup, beat, &point);
                true
            }
            Step::Reach(lane, step) => {
                self.reach_lane(&mut backup, lane, step);
                true
            }
            Step::End => {
                self.end_beat(&mut backup);
                false
            }
        };
        if !goes_on {
            let pause = if self.env.now() < self.nemesis.calm_at { 50..=1_000 } else { 1_000..=3_000 };
            self.env.agenda.after(backup.dice.millis(pause), Event::Backup(Box::new(Step::Begin)));
        }
        self.backup = Some(backup);
    }

    /// A healed cluster must soon have a restore point with all that has happened. The keeper then stops.
    pub fn demand_backup(&mut self) {
        let now = self.wall();
        self.backup.iter_mut().for_each(|backup| backup.wanted = now);
        self.demand_as(Promise::Durable, "after healing", |world| {
            let backup = world.backup.as_ref()?;
            let newest = backup.keeper.as_ref().and_then(|keeper| keeper.publisher.newest());
            (newest < Some(backup.wanted)).then(|| format!("the newest restore point is of {newest:?}"))
        });
        self.backup.iter_mut().for_each(|backup| backup.has_stopped = true);
    }

    pub(super) fn wall(&self) -> WallTime {
        WallTime(START.0 + self.env.now().0 / 1000)
    }

    fn told(&self) -> Audit {
        self.billing.as_ref().expect("only such seeds have backups").audit.clone()
    }

    fn begin_beat(&mut self, backup: &mut Backup) -> Option<()> {
        let (bucket, store, settings) =
            (&self.env.checker.bucket, &self.metadata.store, self.scenario.settings);
        if backup.keeper.is_none() {
            let publisher = without_waiting(Publisher::resume(bucket, settings.id)).expect("memory answers");
            let beginning = (publisher.next_time(self.wall()), backup.dice.any());
            let series = without_waiting(Series::begin(bucket, store, settings, beginning)).ok()?;
            backup.keeper = Some(Keeper { publisher, series, catalogue: catalogue_of(store) });
        }
        let mut lanes = Vec::new();
        for broker in &self.brokers {
            let Some(record) = &broker.record else { continue };
            let lane = |port| Caller {
                address: Address { host: broker.host, port },
                incarnation: record.incarnation,
            };
            lanes.extend((0..record.lanes).map(lane));
        }
        lanes.first()?;
        backup.beat = Some(BeatUnderWay {
            time: backup.keeper.as_ref()?.publisher.next_time(self.wall()),
            before: store.revision(),
            lanes,
            unanswered: 0,
            cuts: Cuts::default(),
            open: (0..settings.shards)
                .map(|shard| self.env.checker.open_generation(ShardId(shard)))
                .collect(),
            told: self.told(),
        });
        let (lanes, spoils) = (backup.beat.as_ref()?.lanes.clone(), self.first_unrecovered_spoil());
        backup.last_beat = LastBeat { number: backup.dice.any(), lanes, spoils };
        self.send_to_lanes(backup, beat::Step::Hold(backup.last_beat.number));
        Some(())
    }

    fn send_to_lanes(&mut self, backup: &mut Backup, step: beat::Step) {
        let beat = backup.beat.as_mut().expect("it has begun");
        let millis_max = if matches!(step, beat::Step::Hold(_)) { 40 } else { 300 };
        beat.unanswered = beat.lanes.len();
        for &lane in &beat.lanes {
            let event = Event::Backup(Box::new(Step::Reach(lane, step)));
            self.env.agenda.after(backup.dice.millis(1..=millis_max), event);
        }
    }

    fn reach_lane(&mut self, backup: &mut Backup, lane: Caller, step: beat::Step) {
        let (beat, host) = (backup.beat.as_mut().expect("it has begun"), lane.address.host);
        if !self.paused.contains_key(&host) {
            let counts = backup.keeper.as_ref().and_then(|keeper| keeper.series.enclosed());
            // A lane that misses this must be given the same entries again.
            if let Some(counts) =
                counts.filter(|_| matches!(step, beat::Step::Hold(_)) && backup.dice.chance(0.8))
            {
                self.brokers[host.number()].on_answer(
                    &mut self.env,
                    lane,
                    lane::Input::Enclosed(counts.into()),
                );
            }
            self.brokers[host.number()].on_answer(&mut self.env, lane, lane::Input::Beat(step));
            self.brokers[host.number()].beat_answers().for_each(|cuts| beat.cuts.add(cuts));
        }
        beat.unanswered -= 1;
        match step {
            _ if beat.unanswered > 0 => {}
            beat::Step::Hold(id) => self.send_to_lanes(backup, beat::Step::Cut(id)),
            _ => self.env.agenda.after(backup.dice.millis(1..=50), Event::Backup(Box::new(Step::End))),
        }
    }

    fn end_beat(&mut self, backup: &mut Backup) -> Option<()> {
        let point = self.write_point(backup)?;
        note!(self.env, "a restore point is written: {point:?}");
        if self.scenario.tuning.far_rack.is_some() {
            let step = Step::AskFar(backup.last_beat.clone(), point.clone().into());
            self.env.agenda.after(backup.dice.millis(0..=100), Event::Backup(step.into()));
        }
        if backup.dice.chance(0.05) {
            probe::reached("backup: the keeper dies");
            return backup.keeper.take().map(drop);
        }
        let (bucket, publisher) = (&self.env.checker.bucket, &mut backup.keeper.as_mut()?.publisher);
        let published =
            without_waiting(publisher.advance(bucket, &point, point.time)).expect("memory answers");
        let times =
            without_waiting(pack::backups::published(bucket, point.settings.id)).expect("memory answers");
        self.plan_restore(*times.first()?);
        if let Some(newest) = published {
            self.plan_restore(newest.time);
            let with_scans =
                times.into_iter().filter(|time| backup.told.get(time).is_some_and(|told| told[0].scans > 0));
            if backup.restored.len() < RESTORES_MAX
                && let Some(time) = backup.dice.pick_from(with_scans)
            {
                self.restore(backup, time);
            }
        }
        let keep_from =
            WallTime(self.wall().0.saturating_sub(self.scenario.tuning.log.archive?.keep.as_millis() as u64));
        without_waiting(backup.keeper.as_mut()?.publisher.prune(bucket, keep_from)).ok()
    }

    fn write_point(&self, backup: &mut Backup) -> Option<Point> {
        let BeatUnderWay { time, before, cuts, open, told, .. } = backup.beat.take()?;
        let (keeper, store) = (backup.keeper.as_mut()?, &self.metadata.store);
        let after = if_known(Owners::read(store))?;
        keeper.follow(store);
        let point = keeper.series.point_of(Beat { time, before, cuts, after, sealed_by: None });
        if point == Err(Spoilt::SeriesOver) {
            backup.keeper = None;
            return None;
        }
        let point = point.inspect_err(|_| probe::reached("backup: a beat is spoilt")).ok()?;
        without_waiting(keeper.series.write(&self.env.checker.bucket, &point)).expect("memory answers");
        for key in point.generations() {
            let open = open[key.shard.0 as usize];
            let is_stale = key.generation < open.generation && key.tenure != open.tenure;
            ensure!(
                !is_stale,
                NeverLost,
                "a restore point ends in {key}, although another owner had opened {open}"
            );
        }
        backup.told.insert(time, [told, self.told()]);
        Some(point)
    }

    /// Reads a point, and checks every entry that it names.
    fn plan_restore(&self, time: WallTime) -> Restore {
        let order = Order { at: Some(time), ..Order::default() };
        let restore = without_waiting(Restore::plan(&self.env.checker.bucket, order, self.wall()))
            .unwrap_or_else(|error| violated!(Durable, "the point of {time:?} cannot be restored: {error}"));
        self.env.checker.check_restorable(&restore.image.shards);
        self.env.checker.check_enclosed(&restore.image.shards, &restore.enclosed);
        restore
    }

    fn restore(&self, backup: &mut Backup, time: WallTime) {
        let settings = ClusterSettings { id: ClusterId(backup.dice.any()), ..self.scenario.settings };
        let (restore, store) = (self.plan_restore(time), MemoryStore::new(settings));
        without_waiting(restore.carry_out(&self.env.checker.bucket, &store))
            .unwrap_or_else(|error| violated!(Progress, "the restore fails: {error}"));
        let told = backup.told.remove(&time).expect("each point is restored once");
        backup.restored.push(Restored { settings, store, shards: restore.records_in(settings.id), told });
    }
}

impl Keeper {
    fn follow(&mut self, store: &MemoryStore) {
        let now = catalogue_of(store);
        let deletion = Write { revision: store.revision(), value: None };
        let deleted = self.catalogue.keys().filter(|key| !now.contains_key(*key)).map(|key| (key, &deletion));
        let written = now.iter().filter(|(key, write)| self.catalogue.get(*key) != Some(write));
        let mut changes: Vec<_> =
            written.chain(deleted).map(|(key, write)| (key.clone(), write.clone())).collect();
        changes.sort_by_key(|(_, write)| write.revision);
        self.series.note(changes);
        self.catalogue = now;
    }
}
