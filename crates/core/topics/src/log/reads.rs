//! The reads that a shard has in flight, and who waits for each.

use std::collections::BTreeMap;

use ledger::log::Log;
use ledger::protocol::{Class, ReadId, Span};
use ledger::{LedgerId, Payload};

use crate::api::admin::RequestId;
use crate::entries::{Fetched, Offset};
use crate::shared::SubscriptionKey;

/// Who waits for a read.
#[derive(Clone, Copy, Debug)]
pub enum Reader {
    StateLoader,
    Replay(LedgerId),
    Subscription(SubscriptionKey),
    Operator(RequestId),
}

#[derive(Debug)]
pub struct Read {
    pub reader: Reader,
    /// The offset of the span's first entry.
    pub offset: Offset,
    pub span: Span,
    /// Set while no holder has the entry. The read goes on: nothing is ever skipped.
    pub alert: Option<String>,
}

#[derive(Debug, Default)]
pub struct Reads(BTreeMap<ReadId, Read>);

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
        self.0.insert(id, Read { reader, offset, span, alert: None });
        id
    }

    pub fn get_mut(&mut self, id: ReadId) -> Option<&mut Read> {
        self.0.get_mut(&id)
    }

    /// Ends a read, unless it has been cancelled, and gives each of its entries its offset.
    pub fn finish(&mut self, id: ReadId, payloads: Vec<Payload>) -> Option<(Read, Fetched)> {
        let read = self.0.remove(&id)?;
        let fetched = Fetched::new(read.offset, payloads);
        Some((read, fetched))
    }

    pub fn cancel(&mut self, id: ReadId, log: &mut impl Log) {
        self.0.remove(&id);
        log.cancel_read(id);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The reads that an operator waits for.
    pub fn peeks(&self) -> impl Iterator<Item = (ReadId, RequestId, LedgerId)> {
        self.0.iter().filter_map(|(&id, read)| match read.reader {
            Reader::Operator(request) => Some((id, request, read.span.ledger)),
            Reader::StateLoader | Reader::Replay(_) | Reader::Subscription(_) => None,
        })
    }

    pub fn alerts(&self) -> impl Iterator<Item = &str> {
        self.0.values().filter_map(|read| read.alert.as_deref())
    }
}
