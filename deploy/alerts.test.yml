# For `promtool test rules`: no alert fires on a healthy cluster, and each fires on its own trouble.
rule_files: [alerts.yml]

tests:
  - name: healthy
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerline-broker"}', values: 1x70}
      - {series: ledgerline_broker_ready, values: 1x70}
      - {series: 'ledgerline_storage_quorum_seats{domain="standalone"}', values: 1x70}
      - {series: ledgerline_storage_ack_quorum, values: 1x70}
      - {series: 'up{job="ledgerline-meta"}', values: 1x70}
      - {series: ledgerline_broker_shards_stuck, values: 0x70}
      - {series: ledgerline_broker_unarchived_seconds, values: 20x70}
      - {series: ledgerline_broker_scrub_damaged_shards, values: 0x70}
      - {series: ledgerline_broker_scrub_late_seconds, values: 3600x70}
      - {series: ledgerline_broker_restore_point_age_seconds, values: 240x70}
      - {series: 'ledgerline_broker_far_point_age_seconds{instance="a"}', values: 2x70}
      - {series: 'ledgerline_broker_far_point_age_seconds{instance="b"}', values: 240x70}
      - {series: ledgerline_broker_shards_forked, values: 0x70}
      - {series: ledgerline_broker_limits_unconfirmed, values: 0x70}
      - {series: ledgerline_broker_roll_call_absent, values: 0x70}
      - {series: ledgerline_broker_throttled_clients, values: 0x70}
      - {series: ledgerline_subscription_backlog_seconds, values: 4x68 400 400}
      - {series: 'ledgerline_subscription_dropped_messages_total{reason="skipped"}', values: 0+9x70}
      - {series: ledgerline_meta_ready, values: 1x70}
      - {series: ledgerline_meta_database_used_bytes, values: 1e8x70}
      - {series: ledgerline_storage_full, values: 0x70}
      - {series: ledgerline_storage_free_bytes, values: 50x70}
      - {series: ledgerline_storage_stored_bytes, values: 50x70}
      - {series: ledgerline_storage_generations_stuck, values: 0x70}
      - {series: ledgerline_storage_generations_behind, values: 0x40 9x29}
      - {series: ledgerline_storage_generations_badly_spread, values: 0x60 9x9}
      - {series: ledgerline_storage_racks, values: 2x70}
      - {series: ledgerline_storage_lacks_rack, values: 0x70}
      - {series: ledgerline_storage_damaged_runs_total, values: 0x70}
      - {series: 'ledgerline_certificate_expiry_seconds{file="node.pem"}', values: 40000x70}
      - {series: 'ledgerline_certificate_lifetime_seconds{file="node.pem"}', values: 86400x70}
      - {series: 'ledgerline_certificate_expiry_seconds{file="server.pem"}', values: 0x70}
      - {series: 'ledgerline_certificate_lifetime_seconds{file="server.pem"}', values: 0x70}
      - {series: ledgerline_credentials_unusable, values: 0x67 1x2}
      - {series: ledgerline_storage_journal_gaps_total, values: 0x70}
      - {series: 'ledgerline_storage_journal_sync_seconds_bucket{le="0.002"}', values: 0+100x70}
      - {series: 'ledgerline_storage_journal_sync_seconds_bucket{le="+Inf"}', values: 0+100x70}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 70m, exp_samples: []}

  - name: every trouble at once
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerline-broker"}', values: 0x70}
      - {series: ledgerline_broker_shards_stuck, values: 1x70}
      - {series: ledgerline_broker_shards_forked, values: 1x70}
      - {series: ledgerline_broker_limits_unconfirmed, values: 2x70}
      - {series: 'ledgerline_broker_roll_call_absent{node="storage-3"}', values: 1x70}
      - {series: ledgerline_broker_throttled_clients, values: 40x70}
      - {series: ledgerline_subscription_backlog_seconds, values: 0+60x70}
      - {series: 'ledgerline_subscription_dropped_messages_total{reason="expired"}', values: 0x65 137x4}
      - {series: ledgerline_meta_ready, values: 0x70}
      - {series: ledgerline_meta_database_used_bytes, values: 5e9x70}
      - {series: ledgerline_storage_full, values: 1x70}
      - {series: ledgerline_storage_free_bytes, values: 1x70}
      - {series: ledgerline_storage_stored_bytes, values: 99x70}
      - {series: ledgerline_storage_generations_stuck, values: 1x70}
      - {series: ledgerline_broker_lagging_storage_links, values: 1x70}
      - {series: ledgerline_storage_generations_behind, values: 9x70}
      - {series: ledgerline_storage_generations_short, values: 9x70}
      - {series: ledgerline_storage_generations_badly_spread, values: 9x70}
      - {series: ledgerline_storage_racks, values: 3x40 2x29}
      - {series: ledgerline_storage_damaged_runs_total, values: 0x40 1x29}
      - {series: 'ledgerline_certificate_expiry_seconds{file="node.pem"}', values: 5000x70}
      - {series: 'ledgerline_certificate_lifetime_seconds{file="node.pem"}', values: 86400x70}
      - {series: ledgerline_broker_unarchived_seconds, values: 0+60x70}
      - {series: ledgerline_broker_scrub_damaged_shards, values: 1x70}
      - {series: ledgerline_broker_scrub_late_seconds, values: 90000x70}
      - {series: ledgerline_broker_restore_point_age_seconds, values: 0+60x70}
      - {series: ledgerline_broker_far_point_age_seconds, values: 0+60x70}
      - {series: ledgerline_credentials_unusable, values: 1x70}
      - {series: 'ledgerline_storage_journal_sync_seconds_bucket{le="0.1"}', values: 0+100x70}
      - {series: 'ledgerline_storage_journal_sync_seconds_bucket{le="+Inf"}', values: 0+100x70}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 70m
        exp_samples: [{value: 31}]

  - name: a first loss, whose counter begins above zero
    interval: 1m
    input_series:
      - {series: 'ledgerline_subscription_dropped_messages_total{reason="lost"}', values: _x20 1x40}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="MessagesDropped"})', eval_time: 25m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="MessagesDropped"})', eval_time: 40m, exp_samples: []}

  # Each node dies at a multiple of ten minutes, after which it has no series but `up`.
  - name: three zones fail piece by piece
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerline-meta", instance="a"}', values: 1x19 0x50}
      - {series: 'ledgerline_meta_ready{instance="a"}', values: 1x19 stale}
      - {series: 'up{job="ledgerline-meta", instance="b"}', values: 1x70}
      - {series: 'ledgerline_meta_ready{instance="b"}', values: 1x70}
      - {series: 'up{job="ledgerline-meta", instance="c"}', values: 1x70}
      - {series: 'ledgerline_meta_ready{instance="c"}', values: 1x70}
      - {series: 'ledgerline_broker_ready{instance="a"}', values: 1x9 stale}
      - {series: 'ledgerline_broker_ready{instance="b"}', values: 1x29 stale}
      - {series: 'ledgerline_broker_ready{instance="c"}', values: 1x59 stale}
      - {series: 'ledgerline_storage_quorum_seats{domain="a", instance="a1"}', values: 1x9 stale}
      - {series: 'ledgerline_storage_quorum_seats{domain="a", instance="a2"}', values: 1x19 stale}
      - {series: 'ledgerline_storage_quorum_seats{domain="b", instance="b1"}', values: 1x9 stale}
      - {series: 'ledgerline_storage_quorum_seats{domain="b", instance="b2"}', values: 1x39 stale}
      - {series: 'ledgerline_storage_quorum_seats{domain="c", instance="c1"}', values: 1x49 stale}
      - {series: 'ledgerline_storage_quorum_seats{domain="c", instance="c2"}', values: 1x49 stale}
      - {series: 'ledgerline_storage_ack_quorum{instance="c1"}', values: 2x49 stale}
    promql_expr_test:
      - expr: &pages group by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 19m
        exp_samples: []
      - expr: *pages
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="NoSpareMember"}', value: 1}
          - {labels: '{alertname="NoSpareStorage"}', value: 1}
      - expr: *pages
        eval_time: 39m
        exp_samples:
          - {labels: '{alertname="NoSpareMember"}', value: 1}
          - {labels: '{alertname="NoSpareStorage"}', value: 1}
          - {labels: '{alertname="NoSpareBroker"}', value: 1}
      - expr: *pages
        eval_time: 49m
        exp_samples:
          - {labels: '{alertname="NoSpareMember"}', value: 1}
          - {labels: '{alertname="StorageWithoutQuorum"}', value: 1}
          - {labels: '{alertname="NoSpareBroker"}', value: 1}
      - expr: *pages
        eval_time: 69m
        exp_samples:
          - {labels: '{alertname="NoSpareMember"}', value: 1}
          - {labels: '{alertname="StorageWithoutQuorum"}', value: 1}
          - {labels: '{alertname="NoBrokerReady"}', value: 1}

  - name: an ack quorum of three lets a rack fill two seats, if it has two nodes that take writes
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerline-meta", instance="a"}', values: 1x30}
      - {series: 'ledgerline_meta_ready{instance="a"}', values: 1x30}
      - {series: 'up{job="ledgerline-meta", instance="b"}', values: 1x30}
      - {series: 'ledgerline_meta_ready{instance="b"}', values: 1x30}
      - {series: 'up{job="ledgerline-meta", instance="c"}', values: 1x30}
      - {series: 'ledgerline_meta_ready{instance="c"}', values: 1x30}
      - {series: 'ledgerline_broker_ready{instance="a"}', values: 1x30}
      - {series: 'ledgerline_broker_ready{instance="b"}', values: 1x30}
      - {series: 'ledgerline_storage_quorum_seats{domain="a", instance="a1"}', values: 2x9 0x20}
      - {series: 'ledgerline_storage_quorum_seats{domain="a", instance="a2"}', values: 2x9 0x20}
      - {series: 'ledgerline_storage_quorum_seats{domain="b", instance="b1"}', values: 2x19 0x10}
      - {series: 'ledgerline_storage_quorum_seats{domain="b", instance="b2"}', values: 2x30}
      - {series: 'ledgerline_storage_quorum_seats{domain="c", instance="c1"}', values: 2x19 0x10}
      - {series: 'ledgerline_storage_quorum_seats{domain="c", instance="c2"}', values: 2x30}
      - {series: 'ledgerline_storage_quorum_seats{domain="c", instance="c3"}', values: 2x9 0x20}
      - {series: ledgerline_storage_ack_quorum, values: 3x30}
    promql_expr_test:
      - expr: *pages
        eval_time: 9m
        exp_samples: []
      - expr: *pages
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="NoSpareStorage"}', value: 1}
      - expr: *pages
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="StorageWithoutQuorum"}', value: 1}

  - name: a gateway loses its brokers, and then dies
    interval: 1m
    input_series:
      - {series: ledgerline_meta_ready, values: 1x40}
      - {series: ledgerline_broker_ready, values: 1x40}
      - {series: ledgerline_storage_ack_quorum, values: 1x40}
      - {series: 'ledgerline_storage_quorum_seats{domain="a"}', values: 1x40}
      - {series: 'up{job="ledgerline-gateway"}', values: 1x29 0x10}
      - {series: 'ledgerline_gateway_ready{job="ledgerline-gateway"}', values: 1x19 0x9 stale}
    promql_expr_test:
      - expr: *pages
        eval_time: 19m
        exp_samples: []
      - expr: *pages
        eval_time: 29m
        exp_samples: &gateway
          - {labels: '{alertname="GatewayNotReady"}', value: 1}
      - expr: *pages
        eval_time: 39m
        exp_samples: *gateway

  - name: the proxy loses its brokers, and then dies
    interval: 1m
    input_series:
      - {series: ledgerline_meta_ready, values: 1x40}
      - {series: ledgerline_broker_ready, values: 1x40}
      - {series: ledgerline_storage_ack_quorum, values: 1x40}
      - {series: 'ledgerline_storage_quorum_seats{domain="a"}', values: 1x40}
      - {series: 'up{job="ledgerline-proxy"}', values: 1x29 0x10}
      - {series: 'haproxy_backend_active_servers{job="ledgerline-proxy", proxy="ready"}', values: 3x9 0x19 stale}
      - {series: 'haproxy_backend_active_servers{job="ledgerline-proxy", proxy="answering"}', values: 3x19 0x9 stale}
    promql_expr_test:
      - expr: *pages
        eval_time: 19m
        exp_samples: []
      - expr: *pages
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="ProxyWithoutBrokers"}', value: 1}
      - expr: *pages
        eval_time: 39m
        exp_samples:
          - {labels: '{alertname="ProxyDown"}', value: 1}

  - name: of three that are a day behind, only the group that stands still is idle
    interval: 1m
    input_series:
      - {series: 'ledgerline_subscription_backlog_seconds{subscription="kafka:left"}', values: 90000+60x70}
      - {series: 'ledgerline_subscription_backlog_seconds{subscription="kafka:slow"}', values: 90000+10x70}
      - {series: 'ledgerline_subscription_backlog_seconds{subscription="billing"}', values: 90000+60x70}
    promql_expr_test:
      - expr: count by (subscription) (ALERTS{alertname="KafkaGroupIdle", alertstate="firing"})
        eval_time: 70m
        exp_samples: [{labels: '{subscription="kafka:left"}', value: 1}]
