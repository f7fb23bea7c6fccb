//! Reading inside a compressed payload. An entry is still stored and delivered as it came.
//!
//! The work is bounded by the size that the metadata claims, and that by the payload's own size. Otherwise a few bytes
//! could keep a thread busy for long.

use std::borrow::Cow;

use ruzstd::decoding::{BlockDecodingStrategy, FrameDecoder};

use crate::{Body, Metadata};

/// No larger payload is decompressed. Clients end a batch at 128 KiB by default, and always at the size of a message.
const UNCOMPRESSED_BYTES_MAX: usize = 16 << 20;
/// Nor is one that claims to grow by more than this factor.
const GROWTH_MAX: usize = 1024;

const LZ4: u32 = 1;
const ZLIB: u32 = 2;
const ZSTD: u32 = 3;
const SNAPPY: u32 = 4;

impl Body {
    /// The payload of a message with this `metadata`, as its application or its batch had it. `None` if it is encrypted,
    /// malformed, a compressed chunk, or too large to decompress.
    pub fn uncompressed(&self, metadata: &Metadata) -> Option<Cow<'_, [u8]>> {
        uncompressed(metadata, self.payload().ok()?)
    }
}

pub(crate) fn uncompressed<'a>(metadata: &Metadata, payload: &'a [u8]) -> Option<Cow<'a, [u8]>> {
    if metadata.is_encrypted {
        return None;
    }
    if metadata.compression == 0 {
        return Some(payload.into());
    }
    let size = metadata.uncompressed_size as usize;
    if metadata.chunk.is_some() || size > UNCOMPRESSED_BYTES_MAX.min(payload.len() * GROWTH_MAX) {
        return None;
    }
    decompress(metadata.compression, payload, size).filter(|plain| plain.len() == size).map(Cow::from)
}

/// It stops soon after `size` bytes.
fn decompress(compression: u32, payload: &[u8], size: usize) -> Option<Vec<u8>> {
    let mut plain = vec![0; size];
    let length = match compression {
        LZ4 => lz4_flex::block::decompress_into(payload, &mut plain).ok()?,
        ZLIB => {
            let input = std::iter::once(payload);
            miniz_oxide::inflate::decompress_slice_iter_to_slice(&mut plain, input, true, false).ok()?
        }
        ZSTD => {
            // A stream would decode a whole window ahead, however little is read from it.
            let (mut decoder, mut input) = (FrameDecoder::new(), payload);
            decoder.init(&mut input).ok()?;
            let is_finished =
                decoder.decode_blocks(input, BlockDecodingStrategy::UptoBytes(size + 1)).ok()?;
            return decoder.collect().filter(|_| is_finished);
        }
        SNAPPY => snap::raw::Decoder::new().decompress(payload, &mut plain).ok()?,
        _ => return None,
    };
    plain.truncate(length);
    Some(plain)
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
}
