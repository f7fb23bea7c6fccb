//! The view from inside: every entry that a broker sent to a storage node, every byte that a disk
//! synced, and who had each shard's open generation when. No client can see these things.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledger::meta::Swap;
use ledger::protocol::Append;
use ledger::{
    Extent, GenerationId, Incarnation, Key, LedgerId, Payload, Position, Replication, ShardId, Tenure,
};
use memchr::memmem::Finder;

use super::{Step, ensure, violated};

/// More than a shard's few topics can use up, however often they are deleted.
const LEDGERS_MAX: u32 = 64;
/// An entry is nearly always within this many of a disk's syncs after it was sent.
const SYNCS_SEARCHED_FIRST: usize = 32;

/// One topic's, or the state ledger's, chain of ledgers.
pub type Chain = (ShardId, LedgerId);

pub struct Written {
    pub payload: Payload,
    pub at: Step,
    /// The same moment, by a true wall clock.
    pub millis: u64,
    known_durable: bool,
}

/// One broker's time as the writer of one generation.
#[derive(Clone)]
pub struct Reign {
    generation: GenerationId,
    broker: Incarnation,
    tenure: Tenure,
    until: Step,
}

/// Each shard's generations, oldest first.
pub type Reigns = BTreeMap<ShardId, Vec<Reign>>;

/// Whether the generation is among these, and not the last.
pub fn has_closed(reigns: &Reigns, key: Key) -> bool {
    let earlier =
        reigns.get(&key.shard).and_then(|reigns| reigns.split_last()).map_or(&[][..], |(_, earlier)| earlier);
    earlier.iter().any(|reign| reign.generation == key.generation && reign.tenure == key.tenure)
}

pub struct Ledgers {
    /// What a true wall clock shows.
    pub wall_millis: u64,
    /// The shards for which an operator has accepted a loss.
    pub have_accepted_loss: BTreeSet<ShardId>,
    /// Each storage node's rack, while no receipt may rest on one. A node that names none could be in any.
    pub racks: Option<Vec<Option<usize>>>,
    replication: Replication,
    written: BTreeMap<(Chain, Position), Written>,
    reigns: Reigns,
    /// For each storage node, all that it ever made durable, in order.
    synced: BTreeMap<usize, Vec<(Step, Bytes)>>,
}

impl Ledgers {
    pub fn new(replication: Replication) -> Self {
        Self {
            wall_millis: 0,
            have_accepted_loss: BTreeSet::new(),
            racks: None,
            replication,
            written: BTreeMap::new(),
            reigns: BTreeMap::new(),
            synced: BTreeMap::new(),
        }
    }

    pub fn open_generation(&self, shard: ShardId) -> GenerationId {
        self.reigns
            .get(&shard)
            .and_then(|reigns| reigns.last())
            .map(|reign| reign.generation)
            .unwrap_or_default()
    }

    fn reign(&self, shard: ShardId, generation: GenerationId) -> Option<&Reign> {
        let reigns = self.reigns.get(&shard)?;
        reigns.get(reigns.binary_search_by_key(&generation, |reign| reign.generation).ok()?)
    }

    pub fn reigns(&self) -> &Reigns {
        &self.reigns
    }

    /// The metadata store has forgotten every generation but these.
    pub fn rewind(&mut self, reigns: Reigns) {
        self.reigns = reigns;
    }

    /// A rebuilt store has the shard's generations up to `open`, which this returns.
    pub fn cut_back(&mut self, shard: ShardId, open: Option<Key>) -> Vec<Key> {
        let reigns = self.reigns.entry(shard).or_default();
        reigns.retain(|reign| open.is_some_and(|open| reign.generation <= open.generation));
        reigns.iter().map(|reign| Key { shard, generation: reign.generation, tenure: reign.tenure }).collect()
    }

    /// Whether the generation is part of the history that the store now has.
    pub fn has_opened(&self, key: Key) -> bool {
        self.reign(key.shard, key.generation).is_some_and(|reign| reign.tenure == key.tenure)
    }

    /// The whole name of a generation that has been opened.
    pub fn key(&self, shard: ShardId, generation: GenerationId) -> Key {
        let reign = self.reign(shard, generation);
        Key { shard, generation, tenure: reign.map(|reign| reign.tenure).unwrap_or_default() }
    }

    /// Whether `broker` had the shard's open generation at any time after `step`.
    pub fn reigned_after(&self, shard: ShardId, broker: Incarnation, step: Step) -> bool {
        let reigns = self.reigns.get(&shard).into_iter().flatten().rev();
        reigns.take_while(|reign| reign.until > step).any(|reign| reign.broker == broker)
    }

    pub fn written(&self, chain: Chain, position: Position) -> Option<&Written> {
        self.written.get(&(chain, position))
    }

    /// What each of a shard's ledgers has at this position.
    pub fn all_at(&self, shard: ShardId, position: Position) -> impl Iterator<Item = &Written> {
        (1..=LEDGERS_MAX).filter_map(move |ledger| self.written((shard, LedgerId(ledger)), position))
    }

    pub fn note_synced(&mut self, now: Step, node: usize, bytes: Bytes) {
        self.synced.entry(node).or_default().push((now, bytes));
    }

    /// Whether one of the node's disks, past or present, has made these bytes durable.
    pub fn has_synced(&self, node: usize, bytes: &[u8]) -> bool {
        let finder = Finder::new(bytes);
        self.synced.get(&node).into_iter().flatten().any(|(_, synced)| finder.find(synced).is_some())
    }

    pub fn note_append(&mut self, now: Step, broker: Incarnation, append: &Append) {
        let Append { shard, generation, tenure, .. } = *append;
        let reign = self.reign(shard, generation);
        ensure!(
            reign.is_some_and(|reign| reign.broker == broker && reign.tenure == tenure),
            OneWriter,
            "broker {broker} appends to generation {generation} of shard {shard}, which it did not open"
        );
        for entry in &append.entries {
            let key = ((shard, entry.ledger), Position { generation, entry: entry.id });
            let fresh = || Written {
                payload: entry.payload.clone(),
                at: now,
                millis: self.wall_millis,
                known_durable: false,
            };
            let written = self.written.entry(key).or_insert_with(fresh);
            ensure!(written.payload == entry.payload, OneWriter, "two payloads are written at {key:?}");
        }
    }

    /// A swap has applied. Returns the generation that it closed, if any.
    pub fn note_swap(&mut self, now: Step, swap: &Swap) -> Option<GenerationId> {
        let (shard, was_open) = (swap.shard, self.open_generation(swap.shard));
        let open = swap.record.open.as_ref().map_or(GenerationId(0), |open| open.id);
        if open == was_open {
            ensure!(swap.closed.is_none(), NeverLost, "shard {shard} closes a generation and opens none");
            return None;
        }
        // A draft takes the number that would have been opened.
        let draft = swap.volume.as_ref().filter(|it| it.is_draft()).map(|draft| draft.id);
        ensure!(
            draft.is_none_or(|draft| draft.next() == open),
            Order,
            "shard {shard} opens {open} after the draft {draft:?}"
        );
        let next = draft.unwrap_or(open);
        let gives_up_a_history = swap.replaces.as_ref().is_some_and(|record| record.fork.is_some());
        ensure!(
            next == was_open.next()
                || (next == swap.roll_call.first_free_number && next > was_open)
                || (gives_up_a_history && open > was_open)
                || (open == was_open.after_loss() && self.have_accepted_loss.contains(&shard)),
            Order,
            "shard {shard} goes from generation {was_open} to {open}"
        );
        let reigns = self.reigns.entry(shard).or_default();
        if let Some(last) = reigns.last_mut() {
            last.until = now;
        }
        let tenure = swap.record.open.as_ref().expect("it opens a generation").tenure;
        let broker = swap.record.owner.incarnation;
        reigns.extend(draft.map(|generation| Reign { generation, broker, tenure, until: now }));
        reigns.push(Reign { generation: open, broker, tenure, until: Step::MAX });
        Some(was_open)
    }

    pub fn check_closed(&mut self, chain: Chain, generation: GenerationId, extent: Extent) {
        let mut actual = Extent::default();
        for entry in 0..extent.entries {
            actual.push(&self.durable(chain, Position { generation, entry }).payload);
        }
        ensure!(actual == extent, RightAnswer, "{chain:?} closes {generation} at {extent:?}, not {actual:?}");
    }

    /// An entry that is about to be treated as confirmed. Its bytes must have reached enough disks, and racks.
    pub fn durable(&mut self, chain: Chain, position: Position) -> &Written {
        let Some(written) = self.written.get_mut(&(chain, position)) else {
            violated!(Durable, "{chain:?} {position:?} is treated as confirmed, but was never written")
        };
        if !written.known_durable {
            let finder = Finder::new(&written.payload.bytes);
            let needed = self.replication.ack_quorum();
            let racks_of = |nodes: &[usize]| {
                let racks = self.racks.as_ref()?;
                Some(nodes.iter().filter_map(|&node| racks[node]).collect::<BTreeSet<_>>().len())
            };
            let is_enough =
                |nodes: &[usize]| nodes.len() >= needed && racks_of(nodes).is_none_or(|it| it > 1);
            let holders_within = |syncs: usize| {
                let mut nodes = Vec::new();
                for (&node, writes) in &self.synced {
                    let since = writes.partition_point(|(at, _)| *at < written.at);
                    let mut writes = writes[since..].iter().take(syncs);
                    if !is_enough(&nodes) && writes.any(|(_, bytes)| finder.find(bytes).is_some()) {
                        nodes.push(node);
                    }
                }
                nodes
            };
            // The short search spares a long run from reading all that the disks without a copy have synced since.
            let nodes = Some(holders_within(SYNCS_SEARCHED_FIRST)).filter(|nodes| is_enough(nodes));
            let nodes = nodes.unwrap_or_else(|| holders_within(usize::MAX));
            let copies = nodes.len();
            ensure!(
                copies >= needed,
                Durable,
                "{chain:?} {position:?} is treated as confirmed, but only {copies} disks have synced it"
            );
            ensure!(
                is_enough(&nodes),
                Racks,
                "{chain:?} {position:?} is treated as confirmed, but only one rack has it, on the nodes {nodes:?}"
            );
            written.known_durable = true;
        }
        written
    }
}
