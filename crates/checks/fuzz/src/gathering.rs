//! Requests that wait for others of their turn are overtaken by nothing, and get past no limit.

use lane::turn::{Driver, Step};
use lane::{ClientId, Tuning};
use ledger::Time;
use message::{Body, Metadata};
use pulsar::Input;
use pulsar_wire::{Command, Frame, PROTOCOL_VERSION, Producer, SendMessage};
use records::{Caps, RateCap, Retention};
use rig::Rig;

fn attach(topic: &str) -> Producer {
    let topic = format!("persistent://public/default/{topic}");
    Producer { topic, producer_name: Some("p".into()), ..Default::default() }
}

fn connect_producer(rig: &mut Rig) -> ClientId {
    let client = rig.connect(PROTOCOL_VERSION);
    rig.send(client, attach("t"));
    rig.tick(None);
    rig.port.listener = Some(client);
    rig.port.traffic().begin_turn(Time(0));
    client
}

/// Offers a frame as a turn does, which lets it wait.
fn take(rig: &mut Rig, client: ClientId, frame: Frame) -> Step {
    let slice = &mut rig.port.traffic().begin_read(client, Time(0)).unwrap();
    rig.server.take(rig.now, slice, pulsar::work_of(&frame), |_| frame, &mut rig.port)
}

/// Offers twelve sends, which are fewer than a batch, and returns how many were taken.
fn take_sends(rig: &mut Rig, client: ClientId) -> usize {
    let send = |sequence_id| Frame {
        command: SendMessage { sequence_id, ..Default::default() }.into(),
        body: Some(Body::compose(
            &Metadata { producer_name: "p", sequence_id, ..Default::default() },
            &[7; 4000],
        )),
    };
    (0..12).take_while(|&number| take(rig, client, send(number)) == Step::Next).count()
}

fn stored(rig: &mut Rig) -> u64 {
    rig.settle(None);
    rig.server.lane.stats().topics.published_messages
}

#[test]
fn sends_are_stored_although_their_connection_ends_in_the_same_turn() {
    let mut rig = Rig::new(Tuning::default());
    let client = connect_producer(&mut rig);
    assert_eq!(take_sends(&mut rig, client), 12);
    assert!(!rig.server.lane.awaits_storage(), "they wait");
    rig.input(Input::ClientClosed(client));
    assert_eq!(stored(&mut rig), 12);
}

#[test]
fn an_attach_that_takes_a_producer_s_id_does_not_overtake_its_sends() {
    let mut rig = Rig::new(Tuning::default());
    let client = connect_producer(&mut rig);
    rig.send(client, Producer { producer_id: 1, producer_name: Some("q".into()), ..attach("other") });
    rig.tick(None);
    take_sends(&mut rig, client);
    take(&mut rig, client, attach("other").into());
    assert_eq!(stored(&mut rig), 12);
    assert_eq!(
        rig.port.heard.iter().filter(|command| matches!(command, Command::SendReceipt(_))).count(),
        12
    );
}

#[test]
fn a_publish_rate_stops_the_very_next_send() {
    let mut rig = Rig::new(Tuning::default());
    let publish_rate = Some(RateCap { messages: 5, bytes: -1, seconds: 1.try_into().unwrap() });
    let caps = Caps { publish_rate, ..Caps::UNSET };
    rig.meta.set_retention("public/default", Some(Retention { caps, ..Default::default() }));
    rig.tick(None);
    let client = connect_producer(&mut rig);
    assert_eq!(take_sends(&mut rig, client), 5);
}

#[test]
fn a_full_lane_stops_the_very_next_send() {
    let mut rig = Rig::new(Tuning { unconfirmed_bytes: 12_000, ..Tuning::default() });
    let client = connect_producer(&mut rig);
    assert_eq!(take_sends(&mut rig, client), 3);
}
