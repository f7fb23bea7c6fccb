//! Clients' calls to the coordinators of transactions.
//!
//! Any lane takes a call for any coordinator, and repeats it until that answers. So a client need not notice that its
//! coordinator has moved. Go's would otherwise have to lose its connection, and with it all acks that are under way.

use std::collections::BTreeMap;
use std::time::Duration;

use budget::{Account, Charge};
use ledger::{ShardId, Time};
use smol_str::SmolStr;
use topics::transactions::{Answer, Caller, Fault, LaneId, Letter, Note};

use crate::port::{CoordinatorCall, Protocol, Response};

/// Clients give up after 30 s.
const PATIENCE: Duration = Duration::from_secs(30);
/// A call is repeated after an eighth of the time that it has waited, within these bounds.
const REPEAT: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// What a call costs while it waits, beside its names.
const CALL_BYTES: usize = 512;

#[derive(Default)]
pub struct Calls {
    made: u64,
    waiting: BTreeMap<u64, Waiting>,
}

struct Waiting {
    call: CoordinatorCall,
    subject: SmolStr,
    shard: ShardId,
    since: Time,
    sent_at: Time,
    _charge: Charge,
}

impl Waiting {
    fn letter(&self, caller: Caller) -> Letter {
        let Self { call: CoordinatorCall { coordinator, call, .. }, subject, .. } = self;
        let note =
            Note::Call { caller, coordinator: *coordinator, subject: subject.clone(), call: call.clone() };
        Letter::ToShard(self.shard, note)
    }
}

impl Calls {
    /// The letter that makes a call to the coordinator in `shard`, unless its subject has too many under way.
    pub fn begin(
        &mut self,
        call: CoordinatorCall,
        (subject, account): (SmolStr, &Account),
        (me, shard): (LaneId, ShardId),
        now: Time,
        out: &mut impl Protocol,
    ) -> Option<Letter> {
        if account.is_overdrawn() {
            out.respond(call.client, Response::Coordinator(&call, Some(Err(Fault::TooMany))));
            return None;
        }
        let _charge = account.charge(CALL_BYTES + call.call.name_bytes());
        self.made += 1;
        let waiting = Waiting { call, subject, shard, since: now, sent_at: now, _charge };
        Some(self.waiting.entry(self.made).or_insert(waiting).letter(Caller(me, self.made)))
    }

    pub fn finish(&mut self, number: u64, answer: Answer, out: &mut impl Protocol) {
        if let Some(Waiting { call, .. }) = self.waiting.remove(&number) {
            out.respond(call.client, Response::Coordinator(&call, Some(answer)));
        }
    }

    /// Repeats the calls that have had no answer, and gives up the oldest.
    pub fn tick(&mut self, me: LaneId, now: Time, letters: &mut Vec<Letter>, out: &mut impl Protocol) {
        while let Some(oldest) =
            self.waiting.first_entry().filter(|oldest| now - oldest.get().since > PATIENCE)
        {
            let call = oldest.remove().call;
            out.respond(call.client, Response::Coordinator(&call, None));
        }
        for (&number, waiting) in &mut self.waiting {
            if now - waiting.sent_at >= ((now - waiting.since) / 8).clamp(REPEAT.0, REPEAT.1) {
                probe::reached("transactions: a call is repeated");
                waiting.sent_at = now;
                letters.push(waiting.letter(Caller(me, number)));
            }
        }
    }
}
