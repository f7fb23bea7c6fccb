//! Choosing among the nodes' copies of the catalogue, and merging two if the nodes have run with a restored store.

use std::collections::BTreeSet;

use ledger::catalogue_copy::{Catalogue, Summary};
use ledger::rebuild::{Edition, Finding, Overview, Survey};
use ledger::{Revision, RollCallId};

use super::surveyor::{Failure, Surveyor, wrong_answer};
use crate::{copy, key};

/// If the catalogue is [made of two copies](merge), also returns what that has undone.
pub async fn newest(
    surveyor: &impl Surveyor,
    overviews: &[Overview],
) -> Result<(Catalogue, Option<Vec<String>>), Failure> {
    let fetch = async |node: usize, edition| match surveyor
        .ask(vec![(node, Survey::Catalogue(edition))])
        .await?
        .pop()
    {
        Some(Finding::Catalogue(catalogue)) => Ok(catalogue),
        _ => Err(wrong_answer(&overviews[node])),
    };
    let set_aside = furthest(overviews, |edition, _| edition == Edition::SetAside);
    let current = furthest(overviews, |edition, _| edition == Edition::Current);
    let (node, edition, _) = current.or(set_aside).ok_or(Failure::NoCatalogue)?;
    let current = fetch(node, edition).await?;
    let Some((witness, _, summary @ Summary { version: Some(version), restored_at: Some(restored_at), .. })) =
        set_aside
    else {
        return Ok((current, None));
    };
    if copy::is_superseded(summary, &current)? {
        return Ok((current, None));
    }
    // A node that never met the restored store may have more of the same history.
    let (node, edition, _) =
        furthest(overviews, |_, roll_call| roll_call == version.roll_call).expect("one has been set aside");
    let (before, restored) = (fetch(node, edition).await?, fetch(witness, Edition::AsRestored).await?);
    let (merged, undone) = merge(&before, &restored, &current, restored_at);
    Ok((merged, Some(undone)))
}

fn furthest(
    overviews: &[Overview],
    is_wanted: impl Fn(Edition, RollCallId) -> bool,
) -> Option<(usize, Edition, Summary)> {
    let copies_of = |(node, has): (usize, &Overview)| {
        [(node, Edition::Current, has.catalogue), (node, Edition::SetAside, has.set_aside)]
    };
    let copies = overviews.iter().enumerate().flat_map(copies_of);
    let wanted = copies.filter(|(_, edition, copy)| {
        copy.version.is_some_and(|version| is_wanted(*edition, version.roll_call))
    });
    wanted.max_by_key(|(.., copy)| copy.version)
}

/// Gives the catalogue from `after` a restore each record in which the `restored` store differed from the one `before`.
/// Also names those of them that were changed after the restore too. Such a change was made to an outdated record, and is
/// undone. So a topic keeps the partitions and the schemas under which its messages were stored, although a returning
/// client may have made it afresh.
fn merge(
    before: &Catalogue,
    restored: &Catalogue,
    after: &Catalogue,
    restored_at: Revision,
) -> (Catalogue, Vec<String>) {
    let value = |copy: &Catalogue, key: &str| copy.get(key)?.value.clone();
    let is_later =
        |copy: &Catalogue, key: &str| copy.get(key).is_some_and(|write| write.revision >= restored_at);
    // The node may have met the restored store only after some records were added to it.
    let was_lost = |key: &str| {
        value(before, key) != value(restored, key)
            && (value(before, key).is_some() || !is_later(restored, key))
    };
    let (mut merged, mut undone) = (Catalogue::new(), Vec::new());
    for key in BTreeSet::from_iter(before.keys().chain(after.keys())) {
        let goes_back = match key.strip_prefix(key::PARTITIONED) {
            Some(path) => was_lost(&key::topic(path)),
            None if copy::is_catalogue(key) => was_lost(key),
            None => !is_later(after, key),
        };
        let is_bookkeeping = !copy::is_catalogue(key)
            || [key::USAGE, key::RETENTION_CHECKSUMS].iter().any(|kind| key.starts_with(kind));
        let has_changed = is_later(after, key) || value(after, key) != value(restored, key);
        if goes_back && has_changed && !is_bookkeeping && value(after, key) != value(before, key) {
            undone.push(key[key::ROOT.len()..].to_owned());
        }
        let source = if goes_back { before } else { after };
        merged.extend(source.get(key).map(|write| (key.clone(), write.clone())));
    }
    (merged, undone)
}
