//! The signed numbers of a record, and the byte strings whose lengths they give. A length of -1 is null.

#[inline]
pub fn take(bytes: &mut &[u8]) -> Option<i64> {
    let mut zigzag = 0_u64;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        zigzag |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed());
        }
    }
    None
}

#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match take(bytes)? {
        -1 => Some(None),
        length => bytes.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}

/// Reads a record's headers, which begin with their count, and gives each to `visit`. They must end with the bytes.
#[inline]
pub fn visit_headers<'a>(
    mut bytes: &'a [u8],
    mut visit: impl FnMut(&'a [u8], Option<&'a [u8]>),
) -> Option<usize> {
    let count = usize::try_from(take(&mut bytes)?).ok()?;
    for _ in 0..count {
        visit(take_bytes(&mut bytes)??, take_bytes(&mut bytes)?);
    }
    bytes.is_empty().then_some(count)
}

#[inline]
pub fn put(number: i64, out: &mut Vec<u8>) {
    let mut zigzag = zigzag_of(number);
    while zigzag >= 0x80 {
        out.push(zigzag as u8 | 0x80);
        zigzag >>= 7;
    }
    out.push(zigzag as u8);
}

#[inline]
pub fn put_bytes(bytes: Option<&[u8]>, out: &mut Vec<u8>) {
    put(bytes.map_or(-1, |bytes| bytes.len() as i64), out);
    out.extend_from_slice(bytes.unwrap_or_default());
}

/// How many bytes [`put`] writes.
#[inline]
pub fn size(number: i64) -> usize {
    (zigzag_of(number) | 1).ilog2() as usize / 7 + 1
}

/// The same for [`put_bytes`].
#[inline]
pub fn size_of_bytes(bytes: Option<&[u8]>) -> usize {
    bytes.map_or(1, |bytes| size(bytes.len() as i64) + bytes.len())
}

#[inline]
fn zigzag_of(number: i64) -> u64 {
    (number << 1 ^ number >> 63).cast_unsigned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_is_read_back_and_has_the_size_that_is_foretold() {
        for number in
            (0..63).flat_map(|bits| [1 << bits, (1 << bits) - 1, -1 << bits]).chain([i64::MIN, i64::MAX])
        {
            let mut bytes = Vec::new();
            put(number, &mut bytes);
            assert_eq!((take(&mut &bytes[..]), bytes.len()), (Some(number), size(number)));
        }
    }
}
