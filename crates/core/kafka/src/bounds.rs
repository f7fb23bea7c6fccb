//! What a request may ask for at once. Each is checked here as it is decoded, before any call copies a name or opens a reader.
//!
//! A partition takes four bytes in a request, and hundreds once a call has it, with a copy of its topic's name. So a frame's size
//! does not bound its cost. Nor may a request name a thing twice and get a large answer each time.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::messages as m;
use kafka_protocol::protocol::StrBytes;

/// The largest frame that is read whole. It is what a lane's buffers are made for.
pub const FRAME_BYTES_MAX: usize = (5 << 20) + (10 << 10);
/// The most topics, partitions, groups, members and settings that one request may name.
pub const ITEMS_MAX: usize = 100_000;
/// A partition counts once more for each time that its topic's name has so many bytes. No valid name has.
const NAME_BYTES: usize = 256;
/// The most settings by which one description may be filtered. Kafka has a third as many.
const KEYS_MAX: usize = 1024;

/// A request whose cost can be bounded.
pub trait Bounded {
    /// How many items it names.
    fn items(&self) -> usize {
        0
    }

    /// Drops what it names a second time, if that would cost as much again. Fails if the two disagree.
    fn drop_repeats(&mut self) -> Result<(), Disagreement> {
        Ok(())
    }
}

/// A request names something twice, and asks for different things. Its client could not tell the answers apart.
pub struct Disagreement;

/// The error says why the request's connection must be closed.
pub fn check<T: Bounded>(mut request: T) -> Result<T, String> {
    if request.items() > ITEMS_MAX {
        return Err(format!("a request names over {ITEMS_MAX} topics, partitions or other things; split it"));
    }
    request.drop_repeats().map_err(|_| "a request names a partition twice, with different wishes")?;
    Ok(request)
}

/// How many items a topic with so many partitions counts as.
pub fn of_topic(name: &str, partitions: usize) -> usize {
    (1 + partitions) * (1 + name.len() / NAME_BYTES)
}

/// Keeps the first of each topic's partitions. `split` gives a partition's index, and what is wished of it.
fn drop_repeated_partitions<'a, P: 'a, W: PartialEq>(
    topics: impl Iterator<Item = (&'a StrBytes, &'a mut Vec<P>)>,
    split: impl Fn(&P) -> (i32, W),
) -> Result<(), Disagreement> {
    let (mut seen, mut do_all_agree) = (BTreeMap::<_, BTreeMap<_, _>>::new(), true);
    for (name, partitions) in topics {
        let seen = seen.entry(name).or_default();
        partitions.retain(|partition| {
            let (index, wish) = split(partition);
            match seen.entry(index) {
                Entry::Vacant(place) => drop(place.insert(wish)),
                Entry::Occupied(first) => {
                    do_all_agree &= *first.get() == wish;
                    return false;
                }
            }
            true
        });
    }
    do_all_agree.then_some(()).ok_or(Disagreement)
}

/// A request with a list of topics, each with its name and a list of partitions.
macro_rules! by_partition {
    ($request:ty, $topics:ident, $name:ident, $partitions:ident $(, $split:expr)?) => {
        impl Bounded for $request {
            fn items(&self) -> usize {
                self.$topics.iter().map(|topic| of_topic(&topic.$name, topic.$partitions.len())).sum()
            }

            $(fn drop_repeats(&mut self) -> Result<(), Disagreement> {
                let topics = self.$topics.iter_mut().map(|topic| (&topic.$name.0, &mut topic.$partitions));
                drop_repeated_partitions(topics, $split)
            })?
        }
    };
}

// A repeat in these has bytes of its own, or is refused by itself, and is answered in a few.
by_partition!(m::ProduceRequest, topic_data, name, partition_data);
by_partition!(m::FetchRequest, topics, topic, partitions);
by_partition!(m::OffsetCommitRequest, topics, name, partitions);

by_partition!(m::ListOffsetsRequest, topics, name, partitions, |it| (it.partition_index, it.timestamp));
by_partition!(m::DeleteRecordsRequest, topics, name, partitions, |it| (it.partition_index, it.offset));
by_partition!(m::OffsetDeleteRequest, topics, name, partitions, |it| (it.partition_index, ()));

impl Bounded for m::OffsetFetchRequest {
    fn items(&self) -> usize {
        self.topics.iter().flatten().map(|topic| of_topic(&topic.name, topic.partition_indexes.len())).sum()
    }

    fn drop_repeats(&mut self) -> Result<(), Disagreement> {
        let topics =
            self.topics.iter_mut().flatten().map(|topic| (&topic.name.0, &mut topic.partition_indexes));
        drop_repeated_partitions(topics, |&index| (index, ()))
    }
}

impl Bounded for m::DescribeConfigsRequest {
    fn items(&self) -> usize {
        let keys = self.resources.iter().map(|it| it.configuration_keys.as_ref().map_or(0, Vec::len));
        keys.map(|count| if count > KEYS_MAX { ITEMS_MAX } else { count } + 1).sum()
    }

    fn drop_repeats(&mut self) -> Result<(), Disagreement> {
        let mut seen = BTreeSet::new();
        self.resources.retain(|it| {
            seen.insert((it.resource_type, it.resource_name.clone(), it.configuration_keys.clone()))
        });
        Ok(())
    }
}

impl Bounded for m::DeleteGroupsRequest {
    fn items(&self) -> usize {
        self.groups_names.len()
    }

    fn drop_repeats(&mut self) -> Result<(), Disagreement> {
        let mut seen = BTreeSet::new();
        self.groups_names.retain(|name| seen.insert(name.0.clone()));
        Ok(())
    }
}

/// Requests that need only be counted.
macro_rules! counted {
    ($($request:ty => $items:expr,)*) => {$(
        impl Bounded for $request {
            fn items(&self) -> usize {
                let items: fn(&Self) -> usize = $items;
                items(self)
            }
        }
    )*};
}

counted! {
    m::MetadataRequest => |it| it.topics.as_ref().map_or(0, Vec::len),
    m::CreateTopicsRequest => |it| it.topics.iter().map(|topic| 1 + topic.configs.len()).sum(),
    m::CreatePartitionsRequest => |it| it.topics.len(),
    m::DeleteTopicsRequest => |it| it.topic_names.len(),
    m::IncrementalAlterConfigsRequest => |it| it.resources.iter().map(|topic| 1 + topic.configs.len()).sum(),
    m::JoinGroupRequest => |it| it.protocols.len(),
    m::SyncGroupRequest => |it| it.assignments.len(),
    m::LeaveGroupRequest => |it| it.members.len(),
    m::DescribeGroupsRequest => |it| it.groups.len(),
}

impl Bounded for m::ApiVersionsRequest {}
impl Bounded for m::FindCoordinatorRequest {}
impl Bounded for m::HeartbeatRequest {}
impl Bounded for m::InitProducerIdRequest {}
impl Bounded for m::SaslHandshakeRequest {}
impl Bounded for m::SaslAuthenticateRequest {}
