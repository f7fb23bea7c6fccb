//! Reading a query or a body.
//!
//! A name that the handler's type does not have is passed over, and logged once. Pulsar's libraries add fields of
//! their own with each release, which the caller never set, so to refuse those would break stock tools. What we know
//! that we would fail to honour must therefore be declared in the handler's type, and refused there. So is
//! a field of a body that is set, and whose name is nearly one that we know.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri};
use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use transport::LoggedOnce;

use crate::Broker;
use crate::failure::Failure;
use crate::turn::read_body;

pub const BODY_BYTES_MAX: usize = 64 << 10;
/// JSON may spend six bytes on each byte of a schema.
pub const LARGE_BODY_BYTES_MAX: usize = 2 << 20;

/// How many values a body may have. Each takes about 100 bytes once it is read, and an object as much as eight do.
const VALUES_MAX: usize = 100_000;
const OBJECT_WEIGHT: usize = 8;

/// The query of a handler that takes none.
#[derive(Deserialize)]
pub struct NoQuery {}

/// Reads a query.
pub fn from_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, Failure> {
    let pairs = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    deserialize(serde_urlencoded::Deserializer::new(pairs))
}

/// Reads a body, or a part of one.
pub fn from_json<T: DeserializeOwned>(json: &Value) -> Result<T, Failure> {
    let known = fields_of::<T>();
    for (name, value) in json.as_object().into_iter().flatten() {
        refuse_if_misspelt(name, value, known)?;
    }
    deserialize(json)
}

/// The names of its fields, if it is a struct.
pub fn fields_of<T: DeserializeOwned>() -> &'static [&'static str] {
    let mut known: &[&str] = &[];
    let _ = T::deserialize(FieldNames(&mut known));
    known
}

/// Tools write a field that is not set in any of these ways.
pub fn is_empty(value: &Value) -> bool {
    [Value::Null, json!(""), json!([]), json!({})].contains(value)
}

/// Refuses a field that is set, and that is a slip for a `known` one: whoever wrote it relies on its effect.
pub fn refuse_if_misspelt(name: &str, value: &Value, known: &[&str]) -> Result<(), Failure> {
    if is_empty(value) || known.contains(&name) {
        return Ok(());
    }
    let letters = |name: &str| name.replace(['_', '-', ' '], "").to_lowercase();
    let written = letters(name);
    let is_meant = |known: &&&str| {
        let known = letters(known);
        let slips_max = if known.len() < 8 { 1 } else { 2 };
        known.len().abs_diff(written.len()) <= slips_max
            && strsim::osa_distance(&known, &written) <= slips_max
    };
    known.iter().find(is_meant).map_or(Ok(()), |meant| Err(misspelt(name, meant)))
}

pub fn misspelt(name: &str, meant: &str) -> Failure {
    Failure::malformed(format!("there is no field `{name}`; is `{meant}` meant?"))
}

/// Reads nothing, and notes the names of the fields that a type asks for.
struct FieldNames<'a>(&'a mut &'static [&'static str]);

impl<'de> Deserializer<'de> for FieldNames<'_> {
    type Error = serde::de::value::Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
        Err(serde::de::Error::custom("there is nothing to read"))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        visitor.visit_some(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        *self.0 = fields;
        self.deserialize_any(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf unit unit_struct newtype_struct seq
        tuple tuple_struct map enum identifier ignored_any
    }
}

fn deserialize<'de, T: DeserializeOwned>(source: impl Deserializer<'de>) -> Result<T, Failure> {
    // The `?` is how the path shows an optional value.
    let mut note = |path: serde_ignored::Path| pass_over(&path.to_string().replace("?.", ""));
    serde_path_to_error::deserialize(serde_ignored::Deserializer::new(source, &mut note))
        .map_err(Failure::malformed)
}

/// Tells the operator of a field or a parameter that nothing reads.
pub fn pass_over(name: &str) {
    static PASSED_OVER: LoggedOnce = LoggedOnce::new();
    if let Some(name) = PASSED_OVER.first_time(name) {
        tracing::info!(name, "an admin request has a field or a parameter that has no effect here");
    }
}

/// Refuses a parameter that we know, and would fail to honour. Tools send an empty one when it is not set.
pub fn refuse_if_set(name: &str, value: Option<String>) -> Result<(), Failure> {
    let value = value.filter(|value| !value.is_empty());
    value.map_or(Ok(()), |value| Err(Failure::not_honoured("parameter", name, &value.into())))
}

/// A handler's query.
pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        from_query(&parts.uri).map(Self)
    }
}

/// A handler's JSON body, whatever its declared type. An empty one reads as `null`. That of a schema or of messages is large.
pub struct Body<T, const IS_LARGE: bool = false>(pub T);

impl<T: DeserializeOwned, const IS_LARGE: bool> FromRequest<Arc<dyn Broker>> for Body<T, IS_LARGE> {
    type Rejection = Failure;

    async fn from_request(request: Request, broker: &Arc<dyn Broker>) -> Result<Self, Failure> {
        let bytes_max = if IS_LARGE { LARGE_BODY_BYTES_MAX } else { BODY_BYTES_MAX };
        let bytes = read_body(request.into_body(), bytes_max, broker.patience()).await?;
        from_json(&json_in(&bytes)?.unwrap_or_default()).map(Self)
    }
}

/// A policy's new value. Whoever leaves the body out has put the value elsewhere, and does not mean to unset it.
pub struct Given(pub Value);

impl FromRequest<Arc<dyn Broker>> for Given {
    type Rejection = Failure;

    async fn from_request(request: Request, broker: &Arc<dyn Broker>) -> Result<Self, Failure> {
        let bytes = read_body(request.into_body(), BODY_BYTES_MAX, broker.patience()).await?;
        let absent =
            || Failure::malformed("give the policy's value as the request's body, or unset it with DELETE");
        json_in(&bytes)?.map(Self).ok_or_else(absent)
    }
}

fn json_in(body: &[u8]) -> Result<Option<Value>, Failure> {
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    check_values(json)?;
    (!json.is_empty()).then(|| serde_json::from_slice(json)).transpose().map_err(Failure::malformed)
}

/// Counts the values of a text before their tree is built, which can take over a hundred times its size.
pub fn check_values(json: &[u8]) -> Result<(), Failure> {
    let (mut bytes, mut values, mut is_in_string) = (json.iter(), 0, false);
    while let Some(byte) = bytes.next() {
        match (is_in_string, byte) {
            (_, b'"') => is_in_string = !is_in_string,
            (true, b'\\') => drop(bytes.next()),
            (false, b'{') => values += OBJECT_WEIGHT,
            (false, b'[' | b',') => values += 1,
            _ => {}
        }
    }
    if values > VALUES_MAX {
        let reason = format!(
            "a body may have {VALUES_MAX} values at most, where an object counts as {OBJECT_WEIGHT}; send less at a time"
        );
        return Err(Failure::new(StatusCode::PAYLOAD_TOO_LARGE, reason));
    }
    Ok(())
}

/// A number or a flag, which may come in quotes: Pulsar takes either, and tools have come to rely on it.
#[derive(Clone, Copy)]
pub struct Lenient<N>(pub N);

impl<'de, N: DeserializeOwned> Deserialize<'de> for Lenient<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let number = match Value::deserialize(deserializer)? {
            Value::String(text) => serde_json::from_str(&text),
            other => serde_json::from_value(other),
        };
        number.map(Self).map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_of_too_many_values_is_refused_whatever_its_strings_hold() {
        let status = |body: String| json_in(body.as_bytes()).err().map(|failure| failure.status);
        let nested = format!("[{}0]", r#"{"\\":{"":0}},"#.repeat(10_000));
        assert_eq!(status(json!({ "payload": nested.repeat(10) }).to_string()), None);
        assert_eq!(status(nested), Some(StatusCode::PAYLOAD_TOO_LARGE));
        let properties = Value::from_iter((0..64).map(|name| (name.to_string(), "")));
        let message = json!({ "payload": "", "key": "", "sequenceId": 1, "properties": properties });
        assert_eq!(status(json!({ "messages": vec![message; 1000] }).to_string()), None);
    }
}
