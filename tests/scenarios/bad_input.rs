//! Bad input gets an error that says what to do. It never ends a running node, touches another
//! connection or loses data.

use std::io::{Read, Write};
use std::net::TcpStream;

use pulsar_wire::{Command, Lookup, PartitionedMetadata, Producer, ServerError, Subscribe};

use crate::harness::{Cluster, PATIENCE, RawClient, assert_mentions, says_it_is_ready};

const SHAPE: &str = "--meta 1 --storage 3 --brokers 1";
const TOPIC: &str = "persistent://public/default/freight";

/// Lets `offend` loose on the broker's port, while a bystander publishes before and after.
fn beside_a_bystander(offend: impl FnOnce(&mut Cluster, u16)) {
    let mut cluster = Cluster::up(SHAPE);
    let port = cluster.node("broker-0").ports[0];
    let mut bystander = RawClient::connect(port);
    bystander.attach_producer("persistent://public/default/bystander");
    bystander.publish(0);
    offend(&mut cluster, port);
    bystander.publish(1);
}

#[track_caller]
fn assert_told_off(mut client: RawClient, bytes: &[u8], reason: &str) {
    client.write(bytes);
    match client.next() {
        Some(Command::Error(error)) => assert_mentions(&error.message, &[reason]),
        other => panic!("expected an error, got {other:?}"),
    }
    assert_eq!(client.next(), None, "the rest of the stream cannot be trusted");
}

#[test]
fn a_malformed_or_oversized_frame_ends_only_its_connection() {
    beside_a_bystander(|_, port| {
        assert_told_off(RawClient::connect(port), &[0, 0, 0, 6, 0, 0, 0, 99, 1, 2], "malformed");
        assert_told_off(RawClient::connect(port), &[0, 0, 0, 6, 0, 0, 0, 2, 0xff, 0xff], "malformed");
        assert_told_off(RawClient::connect(port), &[0x7f, 0xff, 0xff, 0xff], "over the limit");
        assert_told_off(RawClient::open(port), b"GET / HTTP/1.1\r\n\r\n", "binary protocol");
    });
}

#[test]
fn garbage_on_any_port_harms_nobody() {
    beside_a_bystander(|cluster, _| {
        for port in cluster.manifest.nodes.iter().flat_map(|node| node.ports.clone()) {
            for garbage in [&[0xff; 64][..], &[0; 64], b"\0\0\0\x08garbage!", b"\x08\0\0\0garbage!"] {
                TcpStream::connect(("127.0.0.1", port)).unwrap().write_all(garbage).unwrap();
            }
        }
        for node in &cluster.manifest.nodes {
            assert!(says_it_is_ready(node), "{} is no longer ready", node.name);
        }
    });
}

#[test]
fn a_message_with_a_wrong_checksum_is_refused_and_not_stored() {
    beside_a_bystander(|_, port| {
        let mut client = RawClient::connect(port);
        client.attach_producer(TOPIC);
        client.publish(0);
        let mut damaged = RawClient::send_frame(1);
        *damaged.last_mut().unwrap() ^= 1;
        // Storing message 2 would put it before the resend of message 1.
        client.write(&[damaged, RawClient::send_frame(2)].concat());
        match client.next() {
            Some(Command::SendError(it)) => {
                assert_eq!((it.sequence_id, it.error()), (1, ServerError::Checksum))
            }
            other => panic!("expected a send error, got {other:?}"),
        }
        client.write(&[0xff; 4]);
        while client.next().is_some() {}

        let mut client = RawClient::connect(port);
        assert_eq!(client.attach_producer(TOPIC), 0);
        client.publish(1);
    });
}

#[test]
fn an_invalid_topic_name_is_refused_by_every_request() {
    beside_a_bystander(|_, port| {
        let mut client = RawClient::connect(port);
        for topic in ["", "persistent://public", "persistent://public/default/", "ftp://a/b/c"] {
            let requests: [Command; 4] = [
                PartitionedMetadata { topic: topic.into(), ..Default::default() }.into(),
                Lookup { topic: topic.into(), ..Default::default() }.into(),
                Producer { topic: topic.into(), ..Default::default() }.into(),
                Subscribe { topic: topic.into(), subscription: "billing".into(), ..Default::default() }
                    .into(),
            ];
            for request in requests {
                let (error, message) = match client.ask(request) {
                    Command::PartitionedMetadataResponse(it) => (it.error(), it.message().to_owned()),
                    Command::LookupResponse(it) => (it.error(), it.message().to_owned()),
                    Command::Error(it) => (it.error(), it.message),
                    other => panic!("{topic:?} got {other:?}"),
                };
                assert_eq!(error, ServerError::InvalidTopicName, "{topic:?}: {message}");
                assert_mentions(&message, &["persistent://"]);
            }
        }
        client.attach_producer(TOPIC);
        client.publish(0);
    });
}

#[test]
fn an_unsupported_command_gets_a_clear_error() {
    const END_TRANSACTION_ON_PARTITION: u32 = 58;
    beside_a_bystander(|_, port| {
        let mut client = RawClient::connect(port);
        match client.ask(Command::Unsupported { kind: END_TRANSACTION_ON_PARTITION, request_id: Some(7) }) {
            Command::TransactionResponse(_, it) if it.request_id == 7 => {
                assert_mentions(it.message(), &["not support"])
            }
            other => panic!("expected an error, got {other:?}"),
        }
        client.attach_producer(TOPIC);
        client.publish(0);
    });
}

#[test]
fn an_unknown_configuration_key_is_refused_by_every_role() {
    let cluster = Cluster::init(SHAPE);
    for node in ["meta-0", "storage-0", "broker-0"] {
        assert_mentions(
            &cluster.refusal_of(node, &["--set", "lisen=1"]),
            &["`lisen`", "`listen`", "spelling"],
        );
    }
}

#[test]
fn a_data_directory_in_use_is_refused() {
    beside_a_bystander(|cluster, _| {
        let elsewhere = ["--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"];
        for node in ["storage-0", "meta-0"] {
            let data_dir = cluster.data_dir(node).display().to_string();
            assert_mentions(&cluster.refusal_of(node, &elsewhere), &[&data_dir, "in use"]);
        }
    });
}

#[test]
fn a_data_directory_of_another_cluster_is_refused() {
    let mut cluster = Cluster::up(SHAPE);
    cluster.kill_all();
    let foreign = cluster.dir.join("foreign");
    std::fs::rename(cluster.data_dir("storage-0"), &foreign).unwrap();
    cluster.wipe("meta-0");
    cluster.start("meta");

    let foreign = foreign.to_str().unwrap();
    assert_mentions(&cluster.refusal_of("storage-0", &["--data-dir", foreign]), &[foreign, "cluster"]);
}

#[test]
fn a_link_from_a_lane_that_has_fallen_silent_is_closed() {
    let cluster = Cluster::up(SHAPE);
    let mut link = TcpStream::connect(("127.0.0.1", cluster.node("broker-0").ports[0])).unwrap();
    link.set_read_timeout(Some(PATIENCE)).unwrap();
    link.write_all(&[lane::Mail::MAGIC, [1, 0, 0, 0]].concat()).unwrap();
    assert_eq!(link.read(&mut [0]).unwrap(), 0);
    assert_eq!(cluster.metric("broker-0", "ledgerline_broker_malformed_frames_total"), 0.0);
}
