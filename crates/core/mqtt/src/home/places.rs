//! Admitting a connection to a topic. Whoever replaces it finds in its session's list every topic at which that may speak.

use probe::Bug;
use records::TopicName;
use topics::devices::{Edge, EdgeNews, Objection};
use topics::stored::{DeviceRecord, SavedFilters};

use super::Visit;
use super::slots::slot_of;
use crate::letters::to_edge;

impl Visit<'_, '_> {
    /// Whoever replaces the connection after this finds the topic in the list, and the guest at the topic.
    pub(super) fn admit(&mut self, edge: Edge, topic: TopicName) -> Result<u8, Objection> {
        let mut saved = self.of_connection(edge).ok_or(Objection::Superseded)?;
        let listed = saved.topics.len();
        let slot = slot_of(&mut saved, topic)?;
        if saved.topics.len() > listed {
            self.save_if_room(saved)?;
        }
        Ok(slot)
    }

    /// The same, in the place of a topic that the connection has `left`. The link with this `number` asks.
    pub(super) fn admit_instead(
        &mut self,
        edge: Edge,
        (topic, number): (TopicName, u64),
        left: &TopicName,
    ) -> Result<u8, Objection> {
        let mut saved = self.of_connection(edge).ok_or(Objection::Superseded)?;
        let as_of = (saved.epoch, number);
        // A copy that is newer than this note shows that the connection has returned to that topic since.
        let is_left = self.copy_of(left).as_of < as_of && !saved.topics.contains(&topic);
        if let Some(place) = saved.topics.iter_mut().find(|listed| is_left && *listed == left) {
            *place = topic.clone();
            // A refusal for a longer name's few bytes would keep the device from publishing.
            self.save(saved);
        }
        let slot = self.admit(edge, topic.clone())?;
        let copy = self.copy_of(&topic);
        if copy.as_of < as_of {
            // This also tells later connections that the device may hold packet IDs of this place.
            let copy = Box::new(SavedFilters { as_of, ..copy });
            self.store.change(DeviceRecord::Filters(self.name.clone(), topic, copy));
        }
        Ok(slot)
    }

    /// Tells a connection whether it may speak as this guest of a topic.
    pub(super) fn answer_use(
        &mut self,
        edge: Edge,
        (topic, guest): (&TopicName, u64),
        slot: Result<u8, Objection>,
    ) {
        let must_wait = self.has_due_will_for(topic) && !probe::planted(Bug::PublishBeforeDueWill);
        let news = match slot {
            Ok(slot) if must_wait => {
                probe::reached("devices: a connection is let in before an earlier will is stored");
                EdgeNews::AdmittedToRead { guest, slot }
            }
            Ok(slot) => EdgeNews::Admitted { guest, slot },
            Err(objection) => EdgeNews::Refused(objection),
        };
        self.store.post_when_durable(to_edge(edge, news));
    }

    fn copy_of(&mut self, topic: &TopicName) -> SavedFilters {
        self.store
            .session(self.name)
            .and_then(|session| session.filters.get(topic))
            .cloned()
            .unwrap_or_default()
    }
}
