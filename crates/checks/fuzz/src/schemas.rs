//! A whole lane, whose clients return with the schemas that their topics have.

use metadata::at_once;
use metadata::catalogue::schemas;
use pulsar_wire::{Command, PROTOCOL_VERSION, Producer, Schema};
use rig::Rig;

fn path(topic: u64) -> String {
    format!("freight/eu/vehicle-{topic}")
}

fn attach(rig: &mut Rig, topic: u64, id: u64) {
    let schema = Some(Schema { kind: 1, ..Default::default() });
    let producer =
        Producer { topic: path(topic), producer_id: id, request_id: id, schema, ..Default::default() };
    rig.send(rig.port.listener.unwrap(), producer);
}

fn with_topics(count: u64) -> Rig {
    let mut rig = Rig::new(Default::default());
    rig.port.listener = Some(rig.connect(PROTOCOL_VERSION));
    (0..count).for_each(|topic| attach(&mut rig, topic, topic));
    assert_eq!(versions(&mut rig), vec![0; count as usize]);
    rig
}

/// What the producers have been told since the last call, in the order of their ids.
fn versions(rig: &mut Rig) -> Vec<u8> {
    (0..4).for_each(|_| rig.tick(None));
    let version = |command| match command {
        Command::ProducerSuccess(success) => Some((success.request_id, success.schema_version[7])),
        _ => None,
    };
    let mut told: Vec<_> = rig.port.heard.drain(..).filter_map(version).collect();
    told.sort_unstable();
    told.into_iter().map(|(_, version)| version).collect()
}

fn retire(rig: &Rig, topic: u64) {
    at_once(async { Ok(schemas::delete(&rig.meta, &path(topic)).await) }).unwrap();
}

#[test]
fn a_crowd_with_one_schema_shares_one_question() {
    let mut rig = with_topics(300);
    (0..300).for_each(|topic| attach(&mut rig, topic, 300 + topic));
    let [answer] =
        rig.take_answers().try_into().unwrap_or_else(|all: Vec<_>| panic!("{} were asked", all.len()));
    rig.input(answer);
    assert!(rig.take_answers().is_empty());
    assert_eq!(versions(&mut rig), [0; 300]);
}

#[test]
fn a_deleted_version_admits_nobody_who_comes_after_it_even_while_an_older_answer_is_on_its_way() {
    let mut rig = with_topics(2);
    attach(&mut rig, 0, 2);
    let older = rig.take_answers();
    retire(&rig, 0);
    attach(&mut rig, 0, 3);
    attach(&mut rig, 1, 4);
    older.into_iter().for_each(|answer| rig.input(answer));
    assert_eq!(versions(&mut rig), [0, 1, 0]);

    attach(&mut rig, 0, 5);
    attach(&mut rig, 1, 6);
    assert_eq!(versions(&mut rig), [1, 0], "each topic of a batch has its own version");
}
