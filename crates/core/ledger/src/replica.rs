//! Which appends a storage node takes.
//!
//! Once a generation is fenced, no append to it or to an earlier one is ever taken again. The fences
//! live only in memory, and that is enough: every append names an incarnation, so a restart that
//! forgets them also refuses every generation that was opened before it.
//!
//! Signing a [roll call](crate::roll_call) is a fence too. The node has then shown the metadata store every generation
//! that it knows, so it must not begin one that was opened earlier, which the store may have forgotten.

use probe::Bug;
use rustc_hash::FxHashMap;

use crate::protocol::Refusal;
use crate::roll_call::{Notes, Roll};
use crate::{GenerationId, Incarnation, Key, NodeName, RollCallId, ShardId};

/// Bounds the table of admissions, whatever shard a request names.
const ADMITTED_MAX: usize = 1 << 14;

/// A storage node's fences and watermarks, for all shards, and its notes of the last roll call.
///
/// Its *watermark* for a shard is the newest generation that it has heard of, which it keeps on disk even after the
/// data is deleted. It has nothing to do with Kafka's high watermark, which is our confirmed end.
#[derive(Debug)]
pub struct Replica {
    incarnation: Incarnation,
    shards: FxHashMap<ShardId, Generations>,
    /// By shard, the last generation that was admitted and the answer, until anything else is heard of the shard. Every
    /// append looks here first, because this table is small enough to stay in the cache.
    admitted: Vec<(Key, u64)>,
    notes: Notes,
    changes: u64,
}

/// Kept for as long as the process lives, so a fence outlives the data that it guards.
#[derive(Clone, Copy, Debug, Default)]
struct Generations {
    fenced: GenerationId,
    /// The newest generation that the node has heard of, in any way.
    watermark: Option<Key>,
    /// The value of [`Replica::changes`] just after the watermark last rose.
    raised_at: u64,
    /// The first generation to which this incarnation took an append.
    first_served: Option<GenerationId>,
    /// The newest such generation.
    last_served: Option<Key>,
}

impl Replica {
    /// Nothing is fenced yet. Only appends for `incarnation` will be taken.
    pub fn new(incarnation: Incarnation, notes: Notes) -> Self {
        Self { incarnation, shards: FxHashMap::default(), admitted: Vec::new(), notes, changes: 0 }
    }

    /// Decides on an append that was meant for `incarnation`. Returns how many [changes](Self::changes) must be saved
    /// for the shard's watermark to be on the disk.
    #[inline]
    pub fn admit(
        &mut self,
        incarnation: Incarnation,
        key: Key,
        roll_call: Option<RollCallId>,
    ) -> Result<u64, Refusal> {
        let index = key.shard.0 as usize;
        if let Some(&(admitted, changes @ 1..)) = self.admitted.get(index)
            && admitted == key
            && incarnation == self.incarnation
        {
            return Ok(changes);
        }
        let changes = self.decide(incarnation, key, roll_call)?;
        if index < ADMITTED_MAX && self.shards[&key.shard].last_served == Some(key) {
            self.admitted.resize(self.admitted.len().max(index + 1), Default::default());
            self.admitted[index] = (key, changes);
        }
        Ok(changes)
    }

    fn forget_admission(&mut self, shard: ShardId) {
        if let Some(admitted) = self.admitted.get_mut(shard.0 as usize) {
            *admitted = Default::default();
        }
    }

    fn decide(
        &mut self,
        incarnation: Incarnation,
        key: Key,
        roll_call: Option<RollCallId>,
    ) -> Result<u64, Refusal> {
        let generations = self.shards.entry(key.shard).or_default();
        if key.generation <= generations.fenced {
            probe::reached("replica: append after a fence");
            return Err(Refusal::Fenced);
        }
        if incarnation != self.incarnation && !probe::planted(Bug::RestartDoesNotFence) {
            probe::reached("replica: append for an earlier incarnation");
            return Err(Refusal::WrongIncarnation);
        }
        if generations.last_served != Some(key) {
            let is_lax = probe::planted(Bug::SigningDoesNotFence) || probe::planted(Bug::RestartDoesNotFence);
            if roll_call != Some(self.notes.signed) && !is_lax {
                probe::reached("replica: new generation under another roll call");
                return Err(Refusal::OtherRollCall);
            }
            generations.first_served.get_or_insert(key.generation);
            generations.last_served = generations.last_served.max(Some(key));
            generations.raise(key, &mut self.changes);
        }
        Ok(generations.raised_at)
    }

    /// Whether the generation is known to have been opened after this process started.
    pub fn postdates_start(&self, shard: ShardId, generation: GenerationId) -> bool {
        let first_served = self.shards.get(&shard).and_then(|generations| generations.first_served);
        first_served.is_some_and(|first| first <= generation)
    }

    /// Whether a fence or a restart has ended this node's seat in a generation, which was given to `incarnation`.
    pub fn is_unseated(&self, shard: ShardId, generation: GenerationId, incarnation: Incarnation) -> bool {
        incarnation != self.incarnation || self.shards.get(&shard).is_some_and(|it| generation <= it.fenced)
    }

    /// Refuses appends to this generation and the earlier ones. Returns the shard's watermark.
    pub fn fence(&mut self, key: Key) -> Key {
        self.forget_admission(key.shard);
        let generations = self.shards.entry(key.shard).or_default();
        generations.fenced = generations.fenced.max(key.generation);
        generations.raise(key, &mut self.changes);
        generations.watermark.unwrap_or(key)
    }

    /// Notes that a generation has been opened.
    pub fn observe(&mut self, key: Key) {
        self.forget_admission(key.shard);
        self.shards.entry(key.shard).or_default().raise(key, &mut self.changes);
    }

    /// Takes note of a roll, as far as the rules of roll calls allow.
    pub fn take_roll(&mut self, me: &NodeName, roll: &Roll) {
        let before = self.notes.clone();
        for &key in self.notes.take(me, roll) {
            self.observe(key);
        }
        self.changes += u64::from(self.notes != before);
    }

    /// What it knows of roll calls.
    pub fn notes(&self) -> &Notes {
        &self.notes
    }

    /// The number of the shard's watermark; zero if it has none.
    pub fn newest(&self, shard: ShardId) -> GenerationId {
        let watermark = self.shards.get(&shard).and_then(|generations| generations.watermark);
        watermark.map(|key| key.generation).unwrap_or_default()
    }

    /// Every shard's watermark, sorted.
    pub fn watermarks(&self) -> Vec<Key> {
        let mut keys: Vec<_> = self.shards.values().filter_map(|generations| generations.watermark).collect();
        keys.sort_unstable();
        keys
    }

    /// How many times a watermark has risen or the notes have changed, which tells the node when to save them.
    pub fn changes(&self) -> u64 {
        self.changes
    }
}

impl Generations {
    fn raise(&mut self, key: Key, changes: &mut u64) {
        if key.generation > self.watermark.map(|known| known.generation).unwrap_or_default() {
            *changes += 1;
            self.watermark = Some(key);
            self.raised_at = *changes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: Incarnation = Incarnation(7);
    const SHARD: ShardId = ShardId(1);

    #[test]
    fn a_fence_or_a_restart_ends_a_seat_and_a_roll_does_not() {
        let mut replica = Replica::new(ME, Notes::default());
        replica.fence(key(SHARD, 4));
        replica.observe(key(SHARD, 6));
        assert!(replica.is_unseated(SHARD, GenerationId(4), ME));
        assert!(!replica.is_unseated(SHARD, GenerationId(5), ME));
        assert!(!replica.is_unseated(ShardId(2), GenerationId(4), ME));
        assert!(replica.is_unseated(SHARD, GenerationId(5), Incarnation(6)));
    }

    fn key(shard: ShardId, generation: u64) -> Key {
        Key { shard, generation: GenerationId(generation), tenure: crate::Tenure(1) }
    }

    fn roll(id: u64) -> Roll {
        let mut roll = Roll::default();
        roll.call.id = RollCallId(id);
        roll
    }

    fn signer_of(id: u64) -> Replica {
        Replica::new(ME, Notes { signed: RollCallId(id), ..Notes::default() })
    }

    fn append(replica: &mut Replica, key: Key, roll_call: u64) -> Result<(), Refusal> {
        replica.admit(ME, key, Some(RollCallId(roll_call))).map(drop)
    }

    #[test]
    fn a_fence_covers_earlier_generations_of_its_own_shard_only() {
        let mut replica = signer_of(1);
        replica.fence(key(SHARD, 3));
        replica.fence(key(SHARD, 1));
        assert_eq!(append(&mut replica, key(SHARD, 2), 1), Err(Refusal::Fenced));
        assert_eq!(append(&mut replica, key(SHARD, 3), 1), Err(Refusal::Fenced));
        assert_eq!(append(&mut replica, key(SHARD, 4), 1), Ok(()));
        assert_eq!(append(&mut replica, key(ShardId(2), 1), 1), Ok(()));
    }

    #[test]
    fn after_signing_only_the_generation_under_way_goes_on_under_the_old_roll_call() {
        let mut replica = signer_of(1);
        append(&mut replica, key(SHARD, 5), 1).unwrap();
        assert_eq!(append(&mut replica, key(SHARD, 6), 2), Err(Refusal::OtherRollCall));
        replica.take_roll(&"me".into(), &roll(2));
        assert_eq!(append(&mut replica, key(SHARD, 5), 1), Ok(()));
        assert_eq!(append(&mut replica, key(SHARD, 6), 1), Err(Refusal::OtherRollCall));
        assert_eq!(replica.admit(ME, key(SHARD, 6), None), Err(Refusal::OtherRollCall));
        assert_eq!(replica.watermarks(), [key(SHARD, 5)]);
        assert_eq!(append(&mut replica, key(SHARD, 6), 2), Ok(()));
    }
}
