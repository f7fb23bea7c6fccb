use pulsar_wire::{AckId, Command, GetLastMessageId, MessageId, Seek, SubType, Subscribe};

use super::rig::*;

/// Five messages a second apart, in generations 1 and 3.
fn five_messages() -> (Rig, Vec<MessageId>) {
    let mut rig = Rig::new();
    let mut ids = Vec::new();
    for number in 0..5 {
        if number == 2 {
            rig.roll();
            rig.roll();
        }
        ids.extend(rig.fill(1));
        rig.wait(1_000);
    }
    (rig, ids)
}

#[test]
fn a_reader_starts_at_its_id_or_at_the_next_entry() {
    let (mut rig, ids) = five_messages();
    let starts = [
        (MessageId::EARLIEST, 0),
        (ids[1], 1),
        (MessageId::new(1, 1), 1),
        (MessageId::new(1, 5), 2),
        (MessageId::new(1, 8), 2),
        (MessageId::new(ids[0].ledger + 1, 0), 2),
        // No id of this topic's is packed into that, and by its number it is below them all.
        (MessageId::new(2, 0), 0),
        (MessageId::new(3, -1), 2),
        (MessageId::LATEST, 5),
    ];
    for (start, first) in starts {
        rig.consume(A, reader(start), 10);
        assert!(rig.received(A).into_iter().eq(first..5), "{start:?}");
        rig.disconnect(A);
    }
    rig.consume(B, Subscribe { start_rollback_seconds: 2, ..reader(MessageId::LATEST) }, 10);
    assert_eq!(rig.received(B), [3, 4]);
}

#[test]
fn the_last_message_id_names_the_end_of_the_last_batch() {
    let last_id = |rig: &mut Rig| {
        rig.consume(A, reader(MessageId::EARLIEST), 0);
        match &rig.ask(A, GetLastMessageId::default())[..] {
            [Command::GetLastMessageIdResponse(response)] => {
                (response.last_message_id, response.mark_delete_position)
            }
            other => panic!("{other:?}"),
        }
    };
    let mut rig = Rig::new();
    assert_eq!(last_id(&mut rig), (MessageId::NONE, Some(MessageId::NONE)));
    let ids = rig.fill_with(2, |_, metadata| metadata.batch_size = Some(3));
    // The first new owner learns the batch's size from a replay, the second from a checkpoint.
    for _ in 0..2 {
        rig.crash();
        assert_eq!(last_id(&mut rig), (MessageId { batch_index: Some(2), ..ids[1] }, Some(id_of(1, -1))));
    }
}

#[test]
fn a_seek_closes_the_consumer_then_answers_and_is_durable() {
    let (mut rig, ids) = five_messages();
    rig.consume(A, subscribe(SubType::Exclusive), 0);
    rig.ask(A, ack(&ids));
    let seek = Seek { message_id: Some(AckId::new(ids[1].ledger, ids[1].entry)), ..Seek::default() };
    assert!(matches!(rig.ask(A, seek)[..], [Command::CloseConsumer(_), Command::Success(_)]));
    rig.crash();
    assert_eq!(rig.unacked(), [1, 2, 3, 4]);
}

#[test]
fn a_reader_finds_its_cursor_after_a_seek_by_time() {
    let (mut rig, _) = five_messages();
    let began = rig.now.wall.0 - 5_000;
    for (time, first) in [(0, 0), (began + 1_000, 1), (began + 2_001, 3), (u64::MAX, 5)] {
        rig.consume(A, reader(MessageId::LATEST), 0);
        let heard = rig.ask(A, Seek { publish_time: Some(time), ..Seek::default() });
        assert!(matches!(heard[..], [Command::CloseConsumer(_), Command::Success(_)]));
        rig.wait(10_000);
        rig.consume(A, reader(MessageId::LATEST), 10);
        assert!(rig.received(A).into_iter().eq(first..5), "{time}");
    }
}

#[test]
fn an_id_without_its_tag_names_its_place_in_any_topic() {
    let mut rig = Rig::new();
    rig.produce(B, pulsar_wire::Producer { topic: "earlier".into(), ..producer("p") });
    rig.fill(3);
    rig.consume(A, reader(MessageId::new(1, 8)), 10);
    assert_eq!(rig.received(A), [2]);
}
