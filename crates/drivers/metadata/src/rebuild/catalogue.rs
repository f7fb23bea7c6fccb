//! Choosing among the nodes' copies of the catalogue, and merging two if the nodes have run with a restored store.

use ledger::RollCallId;
use ledger::catalogue_copy::{Catalogue, Summary};
use ledger::rebuild::{Edition, Finding, Overview, Survey};

use super::surveyor::{Failure, Surveyor, wrong_answer};
use crate::catalogue::restores::{Restore, merge};
use crate::copy;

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
    let Some((_, _, summary @ Summary { version: Some(version), restored_at: Some(restored_at), .. })) =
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
    let mut before = fetch(node, edition).await?;
    let earlier = overviews[node].set_aside;
    if let Some(at) = earlier.restored_at.filter(|_| edition == Edition::Current)
        && !copy::is_superseded(earlier, &before)?
    {
        let (first, restored) =
            (fetch(node, Edition::SetAside).await?, fetch(node, Edition::AsRestored).await?);
        (before, _) = merge(Restore { before: &first, restored: &restored, at }, &before)?;
    }
    // The node that met the restored store first has seen the fewest later changes in it.
    let mut sightings = Vec::new();
    for (node, overview) in overviews.iter().enumerate() {
        if overview.set_aside.version.is_some_and(|own| own.roll_call == version.roll_call)
            && overview.set_aside.restored_at == Some(restored_at)
        {
            sightings.push((overview.as_restored.version, node));
        }
    }
    let (_, witness) = sightings.into_iter().min().expect("one has been set aside");
    let restored = fetch(witness, Edition::AsRestored).await?;
    let (merged, undone) =
        merge(Restore { before: &before, restored: &restored, at: restored_at }, &current)?;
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
