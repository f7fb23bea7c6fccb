//! The places in a session's list of topics.

use records::TopicName;
use topics::devices::Objection;
use topics::stored::SavedSession;

/// How many topics a session may use at a time. Its packet IDs have six bits for them.
pub const TOPICS_MAX: usize = 64;

/// A topic's place in the session's list, to which it is added if it is new.
pub fn slot_of(saved: &mut SavedSession, topic: TopicName) -> Result<u8, Objection> {
    let slot = saved.topics.iter().position(|listed| *listed == topic).unwrap_or(saved.topics.len());
    if slot == TOPICS_MAX {
        return Err(Objection::OverLimit(too_many_topics()));
    }
    if slot == saved.topics.len() {
        saved.topics.reserve_exact(1);
        saved.topics.push(topic);
    }
    Ok(slot as u8)
}

pub fn too_many_topics() -> String {
    format!(
        "a session may use {TOPICS_MAX} topics at a time; unsubscribe from one, or lower its namespace's mqtt_levels"
    )
}
