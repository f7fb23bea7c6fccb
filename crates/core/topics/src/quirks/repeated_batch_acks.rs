//! An ack of one message of a batch names all that the application has acked of that delivery, even in transactions that
//! have since been aborted. Without `EnableBatchIndexAcknowledgment`, only the last message's ack is sent at all.
//!
//! - Client: Go. Shown in 0.21 and 0.22.
//! - Later releases: kept. One that is mended is only refused, or sent away, more often than it needs.
//! - Timers: none.
//! - Bug: `journal/transactions.md`, `journal/bugs/gos-plain-ack-covers-an-aborted-one.md`.
//!
//! Taken at its word, such an ack would commit messages whose invoices were aborted. So it is for the last message that
//! it names, and is refused unless all the others are acked or held.
//!
//! A plain ack would lose such messages in the same way, and nothing says which delivery it is for. So a subscription on
//! which this client has used a transaction refuses its plain acks of several messages of a batch, until an operator lifts
//! the refusal. Those messages stay unacked.

use super::client::Client;
use crate::api::{Refusal, RefusalKind};

impl Client {
    pub fn repeats_acks_of_a_batch(&self) -> bool {
        self.client_quirks.sums_batch_acks
    }
}

/// The bit of the last of the `named` messages. Those that are `free` are neither acked nor held.
pub fn newest_of(named: &[i64], free: &[i64]) -> Result<Vec<i64>, Refusal> {
    let mut newest = vec![0; named.len()];
    if let Some(index) = named.iter().rposition(|&word| word != 0) {
        newest[index] = 1 << named[index].cast_unsigned().ilog2();
    }
    if named.iter().zip(&newest).zip(free).any(|((named, newest), free)| named & !newest & free != 0) {
        return Err(RefusalKind::Conflict.because(
            "this ack would cover other messages of its batch too; create the consumer with \
             EnableBatchIndexAcknowledgment, and ack the messages of a batch in their order",
        ));
    }
    Ok(newest)
}

/// Judges a plain ack that has `named` some messages of a batch, of which some are `unacked`. It is believed only if it
/// leaves no choice of what the application meant, or changes nothing.
pub fn check_plain_ack(named: &[i64], unacked: &[i64]) -> Result<(), Refusal> {
    let count: u32 = named.iter().map(|word| word.count_ones()).sum();
    if count <= 1 || named.iter().zip(unacked).all(|(named, unacked)| named & unacked == 0) {
        return Ok(());
    }
    probe::reached("transactions: an ambiguous plain ack is refused");
    Err(RefusalKind::NotAllowed.because(
        "a plain ack of Go's client also names the messages of its batch that were acked in transactions, even failed \
         ones, and it has used transactions on this subscription; ack this message with AckWithTxn, or publish without \
         batching; once no Go program uses transactions here, `ledgerline topics allow-batches` lifts this refusal",
    ))
}
