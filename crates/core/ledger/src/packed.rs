//! Rows of numbers in as few bits as they need, of which any can be read without the others.
//!
//! A broker holds a few rows for each topic and each record of its history, which is most of its memory when topics are
//! millions. Each column is kept as its least value, and every row's distance from that in as many bits as the largest
//! takes. The layout is never stored or sent.

use std::ops::Range;

/// A view of rows with `N` columns, which [`pack`] has written.
#[derive(Clone, Copy, Debug)]
pub struct Rows<'a, const N: usize> {
    count: usize,
    least: [u64; N],
    /// Where each column's bits end within a row.
    ends: [usize; N],
    bits: &'a [u8],
}

/// Adds the rows to `bytes`. Equal rows give equal bytes, and no rows give none. Values count as signed, so a difference
/// that wraps below zero takes few bits too.
pub fn pack<const N: usize>(rows: &[[u64; N]], bytes: &mut Vec<u8>) {
    if rows.is_empty() {
        return;
    }
    put(rows.len() as u64, bytes);
    let columns: [(u64, u32); N] = std::array::from_fn(|column| {
        let values = rows.iter().map(|row| row[column] as i64);
        let (least, most) =
            values.fold((i64::MAX, i64::MIN), |(least, most), it| (it.min(least), it.max(most)));
        let width = u64::BITS - most.abs_diff(least).leading_zeros();
        put(((least << 1) ^ (least >> 63)) as u64, bytes);
        bytes.push(width as u8);
        (least as u64, width)
    });
    let (mut waiting, mut count) = (0_u128, 0);
    for (value, (least, width)) in rows.iter().flat_map(|row| row.iter().zip(columns)) {
        waiting |= u128::from(value.wrapping_sub(least)) << count;
        count += width;
        if count >= u64::BITS {
            bytes.extend((waiting as u64).to_le_bytes());
            (waiting, count) = (waiting >> u64::BITS, count - u64::BITS);
        }
    }
    bytes.extend(&waiting.to_le_bytes()[..count.div_ceil(8) as usize]);
}

/// The same, in an allocation of just their size.
pub fn boxed<const N: usize>(rows: &[[u64; N]]) -> Box<[u8]> {
    let mut bytes = Vec::new();
    pack(rows, &mut bytes);
    bytes.as_slice().into()
}

impl<'a, const N: usize> Rows<'a, N> {
    /// The bytes must be all that one call of [`pack`] has added.
    pub fn of(mut bits: &'a [u8]) -> Self {
        let (count, mut least, mut ends, mut end) = (take(&mut bits) as usize, [0; N], [0; N], 0);
        for column in 0..N {
            let folded = take(&mut bits);
            least[column] = (folded >> 1) ^ (folded & 1).wrapping_neg();
            end += take(&mut bits) as usize;
            ends[column] = end;
        }
        Self { count, least, ends, bits }
    }

    /// The numbers of its rows.
    pub fn indices(&self) -> Range<usize> {
        0..self.count
    }

    /// One value.
    pub fn cell(&self, row: usize, column: usize) -> u64 {
        assert!(row < self.count, "row {row} of {}", self.count);
        let start = column.checked_sub(1).map_or(0, |before| self.ends[before]);
        let (at, width) = (row * self.ends[N - 1] + start, self.ends[column] - start);
        let rest = &self.bits[at / 8..];
        let window = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 16];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        self.least[column]
            .wrapping_add(((u128::from_le_bytes(window) >> (at % 8)) & ((1 << width) - 1)) as u64)
    }

    /// One row.
    pub fn row(&self, row: usize) -> [u64; N] {
        std::array::from_fn(|column| self.cell(row, column))
    }

    /// The first row that is not before something, as [`slice::partition_point`] finds it. The test is given a row's number.
    pub fn partition_point(&self, mut is_before: impl FnMut(usize) -> bool) -> usize {
        let mut open = self.indices();
        while !open.is_empty() {
            let middle = open.start + open.len() / 2;
            open = if is_before(middle) { middle + 1..open.end } else { open.start..middle };
        }
        open.start
    }
}

fn put(mut value: u64, bytes: &mut Vec<u8>) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}

/// Zero once the bytes have ended.
fn take(bytes: &mut &[u8]) -> u64 {
    let (mut value, mut shift) = (0, 0);
    while let Some(&byte) = bytes.split_off_first() {
        value |= u64::from(byte & 0x7f) << shift;
        shift += 7;
        if byte < 0x80 {
            break;
        }
    }
    value
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn any_rows_come_back_and_take_the_bits_of_their_spread() {
        let mut dice = SmallRng::seed_from_u64(1);
        for round in 0..2_000 {
            let columns: [(u64, u32); 3] = [(); 3].map(|()| (dice.random(), dice.random_range(0..=64)));
            let mut value = |(base, width): (u64, u32)| {
                (base >> 2).wrapping_add(dice.random::<u64>().unbounded_shr(64 - width)).wrapping_sub(1 << 61)
            };
            let rows = Vec::from_iter((0..round % 40).map(|_| columns.map(&mut value)));
            let bytes = boxed(&rows);
            let packed = Rows::<3>::of(&bytes);
            assert_eq!(Vec::from_iter(packed.indices().map(|row| packed.row(row))), rows);
            let bits: u32 = columns.iter().map(|(_, width)| width + u32::from(*width == 63)).sum();
            assert!(bytes.len() <= 35 + rows.len() * bits as usize / 8);
            assert_eq!(packed.partition_point(|row| row < 7), rows.len().min(7));
        }
    }
}
