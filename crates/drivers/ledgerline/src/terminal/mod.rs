//! `ledgerline produce` and `ledgerline consume`: one topic, lines of text. Messages go through the
//! standard streams, and everything else through standard error, so both fit in a pipeline.

pub mod consume;
pub mod produce;

use anyhow::{Result, bail, ensure};
use pulsar_client::clock::{Clock, MILLISECOND, Nanos, SECOND};
use pulsar_client::target::Target;
use pulsar_client::{Client, Handle, Notice, Request, Settings};
use records::TopicName;

use crate::context::{self, Context};

const TICK: Nanos = 5 * MILLISECOND;
/// A longer wait is explained.
const SHORT_WAIT: Nanos = 2 * SECOND;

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

/// A client with a single producer or consumer.
struct Session {
    client: Client,
    handle: Handle,
    clock: Clock,
    patience: Nanos,
    last_attached: Nanos,
    has_explained: bool,
}

impl Session {
    fn open(connection: &Connection, request: Request) -> Result<Self> {
        let clock = Clock::start();
        let mut target = connection.target.clone();
        aim(&mut target)?;
        let mut client = Client::new(&target.resolve()?.service_url, connection.settings, clock)?;
        let pool = client.add_pool(1);
        let handle = client.add(pool, request);
        Ok(Self {
            client,
            handle,
            clock,
            patience: connection.patience * SECOND,
            last_attached: 0,
            has_explained: false,
        })
    }

    /// Sends what is queued, and waits briefly for news.
    fn exchange(&mut self) -> Result<Vec<Notice>> {
        let mut notices = Vec::new();
        if self.client.is_attached(self.handle) {
            self.last_attached = self.clock.now();
        }
        self.client.flush();
        self.client.receive(TICK, &mut notices)?;
        if let Some(Notice::Fatal(why)) = notices.iter().find(|notice| matches!(notice, Notice::Fatal(_))) {
            bail!("{why}");
        }
        let waited =
            if self.client.is_attached(self.handle) { 0 } else { self.clock.now() - self.last_attached };
        ensure!(waited <= self.patience, "cannot attach: {}", self.client.trouble());
        if (waited > SHORT_WAIT || (self.last_attached == 0 && self.client.has_failed_to_connect()))
            && !std::mem::replace(&mut self.has_explained, true)
        {
            eprintln!("waiting for a broker: {}", self.client.trouble());
        }
        Ok(notices)
    }
}
