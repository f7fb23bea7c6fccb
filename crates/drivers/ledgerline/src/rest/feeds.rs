//! `ledgerline feeds`.

use anyhow::Result;
use records::{DEFAULT_NAMESPACE, TopicName};
use serde_json::Value;

use super::client::Client;
use super::output::{self, Shown};
use super::persistent_path_of;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// List a namespace's feeds.
    List {
        #[arg(value_name = "TENANT/NAMESPACE", default_value = DEFAULT_NAMESPACE, value_parser = super::namespaces::parse)]
        namespace: String,
    },
    /// Create a feed, such as 'freight/eu/vehicle-*', of all later messages of the topics whose names begin so.
    ///
    /// It can be repeated. `topics stats` and `subscriptions` take a feed's name too.
    Create { feed: TopicName },
    /// Delete a feed and its subscriptions. Its topics and their messages stay.
    Delete {
        feed: TopicName,
        /// Even if it has consumers.
        #[arg(long)]
        force: bool,
    },
}

pub fn run(verb: Verb, api: &Client) -> Result<Shown> {
    Ok(match verb {
        Verb::List { namespace } => output::names(api.get(&format!("feeds/{namespace}"))?),
        Verb::Create { feed } => {
            let path = format!("feeds/{}", persistent_path_of(&feed)?);
            super::namespaces::create_if_missing(api, feed.namespace())?;
            api.put(&path, Value::Null)?;
            Shown::done(format!("Created {feed}."))
        }
        Verb::Delete { feed, force } => {
            api.delete(&format!("feeds/{}?force={force}", persistent_path_of(&feed)?))?;
            Shown::done(format!("Deleted {feed}."))
        }
    })
}
