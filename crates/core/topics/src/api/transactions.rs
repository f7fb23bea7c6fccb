//! What clients ask of a transaction's coordinator, and what shards write to each other about it.
//!
//! A *coordinator* decides transactions, and a *participant* is a shard with entries or acks of one. They exchange
//! *letters*, of which any may be lost, repeated or overtaken. Whoever needs an answer asks again.

use ledger::{GenerationId, ShardId, WallTime};
pub use message::TransactionId;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::devices::{Addressee, DeviceNote};
use super::groups::{Follow, Followed};
pub use super::lane_id::LaneId;
use super::message_id::MessageId;

/// An owner that begins its first transaction at this time gives it no lower number. So none is used again even after the
/// state has been lost.
pub fn first_number_at(time: WallTime) -> u64 {
    time.0.saturating_mul(1 << 16).min(1 << 62)
}

/// A restore takes the original's clocks to be no further ahead than this.
pub const SKEW_MILLIS_MAX: u64 = 86_400_000;

/// The restore that has aborted the transactions below this number was planned no later than this.
pub(crate) fn time_of_restore(aborted_below: u64) -> WallTime {
    WallTime((aborted_below / first_number_at(WallTime(1))).saturating_sub(SKEW_MILLIS_MAX))
}

/// How a transaction ends. The state ledger numbers these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// All of its sends and acks take effect.
    Commit,
    /// None does.
    Abort,
}

/// What a client asks of a coordinator. A bare `u64` is the transaction's number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// Begins a transaction.
    Begin {
        /// It is aborted unless it has ended after this long. Zero stands for a minute.
        timeout_millis: u64,
    },
    /// It will publish to these topics. They are only shown to operators: participants make themselves known.
    AddTopics(u64, Vec<SmolStr>),
    /// The same for acks, with a topic and a subscription each.
    AddSubscriptions(u64, Vec<(SmolStr, SmolStr)>),
    /// Ends it. That may be repeated.
    End(u64, Ending),
    /// It will publish to this topic, whose owner must know that first.
    Announce(u64, SmolStr, Announcer),
    /// It will ack on this topic's subscription of this name, whose owner must know that first.
    AnnounceAcks(u64, SmolStr, SmolStr),
}

/// What is known of the client that announces a topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcer {
    pub(crate) subject: SmolStr,
    pub(crate) request_id: u64,
}

impl Call {
    /// The memory that its names take.
    pub fn name_bytes(&self) -> usize {
        match self {
            Self::Begin { .. } | Self::End(..) => 0,
            Self::Announce(_, topic, _) => topic.len(),
            Self::AnnounceAcks(_, topic, subscription) => topic.len() + subscription.len(),
            Self::AddTopics(_, topics) => topics.iter().map(SmolStr::len).sum(),
            Self::AddSubscriptions(_, pairs) => {
                pairs.iter().map(|(topic, name)| topic.len() + name.len()).sum()
            }
        }
    }
}

/// Why a coordinator has refused a call. Each is certain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Fault {
    #[error("the transaction has been committed")]
    Committed,
    #[error("the transaction has been aborted, or has timed out")]
    Aborted,
    #[error("there is no such transaction: it was never begun, is another subject's, or ended hours ago")]
    Unknown,
    #[error("a transaction's timeout may be six hours at most")]
    TimeoutTooLong,
    #[error(
        "this subject has too many open transactions; end some, or raise the brokers' {}",
        budget::Limit::Memory
    )]
    TooMany,
}

/// The transaction's number, or why the call was refused.
pub type Answer = Result<u64, Fault>;

/// The lane that waits for the answer to a call, and its number for that call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Caller(pub LaneId, pub u64);

/// One message between lanes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Letter {
    /// For whichever lane owns the shard.
    ToShard(ShardId, Note),
    /// For the lane that has passed on a client's call.
    ToCaller(Caller, Answer),
    /// About a device, and not a transaction.
    Device(Addressee, Box<DeviceNote>),
    /// From the home of a consumer group, for the owner of one of its topics.
    Follow(ShardId, Box<Follow>),
    /// The answer, with the number of its question.
    Followed(LaneId, u64, Followed),
    /// From such an owner, for the home.
    Remind(ShardId, Box<super::groups::Reminder>),
}

/// What a shard can be told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// A client's call, from whichever lane has its connection.
    Call {
        /// Where the answer goes.
        caller: Caller,
        /// The coordinator's index.
        coordinator: u64,
        /// The subject of the client's token.
        subject: SmolStr,
        /// What it asks.
        call: Call,
    },
    /// A participant asks how a transaction stands, and to be told when it ends.
    Ask(TransactionId, Query),
    /// The answer to that.
    Status(TransactionId, Query, Status),
    /// A coordinator announces an ending that is durable.
    Ended(TransactionId, Ending),
    /// This participant has saved a commit, and no successor of it will ask again.
    Settled(TransactionId, ShardId),
    /// The client, which has this subject, will never end the transaction.
    Stranded(TransactionId, SmolStr),
    /// A coordinator passes on a [`Call::Announce`] of an open transaction, for the topic's owner to answer.
    Announced(Caller, TransactionId, SmolStr, Announcer),
    /// A coordinator passes on a [`Call::AnnounceAcks`], with the answer that the topic's owner is to give.
    AcksAnnounced(Caller, Answer, SmolStr, SmolStr),
}

/// Who asks about a transaction, and when. The answer repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub(crate) shard: ShardId,
    /// A generation that the asking owner has had open, as no other has.
    pub(crate) owner: GenerationId,
    /// It rises with each query of that owner.
    pub(crate) serial: u64,
    /// Whether the coordinator must show that it has not been deposed, before it says that the transaction is open.
    pub(crate) wants_proof: bool,
}

/// How a transaction stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// It is open, for this subject.
    Open(SmolStr),
    /// It has ended.
    Ended(Ending),
    /// It has not been begun, or no participant can need its ending any more.
    Unknown,
}

/// What an operator can ask about transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inquiry {
    /// Asks a coordinator for its oldest open transactions.
    Open,
    /// Asks it for the one with this number.
    One(u64),
    /// Has it abort that one.
    Abort(u64),
    /// Asks a topic what holds it back.
    Undecided,
}

/// The answer to an [`Inquiry`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// How many transactions are open there.
    pub open: u64,
    /// The oldest of them, or the one that was asked for.
    pub transactions: Vec<TransactionReport>,
    /// A topic's last entry that consumers may reach.
    pub readable_through: Option<MessageId>,
}

/// A transaction, as its coordinator sees it. A topic knows less, and so does a coordinator's successor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionReport {
    /// Which it is.
    pub id: TransactionId,
    /// How it has ended, if it has.
    pub ending: Option<Ending>,
    /// When it began, or else when this broker first heard of it.
    pub began: WallTime,
    /// After how long it is aborted.
    pub timeout_millis: u64,
    /// The topics that its client has named, each with the subscription if it acks there.
    pub places: Vec<(SmolStr, Option<SmolStr>)>,
}

impl From<Ending> for Fault {
    fn from(ending: Ending) -> Self {
        match ending {
            Ending::Commit => Self::Committed,
            Ending::Abort => Self::Aborted,
        }
    }
}
