//! Producers that send faster than storage confirms are left unread for a while, and lose nothing by it.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use pulsar_wire::{Command, Connect, Flow};

use super::hostile::{Scene, TARGET, frame, send_frame, subscription};
use crate::harness::{LEAST_MEMORY, RawClient, eventually, socket_from};

/// Sends without waiting until `is_over`. Every message must have its receipt and its delivery, in order.
fn flood(port: u16, topic: &str, is_over: &AtomicBool) {
    let mut socket = socket_from([127, 0, 0, 1], port);
    let mut client = RawClient::over(socket.try_clone().unwrap());
    assert!(matches!(client.ask(Connect::default()), Command::Connected(_)));
    client.attach_producer(topic);
    let mut sent = 0;
    while !is_over.load(Relaxed) {
        let burst = sent..sent + 100;
        // Some frames arrive whole, and others in many reads.
        let frames =
            burst.clone().map(|number| send_frame(number, [100, 9_000, 100, 300_000][number as usize % 4]));
        socket.write_all(&frames.collect::<Vec<_>>().concat()).unwrap();
        for number in burst {
            let reply = std::iter::from_fn(|| client.next()).find(|reply| *reply != Command::Pong);
            assert!(
                matches!(&reply, Some(Command::SendReceipt(it)) if it.sequence_id == number),
                "{reply:?}"
            );
        }
        sent += 100;
    }
    let mut consumer = RawClient::connect(port);
    assert!(matches!(consumer.ask(subscription(topic, "s")), Command::Success(_)));
    consumer.write(&frame(Flow { consumer_id: 0, permits: u32::MAX / 2 }));
    for number in 0..sent {
        let body = std::iter::from_fn(|| consumer.next_frame()).find_map(|frame| frame.body).unwrap();
        assert_eq!(body.metadata().unwrap().sequence_id, number);
    }
}

#[test]
fn throttled_producers_lose_no_message_and_keep_their_order() {
    let scene = Scene::new(&[LEAST_MEMORY]);
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let (port, is_over) = (scene.port, &is_over);
        let start = |number| scope.spawn(move || flood(port, &format!("{TARGET}-{number}"), is_over));
        let floods: Vec<_> = (0..4).map(start).collect();
        eventually("producers are throttled", || {
            scene.cluster.metric("broker-0", "ledgerline_broker_throttled_clients") > 0.0
                || floods.iter().any(|flood| flood.is_finished())
        });
        is_over.store(true, Relaxed);
    });
}
