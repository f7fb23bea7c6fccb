//! A lane's boundary: what comes in from the cluster, and what goes out to the cluster and to clients.

use ledger::archive::{ArchiveReply, ArchiveRequest};
use ledger::meta::{MetaId, MetaReply, MetaRequest};
use ledger::protocol::{Reply, Request};
use ledger::{Incarnation, ShardId};
use records::Change;
use records::catalogue::{Answer, Question, Refusal};
use topics::{Attachment, ClientId, Events, admin, transactions};

use crate::mail::Mail;

/// One attempt to connect to a storage node. A lane never uses an id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// What reaches a lane from the rest of the cluster.
#[derive(Debug)]
pub enum Input {
    /// A storage node has replied.
    Storage(LinkId, Reply),
    /// More of a storage node's reply has arrived, but not all of it.
    LinkProgressed(LinkId),
    /// The link failed to connect, broke, or overran its buffer. It is not sent for one that the lane closed.
    LinkClosed(LinkId),
    /// The metadata store has answered [`Peers::meta`].
    Meta(MetaId, MetaReply),
    /// The bucket's threads have answered [`Peers::archive`].
    Archive(ShardId, MetaId, ArchiveReply),
    /// The catalogue has answered [`Peers::catalogue`]. `None` means that the metadata store did not answer.
    Catalogue(MetaId, Option<Answer>),
    /// A watched record has changed.
    Change(Change),
    /// An operator's request, for the lane that would serve the topic's shard. It is answered in
    /// [`Lane::admin_outcomes`](crate::Lane::admin_outcomes).
    Admin(admin::RequestId, admin::Request),
    /// What has come of one of [`Lane::relays`](crate::Lane::relays).
    Relayed(admin::RequestId, admin::Outcome),
    /// The admin API has answered the request with this number, which a protocol has made for this client. The status of
    /// HTTP and the body follow.
    Administered(ClientId, u64, u16, String),
    /// The broker doubts that clients can reach it. Those that have a producer or a consumer are to show that they can.
    Doubted,
    /// This broker has failed, so the connections that its door has relayed here are dead.
    DoorLost(Incarnation),
    /// Whether this broker is cut off, and has shut its own door. A client that comes through that is told only of schemas.
    DoorShut(bool),
    /// The gateway at this IP address has failed, so the connections that have come through it are dead.
    GatewayLost([u8; 16]),
    /// Another lane has written.
    Mail(Mail),
    /// The keeper of the backup asks for this.
    Beat(crate::beat::Step),
    /// It has so many of these generations' entries from [enclosures](ledger::cut::Enclosure), and none of any other's.
    Enclosed(std::sync::Arc<std::collections::BTreeMap<ledger::Key, u64>>),
    /// Whether the cluster is being handed over. While it is, the lane hangs up on every client, and rolls after each cut.
    Seal(bool),
    /// No other cluster will have taken this one's place before this time. From then on the lane hangs up on every client, and
    /// takes no shard. It reads the clock itself, so that holds from its first turn after a pause.
    Mandate(ledger::WallTime),
    /// Whether other nodes have vouched for the wall time. Until they have, the lane takes no shard and no device.
    HasTime(bool),
}

/// The way to the rest of the cluster.
pub trait Peers {
    /// Opens a link to a storage node. Requests may follow at once, and the driver holds them until it is up.
    fn connect(&mut self, link: LinkId, address: &str);

    /// Sends a request on a link.
    fn request(&mut self, link: LinkId, request: Request);

    /// Closes a link.
    fn disconnect(&mut self, link: LinkId);

    /// Asks the metadata store, which answers once, with [`Input::Meta`].
    fn meta(&mut self, id: MetaId, request: MetaRequest);

    /// Asks the bucket's threads, which answer once, with [`Input::Archive`]. Only a lane that has a bucket does.
    fn archive(&mut self, _shard: ShardId, _id: MetaId, _request: ArchiveRequest) {
        unreachable!("this driver has no bucket")
    }

    /// Asks the catalogue, which answers once, with [`Input::Catalogue`].
    fn catalogue(&mut self, id: MetaId, question: Question);
}

/// The way out of a lane, which a client protocol implements. The topics' events pass through it too.
pub trait Protocol: Events {
    /// Tells a client something that does not come from a topic. It is dropped if the connection has closed.
    fn respond(&mut self, client: ClientId, response: Response<'_>);

    /// Closes a connection, after trying to send what is queued.
    fn close(&mut self, client: ClientId);

    /// The driver's way to the cluster.
    fn peers(&mut self) -> &mut impl Peers;
}

/// What a lane tells a client. A bare `u64` is the id of the request that is answered.
#[derive(Debug)]
pub enum Response<'a> {
    /// Where a topic is served, or why the client should ask again later.
    Lookup(u64, Result<Destination, String>),
    /// The catalogue's answer to a question. `None` means that the metadata store is busy or out of reach.
    Catalogue(u64, &'a Question, Option<Answer>),
    /// The lane has no answer, and may have missed a change which other lanes have told.
    Outdated(u64, &'a Question),
    /// The catalogue has refused an attach.
    AttachRefused(Attachment, u64, &'a Refusal),
    /// The catalogue has refused a topic watcher.
    Refused(u64, &'a Refusal),
    /// A coordinator's answer. `None` means that it has not been reached, and the call may or may not have been carried out.
    Coordinator(&'a CoordinatorCall, Option<transactions::Answer>),
    /// See [`Input::Administered`].
    Administered(u64, u16, String),
    /// A topic watcher has begun.
    WatchBegan {
        /// The id of the request that began it.
        request_id: u64,
        /// The id that its client gave it.
        watcher_id: u64,
        /// The topics that match now.
        topics: Vec<String>,
    },
    /// Topics that match a watcher have come or gone.
    WatchChanged {
        /// The id that its client gave it.
        watcher_id: u64,
        /// The new topics.
        added: Vec<String>,
        /// The deleted topics.
        removed: Vec<String>,
    },
}

/// The lane to which a client should go for a topic.
#[derive(Debug)]
pub struct Destination {
    /// Its `host:port`.
    pub address: String,
    /// What the client is to do there.
    pub referral: Referral,
    /// Whether it must go there through the door that it has called.
    pub is_through_door: bool,
}

/// Whether a [`Destination`] serves the topic, or is only a better place to ask, because the answering lane's view is stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Referral {
    /// The client attaches there.
    Final,
    /// It was the owner when this lane last heard. The client asks again there.
    Recorded,
    /// It may know more. The client asks again there, and says that it is searching.
    Search,
}

/// A client's call.
#[derive(Debug)]
pub struct CoordinatorCall {
    /// Its connection.
    pub client: ClientId,
    /// The answer carries this back.
    pub request_id: u64,
    /// The coordinator's index.
    pub coordinator: u64,
    /// What it asks.
    pub call: transactions::Call,
}
