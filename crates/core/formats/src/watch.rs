//! For the simulator: finds any part of a written value that the cluster's level does not have yet.
//!
//! Every encoder shows its values to [`Format::note_written`], which does nothing in a shipped build.

use std::cell::Cell;

use serde::Serialize;
use serde::de::value::Error;
use serde::ser::{self, Error as _};

use crate::Format;

/// The variants and fields that one level has.
pub trait Vocabulary {
    /// Whether an enum of the format has this variant.
    fn has_variant(&self, format: Format, name: &str, variant: &str) -> bool;
    /// Whether a struct of the format lacks this field. A variant with fields is named `Enum::Variant`.
    fn lacks_field(&self, format: Format, name: &str, field: &str) -> bool;
    /// Takes the name of a variant or a field that is being written although the level lacks it.
    fn on_too_new(&self, format: Format, part: &str);
}

thread_local! {
    static ALLOWED: Cell<Option<&'static dyn Vocabulary>> = const { Cell::new(None) };
}

/// From now on, the vocabulary is told whenever this thread encodes anything beyond it. `None` allows all.
pub fn allow_only(vocabulary: Option<&'static dyn Vocabulary>) {
    ALLOWED.set(vocabulary);
}

impl Format {
    /// Call it with each value that is stored or sent in this format.
    #[inline]
    pub fn note_written(self, value: &(impl Serialize + ?Sized)) {
        if probe::ENABLED
            && let Some(vocabulary) = ALLOWED.get()
            && let Err(part) = value.serialize(Walk { format: self, vocabulary, name: "", variant: None })
        {
            vocabulary.on_too_new(self, &part.to_string());
        }
    }
}

/// Visits every part of a value, and fails with the name of the first that is too new.
#[derive(Clone, Copy)]
struct Walk {
    format: Format,
    vocabulary: &'static dyn Vocabulary,
    /// The struct or the enum whose fields are being visited.
    name: &'static str,
    variant: Option<&'static str>,
}

impl Walk {
    fn enter(self, name: &'static str, variant: &'static str) -> Result<Self, Error> {
        if !self.vocabulary.has_variant(self.format, name, variant) {
            return Err(Error::custom(format!("{name}::{variant}")));
        }
        Ok(Self { name, variant: Some(variant), ..self })
    }

    fn field(self, field: &str, value: &(impl Serialize + ?Sized)) -> Result<(), Error> {
        let with_variant = self.variant.map(|variant| format!("{}::{variant}", self.name));
        let name = with_variant.as_deref().unwrap_or(self.name);
        if !self.vocabulary.lacks_field(self.format, name, field) {
            return value.serialize(self);
        }
        let is_zero = postcard::to_stdvec(value).is_ok_and(|bytes| bytes.iter().all(|&byte| byte == 0));
        if is_zero { Ok(()) } else { Err(Error::custom(format!("{name}.{field}"))) }
    }
}

macro_rules! plain_values {
    ($($method:ident($($kind:ty)?))*) => {$(
        fn $method(self $(, _: $kind)?) -> Result<(), Error> {
            Ok(())
        }
    )*};
}

impl ser::Serializer for Walk {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    plain_values! {
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_f32(f32) serialize_f64(f64) serialize_bool(bool) serialize_char(char) serialize_str(&str)
        serialize_bytes(&[u8]) serialize_none() serialize_unit() serialize_unit_struct(&'static str)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: &'static str,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_unit_variant(self, name: &'static str, _: u32, variant: &'static str) -> Result<(), Error> {
        self.enter(name, variant).map(drop)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self.enter(name, variant)?)
    }

    fn serialize_tuple_variant(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Self, Error> {
        self.enter(name, variant)
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        _: u32,
        variant: &'static str,
        _: usize,
    ) -> Result<Self, Error> {
        self.enter(name, variant)
    }

    fn serialize_struct(self, name: &'static str, _: usize) -> Result<Self, Error> {
        Ok(Self { name, variant: None, ..self })
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: &'static str, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Self, Error> {
        Ok(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Implements one of serde's traits for a value with parts. A method with an argument is given the name of a field.
macro_rules! parts {
    ($($kind:ident { $($method:ident($($field:ident)?))* })*) => {$(
        impl ser::$kind for Walk {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($field: &'static str,)? value: &T) -> Result<(), Error> {
                parts!(@visit self, value $(, $field)?)
            })*

            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
    (@visit $walk:ident, $value:ident) => { $value.serialize(*$walk) };
    (@visit $walk:ident, $value:ident, $field:ident) => { $walk.field($field, $value) };
}

parts! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key() serialize_value() }
    SerializeStruct { serialize_field(field) }
    SerializeStructVariant { serialize_field(field) }
}
