//! A network talking to itself over loopback.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use bytes::Bytes;
use transport::{Awaited, ConnectionId, Event, Network};

fn listening() -> (Network, SocketAddr) {
    let listener = transport::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut network = Network::new().unwrap();
    network.listen(listener, transport::Callers::Anyone).unwrap();
    (network, address)
}

/// Adopts every caller, and turns the loop until `handle` returns true.
fn run_until(network: &mut Network, mut handle: impl FnMut(&mut Network, Event<()>) -> bool) {
    let (started, mut done) = (Instant::now(), false);
    while !done {
        assert!(started.elapsed() < Duration::from_secs(60), "the loop is stuck");
        network.wait(Some(Duration::from_secs(1))).unwrap();
        while let Some(event) = network.next_event() {
            match event {
                Event::Incoming(socket) => drop(network.adopt(socket, ())),
                event => done |= handle(network, event),
            }
        }
        network.flush();
    }
}

fn with_two_callers() -> (Network, Vec<(ConnectionId, TcpStream)>) {
    let (mut network, address) = listening();
    let mut callers = Vec::new();
    while callers.len() < 2 {
        let stream = TcpStream::connect(address).unwrap();
        let socket = loop {
            network.wait(None).unwrap();
            if let Some(Event::Incoming(socket)) = network.next_event() {
                break socket;
            }
        };
        callers.push((network.adopt(socket, ()), stream));
    }
    (network, callers)
}

#[test]
fn the_promptest_connection_is_reported_with_the_second_and_is_replaced_when_it_is_late() {
    let (mut network, mut callers) = with_two_callers();
    let ids = [callers[0].0, callers[1].0];
    let (mut promptest, patience) = (Some(ids[0]), Duration::from_secs(60));
    callers[1].1.write_all(b"first").unwrap();
    assert!(network.wait_for_second(&ids, &mut promptest, patience).unwrap());
    assert_eq!((promptest, std::iter::from_fn(|| network.next_event()).count()), (Some(ids[1]), 1));
    callers[0].1.write_all(b"second").unwrap();
    assert!(network.wait_for_second(&ids, &mut promptest, patience).unwrap());
    assert_eq!((promptest, std::iter::from_fn(|| network.next_event()).count()), (Some(ids[1]), 2));
}

#[test]
fn waiting_for_one_connection_leaves_the_others_for_the_next_turn() {
    let (mut network, mut callers) = with_two_callers();
    let (awaited, other) = (callers[0].0, callers[1].0);
    callers[1].1.write_all(b"later").unwrap();
    assert!(!network.wait_for(&[awaited], Duration::ZERO).unwrap());
    callers[0].1.write_all(b"first").unwrap();
    assert!(network.wait_for(&[awaited], Duration::from_secs(60)).unwrap());
    assert!(matches!(network.next_event(), Some(Event::Readable(id)) if id == awaited));
    assert!(network.next_event().is_none());
    run_until(&mut network, |_, event| matches!(event, Event::Readable(id) if id == other));
}

#[test]
fn frames_of_any_size_arrive_whole_and_congestion_ends() {
    for frame_bytes in [7, 100_003, 3_000_001] {
        let (mut network, address) = listening();
        let sent: Vec<u8> = (0..20_000_000 / frame_bytes * frame_bytes).map(|i| (i % 251) as u8).collect();
        let sender = network.connect(&format!("localhost:{}", address.port()), ());
        network.write(sender, |output| output.extend_from_slice(&sent));
        assert!(network.is_congested(sender, 1 << 20));
        let (mut received, mut drains) = (Vec::new(), 0);
        run_until(&mut network, |network, event| {
            match event {
                Event::Readable(id) => network.read(id, |_, bytes| {
                    let whole = bytes.len() / frame_bytes * frame_bytes;
                    received.extend_from_slice(&bytes[..whole]);
                    whole
                }),
                Event::Drained(id) if id == sender => drains += 1,
                event => panic!("unexpected {event:?}"),
            }
            received.len() == sent.len()
        });
        assert!(received == sent);
        assert_eq!((drains, network.queued_bytes(sender)), (1, 0));
    }
}

#[test]
fn a_paused_reader_gets_what_it_left_and_then_the_close() {
    let (mut network, address) = listening();
    TcpStream::connect(address).unwrap().write_all(b"abc").unwrap();
    let mut received = Vec::new();
    let mut take_one = |network: &mut Network, id: ConnectionId, bytes: &[u8]| {
        let Some(&byte) = bytes.first() else { return 0 };
        received.push(byte);
        network.pause(id);
        1
    };
    run_until(&mut network, |network, event| {
        if let Event::Readable(id) = event {
            network.read(id, |network, bytes| take_one(network, id, bytes));
            network.resume(id);
        }
        matches!(event, Event::Closed { .. })
    });
    assert_eq!(received, b"abc");
}

#[test]
fn a_refused_or_nonsensical_address_closes_the_connection() {
    for address in ["127.0.0.1:1", "no port"] {
        let mut network = Network::new().unwrap();
        let dialled = network.connect(address, ());
        run_until(&mut network, |_, event| matches!(event, Event::Closed { id, .. } if id == dialled));
    }
}

#[test]
fn only_a_stream_of_unhurried_frames_waits_and_a_hurried_one_ends_the_wait() {
    let (mut network, address) = listening();
    let sender = network.connect(&address.to_string(), ());
    network.write(sender, |output| output.push(0));
    run_until(&mut network, |_, event| matches!(event, Event::Readable(_)));
    let left_after = |network: &mut Network, frames: usize, patience: Duration| {
        (0..frames).for_each(|_| network.write_unhurried(sender, patience, |output| output.push(0)));
        network.flush();
        network.queued_bytes(sender)
    };
    let (moment, hour) = (Duration::from_millis(1), Duration::from_secs(3600));
    network.hurry(sender);
    assert_eq!([1, 1, 2].map(|frames| left_after(&mut network, frames, hour)), [0, 0, 0]);

    let mut left = left_after(&mut network, 2, moment);
    while left > 0 {
        network.wait(None).unwrap();
        left = left_after(&mut network, 0, moment);
    }
    assert_eq!(left_after(&mut network, 1, hour), 1);
    network.write(sender, |output| output.push(0));
    assert_eq!(left_after(&mut network, 0, hour), 0);
}

#[test]
fn what_an_aborted_connection_had_not_sent_is_never_delivered() {
    let (mut network, address) = listening();
    let mut caller = TcpStream::connect(address).unwrap();
    let socket = loop {
        network.wait(None).unwrap();
        if let Some(Event::Incoming(socket)) = network.next_event() {
            break socket;
        }
    };
    let id = network.adopt(socket, ());
    network.write(id, |output| output.resize(20 << 20, 0));
    network.flush();
    network.abort(id);
    let ending = std::io::copy(&mut caller, &mut std::io::sink());
    assert_eq!(ending.map_err(|error| error.kind()), Err(std::io::ErrorKind::ConnectionReset));
}

#[test]
fn writes_that_a_courier_shares_arrive_whole_and_in_order_although_the_sockets_fill_up_or_close() {
    let (mut network, address) = listening();
    network.hire_courier().unwrap();
    network.set_hard_pressed(true);
    let mut callers = Vec::new();
    while callers.len() < 40 {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_nonblocking(true).unwrap();
        let socket = loop {
            network.wait(None).unwrap();
            if let Some(Event::Incoming(socket)) = network.next_event() {
                break socket;
            }
        };
        socket2::SockRef::from(&socket).set_send_buffer_size(4096).unwrap();
        callers.push((network.adopt(socket, ()), stream, Vec::new(), Vec::new()));
    }
    let write = |network: &mut Network, id, sent: &mut Vec<u8>, size| {
        let frame = Vec::from_iter((sent.len()..).map(|index| (index % 251) as u8).take(size));
        network.write(id, |output| output.extend_from_slice(&frame));
        sent.extend(frame);
    };
    // Each is written to until its kernel is full, and a frame waits behind one that is stuck in the outbox.
    for round in 0.. {
        let mut has_written = false;
        for (id, _, sent, _) in &mut callers {
            if network.queued_bytes(*id) == 0 {
                write(&mut network, *id, sent, if round % 50 == 7 { 2000 } else { 900 });
                has_written = true;
            }
        }
        network.flush();
        if !has_written {
            break;
        }
    }
    while callers.iter().any(|(_, _, sent, received)| received.len() < sent.len()) {
        for (_, stream, _, received) in &mut callers {
            stream.read_to_end(received).unwrap_err();
        }
        network.wait(Some(Duration::from_millis(10))).unwrap();
        network.flush();
    }
    for (id, _, sent, _) in &mut callers {
        write(&mut network, *id, sent, 30);
    }
    network.flush();
    for (id, mut stream, mut sent, mut received) in callers.into_iter().rev() {
        write(&mut network, id, &mut sent, 30);
        network.close(id);
        stream.set_nonblocking(false).unwrap();
        stream.read_to_end(&mut received).unwrap();
        assert!(received == sent);
    }
}

/// Far more is queued than the kernel takes at once, and in more pieces than one call has room for.
#[test]
fn shared_and_copied_frames_arrive_in_order_and_large_ones_in_memory_of_their_own() {
    let (mut network, address) = listening();
    let sender = network.connect(&address.to_string(), ());
    let sizes = [0, 5, 40_000, 3, 1 << 20, 16 << 10, 300_000, 40_000, 9].into_iter().cycle().take(270);
    let bodies: Vec<Bytes> = (0..)
        .zip(sizes)
        .map(|(nth, size)| (nth..nth + size).map(|byte: usize| byte as u8).collect())
        .collect();
    for body in &bodies {
        let head = |output: &mut Vec<u8>| output.extend((4 + body.len() as u32).to_le_bytes());
        if body.len() < transport::SHARED_BYTES_MIN {
            network.write(sender, head);
            network.write(sender, |output| output.extend_from_slice(body));
        } else {
            network.write_shared(sender, head, body.clone());
        }
    }
    assert_eq!(network.queued_bytes(sender), bodies.iter().map(|body| 4 + body.len()).sum::<usize>());

    let (mut received, mut uncopied) = (Vec::new(), 0);
    run_until(&mut network, |network, event| {
        let Event::Readable(id) = event else { return false };
        match network.read_awaited(id) {
            Some(Awaited::Partial) => {}
            Some(Awaited::Whole(frame)) => {
                uncopied += usize::from(frame.len() > 1 << 20);
                received.push(frame.slice(4..));
            }
            None => network.read(id, |network, bytes| {
                let mut rest = bytes;
                while let Some(length) = rest.first_chunk().map(|head| u32::from_le_bytes(*head) as usize) {
                    let Some((frame, after)) = rest.split_at_checked(length) else {
                        return bytes.len() - rest.len() + network.await_frame(id, rest, length);
                    };
                    received.push(Bytes::copy_from_slice(&frame[4..]));
                    rest = after;
                }
                bytes.len() - rest.len()
            }),
        }
        received.len() == bodies.len()
    });
    assert!(received == bodies && uncopied == 30);
    assert_eq!(network.queued_bytes(sender), 0);
}
