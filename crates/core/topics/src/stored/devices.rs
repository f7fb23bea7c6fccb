//! The state ledger's records about devices. A variant's place in its list is its number.

use std::ops::Range;

use bytes::Bytes;
use records::TopicName;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::api::devices::{Edge, Filter, History, Place, Proof, SessionName, Terms, Will};

/// What a home knows of its sessions, or a topic of its guests. A bare `u64` is a guest's number.
#[derive(Debug, Serialize, Deserialize)]
pub enum DeviceRecord {
    /// All of a session, or that it is gone.
    Session(SessionName, Option<Box<SavedSession>>),
    /// In a snapshot, the highest epoch that the home has given out.
    LastEpoch(u64),
    /// A session is a guest, and only its connection with this epoch may speak for it.
    Joined {
        /// It is drawn at random, and stays while the guest does.
        guest: u64,
        /// The session's, within the topic's namespace.
        name: SmolStr,
        /// The epoch at which the session began.
        birth: u64,
        /// The connection's.
        epoch: u64,
    },
    /// A guest is gone.
    Left(u64),
    /// A guest has changed.
    Guest(u64, GuestRecord),
    /// The retained message of this name, with its offset; or that there is none any more.
    Retained(SmolStr, Option<(u64, Bytes)>),
    /// The home's clock has reached so many milliseconds.
    Clock(u64),
    /// By that clock, none of the connections that this session has had was opened later than this.
    Called(SessionName, u64),
    /// What shows the right to publish this session's will, if that needs one.
    Warrant(SessionName, Option<SmolStr>),
    /// The home's copy of this session's filters in that topic. It lasts until the session begins anew.
    Filters(SessionName, TopicName, Box<SavedFilters>),
    /// This share began behind so many entries, or has been given them since. It lasts while any guest has that filter.
    ShareBegan(SmolStr, Option<u64>),
    /// The history under which this session began.
    Began(SessionName, History),
    /// One more of this session's wills is due. `None` says that the oldest is due no longer.
    DueWill(SessionName, Option<Box<DueWill>>),
}

impl DeviceRecord {
    /// The session that it changes, if any.
    pub(crate) fn session(&self) -> Option<&SessionName> {
        match self {
            Self::Session(name, _)
            | Self::Called(name, _)
            | Self::Warrant(name, _)
            | Self::Filters(name, ..)
            | Self::Began(name, _)
            | Self::DueWill(name, _) => Some(name),
            Self::LastEpoch(_)
            | Self::Joined { .. }
            | Self::Left(_)
            | Self::Guest(..)
            | Self::Retained(..)
            | Self::Clock(_)
            | Self::ShareBegan(..) => None,
        }
    }
}

/// A will that is to be published. It outlasts later connections, and the session's end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DueWill {
    /// That of the session which has left it.
    pub birth: u64,
    /// It is its own, so that its topic knows a repeat.
    pub epoch: u64,
    /// The message, and where it goes.
    pub will: Will,
    /// See [`DeviceRecord::Warrant`].
    pub warrant: Option<SmolStr>,
    /// Whether it has had a delay, and so is no part of its connection's end.
    pub was_delayed: bool,
}

/// See [`DeviceRecord::Filters`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedFilters {
    /// The epoch of the connection that has last changed them, and the serial number of that change.
    pub as_of: (u64, u64),
    /// There may be none.
    pub filters: Vec<Filter>,
}

impl SavedFilters {
    /// False of an earlier build's session whose topic has answered that it has none.
    pub fn has_had_any(&self) -> bool {
        self.as_of > (0, 0) || !self.filters.is_empty()
    }
}

/// A change to one guest. A bare `u16` is a packet ID.
#[derive(Debug, Serialize, Deserialize)]
pub enum GuestRecord {
    /// So many of its connection's messages are stored.
    Stored(u64),
    /// A message is held under this ID, since so many of its connection's messages were stored.
    Held(u16, u64),
    /// It is held no longer.
    Released(u16),
    /// All its filters, after so many changes by its connection. Each applies from an offset on.
    Filters(u64, Vec<(Filter, u64)>),
    /// It has yet to get the retained messages at these offsets.
    Owed(Vec<u64>),
    /// It has got that one.
    Paid(u64),
    /// How far a delivery at level 2 has come, or that it is complete.
    Handing(u16, Option<Handing>),
    /// An entry of the guest's that a takeover has found. Only release 0.1.0 writes this, and it is ignored.
    Recovered(Option<RecoveredEntry>),
    /// It has joined since the restore that this number stands for. With whether the device may still hold IDs of
    /// deliveries which a restore, a deletion or an accepted loss has cut off.
    Restored(u64, bool),
    /// This filter also applies to these earlier entries, whose transactions were open when it was added.
    Undecided(SmolStr, Vec<Range<u64>>),
    /// A subscription of its has been deleted under its present connection, which is owed the entries from this offset on.
    Cut(SmolStr, u64),
    /// The same as `Held`, with what a resend must show.
    HeldWithProof(u16, u64, Proof),
    /// Its device has last been heard under this history of the topic's shard.
    History(History),
    /// Its session's home has last been in doubt under this history.
    HomeHistory(History),
    /// Under this history, the IDs that it held at level 1 were given their digests, unless their messages were gone.
    Searched(History),
    /// Its subscriptions have been moved so often by seeks.
    Seeks(u64),
}

/// A guest's entry that may never have been acknowledged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecoveredEntry {
    /// Where it is in its topic.
    pub offset: u64,
    /// Which connection sent it.
    pub epoch: u64,
    /// How many messages that had sent before.
    pub sequence: u64,
    /// Zero below level 2.
    pub packet_id: u16,
}

/// A delivery at level 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handing {
    /// This message may have been sent under the ID, and is sent under no other.
    Offered(Place),
    /// The device has the message, and may have been told to release the ID.
    Received,
}

/// A session, as its home has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedSession {
    /// The epoch at which it began, or ended.
    pub birth: u64,
    /// It rises with each connection, and with the decision to publish a will.
    pub epoch: u64,
    /// Where its device is.
    pub presence: Presence,
    /// What its last connection has asked for.
    pub terms: Terms,
    /// The topics that it uses. Their places in this list are part of its packet IDs.
    pub topics: Vec<TopicName>,
    /// The topics that may still have a guest from before its birth.
    pub leaving: Vec<TopicName>,
}

/// Where a session's device is. A bare `u32` is for how many seconds it has been away, at least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    /// It has this connection.
    Connected(Edge),
    /// It has none.
    Away(u32),
    /// It has none, and its will is to be published before it gets another. Level 2 has a [`DueWill`] instead.
    Mourned(u32),
    /// The session is over, and goes once its topics have forgotten it.
    Ended,
}
