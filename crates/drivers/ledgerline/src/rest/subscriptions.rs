//! `ledgerline subscriptions`.

use std::time::{Duration, UNIX_EPOCH};

use admin_api::escape_subscription;
use anyhow::Result;
use records::TopicName;
use serde_json::{Value, json};

use super::output;
use super::{Client, Shown, route_of, topics, whole_seconds};
use crate::place::{EARLIEST, LATEST, Place, age, place};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// List a topic's subscriptions, and how far behind each is.
    List { topic: TopicName },
    /// List the processes that consume a topic or a feed, with the one that has not acked for longest first.
    Consumers { topic: TopicName },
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
        /// Even if consumers are attached, or it follows one of Kafka's groups. Consumers that stay connected will create it again.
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
        Verb::Consumers { topic } => {
            return Ok(consumers(api.get(&format!("{}/summary", route_of(&topic)))?));
        }
        Verb::Create { subscription, earliest } => {
            let start = if earliest { EARLIEST } else { LATEST };
            api.put(&subscription.path(""), position(start, start))?;
            ("Created", subscription)
        }
        Verb::Delete { subscription, force } => {
            if let Some(group) =
                subscription.name.strip_prefix(::topics::groups::SUBSCRIPTION_PREFIX).filter(|_| !force)
            {
                anyhow::bail!(
                    "this subscription keeps the unread records of Kafka's group {group}, which may be running; delete the \
                     group with `kafka-consumer-groups --delete`, or add --force"
                );
            }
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

fn consumers(mut summary: Value) -> Shown {
    let time = |millis: &Value| match millis.as_u64() {
        Some(millis) => {
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(millis)).to_string()
        }
        None => "-".into(),
    };
    let row = |it: &Value| {
        let field = |name: &str| output::text(&it[name]);
        let silence = it["silentSeconds"]
            .as_u64()
            .map(|seconds| humantime::format_duration(Duration::from_secs(seconds)));
        [
            field("subscription"),
            field("name"),
            silence.map_or("-".into(), |silence| silence.to_string()),
            field("unacked"),
            time(&it["lastAckedAt"]),
            field("address") + if it["isBehindGateway"] == true { " (gateway)" } else { "" },
            field("subject"),
            field("clientVersion"),
            time(&it["connectedAt"]),
        ]
    };
    if summary["omitsConsumers"] == true {
        eprintln!("There are more consumers than can be listed.");
    }
    let header = [
        "SUBSCRIPTION",
        "CONSUMER",
        "NO ACK FOR",
        "UNACKED",
        "LAST ACK",
        "ADDRESS",
        "SUBJECT",
        "CLIENT",
        "CONNECTED",
    ];
    let json = summary["consumers"].take();
    Shown { text: output::table(header, output::items(&json).map(row)), json }
}
