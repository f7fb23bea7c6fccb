//! Adding the versions that a topic had of its own to those of its feed, whether or not they are compatible.

use records::catalogue::Refusal;
use records::translation::RETIRED;
use records::versions::{Aside, SchemaIndex};
use records::{Layout, feed};

use super::index::Index;
use super::kept::change_of;
use crate::catalogue::listing::Pages;
use crate::catalogue::{CatalogueStore, Failure, feed_record};
use crate::key;
use crate::kv::Op;

/// Remembers the histories that it has seen. A fleet's topics have only a few between them.
#[derive(Default)]
pub struct Adoption(Vec<(SchemaIndex, Vec<u32>)>);

impl Adoption {
    /// The [`translation`] of a topic whose own versions are these.
    pub async fn translation(
        &mut self,
        store: &impl CatalogueStore,
        topic: &str,
        own: SchemaIndex,
    ) -> Result<Vec<u32>, Failure> {
        if let Some((_, known)) = self.0.iter().find(|(history, _)| *history == own) {
            return Ok(known.clone());
        }
        let index = Index::for_adding(store, topic).await?;
        let is_current = index.own.as_ref().is_some_and(|kept| kept.index == own);
        let (numbers, do_digests_tell) = adopt(store, topic, index).await?;
        if do_digests_tell && is_current {
            self.0.push((own, numbers.clone()));
        }
        Ok(numbers)
    }
}

/// Refuses a feed that could not take all of its sources' schemas. Once it had begun to, none of them could add another.
pub async fn check_room(store: &impl CatalogueStore, feed: &str) -> Result<(), Failure> {
    let (mut pages, mut all) = (Pages::under(key::schema_index(feed::prefix(feed))), SchemaIndex::default());
    while let Some(page) = pages.next(store).await? {
        for item in page.iter().filter(|item| feed::covers(feed, &item.key[key::SCHEMA_INDEXES.len()..])) {
            let index = item.decode::<SchemaIndex>()?;
            for (_, summary) in index.versions.live().filter(|&(version, _)| !index.is_former(version)) {
                if all.versions.live().all(|(_, known)| known.digest != summary.digest) {
                    all.add(feed, summary, None).map_err(|_| {
                        Refusal::OverLimit(format!("the topics of {feed} have more different schemas than one feed can; choose a longer prefix"))
                    })?;
                }
            }
        }
    }
    Ok(())
}

/// The feed's number for each of a topic's own versions. It is empty unless the topic is a source of a feed that exists.
pub async fn translation(store: &impl CatalogueStore, topic: &str) -> Result<Vec<u32>, Failure> {
    let index = Index::for_adding(store, topic).await?;
    if index.own_count() == 0 || !feed_record::is_in_use(store, &index.family.name).await? {
        return Ok(Vec::new());
    }
    Ok(adopt(store, topic, index).await?.0)
}

/// Also says whether any topic with the same digests has the same schemas.
async fn adopt(
    store: &impl CatalogueStore,
    topic: &str,
    mut index: Index,
) -> Result<(Vec<u32>, bool), Failure> {
    let (mut numbers, mut do_digests_tell) = (Vec::new(), true);
    let own_of = |index: &Index| index.own.as_ref().map_or(0..0, |own| own.index.spent..own.index.end());
    let mut own = own_of(&index);
    loop {
        if own != own_of(&index) {
            // It has been deleted meanwhile.
            (own, numbers, do_digests_tell) = (own_of(&index), Vec::new(), false);
        }
        if own.end == 0 {
            return Ok((numbers, false));
        }
        let version = own.start + numbers.len() as u64;
        if version == own.end {
            if index.has_begun() {
                let list = records::translation::list(own.start, index.family.index.spent, numbers);
                return Ok((list, do_digests_tell));
            }
            // The list never changes, so where the feed's numbers begin must be settled now.
            let family = SchemaIndex { spent: index.family.index.spent.max(1), ..SchemaIndex::default() };
            index.commit(store, index.family.replace(family, change_of([]))).await?;
            index = Index::for_adding(store, topic).await?;
            continue;
        }
        let Some((summary, schema)) = index.summary(version).zip(index.fetch(store, version).await?) else {
            do_digests_tell &= index.summary(version).is_none();
            numbers.push(RETIRED);
            continue;
        };
        do_digests_tell &= !Layout::matters_for(&schema);
        // A deleted topic's versions set no rule for the feed.
        let is_former = index.is_former(version);
        let (mut family, mut change) = (index.family.index.clone(), change_of([]));
        match index.find_among(index.decodable(), store, &schema, summary).await? {
            Some(shared) if is_former || !index.is_former(shared) => {
                numbers.push((shared - index.family_start() + family.spent) as u32);
                continue;
            }
            Some(shared) => drop(family.aside.insert(shared - index.family_start(), Aside::Adopted)),
            None if is_former && !family.has_spare_room(summary) => {
                numbers.push(RETIRED);
                continue;
            }
            None => {
                let aside = if is_former { Aside::Former } else { Aside::Adopted };
                let key = key::schema(&index.family.name, family.add(topic, summary, Some(aside))?);
                change.txn.then.push(Op::put(key, &schema));
            }
        }
        index.commit(store, index.family.replace(family, change)).await?;
        index = Index::for_adding(store, topic).await?;
    }
}
