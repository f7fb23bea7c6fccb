//! The versions of the formats that a cluster's nodes share.
//!
//! A broker keeps nothing on disk, so without this record one of the wrong build would join, say that it is
//! ready, and find out only when it was given a shard. With it, such a node does not start, and a rolling
//! upgrade stops at its first node. A release that knows two versions of a format will write the one in force.

use std::collections::BTreeMap;

use formats::{Level, METADATA, Unreadable};
use serde::{Deserialize, Serialize};

use crate::kv::{Op, Store};
use crate::{Error, Fatal, key};

/// Each shared format's version, by its name. It is written when the cluster is created, and last in an upgrade.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FormatsInForce(BTreeMap<String, u8>);

impl FormatsInForce {
    pub fn of_this_build() -> Self {
        Self(formats::SHARED.iter().map(|format| (format.name.to_owned(), format.version)).collect())
    }

    fn check(&self) -> Result<(), Unreadable> {
        for (name, &version) in &self.0 {
            let known = formats::SHARED.iter().find(|format| format.name == name);
            known
                .ok_or_else(|| METADATA.undecodable(format!("it uses a format called {name}")))?
                .check(version)?;
        }
        Ok(())
    }
}

/// Puts this build's versions in force.
pub fn raise() -> Op {
    Op::put(key::FORMATS.into(), &FormatsInForce::of_this_build())
}

/// The cluster's level. It may be raised at any moment, and never falls.
pub async fn level(store: &impl Store) -> Result<Level, Error> {
    Ok(store.get(key::LEVEL.into()).await?.map_or(Level::ONE, |level| level.value))
}

/// Fails unless this build can work with the cluster's other nodes, and with what they have written.
pub async fn check(store: &impl Store) -> Result<(), Error> {
    let outcome = match store.get::<FormatsInForce>(key::FORMATS.into()).await? {
        Some(in_force) => in_force.value.check(),
        None => Err(METADATA.undecodable(format!("it has no record {}", key::FORMATS))),
    };
    Ok(outcome.map_err(Fatal::OtherFormats)?)
}
