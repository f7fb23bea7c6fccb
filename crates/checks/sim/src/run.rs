//! One seed, from start to verdict.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::time::Duration;

use probe::{Bug, FlatPath};

use crate::backup::Backup;
use crate::billing::Billing;
use crate::bucket::FaultyBucket;
use crate::check::{Promise, Violation};
use crate::client::Kind;
use crate::devices::Fleet;
use crate::dice::Dice;
use crate::drill::Drill;
use crate::fault::{Fault, Script};
use crate::interruptions::Interruptions;
use crate::kafka::KafkaClients;
use crate::mirrors::Mirrors;
use crate::outage::Outage;
use crate::routing::Routing;
use crate::scenario::Scenario;
use crate::trace::Fingerprint;
use crate::world::World;

/// So small that a few entries fill a namespace's share, and a few gaps between acks overdraw it.
const SHORT_OF_MEMORY_BYTES: usize = 1024;
/// The share of seeds that have a feed, unless they are drills or restore the metadata.
const FEED_SHARE: f64 = 0.3;
/// One seed in so many has a bucket, beyond the first seeds, whose runs the tests rely on.
const BUCKET_EVERY: u64 = 7;
const FIXED_SEEDS: u64 = 100_000;

/// Of those that have backups too, one in so many has a far rack.
const FAR_RACK_EVERY: u64 = 3;

/// One seed in so many has a billing service, if its scenario allows.
const BILLING_EVERY: u64 = 8;
/// And another in so many has devices.
const DEVICES_EVERY: u64 = 16;
/// And another has Kafka's clients.
const KAFKA_EVERY: u64 = 16;
/// The same for a routing service.
const ROUTING_EVERY: u64 = 8;
/// And for schemas.
const SCHEMAS_EVERY: u64 = 5;
/// In one seed in so many, storage nodes have memory for hardly any closed generation's record.
const FEW_RECORDS_EVERY: u64 = 13;
/// In six seeds in so many, a lane has so few spare storage nodes that some are outside its circle.
const FEW_SPARES_EVERY: u64 = 19;
/// Eight seeds in so many interrupt requests to the metadata store.
const INTERRUPTIONS_EVERY: u64 = 17;
/// So many seeds in eleven begin at the first level. No other period has that factor, so they meet every feature.
const UPGRADES_IN_ELEVEN: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Run {
    pub seed: u64,
    pub bug: Option<Bug>,
    /// Only these faults, in place of the ones that the seed would draw.
    pub faults: Option<&'static [Fault]>,
    /// A restore of the metadata that follows this script.
    pub script: Option<Script>,
    /// Whether a lane has memory for only a few unacked entries and gaps between acks. No seed comes near the default.
    pub is_short_of_memory: bool,
    /// Whether rounds of dispatch are cut short all the time, and attaches often wait for another turn.
    pub is_short_of_steps: bool,
    /// A drill to begin with. Few seeds would draw it.
    pub drill: Option<Drill>,
    /// Every client is of this family, and every topic has a reader that seeks all the time.
    pub seekers: Option<Kind>,
    /// Whether a billing service uses transactions, if the scenario allows. A bug that needs them has that effect too.
    pub bills: bool,
    /// The same for a routing service, which uses compaction. There is none beside billing.
    pub routes: bool,
    /// Whether the brokers have a bucket, unless it is a drill or follows a script. So they have with a bug that needs one.
    pub has_bucket: bool,
    /// Whether the last of three racks is far away, if it has both billing and a bucket.
    pub has_far_rack: bool,
    /// Whether there are devices that speak MQTT, as with a bug that needs them.
    pub has_devices: bool,
    /// The same for Kafka's clients.
    pub has_kafka: bool,
    /// And for producers that bring schemas.
    pub has_schemas: bool,
    /// Whether the cluster begins at the first level. Most such runs finalize it while the faults go on.
    pub is_upgraded: bool,
    /// Whether anything may come between two transactions of a request to the metadata store. Drills that judge time have none of it.
    pub interrupts_requests: bool,
    /// Whether every disk fills up in the middle of the run.
    pub fills_disks: bool,
    /// What stays away while everyone must be served.
    pub outage: Option<Outage>,
    /// It must make no difference. The seeds take each way in turn.
    pub flat_path: FlatPath,
    /// Whether to keep a trace in words, which is many times slower.
    pub traced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub violation: Option<Violation>,
    pub fingerprint: Fingerprint,
    pub trace: String,
    pub events: u64,
    pub entries: usize,
    pub virtual_seconds: u64,
    /// How often each fault struck, and each rare branch was taken.
    pub reached: BTreeMap<&'static str, u64>,
}

thread_local! {
    /// While a run is under way: what its panic said, and where.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

impl Run {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            bug: None,
            faults: None,
            script: None,
            is_short_of_memory: false,
            is_short_of_steps: false,
            drill: None,
            seekers: None,
            bills: seed % BILLING_EVERY == 3,
            routes: seed >= FIXED_SEEDS && seed % ROUTING_EVERY == 6,
            has_bucket: seed >= FIXED_SEEDS && seed % BUCKET_EVERY == 4,
            has_far_rack: seed >= FIXED_SEEDS && seed % FAR_RACK_EVERY == 1,
            has_devices: seed >= FIXED_SEEDS && seed % DEVICES_EVERY == 13,
            has_kafka: seed >= FIXED_SEEDS && seed % KAFKA_EVERY == 6,
            has_schemas: seed >= FIXED_SEEDS && seed % SCHEMAS_EVERY == 1,
            flat_path: flat_paths(seed)[(seed % 3) as usize],
            is_upgraded: seed >= FIXED_SEEDS && seed % 11 < UPGRADES_IN_ELEVEN,
            interrupts_requests: seed >= FIXED_SEEDS && seed % INTERRUPTIONS_EVERY < 8,
            fills_disks: false,
            outage: None,
            traced: false,
        }
    }

    /// The same with an outage, and with Kafka's clients if the seed is odd.
    pub fn during(self, outage: Outage) -> Self {
        Self { outage: Some(outage), has_kafka: self.seed % 2 == 1, ..self }
    }

    /// Runs it with the flat path off, taken at random, and on. It fails if any of those does, or if they differ.
    pub fn compare_paths(self) -> Report {
        let [off, at_random, on] =
            flat_paths(self.seed).map(|flat_path| Self { flat_path, ..self }.execute());
        let outcome = |report: &Report| (report.fingerprint, report.violation.clone());
        let mut others = [("off", off), ("taken at random", at_random)].into_iter();
        let Some((way, other)) = others.find(|(_, other)| outcome(other) != outcome(&on)) else { return on };
        let mut evidence = format!("the run differs with the flat path {way}");
        if let Some((with, without)) =
            on.trace.lines().zip(other.trace.lines()).find(|(one, other)| one != other)
        {
            evidence += &format!(", first here:\n  on: {with}\n  {way}: {without}");
        }
        Report { violation: Some(Violation { promise: Promise::SamePaths, evidence }), ..on }
    }

    pub fn execute(self) -> Report {
        let mut dice = Dice::new(self.seed);
        // With dice of its own, a seed without a feed runs as if there were no such thing.
        let mut feed_dice = Dice::new(!self.seed.rotate_left(32));
        let has_feed = feed_dice.chance(FEED_SHARE);
        let mut scenario = match self.drill {
            Some(drill) => Scenario::draw_drill(drill, &mut dice.fork()),
            None if self.outage.is_some() => Scenario::draw_checkable(&mut dice.fork()),
            None if has_feed && feed_dice.chance(0.15) => Scenario::draw_for_feed(&mut dice.fork()),
            None => Scenario::draw(&mut dice.fork()),
        };
        if self.faults == Some(&[Fault::RestoreMetadata]) || self.script.is_some() {
            // Alone it would have nothing to lose, so it keeps the seed's other faults.
            scenario = Scenario::draw_restored(&mut dice.fork());
            scenario.script = self.script.or(scenario.script);
        } else if self.faults == Some(&[Fault::LoseMetadata]) {
            scenario = Scenario::draw_rebuilt(&mut dice.fork());
        } else if let Some(faults) = self.faults {
            // A time to live can be checked only by true clocks.
            scenario.retention.take_if(|_| faults.contains(&Fault::JumpClock));
            scenario =
                Scenario { faults: faults.into(), drill: None, script: None, is_doomed: false, ..scenario };
        }
        self.outage.into_iter().for_each(|outage| scenario.set_up_outage(outage));
        if self.fills_disks {
            scenario = scenario.into_full();
        }
        if self.is_short_of_memory {
            scenario.tuning.topics.budgets.elastic_bytes = SHORT_OF_MEMORY_BYTES << (self.seed % 4);
        }
        if self.is_short_of_steps {
            scenario.tuning.topics.budgets.steps_per_turn = 8;
        }
        if self.seed >= FIXED_SEEDS && self.seed.is_multiple_of(FEW_RECORDS_EVERY) {
            scenario.reconcile.record_bytes = self.seed % 2 * 800;
        }
        if self.seed >= FIXED_SEEDS && self.seed % FEW_SPARES_EVERY < 6 {
            scenario.tuning.log.spare_nodes = 1 + (self.seed % FEW_SPARES_EVERY % 3) as usize;
        }
        scenario.seekers = self.seekers;
        scenario.has_schemas = self.has_schemas || self.bug.is_some_and(Bug::needs_schemas);
        // With dice of its own, so that the other seeds stay as they are.
        let billing = (self.bills || self.bug.is_some_and(Bug::needs_transactions))
            .then(|| Billing::draw(&mut scenario, Dice::new(!self.seed)));
        let routes = billing.is_none() && (self.routes || self.bug.is_some_and(Bug::needs_compaction));
        let routing = routes.then(|| Routing::draw(&mut scenario, Dice::new(!self.seed)));
        let lacks_bucket = self.outage.is_some_and(Outage::is_of_bucket);
        let has_bucket = self.has_bucket || lacks_bucket || self.bug.is_some_and(Bug::needs_bucket);
        let bucket = (has_bucket && scenario.drill.is_none() && scenario.script.is_none())
            .then(|| FaultyBucket::draw(&mut scenario, Dice::new(self.seed.rotate_left(16))));
        if self.has_far_rack
            && bucket.is_some()
            && matches!(billing, Some(Some(_)))
            && !self.is_upgraded
            && !self.fills_disks
            && self.outage.is_none()
        {
            scenario.set_up_far_rack();
        }
        let is_billed_by_wrong_clocks = matches!(billing, Some(Some(_))) && !scenario.has_true_clocks();
        if let Some(archive) = scenario.tuning.log.archive.as_mut().filter(|_| is_billed_by_wrong_clocks) {
            // A restore point is safe only from clocks that are wrong by a small part of this.
            archive.keep = Duration::from_secs(1 << 30);
        }
        let is_upgraded = self.is_upgraded || self.bug.is_some_and(Bug::needs_upgrade);
        if is_upgraded {
            scenario.level = formats::Level::ONE;
        }
        let fleet = (self.has_devices || self.bug.is_some_and(Bug::needs_devices))
            .then(|| Fleet::draw(&mut scenario, Dice::new(!self.seed.rotate_left(16))));
        let kafka = ((self.has_kafka || self.bug.is_some_and(Bug::needs_kafka)) && !is_upgraded)
            .then(|| KafkaClients::draw(&mut scenario, Dice::new(!self.seed.rotate_left(20))));
        let mut world = World::new(scenario, &mut dice, self.traced);
        world.env.checker.bucket = bucket.as_ref().map(|bucket| bucket.objects.clone()).unwrap_or_default();
        world.env.bucket = bucket;
        let is_timed = world.scenario.drill.is_some_and(|drill| !drill.is_of_changes());
        if (self.interrupts_requests || self.bug.is_some_and(Bug::needs_interruptions)) && !is_timed {
            let kills_brokers = world.scenario.faults.contains(&Fault::KillBroker);
            world.metadata.interruptions =
                Interruptions::new(Dice::new(self.seed.rotate_left(48)), kills_brokers);
        }
        world.metadata.mirrors =
            world.scenario.has_schemas.then(|| Mirrors::new(Dice::new(self.seed.rotate_left(40))));
        world.billing = billing.flatten();
        world.routing = routing.flatten();
        if world.billing.is_some() && world.env.bucket.is_some() && self.outage.is_none() {
            world.backup = Some(Backup::new(Dice::new(self.seed.rotate_left(24) ^ 0xbac)));
        }
        // A restore goes back in time, and the devices would not.
        world.fleet = fleet.flatten().filter(|_| world.backup.is_none());
        world.kafka = kafka.flatten().filter(|_| world.backup.is_none());
        if has_feed {
            world.add_feed(&mut feed_dice);
        } else if feed_dice.chance(0.4) {
            world.add_feeds_to_billing();
        }
        if self.bug.is_some() && self.drill.is_none() {
            // A run that a planted bug wedges proves nothing, and would take most of the search's time.
            world.events_max /= 10;
        }
        probe::plant(self.bug);
        probe::audit_state();
        probe::set_flat_path(self.flat_path);
        let mut entries = None;
        let violation = catch(|| {
            if is_upgraded {
                world.begin_at_first_level(&mut Dice::new(self.seed.rotate_left(8) ^ 0x1e7e1));
            }
            world.live();
            entries = Some(world.env.checker.entries_logged());
            // A point is restored into a new cluster, which is at the newest level whatever the original's was.
            formats::watch::allow_only(None);
            world.rehearse_restores();
        });
        probe::plant(None);
        formats::watch::allow_only(None);
        probe::set_flat_path(FlatPath::On);
        let (entries, virtual_seconds) =
            (entries.unwrap_or(world.env.checker.entries_logged()), world.env.now().0 / 1_000_000);
        let (fingerprint, trace) = world.env.trace.finish();
        let reached = probe::take_reached();
        Report { violation, fingerprint, trace, events: world.events, entries, virtual_seconds, reached }
    }
}

fn flat_paths(seed: u64) -> [FlatPath; 3] {
    [FlatPath::Off, FlatPath::AtRandom(seed), FlatPath::On]
}

/// A failed check unwinds with its violation. Any other panic is a node's broken invariant.
fn catch(live: impl FnOnce()) -> Option<Violation> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            PANIC.with_borrow_mut(|said| match said {
                Some(said) => *said = info.to_string().replace('\n', " "),
                None => usual(info),
            })
        }));
    });
    PANIC.set(Some("a panic".into()));
    let outcome = panic::catch_unwind(AssertUnwindSafe(live));
    let evidence = PANIC.take().unwrap_or_default();
    Some(
        outcome
            .err()?
            .downcast()
            .map_or(Violation { promise: Promise::NoCrash, evidence }, |violation| *violation),
    )
}
