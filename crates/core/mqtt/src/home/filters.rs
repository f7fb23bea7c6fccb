//! A home's copy of its sessions' filters.
//!
//! A topic's deletion takes its guests' filters with it. A device that is told that its session is present does not
//! subscribe again, so its next connection puts them back from this copy.
//!
//! The copy gets a filter after its topic, and loses it before. So only a deletion makes a topic lack one of the copy's.

use records::TopicName;
use topics::devices::{Change, Edge, EdgeNews, Objection, TopicNews};
use topics::stored::{DeviceRecord, SavedFilters};

use super::Visit;
use super::missing_copies::lacks_copy;
use crate::letters::to_edge;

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
        // A topic that is not listed has given up its place since this was sent.
        let is_news = as_of < (saved.epoch, change.serial) && saved.topics.contains(&topic);
        if is_news && !(filters.is_empty() && change.added.is_empty()) {
            filters.retain(|filter| !change.removed.contains(&filter.text));
            for (added, _) in change.added {
                filters.retain(|filter| filter.text != added.text);
                filters.push(added);
            }
            filters.shrink_to_fit();
            let copy = SavedFilters { as_of: (saved.epoch, change.serial), filters };
            self.store.change(DeviceRecord::Filters(self.name.clone(), topic.clone(), Box::new(copy)));
        }
        self.store.post_when_durable(to_edge(edge, EdgeNews::Copied(topic, change.serial)));
    }
}
