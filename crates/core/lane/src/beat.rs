//! A *beat*: the two steps by which all lanes [cut](ledger::cut) their shards for one restore point.
//!
//! Every lane first *holds*: it puts off opening the letters to its shards, and saving their acks. Once all hold, each cuts
//! and at once goes on.
//!
//! So whatever a cut has learnt from a letter, or from a client's commit or ack, was confirmed before any shard was cut,
//! and is in the sender's cut too. That keeps transactions whole without a clock, and delays no plain message. See
//! `journal/backup.md`.

use ledger::cut::{Cut, Enclosure};
use ledger::owner::SentMark;
use ledger::{Epoch, GenerationId, ShardId, Time};
use probe::Bug;
use serde::{Deserialize, Serialize};
use topics::transactions::Letter;

/// More are dropped, and their senders ask again.
const HELD_LETTERS_MAX: usize = 1 << 14;

/// What the keeper of the backup asks of a lane. Each step gets one of [`Lane::beat_answers`](crate::Lane::beat_answers).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Only shows that the lane runs, so that the others do not hold for one that is hung.
    Prepare,
    /// Begins the beat with this random number. It spoils any other.
    Hold(u64),
    /// Ends it.
    Cut(u64),
    /// Asks how much of that beat's cuts the far rack has by now.
    Far(u64),
}

/// The answer to a [`Step`]. Only that to a cut has anything, and only if the lane has held until then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts {
    /// Those of the shards that the lane has served from the hold on.
    pub shards: Vec<Cut>,
    /// Their coordinators have given no transaction this number, or a higher one.
    pub transactions_below: u64,
    /// Those of the quiet shards whose open generations have entries.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub enclosures: Vec<Enclosure>,
    /// The answer to [`Step::Far`]: each shard's first generation that may be neither in the bucket nor in the far rack.
    #[serde(skip)]
    pub first_not_far: Vec<(ShardId, GenerationId)>,
}

#[derive(Default)]
pub(crate) struct Beats {
    pub hold: Option<Hold>,
    pub answers: Vec<Cuts>,
    pub is_sealed: bool,
    /// The last beat that was cut, and what had been sent by then.
    pub last_cut: Option<(u64, SentMark)>,
}

pub(crate) struct Hold {
    pub beat: u64,
    pub until: Time,
    /// A shard that comes later may have opened letters under its last owner, after that one's cut.
    pub served: Vec<(ShardId, Option<Epoch>)>,
    pub letters: Vec<Letter>,
}

impl Beats {
    /// Gives the letter back unless it must wait.
    pub fn let_through(&mut self, letter: Letter) -> Option<Letter> {
        let Some(hold) = self.hold.as_mut().filter(|_| !probe::planted(Bug::BeatHoldsNothing)) else {
            return Some(letter);
        };
        if hold.letters.len() < HELD_LETTERS_MAX {
            probe::reached("backup: a letter waits for a cut");
            hold.letters.push(letter);
        }
        None
    }
}

impl Cuts {
    /// Adds those of another lane.
    pub fn add(&mut self, other: Self) {
        self.shards.extend(other.shards);
        self.enclosures.extend(other.enclosures);
        self.first_not_far.extend(other.first_not_far);
        self.transactions_below = self.transactions_below.max(other.transactions_below);
    }
}
