//! Generates samples of a type, by answering its `Deserialize` with made-up values and noting what it asks for.
//!
//! Every option is present, every list has one item, and the numbers within a sample all differ. An enum has
//! its first variant, except that each of its other variants gets one sample, at the first place where it occurs.
//!
//! The samples of the first level leave out the variants that it lacks, and have zeros in the fields that it lacks.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

use crate::Frozen;

/// A longer description is broken into one line for each field.
const LINE_CHARS_MAX: usize = 90;

static ZEROS: [u8; 1024] = [0; 1024];

/// Which variant each enum of a sample has, by the order in which the enums occur. The default is the first.
type Choices = BTreeMap<usize, usize>;

/// Each sample of `T`, with a description that reads like a Rust expression. With `frozen` names they are the
/// first level's.
pub fn samples<T: DeserializeOwned>(frozen: Option<&Frozen>) -> Vec<(T, String)> {
    let mut samples = Vec::new();
    explore(frozen, Choices::new(), &mut BTreeSet::new(), &mut samples);
    samples
}

fn explore<T: DeserializeOwned>(
    frozen: Option<&Frozen>,
    choices: Choices,
    covered: &mut BTreeSet<&'static str>,
    samples: &mut Vec<(T, String)>,
) {
    let mut sampler = Sampler { frozen, choices: choices.clone(), ..Sampler::default() };
    let value = T::deserialize(&mut sampler)
        .unwrap_or_else(|error| panic!("cannot make a sample of {}: {error}", type_name::<T>()));
    samples.push((value, sampler.described.concat()));
    let mut fresh = Vec::from_iter(sampler.enums.into_iter().enumerate());
    fresh.retain(|(_, found)| covered.insert(found.type_name));
    // The innermost go first, so that the samples of one outer variant stay together.
    for (place, found) in fresh.into_iter().rev() {
        for variant in found.other_variants {
            let mut choices = choices.clone();
            choices.insert(place, variant);
            explore(frozen, choices, covered, samples);
        }
    }
}

struct FoundEnum {
    type_name: &'static str,
    other_variants: Vec<usize>,
}

#[derive(Default)]
struct Sampler<'f> {
    frozen: Option<&'f Frozen>,
    choices: Choices,
    enums: Vec<FoundEnum>,
    numbers: u8,
    /// The descriptions of the values that are complete, and whose parent is not.
    described: Vec<String>,
}

impl Sampler<'_> {
    fn number(&mut self) -> u8 {
        self.numbers = self.numbers % 100 + 1;
        self.numbers
    }

    /// Runs `visit`, and joins the descriptions of all that it asked for into one.
    fn group<T>(
        &mut self,
        [open, close]: [&str; 2],
        fields: &[&str],
        visit: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let start = self.described.len();
        let value = visit(self)?;
        let mut items = self.described.split_off(start);
        for (item, field) in items.iter_mut().zip(fields) {
            *item = format!("{field}: {item}");
        }
        let line = format!("{open}{}{close}", items.join(", "));
        if line.len() <= LINE_CHARS_MAX || (items.len() == 1 && fields.is_empty()) {
            self.described.push(line);
        } else {
            let lines = items.join(",\n").replace('\n', "\n    ");
            self.described.push(format!("{}\n    {lines},\n{}", open.trim_end(), close.trim_start()));
        }
        Ok(value)
    }

    fn sequence<'de, V: Visitor<'de>>(
        &mut self,
        brackets: [&str; 2],
        left: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.group(brackets, &[], |sampler| visitor.visit_seq(Items { sampler, left, zeros: Vec::new() }))
    }

    fn fields<'de, V: Visitor<'de>>(
        &mut self,
        name: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let frozen = self.frozen;
        let is_later = |field: &&str| frozen.is_some_and(|frozen| frozen.lacks_field(name, field));
        let shown = Vec::from_iter(fields.iter().copied().filter(|field| !is_later(field)));
        let zeros = fields.iter().rev().map(is_later).collect();
        self.group([&format!("{name} {{ "), " }"], &shown, |sampler| {
            visitor.visit_seq(Items { sampler, left: fields.len(), zeros })
        })
    }
}

/// Wide numbers are large enough to take two bytes, which tells a varint from a fixed width.
macro_rules! numbers {
    ($($method:ident $visit:ident $kind:ident $base:literal),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            let number = $base + self.number() as $kind;
            self.described.push(format!("{number}{}", stringify!($kind)));
            visitor.$visit(number)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Sampler<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8 0, deserialize_u16 visit_u16 u16 200, deserialize_u32 visit_u32 u32 300,
        deserialize_u64 visit_u64 u64 400, deserialize_u128 visit_u128 u128 500,
        deserialize_i8 visit_i8 i8 0, deserialize_i16 visit_i16 i16 -200, deserialize_i32 visit_i32 i32 -300,
        deserialize_i64 visit_i64 i64 -400, deserialize_f32 visit_f32 f32 0.5, deserialize_f64 visit_f64 f64 0.25
    }

    serde::forward_to_deserialize_any!(char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!(
            "{} has no fixed layout, so it cannot be in a format",
            type_name::<V::Value>()
        )))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = self.number() % 2 == 1;
        self.described.push(value.to_string());
        visitor.visit_bool(value)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let text = format!("s{}", self.number());
        self.described.push(format!("{text:?}"));
        visitor.visit_string(text)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let text = format!("b{}", self.number());
        self.described.push(format!("b{text:?}"));
        visitor.visit_byte_buf(text.into())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.group(["Some(", ")"], &[], |sampler| visitor.visit_some(sampler))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_unit_struct("()", visitor)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.described.push(name.into());
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.group([&format!("{name}("), ")"], &[], |sampler| visitor.visit_newtype_struct(sampler))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.sequence(["[", "]"], 1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple_struct("", length, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.sequence([&format!("{name}("), ")"], length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.group(["Map { ", " }"], &["key", "value"], |sampler| {
            visitor.visit_map(Items { sampler, left: 1, zeros: Vec::new() })
        })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.fields(name, fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.choices.get(&self.enums.len()).copied().unwrap_or(0);
        let is_sampled =
            |&index: &usize| self.frozen.is_none_or(|frozen| frozen.has_variant(name, variants[index]));
        let other_variants = (1..variants.len()).filter(is_sampled).collect();
        self.enums.push(FoundEnum { type_name: type_name::<V::Value>(), other_variants });
        visitor.visit_enum(Variant { sampler: self, index, name: format!("{name}::{}", variants[index]) })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Items<'a, 'f> {
    sampler: &'a mut Sampler<'f>,
    left: usize,
    /// For each field that is left, the next one last, whether it is to be zero.
    zeros: Vec<bool>,
}

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        if self.zeros.pop() == Some(true) {
            // This is how a record that was stored without the field is read.
            let zero = seed.deserialize(&mut postcard::Deserializer::from_bytes(&ZEROS));
            return zero.map(Some).map_err(Error::custom);
        }
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.sampler)
    }
}

struct Variant<'a, 'f> {
    sampler: &'a mut Sampler<'f>,
    index: usize,
    name: String,
}

impl<'de> EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index as u32))?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.sampler.described.push(self.name);
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.sampler.group([&format!("{}(", self.name), ")"], &[], |sampler| seed.deserialize(sampler))
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.sampler.sequence([&format!("{}(", self.name), ")"], length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.sampler.fields(&self.name, fields, visitor)
    }
}
