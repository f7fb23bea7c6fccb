//! A coordinator: it gives out transactions' numbers, and alone decides how each ends.
//!
//! Only endings are stored. A successor therefore takes every undecided number of a reserved block for open, and does
//! not know its participants. It must not abort them at once: Flink commits after its checkpoint, and would lose the
//! messages. A commit is remembered until every participant has saved it, and for good if their list was lost. So a
//! participant that is told "unknown" may abort.
//!
//! Changes take effect in memory at once. Whoever tells of an ending must first wait until the state ledger has it.

mod block;
mod review;
mod saved;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use budget::{Account, Budget, Charge};
use ledger::{Now, ShardId, Time, WallTime};
use probe::Bug;
use smallvec::SmallVec;
use smol_str::SmolStr;

use self::block::{Block, Stage, rounded_seconds};
use crate::api::transactions::{
    Answer, Caller, Ending, Fault, Status, TransactionId, TransactionReport, first_number_at,
};
use crate::cursor::Acked;
use crate::settings::TopicTuning;
use crate::stored::CoordinatorRecord;

/// How often blocks are looked over, and participants are reminded of a commit.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Flink asks for three hours.
const TIMEOUT_MILLIS_MAX: u64 = 6 * 3_600_000;
const DEFAULT_TIMEOUT_MILLIS: u64 = 60_000;
/// What an open transaction costs, beside the names of its places.
const OPEN_BYTES: usize = 512;
/// An operator is shown this many of a transaction's topics and subscriptions.
const PLACES_MAX: usize = 32;

/// The shards that have been told that a transaction is open.
pub type Participants = SmallVec<[ShardId; 4]>;

#[derive(Debug, Default)]
pub struct Coordinator {
    /// By their first numbers.
    blocks: BTreeMap<u64, Block>,
    /// The end of the highest block that there has been.
    reserved_end: u64,
    /// The commits that some participant may not have saved.
    unsettled: Acked,

    /// The block that is in use for each subject and rounded timeout.
    in_use: BTreeMap<(SmolStr, u32), u64>,
    /// The end of this owner's blocks that are confirmed, and the callers that wait for a later one.
    confirmed_end: u64,
    early_callers: BTreeMap<Caller, u64>,
    /// An earlier owner's are here only once somebody has asked about them.
    open: BTreeMap<u64, Open>,
    deadlines: BTreeSet<(Time, u64)>,
    /// Who has yet to report each commit whose participants are all known, and when to remind them.
    owed: BTreeMap<u64, (Participants, Time)>,
    reviewed_at: Option<Time>,
    unwritten: Vec<CoordinatorRecord>,
}

#[derive(Debug)]
struct Open {
    began: WallTime,
    timeout_millis: u64,
    deadline: Time,
    participants: Participants,
    places: Vec<(SmolStr, Option<SmolStr>)>,
    charge: Charge,
}

impl Coordinator {
    /// Begins a transaction. Its number may be told only once it [is confirmed](Self::is_confirmed).
    pub fn begin(
        &mut self,
        (caller, subject): (Caller, &SmolStr),
        timeout_millis: u64,
        account: &Account,
        tuning: &TopicTuning,
        now: Now,
    ) -> Answer {
        let timeout_millis = if timeout_millis == 0 { DEFAULT_TIMEOUT_MILLIS } else { timeout_millis };
        if timeout_millis > TIMEOUT_MILLIS_MAX {
            return Err(Fault::TimeoutTooLong);
        } else if let Some(&number) = self.early_callers.get(&caller) {
            return Ok(number);
        }
        let charge = account.try_charge(OPEN_BYTES).ok_or(Fault::TooMany)?;
        let purpose = (subject.clone(), rounded_seconds(timeout_millis));
        let number = self.take_number(&purpose, now.wall).unwrap_or_else(|| {
            self.reserve(&purpose, account, tuning.transaction_block, now.wall);
            self.take_number(&purpose, now.wall).expect("a new block has numbers")
        });
        self.note_open(number, timeout_millis, charge, now);
        if !self.is_confirmed(number) {
            self.early_callers.insert(caller, number);
        }
        Ok(number)
    }

    fn take_number(&mut self, purpose: &(SmolStr, u32), now: WallTime) -> Option<u64> {
        let block = self.blocks.get_mut(self.in_use.get(purpose)?)?;
        match block.stage {
            Stage::Own { next, .. } if next < block.numbers.end => {
                block.stage = Stage::Own { next: next + 1, used_at: now };
                Some(next)
            }
            Stage::Own { .. } | Stage::Inherited(_) | Stage::Retired(_) => None,
        }
    }

    fn reserve(&mut self, purpose: &(SmolStr, u32), account: &Account, count: u64, now: WallTime) {
        let by_clock = if self.in_use.is_empty() { first_number_at(now) } else { 0 };
        let first = self.reserved_end.max(by_clock);
        let (subject, timeout_seconds) = purpose.clone();
        self.change(CoordinatorRecord::Reserved {
            numbers: first..first + count.max(1),
            subject,
            timeout_seconds,
        });
        let block = self.blocks.get_mut(&first).expect("it has just been reserved");
        block.stage = Stage::Own { next: first, used_at: now };
        block.charge = Some(account.charge(block.bytes()));
        self.in_use.insert(purpose.clone(), first);
    }

    fn note_open(&mut self, number: u64, timeout_millis: u64, charge: Charge, now: Now) {
        let deadline = now.time + Duration::from_millis(timeout_millis);
        let (participants, places) = Default::default();
        self.open
            .insert(number, Open { began: now.wall, timeout_millis, deadline, participants, places, charge });
        self.deadlines.insert((deadline, number));
    }

    pub fn reserved_end(&self) -> u64 {
        self.reserved_end
    }

    /// Whether a successor would know that this number may have been given out.
    pub fn is_confirmed(&self, number: u64) -> bool {
        number < self.confirmed_end || probe::planted(Bug::BeginInUnconfirmedBlock)
    }

    /// The state ledger has the block with this number, and so all earlier ones.
    pub fn confirm(&mut self, number: u64) {
        let end = self.block_of(number).map_or(number + 1, |block| block.numbers.end);
        if end > self.confirmed_end {
            self.confirmed_end = end;
            self.early_callers.retain(|_, number| *number >= end);
        }
    }

    fn block_of(&self, number: u64) -> Option<&Block> {
        let (_, block) = self.blocks.range(..=number).next_back()?;
        block.numbers.contains(&number).then_some(block)
    }

    /// Whether only this subject can have been given the number.
    pub fn belongs_to(&self, number: u64, subject: &str) -> bool {
        self.block_of(number).is_some_and(|block| block.subject == subject)
    }

    /// How a transaction stands, which may not be durable yet.
    pub fn status(&self, number: u64) -> Status {
        let Some(block) = self.block_of(number) else {
            return if self.unsettled.contains(number) {
                Status::Ended(Ending::Commit)
            } else {
                Status::Unknown
            };
        };
        match (block.ending_of(number), block.stage) {
            (Some(ending), _) => Status::Ended(ending),
            (None, Stage::Own { next, .. }) if number >= next => Status::Unknown,
            (None, _) => Status::Open(block.subject.clone()),
        }
    }

    /// A transaction that is open. An earlier owner's is noted first.
    fn open_mut(&mut self, number: u64, budget: &mut Budget, now: Now) -> Option<&mut Open> {
        if !self.open.contains_key(&number) {
            let block = self.block_of(number).filter(|block| block.ending_of(number).is_none())?;
            let Stage::Inherited(Some(until)) = block.stage else { return None };
            probe::reached("transactions: a coordinator goes on with an earlier owner's");
            let left = until.0.saturating_sub(now.wall.0).min(u64::from(block.timeout_seconds) * 1000);
            let charge = budget.account(block.subject.as_str()).charge(OPEN_BYTES);
            self.note_open(number, left, charge, now);
        }
        self.open.get_mut(&number)
    }

    /// Notes a participant, if the transaction is open.
    pub fn enlist(&mut self, number: u64, shard: ShardId, budget: &mut Budget, now: Now) {
        if let Some(open) =
            self.open_mut(number, budget, now).filter(|open| !open.participants.contains(&shard))
        {
            open.participants.push(shard);
        }
    }

    /// Notes topics, each perhaps with a subscription, for an operator to see.
    pub fn add_places(
        &mut self,
        number: u64,
        places: impl Iterator<Item = (SmolStr, Option<SmolStr>)>,
        budget: &mut Budget,
        now: Now,
    ) {
        let Some(open) = self.open_mut(number, budget, now) else { return };
        for place in places {
            let bytes = size_of_val(&place) + place.0.len() + place.1.as_ref().map_or(0, SmolStr::len);
            if open.places.len() < PLACES_MAX
                && !open.places.contains(&place)
                && open.charge.account().admits(bytes)
            {
                open.charge.set(open.charge.amount() + bytes);
                open.places.push(place);
            }
        }
    }

    /// Ends a transaction that is open. Returns who must be told, once that is durable.
    pub fn end(&mut self, number: u64, ending: Ending, now: Time) -> Participants {
        assert!(matches!(self.status(number), Status::Open(_)), "a transaction ends once");
        let knows_all = self.block_of(number).is_some_and(|block| matches!(block.stage, Stage::Own { .. }))
            || probe::planted(Bug::SuccessorTrustsItsList);
        let open =
            self.open.remove(&number).inspect(|open| _ = self.deadlines.remove(&(open.deadline, number)));
        let participants = open.map(|open| open.participants).unwrap_or_default();
        self.change(CoordinatorRecord::Ended(number, ending));
        if ending == Ending::Commit && knows_all {
            if participants.is_empty() || probe::planted(Bug::ForgetUnsettledCommit) {
                self.change(CoordinatorRecord::Settled(number));
            } else {
                self.owed.insert(number, (participants.clone(), now + REVIEW_INTERVAL));
            }
        }
        participants
    }

    /// A participant has saved a commit.
    pub fn note_settled(&mut self, number: u64, shard: ShardId) {
        let Some((participants, _)) = self.owed.get_mut(&number) else { return };
        participants.retain(|participant| *participant != shard);
        if participants.is_empty() {
            self.owed.remove(&number);
            self.change(CoordinatorRecord::Settled(number));
        }
    }

    /// The numbers of the open transactions that it knows of, each with when it began.
    pub fn open(&self) -> impl ExactSizeIterator<Item = (u64, WallTime)> {
        self.open.iter().map(|(&number, open)| (number, open.began))
    }

    /// A transaction as an operator sees it.
    pub fn report(&self, id: TransactionId) -> Option<TransactionReport> {
        let ending = match self.status(id.number) {
            Status::Open(_) => None,
            Status::Ended(ending) => Some(ending),
            Status::Unknown => return None,
        };
        let open = self.open.get(&id.number);
        let (began, timeout_millis, places) =
            open.map(|open| (open.began, open.timeout_millis, open.places.clone())).unwrap_or_default();
        Some(TransactionReport { id, ending, began, timeout_millis, places })
    }

    /// Panics if its indexes disagree.
    pub fn check_invariants(&self) {
        assert!(self.unwritten.is_empty(), "every change is recorded at once");
        assert_eq!(self.open.len(), self.deadlines.len(), "every open transaction times out");
        assert!(self.open.keys().all(|&number| matches!(self.status(number), Status::Open(_))));
        assert!(self.owed.keys().all(|&number| self.unsettled.contains(number)));
    }
}
