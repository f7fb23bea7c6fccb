//! Finding the sessions whose filters their home has no copy of.

use records::{Sharding, TopicName};
use topics::devices::{Sender, SessionName, TopicAsk};
use topics::stored::SavedSession;
use topics::transactions::Letter;
use topics::{DeviceStore, Session};

use crate::letters::to_topic;

/// Marks a question for a missing copy. No epoch is zero.
pub(super) const FOR_A_COPY: u64 = 0;
/// So many sessions' topics are asked at each look.
pub(super) const QUESTIONS_PER_LOOK: usize = 256;

/// An earlier build made no copies, and noted no calls.
pub(super) fn lacks_copy(session: &Session, topic: &TopicName) -> bool {
    session.called_at == 0 && session.saved().topics.contains(topic) && !session.filters.contains_key(topic)
}

pub(super) fn lacks_any_copy(session: &Session) -> bool {
    session.called_at == 0 && session.saved().topics.iter().any(|topic| lacks_copy(session, topic))
}

/// The questions for the copies that a session lacks.
fn questions<'a>(
    name: &'a SessionName,
    session: &'a Session,
    sharding: &'a Sharding,
) -> impl Iterator<Item = Letter> + 'a {
    let SavedSession { birth, epoch, ref topics, .. } = *session.saved();
    topics.iter().filter(|topic| lacks_copy(session, topic)).map(move |topic| {
        let ask = TopicAsk::Join { name: name.name.clone(), birth, epoch, may_create: false };
        to_topic(sharding.shard_of(topic), topic, Sender::Home(name.clone(), FOR_A_COPY), ask)
    })
}

/// Asks for one session's, and returns whether it lacks any. A connection must then wait, or nothing would show that.
pub(super) fn ask_for_copies(name: &SessionName, store: &mut DeviceStore, sharding: &Sharding) -> bool {
    let Some(session) = store.session(name) else { return false };
    let letters: Vec<_> = questions(name, session, sharding).collect();
    let lacks_any = !letters.is_empty();
    for letter in letters {
        store.post_when_durable(letter);
    }
    lacks_any
}
