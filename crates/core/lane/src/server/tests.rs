//! Two protocols on one lane. A frame of either is its letter and a client's number, and has the lane ping that client.

use ledger::meta::{MetaId, MetaRequest};
use ledger::protocol::Request;
use ledger::{ClusterId, ClusterSettings, Incarnation, Owner, Replication, Time};
use records::catalogue::Question;
use topics::{Address, ClientQuirks, Event, Events};

use super::*;
use crate::traffic::{Limits, Pacing, Traffic, Work};
use crate::turn::{Closing, Driver, Step};
use crate::{ClientTable, Decoded, LaneConfig, LinkId, Protocol, Response, Tuning};

/// For each connection, whether it has sent a frame.
#[derive(Default)]
struct Letter<const LETTER: u8>(ClientTable<bool>);

struct Sockets {
    traffic: Traffic,
    /// Who was pinged, and in which protocol.
    pinged: Vec<(u64, u8)>,
}

struct Wire<'a>(&'a mut Sockets, u8);

impl<const LETTER: u8> Sessions for Letter<LETTER> {
    type Frame = ClientId;

    fn recognises(first_bytes: &[u8]) -> bool {
        first_bytes.first() == Some(&LETTER)
    }

    fn decode(bytes: &[u8]) -> Decoded<ClientId> {
        match *bytes {
            [letter, client] if letter == LETTER => Decoded::Frame(ClientId(client.into()), 2),
            _ => Decoded::Malformed("another letter".into()),
        }
    }

    fn work_of(_: &ClientId) -> Work {
        Work::Other
    }

    fn open(&mut self, client: ClientId, _: Time) {
        self.0.insert(client, false);
    }

    fn has(&self, client: ClientId) -> bool {
        self.0.get(client).is_some()
    }

    fn is_new(&self, client: ClientId) -> bool {
        self.0.get(client) == Some(&false)
    }

    fn predecessor(&self, client: ClientId) -> Option<ClientId> {
        self.0.predecessor(client)
    }

    fn remove(&mut self, client: ClientId) -> bool {
        self.0.remove(client).is_some()
    }
}

impl<const LETTER: u8> Speaks<Sockets> for Letter<LETTER> {
    fn wire<'a>(&'a mut self, driver: &'a mut Sockets) -> impl Protocol {
        Wire(driver, LETTER)
    }

    fn on_frame(
        &mut self,
        client: ClientId,
        to: ClientId,
        _: Now,
        lent: &mut Lent<impl crate::Others<Sockets>, Sockets>,
    ) {
        if !std::mem::replace(self.0.get_mut(client).unwrap(), true) {
            lent.lane.client_identified(client, "", ClientQuirks::default(), None);
        }
        let (lane, wires) = &mut lent.with(self);
        lane.ping(to, wires);
    }

    fn keep_alive(&mut self, client: ClientId, _: Time, _: &mut Sockets) -> bool {
        self.has(client)
    }

    fn dismiss(
        &mut self,
        _: ClientId,
        _: Dismissal,
        _: &str,
        _: &mut Lent<impl crate::Others<Sockets>, Sockets>,
    ) {
    }

    fn flush(&mut self, _: Now, _: Time, _: &mut Lent<impl crate::Others<Sockets>, Sockets>) {}
}

impl Events for Wire<'_> {
    fn emit(&mut self, _: Address, _: Event<'_>) {}

    fn ping(&mut self, client: ClientId) {
        self.0.pinged.push((client.0, self.1));
    }

    fn is_congested(&mut self, _: ClientId) -> bool {
        false
    }
}

impl Protocol for Wire<'_> {
    fn respond(&mut self, _: ClientId, _: Response<'_>) {}

    fn close(&mut self, _: ClientId) {}

    fn peers(&mut self) -> &mut impl Peers {
        self.0
    }
}

impl Peers for Sockets {
    fn connect(&mut self, _: LinkId, _: &str) {}

    fn request(&mut self, _: LinkId, _: Request) {}

    fn disconnect(&mut self, _: LinkId) {}

    fn meta(&mut self, _: MetaId, _: MetaRequest) {}

    fn catalogue(&mut self, _: MetaId, _: Question) {}
}

impl Driver for Sockets {
    fn traffic(&mut self) -> &mut Traffic {
        &mut self.traffic
    }

    fn time(&self) -> Time {
        Time(0)
    }

    fn hurry(&mut self, _: ClientId) {}

    fn resume(&mut self, _: ClientId) {}

    fn has_unread(&self) -> bool {
        false
    }

    fn review_buffers(&mut self) {}

    fn next_closing(&mut self) -> Option<Closing> {
        None
    }

    fn write(&mut self) {}
}

type Both = Server<Letter<b'a'>, Letter<b'b'>>;

/// A server with the clients 1 and 2, which have said nothing yet.
fn server() -> (Both, Sockets) {
    let replication = Replication::new(1, 1, 1).unwrap();
    let settings = ClusterSettings { id: ClusterId(1), shards: 1, replication };
    let me = Owner { name: "me".into(), incarnation: Incarnation(1) };
    let config = LaneConfig { me, lane: 0, settings, tuning: Tuning::default(), seed: 0, secret: [0; 32] };
    let mut server = Server::new(Lane::new(config, Now::default()), Letter::default()).and(Letter::default());
    let traffic = Traffic::new(&Limits::default(), Pacing::default(), 1 << 20, Time(0));
    let mut sockets = Sockets { traffic, pinged: Vec::new() };
    for client in [1, 2] {
        server.handle(Now::default(), ServerInput::ClientOpened(ClientId(client)), &mut sockets);
    }
    (server, sockets)
}

fn is_taken(server: &mut Both, sockets: &mut Sockets, client: u64, bytes: [u8; 2]) -> bool {
    sockets.traffic.begin_turn(Time(0));
    let slice = &mut sockets.traffic.begin_read(ClientId(client), Time(0)).unwrap();
    matches!(server.read(Now::default(), slice, &bytes, sockets), Decoded::Frame(Step::Next, 2))
}

#[test]
fn each_client_hears_in_its_own_protocol_whoever_has_borrowed_the_lane() {
    let (server, sockets) = &mut server();
    for (client, bytes) in [(1, [b'a', 1]), (2, [b'b', 2]), (1, [b'a', 2]), (2, [b'b', 1])] {
        assert!(is_taken(server, sockets, client, bytes));
    }
    assert_eq!(sockets.pinged, [(1, b'a'), (2, b'b'), (2, b'b'), (1, b'a')]);
}

#[test]
fn a_connection_keeps_the_protocol_of_its_first_frame_and_leaves_none_to_its_successor() {
    let (server, sockets) = &mut server();
    assert!(is_taken(server, sockets, 1, [b'a', 1]) && !is_taken(server, sockets, 1, [b'b', 1]));
    assert!(is_taken(server, sockets, 2, [b'b', 1]) && !is_taken(server, sockets, 2, [b'a', 1]));

    let in_the_same_slot = 2 + (1 << 32);
    server.handle(Now::default(), ServerInput::ClientOpened(ClientId(in_the_same_slot)), sockets);
    assert!(!server.second.has(ClientId(2)));
    assert!(is_taken(server, sockets, in_the_same_slot, [b'a', 1]));
}
