//! The control thread: it starts the lanes, stands between them and etcd, and decides when to stop.

use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use budget::Budget;
use control::deserted::Lanes;
use control::lease::Seats;
use lane::traffic::Traffic;
use lane::{Input, LaneConfig};
use ledger::{BrokerRecord, ClusterSettings, Incarnation, Owner};
use metadata::catalogue::Service;
use metadata::{Client, Membership};
use pulsar::Door;
use tokio::sync::mpsc;
use transport::browser::Hosts;
use transport::{Clock, Descriptors, Handover, Network};
use web_console::Console;

use crate::archive::BucketThread;
use crate::clock_check::ClockCheck;
use crate::errands::Errands;
use crate::event_loop::EventLoop;
use crate::greeter::Port;
use crate::handle::{Batch, LaneHandle};
use crate::operator::Desk;
use crate::ports::{Connections, Metadata, Peer, Wiring};
use crate::relays::Relays;
use crate::seat_polls::SeatPolls;
use crate::shutdown::{self, Signals};
use crate::status::Overview;
use crate::{Config, Error, aside, backup, door, greeter, memory, post_mortem, protocols, threads, watchdog};

/// So many shards make about as many requests for their uploads as the restore points do, so they upload in every period.
const FEW_SHARDS: u32 = 16;

/// The kernel takes eight bytes for each.
const DESCRIPTORS_RESERVED_MAX: usize = 1_000_000;

/// Runs a broker until it is told to stop. Its lanes end with the process.
pub fn run(config: Config) -> Result<(), Error> {
    memory::check(config.lane_bytes())?;
    config.check_regions()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(serve(&config));
    // A name lookup may be stuck in the runtime's pool, and is not worth waiting for.
    runtime.shutdown_background();
    outcome
}

async fn serve(config: &Config) -> Result<(), Error> {
    let mut signals = Signals::new()?;
    let overview = Arc::new(Overview::new(config));
    crate::grants::expect();
    let http = bind("http", config.http)?;
    let http_port = http.local_addr()?.port();
    let desk = Arc::new(Desk::new(overview.clone(), config));
    let console = Console::new(config.name.clone(), overview.clone());
    config.cluster_name.iter().for_each(|name| admin_api::name_cluster(name));
    let admin_thread = threads::spawn("admin")?;
    admin_thread.spawn(admin_api::attend(desk.clone()));
    let relays = Relays::new(admin_thread.clone(), desk.clone());
    let admin = admin_api::router(desk.clone()).merge(console.topics_router(desk.clone()));
    let admin = threads::serve_on(admin_thread.clone(), admin);
    let admin = backup::refuse_changes_while_sealed(admin, overview.backup.clone());
    let patience = 2 * admin_api::Broker::patience(&*desk);
    let errands = Errands::new(admin_thread, transport::Inside::new(admin.clone()), patience);
    let mut routes = overview.router().merge(admin).merge(crate::grants::router(overview.clone()));
    routes = routes.merge(desk.gateways.router(overview.clone(), config));
    let backup_thread = config.bucket.as_ref().map(|_| threads::spawn("backup")).transpose()?;
    if let Some(thread) = &backup_thread {
        routes = routes.merge(threads::serve_on(thread.clone(), backup::router(overview.backup.clone())));
    }
    let hosts =
        Hosts::new(config.allowed_hosts.iter().map(String::as_str).chain([config.advertise.host.as_str()]));
    tokio::spawn(transport::status::serve(http, routes.merge(console.router()), hosts));

    let (failures, mut failure) = mpsc::channel(1);
    let (client, catalogue, membership) = tokio::select! {
        started = start(config, http_port, &overview, &desk, (&relays, &errands), (console, backup_thread), failures) => started?,
        () = signals.next() => return Ok(()),
    };
    tracing::info!(name = %config.name, listen = %config.listen, lanes = config.threads(), "the broker has joined");

    let address = format!("{}:{http_port}", config.advertise.host);
    let enrolled = metadata::stay_enrolled(&client, records::Role::Broker, (&config.name, &address), &[]);
    let has_hung_lane = || {
        overview.unbind_still_lanes();
        overview.has_hung_lane()
    };
    let until_handed_over = async {
        signals.next().await;
        let patience = Duration::from_secs(config.handover_seconds);
        tokio::select! {
            () = shutdown::hand_over(&membership, &overview, &relays, patience) => {}
            () = signals.next() => tracing::warn!("told twice to stop; leaving the rest to failover"),
        }
    };
    tokio::select! {
        fatal = client.fatal() => return Err(fatal.into()),
        fatal = catalogue.client().fatal() => return Err(fatal.into()),
        Some(error) = failure.recv() => {
            if matches!(error, Error::Site(_)) {
                shutdown::leave(membership).await;
            }
            return Err(error);
        }
        () = watchdog::until_a_lane_is_lost(has_hung_lane) => {
            if let Some(index) = overview.stillest_lane() {
                post_mortem::log(&thread_name(index));
            }
            return Err(Error::HungLane);
        }
        never = aside::look_for_ever(config, &overview, &membership) => match never {},
        never = enrolled, if !client.is_embedded() => match never {},
        () = until_handed_over => {}
    }
    shutdown::leave(membership).await;
    Ok(())
}

async fn start(
    config: &Config,
    http_port: u16,
    overview: &Arc<Overview>,
    desk: &Arc<Desk>,
    (relays, errands): (&Relays, &Errands),
    (console, backup_thread): (Arc<Console>, Option<tokio::runtime::Handle>),
    failures: mpsc::Sender<Error>,
) -> Result<(Client, Service, Membership), Error> {
    let bucket = config.bucket.as_ref().map(bucket::Bucket::open).transpose()?;
    let rack = ledger::racks::named(config.rack.as_deref());
    let client = config.etcd.connect_broker(rack.is_some(), |what| overview.waiting_for(what)).await?;
    overview.waiting_for("etcd");
    let bucket = bucket.map(|bucket| BucketThread::start(bucket, &client, config)).transpose()?;
    let starts_sealed = !await_roll_call(&client).await;
    let thread = threads::spawn("catalogue")?;
    let catalogue =
        threads::start_catalogue(&thread, config.etcd.clone(), &client, config.catalogue()).await?;
    tokio::spawn(crate::provider_keys::exchange(client.clone()));
    if !starts_sealed {
        crate::grants::follow(client.clone(), Arc::clone(overview)).await;
    }
    let connections_max = config.connections_max.min(Descriptors::of_process().clients);
    Descriptors::reserve(connections_max.min(DESCRIPTORS_RESERVED_MAX))?;
    // The ports open only now, so that a broker without etcd refuses clients instead of holding them.
    let lanes = (0..config.threads()).map(|index| IdleLane::open(config, index, &console));
    let mut lanes = lanes.collect::<Result<Vec<_>, _>>()?;
    let listener = config.door.map(|address| bind("door", address)).transpose()?;
    let devices = config.mqtt.map(|address| bind("mqtt", address)).transpose()?;
    let handles: Vec<_> = lanes.iter().map(|lane| lane.handle.clone()).collect();

    let me = Owner { name: config.name.clone(), incarnation: Incarnation(rand::random()) };
    let record = BrokerRecord {
        incarnation: me.incarnation,
        host: config.advertise.host.as_str().into(),
        port: config.advertised_port(),
        lanes: config.threads(),
        http_port,
        leaving: false,
        build: transport::build::commit().into(),
        rack,
    };
    let watched = Arc::clone(overview);
    let membership = client.join(config.name.clone(), record, move || !watched.has_hung_lane()).await?;
    let clock_check = start_clock(config, http_port, &client, handles.clone());
    overview.backup.clock_check.get_or_init(|| clock_check.clone());
    overview.backup.lanes.get_or_init(|| handles.clone());
    if starts_sealed {
        backup::keep_clients_out(&overview.backup);
        let (config, client, station, failures) =
            (config.clone(), client.clone(), overview.backup.clone(), failures.clone());
        let grants = crate::grants::follow(client.clone(), Arc::clone(overview));
        tokio::spawn(async move {
            grants.await;
            if let Err(ended) =
                backup::start(&config, &client, &station, backup_thread, failures.clone()).await
            {
                failures.send(ended).await.ok();
            }
        });
    } else if let Err(ended) =
        backup::start(config, &client, &overview.backup, backup_thread, failures.clone()).await
    {
        shutdown::leave(membership).await;
        return Err(ended);
    }
    catalogue.joined(membership.clone());
    overview.way_home.start(&client, catalogue.client(), &handles);
    let connections = Arc::new(Mutex::new(Budget::new(connections_max)));
    let polls = Arc::new(SeatPolls::new(Seats::new(me.clone(), client.settings().replication.ack_quorum())));
    let timeouts = config.lane().0.timeouts;
    let mut doors = Vec::new();
    let mut greeted = Vec::new();
    if transport::credentials::installed().is_some() || !config.proxies.is_empty() {
        greeted.extend(
            lanes.iter_mut().filter_map(|lane| Some((lane.listener.take()?, Port::Lane(lane.handover())))),
        );
    }
    if let Some(listener) = devices {
        let origins = config.mqtt_origins.clone();
        let terms = transport::websocket::Terms { protocol: "mqtt", origins, setting: "mqtt_origins" };
        greeted.push((listener, Port::Mqtt(lanes.iter_mut().map(IdleLane::handover).collect(), terms)));
    }
    greeter::spawn(&greeted, &config.proxies, &failures)?;
    if let Some(listener) = listener {
        let handovers: Vec<_> = lanes.iter_mut().map(IdleLane::handover).collect();
        // A relay costs less than a lane spends on the same messages, so as many threads keep up with as many lanes.
        for _ in 0..config.threads() {
            let door = Door::new(client.settings().id, me.incarnation, timeouts);
            doors.push(door::spawn(
                door,
                (listener.try_clone()?, config.proxies.clone()),
                handovers.clone(),
                connections.clone(),
                failures.clone(),
            )?);
        }
    }
    for (index, lane) in lanes.into_iter().enumerate() {
        let metadata = Metadata {
            bucket: bucket.as_ref().map(|threads| threads[index].clone()),
            membership: membership.clone(),
            catalogue: catalogue.clone(),
            relays: relays.clone(),
            errands: errands.clone(),
            polls: polls.clone(),
            clock_check: clock_check.clone(),
            gateways: desk.gateways.clone(),
        };
        lane.spawn(
            config,
            (me.clone(), handles.to_vec()),
            client.settings(),
            Arc::clone(&connections),
            metadata,
            failures.clone(),
        )?;
    }
    desk.open(catalogue.clone(), handles.clone());
    console.start(client.clone())?;
    overview.started(me.clone(), client.settings(), handles.clone());

    tokio::spawn(desk.gateways.clone().watch(me.incarnation, handles.clone()));
    tokio::spawn(door::report_isolation(doors.clone(), handles.clone(), Arc::clone(overview)));
    let overview = Arc::clone(overview);
    let desk = Arc::clone(desk);
    let (mut all_lanes, clock) = (Lanes::new(timeouts), Clock::start());
    client.watch(move |changes| {
        desk.gateways.observe(&changes);
        // The doors hear first, so that they know every lane that a lookup names.
        doors.iter().for_each(|door| door.tell(changes.clone()));
        let failed = changes.iter().filter_map(|change| all_lanes.observe(change, clock.time())?.broker);
        let failed: Vec<_> = failed.filter(|&broker| broker != me.incarnation).collect();
        for handle in &handles {
            let lost_doors = failed.iter().copied().map(Input::DoorLost);
            handle.send(changes.iter().cloned().map(Input::Change).chain(lost_doors).collect());
        }
        desk.observe(&changes);
        clock_check.observe(&changes);
        {
            // A poll must not begin between two changes of one revision.
            let mut seats = polls.seats();
            changes.iter().for_each(|change| seats.observe(change));
        }
        if changes.iter().any(|change| matches!(change, records::Change::Following(true))) {
            polls.hang_up();
        }
        overview.observe(&changes);
        console.observe(&changes);
    });
    Ok((client, catalogue, membership))
}

/// Has the lanes, which have yet to start, wait until the broker has its time.
fn start_clock(config: &Config, http_port: u16, client: &Client, lanes: Vec<LaneHandle>) -> Arc<ClockCheck> {
    let address = format!("{}:{http_port}", config.advertise.host);
    let check = ClockCheck::start(config.name.clone(), &address, client.settings().replication.ack_quorum());
    let tell = move |has_time| lanes.iter().for_each(|lane| lane.send(vec![Input::HasTime(has_time)]));
    tell(false);
    let waiting = check.clone();
    tokio::spawn(async move {
        waiting.until_set().await;
        tell(true);
    });
    check
}

/// Waits a while for a roll call to end, since a broker that was ready before that would refuse its first client, and
/// Go's does not ask again. Returns false if the lanes are to start all the same, because it is they that raise the alert.
/// They must then serve nobody until the catalogue can be read: what etcd holds now may be from a backup.
async fn await_roll_call(client: &Client) -> bool {
    const PATIENCE: Duration = Duration::from_secs(5);
    let until_over = async {
        while !metadata::roll_call::present(client).await.is_ok_and(|call| call.is_over) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    // No lane may run in a cluster that is being restored from a bucket.
    tokio::time::timeout(PATIENCE, until_over).await.is_ok()
        || metadata::backup::site::read(&client.despite_freeze()).await != Ok(None)
}

fn bind(key: &'static str, address: SocketAddr) -> Result<TcpListener, Error> {
    transport::bind(address).map_err(|error| Error::Listen { key, address, error })
}

fn thread_name(lane: usize) -> String {
    format!("lane-{lane}")
}

/// A lane whose port is open, so that it can be advertised, but whose thread has not started.
struct IdleLane {
    index: u16,
    network: Network<Peer>,
    /// Its port, unless the door or the greeters answer that.
    listener: Option<TcpListener>,
    handover: Option<Handover>,
    handle: LaneHandle,
    inbox: Receiver<Batch>,
}

impl IdleLane {
    fn open(config: &Config, index: u16, console: &Console) -> Result<Self, Error> {
        let port_from = |first: u16| {
            let port = first.checked_add(index).filter(|_| first != 0);
            port.ok_or(Error::Ports { port: first, threads: config.threads() })
        };
        port_from(config.advertised_port())?;
        let address = SocketAddr::new(config.listen.ip(), port_from(config.listen.port())?);
        let network = Network::new()?;
        let listener = (config.door != Some(address)).then(|| bind("listen", address)).transpose()?;
        let (handle, inbox) = LaneHandle::new(network.waker(), console.timelines.clone());
        Ok(Self { index, network, listener, handover: None, handle, inbox })
    }

    fn handover(&mut self) -> Handover {
        self.handover.get_or_insert_with(|| self.network.handover()).clone()
    }

    fn spawn(
        self,
        config: &Config,
        (me, siblings): (Owner, Vec<LaneHandle>),
        settings: ClusterSettings,
        connections: Connections,
        metadata: Metadata,
        failures: mpsc::Sender<Error>,
    ) -> Result<(), Error> {
        let Self { index, mut network, listener, handle, inbox, .. } = self;
        if let Some(listener) = listener {
            network.listen(listener, transport::Callers::Anyone)?;
        }
        let (mut tuning, limits) = config.lane();
        if let Some(archive) = tuning.log.archive.as_mut().filter(|_| settings.shards <= FEW_SHARDS) {
            archive.enclosed_bytes = 0;
        }
        let lane =
            LaneConfig { me, lane: index, settings, tuning, seed: rand::random(), secret: rand::random() };
        let clock = Clock::start();
        let traffic = Traffic::new(&limits, config.pacing(), protocols::FRAME_BYTES_MAX, clock.time());
        let wiring = Wiring::new(limits, traffic, metadata, connections, (handle, siblings), clock);
        let mqtt_port = config.mqtt.map(|address| address.port());
        thread::Builder::new().name(thread_name(index.into())).spawn(move || {
            let _span = tracing::info_span!("lane", index).entered();
            let server = protocols::server(lane, clock.now());
            let Err(error) = EventLoop::new(server, wiring, mqtt_port).run(&mut network, &inbox);
            // One reason to stop is enough, and another lane may have given it.
            failures.try_send(error).ok();
        })?;
        Ok(())
    }
}
