//! One policy, and how it is read and changed.

use std::sync::atomic::{AtomicBool, Ordering};

use ledger::ClusterSettings;
use metadata::catalogue::settings::{self, Expect};
use records::{LimitKinds, Settings};
use serde_json::Value;

use crate::api::{Api, DONE, Done, Reading, if_set};
use crate::failure::Failure;
use crate::path::Names;
use crate::retention;

/// A policy that Ledgerline acts on.
pub struct Policy {
    /// Its name in Pulsar's `Policies`.
    pub field: &'static str,
    /// The last part of its route, unless it has none or needs routes of its own.
    pub path: Option<&'static str>,
    /// `null` if it is not set.
    pub get: fn(&Settings) -> Value,
    /// `null` unsets it. A body is read with [`from_json`](crate::input::from_json).
    pub set: fn(&Value, &mut Settings, ClusterSettings) -> Result<(), Failure>,
}

impl Policy {
    pub async fn read(&self, api: Api, names: Names) -> Reading {
        Ok(if_set((self.get)(&in_force(&api, &names).await?)))
    }

    pub async fn write(&self, api: Api, names: Names, value: Value) -> Done {
        let cluster = api.store.settings();
        change(&api, &names, |settings| (self.set)(&value, settings, cluster)).await
    }
}

/// A namespace's settings. It fails while older limits may still act.
pub async fn in_force(api: &Api, names: &Names) -> Result<Settings, Failure> {
    let settings = settings::read(&api.store, names.namespace()).await?;
    retention::await_in_force(api, names.namespace()).await.and(Ok(settings))
}

/// Changes the settings of a namespace that exists.
pub async fn change(api: &Api, names: &Names, edit: impl Fn(&mut Settings) -> Result<(), Failure>) -> Done {
    let changes_caps = AtomicBool::new(false);
    let watched = |settings: &mut Settings| {
        let before = settings.retention.caps;
        edit(settings).inspect(|()| changes_caps.store(settings.retention.caps != before, Ordering::Relaxed))
    };
    let after = settings::change(&api.store, names.namespace(), Expect::Existing, watched).await?;
    if changes_caps.into_inner()
        || after.untouched_by(&edit) != LimitKinds::ALL
        || after.is_deduplication_ended_by(&edit)
    {
        retention::await_change(api, names).await?;
    }
    if after.is_deduplication_begun_by(&edit) {
        retention::await_owners(api, names).await?;
    }
    DONE
}

/// What was accepted under this name, and is kept only to be read back.
pub fn noted(settings: &Settings, name: &str) -> Option<Value> {
    serde_json::from_str(settings.notes.get(name)?).ok()
}

/// Sets or removes what [`noted`] reads.
pub fn note(settings: &mut Settings, name: &str, value: Option<Value>) {
    match value {
        Some(value) => settings.notes.insert(name.into(), value.to_string()),
        None => settings.notes.remove(name),
    };
}
