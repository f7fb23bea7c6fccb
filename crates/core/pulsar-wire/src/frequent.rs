//! Sends and acks, read by hand. Generated code reads each field through several calls. It remains the definition: it
//! takes whatever is unusual, and a test holds this file to its results.

use message::fields::Fields;
use message::fields::Value::{Bytes, Number};

use crate::commands::{Ack, AckId, SendMessage};

/// Reads a send's fields. `None` if any is malformed or unusual.
#[inline]
pub fn read_send(fields: &[u8]) -> Option<SendMessage> {
    let mut send = SendMessage::default();
    for field in Fields::new(fields) {
        match field.ok()? {
            (1, Number(id)) => send.producer_id = id,
            (2, Number(id)) => send.sequence_id = id,
            (3, Number(count)) => send.num_messages = Some(count as i32),
            (6, Number(id)) => send.highest_sequence_id = id,
            (7, Number(flag)) => send.is_chunk = flag != 0,
            _ => return None,
        }
    }
    Some(send)
}

/// Reads an ack's fields. `None` if any is malformed or unusual.
#[inline]
pub fn read_ack(fields: &[u8]) -> Option<Ack> {
    // An id seldom takes fewer bytes, so the list need not grow.
    const ID_BYTES: usize = 12;
    let mut ack = Ack { ids: Vec::with_capacity(fields.len() / ID_BYTES), ..Ack::default() };
    for field in Fields::new(fields) {
        match field.ok()? {
            (1, Number(id)) => ack.consumer_id = id,
            (2, Number(kind)) => ack.ack_type = kind as i32,
            (3, Bytes(id)) => read_id(id, ack.ids.push_mut(AckId::new(0, 0)))?,
            (8, Number(id)) => ack.request_id = Some(id),
            _ => return None,
        }
    }
    Some(ack)
}

/// It fills the id in where it lies, since a copy would have to wait for the narrow stores just before it.
fn read_id(fields: &[u8], id: &mut AckId) -> Option<()> {
    for field in Fields::new(fields) {
        match field.ok()? {
            (1, Number(ledger)) => id.ledger = ledger.cast_signed(),
            (2, Number(entry)) => id.entry = entry.cast_signed(),
            (3, Number(_partition)) => {}
            (4, Number(index)) => id.batch_index = Some(index as i32),
            (5, Number(word)) => id.ack_set.push(word.cast_signed()),
            (6, Number(size)) => id.batch_size = Some(size as i32),
            _ => return None,
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every byte of a usual command is given every value, and the command is cut short everywhere.
    fn assert_agree<M: prost::Message + Default + PartialEq>(usual: M, read: fn(&[u8]) -> Option<M>) {
        let bytes = usual.encode_to_vec();
        assert!(read(&bytes) == Some(usual));
        for (index, value) in (0..bytes.len()).flat_map(|index| (0..=255).map(move |value| (index, value))) {
            let mut changed = bytes.clone();
            changed[index] = value;
            for fields in (index..=bytes.len()).map(|end| &changed[..end]) {
                assert!(read(fields).is_none_or(|read| M::decode(fields) == Ok(read)), "{fields:x?}");
            }
        }
    }

    #[test]
    fn what_is_read_is_what_generated_code_reads() {
        let send = SendMessage {
            producer_id: 1,
            sequence_id: 1 << 40,
            num_messages: Some(-3),
            highest_sequence_id: u64::MAX,
            is_chunk: true,
            ..SendMessage::default()
        };
        assert_agree(send, read_send);
        let part =
            AckId { batch_index: Some(2), ack_set: vec![5, -6], batch_size: Some(70), ..AckId::new(3, -1) };
        let ids = vec![AckId::new(1 << 50, 300), part];
        assert_agree(
            Ack { consumer_id: 7, ack_type: 1, ids, request_id: Some(9), ..Ack::default() },
            read_ack,
        );
    }
}
