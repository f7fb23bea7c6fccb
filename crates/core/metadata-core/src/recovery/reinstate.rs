//! How the catalogue keeps one history, although the store may be restored.
//!
//! While a roll call is under way, nobody [reads or changes](crate::freeze) the catalogue, and no node copies it. Before a
//! node signs, it compares its copy with the store's catalogue, and if its own is newer, it *reinstates* that, whole. A
//! confirmed change is on as many disks as a message, so some signer has it. The store therefore has it once the roll
//! call is over, and a copy that turns up later has nothing more that was confirmed, unless its node was
//! [skipped](crate::latecomer). See journal/one-catalogue.md.

use std::collections::BTreeSet;

use ledger::catalogue_copy::{Catalogue, Version, Write};
use ledger::{NodeName, Revision, RollCallId};
use probe::Bug;

use crate::kv::{Op, Store, Txn};
use crate::origin::{Origin, being_written_by};
use crate::rebuild::Filling;
use crate::roll_call::{self, Reading};
use crate::{Error, cluster, copy, key, level, starts};

/// A node's copy.
#[derive(Clone, Copy)]
pub struct Held<'a> {
    pub node: &'a NodeName,
    /// The roll call under which it was made.
    pub roll_call: RollCallId,
    pub records: &'a Catalogue,
    /// The store is known never to have had the copy's [last change](last_change), whatever its revisions say. A
    /// request that was held up can apply in a restored store before the roll call begins.
    pub is_contradicted: bool,
}

/// The newest write of the catalogue. No deletion comes without one, so its revision says how recent all of it is.
pub fn last_change(records: &Catalogue) -> Option<(&String, &Write)> {
    let written = records.iter().filter(|(key, write)| copy::is_kept(key) && write.value.is_some());
    written.max_by_key(|(_, write)| write.revision)
}

/// How recent a catalogue is. The level does not count, since a restored store gets that back before any comparison.
pub(crate) fn changed_at(records: &Catalogue) -> Revision {
    let counts = |key: &str| copy::is_kept(key) && !level::is_its_key(key);
    let written = records.iter().filter(|(key, write)| counts(key) && write.value.is_some());
    written.map(|(_, write)| write.revision).max().unwrap_or(Revision::ABSENT)
}

/// Sees to it that the store's catalogue is no older than this copy, if the roll call `call` is still under way. The
/// node may sign that one once this has succeeded. Returns whether the copy was reinstated.
pub async fn meet(store: &impl Store, call: RollCallId, held: Held<'_>, random: u32) -> Result<bool, Error> {
    let reading = Reading::vouched(store).await?;
    if reading.roll.call.id != call {
        return Err(overtaken());
    }
    if reading.roll.call.is_over {
        return Ok(false);
    }
    // What is changed after this roll call must count as newer than any copy.
    if held.roll_call >= call {
        reading.begin_after(store, held.roll_call, random).await?;
        return Err(overtaken());
    }
    meet_what_is_final(store, held.records).await?;
    let origin = reading.origin();
    if let Some(writer) = origin.writer.as_ref().filter(|&writer| writer != held.node) {
        let present = &reading.roll.present;
        if present.contains(writer) || !present.contains(held.node) {
            return Err(being_written_by(writer));
        }
    }
    let is_untouched = held.roll_call == origin.used_under && origin.changed_at.is_none();
    if held.roll_call < origin.used_under
        || (is_untouched && has_last_change(store, held.records).await?)
        || probe::planted(Bug::CopyRestoredStore)
    {
        return Ok(false);
    }
    let found = copy::read_whole(store).await?;
    let ours = Version { roll_call: held.roll_call, revision: changed_at(held.records) };
    let theirs =
        Version { roll_call: origin.used_under, revision: origin.changed_at.unwrap_or(changed_at(&found)) };
    let is_newer = ours > theirs
        || (ours == theirs && origin.writer.is_some())
        || (is_untouched && (ours == theirs || held.is_contradicted));
    if is_newer {
        replace(store, &reading, held, &found, [ours.min(theirs), ours]).await?;
    }
    Ok(is_newer)
}

/// Gives the store what a copy knows of the steps that are never taken back. They need no order among the copies.
pub(crate) async fn meet_what_is_final(store: &impl Store, records: &Catalogue) -> Result<(), Error> {
    level::catch_up(store, level::of_copy(records)?).await?;
    cluster::reinstate_forgettings(store, records).await
}

/// After an ordinary cold start, this one read settles it.
async fn has_last_change(store: &impl Store, records: &Catalogue) -> Result<bool, Error> {
    let Some((key, write)) = last_change(records) else { return Ok(true) };
    let found = store.transact(Txn::of([Op::Get(key.clone())])).await?.reads.swap_remove(0).pop();
    Ok(found.and_then(|item| copy::write_of(item).ok()).is_some_and(|(_, found)| found == *write))
}

/// If this is interrupted, any node whose copy has reached `least` may do it again.
async fn replace(
    store: &impl Store,
    reading: &Reading,
    held: Held<'_>,
    found: &Catalogue,
    [least, ours]: [Version; 2],
) -> Result<(), Error> {
    let origin = |version: Version, writer| {
        let (during, changed_at) = (reading.roll.call.id, Some(version.revision));
        Op::put(
            key::CATALOGUE_ORIGIN.into(),
            &Origin { during, used_under: version.roll_call, changed_at, writer },
        )
    };
    // Returns the guards under which the claim stands. A restored store uses its revisions again, but not its roll calls.
    let claim = async |mut guards: Txn| {
        guards.then = [&roll_call::reads()[..], &[origin(least, Some(held.node.clone()))]].concat();
        let claimed = store.transact(guards.holding(key::ROLL_CALL.into(), &reading.roll.call)).await?;
        if !claimed.guards_held {
            return Err(overtaken());
        }
        let guards = Txn::default().guarded(key::CATALOGUE_ORIGIN.into(), claimed.revision);
        Ok(guards.holding(key::ROLL_CALL.into(), &roll_call::latest(&claimed)?))
    };
    let guards = claim(reading.guarded([])).await?;
    let writes = differences(found, held.records);
    let mut last = vec![origin(ours, None)];
    if !writes.is_empty() || reading.origin().writer.is_some() {
        last.extend([key::GRANTS_CHANGED, key::CATALOGUE_TOUCHED].map(|key| Op::put(key.into(), &())));
        // Some of these limits may have been suspended, and an operator may yet skip the nodes that know of newer ones.
        last.extend(starts::restored(None));
    }
    Filling::under(store, guards.clone(), overtaken).write(writes).await?;
    // A node whose drain has ended may be switched off at any time, and must not come back into service.
    cluster::reinstate_drains(store, &copy::storage_nodes(held.records)?).await?;
    // If the store has been restored again meanwhile, it may have the first claim and lack some of those writes.
    Filling::under(store, claim(guards).await?, overtaken).write([last]).await
}

/// The writes that turn one catalogue into another. A retention stays together with its checksum.
fn differences(found: &Catalogue, wanted: &Catalogue) -> Vec<Vec<Op>> {
    let value = |records: &Catalogue, key: &str| records.get(key)?.value.clone();
    let mut keys = BTreeSet::new();
    for key in found.keys().chain(wanted.keys()) {
        let is_left = value(wanted, key).is_none() && probe::planted(Bug::ReinstateWithoutDeletions);
        // The level never falls, whichever copy is newer.
        if copy::is_kept(key)
            && !level::is_its_key(key)
            && value(found, key) != value(wanted, key)
            && !is_left
        {
            keys.insert(key.strip_prefix(key::RETENTION_CHECKSUMS).map_or(key.clone(), key::retention));
        }
    }
    let write = |key: String| match value(wanted, &key) {
        Some(value) => Op::Put { key, value: value.into(), lease: None },
        None => Op::Delete(key),
    };
    let mut groups = Vec::new();
    for key in keys {
        let checksum = key.starts_with(key::RETENTION).then(|| key::checksum(&key));
        groups.push([key].into_iter().chain(checksum).map(write).collect());
    }
    groups
}

fn overtaken() -> Error {
    Error::Unknown("the roll call has moved on".into())
}
