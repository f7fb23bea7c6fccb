//! The checks on what changes in the metadata store, and on what is deleted.

use std::collections::BTreeMap;

use ledger::meta::{Swap, Trim};
use ledger::{ClosedGeneration, GenerationId, Key, LedgerId, NodeName, Position, Seat, ShardId};
use records::Retention;
use storage_engine::Maintenance;

use super::topic::{Ordinal, Stored, Topic};
use super::{Checker, ensure, violated};
use crate::host::Host;

impl Checker {
    pub fn closed(&self) -> &BTreeMap<Key, ClosedGeneration> {
        &self.closed
    }

    /// Whether the generation is part of the history that the metadata store now has.
    pub fn has_opened(&self, key: Key) -> bool {
        self.ledgers.has_opened(key)
    }

    /// Whether a restore has made the store forget that the node holds the generation. It must then keep its copy.
    pub fn has_forgotten_holder(&self, key: Key, node: NodeName) -> bool {
        self.histories.has_forgotten(key, node)
    }

    pub fn open_generation(&self, shard: ShardId) -> Key {
        self.ledgers.key(shard, self.ledgers.open_generation(shard))
    }

    /// A swap has applied in the metadata store.
    pub fn on_swap(&mut self, swap: &Swap) {
        let now = self.step();
        if swap.replaces.as_ref().is_some_and(|before| before.epoch != swap.record.epoch) {
            self.rivals.on_claim(swap.shard);
        }
        let Some(generation) = self.ledgers.note_swap(now, swap) else { return };
        self.note_opening(swap);
        self.unheeded.remove(&swap.shard);
        self.closed.extend(swap.closed.clone().map(|closed| (closed.key(swap.shard), closed)));
        if let Some(closed) = &swap.closed {
            self.histories.note_record(closed.key(swap.shard), closed);
        }
        if let Some(volume) = &swap.volume {
            self.on_volume(swap, volume);
        }
        let has_strayed = self.has_strayed(swap.shard);
        if !has_strayed || self.follows_given_up_history(self.ledgers.key(swap.shard, generation)) {
            for (ledger, extent) in swap.closed.iter().flat_map(|closed| closed.ledgers.iter()) {
                if has_strayed {
                    probe::reached("restore: a generation after the given-up ones is closed");
                }
                self.ledgers.check_closed((swap.shard, ledger), generation, extent);
            }
        }
        if has_strayed {
            return;
        }
        self.close_feed(swap, generation);
        for topic in self.topics.iter_mut().filter(|topic| topic.shard == swap.shard && !topic.is_forgotten) {
            let extent = swap.closed.as_ref().and_then(|closed| closed.ledgers.get(topic.ledger?));
            topic.close(now, &mut self.ledgers, generation, extent.map_or(0, |extent| extent.entries));
        }
        let successor = swap.record.open.as_ref().map(|open| open.tenure);
        if let Some(closed) = swap.closed.as_ref().filter(|closed| Some(closed.tenure) != successor) {
            self.note_recovery(swap.shard, closed);
        }
    }

    fn note_recovery(&mut self, shard: ShardId, closed: &ClosedGeneration) {
        let last = closed.ledgers.get(LedgerId::STATE).and_then(|extent| extent.entries.checked_sub(1));
        let last = last.map(|entry| Position { generation: closed.id, entry });
        let written = last.and_then(|position| self.ledgers.written((shard, LedgerId::STATE), position));
        let state_written_at = written.map_or(0, |written| written.at);
        for topic in self.topics.iter_mut().filter(|topic| topic.shard == shard) {
            topic.recover(closed, state_written_at);
        }
    }

    /// A trim has applied in the metadata store.
    pub fn on_trim(&mut self, trim: &Trim) {
        let key = self.ledgers.key(trim.shard, trim.generation);
        let counts = self.counts(key);
        let closed = self.closed.get_mut(&key).expect("a trim that writes has a record");
        let generations = closed.stands_for();
        closed.ledgers.remove(&trim.ledgers);
        if closed.ledgers.is_empty() {
            self.closed.remove(&key);
        }
        for index in (0..self.topics.len()).filter(|_| counts) {
            let topic = &self.topics[index];
            let last = topic.log.iter().rposition(|stored| generations.contains(&stored.position.generation));
            if let (Some(last), Some((shard, ledger))) = (last, topic.chain())
                && shard == trim.shard
                && trim.ledgers.contains(&ledger)
            {
                if let Err(reason) = self.expire(index, last) {
                    let name = &self.topics[index].name;
                    violated!(NeverLost, "{name}: generation {} is trimmed, but {reason}", trim.generation);
                }
                let log = self.topics[index].log.iter_mut();
                for stored in log.take_while(|stored| stored.position.generation <= *generations.end()) {
                    stored.trimmed_by = None;
                    if generations.contains(&stored.position.generation) {
                        stored.trimmed_at = stored.trimmed_at.min(self.now);
                    }
                }
            }
        }
    }

    /// A broker treats an entry as gone, so every earlier one is. So is its whole ledger, unless the limit is an age. That is
    /// decided in the state ledger, and a client can see it before the metadata store does. Fails if retention
    /// could not rightly have let them go.
    pub(super) fn expire(&mut self, index: usize, ordinal: Ordinal) -> Result<(), String> {
        let topic = &self.topics[index];
        let generation = topic.log[ordinal].position.generation;
        let has_limit =
            |policy: &Retention| policy.age_seconds.or(policy.bytes).or(policy.backlog_bytes).is_some();
        let retention = self.retention.filter(has_limit).ok_or("no retention policy lets it go")?;
        let end = if retention.age_seconds.is_some() {
            ordinal + 1
        } else if generation == self.ledgers.open_generation(topic.shard) {
            return Err("its generation is still open".into());
        } else {
            topic.log.partition_point(|stored| stored.position.generation <= generation)
        };
        let age_millis = self.wall_millis.saturating_sub(topic.log[end - 1].written_millis);
        if self.has_true_clocks && retention.age_seconds.is_some_and(|limit| age_millis < limit * 1000) {
            return Err(format!("it is only {age_millis} ms old"));
        }
        let left = self.bytes_after(&self.topics[index], generation);
        if retention.bytes.or(retention.backlog_bytes).is_some_and(|limit| left < limit) {
            return Err(format!("that would leave only {left} bytes"));
        }
        let is_touched = |ordinal, stored: &Stored| stored.chunks.first().copied().unwrap_or(ordinal) < end;
        for (ordinal, stored) in topic.log.iter().enumerate() {
            if stored.trimmed || !is_touched(ordinal, stored) {
                continue;
            }
            let begun_in = topic.log[topic.beginning_of(ordinal)].position.generation;
            for ((_, name), each) in self.subscriptions.iter().filter(|((topic, _), _)| *topic == index) {
                if each.protects(ordinal, stored) && !self.may_have_skipped(topic, Some(each), begun_in) {
                    return Err(format!("{name} has not acked {:?}", stored.position));
                }
            }
        }
        let owner = self.open_generation(topic.shard).tenure;
        let log = self.topics[index].log.iter_mut().enumerate();
        for (ordinal, stored) in
            log.filter(|(ordinal, stored)| !stored.trimmed && is_touched(*ordinal, stored))
        {
            if ordinal < end {
                stored.trimmed = true;
                if retention.backlog_bytes.is_none() {
                    stored.trimmed_at = self.now;
                    stored.trimmed_by = Some(owner);
                }
            } else {
                stored.is_message = false;
            }
        }
        Ok(())
    }

    /// The most that the topic may hold in later generations.
    pub(super) fn bytes_after(&self, topic: &Topic, generation: GenerationId) -> u64 {
        let open = self.ledgers.open_generation(topic.shard);
        // An entry of the open generation may be confirmed although no client has heard of it.
        let unclosed = (0..)
            .map_while(|entry| self.ledgers.written(topic.chain()?, Position { generation: open, entry }));
        let is_between = |stored: &&Stored| (generation.next()..open).contains(&stored.position.generation);
        let closed = topic.log.iter().filter(is_between).map(|stored| &stored.payload);
        closed.chain(unclosed.map(|written| &written.payload)).map(|payload| payload.bytes.len() as u64).sum()
    }

    /// Whether retention has rightly moved the topic's start past this entry, with no sign of it but the saved start. By true clocks a trim
    /// soon shows that. But a successor whose clock is behind keeps the rest of the ledger, and a Shared consumer shows no gap.
    /// So does a volume, if a size limit has passed only some of its generations, and so does a ledger that stays for
    /// the first chunks of a message which is within the limit, and has another between its chunks.
    pub(super) fn has_aged_unseen(&self, index: usize, ordinal: Ordinal) -> bool {
        let is_protected = |(earlier, stored): (Ordinal, &Stored)| {
            let mut subscriptions = self.subscriptions.iter();
            subscriptions.any(|((topic, _), each)| *topic == index && each.protects(earlier, stored))
        };
        let (topic, Some(retention)) = (&self.topics[index], self.retention) else { return false };
        let generation = topic.log[ordinal].position.generation;
        let is_retained = |stored: &Stored| {
            let left =
                self.bytes_after(topic, self.trimmed_along_with(topic.shard, stored.position.generation));
            !stored.trimmed && retention.bytes.is_some_and(|limit| left < limit)
        };
        let straddles = |(last, stored): (Ordinal, &Stored)| {
            stored.chunks.first().is_some_and(|&first| {
                (topic.log[first].position.generation..stored.position.generation).contains(&generation)
                    && topic.log[first..last].iter().any(|between| between.is_message)
                    && is_retained(stored)
            })
        };
        let is_passed_and_kept = (self.trimmed_along_with(topic.shard, generation) > generation
            || topic.log.iter().enumerate().any(straddles))
            && retention.bytes.is_some_and(|limit| self.bytes_after(topic, generation) >= limit);
        let has_aged = (is_passed_and_kept || (!self.has_true_clocks && retention.age_seconds.is_some()))
            && !topic.log[..=ordinal].iter().enumerate().any(is_protected)
            && self.is_before_saved_start(topic, ordinal);
        if has_aged {
            probe::reached("retention: only the state ledger shows that an entry has gone");
        }
        has_aged
    }

    /// Once all is acked, an age limit must leave no message in any record. A wrong clock could delay that.
    pub fn first_untrimmed(&self) -> Option<String> {
        self.retention?.age_seconds.filter(|_| self.has_true_clocks)?;
        let is_open = |topic: &&Topic| {
            topic
                .log
                .last()
                .is_some_and(|last| last.position.generation == self.ledgers.open_generation(topic.shard))
        };
        let has_messages = |(key, closed): &(&Key, &ClosedGeneration)| {
            let is_compacted = |ledger| {
                let mut written =
                    self.compacted.iter().filter(|(of, its)| of.shard == key.shard && *its == ledger);
                written.any(|(of, _)| {
                    of == *key || (closed.stands_for().contains(&of.generation) && self.has_opened(*of))
                })
            };
            closed.ledgers.ids().any(|ledger| ledger.is_topic() && !is_compacted(ledger))
        };
        let closed = self.closed.iter().find(has_messages).map(|(key, _)| key.to_string());
        let keeper = closed.or_else(|| Some(self.topics.iter().find(is_open)?.name.clone()))?;
        Some(format!("{keeper} keeps messages that retention should have deleted"))
    }

    /// Repair has changed a record. It may change who holds a generation, but not what is in it.
    pub fn on_rewrite(&mut self, key: Key, after: &ClosedGeneration) {
        self.histories.note_record(key, after);
        let before = self.closed.insert(key, after.clone());
        ensure!(
            before.is_some_and(|before| before.ledgers == after.ledgers),
            NeverLost,
            "repair changes the ledgers of {key}"
        );
        let holders: Vec<_> = after.seats.iter().flatten().map(|holder| &holder.node).collect();
        let has_twin = |(seat, node): (usize, &_)| holders[..seat].contains(node);
        ensure!(!holders.iter().enumerate().any(has_twin), Durable, "one node gets two seats of {key}");
    }

    /// A node may delete only what no record gives it.
    pub fn on_task(&self, seat: &Seat, task: &Maintenance) {
        let node = Host::named(&seat.node);
        let (key, kept) = match task {
            Maintenance::Drop { key, .. } => (key, &[][..]),
            Maintenance::Reclaim(key, kept) => (key, &kept[..]),
            _ => return,
        };
        if self.was_told_to_delete(seat, *key, kept) {
            return;
        }
        ensure!(
            self.ledgers.has_opened(*key),
            Durable,
            "{node} deletes from {key}, which the store has forgotten"
        );
        let is_drop = matches!(task, Maintenance::Drop { .. });
        ensure!(
            !(is_drop && self.is_cut_short(*key)),
            Durable,
            "{node} drops {key}, of which the record may count too little"
        );
        let is_needed = is_drop && self.closed.get(key).is_some_and(ClosedGeneration::is_on_disks);
        ensure!(
            !(is_needed && self.histories.has_forgotten(*key, node.name())),
            Durable,
            "{node} drops {key}, although the store has only forgotten that it is a holder"
        );
        ensure!(
            key.generation < self.ledgers.open_generation(key.shard),
            Durable,
            "{node} deletes from the open {key}"
        );
        let held =
            self.closed.get(key).filter(|closed| closed.holders().any(|holder| holder.node == node.name()));
        if let Some(ledger) =
            held.and_then(|closed| closed.ledgers.ids().find(|ledger| !kept.contains(ledger)))
        {
            violated!(Durable, "{node} deletes ledger {ledger} of {key}, which it is a holder of");
        }
    }
}
