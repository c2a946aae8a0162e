# Run with `promtool test rules`. Each alert is checked just before it fires, and when it does.
rule_files: [alerts.yml]
tests:
  - name: one node fails, and then the last
    interval: 1m
    input_series:
      - { series: 'up{job="churnlog", instance="a"}', values: 0x9 }
      - { series: 'up{job="churnlog", instance="b"}', values: 1x4 0x4 }
    alert_rule_test:
      - { alertname: ChurnlogClusterDown, eval_time: 5m }
      - alertname: ChurnlogClusterDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: critical }
            exp_annotations: { summary: "No node of churnlog can be scraped." }

  - name: one node loses contact, and then the last
    interval: 1m
    input_series:
      - { series: 'churnlog_controller_contact{job="churnlog", instance="a"}', values: 0x9 }
      - { series: 'churnlog_controller_contact{job="churnlog", instance="b"}', values: 1x4 0x4 }
    alert_rule_test:
      - { alertname: ChurnlogControllerLeaderless, eval_time: 5m }
      - alertname: ChurnlogControllerLeaderless
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: critical }
            exp_annotations: { summary: "The controller of churnlog has no leader." }

  - name: the controller counts leaderless groups
    interval: 1m
    input_series:
      - { series: 'churnlog_cluster_leaderless_groups{job="churnlog", instance="a"}', values: 0 7x5 }
    alert_rule_test:
      - { alertname: ChurnlogGroupsLeaderless, eval_time: 1m }
      - alertname: ChurnlogGroupsLeaderless
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: critical }
            exp_annotations: { summary: "At least 7 groups of churnlog have no leader." }

  - name: a node counts only while the controller does not
    interval: 1m
    input_series:
      - { series: 'churnlog_cluster_leaderless_groups{job="churnlog", instance="a"}', values: 0x4 stale }
      - { series: 'churnlog_leaderless_replicas{job="churnlog", instance="b"}', values: 3x9 }
    alert_rule_test:
      - { alertname: ChurnlogGroupsLeaderless, eval_time: 5m }
      - alertname: ChurnlogGroupsLeaderless
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: critical }
            exp_annotations: { summary: "At least 3 groups of churnlog have no leader." }

  - name: a fifth of the batches is refused
    interval: 1m
    input_series:
      - { series: 'churnlog_kafka_produce_errors_total{job="churnlog", instance="a"}', values: 0+20x9 }
      - { series: 'churnlog_kafka_requests_total{job="churnlog", instance="a", api="Produce"}', values: 0+100x9 }
      - { series: 'churnlog_kafka_requests_total{job="churnlog", instance="a", api="Fetch"}', values: 0+9000x9 }
    alert_rule_test:
      - { alertname: ChurnlogAppendsFailing, eval_time: 5m }
      - alertname: ChurnlogAppendsFailing
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: critical }
            exp_annotations: { summary: "churnlog refuses 0.20 batches per Produce request." }

  - name: groups stay under-replicated under two controller leaders
    interval: 1m
    input_series:
      - { series: 'churnlog_cluster_under_replicated_groups{job="churnlog", instance="a"}', values: 9x9 stale }
      - { series: 'churnlog_cluster_under_replicated_groups{job="churnlog", instance="b"}', values: _x10 9x30 }
    alert_rule_test:
      - { alertname: ChurnlogGroupsUnderReplicated, eval_time: 29m }
      - alertname: ChurnlogGroupsUnderReplicated
        eval_time: 30m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning }
            exp_annotations: { summary: "9 groups of churnlog have too few live, caught-up voters." }

  - name: more groups are under-replicated than a maintenance explains
    interval: 1m
    input_series:
      - { series: 'churnlog_cluster_under_replicated_groups{job="churnlog", instance="a"}', values: 9x9 12x40 }
      - { series: 'churnlog_cluster_unreachable_replicas{job="churnlog", instance="a", state="maintenance"}', values: 9x50 }
    alert_rule_test:
      - { alertname: ChurnlogGroupsUnderReplicated, eval_time: 39m }
      - alertname: ChurnlogGroupsUnderReplicated
        eval_time: 40m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning }
            exp_annotations: { summary: "12 groups of churnlog have too few live, caught-up voters." }

  - name: a copy stops
    interval: 1m
    input_series:
      - { series: 'churnlog_cluster_reconfiguring_groups{job="churnlog", instance="a"}', values: 2x40 }
      - { series: 'churnlog_catchup_received_bytes_total{job="churnlog", instance="a"}', values: 0+1x20 20x20 }
    alert_rule_test:
      - { alertname: ChurnlogMovesStalled, eval_time: 34m }
      - alertname: ChurnlogMovesStalled
        eval_time: 35m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning }
            exp_annotations: { summary: "A move or drain in churnlog makes no progress." }

  - name: a drain has no target
    interval: 1m
    input_series:
      - { series: 'churnlog_cluster_reconfiguring_groups{job="churnlog", instance="a"}', values: 0x20 }
      - { series: 'churnlog_cluster_nodes{job="churnlog", instance="a", state="draining"}', values: 1x20 }
      - { series: 'churnlog_metadata_version{job="churnlog", instance="a"}', values: 8x20 }
    alert_rule_test:
      - { alertname: ChurnlogMovesStalled, eval_time: 9m }
      - alertname: ChurnlogMovesStalled
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning }
            exp_annotations: { summary: "A move or drain in churnlog makes no progress." }

  - name: a node with replicas fails
    interval: 1m
    input_series:
      - { series: 'churnlog_cluster_unreachable_replicas{job="churnlog", instance="a", node_name="host-3", node_id="31", state="active"}', values: 17x9 }
    alert_rule_test:
      - { alertname: ChurnlogNodeUnreachable, eval_time: 1m }
      - alertname: ChurnlogNodeUnreachable
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning, node_name: host-3, node_id: 31 }
            exp_annotations: { summary: "host-3 is unreachable and holds 17 replicas." }

  - name: a node cannot join
    interval: 1m
    input_series:
      - { series: 'churnlog_node_ready{job="churnlog", instance="a"}', values: 0x9 }
      - { series: 'churnlog_node_ready{job="churnlog", instance="b"}', values: 0 1x8 }
    alert_rule_test:
      - { alertname: ChurnlogNodeNotReady, eval_time: 4m }
      - alertname: ChurnlogNodeNotReady
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning, instance: a }
            exp_annotations: { summary: "a runs, but is not a serving member." }

  - name: of four members, one is down and one is scraped
    interval: 1m
    input_series:
      - { series: 'churnlog_cluster_nodes{job="churnlog", instance="a", state="active"}', values: 4x20 }
      - { series: 'churnlog_cluster_unreachable_replicas{job="churnlog", instance="a", node_id="2"}', values: 0x20 }
      - { series: 'churnlog_node_ready{job="churnlog", instance="a"}', values: 1x20 }
    alert_rule_test:
      - { alertname: ChurnlogNodesNotScraped, eval_time: 14m }
      - alertname: ChurnlogNodesNotScraped
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning }
            exp_annotations: { summary: "2 live nodes of churnlog are not scraped." }

  - name: a node restarts every minute
    interval: 1m
    input_series:
      - { series: 'process_start_time_seconds{job="churnlog", instance="a"}', values: 0+60x9 }
    alert_rule_test:
      - { alertname: ChurnlogNodeRestarting, eval_time: 3m }
      - alertname: ChurnlogNodeRestarting
        eval_time: 4m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning, instance: a }
            exp_annotations: { summary: "a has restarted 4 times in 30 minutes." }

  - name: a node with little traffic is slow
    interval: 1m
    input_series:
      - { series: 'churnlog_kafka_produce_duration_seconds_bucket{job="churnlog", instance="a", le="0.256"}', values: 0x20 }
      - { series: 'churnlog_kafka_produce_duration_seconds_bucket{job="churnlog", instance="a", le="0.512"}', values: 0+10x20 }
      - { series: 'churnlog_kafka_produce_duration_seconds_bucket{job="churnlog", instance="a", le="+Inf"}', values: 0+10x20 }
      - { series: 'churnlog_kafka_produce_duration_seconds_bucket{job="churnlog", instance="b", le="0.256"}', values: 0+9000x20 }
      - { series: 'churnlog_kafka_produce_duration_seconds_bucket{job="churnlog", instance="b", le="0.512"}', values: 0+9000x20 }
      - { series: 'churnlog_kafka_produce_duration_seconds_bucket{job="churnlog", instance="b", le="+Inf"}', values: 0+9000x20 }
      - { series: 'churnlog_kafka_produce_duration_seconds_bucket{job="churnlog", instance="b", le="0.004"}', values: 0+9000x20 }
    alert_rule_test:
      - { alertname: ChurnlogAppendLatencyHigh, eval_time: 10m }
      - alertname: ChurnlogAppendLatencyHigh
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning, instance: a }
            exp_annotations: { summary: "The p99 append latency of a is 509.4ms." }

  - name: a disk fills
    interval: 1m
    input_series:
      - { series: 'churnlog_disk_available_bytes{job="churnlog", instance="a"}', values: 20x4 10x20 }
      - { series: 'churnlog_disk_size_bytes{job="churnlog", instance="a"}', values: 100x25 }
    alert_rule_test:
      - { alertname: ChurnlogDiskFilling, eval_time: 14m }
      - alertname: ChurnlogDiskFilling
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning, instance: a }
            exp_annotations: { summary: "The data volume of a is 90% full." }

  - name: a disk is full
    interval: 1m
    input_series:
      - { series: 'churnlog_disk_level{job="churnlog", instance="a"}', values: 0 0 1 2 }
    alert_rule_test:
      - { alertname: ChurnlogDiskFull, eval_time: 2m }
      - alertname: ChurnlogDiskFull
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: critical, instance: a }
            exp_annotations: { summary: "The data volume of a has reached the disk limit." }

  - name: one disk stalls repeatedly, and another once
    interval: 1m
    input_series:
      - { series: 'churnlog_disk_degraded{job="churnlog", instance="a"}', values: 1 0 1 0 1 0 1 }
      - { series: 'churnlog_disk_degraded{job="churnlog", instance="b"}', values: 1 0x6 }
    alert_rule_test:
      - { alertname: ChurnlogDiskDegraded, eval_time: 4m }
      - alertname: ChurnlogDiskDegraded
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning, instance: a }
            exp_annotations: { summary: "The disk of a stalls or is faulty." }

  - name: one repair fails, and another succeeds
    interval: 1m
    input_series:
      - { series: 'churnlog_repair_damaged_files{job="churnlog", instance="a"}', values: 2x20 }
      - { series: 'churnlog_repair_damaged_files{job="churnlog", instance="b"}', values: 2x5 0x15 }
    alert_rule_test:
      - { alertname: ChurnlogFilesDamaged, eval_time: 14m }
      - alertname: ChurnlogFilesDamaged
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning, instance: a }
            exp_annotations: { summary: "a cannot repair 2 damaged files." }

  - name: compaction keeps failing on one node, and fails once on another
    interval: 1m
    input_series:
      - { series: 'churnlog_compaction_failed_passes_total{job="churnlog", instance="a"}', values: 0+1x70 }
      - { series: 'churnlog_compaction_failed_passes_total{job="churnlog", instance="b"}', values: 0 1x70 }
    alert_rule_test:
      - alertname: ChurnlogCompactionFailing
        eval_time: 65m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning, instance: a }
            exp_annotations: { summary: "a cannot compact a partition." }

  - name: one node loses the object store, and another finds a lost object
    interval: 1m
    input_series:
      - { series: 'churnlog_remote_store_failing{job="churnlog", instance="a"}', values: 1x40 }
      - { series: 'churnlog_remote_store_failing{job="churnlog", instance="b"}', values: 1x2 0x38 }
      - { series: 'churnlog_remote_due_bytes{job="churnlog", instance="a"}', values: 2000000000x40 }
      - { series: 'churnlog_remote_due_bytes{job="churnlog", instance="b"}', values: 2000000000x10 0 2000000000x10 }
      - { series: 'churnlog_remote_lost_objects{job="churnlog", instance="b"}', values: 2x40 }
    alert_rule_test:
      - alertname: ChurnlogRemoteStoreFailing
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning, instance: a }
            exp_annotations: { summary: "a cannot use the object store." }
      - alertname: ChurnlogUploadsBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning, instance: a }
            exp_annotations: { summary: "At least 2GB wait for their upload on a." }
      - alertname: ChurnlogRemoteObjectLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: critical, instance: b }
            exp_annotations: { summary: "b has found a missing or damaged object in 2 partitions." }

  - name: a shard fills
    interval: 1m
    input_series:
      - { series: 'churnlog_consumer_group_shard_usage_ratio{job="churnlog", instance="a"}', values: 0.5 0.9x20 }
    alert_rule_test:
      - { alertname: ChurnlogConsumerGroupShardFilling, eval_time: 10m }
      - alertname: ChurnlogConsumerGroupShardFilling
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: churnlog, severity: warning }
            exp_annotations: { summary: "A consumer group shard of churnlog is 90% full." }

  - name: one clock is behind, and one node with a controller lacks the cluster time
    interval: 1m
    input_series:
      - { series: 'churnlog_clock_skew_seconds{job="churnlog", instance="a"}', values: -90x9 }
      - { series: 'churnlog_clock_skew_seconds{job="churnlog", instance="b"}', values: 1x9 }
      - { series: 'churnlog_clock_agreed{job="churnlog", instance="a"}', values: 0x9 }
      - { series: 'churnlog_clock_agreed{job="churnlog", instance="b"}', values: 0x9 }
      - { series: 'churnlog_controller_contact{job="churnlog", instance="a"}', values: 1x9 }
      - { series: 'churnlog_controller_contact{job="churnlog", instance="b"}', values: 0x9 }
    alert_rule_test:
      - { alertname: ChurnlogClockSkewed, eval_time: 4m }
      - alertname: ChurnlogClockSkewed
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: churnlog, instance: a, severity: warning }
            exp_annotations: { summary: "The clock of a is wrong by 1m 30s." }
      - { alertname: ChurnlogClusterTimeUnknown, eval_time: 4m }
      - alertname: ChurnlogClusterTimeUnknown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: churnlog, instance: a, severity: warning }
            exp_annotations: { summary: "Retention by time is paused on a, which does not know the cluster time." }

  - name: one node reaches few peers, and another has a problem with an alert of its own
    interval: 1m
    input_series:
      - series: 'churnlog_cluster_node_problem{job="churnlog", node_name="b", node_id="2", problem="disconnected"}'
        values: 1x3
      - series: 'churnlog_cluster_node_problem{job="churnlog", node_name="c", node_id="3", problem="clock-skew"}'
        values: 1x3
    alert_rule_test:
      - { alertname: ChurnlogNodeUnhealthy, eval_time: 1m }
      - alertname: ChurnlogNodeUnhealthy
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: churnlog, node_name: b, node_id: "2", problem: disconnected, severity: warning }
            exp_annotations: { summary: "b is disconnected." }

  - name: an hour of rebuilds and a maintenance fires nothing
    interval: 1m
    input_series:
      - { series: 'up{job="churnlog", instance="a"}', values: 1x60 }
      - { series: 'up{job="churnlog", instance="b"}', values: 0x60 }
      - { series: 'churnlog_node_ready{job="churnlog", instance="a"}', values: 1x60 }
      - { series: 'churnlog_controller_contact{job="churnlog", instance="a"}', values: 1x60 }
      - { series: 'churnlog_cluster_nodes{job="churnlog", instance="a", state="draining"}', values: 1x60 }
      - { series: 'churnlog_cluster_nodes{job="churnlog", instance="a", state="drained"}', values: 1x60 }
      - { series: 'churnlog_cluster_nodes{job="churnlog", instance="a", state="maintenance"}', values: 1x60 }
      - { series: 'churnlog_cluster_unreachable_replicas{job="churnlog", instance="a", node_id="2", state="drained"}', values: 0x60 }
      - { series: 'churnlog_cluster_unreachable_replicas{job="churnlog", instance="a", node_id="3", state="maintenance"}', values: 17x60 }
      - { series: 'churnlog_cluster_unreachable_replicas{job="churnlog", instance="a", node_id="4", state="replaced"}', values: 17x60 }
      - { series: 'churnlog_cluster_under_replicated_groups{job="churnlog", instance="a"}', values: 17x60 }
      - { series: 'churnlog_cluster_reconfiguring_groups{job="churnlog", instance="a"}', values: 8x60 }
      - { series: 'churnlog_catchup_received_bytes_total{job="churnlog", instance="a"}', values: 0+1x30 30x30 }
      - { series: 'churnlog_metadata_version{job="churnlog", instance="a"}', values: 1x30 2+1x30 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 60m, exp_samples: [] }

  - name: one member is down, and then a target with a wrong secret is added
    interval: 1m
    input_series:
      - { series: 'churnlog_cluster_nodes{job="churnlog", instance="a", state="active"}', values: 2x50 }
      - { series: 'up{job="churnlog", instance="a"}', values: 1x50 }
      - { series: 'up{job="churnlog", instance="b"}', values: 0x50 }
      - { series: 'up{job="churnlog", instance="c"}', values: _x10 0x40 }
    alert_rule_test:
      - { alertname: ChurnlogTargetsNotMembers, eval_time: 39m }
      - alertname: ChurnlogTargetsNotMembers
        eval_time: 40m
        exp_alerts:
          - exp_labels: { job: churnlog, instance: b, severity: warning }
            exp_annotations: { summary: "b fails its scrapes, and 1 targets of churnlog are not members." }
          - exp_labels: { job: churnlog, instance: c, severity: warning }
            exp_annotations: { summary: "c fails its scrapes, and 1 targets of churnlog are not members." }

  - name: two machines are rebuilt in turn
    interval: 1m
    input_series:
      - { series: 'churnlog_cluster_nodes{job="churnlog", instance="a", state="active"}', values: 2x40 }
      - { series: 'up{job="churnlog", instance="a"}', values: 1x40 }
      - { series: 'up{job="churnlog", instance="b"}', values: 0x19 1x20 }
      - { series: 'up{job="churnlog", instance="c"}', values: 1x19 0x20 }
    alert_rule_test:
      - { alertname: ChurnlogTargetsNotMembers, eval_time: 39m }
