//! Decompressing a batch's records, never to more than a given size.

use std::io::Read;

use kafka_protocol::ResponseError as Code;

use crate::fault::Fault;

/// How Java's Snappy begins. Two versions follow, and then blocks, each after its length.
const XERIAL_MAGIC: &[u8] = b"\x82SNAPPY\0";
/// The largest window that Zstandard uses below its "ultra" levels.
const ZSTD_WINDOW_MAX: u64 = 8 << 20;

pub fn decompress(codec: u8, packed: &[u8], bytes_max: usize) -> Result<Vec<u8>, Fault> {
    let plain = match codec {
        1 => read(flate2::bufread::MultiGzDecoder::new(packed), bytes_max),
        2 => snappy(packed, bytes_max),
        3 => read(lz4_flex::frame::FrameDecoder::new(packed), bytes_max),
        4 => ruzstd::decoding::StreamingDecoder::new_with_max_window_size(packed, ZSTD_WINDOW_MAX)
            .ok()
            .and_then(|decoder| read(decoder, bytes_max)),
        _ => return Err(Code::UnsupportedCompressionType.into()),
    };
    match plain {
        Some(Some(plain)) => Ok(plain),
        Some(None) => {
            Err(Fault::new(Code::MessageTooLarge, "the batch is too large once it is decompressed"))
        }
        None => Err(Fault::new(Code::InvalidRecord, "the batch cannot be decompressed")),
    }
}

/// `None` if it is malformed, and `Some(None)` if it is too large.
fn read(decoder: impl Read, bytes_max: usize) -> Option<Option<Vec<u8>>> {
    let mut plain = Vec::new();
    decoder.take(bytes_max as u64 + 1).read_to_end(&mut plain).ok()?;
    Some((plain.len() <= bytes_max).then_some(plain))
}

fn snappy(packed: &[u8], bytes_max: usize) -> Option<Option<Vec<u8>>> {
    let framed = packed.strip_prefix(XERIAL_MAGIC);
    let (mut rest, mut plain) = (framed.map_or(Some(packed), |framed| framed.get(8..))?, Vec::new());
    while !rest.is_empty() {
        let (block, after) =
            if framed.is_some() { message::fields::split_sized(rest)? } else { (rest, &[][..]) };
        let (start, size) = (plain.len(), snap::raw::decompress_len(block).ok()?);
        if size > bytes_max - start {
            return Some(None);
        }
        // No element of Snappy's grows more than 22 times, so a larger claim is not worth its memory.
        plain.resize(start + size.min(32 * block.len()), 0);
        snap::raw::Decoder::new().decompress(block, &mut plain[start..]).ok()?;
        rest = after;
    }
    Some(Some(plain))
}
