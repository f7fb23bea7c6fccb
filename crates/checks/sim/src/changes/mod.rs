//! Growths, deletions and subscriptions of one partitioned topic, asked of any broker and while anything fails.
//!
//! No client uses that topic. Its requests overlap, die with their brokers, and leave calls behind that arrive seconds later.
//! Once all is quiet, its partitions must be alike, and as the answers have said.

mod calls;
mod clearing;
mod feed;
mod task;
mod verdict;

use std::collections::BTreeMap;
use std::time::Duration;

use control::changes::unfinished::Janitor;
use control::changes::{Author, Failure, Kind, clearance, deletion, growth};
use metadata_core::catalogue::{deletions, topics as catalogue};
use records::TopicName;
use topics::MessageId;
use topics::admin::{Request, RequestId, Verb};

use self::calls::Asking;
pub use self::calls::{Step, run_now};
use self::task::Task;
use crate::drill::WARM_UP;
use crate::host::Host;
use crate::trace::note;
use crate::world::World;

const PATH: &str = "public/default/parts";
const PARTITIONS_MAX: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Change {
    /// Each is the first and last subscription of its number.
    Subscribe(usize),
    Unsubscribe(usize),
    Grow(u32),
    Delete,
    /// Of the first of the clients' topics, by force. The checker knows it by this id.
    DeleteInUse(RequestId),
    DeclareFeed(&'static str, u32),
    /// Of the namespace of the depots, in a cluster with so many shards.
    Clear(u32),
    /// To the depot with this index, under that number.
    SubscribeToDepot(usize, usize),
    DeleteDepot(usize),
    /// Not a request, but the broker's watch over abandoned deletions.
    Janitor,
    /// The operator's last look at every partition.
    Audit,
}

/// A request as its caller saw it. The times are steps of one counter.
#[derive(Debug)]
struct Record {
    change: Change,
    began: u64,
    /// When it was answered or its broker died, and whether it had succeeded.
    ended: Option<(u64, bool)>,
}

#[derive(Default)]
pub struct Changes {
    /// By the index of their record.
    tasks: BTreeMap<usize, Task>,
    history: Vec<Record>,
    clock: u64,
    asking: BTreeMap<RequestId, Asking>,
    asked: u64,
    /// So many calls are held up somewhere.
    held_up: usize,
    audit: verdict::Audit,
    has_feed: bool,
}

fn topic() -> TopicName {
    TopicName::from_path(PATH).expect("the name is well formed")
}

fn topic_in_use() -> TopicName {
    TopicName::parse(&crate::scenario::topics(1)[0]).expect("the name is well formed")
}

impl Change {
    async fn make(self, author: Author<'_>, audit: verdict::Audit) -> Result<(), Failure> {
        let topic = &topic();
        match self {
            Self::Subscribe(number) => {
                let name = number.to_string().into();
                let verb = Verb::Subscribe { name, start: MessageId::EARLIEST, properties: BTreeMap::new() };
                author.change(topic, &verb).await.map(drop)
            }
            Self::Unsubscribe(number) => {
                deletion::unsubscribe(author, topic, number.to_string().into(), false).await.map(drop)
            }
            Self::Grow(partitions) => growth::grow(author, topic, partitions).await,
            Self::Delete => deletion::delete_partitioned(author, topic, false).await,
            Self::DeleteInUse(_) => deletion::delete_plain(author, &topic_in_use(), true).await,
            Self::DeclareFeed(name, shards) => {
                let name = TopicName::parse(name).expect("the name is well formed");
                control::changes::feed::declare(author, &name, shards).await
            }
            Self::Clear(shards) => clearance::clear(author, clearing::NAMESPACE, shards).await,
            Self::SubscribeToDepot(index, number) => clearing::subscribe(author, index, number).await,
            Self::DeleteDepot(index) => clearing::delete(author, index).await,
            Self::Janitor => {
                let mut janitor = Janitor::default();
                loop {
                    author.0.sleep(Janitor::LOOK_EVERY).await;
                    janitor.look(author).await;
                }
            }
            Self::Audit => audit.take(author).await,
        }
    }
}

impl World {
    /// Asks a broker for some change. What a restore or a lost disk would undo is beyond these checks.
    pub fn change_topic(&mut self, broker: usize) -> Option<()> {
        let is_checkable = !self.scenario.restores_metadata() && !self.scenario.is_doomed;
        self.brokers[broker]
            .process()
            .filter(|_| is_checkable && !self.paused.contains_key(&Host::Broker(broker)))?;
        let dice = &mut self.nemesis.dice;
        let partitions = match run_now(catalogue::partitions(&self.metadata.store, PATH, false)) {
            Ok(partitions) => partitions,
            Err(Failure { kind: Kind::Missing, .. }) => {
                let partitions = dice.within(1..=3);
                run_now(catalogue::create(&self.metadata.store, PATH, partitions)).ok()?;
                self.metadata.notify(&mut self.env);
                partitions
            }
            Err(_) => return None,
        };
        let history = &self.changes.history;
        let made = history.iter().filter_map(|record| match record {
            Record { change: Change::Subscribe(number), ended: Some((_, true)), .. } => Some(*number),
            _ => None,
        });
        let change = match dice.index(8) {
            0 => Change::Delete,
            1..3 => Change::Grow(PARTITIONS_MAX.min(partitions + dice.within(0..=2))),
            3..5 => dice.pick_from(made).map_or(Change::Subscribe(history.len()), Change::Unsubscribe),
            _ => Change::Subscribe(history.len()),
        };
        self.begin_change(broker, change);
        self.change_namespace(broker);
        self.tend_changes();
        Some(())
    }

    /// Deletes the first topic as the admin API does, and so also from the catalogue, with its schemas.
    pub fn delete_topic_in_use(&mut self, broker: usize) -> Option<()> {
        self.brokers[broker].process().filter(|_| !self.paused.contains_key(&Host::Broker(broker)))?;
        let id = RequestId(self.nemesis.dice.any() >> 1);
        self.env.checker.on_admin_request(id, &Request { topic: topic_in_use(), verb: Verb::Delete });
        self.begin_change(broker, Change::DeleteInUse(id));
        self.tend_changes();
        Some(())
    }

    fn begin_change(&mut self, broker: usize, change: Change) -> usize {
        let (number, changes) = (self.changes.history.len(), &mut self.changes);
        note!(self.env, "{} begins change {number}: {change:?}", Host::Broker(broker));
        changes.clock += 1;
        changes.history.push(Record { change, began: changes.clock, ended: None });
        let incarnation = self.brokers[broker].process().expect("the broker runs").incarnation;
        // Only the numbers of schemas show whether a lost store has undone a change that was confirmed.
        let awaits_copies = self.scenario.has_schemas && self.scenario.copies_catalogue();
        let task = Task::new(number, broker, incarnation, change, changes.audit.clone(), awaits_copies);
        changes.tasks.insert(number, task);
        self.advance_change(number);
        number
    }

    fn end_change(&mut self, number: usize, outcome: Result<(), Failure>) {
        note!(self.env, "change {number} ends: {outcome:?}");
        self.changes.tasks.remove(&number);
        self.changes.clock += 1;
        let record = &mut self.changes.history[number];
        record.ended = Some((self.changes.clock, outcome.is_ok()));
        match (record.change, outcome) {
            (Change::DeclareFeed(crate::check::FEED, _), Ok(())) => self.env.checker.on_feed_declared(),
            (Change::DeclareFeed(name, _), Ok(())) => self
                .billing
                .as_mut()
                .expect("the other feeds are its own")
                .undeclared
                .retain(|feed| *feed != name),
            (Change::DeleteInUse(id), Ok(())) => self.env.checker.on_deleted_by_force(id),
            (Change::Grow(_), Ok(())) => probe::reached("change: a growth succeeds"),
            (Change::Clear(_), Ok(())) => probe::reached("change: a clearance succeeds"),
            (Change::Delete, Ok(())) => probe::reached("change: a deletion succeeds"),
            (Change::Grow(_) | Change::Delete, Err(_)) => {
                probe::reached("change: a growth or a deletion fails")
            }
            _ => {}
        }
    }

    /// Ends the requests of dead brokers, and gives each live one its janitor, once there has been any request.
    pub fn tend_changes(&mut self) {
        if self.changes.history.is_empty() {
            return;
        }
        let dead = self.changes.tasks.iter().filter(|(_, task)| !self.is_alive(task));
        for number in dead.map(|(&number, _)| number).collect::<Vec<_>>() {
            self.end_change(number, Err(Kind::Unavailable.because("its broker has died")));
        }
        for broker in 0..self.brokers.len() {
            let has_janitor = self.changes.tasks.values().any(|task| task.broker == broker && task.is_alone);
            if !has_janitor && self.brokers[broker].process().is_some() {
                self.begin_change(broker, Change::Janitor);
            }
        }
    }

    fn is_alive(&self, task: &Task) -> bool {
        self.brokers[task.broker].process().is_some_and(|process| process.incarnation == task.incarnation)
    }

    /// Far more requests than random faults make, among crashes of their brokers.
    pub(crate) fn drill_changes(&mut self) {
        probe::reached("fault: many changes of one topic at once, as a drill");
        self.run_for(WARM_UP);
        self.metadata.flakiness = self.nemesis.dice.pick(&[0.0, 0.02]);
        for _ in 0..self.nemesis.dice.within(5..=25) {
            let broker = self.nemesis.dice.index(self.brokers.len());
            let begun = self.changes.history.len();
            self.change_topic(broker);
            match self.changes.history.get(begun).map(|record| record.change) {
                Some(growth @ Change::Grow(_)) => self.overlap(growth),
                Some(Change::Delete) if self.nemesis.dice.chance(0.7) => self.crash_once_decided(broker),
                _ => {}
            }
            let pause = self.nemesis.dice.micros(2_000..=1_000_000);
            self.run_for(pause);
            if self.nemesis.dice.chance(0.08) {
                self.crash(Host::Broker(broker), false);
            }
        }
    }

    /// The caller of a growth repeats it at another broker, and others go on asking for changes.
    fn overlap(&mut self, growth: Change) {
        for is_repeat in [true, false, false] {
            let dice = &mut self.nemesis.dice;
            let (broker, pause) =
                (dice.index(self.brokers.len()), Duration::from_micros(dice.within(0..=40_000)));
            self.run_for(pause);
            if is_repeat && self.brokers[broker].process().is_some() {
                self.begin_change(broker, growth);
            } else {
                self.change_topic(broker);
            }
        }
    }

    fn crash_once_decided(&mut self, broker: usize) {
        for _ in 0..500 {
            self.run_for(Duration::from_micros(200));
            let all = run_now(deletions::all(&self.metadata.store)).unwrap_or_default();
            if all.iter().any(|(_, deletion)| deletion.value.is_decided) {
                return self.crash(Host::Broker(broker), false);
            }
        }
    }
}
