//! The roll call in the store. Its rules are in [`ledger::roll_call`].
//!
//! A restored etcd answers brokers a moment before its supervisor can begin a roll call. But every start of etcd
//! begins a new Raft term, which each answer names. So the store records the last term that has been *vouched* for,
//! and in any other no swap is acknowledged. A term is vouched for by beginning a roll call in it, or, after an
//! ordinary election, by a majority of members that have run without a break.

use std::collections::{BTreeMap, BTreeSet};

use ledger::catalogue_copy::Version;
use ledger::meta::LimitsVersion;
use ledger::roll_call::{Edit, Roll, RollCall, Signature};
use ledger::{
    ClusterSettings, GenerationId, Key, NodeName, Pledge, Revision, RollCallId, StorageRecord, WallTime,
};
use serde::{Deserialize, Serialize};

use crate::kv::{Op, Outcome, Store, Txn};
use crate::origin::{self, Origin};
use crate::starts::{self, Starts};
use crate::{Error, editions, in_force, key, lineage};

/// Why neither a loss can be accepted any more, nor a roll call ended without its nodes.
pub const NO_ROOM_TO_SKIP: &str = "message IDs have no room for another skip; bring back what is missing";

/// The last Raft term that was vouched for, and the members that have so far vouched for a later one.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Term {
    vouched: u64,
    proposed: u64,
    vouchers: BTreeSet<String>,
}

/// A [`Roll`], with the revisions that guard an edit of it.
pub(crate) struct Reading {
    pub roll: Roll,
    revisions: BTreeMap<String, Revision>,
    term: u64,
    is_vouched: bool,
    starts: Starts,
    origin: Option<Origin>,
}

/// The records of a new store, which has nothing to have forgotten.
pub(crate) fn first_records() -> [Op; 2] {
    let call = RollCall { id: RollCallId::NONE.next(0), is_over: true, ..RollCall::default() };
    [Op::put(key::ROLL_CALL.into(), &call), Op::put(key::TERM.into(), &Term::default())]
}

/// The reads that must come first in a transaction whose outcome goes to [`latest`].
pub(crate) fn reads() -> [Op; 2] {
    [key::TERM, key::ROLL_CALL].map(|key| Op::Get(key.into()))
}

/// The latest roll call. It is unknown while the store may have had a cold start that none has followed yet.
pub(crate) fn latest(outcome: &Outcome) -> Result<RollCall, Error> {
    if !is_vouched(outcome, 0)? {
        return Err(unvouched());
    }
    Ok(outcome.record(1)?.map(|call| call.value).unwrap_or_default())
}

/// The ID of the latest roll call, if it is known. The transaction had the [`reads`] from its operation `first` on.
pub(crate) fn vouched_id(outcome: &Outcome, first: usize) -> Result<Option<RollCallId>, Error> {
    let id = outcome.record::<RollCall>(first + 1)?.map(|call| call.value.id).unwrap_or_default();
    Ok(is_vouched(outcome, first)?.then_some(id))
}

pub(crate) fn is_vouched(outcome: &Outcome, at: usize) -> Result<bool, Error> {
    let is_vouched = outcome.record::<Term>(at)?.is_some_and(|term| term.value.vouched == outcome.term);
    Ok(is_vouched || probe::planted(probe::Bug::TrustAnyTerm))
}

pub(crate) fn unvouched() -> Error {
    probe::reached("roll call: an answer in a term that nobody has vouched for");
    Error::Unknown("etcd has a new leader, and `ledgerline meta` has not vouched for it yet".into())
}

/// Begins a roll call after a cold start. With `may_share`, one that another member has begun since will do.
pub async fn begin(
    store: &impl Store,
    random: u32,
    absent_max: u32,
    may_share: bool,
    now: WallTime,
) -> Result<(), Error> {
    loop {
        let mut reading = Reading::of(store).await?;
        if may_share && reading.is_vouched {
            return Ok(());
        }
        let mut call = reading.roll.next_call(RollCallId::NONE, random, absent_max);
        // A store that has never begun a roll call, and has no nodes, is new. Its clock only starts.
        let is_new = reading.roll.nodes.is_empty() && !reading.revisions.contains_key(key::STARTS);
        let leap = reading.starts.leap(now, random);
        if !is_new && call.first_free_number.may_skip() {
            let earlier = call.first_free_number;
            call.first_free_number = GenerationId(earlier.0 + leap).usable();
            if call.first_free_number.leaps() > earlier.leaps() && in_force::bars_first_level(store).await? {
                call.excuse_leaps_since(earlier);
            }
        }
        let term = Term { vouched: reading.term, ..Term::default() };
        let ops = reading.beginning(&call).into_iter().chain([Op::put(key::TERM.into(), &term)]);
        if reading.write(store, ops).await? {
            return Ok(());
        }
    }
}

/// Begins a roll call in a store that was seen to go backwards. One that is resumed from a snapshot of its memory does
/// that without a cold start. The term stays as it is, so this vouches for nothing.
/// It is later than `after`.
pub async fn demand(store: &impl Store, after: RollCallId, random: u32) -> Result<(), Error> {
    store.transact(Txn::of(starts::restored(None))).await?;
    loop {
        let reading = Reading::of(store).await?;
        if !reading.roll.call.is_over || reading.begin_after(store, after, random).await? {
            return Ok(());
        }
    }
}

/// Says that the member `name`, one of so many `members`, has run without a break into the present term. Returns
/// whether a majority have now said so.
pub async fn vouch(store: &impl Store, name: &str, members: usize) -> Result<bool, Error> {
    loop {
        let read = store.transact(Txn::of([Op::Get(key::TERM.into())])).await?;
        let Some(found) = read.record::<Term>(0)? else { return Ok(false) };
        let mut term = found.value;
        if term.proposed != read.term {
            term = Term { vouched: term.vouched, proposed: read.term, vouchers: BTreeSet::new() };
        }
        if term.vouched == read.term || !term.vouchers.insert(name.into()) {
            return Ok(term.vouched == read.term);
        }
        if 2 * term.vouchers.len() > members {
            term = Term { vouched: read.term, ..Term::default() };
        }
        let txn = Txn::of([Op::put(key::TERM.into(), &term)]).guarded(key::TERM.into(), found.revision);
        if store.transact(txn).await?.guards_held {
            return Ok(term.vouched == read.term);
        }
    }
}

/// The present point in the store's history.
pub async fn version(store: &impl Store) -> Result<Version, Error> {
    let read = store.transact(Txn::of(reads())).await?;
    Ok(Version { roll_call: latest(&read)?.id, revision: read.revision })
}

/// The latest roll call alone. Unlike [`read`], it costs the same in a cluster of any size.
pub async fn present(store: &impl Store) -> Result<RollCall, Error> {
    latest(&store.transact(Txn::of(reads())).await?)
}

/// Reads the roll call and the storage nodes.
pub async fn read(store: &impl Store) -> Result<Roll, Error> {
    Ok(Reading::vouched(store).await?.roll)
}

/// Carries out a node's [signature](ledger::reconcile::Question::Sign).
pub(crate) async fn sign(store: &impl Store, signature: &Signature, watermarks: &[Key]) -> Result<(), Error> {
    lineage::check(store, &signature.signer.node, watermarks).await?;
    let mut reading = Reading::vouched(store).await?;
    while let Some(edit) = reading.roll.next_edit(signature) {
        // The last to sign ends a roll call, and founders count each other, so those must see what others did meanwhile.
        // Otherwise each edit is guarded by all that it rests on, and the roll is as long as the cluster is large.
        let is_settled = reading.roll.call.is_over && !reading.roll.is_being_founded();
        match edit {
            Edit::Nodes(nodes) if is_settled && reading.replace(store, &nodes).await? => continue,
            Edit::Nodes(_) if is_settled => {}
            edit => _ = reading.edit(store, edit, signature.random).await?,
        }
        reading = Reading::vouched(store).await?;
    }
    Ok(())
}

/// Goes on without the nodes that are awaited in `seen`, or that its joiners and pledges wait for. Returns false, having done
/// nothing more, if what is waited for has changed.
pub async fn skip_absent(store: &impl Store, seen: &Roll) -> Result<bool, Error> {
    if !seen.call.is_over {
        let reading = Reading::vouched(store).await?;
        return Ok(reading.roll.call == seen.call && reading.edit(store, Edit::End, 0).await?);
    }
    for (name, _) in seen.joiners() {
        let reading = Reading::vouched(store).await?;
        let Some((_, joiner)) = reading.roll.joiners().find(|(other, _)| *other == name) else { continue };
        let mut member = joiner.clone();
        member.standing.make_member();
        if !reading.edit(store, Edit::Nodes(vec![(name.clone(), member)]), 0).await? {
            return Ok(false);
        }
    }
    for (name, _) in seen.outdated_pledges() {
        let reading = Reading::vouched(store).await?;
        let Some((_, node)) = reading.roll.outdated_pledges().find(|(other, _)| *other == name) else {
            continue;
        };
        let freed =
            StorageRecord { pledge: Pledge { rack: None, ended: node.pledge.ended + 1 }, ..node.clone() };
        // One node that is freed witnesses for the rest of its rack, and may get there first.
        reading.edit(store, Edit::Nodes(vec![(name.clone(), freed)]), 0).await?;
    }
    Ok(read(store).await?.outdated_pledges().next().is_none())
}

impl Reading {
    async fn of(store: &impl Store) -> Result<Self, Error> {
        let ops = [
            Op::Get(key::TERM.into()),
            Op::Get(key::CLUSTER.into()),
            Op::List(key::NODES.into()),
            Op::Get(key::STARTS.into()),
            Op::Get(key::LIMITS_CHANGED.into()),
            Op::Get(key::CATALOGUE_ORIGIN.into()),
        ];
        let read = store.transact(Txn::of(ops)).await?;
        let settings = read.record::<ClusterSettings>(1)?;
        let settings = settings.ok_or_else(|| Error::Unknown("it holds no cluster".into()))?;
        let mut roll = Roll { ack_quorum: settings.value.replication.ack_quorum(), ..Roll::default() };
        for item in &read.reads[2] {
            if let Some(name) = item.key.strip_prefix(key::STORAGE) {
                roll.nodes.insert(NodeName::from(name), item.decode::<StorageRecord>()?);
            } else if let Some(name) = item.key.strip_prefix(key::PRESENCE) {
                roll.present.insert(name.into());
            } else if item.key == key::ROLL_CALL {
                roll.call = item.decode()?;
            }
        }
        roll.defers_pledges = roll.lacks_its_first_pledge() && editions::may_predate_pledges(store).await?;
        let revisions = read.reads.iter().flatten().map(|item| (item.key.clone(), item.revision)).collect();
        let starts = read.record(3)?.map(|starts| starts.value).unwrap_or_default();
        let origin = read.record(5)?.map(|origin| origin.value);
        Ok(Self { roll, revisions, term: read.term, is_vouched: is_vouched(&read, 0)?, starts, origin })
    }

    /// Which catalogue the store holds.
    pub fn origin(&self) -> Origin {
        let during = self.roll.call.id;
        match &self.origin {
            _ if self.roll.call.is_over => Origin { during, used_under: during, ..Origin::default() },
            Some(origin) if origin.during == during => origin.clone(),
            // A restore from a bucket has begun this roll call, and its catalogue follows all that came before.
            Some(_) | None => Origin { during, used_under: self.starts.last_left(), ..Origin::default() },
        }
    }

    /// The writes that begin a roll call.
    fn beginning(&self, call: &RollCall) -> [Op; 3] {
        let mut starts = self.starts.clone();
        let changed = self.revision(key::LIMITS_CHANGED);
        starts.leave(LimitsVersion { roll_call: self.roll.call.id, changed });
        [
            Op::put(key::ROLL_CALL.into(), call),
            Op::put(key::STARTS.into(), &starts),
            Op::put(key::CATALOGUE_ORIGIN.into(), &Origin { during: call.id, ..self.origin() }),
        ]
    }

    /// Begins a roll call that is later than `after`, unless the present one has changed.
    pub async fn begin_after(
        &self,
        store: &impl Store,
        after: RollCallId,
        random: u32,
    ) -> Result<bool, Error> {
        self.edit(store, Edit::Begin(after), random).await
    }

    pub async fn vouched(store: &impl Store) -> Result<Self, Error> {
        Some(Self::of(store).await?).filter(|reading| reading.is_vouched).ok_or_else(unvouched)
    }

    async fn edit(&self, store: &impl Store, edit: Edit, random: u32) -> Result<bool, Error> {
        let roll = &self.roll;
        let put_call = |call: &RollCall| Op::put(key::ROLL_CALL.into(), call);
        if let (Edit::End, Some(writer)) = (&edit, self.origin().writer)
            && !probe::planted(probe::Bug::EndHalfReinstated)
        {
            return Err(origin::being_written_by(&writer));
        }
        let ops = match edit {
            Edit::Begin(after) => self.beginning(&roll.next_call(after, random, roll.call.absent_max)).into(),
            Edit::Await(forgotten) => {
                let mut call = roll.call.clone();
                call.awaited.extend(forgotten);
                vec![put_call(&call)]
            }
            Edit::End if roll.may_miss_a_restore() => {
                tracing::warn!("the roll call ends without {}", roll.absent().join(", "));
                let newest = lineage::newest(store).await?;
                let highest = newest.iter().map(|key| key.generation).max().unwrap_or_default();
                if !highest.max(roll.call.first_free_number).may_skip() {
                    return Err(Error::Unknown(NO_ROOM_TO_SKIP.into()));
                }
                let notes = self.origin().note_skip(store).await?;
                notes.into_iter().chain([put_call(&roll.call.ended(Some(highest)))]).collect()
            }
            Edit::End => vec![put_call(&roll.call.ended(None))],
            Edit::Nodes(nodes) => {
                // Rewriting the roll call makes any other founder's edit lose, and count the members again. A signature
                // or a pledge changes no count, and a crowd of those would keep the first joins from ever winning.
                let advances_a_join = nodes.iter().any(|(name, StorageRecord { standing: new, .. })| {
                    let old = roll.nodes.get(name).map(|node| &node.standing);
                    old.is_none_or(|old| (old.is_member, &old.witnesses) != (new.is_member, &new.witnesses))
                });
                let is_founding = roll.call.is_over && roll.is_being_founded() && advances_a_join;
                let turn = is_founding.then(|| put_call(&roll.call));
                nodes.iter().map(|(name, node)| Op::put(key::storage(name), node)).chain(turn).collect()
            }
        };
        self.write(store, ops).await
    }

    /// Replaces these nodes' records in the store and in this reading, unless one has changed.
    async fn replace(
        &mut self,
        store: &impl Store,
        nodes: &[(NodeName, StorageRecord)],
    ) -> Result<bool, Error> {
        let puts = nodes.iter().map(|(name, node)| Op::put(key::storage(name), node));
        let outcome = store.transact(self.guarded(puts)).await?;
        for (name, node) in nodes.iter().filter(|_| outcome.guards_held) {
            self.revisions.insert(key::storage(name), outcome.revision);
            self.roll.nodes.insert(name.clone(), node.clone());
        }
        Ok(outcome.guards_held)
    }

    async fn write(&self, store: &impl Store, ops: impl IntoIterator<Item = Op>) -> Result<bool, Error> {
        Ok(store.transact(self.guarded(ops)).await?.guards_held)
    }

    /// Applies if the roll call, the catalogue's origin, and every record that is written, is still as it was read.
    pub fn guarded(&self, ops: impl IntoIterator<Item = Op>) -> Txn {
        let mut txn = Txn::of(ops);
        let always = [key::ROLL_CALL, key::CATALOGUE_ORIGIN];
        let mut keys: BTreeSet<_> = txn.written_keys().chain(always).map(String::from).collect();
        if keys.contains(key::STARTS) {
            keys.insert(key::LIMITS_CHANGED.into());
        }
        for key in keys {
            let revision = self.revision(&key);
            txn = txn.guarded(key, revision);
        }
        txn
    }

    pub fn revision(&self, key: &str) -> Revision {
        self.revisions.get(key).copied().unwrap_or(Revision::ABSENT)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use ledger::roll_call::Notes;
    use ledger::{ClusterId, DiskId, Holder, Incarnation, StorageState};

    use super::*;
    use crate::{MemoryStore, at_once};

    /// Counts the writes of the roll call, each of which makes every edit that is under way lose.
    struct Counting(MemoryStore, Cell<usize>);

    impl Store for Counting {
        async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
            self.1.update(|count| count + txn.written_keys().filter(|&key| key == key::ROLL_CALL).count());
            self.0.transact(txn).await
        }
    }

    #[test]
    fn a_crowd_of_new_nodes_writes_nothing_in_common_but_the_first_joins() {
        let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication: Default::default() };
        let store = Counting(MemoryStore::new(settings), Cell::new(0));
        let register = |name: &str| {
            let record = StorageRecord {
                address: "host:1".into(),
                http_port: 2,
                disk: DiskId(1),
                incarnation: Incarnation(1),
                rack: Some(name.into()),
                state: StorageState::Active,
                standing: Default::default(),
                pledge: Default::default(),
            };
            store.0.register_storage(name, record);
        };
        let sign_as = |name: &str| {
            let notes = Notes { signed: at_once(read(&store)).call.id, ..Notes::default() };
            let signer = Holder { node: name.into(), disk: DiskId(1) };
            at_once(sign(&store, &Signature { signer, notes, is_saved: true, random: 0 }, &[]));
        };
        register("a");
        sign_as("a");
        ["b", "c", "d"].into_iter().for_each(register);
        ["b", "c"].into_iter().for_each(sign_as);
        let nodes = at_once(read(&store)).nodes;
        assert!(nodes["a"].standing.is_member && nodes["b"].standing.is_joining());
        assert_eq!(store.1.get(), 1, "only the join of the first member takes a turn");
        assert_eq!(["b", "c", "d"].map(|name| nodes[name].pledge.rack.is_some()), [true, true, false]);
    }
}
