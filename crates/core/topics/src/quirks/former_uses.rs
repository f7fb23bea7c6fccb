//! A transaction announces a topic or a subscription only once, although that may be deleted and made anew meanwhile.
//!
//! - Client: Go. Shown in 0.21 and 0.22.
//! - Later releases: kept. One that is mended is only refused more often than it needs.
//! - Timers: none.
//! - Bug: `journal/bugs/a-deletion-forgot-gos-transactions.md`.
//!
//! So the refusals of `hidden_sends.rs` and `repeated_batch_acks.rs` belong to the name. The shard remembers them beyond a
//! deletion and gives them to the next bearer of that name, until an operator lifts them.
//!
//! Clients can make and delete any number of names. So a namespace that has left too many in one shard has them widened to
//! all of its names there, which refuses more and never less.

use std::collections::{BTreeMap, BTreeSet};

use records::TopicName;
use siphasher::sip::SipHasher13;
use smol_str::SmolStr;

use crate::stored::{FormerUse, QuirkRecord};

/// For one namespace in one shard.
const USES_MAX: usize = 1024;
/// In place of a name's hash, this stands for every name.
const ANY: u64 = 0;

/// The uses of transactions that deleted topics and subscriptions have left, by the hashes of namespace and topic.
#[derive(Debug, Default)]
pub struct FormerUses(BTreeMap<u64, BTreeSet<(u64, FormerUse)>>);

impl FormerUse {
    /// The use of the subscription with this name.
    pub fn acks(subscription: &str) -> Self {
        Self::Acks(hash(subscription))
    }

    fn widened(self) -> (u64, Self) {
        (ANY, if let Self::Acks(_) = self { Self::Acks(ANY) } else { self })
    }
}

impl FormerUses {
    /// Returns what must be saved, unless the use is known.
    pub fn add(&mut self, topic: &TopicName, former: FormerUse) -> Option<QuirkRecord> {
        let (namespace, topic) = keys_of(topic);
        self.load(namespace, topic, former.clone())
            .then_some(QuirkRecord::FormerUse(namespace, topic, former))
    }

    /// Returns what must be saved, if the name had any. Widened uses stay, since they stand for other names too.
    pub fn lift(&mut self, topic: &TopicName) -> Option<QuirkRecord> {
        let (namespace, topic) = keys_of(topic);
        self.load_lifting(namespace, topic).then_some(QuirkRecord::FormerUsesLifted(namespace, topic))
    }

    /// The subjects that may have sent to a topic of this name in transactions.
    pub fn senders(&self, topic: &TopicName) -> Vec<SmolStr> {
        let (namespace, topic) = keys_of(topic);
        let Some(uses) = self.0.get(&namespace) else { return Vec::new() };
        let of =
            |topic| uses.range((topic, FormerUse::Sends(SmolStr::default()))..(topic, FormerUse::Acks(0)));
        let subject = |(_, former): &(u64, FormerUse)| match former {
            FormerUse::Sends(subject) => subject.clone(),
            FormerUse::Acks(_) => unreachable!("those sort after all sends"),
        };
        of(ANY).chain(of(topic)).map(subject).collect()
    }

    /// Whether transactions may have acked on a subscription of this name.
    pub fn has_acks(&self, topic: &TopicName, subscription: &str) -> bool {
        let (namespace, topic) = keys_of(topic);
        self.0.get(&namespace).is_some_and(|uses| covers(uses, topic, &FormerUse::acks(subscription)))
    }

    /// Returns whether the use is new.
    pub fn load(&mut self, namespace: u64, topic: u64, former: FormerUse) -> bool {
        let uses = self.0.entry(namespace).or_default();
        let is_new = !covers(uses, topic, &former) && uses.insert((topic, former));
        if uses.len() > USES_MAX {
            *uses = std::mem::take(uses).into_iter().map(|(_, former)| former.widened()).collect();
        }
        is_new
    }

    /// Returns whether the name had any uses.
    pub fn load_lifting(&mut self, namespace: u64, topic: u64) -> bool {
        self.0.get_mut(&namespace).is_some_and(|uses| uses.extract_if(.., |(of, _)| *of == topic).count() > 0)
    }

    pub fn save(&self) -> impl Iterator<Item = QuirkRecord> {
        self.0.iter().flat_map(|(&namespace, uses)| {
            uses.iter().map(move |(topic, former)| QuirkRecord::FormerUse(namespace, *topic, former.clone()))
        })
    }
}

fn covers(uses: &BTreeSet<(u64, FormerUse)>, topic: u64, former: &FormerUse) -> bool {
    uses.contains(&(topic, former.clone())) || uses.contains(&former.clone().widened())
}

fn keys_of(topic: &TopicName) -> (u64, u64) {
    (hash(topic.namespace()), hash(topic.as_str()))
}

fn hash(name: &str) -> u64 {
    SipHasher13::new().hash(name.as_bytes()).max(ANY + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_namespace_that_leaves_too_many_names_has_them_widened_and_no_other_is_affected() {
        let [busy, sibling, other] =
            ["a/a/busy", "a/a/sibling", "b/b/other"].map(|it| TopicName::from_path(it).unwrap());
        let mut uses = FormerUses::default();
        uses.add(&other, FormerUse::acks("old"));
        uses.add(&busy, FormerUse::Sends("go".into()));
        assert!(uses.senders(&sibling).is_empty());
        (0..10 * USES_MAX).for_each(|number| _ = uses.add(&busy, FormerUse::acks(&number.to_string())));
        assert_eq!(uses.save().count(), 3);
        assert!(uses.lift(&busy).is_none());
        assert!(uses.has_acks(&busy, "0") && uses.has_acks(&sibling, "new"));
        assert_eq!(uses.senders(&busy), ["go"]);
        assert!(uses.has_acks(&other, "old") && !uses.has_acks(&other, "new"));
    }
}
