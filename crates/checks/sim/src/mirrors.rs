//! Each broker's mirror of the schemas, which follows the store late or not at all, and the answers that wait for it.
//!
//! As in a real broker, a client's schema is admitted only once the storage nodes have saved the version, and once the
//! broker's own mirror has it.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{Incarnation, Revision, RollCallId, Time};
use metadata_core::catalogue::mirror::{EverSaved, Mirror};
use metadata_core::kv::Store;
use metadata_core::{MemoryStore, at_once, copy, if_known, key, roll_call};

use crate::dice::Dice;
use crate::env::Event;
use crate::host::Host;
use crate::metadata::{Answer, Finding, is_in_touch};
use crate::trace::note;
use crate::world::World;

/// How long an admission waits before its lane is told that it has no answer.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Mirrors {
    dice: Dice,
    /// By the number of their broker.
    followers: BTreeMap<usize, Follower>,
    held: Vec<Held>,
}

struct Follower {
    incarnation: Incarnation,
    /// With the roll call under which it was loaded.
    mirror: Option<(RollCallId, Mirror)>,
    /// How far it has heard that the catalogue is saved.
    saved: Revision,
    ever_saved: EverSaved,
    /// The state of the store that it has last seen.
    seen: Option<(u64, Revision)>,
    is_due: bool,
}

struct Held {
    answer: Answer,
    rests_on: (RollCallId, Revision),
    until: Time,
}

impl Mirrors {
    pub fn new(dice: Dice) -> Self {
        Self { dice, followers: BTreeMap::new(), held: Vec::new() }
    }

    /// Every running broker's mirror, with the revision up to which it may answer.
    pub fn all(&self) -> impl Iterator<Item = (Incarnation, &Mirror, Revision)> {
        self.followers
            .values()
            .filter_map(|it| Some((it.incarnation, &it.mirror.as_ref()?.1, it.ever_saved.revision())))
    }

    /// Keeps back the answer to an admission that `store` has just given.
    pub fn hold(&mut self, answer: Answer, store: &MemoryStore, now: Time) {
        let prefixes = [key::FEEDS, key::SCHEMA_INDEXES, key::SCHEMAS];
        let records = prefixes.into_iter().flat_map(|prefix| at_once(store.list(prefix.into())));
        let revision = records.map(|item| item.revision).max().unwrap_or_default();
        let call = if_known(roll_call::version(store)).unwrap_or_default().roll_call;
        self.held.push(Held { answer, rests_on: (call, revision), until: now + PATIENCE });
    }
}

impl World {
    /// Call it after every event.
    pub fn tend_mirrors(&mut self) {
        let Some(mirrors) = &mut self.metadata.mirrors else { return };
        let state = (self.metadata.stores_replaced, self.metadata.store.revision());
        for (number, broker) in self.brokers.iter().enumerate() {
            let Some(incarnation) = broker.process().map(|process| process.incarnation) else {
                mirrors.followers.remove(&number);
                continue;
            };
            if mirrors.followers.get(&number).is_none_or(|it| it.incarnation != incarnation) {
                let (saved, seen) = (Revision::ABSENT, None);
                mirrors.followers.insert(
                    number,
                    Follower {
                        incarnation,
                        mirror: None,
                        saved,
                        ever_saved: EverSaved::default(),
                        seen,
                        is_due: false,
                    },
                );
            }
            let follower = mirrors.followers.get_mut(&number).expect("it was just put there");
            if follower.seen != Some(state) && !std::mem::replace(&mut follower.is_due, true) {
                let is_slow = mirrors.dice.chance(0.2) || !is_in_touch(&self.env, broker.host);
                let delay =
                    if is_slow { mirrors.dice.millis(20..=400) } else { mirrors.dice.micros(50..=2_000) };
                self.env.agenda.after(delay, Event::Mirror(number));
            }
        }
        self.release_admissions();
    }

    fn release_admissions(&mut self) {
        let Some(Mirrors { followers, held, dice }) = &mut self.metadata.mirrors else { return };
        let is_safe = |Held { answer, rests_on: (call, revision), .. }: &Held| {
            followers.get(&answer.caller.address.host.number()).is_some_and(|follower| {
                let has_heard = |(under, mirror): &(_, Mirror)| under == call && mirror.has_heard(*revision);
                follower.saved >= *revision && follower.mirror.as_ref().is_some_and(has_heard)
            })
        };
        let now = self.env.now();
        for mut held in held.extract_if(.., |held| is_safe(held) || held.until <= now) {
            if let (false, Finding::Catalogue(_, answer)) = (is_safe(&held), &mut held.answer.finding) {
                probe::reached("schemas: an admission has waited in vain for the copies or the mirror");
                *answer = None;
            }
            self.env.agenda.after(dice.micros(10..=200), Event::Answer(Box::new(held.answer)));
        }
    }

    /// A broker's watch catches up with the store, if it reaches that.
    pub fn advance_mirror(&mut self, broker: usize) {
        let (host, store) = (Host::Broker(broker), &self.metadata.store);
        let followers = &mut self.metadata.mirrors.as_mut().expect("this run has schemas").followers;
        let Some(follower) = followers.get_mut(&broker) else { return };
        follower.is_due = false;
        // A real broker ends when it meets a store that has been rebuilt or has gone backwards.
        let is_outdated = self.env.checker.predates_rebuild(follower.incarnation)
            || self.env.checker.predates_restore(follower.incarnation);
        let roll = if_known(roll_call::read(store)).filter(|roll| roll.call.is_over);
        let Some(roll) = roll.filter(|_| is_in_touch(&self.env, host) && !is_outdated) else { return };
        match &mut follower.mirror {
            Some((under, mirror)) if *under == roll.call.id => {
                mirror.advance(store.revision(), &store.events_after(mirror.position()));
            }
            other => *other = Some((roll.call.id, at_once(Mirror::load(store, store.revision())))),
        }
        follower.saved = match self.scenario.copies_catalogue() {
            true => at_once(copy::saved(store, self.scenario.settings.replication)),
            false => store.revision(),
        };
        follower.ever_saved.note(follower.saved);
        follower.seen = Some((self.metadata.stores_replaced, store.revision()));
        note!(
            self.env,
            "{host} mirrors the schemas up to {}, saved up to {}",
            store.revision(),
            follower.saved
        );
    }
}
