//! Beyond the promise. More disks are lost than it allows for, and the cluster must then stop rather
//! than mislead anyone. An operator accepts the loss, and it must go on with what is left.

use std::collections::BTreeSet;
use std::time::Duration;

use ledger::reconcile::{Answer, Question};
use ledger::{ClosedGeneration, Key, Ranges, ShardId, Versioned};
use metadata_core::{at_once, if_known, impasse, limits, seats};
use records::TopicName;
use topics::admin::{Request, Verb};

use crate::disk::Platter;
use crate::host::Host;
use crate::kafka::KafkaClients;
use crate::scenario::NAMESPACE;
use crate::storage::Storage;
use crate::trace::note;
use crate::world::World;

/// A generation that the operator has asked the nodes about.
pub struct Scrutiny {
    key: Key,
    record: Versioned<ClosedGeneration>,
}

impl World {
    /// Nothing can notice two disks that go back in time together, so these come back empty.
    pub fn lose_too_much(&mut self) {
        probe::reached("fault: more disks lost than promised");
        let (first, lost) = (self.nemesis.dice.index(self.storage.len()), self.nemesis.dice.within(2..=3));
        for nth in first..first + lost {
            let node = nth % self.storage.len();
            self.nemesis.spoiled.push(node);
            self.stop(Host::Storage(node), true);
            *self.storage[node].disk.platter() = Platter::default();
        }
        if self.nemesis.dice.chance(0.7) {
            (0..self.brokers.len()).for_each(|broker| self.stop(Host::Broker(broker), false));
        }
    }

    /// Within the promise there is nothing to accept, so a shard that asks then stays stuck, and the run fails.
    pub fn attend_to_alerts(&mut self) {
        if self.env.now() - self.nemesis.calm_at < Duration::from_secs(3) || self.nemesis.is_restoring {
            return;
        }
        self.skip_hopeless_nodes();
        self.confirm_limits();
        for pending in at_once(impasse::pending(&self.metadata.store)) {
            if self.scenario.is_doomed {
                probe::reached("operator: accepts a shard's loss");
                self.env.checker.forgive(pending.shard);
            } else if self.env.checker.has_strayed(pending.shard) {
                probe::reached("operator: gives up a history that the store has lost");
                if self.metadata.shard(pending.shard).is_some_and(|record| record.fork.is_some()) {
                    self.env.checker.on_history_given_up(pending.shard);
                }
            } else {
                continue;
            }
            note!(self.env, "the operator gives up {}", pending.gives_up);
            if pending.gives_up.contains("topics whose names are lost") {
                self.salvaged.insert(pending.shard);
            }
            self.env.checker.on_loss_accepted(pending.shard);
            at_once(impasse::accept(&self.metadata.store, pending));
        }
        if self.scenario.is_doomed || self.scenario.restores_metadata() {
            self.give_up_holes();
        }
    }

    /// Without a restore nothing is confirmed, so limits that were suspended all the same make the run fail.
    fn confirm_limits(&mut self) {
        if !self.env.checker.has_restored() {
            return;
        }
        let unconfirmed = at_once(limits::unconfirmed(&self.metadata.store));
        for (scope, (record, _)) in &unconfirmed {
            probe::reached("operator: confirms a restored limit");
            if_known(limits::confirm(&self.metadata.store, scope, record));
        }
        if unconfirmed.is_empty() {
            self.env.checker.on_limits_confirmed();
        }
    }

    /// What retention has still to delete. A topic whose name was lost may have subscriptions that no client will come
    /// back to, and those rightly keep its messages until the operator removes them. Nor has it any retention until the
    /// operator gives it one.
    pub fn untrimmed(&mut self) -> Option<String> {
        let lack = self.env.checker.first_untrimmed()?;
        let (checker, shards) = (&self.env.checker, self.scenario.settings.shards);
        let mut topics = BTreeSet::new();
        for (key, closed) in checker.closed().iter().filter(|(key, _)| self.salvaged.contains(&key.shard)) {
            for ledger in closed.ledgers.ids() {
                let mut names =
                    (0..).map(|nth| format!("persistent://{NAMESPACE}/lost-{}-{ledger}-{nth}", key.shard));
                topics.extend(names.find(|name| ShardId::of_topic(name, shards) == key.shard));
            }
        }
        let mut subscriptions = checker.subscription_names();
        subscriptions.extend(self.kafka.iter().flat_map(KafkaClients::subscriptions));
        for topic in topics.iter().map(|topic| TopicName::parse(topic).expect("the name is well formed")) {
            if self.given_retention.insert(topic.clone()) {
                self.metadata.store.set_retention(&topic.path(), self.scenario.retention);
            }
            for name in &subscriptions {
                for broker in &mut self.brokers {
                    let verb = Verb::Unsubscribe { name: name.into(), force: false };
                    broker.administer(&mut self.env, Request { topic: topic.clone(), verb }, shards);
                }
            }
        }
        Some(lack)
    }

    /// As the command does: has every named node scrub a generation, and gives up what none of them has.
    fn give_up_holes(&mut self) {
        for before in std::mem::take(&mut self.under_scrutiny) {
            let Scrutiny { key, record } = &before;
            let held = record
                .value
                .named()
                .map(|named| self.storage[Host::named(&named.node).number()].scrubbed(*key));
            let Some(held) = held.collect::<Option<Vec<_>>>() else {
                self.under_scrutiny.push(before);
                continue;
            };
            let after = ClosedGeneration {
                lost: record.value.with_unindexed(holes(&record.value, &held)),
                ..record.value.clone()
            };
            if after.lost != record.value.lost
                && self.read_closed(*key).is_some_and(|now| now.revision == record.revision)
            {
                probe::reached("operator: gives up entries that no holder has");
                note!(self.env, "the operator gives up {:?} of {key}", after.lost);
                if self.scenario.is_doomed {
                    self.env.checker.forgive(key.shard);
                    self.env.checker.unheeded.insert(key.shard);
                }
                self.env.checker.on_rewrite(*key, &after);
                at_once(seats::give_up(&self.metadata.store, key.shard, record, after.lost));
                self.metadata.notify(&mut self.env);
            }
        }
        if self.under_scrutiny.is_empty() && self.storage.iter().all(Storage::is_running) {
            // A shard that has lost no generation to a restore has nothing to give up.
            let may_have_holes =
                |key: &Key| self.scenario.is_doomed || self.env.checker.has_strayed(key.shard);
            let keys: Vec<_> = self
                .env
                .checker
                .closed()
                .keys()
                .copied()
                .filter(may_have_holes)
                .filter(|&key| {
                    self.env.checker.counts(key) && self.env.checker.closed()[&key].archived.is_none()
                })
                .collect();
            for key in keys {
                let record = self.read_closed(key).expect("the checker follows the records");
                self.storage.iter_mut().for_each(|storage| storage.scrub(&mut self.env, key));
                self.under_scrutiny.push(Scrutiny { key, record });
            }
        }
    }

    fn read_closed(&self, key: Key) -> Option<Versioned<ClosedGeneration>> {
        let Answer::Read(_, standing) = self.metadata.store.answer(&Question::Read(key)) else {
            return None;
        };
        standing.closed
    }
}

/// The entries that were given up before, and those that none of these nodes holds.
fn holes(closed: &ClosedGeneration, held: &[&Ranges]) -> Ranges {
    let mut holes = Ranges::new();
    for (ledger, extent) in closed.ledgers.iter() {
        let is_in = |ranges: &Ranges, entry| {
            ranges.get(&ledger).into_iter().flatten().any(|range| range.contains(&entry))
        };
        let is_lost =
            |&entry: &u64| is_in(&closed.lost, entry) || !held.iter().any(|held| is_in(held, entry));
        for entry in (0..extent.entries).filter(is_lost) {
            let ranges = holes.entry(ledger).or_default();
            let start = ranges.pop_if(|last| last.end == entry).map_or(entry, |last| last.start);
            ranges.push(start..entry + 1);
        }
    }
    holes
}
