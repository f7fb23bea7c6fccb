//! Avro's rules of schema resolution, and the bounds on the work of applying them.

use records::avro::{self, Decoder};
use serde_json::{Value, json};

fn record(fields: Value) -> Value {
    json!({"type": "record", "name": "Event", "namespace": "harbor", "fields": fields})
}

fn verdict(reader: &Value, writer: &Value, decoder: Decoder) -> Result<(), String> {
    avro::can_read(reader.to_string().as_bytes(), writer.to_string().as_bytes(), decoder)
}

fn can_read(reader: &Value, writer: &Value) -> bool {
    verdict(reader, writer, Decoder::Avro).is_ok()
}

fn named(name: &str, field: &str, of: Value) -> Value {
    json!({"type": "record", "name": name, "fields": [{"name": field, "type": of}]})
}

fn event(of: Value) -> Value {
    named("Event", "body", of)
}

#[test]
fn avro_resolution() {
    let field = |name: &str, of: Value| record(json!([{"name": name, "type": of}]));
    let colours = |symbols: Value| json!({"type": "enum", "name": "Colour", "symbols": symbols});
    let list =
        |of: &str| record(json!([{"name": "head", "type": of}, {"name": "tail", "type": ["null", "Event"]}]));
    // Each reader can read its writer, and not the other way round.
    let pairs = [
        (json!("long"), json!("int")),
        (json!(["null", "string"]), json!("string")),
        (json!({"type": "array", "items": "double"}), json!({"type": "array", "items": "float"})),
        (json!({"type": "map", "values": ["int", "null"]}), json!({"type": "map", "values": "int"})),
        (colours(json!(["red", "green"])), colours(json!(["red"]))),
        (record(json!([])), field("id", json!({"type": "long", "logicalType": "timestamp-millis"}))),
        (record(json!([{"name": "new", "aliases": ["old"], "type": "int"}])), field("old", json!("int"))),
        (list("long"), list("int")),
    ];
    for (reader, writer) in pairs {
        assert!(can_read(&reader, &writer) && !can_read(&writer, &reader), "{reader} and {writer}");
    }
    let fixed = |size| json!({"type": "fixed", "name": "Hash", "size": size});
    assert!(can_read(&fixed(8), &fixed(8)) && !can_read(&fixed(8), &fixed(9)));
}

#[test]
fn a_schema_that_doubles_at_every_level_is_compared_in_time() {
    let mut json = json!("int");
    for level in 0..30 {
        let again = json.get("name").unwrap_or(&json).clone();
        json = json!({"type": "record", "name": format!("L{level}"), "fields": [{"name": "a", "type": json}, {"name": "b", "type": again}]});
    }
    assert!(can_read(&json, &json));
}

#[test]
fn the_symbols_of_an_enum_count_each_time_that_it_is_compared() {
    let symbols: Vec<_> = (0..30_000).map(|n| format!("{n:x}")).collect();
    let large = json!({"type": "enum", "name": "E", "symbols": symbols});
    let fields = |of: &dyn Fn(usize) -> Value| {
        record((0..100).map(|n| json!({"name": format!("f{n}"), "type": of(n)})).collect())
    };
    let writer = fields(&|n| if n == 0 { large.clone() } else { json!("E") });
    let reader =
        fields(&|n| json!({"type": "enum", "name": format!("n{n}.E"), "symbols": ["0"], "default": "0"}));
    assert!(can_read(&writer, &writer));
    assert!(verdict(&reader, &writer, Decoder::Avro).unwrap_err().contains("too intricate"));
}

#[test]
fn many_event_types_that_share_a_header_are_not_too_intricate() {
    let header: Vec<_> =
        (0..60).map(|n| json!({"name": format!("h{n}"), "type": ["null", "string"]})).collect();
    let header = json!({"type": "record", "name": "Header", "fields": header});
    let kind =
        |n| named(&format!("Kind{n}"), "header", if n == 0 { header.clone() } else { json!("Header") });
    let [fewer, more] = [2000, 2001].map(|count| event((0..count).map(kind).collect()));
    assert!(can_read(&more, &fewer));
    assert_eq!(
        verdict(&fewer, &more, Decoder::Avro).unwrap_err(),
        "in body, the union has no branch for Kind2000"
    );
}

#[test]
fn a_long_chain_of_records_needs_no_deep_stack() {
    let link = |n: usize| {
        named(&format!("L{n}"), "next", if n == 0 { json!("int") } else { json!(format!("L{}", n - 1)) })
    };
    let chain = record((0..3000).map(|n| json!({"name": format!("f{n}"), "type": link(n)})).collect());
    assert!(can_read(&chain, &chain));
}

#[test]
fn the_branch_of_a_union_is_chosen_by_its_name() {
    let gps = json!({"type": "record", "name": "Gps", "fields": [{"name": "lat", "type": ["null", "double"], "default": null}]});
    let with_weight = |of| event(json!([named("Scan", "weight", json!(of)), gps]));
    for decoder in [Decoder::Avro, Decoder::JavaAvro, Decoder::Json] {
        let refusal = verdict(&with_weight("int"), &with_weight("string"), decoder);
        assert_eq!(refusal.unwrap_err(), "in body, in weight, string cannot be read as int");
        assert!(verdict(&event(json!([gps])), &with_weight("int"), decoder).is_err());
        assert!(verdict(&event(gps.clone()), &with_weight("int"), decoder).is_err());
    }
    let scan = |name, of| named(name, "weight", json!(of));
    let both = |first, second| event(json!([scan("v1.Scan", first), scan("v2.Scan", second)]));
    assert!(can_read(&both("int", "string"), &both("int", "string")));
    assert!(!can_read(&both("int", "string"), &both("string", "int")));
    assert!(!can_read(&both("int", "string"), &event(json!([scan("v3.Scan", "int")]))));
}

#[test]
fn an_inner_record_is_renamed_only_with_an_alias_or_for_a_decoder_that_ignores_names() {
    let scan = |name| named(name, "weight", json!("int"));
    assert!(can_read(&scan("New"), &scan("Old")));
    for within in [|of| event(of), |of| event(json!(["null", of]))] {
        let (mut new, old) = (scan("New"), within(scan("Old")));
        assert!(!can_read(&within(new.clone()), &old));
        for decoder in [Decoder::JavaAvro, Decoder::Json] {
            assert_eq!(verdict(&within(new.clone()), &old, decoder), Ok(()));
        }
        new["aliases"] = json!(["elsewhere.Old"]);
        assert!(!can_read(&within(new.clone()), &old));
        new["aliases"] = json!(["Old"]);
        assert!(can_read(&within(new), &old));
    }
}

#[test]
fn a_logical_type_keeps_its_meaning() {
    let decimal = |precision, scale| json!({"type": "bytes", "logicalType": "decimal", "precision": precision, "scale": scale});
    let long = |logical| json!({"type": "long", "logicalType": logical});
    let date = json!({"type": "int", "logicalType": "date"});
    for (one, other) in [
        (decimal(12, 2), decimal(12, 4)),
        (decimal(12, 2), decimal(14, 2)),
        (long("timestamp-millis"), long("timestamp-micros")),
        (long("timestamp-millis"), date),
    ] {
        assert!(
            can_read(&one, &one) && !can_read(&one, &other) && !can_read(&other, &one),
            "{one} and {other}"
        );
    }
    assert!(can_read(&json!("bytes"), &decimal(12, 2)) && !can_read(&decimal(12, 2), &json!("bytes")));
    assert!(
        can_read(&long("timestamp-millis"), &json!("long"))
            && can_read(&long("time-micros"), &long("unknown"))
    );
}

#[test]
fn a_default_that_is_needed_is_of_its_type_or_null() {
    let is_usable = |of: &Value, default: Value| {
        can_read(&record(json!([{"name": "new", "type": of, "default": default}])), &record(json!([])))
    };
    for (of, good, bad) in [
        (json!("int"), json!(7), json!(1u64 << 40)),
        (json!("long"), json!(-7), json!("7")),
        (json!("double"), json!("NaN"), json!("none")),
        (json!("bytes"), json!("\u{ff}"), json!("\u{100}")),
        (json!(["null", "boolean"]), json!(false), json!("null")),
        (json!({"type": "fixed", "name": "F", "size": 2}), json!("ab"), json!("abc")),
        (json!({"type": "enum", "name": "E", "symbols": ["A"]}), json!("A"), json!("B")),
        (json!({"type": "array", "items": "int"}), json!([1]), json!([1, "2"])),
        (json!({"type": "map", "values": "int"}), json!({}), json!([])),
        (named("R", "x", json!("int")), json!({"x": 1}), json!({})),
    ] {
        assert!(is_usable(&of, good) && is_usable(&of, Value::Null) && !is_usable(&of, bad), "{of}");
    }
}

#[test]
fn a_field_has_one_source() {
    let fields =
        |names: &[&str]| record(names.iter().map(|name| json!({"name": name, "type": "int"})).collect());
    let renamed = json!({"name": "new", "aliases": ["old"], "type": "int"});
    assert!(!can_read(&record(json!([renamed])), &fields(&["old", "new"])));
    assert!(!can_read(&record(json!([renamed, {"name": "old", "type": "int"}])), &fields(&["old"])));
}

#[test]
fn json_and_protobuf_are_read_without_the_writers_schema() {
    let symbols = |symbols| json!({"type": "enum", "name": "E", "symbols": symbols, "default": "A"});
    let renamed = record(json!([{"name": "new", "aliases": ["body"], "type": "int"}]));
    for (reader, writer, decoder) in [
        (renamed, event(json!("int")), Decoder::Json),
        (symbols(json!(["A"])), symbols(json!(["A", "B"])), Decoder::Json),
        (json!("string"), json!("bytes"), Decoder::Json),
        (json!("double"), json!("int"), Decoder::Protobuf),
    ] {
        assert!(can_read(&reader, &writer) && verdict(&reader, &writer, decoder).is_err(), "{reader}");
    }
}

#[test]
fn a_flawed_schema_is_refused_but_one_that_is_stored_can_still_be_followed() {
    let colour = |symbols| json!({"type": "enum", "name": "Colour", "symbols": symbols});
    let two = |a: Value, b: Value| record(json!([{"name": "a", "type": a}, {"name": "b", "type": b}]));
    let check = |json: &Value| avro::check(json.to_string().as_bytes());
    for flawed in [
        record(json!([{"name": "a", "type": "int"}, {"name": "a", "type": "int"}])),
        event(json!(["null", ["int", "string"]])),
        event(json!(["int", {"type": "int", "logicalType": "date"}])),
        colour(json!(["red", "red"])),
        json!({"type": "enum", "name": "Colour", "symbols": ["red"], "default": "green"}),
        two(colour(json!(["red"])), colour(json!(["green"]))),
    ] {
        assert!(check(&flawed).is_err() && can_read(&flawed, &flawed), "{flawed}");
    }
    assert_eq!(check(&two(colour(json!(["red"])), colour(json!(["red"])))), Ok(()));
    assert!(check(&event(json!("Unknown"))).unwrap_err().ends_with("Unknown is not defined"));
}

#[test]
fn names_are_found_in_their_namespaces_and_a_long_one_is_not_quoted_in_full() {
    let fixed = |name: &str, size| json!({"type": "fixed", "name": name, "size": size});
    let third = |of: &str| {
        record(
            json!([{"name": "a", "type": fixed("H", 1)}, {"name": "b", "type": fixed("other.H", 2)}, {"name": "c", "type": of}]),
        )
    };
    assert!(can_read(&third("H"), &third("harbor.H")) && !can_read(&third("H"), &third("other.H")));
    let long = record(json!([{"name": "n".repeat(100_000), "type": "int"}]));
    assert!(verdict(&long, &record(json!([])), Decoder::Avro).unwrap_err().len() < 200);
}
