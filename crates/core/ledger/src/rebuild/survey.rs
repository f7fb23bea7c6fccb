//! What a rebuild asks of a storage node, and what it is told.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::catalogue_copy::{Catalogue, Summary};
use crate::protocol::Gather;
use crate::roll_call::Notes;
use crate::{ClusterId, DiskId, EntryId, Holder, Incarnation, Key, NodeName, Payload, Ranges};

/// A question to a storage node that awaits a rebuild. None changes anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Survey {
    /// Answered with [`Finding::Overview`].
    Overview,
    /// Answered with [`Finding::Catalogue`].
    Catalogue,
    /// Answered with [`Finding::Holdings`], one for each.
    Generations(Vec<Key>),
    /// Answered with [`Finding::Rack`]. It is asked at any level, so release 0.1.0 cannot be surveyed by this build.
    Rack,
    /// Answered with [`Finding::Entries`]. A promotion reads a far rack in this way if that has restarted without etcd.
    Entries(Gather),
}

/// The answer to a [`Survey`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each question names its answer")]
pub enum Finding {
    Overview(Box<Overview>),
    Catalogue(Catalogue),
    Holdings(Vec<Holding>),
    Rack(Option<SmolStr>),
    Entries(Vec<Payload>),
}

/// Who a node is, and what its disk has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overview {
    /// Its configured name.
    pub node: NodeName,
    /// The run that answers. One that has restarted since may have served meanwhile.
    pub incarnation: Incarnation,
    /// `None` for an empty directory.
    pub cluster: Option<ClusterId>,
    /// The directory's ID.
    pub disk: DiskId,
    /// What it knows of roll calls and of the other nodes.
    pub notes: Notes,
    /// The newest generation that it has heard of, for each shard.
    pub watermarks: Vec<Key>,
    /// The generations of which it has anything.
    pub generations: Vec<Key>,
    /// Its copy of the catalogue.
    pub catalogue: Summary,
    /// The count by which an old copy of a disk is recognised.
    pub mark: u64,
    /// Where its directory lies, by which any copy of the files is recognised. Only its driver knows that.
    pub place: Option<u64>,
}

/// What one node has of one generation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// Its intact entries.
    pub entries: Ranges,
    /// The bytes of those that are the generation's contents.
    pub contents: BTreeMap<EntryId, Bytes>,
    /// It may have had more.
    pub admits_loss: bool,
}

/// What each disk that has some of a generation has of it.
pub type Holdings = Vec<(Holder, Holding)>;

impl Overview {
    /// The node and its disk, as records name them.
    pub fn holder(&self) -> Holder {
        Holder { node: self.node.clone(), disk: self.disk }
    }
}
