//! Asking a coordinator how a transaction stands.

use ledger::LedgerId;
use ledger::log::Log;
use message::TransactionId;

use crate::api::Events;
use crate::api::transactions::{Letter, Note, Query, Status};
use crate::participant::{Asker, Need, Question};
use crate::shard::Shard;
use crate::shared::Context;
use crate::topic::Topic;

/// What a request costs while it waits, beside its own bytes.
pub const WAITING_BYTES: usize = 768;

/// Sees to it that the shard learns how a transaction stands. With `proof`, that must be of now or later.
pub fn find_out(
    shard: &mut Shard,
    id: TransactionId,
    proof: bool,
    cx: &mut Context<impl Log, impl Events>,
) -> Need {
    let participant = shard.participant(cx.log);
    let is_new = !participant.shares.contains_key(&id);
    let proof = proof.then_some(participant.serial);
    let share = participant.share(id, cx.now);
    share.proof_wanted = share.proof_wanted.max(proof);
    if is_new && probe::planted(probe::Bug::AcceptWithoutAsking) {
        share.status = Some(Status::Open("".into()));
        share.proven_before = u64::MAX;
    } else if is_new || (proof.is_some() && !share.has_ended()) {
        ask(shard, id, cx);
    }
    Need { id, proof }
}

/// Sends a query, for the first time or again.
pub fn ask(shard: &mut Shard, id: TransactionId, cx: &mut Context<impl Log, impl Events>) {
    let from = shard.id;
    let participant = shard.participant(cx.log);
    let (owner, serial) = (participant.owner, participant.serial);
    let share = participant.share(id, cx.now);
    share.asked_at = cx.now.time;
    let wants_proof = share.proof_wanted >= Some(share.proven_before);
    participant.serial += 1;
    let note = Note::Ask(id, Query { shard: from, owner, serial, wants_proof });
    cx.shared.letters.push(Letter::ToShard(cx.shared.shard_of_coordinator(id.coordinator), note));
}

/// Whether a transaction on this topic may have committed unheard. Its client could then be told that the topic ends
/// before its own messages.
pub fn is_end_in_doubt(topic: &Topic) -> bool {
    topic.entries.chain.readable_end() < topic.entries.chain.stored_end()
        && !probe::planted(probe::Bug::LastIdWithoutAsking)
}

/// Makes a question about a topic's end wait for fresh word of its undecided transactions.
pub fn put_off_question(
    shard: &mut Shard,
    ledger: LedgerId,
    asker: Asker,
    cx: &mut Context<impl Log, impl Events>,
) {
    let topic = &shard.table[ledger];
    let ids: Vec<_> =
        topic.withheld.iter().flat_map(|withheld| withheld.transactions()).map(|(id, _)| id).collect();

    match cx
        .shared
        .budgets
        .charge_waiting(topic.name.namespace(), WAITING_BYTES + ids.len() * size_of::<Letter>())
    {
        Ok(_charge) => {
            let needs = ids.into_iter().map(|id| find_out(shard, id, true, cx)).collect();
            shard.participant(cx.log).questions.push(Question { asker, needs, since: cx.now.time, _charge });
        }
        Err(_) => asker.turn_away(cx.events, cx.shared),
    }
}
