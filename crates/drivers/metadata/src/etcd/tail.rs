//! Following a prefix from a known revision, for a follower that keeps no copy of what is under it.

use std::convert::Infallible;

use ledger::Revision;

use super::client::Backend;
use super::{Client, Endpoints, watch};
use crate::Error;
use crate::embedded::Commits;
use crate::feed::Event;
use crate::kv::{Store, Txn};

/// A place in the store's history, from which the later writes can be read until they are compacted.
pub(crate) struct Tail {
    client: Client,
    position: Revision,
    /// An embedded store keeps no history, so its commits queue here from the start.
    commits: Option<Commits>,
}

impl Client {
    /// Follows etcd from an earlier revision.
    pub(super) fn tail_from(&self, position: Revision) -> Tail {
        Tail { client: self.clone(), position, commits: None }
    }

    /// Notes the store's present revision, to follow it from there.
    pub(crate) async fn tail(&self) -> Result<Tail, Error> {
        let (position, commits) = match &self.shared.backend {
            Backend::Etcd(_) => (self.transact(Txn::default()).await?.revision, None),
            Backend::Embedded(store) => {
                let (position, commits) = store.subscribe();
                (position, Some(commits))
            }
        };
        Ok(Tail { client: self.clone(), position, commits })
    }
}

impl Tail {
    pub fn position(&self) -> Revision {
        self.position
    }

    /// Delivers every later write under `prefix`, in order, each time with the revision that it has reached. A
    /// watch that breaks is resumed. It fails once the store has forgotten what comes next.
    pub async fn follow(
        mut self,
        prefix: &str,
        mut deliver: impl FnMut(Revision, Vec<Event>) -> Result<(), Error>,
    ) -> Result<Infallible, Error> {
        let Backend::Etcd(endpoints) = &self.client.shared.backend else {
            return relay_commits(self.commits.expect("an embedded store's tail has them"), prefix, deliver)
                .await;
        };
        loop {
            let attempt = endpoints.attempt();
            tokio::select! {
                outcome = relay(endpoints, prefix, &mut self.position, &mut deliver) => outcome?,
                fatal = self.client.probe(watch::PROBE_EVERY) => return Err(fatal.into()),
                () = endpoints.given_up(attempt) => {}
            }
            tokio::time::sleep(watch::RETRY).await;
            // This read shows that the store is still the one that we knew.
            while let Err(error) = self.client.transact(Txn::default()).await {
                if let Error::Fatal(_) = error {
                    return Err(error);
                }
                tokio::time::sleep(watch::RETRY).await;
            }
        }
    }
}

/// Returns when the watch breaks and can be resumed.
async fn relay(
    endpoints: &Endpoints,
    prefix: &str,
    position: &mut Revision,
    deliver: &mut impl FnMut(Revision, Vec<Event>) -> Result<(), Error>,
) -> Result<(), Error> {
    let Ok(mut stream) = endpoints.watch(prefix.to_owned(), *position).await else { return Ok(()) };
    while let Ok(Some(response)) = stream.message().await {
        if response.compact_revision() > 0 {
            return Err(Error::Unknown("what it missed has been compacted".into()));
        }
        if response.canceled() {
            break;
        }
        let (events, reached) = watch::news_in(&response, Some(*position));
        *position = reached.unwrap_or(*position);
        if !events.is_empty() {
            deliver(*position, events)?;
        }
    }
    Ok(())
}

async fn relay_commits(
    mut commits: Commits,
    prefix: &str,
    mut deliver: impl FnMut(Revision, Vec<Event>) -> Result<(), Error>,
) -> Result<Infallible, Error> {
    loop {
        let (revision, commit) = commits.recv().await.map_err(|error| Error::Unknown(error.to_string()))?;
        let events: Vec<_> = commit.iter().filter(|event| event.key().starts_with(prefix)).cloned().collect();
        if !events.is_empty() {
            deliver(revision, events)?;
        }
    }
}
