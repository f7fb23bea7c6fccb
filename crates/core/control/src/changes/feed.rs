//! Declaring a feed. It is deleted as any partitioned topic is.
//!
//! 1. The catalogue reserves the name. From then on the sources add their schemas to the feed's.
//! 2. Their earlier versions are added too, and their owners learn the feed's numbers for them.
//! 3. The catalogue lists the feed, so that clients can subscribe.
//! 4. Each shard's owner creates its partition, and takes its sources in.
//!
//! Every step can be repeated. If the last is cut short, a consumer's attach also completes it for that partition.

use ledger::Revision;
use records::TopicName;
use records::feed::{self, OlderTopics};
use records::intents::Call;
use topics::admin::Verb;

use super::author::{Author, members_of};
use super::failure::{Failure, Kind};

/// Once this has succeeded, every later message of the sources joins the feed.
pub async fn declare(author: Author<'_>, name: &TopicName, shards: u32) -> Result<(), Failure> {
    feed::check_name(name).map_err(|refusal| Kind::Refused.because(refusal))?;
    members_of(name, shards)?;
    let path = &*name.path();
    while let Some(reserved) =
        author.after_deletion(name, || author.call::<Option<Revision>>(path, Call::ReserveFeed)).await?
    {
        let mut from = Some(feed::prefix(path).into());
        while let Some(first) = &from {
            from = author
                .after_deletion(name, || translate(author, path, Call::AdoptSchemas(Clone::clone(first))))
                .await?
                .1;
        }
        author.0.check_caller().await?;
        if author.call(path, Call::ListFeed(shards, reserved)).await? {
            break;
        }
    }
    author.change(name, &Verb::BeginFeed).await.map(drop)
}

/// Tells the owners of the topics that this call returns.
async fn translate(author: Author<'_>, path: &str, adopt: Call) -> Result<OlderTopics, Failure> {
    let page: OlderTopics = author.call(path, adopt.clone()).await?;
    let translations =
        Vec::from_iter(page.0.iter().map(|older| Verb::TranslateSchemas(older.translation.clone())));
    let (mut topics, mut verbs) = (Vec::new(), Vec::new());
    for (older, verb) in page.0.iter().zip(&translations) {
        let name = TopicName::from_path(&older.path).map_err(|error| Kind::Refused.because(error))?;
        topics.extend(members_of(&name, older.partitions)?);
        verbs.resize(topics.len(), verb);
    }
    let stands = || async {
        let is_same = author.call::<OlderTopics>(path, adopt.clone()).await? == page;
        is_same.then_some(true).ok_or_else(|| Kind::Postponed.because("a topic has been deleted meanwhile"))
    };
    if !topics.is_empty() {
        author.change_each_if(&topics, &verbs, stands).await?;
    }
    Ok(page)
}
