//! The reads that a port has received, let through to the node as memory allows.
//!
//! A request is a few bytes and its answer may be a megabyte, so it is the answers that are bounded.
//! Connections take turns, and one that leaves its answers unread gets no more.

use std::collections::{BTreeMap, VecDeque};

use ledger::protocol::{Gather, Read, Request, Scan};
use transport::ConnectionId;

/// One connection gets one part in so many of the bound.
const CONNECTION_PARTS: u64 = 4;
const CHARGE_MAX: u64 = 2 << 20;
/// However little a read asks for, it may fetch a whole run.
const CHARGE_MIN: u64 = 64 << 10;
/// A connection with this many reads waiting is not read from.
const WAITING_MAX: usize = 4096;

/// Whatever gets one answer with entries.
pub enum Asked {
    Named(Gather),
    Scan(Scan),
}

impl From<Gather> for Asked {
    fn from(gather: Gather) -> Self {
        Self::Named(gather)
    }
}

impl From<Read> for Asked {
    fn from(read: Read) -> Self {
        Self::Named(read.into())
    }
}

impl Asked {
    fn bytes_max(&self) -> u32 {
        match self {
            Self::Named(gather) => gather.read.span.bytes_max,
            Self::Scan(scan) => scan.bytes_max,
        }
    }

    pub fn into_requests(all: Vec<Self>) -> impl Iterator<Item = Request> {
        let (mut named, mut scans) = (Vec::new(), Vec::new());
        for asked in all {
            match asked {
                Self::Named(gather) => named.push(gather),
                Self::Scan(scan) => scans.push(Request::Scan(scan)),
            }
        }
        Gather::into_requests(named).chain(scans)
    }
}

#[derive(Default)]
pub struct Reads {
    bytes_max: u64,
    readers: BTreeMap<ConnectionId, Reader>,
    running_bytes: u64,
    /// The connection that was served last.
    last: Option<ConnectionId>,
}

#[derive(Default)]
struct Reader {
    waiting: VecDeque<Asked>,
    /// What each running read may bring. Answers come in any order, but the sum comes out the same.
    charges: VecDeque<u64>,
}

impl Reads {
    pub fn new(bytes_max: u64) -> Self {
        Self { bytes_max, ..Self::default() }
    }

    pub fn receive(&mut self, from: ConnectionId, reads: Vec<impl Into<Asked>>) {
        self.readers.entry(from).or_default().waiting.extend(reads.into_iter().map(Into::into));
    }

    pub fn is_flooded_by(&self, id: ConnectionId) -> bool {
        self.readers.get(&id).is_some_and(|reader| reader.waiting.len() >= WAITING_MAX)
    }

    pub fn answered(&mut self, to: ConnectionId, count: usize) {
        if let Some(reader) = self.readers.get_mut(&to) {
            self.running_bytes -= reader.charges.drain(..count).sum::<u64>();
        }
    }

    /// Stops counting the connection's running reads, although they still run. The excess is brief, and bounded by
    /// how fast a peer can reconnect.
    pub fn closed(&mut self, id: ConnectionId) {
        self.running_bytes -=
            self.readers.remove(&id).into_iter().flat_map(|reader| reader.charges).sum::<u64>();
    }

    /// The reads that may start now, on the connections that `have_room` for answers.
    pub fn start(
        &mut self,
        mut have_room: impl FnMut(ConnectionId) -> bool,
    ) -> Vec<(ConnectionId, Vec<Asked>)> {
        let waiting = self.readers.iter().filter(|(_, reader)| !reader.waiting.is_empty());
        let mut order: Vec<_> = waiting.map(|(&id, _)| id).filter(|&id| have_room(id)).collect();
        let served = order.partition_point(|&id| Some(id) <= self.last);
        order.rotate_left(served);
        let mut started = Vec::new();
        for id in order {
            let reader = self.readers.get_mut(&id).expect("listed above");
            let mut reads = Vec::new();
            let mut own_bytes: u64 = reader.charges.iter().sum();
            while self.running_bytes < self.bytes_max
                && own_bytes < self.bytes_max / CONNECTION_PARTS
                && let Some(asked) = reader.waiting.pop_front()
            {
                let charge = u64::from(asked.bytes_max()).clamp(CHARGE_MIN, CHARGE_MAX);
                reader.charges.push_back(charge);
                own_bytes += charge;
                self.running_bytes += charge;
                reads.push(asked);
            }
            if !reads.is_empty() {
                self.last = Some(id);
                started.push((id, reads));
            }
        }
        started
    }
}

#[cfg(test)]
mod tests {
    use ledger::protocol::{ReadId, Span};

    use super::*;

    fn flooded(connections: u64) -> Reads {
        let span = Span {
            generation: Default::default(),
            ledger: Default::default(),
            entries: 0..9,
            bytes_max: 1 << 20,
        };
        let read = Read { id: ReadId(0), shard: Default::default(), tenure: Default::default(), span };
        let mut reads = Reads::new(8 << 20);
        (0..connections).for_each(|id| reads.receive(ConnectionId(id), vec![read.clone(); 100]));
        reads
    }

    fn counts(started: Vec<(ConnectionId, Vec<Asked>)>) -> Vec<(u64, usize)> {
        started.into_iter().map(|(id, reads)| (id.0, reads.len())).collect()
    }

    #[test]
    fn many_brokers_catching_up_at_once_share_one_bound_in_turns() {
        let mut reads = flooded(40);
        assert_eq!(counts(reads.start(|_| true)), [(0, 2), (1, 2), (2, 2), (3, 2)]);
        assert_eq!(counts(reads.start(|_| true)), []);
        reads.answered(ConnectionId(0), 1);
        reads.closed(ConnectionId(1));
        assert_eq!(counts(reads.start(|id| id.0 != 4)), [(5, 2), (6, 1)]);
    }
}
