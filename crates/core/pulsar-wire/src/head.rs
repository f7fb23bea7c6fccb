//! Receipts and deliveries, written by hand in one pass. Generated code measures each nested message before it writes
//! it. It remains the definition: it takes whatever is unusual, and a test holds this file to its bytes.

use crate::{Command, MessageId};

/// More than any frequent command takes, with the frame's sizes before it and a checksum behind it.
pub const HEAD_BYTES_MAX: usize = 128;

/// The start of a frame, in room that has been set aside, so that no byte needs a check of its own.
pub struct Head<'a> {
    pub bytes: &'a mut [u8; HEAD_BYTES_MAX],
    pub length: usize,
}

impl Head<'_> {
    /// Writes a frequent command. Returns false, and writes nothing, for any other.
    #[inline(always)]
    pub fn command(&mut self, command: &Command) -> bool {
        match command {
            Command::SendReceipt(receipt) => {
                let start = self.begin_command(7);
                self.number(1, receipt.producer_id);
                self.number(2, receipt.sequence_id);
                self.id(3, &receipt.message_id);
                self.number(4, receipt.highest_sequence_id);
                self.end(start);
            }
            Command::Message(message) if message.ack_set.is_empty() => {
                let start = self.begin_command(9);
                self.number(1, message.consumer_id);
                self.id(2, &message.message_id);
                if message.redelivery_count > 0 {
                    self.number(3, message.redelivery_count.into());
                }
                if let Some(epoch) = message.consumer_epoch {
                    self.number(5, epoch);
                }
                self.end(start);
            }
            Command::AckResponse(response)
                if response.error.is_none()
                    && response.message.is_none()
                    && response.txn_id_low.or(response.txn_id_high).is_none() =>
            {
                let start = self.begin_command(38);
                self.number(1, response.consumer_id);
                self.number(6, response.request_id);
                self.end(start);
            }
            _ => return false,
        }
        true
    }

    #[inline(always)]
    fn id(&mut self, tag: u64, id: &MessageId) {
        let start = self.begin(tag);
        self.number(1, id.ledger.cast_unsigned());
        self.number(2, id.entry.cast_unsigned());
        for (tag, number) in [(3, id.partition), (4, id.batch_index), (6, id.batch_size)] {
            if let Some(number) = number {
                self.number(tag, i64::from(number).cast_unsigned());
            }
        }
        self.end(start);
    }

    #[inline(always)]
    fn begin_command(&mut self, kind: u64) -> usize {
        self.number(1, kind);
        self.begin(kind)
    }

    /// Begins a nested message. It is under 128 bytes, so its length takes one, which [`Self::end`] fills in.
    #[inline(always)]
    fn begin(&mut self, tag: u64) -> usize {
        self.varint(tag << 3 | 2);
        self.length += 1;
        self.length
    }

    #[inline(always)]
    fn end(&mut self, start: usize) {
        self.bytes[(start - 1) % HEAD_BYTES_MAX] = (self.length - start) as u8;
    }

    #[inline(always)]
    fn number(&mut self, tag: u64, number: u64) {
        self.varint(tag << 3);
        self.varint(number);
    }

    #[inline(always)]
    fn varint(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.byte(number as u8 | 0x80);
            number >>= 7;
        }
        self.byte(number as u8);
    }

    #[inline(always)]
    pub fn byte(&mut self, byte: u8) {
        self.bytes[self.length % HEAD_BYTES_MAX] = byte;
        self.length += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AckResponse, Message, SendReceipt};

    #[test]
    fn what_is_written_is_what_generated_code_writes_and_leaves_room() {
        let edges = (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit]).chain([u64::MAX]);
        for (number, present) in edges.flat_map(|number| (0..16).map(move |present| (number, present))) {
            let optional = |bit: u8| (present & bit != 0).then_some(number);
            let message_id = MessageId {
                partition: optional(1).map(|number| number as i32),
                batch_index: optional(2).map(|number| (number / 2) as i32),
                batch_size: optional(8).map(|number| (number / 4) as i32),
                ..MessageId::new(number as i64, number.wrapping_mul(3) as i64)
            };
            let (first, second, third) = (number, number ^ 1, number ^ 2);
            let receipt = SendReceipt {
                producer_id: first,
                sequence_id: second,
                message_id,
                highest_sequence_id: third,
            };
            let message = Message {
                consumer_id: second,
                message_id,
                redelivery_count: third as u32,
                ack_set: Vec::new(),
                consumer_epoch: optional(4),
            };
            let acked = AckResponse { consumer_id: first, request_id: third, ..Default::default() };
            for command in [receipt.into(), message.into(), Command::AckResponse(acked)] {
                let mut generated = Vec::new();
                command.write(&mut generated);
                let mut head = Head { bytes: &mut [0; HEAD_BYTES_MAX], length: 0 };
                assert!(head.command(&command));
                assert_eq!(head.bytes[..head.length], generated);
                assert!(8 + head.length + 6 <= HEAD_BYTES_MAX);
            }
        }
    }
}
