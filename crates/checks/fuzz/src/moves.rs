//! What a whole lane does between the announcement of a planned move and the move.

use lane::ClientId;
use ledger::meta::Move;
use ledger::{BrokerRecord, Incarnation, Level, ShardId, Timeouts};
use message::{Body, Metadata};
use pulsar::Input;
use pulsar_wire::{Ack, AckId, Command, Flow, Frame, PROTOCOL_VERSION, Producer, SendMessage, Subscribe};
use records::Change;
use rig::Rig;

const SHARD: ShardId = ShardId(0);
/// At a clean stop, it moves last.
const LAST_TURN: ShardId = ShardId(7);

fn announce_move(rig: &mut Rig, to: &str) {
    let epoch = rig.meta.shard(SHARD).unwrap().value.epoch;
    let moves = vec![Move { shard: SHARD, epoch, to: to.into() }];
    rig.input(Input::Cluster(lane::Input::Change(Change::Moves(moves))));
}

#[test]
fn deliveries_to_java_stop_when_a_move_is_announced_and_go_on_if_it_never_happens() {
    let mut rig = Rig::new(Default::default());
    let client = rig.connect_as("Pulsar-Java-v4.2.4", PROTOCOL_VERSION);
    rig.port.listener = Some(client);
    rig.send(client, Subscribe { topic: "t".into(), subscription: "s".into(), ..Default::default() });
    rig.send(client, Producer { topic: "t".into(), producer_name: Some("p".into()), ..Default::default() });
    rig.tick(None);
    rig.send(client, Flow { consumer_id: 0, permits: 1 });

    announce_move(&mut rig, "a broker that has failed");
    let body = Body::compose(&Metadata { producer_name: "p", ..Default::default() }, b"");
    rig.send(client, Frame { command: SendMessage::default().into(), body: Some(body) });
    let has_message = |rig: &Rig| rig.port.heard.iter().any(|it| matches!(it, Command::Message(_)));
    (0..12).for_each(|_| rig.tick(None));
    assert!(rig.port.heard.iter().any(|it| matches!(it, Command::SendReceipt(_))) && !has_message(&rig));
    (0..4).for_each(|_| rig.tick(None));
    assert!(has_message(&rig));
}

#[test]
fn a_move_is_put_off_until_java_has_acked_what_it_was_sent_but_not_for_ever() {
    for is_acked in [true, false] {
        let mut rig = Rig::new(Default::default());
        let client = rig.connect_as("Pulsar-Java-v4.2.4", PROTOCOL_VERSION);
        rig.port.listener = Some(client);
        rig.send(client, Subscribe { topic: "t".into(), subscription: "s".into(), ..Default::default() });
        rig.send(
            client,
            Producer { topic: "t".into(), producer_name: Some("p".into()), ..Default::default() },
        );
        rig.tick(None);
        rig.send(client, Flow { consumer_id: 0, permits: 1 });
        let body = Body::compose(&Metadata { producer_name: "p", ..Default::default() }, b"");
        rig.send(client, Frame { command: SendMessage::default().into(), body: Some(body) });
        rig.settle(None);
        let Some(Command::Message(message)) = rig.port.heard.pop() else { panic!("no delivery") };

        announce_move(&mut rig, "other");
        let is_put_off = |rig: &mut Rig| {
            let before = rig.meta.revision();
            rig.tick(None);
            let holds =
                |moves: &[Move]| matches!(moves, [hold, step] if hold.is_hold() && step.to == "other");
            rig.meta.changes_after(before).iter().any(|it| matches!(it, Change::Moves(moves) if holds(moves)))
        };
        assert!((0..8).all(|_| is_put_off(&mut rig)));
        if is_acked {
            let id = AckId::new(message.message_id.ledger, message.message_id.entry);
            rig.send(client, Ack { ids: vec![id], ..Default::default() });
        } else {
            (0..7).for_each(|_| rig.tick(None));
        }
        assert!(!is_put_off(&mut rig));
    }
}

#[test]
fn the_target_of_a_move_gives_the_owner_notice() {
    assert_eq!(shards_owned_after_each_tick(false, 0, None), [0, 1]);
}

#[test]
fn the_notice_begins_anew_whenever_the_moves_are_announced() {
    assert_eq!(shards_owned_after_each_tick(false, 3, None), [0, 0, 0, 0, 1]);
}

#[test]
fn a_hold_puts_off_the_move_of_its_own_shard_and_of_no_other() {
    for is_leaving in [false, true] {
        assert_eq!(shards_owned_after_each_tick(is_leaving, 3, Some(SHARD)), [0, 0, 0, 0, 0, 1]);
        assert_eq!(shards_owned_after_each_tick(is_leaving, 3, Some(ShardId(1))), [0, 1]);
    }
}

/// The lane is the target of a move, which is announced again after each of the first ticks, perhaps beside a hold.
fn shards_owned_after_each_tick(is_leaving: bool, repeats: usize, held: Option<ShardId>) -> Vec<usize> {
    let mut rig = Rig::new(Default::default());
    let client = rig.connect(PROTOCOL_VERSION);
    rig.send(client, Producer { topic: "t".into(), ..Default::default() });
    rig.tick(None);
    // The record is made to name another broker.
    let mut record = rig.meta.shard(SHARD).unwrap();
    let me = std::mem::replace(&mut record.value.owner.name, "other".into());
    record.value.epoch.0 += 1;
    record.revision.0 += 100;
    let other = ledger::BrokerRecord {
        incarnation: record.value.owner.incarnation,
        host: "other".into(),
        port: 1,
        lanes: 1,
        http_port: 0,
        leaving: is_leaving,
        build: "".into(),
        rack: None,
    };
    let epoch = record.value.epoch;
    let mut moves = Vec::from_iter((!is_leaving).then_some(Move { shard: SHARD, epoch, to: me }));
    for change in [
        Change::Broker("other".into(), Some(other)),
        Change::Shard(SHARD, record),
        Change::Moves(moves.clone()),
    ] {
        rig.input(Input::Cluster(lane::Input::Change(change)));
    }
    moves.extend(held.map(|shard| Move::hold(shard, epoch)));
    let mut owned = Vec::new();
    while owned.last() != Some(&1) && owned.len() < 10 {
        rig.now.time.0 += 250_000;
        rig.flush();
        if owned.len() < repeats {
            rig.input(Input::Cluster(lane::Input::Change(Change::Moves(moves.clone()))));
        }
        owned.push(rig.server.lane.stats().owned_shards);
    }
    owned
}

/// A consumer and a producer of Java's use the shard that has the last turn.
fn with_eight_shards(level: Level) -> (Rig, ClientId) {
    let mut rig = Rig::at_level(Default::default(), 8, level);
    let client = rig.connect_as("Pulsar-Java-v4.2.4", PROTOCOL_VERSION);
    rig.port.listener = Some(client);
    let mut names = (0..).map(|number| format!("persistent://public/default/t{number}"));
    let topic = names.find(|name| ShardId::of_topic(name, 8) == LAST_TURN).unwrap();
    rig.send(client, Subscribe { topic: topic.clone(), subscription: "s".into(), ..Default::default() });
    rig.send(client, Producer { topic, producer_name: Some("p".into()), ..Default::default() });
    rig.tick(None);
    rig.send(client, Flow { consumer_id: 0, permits: 100 });
    (rig, client)
}

fn leaving(name: &str, incarnation: Incarnation) -> Input {
    let (host, build) = (name.into(), "".into());
    let record =
        BrokerRecord { incarnation, host, port: 1, lanes: 1, http_port: 0, leaving: true, build, rack: None };
    Input::Cluster(lane::Input::Change(Change::Broker(name.into(), Some(record))))
}

/// For how many heartbeats after a clean stop has begun this goes on.
fn heartbeats_while(rig: &mut Rig, mut goes_on: impl FnMut(&mut Rig, u64) -> bool) -> u64 {
    let passes = |&count: &u64| {
        let has_gone_on = goes_on(rig, count);
        rig.now.time.0 += Timeouts::default().heartbeat().as_micros() as u64;
        rig.flush();
        has_gone_on
    };
    (0..100).take_while(passes).count() as u64
}

#[test]
fn a_clean_stop_silences_a_shard_only_just_before_its_turn_and_no_successor_comes_sooner() {
    let silent_from = |level| {
        let (mut rig, client) = with_eight_shards(level);
        let me = rig.meta.shard(LAST_TURN).unwrap().value.owner;
        rig.input(leaving(&me.name, me.incarnation));
        heartbeats_while(&mut rig, |rig, sequence_id| {
            let body =
                Body::compose(&Metadata { producer_name: "p", sequence_id, ..Default::default() }, b"");
            let send = SendMessage { sequence_id, ..Default::default() };
            rig.send(client, Frame { command: send.into(), body: Some(body) });
            rig.settle(None);
            rig.port.heard.drain(..).any(|it| matches!(it, Command::Message(_)))
        })
    };
    let (mut rig, _) = with_eight_shards(Level::NEWEST);
    let mut record = rig.meta.shard(LAST_TURN).unwrap();
    record.value.owner.name = "other".into();
    record.value.epoch.0 += 1;
    record.revision.0 += 100;
    rig.input(leaving("other", record.value.owner.incarnation));
    rig.input(Input::Cluster(lane::Input::Change(Change::Shard(LAST_TURN, record))));
    let claimed_at = heartbeats_while(&mut rig, |rig, _| rig.server.lane.stats().owned_shards == 0);

    assert_eq!(silent_from(Level::ONE), 0, "a broker of release 0.1.0 waits for no turn");
    let quiet = Timeouts::default().heartbeat() * (claimed_at - silent_from(Level::NEWEST)) as u32;
    assert!((400..=600).contains(&quiet.as_millis()), "{quiet:?}");
}

/// Whether the lane invites the claim of a shard within so many heartbeats.
fn invites_within(rig: &mut Rig, heartbeats: usize) -> bool {
    let before = rig.meta.revision();
    for _ in 0..heartbeats {
        rig.now.time.0 += Timeouts::default().heartbeat().as_micros() as u64;
        rig.flush();
        rig.settle(None);
    }
    let invites =
        |change: &Change| matches!(change, Change::Moves(steps) if steps.iter().any(Move::is_invitation));
    rig.meta.changes_after(before).iter().any(invites)
}

#[test]
fn an_owner_invites_the_claim_once_java_has_acked_and_only_at_level_2() {
    for level in [Level::ONE, Level::NEWEST] {
        let (mut rig, client) = with_eight_shards(level);
        let body = Body::compose(&Metadata { producer_name: "p", ..Default::default() }, b"");
        rig.send(client, Frame { command: SendMessage::default().into(), body: Some(body) });
        rig.settle(None);
        let Some(Command::Message(message)) = rig.port.heard.pop() else { panic!("no delivery") };
        let epoch = rig.meta.shard(LAST_TURN).unwrap().value.epoch;
        let moves = vec![Move { shard: LAST_TURN, epoch, to: "other".into() }];
        rig.input(Input::Cluster(lane::Input::Change(Change::Moves(moves))));
        assert!(!invites_within(&mut rig, 10));
        let id = AckId::new(message.message_id.ledger, message.message_id.entry);
        rig.send(client, Ack { ids: vec![id], ..Default::default() });
        assert_eq!(invites_within(&mut rig, 1), level > Level::ONE);
    }
}

/// The lane, after the record of the shard with the last turn has been made to name another broker. It has its own name too.
fn as_successor(is_leaving: bool) -> (Rig, Move) {
    let (mut rig, _) = with_eight_shards(Level::NEWEST);
    let mut record = rig.meta.shard(LAST_TURN).unwrap();
    let to = std::mem::replace(&mut record.value.owner.name, "other".into());
    record.value.epoch.0 += 1;
    record.revision.0 += 100;
    let (incarnation, epoch) = (record.value.owner.incarnation, record.value.epoch);
    let other = BrokerRecord {
        incarnation,
        host: "other".into(),
        lanes: 1,
        leaving: is_leaving,
        ..Default::default()
    };
    rig.input(Input::Cluster(lane::Input::Change(Change::Broker("other".into(), Some(other)))));
    rig.input(Input::Cluster(lane::Input::Change(Change::Shard(LAST_TURN, record))));
    (rig, Move { shard: LAST_TURN, epoch, to })
}

#[test]
fn an_invitation_ends_the_notice_and_a_hold_but_only_in_its_own_epoch() {
    for is_leaving in [false, true] {
        let (mut rig, step) = as_successor(is_leaving);
        let mut claims_after = |owners: Move| {
            let steps = [owners].into_iter().chain((!is_leaving).then(|| step.clone())).collect();
            rig.input(Input::Cluster(lane::Input::Change(Change::Moves(steps))));
            rig.server.lane.stats().owned_shards == 1
        };
        assert!(!claims_after(Move::hold(LAST_TURN, step.epoch)));
        assert!(!claims_after(Move::invitation(LAST_TURN, ledger::Epoch(step.epoch.0 - 1))));
        assert!(claims_after(Move::invitation(LAST_TURN, step.epoch)));
    }
}

#[test]
fn a_move_late_in_the_balancers_plan_is_silenced_only_just_before_its_turn_and_not_claimed_sooner() {
    let announce = |rig: &mut Rig, last: Move| {
        let others = std::iter::repeat_n(Move { shard: SHARD, ..last.clone() }, 23);
        rig.input(Input::Cluster(lane::Input::Change(Change::Moves(others.chain([last]).collect()))));
    };
    let (mut rig, client) = with_eight_shards(Level::NEWEST);
    let epoch = rig.meta.shard(LAST_TURN).unwrap().value.epoch;
    announce(&mut rig, Move { shard: LAST_TURN, epoch, to: "other".into() });
    let silent_from = heartbeats_while(&mut rig, |rig, sequence_id| {
        let body = Body::compose(&Metadata { producer_name: "p", sequence_id, ..Default::default() }, b"");
        rig.send(
            client,
            Frame { command: SendMessage { sequence_id, ..Default::default() }.into(), body: Some(body) },
        );
        rig.settle(None);
        rig.port.heard.drain(..).any(|it| matches!(it, Command::Message(_)))
    });
    let (mut rig, step) = as_successor(false);
    announce(&mut rig, step);
    let claimed_at = heartbeats_while(&mut rig, |rig, _| rig.server.lane.stats().owned_shards == 0);
    assert_eq!((silent_from, claimed_at), (4, 9));
}
