//! Finding the sessions whose filters their home has no copy of.

use records::{Sharding, TopicName};
use topics::devices::{Sender, TopicAsk};
use topics::stored::SavedSession;
use topics::{DeviceStore, Session};

use crate::letters::to_topic;

/// Marks a question for a missing copy. No epoch is zero.
pub(super) const FOR_A_COPY: u64 = 0;
const QUESTIONS_PER_LOOK: usize = 256;

/// An earlier build made no copies, and noted no calls.
pub(super) fn lacks_copy(session: &Session, topic: &TopicName) -> bool {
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
