//! `ledgerline produce` and `ledgerline consume`: one topic or feed, lines of text. Messages go through the
//! standard streams, and everything else through standard error, so both fit in a pipeline.

pub mod consume;
mod input;
mod line;
mod pipe;
mod printer;
pub mod produce;
mod span;

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use pulsar_client::clock::{Clock, MILLISECOND, Nanos, SECOND};
use pulsar_client::target::Target;
use pulsar_client::{Client, Notice, Questions, Request, Settings};
use records::TopicName;

use crate::context::{self, Context};

const TICK: Nanos = 5 * MILLISECOND;
/// A longer wait is explained.
const SHORT_WAIT: Nanos = 2 * SECOND;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
struct Connection {
    /// The topic: NAME, TENANT/NAMESPACE/NAME or persistent://TENANT/NAMESPACE/NAME
    topic: TopicName,
    #[command(flatten)]
    target: Target,
    /// Give up after this long without a broker
    #[arg(long, default_value_t = 30, value_name = "SECONDS", help_heading = "Connection")]
    patience: u64,
    #[command(flatten, next_help_heading = "Connection")]
    settings: Settings,
}

/// Completes what the flags say of the cluster, and installs its credentials.
pub fn aim(target: &mut Target) -> Result<()> {
    let dir = target
        .manifest
        .as_ref()
        .map(|path| if path.is_file() { path.with_file_name(".") } else { path.clone() });
    let flags = Context { dir, url: target.url.clone(), ..Context::default() };
    let (is_named, found) = (flags.names_a_cluster(), context::reach_as_client(flags)?);
    if !is_named {
        ensure!(
            found.url.is_some() || found.dir.is_some(),
            "name the cluster with --url or --dir, {}",
            context::OR_SAVE
        );
        (target.url, target.manifest) = (found.url, found.dir);
    }
    Ok(())
}

/// A client with one producer, or with a consumer for each partition.
struct Session {
    client: Client,
    /// By handle.
    topics: Vec<TopicName>,
    brokers: Brokers,
    clock: Clock,
    /// How long it has tried to attach without progress. Time that the command spends on anything else does not count.
    waited: Nanos,
    has_attached: bool,
    has_explained: bool,
    /// What came while it was being opened.
    early: Vec<Notice>,
}

/// Whom to ask a question, and for how long.
#[derive(Clone)]
struct Brokers {
    url: String,
    patience: Nanos,
}

impl Brokers {
    /// Repeats the question until some broker has answered it.
    fn ask<T>(&self, question: impl Fn(&mut Questions) -> Result<T>) -> Result<T> {
        let began = Instant::now();
        loop {
            match Questions::new(&self.url).and_then(|mut broker| question(&mut broker)) {
                Err(_) if began.elapsed() < Duration::from_nanos(self.patience) => {
                    thread::sleep(ASK_AGAIN_AFTER)
                }
                outcome => return outcome,
            }
        }
    }
}

impl Session {
    /// Attaches to a plain topic. Of a partitioned one, it attaches to those that `choose` gives for their number.
    fn open(
        connection: &Connection,
        choose: impl FnOnce(u32) -> Result<Range<u32>>,
        request: impl Fn(&TopicName) -> Request,
    ) -> Result<Self> {
        let mut target = connection.target.clone();
        aim(&mut target)?;
        let brokers = Brokers { url: target.resolve()?.service_url, patience: connection.patience * SECOND };
        // Most topics are plain, and the attach also finds a living broker and says why there is none.
        let topic = &connection.topic;
        let mut plain = Self::begin(connection, brokers.clone(), vec![topic.clone()], &request)?;
        let refusal = loop {
            let notices = plain.poll()?;
            if let Some(why) = first_fatal(&notices) {
                break why.to_owned();
            }
            plain.early.extend(notices);
            if plain.client.unattached() == 0 {
                return Ok(plain);
            }
        };
        let count = match plain.client.has_been_refused() {
            true => brokers.ask(|broker| broker.partitions_of(topic.as_str()))?.unwrap_or(0),
            false => 0,
        };
        ensure!(count > 0, refusal);
        let partitions = choose(count)?.map(|index| topic.partition(index)).collect::<Result<_, _>>()?;
        Self::begin(connection, brokers, partitions, &request)
    }

    fn begin(
        connection: &Connection,
        brokers: Brokers,
        topics: Vec<TopicName>,
        request: impl Fn(&TopicName) -> Request,
    ) -> Result<Self> {
        let clock = Clock::start();
        let mut client = Client::new(&brokers.url, connection.settings, clock)?;
        let pool = client.add_pool(1);
        for topic in &topics {
            client.add(pool, request(topic));
        }
        let early = Vec::new();
        Ok(Self {
            client,
            topics,
            brokers,
            clock,
            waited: 0,
            has_attached: false,
            has_explained: false,
            early,
        })
    }

    /// Sends what is queued, and waits briefly for news.
    fn exchange(&mut self) -> Result<Vec<Notice>> {
        let notices = if self.early.is_empty() { self.poll()? } else { std::mem::take(&mut self.early) };
        match first_fatal(&notices) {
            Some(why) => bail!("{why}"),
            None => Ok(notices),
        }
    }

    fn poll(&mut self) -> Result<Vec<Notice>> {
        let (mut notices, began) = (Vec::new(), self.clock.now());
        self.client.flush();
        self.client.receive(TICK, &mut notices)?;
        if first_fatal(&notices).is_some() {
            return Ok(notices);
        }
        // A feed's partitions attach one after another, and each is progress.
        if self.client.unattached() == 0
            || notices.iter().any(|notice| matches!(notice, Notice::Attached { .. }))
        {
            (self.waited, self.has_attached) = (0, true);
        } else {
            self.waited += self.clock.now() - began;
        }
        ensure!(self.waited <= self.brokers.patience, "cannot attach: {}", self.client.trouble());
        if (self.waited > SHORT_WAIT || (!self.has_attached && self.client.has_failed_to_connect()))
            && !std::mem::replace(&mut self.has_explained, true)
        {
            eprintln!("waiting for a broker: {}", self.client.trouble());
        }
        Ok(notices)
    }
}

fn first_fatal(notices: &[Notice]) -> Option<&str> {
    notices.iter().find_map(|notice| if let Notice::Fatal(why) = notice { Some(why.as_str()) } else { None })
}
