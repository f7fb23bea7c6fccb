//! Reading inside a compressed payload. An entry is still stored and delivered as it came.
//!
//! The work is bounded by the size that the metadata claims, and that by the payload's own size. Otherwise a few bytes
//! could keep a thread busy for long. So could many empty blocks, for each of which a codec builds its tables anew.

use std::borrow::Cow;
use std::task::Poll;

use miniz_oxide::inflate::TINFLStatus;
use miniz_oxide::inflate::core::{DecompressorOxide, inflate_flags};
use ruzstd::decoding::{BlockDecodingStrategy, FrameDecoder};

use crate::{Body, Metadata};

/// No larger payload is decompressed. Clients end a batch at 128 KiB by default, and always at the size of a message.
pub const UNCOMPRESSED_BYTES_MAX: usize = 16 << 20;
/// Nor is one that claims to grow by more than this factor.
const GROWTH_MAX: usize = 1024;
/// A payload may have this many blocks, and one more for so many bytes that it holds. Encoders make far larger ones.
const BLOCKS_ASSURED: usize = 16;
const BYTES_PER_BLOCK: usize = 4 << 10;

/// The number of LZ4 in [`Metadata::compression`].
pub const LZ4: u32 = 1;
const ZLIB: u32 = 2;
const ZSTD: u32 = 3;
const SNAPPY: u32 = 4;

impl Body {
    /// The payload of a message with this `metadata`, as its application or its batch had it. `None` if it is encrypted,
    /// malformed, a compressed chunk, or too large to decompress.
    pub fn uncompressed(&self, metadata: &Metadata) -> Option<Cow<'_, [u8]>> {
        uncompressed(metadata, self.payload().ok()?)
    }

    /// About what it takes once it is [decompressed](Self::fully_uncompressed).
    pub fn unpacked_size(&self) -> usize {
        let compressed = self.metadata().ok().filter(|metadata| metadata.compression != 0);
        let claimed = compressed.map_or(0, |metadata| metadata.uncompressed_size as usize);
        self.bytes.len() + if claimed <= UNCOMPRESSED_BYTES_MAX { claimed } else { 0 }
    }

    /// Like [`Self::uncompressed`], however much it grows. The caller must pay for its [size](Self::unpacked_size).
    pub fn fully_uncompressed(&self, metadata: &Metadata) -> Option<Cow<'_, [u8]>> {
        uncompressed_within(metadata, self.payload().ok()?, UNCOMPRESSED_BYTES_MAX)
    }
}

pub(crate) fn uncompressed<'a>(metadata: &Metadata, payload: &'a [u8]) -> Option<Cow<'a, [u8]>> {
    uncompressed_within(metadata, payload, UNCOMPRESSED_BYTES_MAX.min(payload.len() * GROWTH_MAX))
}

fn uncompressed_within<'a>(
    metadata: &Metadata,
    payload: &'a [u8],
    bytes_max: usize,
) -> Option<Cow<'a, [u8]>> {
    if metadata.is_encrypted {
        return None;
    }
    if metadata.compression == 0 {
        return Some(payload.into());
    }
    let size = metadata.uncompressed_size as usize;
    if metadata.chunk.is_some() || size > bytes_max {
        return None;
    }
    let mut decompressor = Decompressor::new(metadata.compression, size);
    loop {
        if let Poll::Ready(plain) = decompressor.step(payload, size + 1) {
            return plain.map(Cow::from);
        }
    }
}

/// One payload's decompression. It stops soon after the size that is claimed.
pub(crate) struct Decompressor {
    compression: u32,
    size: usize,
    blocks_left: usize,
    /// The sum of its steps.
    asked: usize,
    /// How much of the payload has been read, and what has come of that.
    read: usize,
    plain: Vec<u8>,
    zlib: Option<Box<DecompressorOxide>>,
    zstd: Option<Box<FrameDecoder>>,
}

impl Decompressor {
    pub fn new(compression: u32, size: usize) -> Self {
        let blocks_left = BLOCKS_ASSURED + size / BYTES_PER_BLOCK;
        Self { compression, size, blocks_left, asked: 0, read: 0, plain: Vec::new(), zlib: None, zstd: None }
    }

    /// Goes on for about so many `bytes`, and ends with `None` if the payload is malformed or has another size. LZ4 and
    /// Snappy take one step: their libraries cannot pause, and are several times as fast.
    pub fn step(&mut self, payload: &[u8], bytes: usize) -> Poll<Option<Vec<u8>>> {
        // Zstandard keeps a window back, so what has come out does not show that it has gone too far.
        let bytes = bytes.min(self.size + 1 - self.asked);
        self.asked += bytes;
        let is_finished = match self.compression {
            ZLIB => self.step_zlib(payload, bytes),
            ZSTD => self.step_zstd(payload, bytes),
            LZ4 => self.fill(|plain| lz4_flex::block::decompress_into(payload, plain).ok()),
            SNAPPY => self.fill(|plain| snap::raw::Decoder::new().decompress(payload, plain).ok()),
            _ => None,
        };
        match is_finished {
            Some(false) if self.asked <= self.size => Poll::Pending,
            Some(true) if self.plain.len() == self.size => Poll::Ready(Some(std::mem::take(&mut self.plain))),
            _ => Poll::Ready(None),
        }
    }

    fn fill(&mut self, decompress: impl FnOnce(&mut [u8]) -> Option<usize>) -> Option<bool> {
        self.plain = vec![0; self.size];
        let length = decompress(&mut self.plain)?;
        self.plain.truncate(length);
        Some(true)
    }

    fn step_zlib(&mut self, payload: &[u8], bytes: usize) -> Option<bool> {
        let flags = inflate_flags::TINFL_FLAG_PARSE_ZLIB_HEADER
            | inflate_flags::TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF
            | inflate_flags::TINFL_FLAG_STOP_ON_BLOCK_BOUNDARY;
        let (decoder, mut length) = (self.zlib.get_or_insert_default(), self.plain.len());
        self.plain.reserve_exact(self.size - length);
        self.plain.resize(self.size.min(length + bytes), 0);
        loop {
            let input = payload.get(self.read..)?;
            let (status, read, written) =
                miniz_oxide::inflate::core::decompress(decoder, input, &mut self.plain, length, flags);
            self.read += read;
            length += written;
            match status {
                TINFLStatus::BlockBoundary if self.blocks_left > 1 => self.blocks_left -= 1,
                TINFLStatus::HasMoreOutput if length < self.size => return Some(false),
                // Java's client flushes its stream, and does not end it.
                TINFLStatus::Done | TINFLStatus::FailedCannotMakeProgress => {
                    self.plain.truncate(length);
                    return Some(true);
                }
                _ => return None,
            }
        }
    }

    /// A stream would decode a whole window ahead, however little is read from it.
    fn step_zstd(&mut self, payload: &[u8], bytes: usize) -> Option<bool> {
        let mut input = &payload[self.read..];
        let decoder = self.zstd.get_or_insert_default();
        if self.read == 0 {
            decoder.init(&mut input).ok()?;
            let blocks = std::iter::successors(Some(input), |blocks| next_zstd_block(blocks));
            if blocks.take(self.blocks_left + 1).count() > self.blocks_left {
                return None;
            }
            self.plain.reserve_exact(self.size);
        }
        let is_finished = decoder.decode_blocks(&mut input, BlockDecodingStrategy::UptoBytes(bytes)).ok()?;
        self.read = payload.len() - input.len();
        decoder.collect_to_writer(&mut self.plain).ok()?;
        Some(is_finished)
    }
}

/// What follows the first of these blocks of Zstandard, unless that is the last.
///
/// A block's header has one bit for whether it is the last, two for its kind, and then its size. A run is one byte long.
pub fn next_zstd_block(blocks: &[u8]) -> Option<&[u8]> {
    let (&[low, middle, high], rest) = blocks.split_first_chunk()?;
    let header = u32::from_le_bytes([low, middle, high, 0]) as usize;
    let (is_last, is_run) = (header & 1 == 1, header >> 1 & 3 == 1);
    rest.get(if is_run { 1 } else { header >> 3 }..).filter(|_| !is_last)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compressed(plain: &[u8]) -> [(u32, Vec<u8>); 4] {
        [
            (LZ4, lz4_flex::block::compress(plain)),
            (ZLIB, miniz_oxide::deflate::compress_to_vec_zlib(plain, 6)),
            (ZSTD, ruzstd::encoding::compress_to_vec(plain, ruzstd::encoding::CompressionLevel::Fastest)),
            (SNAPPY, snap::raw::Encoder::new().compress_vec(plain).unwrap()),
        ]
    }

    fn read(compression: u32, payload: &[u8], size: usize) -> Option<Vec<u8>> {
        let metadata = Metadata { compression, uncompressed_size: size as u32, ..Metadata::default() };
        Body::compose(&metadata, payload).uncompressed(&metadata).map(Cow::into_owned)
    }

    #[test]
    fn every_codec_is_read_and_no_damage_makes_one_panic() {
        let plain =
            Vec::from_iter((0..300).flat_map(|number: u32| format!("parcel {}", number % 70).into_bytes()));
        for (compression, payload) in compressed(&plain) {
            assert_eq!(read(compression, &payload, plain.len()).as_ref(), Some(&plain), "{compression}");
            assert_eq!(read(compression, &payload, plain.len() + 1), None, "{compression}");
            for (index, bit) in (0..payload.len()).flat_map(|index| (0..8).map(move |bit| (index, bit))) {
                let mut damaged = payload.clone();
                damaged[index] ^= 1 << bit;
                read(compression, &damaged, plain.len());
            }
        }
    }

    #[test]
    fn a_compressed_batch_must_hold_as_many_messages_as_it_claims() {
        let mut batch = Vec::new();
        (0..3).for_each(|_| crate::append_to_batch(b"scan", &mut batch));
        for (compression, payload) in compressed(&batch) {
            let metadata =
                Metadata { compression, uncompressed_size: batch.len() as u32, ..Metadata::default() };
            let is_accepted =
                |size| Metadata { batch_size: Some(size), ..metadata }.check_claims(&payload).is_ok();
            assert_eq!([3, 4].map(is_accepted), [true, false], "{compression}");
        }
    }

    #[test]
    fn a_few_bytes_buy_no_great_work() {
        let plain = vec![0; 1 << 20];
        let [.., (compression, payload), _] = compressed(&plain);
        assert_eq!(read(compression, &payload, plain.len()), None);
    }

    /// One stored block of zlib that is not the last.
    fn stored(bytes: &[u8]) -> Vec<u8> {
        let length = bytes.len() as u16;
        [&[0][..], &length.to_le_bytes(), &(!length).to_le_bytes(), bytes].concat()
    }

    #[test]
    fn a_zlib_stream_is_read_although_it_has_no_end() {
        let payload = [vec![0x78, 0x9c], stored(b"scan"), stored(b"")].concat();
        assert_eq!([3, 4, 5].map(|size| read(ZLIB, &payload, size)), [None, Some(b"scan".into()), None]);
    }

    #[test]
    fn a_payload_of_many_empty_blocks_is_not_read() {
        for (blocks, is_read) in [(BLOCKS_ASSURED, true), (BLOCKS_ASSURED + 1, false)] {
            let zlib = miniz_oxide::deflate::compress_to_vec_zlib(b"scan", 6);
            let zlib = [&zlib[..2], &stored(b"").repeat(blocks - 1), &zlib[2..]].concat();
            // The frame's header, an empty run and empty raw blocks, and the last block.
            let zstd = [&b"\x28\xb5\x2f\xfd\0\0\x02\0\0x"[..], &[0; 3].repeat(blocks - 2), b"\x21\0\0scan"];
            assert_eq!(read(ZLIB, &zlib, 4).is_some(), is_read);
            assert_eq!(read(ZSTD, &zstd.concat(), 4).is_some(), is_read);
        }
    }
}
