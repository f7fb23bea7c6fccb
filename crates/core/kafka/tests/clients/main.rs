//! Kafka's protocol against a real lane, whose storage answers only when it is told to.

mod describing;
mod fetching;
mod groups;
mod guarding;
mod holds;
mod members;
mod producing;

use bytes::Bytes;
use kafka_protocol::messages::{FetchRequest, ProduceRequest, ProduceResponse};
use lane::Tuning;
use probe::Bug;
use rig::Rig;
use rig::kafka::{self, Caller};

const TOPIC: &str = "scans";

/// A lane that has the topic, and a connection to it.
fn begin() -> (Rig, Caller) {
    let mut rig = Rig::new(Tuning::default());
    rig.tick(None);
    let mut caller = Caller::new(&mut rig);
    assert_eq!(caller.ask(&mut rig, &kafka::metadata(TOPIC)).topics[0].error_code, 0);
    (rig, caller)
}

/// The broker dies, and what it has sent to storage arrives. Returns a connection to its successor.
fn take_over(rig: &mut Rig) -> Caller {
    rig.restart_broker();
    (0..8).for_each(|_| rig.tick(None));
    Caller::new(rig)
}

/// A batch whose values are its sequence numbers.
fn batch(producer: i64, numbers: std::ops::Range<i32>) -> ProduceRequest {
    kafka::produce(
        TOPIC,
        kafka::batch(producer, numbers.start, numbers.map(|number| Bytes::from(number.to_string()))),
    )
}

/// The code and the first offset.
fn receipt(answer: ProduceResponse) -> (i16, i64) {
    let own = &answer.responses[0].partition_responses[0];
    (own.error_code, own.base_offset)
}

/// The values of the records that one fetch brings, or its code.
fn fetched(rig: &mut Rig, caller: &mut Caller, request: &FetchRequest) -> Result<Vec<(i64, String)>, i16> {
    let own = caller.ask(rig, request).responses.remove(0).partitions.remove(0);
    let records = kafka::records_in(own.records.unwrap_or_default()).0.into_iter();
    let records = records.map(|(offset, value)| (offset, String::from_utf8_lossy(&value).into_owned()));
    if own.error_code == 0 { Ok(records.collect()) } else { Err(own.error_code) }
}

/// Runs a scenario as it is and with the bug, and returns what it gave each time.
fn with_and_without<T>(bug: Bug, scenario: impl Fn() -> T) -> [T; 2] {
    let outcomes = [None, Some(bug)].map(|bug| {
        probe::plant(bug);
        scenario()
    });
    probe::plant(None);
    outcomes
}
