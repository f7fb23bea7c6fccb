//! Finding out after a takeover who sent each entry beyond the checkpoint, and making sure beforehand that this is possible.

use message::{Body, Metadata};

use super::fingerprint::{Fingerprint, HashKey};
use super::history::Entry;
use super::name::NameId;
use super::names::{Names, STRAYS};
use super::naming::Naming;
use super::numbers::is_numbered;
use super::verdict::Stamp;
use crate::entries::Offset;

impl Names {
    /// What to store in place of a new send, if other subjects spell its name alike. A mark tells a takeover whose it is.
    #[inline]
    pub fn mark(&self, id: NameId, stamp: Stamp, body: &Body) -> Option<Body> {
        let key = self.key.filter(|_| stamp.sequence.is_some() && self.all[&id].has_namesake)?;
        Some(body.marked(mark_of(key, id, key.fingerprint(&[&body.bytes]))))
    }

    /// Remembers an entry that a takeover has found beyond the checkpoint. Only its metadata says who sent it.
    pub fn replay(&mut self, offset: Offset, metadata: &Metadata, body: &Body) {
        let Some(key) = self.key else { return };
        let has_index = metadata.index_bytes.is_some() && !probe::planted(probe::Bug::FingerprintCoversIndex);
        let unindexed = has_index.then(|| body.without_index());
        let body = unindexed.as_ref().unwrap_or(body);
        let text = metadata.producer_name;
        let mut senders: smallvec::SmallVec<[NameId; 2]> = self.spelled(text).collect();
        let unmarked = body.unmarked().and_then(|(mark, sent)| {
            let bytes = key.fingerprint(&[&sent.bytes]);
            Some((*senders.iter().find(|&&id| mark_of(key, id, bytes) == mark)?, sent))
        });
        let body = unmarked.as_ref().map_or(body, |(_, sent)| sent);
        senders.retain(|id| unmarked.as_ref().is_none_or(|(sender, _)| sender == id));
        let is_stray = metadata.is_replicated || text == STRAYS || senders.is_empty();
        let naming = (!is_stray).then(|| Naming::of(text));
        let mut stamp = Stamp::of(metadata, body, key, naming);
        if is_stray {
            probe::reached("deduplication: a replayed entry does not say who sent it");
            let strays = self.find(STRAYS, "").unwrap_or_else(|| self.add(STRAYS.into(), "".into()));
            senders = smallvec::smallvec![strays];
        }
        // Under the wrong name a fingerprint does no harm, but a sequence number could have new messages dropped.
        stamp.sequence.take_if(|_| senders.len() > 1);
        let is_counted = stamp.sequence.is_some() && is_numbered(metadata);
        for id in senders {
            self.edit_count(id, |count| count.confirm(is_counted.then_some((*metadata, body))));
            self.edit(id, |name| {
                let own = naming.map(|_| name.fingerprinting());
                let Stamp { fingerprint, .. } =
                    if own == naming { stamp } else { Stamp::of(metadata, body, key, own) };
                name.history.push(Entry { offset, fingerprint });
                let sequence = stamp.sequence.map(|declared| name.complete(declared, metadata, body));
                sequence.into_iter().for_each(|sequence| name.numbers.keep(sequence));
                name.set_away(None);
            });
            self.note_change(id);
        }
    }
}

/// Only the topic's key makes one, so no producer can have its entry credited to another subject.
fn mark_of(key: HashKey, sender: NameId, bytes: Fingerprint) -> u64 {
    key.fingerprint(&[&sender.0.to_le_bytes(), &bytes.0.to_le_bytes()]).0
}
