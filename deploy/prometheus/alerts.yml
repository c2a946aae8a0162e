# docs/monitoring.md says what to do about each alert. "critical" means that clients or repairs fail now.
# A drain, rebuild, maintenance or deploy that goes as planned fires none.
groups:
  - name: churnlog-cluster
    rules:
      - alert: ChurnlogClusterDown
        expr: max by (job) (up{job=~"churnlog.*"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node of {{ $labels.job }} can be scraped.

      - alert: ChurnlogControllerLeaderless
        expr: max by (job) (churnlog_controller_contact) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The controller of {{ $labels.job }} has no leader.

      # Without the controller's count, that of the most affected node is a lower bound.
      - alert: ChurnlogGroupsLeaderless
        expr: (max by (job) (churnlog_cluster_leaderless_groups) or max by (job) (churnlog_leaderless_replicas)) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: At least {{ $value }} groups of {{ $labels.job }} have no leader.

      - alert: ChurnlogAppendsFailing
        expr: |
          sum by (job) (rate(churnlog_kafka_produce_errors_total[2m]))
            / sum by (job) (rate(churnlog_kafka_requests_total{api="Produce"}[2m])) > 0.05
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.job }} refuses {{ printf "%.2f" $value }} batches per Produce request.'

      # The duration allows for the default --dead-node-timeout and the repair after it.
      - alert: ChurnlogGroupsUnderReplicated
        expr: |
          max by (job) (churnlog_cluster_under_replicated_groups)
            > (max by (job) (sum by (job, instance) (churnlog_cluster_unreachable_replicas{state="maintenance"}))
                or 0 * max by (job) (churnlog_cluster_under_replicated_groups))
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} groups of {{ $labels.job }} have too few live, caught-up voters."

      - alert: ChurnlogMovesStalled
        expr: |
          (max by (job) (churnlog_cluster_reconfiguring_groups) > 0
            or max by (job) (churnlog_cluster_nodes{state=~"draining|removing"}) > 0)
          unless sum by (job) (rate(churnlog_catchup_received_bytes_total[5m])) > 0
          unless min by (job) (changes(churnlog_metadata_version[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A move or drain in {{ $labels.job }} makes no progress.

  - name: churnlog-nodes
    rules:
      - alert: ChurnlogNodeUnreachable
        expr: max by (job, node_name, node_id) (churnlog_cluster_unreachable_replicas{state!~"maintenance|replaced"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node_name }} is unreachable and holds {{ $value }} replicas."

      - alert: ChurnlogNodeUnhealthy
        expr: max by (job, node_name, node_id, problem) (churnlog_cluster_node_problem{problem!~"disk-full|clock-skew"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node_name }} is {{ $labels.problem }}."

      - alert: ChurnlogNodeNotReady
        expr: churnlog_node_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but is not a serving member."

      # A node with a wrong secret fails the TLS handshake of a scrape, so it has no series but "up".
      # Each target has its own alert, so machines that are rebuilt in turn fire none.
      - alert: ChurnlogTargetsNotMembers
        expr: |
          (count by (job) (up{job=~"churnlog.*"}) - max by (job) (sum by (job, instance) (churnlog_cluster_nodes)) > 0)
            + on (job) group_right () (up{job=~"churnlog.*"} == 0)
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} fails its scrapes, and {{ $value }} targets of {{ $labels.job }} are not members."

      # Counting members instead of failed targets ignores machines that are down on purpose, and finds missing targets.
      - alert: ChurnlogNodesNotScraped
        expr: |
          max by (job) (
            sum by (job, instance) (churnlog_cluster_nodes)
              - (count by (job, instance) (churnlog_cluster_unreachable_replicas) or 0 * sum by (job, instance) (churnlog_cluster_nodes))
          ) - count by (job) (churnlog_node_ready) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} live nodes of {{ $labels.job }} are not scraped."

      - alert: ChurnlogNodeRestarting
        expr: changes(process_start_time_seconds{job=~"churnlog.*"}[30m]) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in 30 minutes."

      # One node can serve under 1% of the requests, so a quantile of the cluster would hide it.
      - alert: ChurnlogAppendLatencyHigh
        expr: histogram_quantile(0.99, rate(churnlog_kafka_produce_duration_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The p99 append latency of {{ $labels.instance }} is {{ $value | humanizeDuration }}.

      - alert: ChurnlogDiskFilling
        expr: 1 - churnlog_disk_available_bytes / churnlog_disk_size_bytes > 0.85
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The data volume of {{ $labels.instance }} is {{ $value | humanizePercentage }} full.

      - alert: ChurnlogDiskFull
        expr: churnlog_disk_level > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The data volume of {{ $labels.instance }} has reached the disk limit.

      - alert: ChurnlogDiskDegraded
        expr: avg_over_time(churnlog_disk_degraded[10m]) > 0.3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The disk of {{ $labels.instance }} stalls or is faulty.

      - alert: ChurnlogClockSkewed
        expr: abs(churnlog_clock_skew_seconds) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The clock of {{ $labels.instance }} is wrong by {{ $value | humanizeDuration }}.

      - alert: ChurnlogClusterTimeUnknown
        expr: churnlog_clock_agreed == 0 and churnlog_controller_contact == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Retention by time is paused on {{ $labels.instance }}, which does not know the cluster time.

      - alert: ChurnlogFilesDamaged
        expr: churnlog_repair_damaged_files > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot repair {{ $value }} damaged files."

      - alert: ChurnlogCompactionFailing
        expr: increase(churnlog_compaction_failed_passes_total[30m]) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot compact a partition."

      - alert: ChurnlogRemoteStoreFailing
        expr: churnlog_remote_store_failing == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use the object store."

      - alert: ChurnlogUploadsBehind
        expr: min_over_time(churnlog_remote_due_bytes[15m]) > 1e9
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: At least {{ $value | humanize }}B wait for their upload on {{ $labels.instance }}.

      - alert: ChurnlogRemoteObjectLost
        expr: churnlog_remote_lost_objects > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found a missing or damaged object in {{ $value }} partitions."

      - alert: ChurnlogConsumerGroupShardFilling
        expr: max by (job) (churnlog_consumer_group_shard_usage_ratio) > 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A consumer group shard of {{ $labels.job }} is {{ $value | humanizePercentage }} full.
