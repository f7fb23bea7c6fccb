//! What one group's offsets and holds can be, after all that has been asked and answered.
//!
//! A change takes effect once, between its request and its answer. One without an answer may do so at any later time.

use ledger::{ShardId, Time};

use crate::check::ensure;

/// A group's subscription in one partition. The later in this order, the less it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    Whole,
    From(i64),
    Missing,
}

/// What a partition's owner has said of a hold, between two times.
#[derive(Clone, Copy, Debug)]
pub struct Look {
    pub hold: Hold,
    pub backlog: u64,
    pub asked_at: Time,
    pub answered_at: Time,
}

/// A commit, or with no offset a deletion.
struct Change {
    offset: Option<i64>,
    asked_at: Time,
    /// When it was known to have taken effect.
    done_at: Time,
    is_refused: bool,
}

/// A change by its partition, and its place there.
#[derive(Clone, Copy, Debug)]
pub struct Ticket(usize, usize);

#[derive(Default)]
struct Partition {
    changes: Vec<Change>,
    looks: Vec<Look>,
    /// The last offset that was told, with the time at which that was asked for.
    told: Option<(Time, Option<i64>)>,
    has_lost: bool,
}

pub struct Offsets {
    pub group: String,
    /// The shard of its home, and whether a restore has undone a part of that one's history.
    pub home: ShardId,
    pub has_lost: bool,
    partitions: Vec<Partition>,
}

impl Partition {
    /// The changes of which any may have been the last, at some time between these.
    fn candidates(&self, from: Time, until: Time) -> impl Iterator<Item = (usize, &Change)> {
        let done = self.changes.iter().filter(|change| change.done_at < from);
        let latest = done.map(|change| change.asked_at).max().unwrap_or_default();
        let all = self.changes.iter().enumerate();
        all.filter(move |(_, it)| !it.is_refused && it.done_at >= latest && it.asked_at <= until)
    }

    fn possible(&self, look: &Look) -> Vec<Option<i64>> {
        self.candidates(look.asked_at, look.answered_at).map(|(_, change)| change.offset).collect()
    }
}

impl Offsets {
    pub fn new(group: String, home: ShardId, partitions: usize) -> Self {
        let none = || Change { offset: None, asked_at: Time(0), done_at: Time(0), is_refused: false };
        let partition = |_| Partition { changes: vec![none()], ..Partition::default() };
        Self { group, home, has_lost: false, partitions: (0..partitions).map(partition).collect() }
    }

    /// A restore has undone a part of the history of this partition's shard, with the holds and the topic's identity.
    pub fn on_lost(&mut self, partition: usize) {
        self.partitions[partition].has_lost = true;
    }

    pub fn is_judged(&self, partition: usize) -> bool {
        !self.has_lost && !self.partitions[partition].has_lost
    }

    pub fn on_asked(&mut self, partition: usize, offset: Option<i64>, now: Time) -> Ticket {
        let changes = &mut self.partitions[partition].changes;
        changes.push(Change { offset, asked_at: now, done_at: Time::NEVER, is_refused: false });
        Ticket(partition, changes.len() - 1)
    }

    /// Takes what [`Line::react`](super::line::Line::react) has made of a change's answer. A code that the client would
    /// try again at leaves it in doubt.
    pub fn on_answered<C>(
        &mut self,
        Ticket(partition, place): Ticket,
        outcome: &Result<(), Option<C>>,
        now: Time,
    ) {
        let change = &mut self.partitions[partition].changes[place];
        match outcome {
            Ok(()) => change.done_at = change.done_at.min(now),
            Err(None) => {}
            Err(Some(_)) => change.is_refused = true,
        }
    }

    /// The offsets that the group may have had in a partition, at some time between these.
    pub fn possible(&self, partition: usize, from: Time, until: Time) -> Vec<Option<i64>> {
        self.partitions[partition].candidates(from, until).map(|(_, change)| change.offset).collect()
    }

    pub fn on_told(&mut self, index: usize, told: Option<i64>, asked_at: Time, now: Time) {
        let is_judged = self.is_judged(index);
        let partition = &mut self.partitions[index];
        partition.told = partition.told.max(Some((asked_at, told)));
        if !is_judged {
            return;
        }
        let (causes, others): (Vec<_>, Vec<_>) =
            partition.candidates(asked_at, now).partition(|(_, change)| change.offset == told);
        let others = Vec::from_iter(others.iter().map(|(_, change)| change.offset));
        ensure!(
            !causes.is_empty(),
            Redelivery,
            "{} has one of {others:?} in {index}, and is told {told:?}",
            self.group
        );
        let since = causes.iter().map(|(_, change)| change.done_at).max().expect("there is one");
        if let [(only, _)] = causes[..] {
            partition.changes[only].done_at = since.min(now);
        }
        // It has been the offset all the time since, which settles the doubts that excused a hold meanwhile.
        for (other, partition) in self.partitions.iter().enumerate() {
            let looks = partition.looks.iter().rev().take_while(|look| look.answered_at > since);
            for look in looks.filter(|look| look.asked_at > since && look.answered_at < asked_at) {
                self.check_hold(other, look, index, &[told]);
            }
        }
    }

    pub fn on_look(&mut self, index: usize, look: Look) {
        for (other, partition) in self.partitions.iter().enumerate() {
            self.check_hold(index, &look, other, &partition.possible(&look));
        }
        self.partitions[index].looks.push(look);
    }

    /// A hold never passes its own partition's offset, and is there while the group has an offset in any partition.
    fn check_hold(&self, held: usize, look: &Look, committed: usize, possible: &[Option<i64>]) {
        let allows = |offset: &Option<i64>| match *offset {
            None => true,
            Some(offset) if held == committed => look.hold <= Hold::From(offset),
            Some(_) => look.hold != Hold::Missing,
        };
        ensure!(
            possible.iter().any(allows) || !self.is_judged(held) || !self.is_judged(committed),
            NeverLost,
            "{} has one of {possible:?} in {committed}, and yet {look:?} in {held}",
            self.group
        );
    }

    /// Since when the whole topic has certainly been held, and the highest offset that this partition may have released.
    pub fn holds_since(&self, partition: usize) -> Option<(Time, i64)> {
        let changes = || self.partitions.iter().flat_map(|it| &it.changes).filter(|it| !it.is_refused);
        let deleted_at = changes().filter(|it| it.offset.is_none()).map(|it| it.done_at).max()?;
        let since = changes().filter(|it| it.asked_at > deleted_at).map(|it| it.done_at).min()?;
        let own = self.partitions[partition].changes.iter().filter(|it| !it.is_refused);
        let released = own.filter_map(|it| it.offset).max().unwrap_or(0);
        (since != Time::NEVER && !self.has_lost).then_some((since, released))
    }

    pub fn last_told(&self, partition: usize) -> Option<i64> {
        self.partitions[partition].told?.1
    }

    pub fn look_since(&self, partition: usize, since: Time) -> Option<&Look> {
        self.partitions[partition].looks.last().filter(|look| look.asked_at > since)
    }

    /// A hold that has not been seen to equal its offset since this time. Unless that offset `is_told`, any will do that the
    /// group may have.
    pub fn first_unequal(&self, since: Time, is_told: bool) -> Option<String> {
        (0..self.partitions.len()).filter(|&index| self.is_judged(index)).find_map(|index| {
            let Some(look) = self.look_since(index, since) else {
                return Some(format!("the hold of {} in {index} cannot be inspected", self.group));
            };
            let offsets_in = |partition: &Partition| match is_told {
                true => Vec::from_iter(partition.told.filter(|&(at, _)| at > since).map(|(_, told)| told)),
                false => partition.possible(look),
            };
            let offsets = Vec::from_iter(self.partitions.iter().map(offsets_in));
            let mut all = self.partitions.iter().zip(&offsets);
            let is_equal = match look.hold {
                Hold::From(offset) => offsets[index].contains(&Some(offset)),
                Hold::Whole => {
                    offsets[index].contains(&None)
                        && all.any(|(it, offsets)| it.has_lost || offsets.iter().any(Option::is_some))
                }
                Hold::Missing => all.all(|(it, offsets)| it.has_lost || offsets.contains(&None)),
            };
            (!is_equal).then(|| {
                format!("{} has {:?} in {index}, and the offsets {offsets:?}", self.group, look.hold)
            })
        })
    }
}
