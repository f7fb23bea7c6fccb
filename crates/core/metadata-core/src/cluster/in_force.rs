//! The versions of the formats that a cluster's nodes share.
//!
//! A broker keeps nothing on disk, so without this record one of the wrong build would join, say that it is
//! ready, and find out only when it was given a shard. With it, such a node does not start, and a rolling
//! upgrade stops at its first node. Above the first [level](crate::level) the record names the floor too. Release 0.1.0 refuses a
//! name that it does not know, so this bars it as well.

use std::collections::BTreeMap;

use formats::{Level, METADATA, Unreadable};
use serde::{Deserialize, Serialize};

use crate::kv::{Op, Store};
use crate::{Error, Fatal, key};

const FLOOR: &str = "upgrade-level";

/// Each shared format's version, by its name. It is written when the cluster is created, and last in an upgrade.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FormatsInForce(BTreeMap<String, u8>);

impl FormatsInForce {
    fn at(floor: Level) -> Self {
        let versions = formats::SHARED.iter().map(|format| (format.name.to_owned(), format.version));
        let floor = (floor > Level::ONE).then(|| (FLOOR.to_owned(), floor.number() as u8));
        Self(versions.chain(floor).collect())
    }

    fn check(&self) -> Result<(), Unreadable> {
        if let Some(&floor) = self.0.get(FLOOR).filter(|&&floor| u32::from(floor) > Level::NEWEST.number()) {
            return Err(Unreadable::Level(floor.into()));
        }
        for (name, &version) in self.0.iter().filter(|(name, _)| *name != FLOOR) {
            let known = formats::SHARED.iter().find(|format| format.name == name);
            known
                .ok_or_else(|| METADATA.undecodable(format!("it uses a format called {name}")))?
                .check(version)?;
        }
        Ok(())
    }
}

/// Puts this build's versions in force, for the builds that know the level `floor`.
pub fn record(floor: Level) -> Op {
    Op::put(key::FORMATS.into(), &FormatsInForce::at(floor))
}

/// The cluster's level. It may be raised at any moment, and never falls.
pub async fn level(store: &impl Store) -> Result<Level, Error> {
    Ok(store.get(key::LEVEL.into()).await?.map_or(Level::ONE, |level| level.value))
}

/// Whether no node can be of the first level any more. Unlike the [`level`], this can be asked during a roll call.
pub(crate) async fn bars_first_level(store: &impl Store) -> Result<bool, Error> {
    let in_force = store.get::<FormatsInForce>(key::FORMATS.into()).await?;
    Ok(in_force.is_some_and(|in_force| in_force.value.0.contains_key(FLOOR)))
}

/// Fails unless this build can work with the cluster's other nodes, and with what they have written.
pub async fn check(store: &impl Store) -> Result<(), Error> {
    let outcome = match store.get::<FormatsInForce>(key::FORMATS.into()).await? {
        Some(in_force) => in_force.value.check(),
        None => Err(METADATA.undecodable(format!("it has no record {}", key::FORMATS))),
    };
    Ok(outcome.map_err(Fatal::OtherFormats)?)
}
