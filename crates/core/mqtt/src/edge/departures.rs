//! A session has only so many places for topics. When it needs another, the topic that it has left for longest gives its place up.
//!
//! The new link first has the old topic forget its guest, and later has its home list the new topic in that place. Notes of the
//! old link may still be on their way. So a connection never uses a link's number again, and a new link counts its messages and
//! its changes on from where all earlier ones have stopped.

use std::collections::BTreeSet;

use records::TopicName;

use super::ids::{LinkIndex, LinkNumber, LinkSet};
use super::link::{Link, Predecessor, Stage};
use super::links::Links;
use super::socket::Cx;
use crate::names::root_of;

/// The places that a packet needs.
pub struct Demand {
    /// The links that it names, and how many other topics.
    named: LinkSet,
    others: usize,
}

impl Links {
    pub fn is_full(&self) -> bool {
        self.all.len() >= self.places
    }

    /// The index of the link that has been unused for longest, among those with which nothing would be lost.
    pub(super) fn find_left(&self) -> Option<LinkIndex> {
        self.indexes().filter(|&index| self[index].is_left()).min_by_key(|&index| self[index].used_at)
    }

    /// Whether no place is free, and one is about to be without the device's doing. It is left unread until then. Its answers
    /// are needed by the links that are `delivering`.
    pub fn awaits_place(&self, delivering: impl FnOnce() -> LinkSet) -> bool {
        if !self.is_full() || self.all.iter().any(Link::is_left) {
            return false;
        }
        let delivering = delivering();
        self.indexes().any(|index| !delivering.contains(index) && self[index].will_be_left())
    }

    /// What a packet with these names needs. The links that it names are kept from giving their places to its other topics.
    pub fn demand_of<'a>(&mut self, names: impl Iterator<Item = &'a str>) -> Demand {
        let (mut named, mut others) = (BTreeSet::new(), BTreeSet::new());
        for name in names {
            match self.find(name) {
                Some(index) => _ = named.insert(index),
                None if others.len() < self.places => _ = others.insert(root_of(name, self.me.levels)),
                None => {}
            }
        }
        named.iter().for_each(|&index| self.note_use(index));
        Demand { named: named.into_iter().collect(), others: others.len() }
    }

    /// Whether too few places are free for it, and another is about to be, if the device goes on answering.
    pub fn awaits_places(&self, demand: &Demand) -> bool {
        let unnamed = self.indexes().filter(|&index| !demand.named.contains(index)).map(|index| &self[index]);
        let free = self.places.saturating_sub(self.all.len())
            + unnamed.clone().filter(|link| link.is_left()).count();
        free < demand.others && unnamed.clone().any(Link::will_be_left)
    }

    /// Gives the place of the link with this index to another topic.
    pub(super) fn replace(&mut self, index: LinkIndex, topic: TopicName, cx: &Cx) {
        probe::reached("devices: a topic that was left gives up its place");
        // Numbers below this can be those of the first links.
        let highest = self.all.iter().map(Link::highest_count).fold(u8::MAX.into(), u64::max);
        self.kept.set(self.kept.amount() + 2 * topic.as_str().len() - 2 * self[index].topic.as_str().len());
        let left = &self[index];
        let predecessor = Predecessor { topic: left.topic.clone(), guest: left.guest };
        let stage = if left.guest.is_some() { Stage::Vacating } else { Stage::Absent };
        self[index] = Link::new(topic, (LinkNumber(highest + 1), self.me.levels), stage, cx.lane);
        self[index].succeed(predecessor);
    }

    /// Whether the link with this index is to a topic that another has yet to take out of the home's list.
    pub fn is_still_listed(&self, index: LinkIndex) -> bool {
        let link = &self[index];
        link.predecessor().is_some() && self.all.iter().any(|other| other.predecessor() == Some(&link.topic))
    }
}
