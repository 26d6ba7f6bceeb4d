groups:
  - name: ecstore
    rules:
      - alert: EcstoreProcessDown
        expr: up{job=~"ecstore-.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.job }} at {{ $labels.instance }} does not answer. Check its unit and its log.'
      - alert: EcstoreControlPlaneDown
        expr: absent(ecstore_control_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'The control plane has no leader. Objects are served, but no server is replaced and the partition alerts have no data.'
      - alert: EcstorePartitionsDegraded
        expr: sum(ecstore_control_partitions{available_slots!="14"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} partitions lack a slot. See `ecstore node list`.'
      - alert: EcstorePartitionsAtRisk
        expr: sum(ecstore_control_partitions{available_slots=~"[0-9]|10|11"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} partitions lack 3 or more slots. Stop maintenance, and see `ecstore status`.'
      - alert: EcstorePartitionsUnavailable
        expr: sum(ecstore_control_unavailable_partitions) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} partitions refuse writes. See `ecstore status`.'
      - alert: EcstoreObjectsUnfound
        expr: sum(ecstore_control_unfound_objects) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} objects have fewer than 10 reachable fragments. See `ecstore object list-unreadable`.'
      - alert: EcstoreServersNotWorking
        expr: sum by (condition) (ecstore_control_nodes{condition=~"down|unknown|failing|full"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} storage servers are {{ $labels.condition }}. See `ecstore node list`.'
      - alert: EcstoreControlPlaneAlarm
        expr: max(ecstore_control_alarms) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'The control plane refuses changes, revocations included. See `ecstore status`.'
      - alert: EcstoreReplacementSuspended
        expr: ecstore_control_replacement_suspended == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'Too many servers are down for automatic replacement. Run `ecstore node replace` on those that are lost.'
      - alert: EcstoreRequestErrors
        expr: sum(rate(ecstore_s3_errors_total{code=~"InternalError|ServiceUnavailable|SlowDown"}[5m])) / sum(rate(ecstore_s3_request_duration_seconds_count[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value | humanizePercentage }} of the requests get 500 or 503. The proxy logs have the causes.'
      - alert: EcstoreSlowReads
        expr: histogram_quantile(0.5, sum by (le) (rate(ecstore_s3_request_duration_seconds_bucket{operation="GetObject"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The median GetObject takes {{ $value | humanizeDuration }}, including the transfer to the client.'
      - alert: EcstoreObjectsAtRisk
        expr: sum(ecstore_repair_objects{fragments=~"[0-9]|10|11"}) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: 'Repair found objects with 11 or fewer reachable fragments. See `ecstore repair status`.'
      - alert: EcstoreRepairBacklog
        expr: sum(ecstore_repair_unsettled_keys) > 0 and max(ecstore_control_degraded_partitions) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: 'The repair backlog has not emptied, and has {{ $value }} keys. See `ecstore repair status`.'
      - alert: EcstoreTombstonesRetained
        expr: ecstore_storage_tombstones > 100000 and increase(ecstore_repair_reclaimed_tombstones_total[1h]) == 0
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} keeps {{ $value }} records of deleted objects, and reclaims none. Start or replace the servers that are down.'
      - alert: EcstoreCatchUpStalled
        expr: ecstore_storage_voter_partitions < ecstore_storage_partitions
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has not caught up in all its partitions.'
      - alert: EcstoreOldNonDurableFragments
        expr: ecstore_repair_oldest_non_durable_seconds > 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has kept a fragment of an unfinished write for {{ $value | humanizeDuration }}.'
      - alert: EcstoreDiskWriteErrors
        expr: increase(ecstore_storage_failed_group_commits_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: 'Writes or syncs fail on {{ $labels.instance }}. Check its disk.'
      - alert: EcstoreCorruptFragments
        # The second line covers the damage that a server finds before its first scrape.
        expr: >-
          increase(ecstore_storage_corrupt_fragments_total[1h]) + increase(ecstore_repair_damaged_fragments_total[1h]) > 0
          or ecstore_storage_corrupt_fragments_total + ecstore_repair_damaged_fragments_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: 'Fragments on {{ $labels.instance }} failed their checksums and are being rebuilt. Check its disk.'
      - alert: EcstoreDiskAlmostFull
        expr: sum(ecstore_control_near_full_nodes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} storage servers will soon refuse fragments. `ecstore status` names them. Add servers.'
      - alert: EcstoreCertificateExpiring
        expr: ecstore_s3_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Replace its files and send SIGHUP.'
      - alert: EcstoreFeedStuck
        expr: min(ecstore_feed_lag_seconds != 0) > 120
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: 'The change feeds are {{ $value | humanizeDuration }} behind, and their cursors can expire after a day. See `ecstore status` and the logs of the proxies.'
      - alert: EcstoreFeedGap
        # increase() misses what a process counts before its first scrape, which is when a proxy finds the gap of an outage.
        expr: sum(increase(ecstore_feed_gaps_total[1h]) > 0 or ecstore_feed_gaps_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: critical}
        annotations:
          summary: 'The change feeds have lost deletions. All cursors have expired, and their consumers must synchronize again.'
      - alert: EcstoreFeedConsumerBehind
        # The promotion cursor of a failover does not advance, and the failback needs it.
        expr: max by (bucket, cursor) (ecstore_feed_consumer_lag_seconds{cursor!="promotion"}) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The consumer {{ $labels.cursor }} of bucket {{ $labels.bucket }} is {{ $value | humanizeDuration }} behind. Check it and its target, or delete its cursor.'
      - alert: EcstoreReplicaBehind
        expr: ecstore_replication_lag_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'The replica of {{ $labels.instance }} lacks changes from {{ $value | humanizeDuration }} ago. Check the log of that replicator.'
      - alert: EcstoreExpiryStalled
        expr: ecstore_lifecycle_pass_age_seconds > 2 * 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has not finished a pass over a bucket with lifecycle rules for {{ $value | humanizeDuration }}. Check its log, unless it is still deleting.'
