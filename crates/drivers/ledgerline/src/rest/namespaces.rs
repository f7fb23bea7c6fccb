//! `ledgerline namespaces`.

use admin_api::escape;
use anyhow::Result;
use records::TopicName;
use serde_json::{Value, json};

use super::output::{self, limit, size, text};
use super::{Client, Shown};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// List a tenant's namespaces.
    List {
        #[arg(default_value = "public")]
        tenant: String,
    },
    /// Create a namespace.
    Create(Namespace),
    /// Delete a namespace that has no topics.
    Delete {
        #[command(flatten)]
        namespace: Namespace,
        /// Delete its topics too, with all their messages.
        #[arg(long)]
        force: bool,
    },
    /// Show a namespace's policies.
    Policies(Namespace),
    /// Change the policies that are given. For how long messages are kept, see `ledgerline retention`.
    Set {
        #[command(flatten)]
        namespace: Namespace,
        /// Whether to drop a message whose sequence ID is not above its producer's highest, as Pulsar does.
        /// A client's own resends are stored once either way.
        #[arg(long, value_name = "BOOL")]
        deduplication: Option<bool>,
        /// Whether a client may create a topic by using it.
        #[arg(long, value_name = "BOOL")]
        auto_create: Option<bool>,
        /// How many partitions such a topic gets; 0 is none.
        #[arg(long, requires = "auto_create", value_name = "N")]
        partitions: Option<u32>,
        /// Which changes of schema are allowed.
        #[arg(long, value_parser = RULES)]
        compatibility: Option<String>,
        /// Whether producers must encrypt their messages. It applies at once, also to those that are attached.
        #[arg(long, value_name = "BOOL")]
        encryption_required: Option<bool>,
        /// Whether a Java consumer that may ack cumulatively fails over only after 4 s, so that it skips no message. On by default.
        #[arg(long, value_name = "BOOL")]
        skip_protection: Option<bool>,
        /// How many leading levels of an MQTT name choose its topic. With 0, all go to `mqtt`. A change ends the sessions.
        #[arg(long, value_name = "N")]
        mqtt_levels: Option<u8>,
        /// Whether transactions have producers of their own, and so may send batches. An abort loses a plain message in one.
        #[arg(long, value_name = "BOOL")]
        unmixed_batches: Option<bool>,
        /// Compact each topic when it has this many new bytes, such as 10MB. 0 is never.
        #[arg(long, value_name = "SIZE")]
        compaction_threshold: Option<bytesize::ByteSize>,
    },
    /// Show a namespace's quota and how much of it is used, after changing the limits that are given.
    ///
    /// Only the cluster's operator may change them. The namespace need not exist yet.
    Quota {
        #[command(flatten)]
        namespace: Namespace,
        #[command(flatten)]
        limits: QuotaLimits,
        /// Go back to the default quota first.
        #[arg(long)]
        reset: bool,
    },
    /// Make the clients of every topic attach again.
    Unload(Namespace),
}

#[derive(clap::Args, serde::Serialize)]
#[serde(rename_all = "camelCase")]
pub struct QuotaLimits {
    /// How many topics it may have. Each partition is one.
    #[arg(long, value_name = "N")]
    topics: Option<u64>,
    /// The total length of their names.
    #[arg(long, value_name = "BYTES")]
    name_bytes: Option<u64>,
    /// The total size of their schemas.
    #[arg(long, value_name = "BYTES")]
    schema_bytes: Option<u64>,
    /// The total size of their partition counts and own policies, which every broker keeps in memory.
    #[arg(long, value_name = "BYTES")]
    policy_bytes: Option<u64>,
}

const RULES: [&str; 8] = [
    "full",
    "backward",
    "forward",
    "full-transitive",
    "backward-transitive",
    "forward-transitive",
    "always-compatible",
    "always-incompatible",
];

#[derive(clap::Args)]
pub struct Namespace {
    /// Such as public/default.
    #[arg(value_name = "TENANT/NAMESPACE", value_parser = parse)]
    name: String,
}

pub fn parse(text: &str) -> Result<String, &'static str> {
    let topic = TopicName::parse(&format!("persistent://{text}/any"));
    topic
        .map(|topic| topic.namespace().into())
        .map_err(|_| "write it as TENANT/NAMESPACE, such as public/default")
}

pub fn run(verb: Verb, api: &Client) -> Result<Shown> {
    Ok(match verb {
        Verb::List { tenant } => output::names(api.get(&format!("namespaces/{}", escape(&tenant)))?),
        Verb::Create(Namespace { name }) => {
            api.put(&format!("namespaces/{name}"), Value::Null)?;
            Shown::done(format!("Created {name}."))
        }
        Verb::Delete { namespace: Namespace { name }, force } => {
            api.delete(&format!("namespaces/{name}?force={force}"))?;
            Shown::done(format!("Deleted {name}."))
        }
        Verb::Policies(Namespace { name }) => policies(api, &name)?,
        Verb::Set {
            namespace: Namespace { name },
            deduplication,
            auto_create,
            partitions,
            compatibility,
            encryption_required,
            skip_protection,
            mqtt_levels,
            unmixed_batches,
            compaction_threshold,
        } => {
            create_if_missing(api, &name)?;
            if let Some(threshold) = compaction_threshold {
                api.put(&format!("namespaces/{name}/compactionThreshold"), threshold.as_u64().into())?;
            }
            if let Some(levels) = mqtt_levels {
                api.post(&format!("namespaces/{name}/mqttLevels"), levels.into())?;
            }
            if let Some(are_unmixed) = unmixed_batches {
                api.post(&format!("namespaces/{name}/unmixedBatches"), are_unmixed.into())?;
            }
            if let Some(enabled) = skip_protection {
                api.post(&format!("namespaces/{name}/skipProtection"), enabled.into())?;
            }
            if let Some(required) = encryption_required {
                api.post(&format!("namespaces/{name}/encryptionRequired"), required.into())?;
            }
            if let Some(enabled) = deduplication {
                api.post(&format!("namespaces/{name}/deduplication"), enabled.into())?;
            }
            if let Some(allowed) = auto_create {
                let before = api.get(&format!("namespaces/{name}/autoTopicCreation"))?;
                let partitions = partitions.map(u64::from).or(before["defaultNumPartitions"].as_u64());
                let kind = if partitions.unwrap_or(0) > 0 { "partitioned" } else { "non-partitioned" };
                let body = json!({ "allowAutoTopicCreation": allowed, "topicType": kind, "defaultNumPartitions": partitions });
                api.post(&format!("namespaces/{name}/autoTopicCreation"), body)?;
            }
            if let Some(rule) = compatibility {
                api.put(
                    &format!("namespaces/{name}/schemaCompatibilityStrategy"),
                    rule.to_uppercase().replace('-', "_").into(),
                )?;
            }
            policies(api, &name)?
        }
        Verb::Quota { namespace: Namespace { name }, limits, reset } => quota(api, &name, &limits, reset)?,
        Verb::Unload(Namespace { name }) => {
            api.put(&format!("namespaces/{name}/unload"), Value::Null)?;
            Shown::done(format!("Sent the clients of {name} to attach again."))
        }
    })
}

/// A client's first use creates a namespace, and some things must be set up before that use.
pub fn create_if_missing(api: &Client, namespace: &str) -> Result<()> {
    // Any other failure is left to the command itself, which may need fewer rights than this question.
    let is_missing = |path: &str| api.get(path).is_err_and(|error| error.is::<super::client::Missing>());
    let (tenant, _) = namespace.split_once('/').unwrap_or_default();
    let (tenant, path) = (format!("tenants/{tenant}"), format!("namespaces/{namespace}"));
    if is_missing(&path) {
        if is_missing(&tenant) {
            api.put(&tenant, json!({}))?;
        }
        api.put(&path, Value::Null)?;
        eprintln!("The namespace {namespace} did not exist, and has been created; is it spelt right?");
    }
    Ok(())
}

fn quota(api: &Client, namespace: &str, limits: &QuotaLimits, reset: bool) -> Result<Shown> {
    let path = format!("quotas/{namespace}");
    if reset {
        api.delete(&path)?;
    }
    let limits = json!(limits);
    let names: Vec<&String> = limits.as_object().into_iter().flat_map(|limits| limits.keys()).collect();
    if names.iter().any(|name| !limits[name].is_null()) {
        api.post(&path, limits.clone())?;
    }
    let json = api.get(&path)?;
    let rows =
        names.iter().map(|&name| [name.clone(), text(&json["used"][name]), text(&json["quota"][name])]);
    Ok(Shown { text: output::table(["LIMIT", "USED", "QUOTA"], rows), json })
}

fn policies(api: &Client, namespace: &str) -> Result<Shown> {
    let json = api.get(&format!("namespaces/{namespace}"))?;
    let (retention, creation) = (&json["retention_policies"], &json["autoTopicCreationOverride"]);
    let backlog = &json["backlog_quota_map"]["destination_storage"]["limitSize"];
    let rule = text(&json["schema_compatibility_strategy"]);
    let ttl = json!(json["message_ttl_in_seconds"].as_u64().filter(|&seconds| seconds > 0));
    let rows = [
        ("deduplication", text(&json["deduplicationEnabled"])),
        ("auto-create", creation["allowAutoTopicCreation"].as_bool().unwrap_or(true).to_string()),
        ("partitions", text(&creation["defaultNumPartitions"])),
        ("compatibility", rule.replace("UNDEFINED", "full").to_lowercase().replace('_', "-")),
        ("encryption required", text(&json["encryption_required"])),
        ("skip protection", json["skipProtectionEnabled"].as_bool().unwrap_or(true).to_string()),
        ("mqtt levels", json["mqttLevels"].as_u64().unwrap_or(0).to_string()),
        ("unmixed batches", json["unmixedBatches"].as_bool().unwrap_or(false).to_string()),
        ("retention age", limit(&retention["retentionTimeInMinutes"], "min")),
        ("retention size", limit(&retention["retentionSizeInMB"], "MiB")),
        ("backlog", if !backlog.is_u64() { "no limit".into() } else { size(backlog) }),
        ("ttl", limit(&ttl, "s")),
    ];
    Ok(Shown {
        text: output::table(["POLICY", "VALUE"], rows.map(|(name, value)| [name.into(), value])),
        json,
    })
}
