//! Adding the versions that a topic had of its own to those of its feed, whether or not they are compatible.

use records::versions::Summary;
use records::{Layout, SchemaVersion, namespace_of};

use super::Index;
use crate::catalogue::{CatalogueStore, Failure};

/// The number for a version that has been retired. No feed has it.
const RETIRED: u32 = u32::MAX;

/// Remembers the histories that it has seen. A fleet's topics have only a few between them.
#[derive(Default)]
pub struct Adoption(Vec<(Vec<Option<Summary>>, Vec<u32>)>);

impl Adoption {
    /// The [`translation`] of a topic whose own versions are these.
    pub async fn translation(
        &mut self,
        store: &impl CatalogueStore,
        topic: &str,
        own: Vec<Option<Summary>>,
    ) -> Result<Vec<u32>, Failure> {
        if let Some((_, known)) = self.0.iter().find(|(history, _)| *history == own) {
            return Ok(known.clone());
        }
        let (numbers, do_digests_tell) = adopt(store, topic).await?;
        if do_digests_tell && numbers.len() == own.len() {
            self.0.push((own, numbers.clone()));
        }
        Ok(numbers)
    }
}

/// The feed's number for each of a topic's own versions. It is empty if the topic shares no feed's schemas.
pub async fn translation(store: &impl CatalogueStore, topic: &str) -> Result<Vec<u32>, Failure> {
    Ok(adopt(store, topic).await?.0)
}

/// Also says whether any topic with the same digests has the same schemas.
async fn adopt(store: &impl CatalogueStore, topic: &str) -> Result<(Vec<u32>, bool), Failure> {
    let (mut index, mut numbers, mut do_digests_tell) =
        (Index::of_topic(store, topic).await?, Vec::new(), true);
    while numbers.len() < index.own_count() {
        let schema = index.fetch(store, numbers.len() as SchemaVersion).await?;
        let Some((summary, schema)) = index.versions.0[numbers.len()].zip(schema) else {
            do_digests_tell &= index.versions.0[numbers.len()].is_none();
            numbers.push(RETIRED);
            continue;
        };
        do_digests_tell &= !Layout::matters_for(&schema);
        let latest = index.find(store, &schema, summary).await?;
        match latest.and_then(|latest| latest.checked_sub(index.own_count() as SchemaVersion)) {
            Some(shared) => numbers.push(shared as u32),
            None => {
                store.commit(namespace_of(topic), index.add(topic, &schema, summary)?).await?;
                index = Index::of_topic(store, topic).await?;
            }
        }
    }
    // It may have been deleted meanwhile.
    numbers.truncate(index.own_count());
    Ok((numbers, do_digests_tell))
}
