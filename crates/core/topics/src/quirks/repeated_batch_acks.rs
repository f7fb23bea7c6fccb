//! An ack of one message of a batch names all that the application has acked of that delivery, even in transactions that
//! have since been aborted. Without `EnableBatchIndexAcknowledgment`, only the last message's ack is sent at all.
//!
//! - Client: Go, in every release.
//! - Timers: none.
//! - Bug: `journal/transactions.md`.
//!
//! Taken at its word, such an ack would commit messages whose invoices were aborted. So it is for the last message that
//! it names, and is refused unless all the others are acked or held.

use super::client::Client;
use crate::api::{Refusal, RefusalKind};

impl Client {
    pub fn repeats_acks_of_a_batch(&self) -> bool {
        self.habits.sums_batch_acks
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
