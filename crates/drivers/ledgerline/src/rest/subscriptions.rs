//! `ledgerline subscriptions`.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use admin_api::escape_subscription;
use anyhow::Result;
use records::TopicName;
use serde_json::{Value, json};

use super::output;
use super::{Client, Shown, route_of, topics, whole_seconds};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// List a topic's subscriptions, and how far behind each is.
    List { topic: TopicName },
    /// Create a subscription, so that messages are kept for a consumer that comes later.
    Create {
        #[command(flatten)]
        subscription: Subscription,
        /// Start at the oldest message, instead of after the newest.
        #[arg(long)]
        earliest: bool,
    },
    /// Delete a subscription.
    Delete {
        #[command(flatten)]
        subscription: Subscription,
        /// Even if consumers are attached. Those that stay connected will create it again.
        #[arg(long)]
        force: bool,
    },
    /// Ack a subscription's oldest entries without delivering them.
    Skip {
        #[command(flatten)]
        subscription: Subscription,
        /// A number, or `all`.
        #[arg(value_parser = count)]
        entries: u64,
    },
    /// Ack what is older than some age, without delivering it.
    Expire {
        #[command(flatten)]
        subscription: Subscription,
        /// Such as 2h.
        #[arg(value_parser = age)]
        age: Duration,
    },
    /// Move a subscription, backwards or forwards.
    Seek {
        #[command(flatten)]
        subscription: Subscription,
        /// `earliest`, `latest`, a message's id as LEDGER:ENTRY, an age such as 2h, or 2027-01-04T09:00:00Z.
        #[arg(value_parser = place)]
        to: Place,
        /// Even if consumers are attached. Acks that they have yet to send may then count for the replayed messages.
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
pub struct Subscription {
    topic: TopicName,
    name: String,
}

impl Subscription {
    fn path(&self, rest: &str) -> String {
        format!("{}/subscription/{}{rest}", route_of(&self.topic), escape_subscription(&self.name))
    }
}

#[derive(Clone)]
pub enum Place {
    Id(i64, i64),
    Time(SystemTime),
}

const EARLIEST: i64 = -1;
const LATEST: i64 = i64::MAX;

/// A seek forwards drops messages, so whatever could be meant in two ways is refused.
fn place(text: &str) -> Result<Place, &'static str> {
    let id = text.split_once(':').and_then(|(ledger, entry)| ledger.parse().ok().zip(entry.parse().ok()));
    match (text, id, humantime::parse_rfc3339(text)) {
        ("earliest", ..) => Ok(Place::Id(EARLIEST, EARLIEST)),
        ("latest", ..) => Ok(Place::Id(LATEST, LATEST)),
        (_, Some((ledger @ 1.., _)), _) if ledger != LATEST && !::topics::has_tag(ledger) => {
            Err("no message has so low an id; write a time of day with its date, as 2027-01-04T09:00:00Z")
        }
        (_, Some((ledger, entry)), _) => Ok(Place::Id(ledger, entry)),
        (.., Ok(time)) if time > SystemTime::now() => {
            Err("that time is still to come in UTC; to drop the whole backlog, write `latest`")
        }
        (.., Ok(time)) => Ok(Place::Time(time)),
        _ => {
            let time = age(text).ok().and_then(|age| SystemTime::now().checked_sub(age));
            time.map(Place::Time)
                .ok_or("write `earliest`, `latest`, a message's id, a time, or an age with its unit")
        }
    }
}

/// The library would take a lone 0, which may as well mean the first offset, or no limit.
fn age(text: &str) -> Result<Duration, String> {
    if !text.contains(char::is_alphabetic) {
        return Err("write an age with its unit, such as 2h".into());
    }
    humantime::parse_duration(text).map_err(|error| error.to_string())
}

fn count(text: &str) -> Result<u64, &'static str> {
    if text == "all" { Ok(u64::MAX) } else { text.parse().map_err(|_| "write a number, or `all`") }
}

pub fn run(verb: Verb, api: &Client) -> Result<Shown> {
    let position = |ledger: i64, entry: i64| json!({ "ledgerId": ledger, "entryId": entry });
    let (done, subscription) = match verb {
        Verb::List { topic } => {
            let json = topics::stats(api, &topic)?["subscriptions"].take();
            return Ok(Shown { text: output::subscriptions(&json), json });
        }
        Verb::Create { subscription, earliest } => {
            let start = if earliest { EARLIEST } else { LATEST };
            api.put(&subscription.path(""), position(start, start))?;
            ("Created", subscription)
        }
        Verb::Delete { subscription, force } => {
            api.delete(&subscription.path(&format!("?force={force}")))?;
            ("Deleted", subscription)
        }
        Verb::Skip { subscription, entries } => {
            let rest = if entries == u64::MAX { "/skip_all".into() } else { format!("/skip/{entries}") };
            api.post(&subscription.path(&rest), Value::Null)?;
            ("Moved", subscription)
        }
        Verb::Expire { subscription, age } => {
            api.post(&subscription.path(&format!("/expireMessages/{}", whole_seconds(age))), Value::Null)?;
            ("Moved", subscription)
        }
        Verb::Seek { subscription, to: Place::Id(ledger, entry), force } => {
            api.post(&subscription.path(&format!("/resetcursor?force={force}")), position(ledger, entry))?;
            ("Moved", subscription)
        }
        Verb::Seek { subscription, to: Place::Time(time), force } => {
            let millis = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
            api.post(&subscription.path(&format!("/resetcursor/{millis}?force={force}")), Value::Null)?;
            ("Moved", subscription)
        }
    };
    Ok(Shown::done(format!("{done} {} of {}.", subscription.name, subscription.topic)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_or_an_age_with_two_meanings_is_refused() {
        for text in ["0", "120", "7:120", "09:30", "2999-01-04T09:00:00Z"] {
            assert!(place(text).is_err(), "{text}");
        }
        for text in ["earliest", "latest", "-1:-1", "68719476737:120", "0s", "2h", "2020-01-04T09:00:00Z"] {
            assert!(place(text).is_ok(), "{text}");
        }
        assert!(age("0").is_err() && age("0s").is_ok());
    }
}
