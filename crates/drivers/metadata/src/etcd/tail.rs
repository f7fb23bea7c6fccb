//! Following a prefix from a known revision, for a follower that keeps no copy of what is under it.
//!
//! It never follows from one history into another. So it ends at a cold start, after which the store may be a restored one.

use std::convert::Infallible;
use std::ops::RangeInclusive;

use ledger::catalogue_copy::Version;
use ledger::roll_call::RollCall;
use ledger::{Revision, RollCallId};

use super::client::Backend;
use super::{Client, Endpoints, watch};
use crate::embedded::Commits;
use crate::feed::Event;
use crate::{Error, key, roll_call};

/// A place in the store's history, from which the later writes can be read until they are compacted.
pub(crate) struct Tail {
    client: Client,
    roll_call: RollCallId,
    position: Revision,
    /// The last write that was delivered.
    last_write: Option<Event>,
    /// An embedded store keeps no history, so its commits queue here from the start.
    commits: Option<Commits>,
}

impl Client {
    /// Follows etcd from an earlier revision.
    pub(super) fn tail_from(&self, Version { roll_call, revision }: Version) -> Tail {
        Tail { client: self.clone(), roll_call, position: revision, last_write: None, commits: None }
    }

    /// Notes the store's present revision, to follow it from there.
    pub(crate) async fn tail(&self) -> Result<Tail, Error> {
        let mut tail = self.tail_from(roll_call::version(self).await?);
        if let Backend::Embedded(store) = &self.shared.backend {
            let (position, commits) = store.subscribe();
            tail.position = position;
            tail.commits = Some(commits);
        }
        Ok(tail)
    }
}

impl Tail {
    pub fn roll_call(&self) -> RollCallId {
        self.roll_call
    }

    pub fn position(&self) -> Revision {
        self.position
    }

    /// Delivers every later write under the `prefixes` and between them, in order, each time with the revision that it has reached. A
    /// watch that breaks is resumed. It fails once the store has forgotten what comes next.
    pub async fn follow(
        mut self,
        prefixes: RangeInclusive<&str>,
        mut deliver: impl FnMut(Revision, Vec<Event>) -> Result<(), Error>,
    ) -> Result<Infallible, Error> {
        let client = self.client.clone();
        let Backend::Etcd(endpoints) = &client.shared.backend else {
            return relay_commits(
                self.commits.expect("an embedded store's tail has them"),
                &prefixes,
                deliver,
            )
            .await;
        };
        loop {
            let attempt = endpoints.attempt();
            tokio::select! {
                outcome = self.relay(endpoints, &prefixes, &mut deliver) => outcome?,
                fatal = client.probe(watch::PROBE_EVERY) => return Err(fatal.into()),
                () = endpoints.given_up(attempt) => {}
            }
            tokio::time::sleep(watch::RETRY).await;
        }
    }

    /// The same, but it also fails at the start of another roll call, during which the catalogue may be replaced.
    pub async fn follow_within_roll_call(
        self,
        prefixes: RangeInclusive<&str>,
        mut deliver: impl FnMut(Revision, Vec<Event>) -> Result<(), Error>,
    ) -> Result<Infallible, Error> {
        assert!(prefixes.contains(&key::ROLL_CALL) || key::ROLL_CALL.starts_with(prefixes.end()));
        let roll_call = self.roll_call;
        let check = |revision, events: Vec<Event>| {
            for event in &events {
                if let Event::Put(item) = event
                    && item.key == key::ROLL_CALL
                    && item.decode::<RollCall>()?.id != roll_call
                {
                    return Err(restarted());
                }
            }
            deliver(revision, events)
        };
        self.follow(prefixes, check).await
    }

    /// Returns when the watch breaks and can be resumed.
    async fn relay(
        &mut self,
        endpoints: &Endpoints,
        prefixes: &RangeInclusive<&str>,
        deliver: &mut impl FnMut(Revision, Vec<Event>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Ok(mut stream) = endpoints.watch(prefixes, self.position).await else { return Ok(()) };
        // This comes second, or the store could be restored between the two.
        match self.is_same_history(endpoints).await {
            Ok(true) => {}
            Ok(false) => return Err(restarted()),
            Err(Error::Unknown(_)) => return Ok(()),
            Err(fatal) => return Err(fatal),
        }
        while let Ok(Some(response)) = stream.message().await {
            if response.compact_revision() > 0 {
                return Err(Error::Unknown("what it missed has been compacted".into()));
            }
            if response.canceled() {
                break;
            }
            let (events, reached) = watch::news_in(&response, Some(self.position));
            self.position = reached.unwrap_or(self.position);
            if let Some(last) = events.last() {
                self.last_write = Some(last.clone());
                deliver(self.position, events)?;
            }
        }
        Ok(())
    }

    async fn is_same_history(&self, endpoints: &Endpoints) -> Result<bool, Error> {
        let now = roll_call::version(&self.client).await?;
        if now.roll_call != self.roll_call || now.revision < self.position {
            return Ok(false);
        }
        // A store that is resumed from a snapshot of its memory has no cold start.
        let Some(write) = &self.last_write else { return Ok(true) };
        Ok(endpoints.read_as_of(write.key().to_owned(), self.position).await?.as_ref() == Some(write))
    }
}

fn restarted() -> Error {
    Error::Unknown("it has restarted, perhaps from a backup".into())
}

async fn relay_commits(
    mut commits: Commits,
    prefixes: &RangeInclusive<&str>,
    mut deliver: impl FnMut(Revision, Vec<Event>) -> Result<(), Error>,
) -> Result<Infallible, Error> {
    loop {
        let (revision, commit) = commits.recv().await.map_err(|error| Error::Unknown(error.to_string()))?;
        let is_watched = |key: &str| prefixes.contains(&key) || key.starts_with(prefixes.end());
        let events: Vec<_> = commit.iter().filter(|event| is_watched(event.key())).cloned().collect();
        if !events.is_empty() {
            deliver(revision, events)?;
        }
    }
}
