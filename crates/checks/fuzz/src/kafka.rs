//! Kafka's requests, sound and mangled, from several connections to a real lane whose storage answers when it likes.

use bytes::Bytes;
use kafka_protocol::messages::{
    ApiVersionsRequest, CreateTopicsRequest, DeleteGroupsRequest, DescribeGroupsRequest,
    FindCoordinatorRequest, HeartbeatRequest, InitProducerIdRequest, LeaveGroupRequest, ListGroupsRequest,
    MetadataRequest, SaslAuthenticateRequest, SaslHandshakeRequest,
};
use kafka_protocol::protocol::Request;
use lane::Tuning;
use pulsar::Input;
use rig::kafka::{self, Caller, text};
use rig::{Choices, Rig};

const TOPICS: [&str; 4] = ["scans", "scans", "gps", "van-__feed"];
const GROUPS: [&str; 3] = ["billing", "billing", "a/b"];
/// Where a batch has its checksum, which covers all that follows it.
const CHECKSUM: std::ops::Range<usize> = 17..21;

pub fn kafka_requests(choices: &mut Choices) {
    let mut rig = Rig::new(Tuning::default());
    rig.tick(None);
    let mut callers = Vec::from_iter((0..3).map(|_| Caller::new(&mut rig)));
    // The IDs that members have been given, as far as they can be picked out of the answers.
    let mut members = vec![String::new()];
    while choices.are_left() {
        let caller = &mut callers[choices.below(3)];
        if !rig.port.open.contains(&caller.client) {
            *caller = Caller::new(&mut rig);
        }
        match choices.below(32) {
            0 => rig.tick(None),
            1..=5 => rig.settle(None),
            6..=9 => rig.answer_some(choices),
            10 if choices.one_in(4) => rig.restart_broker(),
            10 => {
                rig.port.open.remove(&caller.client);
                rig.input(Input::ClientClosed(caller.client));
            }
            _ => {
                let mut frame = request(choices, &members).unwrap_or_default();
                if choices.one_in(8) {
                    choices.mangle(&mut frame);
                }
                caller.offer(&mut rig, &frame);
                rig.flush();
            }
        }
        while let Some(frame) = caller.next_frame(&mut rig) {
            // A member's ID is its client's empty name, a hyphen and more, after its length.
            let at = (2..frame.len()).rev().find(|&at| frame[at] == b'-' && frame[at - 2] == 0);
            let id = at.and_then(|at| frame.get(at..at + usize::from(frame[at - 1])));
            members.extend(id.map(|id| String::from_utf8_lossy(id).into_owned()));
        }
        rig.server.lane.check_invariants();
    }
    (0..4).for_each(|_| rig.tick(None));
    let mut last = Caller::new(&mut rig);
    assert_eq!(
        last.ask(&mut rig, &kafka::metadata("fresh")).topics[0].error_code,
        0,
        "the lane still serves"
    );
}

/// A batch that has been mangled behind its checksum, which the parser of requests would seldom let through.
pub fn kafka_batch(choices: &mut Choices) {
    let Ok(batch) = ::kafka::batches::Incoming::convert(&batch(choices, 1), &mut (1 << 20), 1 << 19) else {
        return;
    };
    let (count, entry) =
        (batch.count(), batch.into_entry("fuzzer", 0, Default::default(), Default::default()));
    let metadata = entry.metadata().expect("an entry is well formed");
    assert_eq!(metadata.check_claims(entry.payload().expect("so is its size")), Ok(()));
    let payload = entry.fully_uncompressed(&metadata).expect("it can be decompressed");
    let (mut rest, mut out) = (&payload[..], ::kafka::batches::Outgoing::new(false, 0));
    for index in 0..count.into() {
        let (part, properties) = message::Part::split_off(&mut rest).expect("it has what it claims");
        out.push(&::kafka::batches::Record {
            index,
            part,
            properties,
            metadata: &metadata,
            is_unreadable: false,
        });
    }
    let again = ::kafka::batches::Incoming::convert(&out.finish(), &mut (1 << 24), 1 << 24);
    assert_eq!(again.map(|batch| batch.count()), Ok(count), "what is sent could be sent back");
}

/// One in so many `odds` is mangled, or claims to be compressed.
fn batch(choices: &mut Choices, odds: usize) -> Bytes {
    let values = choices.list(3, |choices| Bytes::from(choices.bytes(20))).into_iter().chain([Bytes::new()]);
    let mut bytes =
        kafka::batch(choices.pick(&[-1, 7, 7, 8]), choices.pick(&[0, 0, 1, 2, 3, i32::MAX - 4]), values)
            .to_vec();
    if choices.one_in(odds) {
        const CODEC: usize = 22;
        const STARTS: [&[u8]; 5] = [
            b"",
            b"\x1f\x8b\x08\0\0\0\0\0\0\0",
            b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01",
            b"\x04\x22\x4d\x18\x60\x40\x82",
            b"\x28\xb5\x2f\xfd",
        ];
        if choices.one_in(2) {
            bytes[CODEC] = choices.below(5) as u8;
            let start = STARTS[usize::from(bytes[CODEC])];
            bytes.splice(61.., [start, &choices.bytes(60)].concat());
        } else {
            let mut covered = bytes.split_off(CHECKSUM.end);
            choices.mangle(&mut covered);
            bytes.append(&mut covered);
        }
        let (length, checksum) =
            (bytes.len() as u32 - 12, message::Body::copy_of(&bytes[CHECKSUM.end..]).crc);
        bytes[8..12].copy_from_slice(&length.to_be_bytes());
        bytes[CHECKSUM].copy_from_slice(&checksum.to_be_bytes());
    }
    bytes.into()
}

fn request(choices: &mut Choices, members: &[String]) -> Option<Vec<u8>> {
    fn framed<R: Request>(choices: &mut Choices, request: R) -> Option<Vec<u8>> {
        kafka::frame_in(choices.below(kafka::version_of::<R>() as usize + 1) as i16, 0, &request)
            .or_else(|| Some(kafka::frame(0, &request)))
    }
    let (topic, group) = (choices.pick(&TOPICS), choices.pick(&GROUPS));
    let member = (
        members[members.len() - 1 - choices.below(members.len().min(3))].as_str(),
        choices.below(4) as i32 - 1,
    );
    let (number, id) = (choices.number(6).cast_signed(), text(group).into());
    match choices.below(24) {
        0 | 1 => framed(choices, kafka::metadata(topic)),
        2..=5 => {
            let request =
                kafka::produce(topic, batch(choices, 4)).with_acks(choices.pick(&[-1, -1, 1, 0, 5]));
            framed(choices, request)
        }
        6..=8 => {
            let request = kafka::fetch(topic, number, choices.pick(&[-1, 1, 1 << 20]))
                .with_max_wait_ms(choices.pick(&[0, 200]));
            framed(choices, request)
        }
        9 if choices.one_in(3) => framed(choices, kafka::delete_records(topic, number.wrapping_sub(2))),
        9 => framed(choices, kafka::list_offsets(topic, number.wrapping_sub(3))),
        10 | 11 => framed(choices, kafka::join(group, member.0).with_session_timeout_ms(3_000)),
        12 => framed(choices, kafka::sync(group, member)),
        13 | 14 => framed(choices, kafka::commit(group, member, topic, number)),
        15 => framed(choices, kafka::offsets(group)),
        16 => framed(
            choices,
            HeartbeatRequest::default()
                .with_group_id(id)
                .with_member_id(text(member.0))
                .with_generation_id(member.1),
        ),
        17 => kafka::frame_in(
            0,
            0,
            &LeaveGroupRequest::default().with_group_id(id).with_member_id(text(member.0)),
        ),
        18 => framed(choices, DeleteGroupsRequest::default().with_groups_names(vec![id])),
        19 => framed(choices, DescribeGroupsRequest::default().with_groups(vec![id])),
        20 => framed(choices, FindCoordinatorRequest::default().with_key(text(group))),
        21 => framed(choices, SaslHandshakeRequest::default().with_mechanism(text("PLAIN"))),
        22 => framed(
            choices,
            SaslAuthenticateRequest::default().with_auth_bytes("\0public/default\0token".into()),
        ),
        _ => match choices.below(5) {
            0 => framed(choices, ApiVersionsRequest::default()),
            1 => framed(choices, ListGroupsRequest::default()),
            2 => framed(choices, MetadataRequest::default().with_topics(None)),
            3 => framed(choices, CreateTopicsRequest::default().with_topics(vec![Default::default()])),
            _ => framed(choices, InitProducerIdRequest::default().with_transactional_id(None)),
        },
    }
}
