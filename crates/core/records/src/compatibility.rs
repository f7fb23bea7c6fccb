//! Whether a schema may follow those that a topic has.

use ring::digest::{Context, SHA256};
use serde_json::{Value, json};

use crate::avro::{self, Decoder};
use crate::schema::{AVRO, JSON, KEY_VALUE, PROTOBUF, PROTOBUF_NATIVE};
use crate::{Compatibility, Layout, Schema, SchemaVersion, protobuf};

/// Only Java's client gives a schema this property. In a pair of key and value, it is within another.
const MARK_OF_JAVA: &str = "__alwaysAllowNull";

/// Equal for two schemas that differ only in name, properties or the layout of their JSON.
pub type Digest = [u8; 32];

/// Lets a schema be recognised among a topic's versions without reading any of them.
pub fn digest(schema: &Schema) -> Digest {
    let mut hash = Context::new(&SHA256);
    hash.update(&schema.kind.to_be_bytes());
    if schema.kind == KEY_VALUE {
        hash.update(json!(half_kinds(schema)).to_string().as_bytes());
    }
    match serde_json::from_slice::<Value>(&schema.definition) {
        Ok(mut definition) => {
            definition.sort_all_objects();
            hash.update(definition.to_string().as_bytes());
        }
        Err(_) => hash.update(&schema.definition),
    }
    hash.finish().as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

/// Checks that a schema's definition can be understood. The error says why not.
pub fn check_alone(new: &Schema) -> Result<(), String> {
    for (kind, definition) in parts(new)? {
        match kind {
            JSON | PROTOBUF | AVRO => avro::check(definition)?,
            PROTOBUF_NATIVE => protobuf::check(definition)?,
            _ => {}
        }
    }
    Ok(())
}

/// How many of a topic's latest versions a new one must be checked against.
pub fn versions_to_check(rule: Compatibility) -> usize {
    use Compatibility::*;
    match rule {
        AlwaysCompatible => 0,
        AlwaysIncompatible | Backward | Forward | Full => 1,
        BackwardTransitive | ForwardTransitive | FullTransitive => usize::MAX,
    }
}

/// Checks a new schema against one that the topic has. The error says what stands in the way.
pub fn check(new: &Schema, old: &Schema, version: SchemaVersion, rule: Compatibility) -> Result<(), String> {
    use Compatibility::*;
    let backward = || {
        can_read(new, old).map_err(|reason| format!("it cannot read what version {version} wrote: {reason}"))
    };
    let forward = || {
        can_read(old, new).map_err(|reason| format!("version {version} cannot read what it writes: {reason}"))
    };
    match rule {
        AlwaysCompatible => Ok(()),
        AlwaysIncompatible => Err("its namespace allows no change of schema".into()),
        Backward | BackwardTransitive => backward(),
        Forward | ForwardTransitive => forward(),
        Full | FullTransitive => backward().and_then(|()| forward()),
    }
}

fn can_read(reader: &Schema, writer: &Schema) -> Result<(), String> {
    if reader.kind != writer.kind {
        return Err("their types differ".into());
    }
    if reader.kind == KEY_VALUE && half_kinds(reader) != half_kinds(writer) {
        return Err("their key or value types differ".into());
    }
    Layout::of(reader).can_read(&Layout::of(writer))?;
    let is_java =
        reader.properties.iter().any(|(key, value)| key == MARK_OF_JAVA || value.contains(MARK_OF_JAVA));
    for ((kind, reader), (_, writer)) in parts(reader)?.into_iter().zip(parts(writer)?) {
        match kind {
            AVRO if is_java => avro::can_read(reader, writer, Decoder::JavaAvro)?,
            AVRO => avro::can_read(reader, writer, Decoder::Avro)?,
            JSON => avro::can_read(reader, writer, Decoder::Json)?,
            PROTOBUF => avro::can_read(reader, writer, Decoder::Protobuf)?,
            PROTOBUF_NATIVE => protobuf::can_read(reader, writer)?,
            _ => {}
        }
    }
    Ok(())
}

/// The type and the definition of the schema, or of its key and its value.
fn parts(schema: &Schema) -> Result<Vec<(i32, &[u8])>, String> {
    if schema.kind != KEY_VALUE {
        return Ok(vec![(schema.kind, &schema.definition)]);
    }
    let number = |name| match name {
        Some("JSON") => JSON,
        Some("PROTOBUF") => PROTOBUF,
        Some("AVRO") => AVRO,
        Some("PROTOBUF_NATIVE") => PROTOBUF_NATIVE,
        _ => 0,
    };
    let halves = halves(schema).ok_or("the key and value definitions are cut short")?;
    Ok(half_kinds(schema).map(number).into_iter().zip(halves).collect())
}

/// The definitions of a key and of a value, each of which follows its length.
pub fn halves(schema: &Schema) -> Option<[&[u8]; 2]> {
    let mut rest = &schema.definition[..];
    let mut next = || {
        let (length, bytes) = rest.split_first_chunk()?;
        let (half, after) = bytes.split_at_checked(i32::from_be_bytes(*length).max(0) as usize)?;
        rest = after;
        Some(half)
    };
    Some([next()?, next()?])
}

pub(crate) fn half_kinds(schema: &Schema) -> [Option<&str>; 2] {
    ["key.schema.type", "value.schema.type"].map(|name| schema.property(name))
}
