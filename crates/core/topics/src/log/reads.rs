//! The reads that a shard has in flight, and who waits for each.

use std::collections::{BTreeMap, BTreeSet};

use ledger::log::Log;
use ledger::protocol::{Class, ReadId, Span};
use ledger::volume::page;
use ledger::{GenerationId, LedgerId, Payload};

use super::page_reads::PageReads;
use crate::api::admin::RequestId;
use crate::entries::{Chain, Fetched, Offset, Spot};
use crate::feed::Resolution;
use crate::shared::SubscriptionKey;

/// Who waits for a read.
#[derive(Clone, Copy, Debug)]
pub enum Reader {
    StateLoader,
    Replay(LedgerId),
    /// A takeover, for entries that lack their pointers.
    Indexer,
    /// A review of a feed's last pointers.
    FeedEnd,
    /// Its last step, which reads the last message that is left. The pointers from there to this offset lead nowhere.
    FeedEdge(Offset),
    Subscription(SubscriptionKey),
    Operator(RequestId),
    /// The search for the digests of held packet IDs.
    DigestSearch,
    /// Whoever needs this topic's page.
    Page(LedgerId),
}

#[derive(Debug)]
pub struct Read {
    pub reader: Reader,
    /// The offset of the span's first entry.
    pub offset: Offset,
    pub span: Span,
    pub class: Class,
    /// Set while no holder has the entry. The read goes on: nothing is ever skipped.
    pub alert: Option<String>,
}

#[derive(Debug, Default)]
pub struct Reads {
    all: BTreeMap<ReadId, Read>,
    /// Those of feeds that have their pointers.
    resolutions: BTreeMap<ReadId, Resolution>,
    pages: PageReads,
}

impl Reads {
    pub fn start(
        &mut self,
        reader: Reader,
        offset: Offset,
        span: Span,
        class: Class,
        log: &mut impl Log,
    ) -> ReadId {
        let id = log.read(span.clone(), class);
        self.all.insert(id, Read { reader, offset, span, class, alert: None });
        id
    }

    pub fn get_mut(&mut self, id: ReadId) -> Option<&mut Read> {
        self.all.get_mut(&id)
    }

    /// Ends a read, unless it has been cancelled, and gives each of its entries its offset.
    pub fn finish(&mut self, id: ReadId, payloads: Vec<Payload>) -> Option<(Read, Fetched)> {
        let read = self.all.remove(&id)?;
        let fetched = Fetched::new(read.offset, payloads);
        Some((read, fetched))
    }

    /// Puts a read that has just finished back in flight, under the same id, until its gather is answered.
    pub fn await_gather(&mut self, id: ReadId, read: Read, resolution: Resolution) {
        self.all.insert(id, Read { alert: None, ..read });
        self.resolutions.insert(id, resolution);
    }

    /// The read for which a gather was made, unless that has been cancelled.
    pub fn read_behind(&self, gather: ReadId) -> Option<ReadId> {
        self.resolutions.iter().find(|(_, resolution)| resolution.gather == Some(gather)).map(|(&id, _)| id)
    }

    pub fn finish_gather(&mut self, gather: ReadId) -> Option<(ReadId, Read, Resolution)> {
        let id = self.read_behind(gather)?;
        Some((id, self.all.remove(&id)?, self.resolutions.remove(&id)?))
    }

    pub fn resolutions(&self) -> impl Iterator<Item = &Resolution> {
        self.resolutions.values()
    }

    pub fn cancel(&mut self, id: ReadId, log: &mut impl Log) {
        self.all.remove(&id);
        log.cancel_read(self.resolutions.remove(&id).and_then(|resolution| resolution.gather).unwrap_or(id));
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// The review of a feed's last pointers that is under way.
    pub fn review_of(&self, feed: LedgerId) -> Option<ReadId> {
        let is_it = |read: &Read| {
            matches!(read.reader, Reader::FeedEnd | Reader::FeedEdge(_)) && read.span.ledger == feed
        };
        self.all.iter().find(|(_, read)| is_it(read)).map(|(&id, _)| id)
    }

    /// The read of a topic's search for digests, if it begins before `start`.
    pub fn digest_search_before(&self, ledger: LedgerId, start: Offset) -> Option<ReadId> {
        let is_it = |read: &Read| {
            matches!(read.reader, Reader::DigestSearch) && read.span.ledger == ledger && read.offset < start
        };
        self.all.iter().find(|(_, read)| is_it(read)).map(|(&id, _)| id)
    }

    /// The reads that an operator waits for.
    pub fn peeks(&self) -> impl Iterator<Item = (ReadId, RequestId, LedgerId)> {
        self.all.iter().filter_map(|(&id, read)| match read.reader {
            Reader::Operator(request) => Some((id, request, read.span.ledger)),
            Reader::StateLoader
            | Reader::Replay(_)
            | Reader::Indexer
            | Reader::DigestSearch
            | Reader::FeedEnd
            | Reader::FeedEdge(_)
            | Reader::Subscription(_)
            | Reader::Page(_) => None,
        })
    }

    pub fn alerts(&self) -> impl Iterator<Item = &str> {
        self.all.values().filter_map(|read| read.alert.as_deref())
    }
}

/// Pages.
impl Reads {
    /// Whether the chain can translate `spot`. If not, its page is read, and its topic is woken then.
    pub fn has_page(&mut self, chain: &Chain, ledger: LedgerId, spot: Spot, log: &mut impl Log) -> bool {
        let Some(volume) = chain.lacks(spot) else { return true };
        self.pages.entry(volume).or_default().want(ledger, spot);
        self.start_page_reads(volume, log);
        false
    }

    /// What a page that has been read was wanted for.
    pub fn spots_wanted(&self, volume: GenerationId, ledger: LedgerId) -> &BTreeSet<Spot> {
        &self.pages[&volume].wanted[&ledger]
    }

    pub fn awaits_page(&self, ledger: LedgerId) -> bool {
        self.pages.values().any(|reads| reads.wanted.contains_key(&ledger))
    }

    pub fn volumes_awaited_by(&self, ledger: LedgerId) -> Vec<GenerationId> {
        self.pages
            .iter()
            .filter(|(_, reads)| reads.wanted.contains_key(&ledger))
            .map(|(&volume, _)| volume)
            .collect()
    }

    /// The page has come, or is no longer wanted.
    pub fn end_page_read(&mut self, volume: GenerationId, ledger: LedgerId, log: &mut impl Log) {
        if let Some((_, Some(read))) = self.pages.get_mut(&volume).and_then(|reads| reads.remove(ledger)) {
            self.cancel(read, log);
        }
        self.start_page_reads(volume, log);
        self.pages.retain(|_, reads| !reads.wanted.is_empty());
    }

    fn start_page_reads(&mut self, volume: GenerationId, log: &mut impl Log) {
        while let Some(ledger) = self.pages.get_mut(&volume).and_then(|reads| reads.next()) {
            probe::reached("pages: one is read");
            let read = self.start(Reader::Page(ledger), 0, page::span(volume, ledger), Class::Tail, log);
            self.pages.entry(volume).or_default().under_way.push((ledger, read));
        }
    }
}
