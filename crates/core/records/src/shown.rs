//! What the readers of each kind of payload share: bytes that a client has chosen come in, and bounded JSON goes out.

use std::fmt::Write;

use serde_json::Value;

/// A schema may refer to itself, and each level takes room on the stack.
const DEPTH_MAX: usize = 64;
/// A value may take no bytes at all, so the payload's size does not bound their number.
const VALUES_MAX: usize = 100_000;
/// JavaScript rounds larger integers.
const EXACT_MAX: u128 = 1 << 53;

/// What is left of a payload.
pub struct Input<'a> {
    pub rest: &'a [u8],
    values: usize,
}

impl<'a> Input<'a> {
    pub fn new(payload: &'a [u8]) -> Self {
        Self { rest: payload, values: 0 }
    }

    /// Call it for each value.
    pub fn enter(&mut self, depth: usize) -> Result<(), String> {
        self.values += 1;
        if depth > DEPTH_MAX || self.values > VALUES_MAX {
            return Err("it has too many values to show, or nests too deeply".into());
        }
        Ok(())
    }

    pub fn take(&mut self, bytes: u64) -> Result<&'a [u8], String> {
        let taken = usize::try_from(bytes).ok().and_then(|bytes| self.rest.split_off(..bytes));
        taken.ok_or_else(|| "it ends too soon".into())
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], String> {
        self.take(N as u64).map(|bytes| bytes.try_into().expect("it has that length"))
    }

    pub fn varint(&mut self) -> Result<u64, String> {
        prost::encoding::decode_varint(&mut self.rest).map_err(|_| "a number in it is malformed".into())
    }
}

pub fn unzigzag(number: u64) -> i64 {
    (number >> 1).cast_signed() ^ -(number & 1).cast_signed()
}

/// A large one is text.
pub fn integer(number: impl Into<i128>) -> Value {
    let number = number.into();
    if number.unsigned_abs() <= EXACT_MAX { (number as i64).into() } else { number.to_string().into() }
}

/// With the digits that it was written with, and not those of the nearest double.
pub fn single(number: f32) -> Value {
    double(number.to_string().parse().unwrap_or(f64::NAN))
}

/// JSON has no number for an infinite one.
pub fn double(number: f64) -> Value {
    if number.is_finite() { number.into() } else { number.to_string().into() }
}

/// Two digits for each byte.
pub fn hex(bytes: &[u8]) -> String {
    let mut digits = String::with_capacity(2 * bytes.len());
    bytes.iter().for_each(|byte| write!(digits, "{byte:02x}").expect("writing to memory cannot fail"));
    digits
}
