//! One scenario for each function. To show that something does not come, each checks what comes next.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use pulsar::compression::Compression;
use pulsar::consumer::{DeadLetterPolicy, InitialPosition};
use pulsar::proto::{Schema, schema};
use pulsar::{ConsumerOptions, ProducerOptions, SubType};

use crate::common::*;

macro_rules! scenarios {
    ($($name:ident,)*) => {
        pub const NAMES: &str = concat!($(stringify!($name), " "),*);

        pub async fn run(name: &str, client: &Client) -> Result<()> {
            match name {
                $(stringify!($name) => $name(client, &fresh_topic()).await,)*
                _ => bail!("there is no scenario {name}"),
            }
        }
    };
}

scenarios! {
    compressed_batches_arrive_in_order,
    a_restarted_producer_is_not_taken_for_a_duplicate,
    a_negative_ack_brings_the_message_back,
    negative_acks_end_in_the_dead_letter_topic,
    a_delayed_message_is_never_early,
    seeking_by_time_undoes_acks,
    a_reader_starts_at_the_earliest_message,
    each_key_stays_with_one_consumer,
    an_exclusive_producer_keeps_others_out,
    a_pattern_finds_its_topics,
    a_partitioned_topic_spreads_its_messages,
    a_schema_is_returned_and_an_incompatible_one_refused,
}

async fn compressed_batches_arrive_in_order(client: &Client, topic: &str) -> Result<()> {
    let compression = Some(Compression::Zstd(Default::default()));
    let options = ProducerOptions { batch_size: Some(10), compression, ..Default::default() };
    publish(&mut producer(client, topic, options).await?, 0..100).await?;
    expect(&mut subscribe(client, topic).await?, 0..100).await.map(drop)
}

/// This client numbers its sends from 0 at every start, whatever the broker tells it.
async fn a_restarted_producer_is_not_taken_for_a_duplicate(client: &Client, topic: &str) -> Result<()> {
    for first in [0, 10, 20] {
        let mut producer = producer(client, topic, Default::default()).await?;
        publish(&mut producer, first..first + 10).await?;
        producer.close().await?;
    }
    expect(&mut subscribe(client, topic).await?, 0..30).await.map(drop)
}

async fn a_negative_ack_brings_the_message_back(client: &Client, topic: &str) -> Result<()> {
    let mut consumer = consumer(client, SubType::Shared).with_topic(topic).build().await?;
    publish(&mut producer(client, topic, Default::default()).await?, 0..3).await?;
    let messages = expect(&mut consumer, 0..3).await?;
    consumer.nack(&messages[1]).await?;
    expect(&mut consumer, [1]).await.map(drop)
}

async fn negative_acks_end_in_the_dead_letter_topic(client: &Client, topic: &str) -> Result<()> {
    let dead = fresh_topic();
    let policy = DeadLetterPolicy { max_redeliver_count: 2, dead_letter_topic: dead.clone() };
    let builder = consumer(client, SubType::Shared).with_topic(topic).with_dead_letter_policy(policy);
    let mut consumer = builder.build().await?;
    publish(&mut producer(client, topic, Default::default()).await?, [7]).await?;
    for _ in 0..2 {
        let messages = expect(&mut consumer, [7]).await?;
        consumer.nack(&messages[0]).await?;
    }
    expect(&mut subscribe(client, &dead).await?, [7]).await.map(drop)
}

async fn a_delayed_message_is_never_early(client: &Client, topic: &str) -> Result<()> {
    let mut consumer = consumer(client, SubType::Shared).with_topic(topic).build().await?;
    let mut producer = producer(client, topic, Default::default()).await?;
    let due = SystemTime::now() + Duration::from_millis(1500);
    producer.create_message().with_content("7").deliver_at(due)?.send_non_blocking().await?.await?;
    expect(&mut consumer, [7]).await?;
    // The wire counts whole milliseconds.
    ensure!(SystemTime::now() + Duration::from_millis(1) >= due, "it came early");
    Ok(())
}

async fn seeking_by_time_undoes_acks(client: &Client, topic: &str) -> Result<()> {
    publish(&mut producer(client, topic, Default::default()).await?, 0..5).await?;
    let mut consumer = consumer(client, SubType::Shared).with_topic(topic).build().await?;
    for message in expect(&mut consumer, 0..5).await? {
        consumer.ack(&message).await?;
    }
    // Acks are queued, and this request queues behind them.
    consumer.get_last_message_id().await?;
    consumer.seek(None, None, Some(1), client.clone()).await?;
    expect(&mut consumer, [0]).await.map(drop)
}

async fn a_reader_starts_at_the_earliest_message(client: &Client, topic: &str) -> Result<()> {
    publish(&mut producer(client, topic, Default::default()).await?, 0..3).await?;
    let earliest = ConsumerOptions::default().with_initial_position(InitialPosition::Earliest).durable(false);
    let reader = client.reader().with_topic(topic).with_options(earliest).into_reader::<Vec<u8>>().await?;
    let messages: Vec<_> = reader.take(3).try_collect().await?;
    ensure!(messages.iter().map(number_of).collect::<Result<Vec<_>>>()? == [0, 1, 2], "it read others");
    Ok(())
}

async fn each_key_stays_with_one_consumer(client: &Client, topic: &str) -> Result<()> {
    let subscribe = || consumer(client, SubType::KeyShared).with_topic(topic).build::<Vec<u8>>();
    let (first, second) = (subscribe().await?, subscribe().await?);
    let mut producer = producer(client, topic, Default::default()).await?;
    for key in (0..60).map(|number| (number % 20).to_string()) {
        producer.create_message().with_content("").with_key(key).send_non_blocking().await?.await?;
    }
    let both =
        futures::stream::select(first.map_ok(|got| (got.key(), 0)), second.map_ok(|got| (got.key(), 1)));
    let pairs: BTreeSet<_> = both.take(60).try_collect().await?;
    let takers: BTreeSet<_> = pairs.iter().map(|(_, taker)| taker).collect();
    ensure!(pairs.len() == 20 && takers.len() == 2, "the keys went to {pairs:?}");
    Ok(())
}

async fn an_exclusive_producer_keeps_others_out(client: &Client, topic: &str) -> Result<()> {
    let exclusive = || ProducerOptions { access_mode: Some(1), ..Default::default() };
    let mut holder = producer(client, topic, exclusive()).await?;
    let refusal = client.producer().with_topic(topic).with_options(exclusive()).build().await.err();
    ensure!(format!("{refusal:?}").contains("ProducerFenced"), "the second got {refusal:?}");
    publish(&mut holder, [0]).await
}

async fn a_pattern_finds_its_topics(client: &Client, prefix: &str) -> Result<()> {
    for (number, suffix) in [(1, "_other"), (2, "-a"), (4, "-b")] {
        publish(&mut producer(client, &format!("{prefix}{suffix}"), Default::default()).await?, [number])
            .await?;
    }
    let pattern = regex::Regex::new(&format!("{prefix}-.*"))?;
    let mut consumer = consumer(client, SubType::Exclusive).with_topic_regex(pattern).build().await?;
    ensure!(
        receive(&mut consumer).await?.0 + receive(&mut consumer).await?.0 == 2 + 4,
        "the wrong topics matched"
    );
    Ok(())
}

async fn a_schema_is_returned_and_an_incompatible_one_refused(client: &Client, topic: &str) -> Result<()> {
    let record = |field: &str| Schema {
        r#type: schema::Type::Json.into(),
        schema_data: format!(r#"{{"type":"record","name":"Ship","fields":[{field}]}}"#).into(),
        ..Default::default()
    };
    let (named, weighed) =
        (record(r#"{"name":"name","type":"string"}"#), record(r#"{"name":"tonnage","type":"int"}"#));
    let options = |schema: &Schema| ProducerOptions { schema: Some(schema.clone()), ..Default::default() };
    producer(client, topic, options(&named)).await?.close().await?;
    let stored = subscribe(client, topic).await?.get_schema(topic, None).await?;
    ensure!(stored.is_some_and(|stored| stored.schema_data == named.schema_data), "the schema changed");
    let refusal = producer(client, topic, options(&weighed)).await.err();
    ensure!(format!("{refusal:?}").contains("IncompatibleSchema"), "the change got {refusal:?}");
    Ok(())
}

async fn a_partitioned_topic_spreads_its_messages(client: &Client, _: &str) -> Result<()> {
    let topic = "persistent://public/default/three-partitions";
    publish(&mut producer(client, topic, Default::default()).await?, 0..30).await?;
    let mut consumer = subscribe(client, topic).await?;
    let (mut numbers, mut partitions) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..30 {
        let (number, message) = receive(&mut consumer).await?;
        numbers.insert(number);
        partitions.insert(message.topic);
    }
    ensure!(numbers.len() == 30 && partitions.len() == 3, "got {numbers:?} from {partitions:?}");
    Ok(())
}
