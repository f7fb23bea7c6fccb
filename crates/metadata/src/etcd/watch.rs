//! Following the store.
//!
//! A watch that breaks, for any reason, starts again from a fresh snapshot. What is watched is small, and
//! so a compacted history is no special case, and every resumption passes the checks of a read.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use etcd_client::{EventType, WatchOptions, WatchStream};
use ledger::meta::Change;
use ledger::reconcile::News;
use ledger::{NodeName, Revision};

use super::client::Backend;
use super::{Client, Endpoints, wire};
use crate::feed::{self, Event};
use crate::kv::{Item, Op, Store, Txn};
use crate::{Embedded, Error, Fatal, key};

/// A silent watch looks the same as a frozen member, so a read checks on the member this often.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// Storage nodes are many, and nothing urgent waits on their watches. Their leases' renewals check on it too.
const STORAGE_PROBE_EVERY: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(50);

enum Update {
    /// All that is there, and a deletion of whatever has gone since the last update.
    Snapshot(Vec<Event>),
    Events(Vec<Event>),
    Broken,
}

impl Client {
    /// Starts a broker's feed. The first call brings a snapshot that ends in `Following(true)`.
    pub fn watch(&self, mut deliver: impl FnMut(Vec<Change>) + Send + 'static) {
        self.follow(key::LIVE.into(), PROBE_EVERY, move |update| {
            deliver(match update {
                Update::Snapshot(events) => [feed::changes(&events)?, vec![Change::Following(true)]].concat(),
                Update::Events(events) => feed::changes(&events)?,
                Update::Broken => vec![Change::Following(false)],
            });
            Ok(())
        });
    }

    /// Starts a storage node's feed: every storage node, and of the closed generations only its own.
    pub fn watch_seats(&self, node: NodeName, deliver: impl Fn(Vec<News>) + Clone + Send + 'static) {
        for prefix in [key::NODES.into(), key::seats_of(&node)] {
            let (node, deliver, of_nodes) = (node.clone(), deliver.clone(), prefix == key::NODES);
            self.follow(prefix, STORAGE_PROBE_EVERY, move |update| {
                let (mut news, following) = match update {
                    Update::Snapshot(events) => (feed::news(&node, &events)?, Some(true)),
                    Update::Events(events) => (feed::news(&node, &events)?, None),
                    Update::Broken => (Vec::new(), Some(false)),
                };
                news.extend(following.filter(|_| of_nodes).map(News::Following));
                deliver(news);
                Ok(())
            });
        }
    }

    fn follow(
        &self,
        prefix: String,
        probe_every: Duration,
        deliver: impl FnMut(Update) -> Result<(), Fatal> + Send + 'static,
    ) {
        let follower = Follower {
            client: self.clone(),
            prefix,
            probe_every,
            deliver,
            keys: BTreeSet::new(),
            following: false,
        };
        tokio::spawn(follower.run());
    }

    async fn probe(&self, every: Duration) -> Error {
        loop {
            tokio::time::sleep(every).await;
            if let Err(error) = self.transact(Txn::default()).await {
                return error;
            }
        }
    }
}

struct Follower<F> {
    client: Client,
    prefix: String,
    probe_every: Duration,
    deliver: F,
    keys: BTreeSet<String>,
    following: bool,
}

impl<F: FnMut(Update) -> Result<(), Fatal>> Follower<F> {
    async fn run(mut self) {
        loop {
            let Err(error) = self.follow().await;
            if std::mem::take(&mut self.following) {
                tracing::info!(%error, "the watch on {} broke", self.prefix);
                let _ = (self.deliver)(Update::Broken);
            } else {
                tokio::time::sleep(RETRY).await;
            }
            if let Error::Fatal(_) = error {
                return self.client.report(&error);
            }
        }
    }

    async fn follow(&mut self) -> Result<Infallible, Error> {
        let client = self.client.clone();
        match &client.shared.backend {
            Backend::Etcd(endpoints) => self.follow_etcd(&client, endpoints).await,
            Backend::Embedded(store) => self.follow_embedded(store).await,
        }
    }

    async fn follow_embedded(&mut self, store: &Embedded) -> Result<Infallible, Error> {
        let (items, mut commits) = store.watch(&self.prefix)?;
        self.start_from(items)?;
        loop {
            let commit = commits.recv().await.map_err(|error| Error::Unknown(error.to_string()))?;
            let watched = commit.iter().filter(|event| event.key().starts_with(&self.prefix));
            self.pass_on(watched.cloned().collect())?;
        }
    }

    async fn follow_etcd(&mut self, client: &Client, endpoints: &Endpoints) -> Result<Infallible, Error> {
        let mut snapshot = client.transact(Txn::of([Op::List(self.prefix.clone())])).await?;
        let turn = endpoints.turn();
        let stream = endpoints.watch(self.prefix.clone(), snapshot.revision).await?;
        self.start_from(snapshot.reads.swap_remove(0))?;

        let probe = client.probe(self.probe_every);
        let error = tokio::select! {
            Err(error) = self.relay(stream) => error,
            error = probe => error,
            () = endpoints.given_up(turn) => Error::Unknown("its member has stopped answering".into()),
        };
        endpoints.give_up(turn);
        Err(error)
    }

    async fn relay(&mut self, mut stream: WatchStream) -> Result<Infallible, Error> {
        loop {
            let response = stream.message().await.map_err(|error| Error::Unknown(error.to_string()))?;
            let response = response.filter(|response| !response.canceled());
            let response = response.ok_or_else(|| Error::Unknown("etcd ended the watch".into()))?;
            self.pass_on(response.events().iter().filter_map(event).collect())?;
        }
    }

    fn start_from(&mut self, items: Vec<Item>) -> Result<(), Fatal> {
        let before = std::mem::replace(&mut self.keys, items.iter().map(|item| item.key.clone()).collect());
        let gone = before.difference(&self.keys).cloned().map(Event::Deleted);
        (self.deliver)(Update::Snapshot(gone.chain(items.into_iter().map(Event::Put)).collect()))?;
        self.following = true;
        Ok(())
    }

    fn pass_on(&mut self, events: Vec<Event>) -> Result<(), Fatal> {
        for event in &events {
            match event {
                Event::Put(item) => self.keys.insert(item.key.clone()),
                Event::Deleted(key) => self.keys.remove(key),
            };
        }
        if events.is_empty() { Ok(()) } else { (self.deliver)(Update::Events(events)) }
    }
}

impl Endpoints {
    async fn watch(&self, prefix: String, after: Revision) -> Result<WatchStream, Error> {
        let options = WatchOptions::new().with_prefix().with_start_revision(after.0 as i64 + 1);
        let open = |member: etcd_client::Client| async move {
            member.watch_client().max_decoding_message_size(usize::MAX).watch(prefix, Some(options)).await
        };
        self.call(open).await
    }
}

fn event(event: &etcd_client::Event) -> Option<Event> {
    let item = wire::item(event.kv()?.clone());
    Some(match event.event_type() {
        EventType::Put => Event::Put(item),
        EventType::Delete => Event::Deleted(item.key),
    })
}
