# Each alert has a runbook of the same name in docs/operate/runbooks.md. A page means that traffic has stopped or lags,
# or that one more failure would stop it or lose data.
groups:
  - name: ledgerline
    rules:
      # A failure domain is a rack once the storage nodes name three, and until then a single node.
      - record: domain:quorum_seats
        expr: >
          count by (domain) (ledgerline_storage_quorum_seats > 0) < max by (domain) (ledgerline_storage_quorum_seats)
          or max by (domain) (ledgerline_storage_quorum_seats > 0)

      # A cluster with one etcd member, such as `standalone`, is not built to outlive a failure.
      - record: cluster:is_redundant
        expr: count(up{job="ledgerline-meta"}) > 1

      # A dead node exports nothing, so these rules count the living, and none of them needs a broker.
      - alert: NoBrokerReady
        expr: absent(ledgerline_broker_ready == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No broker is ready"

      - alert: StorageWithoutQuorum
        expr: absent(sum(domain:quorum_seats) >= max(ledgerline_storage_ack_quorum))
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Too few storage nodes take writes, so nothing can be published or acked"

      - alert: NoSpareBroker
        expr: count(ledgerline_broker_ready == 1) == 1 and cluster:is_redundant
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Only one broker is ready, and its failure would stop all traffic"

      - alert: NoSpareStorage
        expr: >
          sum(domain:quorum_seats) - max(domain:quorum_seats) < max(ledgerline_storage_ack_quorum)
          and sum(domain:quorum_seats) >= max(ledgerline_storage_ack_quorum) and cluster:is_redundant
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The loss of one more rack, or of the last storage node in one, would stop all publishing"

      - alert: NoSpareMember
        expr: count(ledgerline_meta_ready == 1) <= floor(cluster:is_redundant / 2) + 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value }} of etcd's members are ready, and the loss of one more would end its quorum"

      - alert: GatewayNotReady
        expr: up{job="ledgerline-gateway"} == 0 or ledgerline_gateway_ready == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The gateway at {{ $labels.instance }} is down, or cannot lead its clients to every broker"

      - alert: ProxyDown
        expr: up{job="ledgerline-proxy"} == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The proxy at {{ $labels.instance }} does not answer, so its clients cannot reach the cluster"

      - alert: ProxyWithoutBrokers
        expr: max by (instance) (haproxy_backend_active_servers{job="ledgerline-proxy"}) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The proxy at {{ $labels.instance }} reaches no broker"

      - alert: ShardStuck
        expr: ledgerline_broker_shards_stuck > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has shards that cannot go on; its log says what they wait for"

      - alert: MetadataWentBackwards
        expr: ledgerline_broker_shards_forked > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has stopped shards of which etcd has lost history"

      - alert: LimitsUnconfirmed
        expr: max(ledgerline_broker_limits_unconfirmed) > 0
        labels: {severity: ticket}
        annotations:
          summary: "etcd has been restored, and some limits drop nothing until they are confirmed"

      - alert: RollCallWaiting
        expr: max by (node) (ledgerline_broker_roll_call_absent) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "etcd has restarted, and no shard can be opened until {{ $labels.node }} or another absent node returns"

      - alert: EntriesUnavailable
        expr: ledgerline_storage_generations_stuck > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} lacks entries that no other node can give it"

      - alert: MetadataWithoutQuorum
        expr: absent(ledgerline_meta_ready == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No etcd member serves, so no broker could be replaced"

      - alert: StorageFull
        expr: ledgerline_storage_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is full"

      - alert: NodeDown
        expr: up{job=~"ledgerline-(meta|storage|broker)"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: NodeNotReady
        expr: ledgerline_broker_ready == 0 or ledgerline_meta_ready == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs but does not serve; its /ready says why"

      - alert: SubscriptionBehind
        expr: max by (namespace, subscription) (ledgerline_subscription_backlog_seconds) > 300
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.subscription }} in {{ $labels.namespace }} is {{ $value | humanizeDuration }} behind"

      # Without a commit, the oldest unread message ages by an hour in each hour.
      - alert: KafkaGroupIdle
        expr: >-
          max by (namespace, subscription) (ledgerline_subscription_backlog_seconds{subscription=~"kafka:.*"}) > 86400
          and max by (namespace, subscription) (ledgerline_subscription_backlog_seconds)
          - max by (namespace, subscription) (ledgerline_subscription_backlog_seconds offset 1h) > 3300
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subscription }} in {{ $labels.namespace }} commits nothing, and has held messages for over a day"

      - alert: TransactionHoldsMessages
        expr: ledgerline_broker_undecided_transaction_seconds > 600
        labels: {severity: ticket}
        annotations:
          summary: "A transaction has held messages on {{ $labels.instance }} for {{ $value | humanizeDuration }}"

      - alert: MessagesDropped
        # A counter that begins above zero, as after a subscription's first loss or a takeover, shows no increase.
        expr: >
          sum by (namespace, subscription, reason) (
            (ledgerline_subscription_dropped_messages_total{reason!="skipped"} unless ledgerline_subscription_dropped_messages_total offset 10m)
            or increase(ledgerline_subscription_dropped_messages_total{reason!="skipped"}[10m])
          ) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.subscription }} in {{ $labels.namespace }} has lost unacked messages: {{ $labels.reason }}"

      - alert: StorageFilling
        # A node of release 0.1.0 says only what is free, and not how much of that is its reserve.
        expr: (ledgerline_storage_usable_bytes or ledgerline_storage_free_bytes) < ledgerline_storage_stored_bytes * 15 / 85
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its room left"

      - alert: RepairSlow
        expr: ledgerline_storage_generations_behind > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has been missing copies for an hour"

      - alert: CopiesMissing
        expr: max(ledgerline_storage_generations_short) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Some messages have had a copy too few for an hour, and repair has no node for it"

      - alert: CopiesInTooFewRacks
        expr: sum(ledgerline_storage_generations_badly_spread) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} generations are in fewer racks than they could be"

      - alert: RacksMissing
        expr: ledgerline_storage_lacks_rack == 1 or (ledgerline_storage_racks < 3 and max_over_time(ledgerline_storage_racks[7d]) >= 3)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} names no rack, or the cluster no longer has three"

      - alert: DiskDamaged
        expr: increase(ledgerline_storage_damaged_runs_total[1h]) > 0 or ledgerline_storage_journal_gaps_total > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has read damaged data from its disk"

      - alert: CopiesLeftOut
        expr: max by (instance) (max_over_time(ledgerline_broker_lagging_storage_links[1m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} stores messages with a copy too few, because a storage node cannot keep up"

      - alert: DiskSlow
        expr: histogram_quantile(0.99, rate(ledgerline_storage_journal_sync_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One in a hundred syncs on {{ $labels.instance }} takes over 20 ms"

      - alert: BrokerOverloaded
        expr: avg_over_time(ledgerline_broker_throttled_clients[5m]) >= 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps leaving clients unread"

      - alert: BackupBehind
        expr: max(ledgerline_broker_restore_point_age_seconds) > 300
        labels: {severity: page}
        annotations:
          summary: "The loss of this site would now cost the last {{ $value | humanizeDuration }}"

      - alert: FarRackBehind
        expr: min(ledgerline_broker_far_point_age_seconds > 0) > 60
        labels: {severity: page}
        annotations:
          summary: "The loss of home would now cost the last {{ $value | humanizeDuration }}"

      - alert: ArchiveBehind
        expr: ledgerline_broker_unarchived_seconds > 300
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is behind with its uploads to the bucket, so the disks are filling"

      - alert: ArchiveDamaged
        expr: ledgerline_broker_scrub_damaged_shards > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has found that the bucket lacks archived messages"

      - alert: ScrubBehind
        expr: ledgerline_broker_scrub_late_seconds > 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is a day behind with reading back the bucket"

      - alert: MetadataLarge
        expr: ledgerline_meta_database_used_bytes > 4 * 1024 * 1024 * 1024
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "etcd on {{ $labels.instance }} holds over 4 GiB"

      # Renewers act when a third of the lifetime is left.
      - alert: CertificateExpiring
        expr: >
          ledgerline_certificate_expiry_seconds - time() < clamp_max(ledgerline_certificate_lifetime_seconds / 5, 30 * 86400)
          and ledgerline_certificate_lifetime_seconds > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.file }} on {{ $labels.instance }} has not been renewed"

      - alert: CertificateAboutToExpire
        expr: >
          ledgerline_certificate_expiry_seconds - time() < clamp_max(ledgerline_certificate_lifetime_seconds / 20, 3 * 86400)
          and ledgerline_certificate_lifetime_seconds > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} will take no new connection once {{ $labels.file }} expires"

      - alert: CredentialsUnusable
        expr: ledgerline_credentials_unusable > 0 or ledgerline_meta_needs_restart > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot use a certificate, a key or its provider; its log says which"
