//! The two protocols' decoders. Whatever one accepts must survive being encoded and decoded again.

use std::fmt::Debug;

use ledger::protocol::{self, Request};
use message::BatchEntries;
use pulsar_wire::{Command, DEFAULT_MAX_FRAME, Frame};
use records::TopicName;
use rig::Choices;
use rig::storage::Storage;
use serde::Serialize;

use crate::commands;
use crate::node;

pub fn client_frames(choices: &mut Choices) {
    while choices.are_left() {
        let Some(frame) = over_the_wire(&commands::frame(choices), Some(choices)) else { continue };
        if let Command::Producer(request) = &frame.command
            && let Ok(name) = TopicName::parse(&request.topic)
        {
            assert_eq!(TopicName::parse(name.as_str()).ok(), Some(name));
        }
        if let Some(body) = &frame.body {
            _ = body.metadata();
            BatchEntries::new(body.payload().unwrap_or(&body.bytes)).for_each(drop);
            assert_eq!(over_the_wire(&frame, None), Some(frame));
        }
    }
}

/// What a broker would make of the frame, after `mangler` has had its way with the bytes.
pub fn over_the_wire(frame: &Frame, mangler: Option<&mut Choices>) -> Option<Frame> {
    let mut bytes = Vec::new();
    pulsar_wire::encode(&frame.command, frame.body.as_ref(), &mut bytes);
    if let Some(choices) = mangler {
        // Mostly the command alone is changed, and the two sizes before it are made good.
        if choices.one_in(4) {
            choices.mangle(&mut bytes);
        } else {
            let size = u32::from_be_bytes([bytes[4], bytes[5], bytes[6], bytes[7]]) as usize;
            let (mut command, body) = (bytes[8..8 + size].to_vec(), &bytes[8 + size..]);
            choices.mangle(&mut command);
            let sizes =
                [4 + command.len() + body.len(), command.len()].map(|size| (size as u32).to_be_bytes());
            bytes = [sizes.as_flattened(), &command, body].concat();
        }
    }
    let (frame, length) = pulsar_wire::decode_request(&bytes, DEFAULT_MAX_FRAME).ok()??;
    assert!(length <= bytes.len());
    Some(frame)
}

/// The node that supplies real replies is not under test here, so its memory is not counted.
pub fn storage_frames(choices: &mut Choices) {
    let (mut requests, mut replies): (Vec<Request>, Vec<_>) = Default::default();
    allocation_counter::opt_out(|| {
        let mut storage = Storage::welcoming();
        requests = choices.list(16, |choices| node::request(choices, storage.incarnation()));
        replies = requests.iter().flat_map(|request| storage.ask(request.clone())).collect();
        requests.retain(is_small);
        replies.retain(is_small);
    });
    requests.iter().for_each(|request| drop(mangled(request, choices)));
    replies.iter().for_each(|reply| drop(mangled(reply, choices)));
}

/// Whether a few honest copies of the message are well within the decoders' cap.
fn is_small(message: &impl Serialize) -> bool {
    postcard::to_stdvec(message).is_ok_and(|bytes| bytes.len() <= 16 << 10)
}

/// The message that is left, if any, once its frame has been mangled and given a good checksum.
pub fn mangled<M>(message: &M, choices: &mut Choices) -> Option<M>
where
    M: protocol::Message + PartialEq + Debug,
{
    let mut body = postcard::to_stdvec(message).expect("writing to memory cannot fail");
    choices.mangle(&mut body);
    let length = choices.maybe(16, Choices::edge).unwrap_or(body.len() as u64) as u32;
    let frame = [&length.to_le_bytes(), &crc32c::crc32c(&body).to_le_bytes(), &body[..]].concat();
    let (message, _) = protocol::decode::<M>(&frame).ok()??;

    let mut again = Vec::new();
    protocol::encode(&message, &mut again);
    assert_eq!(protocol::decode(&again).ok().flatten().map(|(message, _)| message).as_ref(), Some(&message));
    Some(message)
}
