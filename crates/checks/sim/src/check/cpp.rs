//! What a broker says differently to the client for C++, put back so that the usual checks can judge it.

use message::Body;

/// The key of a chunk's uuid in its metadata.
const UUID_KEY: [u8; 2] = [0xd2, 0x01];

/// A chunk as it was stored, if it is delivered under a further uuid. Its client checks that one.
pub fn without_new_uuid(body: &Body) -> Option<Body> {
    let uuid = body.metadata().ok()?.chunk?.uuid;
    let field = [&UUID_KEY, &[uuid.len() as u8][..], uuid].concat();
    let (size, rest) = body.bytes.split_first_chunk()?;
    let (metadata, payload) = rest.split_at(u32::from_be_bytes(*size) as usize);
    let at = metadata.windows(field.len()).rposition(|window| window == field)?;
    let size = ((metadata.len() - field.len()) as u32).to_be_bytes();
    let stored = Body::new([&size, &metadata[..at], &metadata[at + field.len()..], payload].concat().into());
    let has_own_uuid = stored.metadata().is_ok_and(|it| it.chunk.is_some_and(|chunk| !chunk.uuid.is_empty()));
    (has_own_uuid && *body == Body::new(body.bytes.clone())).then_some(stored)
}
