//! An Avro value as JSON, for a person to read.
//!
//! Decoders that are strict about names refuse the schemas that stock clients generate, so this uses our own parser's.

use num_bigint::{BigInt, Sign};
use serde_json::{Map, Value};

use super::types::{Field, Logical, Schemas, Type, TypeId};
use crate::shown::{self, Input};

/// Spelling a decimal takes time by the square of its length, and a schema may claim any scale.
const DECIMAL_BYTES_MAX: usize = 128;
const SCALE_MAX: u64 = 300;

pub fn read(schemas: &Schemas, id: TypeId, input: &mut Input, depth: usize) -> Result<Value, String> {
    input.enter(depth)?;
    let inner = |id, input: &mut Input| read(schemas, id, input, depth + 1);
    Ok(match &schemas.types[id] {
        Type::Primitive("null", _) => Value::Null,
        Type::Primitive("boolean", _) => (input.take(1)?[0] != 0).into(),
        Type::Primitive("int" | "long", _) => shown::integer(long(input)?),
        Type::Primitive("float", _) => shown::single(f32::from_le_bytes(input.array()?)),
        Type::Primitive("double", _) => shown::double(f64::from_le_bytes(input.array()?)),
        Type::Primitive("string", _) => string(input)?.into(),
        Type::Primitive(_, logical) => bytes(sized(input)?, *logical)?,
        Type::Fixed(_, size, logical) => bytes(input.take(*size)?, *logical)?,
        Type::Union(branches, _) => inner(*pick(branches, input)?, input)?,
        Type::Enum { in_order, .. } => schemas.spelling(*pick(in_order, input)?).into(),
        Type::Record(_, fields, _) => {
            let field = |field: &Field| Ok((schemas.spelling(field.name), inner(field.of, input)?));
            fields.iter().map(field).collect::<Result<Value, String>>()?
        }
        Type::Array(item) => {
            let mut items = Vec::new();
            blocks(input, |input| inner(*item, input).map(|item| items.push(item)))?;
            items.into()
        }
        Type::Map(value) => {
            let mut pairs = Map::new();
            blocks(input, |input| {
                let key = string(input)?;
                inner(*value, input).map(|value| _ = pairs.insert(key, value))
            })?;
            pairs.into()
        }
    })
}

fn long(input: &mut Input) -> Result<i64, String> {
    input.varint().map(shown::unzigzag)
}

fn sized<'a>(input: &mut Input<'a>) -> Result<&'a [u8], String> {
    let length = long(input)?.cast_unsigned();
    input.take(length)
}

fn string(input: &mut Input) -> Result<String, String> {
    str::from_utf8(sized(input)?).map(String::from).map_err(|_| "a string in it is not UTF-8".into())
}

fn pick<'a, T>(choices: &'a [T], input: &mut Input) -> Result<&'a T, String> {
    let index = long(input)?;
    let choice = usize::try_from(index).ok().and_then(|index| choices.get(index));
    choice.ok_or_else(|| format!("it names the choice {index}, of {}", choices.len()))
}

fn blocks(input: &mut Input, mut item: impl FnMut(&mut Input) -> Result<(), String>) -> Result<(), String> {
    loop {
        let count = long(input)?;
        match count {
            0 => return Ok(()),
            // The block's size in bytes follows.
            ..0 => _ = long(input)?,
            1.. => {}
        }
        (0..count.unsigned_abs()).try_for_each(|_| item(input))?;
    }
}

/// A decimal is text, so that no reader rounds it.
fn bytes(bytes: &[u8], logical: Option<Logical>) -> Result<Value, String> {
    let Some(Logical::Decimal { scale, .. }) = logical else { return Ok(shown::hex(bytes).into()) };
    if bytes.len() > DECIMAL_BYTES_MAX || scale > SCALE_MAX {
        return Err("a decimal in it has too many digits to show".into());
    }
    let unscaled = BigInt::from_signed_bytes_be(bytes);
    let digits = format!("{:01$}", unscaled.magnitude(), scale as usize + 1);
    let (whole, fraction) = digits.split_at(digits.len() - scale as usize);
    let minus = if unscaled.sign() == Sign::Minus { "-" } else { "" };
    let point = if scale > 0 { "." } else { "" };
    Ok(format!("{minus}{whole}{point}{fraction}").into())
}
