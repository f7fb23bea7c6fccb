//! Numbers that flow through several topics while the harness kills brokers.
//!
//! A send that fails is repeated as a new message, so that number may be stored twice. The client's own
//! resends must be stored once, except from a producer with a name (see `docs/develop/rust.md`).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use pulsar::{ConsumerBuilder, SubType, TokioExecutor};
use tokio::task::JoinHandle;

use crate::common::*;

const TOPICS: usize = 12;
const PER_ADVANCE: u64 = 50;
const PAUSE: Duration = Duration::from_millis(2);

#[derive(Default)]
struct Progress {
    stopping: AtomicBool,
    acknowledged: AtomicU64,
    received: AtomicU64,
}

/// One topic's producer and consumer.
struct Flow {
    topic: String,
    is_named: bool,
    progress: Arc<Progress>,
    producing: JoinHandle<Vec<u64>>,
    consuming: JoinHandle<Result<()>>,
}

pub struct Stream(Vec<Flow>);

impl Stream {
    pub async fn start(client: &Client) -> Result<Self> {
        let mut flows = Vec::new();
        for index in 0..TOPICS {
            let (topic, progress) = (fresh_topic(), Arc::<Progress>::default());
            let consumer = consumer(client, SubType::Failover).with_topic(&topic);
            let is_named = index % 4 == 0;
            let builder = client.producer().with_topic(&topic);
            let producer = if is_named { builder.with_name("crane") } else { builder }.build().await?;
            let producing = tokio::spawn(produce(producer, progress.clone()));
            let consuming = tokio::spawn(consume(consumer, progress.clone()));
            flows.push(Flow { topic, is_named, progress, producing, consuming });
        }
        Ok(Self(flows))
    }

    pub async fn advance(&mut self) -> Result<()> {
        let goals: Vec<_> =
            self.0.iter().map(|flow| flow.progress.acknowledged.load(SeqCst) + PER_ADVANCE).collect();
        for (flow, goal) in self.0.iter_mut().zip(goals) {
            flow.reach(goal).await?;
        }
        Ok(())
    }

    pub async fn finish(&mut self, client: &Client) -> Result<()> {
        for flow in &mut self.0 {
            flow.progress.stopping.store(true, SeqCst);
            let failed = (&mut flow.producing).await?;
            let count = flow.progress.acknowledged.load(SeqCst);
            flow.reach(count).await?;
            let audit = consumer(client, SubType::Exclusive).with_subscription("audit");
            let mut audit = audit.with_topic(&flow.topic).build().await?;
            let mut next = 0;
            while next < count {
                let (number, _) = receive(&mut audit).await?;
                let is_resent = number + 1 == next && (flow.is_named || failed.contains(&number));
                ensure!(number == next || is_resent, "{} holds {number} where {next} belongs", flow.topic);
                next = number + 1;
            }
        }
        Ok(())
    }
}

impl Flow {
    async fn reach(&mut self, goal: u64) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while self.progress.acknowledged.load(SeqCst).min(self.progress.received.load(SeqCst)) < goal {
            if self.consuming.is_finished() {
                bail!("the consumer of {} stopped: {:?}", self.topic, (&mut self.consuming).await?);
            }
            ensure!(Instant::now() < deadline, "gave up waiting until {} reaches {goal}", self.topic);
            tokio::time::sleep(PAUSE).await;
        }
        Ok(())
    }
}

/// Returns the numbers whose send failed.
async fn produce(mut producer: Producer, progress: Arc<Progress>) -> Vec<u64> {
    let mut failed = Vec::new();
    while !progress.stopping.load(SeqCst) {
        let number = progress.acknowledged.load(SeqCst);
        match publish(&mut producer, [number]).await {
            Ok(()) => progress.acknowledged.store(number + 1, SeqCst),
            Err(_) => failed.push(number),
        }
        tokio::time::sleep(PAUSE).await;
    }
    failed
}

/// The client ends a consumer whose reconnection fails, so the application must subscribe again.
async fn consume(builder: ConsumerBuilder<TokioExecutor>, progress: Arc<Progress>) -> Result<()> {
    loop {
        if let Ok(mut consumer) = builder.clone().build::<Vec<u8>>().await {
            while let Ok(Some(message)) = consumer.try_next().await {
                let number = number_of(&message)?;
                let next = progress.received.fetch_max(number + 1, SeqCst);
                ensure!(number <= next, "{number} came when {next} was next");
                // An ack that is lost with its broker only brings the message back.
                let _ = consumer.ack(&message).await;
            }
        }
        tokio::time::sleep(PAUSE).await;
    }
}
