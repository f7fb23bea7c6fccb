//! Whether a schema may follow those that a topic has.

use ledger::catalogue::{Compatibility, Schema};
use serde_json::Value;

use super::avro::Avro;

/// The protocol's numbers for the types that have a definition. All but the last two give it in Avro.
const JSON: i32 = 2;
const PROTOBUF: i32 = 3;
const AVRO: i32 = 4;
const KEY_VALUE: i32 = 15;
const PROTOBUF_NATIVE: i32 = 20;

/// No client can bring this type. It keeps the number of a deleted version from being given out again.
pub const RETIRED: i32 = -1;

pub fn is_retired(schema: &Schema) -> bool {
    schema.kind == RETIRED
}

/// Whether two schemas differ only in name, properties or the layout of their JSON.
pub fn is_same(a: &Schema, b: &Schema) -> bool {
    let json = |schema: &Schema| serde_json::from_slice::<Value>(&schema.definition).ok();
    a.kind == b.kind
        && (a.definition == b.definition || json(a).is_some_and(|a| Some(a) == json(b)))
        && (a.kind != KEY_VALUE || half_kinds(a) == half_kinds(b))
}

/// The error says what stands in the way.
pub fn check(new: &Schema, history: &[Schema], rule: Compatibility) -> Result<(), String> {
    use Compatibility::*;
    can_read(new, new)?;
    let transitive = matches!(rule, BackwardTransitive | ForwardTransitive | FullTransitive);
    let live = history.iter().enumerate().filter(|(_, old)| !is_retired(old));
    for (version, old) in live.rev().take(if transitive { usize::MAX } else { 1 }) {
        if rule == AlwaysIncompatible {
            return Err("its namespace allows no change of schema".into());
        }
        if matches!(rule, Backward | BackwardTransitive | Full | FullTransitive) {
            can_read(new, old)
                .map_err(|reason| format!("it cannot read what version {version} wrote: {reason}"))?;
        }
        if matches!(rule, Forward | ForwardTransitive | Full | FullTransitive) {
            can_read(old, new)
                .map_err(|reason| format!("version {version} cannot read what it writes: {reason}"))?;
        }
    }
    Ok(())
}

fn can_read(reader: &Schema, writer: &Schema) -> Result<(), String> {
    match reader.kind {
        kind if kind != writer.kind => Err("their types differ".into()),
        JSON | PROTOBUF | AVRO => avro_can_read(&reader.definition, &writer.definition),
        KEY_VALUE if half_kinds(reader) != half_kinds(writer) => {
            Err("their key or value types differ".into())
        }
        KEY_VALUE => {
            let halves =
                halves(reader).zip(halves(writer)).ok_or("the key and value definitions are cut short")?;
            let pairs = halves.0.into_iter().zip(halves.1).zip(half_kinds(reader));
            let mut in_avro = pairs.filter(|(_, kind)| matches!(kind, Some("JSON" | "PROTOBUF" | "AVRO")));
            in_avro.try_for_each(|((reader, writer), _)| avro_can_read(reader, writer))
        }
        PROTOBUF_NATIVE if root_message(reader) != root_message(writer) => {
            Err("their root messages differ".into())
        }
        _ => Ok(()),
    }
}

fn avro_can_read(reader: &[u8], writer: &[u8]) -> Result<(), String> {
    Avro::parse(reader)?.can_read(&Avro::parse(writer)?)
}

/// The definitions of a key and of a value, each of which follows its length.
pub fn halves(schema: &Schema) -> Option<[&[u8]; 2]> {
    let mut rest = &schema.definition[..];
    let mut next = || {
        let (length, bytes) = rest.split_first_chunk()?;
        let half;
        (half, rest) = bytes.split_at_checked(i32::from_be_bytes(*length).max(0) as usize)?;
        Some(half)
    };
    Some([next()?, next()?])
}

fn half_kinds(schema: &Schema) -> [Option<&str>; 2] {
    let property =
        |name| schema.properties.iter().find(|(key, _)| key == name).map(|(_, value)| value.as_str());
    ["key.schema.type", "value.schema.type"].map(property)
}

fn root_message(schema: &Schema) -> Option<Value> {
    serde_json::from_slice::<Value>(&schema.definition).ok()?.get("rootMessageTypeName").cloned()
}
