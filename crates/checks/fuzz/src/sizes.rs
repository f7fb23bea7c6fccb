//! The limit on a message's size, as a whole lane keeps it.

use message::{Body, Metadata};
use pulsar_wire::{
    Command, Flow, Frame, InitialPosition, PROTOCOL_VERSION, Producer, SendMessage, Subscribe,
};
use rig::Rig;

/// Returns whether a message with a payload of this size gets a receipt.
fn publish(rig: &mut Rig, size: usize) -> bool {
    publish_payload(rig, &vec![0; size], None)
}

fn publish_payload(rig: &mut Rig, payload: &[u8], batch_size: Option<u32>) -> bool {
    let client = rig.connect(PROTOCOL_VERSION);
    let name = format!("p{}", client.0);
    rig.send(client, Producer { topic: "t".into(), producer_name: Some(name.clone()), ..Default::default() });
    rig.tick(None);
    (rig.port.listener, rig.port.heard) = (Some(client), Vec::new());
    let body = Body::compose(&Metadata { producer_name: &name, batch_size, ..Default::default() }, payload);
    rig.send(client, Frame { command: SendMessage::default().into(), body: Some(body) });
    rig.tick(None);
    rig.port.heard.iter().any(|command| matches!(command, Command::SendReceipt(_)))
}

/// Returns the limit that a Java consumer is told, how many messages it is sent, and whether it stays connected.
fn consume(rig: &mut Rig) -> (i32, usize, bool) {
    rig.port.sent = Some(Vec::new());
    let client = rig.connect_as("Pulsar-Java-v4.2.4", PROTOCOL_VERSION);
    let initial_position = InitialPosition::Earliest.into();
    rig.send(
        client,
        Subscribe { topic: "t".into(), subscription: "s".into(), initial_position, ..Default::default() },
    );
    rig.tick(None);
    rig.send(client, Flow { consumer_id: 0, permits: 10 });
    (0..4).for_each(|_| rig.tick(None));
    let sent = rig.port.sent.take().unwrap();
    let Command::Connected(connected) = &sent[0].1 else { panic!("{sent:?}") };
    let messages = sent.iter().filter(|(_, command, _)| matches!(command, Command::Message(_))).count();
    (connected.max_message_size.unwrap(), messages, rig.port.open.contains(&client))
}

fn lower_limit(rig: &mut Rig) {
    rig.config.tuning.message_bytes_max = 1000;
    rig.restart_broker();
    (0..4).for_each(|_| rig.tick(None));
}

#[test]
fn a_message_over_the_announced_size_is_refused() {
    let rig = &mut Rig::new(Default::default());
    lower_limit(rig);
    assert_eq!([1000, 1001].map(|size| publish(rig, size)), [true, false]);
}

#[test]
fn a_batch_is_taken_only_if_its_delivery_fits_a_frame_however_it_is_acked() {
    const SIZE_MAX: usize = 1 << 20;
    let rig = &mut Rig::new(Default::default());
    rig.config.tuning.message_bytes_max = SIZE_MAX;
    rig.restart_broker();
    (0..4).for_each(|_| rig.tick(None));
    for (messages, slack, is_taken) in [(1_000, 0, true), (100_000, 0, false), (100_000, 10_000, true)] {
        let mut payload = Vec::new();
        (1..messages).for_each(|_| message::append_to_batch(b"", &mut payload));
        message::append_to_batch(&vec![0; SIZE_MAX - slack - payload.len() - 16], &mut payload);
        assert_eq!(publish_payload(rig, &payload, Some(messages)), is_taken);

        let ack_set = vec![-2; messages.div_ceil(64) as usize];
        let delivery = Command::Message(pulsar_wire::Message { ack_set, ..Default::default() });
        let mut frame = Vec::new();
        pulsar_wire::encode(&delivery, Some(&Body::compose(&Metadata::default(), &payload)), &mut frame);
        assert_eq!(frame.len() <= SIZE_MAX + pulsar_wire::FRAME_ALLOWANCE, is_taken);
    }
}

#[test]
fn a_consumer_gets_a_stored_message_that_is_over_a_lowered_limit_on_its_next_connection() {
    let rig = &mut Rig::new(Default::default());
    assert_eq!([10, 2000, 20].map(|size| publish(rig, size)), [true; 3]);
    lower_limit(rig);
    assert_eq!(consume(rig), (1000, 1, false));
    assert_eq!(consume(rig), (5 << 20, 3, true));
    (0..500).for_each(|_| rig.tick(None));
    assert!(!publish(rig, 1001), "the limit holds again");
}

#[test]
fn the_client_for_cpp_is_never_told_a_size_under_which_it_would_discard_a_message_unwatched() {
    let rig = &mut Rig::new(Default::default());
    lower_limit(rig);
    rig.port.sent = Some(Vec::new());
    rig.connect_as("Pulsar-CPP-v4.1.0", 21);
    let sent = rig.port.sent.take().unwrap();
    assert!(matches!(&sent[0].1, Command::Connected(it) if it.max_message_size == Some(64 << 10)));
}
