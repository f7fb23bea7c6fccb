//! What producers and consumers do on the side that is in use.

use message::{Body, Chunk, Metadata};
use migration::{BOOKMARK, Bits, Id, Kind};
use pulsar_wire::Schema;
use rand::RngExt;

use crate::world::World;

/// `numbers` gives each message one of its own.
pub fn publish(world: &mut World, side: usize, count: u32, numbers: &mut u64) {
    let (topic, random) = (&mut world.topics[side], &mut world.random);
    // The number, the next chunk and the count of chunks of each message that is on its way.
    let mut uploads: Vec<(u64, u32, u32)> = Vec::new();
    for _ in 0..count {
        *numbers += 1;
        let version = random.random_bool(0.3).then(|| {
            let schema = Schema { data: vec![random.random_range(0..4)].into(), ..Schema::default() };
            topic.register(&schema).to_be_bytes()
        });
        let schema_version = version.as_ref().map_or(&[][..], |version| version);
        let plain =
            Metadata { producer_name: "truck", sequence_id: *numbers, schema_version, ..Metadata::default() };
        match random.random_range(0..10) {
            0 => {
                _ = topic.append(Body::compose(&Metadata { in_transaction: true, ..plain }, b"aborted"), true)
            }
            1 | 2 => uploads.push((*numbers, 0, random.random_range(2..5))),
            3..6 => {
                _ = topic.append(
                    Body::compose(
                        &Metadata { batch_size: Some(random.random_range(1..140)), ..plain },
                        b"batch",
                    ),
                    false,
                )
            }
            _ => _ = topic.append(Body::compose(&plain, b"the same payload"), false),
        }
        for (number, index, count) in &mut uploads {
            while *index < *count && random.random_bool(0.5) {
                let uuid = number.to_string();
                let chunk = Some(Chunk { uuid: uuid.as_bytes(), index: *index, count: *count });
                topic.append(
                    Body::compose(
                        &Metadata { sequence_id: *number, chunk, ..Metadata::default() },
                        &[*index as u8],
                    ),
                    false,
                );
                // After a broken link, a producer sends some chunks again.
                let is_resent = *index + 1 < *count && topic.kind == Kind::Pulsar && random.random_bool(0.1);
                *index = if is_resent { random.random_range(0..=*index) } else { *index + 1 };
            }
        }
    }
}

/// Each subscription acks none, some or all of its messages, and one may be added.
pub fn consume(world: &mut World, side: usize) {
    let (topic, random) = (&mut world.topics[side], &mut world.random);
    if topic.subscriptions.len() < 3 && random.random_bool(0.5) {
        // One that went back before the other side's oldest message could not be carried.
        topic.subscribe(&format!("s{}", random.random::<u16>()), true);
    }
    for name in topic.subscriptions.keys().filter(|name| *name != BOOKMARK).cloned().collect::<Vec<_>>() {
        let ids: Vec<Id> = topic.subscriptions[&name].unacked.keys().copied().collect();
        let (prefix, share) = match random.random_range(0..5) {
            0 => (0, 0.0),
            1 | 2 => (ids.len(), 0.0),
            _ => (random.random_range(0..=ids.len()), random.random_range(0.0..0.8)),
        };
        for (place, &id) in ids.iter().enumerate() {
            let count = topic.log[&id].body.metadata().unwrap().message_count();
            if place >= prefix && !random.random_bool(share) {
                continue;
            }
            if place >= prefix && count > 1 && random.random_bool(0.7) {
                let left = Bits::of(&[random.random(), random.random(), random.random()], count);
                (left != Bits::All).then(|| topic.ack(&name, id, Some(&left)));
            } else {
                let is_spent = topic.log[&id].is_hidden || prefix == ids.len();
                let ids = topic.message_at(id).unwrap_or(if is_spent { vec![id] } else { Vec::new() });
                ids.into_iter().for_each(|id| topic.ack(&name, id, None));
            }
        }
    }
    topic.save();
}
