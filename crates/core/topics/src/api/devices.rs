//! What lanes write to each other about devices.
//!
//! A device's *edge* is the lane with its socket, and stores nothing. Its *home* is the shard that keeps its session.
//! Each topic that it uses keeps it as a *guest*. Any note may be lost, repeated or overtaken, so whoever needs an
//! answer asks again, and no note does harm by coming late.

use bytes::Bytes;
use ledger::{RollCallId, ShardId};
use records::TopicName;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::DropReason;
pub use super::lane_id::LaneId;

/// Where a [`DeviceNote`] goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Addressee {
    /// To whichever lane owns the shard.
    Shard(ShardId),
    /// To this lane.
    Lane(LaneId),
}

/// One message about a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeviceNote {
    /// For a session's home.
    ToHome(SessionName, HomeAsk),
    /// For a topic's owner.
    ToTopic(TopicName, Sender, TopicAsk),
    /// For a connection.
    ToEdge(Edge, EdgeNews),
}

impl DeviceNote {
    /// About its size, if it is large.
    pub fn bytes(&self) -> usize {
        /// No name or filter is longer.
        const NAME: usize = 1024;
        let lists = match self {
            Self::ToHome(_, HomeAsk::Connect { terms: Terms { will: Some(will), .. }, warrant, .. }) => {
                will.publication.entry.len() + warrant.as_ref().map_or(0, SmolStr::len)
            }
            Self::ToTopic(_, _, TopicAsk::As { ask: GuestAsk::Publish { publications, .. }, .. }) => {
                publications.iter().map(|publication| publication.entry.len()).sum()
            }
            Self::ToTopic(_, _, TopicAsk::As { ask: GuestAsk::Change(change), .. })
            | Self::ToHome(_, HomeAsk::Copy(_, _, change)) => {
                NAME * (change.added.len() + change.removed.len())
            }
            Self::ToTopic(_, _, TopicAsk::As { ask: GuestAsk::PutBack(filters, change), .. }) => {
                NAME * (filters.len() + change.added.len() + change.removed.len())
            }
            Self::ToEdge(
                _,
                EdgeNews::Connected { topics, .. } | EdgeNews::ConnectedInDoubt { topics, .. },
            ) => topics.iter().map(|(_, filters)| NAME * (1 + filters.iter().flatten().count())).sum(),
            Self::ToEdge(_, EdgeNews::FromTopic(_, news) | EdgeNews::ToLink(_, news)) => match news {
                TopicNews::Joined { held, filters, .. } => size_of_val(&held[..]) + NAME * filters.len(),
                TopicNews::JoinedWithProofs { held, filters, .. } => {
                    size_of_val(&held[..]) + NAME * filters.len()
                }
                TopicNews::Parcels { segment, .. } => segment.items.iter().map(Parcel::bytes).sum(),
                TopicNews::AcksSaved { entries, .. } => size_of_val(&entries[..]),
                _ => 0,
            },
            Self::ToTopic(_, _, TopicAsk::As { ask: GuestAsk::AreAcksSaved(_, entries), .. }) => {
                size_of_val(&entries[..])
            }
            _ => 0,
        };
        size_of::<Self>() + lists
    }
}

/// A shard's state can have gone back to an earlier one only where this changes. Disks are put back only under a cold start,
/// which begins a roll call. A restore and an accepted loss make the generations' numbers skip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The roll call under which the shard was taken over.
    pub roll_call: RollCallId,
    /// How often its generations' numbers had skipped by then.
    pub skips: u64,
}

/// What a `PUBLISH` under a held packet ID must show, to be taken for a resend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The [digest](message::Body::content_digest) of the message that is held.
    pub digest: u64,
    /// Whether it must also be marked as a resend, since history has been given up. Some clients mark none.
    pub needs_mark: bool,
}

/// Names a session.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionName {
    /// That of all its topics.
    pub namespace: SmolStr,
    /// It is made of the subject of the device's token, and its client ID.
    pub name: SmolStr,
}

/// One connection: its lane, and that lane's number for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edge(pub LaneId, pub u64);

/// Who waits for a topic's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sender {
    /// A connection, which has this index for the topic.
    Edge(Edge, u8),
    /// A session's home. The number is the epoch of a will, or the birth before which guests are to be forgotten.
    Home(SessionName, u64),
    /// The same as `Edge`, for a connection's link that has taken another's place, and has this number.
    Link(Edge, u64),
}

/// A message on its way to a topic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// The bytes of its entry, which lack only the stamp.
    pub entry: Bytes,
    /// The level of service: 0, 1 or 2.
    pub level: u8,
    /// The ID under which it is to be held, or zero.
    pub packet_id: u16,
    /// Whether later subscribers are to get it too.
    pub is_retained: bool,
}

/// What a connection asks of its session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// How often the device promises to be heard. Zero promises nothing.
    pub keep_alive_seconds: u16,
    /// For how long the session outlasts the connection. The highest number means for ever.
    pub expiry_seconds: u32,
    /// How many levels of its names choose their topic.
    pub levels: u8,
    /// What to publish if the connection ends without a goodbye.
    pub will: Option<Box<Will>>,
}

/// See [`Terms::will`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Will {
    /// Where it goes.
    pub topic: TopicName,
    /// The message.
    pub publication: Publication,
    /// The device has this long to come back.
    pub delay_seconds: u32,
}

/// What a home can be asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum HomeAsk {
    /// Asks for a ticket. Each is good once, so that a late copy of a `Connect` takes no session over.
    Knock(Edge),
    /// A `Connect` without an age, which is not answered. It keeps the others at their numbers.
    Retired(Edge, u64, bool, Terms),
    /// Adds a topic at which the connection has become a guest. The answer shows that it was not replaced before that.
    Use { edge: Edge, topic: TopicName, guest: u64 },
    /// The connection has ended, and may have changed its session's expiry.
    Close { edge: Edge, wants_will: bool, expiry_seconds: Option<u32> },
    /// A topic's answer to [`Sender::Home`].
    FromTopic(TopicName, u64, TopicNews),
    /// Makes this the session's connection, and begins the session anew if it `is_clean`. The connection had been
    /// open for `age_millis` when it got the ticket. The `warrant` is the right to publish its will, if that needs one.
    Connect {
        edge: Edge,
        ticket: u64,
        age_millis: u64,
        is_clean: bool,
        terms: Terms,
        warrant: Option<SmolStr>,
    },
    /// The connection is alive, and asks whether it still has the session.
    Stay(Edge),
    /// This topic has made that change to the connection's filters.
    Copy(Edge, TopicName, Change),
    /// The same as `Use`, in the place of a topic that the connection has `left`. The `link`'s number is above the serial
    /// numbers of all the connection's changes so far.
    UseInstead { edge: Edge, topic: TopicName, guest: u64, link: u64, left: TopicName },
}

/// What a connection can be told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum EdgeNews {
    /// The ticket that it has asked for. One that replaces an unused ticket is that one plus one, and any other is random.
    Invited(u64),
    /// It has the session, which is new if the two epochs are the same. Each topic comes with the home's copy of its filters,
    /// if it has ever had any there.
    Connected { birth: u64, epoch: u64, topics: Vec<(TopicName, Option<Vec<Filter>>)> },
    /// It may speak as this guest, whose topic has that place in the session's list.
    Admitted { guest: u64, slot: u8 },
    /// Its end is saved.
    Closed,
    /// It cannot go on.
    Refused(Objection),
    /// The answer of the topic for which it has this index.
    FromTopic(u8, TopicNews),
    /// It still has the session. To one that has yet to get it, this says that its home has heard, and that it must wait for an
    /// earlier connection's end or will.
    Staying,
    /// Its home has the change with this serial number too.
    Copied(TopicName, u64),
    /// The same as `Connected`, for a session that began under another history than its home now has. The home may have
    /// forgotten topics whose packet IDs the device holds.
    ConnectedInDoubt {
        birth: u64,
        epoch: u64,
        topics: Vec<(TopicName, Option<Vec<Filter>>)>,
        history: History,
    },
    /// The same as `Admitted`, but it must publish nothing there until it is admitted in full. An earlier will is to come first.
    AdmittedToRead { guest: u64, slot: u8 },
    /// A topic's answer to [`Sender::Link`].
    ToLink(u64, TopicNews),
}

/// Why a connection cannot go on. A text is for a person.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Objection {
    /// Its session has another connection, or has ended.
    Superseded,
    /// It has reached a limit.
    OverLimit(String),
    /// Its topic does not take what it has sent.
    Unfit(String),
}

/// What a topic can be asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum TopicAsk {
    /// Shuts out the session's earlier connections. It becomes a guest if it is none yet and `may_create` that.
    Join { name: SmolStr, birth: u64, epoch: u64, may_create: bool },
    /// Removes the guest of this name, if it is from before that birth.
    Forget { name: SmolStr, birth: u64 },
    /// What a guest's connection with this epoch asks.
    As { guest: u64, epoch: u64, ask: GuestAsk },
    /// Removes a guest whose connection with this epoch needs it no more, unless anything would be lost with it.
    Depart { guest: u64, epoch: u64 },
}

/// What a guest can ask.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum GuestAsk {
    /// Stores messages, which are numbered from `first`. All before `settled` are known to be stored. Without any, it
    /// asks whether those before `first` have arrived.
    Publish { settled: u64, first: u64, publications: Vec<Publication> },
    /// Releases packet IDs, each unless it has been held anew since so many messages were stored.
    Release(Vec<(u16, u64)>),
    /// Changes its filters.
    Change(Change),
    /// Begins the run of deliveries with this number, in place of any with a lower one. So many `levels` choose its topic.
    /// It is repeated as a sign of life, and always answered.
    Listen { run: u64, levels: u8 },
    /// Its part in the run to which the topic has given this key.
    Answers(u64, Segment<Answer>),
    /// Ends its run.
    Leave,
    /// From the owner to itself: the guest's join is saved, and can be answered.
    Greet,
    /// From the owner to itself: so many of the saves that the run with this key has asked for are done.
    Saved(u64, u64),
    /// An earlier build's `PutBack`, of the filters that the change adds.
    ChangeFromStart(Change),
    /// Puts back filters of its home's copy, and then makes the change. Those that the guest lacks went with a deleted topic,
    /// and so apply to all of this one. Even without any, it says that the session has had filters under this topic's name.
    PutBack(Vec<Filter>, Change),
    /// The same as `Listen`, with how many messages its device takes at a time, and with its home's history if the session
    /// [is in doubt](EdgeNews::ConnectedInDoubt).
    ListenWith { run: u64, levels: u8, receive_max: u16, home: Option<History> },
    /// Asks the run with this key for [`TopicNews::AcksSaved`], about these entries.
    AreAcksSaved(u64, Vec<(Source, u64)>),
}

/// Where a device's new subscription begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Beginning {
    /// At the topic's first message.
    Start,
    /// At its next.
    End,
    /// At this offset, or else at the first message after it.
    At(u64),
}

/// A change to a guest's filters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// It counts the connection's changes, from 1.
    pub serial: u64,
    /// Each says whether it wants the retained messages.
    pub added: Vec<(Filter, bool)>,
    /// The texts of those that go.
    pub removed: Vec<SmolStr>,
}

/// Which messages a guest wants, and how.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    /// As the device has written it.
    pub text: SmolStr,
    /// The highest level of service at which it wants them.
    pub level: u8,
    /// Whether it does not want its own.
    pub skips_own: bool,
    /// Whether it wants to know which were published to be retained.
    pub shows_retained: bool,
    /// A number of the device's that goes with each.
    pub tag: Option<u32>,
}

/// What a topic can answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum TopicNews {
    /// The session is this guest. It holds those packet IDs, has those filters, and may be due deliveries.
    Joined { guest: u64, held: Vec<u16>, filters: Vec<Filter>, must_listen: bool },
    /// The session is no guest.
    Absent,
    /// There is no such guest any more. To a `Join`, it says that the topic cannot be made while etcd is away.
    Unknown(u64),
    /// The sender cannot go on.
    Refused(Objection),
    /// So many of its messages are stored.
    Stored(u64),
    /// Only so many have arrived.
    Missing(u64),
    /// These releases are saved.
    Released(Vec<(u16, u64)>),
    /// The change with this serial number is saved, or was refused for that reason.
    Changed(u64, Option<String>),
    /// The topic's part in a run, which it knows by `key`.
    Parcels { run: u64, key: u64, segment: Segment<Parcel> },
    /// The run with this key is over.
    RunEnded(u64),
    /// The same as `Joined`. A packet ID that level 1 has held has no proof.
    JoinedWithProofs { guest: u64, held: Vec<(u16, Option<Proof>)>, filters: Vec<Filter>, must_listen: bool },
    /// The guest that was to depart is gone.
    Departed,
    /// The question has arrived, and waits its turn.
    Queued,
    /// This guest is offered nothing more of the entries at these offsets, under any owner.
    AcksSaved { guest: u64, entries: Vec<(Source, u64)> },
}

/// A stretch of what one side of a run has to say, and how much it has heard from the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment<T> {
    /// The number of the first item.
    pub first: u64,
    /// There may be none.
    pub items: Vec<T>,
    /// How many of the other side's items have arrived.
    pub heard: u64,
}

/// Tells the messages of a guest's deliveries apart, the same way under any owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// How it has come to the guest.
    pub source: Source,
    /// Its entry's.
    pub offset: u64,
    /// Its index in that entry's batch.
    pub index: u32,
}

/// See [`Place::source`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// It was retained.
    Retained,
    /// Through its own subscription.
    Own,
    /// Through the shared subscription whose name has this hash.
    Shared(u32),
}

/// What is to be sent to a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parcel {
    /// A message.
    Offer(Offer),
    /// The message that had this number at level 2 will not come again.
    Release(u16),
    /// A piece of the next offer's payload. They come in order, and before what its entry holds.
    Slice(Bytes),
    /// Every number at level 2 is to be released, except these. No answer is passed back.
    ReleaseAllBut(Vec<u16>),
    /// The tags of the other filters that the next offer matches.
    Tags(Vec<u32>),
    /// After the change with this serial number, the guest has no filter and no delivery at level 2. That is saved.
    Finished(u64),
    /// The run's [`History::skips`], unless there are none. After a skip, an offset may name another message than before.
    Skips(u64),
    /// How often seeks have moved the guest's subscriptions, unless none has. After one, acked messages are to come again.
    Seeks(u64),
}

impl Parcel {
    /// The size of its message.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Offer(offer) => offer.name.len() + offer.entry.len(),
            Self::Release(_)
            | Self::ReleaseAllBut(_)
            | Self::Finished(_)
            | Self::Skips(_)
            | Self::Seeks(_) => 0,
            Self::Slice(slice) => slice.len(),
            Self::Tags(tags) => size_of_val(&tags[..]),
        }
    }
}

/// A message on its way to a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// Which it is.
    pub place: Place,
    /// The name under which it is delivered.
    pub name: SmolStr,
    /// The bytes of an entry that holds only this message.
    pub entry: Bytes,
    /// The level of service.
    pub level: u8,
    /// The topic's part of its packet ID.
    pub number: u16,
    /// Whether it is to be shown as retained.
    pub is_retained: bool,
    /// Whether an earlier run may have sent it.
    pub may_repeat: bool,
    /// That of a filter which it matches.
    pub tag: Option<u32>,
}

/// What a device has said to a [`Parcel`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It needs this message no more.
    Taken(Place),
    /// It has released this number.
    Released(u16),
    /// The edge has not sent it this message, and never will.
    Dropped(Place, DropReason),
    /// The edge no longer holds so many bytes of the entries that this run has offered.
    Freed(u64),
}
