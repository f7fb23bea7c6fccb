//! A session has only so many places for topics. When it needs another, the topic that it has left for longest gives its place up.
//!
//! The new link first has the old topic forget its guest, and later has its home list the new topic in that place. Notes of the
//! old link may still be on their way. So a connection never uses a link's number again, and a new link counts its messages and
//! its changes on from where all earlier ones have stopped.

use records::TopicName;

use super::link::{Link, Predecessor, Stage};
use super::links::Links;
use super::socket::Cx;
use crate::home::TOPICS_MAX;

impl Links {
    pub fn is_full(&self) -> bool {
        self.all.len() == TOPICS_MAX
    }

    /// The index of the link that has been unused for longest, among those with which nothing would be lost.
    pub(super) fn find_left(&self) -> Option<usize> {
        let is_left = |&(index, link): &(usize, &Link)| self.in_use >> index & 1 == 0 && link.is_left();
        self.all
            .iter()
            .enumerate()
            .filter(is_left)
            .min_by_key(|(_, link)| link.used_at)
            .map(|(index, _)| index)
    }

    /// Whether no place is free, and one is about to be without the device's doing. Its next packet waits for that.
    pub fn awaits_place(&self, in_use: impl FnOnce() -> u64) -> bool {
        if !self.is_full() {
            return false;
        }
        let in_use = in_use();
        let free = || self.all.iter().enumerate().filter(|&(index, _)| in_use >> index & 1 == 0);
        !free().any(|(_, link)| link.is_left()) && free().any(|(_, link)| link.will_be_left())
    }

    /// Gives the place of the link with this index to another topic.
    pub(super) fn replace(&mut self, index: usize, topic: TopicName, cx: &Cx) {
        probe::reached("devices: a topic that was left gives up its place");
        // Numbers below this can be those of the first links.
        let highest = self.all.iter().map(Link::highest_count).fold(u8::MAX.into(), u64::max);
        let left = &self.all[index];
        self.kept.set(self.kept.amount() + 2 * topic.as_str().len() - 2 * left.topic.as_str().len());
        let predecessor = Predecessor { topic: left.topic.clone(), guest: left.guest };
        let stage = if left.guest.is_some() { Stage::Vacating } else { Stage::Absent };
        self.all[index] = Link::new(topic, (highest + 1, self.me.levels), stage, cx.lane);
        self.all[index].succeed(predecessor);
    }

    /// Whether the link with this index is to a topic that another has yet to take out of the home's list.
    pub fn is_still_listed(&self, index: usize) -> bool {
        let link = &self.all[index];
        link.predecessor().is_some() && self.all.iter().any(|other| other.predecessor() == Some(&link.topic))
    }
}
