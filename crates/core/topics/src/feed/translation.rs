//! From the versions of a source's schema to those of its feed's.
//!
//! A topic that had versions of its own before the feed keeps their numbers, and numbers the feed's on from there. So
//! this never changes, and is empty for a later topic. Only the catalogue can tell which kind a topic is, so a source takes
//! no message that names a version until the catalogue has been asked.
//!
//! The catalogue also answers with an empty list while the feed is not listed. So only a question that was asked after the
//! feed's partition was made shows that a topic needs no numbers. And numbers count only once they are saved, or a takeover
//! could recover a message without them.

use crate::stored::{FeedRecord, Record};

#[derive(Debug, Default)]
pub struct Translation {
    /// See [`records::translation`].
    numbers: Box<[u32]>,
    state: State,
}

/// What the owner knows. That there are no numbers is not saved, so each owner learns it anew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Unknown,
    /// A message has needed it, so the next producer's attach asks for it.
    Wanted,
    /// The state ledger has yet to confirm the numbers.
    Saving,
    Known,
}

impl Translation {
    pub fn new(numbers: &[u32]) -> Self {
        Self {
            numbers: numbers.into(),
            state: if numbers.is_empty() { State::Unknown } else { State::Known },
        }
    }

    /// Takes the catalogue's answer, which says nothing if it is empty and there is no feed yet. Returns whether to save it,
    /// and then to call [`Self::on_saved`].
    pub fn learn(&mut self, numbers: &[u32], is_source: bool) -> bool {
        let is_news = !numbers.is_empty() && *self.numbers != *numbers;
        if is_news {
            let is_hasty = probe::planted(probe::Bug::FeedUsesUnsavedNumbers);
            *self =
                Self { numbers: numbers.into(), state: if is_hasty { State::Known } else { State::Saving } };
        } else if self.numbers.is_empty() {
            self.state = if is_source { State::Known } else { State::Unknown };
        }
        is_news
    }

    pub fn on_saved(&mut self) {
        if self.state == State::Saving {
            self.state = State::Known;
        }
    }

    /// The topic's feed is gone. That it needed no numbers says nothing of the next.
    pub fn on_feed_deleted(&mut self) {
        if self.numbers.is_empty() {
            self.state = State::Unknown;
        }
    }

    /// Whether it is known. If not, it is wanted from now on.
    #[inline]
    pub fn require(&mut self) -> bool {
        if self.state == State::Unknown {
            self.state = State::Wanted;
        }
        self.state == State::Known
    }

    pub fn is_wanted(&self) -> bool {
        self.state == State::Wanted
    }

    /// The feed's number for the version that a message names, unless that stays as it is.
    #[inline]
    pub fn of(&self, version: &[u8]) -> Option<u64> {
        if self.numbers.is_empty() || probe::planted(probe::Bug::FeedKeepsSchemaVersion) {
            return None;
        }
        let version = u64::from_be_bytes(version.try_into().ok()?);
        Some(records::translation::translate(&self.numbers, version))
    }

    pub fn save(&self) -> Option<Record> {
        (!self.numbers.is_empty()).then(|| Record::Feed(FeedRecord::Translation(self.numbers.to_vec())))
    }
}
