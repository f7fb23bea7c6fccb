//! What brokers and storage nodes say to each other.
//!
//! A connection opens with [`Hello`] and [`Welcome`]. After that every reply names what it answers,
//! so no promise depends on messages arriving once, in order, or at all.
//!
//! Three things are the same in every version, so that builds which differ can say so: the frame's header, the
//! start of a hello up to its version, and [`Reply::Unwelcome`].

mod appends;
mod encoding;
mod gather;
mod load;
mod scan;

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::appends::{Append, AppendRef, Appends, Listing};
pub use self::encoding::put;
pub use self::gather::{Gather, MoreEntries};
pub use self::load::Load;
pub use self::scan::{Scan, ScanPlace, Scanned};
use crate::{
    ClusterId, Entry, EntryId, Epoch, Extent, GenerationId, Incarnation, Key, LedgerId, NodeName, Payload,
    RollCallId, Seat, ShardId, Tenure,
};

/// The version that a [`Hello`] names.
pub const VERSION: u16 = formats::STORAGE_PROTOCOL.version as u16;

/// The largest frame.
pub const FRAME_BYTES_MAX: usize = 256 << 20;
/// The place of [`Request::Append`] among its variants.
const APPEND_VARIANT: u32 = 1;

/// What a frame can hold. These types, and all that they contain, make up [`formats::STORAGE_PROTOCOL`].
pub trait Message: Serialize + DeserializeOwned {
    /// The version that a frame's body announces, if it is a hello.
    fn announced_version(_body: &[u8]) -> Option<u16> {
        None
    }
}

impl Message for Request {
    fn announced_version(body: &[u8]) -> Option<u16> {
        const HELLO_VARIANT: u32 = 0;
        let ((variant, version), _) = postcard::take_from_bytes::<(u32, u16)>(body).ok()?;
        (variant == HELLO_VARIANT).then_some(version)
    }
}

impl Message for Reply {}

/// Each class of work has its own connections and queues, so that none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Appends, fences, recovery's copies, and reports of failed owners.
    Write,
    /// Reads that a live subscription or a takeover waits for.
    Tail,
    /// Catch-up and repair.
    Backlog,
}

/// What a broker, or a storage node that is repairing, sends to a storage node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// The first frame of every connection, and only the first.
    Hello(Hello),
    /// Appends for any number of shards. They get one [`Appended`].
    Append {
        /// The run of the node that the generations' seats name. Any other run refuses the appends.
        incarnation: Incarnation,
        /// A node that cannot decode its appends takes none, and closes the connection.
        frame: Frame,
    },
    /// Each read gets a [`ReadResult`]; a reply may hold any of them.
    Read(Vec<Read>),
    /// Asks to be told when the owners of these shards seem to have failed. It replaces the connection's earlier
    /// list.
    Watch(Vec<ShardId>),
    /// Asks for a [`Reply::Pong`]. It is also a lane's heartbeat.
    Ping,
    /// Each fence gets its own [`Reply::FencedPart`].
    FenceInParts(Vec<TailRead>),
    /// One part of a recovery's copy, with its number. It is answered with [`Reply::CopiedPart`] once the entries are
    /// synced, and not at all if they cannot be stored.
    CopyPart(u64, Copy),
    /// Changes which shards the sender holds, in this order. It gets no reply.
    Hold(Vec<Hold>),
    /// Each gets a [`ReadResult`], as a read does.
    Gather(Vec<Gather>),
    /// What the sender writes. It is answered with [`Reply::Load`].
    Load(Load),
    /// It is answered with [`Reply::Scanned`].
    Scan(Scan),
}

/// What a storage node sends back. Replies need not come in the order of their requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The hello was accepted.
    Welcome(Welcome),
    /// The hello was refused, and why. The node then closes the connection.
    Unwelcome(String),
    /// The answer to one [`Frame`].
    Appended(Appended),
    /// The answers to some reads, which may have come in different requests.
    Read(Vec<ReadResult>),
    /// Every watched shard whose owner has closed its connection or gone silent. It is sent as soon as a connection
    /// closes, then at every [report interval](crate::Timeouts::report_interval), and once more, empty, when no
    /// such shard is left.
    Suspicions(Vec<Suspicion>),
    /// Sent unasked when `room` changes.
    Status(Status),
    /// The answer to one [`TailRead`].
    FencedPart(TailPart),
    /// The answer to the [`Request::CopyPart`] with this number.
    CopiedPart(u64, Copied),
    /// Sent unasked by a node that has stopped reading: it is alive, but its disk is behind.
    Behind,
    /// The answer to one ping. It does not wait for the disk.
    Pong {
        /// The node's space now.
        status: Status,
        /// How long a sync of its journal takes, counting one that is under way.
        sync_micros: u64,
    },
    /// What all lanes write together, as far as they have told this node.
    Load(Load),
    /// The answer to a [`Scan`].
    Scanned(Scanned),
}

/// Says who is calling, and for what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The caller's [`VERSION`]. It must stay the first field, so that every build can read it.
    pub version: u16,
    /// A node refuses callers from another cluster.
    pub cluster: ClusterId,
    /// Whom the caller means to reach. Addresses get reused; a node refuses a hello for another.
    pub node: NodeName,
    /// What the connection will be used for. Only [`Class::Write`] may do more than read.
    pub class: Class,
}

/// Says who has answered a [`Hello`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// The node, with the disk and the run that it has for as long as this connection lasts.
    pub seat: Seat,
    /// Its space now. Later changes come as [`Reply::Status`].
    pub status: Status,
}

/// A storage node's space, by which owners choose seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// What is left on the disk or under the configured capacity, whichever is less. A node counts only the part of
    /// its reserve that owners may plan with.
    pub free_bytes: u64,
    /// What it will still accept.
    pub room: Room,
}

/// What a node still has room for. With less than ample room it is *full*.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    /// It refuses appends that carry entries, and still serves reads, fences and copies.
    None,
    /// It takes appends, so that consumers can go on acking and thereby free some space. Owners
    /// publish nothing while they would need such a node for a quorum, and otherwise give it no seat. The last of its
    /// reserve it keeps from topics' entries.
    Reserve,
    /// More than the reserve is free, so it takes everything.
    #[default]
    Ample,
}

/// Pairs an [`Appended`] with its [`Frame`]. It means nothing to the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FrameId(#[serde(with = "postcard::fixint::le")] pub u64);

impl FrameId {
    /// No lane's frame has it. A node uses it to tell an idle owner that it has been fenced.
    pub const NONE: Self = Self(0);
}

/// What one turn of a lane has for the seats of one write set. They all get the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// Echoed in the reply. A frame that is sent again keeps it.
    pub id: FrameId,
    /// The roll call under which all its generations were opened.
    pub roll_call: RollCallId,
    /// Each is taken or refused by itself.
    pub appends: Appends,
}

/// A node's answer to one [`Frame`]: it has synced the entries of every generation that it does not list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appended {
    /// Copied from the frame.
    pub frame: FrameId,
    /// The node vouches for no append of these generations. A fenced one may be listed although the frame had none.
    pub refused: Vec<(Key, Refusal)>,
}

/// While a connection *holds* a shard, each of its requests is a sign of life of that shard's owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The generation that the sender writes.
    pub key: Key,
    /// The sender's claim. It is used only to tell which owner is alive: fencing goes by the generation.
    pub epoch: Epoch,
    /// False ends the hold, because the sender has lost the shard or cannot write it.
    pub is_held: bool,
}

/// Why a node did not take an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Another broker has claimed the shard. The owner is deposed.
    Fenced,
    /// The node has restarted since it got the seat. The owner rolls.
    WrongIncarnation,
    /// The node has no room for entries. The owner rolls to other nodes, if there are any.
    Full,
    /// An entry failed its checksum on arrival.
    Damaged,
    /// The generation is new to the node, and was not opened under the roll call that the node last signed. The owner
    /// rolls.
    OtherRollCall,
}

/// Makes a node refuse all further appends to this generation and the shard's earlier ones, and report what it
/// holds. It also counts as a heartbeat of the broker that has claimed the shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The shard that is being taken over.
    pub shard: ShardId,
    /// The sender's claim.
    pub epoch: Epoch,
    /// The number of the generation that was open at the claim.
    pub generation: GenerationId,
    /// That generation's tenure, which is the old owner's.
    pub tenure: Tenure,
}

impl Fence {
    /// The generation that is being recovered.
    pub fn key(&self) -> Key {
        Key { shard: self.shard, generation: self.generation, tenure: self.tenure }
    }
}

/// What a seat holds of a fenced generation. Sent only when all that the node accepted is synced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fenced {
    /// The request that this answers.
    pub fence: Fence,
    /// For each ledger, the highest confirmed end that the owner has announced to this node.
    pub confirmed_ends: Vec<(LedgerId, Extent)>,
    /// Every intact entry that the node holds beyond those ends.
    pub entries: Vec<Entry>,
    /// The node could not read some such entry, so an entry that it does not list may still have been here.
    pub damaged: bool,
    /// The newest generation of the shard that the node has heard of, which is usually the fenced one.
    pub watermark: Key,
}

/// An entry's place in a generation, in the order in which a seat lists what it holds.
pub type EntryKey = (LedgerId, EntryId);

/// No entry comes before this one.
pub const FIRST_ENTRY: EntryKey = (LedgerId(0), 0);

/// A fence that asks for only a part of the seat's answer. That answer can be as large as all that the old owner left
/// unconfirmed, and neither a frame nor a link's queue may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailRead {
    /// It takes effect whatever is asked for.
    pub fence: Fence,
    /// Where the part begins. `None` asks for the whole answer if that is within `bytes_max`, and otherwise for an
    /// empty part, so that it can be repeated as a heartbeat.
    pub from: Option<EntryKey>,
    /// The part ends with the entry that takes it to this size.
    pub bytes_max: u64,
}

/// What a seat holds of a stretch of a fenced generation. It says nothing about any other entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailPart {
    /// Its entries and its confirmed ends are those of the stretch.
    pub fenced: Fenced,
    /// Where the stretch begins.
    pub from: EntryKey,
    /// Where the next one begins, unless this one goes to the end.
    pub next: Option<EntryKey>,
}

/// Entries that a recovery found on too few seats. The node stores them even if the generation is fenced or it has
/// restarted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copy {
    /// The recovery that sends it; echoed in the reply.
    pub fence: Fence,
    /// All of them go to every node that is asked, whatever their write sets.
    pub entries: Vec<Entry>,
}

/// The entries of the copy are synced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    /// The recovery that sent the copy.
    pub fence: Fence,
}

/// Pairs a [`ReadResult`] with its [`Read`]. The reader chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReadId(pub u64);

/// Asks one node for some confirmed entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// Echoed in the result.
    pub id: ReadId,
    /// The shard of the span's generation.
    pub shard: ShardId,
    /// The tenure of the span's generation.
    pub tenure: Tenure,
    /// The entries that are wanted.
    pub span: Span,
}

impl Read {
    /// The generation that is read.
    pub fn key(&self) -> Key {
        Key { shard: self.shard, generation: self.span.generation, tenure: self.tenure }
    }
}

/// Consecutive confirmed entries of one ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// A span never crosses into another generation.
    pub generation: GenerationId,
    /// The topic's ledger, or the state ledger.
    pub ledger: LedgerId,
    /// Numbered from the ledger's start in this generation.
    pub entries: Range<EntryId>,
    /// The answer stops once it has this many bytes, but holds at least one entry.
    pub bytes_max: u32,
}

/// A node's answer to one [`Read`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResult {
    /// Copied from the read.
    pub id: ReadId,
    /// Routes the answer to the shard's owner.
    pub shard: ShardId,
    /// The span's first entries, up to one that is missing or damaged here. Empty says only that the
    /// reader should try another seat.
    pub payloads: Vec<Payload>,
}

/// A storage node's report that a shard's owner seems to have failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// A shard that the receiver has asked to watch.
    pub shard: ShardId,
    /// The highest epoch that the node has heard an append or a fence from; zero if none.
    pub epoch: Epoch,
    /// The connection on which that owner last wrote has closed. Otherwise it is open and silent.
    pub closed: bool,
    /// The time since the close, or else since the owner last wrote. If it never has, it is the time since the
    /// shard was first watched.
    pub millis: u32,
}

/// Why received bytes are not a frame. The connection must then be closed.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The length is over [`FRAME_BYTES_MAX`], which usually means that the peer speaks another protocol.
    #[error("a frame of {0} bytes is over the limit; is this a Ledgerline storage connection?")]
    TooLarge(usize),
    /// The body was damaged on its way.
    #[error("a frame failed its checksum")]
    Checksum,
    /// A hello names another version. Nothing after that number was looked at.
    #[error("this node speaks storage-protocol version {VERSION}, not {0}; run matching releases")]
    Version(u16),
    #[error(
        "a frame is intact, and the peer claims storage-protocol version {VERSION} as this node does, but the \
         frame does not decode ({0}); run the same build on both"
    )]
    /// The peer's build has changed the protocol without changing its version.
    Undecodable(String),
}

impl From<postcard::Error> for FrameError {
    fn from(error: postcard::Error) -> Self {
        Self::Undecodable(error.to_string())
    }
}

/// The body's length and its CRC32C, both little-endian.
const HEADER_BYTES: usize = 8;

/// Appends one frame to `buffer`.
pub fn encode(message: &impl Message, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    put(message, buffer);
    let (header, body) = buffer[start..].split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc_fast::crc32_iscsi(body).to_le_bytes());
}

/// Adds to `buffer` all that [`encode`] would for this append, but for the frame's records, which must follow.
pub fn encode_append_head(incarnation: Incarnation, frame: &Frame, buffer: &mut Vec<u8>) {
    let (start, records) = (buffer.len(), frame.appends.as_bytes());
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    put(&(APPEND_VARIANT, incarnation, frame.id, frame.roll_call, records.len()), buffer);
    let (header, head) = buffer[start..].split_at_mut(HEADER_BYTES);
    let mut crc = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    crc.update(head);
    crc.update(records);
    header[..4].copy_from_slice(&((head.len() + records.len()) as u32).to_le_bytes());
    header[4..].copy_from_slice(&(crc.finalize() as u32).to_le_bytes());
}

/// The length of the frame that `buffer` begins with, by its header, if that has come.
pub fn claimed_length(buffer: &[u8]) -> Option<usize> {
    let header = buffer.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + u32::from_le_bytes(*header.first_chunk()?) as usize)
}

/// The first frame of `buffer` and its length, or `None` until all of it has arrived.
pub fn decode<M: Message>(buffer: &[u8]) -> Result<Option<(M, usize)>, FrameError> {
    let Some(body) = intact_body(buffer)? else { return Ok(None) };
    Ok(Some((decode_body(body)?, HEADER_BYTES + body.len())))
}

/// Like [`decode`], but appends that fit are copied into `room`, which the caller can keep in the cache by reusing it.
pub fn decode_request(buffer: &[u8], room: &mut BytesMut) -> Result<Option<(Request, usize)>, FrameError> {
    let Some(body) = intact_body(buffer)? else { return Ok(None) };
    let request = decode_request_body(body, |records| {
        (records.len() <= room.capacity()).then(|| {
            room.extend_from_slice(records);
            room.split().freeze()
        })
    })?;
    Ok(Some((request, HEADER_BYTES + body.len())))
}

/// Decodes a request that is exactly these bytes. Appends stay where they are.
pub fn decode_whole_request(bytes: Bytes) -> Result<Request, FrameError> {
    let body = intact_body(&bytes)?.filter(|body| HEADER_BYTES + body.len() == bytes.len());
    let body = body.expect("its length was taken from its header");
    decode_request_body(body, |records| Some(bytes.slice_ref(records)))
}

/// `keep` finds a place for the records of an append, if it can.
fn decode_request_body(
    body: &[u8],
    keep: impl FnOnce(&[u8]) -> Option<Bytes>,
) -> Result<Request, FrameError> {
    if let Ok(((APPEND_VARIANT, incarnation, id, roll_call, records), [])) =
        encoding::take::<(u32, _, _, _, &[u8])>(body)
        && let Some(records) = keep(records)
    {
        return Ok(Request::Append { incarnation, frame: Frame { id, roll_call, appends: records.into() } });
    }
    decode_body(body)
}

fn intact_body(buffer: &[u8]) -> Result<Option<&[u8]>, FrameError> {
    let Some((&[l0, l1, l2, l3, c0, c1, c2, c3], rest)) = buffer.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes([l0, l1, l2, l3]) as usize;
    if length > FRAME_BYTES_MAX {
        return Err(FrameError::TooLarge(length));
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    if crc_fast::crc32_iscsi(body) != u32::from_le_bytes([c0, c1, c2, c3]) {
        return Err(FrameError::Checksum);
    }
    Ok(Some(body))
}

fn decode_body<M: Message>(body: &[u8]) -> Result<M, FrameError> {
    if let Some(version) = M::announced_version(body).filter(|&version| version != VERSION) {
        return Err(FrameError::Version(version));
    }
    let (message, rest) = encoding::take(body)?;
    if !rest.is_empty() {
        return Err(FrameError::Undecodable("bytes are left over".into()));
    }
    Ok(message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoding_takes_one_frame_and_says_where_the_next_begins() {
        let mut buffer = Vec::new();
        encode(&Request::Ping, &mut buffer);
        let length = buffer.len();
        encode(&Request::Ping, &mut buffer);
        assert!(matches!(decode(&buffer), Ok(Some((Request::Ping, taken))) if taken == length));
    }

    #[test]
    fn appends_go_into_the_room_while_it_lasts_and_decode_the_same_either_way() {
        let frame = Frame { id: FrameId(2), roll_call: RollCallId(3), appends: vec![4; 100].into() };
        let request = Request::Append { incarnation: Incarnation(1), frame };
        let (mut buffer, mut room) = (Vec::new(), BytesMut::with_capacity(150));
        encode(&request, &mut buffer);
        for _ in 0..2 {
            assert_eq!(decode_request(&buffer, &mut room).unwrap(), Some((request.clone(), buffer.len())));
            assert_eq!(room.capacity(), 50);
        }
    }

    #[test]
    fn an_append_that_travels_in_two_pieces_is_the_same_and_is_decoded_in_place() {
        let frame = Frame { id: FrameId(2), roll_call: RollCallId(3), appends: vec![4; 300].into() };
        let (mut whole, mut pieces) = (Vec::new(), Vec::new());
        encode_append_head(Incarnation(1), &frame, &mut pieces);
        pieces.extend_from_slice(frame.appends.as_bytes());
        let request = Request::Append { incarnation: Incarnation(1), frame };
        encode(&request, &mut whole);
        assert_eq!((claimed_length(&pieces), &pieces), (Some(whole.len()), &whole));

        let end = pieces.as_ptr_range().end;
        let decoded = decode_whole_request(pieces.into()).unwrap();
        assert_eq!(decoded, request);
        let Request::Append { frame, .. } = decoded else { unreachable!() };
        assert!(frame.appends.as_bytes().is_unique() && frame.appends.as_bytes().as_ptr_range().end == end);
    }

    #[test]
    fn a_frame_that_is_too_large_is_refused_on_its_header_alone() {
        let decode_header = |length: usize| decode::<Request>(&(length as u64).to_le_bytes());
        assert!(matches!(decode_header(FRAME_BYTES_MAX), Ok(None)));
        assert!(matches!(decode_header(FRAME_BYTES_MAX + 1), Err(FrameError::TooLarge(_))));
    }
}
