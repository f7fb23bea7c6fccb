//! Protobuf fields, read in place and written without a schema. Generated code would allocate a
//! string for each message's metadata, and build a struct of sixty options for each command.

use prost::encoding::decode_varint;

const VARINT: u64 = 0;
const FIXED_64: u64 = 1;
const DELIMITED: u64 = 2;
const START_GROUP: u64 = 3;
const END_GROUP: u64 = 4;
const FIXED_32: u64 = 5;

/// Why bytes that a client has sent cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed frame: {0}")]
pub struct Malformed(pub &'static str);

/// The value of one field.
pub enum Value<'a> {
    /// A varint.
    Number(u64),
    /// A string, a byte string or a nested message.
    Bytes(&'a [u8]),
    /// A fixed-width value. No field read through this module has one.
    Fixed,
}

/// Yields each field's tag and value, and ends after the first error.
pub struct Fields<'a> {
    rest: &'a [u8],
}

impl<'a> Fields<'a> {
    /// Reads the fields of one encoded message.
    pub fn new(message: &'a [u8]) -> Self {
        Self { rest: message }
    }

    /// Steps over the marks that begin and end a group. No command has one, but `prost` reads on past them.
    pub fn skip_group_marks(&mut self) {
        let mut rest = self.rest;
        while decode_varint(&mut rest).is_ok_and(|key| matches!(key & 7, START_GROUP | END_GROUP)) {
            self.rest = rest;
        }
    }

    /// How many bytes have not been read yet.
    pub fn remaining(&self) -> usize {
        self.rest.len()
    }

    #[inline(always)]
    fn varint(&mut self) -> Option<u64> {
        // Tags, lengths and most numbers take one byte.
        if let [byte @ ..0x80, rest @ ..] = self.rest {
            self.rest = rest;
            return Some(u64::from(*byte));
        }
        let mut rest = self.rest;
        let number = decode_varint(&mut rest).ok()?;
        self.rest = rest;
        Some(number)
    }

    #[inline(always)]
    fn read(&mut self) -> Option<(u64, Value<'a>)> {
        let key = self.varint()?;
        let value = match key & 7 {
            VARINT => Value::Number(self.varint()?),
            DELIMITED => {
                let length = usize::try_from(self.varint()?).ok()?;
                Value::Bytes(self.rest.split_off(..length)?)
            }
            FIXED_64 => self.rest.split_off(..8).map(|_| Value::Fixed)?,
            FIXED_32 => self.rest.split_off(..4).map(|_| Value::Fixed)?,
            _ => return None,
        };
        Some((key >> 3, value))
    }
}

impl<'a> Iterator for Fields<'a> {
    type Item = Result<(u64, Value<'a>), Malformed>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.rest.is_empty() {
            return None;
        }
        Some(self.read().ok_or_else(|| {
            self.rest = &[];
            Malformed("a protobuf field is cut short or of an unknown type")
        }))
    }
}

#[inline]
fn put_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Appends a varint field.
#[inline]
pub fn put_number(tag: u64, number: u64, out: &mut Vec<u8>) {
    put_varint(tag << 3 | VARINT, out);
    put_varint(number, out);
}

/// Starts a field whose `length` bytes the caller writes next.
#[inline]
pub fn put_length(tag: u64, length: usize, out: &mut Vec<u8>) {
    put_varint(tag << 3 | DELIMITED, out);
    put_varint(length as u64, out);
}

/// Appends a field that holds bytes.
pub fn put_bytes(tag: u64, bytes: &[u8], out: &mut Vec<u8>) {
    put_length(tag, bytes.len(), out);
    out.extend_from_slice(bytes);
}

/// Writes a four-byte size, then whatever `write` appends, which the size counts.
#[inline]
pub fn put_sized(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    write(out);
    let size = u32::try_from(out.len() - start - 4).expect("a frame is smaller than 4 GiB");
    out[start..start + 4].copy_from_slice(&size.to_be_bytes());
}

/// Splits what [`put_sized`] wrote from what follows it.
#[inline]
pub fn split_sized(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (size, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u32::from_be_bytes(*size) as usize)
}

/// The fields of `encoded` that have another tag than `unwanted`.
pub(crate) fn without(unwanted: u64, encoded: &[u8]) -> Vec<u8> {
    let (mut fields, mut kept, mut start) = (Fields::new(encoded), Vec::new(), 0);
    while let Some(Ok((tag, _))) = fields.next() {
        let end = encoded.len() - fields.remaining();
        if tag != unwanted {
            kept.extend_from_slice(&encoded[start..end]);
        }
        start = end;
    }
    kept
}
