//! Plays a plan's actors with the stock client pulsar-rs, and records each request and answer. It judges nothing.
//!
//! It follows the other recorders, as far as this client can. The client takes one host, so each session has a
//! client of its own, and the brokers take turns. `tests/rust/Cargo.toml` builds it.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use futures::{Stream, TryStreamExt};
use pulsar::consumer::{InitialPosition, Message};
use pulsar::message::proto::MessageIdData;
use pulsar::{
    Authentication, ConnectionRetryOptions, ConsumerOptions, ProducerOptions, Pulsar, SubType, TokioExecutor,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const POLL: Duration = Duration::from_millis(200);
const WINDOW: usize = 200;

static CALM: AtomicBool = AtomicBool::new(false);
static STOPPING: AtomicBool = AtomicBool::new(false);
static PLAN: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_reader(File::open(argument(1)).unwrap()).unwrap());
static HISTORY: LazyLock<Mutex<BufWriter<File>>> =
    LazyLock::new(|| Mutex::new(BufWriter::new(File::create(argument(2)).unwrap())));

type Client = Pulsar<TokioExecutor>;
type Producer = pulsar::Producer<TokioExecutor>;

fn argument(index: usize) -> String {
    std::env::args().nth(index).expect("usage: rust-recorder PLAN HISTORY")
}

fn main() -> Result<()> {
    env_logger::builder().format_timestamp_millis().parse_filters("warn").init();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let specs = PLAN["actors"].as_array().context("the plan has no actors")?;
    let actors: Vec<_> = specs.iter().map(|spec| runtime.spawn(Actor::new(spec).run())).collect();
    runtime.spawn(async {
        loop {
            sleep(POLL).await;
            HISTORY.lock().unwrap().flush().unwrap();
        }
    });
    for _ in std::io::stdin().lines() {
        CALM.store(true, SeqCst);
    }
    STOPPING.store(true, SeqCst);
    CALM.store(true, SeqCst);
    let _ =
        runtime.block_on(async { timeout(Duration::from_secs(10), futures::future::join_all(actors)).await });
    let mut history = HISTORY.lock().unwrap();
    history.flush()?;
    std::process::exit(0)
}

/// Sleeps, but not beyond the end of the faults.
async fn nap(until: Instant) {
    while !CALM.load(SeqCst) && Instant::now() < until {
        sleep(POLL.min(until - Instant::now())).await;
    }
}

fn parts(id: &MessageIdData) -> Value {
    json!([id.ledger_id as i64, id.entry_id as i64, id.batch_index.unwrap_or(-1), id.partition.unwrap_or(-1)])
}

/// One time for which an actor has a producer, a consumer or a reader open.
#[derive(Clone, Copy)]
struct Session {
    name: &'static str,
    number: usize,
}

impl Session {
    fn note(self, event: &str, mut line: Value) {
        line["t"] = json!(SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64);
        (line["a"], line["s"], line["e"]) = (json!(self.name), json!(self.number), json!(event));
        writeln!(HISTORY.lock().unwrap(), "{line}").unwrap();
    }
}

struct Actor {
    spec: &'static Value,
    random: StdRng,
    session: Session,
    next: u64,
    is_done: bool,
}

impl Actor {
    fn new(spec: &'static Value) -> Self {
        let random = StdRng::seed_from_u64(spec["seed"].as_u64().unwrap());
        let session = Session { name: spec["name"].as_str().unwrap(), number: 0 };
        Self { spec, random, session, next: 0, is_done: false }
    }

    fn text(&self, key: &str) -> &'static str {
        self.spec[key].as_str().unwrap_or_default()
    }

    fn draw(&mut self, key: &str, otherwise: f64) -> f64 {
        let bounds = self.spec[key][0].as_f64().zip(self.spec[key][1].as_f64());
        bounds.map_or(otherwise, |(low, high)| self.random.random_range(low..=high))
    }

    fn after(&mut self, key: &str, otherwise: f64) -> Instant {
        Instant::now() + Duration::from_secs_f64(self.draw(key, otherwise))
    }

    async fn run(mut self) {
        while !STOPPING.load(SeqCst) && !self.is_done {
            self.session.number += 1;
            self.session.note("open", json!({}));
            if let Err(error) = self.play().await {
                self.session.note("failed", json!({"error": format!("{error:#}")}));
                sleep(Duration::from_millis(300)).await;
            } else {
                nap(self.after("away", 0.0)).await;
            }
        }
    }

    async fn play(&mut self) -> Result<()> {
        let (scheme, hosts) = PLAN["url"].as_str().and_then(|url| url.split_once("://")).unwrap();
        let host = hosts.split(',').cycle().nth(self.session.number + self.session.name.len()).unwrap();
        let retries = ConnectionRetryOptions { max_retries: 3, ..Default::default() };
        let mut builder = Pulsar::builder(format!("{scheme}://{host}"), TokioExecutor)
            .with_connection_retry_options(retries);
        if let (Some(token), Some(authority)) = (PLAN["token"].as_str(), PLAN["authority"].as_str()) {
            let token = Authentication { name: "token".into(), data: token.into() };
            builder = builder.with_auth(token).with_certificate_chain_file(authority)?;
        }
        let client = builder.build().await?;
        if self.text("kind") == "producer" {
            self.produce(&client).await
        } else {
            self.receive(&client).await
        }
    }

    async fn produce(&mut self, client: &Client) -> Result<()> {
        let options = ProducerOptions { block_queue_if_full: true, ..Default::default() };
        let mut producer =
            client.producer().with_topic(self.text("topic")).with_options(options).build().await?;
        self.session.note("opened", json!({}));
        let (end, mut pending) = (self.after("session", 1e9), JoinSet::new());
        while !CALM.load(SeqCst) && Instant::now() < end {
            while pending.try_join_next().is_some() {}
            for _ in 0..(self.draw("burst", 1.0) as usize).min(WINDOW - pending.len()) {
                self.send(&mut producer, &mut pending).await;
            }
            nap(self.after("every", 1.0)).await;
        }
        while pending.join_next().await.is_some() {}
        for _ in 0..3 {
            if CALM.load(SeqCst) && !self.is_done {
                self.send(&mut producer, &mut pending).await;
                self.is_done = matches!(pending.join_next().await, Some(Ok(true)));
            }
        }
        if self.is_done {
            self.session.note("done", json!({}));
        }
        self.session.note("close", json!({}));
        Ok(producer.close().await?)
    }

    async fn send(&mut self, producer: &mut Producer, pending: &mut JoinSet<bool>) {
        let (session, label) = (self.session, format!("{}:{}", self.session.name, self.next));
        self.next += 1;
        let mut payload = format!("{label}|").into_bytes();
        payload.extend((0..self.draw("size", 0.0) as usize).map(|_| self.random.random::<u8>()));
        let keys = self.spec["keys"].as_array().unwrap();
        let key = keys[self.random.random_range(..keys.len())].as_str().unwrap();
        session.note(
            "send",
            json!({"m": label, "key": key, "size": payload.len(), "crc": crc32fast::hash(&payload)}),
        );
        let queued = producer.create_message().with_content(payload).with_key(key).send_non_blocking().await;
        pending.spawn(async move {
            let answer = async { queued?.await }.await.map(|receipt| receipt.message_id.unwrap_or_default());
            match &answer {
                Ok(id) => session.note("sent", json!({"m": label, "id": parts(id)})),
                Err(error) => session.note("send-failed", json!({"m": label, "error": error.to_string()})),
            }
            answer.is_ok()
        });
    }

    async fn receive(&mut self, client: &Client) -> Result<()> {
        let session = self.session;
        let options = ConsumerOptions::default().with_initial_position(InitialPosition::Earliest);
        let is_reader = self.text("kind") == "reader";
        let builder = if is_reader { client.reader() } else { client.consumer() }
            .with_topic(self.text("topic"))
            .with_consumer_name(format!("{}#{}", session.name, session.number))
            .with_batch_size(self.spec["queue"].as_u64().unwrap_or(1000) as u32);
        if is_reader {
            let mut reader = builder.with_options(options.durable(false)).into_reader::<Vec<u8>>().await?;
            session.note("opened", json!({ "subscription": reader.subscription() }));
            let end = self.after("session", 1e9);
            while self.take(&mut reader, end).await?.is_some() {}
            session.note("close", json!({}));
            return Ok(());
        }
        let kind = SubType::from_str_name(self.text("type")).context("no such type")?;
        let builder = builder.with_subscription(self.text("subscription")).with_subscription_type(kind);
        let mut consumer = builder.with_options(options).build::<Vec<u8>>().await?;
        session.note("opened", json!({}));
        let (end, hole) = (self.after("session", 1e9), self.spec["hole"].as_u64());
        while let Some((label, message)) = self.take(&mut consumer, end).await? {
            if hole.is_some_and(|hole| u64::from(crc32fast::hash(&message.payload.data)) % hole == 0) {
                continue;
            }
            if !CALM.load(SeqCst) && self.random.random_bool(self.spec["nack"].as_f64().unwrap_or(0.0)) {
                session.note("nack", json!({"m": label}));
                consumer.nack(&message).await?;
                continue;
            }
            session.note("ack", json!({"m": label}));
            if self.text("ack") == "cumulative" {
                consumer.cumulative_ack(&message).await?;
            } else {
                consumer.ack(&message).await?;
            }
        }
        session.note("close", json!({}));
        Ok(consumer.close().await?)
    }

    /// The next message and its label, or nothing once the session is over.
    async fn take(
        &self,
        source: &mut (impl Stream<Item = Result<Message<Vec<u8>>, pulsar::Error>> + Unpin),
        end: Instant,
    ) -> Result<Option<(String, Message<Vec<u8>>)>> {
        while !STOPPING.load(SeqCst) && (CALM.load(SeqCst) || Instant::now() < end) {
            let Ok(next) = timeout(POLL, source.try_next()).await else { continue };
            let message = next?.context("the stream has ended")?;
            let payload = &message.payload.data;
            let label =
                payload.iter().take(80).take_while(|&&byte| byte != b'|').map(|&byte| char::from(byte));
            let label: String = label.collect();
            let line = json!({
                "m": label, "topic": message.topic, "id": parts(message.message_id()), "key": message.key(),
                "crc": crc32fast::hash(payload), "time": message.metadata().publish_time,
            });
            self.session.note("got", line);
            return Ok(Some((label, message)));
        }
        Ok(None)
    }
}
