//! Reading entries. It takes a head and a block, and in a merged volume that volume's head and a page before those.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use futures_util::future::join_all;
use ledger::archive::Name;
use ledger::protocol::{Gather, MoreEntries, Span};
use ledger::{EntryId, LedgerId, Payload};

use crate::ahead::Used;
use crate::archive::Archive;
use crate::bucket::Bucket;
use crate::error::Result;
use crate::head::Run;
use crate::sorted_head::SortedHead;

/// An answer ends once its blocks are as large as this many full ones.
const READ_BLOCKS_MAX: u64 = 128;

/// Some entries that a read has found, or a number of them that it passes over.
enum Found {
    Run(Name, Run),
    Skipped(u64),
}

/// What a read has to fetch, and what it takes from that.
#[derive(Default)]
pub(crate) struct Plan {
    found: Vec<Found>,
    pub used: Used,
    block_bytes: u64,
}

impl Plan {
    fn add(&mut self, head: &Arc<SortedHead>, run: Run) {
        let (_, blocks) = self.used.entry(head.name).or_insert_with(|| (head.clone(), Default::default()));
        if blocks.insert(run.block) {
            self.block_bytes += head.block(run.block).shape.unpacked_bytes;
        }
        self.found.push(Found::Run(head.name, run));
    }
}

impl<B: Bucket> Archive<B> {
    /// The first entries of a span, and at least one.
    pub async fn read(&self, name: Name, span: &Span) -> Result<Vec<Payload>> {
        let (original, entries) = self.locate(name, span.ledger, span.entries.clone()).await?;
        self.read_own(original, span.ledger, entries, span.bytes_max.into()).await
    }

    /// The plan for a payload for each of the first entries, of which those that are passed over are empty. The first is not.
    pub(crate) async fn plan_gather(&self, name: Name, span: &Span, more: &MoreEntries) -> Result<Plan> {
        let wanted = [&[(span.ledger, span.entries.clone())], &more[..]].concat();
        let (mut plan, mut heads) = (Plan::default(), BTreeMap::new());
        for ((ledger, asked), (original, entries)) in wanted.iter().zip(self.locate_all(name, &wanted).await?)
        {
            let head = match heads.entry(original) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(self.cached_head(original).await?),
            };
            let mut left = asked.end - asked.start;
            for run in head.find(*ledger, entries.clone()) {
                left -= run.places().len() as u64;
                plan.add(head, run);
                if self.is_full(&plan) {
                    return Ok(plan);
                }
            }
            if plan.found.is_empty() {
                return Err(self.lacks(original, *ledger, entries.start));
            }
            plan.found.push(Found::Skipped(left));
        }
        Ok(plan)
    }

    /// Reads entries that the generation's own packs hold.
    pub(crate) async fn read_own(
        &self,
        name: Name,
        ledger: LedgerId,
        entries: Range<EntryId>,
        bytes_max: u64,
    ) -> Result<Vec<Payload>> {
        let head = self.cached_head(name).await?;
        let (mut plan, mut bytes) = (Plan::default(), 0);
        for run in head.find(ledger, entries.clone()) {
            let shape = &head.block(run.block).shape;
            bytes += shape.unpacked_bytes * run.places().len() as u64 / shape.entries;
            plan.add(&head, run);
            if bytes >= bytes_max || self.is_full(&plan) {
                break;
            }
        }
        if plan.found.is_empty() {
            return Err(self.lacks(name, ledger, entries.start));
        }
        self.collect(&plan, bytes_max).await
    }

    fn is_full(&self, plan: &Plan) -> bool {
        plan.block_bytes >= READ_BLOCKS_MAX * self.settings.block_bytes as u64
    }

    /// Fetches the blocks. The answer ends at one that fails, unless that is the first.
    pub(crate) async fn collect(&self, plan: &Plan, bytes_max: u64) -> Result<Vec<Payload>> {
        let (mut keys, mut fetches) = (Vec::new(), Vec::new());
        for (&name, (head, numbers)) in &plan.used {
            for (number, fetch) in self.fetch_blocks(head, numbers) {
                keys.push((name, number));
                fetches.push(fetch);
            }
        }
        let blocks: BTreeMap<_, _> = keys.into_iter().zip(join_all(fetches).await).collect();
        let (mut payloads, mut bytes) = (Vec::new(), 0);
        for each in &plan.found {
            let (name, run) = match each {
                Found::Run(name, run) => (*name, run),
                Found::Skipped(count) if payloads.len() as u64 + count > Gather::ENTRIES_MAX as u64 => break,
                Found::Skipped(count) => {
                    payloads.extend((0..*count).map(|_| Payload::lost()));
                    continue;
                }
            };
            let block = match &blocks[&(name, run.block)] {
                Ok(block) => block,
                Err(_) if !payloads.is_empty() => break,
                Err(error) => {
                    self.forget_head(name);
                    return Err(error.clone());
                }
            };
            for place in run.places() {
                let payload = block.payload(place);
                bytes += payload.bytes.len() as u64;
                payloads.push(payload);
                if bytes >= bytes_max {
                    return Ok(payloads);
                }
            }
        }
        Ok(payloads)
    }
}
