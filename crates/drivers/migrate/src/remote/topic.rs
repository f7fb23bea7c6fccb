//! A topic on a real cluster, as a [`Server`].

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use migration::{BOOKMARK, Consumer as _, Cursor, Error, Id, Kind, Leg, Result, Server, Stats, Subscription};
use pulsar_wire::{Command, CoordinatorConnect, GetOrCreateSchema, GetSchema, Schema, ServerError};
use serde_json::{Value, json};

use super::access::{Access, SOURCE};
use super::admin::{Admin, escaped};
use super::consumer::Consumer;
use super::link::{PATIENCE, Route};
use super::pool::{Lent, Pool};
use super::producer::Producer;

/// The subscription with which Pulsar compacts a topic.
const COMPACTION: &str = "__compaction";

/// How the subscriptions begin with which Ledgerline follows the offsets of Kafka's consumer groups.
pub const GROUP_PREFIX: &str = "kafka:";

/// One namespace of one cluster.
pub struct Cluster {
    pub admin: Admin,
    pub side: &'static str,
    pub namespace: String,
    pool: Pool,
}

impl Cluster {
    pub fn new(access: Access, namespace: &str) -> anyhow::Result<Self> {
        let access = Arc::new(access);
        Ok(Self {
            admin: Admin::new(access.clone())?,
            side: access.side,
            namespace: namespace.into(),
            pool: Pool::new(access),
        })
    }

    pub fn is_ledgerline(&self) -> Result<bool> {
        Ok(self.pool.any()?.is_ledgerline)
    }

    /// Has Pulsar load its coordinators of transactions, which it does only when a client asks for them.
    pub fn wake_coordinators(&self) -> Result<()> {
        const TOPIC: &str = "pulsar/system/transaction_coordinator_assign";
        let count =
            self.admin.get(&format!("persistent/{TOPIC}/partitions"))?.success()?["partitions"].as_u64();
        for coordinator in 0..count.unwrap_or(0) {
            let mut link = self
                .pool
                .lend(&self.pool.owner_of(&format!("persistent://{TOPIC}-partition-{coordinator}"))?)?;
            let request = CoordinatorConnect { request_id: link.next_id(), coordinator };
            let Command::CoordinatorConnected(_) = link.ask(request)? else { return Err(link.surprise()) };
        }
        Ok(())
    }

    /// Whether this cluster's admin URL shows a reader that has come by the service URL of `other`.
    pub fn shows_reader_of(&self, other: &Self, topic: &str) -> Result<bool> {
        let reader = other.topic(topic).attach(Cursor::End)?;
        Ok(self.topic(topic).get("stats")?["subscriptions"].get(&reader.subscription).is_some())
    }

    /// `name` is without the namespace. Its owner is looked up once, so take a new one after a failure.
    pub fn topic(&self, name: &str) -> Topic<'_> {
        Topic {
            cluster: self,
            name: format!("persistent://{}/{name}", self.namespace),
            path: format!("persistent/{}/{}", self.namespace, escaped(name)),
            owner: OnceCell::new(),
            internal: RefCell::new(None),
        }
    }
}

pub struct Topic<'a> {
    cluster: &'a Cluster,
    name: String,
    /// In the admin API.
    pub path: String,
    owner: OnceCell<Route>,
    /// The subscriptions of the latest statistics that are the server's own, and that no consumer can attach to.
    internal: RefCell<Option<Vec<String>>>,
}

/// The same as [`Topic::is_compacted`], given the topic's internal statistics.
pub fn is_compacted(state: &Value) -> bool {
    state["compactedLedger"]["ledgerId"].as_i64().is_some_and(|ledger| ledger >= 0)
}

/// The members of a JSON object whose values are strings.
pub fn strings_of(object: &Value) -> BTreeMap<String, String> {
    let members = object.as_object().into_iter().flatten();
    members.filter_map(|(key, value)| Some((key.clone(), value.as_str()?.to_owned()))).collect()
}

impl<'a> Topic<'a> {
    fn link(&self) -> Result<Lent<'a>> {
        let pool = &self.cluster.pool;
        if self.owner.get().is_none() {
            _ = self.owner.set(pool.owner_of(&self.name)?);
        }
        pool.lend(self.owner.get().expect("it was just set"))
    }

    /// The answer at this part of the topic's path.
    pub fn get(&self, rest: &str) -> Result<Value> {
        // A topic that is being loaded may be reported missing. One that has been deleted leaves the next listing.
        let answer = self.cluster.admin.get(&format!("{}/{rest}", self.path))?.unless(&[404])?;
        answer.ok_or_else(|| Error::Transient(format!("the {} does not find the topic", self.cluster.side)))
    }

    /// On Ledgerline, all the partitions of a topic have the same properties.
    fn note_key(&self) -> String {
        let index = self.name.rsplit_once("-partition-").and_then(|(_, index)| index.parse::<u32>().ok());
        index.map_or(Leg::PROPERTY.into(), |index| format!("{}-{index}", Leg::PROPERTY))
    }

    /// The key of every entry in the topic's table and its log. `None` if one has none, or is a batch.
    pub fn keys(&self) -> Result<Option<Vec<String>>> {
        let mut reader = Consumer::attach(self.link()?, &self.name, Cursor::Reader(None), true)?;
        let (last, mut reached, mut keys) = (reader.ends()?.last, None, Vec::new());
        while reached < last {
            let Some(entry) = reader.poll()? else { continue };
            let metadata = entry.body.metadata().ok().filter(|metadata| metadata.message_count() == 1);
            let Some(key) = metadata.and_then(|metadata| metadata.partition_key) else { return Ok(None) };
            keys.push(String::from_utf8_lossy(key).into_owned());
            reached = Some(entry.id);
        }
        Ok(Some(keys))
    }

    /// Ledgerline's statistics do not say, but it tells a reader at the end before it answers that reader's question.
    pub fn is_terminated(&self, state: &Value) -> Result<bool> {
        if self.kind()? == Kind::Pulsar {
            return Ok(state["state"] == "Terminated");
        }
        let mut reader = self.attach(Cursor::End)?;
        reader.ends().map(|_| reader.has_been_told_of_the_end())
    }

    /// The groups of Kafka's consumers that the latest statistics have shown.
    pub fn groups(&self) -> Vec<String> {
        self.internal
            .borrow()
            .iter()
            .flatten()
            .filter_map(|name| Some(name.strip_prefix(GROUP_PREFIX)?.to_owned()))
            .collect()
    }

    /// Whether an administrator or a threshold has ever had it compacted.
    pub fn is_compacted(&self) -> Result<bool> {
        if self.internal.borrow().as_ref().is_some_and(Vec::is_empty) && self.kind()? == Kind::Pulsar {
            return Ok(false);
        }
        Ok(is_compacted(&self.get("internalStats")?))
    }

    fn lacking(&self, field: &str) -> Error {
        Error::Refused(format!("the {}'s statistics have no {field}", self.cluster.side))
    }

    /// Waits until Pulsar's internal statistics no longer show that it is storing `what`.
    fn await_stored(&self, what: &str, is_busy: impl Fn(&Value) -> Result<bool>) -> Result<()> {
        let began = Instant::now();
        while is_busy(&self.get("internalStats")?)? {
            if began.elapsed() > PATIENCE {
                return Err(Error::Transient(format!("the target is still storing {what}")));
            }
            thread::sleep(Duration::from_millis(20).max(began.elapsed() / 2));
        }
        Ok(())
    }
}

impl<'a> Server for Topic<'a> {
    type Consumer = Consumer<'a>;
    type Producer = Producer<'a>;

    fn stats(&self) -> Result<Stats> {
        if self.cluster.side == SOURCE && self.kind()? == Kind::Ledgerline {
            // Statistics may come from an owner that has been replaced, whose backlog lacks messages. This answer cannot.
            self.get("lastMessageId")?;
        }
        let stats = self.get("stats?getPreciseBacklog=true&subscriptionBacklogSize=false")?;
        let (mut subscriptions, mut internal) = (BTreeMap::new(), Vec::new());
        for (name, each) in stats["subscriptions"].as_object().ok_or_else(|| self.lacking("subscriptions"))? {
            let is_durable = each["durable"]
                .as_bool()
                .or(each["isDurable"].as_bool())
                .ok_or_else(|| self.lacking("durable"))?;
            if name == COMPACTION || (name.starts_with(GROUP_PREFIX) && self.kind()? == Kind::Ledgerline) {
                internal.push(name.clone());
            } else if is_durable {
                let subscription = Subscription {
                    consumers: each["consumers"].as_array().ok_or_else(|| self.lacking("consumers"))?.len(),
                    backlog: each["msgBacklog"].as_u64().ok_or_else(|| self.lacking("msgBacklog"))?,
                    properties: strings_of(&each["subscriptionProperties"]),
                };
                subscriptions.insert(name.clone(), subscription);
            }
        }
        self.internal.replace(Some(internal));
        let publishers = stats["publishers"].as_array().ok_or_else(|| self.lacking("publishers"))?;
        let producers =
            publishers.iter().map(|each| each["producerName"].as_str().unwrap_or("without a name").into());
        Ok(Stats {
            producers: producers.collect(),
            subscriptions,
            open_transactions: stats["ongoingTxnCount"].as_u64().unwrap_or(0),
            life: match self.kind()? {
                Kind::Ledgerline => stats["topicLife"].as_str().and_then(|life| life.parse().ok()),
                Kind::Pulsar => stats["topicCreationTimeStamp"].as_u64().filter(|&time| time > 0),
            },
        })
    }

    fn attach(&self, cursor: Cursor) -> Result<Consumer<'a>> {
        Consumer::attach(self.link()?, &self.name, cursor, false)
    }

    fn claim(&self, schema: Option<&Schema>) -> Result<Producer<'a>> {
        let link = self.link()?;
        // Ledgerline answers a question about a topic's end only once all that came before it is stored.
        let must_wait = !link.is_ledgerline;
        let producer = Producer::attach(link, &self.name, schema)?;
        if must_wait {
            // Pulsar lets a producer go as soon as its connection ends, and may still be storing what it sent.
            self.await_stored("what an earlier producer sent", |state| {
                Ok(state["pendingAddEntriesCount"]
                    .as_u64()
                    .ok_or_else(|| self.lacking("pendingAddEntriesCount"))?
                    > 0)
            })?;
        }
        Ok(producer)
    }

    fn schema(&self, version: Option<u64>) -> Result<Option<(u64, Schema)>> {
        let mut link = self.link()?;
        let schema_version = version.map(|version| version.to_be_bytes().to_vec().into());
        let question = GetSchema { request_id: link.next_id(), topic: self.name.clone(), schema_version };
        let Command::GetSchemaResponse(mut answer) = link.ask(question)? else { return Err(link.surprise()) };
        match (answer.schema.take(), answer.schema_version().try_into()) {
            (Some(schema), Ok(number)) => Ok(Some((u64::from_be_bytes(number), schema))),
            _ if answer.error() == ServerError::TopicNotFound => Ok(None),
            _ => Err(link.refusal(answer.error(), answer.message())),
        }
    }

    fn register(&self, schema: &Schema) -> Result<u64> {
        let mut link = self.link()?;
        let request = GetOrCreateSchema {
            request_id: link.next_id(),
            topic: self.name.clone(),
            schema: schema.clone(),
        };
        let Command::GetOrCreateSchemaResponse(answer) = link.ask(request)? else {
            return Err(link.surprise());
        };
        match answer.schema_version().try_into() {
            Ok(number) if answer.error.is_none() => Ok(u64::from_be_bytes(number)),
            _ => Err(link.refusal(answer.error(), answer.message())),
        }
    }

    fn kind(&self) -> Result<Kind> {
        Ok(if self.link()?.is_ledgerline { Kind::Ledgerline } else { Kind::Pulsar })
    }

    fn reload(&self) -> Result<()> {
        // An unload drops the acks that wait for their cursor's new ledger.
        self.await_stored("acks", |state| {
            Ok(state["cursors"]
                .as_object()
                .into_iter()
                .flatten()
                .any(|(_, cursor)| cursor["state"] == "SwitchingLedger"))
        })?;
        self.cluster.admin.put(&format!("{}/unload", self.path), &Value::Null)?.success().map(drop)
    }

    fn skip_durably(&self, subscription: &str, last: Id) -> Result<()> {
        let place =
            json!({ "ledgerId": last.ledger, "entryId": last.entry, "batchIndex": -1, "excluded": true });
        let answer = self
            .cluster
            .admin
            .post(&format!("{}/subscription/{}/resetcursor", self.path, escaped(subscription)), &place)?;
        // Pulsar answers 412 while a reset that a killed process asked for is under way.
        answer.success().map(drop).map_err(|error| Error::Transient(error.to_string()))
    }

    fn note(&self) -> Result<Option<String>> {
        Ok(strings_of(&self.get("properties")?).remove(&self.note_key()))
    }

    fn set_note(&self, note: &str) -> Result<()> {
        // Without a note the way back reads more, and may refuse. So a topic that has no room for one does not stop the rest.
        self.cluster
            .admin
            .put(&format!("{}/properties", self.path), &json!({ self.note_key(): note }))?
            .unless(&[412])
            .map(drop)
    }

    fn set_properties(&self, subscription: &str, properties: &BTreeMap<String, String>) -> Result<()> {
        let path = format!("{}/subscription/{}/properties", self.path, escaped(subscription));
        self.cluster.admin.put(&path, &json!(properties))?.success().map(drop)
    }

    fn delete_bookmark(&self) -> Result<()> {
        self.cluster
            .admin
            .delete(&format!("{}/subscription/{BOOKMARK}?force=true", self.path))?
            .unless(&[404])
            .map(drop)
    }
}
