//! Metadata, batches and keys.

use message::*;

#[test]
fn every_field_of_the_metadata_survives() {
    let metadata = Metadata {
        is_copied_from_kafka: false,
        source_slot: None,
        has_device_stamp: false,
        index_bytes: None,
        series_bytes: Some(&[7; 14]),
        producer_name: "p",
        sequence_id: u64::MAX,
        highest_sequence_id: 2,
        publish_time: 3,
        batch_size: Some(4),
        partition_key: Some(b"partition"),
        partition_key_is_base64: true,
        ordering_key: Some(b"ordering"),
        deliver_at: Some(-5),
        chunk: Some(Chunk { uuid: b"uuid", index: 0, count: 2 }),
        compression: 6,
        uncompressed_size: 7,
        marker_type: Some(8),
        is_replicated: true,
        origin: b"elsewhere",
        schema_version: b"version",
        token: Some(b"token"),
        in_transaction: true,
        transaction: Some(&[7; 16]),
        is_encrypted: true,
        chunked_bytes: 9,
    };
    let body = Body::compose(&metadata, b"payload");
    assert_eq!((body.metadata(), body.payload()), (Ok(metadata), Ok(&b"payload"[..])));
    assert_eq!(metadata.routing_key(), Some(&b"ordering"[..]));
}

#[test]
fn a_batch_size_that_would_upset_permits_is_refused() {
    for size in [0, u32::MAX] {
        assert!(
            Body::compose(&Metadata { batch_size: Some(size), ..Metadata::default() }, b"")
                .metadata()
                .is_err()
        );
    }
}

#[test]
fn a_batch_gives_back_its_messages_and_a_short_one_an_error() {
    let (messages, mut batch): ([&[u8]; 3], _) = ([b"one", b"", b"three"], Vec::new());
    messages.iter().for_each(|message| append_to_batch(message, &mut batch));
    assert_eq!(Vec::from_iter(BatchEntries::new(&batch)), messages.map(Ok));
    assert!(BatchEntries::new(&batch[..batch.len() - 1]).last().unwrap().is_err());
}

#[test]
fn keys_hash_as_in_the_java_client() {
    let hashes = ["", "a", "hello", "freight-42"].map(|key| key_hash(key.as_bytes()));
    assert_eq!(hashes, [0, 1_009_084_850, 613_153_351, 210_512_888]);
}

#[test]
fn a_body_can_be_compared_without_its_publish_time() {
    let without_time = |sequence_id, publish_time, payload: &[u8]| {
        let metadata = Metadata {
            sequence_id,
            publish_time,
            is_replicated: true,
            origin: b"elsewhere",
            ..Metadata::default()
        };
        let body = Body::compose(&metadata, payload);
        assert_eq!(body.metadata().unwrap(), metadata);
        body.around_publish_time().concat()
    };
    assert_eq!(without_time(7, 1, b"freight"), b"\x0a\x00\x10\x07\x2a\x09elsewherefreight");
    assert_eq!(without_time(7, 1, b"freight"), without_time(7, u64::MAX, b"freight"));
    let malformed = Body::new(vec![0xff; 9].into());
    assert_eq!(malformed.around_publish_time().concat(), malformed.bytes);
}

#[test]
fn a_plain_batch_must_hold_as_many_well_formed_messages_as_it_claims() {
    let is_accepted = |size, batch: &[u8]| {
        Metadata { batch_size: Some(size), ..Metadata::default() }.check_claims(batch).is_ok()
    };
    let mut batch = Vec::new();
    (0..3).for_each(|_| append_to_batch(b"scan", &mut batch));
    assert!(is_accepted(3, &batch));
    assert!(!is_accepted(4, &batch));
    assert!(!is_accepted(3, &batch[..batch.len() - 1]));

    // Headers that give a size of zero, and then go on: with a property, with junk, and with junk in a property.
    assert!(is_accepted(1, &[0, 0, 0, 8, 0x18, 0, 0x0a, 4, 0x0a, 0, 0x12, 0]));
    assert!(!is_accepted(1, &[0, 0, 0, 3, 0x18, 0, 0x7f]));
    assert!(!is_accepted(1, &[0, 0, 0, 5, 0x18, 0, 0x0a, 1, 0x7f]));
}
