//! Requests in which one string is stretched and one list is repeated, as far as a frame allows.
//!
//! The other targets' requests are as small as their input. What ends a broker is a product: a long name that is copied for each of
//! many items, or a large answer that is made for each repeat.

use ::kafka::OFFERED;
use bytes::Bytes;
use lane::Tuning;
use message::fields::{Fields, Value, put_bytes, put_number};
use pulsar::Input;
use pulsar_wire::{DEFAULT_MAX_FRAME, PROTOCOL_VERSION};
use rig::kafka::{self, Caller};
use rig::{Choices, Rig};

use crate::commands;
use crate::lane::serve_a_bystander;

/// The largest request that is no produce, and the largest command, less room for their headers.
const REQUEST_BYTES: usize = (2 << 20) - (40 << 10);

/// Each call's key, a version, and its fields in that version.
///
/// `T`, `G`, `M` and `s` are a topic, a group, a member and any other string, and `n` is a null one. `b` is bytes, and `r` a batch.
/// `P` is a partition and `g` the group's generation. `1`, `2`, `4` and `8` are zeros of so many bytes. `R` is the kind of a topic's
/// settings, `a` asks for acks, and `w` is a timeout or a size. A list is in brackets.
const SHAPES: [(i16, i16, &str); 26] = [
    (0, 8, "naw[T[Pr]]"),
    (1, 11, "444w144[T[P488w]][T[P]]s"),
    (2, 5, "41[T[P48]]"),
    (3, 8, "[T]111"),
    (8, 7, "GgMn[T[P84s]]"),
    (9, 5, "G[T[P]]"),
    (10, 2, "G1"),
    (11, 5, "GwwMns[sb]"),
    (12, 3, "GgMs"),
    (13, 3, "G[Ms]"),
    (14, 3, "GgMn[Mb]"),
    (15, 4, "[G]1"),
    (16, 2, ""),
    (17, 1, "s"),
    (18, 0, ""),
    (19, 4, "[Tw2[P[4]][ss]]w1"),
    (20, 3, "[T]w"),
    (21, 1, "[T[P8]]w"),
    (22, 1, "sw"),
    (32, 3, "[RT[s]]11"),
    (33, 1, "[RT[ss]]1"),
    (36, 1, "b"),
    (37, 1, "[Tw[[4]]]w1"),
    (42, 1, "[G]"),
    (44, 0, "[RT[s1s]]1"),
    (47, 0, "G[T[P]]"),
];

/// How one request is written. Fields and lists are named by their places in its shape.
struct Stretch {
    shape: &'static [u8],
    long_field: usize,
    field_bytes: usize,
    long_list: usize,
    items: usize,
    /// Whether that list's items differ, or repeat the first.
    do_items_differ: bool,
    member: (String, i32),
}

impl Stretch {
    /// Writes the fields from `at` to the end of their list, as its item of this `number`. Returns where that list ends.
    fn write(&self, mut at: usize, number: usize, out: &mut Vec<u8>) -> usize {
        while let Some(&field) = self.shape.get(at).filter(|&&field| field != b']') {
            let text = |usual: &str| {
                let mut text = if number == 0 { usual.into() } else { format!("{number:x}") }.into_bytes();
                text.resize(if at == self.long_field { self.field_bytes } else { text.len() }, b'x');
                text
            };
            let mut string = |usual| {
                let text = text(usual);
                out.extend((text.len() as i16).to_be_bytes().into_iter().chain(text));
            };
            let sized = |bytes: &[u8]| [&(bytes.len() as u32).to_be_bytes(), bytes].concat();
            match field {
                b'T' => string("scans"),
                b'G' => string("billing"),
                b'M' => string(&self.member.0),
                b's' => string("segment.ms"),
                b'b' => out.extend(sized(&text("share"))),
                b'r' => out.extend(sized(&kafka::batch(-1, 0, [Bytes::from(text("scan"))]))),
                b'n' | b'a' => out.extend([0xff; 2]),
                b'P' => out.extend((number as u32).to_be_bytes()),
                b'g' => out.extend(self.member.1.to_be_bytes()),
                b'w' => out.extend(9000_u32.to_be_bytes()),
                b'R' => out.push(2),
                b'[' => at = self.write_list(at, number, out),
                zeros => out.extend(vec![0; usize::from(zeros - b'0')]),
            }
            at += 1;
        }
        at
    }

    fn write_list(&self, at: usize, outer_number: usize, out: &mut Vec<u8>) -> usize {
        let start = out.len();
        out.extend([0; 4]);
        let (end, mut count) = (self.write(at + 1, outer_number, out), 1);
        while at == self.long_list && count < self.items && out.len() + self.field_bytes < REQUEST_BYTES {
            self.write(at + 1, if self.do_items_differ { count } else { 0 }, out);
            count += 1;
        }
        out[start..start + 4].copy_from_slice(&(count as u32).to_be_bytes());
        end
    }
}

/// A lane with a topic that has a record, and a group that has a member and an offset with as much metadata as it may have.
fn lane_in_use() -> (Rig, (String, i32)) {
    // The budgets of a small broker. What a request takes beyond them is charged to nobody.
    let mut tuning = Tuning { inquiry_bytes: 4 << 20, ..Tuning::default() };
    (tuning.topics.budgets.fixed_bytes, tuning.topics.budgets.elastic_bytes) = (32 << 20, 16 << 20);
    let mut rig = Rig::new(tuning);
    rig.tick(None);
    let mut caller = Caller::new(&mut rig);
    caller.ask(&mut rig, &kafka::metadata("scans"));
    caller.ask(&mut rig, &kafka::produce("scans", kafka::batch(-1, 0, [Bytes::from(vec![7; 50_000])])));
    let mut joined = caller.ask(&mut rig, &kafka::join("billing", ""));
    if joined.error_code != 0 {
        joined = caller.ask(&mut rig, &kafka::join("billing", &joined.member_id));
    }
    let member = (joined.member_id.as_str(), joined.generation_id);
    caller.ask(&mut rig, &kafka::sync("billing", member));
    let mut commit = kafka::commit("billing", member, "scans", 0);
    commit.topics[0].partitions[0].committed_metadata = Some(kafka::text(&"x".repeat(4096)));
    assert_eq!(caller.ask(&mut rig, &commit).topics[0].partitions[0].error_code, 0);
    (rig, (member.0.into(), member.1))
}

pub fn kafka_request(choices: &mut Choices) {
    let key = OFFERED[choices.below(OFFERED.len())].0 as i16;
    let &(_, version, shape) =
        SHAPES.iter().find(|it| it.0 == key).expect("each call that is offered has a shape here");
    let mut place_of = |fields: &str| {
        let places = Vec::from_iter(shape.match_indices(|it| fields.contains(it)).map(|(at, _)| at));
        places.get(choices.below(places.len() + usize::from(fields != "["))).copied().unwrap_or(usize::MAX)
    };
    let (long_field, long_list) = (place_of("TGMsbr"), place_of("["));
    let (mut rig, member) = lane_in_use();
    let stretch = Stretch {
        shape: shape.as_bytes(),
        long_field,
        field_bytes: choices.pick(&[249, 255, 4096, i16::MAX as usize]),
        long_list,
        // As many as fit, and as many as a request may name beside a short name and beside a long one.
        items: choices.pick(&[usize::MAX, 99_000, 750]),
        do_items_differ: choices.one_in(2),
        member,
    };
    let mut request = [key, version, 0, 1, -1].map(i16::to_be_bytes).concat();
    stretch.write(0, 0, &mut request);

    let caller = Caller::new(&mut rig);
    caller.stream_bytes(&mut rig, &[&(request.len() as u32).to_be_bytes(), &request[..]].concat(), 4 << 20);
    let settings = format!(r#"{{"kafka.segment.ms": "{}"}}"#, "1".repeat(choices.pick(&[1, 30_000, 60_000])));
    for _ in 0..choices.pick(&[1, 1000]) {
        for ((client, number), _) in std::mem::take(&mut rig.port.admin_requests) {
            rig.input(Input::Cluster(lane::Input::Administered(client, number, 200, settings.clone())));
        }
        rig.flush();
    }
    (0..4).for_each(|_| rig.tick(None));
    rig.port.open.remove(&caller.client);
    rig.input(Input::ClientClosed(caller.client));
    serve_a_bystander(&mut rig);
}

/// A session of Pulsar's, in which some commands are stretched.
pub fn pulsar_commands(choices: &mut Choices) {
    let mut rig = Rig::new(Tuning::default());
    let mut client = rig.connect(PROTOCOL_VERSION);
    for _ in 0..24 {
        let (frame, mut bytes) = (commands::frame(choices), Vec::new());
        pulsar_wire::encode(&frame.command, frame.body.as_ref(), &mut bytes);
        if choices.one_in(4) {
            let (command, body) =
                message::fields::split_sized(&bytes[4..]).expect("it has just been encoded");
            let command = stretched(command, choices, 0);
            let sizes =
                [4 + command.len() + body.len(), command.len()].map(|size| (size as u32).to_be_bytes());
            bytes = [sizes.as_flattened(), &command, body].concat();
        }
        if !rig.port.open.contains(&client) {
            client = rig.connect(PROTOCOL_VERSION);
        }
        if let Ok(Some((frame, _))) = pulsar_wire::decode_request(&bytes, DEFAULT_MAX_FRAME) {
            rig.send(client, frame);
        }
        rig.settle(None);
    }
    serve_a_bystander(&mut rig);
}

/// A message of protobuf with one field that is long or repeated, which may lie inside another. A command lies at the depth 1.
fn stretched(message: &[u8], choices: &mut Choices, depth: usize) -> Vec<u8> {
    let fields = Vec::from_iter(Fields::new(message).map_while(Result::ok));
    let chosen = if depth == 0 { 1 } else { choices.below(fields.len()) };
    let mut out = Vec::new();
    for (place, (tag, value)) in fields.into_iter().enumerate() {
        let (start, mut times) = (out.len(), 1);
        match value {
            Value::Bytes(inner) if place == chosen && (depth == 0 || (depth == 1 && choices.one_in(4))) => {
                put_bytes(tag, &stretched(inner, choices, depth + 1), &mut out);
            }
            Value::Bytes(_) if place == chosen && choices.one_in(2) => {
                put_bytes(tag, &vec![b'x'; choices.pick(&[990, 1024, 4096, REQUEST_BYTES])], &mut out);
            }
            _ => {
                match value {
                    Value::Bytes(bytes) => put_bytes(tag, bytes, &mut out),
                    Value::Number(number) => put_number(tag, number, &mut out),
                    Value::Fixed => unreachable!("no command has one"),
                }
                times = if place == chosen { choices.pick(&[usize::MAX, 30_000, 1000]) } else { 1 };
            }
        }
        let field = out.split_off(start);
        out.extend(field.repeat(times.min(REQUEST_BYTES / field.len()).max(1)));
    }
    out
}
