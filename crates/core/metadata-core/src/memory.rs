//! A metadata store in memory, which passes the same contract tests as etcd.
//!
//! It has no clock, thread or randomness, and every request is atomic. Delay and loss are for its
//! caller to add.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use ledger::meta::{MetaReply, MetaRequest};
use ledger::reconcile::{Answer, News, Question};
use ledger::{
    BrokerRecord, ClusterSettings, Level, Presence, Revision, ShardId, ShardRecord, StorageRecord,
    StorageState, Versioned,
};
use records::{Change, Retention};

use crate::feed::{self, Event};
use crate::kv::{Item, Op, Outcome, Store, Txn};
use crate::{Error, broker, cluster, key, seats};

#[derive(Clone, Debug)]
pub struct MemoryStore(RefCell<State>);

#[derive(Clone, Debug, Default)]
struct State {
    revision: Revision,
    term: u64,
    items: BTreeMap<String, Item>,
    log: Vec<(Revision, Event)>,
}

impl MemoryStore {
    pub fn new(settings: ClusterSettings) -> Self {
        Self::at_level(settings, Level::NEWEST)
    }

    /// A new cluster, as a build would create it whose highest level is this.
    pub fn at_level(settings: ClusterSettings, level: Level) -> Self {
        let store = Self(RefCell::default());
        at_once(cluster::create_at(&store, settings, level));
        store
    }

    pub fn restore(revision: Revision, items: Vec<Item>) -> Self {
        let items = items.into_iter().map(|item| (item.key.clone(), item)).collect();
        Self(RefCell::new(State { revision, items, ..State::default() }))
    }

    pub fn apply(&self, txn: Txn) -> Outcome {
        self.0.borrow_mut().apply(txn)
    }

    /// Hands over the history, and forgets it.
    pub fn take_events(&self) -> Vec<Event> {
        self.0.borrow_mut().log.drain(..).map(|(_, event)| event).collect()
    }

    pub fn revision(&self) -> Revision {
        self.0.borrow().revision
    }

    /// Begins a new Raft term, as etcd does at every start and every election.
    pub fn raise_term(&self) {
        self.0.borrow_mut().term += 1;
    }

    pub fn request(&self, broker: &str, request: MetaRequest) -> MetaReply {
        if_known(broker::answer(self, broker, None, request)).unwrap_or(MetaReply::Unknown)
    }

    pub fn shard(&self, shard: ShardId) -> Option<Versioned<ShardRecord>> {
        at_once(self.get(key::shard(shard)))
    }

    pub fn register_storage(&self, name: &str, record: StorageRecord) -> StorageRecord {
        at_once(cluster::register_storage(self, name, record))
    }

    pub fn set_storage_state(&self, name: &str, state: StorageState) -> Option<StorageRecord> {
        at_once(cluster::set_storage_state(self, name, state))
    }

    pub fn set_retention(&self, namespace: &str, retention: Option<Retention>) {
        at_once(cluster::set_retention(self, namespace, retention));
    }

    pub fn set_policies(&self, namespace: &str, policies: records::Policies) {
        at_once(self.transact(Txn::of([Op::put(key::namespace(namespace), &policies)])));
    }

    pub fn put_broker(&self, name: &str, record: BrokerRecord) {
        at_once(self.transact(Txn::of([Op::put(key::broker(name), &record)])));
    }

    /// Ends a broker's lease.
    pub fn expire_broker(&self, name: &str) {
        let loads = at_once(self.list(key::loads_of(name))).into_iter().map(|item| item.key);
        at_once(self.transact(Txn::of(loads.chain([key::broker(name)]).map(Op::Delete))));
    }

    /// What a broker's watch hears first.
    pub fn snapshot(&self) -> Vec<Change> {
        let events: Vec<_> = at_once(self.list(key::LIVE.into())).into_iter().map(Event::Put).collect();
        let mut changes = feed::changes(&events).expect("this program wrote the records");
        changes.push(Change::Following(true));
        changes
    }

    /// Every write after `revision`, up to the present.
    pub fn events_after(&self, revision: Revision) -> Vec<Event> {
        self.0.borrow().events_after(revision).cloned().collect()
    }

    /// What a broker's watch hears after `revision`, up to the present.
    pub fn changes_after(&self, revision: Revision) -> Vec<Change> {
        feed::changes(self.0.borrow().events_after(revision)).expect("this program wrote the records")
    }

    pub fn answer(&self, question: &Question) -> Answer {
        if_known(seats::answer(self, question)).unwrap_or_else(|| question.unanswered())
    }

    /// Starts or ends a storage node's lease.
    pub fn set_presence(&self, node: &str, presence: Option<Presence>) {
        let key = key::presence(node);
        let op = presence.map_or(Op::Delete(key.clone()), |presence| Op::put(key, &presence));
        at_once(self.transact(Txn::of([op])));
    }

    /// What a storage node's watch hears first.
    pub fn first_news(&self, node: &str) -> Vec<News> {
        let lists = at_once(self.transact(Txn::of([key::NODES.into(), key::seats_of(node)].map(Op::List))));
        let events: Vec<_> = lists.reads.into_iter().flatten().map(Event::Put).collect();
        let mut news = feed::news(node, &events).expect("this program wrote the records");
        news.push(News::Following(true));
        news
    }

    /// What a storage node's watch hears after `revision`, up to the present.
    pub fn news_after(&self, node: &str, revision: Revision) -> Vec<News> {
        feed::news(node, self.0.borrow().events_after(revision)).expect("this program wrote the records")
    }
}

impl Store for MemoryStore {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        Ok(self.apply(txn))
    }
}

impl State {
    fn apply(&mut self, txn: Txn) -> Outcome {
        let revision_of = |key| self.items.get(key).map_or(Revision::ABSENT, |item: &Item| item.revision);
        let guards_held = txn.guards.iter().all(|(key, revision)| revision_of(key) == *revision)
            && txn
                .contents
                .iter()
                .all(|(key, value)| self.items.get(key).is_some_and(|item| item.value == *value));
        let next = Revision(self.revision.0 + 1);
        let ops = if guards_held { txn.then } else { txn.otherwise };
        let reads = ops.into_iter().map(|op| self.run(op, next)).collect();
        Outcome { revision: self.revision, term: self.term, member: 0, guards_held, reads }
    }

    fn run(&mut self, op: Op, revision: Revision) -> Vec<Item> {
        let event = match op {
            Op::Get(key) => return self.items.get(&key).into_iter().cloned().collect(),
            Op::List(prefix) => {
                let from = self.items.range(prefix.clone()..).map(|(_, item)| item);
                return from.take_while(|item| item.key.starts_with(&prefix)).cloned().collect();
            }
            Op::Page { prefix, from, limit } => {
                let rest = self.items.range(from.max(prefix.clone())..).map(|(_, item)| item);
                return rest.take_while(|item| item.key.starts_with(&prefix)).take(limit).cloned().collect();
            }
            Op::Put { key, value, lease } => {
                let item = Item { key: key.clone(), value, revision, lease };
                self.items.insert(key, item.clone());
                Some(Event::Put(item))
            }
            Op::Delete(key) => self.items.remove(&key).map(|_| Event::Deleted(key)),
        };
        if let Some(event) = event {
            self.revision = revision;
            self.log.push((revision, event));
        }
        Vec::new()
    }

    fn events_after(&self, revision: Revision) -> impl Iterator<Item = &Event> {
        let first = self.log.partition_point(|(at, _)| *at <= revision);
        self.log[first..].iter().map(|(_, event)| event)
    }
}

/// Runs any request of this crate on a [`MemoryStore`].
pub fn at_once<T>(request: impl Future<Output = Result<T, Error>>) -> T {
    without_waiting(request).expect("memory answers, and this program wrote the records")
}

/// As [`at_once`], for a request that has no answer in a term that nobody has vouched for.
pub fn if_known<T>(request: impl Future<Output = Result<T, Error>>) -> Option<T> {
    match without_waiting(request) {
        Ok(answer) => Some(answer),
        Err(Error::Unknown(_)) => None,
        Err(Error::Fatal(fatal)) => panic!("this program wrote the records, and yet {fatal}"),
    }
}

/// Runs a request on a store that is in this process.
pub fn without_waiting<T>(request: impl Future<Output = T>) -> T {
    match pin!(request).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result,
        Poll::Pending => unreachable!("memory never waits"),
    }
}
