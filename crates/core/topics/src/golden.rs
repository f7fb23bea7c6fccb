//! The golden bytes of the state ledger, and of the numbers that clients keep.

use formats::{METADATA, STATE_LEDGER};
use golden::Golden;
use ledger::{GenerationId, LedgerId, Payload, Position, ShardId};

use crate::deduplication::HashKey;
use crate::entries::Numbering;
use crate::stored::{Header, Record, Spacing};

#[test]
fn state_ledger() {
    let mut golden = Golden::new(STATE_LEDGER, "entries");
    golden.heading("The start of each entry");
    golden.binary::<Header>(
        |header| header.wrap(&[]).bytes.to_vec(),
        |bytes| Header::unwrap(&Payload::new(bytes.to_vec())).unwrap().0,
    );
    golden.heading("The records of a commit");
    let encode = |(ledger, record): &(LedgerId, Record)| {
        let mut bytes = Vec::new();
        record.write(*ledger, &mut bytes);
        bytes
    };
    golden.binary(encode, |bytes| STATE_LEDGER.decode(bytes).unwrap());
    golden.heading("An entry of a feed's own ledger");
    golden.binary(
        |pointer: &crate::stored::Pointer| pointer.wrap_in(&mut Default::default()).bytes.to_vec(),
        |bytes| crate::stored::Pointer::of(&ledger::Payload::new(bytes.to_vec())).unwrap(),
    );
    golden.heading("The same, if the feed counts its messages");
    golden.binary(
        |pointer: &crate::stored::IndexedPointer| pointer.wrap_in(&mut Default::default()).bytes.to_vec(),
        |bytes| crate::stored::IndexedPointer::of(&ledger::Payload::new(bytes.to_vec())).unwrap(),
    );
    golden.heading("The head of a row in a table's block");
    golden.binary(
        |head: &crate::stored::RowHead| postcard::to_stdvec(head).unwrap(),
        |bytes| postcard::from_bytes(bytes).unwrap(),
    );
    golden.heading("The fingerprint of an entry, under the key 0, 1, 2 and so on");
    let key = HashKey(std::array::from_fn(|index| index as u8));
    golden.value("metadata, then payload", key.fingerprint(&[b"metadata", b"payload"]));
    golden.check();
}

#[test]
fn message_ids_and_key_slots() {
    let mut golden = Golden::new(METADATA, "clients");
    golden.heading("The ID of entry 9 of generation 5, among 1,024 shards");
    for (shard, ordinal) in [(0, 1), (7, 1), (7, 2), (1023, 100_000), (1023, 200_000)] {
        let mut numbering = Numbering::default();
        numbering.set_tag(ordinal, ShardId(shard), 1024);
        let id = numbering.id_at(Position { generation: GenerationId(5), entry: 9 });
        golden.value(
            format!("topic {ordinal} of shard {shard}"),
            format_args!("{:#x}:{}", id.ledger, id.entry),
        );
    }
    golden.heading("The number of entry 9 in a generation of format 2");
    golden.value("dense", Spacing::Dense.number_of(9));
    golden.heading("The ledger number of topic 2 of shard 7, after one skip and after two");
    for generation in [GenerationId(4).after_loss(), GenerationId(3).after_loss().after_loss()] {
        let mut numbering = Numbering::default();
        numbering.set_tag(2, ShardId(7), 1024);
        golden.value(
            format!("generation {generation}"),
            format_args!("{:#x}", numbering.ledger_number(generation)),
        );
    }
    golden.heading("The same for the second late topic of shard 7, without a skip and after one");
    for generation in [GenerationId(5), GenerationId(4).after_loss()] {
        let mut numbering = Numbering::default();
        numbering.set_tag((1 << 32) + 1, ShardId(7), 1024);
        golden.value(
            format!("generation {generation}"),
            format_args!("{:#x}", numbering.ledger_number(generation)),
        );
    }
    golden.heading("The slot of a key, in a Key_Shared subscription");
    for key in ["", "a", "freight-42", "größe"] {
        golden.value(format!("{key:?}"), message::key_slot(key.as_bytes()));
    }
    golden.check();
}
