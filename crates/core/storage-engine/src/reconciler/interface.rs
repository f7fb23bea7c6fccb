//! What goes into the reconciler and what comes out of it.

use ledger::protocol::{Read, ReadResult, Scan, Scanned};
use ledger::reconcile::{Answer, News, Question};
use ledger::{Key, NodeName};

use crate::{Maintenance, MaintenanceResult};

/// Something that has happened, as the driver reports it.
#[derive(Debug)]
pub enum Input {
    /// The node's watch on the metadata store has seen a change.
    News(News),
    /// The metadata store's answer. There must be exactly one for each [`Output::Ask`].
    Answer(Answer),
    /// A task has ended. There must be exactly one for each [`Output::Maintenance`], with that task's
    /// [key](Maintenance::key).
    Maintenance(Option<Key>, MaintenanceResult),
    /// Another node has answered some reads.
    Read(Vec<ReadResult>),
    /// Another node has answered a scan.
    Scanned(Scanned),
    /// The connection to this node has failed. Reporting it is optional, and only saves a timeout.
    Unreachable(NodeName),
}

/// Something for the driver to do.
#[derive(Debug)]
pub enum Output {
    /// Send this to the metadata store.
    Ask(Question),
    /// Give this to the local [`Node`](crate::Node).
    Maintenance(Maintenance),
    /// Send these over a backlog connection to the named node. They may be lost, since a pull times out.
    Read(NodeName, Vec<Read>),
    /// The same for a scan.
    Scan(NodeName, Scan),
}

/// How far repair has got on this node, for metrics and for `/caught-up`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Every generation that names an earlier disk or incarnation of this node is closed and reconciled, and the
    /// disk can answer a roll call.
    pub caught_up: bool,
    /// The cluster's level, as far as this node has heard. Nothing newer may be written or sent.
    pub level: ledger::Level,
    /// The node is new, and gets no seats until members have noted it.
    pub is_joining: bool,
    /// The disk was empty at the start, and has not yet learnt enough to answer a roll call.
    pub is_empty: bool,
    /// The closed generations whose records name this node.
    pub generations: u64,
    /// The memory that their lists of ledgers take.
    pub record_bytes: u64,
    /// How many of them this node is not known to hold its whole share of.
    pub behind: u64,
    /// How many of them have entries that no holder could supply at the last try.
    pub stuck: u64,
    /// How many of those whose repairs this node plans are in fewer racks than they could be.
    pub badly_spread: u64,
    /// The generations that name this node and have an empty seat. No node is behind with that until one has room for it.
    pub short: u64,
    /// How many racks the active nodes name.
    pub racks: u64,
    /// This node names no rack, and so gets no seats, because the others' racks limit them.
    pub lacks_rack: bool,
    /// The node is neither draining nor forgotten.
    pub is_active: bool,
    /// How many nodes must have synced an entry before its receipt is sent.
    pub ack_quorum: u64,
    /// How many of those nodes may be in one rack, if the racks set a limit.
    pub rack_limit: Option<u64>,
    /// Generations on this disk that belong to a history which the metadata store does not have.
    pub foreign: u64,
    /// Payload bytes fetched from other nodes since the process started.
    pub pulled_bytes: u64,
    /// Those of them that came from another rack.
    pub pulled_cross_rack_bytes: u64,
    /// Generations deleted from this disk since the process started.
    pub dropped: u64,
    /// How many times since the start every closed generation has been read and checksummed.
    pub scrub_passes: u64,
}
