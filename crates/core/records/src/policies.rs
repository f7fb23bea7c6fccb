//! What an administrator may set for a namespace or a tenant.

use std::collections::BTreeMap;

use ledger::Replication;
use serde::{Deserialize, Serialize};

use crate::LimitKinds;
use crate::{Compatibility, Grants, Retention};

/// All that an administrator can set for a namespace.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// What the catalogue and the producers are held to.
    pub policies: Policies,
    /// How long messages are kept.
    pub retention: Retention,
    /// The JSON of each policy that changes nothing here, by its name.
    pub notes: Notes,
    /// What roles may do, beyond what their tokens say.
    pub grants: Grants,
}

/// What is kept about a namespace or a topic only for Pulsar's tools to read back. No broker follows it.
pub type Notes = BTreeMap<String, String>;

/// The length of all the names and values.
pub fn bytes_of(notes: &Notes) -> usize {
    notes.iter().map(|(name, value)| name.len() + value.len()).sum()
}

/// A namespace's settings, other than its retention. One without a record has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policies {
    // It drops what a restarted application sends again, which resends' bytes cannot show; its cost was not measured.
    // It is off by default because it also drops a new message whose ID does not rise. Turn it on where producers have
    // names and choose rising IDs. See journal/deduplication.md.
    /// Whether Pulsar's rule by sequence number applies. Resends are recognised by their bytes in any case.
    pub deduplication: Option<bool>,
    /// `None` if nobody has set it; see [`Self::auto_creation`].
    pub auto_creation: Option<AutoCreation>,
    /// `None` if nobody has set it; see [`Self::compatibility`].
    pub compatibility: Option<Compatibility>,
    /// The quorums that an administrator asked for. The cluster's own are at least as large.
    pub persistence: Option<Replication>,
    // It keeps a forgetful producer's plain text off the disks. It is off by default because it refuses every producer
    // that has no keys, and all of Go's. Turn it on where all producers encrypt. See journal/refusals.md.
    /// Whether producers must encrypt their messages, so that no plain text is stored.
    pub encryption_required: bool,
    /// Whether a Java consumer that could skip messages is held back for 4 s after its broker's crash. It is unless this
    /// says no. Say no where a quick failover matters more than a cumulative ack that can lose a message; see
    /// `journal/bugs/java-skipped-messages-at-a-move.md`.
    pub skip_protection: Option<bool>,
    // It keeps an unreviewed schema out of a shared topic. It is off by default because stock clients expect to add
    // their own. Turn it on where a pipeline uploads schemas. See journal/schema-check.md.
    /// Whether only administrators add versions of a schema, and clients do not.
    pub schemas_are_fixed: bool,
    /// How many leading levels of an MQTT name choose its topic. With none, all names share the topic `mqtt`.
    pub mqtt_levels: u8,
    // It lets transactions keep their batches. It is off by default because an abort loses any plain message that a client
    // has put into one. Turn it on where transactions have producers of their own. See
    // journal/bugs/an-abort-lost-a-plain-message.md.
    /// Whether no producer sends plainly while it has a transaction's messages to send.
    pub has_unmixed_batches: bool,
}

impl Policies {
    /// The rule in force. By default, using a topic creates it without partitions.
    pub fn auto_creation(&self) -> AutoCreation {
        self.auto_creation.unwrap_or(AutoCreation { is_allowed: true, partitions: 0 })
    }

    /// The rule in force. The default is Pulsar's.
    pub fn compatibility(&self) -> Compatibility {
        self.compatibility.unwrap_or(Compatibility::Full)
    }
}

/// What happens when a client uses a topic that does not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AutoCreation {
    /// Whether the topic is created.
    pub is_allowed: bool,
    /// How many partitions it gets. Zero is not partitioned.
    pub partitions: u32,
}

/// A tenant's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Tenant {
    /// The roles that may use and administer all of the tenant.
    pub admin_roles: Vec<String>,
    /// The clusters that Pulsar would let the tenant use.
    pub allowed_clusters: Vec<String>,
    /// Whether the roles were set on a secured cluster. Others are only read back.
    pub are_roles_enforced: bool,
}

impl Settings {
    /// The limits that an edit of these settings leaves alone.
    pub fn untouched_by<E>(&self, edit: impl FnOnce(&mut Self) -> Result<(), E>) -> LimitKinds {
        LimitKinds::untouched_by(|retention| {
            let mut probe = Self { retention: *retention, ..self.clone() };
            probe.policies.deduplication = None;
            if edit(&mut probe).is_ok() {
                *retention = Retention { deduplication: probe.policies.deduplication, ..probe.retention };
            }
        })
    }

    /// Whether an edit of these settings turns Pulsar's deduplication off, or would if that were on.
    pub fn is_deduplication_ended_by<E>(&self, edit: impl FnOnce(&mut Self) -> Result<(), E>) -> bool {
        let mut probe = self.clone();
        probe.policies.deduplication = Some(true);
        edit(&mut probe).is_ok() && probe.policies.deduplication != Some(true)
    }

    /// Whether an edit of these settings turns Pulsar's deduplication on, or would if that were off.
    pub fn is_deduplication_begun_by<E>(&self, edit: impl FnOnce(&mut Self) -> Result<(), E>) -> bool {
        let mut probe = self.clone();
        probe.policies.deduplication = None;
        edit(&mut probe).is_ok() && probe.policies.deduplication == Some(true)
    }
}
