//! A home's copy of its sessions' filters.
//!
//! A topic's deletion takes its guests' filters with it. A device that is told that its session is present does not
//! subscribe again, so its next connection puts them back from this copy.

use records::{Sharding, TopicName};
use topics::devices::{Change, Edge, EdgeNews, Objection, Sender, TopicAsk, TopicNews};
use topics::stored::{DeviceRecord, SavedFilters, SavedSession};
use topics::{DeviceStore, Session};

use super::Visit;
use crate::letters::{to_edge, to_topic};

/// Marks a question for a missing copy. No epoch is zero.
pub(super) const FOR_A_COPY: u64 = 0;
const QUESTIONS_PER_LOOK: usize = 256;

/// An earlier build made no copies, and noted no calls.
fn lacks_copy(session: &Session, topic: &TopicName) -> bool {
    session.called_at == 0 && session.saved().topics.contains(topic) && !session.filters.contains_key(topic)
}

/// Asks the topics for the filters of the sessions that an earlier build has left.
pub(super) fn ask_for_missing_copies(store: &mut DeviceStore, sharding: &Sharding) {
    let mut letters = Vec::new();
    for (name, session) in store.sessions().filter(|(_, session)| session.called_at == 0) {
        let SavedSession { birth, epoch, ref topics, .. } = *session.saved();
        for topic in
            topics.iter().filter(|topic| lacks_copy(session, topic)).take(QUESTIONS_PER_LOOK - letters.len())
        {
            let ask = TopicAsk::Join { name: name.name.clone(), birth, epoch, may_create: false };
            letters.push(to_topic(
                sharding.shard_of(topic),
                topic,
                Sender::Home(name.clone(), FOR_A_COPY),
                ask,
            ));
        }
    }
    for letter in letters {
        store.post_when_durable(letter);
    }
}

impl Visit<'_, '_> {
    pub(super) fn copy_answer(&mut self, topic: TopicName, news: TopicNews) {
        let filters = if let TopicNews::Joined { filters, .. } = news { filters } else { Vec::new() };
        if self.store.session(self.name).is_some_and(|session| lacks_copy(session, &topic)) {
            let copy = SavedFilters { as_of: (0, 0), filters };
            self.store.change(DeviceRecord::Filters(self.name.clone(), topic, Box::new(copy)));
        }
    }

    pub(super) fn copy_change(&mut self, edge: Edge, topic: TopicName, change: Change) {
        let Some(saved) = self.of_connection(edge) else {
            return self.store.post_when_durable(to_edge(edge, EdgeNews::Refused(Objection::Superseded)));
        };
        let known = self.store.session(self.name).and_then(|session| session.filters.get(&topic));
        let SavedFilters { as_of, mut filters } = known.cloned().unwrap_or_default();
        if as_of < (saved.epoch, change.serial) {
            filters.retain(|filter| !change.removed.contains(&filter.text));
            for (added, _) in change.added {
                filters.retain(|filter| filter.text != added.text);
                filters.push(added);
            }
            let copy = SavedFilters { as_of: (saved.epoch, change.serial), filters };
            self.store.change(DeviceRecord::Filters(self.name.clone(), topic.clone(), Box::new(copy)));
        }
        self.store.post_when_durable(to_edge(edge, EdgeNews::Copied(topic, change.serial)));
    }
}
