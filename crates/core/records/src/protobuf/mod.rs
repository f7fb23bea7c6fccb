//! Whether a reader with one native Protobuf schema gets the right value for all that is written with another.
//!
//! Protobuf's decoders see only numbers and wire types, and seldom fail. A field that has changed comes out as another
//! value, or as its default. So the two root messages are compared field by field, and so are those that they hold.

pub mod reading;

use std::collections::{HashMap, HashSet};

use base64::Engine;
use base64::alphabet::STANDARD;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use prost::Message as _;
use serde::Deserialize;

use crate::steps::Steps;

/// The C++ client pads wrongly.
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);
/// The types of fields, in the order of their numbers in `descriptor.proto`, from 1.
#[rustfmt::skip]
const TYPES: [&str; 18] = [
    "double", "float", "int64", "uint64", "int32", "fixed64", "fixed32", "bool", "string", "group", "message", "bytes",
    "uint32", "enum", "sfixed32", "sfixed64", "sint32", "sint64",
];
const REQUIRED: i32 = 2;
const REPEATED: i32 = 3;
/// Full names repeat their packages, so together they can be far longer than the schema.
const NAME_BYTES_MAX: usize = 4 << 20;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Definition {
    #[serde(default)]
    file_descriptor_set: String,
    root_message_type_name: String,
}

// What is compared of `descriptor.proto`.

#[derive(prost::Message)]
struct Files {
    #[prost(message, repeated, tag = 1)]
    files: Vec<File>,
}

#[derive(prost::Message)]
struct File {
    #[prost(string, tag = 2)]
    package: String,
    #[prost(message, repeated, tag = 4)]
    messages: Vec<Message>,
    #[prost(message, repeated, tag = 5)]
    enums: Vec<Enum>,
}

#[derive(prost::Message)]
struct Message {
    #[prost(string, tag = 1)]
    name: String,
    #[prost(message, repeated, tag = 2)]
    fields: Vec<Field>,
    #[prost(message, repeated, tag = 3)]
    messages: Vec<Message>,
    #[prost(message, repeated, tag = 4)]
    enums: Vec<Enum>,
}

#[derive(prost::Message)]
struct Field {
    #[prost(string, tag = 1)]
    name: String,
    #[prost(int32, tag = 3)]
    number: i32,
    #[prost(int32, tag = 4)]
    label: i32,
    #[prost(int32, tag = 5)]
    kind: i32,
    #[prost(string, tag = 6)]
    type_name: String,
    #[prost(string, tag = 7)]
    default: String,
    #[prost(int32, optional, tag = 9)]
    oneof: Option<i32>,
}

#[derive(prost::Message)]
struct Enum {
    #[prost(string, tag = 1)]
    name: String,
    #[prost(message, repeated, tag = 2)]
    symbols: Vec<Symbol>,
}

#[derive(prost::Message)]
struct Symbol {
    #[prost(string, tag = 1)]
    name: String,
    #[prost(int32, tag = 2)]
    number: i32,
}

/// A schema's messages and enums, by their full names.
#[derive(Default)]
struct Types {
    messages: HashMap<String, Vec<Field>>,
    enums: HashMap<String, Vec<Symbol>>,
    name_bytes: usize,
}

/// Checks that a definition describes its root message. The error says why not.
pub fn check(definition: &[u8]) -> Result<(), String> {
    Types::of(&parse(definition)?).map(drop)
}

/// Checks one definition against another. The error says what stands in the way.
pub fn can_read(reader: &[u8], writer: &[u8]) -> Result<(), String> {
    let [reader, writer] = [reader, writer].map(parse);
    let (reader, writer) = (reader?, writer?);
    let root = reader.root();
    if root != writer.root() {
        return Err("their root messages differ".into());
    }
    // One that was stored before definitions were checked may have no fields to compare.
    let (Ok(reader), Ok(writer)) = (Types::of(&reader), Types::of(&writer)) else { return Ok(()) };
    let (mut waiting, mut seen, mut steps) = (vec![(root, root)], HashSet::new(), Steps::default());
    while let Some(names) = waiting.pop() {
        if let (Some(fields), Some(written)) = (reader.messages.get(names.0), writer.messages.get(names.1))
            && seen.insert(names)
        {
            steps.spend(fields.iter().chain(written).map(Field::lookups).sum())?;
            for (field, written) in pair_fields(fields, written)? {
                let names = (field.type_name(), written.type_name());
                if let (Some(symbols), Some(written)) = (reader.enums.get(names.0), writer.enums.get(names.1))
                    && seen.insert(names)
                {
                    steps.spend(
                        symbols.iter().chain(written).map(|symbol| 1 + symbol.name.len() / 64).sum(),
                    )?;
                    compare_symbols(symbols, written)?;
                }
                waiting.push(names);
            }
        }
    }
    Ok(())
}

fn parse(definition: &[u8]) -> Result<Definition, String> {
    serde_json::from_slice(definition)
        .map_err(|error| format!("its definition is not one of Protobuf: {error}"))
}

impl Definition {
    fn root(&self) -> &str {
        self.root_message_type_name.trim_start_matches('.')
    }
}

impl Types {
    fn of(definition: &Definition) -> Result<Self, String> {
        let bytes = BASE64.decode(definition.file_descriptor_set.trim_end().trim_end_matches('='));
        let files = bytes.ok().and_then(|bytes| Files::decode(bytes.as_slice()).ok());
        let mut types = Self::default();
        for file in files.ok_or("its fileDescriptorSet is not a set of descriptors in base 64")?.files {
            types.add(&file.package, file.messages, file.enums)?;
        }
        if !types.messages.contains_key(definition.root()) {
            return Err(format!("it does not describe its root message, {:.64}", definition.root()));
        }
        Ok(types)
    }

    fn add(&mut self, scope: &str, messages: Vec<Message>, enums: Vec<Enum>) -> Result<(), String> {
        self.name_bytes += scope.len() * (messages.len() + enums.len());
        if self.name_bytes > NAME_BYTES_MAX {
            return Err("its names are too long to compare".into());
        }
        let full = |name: String| if scope.is_empty() { name } else { format!("{scope}.{name}") };
        self.enums.extend(enums.into_iter().map(|Enum { name, symbols }| (full(name), symbols)));
        for Message { name, fields, messages, enums } in messages {
            let name = full(name);
            self.add(&name, messages, enums)?;
            self.messages.insert(name, fields);
        }
        Ok(())
    }
}

/// The reader's fields that are written, each with the writer's.
fn pair_fields<'a>(fields: &'a [Field], written: &'a [Field]) -> Result<Vec<(&'a Field, &'a Field)>, String> {
    let by_number: HashMap<_, _> = written.iter().map(|field| (field.number, field)).collect();
    let by_name: HashMap<_, _> = written.iter().map(|field| (&field.name, field)).collect();
    let (mut pairs, mut oneofs) = (Vec::new(), HashMap::new());
    for field in fields {
        let refuse = |reason: String| Err(format!("the field {:.64} {reason}", field.name));
        if let Some(namesake) = by_name.get(&field.name).filter(|namesake| namesake.number != field.number) {
            return refuse(format!("is written as number {}, and read as {}", namesake.number, field.number));
        }
        let found = by_number.get(&field.number).copied();
        if field.label == REQUIRED && found.is_none_or(|written| written.label != REQUIRED) {
            return refuse("is required, and is not always written".into());
        }
        let Some(written) = found else { continue };
        if !widens(written.kind(), field.kind()) {
            return refuse(format!(
                "is written as {}, which cannot be read as {}",
                written.kind(),
                field.kind()
            ));
        }
        if written.label == REPEATED && field.label != REPEATED {
            return refuse("is written many times, and read once".into());
        }
        if written.default != field.default {
            return refuse("has another default".into());
        }
        // The reader keeps only the last member of a oneof.
        if let Some(oneof) = field.oneof
            && let Some(earlier) = oneofs.insert(oneof, written.oneof)
            && (earlier.is_none() || earlier != written.oneof)
        {
            return refuse("can be written together with another of its oneof".into());
        }
        pairs.push((field, written));
    }
    Ok(pairs)
}

/// A symbol that the reader lacks is harmless, since decoders say that they do not know it.
fn compare_symbols(symbols: &[Symbol], written: &[Symbol]) -> Result<(), String> {
    let numbers: HashMap<_, _> = written.iter().map(|symbol| (&symbol.name, symbol.number)).collect();
    match symbols
        .iter()
        .find(|symbol| numbers.get(&symbol.name).is_some_and(|&number| number != symbol.number))
    {
        Some(symbol) => Err(format!("the symbol {:.64} has another number", symbol.name)),
        None => Ok(()),
    }
}

/// Whether the two have one wire type, and every value of the first comes out unchanged.
pub(crate) fn widens(written: &str, read: &str) -> bool {
    written == read
        || matches!(
            (written, read),
            ("bool", "int32" | "int64" | "uint32" | "uint64")
                | ("int32", "int64" | "enum")
                | ("enum", "int32" | "int64")
                | ("uint32", "uint64" | "int64")
                | ("sint32", "sint64")
                | ("string" | "message", "bytes")
                | ("bytes", "string")
        )
}

impl Field {
    fn kind(&self) -> &'static str {
        usize::try_from(self.kind).ok().and_then(|kind| TYPES.get(kind.checked_sub(1)?)).unwrap_or(&"unknown")
    }

    fn type_name(&self) -> &str {
        self.type_name.trim_start_matches('.')
    }

    fn lookups(&self) -> usize {
        4 + (self.name.len() + self.type_name.len() + self.default.len()) / 64
    }
}
