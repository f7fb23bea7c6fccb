//! The faults, and when they strike.
//!
//! A strike is up to four faults at once. Half of the strikes wait in ambush for a delicate
//! [`Moment`], and hit the node that has it. Anything goes, with one limit, which is the promise's own:
//! one disk at a time may be bad, and it counts as bad until it has caught up.

mod admin;
mod bad_disk;
mod drain;
mod plot;
mod racks;
mod rebuild;
mod restore;
mod supervisor;

use std::time::Duration;

use ledger::meta::{MetaReply, MetaRequest, Move};
use ledger::{GenerationId, Incarnation, ShardId, StorageState, Time};
use strum::{EnumIter, EnumString, IntoEnumIterator, IntoStaticStr};

pub use self::restore::Script;
use crate::dice::Dice;
use crate::env::{Ambush, Event, Moment};
use crate::host::Host;
use crate::network::{Cut, Packet};
use crate::trace::note;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter, EnumString, IntoStaticStr)]
#[strum(prefix = "fault: ", serialize_all = "kebab-case")]
pub enum Fault {
    KillBroker,
    PowerOffBroker,
    PauseBroker,
    /// The broker is asked to leave, and hands its shards over.
    RetireBroker,
    ExpireLease,
    /// A planned move. Two in a row make rival recoveries.
    MoveShard,
    KillStorage,
    PowerOffStorage,
    PauseStorage,
    DrainStorage,
    /// A write or a sync fails part-way through a job, or through a start.
    FailDisk,
    SlowDisk,
    FillDisk,
    CorruptDisk,
    EmptyDisk,
    RollBackDisk,
    /// The node dies for good, and an operator declares it lost.
    LoseStorage,
    /// An operator declares a node lost that is only out of reach.
    MisjudgeStorage,
    PowerOffEverything,
    PowerOffRack,
    IsolateRack,
    /// A storage node restarts in another rack.
    RelabelStorage,
    Isolate,
    IsolateOneWay,
    /// Two nodes lose each other, one way or both.
    CutLink,
    /// A broker keeps its clients, but hears nothing more of the metadata.
    CutMetadata,
    /// A broker keeps its clients, and nothing else.
    MaroonBroker,
    Split,
    ResetConnection,
    MetadataOutage,
    ElectMetadataLeader,
    /// A cold start of the metadata store, which loses nothing.
    RestartMetadata,
    /// A broker starts on a copy of the metadata store, beside the cluster.
    CopyMetadata,
    /// The store is backed up, and when the other faults end the backup is put in its place.
    RestoreMetadata,
    /// The store is lost for good, perhaps with a storage node, and is rebuilt a little later.
    LoseMetadata,
    JumpClock,
    /// An operator unloads, inspects, limits or terminates a topic, or moves a cursor.
    Meddle,
    DeleteTopic,
    /// One disk after another goes bad, each the moment that the last has caught up.
    SpoilDisksInTurn,
    StrandOwner,
    MisleadRecovery,
    RivalRecoveries,
    /// An operator sets the limits again, and waits until that is in force.
    ChangeLimits,
    /// An operator grows or deletes a partitioned topic, or changes its subscriptions.
    ChangeTopic,
}

/// A fault hits the broker or the storage node, whichever suits it.
#[derive(Clone, Copy, Debug)]
pub struct Aim {
    broker: usize,
    node: usize,
}

/// What the nemesis or the operator has planned.
#[derive(Clone, Debug)]
pub enum Act {
    /// The nemesis's regular turn or, with a victim, an ambush that has been sprung.
    Strike(Option<Host>),
    Inflict(Fault, Aim),
    /// A broker in the middle of a takeover is held up, and another takes the shard.
    Overtake(Host),
    /// A broker loses the metadata store until the faults end.
    CutOff(Host),
    Resume(Host),
    Mend(Cut),
    MetadataReturns,
    /// etcd's supervisors begin a roll call, or vouch for its new term.
    Supervise,
    BackUpMetadata,
    RebuildMetadata,
    /// The next step of `cluster finalize`.
    Finalize,
    /// The nodes that are to miss the history which a restore will lose go down.
    Sleep,
    EndRehearsal,
    Crash(Host),
    SpeedUpDisk(usize),
    MakeRoom(usize),
    SetState(usize, StorageState),
}

pub struct Nemesis {
    pub dice: Dice,
    pub calm_at: Time,
    /// The storage node that uses up the budget of one bad disk.
    pub bad_disk: Option<usize>,
    /// The storage node that has been, or is about to be, declared lost.
    pub lost: Option<usize>,
    /// It is also dead.
    pub lost_is_dead: bool,
    /// The storage node that is to be drained to the end.
    pub drained: Option<usize>,
    /// The bad disk has silent damage, done during this incarnation or after it.
    pub damaged: Option<Incarnation>,
    /// Each shard's open generation when the disk went bad.
    pub open_when_spoiled: Vec<GenerationId>,
    /// Every node whose disk has ever been bad.
    pub spoiled: Vec<usize>,
    /// So many more disks go bad, each as soon as the budget allows.
    spoil_in_turn: u32,
    backup: Option<restore::Backup>,
    pub rebuilding: rebuild::Rebuilding,
    /// The storage nodes that do not start until the backup has been taken.
    pub unbuilt: Vec<Host>,
    /// The metadata has been restored, and the operator has not looked at the alerts yet.
    pub is_restoring: bool,
}

impl Fault {
    pub fn destroys_data(self) -> bool {
        use Fault::*;
        matches!(
            self,
            CorruptDisk
                | EmptyDisk
                | RollBackDisk
                | LoseStorage
                | MisjudgeStorage
                | SpoilDisksInTurn
                | MisleadRecovery
        )
    }
}

impl Nemesis {
    pub fn new(dice: Dice) -> Self {
        Self {
            dice,
            calm_at: Time(0),
            bad_disk: None,
            lost: None,
            lost_is_dead: false,
            drained: None,
            damaged: None,
            open_when_spoiled: Vec::new(),
            spoiled: Vec::new(),
            spoil_in_turn: 0,
            backup: None,
            rebuilding: Default::default(),
            unbuilt: Vec::new(),
            is_restoring: false,
        }
    }

    pub fn has_spoiled(&self, node: usize) -> bool {
        self.spoiled.contains(&node)
    }

    pub fn rage_until(&mut self, time: Time) {
        self.calm_at = self.calm_at.max(time);
    }
}

impl World {
    fn strike(&mut self, victim: Option<Host>) {
        if victim.is_none() {
            self.schedule_strike();
            self.back_up_a_disk();
            let dice = &mut self.nemesis.dice;
            if dice.chance(0.5) {
                let delay = if dice.chance(0.5) { Duration::ZERO } else { dice.micros(10..=30_000) };
                let act = |victim| Act::Strike(Some(victim));
                self.env.ambush = dice.pick_from(Moment::iter()).map(|moment| Ambush { moment, delay, act });
                return;
            }
        }
        for nth in 0..self.nemesis.dice.pick(&[1, 1, 1, 2, 2, 3, 4]) {
            let mut aim =
                Aim { broker: self.likely_owner(), node: self.nemesis.dice.index(self.storage.len()) };
            match victim.filter(|_| nth == 0) {
                Some(Host::Broker(broker)) => aim.broker = broker,
                Some(Host::Storage(node)) => aim.node = node,
                _ => {}
            }
            if let Some(fault) = self.nemesis.dice.pick_from(self.scenario.faults.iter().copied()) {
                self.apply(Act::Inflict(fault, aim));
            }
        }
    }

    pub fn schedule_strike(&mut self) {
        let pause =
            (self.scenario.duration / self.scenario.strikes).mul_f64(self.nemesis.dice.within(0.0..=2.0));
        if self.env.now() + pause < Time(0) + self.scenario.duration {
            self.env.agenda.after(pause, Event::Act(Act::Strike(None)));
        }
    }

    fn back_up_a_disk(&mut self) {
        if [Fault::RollBackDisk, Fault::SpoilDisksInTurn]
            .iter()
            .any(|fault| self.scenario.faults.contains(fault))
        {
            let node = self.nemesis.bad_disk.unwrap_or(self.nemesis.dice.index(self.storage.len()));
            self.storage[node].back_up();
        }
    }

    /// `None` if the fault is not possible now.
    fn inflict(&mut self, fault: Fault, Aim { broker, node }: Aim) -> Option<()> {
        let (on_broker, on_node) = (Host::Broker(broker), Host::Storage(node));
        let on_either = self.nemesis.dice.pick(&[on_broker, on_node]);
        match fault {
            Fault::KillBroker => self.crash(on_broker, false),
            Fault::PowerOffBroker => self.crash(on_broker, true),
            Fault::PauseBroker => self.pause(on_broker),
            Fault::RetireBroker => self.retire(broker)?,
            Fault::ExpireLease => self.expire_lease(on_either),
            Fault::MoveShard => self.plan_moves(None),
            Fault::KillStorage => self.crash(on_node, false),
            Fault::PowerOffStorage => self.crash(on_node, true),
            Fault::PauseStorage => self.pause(on_node),
            Fault::DrainStorage => self.drain(node),
            Fault::FailDisk => {
                self.storage[node].disk.platter().set_fuse(Some(self.nemesis.dice.within(1..=12)))
            }
            Fault::SlowDisk => {
                self.storage[node].job_micros_max = self.nemesis.dice.scale(50_000..=3_000_000);
                self.later(Act::SpeedUpDisk(node));
            }
            Fault::FillDisk => {
                self.storage[node].disk.platter().fill(self.nemesis.dice.scale(1..=100_000) as usize);
                self.later(Act::MakeRoom(node));
            }
            Fault::CorruptDisk | Fault::EmptyDisk | Fault::RollBackDisk => self.spoil_disk(fault, node)?,
            Fault::LoseStorage | Fault::MisjudgeStorage => {
                self.lose_storage(node, fault == Fault::LoseStorage)?
            }
            Fault::PowerOffEverything => {
                self.nodes().into_iter().for_each(|host| self.crash(host, true));
                self.start_metadata_cold(self.metadata.store.clone());
            }
            Fault::PowerOffRack => self.power_off_rack(node, broker)?,
            Fault::IsolateRack => self.isolate_rack(node, broker)?,
            Fault::RelabelStorage => self.relabel(node)?,
            Fault::Isolate => self.cut(vec![on_either], self.all_but(on_either), true),
            Fault::IsolateOneWay => self.cut(vec![on_either], self.all_but(on_either), false),
            Fault::CutLink => {
                let both_ways = self.nemesis.dice.chance(0.5);
                self.cut(vec![on_broker], vec![on_node], both_ways);
            }
            Fault::CutMetadata => self.cut(vec![on_broker], vec![Host::Metadata], true),
            Fault::MaroonBroker => self.cut(vec![on_broker], self.behind_brokers(), true),
            Fault::Split => {
                let (left, right) = self.hosts().into_iter().partition(|_| self.nemesis.dice.chance(0.5));
                self.cut(left, right, true);
            }
            Fault::ResetConnection => {
                let socket = self.env.network.any_open()?;
                self.env.network.reset(&mut self.env.agenda, socket);
                // The keep-alive of a watch, which is not simulated, tells the other end in the end.
                if self.env.network.address(socket).host == Host::Metadata {
                    let delay = self.how_long();
                    self.env.agenda.after(delay, Event::Straggler(socket.peer(), Packet::Closed));
                }
            }
            Fault::MetadataOutage => {
                self.env.network.unplug(Host::Metadata);
                self.later(Act::MetadataReturns);
            }
            Fault::ElectMetadataLeader => self.elect_leader(),
            Fault::RestartMetadata => self.start_metadata_cold(self.metadata.store.clone()),
            Fault::CopyMetadata => self.rehearse(broker)?,
            Fault::RestoreMetadata if self.scenario.script.is_some() => return None,
            Fault::RestoreMetadata => self.back_up_metadata(),
            Fault::LoseMetadata => self.lose_metadata(node)?,
            Fault::SpoilDisksInTurn => self.spoil_in_turn(node)?,
            Fault::ChangeLimits => self.change_limits()?,
            Fault::ChangeTopic => self.change_topic(broker)?,
            Fault::Meddle => self.meddle(broker)?,
            Fault::DeleteTopic => self.delete_topic(broker)?,
            Fault::StrandOwner => self.strand_owner()?,
            Fault::RivalRecoveries => self.stage_rivalry()?,
            Fault::MisleadRecovery => self.mislead_recovery()?,
            Fault::JumpClock => match on_either {
                Host::Broker(_) => {
                    self.env.checker.on_leap(self.brokers[broker].clock.jump(&mut self.nemesis.dice))
                }
                _ => _ = self.storage[node].clock.jump(&mut self.nemesis.dice),
            },
        }
        Some(())
    }

    pub fn apply(&mut self, act: Act) {
        if matches!(act, Act::Strike(_) | Act::Inflict(..) | Act::Overtake(_))
            && self.env.now() >= self.nemesis.calm_at
        {
            return;
        }
        note!(self.env, "ACT {act:?}");
        match act {
            Act::Strike(victim) => self.strike(victim),
            Act::Inflict(fault, aim) => {
                if self.inflict(fault, aim).is_some() {
                    probe::reached(fault.into());
                }
            }
            Act::Overtake(claimer) => self.overtake(claimer),
            Act::CutOff(host) => self.env.network.cut(Cut { from: vec![host], to: vec![Host::Metadata] }),
            Act::Resume(host) => self.resume(host),
            Act::Mend(cut) => self.env.network.mend(&mut self.env.agenda, &cut),
            Act::Finalize => self.finalize(),
            Act::RebuildMetadata => self.rebuild_metadata(),
            Act::MetadataReturns | Act::Supervise if self.nemesis.rebuilding.saved.is_some() => {}
            Act::MetadataReturns => self.env.network.plug_in(&mut self.env.agenda, Host::Metadata),
            Act::Supervise => self.supervise(),
            Act::Sleep => self.send_to_sleep(),
            Act::BackUpMetadata => self.back_up_metadata(),
            Act::EndRehearsal => self.end_rehearsal(),
            Act::Crash(host) => self.crash(host, false),
            Act::SpeedUpDisk(node) => self.storage[node].job_micros_max = self.scenario.job_micros_max,
            Act::MakeRoom(node) => self.storage[node].disk.platter().make_room(),
            // Its disk has been replaced meanwhile.
            Act::SetState(node, StorageState::Lost) if self.nemesis.lost != Some(node) => {}
            Act::SetState(node, StorageState::Active) if self.nemesis.drained == Some(node) => {}
            Act::SetState(node, state) => {
                self.metadata.store.set_storage_state(&Host::Storage(node).name(), state);
                self.give_up_racks_if_too_few();
                self.metadata.notify(&mut self.env);
            }
        }
    }

    /// Ends every fault, as an operator would. A dead node stays dead, and is declared lost.
    pub fn heal(&mut self) {
        note!(self.env, "HEAL");
        self.metadata.flakiness = 0.0;
        self.metadata.interruptions = crate::interruptions::Interruptions::none();
        self.nemesis.unbuilt.clear();
        self.env.network.heal(&mut self.env.agenda);
        self.apply(Act::MetadataReturns);
        self.end_rehearsal();
        self.cancel_hopeless_drain();
        for node in 0..self.storage.len() {
            let state =
                if self.nemesis.lost == Some(node) { StorageState::Lost } else { StorageState::Active };
            for act in [Act::SpeedUpDisk(node), Act::MakeRoom(node), Act::SetState(node, state)] {
                self.apply(act);
            }
            self.storage[node].disk.platter().set_fuse(None);
        }
        for host in self.nodes() {
            self.resume(host);
            self.env.soon(&mut self.nemesis.dice, 100_000, Event::Start(host));
        }
    }

    fn how_long(&mut self) -> Duration {
        self.nemesis.dice.millis(5..=10_000)
    }

    fn later(&mut self, act: Act) {
        let delay = self.how_long();
        self.env.agenda.after(delay, Event::Act(act));
    }

    /// The broker that some shard's record names, more often than not.
    fn likely_owner(&mut self) -> usize {
        let shard = ShardId(self.nemesis.dice.within(0..=self.scenario.settings.shards - 1));
        match self.metadata.shard(shard).map(|record| Host::named(&record.owner.name)) {
            Some(Host::Broker(owner)) if self.nemesis.dice.chance(0.7) => owner,
            _ => self.nemesis.dice.index(self.brokers.len()),
        }
    }

    pub fn crash(&mut self, host: Host, loses_power: bool) {
        self.stop(host, loses_power);
        let delay = self.how_long();
        self.env.agenda.after(delay, Event::Start(host));
    }

    fn pause(&mut self, host: Host) {
        self.paused.entry(host).or_default();
        self.later(Act::Resume(host));
    }

    fn cut(&mut self, one: Vec<Host>, other: Vec<Host>, both_ways: bool) {
        let duration = self.how_long();
        self.cut_for(duration, one, other, both_ways);
    }

    fn cut_for(&mut self, duration: Duration, one: Vec<Host>, other: Vec<Host>, both_ways: bool) {
        let mut cuts = vec![Cut { from: one.clone(), to: other.clone() }, Cut { from: other, to: one }];
        if !both_ways {
            cuts.swap_remove(self.nemesis.dice.index(2));
        }
        for cut in cuts {
            note!(self.env, "{cut:?}");
            self.env.network.cut(cut.clone());
            self.env.agenda.after(duration, Event::Act(Act::Mend(cut)));
        }
    }

    pub fn behind_brokers(&self) -> Vec<Host> {
        (0..self.storage.len()).map(Host::Storage).chain([Host::Metadata]).collect()
    }

    fn all_but(&self, host: Host) -> Vec<Host> {
        self.hosts().into_iter().filter(|&other| other != host).collect()
    }

    fn plan_moves(&mut self, away_from: Option<usize>) {
        let mut moves = Vec::new();
        for shard in (0..self.scenario.settings.shards).map(ShardId) {
            let Some(record) = self.metadata.shard(shard) else { continue };
            // A move for the next epoch takes the shard from a claimer that is still recovering it.
            for epoch in [record.epoch, record.epoch.next()].into_iter().take(self.nemesis.dice.within(1..=2))
            {
                let targets = (0..self.brokers.len()).filter(|&broker| Some(broker) != away_from);
                let to = self.nemesis.dice.pick_from(targets).map(|broker| Host::Broker(broker).name());
                moves.extend(to.map(|to| Move { shard, epoch, to }));
            }
        }
        assert_eq!(
            self.metadata.store.request("operator", MetaRequest::PublishMoves(moves)),
            MetaReply::Done
        );
        self.metadata.notify(&mut self.env);
    }
}
