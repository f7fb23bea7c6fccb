//! Counting a namespace's watchers at this broker, and keeping the count in the store.
//!
//! Lanes do not say when a watcher opens or closes. But each watcher has one question waiting nearly all the
//! time, so a pattern has as many watchers as it has lately had questions at once.

use std::collections::BTreeMap;
use std::sync::Mutex;

use records::watchers::{CENSUS_BYTES_MAX, Census, PATTERN_OVERHEAD};
use smol_str::SmolStr;
use tokio::sync::Notify;

use super::by_namespace::lock;
use super::resources::Resources;
use crate::kv::{Lease, Op, Store, Txn};
use crate::{Error, key};

/// The questions of a namespace's watchers, by pattern.
#[derive(Default)]
pub struct Questions {
    by_pattern: Mutex<BTreeMap<SmolStr, Tally>>,
    /// Notified when there are more watchers than there were.
    pub grown: Notify,
}

#[derive(Default)]
struct Tally {
    waiting: u32,
    /// The most that have waited at once in this period, and in the one before.
    peak: u32,
    last_peak: u32,
}

/// A question that waits, until this is dropped.
pub struct Waiting<'a> {
    questions: &'a Questions,
    pattern: SmolStr,
}

impl Questions {
    pub fn enter(&self, pattern: SmolStr) -> Waiting<'_> {
        let mut by_pattern = lock(&self.by_pattern);
        let tally = by_pattern.entry(pattern.clone()).or_default();
        tally.waiting += 1;
        if tally.waiting > tally.peak.max(tally.last_peak) {
            self.grown.notify_one();
        }
        tally.peak = tally.peak.max(tally.waiting);
        Waiting { questions: self, pattern }
    }

    /// Forgets the peaks of the period before the one that ends now.
    pub fn end_period(&self) {
        lock(&self.by_pattern).retain(|_, tally| {
            tally.last_peak = tally.peak;
            tally.peak = tally.waiting;
            tally.last_peak > 0
        });
    }

    fn census(&self) -> Census {
        let mut bytes = 0;
        let by_pattern = lock(&self.by_pattern);
        let fitting = by_pattern.iter().take_while(|(pattern, _)| {
            bytes += pattern.len() + PATTERN_OVERHEAD;
            bytes <= CENSUS_BYTES_MAX
        });
        fitting.map(|(pattern, tally)| (pattern.to_string(), tally.peak.max(tally.last_peak))).collect()
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        lock(&self.questions.by_pattern).get_mut(&self.pattern).expect("kept while one waits").waiting -= 1;
    }
}

/// What the store has of this broker's census of one namespace.
#[derive(Default, PartialEq)]
pub enum Published {
    #[default]
    Nothing,
    Census(Census, Lease),
    /// The last write was not answered.
    Unknown,
}

impl Published {
    /// Brings the store up to date, if it is not.
    pub async fn update(
        &mut self,
        service: &Resources,
        namespace: &str,
        questions: &Questions,
    ) -> Result<(), Error> {
        let Some(broker) = service.broker.get() else { return Ok(()) };
        let key = format!("{}{}", key::watchers_of(namespace), broker.name());
        let census = questions.census();
        let (op, wanted) = if census.is_empty() {
            (Op::Delete(key), Self::Nothing)
        } else {
            let lease = broker.lease();
            (Op::put_leased(key, &census, Some(lease)), Self::Census(census, lease))
        };
        if *self != wanted {
            *self = Self::Unknown;
            service.client.transact(Txn::of([op])).await?;
            *self = wanted;
        }
        Ok(())
    }
}
