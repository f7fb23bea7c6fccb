//! The cases that need pulsar-rs: CASE SERVICE_URL. cases.py runs it, and causes the faults.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{Stream, StreamExt};
use pulsar::consumer::{InitialPosition, Message};
use pulsar::{ConnectionRetryOptions, Consumer, ConsumerOptions, Pulsar, SubType, TokioExecutor};

const TOPIC: &str = "persistent://public/default/scans";
type Client = Pulsar<TokioExecutor>;

fn is_control() -> bool {
    std::env::var("CONTROL").is_ok_and(|it| it == "1")
}

fn cause(action: &str) {
    println!("DO {action}");
    std::io::stdin().read_line(&mut String::new()).unwrap();
}

async fn next(
    stream: &mut (impl Stream<Item = Result<Message<String>, pulsar::Error>> + Unpin),
) -> Option<(u32, Message<String>)> {
    let message = tokio::time::timeout(Duration::from_secs(8), stream.next()).await.ok()??;
    if matches!(message, Err(pulsar::Error::Consumer(pulsar::error::ConsumerError::Closed))) {
        // That is a bug with a case of its own. It fails any case here, unless that is allowed to miss by chance.
        println!("ENDED the client has ended its stream, since it could not reconnect in time");
        std::process::exit(0);
    }
    let message = message.unwrap();
    Some((message.deserialize().unwrap().parse().unwrap(), message))
}

async fn subscribe(client: &Client) -> Consumer<String, TokioExecutor> {
    let options = ConsumerOptions::default().with_initial_position(InitialPosition::Earliest);
    let builder = client.consumer().with_topic(TOPIC).with_subscription("billing").with_options(options);
    builder.with_subscription_type(SubType::Shared).build().await.unwrap()
}

/// It acks one message of 100 and stops, and its successor takes the rest.
async fn acks_one(client: &Client) -> (bool, String) {
    let mut consumer = subscribe(client).await;
    let (number, first) = next(&mut consumer).await.unwrap();
    consumer.ack(&first).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    consumer.close().await.unwrap();
    let (mut successor, mut got) = (subscribe(client).await, BTreeSet::new());
    while let Some((other, _)) = next(&mut successor).await {
        got.extend((other != number).then_some(other));
    }
    (got.len() == 99, format!("{} of 99 unacked messages came again", got.len()))
}

/// It takes one message of a backlog that overfills its queue, and closes. Control: it first takes all.
async fn closes_with_a_backlog(client: &Client) -> (bool, String) {
    let mut consumer = subscribe(client).await;
    cause("publish");
    for _ in 0..if is_control() { 3000 } else { 1 } {
        next(&mut consumer).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    let has_returned = tokio::time::timeout(Duration::from_secs(20), consumer.close()).await.is_ok();
    (has_returned, format!("its close {}", if has_returned { "returned" } else { "never returned" }))
}

/// It acks all but message 50, which it nacks.
async fn nacks_one(client: &Client) -> (bool, String) {
    let (mut consumer, mut times) = (subscribe(client).await, 0);
    while let Some((number, message)) = next(&mut consumer).await {
        times += u32::from(number == 50);
        if number == 50 && times == 1 {
            consumer.nack(&message).await.unwrap();
        } else {
            consumer.ack(&message).await.unwrap();
        }
    }
    (times > 1, format!("the nacked message came {times} times"))
}

/// It has read 10 of 3,000 messages when its topic is unloaded. Control: nothing is unloaded.
async fn reader(client: &Client, start: InitialPosition) -> (bool, String) {
    let options = ConsumerOptions::default().with_initial_position(start);
    let mut reader = client.reader().with_topic(TOPIC).with_options(options).into_reader::<String>().await.unwrap();
    cause("publish");
    let mut read = Vec::new();
    while let Some((number, _)) = next(&mut reader).await {
        read.push(number);
        if read.len() == 10 && !is_control() {
            tokio::time::sleep(Duration::from_secs(1)).await;
            cause("unload");
        }
    }
    let distinct = read.iter().collect::<BTreeSet<_>>().len();
    // What was in its queue may come twice, since the broker cannot know of it. The first ten were acked.
    let first = read.iter().filter(|&&number| number == 0).count();
    (distinct == 3000 && first == 1, format!("it read {distinct} of 3000 messages, and the first {first} times"))
}

/// The reader has taken 10 of 100 messages when its topic is unloaded. Control: it has taken all.
async fn reader_with_a_queue(client: &Client) -> (bool, String) {
    let options = ConsumerOptions::default().with_initial_position(InitialPosition::Earliest);
    let mut reader = client.reader().with_topic(TOPIC).with_options(options).into_reader::<String>().await.unwrap();
    cause("publish");
    let mut read = Vec::new();
    while let Some((number, _)) = next(&mut reader).await {
        read.push(number);
        if read.len() == if is_control() { 100 } else { 10 } {
            tokio::time::sleep(Duration::from_secs(2)).await;
            cause("unload");
        }
        // Only an ack makes the client notice a broken connection.
        if (10..=11).contains(&read.len()) {
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
    }
    let distinct = read.iter().collect::<BTreeSet<_>>().len();
    (distinct == 100 && read.len() == 100, format!("it read {distinct} of 100 messages, and {} twice", read.len() - distinct))
}

/// The reader takes each message at once, while its topic's owners are stopped in turn. Control: none is stopped.
async fn reader_that_keeps_up(client: &Client) -> (bool, String) {
    let mut reader = client.reader().with_topic(TOPIC).into_reader::<String>().await.unwrap();
    cause("begin");
    let mut read = Vec::new();
    while let Some((number, _)) = next(&mut reader).await {
        read.push(number);
    }
    let distinct = read.iter().collect::<BTreeSet<_>>().len();
    (read.iter().copied().eq(0..1000), format!("it read {distinct} of 1000 messages, and {} twice", read.len() - distinct))
}

/// It has the advised settings, and the brokers are away for up to 20 s. Control: they stay.
async fn outage(url: &str) -> (bool, String) {
    let retries = ConnectionRetryOptions { max_retries: 3, ..Default::default() };
    let client = Pulsar::builder(url, TokioExecutor).with_connection_retry_options(retries).build().await.unwrap();
    let mut consumer = subscribe(&client).await;
    if !is_control() {
        cause("kill");
        let _ = tokio::time::timeout(Duration::from_secs(20), consumer.next()).await;
        cause("start");
    }
    cause("publish");
    let has_come = matches!(tokio::time::timeout(Duration::from_secs(30), consumer.next()).await, Ok(Some(Ok(_))));
    (has_come, format!("the consumer got {} after the outage", if has_come { "a message" } else { "nothing" }))
}

/// The owner of an idle consumer's topic freezes, and its successor has a message. Control: the owner is killed.
async fn frozen_owner(url: &str) -> (bool, String) {
    let retries = ConnectionRetryOptions { keep_alive: Duration::from_secs(1), ..Default::default() };
    let client = Pulsar::builder(url, TokioExecutor).with_connection_retry_options(retries).build().await.unwrap();
    let mut consumer = subscribe(&client).await;
    cause("freeze");
    cause("publish");
    let has_come = matches!(tokio::time::timeout(Duration::from_secs(45), consumer.next()).await, Ok(Some(Ok(_))));
    (has_come, format!("the consumer got {} from the next owner", if has_come { "a message" } else { "nothing" }))
}

/// A reader that still has a queue is told of its stream's end by an error, and a new one gets everything. Control: there is no outage.
async fn reader_through_an_outage(url: &str) -> (bool, String) {
    let retries = ConnectionRetryOptions { max_retries: 3, ..Default::default() };
    let open = async || {
        let builder = Pulsar::builder(url, TokioExecutor).with_connection_retry_options(retries.clone());
        let options = ConsumerOptions::default().with_initial_position(InitialPosition::Earliest);
        let client = builder.build().await.unwrap();
        client.reader().with_topic(TOPIC).with_options(options).into_reader::<String>().await.unwrap()
    };
    cause("publish");
    let mut reader = open().await;
    next(&mut reader).await.unwrap();
    let mut told = String::from("nothing");
    if !is_control() {
        cause("kill");
        told = loop {
            // Only an ack makes the client notice a broken connection, so the queue must outlast its retries.
            tokio::time::sleep(Duration::from_millis(500)).await;
            match reader.next().await {
                Some(Ok(_)) => {}
                Some(Err(error)) => break error.to_string(),
                None => break "that its stream has ended".into(),
            }
        };
        cause("start");
    }
    let (mut reader, mut read) = (open().await, Vec::new());
    while read.len() < 100 {
        let Some((number, _)) = next(&mut reader).await else { break };
        read.push(number);
    }
    let is_told = is_control() || told.contains("the channel is closed") || told.contains("has ended");
    (is_told && read.iter().copied().eq(0..100), format!("the reader was told {told}; a new one read {} of 100 messages", read.len()))
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Pulsar::builder(&arguments[2], TokioExecutor).build().await.unwrap();
    let (is_correct, figure) = match arguments[1].as_str() {
        "acks-one" => acks_one(&client).await,
        "closes-with-a-backlog" => closes_with_a_backlog(&client).await,
        "nacks-one" => nacks_one(&client).await,
        "reader-at-latest" => reader(&client, InitialPosition::Latest).await,
        "reader-that-keeps-up" => reader_that_keeps_up(&client).await,
        "frozen-owner" => frozen_owner(&arguments[2]).await,
        "outage" => outage(&arguments[2]).await,
        "reader-through-an-outage" => reader_through_an_outage(&arguments[2]).await,
        "reader-with-a-queue" => reader_with_a_queue(&client).await,
        _ => reader(&client, InitialPosition::Earliest).await,
    };
    println!("{} {figure}", if is_correct { "ok" } else { "BROKEN" });
    std::process::exit(0);
}
