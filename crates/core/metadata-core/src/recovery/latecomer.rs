//! What becomes of the changes that only a skipped node knew.
//!
//! A roll call that an operator ends early may leave the store with an older catalogue than some absent node has. By the time
//! that node returns, the store's has been in use, so it cannot be [replaced](crate::reinstate). But the catalogue falls into
//! *parts* that do not depend on each other, and each of those can still have one history. A part comes back whole if
//! nobody has changed it since the skip. Nothing is taken away, since messages may have come to rely on it.
//! [Rights](crate::late_rights) have a rule of their own.

use std::collections::{BTreeMap, BTreeSet};

use ledger::catalogue_copy::{Catalogue, Version, Write};
use ledger::{Revision, RollCallId, Versioned};
use records::{Policies, namespace_of};

use crate::encoding::encode;
use crate::kv::{Op, Store, Txn};
use crate::late_rights::LateCopy;
use crate::origin::Origin;
use crate::rebuild::batches;
use crate::reinstate::{self, changed_at};
use crate::{Error, copy, key, starts};

/// The keys in which a late copy was ahead of the store.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Returned {
    /// They are as in the copy again.
    pub restored: Vec<String>,
    /// They stay as they are in the store.
    pub overruled: Vec<String>,
}

/// In the order in which they come back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Part<'a> {
    Tenant(&'a str),
    /// Its policies and limits. Its topics' limits may be exemptions from those.
    Namespace(&'a str),
    Rights(&'a str),
    /// A namespace's topics with their schemas and feeds, which are counted together.
    Topics(&'a str),
}

/// Whether any roll call has ended early. If not, no node need read its copy.
pub async fn is_expected(store: &impl Store) -> Result<bool, Error> {
    Ok(!store.list(key::SKIPPED.into()).await?.is_empty())
}

/// Call it after a deletion that found nothing. It may have been meant for what only a skipped node knows.
pub async fn note_vain_deletion(store: &impl Store) -> Result<(), Error> {
    if is_expected(store).await? {
        store.transact(Txn::of([Op::put(key::CATALOGUE_TOUCHED.into(), &())])).await?;
    }
    Ok(())
}

/// Gives the store what it lacks of a copy that was made under `roll_call`, if a skip has passed that copy over. It can be
/// interrupted, and made again.
pub async fn hand_in(store: &impl Store, roll_call: RollCallId, ours: &Catalogue) -> Result<Returned, Error> {
    reinstate::meet_what_is_final(store, ours).await?;
    let mut returned = Returned::default();
    let version = Version { roll_call, revision: changed_at(ours) };
    let Some(skip) = skip_over(store, version).await? else {
        return Ok(returned);
    };
    let theirs = copy::read_whole(store).await?;
    let mut narrowed = ours.clone();
    returned.overruled = keep_mqtt_levels(&mut narrowed, &theirs);
    let ours = &narrowed;
    let histories = Histories { ours, theirs: &theirs, skipped_at: skip.revision };
    let may_meet_namesakes = histories.is_written(key::CATALOGUE_TOUCHED);
    let rights = LateCopy { records: ours, version, skip: &skip, may_meet_namesakes };
    rights.announce(store).await?;
    let mut missing_namespaces = BTreeSet::new();
    for (part, keys) in histories.differences() {
        let has_home = match part {
            Part::Tenant(_) | Part::Namespace(_) => true,
            Part::Rights(namespace) | Part::Topics(namespace) => !missing_namespaces.contains(namespace),
        };
        if let Part::Rights(namespace) = part {
            let is_restored = has_home && rights.hand_in(store, namespace).await?;
            let list = if is_restored { &mut returned.restored } else { &mut returned.overruled };
            list.push(key::grants(namespace));
            continue;
        }
        let is_settled =
            matches!(part, Part::Namespace(name) if histories.is_written(&key::policies_set(name)));
        if has_home && !is_settled && keys.iter().all(|key| histories.may_restore(key)) {
            histories.restore(store, part, &keys).await?;
            returned.restored.extend(keys.into_iter().cloned());
            continue;
        }
        if let Part::Namespace(namespace) = part
            && keys.iter().any(|key| key.starts_with(key::NAMESPACES) && !theirs.contains_key(*key))
        {
            missing_namespaces.insert(namespace);
        }
        let lost = keys.into_iter().filter(|key| value(ours, key).is_some() || !histories.is_changed(key));
        let lost: Vec<_> = lost.cloned().collect();
        // A limit may have been lifted.
        if matches!(part, Part::Namespace(_)) && !lost.is_empty() && !histories.is_written(key::RESTORED) {
            store.transact(Txn::of(starts::restored(None))).await?;
        }
        returned.overruled.extend(lost);
    }
    Ok(returned)
}

/// The first skip after this copy was made, if the store's catalogue was then older.
async fn skip_over(store: &impl Store, copy: Version) -> Result<Option<Versioned<Origin>>, Error> {
    let skips = store.list(key::SKIPPED.into()).await?;
    let skips = skips.iter().map(|item| item.versioned()).collect::<Result<Vec<Versioned<Origin>>, _>>()?;
    let passed_over =
        skips.into_iter().filter(|skip| copy.roll_call < skip.value.during && skip.value.version() < copy);
    Ok(passed_over.min_by_key(|skip| skip.revision))
}

/// Gives the copy's namespaces the store's MQTT levels, and returns the keys in which they differed. A change of those would
/// end the sessions that devices have begun since, with their messages.
fn keep_mqtt_levels(ours: &mut Catalogue, theirs: &Catalogue) -> Vec<String> {
    let mut kept = Vec::new();
    for item in Vec::from_iter(copy::items(ours, key::NAMESPACES)) {
        let (Ok(copied), Ok(stored)) =
            (item.decode::<Policies>(), copy::record::<Policies>(theirs, &item.key))
        else {
            continue;
        };
        let topics = format!("{}{}/", key::TOPICS, &item.key[key::NAMESPACES.len()..]);
        let mqtt_levels = stored.unwrap_or_default().mqtt_levels;
        if copied.mqtt_levels != mqtt_levels && copy::items(theirs, &topics).next().is_some() {
            let value = Some(encode(&item.key, &Policies { mqtt_levels, ..copied }).into());
            ours.insert(item.key.clone(), Write { revision: item.revision, value });
            kept.push(item.key);
        }
    }
    kept
}

/// The copy's, and the store's.
struct Histories<'a> {
    ours: &'a Catalogue,
    theirs: &'a Catalogue,
    skipped_at: Revision,
}

impl<'a> Histories<'a> {
    fn differences(&self) -> BTreeMap<Part<'a>, Vec<&'a String>> {
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for key in BTreeSet::from_iter(self.ours.keys().chain(self.theirs.keys())) {
            if let Some(part) = part_of(key).filter(|_| value(self.ours, key) != value(self.theirs, key)) {
                parts.entry(part).or_default().push(key);
            }
        }
        parts
    }

    fn revision(&self, key: &str) -> Revision {
        self.theirs.get(key).map_or(Revision::ABSENT, |write| write.revision)
    }

    fn is_written(&self, key: &str) -> bool {
        self.revision(key) > self.skipped_at
    }

    /// After any deletion, a record that is absent may be the one.
    fn is_changed(&self, key: &str) -> bool {
        self.is_written(if self.theirs.contains_key(key) { key } else { key::CATALOGUE_TOUCHED })
    }

    fn may_restore(&self, key: &str) -> bool {
        let is_harmless = match (value(self.ours, key), value(self.theirs, key)) {
            _ if [key::DELETIONS, key::GROWTHS, key::GROWING]
                .iter()
                .any(|prefix| key.starts_with(prefix)) =>
            {
                false
            }
            (None, _) => key.starts_with(key::UNCONFIRMED),
            (Some(_), Some(_)) if key.starts_with(key::TOPICS) => {
                let [ours, theirs] =
                    [self.ours, self.theirs].map(|it| copy::record::<u32>(it, key).ok().flatten());
                Some(0) < theirs && theirs < ours
            }
            (Some(_), Some(_)) => !key.starts_with(key::SCHEMAS),
            (Some(_), None) => true,
        };
        is_harmless && !self.is_changed(key)
    }

    async fn restore(&self, store: &impl Store, part: Part<'_>, keys: &[&String]) -> Result<(), Error> {
        // Brokers must never see a limit without its checksum, or a schema's number without the schema.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for &key in keys {
            let limit = key.strip_prefix(key::RETENTION_CHECKSUMS).map(key::retention);
            let write = match value(self.ours, key) {
                Some(value) => Op::Put { key: key.clone(), value: value.into(), lease: None },
                None => Op::Delete(key.clone()),
            };
            groups
                .entry((!key.starts_with(key::SCHEMAS), limit.unwrap_or(key.clone())))
                .or_default()
                .push(write);
        }
        for mut txn in batches(groups.into_values()) {
            txn.guards = txn.written_keys().map(|key| (key.to_owned(), self.revision(key))).collect();
            match part {
                Part::Tenant(_) | Part::Rights(_) => txn.then.push(Op::put(key::GRANTS_CHANGED.into(), &())),
                Part::Namespace(_) => txn.then.extend(starts::restored(None)),
                Part::Topics(_) => {}
            }
            if !store.transact(txn).await?.guards_held {
                return Err(Error::Unknown("the catalogue has changed meanwhile".into()));
            }
        }
        Ok(())
    }
}

fn value<'a>(catalogue: &'a Catalogue, key: &str) -> Option<&'a [u8]> {
    catalogue.get(key)?.value.as_deref()
}

/// `None` for a key that holds nothing of a user's.
fn part_of(key: &str) -> Option<Part<'_>> {
    let prefix = *key::CATALOGUE.iter().find(|prefix| prefix.ends_with('/') && key.starts_with(**prefix))?;
    let name = &key[prefix.len()..];
    let mut namespace = name;
    while namespace.matches('/').count() > 1 {
        namespace = namespace_of(namespace);
    }
    match prefix {
        key::SKIPS => None,
        key::TENANTS => Some(Part::Tenant(name)),
        key::GRANTS => Some(Part::Rights(namespace)),
        key::NAMESPACES | key::RETENTION | key::RETENTION_CHECKSUMS | key::UNCONFIRMED => {
            Some(Part::Namespace(namespace))
        }
        _ => Some(Part::Topics(namespace)),
    }
}
