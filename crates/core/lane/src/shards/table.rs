//! The shards that a lane owns, and which of them have work.
//!
//! Inputs only mark a shard as *touched*. A flush then does each touched shard's work once, however many inputs it
//! has had. A tick visits only the *active* shards, which have been touched since the last one or wait for something.
//! A quiet shard costs nothing until its topics' next timer.

use std::collections::BTreeSet;

use ledger::owner::Env;
use ledger::{ShardId, Time};

use super::owned::{OwnedShard, Phase};

pub struct ShardTable {
    /// Indexed by shard.
    by_id: Vec<Option<Box<OwnedShard>>>,
    touched: Vec<ShardId>,
    active: Vec<ShardId>,
    timers: BTreeSet<(Time, ShardId)>,
}

impl ShardTable {
    pub fn new(shards: u32) -> Self {
        let (touched, active, timers) = Default::default();
        Self { by_id: (0..shards).map(|_| None).collect(), touched, active, timers }
    }

    pub fn get(&self, shard: ShardId) -> Option<&OwnedShard> {
        self.by_id.get(shard.0 as usize)?.as_deref()
    }

    pub fn is_ready(&self, shard: ShardId) -> bool {
        self.get(shard).is_some_and(OwnedShard::is_ready)
    }

    pub fn iter(&self) -> impl Iterator<Item = &OwnedShard> {
        self.by_id.iter().flatten().map(|owned| &**owned)
    }

    /// They include every shard that is not [quiet](OwnedShard::is_quiet).
    pub fn active(&self) -> impl Iterator<Item = &OwnedShard> {
        self.active.iter().filter_map(|&shard| self.get(shard))
    }

    /// Ticks the active shards' logs. A flush must follow.
    pub fn tick(&mut self, env: &mut Env) {
        let mut active = std::mem::take(&mut self.active);
        active.retain(|&shard| {
            let owned = self.by_id[shard.0 as usize].as_deref_mut().expect("an active shard is owned");
            let needs_flush = owned.open_mut().is_some_and(|open| open.log.tick(env));
            if needs_flush || owned.is_touched || !owned.is_ready() || owned.deadline() < owned.timer {
                return self.touch(shard).is_some();
            }
            owned.is_active = !owned.is_quiet();
            owned.is_active
        });
        self.active = active;
    }

    /// For changes that need no flush, since this touches nothing.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut OwnedShard> {
        self.by_id.iter_mut().flatten().map(|owned| &mut **owned)
    }

    /// For changes that may leave a flush nothing to do, since this touches nothing.
    #[inline]
    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut OwnedShard> {
        self.by_id.get_mut(shard.0 as usize)?.as_deref_mut()
    }

    /// The shard, with a flush promised.
    #[inline]
    pub fn touch(&mut self, shard: ShardId) -> Option<&mut OwnedShard> {
        let owned = self.by_id.get_mut(shard.0 as usize)?.as_deref_mut()?;
        if !owned.is_touched {
            owned.is_touched = true;
            self.touched.push(shard);
            if !std::mem::replace(&mut owned.is_active, true) {
                self.active.push(shard);
            }
        }
        Some(owned)
    }

    pub fn insert(&mut self, owned: OwnedShard) {
        self.active.push(owned.id);
        let earlier =
            self.by_id[owned.id.0 as usize].replace(Box::new(OwnedShard { is_active: true, ..owned }));
        assert!(earlier.is_none(), "a shard is given up before it is claimed again");
    }

    pub fn remove(&mut self, shard: ShardId) -> OwnedShard {
        let owned = *self.by_id[shard.0 as usize].take().expect("only an owned shard is lost");
        self.timers.remove(&(owned.timer, shard));
        // If the shard were claimed again and listed twice, each flush of it would ask for another.
        self.touched.retain(|&touched| touched != shard);
        self.active.retain(|&active| active != shard);
        owned
    }

    /// The shard, if it has just gone from loading to serving.
    pub fn serve_if_loaded(&mut self, shard: ShardId) -> Option<&mut OwnedShard> {
        let slot = &mut self.by_id[shard.0 as usize];
        let mut owned = slot.take_if(|owned| owned.has_loaded())?;
        if let Phase::Loading(open) = owned.phase {
            owned.phase = Phase::Serving(open);
        }
        Some(slot.insert(owned))
    }

    pub fn touched(&self) -> &[ShardId] {
        &self.touched
    }

    /// The next shard to flush. It counts as touched until [`Self::finish_flush`].
    pub fn next_touched(&mut self) -> Option<ShardId> {
        self.touched.pop()
    }

    /// Sets the timer of a shard that has been flushed.
    pub fn finish_flush(&mut self, shard: ShardId, now: Time) -> &mut OwnedShard {
        let owned = self.by_id[shard.0 as usize].as_deref_mut().expect("a flush loses no shard");
        owned.is_touched = false;
        // A timer that turns out early costs one idle flush, which is cheaper than moving it every time.
        let deadline = owned.deadline();
        if deadline < owned.timer || owned.timer <= now {
            self.timers.remove(&(owned.timer, shard));
            owned.timer = deadline;
            if deadline != Time::NEVER {
                self.timers.insert((deadline, shard));
            }
        }
        owned
    }

    /// Touches the shards whose timers have run out.
    pub fn touch_due(&mut self, now: Time) {
        while let Some(&(_, shard)) = self.timers.first().filter(|&&(due, _)| due <= now) {
            self.timers.pop_first();
            self.touch(shard);
        }
    }

    pub fn deadline(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |&(due, _)| due)
    }

    pub fn check_invariants(&self) {
        for owned in self.iter() {
            assert_eq!(owned.is_touched, self.touched.contains(&owned.id), "a flush follows a touch");
            if let Phase::Serving(open) = &owned.phase {
                assert!(
                    owned.is_touched || owned.timer <= open.topics.deadline(),
                    "no work waits without a timer"
                );
            }
            assert_eq!(owned.is_active, self.active.contains(&owned.id), "an active shard is listed");
            assert!(owned.is_active || owned.is_quiet(), "a shard that waits for anything is ticked");
        }
        for &(due, shard) in &self.timers {
            assert_eq!(self.get(shard).map(|owned| owned.timer), Some(due), "a shard has one timer");
        }
    }
}
