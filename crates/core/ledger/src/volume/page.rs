//! A *page* lists the original ledgers that one ledger of a volume is made of. Message IDs name those, so a merge would
//! change every ID without it.
//!
//! The page of ledger N is entry N of the volume's [index](crate::LedgerId::INDEX). Each seat makes it by itself, so it
//! must follow from the draft and the sources' pages alone, byte for byte, in every build.

use formats::{METADATA, Unreadable};

use super::Part;
use crate::protocol::{Span, put};
use crate::{ClosedGeneration, GenerationId, LedgerId, Payload};

/// What to read for the page of `ledger` in the volume with this number.
pub fn span(volume: GenerationId, ledger: LedgerId) -> Span {
    let entry = u64::from(ledger.0);
    Span { generation: volume, ledger: LedgerId::INDEX, entries: entry..entry + 1, bytes_max: 1 }
}

/// The version of the metadata format, and for each part its distance from the last one and its length.
pub fn encode(parts: &[Part]) -> Payload {
    let mut previous = 0;
    let step =
        |part: &Part| (part.generation.0 - std::mem::replace(&mut previous, part.generation.0), part.entries);
    let mut bytes = vec![METADATA.version];
    put(&parts.iter().map(step).collect::<Vec<_>>(), &mut bytes);
    Payload::new(bytes)
}

/// The page of one of a draft's ledgers, given those of the sources that are volumes, by their places. `None` if one of
/// those is missing.
pub fn merge<'a>(
    draft: &ClosedGeneration,
    ledger: LedgerId,
    page_of: impl Fn(usize) -> Option<&'a Payload>,
) -> Option<Payload> {
    let mut parts = Vec::new();
    for (place, source) in draft.sources().iter().enumerate() {
        let Some(extent) = source.ledgers.get(ledger) else { continue };
        if source.is_volume() {
            parts.extend(decode(&page_of(place)?.bytes).ok()?);
        } else {
            parts.push(Part { generation: source.id, entries: extent.entries });
        }
    }
    // A draft that has come into force meanwhile lists no sources.
    draft.is_draft().then(|| encode(&parts))
}

/// The inverse of [`encode`].
pub fn decode(page: &[u8]) -> Result<Vec<Part>, Unreadable> {
    let (version, steps) = METADATA.take::<u8>(page)?;
    METADATA.check(version)?;
    let mut generation = GenerationId(0);
    let part = |(distance, entries): (u64, u64)| {
        generation.0 = generation.0.saturating_add(distance);
        Part { generation, entries }
    };
    Ok(METADATA.decode::<Vec<_>>(steps)?.into_iter().map(part).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_page() {
        let parts = [(300, 1), (302, 200)]
            .map(|(generation, entries)| Part { generation: GenerationId(generation), entries });
        let bytes = [3, 2, 0xac, 2, 1, 2, 0xc8, 1];
        assert_eq!(encode(&parts).bytes[..], bytes);
        assert_eq!(decode(&bytes).unwrap(), parts);
    }
}
