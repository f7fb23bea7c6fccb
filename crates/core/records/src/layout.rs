//! What only a schema's properties say of the bytes that it writes.
//!
//! A pair's definition does not say whether its key travels in the payload, and that of the older Protobuf type has no
//! field numbers. [Digests](crate::compatibility::digest) are stored, and leave properties out. So two such schemas are
//! the same only if their layouts are equal too.

use std::collections::{BTreeMap, HashMap};

use serde::Deserialize;

use crate::Schema;
use crate::protobuf::widens;
use crate::schema::{KEY_VALUE, PROTOBUF};

/// Java's client lists the outermost message's fields here. No other client says anything of them.
const FIELDS: &str = "__PARSING_INFO__";

/// See the module.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Layout {
    is_key_separate: bool,
    /// Of the message, or of a pair's key and value.
    fields: [Vec<Field>; 2],
}

#[derive(Debug, PartialEq, Eq, Deserialize)]
struct Field {
    number: i32,
    name: String,
    #[serde(rename = "type")]
    kind: String,
}

impl Layout {
    /// Whether the schema is of a type that has one.
    pub fn matters_for(schema: &Schema) -> bool {
        matches!(schema.kind, KEY_VALUE | PROTOBUF)
    }

    /// A list of fields that is not in Java's form is the application's own property, and says nothing.
    pub fn of(schema: &Schema) -> Self {
        let parse = |list: &str| serde_json::from_str::<Vec<Field>>(list).ok();
        let of_half = |name| {
            let properties: BTreeMap<String, String> = serde_json::from_str(schema.property(name)?).ok()?;
            parse(properties.get(FIELDS)?)
        };
        let fields = match schema.kind {
            KEY_VALUE => ["key.schema.properties", "value.schema.properties"].map(of_half),
            PROTOBUF => [schema.property(FIELDS).and_then(parse), None],
            _ => return Self::default(),
        };
        Self { is_key_separate: schema.is_key_separate(), fields: fields.map(Option::unwrap_or_default) }
    }

    /// Whether the two are alike in all that both say.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let mut lists = self.fields.iter().zip(&other.fields);
        self.is_key_separate == other.is_key_separate
            && lists.all(|(one, other)| one.is_empty() || other.is_empty() || one == other)
    }

    /// The error says what would be misread.
    pub(crate) fn can_read(&self, writer: &Self) -> Result<(), String> {
        if self.is_key_separate != writer.is_key_separate {
            return Err("one encodes its key INLINE, and the other SEPARATED".into());
        }
        self.fields.iter().zip(&writer.fields).try_for_each(|(read, written)| compare(read, written))
    }
}

fn compare(read: &[Field], written: &[Field]) -> Result<(), String> {
    let numbers: HashMap<_, _> = written.iter().map(|field| (&field.name, field.number)).collect();
    let kinds: HashMap<_, _> =
        written.iter().map(|field| (field.number, field.kind.to_lowercase())).collect();
    for Field { number, name, kind } in read {
        if let Some(other) = numbers.get(name).filter(|&other| other != number) {
            return Err(format!("the field {name:.64} is written as number {other}, and read as {number}"));
        }
        let kind = kind.to_lowercase();
        if let Some(other) = kinds.get(number).filter(|other| !widens(other, &kind)) {
            return Err(format!(
                "the field {name:.64} is written as {other:.16}, which cannot be read as {kind:.16}"
            ));
        }
    }
    Ok(())
}
