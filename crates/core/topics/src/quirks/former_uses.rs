//! A transaction announces a topic or a subscription only once, although that may be deleted and made anew meanwhile.
//!
//! - Client: Go. Shown in 0.21 and 0.22.
//! - Later releases: kept. One that is mended is only refused more often than it needs.
//! - Timers: none.
//! - Bug: `journal/bugs/a-deletion-forgot-gos-transactions.md`.
//!
//! So the refusals of `hidden_sends.rs` and `repeated_batch_acks.rs` belong to the name. The shard remembers them beyond a
//! deletion and gives them to the next bearer of that name, until an operator lifts them.

use std::collections::{BTreeMap, BTreeSet};

use records::TopicName;
use siphasher::sip::SipHasher13;

use crate::stored::{FormerUse, QuirkRecord};

const USES_MAX: usize = 1024;

/// The uses of transactions that deleted topics and subscriptions have left, by the hash of the topic's name.
#[derive(Debug, Default)]
pub struct FormerUses(BTreeMap<u64, BTreeSet<FormerUse>>);

impl FormerUse {
    /// The use of the subscription with this name.
    pub fn acks(subscription: &str) -> Self {
        Self::Acks(hash(subscription))
    }
}

impl FormerUses {
    /// Whether a name that nothing bears may be added. Clients could announce any number of those.
    pub fn has_room(&self) -> bool {
        self.0.values().map(BTreeSet::len).take(USES_MAX).sum::<usize>() < USES_MAX
    }

    /// Returns what must be saved, unless the use is known.
    pub fn add(&mut self, topic: &TopicName, former: FormerUse) -> Option<QuirkRecord> {
        let key = hash(topic.as_str());
        self.load(key, former.clone()).then_some(QuirkRecord::FormerUse(key, former))
    }

    /// Returns what must be saved, if the name had any.
    pub fn lift(&mut self, topic: &TopicName) -> Option<QuirkRecord> {
        let key = hash(topic.as_str());
        self.load_lifting(key).then_some(QuirkRecord::FormerUsesLifted(key))
    }

    pub fn of(&self, topic: &TopicName) -> impl Iterator<Item = &FormerUse> + use<'_> {
        self.0.get(&hash(topic.as_str())).into_iter().flatten()
    }

    /// Returns whether the use is new.
    pub fn load(&mut self, key: u64, former: FormerUse) -> bool {
        self.0.entry(key).or_default().insert(former)
    }

    /// Returns whether the name had any uses.
    pub fn load_lifting(&mut self, key: u64) -> bool {
        self.0.remove(&key).is_some()
    }

    pub fn save(&self) -> impl Iterator<Item = QuirkRecord> {
        self.0
            .iter()
            .flat_map(|(&key, all)| all.iter().map(move |each| QuirkRecord::FormerUse(key, each.clone())))
    }
}

fn hash(name: &str) -> u64 {
    SipHasher13::new().hash(name.as_bytes())
}
