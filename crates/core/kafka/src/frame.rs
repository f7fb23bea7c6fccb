//! A request's frame and its header, which calls are offered, and the frame of an answer.

use bytes::{Buf, Bytes};
use kafka_protocol::messages::{ApiKey, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion};
use lane::Decoded;
use lane::traffic::Work;

use crate::bounds::{self, Bounded, FRAME_BYTES_MAX};
use crate::pieces::{Piece, REQUEST_BYTES_MAX};

/// The largest that is no produce. Decoding takes up to about fifty times a frame's size, for a moment.
const CONTROL_BYTES_MAX: usize = 2 << 20;
/// A key, a version, a correlation ID and the length of the client's name.
const HEADER_BYTES: usize = 10;

/// Each call with its lowest and its highest version. None of these needs topic IDs, leader epochs or fetch sessions.
pub const OFFERED: &[(ApiKey, i16, i16)] = &[
    // librdkafka compresses only if version 0 is offered, although it never sends that.
    (ApiKey::Produce, 0, 8),
    (ApiKey::Fetch, 4, 11),
    (ApiKey::ListOffsets, 1, 5),
    (ApiKey::Metadata, 0, 8),
    (ApiKey::OffsetCommit, 2, 7),
    (ApiKey::OffsetFetch, 1, 5),
    (ApiKey::FindCoordinator, 0, 2),
    (ApiKey::JoinGroup, 0, 5),
    (ApiKey::Heartbeat, 0, 3),
    (ApiKey::LeaveGroup, 0, 3),
    (ApiKey::SyncGroup, 0, 3),
    (ApiKey::DescribeGroups, 0, 4),
    (ApiKey::ListGroups, 0, 2),
    (ApiKey::SaslHandshake, 0, 1),
    (ApiKey::ApiVersions, 0, 3),
    (ApiKey::CreateTopics, 2, 4),
    (ApiKey::DeleteTopics, 1, 3),
    (ApiKey::DeleteRecords, 0, 1),
    (ApiKey::InitProducerId, 0, 1),
    (ApiKey::DescribeConfigs, 1, 3),
    (ApiKey::SaslAuthenticate, 0, 1),
    (ApiKey::CreatePartitions, 0, 1),
    (ApiKey::DeleteGroups, 0, 1),
    (ApiKey::IncrementalAlterConfigs, 0, 0),
    (ApiKey::OffsetDelete, 0, 0),
];

/// Later versions that are served although they are not listed, since they add nothing. Sarama before 1.46 takes its versions
/// from a setting, and does not look at the list.
const UNLISTED: &[(ApiKey, i16)] =
    &[(ApiKey::Metadata, 10), (ApiKey::OffsetFetch, 7), (ApiKey::InitProducerId, 4), (ApiKey::ListGroups, 3)];

/// Whether a connection that begins with these bytes speaks Kafka's protocol.
///
/// A size is followed by a small key and a small version. In Pulsar's first frame it is followed by that size less four.
#[inline]
pub fn is_request(bytes: &[u8]) -> bool {
    match *bytes {
        [0, high, middle, low, 0, key @ ..=127, 0, version @ ..=31, ..] => {
            (key > 0 || version <= 8) && (key, high, middle, low) != (0, 0, 0, version + 4)
        }
        // Only a produce is that large.
        [1..=6, _, _, _, 0, 0, 0, 0..=8, ..] => true,
        _ => false,
    }
}

/// One request, whose body has not been decoded, or a piece of one.
#[derive(Debug)]
pub struct Frame {
    /// All that follows its size.
    whole: Bytes,
    /// It is negative if the frame has no header.
    key: i16,
    head: Head,
    client: Bytes,
    body: Bytes,
    piece: Option<Box<Piece>>,
}

/// What an answer must know of its request.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub version: i16,
    correlation: i32,
}

impl Frame {
    /// The first frame of `bytes`.
    pub fn split(bytes: &[u8]) -> Decoded<Self> {
        let Some((&[a, b, c, d, key_high, key_low], _)) = bytes.split_first_chunk() else {
            return Decoded::Partial(None);
        };
        let (size, key) =
            (u32::from_be_bytes([a, b, c, d]) as usize, i16::from_be_bytes([key_high, key_low]));
        let size_max = if key == ApiKey::Produce as i16 { REQUEST_BYTES_MAX } else { CONTROL_BYTES_MAX };
        if !(2..=size_max).contains(&size) {
            return Decoded::Malformed(format!(
                "a request of {size} bytes has come, and {size_max} is the most"
            ));
        }
        if 4 + size > FRAME_BYTES_MAX {
            return Self::of_piece(Piece::first(bytes, size));
        }
        let Some(whole) = bytes.get(4..4 + size) else { return Decoded::Partial(Some(4 + size)) };
        let whole = Bytes::copy_from_slice(whole);
        // Only its connection knows whether it is to be a bare token.
        let frame =
            Self::with_header(&whole).unwrap_or_else(|| Self { whole, ..Self::empty(-1, Head::new(0, 0)) });
        Decoded::Frame(frame, 4 + size)
    }

    pub(crate) fn of_piece(piece: Decoded<Piece>) -> Decoded<Self> {
        match piece {
            Decoded::Frame(piece, length) => {
                let empty = Self::empty(ApiKey::Produce as i16, Head::new(piece.head.0, piece.head.1));
                Decoded::Frame(Self { piece: Some(piece.into()), ..empty }, length)
            }
            Decoded::Partial(needed) => Decoded::Partial(needed),
            Decoded::Malformed(reason) => Decoded::Malformed(reason),
        }
    }

    fn empty(key: i16, head: Head) -> Self {
        Self { whole: Bytes::new(), key, head, client: Bytes::new(), body: Bytes::new(), piece: None }
    }

    pub(crate) fn piece(&self) -> Option<&Piece> {
        self.piece.as_deref()
    }

    fn with_header(whole: &Bytes) -> Option<Self> {
        let mut header = whole.get(..HEADER_BYTES)?;
        let (key, head) =
            (header.get_i16(), Head { version: header.get_i16(), correlation: header.get_i32() });
        let end = Some(HEADER_BYTES + header.get_i16().max(0) as usize).filter(|&end| end <= whole.len())?;
        // No other call is offered in a version whose header ends with tagged fields, and no client sends any.
        let tags = usize::from(key == ApiKey::ApiVersions as i16 && head.version >= 3 && end < whole.len());
        Some(Self {
            whole: whole.clone(),
            key,
            head,
            client: whole.slice(HEADER_BYTES..end),
            body: whole.slice(end + tags..),
            piece: None,
        })
    }

    /// All its bytes, for the token that follows version 0 of SaslHandshake.
    pub(crate) fn bare(&self) -> &[u8] {
        &self.whole
    }

    pub(crate) fn work(&self) -> Work {
        // Converting a batch takes time, whether or not it is compressed.
        if self.key == ApiKey::Produce as i16 { Work::CompressedPublish } else { Work::Other }
    }

    /// Its call, or why it cannot be answered. ApiVersions may come in any version.
    pub(crate) fn call(&self) -> Result<ApiKey, String> {
        let (key, version) = (self.key, self.head.version);
        let unlisted = UNLISTED.iter().find(|(call, _)| *call as i16 == key).map_or(0, |&(_, last)| last);
        match OFFERED.iter().find(|(offered, ..)| *offered as i16 == key) {
            Some(&(call, first, last))
                if (first..=last.max(unlisted)).contains(&version) || call == ApiKey::ApiVersions =>
            {
                Ok(call)
            }
            Some((call, ..)) => Err(format!("version {version} of {call:?} is not offered")),
            None if key < 0 => Err("a request has no header".into()),
            None => Err(format!("the call with the key {key} is not offered")),
        }
    }

    pub(crate) fn head(&self) -> Head {
        self.head
    }

    pub(crate) fn bytes(&self) -> usize {
        self.whole.len()
    }

    /// What its client calls itself, cut to a length that is worth keeping.
    pub(crate) fn client(&self) -> String {
        String::from_utf8_lossy(&self.client[..self.client.len().min(256)]).into_owned()
    }

    /// The request, if it is well formed and within [its bounds](crate::bounds).
    pub(crate) fn decode<T: Decodable + HeaderVersion + Bounded>(&self) -> Result<T, String> {
        let (version, mut body) = (self.head.version, self.body.clone());
        // From its second version on, a header ends with fields that have tags.
        let header = T::header_version(version);
        if header >= 2 {
            body = self.whole.clone();
            RequestHeader::decode(&mut body, header)
                .map_err(|error| format!("a header is malformed: {error}"))?;
        }
        let request = T::decode(&mut body, version);
        bounds::check(request.map_err(|error| format!("a request is malformed: {error}"))?)
    }
}

impl Head {
    fn new(version: i16, correlation: i32) -> Self {
        Self { version, correlation }
    }

    /// The same request, to be answered in another version.
    pub fn in_version(self, version: i16) -> Self {
        Self { version, ..self }
    }

    /// The frame of an answer. It is empty if the answer cannot be encoded, as with a string of over 32,767 bytes, and the
    /// [`Reply`](crate::call::Reply) that is made of it then closes the connection.
    pub fn answer<T: Encodable + HeaderVersion>(self, answer: &T) -> Vec<u8> {
        let Ok(size) = answer.compute_size(self.version) else { return Vec::new() };
        let (mut frame, mut is_whole) = (Vec::with_capacity(size + 12), false);
        message::fields::put_sized(&mut frame, |out| {
            let header = ResponseHeader::default().with_correlation_id(self.correlation);
            is_whole = header
                .encode(out, T::header_version(self.version))
                .and(answer.encode(out, self.version))
                .is_ok();
        });
        if is_whole { frame } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_first_frame_of_pulsars_is_taken_for_a_request() {
        for size in 4..(1_u32 << 16) {
            assert!(!is_request(&[size.to_be_bytes(), (size - 4).to_be_bytes()].concat()), "{size}");
        }
        assert!(!is_request(&[lane::Mail::MAGIC, [0; 4]].concat()));
        assert!(is_request(&[0, 0, 0, 10, 0, 18, 0, 4]) && is_request(&[0, 1, 0, 0, 0, 0, 0, 7]));
    }

    #[test]
    fn a_produce_of_any_size_is_taken_for_a_request() {
        for size in (HEADER_BYTES as u32 + 3..6 << 20).chain([REQUEST_BYTES_MAX as u32]) {
            let [a, b, c, d] = size.to_be_bytes();
            assert!(is_request(&[a, b, c, d, 0, 0, 0, 8]), "{size}");
        }
    }

    #[test]
    fn a_frame_that_is_too_large_is_refused_by_its_first_bytes() {
        assert!(matches!(Frame::split(&[0, 0x30, 0, 0, 0, 3]), Decoded::Malformed(_)));
        assert!(matches!(Frame::split(&[0, 0x30, 0, 0, 0, 0]), Decoded::Partial(Some(0x30_0004))));
        assert!(matches!(Frame::split(&[6, 0x60, 0, 0, 0, 0]), Decoded::Malformed(_)));
    }
}
