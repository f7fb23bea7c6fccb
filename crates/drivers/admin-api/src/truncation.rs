//! Truncating a topic, which in Pulsar acks all its messages and deletes them whatever its retention.
//!
//! Here only retention deletes. Success for a topic that goes on showing its messages to readers would be a wrong answer, so
//! the call is taken only where the retention keeps nothing that is acked.

use ::topics::admin::Verb;

use crate::api::{Api, DONE, Done};
use crate::failure::Failure;
use crate::path::{Names, TOPIC};
use crate::retention;
use crate::route::{Methods, Routes};

pub fn routes() -> Routes {
    Routes::new().route(&format!("{TOPIC}/truncate"), Methods::default().delete(truncate))
}

async fn truncate(api: Api, names: Names) -> Done {
    let members = api.members(&names.topic).await?;
    if records::feed::is_feed(api.whole_of(&names.topic).await?.as_str()) {
        return Err(Failure::refused("a feed's messages are those of its topics; truncate those"));
    }
    let kept = retention::read(&api, &names, true).await?;
    if kept.age_seconds != Some(0) && kept.bytes != Some(0) {
        return Err(Failure::refused(format!(
            "{} keeps acked messages, so truncating it would delete none; nothing was changed. Set its retention to 0 \
             first, or clear its subscriptions' backlogs to keep the messages for readers",
            names.topic
        )));
    }
    api.change_all(&members, &Verb::ExpireAll { before: None }).await.and(DONE)
}
