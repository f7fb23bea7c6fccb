//! The catalogue: what the metadata store knows of namespaces, topics and schemas.
//!
//! A topic's messages and cursors are in its shard's ledgers; the catalogue only says that the topic
//! exists. It is asked when a client looks for partitions, creates a topic or brings a schema, and
//! never for a publish, a delivery, an ack, or a takeover of topics without schemas.

use ledger::Revision;
use smol_str::SmolStr;

use crate::{Schema, SchemaVersion, TopicPath, namespace_of};

/// What a lane asks the catalogue for a client. Any question may be answered with [`Answer::Refused`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Question {
    /// Answered with [`Answer::Partitions`]. Unless `may_create`, the topic has to exist.
    Partitions {
        /// The topic that is asked about.
        topic: TopicPath,
        /// Whether the client allows the topic to be created, if it does not exist.
        may_create: bool,
    },
    /// Answered with [`Answer::Admitted`].
    Admit(Admission),
    /// Answered with [`Answer::Recognised`].
    Recognise(Recognition),
    /// Answered with [`Answer::Topics`].
    Topics(Selection),
    /// Answered with [`Answer::Changes`]. Without a revision, the answer adds every topic that is selected now.
    /// With one, it may be held back for some seconds, until a topic comes or goes.
    Changes {
        /// The topics that are watched.
        selection: Selection,
        /// The revision of the last answer.
        after: Option<Revision>,
    },
    /// Answered with [`Answer::Schema`]. Without a version, the latest.
    Schema {
        /// The topic that is asked about.
        topic: TopicPath,
        /// The version that is wanted.
        version: Option<SchemaVersion>,
    },
    /// The same, but only this broker's own copy of the schemas is asked, and never the store. It is not refused.
    MirroredSchema {
        /// The topic that is asked about.
        topic: TopicPath,
        /// The version that is wanted.
        version: Option<SchemaVersion>,
        /// The HTTP `host:port` of another broker, whose copy is asked if this one's lacks the version.
        peer: Option<SmolStr>,
    },
}

impl Question {
    /// Whether a client will write or read messages with a schema, once this is answered.
    pub fn admits_a_schema(&self) -> bool {
        match self {
            Self::Admit(admission) => admission.schema.is_some() || admission.wants_translation,
            Self::Recognise(_) => true,
            Self::Partitions { .. }
            | Self::Topics(_)
            | Self::Changes { .. }
            | Self::Schema { .. }
            | Self::MirroredSchema { .. } => false,
        }
    }

    /// The namespace whose share of the catalogue's time and memory this question uses.
    pub fn namespace(&self) -> &str {
        match self {
            Self::Partitions { topic, .. }
            | Self::Admit(Admission { topic, .. })
            | Self::Schema { topic, .. }
            | Self::MirroredSchema { topic, .. } => namespace_of(topic),
            Self::Recognise(recognition) => &recognition.namespace,
            Self::Topics(selection) | Self::Changes { selection, .. } => &selection.namespace,
        }
    }
}

/// Some of a namespace's topics.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selection {
    /// The namespace, as `tenant/namespace`.
    pub namespace: SmolStr,
    /// Whether persistent topics are included.
    pub persistent: bool,
    /// Whether non-persistent topics are included.
    pub non_persistent: bool,
    /// A regular expression that a topic's whole name must match, less its scheme and any partition number.
    pub pattern: Option<SmolStr>,
}

/// The topics of a [`Selection`], by their full names. Each partition is listed under its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicList {
    /// The names, in order.
    pub names: Vec<String>,
    /// False if there was no pattern, or if it is in a dialect that only the client can apply.
    pub is_filtered: bool,
}

/// How a [`Selection`] has changed. A name may be added again, or removed without ever having been added.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TopicChanges {
    /// The full names of the topics that have come.
    pub added: Vec<String>,
    /// The full names of the topics that have gone.
    pub removed: Vec<String>,
    /// Every change up to this revision is included, so the next question asks for what came after it.
    pub revision: Revision,
}

/// Asks whether a client may use a topic, listing the topic and storing the schema if they are new.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Admission {
    /// The topic to which the client attaches.
    pub topic: TopicPath,
    /// Whether its shard has never had the topic. Only then are its watchers counted.
    pub is_new: bool,
    /// Whether the client allows the topic to be created, if it does not exist.
    pub may_create: bool,
    /// The client's schema, and what it uses that for.
    pub schema: Option<(Schema, SchemaUse)>,
    /// Whether a client without a schema is refused if the topic has one.
    pub requires_schema: bool,
    /// Whether the answer is to have the topic's translation.
    pub wants_translation: bool,
    /// Decides whether its schema can become that of a whole feed.
    pub reach: crate::Reach,
}

impl Admission {
    /// That of a client which may create the topic, and brings no schema.
    pub fn plain(topic: TopicPath) -> Self {
        Self {
            topic,
            is_new: false,
            may_create: true,
            schema: None,
            requires_schema: false,
            wants_translation: false,
            reach: crate::Reach::ALL,
        }
    }
}

/// Asks which version one schema is, in each of many topics that exist. It changes nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recognition {
    /// That of all the topics.
    pub namespace: SmolStr,
    /// What their clients have brought.
    pub schema: Schema,
    /// In order, each once.
    pub topics: Vec<TopicPath>,
}

/// Whether a client produces or consumes with its schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SchemaUse {
    /// A producer's schema becomes a new version, if it is new and compatible.
    Write,
    /// A reader's schema is stored only if the topic has none.
    Read,
}

/// What the catalogue says to a [`Question`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Zero is not partitioned.
    Partitions(u32),
    /// With the version of the client's schema, and how many topic watchers are told of the topic.
    Admitted {
        /// `None` if the client brought no schema.
        version: Option<SchemaVersion>,
        /// Zero unless the topic is new.
        watchers: u32,
        /// Whether it is one of a topic's partitions, and not merely named like one.
        is_partition: bool,
        /// If a producer's topic had schemas before it shared a feed's, that feed's number for each of them. `None` unless asked for.
        translation: Option<Vec<u32>>,
    },
    /// For each topic, the version with which it would admit the client, or `None` if only an [`Admission`] can tell.
    Recognised(Vec<Option<SchemaVersion>>),
    /// The topics that are selected.
    Topics(TopicList),
    /// The selected topics that have come or gone.
    Changes(TopicChanges),
    /// One version of a topic's schema.
    Schema(SchemaVersion, Schema),
    /// The request cannot be granted.
    Refused(Refusal),
}

/// Why the catalogue refuses a request. The text is for the client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The tenant, namespace, topic or schema does not exist.
    #[error("{0}")]
    NotFound(String),
    /// The request contradicts what exists, as creating a topic twice does.
    #[error("{0}")]
    Conflict(String),
    /// The topic cannot take the schema.
    #[error("{0}")]
    IncompatibleSchema(String),
    /// The request would pass a quota or another limit, which the text names. Asking again will not help.
    #[error("{0}")]
    OverLimit(String),
    /// The topic, or one of its subscriptions, is being deleted. Asking again will soon help.
    #[error("{0}")]
    NotNow(String),
}
