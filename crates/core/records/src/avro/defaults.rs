//! Whether a field's default is a value of its type. A reader hands it to the application when the field is not written.

use serde_json::Value;

use super::types::{Schemas, Type, TypeId};
use crate::steps::Steps;

/// Java spells the numbers that JSON lacks as strings.
const NUMBERS_IN_QUOTES: [&str; 3] = ["NaN", "Infinity", "-Infinity"];

/// The error is that of [`Steps`]. JSON's parser has bounded the depth of `value`.
pub fn fits(schemas: &Schemas, of: TypeId, value: &Value, steps: &mut Steps) -> Result<bool, String> {
    steps.spend(value.as_str().map_or(0, |text| text.len() / 64))?;
    let byte_count =
        || value.as_str()?.chars().try_fold(0, |count, char| (char <= '\u{ff}').then_some(count + 1));
    let mut all_fit = |values: &mut dyn Iterator<Item = (TypeId, &Value)>| {
        for (of, value) in values {
            if !fits(schemas, of, value, steps)? {
                return Ok(false);
            }
        }
        Ok(true)
    };
    Ok(match (&schemas.types[of], value) {
        (Type::Primitive("null", _), Value::Null)
        | (Type::Primitive("boolean", _), Value::Bool(_))
        | (Type::Primitive("float" | "double", _), Value::Number(_))
        | (Type::Primitive("string", _), Value::String(_)) => true,
        (Type::Primitive("int", _), _) => value.as_i64().is_some_and(|number| i32::try_from(number).is_ok()),
        (Type::Primitive("long", _), _) => value.is_i64(),
        (Type::Primitive("float" | "double", _), Value::String(text)) => {
            NUMBERS_IN_QUOTES.contains(&text.as_str())
        }
        (Type::Primitive("bytes", _), _) => byte_count().is_some(),
        (Type::Fixed(_, size, _), _) => byte_count() == Some(*size),
        (Type::Enum { symbols, .. }, Value::String(symbol)) => schemas.is_among(symbol, symbols),
        (Type::Array(of), Value::Array(items)) => return all_fit(&mut items.iter().map(|item| (*of, item))),
        (Type::Map(of), Value::Object(map)) => return all_fit(&mut map.values().map(|value| (*of, value))),
        (Type::Record(_, fields, index), Value::Object(map)) => {
            let field = |key: &str| Some(&fields[index.find(schemas.known_word(key)?).next()?]);
            let given: Vec<_> = map.iter().filter_map(|(key, value)| Some((field(key)?, value))).collect();
            let required = fields.iter().filter(|field| field.default.is_none()).count();
            let is_whole = given.iter().filter(|(field, _)| field.default.is_none()).count() == required;
            let is_fit = is_whole && all_fit(&mut given.iter().map(|(field, value)| (field.of, *value)))?;
            steps.spend(fields.len() + map.keys().map(|key| 1 + key.len() / 64).sum::<usize>())?;
            is_fit
        }
        (Type::Union(branches, _), _) => {
            for &branch in branches {
                // Only a flawed schema has a union in a union, and it could make this recursion deep.
                if !matches!(schemas.types[branch], Type::Union(..)) && fits(schemas, branch, value, steps)? {
                    return Ok(true);
                }
            }
            false
        }
        _ => false,
    })
}
