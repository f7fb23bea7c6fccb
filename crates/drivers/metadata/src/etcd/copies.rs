//! Following the store for the [copies of the catalogue](crate::copy): its writes, for the nodes that keep them, and
//! what those nodes have saved, for whoever must wait for that.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use ledger::catalogue_copy::{Saved, Version, Write, has_enough_keepers, saved_up_to};
use ledger::{NodeName, Revision, StorageRecord};
use metadata_core::catalogue::mirror::EverSaved;
use tokio::sync::watch;

use super::Client;
use super::client::Backend;
use super::tail::Tail;
use crate::feed::Event;
use crate::{Error, Record, copy, key};

/// How far the storage nodes have saved the catalogue.
#[derive(Clone)]
pub struct Copies {
    saved: watch::Receiver<Option<Progress>>,
    ever_saved: Arc<Mutex<EverSaved>>,
}

#[derive(Clone, Copy)]
struct Progress {
    revision: Revision,
    has_enough_keepers: bool,
}

/// Each part is `None` until its watch has begun.
#[derive(Default)]
struct Known {
    nodes: Option<BTreeMap<NodeName, StorageRecord>>,
    saved: Option<BTreeMap<NodeName, Saved>>,
}

impl Copies {
    /// What to tell the caller if [`Self::cover`] takes too long.
    pub const NOT_SAVED: &str = "the change is made, but too few storage nodes have saved it for it to outlive etcd; \
        repeat this once they run and have room";

    /// Follows the store from now on.
    pub fn follow(client: &Client) -> Self {
        let all = Progress { revision: Revision(u64::MAX), has_enough_keepers: true };
        let (sender, receiver) = watch::channel((!client.is_copied()).then_some(all));
        let (known, replication) = (Arc::new(Mutex::new(Known::default())), client.settings().replication);
        let ever_saved = Arc::<Mutex<EverSaved>>::default();
        for prefix in [key::STORAGE, key::CATALOGUE_SAVED].into_iter().filter(|_| client.is_copied()) {
            let (sender, known, ever_saved) = (sender.clone(), Arc::clone(&known), Arc::clone(&ever_saved));
            client.watch_events(prefix, move |events| {
                let mut known = known.lock().expect("a panic ends the process");
                match prefix {
                    key::STORAGE => apply(known.nodes.get_or_insert_default(), prefix, events)?,
                    _ => apply(known.saved.get_or_insert_default(), prefix, events)?,
                }
                if let Known { nodes: Some(nodes), saved: Some(saved) } = &*known {
                    let saved = saved_up_to(nodes, saved, replication);
                    ever_saved.lock().expect("a panic ends the process").note(saved);
                    sender.send_replace(Some(Progress {
                        revision: saved,
                        has_enough_keepers: has_enough_keepers(nodes, replication),
                    }));
                }
                Ok(())
            });
        }
        Self { saved: receiver, ever_saved }
    }

    /// The revision up to which the catalogue has at some time been known to be saved.
    pub fn ever_saved(&self) -> Revision {
        self.ever_saved.lock().expect("a panic ends the process").revision()
    }

    /// Returns once the write at this revision would outlive etcd.
    pub async fn cover(&self, revision: Revision) {
        self.wait_until(|saved| saved.revision >= revision).await
    }

    /// The same, but a cluster that is still being founded must first have as many nodes as a message needs.
    pub async fn cover_by_a_quorum(&self, revision: Revision) {
        self.wait_until(|saved| saved.has_enough_keepers && saved.revision >= revision).await
    }

    async fn wait_until(&self, is_enough: impl Fn(Progress) -> bool) {
        if self.saved.clone().wait_for(|saved| saved.is_some_and(&is_enough)).await.is_err() {
            // The watches have met a fatal error, which is ending the process.
            std::future::pending().await
        }
    }
}

fn apply<T: Record>(
    records: &mut BTreeMap<NodeName, T>,
    prefix: &str,
    events: Vec<Event>,
) -> Result<(), Error> {
    for event in events {
        match event {
            Event::Put(item) => records.insert(item.key[prefix.len()..].into(), item.decode()?),
            Event::Deleted(key) => records.remove(&key[prefix.len()..]),
        };
    }
    Ok(())
}

impl Client {
    /// Whether storage nodes copy this store. An embedded one is on its only node's disk already.
    pub fn is_copied(&self) -> bool {
        matches!(self.shared.backend, Backend::Etcd(_))
    }

    /// Whether this write is in the store's history. `None` if the store can no longer tell.
    pub async fn has_had(&self, key: String, write: &Write) -> Result<Option<bool>, Error> {
        let Backend::Etcd(endpoints) = &self.shared.backend else { return Ok(None) };
        if self.revision().await? < write.revision {
            return Ok(Some(false));
        }
        Ok(match endpoints.read_as_of(key, write.revision).await? {
            Some(Event::Put(item)) => copy::write_of(item).ok().map(|(_, found)| found == *write),
            Some(Event::Deleted(_)) => Some(write.value.is_none()),
            None => None,
        })
    }

    /// Delivers the writes after `from` that are copied, each time with the version that they lead to. It does so after
    /// any write, even if there are none. It fails once the store has forgotten what comes next, or has begun another
    /// roll call.
    pub async fn follow_copied(
        &self,
        from: Version,
        deliver: impl FnMut(Vec<(String, Write)>, Version) -> Result<(), Error>,
    ) -> Result<Infallible, Error> {
        self.tail_from(from).follow_copied(deliver).await
    }

    /// The same from this moment on, of an embedded store too. Nothing is delivered until the result is awaited.
    pub async fn follow_copied_from_now(
        &self,
        mut deliver: impl FnMut(Vec<(String, Write)>, Revision) -> Result<(), Error>,
    ) -> Result<impl Future<Output = Result<Infallible, Error>>, Error> {
        let tail = self.tail().await?;
        deliver(Vec::new(), tail.position())?;
        Ok(tail.follow_copied(move |writes, version| deliver(writes, version.revision)))
    }
}

impl Tail {
    async fn follow_copied(
        self,
        mut deliver: impl FnMut(Vec<(String, Write)>, Version) -> Result<(), Error>,
    ) -> Result<Infallible, Error> {
        let roll_call = self.roll_call();
        let translate = |revision, events: Vec<Event>| {
            let mut writes = Vec::new();
            for event in events.into_iter().filter(|event| copy::is_copied(event.key())) {
                writes.push(match event {
                    Event::Put(item) => copy::write_of(item)?,
                    Event::Deleted(key) => (key, Write { revision, value: None }),
                });
            }
            deliver(writes, Version { roll_call, revision })
        };
        self.follow_within_roll_call(key::ROOT..=key::ROOT, translate).await
    }
}
