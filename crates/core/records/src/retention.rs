//! How long messages are kept, and how far a subscription may lag.

use std::time::Duration;

use ledger::Revision;
use serde::{Deserialize, Serialize};

use crate::caps::Caps;

/// A broker drops messages only for this long after it has asked the store whether its limits are current. So whoever
/// changes a limit knows, this much later, that the old one drops nothing more.
pub const LIMITS_LEASE: Duration = Duration::from_secs(3);
/// The same by another machine's clock. The tenth allows for clocks that run at different rates.
pub const LIMITS_LEASE_AT_MOST: Duration = LIMITS_LEASE.saturating_add(LIMITS_LEASE.checked_div(10).unwrap());

/// How long a namespace's or a topic's messages are kept. The default keeps everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    // These two give space back: within 10 s of being set, in one trial. They are off by default because what they
    // delete cannot be replayed. Set one in every namespace whose disks would otherwise fill. See
    // journal/retention.md.
    /// Messages that every subscription has acked may go at this age...
    pub age_seconds: Option<u64>,
    /// ...or when their topic holds more than this.
    pub bytes: Option<u64>,
    // It bounds what a stuck subscription can leave unacked. It is off by default because it drops unacked messages,
    // or stops producers. Set it where that is better than full disks. See journal/one-backlog.md.
    /// How far a subscription may lag.
    pub backlog_bytes: Option<u64>,
    /// What happens to a subscription that lags by more.
    pub backlog_policy: BacklogPolicy,
    // It spares consumers stale messages. It is off by default because it drops unacked ones. Set it where a late
    // message is worthless, as a position is. See journal/append-time.md.
    /// Messages count as acked by every subscription at this age.
    pub ttl_seconds: Option<u64>,
    /// In a topic's own record, what replaces its namespace's [`Policies::deduplication`](crate::Policies).
    pub deduplication: Option<bool>,
    /// They share this record because every lane watches it, for topics and namespaces alike.
    pub caps: Caps,
}

impl Retention {
    /// No limit, because someone said so. `None` means that nobody has said anything, and in a topic's own
    /// record it defers to the namespace.
    pub const LIFTED: Option<u64> = Some(u64::MAX);

    /// The same in a topic's own record, but only for as long as [Kafka's settings](crate::kafka_settings) say what it keeps.
    pub const WAIVED: Option<u64> = Some(u64::MAX - 2);

    /// The same, but only for as long as those settings have a policy that keeps everything.
    pub const SUSPENDED: Option<u64> = Some(u64::MAX - 3);

    /// Whether a limit is any of those three.
    pub fn is_lifted(limit: Option<u64>) -> bool {
        [Self::LIFTED, Self::WAIVED, Self::SUSPENDED].contains(&limit)
    }

    /// It keeps everything, whatever its namespace has.
    pub const ALL_LIFTED: Self = Self {
        age_seconds: Self::LIFTED,
        bytes: Self::LIFTED,
        backlog_bytes: Self::LIFTED,
        backlog_policy: BacklogPolicy::Skip,
        ttl_seconds: Self::LIFTED,
        deduplication: None,
        caps: Caps::UNSET,
    };

    /// What is in force for a topic that has this record. No limit of the result is [`Self::LIFTED`].
    pub fn over(self, namespace: Self) -> Self {
        let limit =
            |own: Option<u64>, inherited| own.or(inherited).filter(|&set| !Self::is_lifted(Some(set)));
        // A namespace's zero says that it keeps nothing, which a topic that has either limit of its own overrides.
        let has_own = self.age_seconds.or(self.bytes).is_some();
        let inherited = |limit: Option<u64>| limit.filter(|&limit| limit > 0 || !has_own);
        Self {
            age_seconds: limit(self.age_seconds, inherited(namespace.age_seconds)),
            bytes: limit(self.bytes, inherited(namespace.bytes)),
            ttl_seconds: limit(self.ttl_seconds, namespace.ttl_seconds),
            backlog_bytes: limit(None, namespace.backlog_bytes),
            backlog_policy: namespace.backlog_policy,
            deduplication: self.deduplication,
            caps: self.caps.over(namespace.caps),
        }
    }

    /// The record with each age, size and time to live raised to the other's. Both are as [in force](Self::in_force).
    pub fn or_longer(self, other: Self) -> Self {
        let longer = |own: Option<u64>, other: Option<u64>| Some(own?.max(other?));
        Self {
            age_seconds: longer(self.age_seconds, other.age_seconds),
            bytes: longer(self.bytes, other.bytes),
            ttl_seconds: longer(self.ttl_seconds, other.ttl_seconds),
            ..self
        }
    }

    /// What a namespace's record means for a topic without one of its own.
    pub fn in_force(self) -> Self {
        Self::default().over(self)
    }

    /// The limits that are set here, and that drop messages.
    pub fn dropping(self) -> LimitKinds {
        let own = self.in_force();
        LimitKinds {
            age: own.age_seconds.is_some(),
            size: own.bytes.is_some(),
            backlog: own.backlog_bytes.is_some() && own.backlog_policy == BacklogPolicy::Skip,
            ttl: own.ttl_seconds.is_some(),
            deduplication: self.deduplication == Some(true),
        }
    }

    /// The record with those of the `kinds` lifted that drop messages. Deduplication stays, or repeats would be stored.
    pub fn without(self, kinds: LimitKinds) -> Self {
        let kinds = kinds.and(self.dropping());
        let limit = |is_lifted, limit| if is_lifted { Self::LIFTED } else { limit };
        Self {
            age_seconds: limit(kinds.age, self.age_seconds),
            bytes: limit(kinds.size, self.bytes),
            backlog_bytes: limit(kinds.backlog, self.backlog_bytes),
            ttl_seconds: limit(kinds.ttl, self.ttl_seconds),
            ..self
        }
    }
}

/// Some of the policies that drop messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitKinds {
    /// [`Retention::age_seconds`].
    pub age: bool,
    /// [`Retention::bytes`].
    pub size: bool,
    /// [`Retention::backlog_bytes`].
    pub backlog: bool,
    /// [`Retention::ttl_seconds`].
    pub ttl: bool,
    /// Pulsar's deduplication, which a namespace has among its [`Policies`](crate::Policies).
    pub deduplication: bool,
}

impl LimitKinds {
    /// None of them.
    pub const NONE: Self = Self { age: false, size: false, backlog: false, ttl: false, deduplication: false };
    /// All of them.
    pub const ALL: Self = Self { age: true, size: true, backlog: true, ttl: true, deduplication: true };

    /// Those that nobody has set since a restore, where the retention has this `revision` and this is `noted` for it.
    pub fn suspended(revision: Revision, noted: Option<Self>, restored_at: Revision) -> Self {
        let is_restored = restored_at != Revision::ABSENT && revision <= restored_at;
        if is_restored { Self::ALL } else { noted.unwrap_or_default() }
    }

    /// Those that an edit leaves alone. One that it sets to the value that it had is not among them.
    /// Deduplication is touched only by turning it on.
    pub fn untouched_by(edit: impl FnOnce(&mut Retention)) -> Self {
        // No request can give this value.
        let odd = Some(u64::MAX - 1);
        let mut probe = Retention {
            age_seconds: odd,
            bytes: odd,
            backlog_bytes: odd,
            ttl_seconds: odd,
            ..Retention::default()
        };
        edit(&mut probe);
        Self {
            age: probe.age_seconds == odd,
            size: probe.bytes == odd,
            backlog: probe.backlog_bytes == odd,
            ttl: probe.ttl_seconds == odd,
            deduplication: probe.deduplication != Some(true),
        }
    }

    /// Those that are in both.
    pub fn and(self, other: Self) -> Self {
        Self {
            age: self.age && other.age,
            size: self.size && other.size,
            backlog: self.backlog && other.backlog,
            ttl: self.ttl && other.ttl,
            deduplication: self.deduplication && other.deduplication,
        }
    }
}

/// What a backlog beyond its limit does. The names are Pulsar's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BacklogPolicy {
    /// The subscription skips its oldest messages.
    #[default]
    #[serde(rename = "consumer_backlog_eviction")]
    Skip,
    /// Producers are sent away, and keep trying.
    #[serde(rename = "producer_request_hold")]
    Hold,
    /// Producers are sent away, and fail their sends.
    #[serde(rename = "producer_exception")]
    Fail,
}
