//! The shipping rules, applied to the model's small states.

use ledger::replica::Replica;
use ledger::roll_call::{Edit, Notes, Roll, RollCall, Signature};
use ledger::{
    DiskId, GenerationId, Holder, Incarnation, Key, NodeName, RollCallId, ShardId, Standing, StorageRecord,
    StorageState, Tenure,
};

use super::state::{ACK_QUORUM, Call, Mark, NODES, Node, Record, Store, members};

const NAMES: [&str; NODES] = ["0", "1", "2", "3", "4"];

/// The store, whose number is `which`, begins a roll call that is later than its last and than `after`.
pub fn begin(store: &mut Store, which: usize, after: Call) {
    set_call(store, &roll(store).next_call(id(after), which as u32, 0));
}

/// A node registers if it must, reads the roll, notes it, has its watermark checked, and makes its edits.
pub fn attend(store: &mut Store, which: usize, me: usize, node: &mut Node, newest: Option<Mark>) {
    let started = record(Record { disk: node.disk, ..Record::default() });
    let known = store.records[me].map(record);
    store.records[me] = Some(small(&known.map_or(started.clone(), |known| known.restarted_as(started))));

    let mut replica = replica(node);
    replica.take_roll(
        &NAMES[me].into(),
        &Roll { newest: Some(newest.map(key).into_iter().collect()), ..roll(store) },
    );
    remember(node, &replica);
    store.is_forked |= node.watermark.is_some_and(|mark| store.lineage >> mark.index & 1 == 0);

    let signer = Holder { node: NAMES[me].into(), disk: DiskId(node.disk.into()) };
    let signature = Signature { signer, notes: replica.notes().clone(), is_saved: true, random: 0 };
    while let Some(edit) = roll(store).next_edit(&signature) {
        match edit {
            Edit::Begin(after) => begin(store, which, call(after)),
            Edit::Await(nodes) => store.awaited |= set(&nodes),
            Edit::End => set_call(store, &roll(store).call.ended(None)),
            Edit::Nodes(nodes) => {
                nodes.iter().for_each(|(name, after)| store.records[index(name)] = Some(small(after)))
            }
        }
    }
}

/// Whether the node takes the first append of a generation that was opened under the roll call `under`.
pub fn take(node: &mut Node, generation: Mark, under: Call) -> bool {
    let mut replica = replica(node);
    let is_taken = replica.admit(Incarnation(0), key(generation), Some(id(under))).is_ok();
    remember(node, &replica);
    is_taken
}

fn replica(node: &Node) -> Replica {
    let nodes = (0..NODES).filter_map(|other| Some((NAMES[other].into(), DiskId(node.noted[other]?.into()))));
    let mut replica = Replica::new(
        Incarnation(0),
        Notes { signed: id(node.signed), nodes: nodes.collect(), ..Notes::default() },
    );
    node.watermark.into_iter().for_each(|mark| replica.observe(key(mark)));
    replica
}

fn remember(node: &mut Node, replica: &Replica) {
    let mark = |key: &Key| Mark { index: key.tenure.0 as u8, number: key.generation.0 as u8 };
    node.watermark = replica.watermarks().first().map(mark);
    node.signed = call(replica.notes().signed);
    node.noted = NAMES.map(|name| replica.notes().nodes.get(name).map(|disk| disk.0 as u8));
}

fn roll(store: &Store) -> Roll {
    let awaited = members(store.awaited).map(|node| NAMES[node].into()).collect();
    let nodes = (0..NODES).filter_map(|node| Some((NAMES[node].into(), record(store.records[node]?))));
    Roll {
        call: RollCall { id: id(store.call), is_over: store.is_over, awaited, ..RollCall::default() },
        nodes: nodes.collect(),
        ack_quorum: ACK_QUORUM,
        ..Roll::default()
    }
}

fn set_call(store: &mut Store, to: &RollCall) {
    store.call = call(to.id);
    store.is_over = to.is_over;
    store.awaited = set(&to.awaited);
}

fn record(small: Record) -> StorageRecord {
    StorageRecord {
        address: "".into(),
        http_port: 0,
        disk: DiskId(small.disk.into()),
        incarnation: Incarnation(0),
        rack: None,
        state: if small.is_lost { StorageState::Lost } else { StorageState::Active },
        pledge: Default::default(),
        standing: Standing {
            signed: id(small.signed),
            joined_with: small.joined_with.map(|disk| DiskId(disk.into())),
            witnesses: members(small.witnesses).map(|node| NAMES[node].into()).collect(),
            is_member: small.is_member,
        },
    }
}

fn small(record: &StorageRecord) -> Record {
    let Standing { signed, joined_with, witnesses, is_member } = &record.standing;
    Record {
        disk: record.disk.0 as u8,
        is_lost: record.state == StorageState::Lost,
        signed: call(*signed),
        joined_with: joined_with.map(|disk| disk.0 as u8),
        witnesses: set(witnesses),
        is_member: *is_member,
    }
}

fn key(mark: Mark) -> Key {
    Key { shard: ShardId(0), generation: GenerationId(mark.number.into()), tenure: Tenure(mark.index.into()) }
}

fn id(call: Call) -> RollCallId {
    RollCallId(u64::from(call / 2) << 32 | u64::from(call % 2))
}

fn call(id: RollCallId) -> Call {
    (id.0 >> 32) as u8 * 2 + id.0 as u8
}

fn index(name: &NodeName) -> usize {
    NAMES.iter().position(|known| known == name).expect("the model named it")
}

fn set<'a>(names: impl IntoIterator<Item = &'a NodeName>) -> u8 {
    names.into_iter().map(|name| 1 << index(name)).sum()
}
