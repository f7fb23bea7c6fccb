//! What the scenarios share. Their messages are numbers.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use pulsar::consumer::{InitialPosition, Message};
use pulsar::{ConsumerBuilder, ConsumerOptions, ProducerOptions, SubType, TokioExecutor};

pub const PATIENCE: Duration = Duration::from_secs(90);

pub type Client = pulsar::Pulsar<TokioExecutor>;
pub type Producer = pulsar::Producer<TokioExecutor>;
pub type Consumer = pulsar::Consumer<Vec<u8>, TokioExecutor>;

pub fn fresh_topic() -> String {
    format!("persistent://public/default/{:032x}", rand::random::<u128>())
}

pub async fn producer(client: &Client, topic: &str, options: ProducerOptions) -> Result<Producer> {
    let options = ProducerOptions { block_queue_if_full: true, ..options };
    Ok(client.producer().with_topic(topic).with_name("crane").with_options(options).build().await?)
}

pub fn consumer(client: &Client, kind: SubType) -> ConsumerBuilder<TokioExecutor> {
    let earliest = ConsumerOptions::default().with_initial_position(InitialPosition::Earliest);
    client.consumer().with_subscription("billing").with_subscription_type(kind).with_options(earliest)
}

pub async fn subscribe(client: &Client, topic: &str) -> Result<Consumer> {
    Ok(consumer(client, SubType::Exclusive).with_topic(topic).build().await?)
}

pub async fn publish(producer: &mut Producer, numbers: impl IntoIterator<Item = u64>) -> Result<()> {
    let mut receipts = Vec::new();
    for number in numbers {
        receipts.push(producer.send_non_blocking(number.to_string()).await?);
    }
    futures::future::try_join_all(receipts).await?;
    Ok(())
}

pub async fn receive(consumer: &mut Consumer) -> Result<(u64, Message<Vec<u8>>)> {
    let message =
        tokio::time::timeout(PATIENCE, consumer.try_next()).await??.context("the consumer ended")?;
    Ok((number_of(&message)?, message))
}

pub fn number_of(message: &Message<Vec<u8>>) -> Result<u64> {
    Ok(str::from_utf8(&message.payload.data)?.parse()?)
}

/// Checks that these numbers come next, in this order.
pub async fn expect(
    consumer: &mut Consumer,
    numbers: impl IntoIterator<Item = u64>,
) -> Result<Vec<Message<Vec<u8>>>> {
    let mut messages = Vec::new();
    for expected in numbers {
        let (number, message) = receive(consumer).await?;
        ensure!(number == expected, "expected {expected} but got {number}");
        messages.push(message);
    }
    Ok(messages)
}
