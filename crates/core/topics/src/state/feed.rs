//! Saving and loading what feeds keep in the state ledger.

use ledger::LedgerId;

use crate::feed::{Source, Translation};
use crate::stored::{FeedRecord, Record};
use crate::topic::{Life, Table, Topic};

impl FeedRecord {
    /// A topic's records for a snapshot.
    pub(super) fn all_of(topic: &Topic) -> impl Iterator<Item = Record> {
        let partition = topic.feed.iter().map(|_| Record::Feed(Self::Partition));
        let spared = topic.feed.iter().filter(|feed| feed.is_spared).map(|_| Record::Feed(Self::Spared));
        let is_shown = topic.life == Life::Dying
            || (topic.life == Life::Deleted && !topic.entries.chain.links().is_empty());
        let name =
            (topic.source.is_some() && is_shown && !probe::planted(probe::Bug::DeletedSourceLosesName))
                .then(|| Record::Feed(Self::WasNamed(topic.name.clone())));
        let source = topic.source.as_ref().map(|source| source.save());
        partition.chain(spared).chain(name).chain(source).chain(topic.translation.save())
    }

    /// `None` if it contradicts the records before it.
    pub(super) fn apply(self, ledger: LedgerId, table: &mut Table) -> Option<()> {
        let topic = &mut table[ledger];
        match self {
            Self::Partition => table.make_feed(ledger),
            Self::Source { feed, fed_end } => topic.source = Some(Source::load(feed, fed_end)),
            Self::Spared => topic.feed.as_mut()?.is_spared = true,
            Self::NoSource => topic.source = None,
            Self::WasNamed(name) if topic.life != Life::Live => topic.name = name,
            Self::WasNamed(_) => return None,
            Self::Translation(versions) => topic.translation = Translation::new(&versions),
        }
        Some(())
    }
}
