//! A Protobuf message as JSON, for a person to read. A field that the schema lacks is shown under its number.

use serde::Deserialize;
use serde_json::{Map, Value};

use super::{Field, REPEATED, TYPES, Types, parse};
use crate::shown::{self, Input};

const VARINT: u64 = 0;
const FIXED_64: u64 = 1;
const DELIMITED: u64 = 2;
const FIXED_32: u64 = 5;

/// Reads a message by a native schema's definition.
pub fn read_native(definition: &[u8], input: &mut Input) -> Result<Value, String> {
    let definition = parse(definition)?;
    let types = Types::of(&definition)?;
    types.read(&types.messages[definition.root()], input, 0)
}

/// Reads a message by the list of its own fields that Java's older kind of schema has among its properties.
pub fn read_listed(list: &str, input: &mut Input) -> Result<Value, String> {
    #[derive(Deserialize)]
    struct Listed {
        number: i32,
        name: String,
        #[serde(rename = "type")]
        kind: String,
        label: String,
    }
    let listed: Vec<Listed> =
        serde_json::from_str(list).map_err(|_| "its schema does not list its fields")?;
    let field = |Listed { number, name, kind, label }| {
        let kind =
            TYPES.iter().position(|name| name.eq_ignore_ascii_case(&kind)).map_or(0, |it| it as i32 + 1);
        let label = if label.ends_with("REPEATED") { REPEATED } else { 0 };
        Field { name, number, label, kind, ..Field::default() }
    };
    Types::default().read(&listed.into_iter().map(field).collect::<Vec<_>>(), input, 0)
}

/// Passing over so many fields in search of one counts as a value.
const FIELDS_PER_VALUE: usize = 256;

impl Types {
    fn read(&self, fields: &[Field], input: &mut Input, depth: usize) -> Result<Value, String> {
        let (mut message, unknown) = (Map::new(), Field::default());
        while !input.rest.is_empty() {
            let key = input.varint()?;
            let place = fields.iter().position(|field| u64::try_from(field.number) == Ok(key >> 3));
            let known = place.map(|place| &fields[place]);
            for _ in 0..place.unwrap_or(fields.len()) / FIELDS_PER_VALUE {
                input.enter(depth)?;
            }
            let name = known.map_or_else(|| (key >> 3).to_string(), |field| format!("{:.64}", field.name));
            let field = known.unwrap_or(&unknown);
            let mut values = Vec::new();
            if key & 7 == DELIMITED && known.is_some() && wire_type_of(field) != DELIMITED {
                input.enter(depth)?;
                within(input, |input| {
                    while !input.rest.is_empty() {
                        values.push(self.read_one(field, wire_type_of(field), input, depth)?);
                    }
                    Ok(())
                })?;
            } else {
                values.push(self.read_one(field, key & 7, input, depth)?);
            }
            match message.get_mut(&name) {
                Some(Value::Array(earlier)) => earlier.append(&mut values),
                _ if field.label == REPEATED || known.is_none() => _ = message.insert(name, values.into()),
                _ => _ = message.insert(name, values.pop().into()),
            }
        }
        Ok(message.into())
    }

    fn read_one(
        &self,
        field: &Field,
        wire_type: u64,
        input: &mut Input,
        depth: usize,
    ) -> Result<Value, String> {
        input.enter(depth)?;
        Ok(match (wire_type, field.kind()) {
            (VARINT, "bool") => (input.varint()? != 0).into(),
            (VARINT, "sint32" | "sint64") => shown::integer(shown::unzigzag(input.varint()?)),
            (VARINT, "int32" | "int64") => shown::integer(input.varint()?.cast_signed()),
            (VARINT, "enum") => {
                let number = input.varint()? as i32;
                let mut symbols = self.enums.get(field.type_name()).into_iter().flatten();
                let symbol = symbols.find(|symbol| symbol.number == number);
                symbol.map_or(number.into(), |symbol| format!("{:.64}", symbol.name).into())
            }
            (VARINT, _) => shown::integer(input.varint()?),
            (FIXED_64, "double") => shown::double(f64::from_le_bytes(input.array()?)),
            (FIXED_64, "sfixed64") => shown::integer(i64::from_le_bytes(input.array()?)),
            (FIXED_64, _) => shown::integer(u64::from_le_bytes(input.array()?)),
            (FIXED_32, "float") => shown::single(f32::from_le_bytes(input.array()?)),
            (FIXED_32, "sfixed32") => i32::from_le_bytes(input.array()?).into(),
            (FIXED_32, _) => u32::from_le_bytes(input.array()?).into(),
            (DELIMITED, "message") => {
                let fields = self.messages.get(field.type_name()).map_or(&[][..], Vec::as_slice);
                within(input, |input| self.read(fields, input, depth + 1))?
            }
            (DELIMITED, kind) => within(input, |input| {
                let text = str::from_utf8(input.rest).ok().filter(|_| kind != "bytes");
                Ok(text.map_or_else(|| shown::hex(input.rest), String::from).into())
            })?,
            _ => return Err("a field in it has an unknown wire type".into()),
        })
    }
}

/// Has `read` see only as many bytes as the length that comes next says.
fn within<T>(input: &mut Input, read: impl FnOnce(&mut Input) -> Result<T, String>) -> Result<T, String> {
    let length = input.varint()?;
    let inner = input.take(length)?;
    let after = std::mem::replace(&mut input.rest, inner);
    let value = read(input);
    input.rest = after;
    value
}

fn wire_type_of(field: &Field) -> u64 {
    match field.kind() {
        "double" | "fixed64" | "sfixed64" => FIXED_64,
        "float" | "fixed32" | "sfixed32" => FIXED_32,
        "string" | "bytes" | "message" | "group" | "unknown" => DELIMITED,
        _ => VARINT,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_message_reads_as_googles_library_wrote_it() {
        let definition =
            json!({ "fileDescriptorSet": FILES, "rootMessageTypeName": "port.Scan" }).to_string();
        let scan = read_native(definition.as_bytes(), &mut Input::new(SCAN));
        let expected = json!({
            "parcel": "Zürich", "grams": -5, "offset": -7, "state": "LOADED", "seal": "00ff", "serial": u64::MAX.to_string(),
            "gates": [1, 300], "at": [{ "lat": 47.4 }, { "lat": -1.5 }],
        });
        assert_eq!(scan, Ok(expected));
    }

    const FILES: &str = "\
        CuEBCgFzEgRwb3J0IqwBCgRTY2FuEg4KBnBhcmNlbBgBIAEoCRINCgVncmFtcxgCIAEoBRIOCgZvZmZzZXQYAyABKBISGgoFc3Rh\
        dGUYBCABKA4yCy5wb3J0LlN0YXRlEgwKBHNlYWwYBSABKAwSDgoGc2VyaWFsGAYgASgGEg0KBWdhdGVzGAcgAygNEhkKAmF0GAgg\
        AygLMg0ucG9ydC5TY2FuLkF0GhEKAkF0EgsKA2xhdBgBIAEoAiofCgVTdGF0ZRIKCgZTT1JURUQQABIKCgZMT0FERUQQAWIGcHJv\
        dG8z";
    const SCAN: &[u8] = b"\
        \x0a\x07\x5a\xc3\xbc\x72\x69\x63\x68\x10\xfb\xff\xff\xff\xff\xff\xff\xff\xff\x01\x18\x0d\x20\x01\x2a\
        \x02\x00\xff\x31\xff\xff\xff\xff\xff\xff\xff\xff\x3a\x03\x01\xac\x02\x42\x05\x0d\x9a\x99\x3d\x42\x42\
        \x05\x0d\x00\x00\xc0\xbf";
}
