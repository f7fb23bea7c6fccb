//! The gateway's main loop: it feeds the decisions with etcd's changes and the checks, and puts each new plan into force.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use control::gateway::{CHECK_EVERY, Gateway, Plan};
use ledger::Incarnation;
use metadata::Client;
use metadata::kv::{Store, Txn};
use metadata::roster::Role;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};
use transport::Clock;
use transport::browser::Hosts;

use crate::checks::{Outcome, check_for_ever};
use crate::kernel::{self, Kernel, Rules};
use crate::relay::Relays;
use crate::status::{Figures, Overview};
use crate::{Config, Error};

/// When so many outcomes wait, the checks do.
const OUTCOMES_MAX: usize = 1024;
/// How often a gateway that relays looks whether the kernel could forward after all.
const REOPEN_EVERY: Duration = Duration::from_secs(30);

/// Runs a gateway until it is told to stop. What its kernel forwards goes on after that.
pub fn run(config: Config) -> Result<(), Error> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        tokio::select! {
            outcome = serve(&config) => outcome,
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        }
    });
    // A name lookup may be stuck in the runtime's pool, and is not worth waiting for.
    runtime.shutdown_background();
    outcome
}

async fn serve(config: &Config) -> Result<(), Error> {
    let overview = Arc::new(Overview::default());
    let hosts =
        Hosts::new(config.allowed_hosts.iter().map(String::as_str).chain([config.advertise.as_str()]));
    let router = transport::status::router(overview.clone());
    tokio::spawn(transport::status::serve(bind("http", config.http)?, router, hosts));

    let (plans, plan) = watch::channel(Plan::default());
    let relays = Relays::start(plan)?;
    let rules =
        Rules { listen: config.listen, ports: config.addresses()?.iter().map(|(_, it)| it.port()).collect() };
    if let Err(reason) = kernel::withdraw_abandoned(&rules).await {
        tracing::debug!(reason, "cannot look for the kernel's rules of earlier gateways");
    }
    for (key, address) in config.addresses()? {
        let listener = bind(key, address)?;
        // Only now, so that binding has failed if the port was taken. The calls that reset idle clients share the port.
        socket2::SockRef::from(&listener).set_reuse_port(true)?;
        tokio::spawn(relays.clone().serve(address.port(), tokio::net::TcpListener::from_std(listener)?));
    }
    let mut kernel = open_kernel(config, &rules).await?;

    let client = config.etcd.connect(None).await?;
    let address = format!("{}:{}", config.advertise, config.http.port());
    let mut enrolled = pin!(metadata::stay_enrolled(&client, Role::Gateway, (&config.name, &address), &[]));
    // The watch cannot wait, and this loop takes all that it has sent whenever it has followed a plan.
    let (watched, mut changes) = mpsc::unbounded_channel();
    client.watch(move |batch| drop(watched.send(batch)));
    tokio::spawn(probe(client.clone()));
    let (mut checks, mut outcomes) = Checks::new();
    let (mut gateway, clock) = (Gateway::new(config.entrances(), config.lane_ports()?), Clock::start());
    if let Some(kernel) = &kernel {
        gateway.inherit(kernel.bequest().await);
    }
    let mut figures = Figures::default();
    let mut next_look = Instant::now() + kernel::LOOK_EVERY;
    loop {
        let mut is_followed = true;
        tokio::select! {
            fatal = client.fatal() => return Err(fatal.into()),
            never = &mut enrolled => match never {},
            Some(mut batch) = changes.recv() => {
                batch.extend(std::iter::from_fn(|| changes.try_recv().ok()).flatten());
                gateway.observe(&batch, clock.time());
                checks.follow(&gateway, config.advertise.as_str());
            }
            Some(outcome) = outcomes.recv() => checks.take(outcome, &mut gateway),
            () = sleep_until(next_look), if config.kernel != Some(false) => {
                is_followed = look_again(config, &rules, &mut kernel).await;
                next_look = Instant::now() + if kernel.is_some() { kernel::LOOK_EVERY } else { REOPEN_EVERY };
            }
        }
        while let Ok(outcome) = outcomes.try_recv() {
            checks.take(outcome, &mut gateway);
        }
        if checks.tasks.len() != gateway.brokers().count() {
            checks.follow(&gateway, config.advertise.as_str());
        }
        if !figures.has_plan && !gateway.has_heard_enough() {
            continue;
        }
        let plan = gateway.plan();
        if !figures.has_plan || !is_followed || *plans.borrow() != plan {
            log_losses(&plans.send_replace(plan.clone()), &plan);
            if let Some(kernel) = &mut kernel {
                figures.reset += kernel.follow(&plan, &checks.local).await.map_err(Error::Kernel)? as u64;
            }
        }
        let (brokers, lanes_without_port) = (gateway.well_brokers(), gateway.lanes_without_port());
        let (uses_kernel, relayed) = (kernel.is_some(), relays.count());
        figures = Figures { has_plan: true, uses_kernel, brokers, lanes_without_port, relayed, ..figures };
        overview.show(figures);
    }
}

/// A zone takes a member of etcd along. Only an unanswered call moves the watch to another, and its own are too seldom.
async fn probe(client: Client) {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        client.transact(Txn::default()).await.ok();
    }
}

fn bind(key: &'static str, address: SocketAddr) -> Result<TcpListener, Error> {
    transport::bind(address).map_err(|error: io::Error| Error::Listen { key, address, error })
}

async fn open_kernel(config: &Config, rules: &Rules) -> Result<Option<Kernel>, Error> {
    let opened = match config.kernel {
        Some(false) => Err("`kernel` is false".into()),
        _ => try_kernel(config, rules).await,
    };
    match opened {
        Ok(kernel) => Ok(Some(kernel)),
        Err(reason) if config.kernel == Some(true) => Err(Error::Kernel(reason)),
        Err(reason) => {
            relay_instead(config, rules, &reason).await;
            Ok(None)
        }
    }
}

async fn try_kernel(config: &Config, rules: &Rules) -> Result<Kernel, String> {
    let kernel = Kernel::open(rules.clone(), config.kernel.is_some()).await?;
    tracing::info!(name = config.name, listen = %config.listen, "the kernel forwards the gateway's ports");
    Ok(kernel)
}

async fn relay_instead(config: &Config, rules: &Rules, reason: &str) {
    tracing::warn!(name = config.name, reason, "the gateway relays by itself, which costs more CPU");
    // Rules that cannot be removed admit nobody once they are no longer renewed.
    kernel::withdraw(rules).await.ok();
}

/// A firewall may start after the gateway, or remove its table. Returns false if the plan must be put into force anew.
async fn look_again(config: &Config, rules: &Rules, kernel: &mut Option<Kernel>) -> bool {
    let Some(in_use) = kernel else {
        *kernel = try_kernel(config, rules).await.ok();
        return kernel.is_none();
    };
    match in_use.obstacle().await {
        Ok(None) => return in_use.renew().await,
        Ok(Some(obstacle)) => {
            *kernel = None;
            relay_instead(config, rules, obstacle).await;
        }
        Err(reason) => {
            tracing::warn!(reason, "cannot look at this machine's firewall, so new callers will be relayed")
        }
    }
    true
}

fn log_losses(before: &Plan, now: &Plan) {
    let lost = BTreeSet::from_iter(before.kept.difference(&now.kept).map(|(_, onward)| onward));
    if !lost.is_empty() {
        tracing::info!(?lost, "ending the connections to a broker that serves nothing now");
    }
}

/// The tasks that check the brokers.
struct Checks {
    tasks: BTreeMap<Incarnation, AbortHandle>,
    introduction: watch::Sender<String>,
    outcomes: mpsc::Sender<Outcome>,
    /// The addresses of brokers on the gateway's own machine.
    local: BTreeSet<IpAddr>,
}

impl Checks {
    fn new() -> (Self, mpsc::Receiver<Outcome>) {
        let ((outcomes, receiver), (tasks, introduction, local)) =
            (mpsc::channel(OUTCOMES_MAX), Default::default());
        (Self { tasks, introduction, outcomes, local }, receiver)
    }

    /// Checks the present brokers and no others, and tells them the present ports.
    fn follow(&mut self, gateway: &Gateway, host: &str) {
        let text = transport::json::encode(&gateway.introduction(host));
        if *self.introduction.borrow() != text {
            self.introduction.send_replace(text);
        }
        let mut earlier = std::mem::take(&mut self.tasks);
        for broker in gateway.brokers() {
            let task = earlier.remove(&broker.incarnation).unwrap_or_else(|| {
                let check =
                    check_for_ever(broker.clone(), self.introduction.subscribe(), self.outcomes.clone());
                tokio::spawn(check).abort_handle()
            });
            self.tasks.insert(broker.incarnation, task);
        }
        earlier.values().for_each(AbortHandle::abort);
    }

    fn take(&mut self, Outcome { broker, answer, is_local }: Outcome, gateway: &mut Gateway) {
        self.local.extend(answer.filter(|_| is_local).map(|answer| answer.address));
        gateway.on_check(broker, answer);
    }
}
