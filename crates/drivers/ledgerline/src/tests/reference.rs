//! Writes `docs/reference/settings.md` from the nodes' own `Config` types, and fails if the file says anything else.

use std::fmt::Write;

use schemars::{Schema, schema_for};
use serde_json::Value;

use crate::exposure::Exposure;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/reference/settings.md");

const INTRODUCTION: &str = "\
# Settings

<!-- `make settings` writes this page from the comments of the nodes' `Config` types. Edit those. -->

These are all the settings that there are, and a node refuses any other key. The defaults suit most clusters. A node reads the
TOML file that `--config` names, then its flags, and then each `--set KEY=VALUE`; the later wins. A change takes effect when the
node restarts. `ledgerline cluster init` and `ledgerline standalone` take the same keys as `--set ROLE:KEY=VALUE`, where the role is
`broker`, `storage`, `meta` or `gateway`. Sizes are written as plain numbers of bytes.

Retention, quotas and other policies belong to a namespace, and are set through [the admin API](admin.md).
";

/// The keys that say who and where a node is. They are listed apart from those that change how it behaves.
const IDENTITY: &str = "name listen peer_listen advertise door http broker_http allowed_hosts etcd members data_dir rack \
                        etcd_binary recover copy credentials insecure";

struct Key {
    name: String,
    default: String,
    description: String,
}

impl Key {
    fn is_identity(&self) -> bool {
        IDENTITY.split(' ').any(|name| name == self.name)
    }
}

/// `defaults` are those that the command line adds to the type's own.
fn keys_of(schema: &Schema, defaults: &toml::Table) -> Vec<Key> {
    let required = schema.get("required").and_then(Value::as_array);
    let properties = schema.get("properties").and_then(Value::as_object).unwrap();
    let key = |(name, property): (&String, &Value)| Key {
        name: name.clone(),
        default: match (defaults.get(name), &property["default"]) {
            (Some(default), _) => format!("`{default}`"),
            (None, Value::Number(number)) if name.contains("bytes") => size(number.as_u64().unwrap()),
            (None, default @ (Value::Number(_) | Value::Bool(_))) => format!("`{default}`"),
            _ if required.is_some_and(|names| names.contains(&name.as_str().into())) => "required".into(),
            _ => String::new(),
        },
        description: property["description"].as_str().expect("every key has a comment").replace('\n', " "),
    };
    properties.iter().map(key).collect()
}

fn size(bytes: u64) -> String {
    match [(30, "GiB"), (20, "MiB")].into_iter().find(|(bits, _)| bytes.trailing_zeros() >= *bits) {
        Some((bits, unit)) => format!("`{bytes}` ({} {unit})", bytes >> bits),
        None => format!("`{bytes}`"),
    }
}

fn page() -> String {
    let roles = [
        ("A broker", schema_for!(broker::Config), crate::broker::defaults()),
        ("A storage node", schema_for!(storage_node::Config), crate::storage::defaults()),
        ("A member of etcd (`meta`)", schema_for!(etcd_supervisor::Config), crate::meta::defaults()),
        ("A gateway", schema_for!(gateway::Config), crate::gateway::defaults()),
    ];
    let mut page = INTRODUCTION.to_owned();
    for (role, schema, defaults) in roles {
        let keys = [schema, schema_for!(Exposure)].map(|schema| keys_of(&schema, &defaults));
        let (identity, behaviour) = keys.iter().flatten().partition::<Vec<_>, _>(|key| key.is_identity());
        writeln!(page, "\n## {role}").unwrap();
        for (heading, keys) in [("Who and where it is", identity), ("How it behaves", behaviour)] {
            writeln!(page, "\n### {heading}\n\n| Key | Default | Meaning |\n|---|---|---|").unwrap();
            for Key { name, default, description } in keys {
                writeln!(page, "| `{name}` | {default} | {description} |").unwrap();
            }
        }
    }
    page
}

#[test]
fn the_reference_says_what_the_code_does() {
    if std::env::var_os("UPDATE_SETTINGS").is_some() {
        std::fs::write(FILE, page()).unwrap();
    }
    let is_current = std::fs::read_to_string(FILE).is_ok_and(|text| text == page());
    assert!(is_current, "docs/reference/settings.md is out of date; run `make settings`");
}
