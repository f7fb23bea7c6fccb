//! The roll call: after a cold start of the metadata store, no shard's record is swapped until all storage nodes but
//! Qa − 1, or all but [one rack](crate::pledge), have compared their disks with the store.
//!
//! Only a store that has stopped can have been put back to an older state. Whatever a generation has confirmed is on
//! Qa disks, so if the store has forgotten that generation, some node that signs knows of it, and stops its shard.
//! Four rules keep this count honest.
//!
//! 1. A node that has signed takes no new generation from before the roll call (see [`crate::replica`]).
//! 2. A node never signs an earlier roll call than its last. It has the store begin a later one instead.
//! 3. A new node gets no seats until Qa members, not all of one rack, have noted it. If the store forgets the node, they have it awaited.
//! 4. An empty disk signs nothing until a roll call is over. It then learns all that its predecessor could know.

use std::collections::{BTreeMap, BTreeSet};

use probe::Bug;
use serde::{Deserialize, Serialize};

use crate::racks;
use crate::{DiskId, GenerationId, Holder, Key, NodeName, RollCallId, StorageRecord, StorageState};

/// The most nodes whose records one edit changes, since a transaction has a limited size.
pub(crate) const NODES_PER_EDIT: usize = 32;

/// The store's record of its latest roll call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    /// Nodes sign this, and appends name it.
    pub id: RollCallId,
    /// Enough nodes have signed, or an operator has gone on without them. The record then stays as it is.
    pub is_over: bool,
    /// The nodes that are asked to sign, whether they have or not. It is emptied once the roll call is over.
    pub awaited: BTreeSet<NodeName>,
    /// So many awaited nodes may be down. Anything below Qa means Qa − 1, and anything more may miss a restore.
    pub absent_max: u32,
    /// No generation is opened with a lower number. It leaps whenever a roll call may have missed a restore.
    pub first_free_number: GenerationId,
    /// So many of that number's [leaps](GenerationId::leaps) are known to have followed no loss. It is zero at level 1.
    pub idle_leaps: u16,
    /// How often a storage node has come to a roll call on a copy of its files. It is zero at level 1.
    pub copies_seen: u16,
}

/// Two owners of a shard are in the same era only if nothing that it confirmed can have been lost between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    /// The skips that the shard has made by itself, at accepted losses.
    pub own_skips: u16,
    /// The leaps of the whole cluster's numbers that may have followed a loss.
    pub leaps: u16,
    /// See [`RollCall::copies_seen`].
    pub copies_seen: u16,
}

/// What a storage node keeps on its disk for roll calls, beside its watermarks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    /// The last roll call that it has signed, or is about to. It is zero on an empty disk.
    pub signed: RollCallId,
    /// Every node that had joined or was joining, with the disk that it joined with.
    pub nodes: BTreeMap<NodeName, DiskId>,
    /// How many of each node's pledges have ended, or are about to. Its file has this at the end, and no other node is told.
    #[serde(skip)]
    pub pledges_ended: BTreeMap<NodeName, u32>,
}

/// What a storage node tells the store, once it has taken note of a [`Roll`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signature {
    /// The node and its disk.
    pub signer: Holder,
    /// Its notes as they now are.
    pub notes: Notes,
    /// False if a full disk had no room for the notes. The node still signs, but it witnesses no join.
    pub is_saved: bool,
    /// For the ID of a roll call, should this signature begin one.
    pub random: u32,
}

/// One linearizable read of the roll call and of the storage nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roll {
    /// The latest roll call.
    pub call: RollCall,
    /// Every node that has a record.
    pub nodes: BTreeMap<NodeName, StorageRecord>,
    /// Those whose leases are alive.
    pub present: BTreeSet<NodeName>,
    /// The cluster's Qa.
    pub ack_quorum: usize,
    /// Each shard's newest generation, read after the rest. Only an empty disk asks for this.
    pub newest: Option<Vec<Key>>,
    /// The first pledges are due, but would stop processes of an earlier build.
    pub defers_pledges: bool,
}

/// A write to the store. It applies only if the roll call, and each record that it replaces, are as they were read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Edit {
    /// Begin a roll call that is later than this one.
    Begin(RollCallId),
    /// Await these nodes too.
    Await(Vec<NodeName>),
    /// End the roll call.
    End,
    /// Replace these nodes' records.
    Nodes(Vec<(NodeName, StorageRecord)>),
}

impl RollCall {
    /// That of a shard which has opened this generation.
    pub fn era_of(&self, open: GenerationId) -> Era {
        Era {
            own_skips: open.skips_beyond(self.first_free_number) as u16,
            leaps: (self.first_free_number.leaps() as u16).wrapping_sub(self.idle_leaps),
            copies_seen: self.copies_seen,
        }
    }

    /// Notes that nothing has been lost since the first free number was `earlier`.
    pub fn excuse_leaps_since(&mut self, earlier: GenerationId) {
        let leaps = self.first_free_number.leaps().saturating_sub(earlier.leaps());
        self.idle_leaps = self.idle_leaps.wrapping_add(leaps as u16);
    }

    /// The awaited nodes that have not signed. `record` finds a node's record.
    pub fn absent<'a>(&self, record: impl Fn(&str) -> Option<&'a StorageRecord>) -> Vec<NodeName> {
        let has_signed = |name: &str| record(name).is_some_and(|node| node.standing.signed == self.id);
        self.awaited.iter().filter(|name| !has_signed(name)).cloned().collect()
    }

    /// The record once the roll call is over. If it may have missed a restore, the caller gives the `highest` number
    /// of any open generation, so that no lost generation's message IDs are used again.
    pub fn ended(&self, highest: Option<GenerationId>) -> Self {
        let leap = |highest: GenerationId| highest.max(self.first_free_number).after_loss();
        let first_free_number = highest.map_or(self.first_free_number, leap);
        Self { is_over: true, awaited: BTreeSet::new(), first_free_number, ..*self }
    }
}

/// What operators are told while a roll call waits for the `absent` nodes.
pub fn advice(absent: &[NodeName]) -> String {
    format!(
        "etcd has restarted, and no shard can be opened or change hands until more storage nodes have compared \
         their disks with it. These have not: {}; start them, or if they are gone or have empty disks, see \
         `ledgerline cluster skip-absent`",
        absent.join(", ")
    )
}

impl Notes {
    /// Takes note of a roll. Returns the generations that the node must add to its watermarks.
    pub fn take<'a>(&mut self, me: &NodeName, roll: &'a Roll) -> &'a [Key] {
        let inherited =
            roll.newest.as_deref().filter(|_| self.signed == RollCallId::NONE && roll.call.is_over);
        let may_sign =
            self.signed != RollCallId::NONE || inherited.is_some() || probe::planted(Bug::EmptiedDiskSigns);
        let is_earlier = roll.call.id < self.signed && !probe::planted(Bug::SignEarlierRollCall);
        if !may_sign || is_earlier {
            return &[];
        }
        self.signed = roll.call.id;
        // Until then the store may have forgotten nodes, and these notes may be the only trace of them.
        if roll.call.is_over {
            self.nodes = roll.joined().map(|(name, _, disk)| (name.clone(), disk)).collect();
            roll.note_pledges(me, &mut self.pledges_ended);
        }
        inherited.unwrap_or_default()
    }
}

impl Roll {
    /// The roll call with which a cold start replaces this one. It is also later than `after`.
    pub fn next_call(&self, after: RollCallId, random: u32, absent_max: u32) -> RollCall {
        // A node that is forgotten while a roll call waits for it may still be the one that knows better.
        let mut awaited = self.call.awaited.clone();
        let kept = self.joined().filter(|(_, node, _)| node.state != StorageState::Lost);
        awaited.extend(kept.map(|(name, ..)| name.clone()));
        let id = self.call.id.max(after).next(random);
        RollCall { id, is_over: false, awaited, absent_max, ..self.call }
    }

    /// The awaited nodes that have not signed.
    pub fn absent(&self) -> Vec<NodeName> {
        self.call.absent(|name| self.nodes.get(name))
    }

    /// Whether so many are absent that they could have the only copies of a generation.
    pub fn may_miss_a_restore(&self) -> bool {
        let absent = self.absent();
        let signers = self.nodes.values().filter(|node| node.standing.is_member && self.is_signer(node));
        let lacks_one_rack = racks::are_pledged_to_one(absent.iter().map(|name| self.nodes.get(name)))
            && signers.count() >= self.ack_quorum;
        absent.len() >= self.ack_quorum && !lacks_one_rack
    }

    /// Whether no node has signed although some disk could. That is how a copy of the store looks.
    pub fn is_unanswered(&self) -> bool {
        let could_sign = |node: &StorageRecord| {
            node.standing.signed != RollCallId::NONE && node.state != StorageState::Lost
        };
        let absent = self.absent();
        absent.len() == self.call.awaited.len()
            && absent.iter().filter_map(|name| self.nodes.get(name)).any(could_sign)
    }

    /// The nodes that have signed, and get no seats until more members have noted them.
    pub fn joiners(&self) -> impl Iterator<Item = (&NodeName, &StorageRecord)> {
        self.nodes.iter().filter(|(_, node)| self.is_signer(node) && !node.standing.is_member)
    }

    /// Whether there are too few members to witness a join in full. Nodes then join one at a time, each witnessed by
    /// all who came before it.
    pub fn is_being_founded(&self) -> bool {
        self.members() < self.ack_quorum
    }

    /// The next write that follows from a signature, or `None` once there is no more. The signer's watermarks must
    /// have been checked against the store first.
    pub fn next_edit(&self, signature: &Signature) -> Option<Edit> {
        let Signature { signer, notes, .. } = signature;
        let own = self.nodes.get(&signer.node).filter(|own| own.disk == signer.disk)?;
        if notes.signed > self.call.id {
            probe::reached("roll call: a node has signed a later one");
            return Some(Edit::Begin(notes.signed));
        }
        let signs = notes.signed == self.call.id;
        let forgotten = if signs && !self.call.is_over { self.forgotten(notes) } else { Vec::new() };
        let mut pledges = if signs { self.end_pledges(signature) } else { Vec::new() };
        if pledges.is_empty() && self.call.is_over && !self.defers_pledges {
            // If each of a crowd of new nodes pledged the others too, all but one would lose every round, and read again.
            pledges = self.make_pledges(|name| own.standing.is_member || *name == signer.node);
        }
        if !pledges.is_empty() {
            Some(Edit::Nodes(pledges))
        } else if !forgotten.is_empty() {
            probe::reached("roll call: awaits a node that the store has forgotten");
            Some(Edit::Await(forgotten))
        } else if signs && own.standing.signed != self.call.id {
            let mut own = own.clone();
            own.standing.signed = self.call.id;
            own.standing.joined_with.get_or_insert(own.disk);
            Some(Edit::Nodes(vec![(signer.node.clone(), own)]))
        } else if !self.call.is_over {
            self.has_heard_enough(&signer.node).then_some(Edit::End)
        } else {
            let most = if self.is_being_founded() { 1 } else { NODES_PER_EDIT };
            let is_witness = signs && signature.is_saved && own.standing.is_member && self.is_signer(own);
            let joiners = self.joiners().filter_map(|(name, joiner)| {
                let is_noted = is_witness && notes.nodes.get(name).copied() == joiner.standing.joined_with;
                Some((name.clone(), self.advance_join(joiner, is_noted.then_some(&signer.node))?))
            });
            Some(Vec::from_iter(joiners.take(most))).filter(|nodes| !nodes.is_empty()).map(Edit::Nodes)
        }
    }

    fn has_heard_enough(&self, me: &NodeName) -> bool {
        let (absent, awaited) = (self.absent(), &self.call.awaited);
        let are_down = absent.iter().all(|name| !self.present.contains(name));
        // The only node of a cluster has nobody to wait for, even if its disk is empty.
        let is_alone = awaited.iter().all(|name| name == me);
        !self.may_miss_a_restore()
            || (are_down && absent.len() <= self.call.absent_max as usize && absent.len() < awaited.len())
            || is_alone
            || (probe::planted(Bug::MajoritySigns) && 2 * absent.len() < awaited.len())
    }

    /// The nodes in a signer's notes that the store has no reason to do without, and yet does not await.
    fn forgotten(&self, notes: &Notes) -> Vec<NodeName> {
        let is_excused = |name: &NodeName, disk: DiskId| {
            let is_lost = |node: &StorageRecord| node.state == StorageState::Lost;
            self.nodes.get(name).is_some_and(|node| is_lost(node) && node.standing.joined_with == Some(disk))
        };
        let unawaited = notes.nodes.iter().filter(|(name, _)| !self.call.awaited.contains(*name));
        unawaited.filter(|(name, disk)| !is_excused(name, **disk)).map(|(name, _)| name.clone()).collect()
    }

    /// The joiner's record with this witness added, and as a member if it has enough. `None` if nothing changes.
    fn advance_join(&self, joiner: &StorageRecord, witness: Option<&NodeName>) -> Option<StorageRecord> {
        let mut after = joiner.clone();
        after.standing.witnesses.extend(witness.cloned());
        let needed = self.ack_quorum.min(self.members());
        let witnesses = || after.standing.witnesses.iter().map(|name| self.nodes.get(name));
        let needs_another_rack = racks::are_pledged_to_one(witnesses())
            && witnesses().flatten().any(|witness| self.has_member_outside(witness));
        if (witnesses().count() >= needed && !needs_another_rack) || probe::planted(Bug::JoinsAreNotWitnessed)
        {
            after.standing.make_member();
        }
        (after != *joiner).then_some(after)
    }

    fn joined(&self) -> impl Iterator<Item = (&NodeName, &StorageRecord, DiskId)> {
        self.nodes.iter().filter_map(|(name, node)| Some((name, node, node.standing.joined_with?)))
    }

    fn is_signer(&self, node: &StorageRecord) -> bool {
        node.standing.signed == self.call.id && node.state != StorageState::Lost
    }

    fn members(&self) -> usize {
        self.nodes.values().filter(|node| node.standing.is_member && node.state != StorageState::Lost).count()
    }
}
