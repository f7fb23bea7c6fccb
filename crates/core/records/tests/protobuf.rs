//! Native Protobuf schemas are compared by their fields.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use prost::encoding::{bytes, int32};
use records::{Compatibility, Schema, compatibility};
use serde_json::json;

const INT64: i32 = 3;
const INT32: i32 = 5;
const STRING: i32 = 9;
const MESSAGE: i32 = 11;
const ENUM: i32 = 14;

fn part(tag: u32, contents: impl AsRef<[u8]>) -> Vec<u8> {
    let mut out = Vec::new();
    bytes::encode(tag, &contents.as_ref().to_vec(), &mut out);
    out
}

fn number(tag: u32, value: i32) -> Vec<u8> {
    let mut out = Vec::new();
    int32::encode(tag, &value, &mut out);
    out
}

fn field(name: &str, tag: i32, kind: i32, more: &[u8]) -> Vec<u8> {
    part(2, [&part(1, name), &number(3, tag), &number(4, 1), &number(5, kind), more].concat())
}

/// An event that holds itself and a `Scan` with these fields, beside an enum with these symbols.
fn schema(fields: &[Vec<u8>], symbols: [&str; 2]) -> Schema {
    let scan = part(3, [part(1, "Scan"), fields.concat()].concat());
    let holds = |name, tag, of: &str| field(name, tag, MESSAGE, &part(6, of));
    let event =
        [part(1, "Event"), holds("scan", 1, ".port.Event.Scan"), holds("cause", 2, ".port.Event"), scan];
    let symbol = |index: usize| part(2, [part(1, symbols[index]), number(2, index as i32)].concat());
    let file = [
        part(2, "port"),
        part(4, event.concat()),
        part(5, [part(1, "State"), symbol(0), symbol(1)].concat()),
    ];
    with_descriptors(&BASE64_STANDARD.encode(part(1, file.concat())))
}

fn with_descriptors(descriptors: &str) -> Schema {
    let definition = json!({"fileDescriptorSet": descriptors, "rootMessageTypeName": "port.Event"});
    Schema {
        kind: 20,
        definition: definition.to_string().into(),
        name: String::new(),
        properties: Vec::new(),
    }
}

fn can_read(reader: &Schema, writer: &Schema) -> bool {
    compatibility::check_alone(reader).unwrap();
    compatibility::check(reader, writer, 0, Compatibility::Backward).is_ok()
}

#[test]
fn a_field_keeps_its_number_and_its_values() {
    let weight = |kind, more: &[u8]| field("weight", 1, kind, more);
    let (required, repeated, in_oneof) = (number(4, 2), number(4, 3), number(9, 0));
    let old = vec![weight(INT32, &[]), field("note", 2, STRING, &[])];
    for (new, reads_old, is_read_by_old) in [
        (vec![weight(INT32, &[]), field("added", 3, STRING, &[])], true, true),
        (vec![field("renamed", 1, INT32, &[])], true, true),
        (vec![weight(INT64, &[])], true, false),
        (vec![weight(STRING, &[])], false, false),
        (vec![field("weight", 3, INT32, &[])], false, false),
        (vec![weight(INT32, &repeated)], true, false),
        (vec![weight(INT32, &required)], false, true),
        (vec![weight(INT32, &part(7, "5"))], false, false),
        (vec![weight(INT32, &in_oneof), field("note", 2, STRING, &in_oneof)], false, true),
    ] {
        let [old, new] = [&old, &new].map(|fields| schema(fields, ["NEW", "LOST"]));
        assert_eq!((can_read(&new, &old), can_read(&old, &new)), (reads_old, is_read_by_old), "{new:?}");
    }
}

#[test]
fn a_symbol_keeps_its_number() {
    let with = |symbols| schema(&[field("state", 1, ENUM, &part(6, ".port.State"))], symbols);
    assert!(can_read(&with(["NEW", "LOST"]), &with(["NEW", "MISSING"])));
    assert!(!can_read(&with(["NEW", "LOST"]), &with(["LOST", "NEW"])));
}

#[test]
fn a_definition_without_descriptors_is_refused_but_one_that_is_stored_can_still_be_followed() {
    let empty = with_descriptors("");
    assert!(compatibility::check_alone(&empty).unwrap_err().contains("root message"));
    assert!(can_read(&schema(&[], ["NEW", "LOST"]), &empty));
}
