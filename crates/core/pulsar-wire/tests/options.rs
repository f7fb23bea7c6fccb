//! Options that Ledgerline does not support are refused by name, and no others are.

use pulsar_wire::*;

/// The reason with which a broker refuses the command, once it has come over the wire.
fn refusal(command: impl Into<Command>) -> Option<String> {
    let mut bytes = Vec::new();
    encode(&command.into(), None, &mut bytes);
    let (frame, _) = decode(&bytes, DEFAULT_MAX_FRAME).unwrap().unwrap();
    match frame.command.refuse_options()? {
        Command::Error(response) => Some(response.message),
        Command::LookupResponse(response) => response.message,
        Command::PartitionedMetadataResponse(response) => response.message,
        other => panic!("{other:?}"),
    }
}

fn subscribe(kind: SubType) -> Subscribe {
    Subscribe { sub_type: kind.into(), ..Subscribe::default() }
}

fn with_ranges(kind: SubType, mode: i32) -> Subscribe {
    let hash_ranges = vec![HashRange { start: 0, end: 9 }];
    Subscribe {
        key_shared: Some(KeySharedMeta { mode, hash_ranges, allow_out_of_order: false }),
        ..subscribe(kind)
    }
}

#[test]
fn a_request_with_an_unsupported_option_is_refused_by_its_name() {
    let (sticky, split) = (KeySharedMode::Sticky.into(), KeySharedMode::AutoSplit.into());
    let exclusive = || subscribe(SubType::Exclusive);
    let cases: Vec<(&str, Command)> = vec![
        (
            "proxy_to_broker_url",
            Connect { proxy_to_broker_url: Some("b".into()), ..Default::default() }.into(),
        ),
        ("original_principal", Connect { original_principal: "p".into(), ..Default::default() }.into()),
        ("original_auth_data", Lookup { original_auth_data: "t".into(), ..Default::default() }.into()),
        (
            "original_principal",
            PartitionedMetadata { original_principal: "p".into(), ..Default::default() }.into(),
        ),
        ("advertised_listener_name", Lookup { listener_name: "l".into(), ..Default::default() }.into()),
        ("metadata", Producer { properties: vec![KeyValue::default(); 100], ..Default::default() }.into()),
        ("metadata", Subscribe { properties: vec![KeyValue::default(); 100], ..exclusive() }.into()),
        ("initialPosition", Subscribe { initial_position: 2, ..exclusive() }.into()),
        (
            "start_message_rollback_duration_sec",
            Subscribe { start_rollback_seconds: 1, ..exclusive() }.into(),
        ),
        ("read_compacted", Subscribe { read_compacted: true, ..subscribe(SubType::Shared) }.into()),
        ("keySharedMode", with_ranges(SubType::KeyShared, 2).into()),
        ("hashRanges", with_ranges(SubType::KeyShared, split).into()),
        ("hashRanges", with_ranges(SubType::Failover, sticky).into()),
        ("hashRanges", with_ranges(SubType::Shared, sticky).into()),
    ];
    for (field, command) in cases {
        assert!(refusal(command).expect(field).contains(field), "{field}");
    }
}

#[test]
fn what_stock_clients_send_in_ordinary_use_is_not_refused() {
    let reader = Subscribe { durable: Some(false), ..subscribe(SubType::Exclusive) };
    let commands: Vec<Command> = vec![
        Connect::default().into(),
        Lookup { properties: Some(()), ..Default::default() }.into(),
        Subscribe { replicate_state: true, ..subscribe(SubType::Shared) }.into(),
        PartitionedMetadata::default().into(),
        Producer::default().into(),
        Subscribe { read_compacted: true, start_rollback_seconds: 1, ..reader }.into(),
        Subscribe { read_compacted: true, ..subscribe(SubType::Failover) }.into(),
        Subscribe { key_shared: Some(KeySharedMeta::default()), ..subscribe(SubType::Shared) }.into(),
        with_ranges(SubType::Exclusive, KeySharedMode::Sticky.into()).into(),
        with_ranges(SubType::KeyShared, KeySharedMode::Sticky.into()).into(),
    ];
    for command in commands {
        assert_eq!(refusal(command), None);
    }
}

#[test]
fn a_send_that_belongs_to_a_shadow_topic_is_refused() {
    let send = SendMessage::default();
    assert_eq!(SendMessage { is_marker: true, ..send }.check_options(), Ok(()));
    assert!(
        SendMessage { shadow_id: Some(()), ..send }
            .check_options()
            .unwrap_err()
            .to_string()
            .contains("message_id")
    );
}
