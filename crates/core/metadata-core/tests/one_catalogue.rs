//! A small simulation of the catalogue through restores. Clients and storage nodes run the shipping code, a transaction at
//! a time in a seeded order, while the store restarts, goes back to any backup, and nodes die halfway through anything.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use ledger::catalogue_copy::{Catalogue, Version};
use ledger::reconcile::Question;
use ledger::roll_call::{Notes, Signature};
use ledger::{
    ClusterId, ClusterSettings, DiskId, Holder, Incarnation, NodeName, Presence, Revision, Standing,
    StorageRecord, StorageState,
};
use metadata_core::freeze::CatalogueFreeze;
use metadata_core::kv::{Op, Outcome, Store, Txn};
use metadata_core::reinstate::{self, Held};
use metadata_core::{Error, MemoryStore, at_once, copy, if_known, key, roll_call, seats};
use probe::Bug;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const NODES: usize = 3;
const CLIENTS: usize = 2;
/// Each client has so many records of its own.
const RECORDS: usize = 3;
const STEPS: usize = 3000;
const CALM_STEPS: usize = 1000;
const SEEDS: u64 = 200;

/// A store, with the catalogue that it had at each revision. etcd remembers that too.
#[derive(Clone)]
struct Etcd {
    store: MemoryStore,
    history: BTreeMap<Revision, Catalogue>,
}

#[derive(Default)]
struct Disk {
    notes: Notes,
    copy: Option<(Version, Catalogue)>,
}

struct World {
    dice: RefCell<StdRng>,
    etcd: RefCell<Etcd>,
    disks: [RefCell<Disk>; NODES],
    answers: Cell<usize>,
    wrong_answer: RefCell<Option<String>>,
}

/// One process's connection. As a real one, it fails for good once the store is behind what it has seen.
struct Connection<'a>(&'a World, Cell<Revision>);

impl Store for Connection<'_> {
    async fn transact(&self, mut txn: Txn) -> Result<Outcome, Error> {
        // A large catalogue is reinstated in many transactions, so this one is too.
        let is_reinstating = txn.guards.iter().any(|(key, _)| key == key::CATALOGUE_ORIGIN)
            && txn
                .then
                .iter()
                .all(|op| matches!(op, Op::Put { key, .. } | Op::Delete(key) if copy::is_kept(key)));
        while is_reinstating && txn.then.len() > 1 {
            let then = vec![txn.then.remove(0)];
            self.0.apply(Txn { then, ..txn.clone() }, &self.1)?;
            let_others_run().await;
        }
        // A snapshot has dozens of pages, and must mostly end before the next fault.
        if matches!(txn.then[..], [Op::Page { .. }]) && self.0.below(16) > 0 {
            return self.0.apply(txn, &self.1);
        }
        let_others_run().await;
        let outcome = self.0.apply(txn, &self.1);
        let_others_run().await;
        outcome
    }
}

async fn let_others_run() {
    let mut has_waited = false;
    poll_fn(|context| {
        context.waker().wake_by_ref();
        if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

fn name(node: usize) -> NodeName {
    format!("storage-{node}").into()
}

impl World {
    fn new(seed: u64) -> Self {
        let store = MemoryStore::new(ClusterSettings {
            id: ClusterId(1),
            shards: 1,
            replication: Default::default(),
        });
        let signed = at_once(roll_call::version(&store)).roll_call;
        for node in 0..NODES {
            let record = StorageRecord {
                address: "".into(),
                http_port: 0,
                disk: DiskId(1),
                incarnation: Incarnation(1),
                rack: None,
                state: StorageState::Active,
                pledge: Default::default(),
                standing: Standing {
                    signed,
                    joined_with: Some(DiskId(1)),
                    is_member: true,
                    ..Standing::default()
                },
            };
            store.register_storage(&name(node), record);
        }
        let disk = |_| Disk { notes: Notes { signed, ..Notes::default() }, copy: None }.into();
        Self {
            dice: StdRng::seed_from_u64(seed).into(),
            etcd: Etcd { store, history: BTreeMap::new() }.into(),
            disks: std::array::from_fn(disk),
            answers: Cell::new(0),
            wrong_answer: RefCell::default(),
        }
    }

    fn below(&self, bound: usize) -> usize {
        self.dice.borrow_mut().random_range(0..bound)
    }

    fn random(&self) -> u32 {
        self.dice.borrow_mut().random()
    }

    fn apply(&self, txn: Txn, seen: &Cell<Revision>) -> Result<Outcome, Error> {
        let Etcd { store, history } = &mut *self.etcd.borrow_mut();
        if store.revision() < seen.get() {
            seen.set(Revision(u64::MAX));
            return Err(Error::Unknown("it has gone backwards".into()));
        }
        let is_change = txn.then.iter().any(|op| matches!(op, Op::Put { key, .. } if copy::is_kept(key)));
        let outcome = at_once(store.transact(txn));
        if is_change {
            history.insert(outcome.revision, at_once(copy::read_whole(store)));
        }
        seen.set(outcome.revision);
        Ok(outcome)
    }

    /// What the keeper of the catalogue and the reconciler do together.
    async fn attend(&self, node: usize) -> Result<(), Error> {
        let (store, disk, me) = (Connection(self, Cell::default()), &self.disks[node], name(node));
        self.etcd
            .borrow()
            .store
            .set_presence(&me, Some(Presence { incarnation: Incarnation(1), free_bytes: 1 << 30 }));
        let roll = roll_call::read(&store).await?;
        let copy = disk.borrow().copy.clone();
        if roll.call.is_over {
            let now = &self.etcd.borrow().store;
            if let Some(version) =
                if_known(roll_call::version(now)).filter(|now| now.roll_call == roll.call.id)
            {
                disk.borrow_mut().copy = Some((version, at_once(copy::read_whole(now))));
            }
        } else if let Some((Version { roll_call, .. }, records)) = &copy {
            let is_contradicted = reinstate::last_change(records).is_some_and(|(key, write)| {
                self.etcd.borrow().history.get(&write.revision).and_then(|then| then.get(key)) != Some(write)
            });
            let held = Held { node: &me, roll_call: *roll_call, records, is_contradicted };
            reinstate::meet(&store, roll.call.id, held, self.random()).await?;
        }
        let_others_run().await;
        disk.borrow_mut().notes.take(&me, &roll);
        let (signer, notes) = (Holder { node: me, disk: DiskId(1) }, disk.borrow().notes.clone());
        let signature = Signature { signer, notes, is_saved: true, random: self.random() };
        seats::answer(&store, &Question::Sign(signature.into(), Vec::new())).await.map(drop)
    }

    /// Reads and changes its records until a request fails. `possible` is what each may hold.
    async fn use_catalogue(&self, client: usize, possible: &mut [Vec<Option<u32>>]) -> Result<(), Error> {
        let (store, freeze) = (Connection(self, Cell::default()), CatalogueFreeze::default());
        let pause = || std::future::ready(self.below(8) > 0);
        loop {
            let record = self.below(RECORDS);
            let key = key::topic(&format!("a/b/{client}-{record}"));
            if self.below(2) == 0 {
                let read = freeze.transact(&store, Txn::of([Op::Get(key.clone())]), pause).await?;
                let found = read.reads[0].first().map(|item| item.decode::<u32>().unwrap());
                if !possible[record].contains(&found) {
                    self.wrong_answer
                        .replace(Some(format!("{key} is {found:?}, and not {:?}", possible[record])));
                }
                self.answers.update(|count| count + 1);
                continue;
            }
            let value = (self.below(3) > 0).then(|| self.random());
            let mut txn = Txn::of([value.map_or(Op::Delete(key.clone()), |value| Op::put(key, &value))]);
            copy::make_noticeable(&mut txn);
            possible[record].push(value);
            let call = roll_call::version(&store).await?.roll_call;
            let revision = freeze.transact(&store, txn, pause).await?.revision;
            self.answers.update(|count| count + 1);
            for _ in 0..self.below(30) {
                let_others_run().await;
            }
            let has_it = |(copied, _): &(Version, _)| copied.roll_call == call && copied.revision >= revision;
            if self.disks.iter().filter(|disk| disk.borrow().copy.as_ref().is_some_and(has_it)).count() >= 2 {
                possible[record] = vec![value];
            }
        }
    }

    fn start(&self, process: usize) -> Option<Pin<Box<dyn Future<Output = ()> + '_>>> {
        Some(Box::pin(async move {
            let mut possible = vec![vec![None]; RECORDS];
            loop {
                _ = match process {
                    ..NODES => self.attend(process).await,
                    _ => self.use_catalogue(process, &mut possible).await,
                };
            }
        }))
    }
}

/// Returns what has gone wrong.
fn run(seed: u64) -> Option<String> {
    let world = World::new(seed);
    let mut processes: Vec<_> = (0..NODES + CLIENTS).map(|process| world.start(process)).collect();
    let (mut backups, mut is_cold) = (vec![world.etcd.borrow().clone()], false);
    for step in 0..STEPS + CALM_STEPS {
        let (process, is_calm) = (world.below(processes.len()), step >= STEPS);
        if step == STEPS + CALM_STEPS * 3 / 4 {
            world.answers.set(0);
        }
        match world.below(600) {
            0..12 => backups.push(world.etcd.borrow().clone()),
            start @ 12..16 if !is_calm => {
                if start > 12 {
                    let age = world.below(if start == 13 { backups.len() } else { 1 });
                    backups.push(world.etcd.replace(backups[backups.len() - 1 - age].clone()));
                }
                world.etcd.borrow().store.raise_term();
                is_cold = true;
            }
            16..34 if process < NODES && !is_calm => {
                processes[process] = None;
                world.etcd.borrow().store.set_presence(&name(process), None);
            }
            34..100 if is_cold => {
                at_once(roll_call::begin(
                    &world.etcd.borrow().store,
                    world.random(),
                    0,
                    false,
                    Default::default(),
                ));
                is_cold = false;
            }
            _ => match &mut processes[process] {
                Some(running) => _ = running.as_mut().poll(&mut Context::from_waker(Waker::noop())),
                None if is_calm || world.below(20) == 0 => processes[process] = world.start(process),
                None => {}
            },
        }
    }
    world.wrong_answer.take().or((world.answers.get() == 0).then(|| "the catalogue stays closed".into()))
}

#[test]
fn no_restore_undoes_a_confirmed_change_or_shows_an_older_record() {
    for seed in 0..SEEDS {
        assert_eq!(run(seed), None, "seed {seed}");
    }
}

#[test]
fn the_catalogue_needs_each_of_its_rules() {
    for bug in [Bug::CopyRestoredStore, Bug::CatalogueDuringRollCall, Bug::ReinstateWithoutDeletions] {
        probe::plant(Some(bug));
        assert!((0..SEEDS).any(|seed| run(seed).is_some()), "{bug} escaped");
    }
    probe::plant(None);
}
