//! `ledgerline topics`.

use anyhow::Result;
use bytesize::ByteSize;
use records::TopicName;
use serde_json::{Value, json};

use super::output::{self, items, limit, size, table, text};
use super::{Client, Shown, namespaces, persistent_path_of, route_of, whole_seconds};

const COMPACTION_POLL: std::time::Duration = std::time::Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Verb {
    /// List a namespace's topics, with each partition under its own name.
    List {
        #[arg(value_name = "TENANT/NAMESPACE", default_value = "public/default", value_parser = namespaces::parse)]
        namespace: String,
        /// List the partitioned topics instead.
        #[arg(long)]
        partitioned: bool,
    },
    /// Create a topic.
    Create {
        topic: TopicName,
        #[arg(long, value_name = "N")]
        partitions: Option<u32>,
    },
    /// Raise a partitioned topic's number of partitions. Keys then map to other partitions.
    Grow {
        topic: TopicName,
        partitions: u32,
        /// Even if it is compacted. A key that moves then keeps its old value in its old partition's table.
        #[arg(long)]
        force: bool,
    },
    /// Delete a topic, with its messages, subscriptions and schemas.
    Delete {
        topic: TopicName,
        /// Even if clients are attached. Those that stay connected will create it again.
        #[arg(long)]
        force: bool,
    },
    /// Show a topic's rates, producers and subscriptions.
    Stats { topic: TopicName },
    /// Show the chain of ledgers of a topic, or of one partition.
    Ledgers { topic: TopicName },
    /// Show a topic's retention, or change the limits that are given. One that it has never set follows its namespace.
    Retention {
        topic: TopicName,
        /// Acked messages may go at this age, such as 46h.
        #[arg(long, group = "limits")]
        age: Option<humantime::Duration>,
        /// They may also go when the topic, or one partition, holds more than this.
        #[arg(long, conflicts_with_all = ["for_ever", "inherit"])]
        size: Option<ByteSize>,
        /// Keep everything.
        #[arg(long, group = "limits")]
        for_ever: bool,
        /// Go back to the namespace's.
        #[arg(long, group = "limits")]
        inherit: bool,
    },
    /// Compact a topic now, and wait until that is done. From then on the latest message of each key outlives the retention.
    Compact {
        topic: TopicName,
        /// Only begin it.
        #[arg(long)]
        no_wait: bool,
    },
    /// Show how far a topic is compacted, or change when that happens by itself.
    Compaction {
        topic: TopicName,
        /// Compact each partition when it has this many new bytes, such as 10MB. 0 is never.
        #[arg(long, value_name = "SIZE")]
        threshold: Option<ByteSize>,
        /// Go back to the namespace's threshold.
        #[arg(long, conflicts_with = "threshold")]
        inherit: bool,
    },
    /// Show the versions of a topic's schema.
    Schemas { topic: TopicName },
    /// Make a topic's clients attach again.
    Unload { topic: TopicName },
    /// Accept Go's batches, and its plain acks of batches, again. A topic refuses those once Go has used a transaction on it.
    ///
    /// First stop every Go program that uses transactions there. The next such transaction brings the refusals back.
    AllowBatches { topic: TopicName },
}

pub fn run(verb: Verb, api: &Client) -> Result<Shown> {
    let at = |topic: &TopicName, rest: &str| format!("{}{rest}", route_of(topic));
    Ok(match verb {
        Verb::List { namespace, partitioned } => output::names(
            api.get(&format!("persistent/{namespace}{}", if partitioned { "/partitioned" } else { "" }))?,
        ),
        Verb::Create { topic, partitions } => {
            api.put(&at(&topic, if partitions.is_some() { "/partitions" } else { "" }), partitions.into())?;
            Shown::done(format!("Created {topic}."))
        }
        Verb::Grow { topic, partitions, force } => {
            api.post(&at(&topic, &format!("/partitions?force={force}")), partitions.into())?;
            Shown::done(format!("{topic} has {partitions} partitions."))
        }
        Verb::Delete { topic, force } => {
            let rest = if is_partitioned(api, &topic).unwrap_or(false) { "/partitions" } else { "" };
            api.delete(&at(&topic, &format!("{rest}?force={force}")))?;
            Shown::done(format!("Deleted {topic}."))
        }
        Verb::Stats { topic } => describe(stats(api, &topic)?),
        Verb::Ledgers { topic } => {
            let json = api.get(&at(&topic, "/internalStats"))?;
            let rows = items(&json["ledgers"])
                .map(|ledger| [text(&ledger["ledgerId"]), text(&ledger["entries"]), size(&ledger["size"])]);
            Shown { text: table(["LEDGER", "ENTRIES", "SIZE"], rows), json }
        }
        Verb::Retention { topic, age, size, for_ever, inherit } => {
            let path = at(&topic, "/retention");
            if inherit {
                api.delete(&path)?;
            } else if for_ever || age.is_some() || size.is_some() {
                // `null` leaves a limit alone, so that one which is inherited goes on following the namespace.
                let other = json!(for_ever.then_some(-1));
                let minutes = age.map(|age| json!(whole_seconds(*age).div_ceil(60)));
                let minutes = minutes.unwrap_or(other.clone());
                let megabytes = size.map(|size| json!(size.as_u64().div_ceil(1 << 20)));
                let megabytes = megabytes.unwrap_or(other);
                api.post(
                    &path,
                    json!({ "retentionTimeInMinutes": minutes, "retentionSizeInMB": megabytes }),
                )?;
            }
            let json = api.get(&format!("{path}?applied=true"))?;
            let row =
                [limit(&json["retentionTimeInMinutes"], "min"), limit(&json["retentionSizeInMB"], "MiB")];
            Shown { text: table(["AGE", "SIZE"], [row]), json }
        }
        Verb::Compact { topic, no_wait } => {
            let path = at(&topic, "/compaction");
            api.put(&path, Value::Null)?;
            while !no_wait && api.get(&path)?["status"] == "RUNNING" {
                std::thread::sleep(COMPACTION_POLL);
            }
            compaction(api, &topic)?
        }
        Verb::Compaction { topic, threshold, inherit } => {
            let path = at(&topic, "/compactionThreshold");
            if let Some(threshold) = threshold {
                api.post(&path, threshold.as_u64().into())?;
            } else if inherit {
                api.delete(&path)?;
            }
            compaction(api, &topic)?
        }
        Verb::Schemas { topic } => {
            let json = api.get(&format!("schemas/{}/schemas", persistent_path_of(&topic)?))?;
            let rows = items(&json["getSchemaResponses"])
                .map(|schema| ["version", "type", "data"].map(|name| text(&schema[name])));
            Shown { text: table(["VERSION", "TYPE", "DEFINITION"], rows), json }
        }
        Verb::AllowBatches { topic } => {
            api.post(&at(&topic, "/allowBatches"), Value::Null)?;
            Shown::done(format!("{topic} accepts Go's batches and plain acks again."))
        }
        Verb::Unload { topic } => {
            api.put(&at(&topic, "/unload"), Value::Null)?;
            Shown::done(format!("Sent the clients of {topic} to attach again."))
        }
    })
}

fn compaction(api: &Client, topic: &TopicName) -> Result<Shown> {
    let mut json = api.get(&format!("{}/compaction", route_of(topic)))?;
    json["threshold"] = api.get(&format!("{}/compactionThreshold?applied=true", route_of(topic)))?;
    let threshold = if json["threshold"] == 0 { "none".into() } else { size(&json["threshold"]) };
    let row = [
        text(&json["status"]),
        threshold,
        text(&json["tableMessages"]),
        size(&json["tableSize"]),
        size(&json["uncompactedSize"]),
    ];
    Ok(Shown { text: table(["STATUS", "THRESHOLD", "MESSAGES", "TABLE", "NOT COMPACTED"], [row]), json })
}

fn is_partitioned(api: &Client, topic: &TopicName) -> Result<bool> {
    Ok(api.get(&format!("{}/partitions", route_of(topic)))?["partitions"] != 0)
}

/// Summed over the topic's partitions, if it has any.
pub fn stats(api: &Client, topic: &TopicName) -> Result<Value> {
    let rest = if is_partitioned(api, topic)? { "partitioned-stats" } else { "stats" };
    api.get(&format!("{}/{rest}", route_of(topic)))
}

fn describe(json: Value) -> Shown {
    let traffic = [
        text(&json["msgRateIn"]),
        size(&json["msgThroughputIn"]),
        text(&json["msgRateOut"]),
        size(&json["msgThroughputOut"]),
        size(&json["storageSize"]),
        items(&json["publishers"]).count().to_string(),
    ];
    let traffic = table(["IN/S", "BYTES IN/S", "OUT/S", "BYTES OUT/S", "STORED", "PRODUCERS"], [traffic]);
    Shown { text: format!("{traffic}\n{}", output::subscriptions(&json["subscriptions"])), json }
}
