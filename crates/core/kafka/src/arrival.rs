//! An entry that a reader has been sent, and its records. An answer may end between two of them, and the next goes on there.

use std::borrow::Cow;
use std::ops::ControlFlow;
use std::task::{Poll, ready};

use bytes::Bytes;
use message::{Body, Metadata, Part, UNCOMPRESSED_BYTES_MAX, Unpacking};
use topics::MessageId;

use crate::batches::Record;
use crate::fault::Fault;

pub struct Arrival {
    pub id: MessageId,
    pub offset: u64,
    pub index: u64,
    /// How many indices and permits it takes. An entry that cannot be opened has one record all the same.
    pub count: u32,
    pub bytes: usize,
    /// How many of its records have been taken.
    pub taken: u32,
    pub content: Content,
}

pub enum Content {
    /// A message or a batch that can be read in one step.
    Entry(Body),
    /// One that is chunked, encrypted or very large.
    Packed(Body, Unpacking),
    /// A batch, and the part of its payload that has yet to be taken.
    Opened(Body, Bytes),
    Unsendable(Fault),
}

impl Content {
    /// If the `body` is a last chunk, its message's others are `earlier`.
    pub fn of(body: Body, earlier: Vec<Body>) -> Self {
        let metadata = body.metadata().unwrap_or_default();
        let is_small_batch =
            metadata.batch_size.is_some() && metadata.uncompressed_size as usize <= UNCOMPRESSED_BYTES_MAX;
        if (metadata.compression == 0 || is_small_batch) && metadata.chunk.is_none() && !metadata.is_encrypted
        {
            Self::Entry(body)
        } else {
            Self::Packed(body.clone(), Unpacking::new(body, earlier))
        }
    }
}

impl Arrival {
    /// Takes its records and shows them to `visit`. If that breaks off, the record that it was shown is not taken.
    pub fn visit<T>(
        &mut self,
        mut visit: impl FnMut(&Record) -> ControlFlow<T>,
    ) -> Poll<Result<ControlFlow<T>, Fault>> {
        let (index, taken) = (self.index, &mut self.taken);
        let lone = match &mut self.content {
            Content::Unsendable(fault) => return Poll::Ready(Err(fault.clone())),
            Content::Opened(body, rest) => {
                let (metadata, mut left) = (body.metadata().unwrap_or_default(), &rest[..]);
                let flow = visit_batch((index, taken), body, &metadata, &mut left, visit);
                *rest = rest.slice_ref(left);
                return Poll::Ready(Ok(flow));
            }
            Content::Entry(body) => {
                let metadata = &body.metadata().unwrap_or_default();
                match (body.fully_uncompressed(metadata), metadata.batch_size) {
                    (None, _) => visit(&unreadable(index, body, metadata)),
                    (Some(payload), None) => {
                        let (part, properties) = Part::alone(body, &payload);
                        visit(&Record { index, part, properties, metadata, is_unreadable: false })
                    }
                    (Some(payload), Some(_)) => {
                        let mut left = &payload[..];
                        let flow = visit_batch((index, taken), body, metadata, &mut left, visit);
                        if flow.is_break() {
                            let start = payload.len() - left.len();
                            let payload = match payload {
                                Cow::Borrowed(payload) => body.bytes.slice_ref(payload),
                                Cow::Owned(payload) => payload.into(),
                            };
                            self.content = Content::Opened(body.clone(), payload.slice(start..));
                        }
                        return Poll::Ready(Ok(flow));
                    }
                }
            }
            Content::Packed(body, unpacking) => {
                if let Some(batch) = ready!(unpacking.poll_batch()) {
                    self.content = Content::Opened(body.clone(), batch);
                    return self.visit(visit);
                }
                let metadata = &body.metadata().unwrap_or_default();
                match ready!(unpacking.poll_next()) {
                    Some(plain) => {
                        let own = plain.entry.payload().unwrap_or_default();
                        let payload =
                            Vec::from_iter(plain.front.iter().map(|part| &part[..]).chain([own])).concat();
                        let (part, properties) = Part::alone(&plain.entry, &payload);
                        let flow = visit(&Record { index, part, properties, metadata, is_unreadable: false });
                        if flow.is_break() {
                            *unpacking = Unpacking::again(plain);
                        }
                        flow
                    }
                    None => visit(&unreadable(index, body, metadata)),
                }
            }
        };
        self.taken = lone.is_continue().into();
        Poll::Ready(Ok(lone))
    }
}

/// Goes on with a batch that begins at `first`, of which so many records have been `taken`, and this `rest` is left.
fn visit_batch<T>(
    (first, taken): (u64, &mut u32),
    body: &Body,
    metadata: &Metadata,
    rest: &mut &[u8],
    mut visit: impl FnMut(&Record) -> ControlFlow<T>,
) -> ControlFlow<T> {
    while *taken < metadata.message_count() {
        let (index, mut after) = (first + u64::from(*taken), *rest);
        let Ok((part, properties)) = Part::split_off(&mut after) else {
            visit(&unreadable(index, body, metadata))?;
            *taken += 1;
            break;
        };
        visit(&Record { index, part, properties, metadata, is_unreadable: false })?;
        (*taken, *rest) = (*taken + 1, after);
    }
    ControlFlow::Continue(())
}

/// An error would stop every consumer at this entry for good, and to leave it out would hide it.
fn unreadable<'a>(index: u64, body: &'a Body, metadata: &'a Metadata) -> Record<'a> {
    let (part, properties) = Part::alone(body, body.payload().unwrap_or_default());
    Record { index, part, properties, metadata, is_unreadable: true }
}
