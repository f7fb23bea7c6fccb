//! A payload under a JSON schema, whose definition is Avro's. Every number keeps its value.
//!
//! A parser would turn each number into a double, and so round a decimal. Here a number stays text until it is known
//! that a double is what its producer meant, or that one spells it exactly.

use std::fmt;

use serde::Deserializer;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use super::types::{Logical, Schemas, Type, TypeId};
use crate::shown::{self, Input};

/// Producers are not held to their schema, so `root` only says what the numbers mean.
pub fn read(schemas: &Schemas, root: Option<TypeId>, input: &mut Input) -> Result<Value, String> {
    let text = std::mem::take(&mut input.rest);
    let whole = serde_json::from_slice(text).map_err(|error| error.to_string())?;
    Place { schemas, id: root, input, depth: 0 }.read(whole).map_err(|error| error.to_string())
}

/// Where a value stands, and what the schema expects there.
struct Place<'a, 'b> {
    schemas: &'a Schemas<'a>,
    id: Option<TypeId>,
    input: &'a mut Input<'b>,
    depth: usize,
}

impl<'a> Place<'a, '_> {
    fn read(self, raw: &RawValue) -> serde_json::Result<Value> {
        self.input.enter(self.depth).map_err(Error::custom)?;
        match raw.get().as_bytes().first() {
            Some(b'[' | b'{') => raw.deserialize_any(self),
            Some(b'-' | b'0'..=b'9') => Ok(number(raw.get(), self.expected())),
            _ => serde_json::from_str(raw.get()),
        }
    }

    fn read_inner(&mut self, id: Option<TypeId>, raw: &RawValue) -> serde_json::Result<Value> {
        Place { schemas: self.schemas, id, input: self.input, depth: self.depth + 1 }.read(raw)
    }

    /// JSON does not name a union's branch, so only that of an optional value is known.
    fn expected(&self) -> Option<&'a Type<'a>> {
        let types = &self.schemas.types;
        let Type::Union(branches, _) = &types[self.id?] else { return Some(&types[self.id?]) };
        match branches[..] {
            [null, other] | [other, null] if matches!(types[null], Type::Primitive("null", _)) => {
                Some(&types[other])
            }
            _ => None,
        }
    }
}

impl<'de> Visitor<'de> for Place<'_, '_> {
    type Value = Value;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an array or an object")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut source: A) -> Result<Value, A::Error> {
        let id = if let Some(&Type::Array(item)) = self.expected() { Some(item) } else { None };
        let mut items = Vec::new();
        while let Some(raw) = source.next_element()? {
            items.push(self.read_inner(id, raw).map_err(Error::custom)?);
        }
        Ok(items.into())
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut source: A) -> Result<Value, A::Error> {
        let mut pairs = Map::new();
        while let Some((name, raw)) = source.next_entry::<String, _>()? {
            let id = match self.expected() {
                Some(&Type::Map(value)) => Some(value),
                Some(Type::Record(_, fields, index)) => {
                    let place = self.schemas.known_word(&name).and_then(|word| index.find(word).next());
                    place.map(|place| fields[place].of)
                }
                _ => None,
            };
            pairs.insert(name, self.read_inner(id, raw).map_err(Error::custom)?);
        }
        Ok(pairs.into())
    }
}

fn number(text: &str, expected: Option<&Type>) -> Value {
    let double = text.parse().ok().filter(|double: &f64| double.is_finite());
    match (expected, text.parse::<i128>(), double) {
        (Some(Type::Primitive(_, Some(logical)) | Type::Fixed(_, _, Some(logical))), ..)
            if matches!(logical, Logical::Decimal { .. } | Logical::Other("big-decimal")) =>
        {
            text.into()
        }
        (_, Ok(integer), _) => shown::integer(integer),
        (Some(Type::Primitive("float" | "double", _)), _, Some(double)) => double.into(),
        (.., Some(double)) if digits(text) == digits(&format!("{double:e}")) => double.into(),
        _ => text.into(),
    }
}

/// A number's significant digits.
fn digits(number: &str) -> String {
    let before_exponent = number.chars().take_while(|it| !it.eq_ignore_ascii_case(&'e'));
    before_exponent.filter(char::is_ascii_digit).collect::<String>().trim_matches('0').into()
}
