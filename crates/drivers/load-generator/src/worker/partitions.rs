//! A thread's partitions of a feed.
//!
//! Each is checked as a topic whose producers are those of all its sources. Its IDs are its own, so it takes receipts without
//! them. A payload proves which topic it was published to, and so whether its delivery names the right source.

use std::collections::BTreeMap;

use super::state::{Place, key_period};
use super::{Topic, Worker};
use crate::check::TopicCheck;
use crate::plan::Part;

impl Worker<'_> {
    /// Adds them behind the topics, and has the consumers read them in place of those.
    pub(super) fn add_partitions(&mut self, part: &Part) {
        let first = self.topics.len();
        let places = (first..).zip(&part.partitions);
        let mut next: BTreeMap<_, _> = places
            .map(|(partition, planned)| (planned.index, Place { partition, first_producer: 0 }))
            .collect();
        for (index, planned) in part.topics.iter().enumerate() {
            let place = next.get_mut(&planned.partition).expect("a part has its topics' partitions");
            self.topics[index].in_feed = Some(*place);
            place.first_producer += planned.producers;
            self.sources.insert(planned.number, index);
        }
        let subscriptions = self.shared.plan.subscriptions.len();
        for planned in &part.partitions {
            let producers = next[&planned.index].first_producer as usize;
            let check = TopicCheck::new(
                planned.name.clone(),
                producers,
                subscriptions,
                key_period(self.shared.workload),
            );
            self.topics.push(Topic::new(planned.index, check, subscriptions, true));
        }
        self.consumed = first..self.topics.len();
    }

    /// The topic that a delivery on this partition names as its source, if it is one of the partition's.
    pub(super) fn source_of(&self, partition: usize, producer_name: &str) -> Option<&Topic> {
        let (name, _) = producer_name.rsplit_once('/')?;
        let source = &self.topics[*self.sources.get(&name.rsplit_once('-')?.1.parse().ok()?)?];
        (source.check.name().local_name() == name && source.in_feed?.partition == partition).then_some(source)
    }
}
