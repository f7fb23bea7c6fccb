//! An ack of a batch that was delivered in part also names the messages that were acked before that delivery.
//!
//! - Client: Go. Shown in 0.22, and absent before it.
//! - Later releases: kept. One that does not repeat the addition has an ambiguous ack refused, and loses nothing.
//! - Timers: none.
//! - Bug: `journal/bugs/go-0-22-broke-two-workarounds.md`.
//!
//! An ack in a transaction is for the last message that it names (`repeated_batch_acks.rs`). If a later message was acked
//! before the delivery, that is the wrong one, and the right one could never be acked. The broker cannot just leave out
//! what is acked by now: a late ack of that later message, from an older delivery, has the same bytes.
//!
//! So the delivery says which it is. The client begins its acks from the delivery's ack set, and repeats the words beyond
//! the batch untouched. Those get the messages that were acked, and a seal, and each ack brings them back.

use crate::api::{ClientQuirks, EntryPart};
use crate::cursor::all_but;

/// The last word of an ack set that has the addition.
const SEAL: i64 = i64::from_be_bytes(*b"ledgerln");

/// The ack set to deliver for a batch of so many `messages`, unless the `unacked` ones will do.
#[cold]
pub fn with_addition(client_quirks: &ClientQuirks, unacked: &[i64], messages: u32) -> Option<Vec<i64>> {
    let acked = all_but(unacked, messages);
    let first_unacked = (0..messages).find(|&index| !has(&acked, index))?;
    let is_needed = client_quirks.inherits_acks && (first_unacked..messages).any(|index| has(&acked, index));
    is_needed.then(|| [all_but(&acked, messages), acked, vec![SEAL]].concat())
}

fn has(set: &[i64], index: u32) -> bool {
    set[index as usize / 64] >> (index % 64) & 1 == 1
}

impl EntryPart {
    /// Takes off the addition that its delivery may have had. It then names only what the application has acked of that.
    pub fn disown_inherited_acks(&mut self) {
        let [sets @ .., SEAL] = &self.unacked[..] else { return };
        let (unacked, inherited) = sets.split_at(sets.len() / 2);
        let pairs = unacked.iter().zip(inherited);
        if !sets.is_empty() && sets.len() % 2 == 0 && pairs.clone().all(|(left, acked)| left & acked == 0) {
            self.unacked = pairs.map(|(left, acked)| left | acked).collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::MessageId;

    const GO: fn() -> ClientQuirks = || ClientQuirks { inherits_acks: true, ..ClientQuirks::default() };

    #[test]
    fn an_ack_names_only_what_the_application_has_acked_of_its_own_delivery() {
        for (messages, left, meant) in [(2, vec![0b01], 0), (70, vec![0b110, 0b1], 1), (128, vec![-1, 1], 64)]
        {
            let mut unacked = with_addition(&GO(), &left, messages).unwrap();
            unacked[meant / 64] &= !(1 << (meant % 64));
            let mut part = EntryPart { id: MessageId::EARLIEST, unacked };
            part.disown_inherited_acks();
            let named = all_but(&part.unacked, messages);
            assert!((0..messages).filter(|&index| has(&named, index)).eq([meant as u32]), "{messages}");
        }
    }

    #[test]
    fn nothing_is_added_if_only_the_first_messages_are_acked_or_the_client_has_no_need() {
        assert_eq!(with_addition(&GO(), &[0b110], 3), None);
        assert_eq!(with_addition(&ClientQuirks::default(), &[0b001], 3), None);
    }
}
