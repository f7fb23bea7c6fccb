//! The [pages](crate::entries::Spot) that a shard is reading, and the requests that wait for them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use budget::Charge;
use ledger::protocol::ReadId;
use ledger::{GenerationId, LedgerId, Time};

use crate::api::admin::{self, RequestId};
use crate::api::{Address, Handle, Request};
use crate::entries::Spot;

/// How many of one volume's pages a shard reads at once. A volume that is out of reach holds up no other.
/// After a takeover, every returning producer may need one.
const READS_PER_VOLUME: usize = 32;

/// The pages of one volume that are wanted, each with what it is wanted for.
#[derive(Debug, Default)]
pub struct VolumeReads {
    pub wanted: BTreeMap<LedgerId, BTreeSet<Spot>>,
    pub under_way: Vec<(LedgerId, ReadId)>,
    queue: VecDeque<LedgerId>,
}

/// By the volume's number.
pub type PageReads = BTreeMap<GenerationId, VolumeReads>;

impl VolumeReads {
    pub fn want(&mut self, ledger: LedgerId, spot: Spot) {
        let spots = self.wanted.entry(ledger).or_default();
        if spots.is_empty() {
            self.queue.push_back(ledger);
        }
        spots.insert(spot);
    }

    /// The topic whose page is to be read next, if there is room for that.
    pub fn next(&mut self) -> Option<LedgerId> {
        (self.under_way.len() < READS_PER_VOLUME).then(|| self.queue.pop_front())?
    }

    /// Ends the wait for a topic's page. Returns its read, if that had begun.
    pub fn remove(&mut self, ledger: LedgerId) -> Option<(BTreeSet<Spot>, Option<ReadId>)> {
        let spots = self.wanted.remove(&ledger)?;
        let read = self.under_way.extract_if(.., |(of, _)| *of == ledger).next().map(|(_, read)| read);
        if read.is_none() {
            self.queue.retain(|&queued| queued != ledger);
        }
        Some((spots, read))
    }
}

/// A consumer's requests, from the first that lacked a page on.
#[derive(Debug)]
pub struct ConsumerBacklog {
    pub ledger: LedgerId,
    pub handle: Handle,
    pub requests: VecDeque<(Request, Charge)>,
}

/// An operator's request that lacks a page.
#[derive(Debug)]
pub struct OperatorRequest {
    pub ledger: LedgerId,
    pub id: RequestId,
    pub request: admin::Request,
    /// When it is given up.
    pub until: Time,
}

/// What waits for pages, attaches and dispatch aside.
#[derive(Debug, Default)]
pub struct PageWaiters {
    /// Until the shard has a volume, nothing is looked at.
    pub has_volumes: bool,
    pub consumers: BTreeMap<Address, ConsumerBacklog>,
    pub operators: Vec<OperatorRequest>,
    /// The topics whose waiters are to be tried again.
    pub due: BTreeSet<LedgerId>,
}
