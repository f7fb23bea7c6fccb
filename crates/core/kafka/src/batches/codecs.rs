//! Decompressing a batch's records, for no more than a given amount of work.
//!
//! Work is counted in bytes. A library's stream would decode a whole window ahead, clear megabytes for a frame that only claims
//! large blocks, or build its tables anew for each of a million empty ones. So the frames are read here, and each block counts too.

use bytes::Buf;
use miniz_oxide::inflate::TINFLStatus;
use miniz_oxide::inflate::core::{DecompressorOxide, inflate_flags};
use ruzstd::decoding::{BlockDecodingStrategy, FrameDecoder};

/// How Java's Snappy begins. Two versions follow, and then blocks, each after its length.
const XERIAL_MAGIC: &[u8] = b"\x82SNAPPY\0";
/// A block of gzip or Zstandard takes about as long as so many bytes do. Encoders make far larger ones.
const BLOCK_WORK: usize = 1 << 10;

/// Why a batch's records are not at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    UnknownCodec,
    Malformed,
    /// It takes more work than it was allowed.
    TooCostly,
}

use Failure::{Malformed, TooCostly};

/// The work that is still allowed.
struct Allowance(usize);

impl Allowance {
    fn spend(&mut self, work: usize) -> Result<(), Failure> {
        self.0 = self.0.checked_sub(work).ok_or(TooCostly)?;
        Ok(())
    }
}

/// Returns the records, and the work that they have taken.
pub fn decompress(codec: u8, packed: &[u8], work_max: usize) -> Result<(Vec<u8>, usize), Failure> {
    let decode = match codec {
        1 => gzip,
        2 => snappy,
        3 => lz4,
        4 => zstd,
        _ => return Err(Failure::UnknownCodec),
    };
    let mut left = Allowance(work_max);
    left.spend(BLOCK_WORK)?;
    let plain = decode(packed, &mut left)?;
    Ok((plain, work_max - left.0))
}

fn skip<'a>(bytes: &mut &'a [u8], count: usize) -> Result<&'a [u8], Failure> {
    bytes.split_off(..count).ok_or(Malformed)
}

/// The members of RFC 1952.
fn gzip(mut rest: &[u8], left: &mut Allowance) -> Result<Vec<u8>, Failure> {
    const FLAGS: u32 = inflate_flags::TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF
        | inflate_flags::TINFL_FLAG_STOP_ON_BLOCK_BOUNDARY;
    let (mut plain, mut length) = (vec![0; left.0.min(4 * rest.len())], 0);
    let mut decoder = Box::<DecompressorOxide>::default();
    while !rest.is_empty() {
        skip_gzip_header(&mut rest)?;
        decoder.init();
        let start = length;
        loop {
            let (status, read, written) = miniz_oxide::inflate::core::decompress(
                &mut decoder,
                rest,
                &mut plain[start..],
                length - start,
                FLAGS,
            );
            (rest, length) = (&rest[read..], length + written);
            left.spend(written + BLOCK_WORK)?;
            match status {
                TINFLStatus::Done => break,
                TINFLStatus::BlockBoundary => {}
                TINFLStatus::HasMoreOutput => plain.resize(length + left.0.min(length) + 1, 0),
                _ => return Err(Malformed),
            }
        }
        let mut trailer = skip(&mut rest, 8)?;
        let made = &plain[start..length];
        if (trailer.get_u32_le(), trailer.get_u32_le()) != (crc_fast::crc32_iso_hdlc(made), made.len() as u32)
        {
            return Err(Malformed);
        }
    }
    plain.truncate(length);
    Ok(plain)
}

fn skip_gzip_header(rest: &mut &[u8]) -> Result<(), Failure> {
    const CHECKSUM: u8 = 2;
    const EXTRA: u8 = 4;
    const NAME_AND_COMMENT: [u8; 2] = [8, 16];
    let &[0x1f, 0x8b, 8, flags, ..] = skip(rest, 10)? else { return Err(Malformed) };
    if flags & EXTRA != 0 {
        let length = skip(rest, 2)?.get_u16_le();
        skip(rest, length.into())?;
    }
    for _ in NAME_AND_COMMENT.into_iter().filter(|flag| flags & flag != 0) {
        skip(rest, 1 + rest.iter().position(|&byte| byte == 0).ok_or(Malformed)?)?;
    }
    skip(rest, if flags & CHECKSUM != 0 { 2 } else { 0 }).map(drop)
}

fn snappy(packed: &[u8], left: &mut Allowance) -> Result<Vec<u8>, Failure> {
    let framed = packed.strip_prefix(XERIAL_MAGIC);
    let mut rest = framed.map_or(Some(packed), |framed| framed.get(8..)).ok_or(Malformed)?;
    let mut plain = Vec::new();
    while !rest.is_empty() {
        let (block, after) = if framed.is_some() {
            message::fields::split_sized(rest).ok_or(Malformed)?
        } else {
            (rest, &[][..])
        };
        let (start, size) = (plain.len(), snap::raw::decompress_len(block).or(Err(Malformed))?);
        left.spend(size)?;
        // No element of Snappy's grows more than 22 times, so a larger claim is not worth its memory.
        plain.resize(start + size.min(32 * block.len()), 0);
        snap::raw::Decoder::new().decompress(block, &mut plain[start..]).or(Err(Malformed))?;
        rest = after;
    }
    Ok(plain)
}

/// One frame. Its checksums are passed over, since the batch's own covers the same bytes.
fn lz4(mut rest: &[u8], left: &mut Allowance) -> Result<Vec<u8>, Failure> {
    const HAS_SIZE: u8 = 8;
    const HAS_BLOCK_CHECKSUMS: u8 = 16;
    /// The bits of the version and of a dictionary, and what they must be.
    const FIXED: (u8, u8) = (0xc1, 0x40);
    const IS_STORED: u32 = 1 << 31;
    let &[4, 0x22, 0x4d, 0x18, flags, _] = skip(&mut rest, 6)? else { return Err(Malformed) };
    if flags & FIXED.0 != FIXED.1 {
        return Err(Malformed);
    }
    skip(&mut rest, if flags & HAS_SIZE != 0 { 9 } else { 1 })?;
    let mut plain = Vec::new();
    while let size @ 1.. = skip(&mut rest, 4)?.get_u32_le() {
        let block = skip(&mut rest, (size & !IS_STORED) as usize)?;
        skip(&mut rest, if flags & HAS_BLOCK_CHECKSUMS != 0 { 4 } else { 0 })?;
        let start = plain.len();
        if size & IS_STORED == 0 {
            add_lz4_block(block, &mut plain, left)?;
        } else {
            plain.extend_from_slice(block);
        }
        left.spend(plain.len() - start)?;
    }
    Ok(plain)
}

/// A block does not say its size, so it is given more room until it fits.
fn add_lz4_block(block: &[u8], plain: &mut Vec<u8>, left: &Allowance) -> Result<(), Failure> {
    use lz4_flex::block::{DecompressError, decompress_into_with_dict};
    let (start, mut room) = (plain.len(), left.0.min(16 * block.len() + 16));
    loop {
        plain.resize(start + room, 0);
        let (earlier, own) = plain.split_at_mut(start);
        match decompress_into_with_dict(block, own, earlier) {
            Ok(size) => {
                plain.truncate(start + size);
                break Ok(());
            }
            Err(DecompressError::OutputTooSmall { .. }) if room < left.0 => room = left.0.min(4 * room),
            Err(DecompressError::OutputTooSmall { .. }) => break Err(TooCostly),
            Err(_) => break Err(Malformed),
        }
    }
}

/// One frame. The window that it names takes no memory beyond what is decoded.
fn zstd(mut rest: &[u8], left: &mut Allowance) -> Result<Vec<u8>, Failure> {
    let mut decoder = FrameDecoder::new();
    decoder.set_max_window_size(u64::MAX);
    decoder.init(&mut rest).or(Err(Malformed))?;
    for _ in std::iter::successors(Some(rest), |blocks| message::next_zstd_block(blocks)) {
        left.spend(BLOCK_WORK)?;
    }
    let is_finished =
        decoder.decode_blocks(rest, BlockDecodingStrategy::UptoBytes(left.0 + 1)).or(Err(Malformed))?;
    let plain = is_finished.then(|| decoder.collect().unwrap_or_default()).ok_or(TooCostly)?;
    left.spend(plain.len()).map(|()| plain)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use lz4_flex::frame::{BlockMode, BlockSize, FrameEncoder, FrameInfo};

    use super::*;

    const WORK: usize = 1 << 20;

    fn gzipped(header: &[u8], blocks: &[u8], plain: &[u8]) -> Vec<u8> {
        let trailer = [crc_fast::crc32_iso_hdlc(plain), plain.len() as u32].map(u32::to_le_bytes).concat();
        [header, blocks, &miniz_oxide::deflate::compress_to_vec(plain, 6), &trailer].concat()
    }

    fn framed(plain: &[u8], info: FrameInfo) -> Vec<u8> {
        let mut encoder = FrameEncoder::with_frame_info(info, Vec::new());
        encoder.write_all(plain).unwrap();
        encoder.finish().unwrap()
    }

    fn packed(plain: &[u8]) -> Vec<(u8, Vec<u8>)> {
        let (front, back) = plain.split_at(plain.len() / 2);
        let named = gzipped(b"\x1f\x8b\x08\x1e\0\0\0\0\0\0\x01\0xname\0comment\0\0\0", b"", back);
        let linked = FrameInfo::new().block_mode(BlockMode::Linked).block_size(BlockSize::Max64KB);
        vec![
            (1, [gzipped(b"\x1f\x8b\x08\0\0\0\0\0\0\0", b"", front), named].concat()),
            (2, snap::raw::Encoder::new().compress_vec(plain).unwrap()),
            (
                3,
                framed(
                    plain,
                    FrameInfo::new().block_size(BlockSize::Max4MB).content_size(Some(plain.len() as u64)),
                ),
            ),
            (3, framed(plain, linked.block_checksums(true).content_checksum(true))),
            (4, ruzstd::encoding::compress_to_vec(plain, ruzstd::encoding::CompressionLevel::Fastest)),
        ]
    }

    fn parcels(count: u32) -> Vec<u8> {
        (0..count).flat_map(|number| format!("parcel {}", number * number % 997).into_bytes()).collect()
    }

    #[test]
    fn every_codec_is_read_within_its_allowance_and_no_further() {
        let noise =
            (0..100_000_u64).map(|it| siphasher::sip::SipHasher13::new().hash(&it.to_le_bytes()) as u8);
        for plain in [parcels(2), parcels(30_000), vec![0; 300_000], noise.collect()] {
            for (codec, packed) in packed(&plain) {
                let (read, work) = decompress(codec, &packed, WORK).unwrap();
                assert!(read == plain && work < plain.len() + 30 * BLOCK_WORK, "{codec}");
                assert_eq!(decompress(codec, &packed, plain.len()).err(), Some(TooCostly), "{codec}");
            }
        }
    }

    #[test]
    fn no_damage_makes_a_codec_panic() {
        for (codec, packed) in packed(&parcels(60)) {
            for (index, bit) in (0..packed.len()).flat_map(|index| (0..8).map(move |bit| (index, bit))) {
                let mut damaged = packed.clone();
                damaged[index] ^= 1 << bit;
                _ = (decompress(codec, &damaged, WORK), decompress(codec, &packed[..index], WORK));
            }
        }
    }

    #[test]
    fn empty_blocks_count_as_work() {
        for (count, outcome) in [(100, Ok(b"scan".to_vec())), (WORK / BLOCK_WORK, Err(TooCostly))] {
            let gzip = gzipped(b"\x1f\x8b\x08\0\0\0\0\0\0\0", &b"\0\0\0\xff\xff".repeat(count), b"scan");
            let zstd = [&b"\x28\xb5\x2f\xfd\0\0"[..], &[0; 3].repeat(count), b"\x21\0\0scan"].concat();
            for (codec, packed) in [(1, gzip), (4, zstd)] {
                assert_eq!(decompress(codec, &packed, WORK).map(|it| it.0), outcome, "{codec}");
            }
        }
    }

    #[test]
    fn a_frame_of_zstandard_may_name_any_window() {
        // That of level 22 has 128 MiB, and the last has a terabyte.
        for window in [0x88, 0xf0] {
            let frame = [&b"\x28\xb5\x2f\xfd\0"[..], &[window], b"\x21\0\0scan"].concat();
            assert_eq!(decompress(4, &frame, WORK).unwrap().0, b"scan");
        }
    }
}
