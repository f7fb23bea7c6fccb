//! Postcard, into a growing buffer and out of bytes that may lie.

use postcard::de_flavors::{self, Slice};
use postcard::ser_flavors;
use serde::{Deserialize, Serialize};

/// Adds the bytes of `value` to `buffer`.
pub fn put(value: &impl Serialize, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Tail(buffer)).expect("writing to memory cannot fail");
}

/// The value at the start of `bytes`, and the rest.
#[inline]
pub(super) fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> postcard::Result<(T, &'a [u8])> {
    let mut reader = postcard::Deserializer::from_flavor(CappedSizeHint(Slice::new(bytes)));
    let value = T::deserialize(&mut reader)?;
    Ok((value, reader.finalize()?))
}

struct Tail<'a>(&'a mut Vec<u8>);

impl ser_flavors::Flavor for Tail<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most numbers take a byte or two, which is not worth a call to `memcpy`.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [only] => self.0.push(only),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Keeps the decoder from allocating a list at the length that the frame claims, which may be a lie. Room is made
/// as the items arrive.
struct CappedSizeHint<'a>(Slice<'a>);

impl<'a> de_flavors::Flavor<'a> for CappedSizeHint<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        self.0.pop()
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.0.try_take_n(count)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint().map(|bytes_left| bytes_left.min(512))
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.0.finalize()
    }
}

#[cfg(test)]
mod tests {
    use postcard::de_flavors::Flavor;

    use super::*;

    #[test]
    fn room_is_made_in_advance_for_no_more_items_than_could_follow_and_never_for_many() {
        let hint = |bytes: &[u8]| CappedSizeHint(Slice::new(bytes)).size_hint();
        assert_eq!([hint(&[0; 3]), hint(&[0; 10_000])], [Some(3), Some(512)]);
    }
}
