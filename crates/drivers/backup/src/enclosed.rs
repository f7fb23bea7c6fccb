//! The entries that restore points hold themselves: those of quiet shards' open generations.
//!
//! Each beat adds one piece with what all those shards have confirmed since the last. A point encloses a generation only if
//! its series has every entry that the cut names. A restore writes such a generation into the new cluster's own folder. See
//! `journal/quiet-uploads.md`.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::cut::{Cut, Enclosure};
use ledger::{Entry, Key, ShardId};
use pack::{Bucket, Error};
use probe::Bug;
use serde::{Deserialize, Serialize};

use crate::piece::{Piece, REQUESTS_AT_ONCE};

/// What one point encloses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Enclosed {
    /// The shards whose open generations it has.
    pub shards: BTreeSet<ShardId>,
    /// Lists of [`Enclosure`]s, oldest first. They have other generations' entries too.
    pieces: Vec<Piece>,
}

/// What a series has been given.
#[derive(Default)]
pub(crate) struct Collection {
    /// Each generation that the last point enclosed, with its number of entries and the first piece that has one.
    generations: BTreeMap<Key, (u64, usize)>,
    pieces: Vec<Piece>,
    /// Whether any owner encloses, which shows that all brokers know what that is.
    is_in_use: bool,
}

impl Collection {
    /// Takes a beat's enclosures, and has the new entries written by `add_piece`.
    pub fn add(
        &mut self,
        cuts: &[Cut],
        mut enclosures: Vec<Enclosure>,
        add_piece: impl FnOnce(&Vec<Enclosure>) -> Piece,
    ) -> Option<Enclosed> {
        self.is_in_use |= !enclosures.is_empty();
        let named = BTreeMap::from_iter(cuts.iter().map(|cut| (cut.key, cut.entries())));
        let earlier = std::mem::take(&mut self.generations);
        enclosures.retain_mut(|Enclosure { key, skipped, entries }| {
            let (count, first_piece) = earlier.get(key).copied().unwrap_or((0, self.pieces.len()));
            let end = *skipped + entries.len() as u64;
            let follows_on = (*skipped..=end).contains(&count) || probe::planted(Bug::EnclosureAfterAGap);
            if !follows_on || named.get(key) != Some(&end) {
                return false;
            }
            self.generations.insert(*key, (end, first_piece));
            entries.drain(..count.saturating_sub(*skipped) as usize);
            *skipped = count;
            !entries.is_empty()
        });
        if !enclosures.is_empty() {
            self.pieces.push(add_piece(&enclosures));
        }
        let first = self.generations.values().map(|&(_, first_piece)| first_piece).min()?;
        probe::reached("backup: a point encloses a quiet generation");
        let shards = self.generations.keys().map(|key| key.shard).collect();
        Some(Enclosed { shards, pieces: self.pieces[first..].to_vec() })
    }

    /// What the owners must be told before each beat, if anything.
    pub fn counts(&self) -> Option<BTreeMap<Key, u64>> {
        self.is_in_use.then(|| self.generations.iter().map(|(&key, &(count, _))| (key, count)).collect())
    }
}

impl Enclosed {
    /// The entries of each of the point's `open` generations that it encloses.
    pub async fn read(
        &self,
        bucket: &impl Bucket,
        open: impl Iterator<Item = Key>,
    ) -> Result<BTreeMap<Key, Vec<Entry>>, Error> {
        let mut all = BTreeMap::from_iter(
            open.filter(|key| self.shards.contains(&key.shard)).map(|key| (key, Vec::new())),
        );
        let mut pieces = stream::iter(0..self.pieces.len())
            .map(|index| self.pieces[index].read::<Vec<Enclosure>>(bucket))
            .buffered(REQUESTS_AT_ONCE);
        while let Some(enclosures) = pieces.try_next().await? {
            for Enclosure { key, skipped, entries } in enclosures {
                // A generation that was passed over in one beat may have been given again from its start.
                if let Some(own) = all.get_mut(&key) {
                    own.truncate(skipped as usize);
                    own.extend(entries);
                }
            }
        }
        Ok(all)
    }
}
