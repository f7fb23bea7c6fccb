//! A message's payload as JSON, by the schema that it was written with.

use serde_json::{Value, json};

use crate::avro::Encoding;
use crate::compatibility::{half_kinds, halves};
use crate::protobuf::reading;
pub use crate::shown::hex;
use crate::shown::{self, Input};
use crate::{Schema, avro};

/// The error says why it does not fit. Bytes become hexadecimal, and integers beyond 53 bits and decimals text.
pub fn decode(schema: &Schema, payload: &[u8]) -> Result<Value, String> {
    let property =
        |wanted| schema.properties.iter().find(|(name, _)| name == wanted).map(|(_, it)| it.as_str());
    match (schema.kind_name(), halves(schema)) {
        ("PROTOBUF", _) => {
            reading::read_listed(property("__PARSING_INFO__").unwrap_or(""), &mut Input::new(payload))
        }
        ("KEY_VALUE", Some([key, value])) => {
            let [key_kind, value_kind] = half_kinds(schema).map(|kind| kind.unwrap_or("NONE"));
            if schema.is_key_separate() {
                return decode_as(value_kind, value, payload);
            }
            let mut input = Input::new(payload);
            let mut half = |kind, definition| match u64::try_from(i32::from_be_bytes(input.array()?)) {
                Ok(length) => decode_as(kind, definition, input.take(length)?),
                Err(_) => Ok(Value::Null),
            };
            Ok(json!({ "key": half(key_kind, key)?, "value": half(value_kind, value)? }))
        }
        (kind, _) => decode_as(kind, &schema.definition, payload),
    }
}

/// Does what [`decode`] does, for many payloads of one schema.
pub struct Decoder {
    schema: Schema,
    avro: Option<avro::Reader<'static>>,
}

impl Decoder {
    /// Some of its memory is never freed, so it suits a command that meets a few schemas, and not a broker.
    pub fn lasting(schema: Schema) -> Self {
        let encoding = match schema.kind_name() {
            "AVRO" => Some(Encoding::Binary),
            "JSON" => Some(Encoding::Json),
            _ => None,
        };
        Self { avro: encoding.map(|encoding| avro::Reader::lasting(&schema.definition, encoding)), schema }
    }

    /// The error says why the payload does not fit.
    pub fn decode(&self, payload: &[u8]) -> Result<Value, String> {
        let Some(avro) = &self.avro else { return decode(&self.schema, payload) };
        let input = &mut Input::new(payload);
        ended(avro.read(input)?, input)
    }
}

fn decode_as(kind: &str, definition: &[u8], payload: &[u8]) -> Result<Value, String> {
    let input = &mut Input::new(payload);
    let value = match kind {
        "STRING" => return str::from_utf8(payload).map(Value::from).map_err(|_| "it is not UTF-8".into()),
        "JSON" => avro::read(definition, Encoding::Json, input)?,
        "AVRO" => avro::read(definition, Encoding::Binary, input)?,
        "PROTOBUF_NATIVE" => reading::read_native(definition, input)?,
        "BOOLEAN" => (input.array()? != [0]).into(),
        "INT8" => i8::from_be_bytes(input.array()?).into(),
        "INT16" => i16::from_be_bytes(input.array()?).into(),
        "INT32" => i32::from_be_bytes(input.array()?).into(),
        "INT64" | "DATE" | "TIME" | "TIMESTAMP" | "LOCAL_DATE" | "LOCAL_TIME" => {
            shown::integer(i64::from_be_bytes(input.array()?))
        }
        "FLOAT" => shown::single(f32::from_be_bytes(input.array()?)),
        "DOUBLE" => shown::double(f64::from_be_bytes(input.array()?)),
        "INSTANT" => {
            json!({ "seconds": i64::from_be_bytes(input.array()?), "nanos": i32::from_be_bytes(input.array()?) })
        }
        "LOCAL_DATE_TIME" => {
            json!({ "day": i64::from_be_bytes(input.array()?), "nanos": i64::from_be_bytes(input.array()?) })
        }
        _ => return Ok(hex(payload).into()),
    };
    ended(value, input)
}

fn ended(value: Value, input: &Input) -> Result<Value, String> {
    if input.rest.is_empty() { Ok(value) } else { Err(format!("{} bytes are left over", input.rest.len())) }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn schema(kind: &str, definition: &str) -> Schema {
        let kind = Schema::KINDS.iter().position(|&name| name == kind).unwrap() as i32;
        Schema { kind, definition: definition.to_owned().into(), name: String::new(), properties: Vec::new() }
    }

    #[test]
    fn decimals_and_large_integers_keep_every_digit() {
        let decimal = schema("AVRO", r#"{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}"#);
        assert_eq!(decode(&decimal, &[4, 0x04, 0xe2]), Ok("12.50".into()));
        assert_eq!(decode(&decimal, &[2, 0xfb]), Ok("-0.05".into()));
        assert_eq!(decode(&schema("INT64", ""), &i64::MAX.to_be_bytes()), Ok(i64::MAX.to_string().into()));
        assert_eq!(decode(&schema("JSON", ""), b"[9007199254740993,1]"), Ok(json!(["9007199254740993", 1])));
    }

    #[test]
    fn no_number_under_a_json_schema_changes_its_value() {
        let decimal = r#"{"type":"bytes","logicalType":"decimal","precision":60,"scale":2}"#;
        let fields = format!(
            r#"{{"name":"lat","type":"double"}},{{"name":"sums","type":["null",{{"type":"array","items":{decimal}}}]}}"#
        );
        let fix = schema("JSON", &format!(r#"{{"type":"record","name":"Fix","fields":[{fields}]}}"#));
        let payload =
            br#"{"lat":49.997196002351764,"sums":[12.50,7],"more":[7823279353.76489673,0.250,1e999,1E-999]}"#;
        let exact = json!({
            "lat": 49.997196002351764,
            "sums": ["12.50", "7"],
            "more": ["7823279353.76489673", 0.25, "1e999", "1E-999"],
        });
        assert_eq!(decode(&fix, payload), Ok(exact.clone()));
        assert_eq!(Decoder::lasting(fix.clone()).decode(payload), Ok(exact));

        let commas = ",".repeat(200_000);
        assert_eq!(decode(&fix, format!(r#""{commas}""#).as_bytes()), Ok(commas.into()));
        let wide = [&[34, 1][..], &[0; 16]].concat();
        assert_eq!(
            decode(&schema("AVRO", decimal), &wide),
            Ok("3402823669209384634633746074317682114.56".into())
        );
    }

    #[test]
    fn a_payload_that_does_not_fit_is_refused_however_it_is_made() {
        let endless = schema("AVRO", r#"{"type":"record","name":"R","fields":[{"name":"r","type":"R"}]}"#);
        assert!(decode(&endless, &[]).unwrap_err().contains("too deeply"));
        let cells = format!("[{}0]", r#"{"h":0},"#.repeat(100_000));
        assert!(decode(&schema("JSON", ""), cells.as_bytes()).is_err_and(|error| error.contains("too many")));
        let nulls = schema("AVRO", r#"{"type":"array","items":"null"}"#);
        assert!(decode(&nulls, &[0xfe, 0xff, 0xff, 0xff, 0xff, 0x7f]).unwrap_err().contains("too many"));
        assert_eq!(decode(&schema("AVRO", r#""int""#), &[2, 2]), Err("1 bytes are left over".into()));

        let mut listed = schema("PROTOBUF", "");
        let field = r#"[{"number":1,"name":"a","type":"MESSAGE","label":"LABEL_REPEATED"}]"#;
        listed.properties.push(("__PARSING_INFO__".into(), field.into()));
        assert_eq!(decode(&listed, &[10, 2, 8, 7]), Ok(json!({ "a": [{ "1": [7] }] })));
        let map =
            schema("AVRO", r#"{"type":"map","values":["null","string",{"type":"array","items":"double"}]}"#);
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let payload: Vec<u8> = (0..random.random_range(0..12))
                .map(|_| random.random::<u8>() >> random.random_range(0..8))
                .collect();
            let _ = (decode(&listed, &payload), decode(&map, &payload));
        }
    }
}
