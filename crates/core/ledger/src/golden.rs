//! The golden bytes of the storage protocol, and of the functions that say where an entry belongs.

use formats::{METADATA, STORAGE_PROTOCOL};
use golden::Golden;

use crate::protocol::{self, Append, Appends, FrameError, Message, Reply, Request, VERSION};
use crate::{LedgerId, Replication, ShardId};

#[test]
fn storage_protocol() {
    let mut golden = Golden::new(STORAGE_PROTOCOL, "frames");
    golden.heading("Requests");
    // The samples of a hello have made-up versions, which `decode` would refuse.
    golden.binary::<Request>(encode, |frame| STORAGE_PROTOCOL.decode(&frame[8..]).unwrap());
    golden.heading("Each of a request's `appends`");
    golden.binary::<Append>(
        |append| postcard::to_stdvec(&Appends::from(append.clone())).unwrap(),
        |bytes| STORAGE_PROTOCOL.decode::<Appends>(bytes).unwrap().to_vec().unwrap().remove(0),
    );
    golden.heading("Replies");
    golden.binary::<Reply>(encode, decode);
    golden.check();
}

fn encode(message: &impl Message) -> Vec<u8> {
    let mut frame = Vec::new();
    protocol::encode(message, &mut frame);
    frame
}

fn decode<M: Message>(frame: &[u8]) -> M {
    protocol::decode(frame).unwrap().expect("the frame is whole").0
}

#[test]
fn the_version_of_a_hello_is_read_whatever_follows_it() {
    for version in [1, VERSION + 1, 999] {
        for rest in [&[][..], &[0xff; 40]] {
            let body = [&postcard::to_stdvec(&(0u32, version)).unwrap(), rest].concat();
            let refusal = protocol::decode::<Request>(&frame_of(&body));
            assert!(matches!(refusal, Err(FrameError::Version(found)) if found == version), "{refusal:?}");
        }
    }
}

#[test]
fn a_frame_with_a_field_that_is_not_known_is_refused() {
    let ping = postcard::to_stdvec(&Request::Ping).unwrap();
    assert_eq!(decode::<Request>(&frame_of(&ping)), Request::Ping);
    let longer = frame_of(&[&ping[..], &[7]].concat());
    assert!(matches!(protocol::decode::<Request>(&longer), Err(FrameError::Undecodable(_))));
}

#[test]
fn a_refusal_has_the_same_bytes_in_every_version() {
    assert_eq!(encode(&Reply::Unwelcome("no".into())), frame_of(b"\x01\x02no"));
}

fn frame_of(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), &crc32c::crc32c(body).to_le_bytes(), body].concat()
}

#[test]
fn placement() {
    let mut golden = Golden::new(METADATA, "placement");
    // The last count shows the whole hash. The others would miss a change that moves one topic in a million.
    golden.heading("The shard of a topic, among 1, 24, 1,024, 4,096 and 2^32 - 1");
    for topic in ["public/default/a", "public/default/b", "fleet/eu/truck-17-partition-3", "fleet/eu/größe"]
    {
        let name = format!("persistent://{topic}");
        golden.value(&name, [1, 24, 1024, 4096, u32::MAX].map(|shards| ShardId::of_topic(&name, shards)));
    }
    golden.heading("The lane that serves a shard, among 1, 3 and 8");
    for shard in [0, 7, 1023] {
        golden.value(shard, [1, 3, 8].map(|lanes| ShardId(shard).lane(lanes)));
    }
    golden.heading("The write sets of entries 0, 63, 64, 128 and 1,000,000");
    for (seats, write_quorum) in [(3, 3), (5, 3), (16, 2)] {
        let replication = Replication::new(seats, write_quorum, 2).unwrap();
        for ledger in [LedgerId::STATE, LedgerId(1), LedgerId(14)] {
            let sets = [0, 63, 64, 128, 1_000_000].map(|entry| replication.write_set(ledger, entry));
            golden.value(format!("{write_quorum} of {seats} seats, ledger {ledger}"), sets);
        }
    }
    golden.check();
}
